"""The contributor of a real site, which trains on the site's logs."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import structlog

from coframe.aggregation.assets import PoolAssets
from coframe.audit.memory_trace import MemoryTrace
from coframe.audit.prover import Prover
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.site.action_rotation import map_transitions
from coframe.site.advice import get_advice
from coframe.site.background import BackgroundGate
from coframe.site.contributor import AuditResponder, Contribution, Contributor, TrainingJob
from coframe.site.local_gates import predict_refusal
from coframe.site.payload_file import PAYLOAD_FILE_NAME
from coframe.site.settings import SiteSettings
from coframe.site.site_frame import align_to_site_frame
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import SiteModel
from coframe.site.trace_checksums import (
    STEP_RECORD_FILE_NAMES,
    restore_seeds,
    restore_trace,
    save_seed_copy,
    save_trace_checksums,
)

# A prover with a memory trace opens only these files, besides the seeds.
_MEMORY_PROVER_FILE_NAMES = ("trace.json", "start_weights.bin", "step_roots.bin", "delta.bin")

logger = structlog.get_logger()


@dataclass
class _PrioritizedResponder:
    """Answers an audit without competition from the background work, and only from intact files."""

    directory: Path
    thread_count: int
    memory_trace: MemoryTrace | None
    suspend_background: Callable[[], AbstractContextManager[None]]
    prover: Prover | None = None
    uses_step_records: bool = True

    def answer(self, exchange_index: int, seed: bytes) -> Bytes:
        with self.suspend_background():
            # The prover maps the files, so it would also read damage that occurred since the previous answer.
            has_step_records = restore_trace(self.directory, self.thread_count, self._is_file_needed)
            if self.prover is None or (self.uses_step_records and not has_step_records):
                self.uses_step_records = has_step_records
                self.prover = Prover(
                    self.directory,
                    self.thread_count,
                    self.memory_trace,
                    uses_step_records=has_step_records,
                    on_seed_recorded=partial(save_seed_copy, self.directory),
                )
            restore_seeds(self.directory)
            return self.prover.answer(exchange_index, seed)

    def _is_file_needed(self, name: str) -> bool:
        if self.memory_trace is not None:
            return name in _MEMORY_PROVER_FILE_NAMES
        return name != PAYLOAD_FILE_NAME and (self.uses_step_records or name not in STEP_RECORD_FILE_NAMES)


class LogContributor(Contributor):
    """Trains with the site's action rotation and in its fixed frame if it has them, and predicts the gates' verdict."""

    has_private_data = True

    def __init__(self, directory: Path, settings: SiteSettings, is_daemon: bool = False) -> None:
        """Only the daemon fits and stores an action rotation: a command may read other logs."""
        self.logs, self.gate = SiteLogs(directory, settings, is_daemon), BackgroundGate()
        self._directory, self._settings, self._is_daemon = directory, settings, is_daemon
        super().__init__(self.logs, thread_count=settings.thread_count)

    def close(self) -> None:
        self.gate.close()
        self.logs.close()

    def create_model(self, config: PoolConfig, assets: PoolAssets, revision: int, weights: Int32Array) -> SiteModel:
        source = self.logs.select_stem(assets.stem, config)
        layout = self.logs.resolve_layout(assets.stem)
        return SiteModel(self._directory, self._settings, source, layout, config, assets, revision, weights)

    def build_contribution(self, job: TrainingJob) -> Contribution:
        self.logs.select_stem(job.assets.stem, job.config)
        self.logs.reference = job.assets.validation
        if self._settings.fixed_frame:
            self.frame = align_to_site_frame(self._directory, job.config.model, job.assets, job.base_weights).rotation
        with self._suspend_background():
            contribution = super().build_contribution(job)
            warning = predict_refusal(job, contribution.payload)
        if warning is not None:
            advice = get_advice(warning.reason)
            logger.warning("a refusal is likely", round=job.record.round_number, cause=warning.message, advice=advice)
        return replace(contribution, warning=warning, transition_count=self.logs.sampled_transition_count)

    def sample_transitions(self, job: TrainingJob) -> Transitions:
        transitions = super().sample_transitions(job)
        model = self.create_model(job.config, job.assets, job.record.base_revision, job.base_weights)
        try:
            if self._is_daemon:
                model.initialize_rotation(transitions)
        except (CoframeError, OSError) as error:
            logger.warning("the action rotation was not fitted", cause=str(error))
        return map_transitions(transitions, model.load_action_map())

    def protect_files(self, directory: Path) -> None:
        with self._suspend_background():
            save_trace_checksums(directory, self.thread_count, int(self._settings.max_disk_gb * 1e9))

    def restore_files(self, directory: Path) -> None:
        restore_trace(directory, self.thread_count, lambda name: name == PAYLOAD_FILE_NAME)

    def create_prover(self, directory: Path) -> AuditResponder:
        memory_trace = self._memory_traces.get(directory)
        return _PrioritizedResponder(directory, self.thread_count, memory_trace, self._suspend_background)

    @contextmanager
    def _suspend_background(self) -> Iterator[None]:
        with self.logs.suspend_refill(), self.gate.suspend_work():
            yield
