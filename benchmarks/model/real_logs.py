"""Train pools of three sites on six real episodes, and compare them with ridge regression and with each site alone.

Each figure is the 1-step feature ratio on an episode that neither the public data nor any site holds.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogSource, open_logs, read_public_data
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.formats import BIAS_INPUT
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData

# Indices of the public episodes, of each site's episode, and of the held-out episode.
SPLITS = [([0, 1], [2], [4], [5], [3]), ([4, 5], [0], [1], [2], [3]), ([2, 3], [0], [4], [5], [1])]
RIDGE_PENALTIES = (0.1, 1, 10, 30, 100, 300, 1000)
LONE_ROUND_COUNT = 6  # A site alone overfits from its first or second round on.


class SplitData(NamedTuple):
    model: ModelConfig
    public: PublicData
    sites: list[Episodes]
    held_out: Episodes


def read_split(path: Path, split: tuple[list[int], ...]) -> SplitData:
    logs = open_logs(path)
    public, *sites, held_out = (replace(logs, episodes=logs.episodes[np.array(indices)]) for indices in split)
    model, stem, episodes = read_public_data(public, MODEL_PRESETS["small"])
    return SplitData(
        model,
        PublicData(stem, episodes),
        [LogSource(site, stem).sample_episodes(4096, 1, b"") for site in sites],
        LogSource(held_out, stem).sample_episodes(4096, HORIZON, b""),
    )


def shuffle_training_actions(data: SplitData) -> SplitData:
    generator = np.random.default_rng(0)
    public, *sites = (
        replace(episodes, action_features=generator.permutation(episodes.action_features))
        for episodes in (data.public.episodes, *data.sites)
    )
    return data._replace(public=data.public._replace(episodes=public), sites=sites)


def _build_regression(episodes: Episodes) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return rows of features, action and 1, and the changes of the features."""
    frames, actions = episodes.frame_features / BIAS_INPUT, episodes.action_features / BIAS_INPUT
    inputs = np.concatenate([frames[:, :-1], actions, np.ones_like(actions[..., :1])], axis=2)
    return np.concatenate(inputs), np.concatenate(np.diff(frames, axis=1))


def measure_ridge(data: SplitData) -> float:
    """Return the ratio of ridge regression on all sites' data, with the penalty that suits the held-out episode."""
    inputs, changes = map(np.concatenate, zip(*map(_build_regression, data.sites), strict=True))
    test_inputs, test_changes = _build_regression(data.held_out)
    gram, identity = inputs.T @ inputs, np.eye(inputs.shape[1])
    solutions = (np.linalg.solve(gram + penalty * identity, inputs.T @ changes) for penalty in RIDGE_PENALTIES)
    error = min(np.square(test_inputs @ solution - test_changes).sum() for solution in solutions)
    return float(error / np.square(test_changes).sum())


def measure_lone_site(definition: PoolDefinition, episodes: Episodes, held_out: Episodes) -> float:
    """Return the best ratio of a site that trains from the genesis without the pool."""
    model, recipe, weights, ratios = definition.config.model, definition.config.recipe, definition.genesis_weights, []
    for index in range(LONE_ROUND_COUNT):
        transitions = EpisodeSource(episodes).sample_transitions(recipe.local_steps * BATCH_SIZE, bytes([index]))
        weights = train(model, recipe, weights, transitions)
        ratios.append(measure_held_out_ratios(model, weights, held_out).one_step)
    return min(ratios)


def run_pool(round_count: int, data: SplitData, seed: int) -> list[str]:
    definition = create_pool_definition(
        data.model, Recipe(), RoundPolicy(quorum=3), seed, data.public, thread_count=1, require_improvement=False
    )
    federation, sites = Federation(definition, seed, 1), [TrainingSite(EpisodeSource(site)) for site in data.sites]
    ratios, published_count, revert_count = (
        [measure_held_out_ratios(data.model, federation.weights, data.held_out)],
        0,
        0,
    )
    for _ in range(round_count):
        published_count += federation.run_round(sites).skip is None
        revert_count += federation.review.history.reverts_to_best
        ratios.append(measure_held_out_ratios(data.model, federation.weights, data.held_out))
    figures = ratios[0].one_step, min(ratios).one_step, ratios[-1].one_step, ratios[-1].shuffled, measure_ridge(data)
    lone_ratios = ", ".join(f"{measure_lone_site(definition, site, data.held_out):.2f}" for site in data.sites)
    return [
        f"{published_count} of {round_count}",
        str(revert_count),
        *(f"{figure:.3f}" for figure in figures),
        lone_ratios,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="Logs with at least six episodes.")
    parser.add_argument("--rounds", type=int, default=90)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--shuffle-actions", action="store_true", help="Train on the actions of other frames.")
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    print("| Split | Seed | Published | Reverts | Genesis | Best | Last | Shuffled actions | Ridge | Sites alone |")
    print("|---" * 10 + "|")
    with ProcessPoolExecutor(arguments.processes) as executor:
        splits = list(executor.map(partial(read_split, arguments.logs), SPLITS))
        if arguments.shuffle_actions:
            splits = list(map(shuffle_training_actions, splits))
        futures = {
            (number, seed): executor.submit(run_pool, arguments.rounds, data, seed)
            for (number, data), seed in itertools.product(enumerate(splits, 1), arguments.seeds)
        }
        for (number, seed), future in futures.items():
            print(f"| {number} | {seed} | {' | '.join(future.result())} |", flush=True)


if __name__ == "__main__":
    main()
