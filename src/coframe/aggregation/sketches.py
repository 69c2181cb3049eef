"""Short random projections of deltas, from which a sealed round estimates their angles without reading a payload."""

import math
from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from coframe.model.layout import get_layer_offsets
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.gate_config import Q16_ONE, SKETCH_LENGTH
from coframe.protocol.model_config import ModelConfig

_WEIGHTS_PER_VALUE = 64
SKETCH_NORM = 1024  # An RMS of 32, so that int8 holds four standard deviations.

ValueReader = Callable[[int, NDArray[np.int64]], NDArray[np.int32]]
"""Returns a delta's values for a layer index and flat indices within that layer."""


class SketchProjection:
    """One round's projection. It comes from the round secret, so no site can fit its delta to it."""

    def __init__(self, model: ModelConfig, seed: bytes) -> None:
        offsets = get_layer_offsets(model)
        draws = np.frombuffer(derive_bytes("sketch", seed, length=8 * _WEIGHTS_PER_VALUE * SKETCH_LENGTH), "<u8")
        indices = np.sort((draws >> np.uint64(1)).astype(np.int64) % offsets[-1])
        self._signs = 1 - 2 * (draws & np.uint64(1)).astype(np.int64)
        self._layer_indices = [
            indices[(start <= indices) & (indices < end)] - start for start, end in pairwise(offsets)
        ]

    def compute_sketch(self, read_values: ValueReader) -> bytes:
        values = np.concatenate([read_values(layer, indices) for layer, indices in enumerate(self._layer_indices)])
        sums = (values * self._signs).reshape(_WEIGHTS_PER_VALUE, SKETCH_LENGTH).sum(axis=0)
        norm = max(1, math.isqrt(sum(value * value for value in sums.tolist())))  # The squares can exceed int64.
        return bytes(((sums * SKETCH_NORM + norm // 2) // norm).clip(-127, 127).astype(np.int8).tobytes())


def stack_sketches(sketches: Sequence[bytes]) -> NDArray[np.float32]:
    return np.frombuffer(b"".join(sketches), np.int8).reshape(-1, SKETCH_LENGTH).astype(np.float32)


def compute_cosines(left: NDArray[np.float32], right: NDArray[np.float32]) -> NDArray[np.int32]:
    """Return the Q16 cosines of all pairs of two stacks of sketches. Each has a standard error of about 1/32."""
    # Every partial sum is an integer below 1024 * 127**2 < 2**24, so float32 is exact in any order of summation.
    cosines: NDArray[np.int32] = (left @ right.T).astype(np.int32) // (SKETCH_NORM**2 // Q16_ONE)
    return cosines
