"""Deserialization of CDR, ROS 1 and JSON messages."""

import base64
import dataclasses
import json
import re
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

import zstandard
from rosbags.interfaces import Nodetype
from rosbags.typesys import Stores, get_types_from_idl, get_types_from_msg, get_typestore
from rosbags.typesys.msg import normalize_msgtype
from rosbags.typesys.store import Typestore

from coframe.datasets.ros.container import Channel

_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"  # A CDR message starts with a zero byte instead.
_IDL_SEPARATOR = re.compile(r"^={80}\nIDL: .*\n", re.MULTILINE)
# rosbags' IDL grammar has no preprocessor. A bag's definition already holds the text of every included file.
_IDL_DIRECTIVE = re.compile(r"^[ \t]*#.*$", re.MULTILINE)
_FIELD_LINE = re.compile(r"([\w/<=\[\]]+\s+\w+)\s*(=)?")  # The equals sign makes it a constant.
# SQLite bags before ROS 2 Iron store no definitions. These common types are absent from the standard type store.
_EXTRA_DEFINITIONS = {
    "foxglove_msgs/msg/CompressedVideo": "builtin_interfaces/Time timestamp\nstring frame_id\nuint8[] data\n"
    "string format",
    "ackermann_msgs/msg/AckermannDrive": "float32 steering_angle\nfloat32 steering_angle_velocity\nfloat32 speed\n"
    "float32 acceleration\nfloat32 jerk",
    "ackermann_msgs/msg/AckermannDriveStamped": "std_msgs/Header header\nackermann_msgs/AckermannDrive drive",
}


def _deserialize_cdr(store: Typestore, data: bytes, typename: str) -> Any:
    """Like ROS 2, and unlike `store.deserialize_cdr`, ignore trailing bytes: middleware records its whole buffer."""
    if data[:2] not in (b"\0\0", b"\0\1"):
        raise ValueError(f"the CDR encapsulation is {data[:2].hex()}, expected 0000 or 0001")
    definition, content = store.get_msgdef(typename), data[4:]
    deserialize = definition.deserialize_cdr_le if data[1] else definition.deserialize_cdr_be
    message, size = deserialize(content, 0, definition.cls, store)
    if size > len(content):
        raise ValueError(f"the buffer of a {typename} has {len(content)} bytes, expected at least {size}")
    return message


def _reduce_definition(text: str) -> str:
    """Keep what determines the encoding. rosbags' grammar refuses some constants and defaults that ROS accepts."""
    lines = []
    for line in (line.partition("#")[0].strip() for line in text.split("\n")):
        if set(line) == {"="}:
            lines.append("=" * 80)
        elif not (match := _FIELD_LINE.match(line)):
            lines.append(line)
        elif not match[2]:
            lines.append(match[1])
    return "\n".join(lines) + "\n"


def _select_types(types: dict[str, Any], type_name: str, is_byte_signed: bool) -> dict[str, Any]:
    """Return the types that `type_name` needs. rosbags reads `byte` as ROS 1's int8, but in ROS 2 it is a uint8."""
    selected: dict[str, Any] = {}

    def convert_field(description: Any) -> Any:
        node_type, value = description
        if node_type in (Nodetype.ARRAY, Nodetype.SEQUENCE):
            return node_type, (convert_field(value[0]), value[1])
        name = value if node_type == Nodetype.NAME else value[0]
        if name.rpartition("/")[2] in ("wstring", "wchar", "float128"):
            raise ValueError(
                f"{type_name} has a {name.rpartition('/')[2]} field, which is not read; record the values in a message "
                "without one"
            )
        if node_type == Nodetype.NAME:
            add_type(name)
        return (node_type, ("uint8", 0)) if name in ("byte", "octet") and not is_byte_signed else description

    def add_type(name: str) -> None:
        if name not in types:
            raise ValueError(
                f"the bag has no definition of {name}; where it is installed, `ros2 bag convert` to MCAP adds it"
            )
        if name not in selected:
            constants, fields = selected[name] = types[name]
            selected[name] = constants, [(field, convert_field(description)) for field, description in fields]

    add_type(type_name)
    return selected


@lru_cache(64)
def _create_decoder(type_name: str, encoding: str, definition_encoding: str, definition: bytes) -> Callable[..., Any]:
    if encoding == "json":
        return json.loads  # Unlike msgspec, it accepts the NaN that Python's recorders write.
    if encoding not in ("cdr", "ros1"):
        raise ValueError(f"the message encoding is {encoding!r}, expected cdr, ros1 or json")
    type_name, store = normalize_msgtype(type_name), get_typestore(Stores.EMPTY)
    text = "\n".join(re.split(r"\r\n?|\n", definition.decode(errors="replace").replace("\ufeff", "")))
    types: dict[str, Any] = dict(store.fielddefs if definition else get_typestore(Stores.ROS2_HUMBLE).fielddefs)
    if not definition:
        for name, text in _EXTRA_DEFINITIONS.items():
            types |= get_types_from_msg(text, name)
    elif definition_encoding == "ros2idl":
        for part in filter(str.strip, _IDL_SEPARATOR.split(_IDL_DIRECTIVE.sub("", text))):
            types |= get_types_from_idl(part)
    else:
        types |= get_types_from_msg(_reduce_definition(text), type_name)
    store.register(_select_types(types, type_name, is_byte_signed=encoding == "ros1"))
    deserialize = partial(_deserialize_cdr, store) if encoding == "cdr" else store.deserialize_ros1
    return partial(deserialize, typename=type_name)


def decode_message(channel: Channel, data: bytes) -> Any:
    if channel.encoding == "cdr" and data.startswith(_ZSTD_MAGIC):  # rosbag2's compression mode "message".
        data = zstandard.ZstdDecompressor().decompressobj().decompress(data)
    return _create_decoder(channel.type_name, channel.encoding, channel.definition_encoding, channel.definition)(data)


@lru_cache(256)
def _list_field_names(message_type: type) -> list[str]:
    """rosbags represents a message's constants as dataclass fields with defaults."""
    fields = dataclasses.fields(message_type) if dataclasses.is_dataclass(message_type) else ()
    return [field.name for field in fields if field.default is dataclasses.MISSING]


def get_data(fields: dict[str, Any]) -> bytes:
    """Return the `data` of an image or a packet. JSON messages hold it as Base64."""
    return base64.b64decode(fields["data"]) if isinstance(fields["data"], str) else bytes(fields["data"])


def get_stamp(fields: dict[str, Any], stamp_field: str) -> int:
    """Return the encoder's `pts`, or the time in `header`, `timestamp` or `stamp` in nanoseconds. 0 is unset."""
    if not isinstance(stamp := fields.get(stamp_field), int):
        parts = get_fields(get_fields(stamp).get("stamp", stamp))
        seconds, nanoseconds = (
            next((parts[name] for name in names if isinstance(parts.get(name), int)), 0)
            for names in (("sec", "secs"), ("nanosec", "nsec", "nsecs"))
        )
        stamp = seconds * 10**9 + nanoseconds
    return int(stamp) if abs(stamp) < 1 << 62 else 0


def get_capture_stamp(fields: dict[str, Any]) -> int:
    return max(0, get_stamp(fields, "header") or get_stamp(fields, "timestamp") or get_stamp(fields, "stamp"))


def get_sequence_number(fields: dict[str, Any]) -> int:
    """Return the count of messages that a ROS 1 publisher has sent, or 0."""
    return number if isinstance(number := get_fields(fields.get("header")).get("seq"), int) else 0


def get_fields(message: Any) -> dict[str, Any]:
    """Return the fields of a decoded message, or none for a value that is not a message."""
    if isinstance(message, dict):
        return dict(sorted(message.items()))  # JSON writers need not keep one order of keys.
    return {name: getattr(message, name) for name in _list_field_names(message.__class__)}
