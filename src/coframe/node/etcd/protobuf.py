"""The two protobuf wire types in etcd's files, varints and byte strings. No schema is needed to pass fields through."""

from collections.abc import Iterator

from coframe.protocol.errors import IntegrityError

BYTES_WIRE_TYPE = 2


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    try:
        while data[offset] & 0x80:
            value |= (data[offset] & 0x7F) << shift
            offset, shift = offset + 1, shift + 7
    except IndexError:
        raise IntegrityError(f"a protobuf message of {len(data)} bytes ends inside a varint") from None
    return value | data[offset] << shift, offset + 1


def iterate_fields(data: bytes) -> Iterator[tuple[int, int | bytes]]:
    """Yield each field's number and value."""
    offset = 0
    while offset < len(data):
        tag, offset = _read_varint(data, offset)
        value, offset = _read_varint(data, offset)
        if tag & 7 == BYTES_WIRE_TYPE:
            yield tag >> 3, data[offset : offset + value]
            offset += value
        else:
            yield tag >> 3, value


class Fields:
    """One message. An absent field has its type's default value."""

    def __init__(self, data: bytes) -> None:
        self._values = dict(iterate_fields(data))

    def get_integer(self, number: int) -> int:
        if not isinstance(value := self._values.get(number, 0), int):
            raise IntegrityError(f"protobuf field {number} is a byte string, expected an integer")
        return value

    def get_bytes(self, number: int) -> bytes:
        if not isinstance(value := self._values.get(number, b""), bytes):
            raise IntegrityError(f"protobuf field {number} is an integer, expected a byte string")
        return value


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def encode_fields(*values: int | bytes) -> bytes:
    """Return the message whose fields, numbered from 1, have ``values``."""
    return b"".join(
        bytes([number << 3]) + _encode_varint(value)
        if isinstance(value, int)
        else bytes([number << 3 | BYTES_WIRE_TYPE]) + _encode_varint(len(value)) + value
        for number, value in enumerate(values, 1)
    )
