"""Short random projections of deltas, from which a sealed round estimates their angles without reading a payload."""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.validation import Scores
from coframe.model.layout import get_layer_offsets
from coframe.model.rounding import DeltaLayer
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.gate_config import EFFECT_SKETCH_LENGTH, Q16_ONE, SKETCH_LENGTH
from coframe.protocol.model_config import ModelConfig

_TERMS_PER_VALUE = 64
ROWS_PER_BLOCK = 128  # Bounds the memory for the cosines.
SKETCH_RMS = 32  # So that int8 holds four standard deviations.

_Terms = tuple[NDArray[np.int64], NDArray[np.int64]]  # Flat indices within one layer, and their factors.


def _draw_terms(domain: str, seed: bytes, count: int, size: int) -> _Terms:
    """Return ``count`` sorted indices below ``size``, and as many signs."""
    draws = np.frombuffer(derive_bytes(domain, seed, length=8 * count), "<u8")
    return np.sort((draws >> np.uint64(1)).astype(np.int64) % size), 1 - 2 * (draws & np.uint64(1)).astype(np.int64)


def _sum_terms(length: int, layers: Sequence[DeltaLayer], terms: Sequence[_Terms]) -> NDArray[np.int64]:
    """Add the terms of all ``layers`` to ``length`` sums in turn."""
    sums, first_term = np.zeros(length, np.int64), 0
    for layer, (indices, factors) in zip(layers, terms, strict=True):
        _native.add_terms(sums, first_term, layer, indices, factors)
        first_term += len(indices)
    return sums


def _normalize_sums(sums: NDArray[np.int64]) -> bytes:
    """Each of ``sums`` has 64 terms below 2**38, and so fits int64 after scaling. Only their squares do not."""
    norm, scale = max(1, math.isqrt(_native.sum_squares(sums))), SKETCH_RMS * math.isqrt(len(sums))
    values: NDArray[np.int8] = ((sums * scale + norm // 2) // norm).clip(-127, 127).astype(np.int8)
    return values.tobytes()


class SketchProjection:
    """One round's projection. It comes from the round secret, so no site can fit its delta to it."""

    def __init__(self, model: ModelConfig, seed: bytes) -> None:
        offsets = get_layer_offsets(model)
        indices, signs = _draw_terms("sketch", seed, _TERMS_PER_VALUE * SKETCH_LENGTH, offsets[-1])
        self.indices, self._signs, bounds = indices, signs, pairwise(np.searchsorted(indices, offsets))
        self._terms = [
            (indices[start:end] - offset, signs[start:end])
            for (start, end), offset in zip(bounds, offsets, strict=False)
        ]

    def compute_sketch(self, layers: Sequence[DeltaLayer]) -> bytes:
        return _normalize_sums(_sum_terms(SKETCH_LENGTH, layers, self._terms))

    def compute_gathered_sketch(self, values: NDArray[np.int32]) -> bytes:
        """Return the sketch of the flat array that has ``values`` at ``indices``."""
        return _normalize_sums((values * self._signs).reshape(-1, SKETCH_LENGTH).sum(axis=0))


class EffectProjection:
    """One round's projection of the change in the validation errors. Noise that the model ignores is absent from it.

    Each horizon's errors count relative to its divisor, and 3 to 1 as in the gain.
    """

    def __init__(self, base: Scores, seed: bytes) -> None:
        self._terms: list[_Terms] = []
        for horizon, (errors, divisor, share) in enumerate(zip(base.errors, base.divisors, (3, 1), strict=True)):
            count = _TERMS_PER_VALUE * EFFECT_SKETCH_LENGTH * share // 4
            indices, signs = _draw_terms("effect sketch", seed + bytes([horizon]), count, errors.size)
            factor = math.isqrt((errors.size << 40) // max(divisor, errors.size))  # At most 2**20.
            self._terms.append((indices, signs * factor))
        self._base_sums = self._sum_errors(base)

    def compute_sketch(self, scores: Scores) -> bytes:
        return _normalize_sums(self._sum_errors(scores) - self._base_sums)

    def _sum_errors(self, scores: Scores) -> NDArray[np.int64]:
        layers = [DeltaLayer(np.ascontiguousarray(errors, np.int32)) for errors in scores.errors]
        return _sum_terms(EFFECT_SKETCH_LENGTH, layers, self._terms)


def stack_sketches(sketches: Sequence[bytes]) -> NDArray[np.float32]:
    return np.frombuffer(b"".join(sketches), np.int8).reshape(len(sketches), -1).astype(np.float32)


def compute_cosines(left: NDArray[np.float32], right: NDArray[np.float32]) -> NDArray[np.int32]:
    """Return the Q16 cosines of all pairs of two stacks of sketches. For 1,024 values, the standard error is 1/32."""
    # Every partial sum is an integer below 1024 * 127**2 < 2**24, so float32 is exact in any order of summation.
    cosines: NDArray[np.int32] = (left @ right.T).astype(np.int32) // (SKETCH_RMS**2 * left.shape[1] // Q16_ONE)
    return cosines
