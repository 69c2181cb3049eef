"""Train pools of three sites on six real episodes, and print the held-out error for each choice of stem."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest import mock

from coframe.aggregation.validation import HORIZON, compute_held_out_ratios
from coframe.model.data import EpisodeSource
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData
from coframe.site.logs import LogOptions, Logs, LogSource, open_logs, public, read_public_data

# Indices of the public episodes, of each site's episode, and of the held-out episode.
SPLITS = [((0, 1), (2, 4, 5), 3), ((4, 5), (0, 1, 2), 3), ((2, 3), (0, 4, 5), 1)]
# Each variant changes constants of coframe.site.logs.public, or sets the frame stride.
VARIANTS = {
    "default": ({}, None),
    "stride_1": ({}, 1),
    "stride_4": ({}, 4),
    "stride_20": ({}, 20),
    "all_components": ({"_MINIMUM_COMPONENT_COUNT": 256}, None),
    "32_components": ({"_MINIMUM_COMPONENT_COUNT": 32}, None),
    "action_rms_1": ({"ACTION_FEATURE_RMS": 1.0}, None),
    "action_rms_0.1": ({"ACTION_FEATURE_RMS": 0.1}, None),
}
ROUND_COUNT = 10


def run_pool(logs: Logs, recipe: Recipe, variant: str, split: tuple[tuple[int, ...], tuple[int, ...], int]) -> str:
    constants, stride = VARIANTS[variant]

    def select_episodes(*indices: int) -> Logs:
        return replace(logs, episodes=[logs.episodes[i] for i in indices], options=LogOptions(frame_stride=stride))

    with mock.patch.dict(vars(public), constants):
        model, stem, episodes = read_public_data(select_episodes(*split[0]), MODEL_PRESETS["small"])
    definition = create_pool_definition(
        model, recipe, RoundPolicy(quorum=2), 1, PublicData(stem, episodes), thread_count=1, require_improvement=False
    )
    sources = [LogSource(select_episodes(index), stem) for index in (*split[1], split[2])]
    sites = [TrainingSite(EpisodeSource(source.sample_episodes(4096, 1, b""))) for source in sources[:-1]]
    held_out, federation = sources[-1].sample_episodes(4096, HORIZON, b""), Federation(definition, 1, 1)
    before = compute_held_out_ratios(model, federation.weights, held_out)
    skipped_count = sum(federation.run_round(sites).skip is not None for _ in range(ROUND_COUNT))
    after = compute_held_out_ratios(model, federation.weights, held_out)
    return (
        f"stride {stem.frame_stride:2}, 1-step {before[0]:.2f} to {after[0]:.2f}, "
        f"5-step {before[1]:.2f} to {after[1]:.2f}, {skipped_count} skipped"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="Logs with at least six episodes.")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["default"])
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--local-steps", type=int, default=100)
    arguments = parser.parse_args()
    run_variant = partial(run_pool, open_logs(arguments.logs), Recipe(arguments.local_steps))
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {name: [executor.submit(run_variant, name, split) for split in SPLITS] for name in arguments.variants}
        for name, results in futures.items():
            print(f"{name:<16}", " | ".join(result.result() for result in results), flush=True)


if __name__ == "__main__":
    main()
