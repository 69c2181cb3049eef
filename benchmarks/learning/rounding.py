"""Combine the same deltas of many `full` sites with both rounding steps, in one round.

The base is the genesis after three runs on mixed warehouses, because noise matters more once a round gains less.
"""

import argparse
import dataclasses
import statistics
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from benchmarks.learning.pools import get_definition, get_held_out_episodes, get_site_source
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.alignment import IDENTITY
from coframe.model.data import EpisodeSource
from coframe.model.rounding import COARSE_STEP_QUARTERS
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation, SiteResult
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-counts", type=int, nargs="+", default=[8, 32, 100], help="In ascending order.")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    definition = get_definition(1, "full")
    config, base = definition.config, definition.genesis_weights
    model, recipe, example_count = config.model, config.recipe, config.recipe.local_steps * BATCH_SIZE
    mixed = EpisodeSource(generate_mixed_episodes(create_stem(model), range(5000, 5128), 64))
    for index in range(3):
        transitions = mixed.sample_transitions(example_count, bytes([index]))
        base = train(model, recipe, base, transitions, thread_count=arguments.threads)
    print("Base:", measure_held_out_ratios(model, base, get_held_out_episodes(), 16384), flush=True)
    pools = []
    for quarters in (COARSE_STEP_QUARTERS, 2 * COARSE_STEP_QUARTERS):
        rounded = replace(config, recipe=replace(recipe, rounding_quarters=quarters))
        federation = Federation(dataclasses.replace(definition, config=rounded, genesis_weights=base), 1)
        context = federation.open_round()
        pools.append((federation, context, context.create_partial_sum()))

    def submit_delta(index: int) -> list[Verdict]:
        seed = index.to_bytes(8)
        delta = train(model, recipe, base, get_site_source(100 + index).sample_transitions(example_count, seed)) - base
        return [
            context.evaluate_without_audit(
                context.rules.build_payload(context.config, context.assets, IDENTITY, base, delta), partial_sum, seed
            )
            for _, context, partial_sum in pools
        ]

    print("| Sites | Step | Accepted | Mean weight | Mean norm | Clipped | 1-step | 5-step |")
    print("|---" * 8 + "|")
    verdict_pairs: list[list[Verdict]] = []
    for site_count in arguments.site_counts:
        with ThreadPoolExecutor(arguments.threads) as executor:
            verdict_pairs += executor.map(submit_delta, range(len(verdict_pairs), site_count))
        for (federation, context, partial_sum), verdicts in zip(pools, zip(*verdict_pairs, strict=True), strict=True):
            accepted = [SiteResult(verdict) for verdict in verdicts if verdict.refusal is None]
            update, checksum = federation.combine_sums(context, [partial_sum], verdicts)
            result = context.finish_revision(update, [checksum], accepted)
            measurements = [verdict.measurements for verdict in verdicts if verdict.measurements]
            norm = statistics.mean(measured.norm for measured in measurements) / config.gates.clip_norm
            clipped_count = sum(measured.clip < Q16_ONE for measured in measurements)
            ratios = measure_held_out_ratios(model, result.weights, get_held_out_episodes(), 16384)
            print(
                f"| {site_count} | {(context.config.recipe.rounding_quarters or 0) / 4} | {len(accepted)} | "
                f"{result.metrics.total_weight / len(accepted):.0f} | {norm:.3f} | {clipped_count} | "
                f"{ratios.one_step:.4f} | {ratios.five_step:.4f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
