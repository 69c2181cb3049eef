"""Huffman coding of a payload's sections.

Every node and every replay must agree on whether a payload is malformed. General compression libraries leave that
to the decoder's version and the CPU, and are slower on these few symbols (``journal/compact-delta.md``).
"""

import struct
from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.threads import run_calls
from coframe.protocol.errors import Reason, RefusalError

SYMBOL_COUNT, MAX_CODEWORD_LENGTH, STREAM_COUNT = 256, 11, 4
_SECTION_HEADER = struct.Struct(f"<{SYMBOL_COUNT}s{STREAM_COUNT}I")  # Codeword lengths and stream sizes.

Symbols = NDArray[np.uint8]


def encode_section(symbols: Symbols) -> bytes:
    """``symbols`` has a positive multiple of ``STREAM_COUNT`` entries."""
    return _native.encode_section(np.ascontiguousarray(symbols))


def split_section(data: memoryview) -> tuple[memoryview, memoryview]:
    """Return the first section of ``data``, and the other bytes."""
    if len(data) < (start := _SECTION_HEADER.size):
        raise _create_refusal(f"has {len(data)} bytes, expected at least {start}")
    if len(data) < (end := start + sum(_SECTION_HEADER.unpack_from(data)[1:])):
        raise _create_refusal(f"has {len(data)} bytes, expected {end}")
    return data[:end], data[end:]


def decode_sections(
    data: memoryview, outputs: Sequence[Symbols], thread_count: int = 1
) -> Iterator[tuple[Symbols, memoryview]]:
    """Fill ``outputs`` from the sections of ``data``. For each, yield the symbols with codewords, and the later bytes.

    The iteration raises ``RefusalError`` when it reaches a malformed section.
    """
    calls, remainder = [], data
    with suppress(RefusalError):  # The second loop raises it again, after the earlier sections.
        for symbols in outputs:
            section, remainder = split_section(remainder)
            calls.append((section, symbols))
    validities = run_calls(_native.decode_sections, calls, thread_count)
    for index, symbols in enumerate(outputs):
        section, data = split_section(data)
        if not validities[index]:
            raise _create_refusal(f"is not a prefix coding of {symbols.size} symbols")
        yield np.flatnonzero(np.frombuffer(section, np.uint8, SYMBOL_COUNT)).astype(np.uint8), data


def _create_refusal(detail: str) -> RefusalError:
    return RefusalError(Reason.MALFORMED_REQUEST, f"a section of the payload {detail}")
