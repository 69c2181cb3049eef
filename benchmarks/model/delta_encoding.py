"""Compare delta encodings on the improvement that a pool keeps, on bytes and on CPU time. Prints one JSON line a pool.

All encodings of one seed share the genesis, the gates, the sites and their batches.
"""

import argparse
import json
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from real_logs import SPLITS, read_split

from coframe.aggregation import payload
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model import rounding
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation import federation
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.simulation.warehouse import create_stem, generate_episodes

# The coarse and the fine step in quarters of the step sizes' norm, and whether the rounding is dithered.
DEFAULT_STEPS = rounding.COARSE_STEP_QUARTERS, rounding.FINE_STEP_QUARTERS
ENCODINGS = {
    "exact": (*DEFAULT_STEPS, False),
    "compact": (*DEFAULT_STEPS, False),
    "dithered": (*DEFAULT_STEPS, True),
    **{f"step_{quarters}": (quarters, quarters, False) for quarters in (2, 10, 20, 40)},
    **{f"dithered_{quarters}": (quarters, quarters, True) for quarters in (20, 40)},
}


def create_pool(arguments: argparse.Namespace, seed: int) -> tuple[PoolDefinition, list[Episodes], Episodes]:
    """Return the pool's definition, each site's episodes and the held-out episodes."""
    model, public = MODEL_PRESETS[arguments.preset], None
    if arguments.logs:
        model, public, sites, held_out = read_split(arguments.logs, SPLITS[seed % len(SPLITS)])
    else:
        held_out = generate_held_out_episodes(create_stem(model))
        sites = [generate_episodes(create_stem(model), 100 * seed + index, 1024) for index in range(arguments.sites)]
    recipe, policy = Recipe(arguments.local_steps, delta_encoding="compact"), RoundPolicy(quorum=2)
    options = {"cache_directory": get_cache_directory(), "thread_count": arguments.processes}
    return (
        create_pool_definition(model, recipe, policy, 1, public, require_improvement=False, **options),
        sites,
        held_out,
    )


def run_pool(arguments: argparse.Namespace, run: tuple[int, str]) -> dict:
    seed, encoding = run
    definition, site_episodes, held_out = create_pool(arguments, seed)
    config, generator, sizes = definition.config, np.random.default_rng(seed), []
    if encoding == "exact":
        config = msgspec.structs.replace(config, recipe=msgspec.structs.replace(config.recipe, delta_encoding="exact"))
    pool = federation.Federation(PoolDefinition(config, definition.assets_bytes, definition.genesis_weights), seed, 1)
    sites = [federation.TrainingSite(EpisodeSource(episodes)) for episodes in site_episodes]
    coarse_quarters, fine_quarters, is_dithered = ENCODINGS[encoding]
    decoding_times = []

    def compute_codes(values, steps, code_limits):
        dither = generator.integers(steps, size=len(values), dtype=np.int32) - steps // 2 if is_dithered else 0
        return rounding.compute_codes(values + dither, steps, code_limits)

    def build_payload(*payload_arguments):
        buffer = payload.build_payload(*payload_arguments)
        started_at = time.thread_time()
        payload.parse_payload(config.model, buffer, config.recipe)
        decoding_times.append(time.thread_time() - started_at)
        sizes.append(len(buffer))
        return buffer

    before = measure_held_out_ratios(config.model, pool.weights, held_out)[:2]
    with (
        mock.patch.multiple(rounding, COARSE_STEP_QUARTERS=coarse_quarters, FINE_STEP_QUARTERS=fine_quarters),
        mock.patch.object(payload, "compute_codes", compute_codes),
        mock.patch.object(federation, "build_payload", build_payload),
    ):
        rounding.get_rounding_grid.cache_clear()
        rounds = [pool.run_round(sites) for _ in range(arguments.rounds)]
    rounding.get_rounding_grid.cache_clear()
    return {
        "seed": seed,
        "encoding": encoding,
        "improvement": np.subtract(before, measure_held_out_ratios(config.model, pool.weights, held_out)[:2]).tolist(),
        "payload_bytes": max(sizes),
        "decoding_ms": round(1000 * np.median(decoding_times), 1),
        "refused_count": sum(verdict.refusal is not None for result in rounds for verdict in result.verdicts),
        "skipped_count": sum(result.skip is not None for result in rounds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("preset", choices=MODEL_PRESETS)
    parser.add_argument("--logs", type=Path, help="Real logs with six episodes, for three sites.")
    parser.add_argument("--encodings", nargs="+", choices=list(ENCODINGS)[1:], default=["compact"])
    for name, default in {"sites": 20, "rounds": 16, "seeds": 3, "local-steps": 500, "processes": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments, exact_improvements = parser.parse_args(), {}
    runs = product(range(arguments.seeds), ["exact", *arguments.encodings])
    with ProcessPoolExecutor(arguments.processes) as executor:
        for result in executor.map(partial(run_pool, arguments), runs):
            improvement = np.array(result["improvement"])
            kept = improvement / exact_improvements.setdefault(result["seed"], improvement)
            result |= {"improvement": improvement.round(4).tolist(), "kept": kept.round(4).tolist()}
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
