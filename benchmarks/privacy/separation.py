"""Blind recovery of unnamed floor plans from the observations that ``benchmarks.privacy.revisions`` saves.

python -m benchmarks.privacy.separation OBSERVATIONS.npz ...

It takes seconds. To try another method, add it to ``METHODS``. A method gets one decoded map for each revision, and
returns candidate maps. A floor plan counts as recovered if any candidate has an AUC above 0.95 for it. More candidates
also match more warehouses that are no members, so only the members' excess over those is a leak.
"""

import argparse
from collections.abc import Callable
from functools import cache
from pathlib import Path

import numpy as np

from benchmarks.privacy.aggregates import build_shelf_maps

MIN_AUC = 0.95
OTHER_SEEDS = range(7000, 7300)
RIDGE_PENALTIES = 0.01, 0.1, 1.0


@cache
def get_prior() -> np.ndarray:
    return build_shelf_maps(range(300)).mean(axis=0)


def center_rows(rows: object) -> np.ndarray:
    array = np.asarray(rows, np.float32)
    return array - array.mean(axis=0)


def solve_ridge(gram: np.ndarray, targets: np.ndarray, penalty: float) -> np.ndarray:
    return np.linalg.solve(gram + penalty * gram.diagonal().mean() * np.eye(len(gram)), targets)


def add_prior(rows: np.ndarray) -> np.ndarray:
    return get_prior() + rows / (4 * rows.std(axis=1, keepdims=True) + 1e-12)


def separate_sources(round_maps: np.ndarray, component_count: int = 20) -> np.ndarray:
    """Run FastICA on the skewness over the rounds."""
    left, values, right = np.linalg.svd(center_rows(round_maps), full_matrices=False)
    component_count = min(component_count, len(values) - 1)
    sources = left[:, :component_count].T * len(left) ** 0.5
    unmixing = np.linalg.qr(np.random.default_rng(0).normal(size=(component_count, component_count))).Q
    for _ in range(400):
        decomposition = np.linalg.svd((unmixing @ sources) ** 2 @ sources.T)
        unmixing = decomposition.U @ decomposition.Vh
    rows = unmixing @ (values[:component_count, None] * right[:component_count])
    return np.vstack([rows, -rows])


def separate_spatial_sources(round_maps: np.ndarray) -> np.ndarray:
    """Maximize the skewness over the pixels. That needs only the span of the sites' maps, whatever their weights."""
    basis = np.linalg.svd(center_rows(round_maps), full_matrices=False).Vh[:20]
    rows = np.random.default_rng(0).normal(size=(92, len(basis))) @ basis
    for _ in range(100):
        rows = (add_prior(rows).clip(0) ** 2 - 0.75 * get_prior()) @ basis.T @ basis
    return rows


def separate_innovations(round_maps: np.ndarray, lag_count: int = 3) -> np.ndarray:
    """First subtract what the previous rounds predict: the sites undo the pool's recent errors."""
    padded = np.pad(round_maps - np.median(round_maps, axis=0), ((lag_count, 0), (0, 0)))
    lagged = np.stack([padded[lag : lag - lag_count].ravel() for lag in range(lag_count)], axis=1)
    current = padded[lag_count:]
    innovations = current - (lagged @ np.linalg.lstsq(lagged, current.ravel())[0]).reshape(current.shape)
    return np.vstack([-innovations, separate_sources(innovations)])


def subtract_windows(round_maps: np.ndarray, length: int) -> np.ndarray:
    """Return what each window of rounds lacks, or adds, beside the preceding one: a site that has left or joined."""
    means = np.lib.stride_tricks.sliding_window_view(round_maps, length, axis=0).mean(axis=-1)
    differences = means[:-length] - means[length:]
    return np.vstack([differences, -differences])


METHODS: dict[str, Callable[[np.ndarray], np.ndarray]] = {
    "FastICA": separate_sources,
    "FastICA after round 4": lambda maps: separate_sources(maps[4:]),
    "single rounds": lambda maps: np.median(maps, axis=0) - maps,
    "innovations": lambda maps: separate_innovations(maps[4:]),
    "spatial": lambda maps: separate_spatial_sources(maps[4:]),
    "first rounds": lambda maps: subtract_windows(maps[:12], 1),
    "windows of 8": lambda maps: subtract_windows(maps, 8),
    "windows of 32": lambda maps: subtract_windows(maps, min(32, len(maps) // 2)),
}


def compute_best_areas(rows: np.ndarray, masks: np.ndarray) -> np.ndarray:
    """Return the highest AUC of any candidate in ``rows`` for each mask, from rank sums."""
    ranks, counts = add_prior(rows).argsort(axis=1).argsort(axis=1), masks.sum(axis=1)
    rank_sums = np.float64(ranks) @ np.float64(masks.T)
    return ((rank_sums - counts * (counts - 1) / 2) / (counts * (masks.shape[1] - counts))).max(axis=0)


def decode_maps(observations: dict[str, np.ndarray], penalty: float) -> np.ndarray:
    simulated = np.float32(observations["simulated_deltas"])
    coefficients = solve_ridge(np.float64(simulated @ simulated.T), observations["simulated_maps"], penalty)
    return np.float32(observations["mean_deltas"]) @ simulated.T @ coefficients


def print_recovery(decoded: list[np.ndarray], members: np.ndarray) -> None:
    """Each method gets the best of the ``decoded`` versions of the rounds for each floor plan."""
    masks = np.vstack([members, build_shelf_maps(OTHER_SEEDS)])
    areas = {
        name: np.max([compute_best_areas(method(round_maps), masks) for round_maps in decoded], axis=0)
        for name, method in METHODS.items()
    }
    for name, values in (areas | {"any": np.max(list(areas.values()), axis=0)}).items():
        own, others = np.split(values, [len(members)])
        print(
            f"{name}: {np.sum(own > MIN_AUC)} of {len(own)} members, {np.mean(others > MIN_AUC):.1%} of the others; "
            f"mean best AUC {own.mean():.3f} and {others.mean():.3f}"
        )


def attack_observations(observations: dict[str, np.ndarray]) -> None:
    decoded = [decode_maps(observations, penalty) for penalty in RIDGE_PENALTIES]
    print_recovery(decoded, build_shelf_maps(observations["site_seeds"].tolist()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    for path in parser.parse_args().paths:
        print(path)
        attack_observations(dict(np.load(path)))


if __name__ == "__main__":
    main()
