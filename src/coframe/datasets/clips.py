"""Clips: the units of random access. A clip holds all frames of up to 64 consecutive windows of one episode."""

import math
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import structlog
from numpy.typing import NDArray

from coframe.datasets.episode_table import EpisodeTable
from coframe.datasets.logs import Logs
from coframe.datasets.reader import LogError, StoreUnavailableError, Values, require_store
from coframe.datasets.steps import Step, average_step_actions, find_step_ends
from coframe.model.data import Episodes
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem
from coframe.model.variety import compute_thumbnails

WINDOWS_PER_CLIP = 64
_MAX_CONSECUTIVE_FAILURES = 256  # Bounds the work when the whole volume is unavailable.

_MAX_SKIP_FACTOR = 4
# Threads are used after this many consecutive clips took that long. Faster ones hold the GIL, and took 2.7 times as
# long on three threads.
_MIN_SLOW_CLIP_COUNT, _MIN_PARALLEL_DURATION_S = 3, 0.02

ClipKey = tuple[int, int]  # The episode's id, and the clip's first frame.

_logger = structlog.get_logger()


class Clip(NamedTuple):
    clip_index: int
    first_transition_id: int
    frames: NDArray[np.uint8]  # [camera, frame, height, width, 3]
    states: Values  # [frame, state]
    actions: Values  # [frame, action]: the mean action of the step that starts at the frame
    windows: NDArray[np.intp]  # [window, transition_count + 1]: frame indices

    def list_frame_ids(self) -> NDArray[np.uint64]:
        return np.arange(len(self.actions), dtype=np.uint64) + np.uint64(self.first_transition_id)

    def compute_features(self, stem: Stem) -> tuple[Int16Array, Int16Array]:
        """Return the frame features and the action features of each frame."""
        return stem.compute_frame_features(list(self.frames), self.states), stem.compute_action_features(self.actions)


class ClipOrigin(NamedTuple):
    """The files that a clip was read from."""

    path: Path  # Of the recording.
    files: tuple[Path, ...]
    files_version: bytes
    metadata_version: bytes | None


class ClipFeatures(NamedTuple):
    frame_ids: NDArray[np.uint64]  # A transition has the id of its first frame.
    frame_features: Int16Array  # [frame, feature]
    action_features: Int16Array  # [frame, action feature]
    actions: NDArray[np.float32]  # [frame, action], before the stem clips them
    windows: NDArray[np.intp]
    thumbnails: NDArray[np.int8] | None = None  # [frame, camera, cell], if there are several cameras
    origin: ClipOrigin | None = None

    @classmethod
    def from_clip(cls, clip: Clip, stem: Stem) -> "ClipFeatures":
        thumbnails = compute_thumbnails(clip.frames) if len(clip.frames) > 1 else None
        actions = clip.actions.astype(np.float32)
        return cls(clip.list_frame_ids(), *clip.compute_features(stem), actions, clip.windows, thumbnails)


def join_windows(clips: Sequence[ClipFeatures]) -> Episodes:
    return Episodes(
        np.concatenate([clip.frame_features[clip.windows] for clip in clips]),
        np.concatenate([clip.action_features[clip.windows[:, :-1]] for clip in clips]),
    )


def count_windows(episodes: EpisodeTable, step: Step, transition_count: int) -> NDArray[np.int64]:
    """Return each episode's number of windows of `transition_count` steps."""
    return (episodes.frame_counts - step.compute_strides(episodes.frame_periods_s) * transition_count).clip(min=0)


_Result = TypeVar("_Result", Clip, ClipFeatures)


class ClipReader:
    """Numbers the clips of `logs` for windows of `transition_count` steps."""

    def __init__(
        self, logs: Logs, frame_size: tuple[int, int], step: Step, transition_count: int, thread_count: int = 1
    ) -> None:
        self.logs, self.frame_size, self.step, self.transition_count = logs, frame_size, step, transition_count
        self._thread_count = thread_count
        window_counts = count_windows(logs.episodes, step, transition_count)
        self._clip_offsets = np.concatenate([[0], np.cumsum(-(-window_counts // WINDOWS_PER_CLIP))])
        self.clip_count, self.window_count = int(self._clip_offsets[-1]), int(window_counts.sum())
        self.failures: dict[int, str] = {}  # By clip index, from the latest attempt.
        self.dropped_window_count = 0  # Of the clips read so far: windows for which the recorder lost a frame.
        if not logs.episode_count:
            raise LogError(f"{logs.path} has no episode to train on: each is held out, unreadable or left out")
        if self.clip_count == 0:
            frame_counts = logs.episodes.frame_counts
            stride = step.compute_strides(logs.episodes.frame_periods_s)[frame_counts.argmax()]
            raise LogError(
                f"the longest episode of {logs.path} has {frame_counts.max()} frames, expected at least "
                f"{stride * transition_count + 1} for {transition_count} steps of {stride} frames"
            )

    def locate_clip(self, index: int) -> tuple[int, int]:
        """Return the index of the clip's episode, and the clip's first frame."""
        episode_index = int(np.searchsorted(self._clip_offsets, index, side="right")) - 1
        return episode_index, (index - int(self._clip_offsets[episode_index])) * WINDOWS_PER_CLIP

    def get_clip_key(self, index: int) -> ClipKey:
        episode_index, start = self.locate_clip(index)
        return int(self.logs.episodes.ids[episode_index]), start

    def order_clips(self, episode_weights: Values | None, generator: np.random.Generator) -> Iterator[int]:
        """Yield the clip indices in a random order, in which a clip precedes others in proportion to its weight."""
        if episode_weights is None:
            return permute_lazily(self.clip_count, generator)
        weights = episode_weights.repeat(np.diff(self._clip_offsets))
        order = np.argsort(generator.exponential(size=len(weights)) / weights)
        if not self.logs.listing.is_complete:  # Taking all clips of the batch would undo the weights.
            order = order[: max(len(order) // _MAX_SKIP_FACTOR, math.ceil(weights.sum() / weights.max()))]
        return map(int, order)

    def find_clips(self, episode_ids: NDArray[np.uint64], starts: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the indices of those clips, given by episode id and first frame, that the logs have."""
        ids = self.logs.episodes.ids
        order = np.argsort(ids)
        episode_indices = order[np.searchsorted(ids[order], episode_ids).clip(max=len(ids) - 1)]
        indices: NDArray[np.int64] = self._clip_offsets[episode_indices] + starts // WINDOWS_PER_CLIP
        is_present = (ids[episode_indices] == episode_ids) & (indices < self._clip_offsets[episode_indices + 1])
        return np.compress(is_present & (starts >= 0), indices)

    def read_clip(self, index: int, on_frame: Callable[[], object] | None = None) -> Clip:
        episode_index, start = self.locate_clip(index)
        episode = self.logs.episodes[episode_index]
        stride = int(self.step.compute_strides(np.array([episode.frame_period_s or np.nan]))[0])
        span = stride * self.transition_count
        frames = range(start, min(start + WINDOWS_PER_CLIP + span, episode.frame_count))
        times, actions, states = self.logs.read_vectors(episode, frames)
        step_ends = find_step_ends(times, stride, episode.frame_period_s or 1.0)
        columns = [np.arange(len(frames) - span)]
        for _ in range(self.transition_count):
            columns.append(step_ends[columns[-1]])
        windows = np.stack(columns, axis=1)
        is_complete = (windows >= 0).all(axis=1)
        self.dropped_window_count += int((~is_complete).sum())
        if not is_complete.any():
            raise LogError(
                f"{episode.path}: no frames from {start} to {frames[-1]} of episode {episode.name} are one step apart; "
                f"their median interval is {np.median(np.diff(times)):.4g} s, expected {episode.frame_period_s} s"
            )
        images = self.logs.read_images(episode, frames, self.frame_size, on_frame)
        first_transition_id = (int(self.logs.episodes.ids[episode_index]) >> 1) + start
        step_actions = average_step_actions(times, actions, step_ends)
        return Clip(index, first_transition_id, images, states, step_actions, windows[is_complete])

    def map_clips(
        self, read: Callable[[int], _Result], indices: Iterable[int]
    ) -> Generator[tuple[int, _Result], None, None]:
        """Yield each index with the result of `read`, which runs on several threads. Log and skip unreadable clips."""

        def read_from_store(index: int) -> _Result:
            with require_store():
                return read(index)

        remaining, failure_count, slow_count = iter(indices), 0, 0
        pending: deque[tuple[int, Future[_Result]]] = deque()
        executor = ThreadPoolExecutor(self._thread_count)
        try:
            while failure_count < _MAX_CONSECUTIVE_FAILURES:
                is_parallel, start_time = slow_count >= _MIN_SLOW_CLIP_COUNT, time.monotonic()
                new_indices = islice(remaining, (2 * self._thread_count - 1 if is_parallel else 1) - len(pending))
                pending.extend((index, executor.submit(read_from_store, index)) for index in new_indices)
                if not pending:
                    return
                index, future = pending.popleft()
                try:
                    result = future.result()
                except StoreUnavailableError:
                    raise
                except LogError as error:
                    if str(error) != self.failures.get(index):
                        _logger.warning("skipped unreadable frames", cause=str(error))
                    self.failures[index] = str(error)
                    failure_count += 1
                    continue
                if not is_parallel:
                    slow_count = slow_count + 1 if time.monotonic() - start_time > _MIN_PARALLEL_DURATION_S else 0
                failure_count = 0
                self.failures.pop(index, None)
                yield index, result
        finally:
            executor.shutdown(cancel_futures=True)

    def sample_windows(
        self, read: Callable[[int], _Result], window_count: int, generator: np.random.Generator
    ) -> Iterator[tuple[int, _Result]]:
        """Like `map_clips`, for distinct random clips until they hold `window_count` windows."""
        with closing(self.map_clips(read, permute_lazily(self.clip_count, generator))) as results:
            for index, result in results:
                yield index, result
                if (window_count := window_count - len(result.windows)) <= 0:
                    return

    def sample_clips(self, window_count: int, generator: np.random.Generator) -> Iterator[Clip]:
        return (clip for _, clip in self.sample_windows(self.read_clip, window_count, generator))

    def create_empty_error(self) -> LogError:
        return LogError(f"no episode of {self.logs.path} can be read: {next(iter(self.failures.values()), '')}")


def permute_lazily(count: int, generator: np.random.Generator) -> Iterator[int]:
    """Yield a uniform permutation of range(count) by Fisher-Yates, in time and memory proportional to the yield."""
    moved: dict[int, int] = {}
    for position in range(count):
        other = int(generator.integers(position, count))
        value, moved[other] = moved.get(other, other), moved.get(position, position)
        yield value
