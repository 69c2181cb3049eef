"""The episodes of a bag: runs of frames during which every action and state column has a value in force."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from coframe.datasets.assumptions import Ambiguity, choose_assumption
from coframe.datasets.clock_columns import find_clock_labels
from coframe.datasets.disk_cache import describe_files
from coframe.datasets.naming import (
    VectorKind,
    choose_cameras,
    choose_keys,
    choose_state_keys,
    describe_nan_columns,
    format_names,
    name_columns,
)
from coframe.datasets.options import LogOptions, split_names
from coframe.datasets.reader import (
    BagReader,
    ChoiceError,
    Columns,
    EpisodeProblem,
    Frame,
    FrameHandler,
    LogEpisode,
    LogError,
    Recording,
    Vectors,
    attribute_errors,
)
from coframe.datasets.ros.bag import BagIndex, get_format, index_bag
from coframe.datasets.ros.camera import Camera, has_depth_maps
from coframe.datasets.ros.clock import CLOCK_ASSUMPTIONS, Delays, compute_timing
from coframe.datasets.ros.container import Channel, Mask, Times, estimate_period
from coframe.datasets.ros.frame_times import BURSTS, UNCLEAR_CLOCK, time_frames
from coframe.datasets.ros.irregular_times import BURST_ASSUMPTIONS, find_falls, measure_queue_times
from coframe.datasets.ros.signals import Signal, choose_timeout, find_expired_frames, survey_topic
from coframe.datasets.ros.topics import is_camera, is_command, is_joint_state

_NS_PER_MS = 10**6
_MIN_RATE_FRAME_COUNT = 6  # In a shorter episode, a lost frame would pass for a lower rate.
_ColumnIndices = frozenset[tuple[str, int]]  # See `Recording.incomplete_columns`.


@dataclass(frozen=True)
class _Reader(BagReader):
    """An episode's location has a row of log times for each camera, and then the first camera's capture times."""

    path: Path
    cameras: list[Camera]
    actions: list[Signal]
    states: list[Signal]

    def read_vectors(self, location: Times, frames: range) -> Vectors:
        boundaries = location[-1, frames.start : frames.stop + 1]
        times = boundaries[: len(frames)]
        with attribute_errors(self.path):
            actions = np.hstack([signal.average_values(boundaries)[: len(frames)] for signal in self.actions])
            states = np.hstack([np.empty((len(times), 0)), *(signal.sample_values(times) for signal in self.states)])
        return Vectors((times - times[0]) / 1e9, actions, states)

    def list_files(self, location: Times) -> list[Path]:
        topics = [camera.topic for camera in self.cameras] + [signal.topic for signal in self.actions + self.states]
        return sorted({path for topic in topics for path in topic.list_paths(location.min(), location.max())})

    def describe_version(self, location: Times) -> object:
        return describe_files(self.list_files(location)), location[:-1, [0, -1]].tolist()

    def get_log_times(self, location: Times) -> tuple[Times, Times]:
        blocks = self.cameras[0].topic.blocks
        file_times = np.sort(blocks["first_time"][np.unique(blocks["file"], return_index=True)[1]])
        return location[0], file_times[np.searchsorted(file_times, location[0], "right") - 1]

    def read_frame(self, log_time: int) -> Frame:
        frames: list[Frame] = []
        self.read_images(np.array([[log_time]]), 0, [range(1)], frames.append)
        return frames[0]

    def slice_location(self, location: Times, frames: range) -> Times:
        return location[:, frames.start : frames.stop]

    def read_images(self, location: Times, camera_index: int, ranges: Sequence[range], on_frame: FrameHandler) -> None:
        with attribute_errors(self.path):
            for frames in ranges:
                self.cameras[camera_index].read_frames(location[camera_index, frames.start : frames.stop], on_frame)


def _find_nearest(times: Times, targets: Times) -> Times:
    """Return the index of the nearest of the ascending `times` to each target."""
    after = np.searchsorted(times, targets).clip(max=len(times) - 1)
    before = (after - 1).clip(min=0)
    return np.where(targets - times[before] <= times[after] - targets, before, after)


def _select_intervals(times: Times, first_times: Times | list[int], last_times: Times | list[int]) -> Mask:
    """Return which of `times` are in one of the closed intervals."""
    return np.searchsorted(np.sort(first_times), times, "right") > np.searchsorted(np.sort(last_times), times)


def _get_bag_name(path: Path) -> str:
    return Path(path.stem).stem if path.suffix.lower() in (".zstd", ".zst", ".active") else path.stem


class _EpisodeFinder:
    """Narrows the first camera's frames to episodes. Counts each dropped frame under its first cause."""

    def __init__(
        self, recording: Recording, bag: BagIndex, options: LogOptions, optional_columns: _ColumnIndices
    ) -> None:
        self._recording, self._bag, self._options = recording, bag, options
        self._optional_columns = optional_columns
        self._signal_times: dict[str, Times] = {}
        self.cameras = [Camera.from_topic(bag.topics[name], bag.times[name], options) for name in recording.cameras]
        frames = [time_frames(recording, camera, bag, options) for camera in self.cameras]
        self._frames, self._times = frames[0], frames[0].times
        self.period = estimate_period(self._times)
        self._is_usable, self._is_incomplete = np.ones(len(self._times), bool), np.zeros(len(self._times), bool)
        rows = []
        for camera, item in zip(self.cameras, frames, strict=True):  # Each camera contributes its nearest frame.
            name, indices = camera.topic.name, _find_nearest(item.times, self._times)
            tolerance = min(0.75 * max(self.period, estimate_period(item.times)), options.maximum_gap_ms * _NS_PER_MS)
            self.drop_frames(
                np.abs(item.times[indices] - self._times) > tolerance, f"{name} has no frame at the same time"
            )
            self.drop_frames(item.is_damaged[indices], f"{name} lost a message, and has had no keyframe since")
            for is_ambiguous, evidence, alternatives in item.ambiguities:
                self._leave_out_frames(is_ambiguous[indices], f"{name} {evidence}", alternatives)
            rows.append(item.log_times[indices])
        self._location = np.stack([*rows, self._times])

    def drop_frames(self, is_dropped: Mask | bool, cause: str) -> None:
        self._recording.dropped_frames += Counter({cause: int((self._is_usable & is_dropped).sum())})
        self._is_usable &= np.logical_not(is_dropped)

    def _leave_out_frames(self, is_ambiguous: Mask, evidence: str, alternatives: tuple[str, ...]) -> None:
        if (frame_count := int(is_ambiguous.sum())) and not choose_assumption(self._options.assume, *alternatives):
            path, first_time = self._recording.path, self._frames.log_times[is_ambiguous.argmax()]
            message = f"{path}: {evidence}; the first such frame has the log time {first_time} ns"
            self._recording.ambiguous.append(Ambiguity(_get_bag_name(path), message, frame_count, alternatives))
            self.drop_frames(is_ambiguous, "they are ambiguous")

    def _time_signal(self, name: str) -> Delays:
        """Find the capture times of an action or state topic, and leave out the frames at which they are unclear."""
        log_times, frames, period = self._bag.times[name], self._frames, int(self.period)
        # A delay that the camera shares is the recorder's. A longer one is the time that a controller needed after the
        # observation whose stamp it copied, and the command took effect only then.
        latencies = frames.latencies[_find_nearest(frames.log_times, log_times)]
        timing = compute_timing(self._bag.topics[name], log_times, period, self._options.assume, latencies)
        times, is_unclear = timing.times, timing.has_unclear_clock
        next_times = np.append(log_times[1:], np.iinfo(np.int64).max)
        is_affected = _select_intervals(self._times, times[is_unclear] - period, next_times[is_unclear])
        self._leave_out_frames(is_affected, f"{name} {UNCLEAR_CLOCK}", CLOCK_ASSUMPTIONS)
        # Commands are often irregular by themselves, so a burst counts only if the recorder also delayed a frame.
        is_queued = _select_intervals(log_times, frames.late_log_times - period, frames.late_log_times + period)
        is_queued &= ~timing.is_stamped | timing.has_invalid_stamp
        is_queued |= timing.is_stamped & (next_times == log_times)  # They share one delay when they are read.
        waits = is_queued * measure_queue_times(log_times, timing.is_stamped, period) if is_queued.any() else 0 * times
        # A burst's messages can be from any time after the last message that did not wait.
        first_times = np.minimum(times - waits, np.append(0, log_times[:-1]))[waits > 0]
        is_affected = _select_intervals(self._times, first_times - period + 1, log_times[waits > 0] - 1)
        self._leave_out_frames(is_affected, f"{name} {BURSTS}", BURST_ASSUMPTIONS)
        if "evenly_spaced_bursts" in self._options.assume:
            times = np.where(waits > 0, log_times - waits, times)
        delays = Delays.from_times(log_times, times)
        self._signal_times[name] = np.sort(delays.convert_times(log_times))
        return delays

    def select_vector(self, kind: VectorKind, topics: Sequence[str]) -> tuple[Columns, list[Signal]]:
        """Find the columns of `topics`, and drop the frames at which one of them has no value in force."""
        path, field_paths = self._recording.path, split_names(getattr(self._options, f"{kind}_field"))
        signals: list[Signal] = []
        stored_labels, logged_labels, available_paths, unmatched_paths = {}, {}, [], set(field_paths)
        for name in topics:
            topic = self._bag.topics[name]
            survey = survey_topic(topic, kind, field_paths)
            if field_paths and not survey.columns:  # The paths are meant for another topic.
                survey = survey_topic(topic, kind, ())
            unmatched_paths -= survey.matched_field_paths
            available_paths += [".".join(field.name_parts) for field in survey.columns.values()]
            if not survey.start_times:
                raise LogError(f"{path}: the messages of {name} have no numbers other than NaN, expected the {kind}")
            if nan_labels := [label for label in survey.columns if label not in survey.start_times]:
                self._recording.notes.append(describe_nan_columns(name, nan_labels))
            clocks = frozenset(find_clock_labels(path, name, survey.samples, self._options, self._recording.notes))
            fields = [field for label, field in survey.columns.items() if label in survey.samples]
            stored_labels[name] = [field.label for field in fields if field.label not in clocks]
            logged_labels[name] = [field.label for field in sorted(fields, key=lambda field: field.build_order_key())]
            labels = tuple(label for label in logged_labels[name] if label not in clocks)
            delays = self._time_signal(name)
            start_times = tuple(
                delays.convert_times(np.array([survey.start_times[label] for label in labels])).tolist()
            )
            signal = Signal(topic, kind, tuple(sorted(survey.matched_field_paths)), labels, start_times, delays, clocks)
            self._drop_unset_frames(signal, sum(len(item.labels) for item in signals), survey.has_partial_messages)
            signals.append(signal)
        if topics and unmatched_paths:
            raise LogError(
                f"{path}: `{kind}_field` {min(unmatched_paths)!r} selects no number of {format_names(topics)}; "
                f"choose the first parts of one of: {format_names(available_paths)}"
            )
        selected_labels = {signal.topic.name: signal.labels for signal in signals}
        columns = name_columns(path, kind, self._options, selected_labels, logged_labels)
        if signals:
            names = dict(zip(signals[0].labels, columns.names, strict=False))
            columns = columns._replace(stored_order=tuple(names[label] for label in stored_labels[topics[0]]))
        return columns, signals

    def _find_expired_frames(self, message_times: Times) -> Mask:
        timeout_ms = self._options.command_timeout_ms
        if timeout := timeout_ms * _NS_PER_MS if timeout_ms else choose_timeout(message_times):
            return find_expired_frames(message_times, self._times, timeout)
        return np.zeros(len(self._times), bool)

    def _exceeds_maximum_gap(self, is_unset: Mask) -> bool:
        starts, stops = np.flatnonzero(np.diff(is_unset, prepend=False, append=False)).reshape(-1, 2).T
        return bool((self._times[stops - 1] - self._times[starts] > self._options.maximum_gap_ms * _NS_PER_MS).any())

    def _drop_unset_frames(self, signal: Signal, first_column_index: int, has_partial_messages: bool) -> None:
        """Drop the frames at which a column has no value in force. If it is optional, mark them as incomplete."""

        def exclude_frames(is_unset: Mask, is_optional: bool, cause: str) -> None:
            self._is_incomplete |= is_unset
            self.drop_frames(is_unset & (not is_optional), cause)

        name, silence = signal.topic.name, "has been silent for longer than `command_timeout_ms`"
        columns = [(signal.kind, first_column_index + index) for index in range(len(signal.labels))]
        has_any_value = self._times >= min(signal.start_times)
        self.drop_frames(~has_any_value, f"{name} has no value yet")
        for column, start_time in zip(columns, signal.start_times, strict=True):
            is_unset = has_any_value & (self._times < start_time)
            exclude_frames(is_unset, column in self._optional_columns, f"{name} has no value yet")
            if self._exceeds_maximum_gap(is_unset):
                self._recording.incomplete_columns.add(column)
        # An optional column's messages can make the topic a stream. Each other column then has its own timeout.
        is_optional = has_partial_messages and not self._optional_columns.isdisjoint(columns)
        exclude_frames(self._find_expired_frames(self._signal_times[name]), is_optional, f"{name} {silence}")
        if has_partial_messages:
            for column, (label, update_times) in zip(columns, signal.iterate_update_times(), strict=True):
                is_unset = self._find_expired_frames(update_times)
                exclude_frames(is_unset, column in self._optional_columns, f"{label} of {name} {silence}")
                if self._exceeds_maximum_gap(is_unset):
                    self._recording.incomplete_columns.add(column)

    def _check_log_order(self) -> None:
        """Leave out the frames around each fall of the log time in a file, where two stretches can be mixed."""
        bag, cameras, period = self._bag, self._recording.cameras, int(self.period)
        for name in sorted(bag.stored_times.keys() & {*cameras, *self._signal_times}):
            falls = list(find_falls(bag.topics[name], bag.stored_times[name], 0 if name in cameras else period / 2))
            first_times, last_times, is_step = np.array(falls, np.int64).reshape(-1, 3).T
            stop_times = last_times
            for times in (bag.times[signal] for signal in self._signal_times):
                # A value from the wrong stretch would stay in force until the topic's next message.
                starts, stops = np.searchsorted(times, [first_times, last_times + 1])
                next_times = np.append(times, np.iinfo(np.int64).max)[stops] - 1
                stop_times = np.maximum(stop_times, np.where(starts < stops, next_times, 0))
            stepped, unclear = (
                np.any(_select_intervals(self._location, first_times[mask] - period, stop_times[mask]), axis=0)
                for mask in (is_step == 1, is_step == 0)
            )
            if is_step.any():
                path, frame_count = self._recording.path, int(stepped.sum())
                cause = (
                    f"the log time steps back to {first_times[is_step == 1][0]} ns, which mixes {frame_count} frames"
                )
                self._recording.unreadable.append(EpisodeProblem(_get_bag_name(path), f"{path}: {name}: {cause}"))
                self.drop_frames(stepped, "the log time steps back")
            self._leave_out_frames(unclear, f"the log time of {name} falls", ("late_messages",))

    def list_locations(self) -> list[Times]:
        self._check_log_order()
        # The episode continues at a change of rate, because its parts alone may not fit the model's step.
        indices, evidence = np.flatnonzero(self._is_usable), f"{self._recording.cameras[0]} changes its frame rate"
        self._leave_out_frames(self._frames.is_rate_change & self._is_usable, evidence, ("no_loss_at_rate_change",))
        videos = {row: camera.video for row, camera in enumerate(self.cameras) if camera.video is not None}
        is_boundary = (np.diff(indices) > 1) | (
            np.diff(self._times[indices]) > self._options.maximum_gap_ms * _NS_PER_MS
        )
        # Optional columns only add episodes. The others keep their frames and their numbers, and so their sides.
        is_boundary |= np.diff(self._is_incomplete[indices]) | self._frames.follows_hidden_loss[indices[1:]]
        episodes, dropped_frames = [], Counter[str]()
        for part in np.split(indices, np.flatnonzero(is_boundary) + 1):
            times = self._location[:, part[self._is_usable[part]]]
            for row, video in videos.items():
                if times.size:
                    start_time = video.find_first_decodable_time(int(times[row, 0]), int(times[row, -1]))
                    start = int(np.searchsorted(times[row], start_time))
                    dropped_frames[f"{video.topic.name} has had no keyframe in the episode"] += start
                    times = times[:, start:]
            if times.shape[1] > 1:
                episodes.append(times)
            else:
                dropped_frames["no usable frame is adjacent within `maximum_gap_ms`"] += times.shape[1]
        self._recording.dropped_frames += dropped_frames
        return sorted(episodes, key=lambda times: bool(self._is_incomplete[np.searchsorted(self._times, times[-1, 0])]))


def _choose_action_topics(recording: Recording, options: LogOptions, channels: Sequence[Channel]) -> tuple[str, ...]:
    topics = [channel.topic for channel in channels]
    if options.action is None:
        commands = [channel.topic for channel in channels if is_command(channel)]
        candidates = commands or [channel.topic for channel in channels if is_joint_state(channel)]
        if not candidates:
            advice = f"; if one of {format_names(topics)} is the action, name it with `action`" if topics else ""
            raise LogError(f"{recording.path} has no action topic, expected commands or joint states{advice}")
        recording.has_measured_action, topics = not commands, candidates
    return choose_keys(recording.path, "action", options.action, topics)


def _index_episodes(
    recording: Recording, bag: BagIndex, options: LogOptions, allow_any_camera: bool, optional_columns: _ColumnIndices
) -> None:
    path, channels = recording.path, sorted(bag.channels.values())
    topics = [channel.topic for channel in channels if is_camera(channel)]
    color_topics = [
        name for name in topics if len(topics) == 1 or not has_depth_maps(bag.topics[name], bag.times[name])
    ]
    recording.available_cameras = color_topics or topics  # Reading a depth map names its encoding.
    candidates = topics if options.camera else recording.available_cameras
    recording.cameras = choose_cameras(path, options, candidates, allow_any_camera)
    channels = [channel for channel in channels if not is_camera(channel)]
    try:
        action_topics = _choose_action_topics(recording, options, channels)
    except ChoiceError:
        raise
    except LogError as error:  # The file is intact: a parked robot receives no command.
        recording.notes.append(str(error))
        recording.dropped_frames["the bag has no action message"] += len(bag.times[recording.cameras[0]])
        return
    state_topics = choose_state_keys(path, options, [channel.topic for channel in channels])
    finder = _EpisodeFinder(recording, bag, options, optional_columns)
    recording.actions, actions = finder.select_vector("action", action_topics)
    recording.states, states = finder.select_vector("state", state_topics)
    recording.reader, locations = _Reader(path, finder.cameras, actions, states), finder.list_locations()
    recording.uses_swap_red_blue = any(camera.has_unsettled_order for camera in finder.cameras)
    for index, times in enumerate(locations):
        name = _get_bag_name(path) + ("" if len(locations) == 1 else f":{index}")
        period = estimate_period(times[-1]) if times.shape[1] >= _MIN_RATE_FRAME_COUNT else finder.period
        recording.episodes.append(LogEpisode(name, str(path), times.shape[1], period / 1e9, times))
    if not locations:
        recording.notes.append(f"{path} has no episode, because {' or '.join(recording.dropped_frames)}")


def index_recording(
    paths: Sequence[Path], options: LogOptions, allow_any_camera: bool, optional_columns: _ColumnIndices = frozenset()
) -> Recording:
    """`paths` are the files of one bag, consecutive in time. A frame needs no value for `optional_columns`."""
    requested_topics = split_names(options.action) + split_names(options.state)

    def is_needed(channel: Channel) -> bool:
        is_requested = channel.topic.endswith(requested_topics)
        return is_requested or is_camera(channel) or is_command(channel) or is_joint_state(channel)

    bag = index_bag(paths, is_needed)
    recording = Recording(paths[0], get_format(paths[0])[0], notes=bag.notes)
    if bag.channels:
        with attribute_errors(paths[0]):
            _index_episodes(recording, bag, options, allow_any_camera, optional_columns)
    else:
        recording.notes.append(f"{paths[0]} has no message")
    return recording
