"""Finds the duplicate and the lost messages of a video topic, from its stamps and packet headers."""

from array import array
from collections import Counter, deque
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from coframe.datasets.reader import Values
from coframe.datasets.ros.av1 import OrderHints, has_sequence_header
from coframe.datasets.ros.clock import compute_running_minimum
from coframe.datasets.ros.container import LOSS_PERIODS, Times, estimate_period
from coframe.datasets.ros.decoding import get_data, get_sequence_number, get_stamp
from coframe.datasets.ros.h264 import START_CODE, FrameNumbers
from coframe.datasets.ros.vp9 import EntropyCheck, can_hide_loss

_STAMP_FIELDS = ("pts", "timestamp", "header")
_LOCAL_INTERVAL_COUNT = 8
_MAX_DUPLICATE_DISTANCE = 256  # In messages.
_MAX_FALLING_STAMP_SHARE = 0.1  # With B-frames, more of them fall.
_CONTEXT_MESSAGE_COUNT = 256  # Several GOPs, which show the usual rate and size.
_MAX_STALL_MESSAGE_COUNT = 8
_MAX_STALL_SHARE = 0.1  # Of the intervals. With more irregular ones, each message can have a copy.
_RATE_TOLERANCE = 0.1  # Jitter alone changes a local period by less than this share.


class VideoScan(NamedTuple):
    duplicate_times: frozenset[int]  # The log times at which every message repeats an earlier one.
    loss_times: frozenset[int]  # The log time of the first message after each loss.
    hidden_loss_cause: str | None = None  # Why a loss can leave no trace.

    def add_scan(self, other: "VideoScan") -> "VideoScan":
        cause = self.hidden_loss_cause or other.hidden_loss_cause
        return VideoScan(self.duplicate_times | other.duplicate_times, self.loss_times | other.loss_times, cause)


def choose_stamp_field(sample: Iterable[dict[str, Any]]) -> str | None:
    """Return the field that advances with the messages of `sample`, if there is one."""
    messages = list(sample)
    for stamp_field in _STAMP_FIELDS:
        distinct = dict.fromkeys((get_stamp(fields, stamp_field), get_data(fields)) for fields in messages)
        steps = np.diff([stamp for stamp, _ in distinct])
        if len(steps) and np.mean(steps > 0) >= 0.5 and np.mean(steps < 0) <= _MAX_FALLING_STAMP_SHARE:
            return stamp_field
    return None


def is_keyframe(codec: str, data: bytes) -> bool:
    if codec == "vp9":  # show_existing_frame and frame_type follow the profile, which has a third bit if it is 3.
        return bool(data) and not data[0] & (0x06 if data[0] & 0x30 == 0x30 else 0x0C)
    if codec == "libdav1d":
        return has_sequence_header(data)
    headers = [unit[0] for unit in data.split(START_CODE)[1:] if unit]
    return any(header & 0x1F == 5 if codec == "h264" else 16 <= header >> 1 <= 21 for header in headers)


def _estimate_local_periods(intervals: Values) -> Values:
    """Return `estimate_period` of each run of consecutive intervals."""
    windows = sliding_window_view(intervals, min(_LOCAL_INTERVAL_COUNT, len(intervals)))
    is_regular = windows <= LOSS_PERIODS * np.quantile(windows, 0.75, axis=1, keepdims=True)
    return np.asarray((windows * is_regular).sum(axis=1) / is_regular.sum(axis=1))


def _find_long_intervals(stamps: Times) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the messages that follow a loss by the rate on either side, and those by the topic's full rate."""
    is_lost, is_slow = np.zeros(len(stamps), bool), np.zeros(len(stamps), bool)
    steps = np.diff(stamps)
    is_lost[1:] = steps < 0
    if len(indices := np.flatnonzero(steps > 0)):
        intervals = steps[indices].astype(np.float64)
        periods, positions = _estimate_local_periods(intervals), np.arange(len(intervals))
        periods[np.abs(periods / np.median(periods) - 1) < _RATE_TOLERANCE] = np.median(periods)
        before, after = (
            periods[(positions + shift).clip(0, len(periods) - 1)] for shift in (-_LOCAL_INTERVAL_COUNT, 1)
        )
        is_lost[indices + 1] = intervals > LOSS_PERIODS * np.minimum(before, after)
        is_slow[indices + 1] = intervals > LOSS_PERIODS * np.quantile(periods, 0.1)
    return is_lost, is_slow


def find_irregular_parts(times: Times) -> list[Times]:
    """Return the start of a topic, and the context of each lasting shift of its log times against its full rate.

    A lost or repeated message nearly always causes one, unlike a stall of the recorder. The context grows with their
    number, so that the messages at the full rate are never a negligible part.
    """
    intervals = np.diff(times).astype(np.float64)
    period = np.quantile(_estimate_local_periods(intervals), 0.1) if len(intervals) else 0
    is_irregular = (intervals > LOSS_PERIODS * period) | (intervals <= period / 2)
    if is_irregular.sum() < _MAX_STALL_SHARE * len(intervals):
        phases = compute_running_minimum(times - times[0] - period * np.arange(len(times)), _MAX_STALL_MESSAGE_COUNT)
        is_irregular = np.abs(np.diff(phases)) >= period / 2
    indices = np.append(0, np.flatnonzero(is_irregular))
    context_count = _CONTEXT_MESSAGE_COUNT + len(indices) // 4
    groups = np.split(indices, np.flatnonzero(np.diff(indices) > 2 * context_count) + 1)
    return [times[max(0, group[0] - context_count) : group[-1] + context_count + 1] for group in groups]


def _find_losses(codec: str, stamps: Times, flags: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """`flags` [message, 2] has whether each message is a keyframe, and whether its packet shows a gap."""
    (is_key, has_gap), (is_lost, is_slow) = flags.T, _find_long_intervals(stamps)
    gops = np.cumsum(is_key)
    if codec == "vp9":  # The decoder can fail some frames after the loss, so only the times give its position.
        is_unexplained = (np.bincount(gops, has_gap) > 0) & (np.bincount(gops, is_lost & ~is_key) == 0)
        is_lost[1:] |= is_key[:-1] & is_unexplained[gops[:-1]]
    is_lost |= has_gap
    if codec == "h264":
        return is_lost
    # A lower rate looks like the loss of every second message, except that each GOP keeps its number of messages.
    sizes, is_slow_gop = np.bincount(gops), np.bincount(gops, (is_slow | is_lost) & ~is_key) > 0
    full_rate_sizes = Counter(sizes[1:-1][~is_slow_gop[1:-1]].tolist())
    [(usual_size, _)] = full_rate_sizes.most_common(1) or [(0, 0)]
    return np.asarray(is_lost | (is_slow & (sizes != usual_size)[gops]))


def _create_gap_detector(codec: str, parameter_sets: bytes) -> FrameNumbers | OrderHints | EntropyCheck | None:
    if codec == "h264":
        return FrameNumbers(parameter_sets)
    return OrderHints() if codec == "libdav1d" else EntropyCheck() if codec == "vp9" else None


def scan_video(
    messages: Iterable[tuple[int, dict[str, Any]]],
    times: Times,
    codec: str,
    parameter_sets: bytes,
    stamp_field: str | None,
) -> VideoScan:
    """`messages` are the log time and the fields of each readable message, and `times` their ascending log times."""
    counter = _create_gap_detector(codec, parameter_sets)
    distinct_times, kept_times, stamps, flags = np.unique(times), array("q"), array("q"), bytearray()
    intervals = np.diff(distinct_times)
    # The upper quartile is a whole period even if each message has a copy.
    period = max(estimate_period(distinct_times), np.quantile(intervals, 0.75)) if len(intervals) else 0
    recent: deque[tuple[int | None, int]] = deque(maxlen=_MAX_DUPLICATE_DISTANCE)
    duplicate_times, numbers, has_traceless_frame = set(), array("q"), False
    for time, fields in messages:
        data, stamp = get_data(fields), get_stamp(fields, stamp_field) if stamp_field else None
        if (identity := (stamp, xxh3_64_intdigest(data))) in recent:
            # A still scene can give equal packets, so a copy without a stamp must also be off the topic's rate.
            following = distinct_times[np.searchsorted(distinct_times, time, side="right") :][:1]
            span = (following[0] if len(following) else time + period) - kept_times[-1]
            if stamp is not None or time == kept_times[-1] or span < LOSS_PERIODS * period:
                duplicate_times.add(time)
                continue
        recent.append(identity)
        kept_times.append(time)
        stamps.append(time if stamp is None else stamp)
        numbers.append(get_sequence_number(fields) or get_stamp(fields, "pts"))
        has_traceless_frame |= codec == "vp9" and can_hide_loss(data)
        flags += bytes((is_keyframe(codec, data), counter is not None and counter.detect_gap(data)))
    if not kept_times:
        return VideoScan(frozenset(), frozenset())
    flag_rows, steps = np.frombuffer(flags, bool).reshape(-1, 2), np.diff(numbers)
    is_lost, cause = _find_losses(codec, np.array(stamps), flag_rows), None
    if (steps == 1).any():  # A publisher's `seq`, or a `pts` that counts frames.
        is_lost[1:] |= steps != 1
    elif not flag_rows[:, 0].all() and not stamp_field:
        cause = "is inter-coded video without stamps or sequence numbers"
    elif not flag_rows[:, 0].all() and has_traceless_frame:
        cause = "is VP9 with error resilience or alternate reference frames, and has no sequence numbers"
    loss_times = frozenset(np.array(kept_times)[is_lost].tolist())
    return VideoScan(frozenset(duplicate_times.difference(kept_times)), loss_times, cause)
