"""A topic's numbers as functions of time. Each value holds from its message until the next value of its column."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.site.logs.naming import VectorKind
from coframe.site.logs.reader import LogError, Values, attribute_errors
from coframe.site.logs.ros.bag import Message, Topic
from coframe.site.logs.ros.container import Times
from coframe.site.logs.ros.fields import Number, list_numbers

_SURVEY_BYTES = 16 << 20  # Read from the start of a topic, and as much again from the rest, to find its columns.
_MAX_SURVEY_MESSAGE_COUNT = 4096  # For each of those two parts.
_INITIAL_LOOKBACK_NS = 100_000_000
_STREAM_TIMEOUT_NS = 500_000_000  # The default cmd_vel_timeout of ROS's diff_drive_controller.
_STREAM_TIMEOUT_PERIODS = 5
_MIN_STREAM_INTERVAL_COUNT = 8
_PERIOD_QUANTILE = 0.8


def _read_numbers(message: Message, field_paths: Sequence[str]) -> list[Number]:
    with attribute_errors(f"{message.path}: {message.channel.topic}"):
        return list_numbers(message.decode(), field_paths)


def _sample_messages(topic: Topic) -> Iterator[Message]:
    """Yield all messages of a small topic. Of a large one, yield the first, and some of evenly spaced later blocks."""
    block_count = message_count = size = 0
    while block_count < len(topic.blocks) and size < _SURVEY_BYTES and message_count < _MAX_SURVEY_MESSAGE_COUNT:
        messages = topic.read_block(topic.blocks[block_count], count())
        yield from messages
        size += int(topic.blocks["size"][block_count])
        block_count, message_count = block_count + 1, message_count + len(messages)
    later_blocks = topic.blocks[block_count:]
    for index in np.linspace(len(later_blocks) - 1, 0, min(block_count, len(later_blocks))).round():
        yield from topic.read_block(later_blocks[int(index)], count())


class Survey(NamedTuple):
    columns: dict[str | int, Number]  # The first number of each label, in the stored order.
    start_times: dict[str | int, int]  # When each column first has a value other than NaN.
    matched_field_paths: set[str]


def survey_topic(topic: Topic, kind: VectorKind, field_paths: Sequence[str]) -> Survey:
    survey = Survey({}, {}, set())
    for message in _sample_messages(topic):
        numbers = _read_numbers(message, field_paths)
        _check_distinct_labels(message, numbers, kind)
        for number in numbers:
            if number.label not in survey.columns:
                survey.columns[number.label] = number
                survey.matched_field_paths.update(filter(number.is_selected_by, field_paths))
            if not math.isnan(number.value) and message.time < survey.start_times.get(number.label, math.inf):
                survey.start_times[number.label] = message.time
    return survey


def _check_distinct_labels(message: Message, numbers: Sequence[Number], kind: VectorKind) -> None:
    if len({number.label for number in numbers}) < len(numbers):
        [(label, _)] = Counter(number.label for number in numbers).most_common(1)
        paths = [".".join(number.path) for number in numbers if number.label == label]
        raise LogError(
            f"{message.path}: a message of {message.channel.topic} has {len(paths)} values for {label} ({paths[0]}, "
            f"{paths[1]}), expected 1; set `{kind}_field` to one part, or `{kind}` to a topic with single setpoints"
        )


def choose_timeout(message_times: Times) -> int | None:
    """Return how long a message stays in force in nanoseconds, or None for a topic that is published on change.

    When a topic with a fixed rate falls silent, its publisher has stopped, and what the robot does is unknown.
    """
    intervals = np.diff(message_times)
    if len(intervals) < _MIN_STREAM_INTERVAL_COUNT:
        return None
    # Several publishers on one topic give short intervals between their messages, so the period is an upper quantile.
    period = int(np.quantile(intervals, _PERIOD_QUANTILE, method="lower"))
    return max(_STREAM_TIMEOUT_NS, _STREAM_TIMEOUT_PERIODS * period) if period < _STREAM_TIMEOUT_NS else None


def find_expired_frames(message_times: Times, frame_times: Times, timeout: int) -> NDArray[np.bool_]:
    latest = np.searchsorted(message_times, frame_times, side="right") - 1
    return (latest >= 0) & (frame_times - message_times[latest] > timeout)


@dataclass(frozen=True)
class Signal:
    topic: Topic
    kind: VectorKind
    field_paths: tuple[str, ...]
    labels: tuple[str | int, ...]

    def _read_updates(self, first_time: int, last_time: int) -> tuple[Times, Values, NDArray[np.bool_]]:
        """Return each message's time, its values [message, column], and which of them it sets."""
        indices = {label: index for index, label in enumerate(self.labels)}
        messages = list(self.topic.iterate_messages(first_time, last_time))
        values, is_set = np.zeros((len(messages), len(indices))), np.zeros((len(messages), len(indices)), bool)
        for row, message in enumerate(messages):
            numbers = _read_numbers(message, self.field_paths)
            _check_distinct_labels(message, numbers, self.kind)
            for label, _, _, value in numbers:
                if label in indices:
                    values[row, indices[label]], is_set[row, indices[label]] = value, True
                elif not math.isnan(value):
                    raise LogError(
                        f"{message.path}: {self.topic.name} has a value for {label} at log time {message.time} ns, "
                        f"but not in the indexed messages; set `{self.kind}_field` to the columns to read"
                    )
        return np.array([message.time for message in messages], np.int64), values, is_set

    def _read_steps(self, first_time: int, last_time: int) -> tuple[Times, Values]:
        """Return the times at which values change, from `first_time` on, and all columns' values from each."""
        for start_time in self.topic.iterate_earlier_times(first_time, _INITIAL_LOOKBACK_NS):
            _, earlier_values, was_set = self._read_updates(start_time, first_time)
            if was_set.any(axis=0).all():
                break
        else:
            raise ValueError(f"{self.topic.name} has no value for every column at log time {first_time} ns")
        times, values, is_set = self._read_updates(first_time + 1, last_time)
        values, is_set = np.concatenate([earlier_values, values]), np.concatenate([was_set, is_set])
        latest_rows = np.maximum.accumulate(np.where(is_set, np.arange(len(values))[:, None], 0))
        return np.append(first_time, times), np.take_along_axis(values, latest_rows, axis=0)[len(was_set) - 1 :]

    def sample_values(self, frame_times: Times) -> Values:
        """Return the values in force at each frame."""
        times, values = self._read_steps(int(frame_times[0]), int(frame_times[-1]))
        return values[np.searchsorted(times, frame_times, side="right") - 1]

    def average_values(self, boundaries: Times) -> Values:
        """Return the time-weighted mean between consecutive `boundaries`, and then the values at the last."""
        step_times, step_values = self._read_steps(int(boundaries[0]), int(boundaries[-1]))
        times = np.union1d(step_times, boundaries)
        values = step_values[np.searchsorted(step_times, times, side="right") - 1]
        means = values[np.searchsorted(times, boundaries)]
        # Adding differences from an interval's first value leaves a constant value exact.
        intervals = np.searchsorted(boundaries, times[:-1], side="right") - 1
        weights = np.diff(times) / np.diff(boundaries)[intervals]
        np.add.at(means, intervals, (values[:-1] - means[intervals]) * weights[:, None])
        return means
