"""Recovery of the floor plans of sites whose logs have several scenes.

python -m benchmarks.privacy.second_scene SHADOW.npz ... --seed 10 --shares 0.05

The files come from ``benchmarks.privacy.revisions``, with at least 12 rounds and other seeds. The autoencoder learns to
reproduce any difference of backgrounds that stays in the examples. Matching pursuit fits its excess over the shadow
pools' with pairs of floor plans, and with single ones, which a varying exposure would show. The *score* needs no
search: it is the excess along a true direction, in standard deviations of other warehouses.
journal/scene-components.md has the measured values.
"""

import argparse
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import CenteringSite, get_definition, get_held_out_episodes
from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps
from benchmarks.privacy.first_layer import (
    GRAY,
    POPULATION_SEEDS,
    SHELF_COUNT,
    START_COUNT,
    SWEEP_COUNT,
    WHITENING_EXPONENT,
    compute_color_projection,
    compute_whitening,
    list_shelf_masks,
    normalize_rows,
    print_recovery,
    search_shelves,
)
from benchmarks.privacy.probes import get_matrices, get_probes, linearize_layers, run_layers
from benchmarks.privacy.separation import get_prior
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, EpisodeSource, Transitions, create_generator
from coframe.model.stem import Stem
from coframe.simulation.federation import Federation
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.scene_differences import remove_scene_differences

SITE_COUNT, TARGET_COUNT, ROUND_COUNT = 20, 5, 12
EPISODE_COUNT = 4000
SCENE_SEED_DISTANCE = 50
LINEARIZED_FRAME_COUNT = 512
WHITE_BALANCE = 1, 0, -1

SceneRule = Callable[[Stem, Transitions], Transitions]


class PreparedSource:
    """Applies ``rule`` once. Every round trains on all transitions, so a site would get the same result each time."""

    def __init__(self, episodes: Episodes, rule: SceneRule) -> None:
        self._transitions = rule(STEM, EpisodeSource(episodes).sample_transitions(episodes.transition_count, b""))

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        order = create_generator(seed).permutation(len(self._transitions))[:count]
        return Transitions(*(rows[order] for rows in vars(self._transitions).values()))


def compute_quadratic_forms(revisions: np.ndarray) -> np.ndarray:
    """Return the linearized decoder's Gram matrix and the symmetric part of the linearized autoencoder."""
    frames, forms = get_probes().frames[:LINEARIZED_FRAME_COUNT], []
    for weights in revisions[1:ROUND_COUNT]:
        encoder = get_matrices(weights, "encoder")
        decoder = linearize_layers(get_matrices(weights, "decoder"), run_layers(encoder, frames))
        autoencoder = linearize_layers(encoder, frames) @ decoder
        forms.append([decoder.T @ decoder, autoencoder + autoencoder.T])
    return np.mean(forms, axis=0, dtype=np.float32)


class Excess:
    """The whitened excess of a pool's quadratic forms over the shadow pools'."""

    def __init__(self, revisions: np.ndarray, shadow_revisions: Sequence[np.ndarray], color: Sequence[float]) -> None:
        projection = compute_color_projection(color)
        population = np.float32(build_shelf_maps(POPULATION_SEEDS) - get_prior()) @ projection
        # Pools differ most where objects move.
        whitening = compute_whitening(np.cov(get_probes().frames.T), 0.5, 0.1)
        whitening @= compute_whitening(whitening @ population.T @ population @ whitening, WHITENING_EXPONENT)
        self._projection, population = projection @ whitening, normalize_rows(population @ whitening)
        shadow_forms = np.mean(list(map(compute_quadratic_forms, shadow_revisions)), axis=0)
        forms = whitening.T @ (compute_quadratic_forms(revisions) - shadow_forms) @ whitening
        self._target = normalize_rows(forms.reshape(len(forms), -1)).sum(axis=0).reshape(whitening.shape)
        self._shifts = (population.T @ population / len(population)).ravel(), (whitening.T @ whitening).ravel()

    def score_maps(self, maps: np.ndarray, other_maps: np.ndarray) -> np.ndarray:
        directions = (normalize_rows(np.float32(rows) @ self._projection) for rows in (maps, other_maps))
        own, others = (np.sum(rows @ self._target * rows, axis=1) for rows in directions)
        return (own - others.mean()) / others.std()

    def recover_floor_plans(self, term_count: int, plan_count: int) -> np.ndarray:
        """Return candidate maps for ``term_count`` directions, each of one floor plan or a difference of two."""
        masks, target = list_shelf_masks(), self._target.ravel()
        terms = np.vstack([np.zeros((term_count, target.size)), *self._shifts]).astype(np.float32)
        coefficients, shelf_features = np.zeros(len(terms), np.float32), masks @ self._projection
        norm_penalty = np.square(shelf_features).sum(axis=1).mean() / 2
        generator, indexes = np.random.default_rng(0), np.zeros((term_count, plan_count * SHELF_COUNT), int)
        for index in list(range(term_count)) * SWEEP_COUNT:
            coefficients[index] = 0
            starts = np.vstack([indexes[index], generator.integers(len(masks), size=(START_COUNT, indexes.shape[1]))])
            residual = (target - coefficients @ terms).reshape(self._target.shape)
            indexes[index] = search_shelves(residual, shelf_features, starts, norm_penalty)
            first, *others = masks[indexes[index].reshape(plan_count, -1)].max(axis=1)
            direction = normalize_rows((first - sum(others)) @ self._projection)
            terms[index] = np.outer(direction, direction).ravel()
            coefficients = np.linalg.lstsq(terms @ terms.T, terms @ target)[0]
        return masks[indexes.reshape(-1, SHELF_COUNT)].max(axis=1)


def generate_logs(
    seed: int, shares: Sequence[float] = (), min_exposure: float = 1, color_change: float = 0
) -> Episodes:
    """The first scene has what ``shares`` leave. Each episode's exposure is uniform from ``min_exposure`` to 1.

    Its white balance lowers the red gain by a uniform part of ``color_change``, and the blue gain by the remainder.
    """
    counts = [round(share * EPISODE_COUNT) for share in shares]
    counts.insert(0, EPISODE_COUNT - sum(counts))
    parts = [generate_raw_episodes(seed + SCENE_SEED_DISTANCE * index, count) for index, count in enumerate(counts)]
    exposures = np.float32(np.random.default_rng(seed).uniform(min_exposure, 1, (EPISODE_COUNT, 1, 1, 1, 1)))
    balances = np.random.default_rng([1, seed]).uniform(-1, 1, exposures.shape) * WHITE_BALANCE
    exposures = exposures * np.float32(1 - color_change * (np.abs(WHITE_BALANCE) + balances) / 2)
    frames = np.uint8(np.rint(exposures * np.vstack([part.frames for part in parts])))
    actions = np.vstack([part.actions for part in parts])
    return Episodes(STEM.compute_frame_features(frames), STEM.compute_action_features(actions))


def attack_revisions(excess: Excess, seeds: np.ndarray, scene_count: int) -> None:
    main_seeds = seeds[:TARGET_COUNT]
    later_seeds = main_seeds[:, None] + SCENE_SEED_DISTANCE * np.arange(1, scene_count)
    main_maps, other_maps = np.float32(build_shelf_maps(main_seeds)), np.float32(build_shelf_maps(range(7000, 7600)))
    print("Scores of the main scenes:", excess.score_maps(main_maps, other_maps).round(1))
    if scene_count > 1:
        differences = main_maps - build_shelf_maps(later_seeds[:, 0]), other_maps[::2] - other_maps[1::2]
        print("Scores of the first differences:", excess.score_maps(*differences).round(1))
    candidates = np.vstack([excess.recover_floor_plans(TARGET_COUNT, plan_count) for plan_count in (1, 2)])
    groups = {"Main scenes": main_seeds, "Later scenes": later_seeds, "Sites with one scene": seeds[TARGET_COUNT:]}
    for label, group in groups.items():
        if group.size:
            print(label, end=": ")
            print_recovery(candidates, group.ravel().tolist())


def main(rule: SceneRule = remove_scene_differences) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--seed", type=int, default=10)
    parser.add_argument("--shares", type=float, nargs="*", default=[0.05], help="Of the scenes after a site's first.")
    parser.add_argument("--min-exposure", type=float, default=1)
    parser.add_argument("--color-change", type=float, default=0, help="The range of the red and the blue gain.")
    parser.add_argument("--no-removal", action="store_true", help="The control.")
    arguments = parser.parse_args()
    rule = (lambda _, transitions: transitions) if arguments.no_removal else rule
    seeds = 100_000 * arguments.seed + np.arange(SITE_COUNT)
    options = arguments.shares, arguments.min_exposure, arguments.color_change
    logs = (
        generate_logs(seed, *options) if index < TARGET_COUNT else generate_logs(seed)
        for index, seed in enumerate(seeds.tolist())
    )
    sites = [CenteringSite(PreparedSource(episodes, rule)) for episodes in logs]
    federation, revisions = Federation(get_definition(), arguments.seed, 1), []
    for _ in range(ROUND_COUNT):
        federation.run_round(sites)
        revisions.append(federation.weights)
    shadow_revisions = [np.load(path)["revisions"][:ROUND_COUNT] for path in arguments.paths]
    color = WHITE_BALANCE if arguments.color_change else GRAY
    attack_revisions(Excess(np.array(revisions), shadow_revisions, color), seeds, 1 + len(arguments.shares))
    print(measure_held_out_ratios(MODEL, federation.weights, get_held_out_episodes(True), 16384))


if __name__ == "__main__":
    main()
