"""A site's logs with its caches and its held-out episodes."""

import secrets
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import cast

import numpy as np
import structlog

from coframe.audit.commitment import get_trace_size
from coframe.audit.disclosure import DisclosureError
from coframe.datasets import LogError, Logs, LogSource
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.held_out import HeldOutSplit
from coframe.formats import get_round_format
from coframe.model.data import Episodes, Transitions
from coframe.model.layout import get_parameter_count
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.model.variety import check_variety
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.site.declaration import commit_manifest, load_settings
from coframe.site.disclosure_policy import check_transition_count, get_required_transition_count
from coframe.site.encoder_process import isolate_encoder
from coframe.site.evaluation_files import save_left_out
from coframe.site.input_layout import InputLayout
from coframe.site.manifest import Manifest, copy_inputs, read_manifest
from coframe.site.settings import SiteSettings, is_same_path
from coframe.site.site_inputs import (
    CACHE_DIRECTORY_NAME,
    HELD_OUT_FILE_NAME,
    MAX_INDEX_SHARE,
    create_index_cache,
    hash_match,
    keep_action_positions,
    migrate_selection,
    open_other_logs,
    open_site_logs,
    record_inputs,
)

_ROUND_SIZE_FACTOR = 2  # Leaves room for temporary copies of a round's files, and for the caches' journals.

logger = structlog.get_logger()


def _compute_round_size(config: PoolConfig) -> int:
    round_format = get_round_format(config.version)
    if not round_format.is_trainable:
        return 0
    trace_size = get_trace_size(config.model, config.recipe, config.audit)
    return 4 * get_parameter_count(config.model) + round_format.get_payload_size(config) + trace_size


class SiteLogs:
    """The site's logs as a ``TransitionSource``.

    The index is built on first use. It is rebuilt periodically, to include new recordings, and after any failure.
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
        self._logs: Logs | None = None
        self._stored_manifest = self._manifest = Manifest()  # As read before the index, and as the index used it.
        self._layout: InputLayout | None = None  # That of `_source`.
        self._indexed_at = time.monotonic()
        self._source: LogSource | None = None
        self._stem: Stem | None = None
        self._isolated_stem: Stem | None = None  # Outlives each source, so that all use one encoder process.
        self._config: PoolConfig | None = None
        self._index_cache = create_index_cache(directory, settings)
        self._feature_cache = DiskCache(directory / CACHE_DIRECTORY_NAME / "features.sqlite")
        self.reference: Episodes | None = None  # The pool's public episodes, which set the scale of the variety check.
        self.sampled_transition_count = 0  # The distinct transitions that the latest sample was drawn from.

    def _discard_index(self) -> None:
        self._logs = None
        self.close()

    @contextmanager
    def _discard_index_on_error(self) -> Iterator[None]:
        try:
            yield
        except LogError:
            self._discard_index()
            raise

    def load_index(self) -> Logs:
        if self._logs is not None:
            return self._logs
        self._indexed_at = time.monotonic()
        directory, settings = self._directory, self._settings
        self._stored_manifest = read_manifest(directory)
        if self._split is None:
            self._manifest = migrate_selection(directory, settings, self._stored_manifest, may_choose=False)
            logs = open_site_logs(directory, settings, self._manifest, self._index_cache)
        else:
            logs, self._manifest = open_other_logs(directory, settings, self._stored_manifest)
        self._logs = logs
        logger.info(
            "logs indexed",
            episodes=logs.episode_count,
            transitions=logs.transition_count,
            missing_episodes=logs.missing_episode_count,
        )
        return logs

    def rescan_if_due(self) -> None:
        if self._config is not None:  # Other files can have filled the disk, on which the next round cannot start.
            self._limit_caches(self._config)
        has_changed = self._source is not None and self._source.has_changed_episodes
        if has_changed or time.monotonic() - self._indexed_at >= 3600 * self._settings.rescan_interval_h:
            self._discard_index()  # Deleted recordings must leave the buffer, also if the rescan fails.
            self.load_index()
            if self._stem is not None and self._config is not None:
                self.prepare_sample(self._stem, self._round_config or self._config)

    def select_stem(self, stem: Stem, config: PoolConfig | None = None) -> LogSource:
        """Return the source for ``stem``. With ``config``, the caches get the disk space that its rounds leave."""
        if self._source is None or stem is not self._stem:
            self.close()
            if config is not None:  # Matching the logs writes files too.
                self._config = config
                self._limit_caches(config)
            self._isolated_stem = isolated_stem = isolate_encoder(stem, self._isolated_stem)
            if isolated_stem.encoder is not None:
                logger.info("encoder loaded", provider=isolated_stem.encoder.model.load())
            self._split_min_count = self._compute_required_count(self._round_config or self._config)
            split = self._split or HeldOutSplit(
                self._directory / HELD_OUT_FILE_NAME, self._split_min_count, self._settings.select_thread_count()
            )
            with self._discard_index_on_error():
                source = LogSource(
                    keep_action_positions(self.load_index(), stem, self._manifest),
                    isolated_stem,
                    feature_cache=self._feature_cache,
                    split=split,
                    thread_count=self._settings.select_thread_count(),
                )
            self._record_inputs(source, stem)
            self._source, self._stem = source, stem
            for problem in source.logs.unreadable:  # Matching can index the logs again, with the pool's cameras.
                logger.warning("a log file is unreadable", cause=problem)
            for note in source.logs.findings.summarize() + source.adjustments:
                logger.info("logs", note=note)
            logger.info(
                "logs matched",
                training_transitions=source.transition_count,
                held_out_episodes=source.held_out_episode_count,
            )
        if config is not None:
            self._config = config
            self._limit_caches(config)
        return self._source

    def _record_inputs(self, source: LogSource, stem: Stem) -> None:
        """Make the inputs durable before they are used. A command does so only for a site's first, declared logs."""
        directory, settings, stored = self._directory, self._settings, self._stored_manifest
        resolved = record_inputs(self._manifest, source, settings.logs, stem if self._is_daemon else None)
        self._layout = resolved.layout
        if self._is_daemon:
            save_left_out(directory, source.logs.findings.summarize_left_out())
        elif stored.layout is not None or not is_same_path(settings.data, load_settings(directory).data):
            return

        def replace_inputs(manifest: Manifest) -> Manifest:
            """``site apply`` can have committed other inputs since the index was built."""
            return copy_inputs(manifest, resolved) if copy_inputs(manifest, stored) == manifest else manifest

        if resolved != stored:
            commit_manifest(directory, replace_inputs)
            self._stored_manifest = self._manifest = resolved

    def _compute_required_count(self, config: PoolConfig | None) -> int:
        example_count = 0 if config is None else config.recipe.local_steps * BATCH_SIZE
        return get_required_transition_count(self._settings.disclosure, example_count)

    def _limit_caches(self, config: PoolConfig) -> None:
        """Leave room for the rounds of ``config``, both within ``max_disk_gb`` and on the file system."""
        max_size = int(self._settings.max_disk_gb * 1e9)
        reserved_size = _ROUND_SIZE_FACTOR * _compute_round_size(config)
        free_size = max(0, max_size - reserved_size)
        index_size = min(free_size, int(MAX_INDEX_SHARE * max_size))
        # The features are evicted first: they are far larger than the index.
        self._feature_cache.set_max_size(free_size - min(index_size, self._index_cache.get_size()), reserved_size)
        self._index_cache.set_max_size(index_size, reserved_size)

    def resolve_layout(self, stem: Stem) -> InputLayout:
        """Return the layout of the matched logs. While they are not matched, a stored layout saves reading them."""
        if self._source is None or stem is not self._stem:
            manifest = read_manifest(self._directory)
            if manifest.layout is not None and manifest.match_hash == hash_match(self._settings.logs, stem):
                return manifest.layout
        self.select_stem(stem)
        return cast(InputLayout, self._layout)

    def prepare_sample(self, stem: Stem, config: PoolConfig) -> None:
        """Start loading what the next round needs. Raises ``MismatchError`` or ``EncoderError``."""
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
        cached_count = self._source.fill_cache(get_required_transition_count(policy, count), seed)
        source = self._source
        with self._discard_index_on_error():
            if cached_count:  # Otherwise the sample's error names the cause.
                check_transition_count(cached_count, count, policy)
            transitions = source.sample_transitions(count, seed)
        self.sampled_transition_count = max(cached_count, len(np.unique(transitions.transition_ids)))
        check_transition_count(self.sampled_transition_count, count, policy)
        check_variety(transitions, self.reference, self._stem, all(source.find_static_cameras()))
        source.check_cameras(seed)
        return transitions

    def suspend_refill(self) -> AbstractContextManager[None]:
        return nullcontext() if self._source is None else self._source.suspend_refill()

    def close(self) -> None:
        if self._source is not None:
            self._source.close()
            self._source = None
