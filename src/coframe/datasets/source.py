"""Training transitions from logs of any size, through a bounded buffer of stem features."""

import atexit
import math
import threading
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import structlog

from coframe.aggregation.validation import HORIZON
from coframe.concurrency.background import BackgroundGate
from coframe.concurrency.retries import RetryPolicy
from coframe.datasets.action_signs import check_action_signs
from coframe.datasets.batch import BatchSettings, EpisodeBatch
from coframe.datasets.clips import ClipFeatures, ClipKey, join_windows
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.episode_units import UnitAmbiguityFile
from coframe.datasets.features import FeatureReader, create_origin_check
from coframe.datasets.held_out import MIN_EPISODE_COUNT, HeldOutSplit
from coframe.datasets.logs import Logs
from coframe.datasets.matching import MismatchError
from coframe.datasets.naming import is_camera_named
from coframe.datasets.options import SamplingWeights, split_names
from coframe.datasets.progress import use_checkpoint
from coframe.datasets.reader import LogError, StoreUnavailableError, Values, require_store
from coframe.datasets.store import StorePath
from coframe.datasets.transition_buffer import TransitionBuffer
from coframe.model.data import Episodes, Transitions, create_generator
from coframe.model.stem import Stem
from coframe.model.variety import check_camera_variety
from coframe.protocol.errors import CoframeError

DEFAULT_CACHE_BYTES = 32 << 20
MINIMUM_TRANSITION_COUNT = 1536  # What a sample waits for, if `fill_cache` has not asked for more.
_MINIMUM_EVALUATION_WINDOW_COUNT = 1536
_MAX_READS_PER_TRANSITION = 8  # Bounds one call's work if most transitions are equal.
_MAX_USELESS_BATCH_COUNT = 3
_STORE_RETRY_POLICY = RetryPolicy(0.5, 60.0)

_Clips = Generator[tuple[ClipKey, ClipFeatures], None, None]
_Callback = Callable[[], None] | None

_logger = structlog.get_logger()


class ClipSample(NamedTuple):
    clips: list[ClipFeatures]  # Drawn without replacement.
    total_clip_count: int  # Without those that were drawn and are unreadable.
    total_window_count: int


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
        weights: SamplingWeights | None = None,
        index_batch: Callable[[bool], Logs] | None = None,
        on_batch_match: Callable[[], None] = lambda: None,
        ambiguity_file: UnitAmbiguityFile | None = None,
    ) -> None:
        """Raises MismatchError if the logs do not have the inputs of `stem`. Without `split`, nothing is held out.

        If `logs` is a sample, it has the episodes for evaluations, and each refill calls `index_batch` for another.
        Its argument is whether this source has checked no such batch yet. `on_batch_match` follows each that matches.
        """
        weights = weights or SamplingWeights()
        self._settings = BatchSettings(stem, feature_cache, split, weights, thread_count, ambiguity_file)
        self.batch = EpisodeBatch(logs, self._settings)
        self.logs, self.adjustments = self.batch.logs, self.batch.adjustments
        self.transition_count = self.batch.estimate_transition_count()  # If none is dropped, unreadable or repeated.
        self._index_batch = None if logs.listing.is_complete else index_batch
        self._latest_batch, self._on_batch_match = self.batch, on_batch_match
        self.is_waiting_for_store = False
        self._unfinished_refill_count = 0  # The transitions of a refill that has started and not ended.
        self.refill_problem: str | None = None  # Why no new transitions, or only those of `batch`, are loaded.
        self._initial_ambiguity = self._load_ambiguity()
        self._later_ambiguity: str | None = None  # It applies to the buffer, so this source gives no more samples.
        self._has_failed_batch, self._needs_first_batch = False, True
        self._held_out_sample: tuple[tuple[int, int, bytes], Episodes] | None = None
        self._buffer, self._buffer_lock = TransitionBuffer(cache_bytes), threading.Lock()
        self._lock = threading.Lock()  # Held by the callers that start or stop the background thread.
        self._thread: threading.Thread | None = None
        self._gate, self._stop_event = BackgroundGate(), threading.Event()

    @property
    def has_changed_episodes(self) -> bool:
        """Whether some episodes are skipped until the logs are listed and indexed again."""
        return self.batch.has_changed_episodes or self._has_failed_batch or self._later_ambiguity is not None

    def summarize_left_out(self) -> list[str]:
        """Return the lines of the first batch, and of the latest one if the logs are sampled."""
        if self.logs.listing.is_complete:
            return self.batch.summarize_left_out()
        samples = dict.fromkeys((self.batch, self._latest_batch))
        return [f"in a sample: {line}" for batch in samples for line in batch.summarize_left_out()]

    @property
    def frame_stride(self) -> int:
        """The frames of one model step: the option `frame_stride`, or their count at the logs' median frame rate."""
        [median_stride] = self.batch.step.compute_strides(np.array([self.logs.frame_period_s or np.nan]))
        return self.logs.options.frame_stride or int(median_stride)

    @property
    def held_out_episode_count(self) -> int:
        return int(self.batch.is_held_out.sum())

    def list_training_keys(self) -> list[str]:
        """Return the version keys of the training episodes, sorted, in hexadecimal. Empty without a split."""
        return self.batch.list_training_keys()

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

        No later eviction leaves fewer than `transition_count`. Raises MismatchError once a later batch has made the
        unit ambiguous. A new source then has only the episodes that the site used while its logs were one batch.
        """
        with self._lock:
            self._buffer.min_count = max(self._buffer.min_count, transition_count)
            if len(self._buffer) < transition_count:
                self._stop_refill()
                self._fill_buffer(transition_count, create_generator(seed))
            if self._later_ambiguity is not None:
                raise MismatchError(f"{self.logs.listing}: {self._later_ambiguity}")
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
            raise self.batch.training.reader.create_empty_error()
        generator = create_generator(seed)
        with self._lock, self._buffer_lock:
            transitions = self._buffer.sample_transitions(count, generator)
            if self._index_batch or len(self._buffer.clips) < self.batch.training.reader.clip_count:
                self._unfinished_refill_count = count
                self._start_refill(partial(self._refill_buffer, count, generator))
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

    def check_action_signs(self, public: Episodes, action_map: Values | None = None) -> None:
        """Raise MismatchError if the buffer's frames fit negated or swapped actions. No file is read."""
        with self._buffer_lock:
            clips = list(self._buffer.clips.values())
        check_action_signs(self.logs, clips, self._settings.stem, public, action_map)

    def sample_buffered(self, max_count: int, seed: bytes) -> Transitions:
        """Return up to `max_count` distinct transitions, and leave the refills to `sample_transitions`."""
        if self.fill_cache(0, seed) < min(max_count, MINIMUM_TRANSITION_COUNT):
            self.wait_for_refill()  # Filling would interrupt the preparation of the next round's sample.
        if self.fill_cache(min(max_count, MINIMUM_TRANSITION_COUNT), seed) == 0:
            raise self.batch.training.reader.create_empty_error()
        with self._buffer_lock:
            return self._buffer.sample_transitions(min(max_count, len(self._buffer)), create_generator(seed))

    def sample_episodes(self, count: int, transition_count: int, seed: bytes) -> Episodes:
        """Return up to `count` distinct windows of `transition_count` steps from the training episodes."""
        return self._sample_windows(self.batch.create_reader(transition_count, is_held_out=False), count, seed)

    def sample_held_out(self, count: int, transition_count: int, seed: bytes) -> Episodes:
        """Like `sample_episodes`, from the held-out episodes. For equal logs, the result depends only on `seed`."""
        if not self.held_out_episode_count:
            raise LogError(
                f"{self.logs.path} has no held-out episode; a site holds out new episodes once it has at least "
                f"{MIN_EPISODE_COUNT} of {HORIZON} steps or more with different actions, and a tenth more than "
                "min_transition_count; to name them, set `held_out` under [logs]"
            )
        if (sample := self._held_out_sample) is None or sample[0] != (count, transition_count, seed):
            episodes = self._sample_windows(self.batch.create_reader(transition_count, is_held_out=True), count, seed)
            self._held_out_sample = sample = (count, transition_count, seed), episodes  # No round waits for it again.
        return sample[1]

    def load_samples_of(self, other: "LogSource", seed: bytes) -> None:
        """Load what `other` has in memory, so that this source can replace it without delaying a round."""
        self.start_filling(min(other._buffer.min_count, max(other.cached_count, 1)), seed)
        self.wait_for_refill()
        if other._held_out_sample is not None and self.held_out_episode_count:
            self.sample_held_out(*other._held_out_sample[0])

    def resume_refill_of(self, other: "LogSource", seed: bytes) -> None:
        """Repeat the unfinished refill of the source that this one replaces, so that no rescan costs a refill."""
        with self._lock:
            if self._index_batch and (count := other._unfinished_refill_count):
                self._unfinished_refill_count = count
                self._start_refill(partial(self._refill_buffer, count, create_generator(seed)))

    def iterate_changed_clips(self, is_selected: Callable[[Path], bool] = lambda _: True) -> Iterator[ClipKey]:
        """Yield the buffered clips whose files were changed or deleted, of the recordings that `is_selected`."""
        with self._buffer_lock:
            origins = [(key, clip.origin) for key, clip in self._buffer.clips.items() if clip.origin]
        is_unchanged = create_origin_check()
        for key, origin in origins:
            if is_selected(origin.path) and not is_unchanged(origin):
                yield key

    def iterate_changed_store_clips(self, gate: BackgroundGate) -> Iterator[ClipKey]:
        """Like `iterate_changed_clips` for each source in a store, up to its first failed request. It can block."""

        def is_in_source(source: Path, path: Path) -> bool:
            return not gate.is_closed and path.is_relative_to(source)

        for source in self.logs.listing.sources:
            if isinstance(source, StorePath):
                with suppress(StoreUnavailableError):
                    yield from self.iterate_changed_clips(partial(is_in_source, source))

    def remove_changed_local_clips(self) -> None:
        self.remove_clips(self.iterate_changed_clips(lambda path: not isinstance(path, StorePath)))

    def remove_clips(self, keys: Iterable[ClipKey]) -> None:
        for key in keys:
            with self._buffer_lock:
                self._buffer.remove_clip(key)

    def sample_clips(self, max_window_count: int, seed: bytes) -> ClipSample:
        """Return random clips with windows of `HORIZON` steps: of the held-out episodes, or else of all."""
        features = self.batch.create_reader(HORIZON, is_held_out=self.held_out_episode_count > 0)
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

    def _sample_windows(self, features: FeatureReader, count: int, seed: bytes) -> Episodes:
        generator, window_count = create_generator(seed), max(count, _MINIMUM_EVALUATION_WINDOW_COUNT)
        clips = dict(features.reader.sample_windows(features.read_features, window_count, generator))
        if not clips:
            raise features.reader.create_empty_error()
        windows = join_windows([clips[index] for index in sorted(clips)])
        return windows.select(generator.permutation(windows.episode_count)[:count])

    def _start_refill(self, load_clips: Callable[[_Callback], None]) -> None:
        def run_refill() -> None:
            failure_count = 0
            while not self._gate.is_closed:
                try:
                    with use_checkpoint(self._gate.wait_while_suspended):
                        return load_clips(self._gate.wait_until_released)
                except StoreUnavailableError as error:
                    delay_s = _STORE_RETRY_POLICY.compute_delay(failure_count := failure_count + 1)
                    self.refill_problem, self.is_waiting_for_store = f"the refill waits for the store: {error}", True
                    _logger.warning("the refill waits for the store", cause=str(error), delay_s=delay_s)
                    self._stop_event.wait(delay_s)
                except (CoframeError, OSError) as error:
                    if not self._gate.is_closed:
                        self.refill_problem = f"the next sample is not prepared: {error}"
                        _logger.warning("the next sample is not prepared", cause=str(error))
                    return None
            return None

        if not self.is_loading:
            self._stop_refill()
            self._thread = threading.Thread(target=run_refill, daemon=True)
            self._thread.start()
            atexit.register(self.close)  # A decoder must not run while the interpreter shuts down.

    def _stop_refill(self) -> None:
        """Afterwards, only the caller changes the buffer."""
        self._gate.close()
        self._stop_event.set()
        self.wait_for_refill()
        self._gate.reopen()
        self._stop_event.clear()
        self._thread, self.is_waiting_for_store = None, False
        atexit.unregister(self.close)

    def _fill_buffer(self, transition_count: int, generator: np.random.Generator, on_frame: _Callback = None) -> None:
        """Take the clips on disk first, which are a random sample themselves, so that a restart decodes nothing."""
        features = self.batch.training
        if self.logs.listing.is_complete:
            cached_indices = generator.permutation(features.list_cached_clips()).tolist()
            cached_clips = self._read_clips(self.batch, cached_indices, on_frame)
        else:
            earlier_clips = () if self._initial_ambiguity else features.iterate_earlier_clips()
            cached_clips = (item for item in earlier_clips if item[0] not in self._buffer.clips)
        # The bound excludes the cached clips: duplicates among them would use it up again after each restart.
        self._add_clips(cached_clips, math.inf, transition_count)
        if len(self._buffer) < transition_count and not self._gate.is_closed:
            max_read_count = _MAX_READS_PER_TRANSITION * max(transition_count, MINIMUM_TRANSITION_COUNT)
            self._add_clips(self._draw_clips(self.batch, generator, on_frame), max_read_count, transition_count)

    def _refill_buffer(self, transition_count: int, generator: np.random.Generator, on_frame: _Callback) -> None:
        self._add_clips(self._draw_clips(self._open_batch() or self.batch, generator, on_frame), transition_count, None)
        if not self._gate.is_closed:
            self._unfinished_refill_count = 0

    def _load_ambiguity(self) -> str | None:
        with require_store():
            return file.load_message(self.logs) if (file := self._settings.ambiguity_file) else None

    def _open_batch(self) -> EpisodeBatch | None:
        """Return None if the source has only its first batch. After a mismatch, no other is trusted."""
        if self._index_batch is None:
            return None
        is_first = self._needs_first_batch
        try:
            logs = self._index_batch(is_first)
            try:
                self._latest_batch = EpisodeBatch(logs, self._settings, self.batch)
            finally:
                if self._initial_ambiguity is None:
                    self._later_ambiguity = self._later_ambiguity or self._load_ambiguity()
        except StoreUnavailableError:
            raise
        except MismatchError as error:
            self._index_batch, self.refill_problem = None, f"no further episodes are used: {error}"
            _logger.warning("no further episodes are used", cause=str(error))
            return None
        except LogError as error:
            _logger.warning("skipped a batch of episodes", cause=str(error))
            self._needs_first_batch, self._has_failed_batch = False, self._has_failed_batch or not is_first
            return self._open_batch() if is_first else None
        self._needs_first_batch = False
        self._on_batch_match()
        return self._latest_batch

    def _draw_clips(self, batch: EpisodeBatch | None, generator: np.random.Generator, on_frame: _Callback) -> _Clips:
        """Yield random clips of `batch`, and then of further batches while those have new ones."""
        useless_count = 0
        while batch is not None:
            useless_count += 1
            indices = batch.training.reader.order_clips(batch.training_weights, generator)
            with closing(self._read_clips(batch, indices, on_frame)) as clips:
                for item in clips:
                    useless_count = 0
                    yield item
            batch = self._open_batch() if useless_count < _MAX_USELESS_BATCH_COUNT else None

    def _read_clips(self, batch: EpisodeBatch, indices: Iterable[int], on_frame: _Callback) -> _Clips:
        """Skip the clips that would add nothing to the buffer."""

        def iterate_new_indices() -> Iterator[int]:
            for index in indices:
                if (key := reader.get_clip_key(index)) not in buffer.clips and key not in buffer.duplicate_keys:
                    yield index

        reader, buffer = batch.training.reader, self._buffer
        try:
            read_features = partial(batch.training.read_features, on_frame=on_frame)
            with closing(reader.map_clips(read_features, iterate_new_indices())) as clips:
                yield from ((reader.get_clip_key(index), clip) for index, clip in clips)
        finally:
            if dropped_count := reader.dropped_window_count:
                _logger.info("skipped transitions", count=dropped_count, cause="the logs have no frame one step later")
                reader.dropped_window_count = 0

    def _add_clips(self, clips: _Clips, max_read_count: float, target_count: int | None) -> None:
        """Add clips until `max_read_count` transitions are read, or until the buffer has `target_count`."""
        with closing(clips):
            for key, clip in clips:
                with self._buffer_lock:
                    self._buffer.add_clip(key, clip)
                self.is_waiting_for_store = False
                if self._index_batch is not None or self.logs.listing.is_complete:
                    self.refill_problem = None
                max_read_count -= len(clip.windows)
                if self._gate.is_closed or max_read_count <= 0 or (target_count and len(self._buffer) >= target_count):
                    break
