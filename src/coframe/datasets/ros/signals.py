"""A topic's numbers as functions of time. Each value holds from its message until the next value of its column."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import compress, count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.naming import VectorKind
from coframe.datasets.reader import LogError, Values, attribute_errors
from coframe.datasets.ros.bag import Message, Topic
from coframe.datasets.ros.clock import Delays
from coframe.datasets.ros.container import Times
from coframe.datasets.ros.fields import NumericField, flatten_message, list_numeric_fields

_SURVEY_BYTES = 16 << 20  # Read from the start of a topic, and as much again from the rest, to find its columns.
_MAX_SURVEY_MESSAGE_COUNT = 4096  # For each of those two parts.
_INITIAL_LOOKBACK_NS = 100_000_000
_STREAM_TIMEOUT_NS = 500_000_000  # The default cmd_vel_timeout of ROS's diff_drive_controller.
_STREAM_TIMEOUT_PERIODS = 5
_MIN_STREAM_INTERVAL_COUNT = 8
_PERIOD_QUANTILE = 0.8


class _MessageGroup(NamedTuple):
    """Messages with the same fields. Naming the fields costs more than decoding, so it is done once for each group."""

    fields: list[NumericField]
    message_indices: list[int]
    values: Values  # [message, field]


def _group_messages(
    messages: Sequence[Message], kind: VectorKind, field_paths: Sequence[str]
) -> Iterator[_MessageGroup]:
    rows_by_shape: defaultdict[tuple[object, ...], dict[int, list[float | None]]] = defaultdict(dict)
    for index, message in enumerate(messages):
        shape: list[object] = []
        numbers: list[float | None] = []
        flatten_message(message.decode(), shape, numbers)
        rows_by_shape[tuple(shape)][index] = numbers
    for rows in rows_by_shape.values():
        first = messages[next(iter(rows))]
        with attribute_errors(f"{first.path}: {first.channel.topic}"):
            fields = list_numeric_fields(first.decode())
        is_selected = [not field_paths or any(map(field.is_selected_by, field_paths)) for field in fields]
        fields = list(compress(fields, is_selected))
        if problem := next((field.problem for field in fields if field.problem), None):
            raise LogError(f"{first.path}: {first.channel.topic}: {problem}; select other fields with `{kind}_field`")
        _check_distinct_labels(first, fields, kind)
        yield _MessageGroup(fields, list(rows), np.array(list(rows.values()), np.float64).compress(is_selected, axis=1))


def _read_intact_block(topic: Topic, block: np.void) -> list[Message]:
    try:
        return topic.read_block(block, count())
    except LogError:
        if len(topic.blocks) == 1:
            raise
        return []  # One corrupt block must not cost the whole bag. Each clip that needs it reports it.


def _sample_blocks(topic: Topic) -> Iterator[list[Message]]:
    """Yield all blocks of a small topic. Of a large one, yield the first blocks and as many evenly spaced ones."""
    block_count = message_count = size = 0
    while block_count < len(topic.blocks) and size < _SURVEY_BYTES and message_count < _MAX_SURVEY_MESSAGE_COUNT:
        messages = _read_intact_block(topic, topic.blocks[block_count])
        yield messages
        size += int(topic.blocks["size"][block_count])
        block_count, message_count = block_count + 1, message_count + len(messages)
    later_blocks = topic.blocks[block_count:]
    for index in np.linspace(len(later_blocks) - 1, 0, min(block_count, len(later_blocks))).round():
        yield _read_intact_block(topic, later_blocks[int(index)])


class Survey(NamedTuple):
    columns: dict[str | int, NumericField]  # The first field of each label, in the stored order.
    start_times: dict[str | int, int]  # When each column first has a value other than NaN.
    matched_field_paths: set[str]
    has_partial_messages: bool  # Some messages set only some of the columns, as with several publishers.
    samples: dict[str | int, tuple[Values, Values]]  # The values of those columns in order, and their times in seconds.


def survey_topic(topic: Topic, kind: VectorKind, field_paths: Sequence[str]) -> Survey:
    messages = [message for block in _sample_blocks(topic) for message in block]
    groups = list(_group_messages(messages, kind, field_paths))
    survey = Survey({}, {}, set(), len({frozenset(field.label for field in group.fields) for group in groups}) > 1, {})
    parts: defaultdict[str | int, list[Values]] = defaultdict(list)
    for group in groups:
        times = np.array([messages[index].time for index in group.message_indices])
        for field, values in zip(group.fields, group.values.T, strict=True):
            survey.columns.setdefault(field.label, field)
            survey.matched_field_paths.update(filter(field.is_selected_by, field_paths))
            if (has_number := ~np.isnan(values)).any():
                parts[field.label].append(np.stack([values, times / 1e9]))
                start_time = int(times[has_number].min())
                survey.start_times[field.label] = min(start_time, survey.start_times.get(field.label, start_time))
    for label, items in parts.items():
        values, times = np.hstack(items)
        order = np.argsort(times, kind="stable")
        survey.samples[label] = values[order], times[order]
    return survey


def _check_distinct_labels(message: Message, fields: Sequence[NumericField], kind: VectorKind) -> None:
    if len({field.label for field in fields}) < len(fields):
        [(label, _)] = Counter(field.label for field in fields).most_common(1)
        paths = [".".join(field.path) for field in fields if field.label == label]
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
    start_times: tuple[int, ...]  # Of each column. A read that starts earlier returns NaN for that column.
    delays: Delays  # All times of a signal are capture times.
    clock_labels: frozenset[str | int]  # The columns that are left out although they have values.

    def iterate_update_times(self) -> Iterator[tuple[str | int, Times]]:
        """Yield each label with the sorted times of the messages that set it. Decodes the whole topic."""
        parts: defaultdict[str | int, list[Times]] = defaultdict(list)
        for block in self.topic.blocks:
            messages = _read_intact_block(self.topic, block)
            for group in _group_messages(messages, self.kind, self.field_paths):
                times = np.array([messages[index].time for index in group.message_indices], np.int64)
                for field in group.fields:
                    parts[field.label].append(times)
        for label in self.labels:
            yield label, np.sort(self.delays.convert_times(np.concatenate(parts[label])))

    def _read_updates(self, first_time: int, last_time: int) -> tuple[Times, Values, NDArray[np.bool_]]:
        """Return each message's time, its values [message, column], and which of them it sets."""
        indices = {label: index for index, label in enumerate(self.labels)}
        logged = list(self.topic.iterate_messages(first_time, last_time + int(self.delays.values.max())))
        times = self.delays.convert_times(np.array([message.time for message in logged], np.int64))
        order = [index for index in np.argsort(times, kind="stable") if first_time <= times[index] <= last_time]
        messages = [logged[index] for index in order]
        values, is_set = np.zeros((len(messages), len(indices))), np.zeros((len(messages), len(indices)), bool)
        for fields, rows, group_values in _group_messages(messages, self.kind, self.field_paths):
            for (label, *_), column in zip(fields, group_values.T, strict=True):
                if label in indices:
                    values[rows, indices[label]], is_set[rows, indices[label]] = column, True
                elif label not in self.clock_labels and not np.isnan(column).all():
                    raise LogError(
                        f"{messages[rows[0]].path}: {self.topic.name} has a value for {label} after log time "
                        f"{first_time} ns, but not in the indexed messages; select columns with `{self.kind}_field`"
                    )
        return times[order], values, is_set

    def _read_steps(self, first_time: int, last_time: int) -> tuple[Times, Values]:
        """Return the times at which values change, from `first_time` on, and all columns' values from each."""
        has_started = np.array(self.start_times) <= first_time
        for start_time in self.topic.iterate_earlier_times(first_time, _INITIAL_LOOKBACK_NS):
            _, earlier_values, was_set = self._read_updates(start_time - int(self.delays.values.max()), first_time)
            if was_set[:, has_started].any(axis=0).all():
                break
        else:
            raise ValueError(f"{self.topic.name} has no value for every column at log time {first_time} ns")
        times, values, is_set = self._read_updates(first_time + 1, last_time)
        values, is_set = np.concatenate([earlier_values, values]), np.concatenate([was_set, is_set])
        values[:, ~has_started] = np.nan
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
