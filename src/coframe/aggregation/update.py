"""The update blob. A revision's weights are defined as its base weights plus this quantized update.

In every format version the blob is a sequence of chunks, each for ``CHUNK_LENGTH`` weights or the remaining ones. A
chunk applies on its own, so a site applies it while the next one arrives. The revision that names the blob gives the
format version.
"""

import math
from abc import ABC, abstractmethod
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.threads import map_in_threads
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

# A power of two keeps BLAKE3 on its widest SIMD path, and a chunk's weights stay in the cache for the hash.
CHUNK_LENGTH = 1 << 17
CHUNK_PREFIX_SIZE = 4  # A chunk's size follows from this many of its first bytes.
FACTOR_BITS = 24  # A weight (Q8) times a clip (Q16), and the factors of the outer step.
_APPLIED_PART_LENGTH = 10 * CHUNK_LENGTH


class OuterStep(NamedTuple):
    """The exact update is ``(sums * sum_factor - base * decay_factor + previous * momentum) / 2**24``."""

    sum_factor: int
    decay_factor: int
    bits: int = 2  # For each weight.
    momentum: int = 0


class UpdatePart(NamedTuple):
    indices: slice  # Of the weights.
    chunks: memoryview


class UpdateCodec(ABC):
    """Each method raises ``IntegrityError`` for a malformed update."""

    stripe_multiple: int  # Parts that start at multiples of this many weights encode to the same bytes as the whole.

    @abstractmethod
    def encode_part(
        self, sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep, previous: Bytes = b""
    ) -> Bytes:
        """Return the update for consecutive weights. ``previous`` is the previous update from their first chunk on."""

    @abstractmethod
    def estimate_size(self, weight_count: int, bits: int) -> int:
        """Return the usual size of an update."""

    @abstractmethod
    def get_chunk_size(self, prefix: Bytes, start: int, weight_count: int, update_size: int) -> int:
        """Return the size of the chunk for the weights from index ``start`` on."""

    @abstractmethod
    def apply_part(self, base_weights: NDArray[np.int32], chunks: Bytes, out: NDArray[np.int32]) -> int:
        """Write the updated weights to ``out``, which may be ``base_weights``. Return the update's squared norm."""

    @abstractmethod
    def halve_update(self, update: Bytes, weight_count: int) -> memoryview:
        """Return a copy of ``update`` with every step halved."""

    def list_chunk_offsets(self, update: Bytes, weight_count: int) -> list[int]:
        """Return the offset of each chunk, and then the size of ``update``."""
        data, offsets = memoryview(update).cast("B"), [0]
        for start in range(0, weight_count, CHUNK_LENGTH):
            prefix = data[offsets[-1] : offsets[-1] + CHUNK_PREFIX_SIZE]
            offsets.append(offsets[-1] + self.get_chunk_size(prefix, start, weight_count, len(data)))
        if offsets[-1] != len(data):
            raise IntegrityError(f"update has {len(data)} bytes, expected {offsets[-1]} for {weight_count} weights")
        return offsets

    def split_update(self, update: Bytes, weight_count: int, part_length: int) -> list[UpdatePart]:
        """``part_length`` is a multiple of ``CHUNK_LENGTH``."""
        data, offsets = memoryview(update).cast("B"), self.list_chunk_offsets(update, weight_count)
        bounds = [(start, min(start + part_length, weight_count)) for start in range(0, weight_count, part_length)]
        return [
            UpdatePart(slice(start, end), data[offsets[start // CHUNK_LENGTH] : offsets[-(-end // CHUNK_LENGTH)]])
            for start, end in bounds
        ]

    def gather_values(self, update: Bytes, weight_count: int, indices: NDArray[np.int64]) -> NDArray[np.int32]:
        """Return the update's values at the sorted ``indices``, without an array of all values."""
        (zeros, values), result = np.zeros((2, CHUNK_LENGTH), np.int32), np.empty(len(indices), np.int32)
        for part, chunks in self.split_update(update, weight_count, CHUNK_LENGTH):
            self.apply_part(zeros[: part.stop - part.start], chunks, values[: part.stop - part.start])
            first, end = np.searchsorted(indices, (part.start, part.stop))
            result[first:end] = values[indices[first:end] - part.start]
        return result

    def apply_and_measure_update(
        self, base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32], thread_count: int = 1
    ) -> int:
        """Write the updated weights to ``out``, which may be ``base_weights``. Return the Q24 norm of the update."""

        def apply_part(part: UpdatePart) -> int:
            return self.apply_part(base_weights[part.indices], part.chunks, out[part.indices])

        parts = self.split_update(update, len(base_weights), _APPLIED_PART_LENGTH)
        return math.isqrt(sum(map_in_threads(apply_part, parts, thread_count)))

    def apply_update(
        self, base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32] | None = None
    ) -> NDArray[np.int32]:
        """Return ``base_weights`` plus ``update``. ``out`` may be ``base_weights``."""
        weights = np.empty(len(base_weights), np.int32) if out is None else out
        self.apply_and_measure_update(base_weights, update, weights)
        return weights
