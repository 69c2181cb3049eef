"""Training transitions from logs of any size, through a bounded cache of stem features."""

import atexit
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import structlog
from numpy.typing import NDArray

from coframe.model.data import Episodes, Transitions, create_generator, sample_indices
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem
from coframe.site.logs.clips import WINDOWS_PER_CLIP, ClipReader
from coframe.site.logs.logs import Logs
from coframe.site.logs.matching import match_logs

DEFAULT_CACHE_BYTES = 32 << 20
# The only decoding that a round waits for, and only while the cache is smaller than this.
MINIMUM_TRANSITION_COUNT = 1536
_MINIMUM_EVALUATION_WINDOW_COUNT = 1536

_logger = structlog.get_logger()


class _CachedClip(NamedTuple):
    first_transition_id: int
    frame_features: Int16Array
    action_features: Int16Array
    transitions: NDArray[np.intp]  # [transition, 2]: frame indices


class LogSource:
    """A `TransitionSource` that samples from a cache of random clips.

    After each sample, a background thread decodes as many new transitions as the sample had and evicts the oldest.
    A round therefore waits for no decoding, and successive rounds cover all of the logs. Use one source for all rounds.
    """

    def __init__(self, logs: Logs, stem: Stem, cache_bytes: int = DEFAULT_CACHE_BYTES) -> None:
        """Raises MismatchError if the logs do not have the inputs of `stem`."""
        self.logs, step, self.adjustments = match_logs(logs, stem)
        self._stem, self._cache_limit = stem, cache_bytes
        self._reader = ClipReader(self.logs, stem.frame_size, step, 1)
        self._clips: dict[int, _CachedClip] = {}  # Oldest first.
        self.cached_bytes = 0
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None
        self._condition = threading.Condition()
        self._is_stopping, self._suspension_count = False, 0
        self._reader.on_frame = self._wait_while_suspended

    @property
    def transition_count(self) -> int:
        """The transitions that the logs hold at the pool's step, if no frame is dropped or unreadable."""
        return self._reader.window_count

    def fill_cache(self, transition_count: int, seed: bytes) -> int:
        """Decode until the cache holds `transition_count` transitions or all of the logs. Return how many it holds."""
        with self._lock:
            # A clip of one transition has two frames, and eviction undershoots the limit by less than one clip.
            frame_bytes = 2 * (self._stem.feature_width + self._stem.action_feature_width)
            self._cache_limit = max(self._cache_limit, 2 * (transition_count + 2 * WINDOWS_PER_CLIP) * frame_bytes)
            if self._count_cached_transitions() < transition_count:
                self._stop_refill()
                self._load_clips(transition_count - self._count_cached_transitions(), create_generator(seed))
            return self._count_cached_transitions()

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        generator = create_generator(seed)
        with self._lock:
            minimum_count = min(count, MINIMUM_TRANSITION_COUNT)
            if self._count_cached_transitions() < minimum_count:
                self._stop_refill()
                self._load_clips(minimum_count - self._count_cached_transitions(), generator)
            if not self._clips:
                raise self._reader.create_empty_error()
            transitions = self._gather_transitions(count, generator)
            if len(self._clips) < self._reader.clip_count and not (self._thread and self._thread.is_alive()):
                self._stop_refill()
                self._thread = threading.Thread(target=self._load_clips, args=(count, generator), daemon=True)
                self._thread.start()
                atexit.register(self.close)  # A decoder must not run while the interpreter shuts down.
        return transitions

    def sample_episodes(self, count: int, transition_count: int, seed: bytes) -> Episodes:
        """Return up to `count` distinct windows of `transition_count` steps. The result depends only on `seed`."""
        generator = create_generator(seed)
        reader = ClipReader(self.logs, self._stem.frame_size, self._reader.step, transition_count)
        clips = list(reader.sample_clips(max(count, _MINIMUM_EVALUATION_WINDOW_COUNT), generator))
        windows = reader.cut_windows(self._stem, clips)
        return windows.select(generator.permutation(windows.episode_count)[:count])

    @contextmanager
    def suspend_refill(self) -> Iterator[None]:
        """Hold the background thread at its next frame, so that it does not compete with training."""
        with self._condition:
            self._suspension_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._suspension_count -= 1
                self._condition.notify_all()

    def wait_for_refill(self) -> None:
        if (thread := self._thread) is not None:
            thread.join()

    def close(self) -> None:
        """Stop the background thread."""
        with self._lock:
            self._stop_refill()

    def _wait_while_suspended(self) -> None:
        if threading.current_thread() is self._thread:
            with self._condition:
                self._condition.wait_for(lambda: self._is_stopping or not self._suspension_count)

    def _list_cached_clips(self) -> list[_CachedClip]:
        return list(self._clips.copy().values())  # The copy is atomic, so the refill thread need not pause.

    def _count_cached_transitions(self) -> int:
        return sum(len(clip.transitions) for clip in self._list_cached_clips())

    def _stop_refill(self) -> None:
        """Afterwards, only the caller changes the cache."""
        with self._condition:
            self._is_stopping = True
            self._condition.notify_all()
        self.wait_for_refill()
        self._is_stopping, self._thread = False, None
        atexit.unregister(self.close)

    def _load_clips(self, transition_count: int, generator: np.random.Generator) -> None:
        stem = self._stem
        capacity = self._cache_limit // (2 * (stem.feature_width + stem.action_feature_width))
        transition_count = min(transition_count, max(capacity, WINDOWS_PER_CLIP))
        for clip in self._reader.sample_clips(transition_count, generator, self._clips.__contains__):
            features = clip.compute_features(stem)
            self._clips[clip.clip_index] = _CachedClip(clip.first_transition_id, *features, clip.windows)
            self.cached_bytes += sum(array.nbytes for array in features)
            while self.cached_bytes > self._cache_limit and len(self._clips) > 1:
                oldest = self._clips.pop(next(iter(self._clips)))
                self.cached_bytes -= oldest.frame_features.nbytes + oldest.action_features.nbytes
            if self._is_stopping:
                break
        if dropped_count := self._reader.dropped_window_count:
            _logger.info("skipped transitions", count=dropped_count, cause="the logs have no frame one step later")
            self._reader.dropped_window_count = 0

    def _gather_transitions(self, count: int, generator: np.random.Generator) -> Transitions:
        clips, stem = self._list_cached_clips(), self._stem
        offsets = np.cumsum([0] + [len(clip.transitions) for clip in clips])
        indices = sample_indices(int(offsets[-1]), count, generator)
        order = np.argsort(indices)
        current, following = (np.empty((count, stem.feature_width), np.int16) for _ in range(2))
        actions, transition_ids = np.empty((count, stem.action_feature_width), np.int16), np.empty(count, np.uint64)
        groups = np.split(order, np.searchsorted(indices[order], offsets[1:-1]))
        for clip, offset, rows in zip(clips, offsets, groups, strict=False):
            starts, ends = clip.transitions[indices[rows] - offset].T
            current[rows], following[rows] = clip.frame_features[starts], clip.frame_features[ends]
            actions[rows] = clip.action_features[starts]
            transition_ids[rows] = starts.astype(np.uint64) + np.uint64(clip.first_transition_id)
        return Transitions(current, following, actions, transition_ids)
