"""Deserialization of CDR, ROS 1 and JSON messages."""

import base64
import dataclasses
import json
import re
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

import zstandard
from rosbags.typesys import Stores, get_types_from_idl, get_types_from_msg, get_typestore
from rosbags.typesys.msg import normalize_msgtype
from rosbags.typesys.store import Typestore

from coframe.datasets.ros.container import Channel

_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"  # A CDR message starts with a zero byte instead.
_IDL_SEPARATOR = re.compile(r"^={80}\nIDL: .*\n", re.MULTILINE)
# rosbags' IDL grammar has no preprocessor. A bag's definition already holds the text of every included file.
_IDL_DIRECTIVE = re.compile(r"^[ \t]*#.*$", re.MULTILINE)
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


@lru_cache(64)
def _create_decoder(type_name: str, encoding: str, definition_encoding: str, definition: bytes) -> Callable[..., Any]:
    if encoding == "json":
        return json.loads  # Unlike msgspec, it accepts the NaN that Python's recorders write.
    if encoding not in ("cdr", "ros1"):
        raise ValueError(f"the message encoding is {encoding!r}, expected cdr, ros1 or json")
    type_name, store = normalize_msgtype(type_name), get_typestore(Stores.EMPTY if definition else Stores.ROS2_HUMBLE)
    if not definition:
        for name, text in _EXTRA_DEFINITIONS.items():
            store.register(get_types_from_msg(text, name))
    elif definition_encoding == "ros2idl":
        texts = filter(str.strip, _IDL_SEPARATOR.split(_IDL_DIRECTIVE.sub("", definition.decode())))
        store.register({name: fields for text in texts for name, fields in get_types_from_idl(text).items()})
    else:
        store.register(get_types_from_msg(definition.decode(), type_name))
    if type_name not in store.types:
        raise ValueError(
            f"the bag has no definition of {type_name}; where it is installed, `ros2 bag convert` to MCAP adds it"
        )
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
