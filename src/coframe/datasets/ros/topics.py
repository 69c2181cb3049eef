"""Which topics can be a camera, and which are plausible as the default action."""

import re

from coframe.datasets.naming import split_words
from coframe.datasets.ros.container import Channel

_CAMERA_TYPES = ("Image", "RawImage", "CompressedImage", "CompressedVideo", "FFMPEGPacket")
_COMMAND_TYPES = ("Twist", "AckermannDrive", "AckermannDriveStamped", "JointTrajectory", "JointJog")
_COMMAND_WORDS = frozenset(("action", "actions", "cmd", "cmds", "command", "commands", "drive", "setpoint", "teleop"))
_MEASUREMENT_WORDS = frozenset(("feedback", "info", "measured", "odom", "odometry", "state", "states", "status"))
_NON_COMMAND_PACKAGES = ("action_msgs", "actionlib_msgs", "diagnostic_msgs", "nav_msgs", "sensor_msgs", "tf2_msgs")
_NON_COMMAND_TYPES = ("Bool", "CameraCalibration", "Empty", "Marker", "MarkerArray", "String")


def _get_short_type(channel: Channel) -> str:
    return re.split(r"[./:]", channel.type_name)[-1]


def is_camera(channel: Channel) -> bool:
    return _get_short_type(channel) in _CAMERA_TYPES


def is_joint_state(channel: Channel) -> bool:
    return _get_short_type(channel) == "JointState" or split_words(channel.topic)[-2:] == ["joint", "states"]


def is_command(channel: Channel) -> bool:
    """The last word of the topic that names a command or a measurement decides. Without one, the type does."""
    short_type = _get_short_type(channel)
    if short_type in _NON_COMMAND_TYPES or "/_" in channel.topic:  # Hidden topics, such as /_action/status.
        return False
    if channel.type_name.startswith(_NON_COMMAND_PACKAGES) and short_type != "JointState":
        return False
    for word in reversed(split_words(channel.topic.rpartition("/")[2])):
        if word in _COMMAND_WORDS or word in _MEASUREMENT_WORDS:
            return word in _COMMAND_WORDS
    words = set(split_words(channel.topic))
    # "drive" also names controllers and motors, whose namespaces hold measurements.
    has_command_word = not words.union(split_words(short_type)).isdisjoint(_COMMAND_WORDS - {"drive"})
    return (short_type in _COMMAND_TYPES or has_command_word) and words.isdisjoint(_MEASUREMENT_WORDS)
