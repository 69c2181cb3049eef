"""Converts the options of a command that reads camera-and-action logs."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from coframe.datasets import LogOptions
from coframe.datasets.options import split_names
from coframe.protocol.config_files import ConfigError, convert_config


def build_log_options(arguments: Mapping[str, Any], base: LogOptions | None = None) -> LogOptions:
    """Return ``base``, or the defaults, with each of ``arguments`` that was given."""
    changes = {key: value for key, value in arguments.items() if value not in (None, ())}
    for key in changes.keys() & {"episodes", "assume", "held_out"}:
        changes[key] = split_names(changes[key])
    for key in changes.keys() & {"rename", "camera_rename", "action_scale", "state_scale"}:
        changes[key] = _parse_assignments(key, split_names(changes[key]))
    if "frame_size" in changes:
        sides = changes["frame_size"].lower().replace(" ", "").split("x")
        changes["frame_size"] = sides * 2 if len(sides) == 1 else sides
    return convert_config(msgspec.to_builtins(base or LogOptions()) | changes, LogOptions, "the log options")


def _parse_assignments(key: str, items: Sequence[str]) -> dict[str, str]:
    """Parse NAME=VALUE items. A factor without a name applies to all columns."""
    option, assignments = f"--{key.replace('_', '-')}", {}
    for item in items:
        name, _, value = (part.strip() for part in item.rpartition("="))
        if not value or (not name and key.endswith("rename")):
            raise ConfigError(f"{option} is {item!r}, expected NAME=VALUE")
        if (name := name or "*") in assignments:
            raise ConfigError(f"{option} has {name!r} twice, expected once")
        assignments[name] = value
    return assignments
