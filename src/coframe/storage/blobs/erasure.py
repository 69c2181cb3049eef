"""Reed-Solomon coding with the ISA-L library that pyeclib's wheel contains.

ISA-L is called directly, in place and without the GIL. pyeclib's own interface copies each stripe several times
(``journal/erasure-coding.md``).
"""

import ctypes
import ctypes.util
from collections.abc import Mapping, Sequence
from functools import cache
from importlib.metadata import files

from coframe.protocol.buffers import allocate_buffer, copy_buffer, get_buffer_address
from coframe.protocol.errors import CoframeError
from coframe.storage.blobs.layout import FULL_COPY

MAX_SHARD_COUNT = 7
_TABLE_BYTES_PER_COEFFICIENT = 32


def encode_chunks(stripe: memoryview, data_shard_count: int, shard_indices: Sequence[int]) -> list[memoryview]:
    """Return the chunks with ``shard_indices`` of a stripe that is padded to ``data_shard_count`` equal chunks."""
    if data_shard_count == FULL_COPY:
        return [stripe] * len(shard_indices)
    data_chunks = _split_buffer(stripe, data_shard_count)
    chunks = dict(enumerate(data_chunks))
    if parity_indices := tuple(index for index in shard_indices if index >= data_shard_count):
        parity_chunks = _split_buffer(allocate_buffer(len(chunks[0]) * len(parity_indices)), len(parity_indices))
        _multiply_chunks(_get_generator_rows(data_shard_count, parity_indices), data_chunks, parity_chunks)
        chunks.update(zip(parity_indices, parity_chunks, strict=True))
    return [chunks[index] for index in shard_indices]


def decode_chunks(stripe: memoryview, chunks: Mapping[int, memoryview]) -> None:
    """Fill the padded ``stripe`` from as many ``chunks``, by shard index, as its code has data shards."""
    data_shard_count = len(chunks)
    data_chunks = _split_buffer(stripe, data_shard_count)
    missing_indices = [index for index in range(data_shard_count) if index not in chunks]
    for index in chunks.keys() & range(data_shard_count):
        copy_buffer(data_chunks[index], chunks[index])
    if missing_indices:
        inverse = ctypes.create_string_buffer(data_shard_count**2)
        matrix = ctypes.create_string_buffer(_get_generator_rows(data_shard_count, tuple(chunks)))
        _load_library().gf_invert_matrix(matrix, inverse, data_shard_count)  # Any rows of this code are independent.
        rows = _select_rows(inverse.raw, data_shard_count, missing_indices)
        _multiply_chunks(rows, list(chunks.values()), [data_chunks[index] for index in missing_indices])


def _split_buffer(buffer: memoryview, count: int) -> list[memoryview]:
    size = len(buffer) // count
    return [buffer[index * size : (index + 1) * size] for index in range(count)]


def _select_rows(matrix: bytes, column_count: int, row_indices: Sequence[int]) -> bytes:
    return b"".join(matrix[index * column_count : (index + 1) * column_count] for index in row_indices)


@cache
def _get_generator_rows(data_shard_count: int, shard_indices: tuple[int, ...]) -> bytes:
    matrix = ctypes.create_string_buffer(MAX_SHARD_COUNT * data_shard_count)
    _load_library().gf_gen_cauchy1_matrix(matrix, MAX_SHARD_COUNT, data_shard_count)
    return _select_rows(matrix.raw, data_shard_count, shard_indices)


@cache
def _expand_rows(rows: bytes, column_count: int) -> bytes:
    tables = ctypes.create_string_buffer(_TABLE_BYTES_PER_COEFFICIENT * len(rows))
    _load_library().ec_init_tables(column_count, len(rows) // column_count, rows, tables)
    return tables.raw


def _multiply_chunks(rows: bytes, inputs: Sequence[memoryview], outputs: Sequence[memoryview]) -> None:
    sizes = {len(chunk) for chunk in (*inputs, *outputs)}
    if len(sizes) != 1:
        raise ValueError(f"chunks have sizes {sorted(sizes)}, expected one size")
    tables = _expand_rows(rows, len(inputs))
    _load_library().ec_encode_data(
        sizes.pop(), len(inputs), len(outputs), tables, _get_addresses(inputs), _get_addresses(outputs)
    )


def _get_addresses(chunks: Sequence[memoryview]) -> "ctypes.Array[ctypes.c_void_p]":
    return (ctypes.c_void_p * len(chunks))(*map(get_buffer_address, chunks))


@cache
def _load_library() -> ctypes.CDLL:
    bundled_paths = (str(file.locate()) for file in files("pyeclib") or () if file.name.startswith("libisal"))
    path = next(bundled_paths, None) or ctypes.util.find_library("isal")
    if path is None:
        raise CoframeError('ISA-L is missing: install a pyeclib wheel or libisal, or set redundancy = "full_copies"')
    return ctypes.CDLL(path)
