"""A site's logs with its caches and its held-out episodes."""

import math
import secrets
import shutil
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple, cast

import numpy as np
import structlog
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.concurrency.background import BackgroundGate
from coframe.datasets import LogError, Logs, LogSource
from coframe.datasets.catalog import Catalog
from coframe.datasets.clips import ClipKey
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.episode_units import UnitAmbiguityFile
from coframe.datasets.held_out import HeldOutSplit
from coframe.datasets.progress import use_checkpoint
from coframe.datasets.reader import StoreUnavailableError
from coframe.model.data import Episodes, Transitions
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.model.variety import check_variety
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.site.camera_adapter import CameraAdapter, apply_camera_adapter
from coframe.site.declaration import commit_manifest, load_settings
from coframe.site.disclosure_policy import check_transition_count, get_required_transition_count
from coframe.site.encoder_process import isolate_encoder
from coframe.site.evaluation_files import save_left_out
from coframe.site.input_layout import InputLayout
from coframe.site.input_transform import load_camera_adapter
from coframe.site.kept_rounds import KeptRounds
from coframe.site.log_usage import LogUsage, load_log_usage, save_log_usage
from coframe.site.manifest import Manifest, copy_inputs, read_manifest
from coframe.site.model_limits import compute_round_size
from coframe.site.options import MIN_CACHE_SHARE, ROUND_SIZE_FACTOR
from coframe.site.settings import SiteSettings, has_same_sources
from coframe.site.site_inputs import (
    CACHE_DIRECTORY_NAME,
    HELD_OUT_FILE_NAME,
    MAX_INDEX_SHARE,
    UNIT_AMBIGUITY_FILE_NAME,
    create_index_cache,
    delete_unmatched_batch,
    hash_match,
    index_batch,
    index_training_batch,
    keep_action_positions,
    migrate_selection,
    open_catalog,
    open_other_logs,
    record_inputs,
)
from coframe.site.state import read_history
from coframe.site.work_directory import get_work_directory

RESCAN_TIMEOUT_S = 10.0
_USAGE_INTERVAL_S = 10.0
_STOP_POLL_INTERVAL_S = 0.05

logger = structlog.get_logger()


def _read_last_run_time(directory: Path) -> float:
    """Return the Unix time in seconds at which the site's latest round ended, or infinity."""
    with suppress(CoframeError, OSError, IndexError):
        return read_history(directory).entries[-1].ended_at_ms / 1000
    return math.inf


class _Index(NamedTuple):
    catalog: Catalog
    logs: Logs  # The batch for evaluations.
    stored_manifest: Manifest  # As read before the index.
    manifest: Manifest  # As the index used it.


class _Rescan:
    """Runs a job on a thread, which `gate` pauses and stops."""

    def __init__(self, run_job: Callable[["_Rescan"], None]) -> None:
        self.gate, self.error = BackgroundGate(), cast(Exception | None, None)
        self.index: _Index | None = None
        self.source: LogSource | None = None  # None if the logs have not changed.
        self.thread = threading.Thread(target=self._run, args=(run_job,), daemon=True)
        self.thread.start()

    def _run(self, run_job: Callable[["_Rescan"], None]) -> None:
        try:
            with use_checkpoint(self.gate.wait_while_suspended):
                run_job(self)
        except Exception as error:  # The thread that takes the result raises it.
            self.error = error

    def stop(self) -> None:
        self.gate.close()
        while self.thread.is_alive():
            if self.source is not None:
                self.source.close()
            self.thread.join(_STOP_POLL_INTERVAL_S)


class SiteLogs:
    """The site's logs as a ``TransitionSource``.

    The index is built on first use, and again after any failure. A rescan prepares another source in the background,
    which replaces the present one between two rounds.
    """

    def __init__(
        self,
        directory: Path,
        settings: SiteSettings,
        is_daemon: bool = False,
        split: HeldOutSplit | None = None,
        round_config: PoolConfig | None = None,
    ) -> None:
        """Only the daemon replaces the inputs in the manifest: a command may read other logs, with a ``split``."""
        self._split = split
        self._split_min_count = 0  # The transitions that the training side of `_source` had to keep.
        self._round_config = round_config  # The pool's current one. A revision's can have fewer steps.
        self._directory = directory
        self._settings = settings
        self._is_daemon = is_daemon
        self._index: _Index | None = None
        self._layout: InputLayout | None = None  # That of `_source`.
        self._indexed_at = time.monotonic()
        self._rescan: _Rescan | None = None
        self._rescan_problem: str | None = None
        self._store_check: _Rescan | None = None  # Examines the buffer's recordings in stores while rescans fail.
        self._changed_clip_keys: list[ClipKey] = []  # What it has found. Only it appends.
        self._needs_listing = False  # The index was discarded, and a stored or partial listing can be the cause.
        self._source: LogSource | None = None
        self._stem: Stem | None = None
        self._isolated_stem: Stem | None = None  # Outlives each source, so that all use one encoder process.
        self.camera: CameraAdapter | None = None  # That of `_isolated_stem`.
        self._config: PoolConfig | None = None
        self._index_cache = create_index_cache(directory, settings)
        self._feature_cache = DiskCache(directory / CACHE_DIRECTORY_NAME / "features.sqlite")
        self._usage, self._usage_time = load_log_usage(directory) or LogUsage(), -math.inf
        self.reference: Episodes | None = None  # The pool's public episodes, which set the scale of the variety check.
        self.sampled_transition_count = 0  # The distinct transitions that the latest sample was drawn from.

    @cached_property
    def _record_directory(self) -> Path:
        """Where the sides and the unit ambiguity are stored. A command's other logs must not change the site's."""
        own_settings = self._settings if self._is_daemon else load_settings(self._directory)
        if not own_settings.sources or has_same_sources(self._settings, own_settings):
            return self._directory
        weakref.finalize(self, shutil.rmtree, directory := tempfile.mkdtemp(prefix="coframe-sides-"), True)
        with suppress(FileNotFoundError):
            shutil.copyfile(self._directory / HELD_OUT_FILE_NAME, Path(directory, HELD_OUT_FILE_NAME))
        return Path(directory)

    def replace_limits(self, settings: SiteSettings) -> bool:
        """Adopt ``settings`` and keep the buffer if only their limits differ. Return whether they were adopted."""
        limits = {"disclosure": settings.disclosure, "max_submissions_per_day": settings.max_submissions_per_day}
        # Equal patterns in another order can give other scales.
        if is_adopted := repr(replace(self._settings, **limits)) == repr(settings):
            self._settings = settings
        return is_adopted

    def _discard_index(self) -> None:
        self.close()
        self._index, self._needs_listing = None, True

    @contextmanager
    def _discard_index_on_error(self) -> Iterator[None]:
        try:
            yield
        except StoreUnavailableError:
            raise
        except LogError:
            self._discard_index()
            raise

    def _build_index(self, catalog: Catalog) -> _Index:
        directory, settings, stored = self._directory, self._settings, read_manifest(self._directory)
        if self._split is None:
            manifest = migrate_selection(directory, settings, stored, may_choose=False)
            logs = index_batch(catalog, settings, manifest, self._index_cache)
        else:
            logs, manifest = open_other_logs(directory, settings, stored)
        logger.info(
            "logs indexed" if logs.listing.is_complete else "a sample of the logs is indexed",
            episodes=logs.episode_count,
            transitions=logs.transition_count,
            missing_episodes=logs.missing_episode_count,
        )
        return _Index(catalog, logs, stored, manifest)

    def load_index(self) -> _Index:
        if self._index is None:
            self._indexed_at = time.monotonic()
            catalog = open_catalog(self._directory, self._settings, self._index_cache)
            if self._needs_listing and not catalog.is_current:
                catalog.list_again()
            self._index, self._needs_listing, self._rescan_problem = self._build_index(catalog), False, None
        return self._index

    def rescan_if_due(self) -> None:
        """Start a rescan, or take its result. Only small logs are waited for, and only briefly."""
        if self._config is not None:  # Other files can have filled the disk, on which the next round cannot start.
            self._limit_caches(self._config)
        self.reload_camera()
        self._finish_rescan()
        if self._is_daemon and self._source is not None:  # Later batches and clips can add lines.
            save_left_out(self._directory, self._source.summarize_left_out())
        is_due = time.monotonic() - self._indexed_at >= 3600 * self._settings.rescan_interval_h
        if (index := self._index) is None or (source := self._source) is None:
            if is_due:
                self._discard_index()
                self.load_index()
        elif self._rescan is None and (is_due or source.has_changed_episodes or not index.catalog.is_current):
            self._indexed_at = time.monotonic()
            self._rescan = _Rescan(partial(self._run_rescan, index, source))
            self._rescan.thread.join(RESCAN_TIMEOUT_S if index.logs.listing.is_complete else 0)
            self._finish_rescan()
        self._handle_store_outage()
        self._check_store_clips()
        self._save_usage()

    def _is_rescan_blocked(self) -> bool:
        sources = filter(None, (self._source, self._rescan.source)) if self._rescan else ()
        return bool(self._rescan_problem) or any(source.is_waiting_for_store for source in sources)

    def _handle_store_outage(self) -> None:
        """Deleted local recordings must leave the buffer, also while a store keeps a due rescan from ending."""
        if self._source and self._is_rescan_blocked():
            self._source.remove_changed_local_clips()

    def _check_store_clips(self) -> None:
        """Do the same for the stores that work. A request can block, so a thread sends them, and this one removes."""

        def find_changed_clips(source: LogSource, check: _Rescan) -> None:
            for key in source.iterate_changed_store_clips(check.gate):
                self._changed_clip_keys.append(key)

        if (source := self._source) is None:
            return
        if self._store_check is None and self._is_rescan_blocked():
            self._store_check = _Rescan(partial(find_changed_clips, source))
            self._store_check.thread.join(RESCAN_TIMEOUT_S if self._rescan is None else 0)
        if (check := self._store_check) is not None:
            if not check.thread.is_alive():
                self._store_check = None
            source.remove_clips(self._changed_clip_keys.pop() for _ in range(len(self._changed_clip_keys)))
            if check.error is not None:
                raise check.error

    def reload_camera(self) -> None:
        """Replace the source if the stored camera adapter has changed. No round may be sampling."""
        stem, config = self._stem, self._round_config or self._config
        if stem and config and self.camera != load_camera_adapter(self._directory, self._settings, stem):
            self.close()
            self.prepare_sample(stem, config)

    def _run_rescan(self, index: _Index, source: LogSource, rescan: _Rescan) -> None:
        def wait_for_refill() -> None:
            """A round may be waiting for it, and the listing would compete for the GIL."""
            while source.is_loading and not (source.is_waiting_for_store or rescan.gate.is_closed):
                time.sleep(_STOP_POLL_INTERVAL_S)

        wait_for_refill()
        # `source` must not draw from new pages before a batch for evaluations has checked them against `held_out`.
        (catalog := index.catalog.copy_for_rescan()).list_again()
        listing = index.logs.listing
        needs_batch = (
            listing.has_all_listed or not listing.is_listed or source.has_changed_episodes or source.refill_problem
        )
        if (
            needs_batch
            or catalog.derive_fingerprint() != index.catalog.derive_fingerprint()
            or (self._settings.logs.held_out and catalog.list_links() != index.catalog.list_links())
            or any(source.iterate_changed_clips())  # The listing lacks the files of data sets.
        ):
            wait_for_refill()
            rescan.index = self._build_index(catalog)
            rescan.source = self._create_source(rescan.index, cast(Stem, self._stem))
            rescan.gate.wait_while_suspended()
            rescan.source.load_samples_of(source, secrets.token_bytes(32))
        else:
            rescan.index = index._replace(catalog=catalog)

    def _finish_rescan(self) -> None:
        """Deleted recordings must leave the buffer, also if the rescan fails. A failure of the store shows none."""
        if (rescan := self._rescan) is None or rescan.thread.is_alive():
            return
        self._rescan, self._rescan_problem = None, None
        if isinstance(rescan.error, StoreUnavailableError):
            logger.warning("the rescan is repeated after the next round", cause=str(rescan.error))
            self._indexed_at, self._rescan_problem = -math.inf, f"the rescan waits for the store: {rescan.error}"
            self._handle_store_outage()
        elif rescan.error is not None:
            self._discard_index()
            raise rescan.error
        elif rescan.source is not None:
            previous_source = cast(LogSource, self._source)
            threading.Thread(target=previous_source.close, daemon=True).start()  # It can be waiting for a slow store.
            self._source, self._index = None, rescan.index
            self._adopt_source(rescan.source, cast(Stem, self._stem))
            rescan.source.resume_refill_of(previous_source, secrets.token_bytes(32))
        elif rescan.index is not None and self._index is not None:
            self._index = self._index._replace(catalog=rescan.index.catalog)

    def _create_source(self, index: _Index, stem: Stem) -> LogSource:
        def index_next_batch(is_first: bool) -> Logs:
            """A format that the first batch lacks gets its action keys from the first that has it."""
            manifest = (self._index or index).manifest
            logs = index_training_batch(
                index.catalog, settings, manifest, self._index_cache, secrets.token_bytes(32), is_first
            )
            if (
                self._is_daemon
                and not logs.ambiguities
                and logs.selection.action_keys.keys() - manifest.selection.action_keys.keys()
            ):
                self._add_action_keys(logs.selection.action_keys)
            return keep_action_positions(logs, stem, manifest)

        settings, thread_count = self._settings, self._settings.count_decoder_threads()
        min_count = self._compute_required_count(self._round_config or self._config)
        return LogSource(
            keep_action_positions(index.logs, stem, index.manifest),
            cast(Stem, self._isolated_stem),
            feature_cache=self._feature_cache,
            split=self._split
            or HeldOutSplit(
                self._record_directory / HELD_OUT_FILE_NAME,
                min_count,
                thread_count,
                _read_last_run_time(self._directory),
            ),
            thread_count=thread_count,
            weights=settings.sampling,
            index_batch=index_next_batch,
            on_batch_match=partial(delete_unmatched_batch, settings, self._index_cache),
            ambiguity_file=None
            if self._split
            else UnitAmbiguityFile(self._record_directory / UNIT_AMBIGUITY_FILE_NAME, index.catalog),
        )

    def _open_source(self, stem: Stem) -> LogSource:
        """A failure with a stored or partial listing is not final, because the complete, present one may match."""
        with self._discard_index_on_error():
            index = self.load_index()
        try:
            with self._discard_index_on_error():
                return self._create_source(index, stem)
        except LogError as error:
            if index.catalog.is_current or isinstance(error, StoreUnavailableError):
                raise
        return self._open_source(stem)

    def _add_action_keys(self, action_keys: dict[str, tuple[str, ...]]) -> None:
        def add_keys(manifest: Manifest) -> Manifest:
            if (
                index is None or manifest.selection != index.manifest.selection
            ):  # `site apply` has committed other inputs.
                return manifest
            selection = replace(manifest.selection, action_keys=action_keys | manifest.selection.action_keys)
            return replace(manifest, selection=selection)

        if (index := self._index) is not None:
            commit_manifest(self._directory, add_keys)
            self._index = index._replace(
                stored_manifest=add_keys(index.stored_manifest), manifest=add_keys(index.manifest)
            )

    def _adopt_source(self, source: LogSource, stem: Stem) -> None:
        self._record_inputs(source, stem)
        self._source, self._stem = source, stem
        self._split_min_count = self._compute_required_count(self._round_config or self._config)
        for problem in source.logs.unreadable:  # Matching can index the logs again, with the pool's cameras.
            logger.warning("a log file is unreadable", cause=problem)
        for note in source.logs.findings.summarize() + source.adjustments:
            logger.info("logs", note=note)
        logger.info(
            "logs matched",
            training_transitions=source.transition_count,
            held_out_episodes=source.held_out_episode_count,
        )

    def _save_usage(self) -> None:
        if self._is_daemon and (source := self._source) is not None:
            problem = source.refill_problem or self._rescan_problem
            usage = replace(
                self._usage,
                transition_count=source.transition_count,
                is_estimate=not source.logs.listing.is_complete,
                is_listed=source.logs.listing.is_listed,
                buffered_count=source.cached_count,
                required_count=self._compute_required_count(self._round_config or self._config),
                refill_problem=problem and problem.encode(errors="replace").decode(),
            )
            save_log_usage(self._directory, usage)
            self._usage_time = time.monotonic()

    def _has_source_for(self, stem: Stem) -> bool:
        """Each session with the pool decodes its own copy of the stem."""
        if self._source is None or self._stem is None:
            return False
        if stem is not self._stem:
            old, new = self._stem.to_tensors(), stem.to_tensors()
            if old.keys() != new.keys() or not all(np.array_equal(old[name], new[name]) for name in old):
                return False
            self._stem = stem
        return True

    def select_stem(self, stem: Stem, config: PoolConfig | None = None) -> LogSource:
        """Return the source for ``stem``. With ``config``, the caches get the disk space that its rounds leave."""
        if config is not None:  # Matching the logs writes files too.
            self._config = config
            self._limit_caches(config)
        if not self._has_source_for(stem):
            self.close()
            self.camera = load_camera_adapter(self._directory, self._settings, stem)
            adapted_stem = apply_camera_adapter(stem, self.camera)
            self._isolated_stem = isolated_stem = isolate_encoder(adapted_stem, self._isolated_stem)
            if isolated_stem.encoder is not None:
                logger.info("encoder loaded", provider=isolated_stem.encoder.model.load())
            self._adopt_source(self._open_source(stem), stem)
            if config is not None:  # The index has grown.
                self._limit_caches(config)
        return cast(LogSource, self._source)

    def _record_inputs(self, source: LogSource, stem: Stem) -> None:
        """Make the inputs durable before they are used. A command does so only for a site's first, declared logs."""
        directory, settings, index = self._directory, self._settings, self.load_index()
        stored = index.stored_manifest
        resolved = record_inputs(index.manifest, source, settings.logs, stem if self._is_daemon else None)
        self._layout, self._index = resolved.layout, index._replace(manifest=resolved)
        if self._is_daemon:
            save_left_out(directory, source.summarize_left_out())
        elif stored.layout is not None or not has_same_sources(settings, load_settings(directory)):
            return

        def replace_inputs(manifest: Manifest) -> Manifest:
            """``site apply`` can have committed other inputs since the index was built."""
            return copy_inputs(manifest, resolved) if copy_inputs(manifest, stored) == manifest else manifest

        if resolved != stored:
            commit_manifest(directory, replace_inputs)
            self._index = self._index._replace(stored_manifest=resolved)

    def _compute_required_count(self, config: PoolConfig | None) -> int:
        example_count = 0 if config is None else config.recipe.local_steps * BATCH_SIZE
        return get_required_transition_count(self._settings.disclosure, example_count)

    def _limit_caches(self, config: PoolConfig) -> None:
        """Leave room for the rounds of ``config``, both within ``max_disk_gb`` and on the file system."""
        max_size = int(self._settings.max_disk_gb * 1e9)
        round_size = compute_round_size(config)
        min_size = max(0, min(max_size - round_size, int(MIN_CACHE_SHARE * max_size)))
        kept_size = KeptRounds(get_work_directory(self._directory)).measure_size()
        free_size = max(min_size, max_size - ROUND_SIZE_FACTOR * round_size - kept_size)
        reserved_size = max(round_size, max_size - free_size - kept_size)
        index_size = min(free_size // 2, int(MAX_INDEX_SHARE * max_size))
        # The features are evicted first: they are far larger than the index.
        self._feature_cache.set_max_size(free_size - min(index_size, self._index_cache.get_size()), reserved_size)
        self._index_cache.set_max_size(index_size, reserved_size)

    def resolve_layout(self, stem: Stem) -> InputLayout:
        """Return the layout of the matched logs. While they are not matched, a stored layout saves reading them."""
        if not self._has_source_for(stem):
            manifest = read_manifest(self._directory)
            if manifest.layout is not None and manifest.match_hash == hash_match(self._settings.logs, stem):
                return manifest.layout
        self.select_stem(stem)
        return cast(InputLayout, self._layout)

    def prepare_sample(self, stem: Stem, config: PoolConfig) -> None:
        """Start loading what the next round needs. Raises ``MismatchError`` or ``EncoderError``."""
        self._finish_rescan()
        self._round_config, required_count = config, self._compute_required_count(config)
        if self._source is not None and max(required_count, self._source.transition_count) < self._split_min_count:
            self.close()  # Its held-out episodes can be provisional, and the logs may now suffice.
        transition_count = max(config.recipe.local_steps * BATCH_SIZE, required_count)
        self.select_stem(stem, config).start_filling(transition_count, secrets.token_bytes(32))

    def get_loading_progress(self, config: PoolConfig) -> tuple[int, int] | None:
        """Return the loaded and the required transitions while a round of ``config`` must wait for more, else None."""
        required_count = self._compute_required_count(config)
        if (source := self._source) is None or source.transition_count < required_count or not source.is_loading:
            return None
        if time.monotonic() >= self._usage_time + _USAGE_INTERVAL_S:
            self._save_usage()
        return (count, required_count) if (count := source.cached_count) < required_count else None

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        """Raises ``DisclosureError`` or ``InsufficientVarietyError`` if a delta would disclose frames or actions."""
        if self._source is None or self.reference is None:
            raise CoframeError("the stem and the reference must be set before sample_transitions")
        policy = self._settings.disclosure
        try:
            check_transition_count(self._source.transition_count, count, policy)  # Before any decoding.
        except DisclosureError as error:
            problems = self._source.logs.unreadable + self._source.logs.findings.missing
            self._discard_index()  # A file that is unreadable, absent or cut short may be complete by the next round.
            if problems:
                cause = f"unreadable or missing episodes or files: {len(problems):,}, such as: {problems[0]}"
                raise DisclosureError(f"{cause}; without them, {error}") from error
            raise
        source = self._source
        with self._discard_index_on_error():
            cached_count = source.fill_cache(get_required_transition_count(policy, count), seed)
            if cached_count:  # Otherwise the sample's error names the cause.
                check_transition_count(cached_count, count, policy)
            transitions = source.sample_transitions(count, seed)
        self.sampled_transition_count = max(cached_count, len(np.unique(transitions.transition_ids)))
        check_transition_count(self.sampled_transition_count, count, policy)
        check_variety(transitions, self.reference, self._stem, all(source.find_static_cameras()))
        source.check_cameras(seed)
        self._usage = self._usage.add_transitions(transitions.transition_ids)
        self._save_usage()
        return transitions

    @contextmanager
    def suspend_refill(self) -> Iterator[None]:
        rescan = self._rescan
        with ExitStack() as stack:
            for source in filter(None, (self._source, rescan.source if rescan else None)):
                stack.enter_context(source.suspend_refill())
            if rescan is not None:
                stack.enter_context(rescan.gate.suspend_work())
            yield

    def close(self) -> None:
        if self._store_check is not None:
            self._store_check.stop()
            self._store_check, self._changed_clip_keys = None, []
        if self._rescan is not None:
            self._rescan.stop()
            self._rescan, self._indexed_at = None, -math.inf
        if self._source is not None:
            self._source.close()
            self._source = None
