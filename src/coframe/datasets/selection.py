"""The camera and action keys of a site. They are resolved once, so that no later recording or absence changes them."""

from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from coframe.datasets.naming import format_names
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import LogError, Recording
from coframe.protocol.encoding import Message

BAG_FORMATS = ("mcap", "rosbag2_sqlite", "rosbag1")


class InputSelection(Message, frozen=True):
    """An empty field is not resolved. The options `camera` and `action` take precedence over it."""

    cameras: tuple[str, ...] = ()
    action_keys: dict[str, tuple[str, ...]] = {}  # noqa: RUF012 (By format family.)
    has_measured_action: bool = False


class InputGroup(NamedTuple):
    """The episodes whose recordings have equal default keys."""

    selection: InputSelection  # Without cameras if the recordings have several.
    episode_ids: NDArray[np.uint64]


def get_format_family(recording: Recording) -> str:
    """The formats of one family give a camera or an action the same key."""
    return "bag" if recording.format in BAG_FORMATS else recording.format.partition("_v")[0]


def normalize_keys(keys: Iterable[str]) -> tuple[str, ...]:
    return tuple(key.lstrip("/") for key in keys)


def _check_action(recording: Recording, selection: InputSelection, is_default: bool) -> Recording | LogError:
    """A recording of a format family that `selection` lacks is read with its default action keys."""
    actual, expected = recording.actions.keys, selection.action_keys.get(get_format_family(recording))
    if expected is not None and normalize_keys(actual) == normalize_keys(expected):
        return replace(recording, has_measured_action=selection.has_measured_action)
    if expected is None and is_default and recording.has_measured_action == selection.has_measured_action:
        return recording
    declared = format_names(expected or next(iter(selection.action_keys.values())))
    return LogError(
        f"{recording.path} has the action {format_names(actual)}, but the site's is {declared}; to change that, set "
        f'action = "{",".join(actual)}" under [logs]'
    )


def index_selected_inputs(
    index_recording: Callable[[LogOptions], Recording | LogError], options: LogOptions, selection: InputSelection
) -> Recording | LogError:
    """Index one recording with the keys of `selection`. Its default keys come first, because that index is cached."""
    result = index_recording(options)
    if options.camera is None and selection.cameras:
        options = msgspec.structs.replace(options, camera=selection.cameras)
        if isinstance(result, LogError) or result.cameras != selection.cameras:
            result = index_recording(options)
    if options.action is not None or not selection.action_keys:
        return result
    if isinstance(result, Recording):
        result = _check_action(result, selection, is_default=True) if result.episodes else result
    for keys in dict.fromkeys(selection.action_keys.values()) if isinstance(result, LogError) else ():
        other = index_recording(msgspec.structs.replace(options, action=keys))
        if isinstance(other, Recording) and isinstance(other := _check_action(other, selection, False), Recording):
            return other
    return result


def recover_selection(groups: Iterable[InputGroup], used_ids: NDArray[np.uint64]) -> InputSelection:
    """Return the keys of the most episodes in `used_ids`, for a site of a release that stored no selection."""
    counts = [(group.selection, int(np.isin(group.episode_ids, used_ids).sum())) for group in groups]
    counts.sort(key=lambda item: (not item[0].has_measured_action, item[1]))  # Commands replaced joint states.
    if not (used := [selection for selection, count in counts if count]):
        return InputSelection()
    similar = (selection for selection in used if selection.has_measured_action == used[-1].has_measured_action)
    action_keys = {family: keys for selection in similar for family, keys in selection.action_keys.items()}
    return msgspec.structs.replace(used[-1], action_keys=action_keys)
