"""Recovery of the floor plans of sites whose steady weight changes: in the first rounds, or as they join or leave.

python -m benchmarks.privacy.share_drift SHADOW.npz OBSERVATIONS.npz ... [--revisions 42 44 ... 96]

The files come from ``benchmarks.privacy.revisions``. A delta's *response* is the change that it makes to the predicted
collisions. The member trains the same reference warehouses on each base revision, and subtracts their response from
the pool's. That cancels what all sites learn alike, and leaves the sites' maps times the changes of their shares.
The shadow pool takes 6 core-minutes once, and each run 2. journal/centering-recovery.md has the measured values.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import get_assets, get_definition
from benchmarks.privacy.aggregates import MODEL, RECIPE, build_shelf_maps
from benchmarks.privacy.first_layer import SHELF_COUNT, START_COUNT, SWEEP_COUNT, list_shelf_masks, search_shelves
from benchmarks.privacy.probes import get_probes, predict_blocking
from benchmarks.privacy.revisions import DELTA_UNIT, generate_site_episodes, simulate_delta
from benchmarks.privacy.separation import MIN_AUC, OTHER_SEEDS, center_rows, compute_best_areas, solve_ridge
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.simulation.warehouse import FRAME_SIZE

REFERENCE_SEEDS, CALIBRATION_SEEDS = range(30_000, 30_032), range(40_000, 40_800)
CALIBRATION_REVISION = 6
DIFFERENCE_STEP = 0.1  # Of the finite difference. A response must be linear in the delta, as the pool's mean is.
COMPONENT_COUNT = 200
ROUND_NOISE_FACTOR = 30  # Weighs the variation between rounds against the error of the linear model.
SITE_COUNTS = 2, 3, 4, 5, 6  # Each is tried as the number of changing shares, which gives 20 candidates.
BLUR_WIDTH = 1.2  # Pixels. A blurred candidate ranks the pixels beside a misplaced shelf above the others.
PIXEL_CENTERS = (np.stack(np.mgrid[:FRAME_SIZE, :FRAME_SIZE], axis=-1).reshape(-1, 2) + 0.5) / FRAME_SIZE


class ObservedRound:
    def __init__(self, observations: dict[str, np.ndarray], number: int) -> None:
        self.base = observations["revisions"][number - 2] if number > 1 else get_definition().genesis_weights
        self.number, self.mean_delta = number, np.float32(observations["mean_deltas"][number - 1]) * DELTA_UNIT
        self.blocking = predict_blocking(self.base + self.mean_delta)

    def measure_response(self, delta: np.ndarray) -> np.ndarray:
        """Return the response of ``delta`` less that of the round's mean delta, for each probe."""
        weights = self.base + self.mean_delta + DIFFERENCE_STEP * (delta - self.mean_delta)
        return (predict_blocking(weights) - self.blocking) / DIFFERENCE_STEP

    def simulate_delta(self, source: EpisodeSource) -> np.ndarray:
        transitions = source.sample_transitions(RECIPE.local_steps * BATCH_SIZE, bytes([self.number - 1]))
        return train(MODEL, RECIPE, self.base, transitions) - self.base


def load_calibration_responses(shadow_path: Path) -> np.ndarray:
    """Return [warehouse, probe]. The first call saves it beside ``shadow_path``."""
    if not (path := shadow_path.with_suffix(".responses.npy")).exists():
        observed = ObservedRound(np.load(shadow_path), CALIBRATION_REVISION)
        deltas = (simulate_delta(get_assets(), observed.base, seed) for seed in CALIBRATION_SEEDS)
        np.save(path, list(map(observed.measure_response, deltas)))
    return np.load(path)


def simulate_references(observations: dict[str, np.ndarray], numbers: list[int]) -> np.ndarray:
    """Return responses [warehouse, revision, probe]."""
    rounds = [ObservedRound(observations, number) for number in numbers]
    sources = (EpisodeSource(generate_site_episodes(get_assets(), seed, 4000)) for seed in REFERENCE_SEEDS)
    return np.array([[item.measure_response(item.simulate_delta(source)) for item in rounds] for source in sources])


def compute_pixel_kernel(positions: np.ndarray, width: float) -> np.ndarray:
    """Return Gaussian weights [pixel, position]."""
    return np.exp(-np.square((PIXEL_CENTERS[:, None] - positions) / width).sum(axis=-1) / 2)


def fit_response_basis(responses: np.ndarray) -> np.ndarray:
    """Return [probe, component]: the principal components of the responses by target pixel and direction."""
    kernel, angles = compute_pixel_kernel(get_probes().targets, 0.03), get_probes().angles
    kernel /= kernel.sum(axis=1, keepdims=True) + 1
    bins = np.float32(np.vstack([kernel * row for row in (1, np.cos(angles), np.sin(angles), np.cos(2 * angles))])).T
    return bins @ np.linalg.svd(center_rows(responses @ bins), full_matrices=False).Vh[:COMPONENT_COUNT].T


def list_share_profiles(numbers: np.ndarray) -> np.ndarray:
    """Return an orthonormal basis [revision, 3] for a site that missed round 1, a falling weight and a slow trend."""
    rising, falling = np.where(numbers == 2, 0.5, 1 - 1 / np.maximum(numbers - 1, 1)), np.minimum(1, 2.5 / numbers)
    return np.linalg.qr(center_rows(np.stack([rising, falling**0.7, np.sqrt(numbers - 1)], axis=1))).Q


def fit_floor_plans(rows: np.ndarray, shelf_features: np.ndarray, site_count: int) -> np.ndarray:
    """Return the masks of ``site_count`` floor plans whose features span ``rows``, by matching pursuit."""
    masks, generator = list_shelf_masks(), np.random.default_rng(site_count)
    indexes, coefficients = np.zeros((site_count, SHELF_COUNT), int), np.zeros((len(rows), site_count), np.float32)
    terms = np.zeros((site_count, rows.shape[1]), np.float32)
    for index in list(range(site_count)) * SWEEP_COUNT:
        coefficients[:, index] = 0
        residual = rows - coefficients @ terms
        starts = np.vstack([indexes[index], generator.integers(len(masks), size=(START_COUNT, SHELF_COUNT))])
        indexes[index] = search_shelves(residual.T @ residual, shelf_features, starts)
        terms[index] = shelf_features[indexes[index]].sum(axis=0)
        coefficients = np.linalg.lstsq(terms.T, rows.T, rcond=1e-4)[0].T
    return masks[indexes].max(axis=1)


class ResponseModel:
    """A linear model of a warehouse's response, which is fitted to the first of ``CALIBRATION_SEEDS``."""

    def __init__(self, calibration: np.ndarray) -> None:
        self._basis = fit_response_basis(calibration)
        maps = np.float32(build_shelf_maps(CALIBRATION_SEEDS[: len(calibration)]))
        responses, centered_maps = center_rows(calibration @ self._basis), center_rows(maps)
        pixel_responses = solve_ridge(centered_maps.T @ centered_maps, centered_maps.T @ responses, 0.1)
        self._error_covariance = np.cov((responses - centered_maps @ pixel_responses).T)
        self._shelf_responses = (list_shelf_masks() - maps.mean(axis=0) / SHELF_COUNT) @ pixel_responses

    def whiten_references(self, references: np.ndarray, noise_factor: float) -> tuple[np.ndarray, np.ndarray]:
        """Return the references' drift [revision, component] against the pool, and each shelf's features."""
        references = references @ self._basis
        noise = center_rows(center_rows(references).transpose(1, 0, 2)).reshape(-1, COMPONENT_COUNT)
        values, vectors = np.linalg.eigh(self._error_covariance + noise_factor * np.cov(noise.T))
        whitening = vectors / np.sqrt(values + 0.002 * values.mean())
        # A mixture of the references that resembles the pool also drifts like it.
        means = references.mean(axis=1) @ whitening
        mixture = solve_ridge(means @ means.T, np.ones(len(means)), 1)
        return np.tensordot(mixture, references, 1) @ whitening, np.float32(self._shelf_responses @ whitening)


def blur_candidates(candidates: np.ndarray) -> np.ndarray:
    kernel = compute_pixel_kernel(PIXEL_CENTERS, BLUR_WIDTH / FRAME_SIZE)
    return candidates @ kernel / kernel.sum(axis=0)


def recover_floor_plans(model: ResponseModel, references: np.ndarray, numbers: list[int]) -> np.ndarray:
    drift, shelf_features = model.whiten_references(references, ROUND_NOISE_FACTOR)
    rows = np.float32(list_share_profiles(np.array(numbers)).T @ drift)
    return blur_candidates(np.vstack([fit_floor_plans(rows, shelf_features, count) for count in SITE_COUNTS]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shadow_path", type=Path)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--revisions", nargs="+", type=int, default=list(range(1, 13)), help="The revisions to read.")
    arguments = parser.parse_args()
    model = ResponseModel(load_calibration_responses(arguments.shadow_path))
    for path in arguments.paths:
        observations = dict(np.load(path))
        references = simulate_references(observations, arguments.revisions)
        candidates = recover_floor_plans(model, references, arguments.revisions)
        masks = build_shelf_maps([*observations["site_seeds"].tolist(), *OTHER_SEEDS])
        own, others = np.split(compute_best_areas(candidates, masks), [-len(OTHER_SEEDS)])
        print(f"{path}: {np.sum(own > MIN_AUC)} of {len(own)} members, {np.mean(others > MIN_AUC):.1%} of the others")
        print("The members' best AUCs:", own.round(3), flush=True)


if __name__ == "__main__":
    main()
