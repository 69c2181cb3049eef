"""Deserialization of CDR, ROS 1 and JSON messages."""

import dataclasses
import json
import re
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

import zstandard
from rosbags.typesys import Stores, get_types_from_idl, get_types_from_msg, get_typestore
from rosbags.typesys.msg import normalize_msgtype

from coframe.site.logs.ros.container import Channel

_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"  # A CDR message starts with a zero byte instead.
_IDL_SEPARATOR = re.compile(r"^={80}\nIDL: .*\n", re.MULTILINE)
# SQLite bags before ROS 2 Iron store no definitions. These common types are absent from the standard type store.
_EXTRA_DEFINITIONS = {
    "foxglove_msgs/msg/CompressedVideo": "builtin_interfaces/Time timestamp\nstring frame_id\nuint8[] data\n"
    "string format",
    "ackermann_msgs/msg/AckermannDrive": "float32 steering_angle\nfloat32 steering_angle_velocity\nfloat32 speed\n"
    "float32 acceleration\nfloat32 jerk",
    "ackermann_msgs/msg/AckermannDriveStamped": "std_msgs/Header header\nackermann_msgs/AckermannDrive drive",
}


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
        texts = filter(str.strip, _IDL_SEPARATOR.split(definition.decode()))
        store.register({name: fields for text in texts for name, fields in get_types_from_idl(text).items()})
    else:
        store.register(get_types_from_msg(definition.decode(), type_name))
    if type_name not in store.types:
        raise ValueError(
            f"the bag has no definition of {type_name}; where it is installed, `ros2 bag convert` to MCAP adds it"
        )
    return partial(store.deserialize_cdr if encoding == "cdr" else store.deserialize_ros1, typename=type_name)


def decode_message(channel: Channel, data: bytes) -> Any:
    if channel.encoding == "cdr" and data.startswith(_ZSTD_MAGIC):  # rosbag2's compression mode "message".
        data = zstandard.ZstdDecompressor().decompressobj().decompress(data)
    return _create_decoder(channel.type_name, channel.encoding, channel.definition_encoding, channel.definition)(data)


@lru_cache(256)
def _list_field_names(message_type: type) -> list[str]:
    """rosbags represents a message's constants as dataclass fields with defaults."""
    fields = dataclasses.fields(message_type) if dataclasses.is_dataclass(message_type) else ()
    return [field.name for field in fields if field.default is dataclasses.MISSING]


def get_fields(message: Any) -> dict[str, Any]:
    """Return the fields of a decoded message, or none for a value that is not a message."""
    if isinstance(message, dict):
        return dict(sorted(message.items()))  # JSON writers need not keep one order of keys.
    return {name: getattr(message, name) for name in _list_field_names(message.__class__)}
