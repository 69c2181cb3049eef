"""Recovery of unnamed floor plans from the published weights. It needs runs with ``--no-centering`` to succeed.

python -m benchmarks.privacy.first_layer OBSERVATIONS.npz ...

The files come from ``benchmarks.privacy.revisions``, with different seeds. Each is attacked with the others as its
shadow pools: pools of other warehouses, which a member simulates from the same genesis.

The encoder's first layer learns to ignore the static background of each site. So the projector onto its column space
is smaller than a shadow pool's by about one rank-one term for each site. Matching pursuit fits those terms with floor
plans of three shelves. journal/steady-shares-recovery.md has the measured values.
"""

import argparse
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps
from benchmarks.privacy.separation import MIN_AUC, OTHER_SEEDS, compute_best_areas, get_prior
from coframe.model.layout import split_layers
from coframe.simulation.warehouse import FRAME_SIZE

REVISION_NUMBERS = 2, 3, 4, 6, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48, 56, 64  # Later ones are strongly correlated.
POPULATION_SEEDS = range(10_000, 12_000)
SHELF_COUNT, SHELF_EXTENTS = 3, (0.04, 0.16)
MAX_SHELF_OVERLAP = 4  # Pixels. The search adds the shelves' masks, which equals their union only without an overlap.
START_COUNT, SWEEP_COUNT = 64, 3
WHITENING_EXPONENT = 0.25
GRAY = 1, 1, 1


def get_first_layer(weights: np.ndarray) -> np.ndarray:
    """Return [feature, unit], without the bias."""
    return np.float32(split_layers(MODEL, weights)[0][:-1])


def compute_mean_projector(first_layers: np.ndarray) -> np.ndarray:
    bases = np.linalg.qr(first_layers).Q
    return np.mean(bases @ bases.transpose(0, 2, 1), axis=0)


@cache
def list_shelf_masks() -> np.ndarray:
    """Return [shelf, pixel] for each distinct shelf that a warehouse can have."""
    distances = np.abs((np.arange(FRAME_SIZE) + 0.5) / FRAME_SIZE - np.linspace(0.15, 0.85, 701)[:, None])
    short_sides, long_sides = (np.unique(distances < extent, axis=0) for extent in SHELF_EXTENTS)
    masks = np.float32([np.outer(rows, columns) for rows in short_sides for columns in long_sides])
    return np.vstack([masks, masks.transpose(0, 2, 1)]).reshape(-1, FRAME_SIZE**2)


def normalize_rows(rows: np.ndarray) -> np.ndarray:
    return rows / np.linalg.norm(rows, axis=-1, keepdims=True)


def search_shelves(
    residual: np.ndarray, shelf_features: np.ndarray, starts: np.ndarray, norm_penalty: float = 0
) -> np.ndarray:
    """Return the shelf indexes whose summed features have the largest Rayleigh quotient, by coordinate ascent.

    Columns of ``starts`` beyond SHELF_COUNT are a second floor plan, which is subtracted. ``norm_penalty`` is added to
    the quotient's denominator, so that the two do not cancel.
    """
    masks, indexes = list_shelf_masks(), starts.copy()
    forms = shelf_features @ residual, shelf_features
    diagonals = [np.sum(form * shelf_features, axis=1) for form in forms]
    is_first = np.arange(starts.shape[1]) < SHELF_COUNT
    for column in list(range(starts.shape[1])) * SWEEP_COUNT:
        fixed, is_same_plan = np.delete(indexes, column, axis=1), np.delete(is_first == is_first[column], column)
        signs = np.float32(2 * is_same_plan - 1)
        features = signs @ shelf_features[fixed]
        numerators, denominators = (
            np.sum(signs @ form[fixed] * features, axis=1, keepdims=True) + 2 * features @ form.T + diagonal
            for form, diagonal in zip(forms, diagonals, strict=True)
        )
        overlaps = masks[fixed[:, is_same_plan]].max(axis=1) @ masks.T
        scores = np.where(overlaps > MAX_SHELF_OVERLAP, -np.inf, numerators / (denominators + norm_penalty))
        indexes[:, column] = scores.argmax(axis=1)
    return indexes[scores.max(axis=1).argmax()]


def compute_whitening(covariance: np.ndarray, exponent: float, floor: float = 1) -> np.ndarray:
    """Return a symmetric matrix that attenuates the eigenvalues above ``floor`` times their mean."""
    values, vectors = np.linalg.eigh(covariance)
    return np.float32(vectors * (1 + values / values.mean() / floor) ** -exponent @ vectors.T)


def compute_color_projection(color: Sequence[float] = GRAY) -> np.ndarray:
    """Return [pixel, feature] for a pattern that ``color`` multiplies in each channel."""
    projection = (np.float32(color) @ np.float32(STEM.frame_projection)).reshape(FRAME_SIZE**2, -1)
    return projection - projection.mean(axis=0)  # The stem centers each frame.


def recover_floor_plans(first_layers: np.ndarray, shadow_layers: Sequence[np.ndarray], site_count: int) -> np.ndarray:
    """Return ``site_count`` candidate maps. The first layers of each pool are [revision, feature, unit]."""
    projection = compute_color_projection()
    population = np.float32(build_shelf_maps(POPULATION_SEEDS) - get_prior()) @ projection
    whitening = compute_whitening(population.T @ population, WHITENING_EXPONENT)
    projection, population = normalize_rows(projection) @ whitening, normalize_rows(population @ whitening)
    shadow_projector = np.mean([compute_mean_projector(layers) for layers in shadow_layers], axis=0)
    target = whitening @ (shadow_projector - compute_mean_projector(first_layers)) @ whitening

    # The last two terms model the shadow pools' own sites, and a constant shift.
    terms = np.zeros((site_count + 2, target.size), np.float32)
    terms[-2:] = (population.T @ population / len(population)).ravel(), (whitening @ whitening).ravel()
    gram, coefficients, masks = terms @ terms.T, np.zeros(len(terms), np.float32), list_shelf_masks()
    shelf_features = np.float32(masks - get_prior() / SHELF_COUNT) @ projection
    generator, indexes = np.random.default_rng(0), np.zeros((site_count, SHELF_COUNT), int)
    for index in list(range(site_count)) * SWEEP_COUNT:
        coefficients[index] = 0
        starts = np.vstack([indexes[index], generator.integers(len(masks), size=(START_COUNT, SHELF_COUNT))])
        indexes[index] = search_shelves(target - (coefficients @ terms).reshape(target.shape), shelf_features, starts)
        direction = normalize_rows((masks[indexes[index]].max(axis=0) - get_prior()) @ projection)
        terms[index] = np.outer(direction, direction).ravel()
        gram[index] = gram[:, index] = terms @ terms[index]
        coefficients = np.linalg.lstsq(gram, terms @ target.ravel())[0]
    return masks[indexes].max(axis=1)


def print_recovery(candidates: np.ndarray, site_seeds: list[int]) -> None:
    masks = build_shelf_maps([*site_seeds, *OTHER_SEEDS])
    own, others = np.split(compute_best_areas(candidates, masks), [len(site_seeds)])
    exact_count = (masks[: len(own), None] == candidates).all(axis=2).any(axis=1).sum()
    print(
        f"{np.sum(own > MIN_AUC)} of {len(own)} members ({exact_count} in every pixel), "
        f"{np.mean(others > MIN_AUC):.1%} of the others; mean best AUC {own.mean():.3f} and {others.mean():.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--revisions", nargs="+", type=int, default=REVISION_NUMBERS, help="The revisions to read.")
    arguments = parser.parse_args()
    pools = [np.load(path) for path in arguments.paths]
    site_seeds, layers = ([pool[name] for pool in pools] for name in ("site_seeds", "first_layers"))
    if len(pools) < 2 or len({seeds[0] for seeds in site_seeds}) < len(pools):
        parser.error("expected at least two files, each with another --seed")
    revision_count = min(map(len, layers))
    if not all(1 <= number <= revision_count for number in arguments.revisions):
        parser.error(f"--revisions must be from 1 to {revision_count}, the length of the shortest run")
    layers = [pool_layers[np.array(arguments.revisions) - 1] for pool_layers in layers]
    for index, (path, seeds) in enumerate(zip(arguments.paths, site_seeds, strict=True)):
        print(path, end=": ")
        candidates = recover_floor_plans(layers[index], layers[:index] + layers[index + 1 :], len(seeds))
        print_recovery(candidates, seeds.tolist())


if __name__ == "__main__":
    main()
