"""Combine the same `full` deltas with several rounding steps, each under the gates that are calibrated for it.

Each group of sites is one round from the same base, so the groups' differences from the first step are independent.
The base is the genesis after three runs on mixed warehouses, because rounding matters more once a round gains less.
"""

import argparse
import dataclasses
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from benchmarks.learning.pools import QUORUM, get_held_out_episodes, get_site_source
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.alignment import IDENTITY
from coframe.model.data import EpisodeSource
from coframe.model.formats import Int32Array
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation.federation import Federation, SiteResult
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes

MODEL = MODEL_PRESETS["full"]
EXAMPLE_COUNT = Recipe().local_steps * BATCH_SIZE


def create_definition(rounding_step: float) -> PoolDefinition:
    recipe = Recipe(rounding_quarters=round(4 * rounding_step))
    return create_pool_definition(MODEL, recipe, RoundPolicy(QUORUM), 1, cache_directory=get_cache_directory())


def train_base(definition: PoolDefinition, thread_count: int) -> Int32Array:
    mixed = EpisodeSource(generate_mixed_episodes(create_stem(MODEL), range(5000, 5128), 64))
    base = definition.genesis_weights
    for index in range(3):
        transitions = mixed.sample_transitions(EXAMPLE_COUNT, bytes([index]))
        base = train(MODEL, definition.config.recipe, base, transitions, thread_count=thread_count)
    return base


def train_delta(config: PoolConfig, base: Int32Array, site_index: int) -> Int32Array:
    transitions = get_site_source(100 + site_index).sample_transitions(EXAMPLE_COUNT, site_index.to_bytes(8))
    return train(MODEL, config.recipe, base, transitions) - base


def measure_round(deltas: Sequence[Int32Array], seed: int, definition: PoolDefinition) -> list[float]:
    """Return the held-out 1-step and 5-step ratios, the mean weight, the refusal count and the payload in MB."""
    federation, base = Federation(definition, seed), definition.genesis_weights
    context = federation.open_round()
    partial_sum = context.create_partial_sum()
    payloads = [context.rules.build_payload(context.config, context.assets, IDENTITY, base, delta) for delta in deltas]
    verdicts = [
        context.evaluate_without_audit(payload, partial_sum, index.to_bytes(8))
        for index, payload in enumerate(payloads)
    ]
    accepted = [SiteResult(verdict) for verdict in verdicts if verdict.refusal is None]
    update, checksum = federation.combine_sums(context, [partial_sum], verdicts)
    result = context.finish_revision(update, [checksum], accepted)
    ratios = measure_held_out_ratios(MODEL, result.weights, get_held_out_episodes(), 16384)
    mean_weight, payload_mb = result.metrics.total_weight / len(accepted), sum(map(len, payloads)) / len(deltas) / 1e6
    return [ratios.one_step, ratios.five_step, mean_weight, len(deltas) - len(accepted), payload_mb]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=float, nargs="+", default=[2.5, 4, 5], help="The first is the control.")
    parser.add_argument("--group-count", type=int, default=8)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    definitions = list(map(create_definition, arguments.steps))
    base = train_base(definitions[0], arguments.threads)
    definitions = [dataclasses.replace(definition, genesis_weights=base) for definition in definitions]
    print("Base:", measure_held_out_ratios(MODEL, base, get_held_out_episodes(), 16384), flush=True)
    groups = []
    with ThreadPoolExecutor(arguments.threads) as executor:
        for index in range(arguments.group_count):
            site_indices = range(index * arguments.group_size, (index + 1) * arguments.group_size)
            deltas = list(executor.map(partial(train_delta, definitions[0].config, base), site_indices))
            groups.append(list(executor.map(partial(measure_round, deltas, index + 1), definitions)))
            print(f"Group {index}:", *(f"{row[0]:.5f} / {row[1]:.5f}" for row in groups[-1]), sep="  ", flush=True)
    print("| Step | 1-step | 5-step | Mean weight | Refusals | Payload, MB | 1-step difference | 5-step difference |")
    print("|---" * 8 + "|")
    results = np.array(groups).swapaxes(0, 1)
    for step, rows in zip(arguments.steps, results, strict=True):
        cells = [f"{mean:.4g}" for mean in rows.mean(axis=0)] + [
            f"{differences.mean():+.5f} ± {differences.std(ddof=1) / len(rows) ** 0.5:.5f}"
            for differences in (rows - results[0])[:, :2].T
        ]
        print("| " + " | ".join([f"{step:g}", *cells]) + " |")


if __name__ == "__main__":
    main()
