"""The update of format version 3: Huffman-coded multiples of the RMS of each ``GROUP_LENGTH`` weights.

A chunk holds its uint32 size, an int32 step for each group, and one section of codes.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.huffman import STREAM_COUNT, decode_section, encode_section
from coframe.aggregation.update import CHUNK_LENGTH, CHUNK_PREFIX_SIZE, OuterStep, UpdateCodec
from coframe.model.formats import MASTER_LIMIT
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError, RefusalError

GROUP_LENGTH = 1 << 14
MAX_STEP = 1 << 23
_MAX_CHUNK_SIZE = 2 * CHUNK_LENGTH  # A codeword has at most 11 bits.
_USUAL_BITS = 2.25  # For each weight of a normally distributed update.


class _CodedChunk(NamedTuple):
    codes: NDArray[np.int8]  # Padded with zeros to a multiple of ``STREAM_COUNT``.
    steps: NDArray[np.int32]


def _create_zero_chunk(length: int) -> _CodedChunk:
    return _CodedChunk(
        np.zeros(length + -length % STREAM_COUNT, np.int8), np.zeros(-(-length // GROUP_LENGTH), np.int32)
    )


def _get_steps(chunk: memoryview, length: int) -> NDArray[np.int32]:
    """Return a view of the steps of a chunk for ``length`` weights."""
    count = -(-length // GROUP_LENGTH)
    if len(chunk) < (size := CHUNK_PREFIX_SIZE + 4 * count):
        raise IntegrityError(f"a chunk of the update has {len(chunk)} bytes, expected at least {size}")
    return np.frombuffer(chunk, "<i4", count, CHUNK_PREFIX_SIZE)


def _decode_chunk(chunk: Bytes, length: int) -> _CodedChunk:
    data, (codes, steps) = memoryview(chunk), _create_zero_chunk(length)
    steps[:] = _get_steps(data, length)
    if steps.view(np.uint32).max() > MAX_STEP:
        raise IntegrityError(f"a chunk of the update has the steps {steps.tolist()}, expected 0 to {MAX_STEP}")
    try:
        _, remainder = decode_section(data[CHUNK_PREFIX_SIZE + steps.nbytes :], codes.view(np.uint8))
    except RefusalError as error:
        raise IntegrityError(f"a chunk of the update is no Huffman coding of {len(codes)} codes") from error
    if remainder:
        raise IntegrityError(f"a chunk of the update has {len(remainder)} bytes after its codes, expected 0")
    return _CodedChunk(codes, steps)


class HuffmanCodec(UpdateCodec):
    stripe_multiple = CHUNK_LENGTH

    def encode_part(
        self, sums: NDArray[np.int32], base_weights: NDArray[np.int32], step: OuterStep, previous: Sequence[Bytes] = ()
    ) -> Bytes:
        chunks = []
        for index, start in enumerate(range(0, len(base_weights), CHUNK_LENGTH)):
            base = base_weights[start : start + CHUNK_LENGTH]
            coded = _decode_chunk(previous[index], len(base)) if previous else _create_zero_chunk(len(base))
            _native.quantize_update(sums[start:], base, step.sum_factor, step.decay_factor, step.momentum, coded)
            body = coded.steps.tobytes() + encode_section(coded.codes.view(np.uint8))
            chunks += [(CHUNK_PREFIX_SIZE + len(body)).to_bytes(CHUNK_PREFIX_SIZE, "little"), body]
        return b"".join(chunks)

    def estimate_size(self, weight_count: int, bits: int) -> int:
        return int(weight_count * _USUAL_BITS / 8)

    def get_chunk_size(self, prefix: Bytes, start: int, weight_count: int, update_size: int) -> int:
        if not CHUNK_PREFIX_SIZE < (size := int.from_bytes(prefix, "little")) <= _MAX_CHUNK_SIZE:
            raise IntegrityError(
                f"the update's chunk for weight {start} has {size} bytes, "
                f"expected {CHUNK_PREFIX_SIZE + 1} to {_MAX_CHUNK_SIZE}"
            )
        return size

    def apply_chunk(self, base_weights: NDArray[np.int32], chunk: Bytes, out: NDArray[np.int32]) -> int:
        return _native.apply_codes(base_weights, _decode_chunk(chunk, len(base_weights)), MASTER_LIMIT, out)

    def halve_update(self, update: Bytes, weight_count: int) -> memoryview:
        halved = memoryview(bytearray(update))
        for index, chunk in enumerate(self.split_chunks(halved, weight_count)):
            _get_steps(chunk, min(CHUNK_LENGTH, weight_count - index * CHUNK_LENGTH))[:] >>= 1
        return halved
