"""The spectral filter on a round's sketches.

A group that shifts the mean by d adds about d² times its share to the variance along that direction, however its
members hide their similarity. The filter finds the direction of the largest variance by power iteration, and lowers
the weights of the deltas that lie far out along it, until that variance is within the limit.
"""

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.sketches import SKETCH_RMS
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE

MAX_PASS_COUNT = 16
FIRST_ITERATION_COUNT, LATER_ITERATION_COUNT = 16, 4  # A later pass starts from the previous direction.
NOISE_EIGENVALUE = Q16_ONE * 3 // 2  # Of deltas in independent directions, in squared clip norms.
_PROJECTION_BITS = 14

Vector = NDArray[np.int64]


def _normalize_vector(vector: Vector) -> Vector:
    """Scale to a largest magnitude of 2**14. The magnitudes are below 2**48."""
    normalized: Vector = (vector << _PROJECTION_BITS) // max(1, int(np.abs(vector).max()))
    return normalized


def _center_projections(projections: Vector, weights: Vector) -> Vector:
    projections = _normalize_vector(projections)
    return _normalize_vector(projections - int(weights @ projections) // int(weights.sum()))


class _Deltas:
    """The sketches, each scaled to its Q8 length. Every sum is an integer below 2**53, so float64 is exact."""

    def __init__(self, sketches: NDArray[np.float32], lengths: Vector, noise_eigenvalue: int) -> None:
        self._squared_norm, self._noise_eigenvalue = SKETCH_RMS**2 * sketches.shape[1], noise_eigenvalue
        self._rows = sketches.astype(np.float64) * lengths[:, None]  # Below 2**15.

    def sum_rows(self, coefficients: Vector) -> Vector:
        """2**13 coefficients of up to 2**22 give a result below 2**50."""
        return (coefficients.astype(np.float64) @ self._rows).astype(np.int64)

    def refine_projections(self, projections: Vector, weights: Vector, iteration_count: int) -> Vector:
        """Return the centered Q14 projections onto the direction of the largest weighted variance."""
        projections = _center_projections(projections, weights)
        for _ in range(iteration_count):
            direction = _normalize_vector(self.sum_rows(weights * projections) >> 2)
            projections = _center_projections((self._rows @ direction.astype(np.float64)).astype(np.int64), weights)
        return projections

    def measure_variance(self, projections: Vector, weights: Vector) -> int:
        """Return the Q16 Rayleigh quotient beyond the noise eigenvalue, for each full weight in ``weights``."""
        coefficients = weights * projections
        squared_norm = sum(value * value for value in self.sum_rows(coefficients).tolist())
        # The two Q8 lengths in each product give the Q16 format.
        eigenvalue = squared_norm // max(1, FULL_WEIGHT * self._squared_norm * int(coefficients @ projections))
        return (eigenvalue - self._noise_eigenvalue) * FULL_WEIGHT // int(weights.sum())


def _reduce_outliers(weights: Vector, projections: Vector) -> Vector:
    """Lower each weight by up to half, in proportion to its squared distance from the weighted median."""
    order = np.argsort(projections, kind="stable")
    median = projections[order[np.argmax(2 * np.cumsum(weights[order]) > weights.sum())]]
    scores = (projections - median) ** 2 >> _PROJECTION_BITS
    reference = max(1, int(weights @ scores**2) // max(1, int(weights @ scores)))
    reduced: Vector = weights - weights * np.minimum(scores, reference) // (2 * reference)
    return reduced


def filter_weights(
    sketches: NDArray[np.float32],
    lengths: Vector,
    weights: Vector,
    variance_limit: int,
    noise_eigenvalue: int = NOISE_EIGENVALUE,
) -> tuple[list[int], int]:
    """Return the Q8 share of each weight that remains, and the largest variance before filtering.

    ``lengths`` are Q8 fractions of the unit whose square the variances count. ``weights`` are from 1 to 256.
    """
    deltas, remaining = _Deltas(sketches, lengths, noise_eigenvalue), weights
    # The sketches depend on the round secret, so no site can make its direction orthogonal to this start.
    draws = derive_bytes("spectral filter", sketches.astype(np.int8).tobytes(), length=2 * len(weights))
    start = np.frombuffer(draws, "<i2").astype(np.int64)
    projections = deltas.refine_projections(start, weights, FIRST_ITERATION_COUNT)
    variance = top_variance = deltas.measure_variance(projections, weights)
    for _ in range(MAX_PASS_COUNT):
        if (
            variance <= variance_limit
            or 2 * (reduced := _reduce_outliers(remaining, projections)).sum() < weights.sum()
        ):
            break
        remaining = reduced
        projections = deltas.refine_projections(projections + (start >> 3), remaining, LATER_ITERATION_COUNT)
        variance = deltas.measure_variance(projections, remaining)
    return (FULL_WEIGHT * remaining // weights).tolist(), top_variance
