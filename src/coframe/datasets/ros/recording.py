"""The episodes of a bag: runs of frames during which every action and state column has a value in force."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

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
from coframe.datasets.ros.camera import Camera
from coframe.datasets.ros.clock import find_repeated_intervals, is_stored_unordered
from coframe.datasets.ros.container import Channel, Times, estimate_capture_period, estimate_period
from coframe.datasets.ros.signals import Signal, choose_timeout, find_expired_frames, survey_topic
from coframe.datasets.ros.topics import is_camera, is_command, is_joint_state

_NS_PER_MS = 10**6
_ColumnIndices = frozenset[tuple[str, int]]  # See `Recording.incomplete_columns`.


@dataclass(frozen=True)
class _Reader(BagReader):
    """An episode's location is the log times [camera, frame]. The first camera's times are the episode's clock."""

    path: Path
    cameras: list[Camera]
    actions: list[Signal]
    states: list[Signal]

    def read_vectors(self, location: Times, frames: range) -> Vectors:
        boundaries = location[0, frames.start : frames.stop + 1]
        times = boundaries[: len(frames)]
        with attribute_errors(self.path):
            actions = np.hstack([signal.average_values(boundaries)[: len(frames)] for signal in self.actions])
            states = np.hstack([np.empty((len(times), 0)), *(signal.sample_values(times) for signal in self.states)])
        return Vectors((times - times[0]) / 1e9, actions, states)

    def describe_version(self, location: Times) -> object:
        topics = [camera.topic for camera in self.cameras] + [signal.topic for signal in self.actions + self.states]
        paths = sorted({path for topic in topics for path in topic.list_paths(location[0, 0], location[0, -1])})
        return describe_files(paths), location[:, [0, -1]].tolist()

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
    after = np.searchsorted(times, targets).clip(max=len(times) - 1)
    before = (after - 1).clip(min=0)
    return times[np.where(targets - times[before] <= times[after] - targets, before, after)]


class _EpisodeFinder:
    """Narrows the first camera's frames to episodes. Counts each dropped frame under its first cause."""

    def __init__(
        self, recording: Recording, bag: BagIndex, options: LogOptions, optional_columns: _ColumnIndices
    ) -> None:
        self._recording, self._bag, self._options = recording, bag, options
        self._optional_columns = optional_columns
        self._times = np.unique(bag.times[recording.cameras[0]])
        self._is_usable = np.ones(len(self._times), bool)
        self._is_incomplete = np.zeros(len(self._times), bool)
        repeated_count = len(bag.times[recording.cameras[0]]) - len(self._times)
        self._count_dropped(repeated_count, "an earlier frame has the same log time")

    def _count_dropped(self, frame_count: int, cause: str) -> None:
        if frame_count:
            self._recording.dropped_frames[cause] += frame_count

    def drop_frames(self, is_dropped: NDArray[np.bool_] | bool, cause: str) -> None:
        self._count_dropped(int((self._is_usable & is_dropped).sum()), cause)
        self._is_usable &= np.logical_not(is_dropped)

    def select_vector(self, kind: VectorKind, topics: Sequence[str]) -> tuple[Columns, list[Signal]]:
        """Find the columns of `topics`, and drop the frames at which one of them has no value in force."""
        path, field_paths = self._recording.path, split_names(getattr(self._options, f"{kind}_field"))
        signals: list[Signal] = []
        stored_labels, available_paths, unmatched_paths = {}, [], set(field_paths)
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
            fields = [field for field in survey.columns.values() if field.label in survey.start_times]
            stored_labels[name] = [field.label for field in fields]
            labels = tuple(field.label for field in sorted(fields, key=lambda field: field.build_order_key()))
            start_times = tuple(survey.start_times[label] for label in labels)
            signal = Signal(topic, kind, tuple(sorted(survey.matched_field_paths)), labels, start_times)
            self._drop_unset_frames(signal, sum(len(item.labels) for item in signals), survey.has_partial_messages)
            signals.append(signal)
        if topics and unmatched_paths:
            raise LogError(
                f"{path}: `{kind}_field` {min(unmatched_paths)!r} selects no number of {format_names(topics)}; "
                f"choose the first parts of one of: {format_names(available_paths)}"
            )
        columns = name_columns(path, kind, self._options, {signal.topic.name: signal.labels for signal in signals})
        if signals:
            names = dict(zip(signals[0].labels, columns.names, strict=False))
            columns = columns._replace(stored_order=tuple(names[label] for label in stored_labels[topics[0]]))
        return columns, signals

    def _find_expired_frames(self, message_times: Times) -> NDArray[np.bool_]:
        timeout_ms = self._options.command_timeout_ms
        if timeout := timeout_ms * _NS_PER_MS if timeout_ms else choose_timeout(message_times):
            return find_expired_frames(message_times, self._times, timeout)
        return np.zeros(len(self._times), bool)

    def _exceeds_maximum_gap(self, is_unset: NDArray[np.bool_]) -> bool:
        starts, stops = np.flatnonzero(np.diff(is_unset, prepend=False, append=False)).reshape(-1, 2).T
        return bool((self._times[stops - 1] - self._times[starts] > self._options.maximum_gap_ms * _NS_PER_MS).any())

    def _drop_unset_frames(self, signal: Signal, first_column_index: int, has_partial_messages: bool) -> None:
        """Drop the frames at which a column has no value in force. If it is optional, mark them as incomplete."""

        def exclude_frames(is_unset: NDArray[np.bool_], is_optional: bool, cause: str) -> None:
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
        exclude_frames(self._find_expired_frames(self._bag.times[name]), is_optional, f"{name} {silence}")
        if has_partial_messages:
            for column, (label, update_times) in zip(columns, signal.iterate_update_times(), strict=True):
                is_unset = self._find_expired_frames(update_times)
                exclude_frames(is_unset, column in self._optional_columns, f"{label} of {name} {silence}")
                if self._exceeds_maximum_gap(is_unset):
                    self._recording.incomplete_columns.add(column)

    def _remove_duplicates(self, camera: Camera) -> None:
        """Unlike a dropped frame, a duplicate does not end the episode."""
        if camera.video is not None and (duplicates := list(camera.video.scan.duplicate_times)):
            name = camera.topic.name
            self._bag.times[name] = self._bag.times[name][~np.isin(self._bag.times[name], duplicates)]
            if name == self._recording.cameras[0]:
                is_kept = ~np.isin(self._times, duplicates)
                self._count_dropped(int((self._is_usable & ~is_kept).sum()), f"{name} repeats an earlier message")
                self._times, self._is_usable = self._times[is_kept], self._is_usable[is_kept]

    def _pair_cameras(self) -> Times:
        """Return the times [camera, frame]. Each further camera contributes its nearest frame."""
        rows = [self._times]
        for name in self._recording.cameras[1:]:
            rows.append(_find_nearest(self._bag.times[name], self._times))
            period = max(estimate_period(self._times), estimate_period(self._bag.times[name]))
            tolerance = min(0.75 * period, self._options.maximum_gap_ms * _NS_PER_MS)
            self.drop_frames(np.abs(rows[-1] - self._times) > tolerance, f"{name} has no frame at the same time")
        return np.stack(rows)

    def list_episode_times(self, cameras: Sequence[Camera]) -> list[Times]:
        for camera in cameras:
            self._remove_duplicates(camera)
        camera_times = self._pair_cameras()
        videos = {row: camera.video for row, camera in enumerate(cameras) if camera.video is not None}
        for row, video in videos.items():
            is_damaged = np.zeros(len(self._times), bool)
            for interval in video.list_damaged_intervals(self._bag.times[video.topic.name]):
                is_damaged[slice(*np.searchsorted(camera_times[row], interval))] = True
            self.drop_frames(is_damaged, f"{video.topic.name} lost a message, and has had no keyframe since")
        indices = np.flatnonzero(self._is_usable)
        is_boundary = (np.diff(indices) > 1) | (
            np.diff(self._times[indices]) > self._options.maximum_gap_ms * _NS_PER_MS
        )
        # Optional columns only add episodes. The others keep their frames and their numbers, and so their sides.
        is_boundary |= np.diff(self._is_incomplete[indices])
        episodes = []
        for times in np.split(camera_times[:, indices], np.flatnonzero(is_boundary) + 1, axis=1):
            for row, video in videos.items():
                if times.size:
                    start_time = video.find_first_decodable_time(int(times[row, 0]), int(times[row, -1]))
                    start = int(np.searchsorted(times[row], start_time))
                    self._count_dropped(start, f"{video.topic.name} has had no keyframe in the episode")
                    times = times[:, start:]
            if times.shape[1] > 1:
                episodes.append(times)
            else:
                self._count_dropped(times.shape[1], "no usable frame is adjacent within `maximum_gap_ms`")
        return sorted(episodes, key=lambda times: bool(self._is_incomplete[np.searchsorted(self._times, times[0, 0])]))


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


def _find_clock_steps(bag: BagIndex, cameras: Sequence[str], signals: Sequence[str]) -> list[tuple[int, int]]:
    """Return the intervals of log time in which the messages of two stretches of the recording are mixed."""
    if cameras[0] in bag.stored_times and is_stored_unordered(bag.stored_times[cameras[0]]):
        return []
    intervals = []
    for name in bag.stored_times.keys() & {*cameras, *signals}:
        for first_time, last_time in find_repeated_intervals(bag.topics[name], bag.stored_times[name], name in cameras):
            stop_time = last_time
            for times in (bag.times[signal] for signal in signals):
                # A value from the wrong stretch would stay in force until the topic's next message.
                start, stop = np.searchsorted(times, [first_time, last_time + 1])
                if start < stop and choose_timeout(times) is None:
                    stop_time = max(stop_time, int(times[stop]) - 1 if stop < len(times) else np.iinfo(np.int64).max)
            intervals.append((first_time, stop_time))
    return sorted(intervals)


def _index_episodes(
    recording: Recording, bag: BagIndex, options: LogOptions, allow_any_camera: bool, optional_columns: _ColumnIndices
) -> None:
    path, channels = recording.path, sorted(bag.channels.values())
    recording.available_cameras = [channel.topic for channel in channels if is_camera(channel)]
    recording.cameras = choose_cameras(path, options, recording.available_cameras, allow_any_camera)
    channels = [channel for channel in channels if not is_camera(channel)]
    finder = _EpisodeFinder(recording, bag, options, optional_columns)
    try:
        action_topics = _choose_action_topics(recording, options, channels)
    except ChoiceError:
        raise
    except LogError as error:  # The file is intact: a parked robot receives no command.
        recording.notes.append(str(error))
        finder.drop_frames(True, "the bag has no action message")
        return
    state_topics = choose_state_keys(path, options, [channel.topic for channel in channels])
    recording.actions, actions = finder.select_vector("action", action_topics)
    recording.states, states = finder.select_vector("state", state_topics)
    cameras = [
        Camera.from_topic(bag.topics[name], bag.times[name], options.swap_red_blue) for name in recording.cameras
    ]
    recording.reader, runs = _Reader(path, cameras, actions, states), finder.list_episode_times(cameras)
    file_stem = Path(path.stem).stem if path.suffix.lower() in (".zstd", ".zst", ".active") else path.stem
    recording.uses_swap_red_blue = any(camera.has_unsettled_order for camera in cameras)
    steps = _find_clock_steps(bag, recording.cameras, [*action_topics, *state_topics])
    for index, times in enumerate(runs):
        name = file_stem if len(runs) == 1 else f"{file_stem}:{index}"
        if step_times := [first for first, last in steps if first <= times.max() and times.min() <= last]:
            cause = f"the log time steps back to {step_times[0]} ns, so two stretches of messages have the same times"
            recording.unreadable.append(EpisodeProblem(name, f"{path}: episode {name}: {cause}"))
            continue
        period_s = estimate_capture_period(times[0]) / 1e9
        recording.episodes.append(LogEpisode(name, str(path), times.shape[1], period_s, times))
    if steps and not runs:
        recording.unreadable.append(EpisodeProblem(file_stem, f"{path}: the log time steps back to {steps[0][0]} ns"))
    elif not runs:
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
