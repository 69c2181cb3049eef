"""The options that select and interpret logs. docs/logs.md describes each."""

import math
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from coframe.datasets.assumptions import get_statement

MAX_FRAME_STRIDE = 256
MAX_FRAME_SIDE = 512
MAX_PIXEL_STEM_SIDE = 128
MIN_AGE_FACTOR = 2.0**-16

Names = str | tuple[str, ...] | None
"""One name, several names, or several names in one string with commas between them."""
_FrameSide = Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAME_SIDE)]
_DurationMs = Annotated[int, msgspec.Meta(ge=1, le=10**9)]
_NAME_OPTIONS = (
    "camera",
    "action",
    "action_field",
    "action_names",
    "state",
    "state_field",
    "state_names",
    "static_camera",
)


def split_names(names: Names) -> tuple[str, ...]:
    items = (names,) if isinstance(names, str) else names or ()
    return tuple(name.strip() for item in items for name in item.split(",") if name.strip())


class SamplingWeights(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How often a transition enters a site's buffer, relative to the others."""

    source_weights: dict[str, Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)]] = {}  # By path or URL. The default is 1.
    half_life_days: Annotated[float, msgspec.Meta(ge=0.001, le=1e6)] | None = None  # By the files' modification times.

    def compute_weights(self, source: Path, ages_s: NDArray[np.float64]) -> NDArray[np.float64]:
        """The floor keeps old recordings in use if the recent ones are too few, or have a wrong time."""
        factors = np.exp2(-ages_s / (86_400 * (self.half_life_days or math.inf)), dtype=np.float64)
        return np.asarray(self.source_weights.get(str(source), 1.0) * factors.clip(min=MIN_AGE_FACTOR))


class LogOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Which parts of the logs to read. If `camera` or `action` is None, it must have one plausible candidate."""

    camera: Names = None
    action: Names = None
    action_field: Names = None  # ROS: dotted paths within the action messages.
    episodes: tuple[str | int, ...] = ()  # Episode names or glob patterns; empty selects all.
    frame_stride: Annotated[int, msgspec.Meta(ge=1, le=MAX_FRAME_STRIDE)] | None = None  # None: from the pool's step.
    maximum_gap_ms: _DurationMs = 1000  # ROS: a longer pause between frames ends an episode.
    command_timeout_ms: _DurationMs | None = None  # ROS: how long a message stays in force. None: by topic.
    state: Names = None
    state_field: Names = None
    action_names: Names = None  # For the action columns that the logs do not name, in order.
    state_names: Names = None
    rename: dict[str, str] = {}  # From a column's name in the logs to its name in the pool.
    camera_rename: dict[str, str] = {}  # From a camera's key, in full or by its last parts, to its key elsewhere.
    action_scale: dict[str, float] = {}  # A factor for each column name or glob pattern. The last match applies.
    state_scale: dict[str, float] = {}
    fps: Annotated[float, msgspec.Meta(ge=0.001, le=10_000)] | None = None  # For HDF5 files that store no frame rate.
    swap_red_blue: bool | None = None  # ROS and ALOHA: for images whose format does not settle the channel order.
    check_ranges: bool = True
    frame_size: tuple[_FrameSide, _FrameSide] | None = None  # `pool init`: the stem's height and width.
    assume: tuple[str, ...] = ()  # The accepted assumptions, under which ambiguous recordings are read.
    static_camera: Names = None  # Sites: cameras whose frames need not vary, and so can be disclosed.
    held_out: tuple[str | int, ...] = ()  # Sites: episode names, paths below `data`, or glob patterns of either.

    def __post_init__(self) -> None:
        force_setattr(self, "assume", tuple(sorted(set(split_names(self.assume)))))
        for assumption in self.assume:
            get_statement(assumption)
        for option in _NAME_OPTIONS:  # Equal selections compare equal, however they were written.
            names = split_names(getattr(self, option))
            if len(set(names)) != len(names):
                raise ValueError(f"{option} is {list(names)}, expected distinct names")
            force_setattr(self, option, names[0] if len(names) == 1 else names or None)
        for option in ("action_scale", "state_scale"):
            for pattern, factor in getattr(self, option).items():
                if factor == 0 or not math.isfinite(factor):
                    raise ValueError(f"{option} of {pattern!r} is {factor}, expected a finite factor other than 0")
