"""Finds the log times that a topic has twice, because the recorder's clock stepped back."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.reader import LogError
from coframe.datasets.ros.bag import Topic
from coframe.datasets.ros.container import Times, estimate_period
from coframe.datasets.ros.decoding import get_fields
from coframe.datasets.ros.video_scan import STAMP_FIELDS, get_stamp

_MIN_SIGNAL_STEP_NS = 100_000_000  # Commands and states can be irregular, and have several publishers.
_MIN_SURPLUS_COUNT = 0.9  # A step that reverses two messages adds more than one message to the topic's rate.
_MAX_DESCENT_SHARE = 0.2
_COMPARED_COPY_COUNT = 8
_LOCAL_MESSAGE_COUNT = 16
_MIN_LONG_STEP_COUNT = 3
_MAX_BURST_PERIODS = 0.1  # The longest interval between messages that arrive together.
_PHASE_MESSAGE_COUNT = 48  # On each side of a fall.
_MIN_PHASE_MESSAGE_COUNT = 4
_MIN_PAUSE_NS = 5_000_000_000  # Messages beyond a pause have another phase.
_MIN_PHASE_STEP_PERIODS = 0.6
_MIN_DOUBLED_RATE_COUNT = 6  # Two stretches that share more messages can fit one line of twice the rate.
_MAX_PHASE_ERROR_PERIODS = 0.6
_MAX_JITTER_PHASE_PERIODS = 0.3
_NEGLIGIBLE_PERIODS = 0.05
_MAX_JITTER_CORRELATION = 0.3
_MAX_JITTER_DEVIATIONS = 4  # In median absolute deviations.


def is_stored_unordered(times: Times) -> bool:
    """Whether the order in the file, which `times` has, says nothing about the order of recording."""
    descents = np.flatnonzero(np.diff(times) < 0)
    if len(descents) > max(2, _MAX_DESCENT_SHARE * len(times)):
        return True
    if len(descents) != 1:
        return False
    # The file has every second message of a regular stream, and then the others.
    order = np.argsort(times, kind="stable")
    intervals, is_alternating = np.diff(times[order]), np.diff(order > descents[0]).all()
    return bool(
        is_alternating and intervals.all() and np.mean(np.abs(intervals / np.median(intervals) - 1) < 0.05) > 0.7
    )


class _Rate(NamedTuple):
    period: float
    max_interval: float  # A longer interval is a pause or a lost message.


def _estimate_rate(times: Times) -> _Rate | None:
    """Return the rate by the intervals over which `times` rise, or None if there is none."""
    differences = np.diff(times)
    if not len(intervals := differences[differences > 0]):
        return None
    return _Rate(estimate_period(np.append(0, np.cumsum(intervals))), 1.5 * float(np.quantile(intervals, 0.75)))


def _estimate_local_rate(times: Times, sorted_times: Times, start: int) -> _Rate | None:
    """Return the higher of the rates around the message `start` in file order, and before its time in sorted order."""
    position = int(np.searchsorted(sorted_times, times[start]))
    windows = [times[max(0, start - _LOCAL_MESSAGE_COUNT) : start + _LOCAL_MESSAGE_COUNT]]
    if position >= _LOCAL_MESSAGE_COUNT:
        windows.append(sorted_times[position - _LOCAL_MESSAGE_COUNT : position])
    return min(filter(None, map(_estimate_rate, windows)), default=None)


def _is_within_burst(times: Times, start: int, period: float) -> bool:
    """Whether the time falls at `start` among messages that arrived together, as they do after a stall."""
    is_short = np.abs(np.diff(times[max(0, start - 2) : start + 2])) < _MAX_BURST_PERIODS * period
    return bool(times[start - 1] - times[start] < _MAX_BURST_PERIODS * period and is_short.sum() > 1)


def _count_surplus_messages(sorted_times: Times, start: int, stop: int, rate: _Rate) -> float:
    """Return how many more messages than `rate` explains are from `start` to `stop`. Jitter and pauses add none."""
    windows = (np.diff(sorted_times[max(0, start - radius) : stop + radius]) for radius in (2, 3, 4))
    return min(float((1 - intervals[intervals <= rate.max_interval] / rate.period).sum()) for intervals in windows)


def _has_surplus(sorted_times: Times, late_times: Times, rate: _Rate) -> bool:
    margin = int(0.75 * rate.period)
    first, last = np.searchsorted(sorted_times, [late_times[0] - margin, late_times[-1] + margin + 1]).tolist()
    shared_count = min(len(late_times), last - first - len(late_times))
    surplus_count = _count_surplus_messages(sorted_times, first, last, rate)
    return shared_count > 0 and surplus_count >= max(_MIN_SURPLUS_COUNT, shared_count / 4)


def _select_undelayed(times: Times, indices: NDArray[np.intp], start: int) -> NDArray[np.intp]:
    """Return `indices` without the messages that a stall delayed beyond the jitter on their side of `start`."""
    lag = min(_LOCAL_MESSAGE_COUNT // 2, len(indices) // 2)
    period = float(np.median((times[indices[lag:]] - times[indices[:-lag]]) / (indices[lag:] - indices[:-lag])))
    delays = times[indices] - times[start] - period * (indices - start)
    for is_on_side in (indices < start, indices >= start):
        delays[is_on_side] -= np.median(delays[is_on_side])
    max_delay = max(_MAX_JITTER_DEVIATIONS * float(np.median(np.abs(delays))), _NEGLIGIBLE_PERIODS * period)
    return np.asarray(indices[delays <= max_delay])


def _measure_phase_step(times: Times, start: int) -> float | None:
    """Return by how many periods the messages from `start` on are earlier than the preceding ones predict.

    Jitter hides a short step from the adjacent intervals, but not from a line through many messages. Returns None
    if the sorted times do not scatter independently around such a line, as after a loss or a change of rate.
    """
    indices = np.arange(max(0, start - _PHASE_MESSAGE_COUNT), min(len(times), start + _PHASE_MESSAGE_COUNT))
    runs = np.cumsum(np.diff(times[indices], prepend=times[indices[0]]) > _MIN_PAUSE_NS)
    indices = indices[runs == runs[start - indices[0]]]
    indices = indices[np.abs(indices - start + 0.5) > 2]  # Sorting mixes the two stretches here.
    if min((indices < start).sum(), (indices >= start).sum()) < _MIN_PHASE_MESSAGE_COUNT:
        return None
    indices = _select_undelayed(times, indices, start)
    design = np.stack([np.ones(len(indices)), indices - start, indices < start], axis=1)
    offsets = (times[indices] - times[start]).astype(np.float64)
    _, period, step = coefficients = np.linalg.lstsq(design, offsets, rcond=None)[0]
    errors = offsets - design @ coefficients
    is_correlated = errors[1:] @ errors[:-1] > _MAX_JITTER_CORRELATION * (errors @ errors)
    if errors.std() >= (_NEGLIGIBLE_PERIODS if is_correlated else _MAX_PHASE_ERROR_PERIODS) * period:
        return None
    return float(step / period)


def _are_copies(topic: Topic, times: Times) -> bool:
    """Whether the messages at `times` repeat others, as latched ones do in each file of a split bag."""
    try:
        for time in np.unique(times[np.linspace(0, len(times) - 1, _COMPARED_COPY_COUNT).astype(int)]).tolist():
            contents = [message.data for message in topic.iterate_messages(time, time)]
            if len(contents) == 1 or len(set(contents)) > 1:
                return False
    except LogError:
        return False
    return True


def _has_reversed_stamps(topic: Topic, earlier_time: int, later_time: int) -> bool:
    """Whether the publisher's stamps or its ROS 1 `seq` order the messages at two log times the other way round."""

    def read_stamps(time: int) -> list[int]:
        [message] = topic.iterate_messages(time, time)
        fields = get_fields(message.decode())
        return [get_fields(fields.get("header")).get("seq", 0), *(get_stamp(fields, name) for name in STAMP_FIELDS)]

    try:
        return any(
            0 < later < earlier for earlier, later in zip(*map(read_stamps, (earlier_time, later_time)), strict=True)
        )
    except (LogError, ValueError):  # A message is unreadable, or shares its log time.
        return False


def find_repeated_intervals(topic: Topic, times: Times, is_camera: bool) -> list[tuple[int, int]]:
    """Return the first and last log time of each interval that two stretches share. `times` are in file order.

    A message that is only written late fills its own gap, whereas a step back raises the rate of the sorted messages.
    """
    starts, topic_rate = np.flatnonzero(np.diff(times) < 0) + 1, _estimate_rate(times)
    if not len(starts) or topic_rate is None or is_stored_unordered(times):
        return []
    sorted_times, intervals = np.sort(times), []
    for start, stop in zip(starts.tolist(), [*starts[1:], len(times)], strict=True):
        late_times = times[start : start + np.searchsorted(times[start:stop], times[start - 1], side="right")]
        if not is_camera and (len(late_times) < 2 or times[start - 1] - times[start] < _MIN_SIGNAL_STEP_NS):
            continue
        if is_camera and _has_reversed_stamps(topic, int(times[start]), int(times[start - 1])):
            intervals.append((int(late_times[0]), int(times[start - 1])))
            continue
        rate = (_estimate_local_rate(times, sorted_times, start) if is_camera else None) or topic_rate
        phase_step = _measure_phase_step(sorted_times, start) if is_camera else None
        has_phase_step = phase_step is not None and phase_step > _MIN_PHASE_STEP_PERIODS
        has_equal_phase = phase_step is not None and abs(phase_step) < _MAX_JITTER_PHASE_PERIODS
        if has_equal_phase and len(late_times) < _MIN_DOUBLED_RATE_COUNT:
            continue
        if not has_phase_step and _is_within_burst(times, start, rate.period):
            continue
        # Bursts shorten a local period, so a fall of several periods is also judged by the whole topic's rate.
        rates = (rate, topic_rate) if len(late_times) >= _MIN_LONG_STEP_COUNT else (rate,)
        has_surplus = has_phase_step or any(_has_surplus(sorted_times, late_times, item) for item in rates)
        if has_surplus and not _are_copies(topic, late_times):
            intervals.append((int(late_times[0]), int(late_times[-1])))
    return intervals
