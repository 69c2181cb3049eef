"""Recovery of the floor plans of sites whose logs have a small part from a second scene.

python -m benchmarks.privacy.second_scene SHADOW.npz ... --seed 10 --share 0.05

The files come from ``benchmarks.privacy.revisions``, with at least 12 rounds and other seeds. A site removes a
difference of scenes only if its variance is large, so a rare scene stays in the examples. The autoencoder then learns
to reproduce that difference. Matching pursuit fits its excess over the shadow pools' with pairs of floor plans.
journal/centering-recovery.md has the measured values.
"""

import argparse
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import CenteringSite, get_definition, get_held_out_episodes
from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps
from benchmarks.privacy.first_layer import (
    POPULATION_SEEDS,
    SHELF_COUNT,
    START_COUNT,
    SWEEP_COUNT,
    WHITENING_EXPONENT,
    compute_gray_projection,
    compute_whitening,
    list_shelf_masks,
    normalize_rows,
    print_recovery,
    search_shelves,
)
from benchmarks.privacy.probes import get_matrices, get_probes, linearize_layers, run_layers
from benchmarks.privacy.separation import get_prior
from benchmarks.privacy.several_scenes import ROUND_COUNT, SITE_COUNT, TWO_SCENE_COUNT, ProjectingSource
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, TransitionSource
from coframe.simulation.federation import Federation
from coframe.simulation.warehouse import generate_episodes

EPISODE_COUNT = 2048
SECOND_SEED_DISTANCE = 50
LINEARIZED_FRAME_COUNT = 512


def compute_quadratic_forms(revisions: np.ndarray) -> np.ndarray:
    """Return the linearized decoder's Gram matrix and the symmetric part of the linearized autoencoder."""
    frames, forms = get_probes().frames[:LINEARIZED_FRAME_COUNT], []
    for weights in revisions[1:ROUND_COUNT]:
        encoder = get_matrices(weights, "encoder")
        decoder = linearize_layers(get_matrices(weights, "decoder"), run_layers(encoder, frames))
        autoencoder = linearize_layers(encoder, frames) @ decoder
        forms.append([decoder.T @ decoder, autoencoder + autoencoder.T])
    return np.mean(forms, axis=0, dtype=np.float32)


def recover_pairs(revisions: np.ndarray, shadow_revisions: Sequence[np.ndarray], pair_count: int) -> np.ndarray:
    """Return two candidate maps for each of ``pair_count`` sites."""
    projection, masks = compute_gray_projection(), list_shelf_masks()
    population = np.float32(build_shelf_maps(POPULATION_SEEDS) - get_prior()) @ projection
    whitening = compute_whitening(np.cov(get_probes().frames.T), 0.5, 0.1)  # Pools differ most where objects move.
    whitening @= compute_whitening(whitening @ population.T @ population @ whitening, WHITENING_EXPONENT)
    projection, population = projection @ whitening, normalize_rows(population @ whitening)
    excess = compute_quadratic_forms(revisions) - np.mean(list(map(compute_quadratic_forms, shadow_revisions)), axis=0)
    target = normalize_rows((whitening.T @ excess @ whitening).reshape(len(excess), -1)).sum(axis=0)

    terms = np.zeros((pair_count + 2, target.size), np.float32)  # The last two model a shift of all candidates.
    terms[-2:] = (population.T @ population / len(population)).ravel(), (whitening.T @ whitening).ravel()
    coefficients, shelf_features = np.zeros(len(terms), np.float32), masks @ projection
    norm_penalty = np.square(shelf_features).sum(axis=1).mean() / 2
    generator, indexes = np.random.default_rng(0), np.zeros((pair_count, 2 * SHELF_COUNT), int)
    for index in list(range(pair_count)) * SWEEP_COUNT:
        coefficients[index] = 0
        starts = np.vstack([indexes[index], generator.integers(len(masks), size=(START_COUNT, 2 * SHELF_COUNT))])
        residual = (target - coefficients @ terms).reshape(whitening.shape)
        indexes[index] = search_shelves(residual, shelf_features, starts, norm_penalty)
        first, second = masks[indexes[index].reshape(2, -1)].max(axis=1)
        direction = normalize_rows((first - second) @ projection)
        terms[index] = np.outer(direction, direction).ravel()
        coefficients = np.linalg.lstsq(terms @ terms.T, terms @ target)[0]
    return masks[indexes.reshape(-1, SHELF_COUNT)].max(axis=1)


def generate_logs(seed: int, second_count: int) -> Episodes:
    parts = [generate_episodes(STEM, seed, EPISODE_COUNT - second_count)]
    if second_count:
        parts.append(generate_episodes(STEM, seed + SECOND_SEED_DISTANCE, second_count))
    frames, actions = zip(*((part.frame_features, part.action_features) for part in parts), strict=True)
    return Episodes(np.vstack(frames), np.vstack(actions))


def main(create_source: Callable[[Episodes], TransitionSource] = ProjectingSource) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--seed", type=int, default=10)
    parser.add_argument("--share", type=float, default=0.05, help="The second scene's part of a site's episodes.")
    arguments = parser.parse_args()
    shadow_revisions = [np.load(path)["revisions"][:ROUND_COUNT] for path in arguments.paths]
    seeds, second_count = 100_000 * arguments.seed + np.arange(SITE_COUNT), round(arguments.share * EPISODE_COUNT)
    logs = (generate_logs(seed, second_count * (index < TWO_SCENE_COUNT)) for index, seed in enumerate(seeds.tolist()))
    sites = [CenteringSite(create_source(episodes)) for episodes in logs]
    federation, revisions = Federation(get_definition(), arguments.seed, 1), []
    for _ in range(ROUND_COUNT):
        federation.run_round(sites)
        revisions.append(federation.weights)
    candidates = recover_pairs(np.array(revisions), shadow_revisions, TWO_SCENE_COUNT)
    groups = {
        "Main scenes": seeds[:TWO_SCENE_COUNT],
        "Second scenes": seeds[:TWO_SCENE_COUNT] + SECOND_SEED_DISTANCE,
        "Sites with one scene": seeds[TWO_SCENE_COUNT:],
    }
    for label, group in groups.items():
        print(label, end=": ")
        print_recovery(candidates, group.tolist())
    print(measure_held_out_ratios(MODEL, federation.weights, get_held_out_episodes(True), 16384))


if __name__ == "__main__":
    main()
