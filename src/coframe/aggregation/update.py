"""The update blob. A revision's weights are defined as its base weights plus this quantized update.

In every format version the blob is a sequence of chunks, each for ``CHUNK_LENGTH`` weights or the remaining ones. A
chunk applies on its own, so a site applies it while the next one arrives. The revision that names the blob gives the
format version.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.threads import map_in_threads
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

# A power of two keeps BLAKE3 on its widest SIMD path, and a chunk's weights stay in the cache for the hash.
CHUNK_LENGTH = 1 << 17
CHUNK_PREFIX_SIZE = 4  # A chunk's size follows from this many of its first bytes.


class OuterStep(NamedTuple):
    """The exact update is ``(sums * sum_factor - base * decay_factor + previous * momentum) / 2**24``."""

    sum_factor: int
    decay_factor: int
    bits: int = 0  # For each weight. Only the codec of versions 1 and 2 uses it.
    momentum: int = 0


class UpdateCodec(ABC):
    """Each method raises ``IntegrityError`` for a malformed update."""

    stripe_multiple: int  # Parts that start at multiples of this many weights encode to the same bytes as the whole.

    @abstractmethod
    def encode_part(
        self, sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep, previous: Sequence[Bytes] = ()
    ) -> Bytes:
        """Return the update for consecutive weights. ``previous`` holds the previous update's chunks from there on."""

    @abstractmethod
    def estimate_size(self, weight_count: int, bits: int) -> int:
        """Return the usual size of an update."""

    @abstractmethod
    def get_chunk_size(self, prefix: Bytes, start: int, weight_count: int, update_size: int) -> int:
        """Return the size of the chunk for the weights from index ``start`` on."""

    @abstractmethod
    def apply_chunk(self, base_weights: NDArray[np.int32], chunk: Bytes, out: NDArray[np.int32]) -> int:
        """Write the updated weights to ``out``, which may be ``base_weights``. Return the chunk's squared norm."""

    @abstractmethod
    def halve_update(self, update: Bytes, weight_count: int) -> memoryview:
        """Return a copy of ``update`` with every step halved."""

    def split_chunks(self, update: Bytes, weight_count: int) -> list[memoryview]:
        data, chunks, offset = memoryview(update).cast("B"), [], 0
        for start in range(0, weight_count, CHUNK_LENGTH):
            size = self.get_chunk_size(data[offset : offset + CHUNK_PREFIX_SIZE], start, weight_count, len(data))
            chunks.append(data[offset : offset + size])
            offset += size
        if offset != len(data):
            raise IntegrityError(f"update has {len(data)} bytes, expected {offset} for {weight_count} weights")
        return chunks

    def apply_and_measure_update(
        self, base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32], thread_count: int = 1
    ) -> int:
        """Write the updated weights to ``out``, which may be ``base_weights``. Return the Q24 norm of the update."""
        chunks = self.split_chunks(update, len(base_weights))

        def apply_chunk(index: int) -> int:
            indices = slice(index * CHUNK_LENGTH, (index + 1) * CHUNK_LENGTH)
            return self.apply_chunk(base_weights[indices], chunks[index], out[indices])

        return math.isqrt(sum(map_in_threads(apply_chunk, range(len(chunks)), thread_count)))

    def apply_update(
        self, base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32] | None = None
    ) -> NDArray[np.int32]:
        """Return ``base_weights`` plus ``update``. ``out`` may be ``base_weights``."""
        weights = np.empty(len(base_weights), np.int32) if out is None else out
        self.apply_and_measure_update(base_weights, update, weights)
        return weights
