"""A site's logs with its caches and its held-out episodes."""

import secrets
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path

import numpy as np
import structlog

from coframe.audit.commitment import get_trace_size
from coframe.audit.disclosure import DisclosureError
from coframe.client.network_settings import SETTINGS_FILE_NAME
from coframe.datasets import LogError, Logs, LogSource, open_logs
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.held_out import HeldOutSplit
from coframe.formats import get_round_format
from coframe.model.data import Episodes, Transitions
from coframe.model.layout import get_parameter_count
from coframe.model.stem import Stem
from coframe.model.step_table import BATCH_SIZE
from coframe.model.variety import check_variety
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import check_transition_count, get_required_transition_count
from coframe.site.encoder_process import isolate_encoder
from coframe.site.input_layout import (
    INPUT_LAYOUT_FILE_NAME,
    InputLayout,
    keep_action_positions,
    keep_column_order,
    load_input_layout,
    save_input_layout,
)
from coframe.site.settings import SiteSettings, load_settings
from coframe.site.state import read_state

CACHE_DIRECTORY_NAME = ".coframe-cache"
HELD_OUT_FILE_NAME = ".coframe-held-out.safetensors"
_MAX_INDEX_SHARE = 0.25  # Of max_disk_gb.
_ROUND_SIZE_FACTOR = 2  # Leaves room for temporary copies of a round's files, and for the caches' journals.

logger = structlog.get_logger()


def _compute_round_size(config: PoolConfig) -> int:
    round_format = get_round_format(config.version)
    if not round_format.is_trainable:
        return 0
    trace_size = get_trace_size(config.model, config.recipe, config.audit)
    return 4 * get_parameter_count(config.model) + round_format.get_payload_size(config) + trace_size


def _has_committed(directory: Path) -> bool:
    """Return whether the site has ever committed to a delta. An unreadable state may have recorded one."""
    with suppress(IntegrityError, OSError):
        return read_state(directory).last_committed_round > 0
    return True


def _create_index_cache(directory: Path, settings: SiteSettings) -> DiskCache:
    return DiskCache(
        directory / CACHE_DIRECTORY_NAME / "index.sqlite", int(_MAX_INDEX_SHARE * settings.max_disk_gb * 1e9)
    )


def open_site_logs(directory: Path, settings: SiteSettings, index_cache: DiskCache | None = None) -> Logs:
    if settings.data is None:
        raise ConfigError(f"no logs are configured: pass --data, or set `data` in {directory / SETTINGS_FILE_NAME}")
    cache = index_cache or _create_index_cache(directory, settings)
    # LogSource selects the pool's cameras.
    return open_logs(settings.data, settings.logs, allow_any_camera=True, index_cache=cache)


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
        """Only the daemon replaces the stored input layout: a command may read other logs, with another ``split``."""
        self._split = split
        self._split_min_count = 0  # The transitions that the training side of `_source` had to keep.
        self._round_config = round_config  # The pool's current one. A revision's can have fewer steps.
        self._directory = directory
        self._settings = settings
        self._is_daemon = is_daemon
        self._logs: Logs | None = None
        self._indexed_at = time.monotonic()
        self._source: LogSource | None = None
        self._stem: Stem | None = None
        self._isolated_stem: Stem | None = None  # Outlives each source, so that all use one encoder process.
        self._config: PoolConfig | None = None
        self._index_cache = _create_index_cache(directory, settings)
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
        self._logs = logs = open_site_logs(self._directory, self._settings, self._index_cache)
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
            logs = keep_action_positions(self._directory, self.load_index(), stem)
            self._split_min_count = self._compute_required_count(self._round_config or self._config)
            split = self._split or HeldOutSplit(
                self._directory / HELD_OUT_FILE_NAME, self._split_min_count, self._settings.thread_count
            )
            with self._discard_index_on_error():
                source = LogSource(
                    logs,
                    isolated_stem,
                    feature_cache=self._feature_cache,
                    split=split,
                    thread_count=self._settings.thread_count,
                    has_committed=(logs.has_camera_choice or logs.has_action_choice)
                    and _has_committed(self._directory),
                )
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

    def _compute_required_count(self, config: PoolConfig | None) -> int:
        example_count = 0 if config is None else config.recipe.local_steps * BATCH_SIZE
        return get_required_transition_count(self._settings.disclosure, example_count)

    def _limit_caches(self, config: PoolConfig) -> None:
        """Leave room for the rounds of ``config``, both within ``max_disk_gb`` and on the file system."""
        max_size = int(self._settings.max_disk_gb * 1e9)
        reserved_size = _ROUND_SIZE_FACTOR * _compute_round_size(config)
        free_size = max(0, max_size - reserved_size)
        index_size = min(free_size, int(_MAX_INDEX_SHARE * max_size))
        # The features are evicted first: they are far larger than the index.
        self._feature_cache.set_max_size(free_size - min(index_size, self._index_cache.get_size()), reserved_size)
        self._index_cache.set_max_size(index_size, reserved_size)

    def load_stored_layout(self, stem: Stem) -> InputLayout | None:
        data = self._settings.data
        return None if data is None else load_input_layout(self._directory, data, self._settings.logs, stem)

    def resolve_layout(self, stem: Stem) -> InputLayout:
        """Return the layout of the matched logs. While they are not matched, a stored layout saves reading them."""
        stored, settings = self.load_stored_layout(stem), self._settings
        if stored is not None and (self._source is None or stem is not self._stem):
            return stored
        layout = InputLayout.from_source(self.select_stem(stem))
        with suppress(IntegrityError):  # A damaged file stays, and stops only the exports.
            layout = keep_column_order(self._directory, settings.logs, layout)
            if self._is_daemon and layout != stored and settings.data is not None:
                save_input_layout(self._directory, settings.data, settings.logs, stem, layout)
        if not self._is_daemon:
            self._save_first_order(layout)
        return layout

    def _save_first_order(self, layout: InputLayout) -> None:
        """Fix the column order at a site's first export, which a command can write before the daemon has run."""
        directory, data = self._directory, self._settings.data
        if data is not None and not (directory / INPUT_LAYOUT_FILE_NAME).exists():
            configured = load_settings(directory).data
            if configured is not None and configured.resolve() == data.resolve():
                save_input_layout(directory, data, self._settings.logs, None, layout)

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
        check_variety(transitions, self.reference, self._stem)
        source.check_cameras(seed)
        return transitions

    def suspend_refill(self) -> AbstractContextManager[None]:
        return nullcontext() if self._source is None else self._source.suspend_refill()

    def close(self) -> None:
        if self._source is not None:
            self._source.close()
            self._source = None
