"""The framing of an answer: a header, then little-endian arrays whose shapes follow from the challenge."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import Words
from coframe.model.formats import Int16Array, Int32Array
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError

HEADER_SIZE = 8


@dataclass(frozen=True)
class AuditBounds:
    """Upper bounds on what one audit opens and on the size of its answers, whatever the seeds."""

    history_cell_count: int
    moment_count: int
    weight_strip_count: int
    covariance_strip_count: int
    column_count: int
    answer_sizes: tuple[int, int, int]


ItemT = TypeVar("ItemT", bound=np.unsignedinteger)


class AuditError(RefusalError):
    """A failed audit. `check` names the kind of check that failed."""

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(Reason.AUDIT_FAILED, f"{check} check failed: {detail}")
        self.check = check
        self.args = (check, detail)


def _build_header(version: int, exchange_index: int) -> bytes:
    return b"CFAUDT" + bytes([version, exchange_index])


def encode_answer(version: int, exchange_index: int, fields: Iterable[NDArray[Any] | bytes]) -> bytes:
    parts = [field if isinstance(field, bytes) else np.ascontiguousarray(field).reshape(-1).data for field in fields]
    return b"".join([_build_header(version, exchange_index), *parts])


def _pad_field(field: bytes) -> bytes:
    return field + bytes(-len(field) % 4)


def encode_row_parts(rows: Iterable[Int32Array]) -> bytes:
    """Like `encode_rows`, for rows of different lengths."""
    return _pad_field(b"".join([_native.encode_rice_rows(row[None]) for row in rows]))


def encode_rows(rows: NDArray[np.signedinteger]) -> bytes:
    """Rice-code each row. Zeros pad the field to whole words."""
    return _pad_field(_native.encode_rice_rows(np.ascontiguousarray(rows, np.int32)))


class AnswerReader:
    """Reads the fields of an untrusted answer in order. Arrays are views of the answer."""

    def __init__(self, version: int, exchange_index: int, answer: Bytes) -> None:
        self._exchange_index = exchange_index
        self._data = memoryview(answer).cast("B")
        self._offset = 0
        header, expected = bytes(self._read_bytes(HEADER_SIZE)), _build_header(version, exchange_index)
        if header != expected:
            raise self._build_error(f"has the header {header.hex()}, expected {expected.hex()}")

    def _build_error(self, detail: str) -> AuditError:
        return AuditError("format", f"answer {self._exchange_index} {detail}")

    def _read_bytes(self, size: int) -> memoryview:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._data):
            raise self._build_error(f"has {len(self._data)} bytes, expected at least {self._offset}")
        return self._data[start : self._offset]

    def read_words(self, *shape: int) -> Words:
        return self._read_array(np.uint32, shape)

    def read_wires(self, *shape: int) -> NDArray[np.uint64]:
        return self._read_array(np.uint64, shape)

    def _read_array(self, item_type: type[ItemT], shape: tuple[int, ...]) -> NDArray[ItemT]:
        """A field that is not aligned for its type is copied, since the C code must not load from it."""
        array = np.frombuffer(self._read_bytes(np.dtype(item_type).itemsize * math.prod(shape)), item_type)
        return (array if array.flags.aligned else array.copy()).reshape(shape)

    def read_packed_rows(self, row_count: int, row_length: int) -> Int16Array:
        rows = np.empty((row_count, row_length), np.int16)
        self.read_rows(lambda data: _native.unpack_rows(data, rows))
        return rows

    def read_encoded_rows(self, row_count: int, row_length: int) -> Int32Array:
        rows = np.empty((row_count, row_length), np.int32)
        self.read_rows(lambda data: _native.decode_rice_rows(data, rows))
        return rows

    def read_rows(self, decode: Callable[[memoryview], int]) -> None:
        """`decode` returns the number of bytes that it consumed, or -1 if they are invalid."""
        size = decode(self._data[self._offset :])
        if size < 0 or any(self._read_bytes(size + -size % 4)[size:]):
            raise self._build_error(f"has truncated or non-canonical packed rows near offset {self._offset}")

    def require_end(self) -> None:
        if self._offset != len(self._data):
            raise self._build_error(f"has {len(self._data)} bytes, expected {self._offset}")
