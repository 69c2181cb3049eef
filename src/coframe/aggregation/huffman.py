"""Huffman coding of the sections of a payload or an update.

Every node and every replay must agree on whether a payload is malformed. General compression libraries leave that
to the decoder's version and the CPU, and are slower on these few symbols (``journal/compact-delta.md``).
"""

import heapq
import struct

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.protocol.errors import Reason, RefusalError

SYMBOL_COUNT, MAX_CODEWORD_LENGTH, STREAM_COUNT = 256, 11, 4
_SECTION_HEADER = struct.Struct(f"<{SYMBOL_COUNT}s{STREAM_COUNT}I")  # Codeword lengths and stream sizes.

Symbols = NDArray[np.uint8]


def _compute_lengths(counts: list[int], min_count: int = 1) -> bytes:
    """Return Huffman's codeword lengths. Raising ``min_count`` shortens the longest ones."""
    heap = [(max(count, min_count), [symbol]) for symbol, count in enumerate(counts) if count]
    if len(heap) == 1:  # A complete code has at least two codewords.
        heap.append((0, [1 if counts[0] else 0]))
    heapq.heapify(heap)
    lengths = np.zeros(SYMBOL_COUNT, np.uint8)
    while len(heap) > 1:
        (left_count, left), (right_count, right) = heapq.heappop(heap), heapq.heappop(heap)
        lengths[left + right] += 1
        heapq.heappush(heap, (left_count + right_count, left + right))
    return lengths.tobytes() if lengths.max() <= MAX_CODEWORD_LENGTH else _compute_lengths(counts, 2 * min_count)


def encode_section(symbols: Symbols) -> bytes:
    """``symbols`` has a positive multiple of ``STREAM_COUNT`` entries."""
    parts = np.ascontiguousarray(symbols).reshape(STREAM_COUNT, -1)
    counts = np.empty(SYMBOL_COUNT, np.int64)
    _native.count_symbols(parts, counts)
    lengths = _compute_lengths(counts.tolist())
    buffer = np.empty(parts.shape[1] * MAX_CODEWORD_LENGTH // 8 + 8, np.uint8).data
    streams = [bytes(buffer[: _native.encode_stream(lengths, part.data, buffer)]) for part in parts]
    return b"".join([_SECTION_HEADER.pack(lengths, *map(len, streams)), *streams])


def decode_section(data: memoryview, symbols: Symbols) -> tuple[Symbols, memoryview]:
    """Fill ``symbols`` from the first section of ``data``. Return the symbols with codewords, and the other bytes."""
    if len(data) < (start := _SECTION_HEADER.size):
        raise _create_refusal(f"has {len(data)} bytes, expected at least {start}")
    lengths, *sizes = _SECTION_HEADER.unpack_from(data)
    if len(data) < (end := start + sum(sizes)):
        raise _create_refusal(f"has {len(data)} bytes, expected {end}")
    if not _native.decode_streams(lengths, data[start:end], sizes, symbols.data):
        raise _create_refusal(f"is not a prefix coding of {symbols.size} symbols")
    return np.flatnonzero(np.frombuffer(lengths, np.uint8)).astype(np.uint8), data[end:]


def _create_refusal(detail: str) -> RefusalError:
    return RefusalError(Reason.MALFORMED_REQUEST, f"a section of the payload {detail}")
