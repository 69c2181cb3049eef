"""The update blob. A revision's weights are defined as its base weights plus this block-quantized update.

The blob is a sequence of equal, self-contained blocks, so any block-aligned slice applies on its own. It has no
header: its size gives the bits per weight, and the revision that names it gives the format version.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.threads import SEGMENT_LENGTH, map_in_threads
from coframe.model.formats import MASTER_LIMIT
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

BLOCK_LENGTH = 256  # Weights per block.
_BLOCK_SIZES = {bits: 4 + BLOCK_LENGTH // 8 * bits for bits in range(2, 17)}


class OuterStep(NamedTuple):
    """The update before quantization is ``(sums * sum_factor - base * decay_factor) / 2**24``."""

    sum_factor: int
    decay_factor: int
    bits: int


def get_block_count(weight_count: int) -> int:
    return -(-weight_count // BLOCK_LENGTH)


def get_update_size(weight_count: int, bits: int) -> int:
    return get_block_count(weight_count) * _BLOCK_SIZES[bits]


def _find_update_bits(weight_count: int, update_size: int) -> int:
    for bits in _BLOCK_SIZES:
        if get_update_size(weight_count, bits) == update_size:
            return bits
    raise IntegrityError(
        f"update has {update_size} bytes, expected {get_block_count(weight_count)} blocks of 4 + 32 * bits bytes "
        f"for {weight_count} weights"
    )


def get_update_block_size(weight_count: int, update_size: int) -> int:
    """Return the bytes per block of an update blob. Raises ``IntegrityError`` if ``update_size`` is impossible."""
    return _BLOCK_SIZES[_find_update_bits(weight_count, update_size)]


def encode_update(sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep) -> memoryview:
    output = np.empty(get_update_size(len(base_weights), step.bits), np.uint8).data
    _native.encode_update(sums, base_weights, *step, output)
    return output


def halve_update(update: Bytes, weight_count: int) -> memoryview:
    """Return a copy of ``update`` with half the scale in every block."""
    halved = np.frombuffer(update, np.uint8).copy()
    halved.view("<i4")[:: get_update_block_size(weight_count, len(halved)) // 4] >>= 1
    return halved.data


def apply_and_measure_update(
    base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32], thread_count: int = 1
) -> int:
    """Write the updated weights to ``out``, which may be ``base_weights``. Return the Q24 norm of the update."""
    blocks = memoryview(update).cast("B")
    bits = _find_update_bits(len(base_weights), len(blocks))

    def apply_segment(start: int) -> int:
        end = start + SEGMENT_LENGTH
        segment_blocks = blocks[get_update_size(start, bits) : get_update_size(end, bits)]
        return _native.apply_update(base_weights[start:end], segment_blocks, bits, MASTER_LIMIT, out[start:end])

    return math.isqrt(sum(map_in_threads(apply_segment, range(0, len(base_weights), SEGMENT_LENGTH), thread_count)))


def apply_update(
    base_weights: NDArray[np.int32], update: Bytes, out: NDArray[np.int32] | None = None
) -> NDArray[np.int32]:
    """Return ``base_weights`` plus ``update``. ``out`` may be ``base_weights``."""
    weights = np.empty(len(base_weights), np.int32) if out is None else out
    apply_and_measure_update(base_weights, update, weights)
    return weights
