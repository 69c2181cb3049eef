"""Finds the parts of a topic whose times have several readings: bursts, changes of rate, and falls of the log time."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from coframe.datasets.reader import LogError, Values
from coframe.datasets.ros.bag import Topic
from coframe.datasets.ros.clock import MAX_SHARED_CLOCK_DELAY_NS, compute_running_minimum
from coframe.datasets.ros.container import LOSS_PERIODS, Mask, Times, estimate_burst_period, estimate_period
from coframe.datasets.ros.decoding import get_capture_stamp, get_fields, get_sequence_number

BURST_ASSUMPTIONS = ("evenly_spaced_bursts", "bursts_as_recorded")
LATE_PERIODS = 0.75  # Jitter of up to half of this in either direction is no burst.
_DRAIN_MESSAGE_COUNT = 8
_MAX_STAMPED_BURST_INTERVAL_NS = 12_000_000
_MAX_QUEUE_SIZE = 128
_RATE_MESSAGE_COUNT = 12  # On each side of a change.
_SMOOTHED_INTERVAL_COUNT = 4
_MIN_RATE_RATIO = 1.25
_MAX_BURST_PERIODS = 0.125
_COMPARED_COPY_COUNT = 8


def measure_queue_times(times: Times, is_stamped: Mask, frame_period: float) -> Times:
    """Return how long each message of a burst waited if the topic has a constant rate, and 0 for the others.

    Such a message is late by the times of both its predecessors and its successors. A lost message causes only the
    former. Stamps can have bursts too, if a driver sets them as it drains its queue, which it does at once.
    """
    if len(times) < 2:
        return np.zeros_like(times)
    period = estimate_burst_period(times) or min(estimate_period(times), float(np.median(np.diff(times))))
    indices, threshold = np.arange(len(times)), LATE_PERIODS * max(period, frame_period)
    phases = times - times[0] - period * indices
    next_lead, lead = (phases - compute_running_minimum(phases, count + 1) for count in (1, _DRAIN_MESSAGE_COUNT))
    lags = phases - compute_running_minimum(phases[::-1], _MAX_QUEUE_SIZE)[::-1]
    is_draining = np.where(
        is_stamped,
        (next_lead > threshold) & (period - next_lead < _MAX_STAMPED_BURST_INTERVAL_NS),
        (lead > threshold) & (next_lead > threshold / _DRAIN_MESSAGE_COUNT),
    )
    is_late = is_draining & (lags > threshold)
    if (initial_count := int(is_draining.argmin())) <= _MAX_QUEUE_SIZE:  # The stall can precede the recording.
        is_late[:initial_count] = True
    last_indices = np.minimum.accumulate(np.where(is_late, indices[-1], indices)[::-1])[::-1]  # Of each burst.
    is_late[1:] |= is_late[:-1].copy()  # A recorder that polls also delays a burst's last message.
    # Between two stalls, the messages that did not wait show the period. The bursts bias the first estimate.
    if len(regular_intervals := np.diff(times)[~(is_late[1:] | is_late[:-1])]) >= _RATE_MESSAGE_COUNT:
        phases = times - times[0] - np.median(regular_intervals) * indices
        lead = phases - compute_running_minimum(phases, _DRAIN_MESSAGE_COUNT + 1)
    return np.asarray(is_late * (phases - phases[last_indices] + lead[last_indices]).clip(min=1), np.int64)


def find_rate_changes(times: Times) -> Mask:
    """Return the frames around each interval that is a loss at the rate on one of its sides, and the rates differ."""
    size, lag = _RATE_MESSAGE_COUNT, _SMOOTHED_INTERVAL_COUNT
    if len(times) <= 2 * lag:
        return np.zeros(len(times), bool)
    period = estimate_period(times)
    intervals = np.where(np.diff(times) < _MAX_BURST_PERIODS * period, period, np.diff(times))  # A burst has no rate.
    smoothed = sliding_window_view(intervals, lag).mean(axis=1)

    def measure_sides(values: Values, skipped_count: int) -> Values:
        padded = np.pad(values, size + skipped_count, "reflect")
        medians = np.median(sliding_window_view(padded, size), axis=1)
        return np.sort([medians[: len(intervals)], medians[-len(intervals) :]], axis=0)

    # Jitter spreads the intervals, and a loss the smoothed ones. A change of rate shifts both.
    (short, long), (smoothed_short, smoothed_long) = measure_sides(intervals, 0), measure_sides(smoothed, lag - 1)
    is_change = (long > _MIN_RATE_RATIO * short) & (smoothed_long > _MIN_RATE_RATIO * smoothed_short)
    is_unclear = np.pad(is_change & (intervals > LOSS_PERIODS * short), 1)
    return np.asarray(is_unclear[1:] | is_unclear[:-1])


class Fall(NamedTuple):
    """The log times that two stretches of a topic may share, because a message's is below an earlier message's."""

    first_time: int
    last_time: int
    is_clock_step: bool  # Otherwise, the message can also have been written late.


def are_copies(topic: Topic, times: Times) -> bool:
    """Whether the messages at `times` repeat others, as latched ones do in each file of a split bag."""
    for time in np.unique(times[np.linspace(0, len(times) - 1, _COMPARED_COPY_COUNT).astype(int)]).tolist():
        contents = [message.data for message in topic.iterate_messages(time, time, skip_unreadable=True)]
        if len(contents) < 2 or len(set(contents)) > 1:
            return False
    return True


def _compare_publication(topic: Topic, low_time: int, high_time: int) -> int:
    """Return -1 if the message at `low_time` was published after that at `high_time`, 1 if before, and 0 if unknown."""
    try:
        [low], [high] = (
            [get_fields(message.decode()) for message in topic.iterate_messages(time, time)]
            for time in (low_time, high_time)
        )
    except (LogError, ValueError):  # A message is unreadable, or shares its log time.
        return 0
    if step := get_sequence_number(high) - get_sequence_number(low):
        return int(np.sign(step))
    low_stamp, high_stamp = get_capture_stamp(low), get_capture_stamp(high)
    # Stamps on the recorder's clock step back with it, so their fall shows nothing.
    is_independent = abs(high_time - high_stamp) > MAX_SHARED_CLOCK_DELAY_NS
    return int(np.sign(high_stamp - low_stamp)) if 0 < high_stamp < low_stamp or (low_stamp and is_independent) else 0


def find_falls(topic: Topic, times: Times, min_depth: float) -> Iterator[Fall]:
    """`times` are the log times in file order. A fall that a counter or another clock explains is omitted."""
    highest = np.maximum.accumulate(times)
    starts = np.flatnonzero(np.diff(times) < 0) + 1
    for start, stop in zip(starts.tolist(), [*starts[1:], len(times)], strict=False):
        low_time, high_time = int(times[start]), int(highest[start])
        late_times = times[start : start + np.searchsorted(times[start:stop], high_time, side="right")]
        is_relevant = high_time - low_time > min_depth and not are_copies(topic, late_times)
        if is_relevant and (order := _compare_publication(topic, low_time, high_time)) <= 0:
            yield Fall(low_time, high_time, order < 0)
