"""The update of format versions 1 and 2: equal blocks of fixed-width codes. Its size gives the bits per weight."""

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.partial_sum import BLOCK_LENGTH, get_block_count
from coframe.aggregation.update import CHUNK_LENGTH, OuterStep, UpdateCodec
from coframe.model.formats import MASTER_LIMIT
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

_BLOCK_SIZES = {bits: 4 + BLOCK_LENGTH // 8 * bits for bits in range(2, 17)}


class BlockCodec(UpdateCodec):
    stripe_multiple = BLOCK_LENGTH

    def encode_part(
        self, sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep, previous: Bytes = b""
    ) -> Bytes:
        output = np.empty(self.estimate_size(len(base_weights), step.bits), np.uint8).data
        _native.encode_update(sums, base_weights, step.sum_factor, step.decay_factor, step.bits, output)
        return output

    def estimate_size(self, weight_count: int, bits: int) -> int:
        """The size is exact."""
        return get_block_count(weight_count) * _BLOCK_SIZES[bits]

    def get_chunk_size(self, prefix: Bytes, start: int, weight_count: int, update_size: int) -> int:
        return self.estimate_size(min(CHUNK_LENGTH, weight_count - start), self._find_bits(weight_count, update_size))

    def apply_part(self, base_weights: NDArray[np.int32], chunks: Bytes, out: NDArray[np.int32]) -> int:
        bits = self._find_bits(len(base_weights), len(chunks))
        return _native.apply_update(base_weights, chunks, bits, MASTER_LIMIT, out)

    def halve_update(self, update: Bytes, weight_count: int) -> memoryview:
        halved = np.frombuffer(update, np.uint8).copy()
        halved.view("<i4")[:: _BLOCK_SIZES[self._find_bits(weight_count, len(halved))] // 4] >>= 1
        return halved.data

    def _find_bits(self, weight_count: int, update_size: int) -> int:
        for bits in _BLOCK_SIZES:
            if self.estimate_size(weight_count, bits) == update_size:
                return bits
        raise IntegrityError(
            f"update has {update_size} bytes, expected {get_block_count(weight_count)} blocks of 4 + 32 * bits bytes "
            f"for {weight_count} weights"
        )
