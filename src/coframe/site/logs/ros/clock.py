"""Finds the log times that a topic has twice, because the recorder's clock stepped back."""

import numpy as np

from coframe.site.logs.reader import LogError
from coframe.site.logs.ros.bag import Topic
from coframe.site.logs.ros.container import Times, estimate_period

_MIN_SIGNAL_STEP_NS = 100_000_000  # Commands and states can be irregular, and have several publishers.
_MIN_SURPLUS_COUNT = 0.9  # A step that reverses two messages adds more than one message to the topic's rate.
_MAX_DESCENT_SHARE = 0.2
_COMPARED_COPY_COUNT = 8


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


def _count_surplus_messages(sorted_times: Times, start: int, stop: int, period: float) -> float:
    """Return how many more messages than `period` explains are from `start` to `stop`. Jitter and pauses add none."""
    windows = (np.diff(sorted_times[max(0, start - radius) : stop + radius]) / period for radius in (2, 3, 4))
    return min(float((1 - intervals[intervals <= 1.5]).sum()) for intervals in windows)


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


def find_repeated_intervals(topic: Topic, times: Times, is_camera: bool) -> list[tuple[int, int]]:
    """Return the first and last log time of each interval that two stretches share. `times` are in file order.

    A message that is only written late fills its own gap, whereas a step back raises the rate of the sorted messages.
    """
    differences = np.diff(times)
    starts = np.flatnonzero(differences < 0) + 1
    if not len(starts) or not (differences > 0).any() or is_stored_unordered(times):
        return []
    sorted_times, intervals = np.sort(times), []
    period = estimate_period(np.append(0, np.cumsum(differences[differences > 0])))
    for start, stop in zip(starts, [*starts[1:], len(times)], strict=True):
        late_times = times[start : start + np.searchsorted(times[start:stop], times[start - 1], side="right")]
        if not is_camera and (len(late_times) < 2 or times[start - 1] - times[start] < _MIN_SIGNAL_STEP_NS):
            continue
        margin = int(0.75 * period)
        first, last = np.searchsorted(sorted_times, [late_times[0] - margin, late_times[-1] + margin + 1]).tolist()
        shared_count = min(len(late_times), last - first - len(late_times))
        surplus_count = _count_surplus_messages(sorted_times, first, last, period)
        has_surplus = shared_count and surplus_count >= max(_MIN_SURPLUS_COUNT, shared_count / 4)
        if has_surplus and not _are_copies(topic, late_times):
            intervals.append((int(late_times[0]), int(late_times[-1])))
    return intervals
