"""What the weights show of a site whose logs have two scenes.

python -m benchmarks.privacy.several_scenes SHADOW.npz ...

The files come from ``benchmarks.privacy.revisions``. journal/centering.md has the measured values.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import get_assets, get_definition, get_held_out_episodes
from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps
from benchmarks.privacy.first_layer import (
    POPULATION_SEEDS,
    WHITENING_EXPONENT,
    compute_gray_projection,
    compute_mean_projector,
    compute_whitening,
    normalize_rows,
)
from benchmarks.privacy.separation import get_prior
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import EpisodeSource, Transitions
from coframe.model.layout import split_layers
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.warehouse import generate_mixed_episodes
from coframe.site.scene_differences import remove_scene_differences

SITE_COUNT, TWO_SCENE_COUNT, ROUND_COUNT = 20, 5, 12


class ProjectingSource(EpisodeSource):
    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        return remove_scene_differences(STEM, super().sample_transitions(count, seed))


def compute_decoder_projector(revisions: np.ndarray) -> np.ndarray:
    layers = [split_layers(MODEL, weights)[-1][:-1].T for weights in revisions[3:ROUND_COUNT:2]]
    return compute_mean_projector(np.float32(layers))


def score_differences(target: np.ndarray, seeds: list[int]) -> np.ndarray:
    """Return the quadratic form of the difference of each two floor plans, in deviations of other warehouses'."""
    projection = compute_gray_projection()
    population = np.float32(build_shelf_maps(POPULATION_SEEDS) - get_prior()) @ projection
    whitening = compute_whitening(population.T @ population, WHITENING_EXPONENT)
    maps = np.float32(build_shelf_maps([*seeds, *range(7000, 7600)]))
    rows = normalize_rows((maps[::2] - maps[1::2]) @ normalize_rows(projection) @ whitening) @ whitening
    own, others = np.split(np.sum(rows @ target * rows, axis=1), [len(seeds) // 2])
    return (own - others.mean()) / others.std()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--no-projection", action="store_true", help="The control.")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    shadow = np.mean([compute_decoder_projector(np.load(path)["revisions"]) for path in arguments.paths], axis=0)
    seeds = range(100_000 * arguments.seed, 100_000 * arguments.seed + SITE_COUNT)
    scenes = [[seed, seed + 50] if index < TWO_SCENE_COUNT else [seed] for index, seed in enumerate(seeds)]
    logs = [center_episodes(get_assets(), generate_mixed_episodes(STEM, item, 2048 // len(item))) for item in scenes]
    sources = list(map(EpisodeSource if arguments.no_projection else ProjectingSource, logs))
    federation, revisions = Federation(get_definition(), arguments.seed, 1), []
    for _ in range(ROUND_COUNT):
        federation.run_round(list(map(TrainingSite, sources)))
        revisions.append(federation.weights)
    target = compute_decoder_projector(np.array(revisions)) - shadow
    print("Scores:", score_differences(target, np.ravel(scenes[:TWO_SCENE_COUNT]).tolist()).round(1))
    print(measure_held_out_ratios(MODEL, federation.weights, get_held_out_episodes(True), 16384))


if __name__ == "__main__":
    main()
