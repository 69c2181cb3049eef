"""Short random projections of deltas, from which a sealed round estimates their angles without reading a payload."""

import math
import operator
from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.validation import Scores
from coframe.model.layout import get_layer_offsets
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.gate_config import EFFECT_SKETCH_LENGTH, Q16_ONE, SKETCH_LENGTH
from coframe.protocol.model_config import ModelConfig

_TERMS_PER_VALUE = 64
ROWS_PER_BLOCK = 128  # Bounds the memory for the cosines.
SKETCH_RMS = 32  # So that int8 holds four standard deviations.

ValueReader = Callable[[int, NDArray[np.int64]], NDArray[np.int32]]
"""Returns a delta's values for a layer index and flat indices within that layer."""


def _draw_terms(domain: str, seed: bytes, count: int, size: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return ``count`` sorted indices below ``size``, and as many signs."""
    draws = np.frombuffer(derive_bytes(domain, seed, length=8 * count), "<u8")
    return np.sort((draws >> np.uint64(1)).astype(np.int64) % size), 1 - 2 * (draws & np.uint64(1)).astype(np.int64)


def _sum_terms(terms: NDArray[np.int64]) -> bytes:
    sums = terms.reshape(_TERMS_PER_VALUE, -1).sum(axis=0)
    integers = sums.tolist()  # The squares can exceed int64.
    norm = max(1, math.isqrt(sum(map(operator.mul, integers, integers))))
    values = (sums * SKETCH_RMS * math.isqrt(len(sums)) + norm // 2) // norm
    return bytes(values.clip(-127, 127).astype(np.int8).tobytes())


class SketchProjection:
    """One round's projection. It comes from the round secret, so no site can fit its delta to it."""

    def __init__(self, model: ModelConfig, seed: bytes) -> None:
        offsets = get_layer_offsets(model)
        indices, self._signs = _draw_terms("sketch", seed, _TERMS_PER_VALUE * SKETCH_LENGTH, offsets[-1])
        self._layer_indices = [
            indices[(start <= indices) & (indices < end)] - start for start, end in pairwise(offsets)
        ]

    def compute_sketch(self, read_values: ValueReader) -> bytes:
        values = np.concatenate([read_values(layer, indices) for layer, indices in enumerate(self._layer_indices)])
        return _sum_terms(values * self._signs)


class EffectProjection:
    """One round's projection of the change in the validation errors. Noise that the model ignores is absent from it.

    Each horizon's errors count relative to its divisor, and 3 to 1 as in the gain.
    """

    def __init__(self, base: Scores, seed: bytes) -> None:
        self._terms = []
        for horizon, (errors, divisor, share) in enumerate(zip(base.errors, base.divisors, (3, 1), strict=True)):
            count = _TERMS_PER_VALUE * EFFECT_SKETCH_LENGTH * share // 4
            indices, signs = _draw_terms("effect sketch", seed + bytes([horizon]), count, errors.size)
            factor = math.isqrt((errors.size << 40) // max(divisor, errors.size))  # At most 2**20.
            self._terms.append((indices, errors.take(indices), signs * factor))

    def compute_sketch(self, scores: Scores) -> bytes:
        pairs = zip(scores.errors, self._terms, strict=True)
        terms = [(errors.take(indices) - base_errors) * factors for errors, (indices, base_errors, factors) in pairs]
        return _sum_terms(np.concatenate(terms))


def stack_sketches(sketches: Sequence[bytes]) -> NDArray[np.float32]:
    return np.frombuffer(b"".join(sketches), np.int8).reshape(len(sketches), -1).astype(np.float32)


def compute_cosines(left: NDArray[np.float32], right: NDArray[np.float32]) -> NDArray[np.int32]:
    """Return the Q16 cosines of all pairs of two stacks of sketches. For 1,024 values, the standard error is 1/32."""
    # Every partial sum is an integer below 1024 * 127**2 < 2**24, so float32 is exact in any order of summation.
    cosines: NDArray[np.int32] = (left @ right.T).astype(np.int32) // (SKETCH_RMS**2 * left.shape[1] // Q16_ONE)
    return cosines
