"""Converts the options of a command that reads camera-and-action logs."""

from collections.abc import Mapping
from typing import Any

import msgspec

from coframe.protocol.config_files import convert_config
from coframe.site.logs import LogOptions


def build_log_options(arguments: Mapping[str, Any], base: LogOptions | None = None) -> LogOptions:
    """Return ``base``, or the defaults, with each of ``arguments`` that is not None."""
    changes = {key: value for key, value in arguments.items() if value is not None}
    if "episodes" in changes:
        changes["episodes"] = [name.strip() for name in changes["episodes"].split(",") if name.strip()]
    return convert_config(msgspec.to_builtins(base or LogOptions()) | changes, LogOptions, "the log options")
