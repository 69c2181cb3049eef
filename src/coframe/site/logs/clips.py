"""Clips: the units of random access. A clip holds all frames of up to 64 consecutive windows of one episode."""

import os
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import structlog
from numpy.typing import NDArray

from coframe.model.data import Episodes
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem
from coframe.protocol.encoding import derive_bytes
from coframe.site.logs.logs import Logs
from coframe.site.logs.reader import LogError, Values
from coframe.site.logs.steps import Step, average_step_actions, find_step_ends

WINDOWS_PER_CLIP = 64
_MAX_CONSECUTIVE_FAILURES = 256  # Bounds the work when the whole volume is unavailable.

_logger = structlog.get_logger()


class Clip(NamedTuple):
    clip_index: int
    first_transition_id: int
    frames: NDArray[np.uint8]  # [camera, frame, height, width, 3]
    states: Values  # [frame, state]
    actions: Values  # [frame, action]: the mean action of the step that starts at the frame
    windows: NDArray[np.intp]  # [window, transition_count + 1]: frame indices

    def compute_features(self, stem: Stem) -> tuple[Int16Array, Int16Array]:
        """Return the frame features and the action features of each frame."""
        return stem.compute_frame_features(list(self.frames), self.states), stem.compute_action_features(self.actions)


class ClipReader:
    """Numbers the clips of `logs` for windows of `transition_count` steps."""

    def __init__(self, logs: Logs, frame_size: tuple[int, int], step: Step, transition_count: int) -> None:
        self.logs, self.frame_size, self.step, self._transition_count = logs, frame_size, step, transition_count
        frame_counts, strides = logs.episodes.frame_counts, step.compute_strides(logs.episodes.frame_periods_s)
        window_counts = (frame_counts - strides * transition_count).clip(min=0)
        self._clip_offsets = np.concatenate([[0], np.cumsum(-(-window_counts // WINDOWS_PER_CLIP))])
        self.clip_count, self.window_count = int(self._clip_offsets[-1]), int(window_counts.sum())
        self.on_frame: Callable[[], object] | None = None
        self.failures: dict[int, str] = {}  # By clip index, from the latest attempt.
        self.dropped_window_count = 0  # Of the clips read so far: windows for which the recorder lost a frame.
        if self.clip_count == 0:
            stride = strides[frame_counts.argmax()]
            raise LogError(
                f"the longest episode of {logs.path} has {frame_counts.max()} frames, expected at least "
                f"{stride * transition_count + 1} for {transition_count} steps of {stride} frames"
            )

    def read_clip(self, index: int) -> Clip:
        episode_index = int(np.searchsorted(self._clip_offsets, index, side="right")) - 1
        episode = self.logs.episodes[episode_index]
        stride = int(self.step.compute_strides(np.array([episode.frame_period_s or np.nan]))[0])
        start, span = (
            (index - int(self._clip_offsets[episode_index])) * WINDOWS_PER_CLIP,
            stride * self._transition_count,
        )
        frames = range(start, min(start + WINDOWS_PER_CLIP + span, episode.frame_count))
        times, actions, states = self.logs.read_vectors(episode, frames)
        step_ends = find_step_ends(times, stride, episode.frame_period_s or 1.0)
        columns = [np.arange(len(frames) - span)]
        for _ in range(self._transition_count):
            columns.append(step_ends[columns[-1]])
        windows = np.stack(columns, axis=1)
        is_complete = (windows >= 0).all(axis=1)
        self.dropped_window_count += int((~is_complete).sum())
        if not is_complete.any():
            raise LogError(
                f"{episode.path}: no frames from {start} to {frames[-1]} of episode {episode.name} are one step apart; "
                f"their median interval is {np.median(np.diff(times)):.4g} s, expected {episode.frame_period_s} s"
            )
        images = self.logs.read_images(episode, frames, self.frame_size, self.on_frame)
        digest = derive_bytes("logged episode", os.fsencode(episode.path), os.fsencode(episode.name), length=8)
        first_transition_id = (int.from_bytes(digest, "little") >> 1) + start
        step_actions = average_step_actions(times, actions, step_ends)
        return Clip(index, first_transition_id, images, states, step_actions, windows[is_complete])

    def sample_clips(
        self, window_count: int, generator: np.random.Generator, is_skipped: Callable[[int], bool] = lambda _: False
    ) -> Iterator[Clip]:
        """Yield distinct random clips until they hold `window_count` windows. Log and skip each unreadable clip."""
        failure_count = 0
        for index in _permute_lazily(self.clip_count, generator):
            if window_count <= 0 or failure_count == _MAX_CONSECUTIVE_FAILURES:
                return
            if is_skipped(index):
                continue
            try:
                clip = self.read_clip(index)
            except LogError as error:
                if str(error) != self.failures.get(index):
                    _logger.warning("skipped unreadable frames", cause=str(error))
                self.failures[index] = str(error)
                failure_count += 1
                continue
            failure_count = 0
            self.failures.pop(index, None)
            window_count -= len(clip.windows)
            yield clip

    def create_empty_error(self) -> LogError:
        return LogError(f"no episode of {self.logs.path} can be read: {next(iter(self.failures.values()), '')}")

    def cut_windows(self, stem: Stem, clips: Sequence[Clip]) -> Episodes:
        """Return the features of every window of `clips`, in recording order."""
        if not clips:
            raise self.create_empty_error()
        frames, actions = [], []
        for clip in sorted(clips, key=lambda clip: clip.clip_index):
            frame_features, action_features = clip.compute_features(stem)
            frames.append(frame_features[clip.windows])
            actions.append(action_features[clip.windows[:, :-1]])
        return Episodes(np.concatenate(frames), np.concatenate(actions))


def _permute_lazily(count: int, generator: np.random.Generator) -> Iterator[int]:
    """Yield a uniform permutation of range(count) by Fisher-Yates, in time and memory proportional to the yield."""
    moved: dict[int, int] = {}
    for position in range(count):
        other = int(generator.integers(position, count))
        value, moved[other] = moved.get(other, other), moved.get(position, position)
        yield value
