"""Training transitions from logs of any size, through a bounded buffer of stem features."""

import atexit
import math
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import structlog

from coframe.aggregation.validation import HORIZON
from coframe.concurrency.background import BackgroundGate
from coframe.datasets.clips import ClipFeatures, ClipReader, count_windows, join_windows, permute_lazily
from coframe.datasets.disk_cache import READER_VERSION, DiskCache
from coframe.datasets.episode_keys import NO_KEYS, compute_version_keys
from coframe.datasets.episode_table import EpisodeTable
from coframe.datasets.features import FeatureReader
from coframe.datasets.held_out import MIN_EPISODE_COUNT, HeldOutSplit
from coframe.datasets.logs import Logs
from coframe.datasets.matching import match_logs
from coframe.datasets.naming import is_camera_named
from coframe.datasets.options import split_names
from coframe.datasets.reader import LogError
from coframe.datasets.transition_buffer import TransitionBuffer
from coframe.model.data import Episodes, Transitions, create_generator
from coframe.model.stem import Stem
from coframe.model.variety import check_camera_variety
from coframe.protocol.errors import CoframeError

DEFAULT_CACHE_BYTES = 32 << 20
MINIMUM_TRANSITION_COUNT = 1536  # What a sample waits for, if `fill_cache` has not asked for more.
_MINIMUM_EVALUATION_WINDOW_COUNT = 1536
_MAX_READS_PER_TRANSITION = 8  # Bounds one call's work if most transitions are equal.

_logger = structlog.get_logger()


class ClipSample(NamedTuple):
    clips: list[ClipFeatures]  # Drawn without replacement.
    total_clip_count: int  # Without those that were drawn and are unreadable.
    total_window_count: int


def _describe_reading(logs: Logs) -> bytes:
    """Return a value that changes with whatever decides an episode's first camera and its actions as stored."""
    names = ("camera", "action", "action_field", "state", "maximum_gap_ms", "command_timeout_ms", "swap_red_blue")
    values = [getattr(logs.options, name) for name in names]
    return msgspec.json.encode([READER_VERSION, *values, logs.options.camera_rename, logs.options.assume])


class LogSource:
    """A `TransitionSource` that samples from a buffer of random clips.

    After each sample, a background thread loads as many new transitions as the sample had and evicts the oldest.
    A round therefore waits for no decoding, and successive rounds cover all of the logs. Use one source for all rounds.
    """

    def __init__(
        self,
        logs: Logs,
        stem: Stem,
        cache_bytes: int = DEFAULT_CACHE_BYTES,
        *,
        feature_cache: DiskCache | None = None,
        split: HeldOutSplit | None = None,
        thread_count: int = 1,
    ) -> None:
        """Raises MismatchError if the logs do not have the inputs of `stem`. Without `split`, nothing is held out."""
        self.logs, self._step, self.adjustments = match_logs(logs, stem, split.load_known_keys() if split else NO_KEYS)
        self._stem, self._feature_cache, self._thread_count = stem, feature_cache, thread_count
        episodes = self.logs.episodes if split is None else split.divide_joined_episodes(self.logs.episodes)
        self.logs = replace(self.logs, episodes=episodes)
        self._is_held_out, self._is_assigned = np.zeros(len(episodes), bool), np.ones(len(episodes), bool)
        self._split, self._version_keys = split, np.empty(0, np.uint64)
        self.has_changed_episodes = False  # Some episodes are skipped until the logs are indexed again.
        if split is not None:
            self._assign_sides(split)
        self._features = self._create_reader(1, is_held_out=False)
        self._buffer, self._buffer_lock = TransitionBuffer(cache_bytes), threading.Lock()
        self._lock = threading.Lock()  # Held by the callers that start or stop the background thread.
        self._thread: threading.Thread | None = None
        self._gate = BackgroundGate()

    def _assign_sides(self, split: HeldOutSplit) -> None:
        logs, episodes, reading_key = self.logs, self.logs.episodes, _describe_reading(self.logs)
        transition_counts, window_counts = (count_windows(episodes, self._step, steps) for steps in (1, HORIZON))
        is_eligible = (window_counts > 0) & (not logs.options.held_out)
        self._is_held_out, problems, self._version_keys, is_ambiguous = split.assign_episodes(
            episodes, transition_counts, is_eligible, reading_key
        )
        if logs.options.held_out:
            self._is_held_out |= split.add_copies(
                logs.find_named_episodes(logs.options.held_out)[0], self._version_keys, reading_key
            )
        self._is_assigned, exclusions = ~is_ambiguous, []
        self._is_assigned[list(problems)] = False
        if is_ambiguous.any():
            first = episodes[int(is_ambiguous.argmax())]
            exclusions.append(
                f"{is_ambiguous.sum():,} episodes are neither trained on nor held out, because they have the name "
                f"of an episode of one side and the actions of the other; one is {first.name} of {first.path}"
            )
        if problems:
            message = f"{len(problems):,} new episodes cannot be read: {next(iter(problems.values()))}"
            if len(problems) == len(episodes):
                raise LogError(f"{logs.path} has no readable episode; {message}")
            exclusions.append(f"{message}; they are left out until the next rescan")
        logs.findings.exclusions += exclusions
        self.adjustments += exclusions

    @property
    def transition_count(self) -> int:
        """The transitions of the training episodes at the pool's step, if none is dropped, unreadable or repeated."""
        return self._features.reader.window_count

    @property
    def frame_stride(self) -> int:
        """The frames of one model step: the option `frame_stride`, or their count at the logs' median frame rate."""
        [median_stride] = self._step.compute_strides(np.array([self.logs.frame_period_s or np.nan]))
        return self.logs.options.frame_stride or int(median_stride)

    @property
    def held_out_episode_count(self) -> int:
        return int(self._is_held_out.sum())

    def list_training_keys(self) -> list[str]:
        """Return the version keys of the training episodes, sorted, in hexadecimal. Empty without a split."""
        if self._split is None:
            return []
        return [f"{key:016x}" for key in np.sort(self._version_keys[self._is_assigned & ~self._is_held_out]).tolist()]

    @property
    def cached_bytes(self) -> int:
        return self._buffer.size

    @property
    def cached_count(self) -> int:
        """The distinct transitions in the buffer."""
        with self._buffer_lock:
            return len(self._buffer)

    @property
    def is_loading(self) -> bool:
        return (thread := self._thread) is not None and thread.is_alive()

    def fill_cache(self, transition_count: int, seed: bytes) -> int:
        """Load until the buffer has `transition_count` distinct transitions, if it can. Return how many it has.

        No later eviction leaves fewer than `transition_count`.
        """
        with self._lock:
            self._buffer.min_count = max(self._buffer.min_count, transition_count)
            if len(self._buffer) < transition_count:
                self._stop_refill()
                self._fill_buffer(transition_count, create_generator(seed))
            return self.cached_count

    def start_filling(self, transition_count: int, seed: bytes) -> None:
        """Do the work of `fill_cache` in the background, unless as many transitions were requested before."""
        with self._lock:
            if transition_count > self._buffer.min_count:
                self._buffer.min_count = transition_count
                self._stop_refill()
                self._start_refill(partial(self._fill_buffer, transition_count, create_generator(seed)))

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        if self.fill_cache(min(count, MINIMUM_TRANSITION_COUNT), seed) == 0:
            raise self._features.reader.create_empty_error()
        generator = create_generator(seed)
        with self._lock, self._buffer_lock:
            transitions = self._buffer.sample_transitions(count, generator)
            if len(self._buffer.clips) < self._features.reader.clip_count:
                indices = permute_lazily(self._features.reader.clip_count, generator)
                self._start_refill(partial(self._load_clips, indices, count, None))
        return transitions

    def find_static_cameras(self) -> list[bool]:
        """Return for each selected camera whether the option `static_camera` names it."""
        names = split_names(self.logs.options.static_camera)
        return [any(is_camera_named(camera, name) for name in names) for camera in self.logs.selected_cameras]

    def check_cameras(self, seed: bytes) -> None:
        """Raise `InsufficientVarietyError` if one of several cameras has too few distinct frames in the buffer."""
        with self._buffer_lock:
            thumbnails = self._buffer.get_thumbnails()
        if thumbnails is not None:
            indices = [index for index, is_static in enumerate(self.find_static_cameras()) if not is_static]
            names = [self.logs.selected_cameras[index] for index in indices]
            check_camera_variety(thumbnails[:, indices], names, create_generator(seed))

    def sample_buffered(self, max_count: int, seed: bytes) -> Transitions:
        """Return up to `max_count` distinct transitions, and leave the refills to `sample_transitions`."""
        if self.fill_cache(0, seed) < min(max_count, MINIMUM_TRANSITION_COUNT):
            self.wait_for_refill()  # Filling would interrupt the preparation of the next round's sample.
        if self.fill_cache(min(max_count, MINIMUM_TRANSITION_COUNT), seed) == 0:
            raise self._features.reader.create_empty_error()
        with self._buffer_lock:
            return self._buffer.sample_transitions(min(max_count, len(self._buffer)), create_generator(seed))

    def sample_episodes(self, count: int, transition_count: int, seed: bytes) -> Episodes:
        """Return up to `count` distinct windows of `transition_count` steps from the training episodes."""
        return self._sample_windows(self._create_reader(transition_count, is_held_out=False), count, seed)

    def sample_held_out(self, count: int, transition_count: int, seed: bytes) -> Episodes:
        """Like `sample_episodes`, from the held-out episodes. For equal logs, the result depends only on `seed`."""
        if not self.held_out_episode_count:
            raise LogError(
                f"{self.logs.path} has no held-out episode; a site holds out new episodes once it has at least "
                f"{MIN_EPISODE_COUNT} of {HORIZON} steps or more with different actions, and a tenth more than "
                "min_transition_count; to name them, set `held_out` under [logs]"
            )
        return self._sample_windows(self._create_reader(transition_count, is_held_out=True), count, seed)

    def sample_clips(self, max_window_count: int, seed: bytes) -> ClipSample:
        """Return random clips with windows of `HORIZON` steps: of the held-out episodes, or else of all."""
        features = self._create_reader(HORIZON, is_held_out=self.held_out_episode_count > 0)
        reader = features.reader
        clips = dict(reader.sample_windows(features.read_features, max_window_count, create_generator(seed)))
        if not clips:
            raise reader.create_empty_error()
        readable_count = reader.clip_count - len(reader.failures)
        return ClipSample([clips[index] for index in sorted(clips)], readable_count, reader.window_count)

    def suspend_refill(self) -> AbstractContextManager[None]:
        """Hold the background work at its next frame, so that it does not compete with training or an audit."""
        return self._gate.suspend_work()

    def wait_for_refill(self) -> None:
        if (thread := self._thread) is not None:
            thread.join()

    def close(self) -> None:
        """Stop the background thread."""
        with self._lock:
            self._stop_refill()

    def _create_reader(self, transition_count: int, is_held_out: bool) -> FeatureReader:
        logs = replace(self.logs, episodes=self.logs.episodes[self._is_assigned & (self._is_held_out == is_held_out)])
        reader = ClipReader(logs, self._stem.frame_size, self._step, transition_count, self._thread_count)
        return FeatureReader(reader, self._stem, self._feature_cache, partial(self._check_episode, is_held_out))

    def _check_episode(self, is_held_out: bool, episode: EpisodeTable) -> None:
        """A recorder can append to a file, but after a renumbering or an edit the index describes other episodes."""
        if self._split is None or compute_version_keys(episode)[0] in self._version_keys:
            return
        # The stored sides do not tell a named episode from a training one, so only a rescan can assign a changed file.
        if self.logs.options.held_out or not self._split.has_known_content(episode, is_held_out):
            self.has_changed_episodes = True
            raise LogError(f"{episode[0].path}: episode {episode[0].name} has changed since the logs were indexed")

    def _sample_windows(self, features: FeatureReader, count: int, seed: bytes) -> Episodes:
        generator, window_count = create_generator(seed), max(count, _MINIMUM_EVALUATION_WINDOW_COUNT)
        clips = dict(features.reader.sample_windows(features.read_features, window_count, generator))
        if not clips:
            raise features.reader.create_empty_error()
        windows = join_windows([clips[index] for index in sorted(clips)])
        return windows.select(generator.permutation(windows.episode_count)[:count])

    def _start_refill(self, load_clips: Callable[[Callable[[], None]], None]) -> None:
        def run_refill() -> None:
            try:
                load_clips(self._gate.wait_until_released)
            except CoframeError as error:
                _logger.warning("the next sample is not prepared", cause=str(error))

        if not self.is_loading:
            self._stop_refill()
            self._thread = threading.Thread(target=run_refill, daemon=True)
            self._thread.start()
            atexit.register(self.close)  # A decoder must not run while the interpreter shuts down.

    def _stop_refill(self) -> None:
        """Afterwards, only the caller changes the buffer."""
        self._gate.close()
        self.wait_for_refill()
        self._gate.reopen()
        self._thread = None
        atexit.unregister(self.close)

    def _fill_buffer(
        self, transition_count: int, generator: np.random.Generator, on_frame: Callable[[], None] | None = None
    ) -> None:
        """Take the clips on disk first, which are a random sample themselves, so that a restart decodes nothing."""
        cached_indices = generator.permutation(self._features.list_cached_clips()).tolist()
        excluded = set(cached_indices)
        others = (i for i in permute_lazily(self._features.reader.clip_count, generator) if i not in excluded)
        max_read_count = _MAX_READS_PER_TRANSITION * max(transition_count, MINIMUM_TRANSITION_COUNT)
        # The bound excludes the cached clips: duplicates among them would use it up again after each restart.
        self._load_clips(iter(cached_indices), math.inf, transition_count, on_frame)
        if len(self._buffer) < transition_count and not self._gate.is_closed:
            self._load_clips(others, max_read_count, transition_count, on_frame)

    def _load_clips(
        self,
        indices: Iterator[int],
        max_read_count: float,
        target_count: int | None,
        on_frame: Callable[[], None] | None,
    ) -> None:
        """Add clips until `max_read_count` transitions are read, or until the buffer has `target_count`."""
        reader, buffer = self._features.reader, self._buffer
        new_indices = (
            index for index in indices if index not in buffer.clips and index not in buffer.duplicate_indices
        )
        with closing(reader.map_clips(partial(self._features.read_features, on_frame=on_frame), new_indices)) as clips:
            for index, clip in clips:
                with self._buffer_lock:
                    buffer.add_clip(index, clip)
                max_read_count -= len(clip.windows)
                if self._gate.is_closed or max_read_count <= 0 or (target_count and len(buffer) >= target_count):
                    break
        if dropped_count := reader.dropped_window_count:
            _logger.info("skipped transitions", count=dropped_count, cause="the logs have no frame one step later")
            reader.dropped_window_count = 0
