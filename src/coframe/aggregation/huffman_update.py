"""The update of format version 3: Huffman-coded multiples of a step for each ``GROUP_LENGTH`` weights.

With 2 bits the step is the group's RMS, and each further bit halves it.
A chunk holds its uint32 size, an int32 step for each group, and one section of codes.
"""

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.update import CHUNK_LENGTH, CHUNK_PREFIX_SIZE, OuterStep, UpdateCodec
from coframe.model.formats import MASTER_LIMIT
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

GROUP_LENGTH = 1 << 14
_MAX_CHUNK_SIZE = 2 * CHUNK_LENGTH  # A codeword has at most 11 bits.
MAX_UPDATE_BITS = 5  # With more, the range of the codes would cut large values.
_EXTRA_BITS = 0.3  # For each weight of a normally distributed update.


class HuffmanCodec(UpdateCodec):
    stripe_multiple = CHUNK_LENGTH

    def encode_part(
        self, sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep, previous: Bytes = b""
    ) -> Bytes:
        chunks = _native.encode_chunks(sums, base_weights, step, previous)
        if chunks is None:
            raise IntegrityError(f"the previous update has no valid chunks for {len(base_weights)} weights")
        return chunks

    def estimate_size(self, weight_count: int, bits: int) -> int:
        return int(weight_count * (bits + _EXTRA_BITS) / 8)

    def get_chunk_size(self, prefix: Bytes, start: int, weight_count: int, update_size: int) -> int:
        if not CHUNK_PREFIX_SIZE < (size := int.from_bytes(prefix, "little")) <= _MAX_CHUNK_SIZE:
            raise IntegrityError(
                f"the update's chunk for weight {start} has {size} bytes, "
                f"expected {CHUNK_PREFIX_SIZE + 1} to {_MAX_CHUNK_SIZE}"
            )
        return size

    def apply_part(self, base_weights: NDArray[np.int32], chunks: Bytes, out: NDArray[np.int32]) -> int:
        if (squared_norm := _native.apply_chunks(base_weights, chunks, MASTER_LIMIT, out)) < 0:
            raise IntegrityError(f"{len(chunks)} bytes of the update are no valid chunks for {len(out)} weights")
        return squared_norm

    def halve_update(self, update: Bytes, weight_count: int) -> memoryview:
        halved = memoryview(bytearray(update))
        for index, offset in enumerate(self.list_chunk_offsets(halved, weight_count)[:-1]):
            group_count = -(-min(CHUNK_LENGTH, weight_count - index * CHUNK_LENGTH) // GROUP_LENGTH)
            np.frombuffer(halved, "<i4", group_count, offset + CHUNK_PREFIX_SIZE)[:] >>= 1
        return halved
