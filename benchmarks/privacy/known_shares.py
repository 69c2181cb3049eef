"""Recovery of a floor plan by a member that knows how that site's share changes.

python -m benchmarks.privacy.known_shares SHADOW.npz OBSERVATIONS.npz ... [--revisions 32 40 ... 96]

The rule of the steady shares and each round's number of accepted deltas are public, so a member can compute the share
of a site that joins, leaves or misses the first round. This method is given the true shares of all sites. It regresses
the pool's responses on each share that varies, and searches for one floor plan with the known sign.
It also runs the method of ``benchmarks.privacy.share_drift``. journal/turnover.md has the measured values.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.privacy.aggregates import build_shelf_maps
from benchmarks.privacy.first_layer import MAX_SHELF_OVERLAP, SHELF_COUNT, START_COUNT, SWEEP_COUNT, list_shelf_masks
from benchmarks.privacy.separation import MIN_AUC, OTHER_SEEDS, compute_best_areas
from benchmarks.privacy.share_drift import (
    ResponseModel,
    blur_candidates,
    load_calibration_responses,
    recover_floor_plans,
    simulate_references,
)
from coframe.protocol.gate_config import FULL_WEIGHT

MIN_SHARE_RANGE = 0.1  # Of the full weight.
NOISE_FACTOR = 20  # The pool's size, since a site's share is its weight divided by that.


def search_floor_plan(row: np.ndarray, shelf_features: np.ndarray) -> np.ndarray:
    """Return the mask of the floor plan whose features have the largest cosine with ``row``, by coordinate ascent."""
    masks, squared_norms = list_shelf_masks(), np.square(shelf_features).sum(axis=1)
    indexes = np.random.default_rng(0).integers(len(masks), size=(START_COUNT, SHELF_COUNT))
    for column in list(range(SHELF_COUNT)) * SWEEP_COUNT:
        fixed = np.delete(indexes, column, axis=1)
        sums = shelf_features[fixed].sum(axis=1)
        norms = np.sqrt(np.square(sums).sum(axis=1, keepdims=True) + 2 * sums @ shelf_features.T + squared_norms)
        scores = ((sums @ row)[:, None] + shelf_features @ row) / norms
        scores[masks[fixed].max(axis=1) @ masks.T > MAX_SHELF_OVERLAP] = -np.inf
        indexes[:, column] = scores.argmax(axis=1)
    return masks[indexes[scores.max(axis=1).argmax()]].max(axis=0)


def recover_by_share(model: ResponseModel, references: np.ndarray, shares: np.ndarray) -> np.ndarray:
    """Return one candidate [1, pixel] for the site that has ``shares`` in the revisions of ``references``."""
    coefficients = np.linalg.pinv(np.column_stack([shares, np.ones(len(shares))]))[0]
    drift, shelf_features = model.whiten_references(references, NOISE_FACTOR * coefficients @ coefficients)
    return blur_candidates(search_floor_plan(-coefficients @ drift, shelf_features)[None])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("shadow_path", type=Path)
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--revisions", nargs="+", type=int, default=[1, 2, 3, 4, 6, 8, 12, 24], help="Those to read.")
    arguments = parser.parse_args()
    model = ResponseModel(load_calibration_responses(arguments.shadow_path))
    for path in arguments.paths:
        observations = dict(np.load(path))
        references = simulate_references(observations, arguments.revisions)
        shares = (observations["weights"] + observations["fill_weights"])[np.array(arguments.revisions) - 1].T
        sites = np.flatnonzero(np.ptp(shares, axis=1) > MIN_SHARE_RANGE * FULL_WEIGHT)
        masks = build_shelf_maps([*observations["site_seeds"].tolist(), *OTHER_SEEDS])
        candidates = [recover_by_share(model, references, shares[site] / FULL_WEIGHT) for site in sites]
        for site, candidate in zip(sites, candidates, strict=True):
            print(f"Site {site}, weights {shares[site]}: AUC {compute_best_areas(candidate, masks)[site]:.3f}")
        candidates.append(recover_floor_plans(model, references, arguments.revisions))
        own, others = np.split(compute_best_areas(np.vstack(candidates), masks), [-len(OTHER_SEEDS)])
        print(
            f"{path}, both methods: members {np.flatnonzero(own > MIN_AUC)}, {np.mean(others > MIN_AUC):.1%} of others"
        )


if __name__ == "__main__":
    main()
