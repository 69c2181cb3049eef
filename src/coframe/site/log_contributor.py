"""The contributor of a real site, which trains on the site's logs."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import structlog
from msgspec import UNSET, UnsetType

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset
from coframe.audit.memory_trace import MemoryTrace
from coframe.audit.prover import Prover
from coframe.audit.trace_directory import TraceDirectory
from coframe.audit.transcript import AuditError
from coframe.concurrency.background import BackgroundGate
from coframe.formats import get_round_format
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.layout import get_parameter_count, split_layers
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.gate_config import Vote
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment
from coframe.site.advice import get_advice
from coframe.site.contributor import AuditResponder, Contribution, Contributor, TrainingJob
from coframe.site.input_transform import OFFSET_SAMPLE_COUNT, InputTransform, is_centered, load_camera_record
from coframe.site.local_gates import predict_refusal
from coframe.site.options import MIN_CACHE_SHARE
from coframe.site.payload_file import PAYLOAD_FILE_NAME
from coframe.site.scene_differences import remove_scene_differences
from coframe.site.settings import SiteSettings
from coframe.site.site_frame import align_to_site_frame
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import SiteModel
from coframe.site.trace_checksums import (
    STEP_RECORD_FILE_NAMES,
    FileVersion,
    find_changed_file,
    read_file_versions,
    restore_trace,
    save_trace_checksums,
)

MAX_ANSWER_ATTEMPT_COUNT = 3
# A prover with a memory trace opens only these files.
_MEMORY_PROVER_FILE_NAMES = ("trace.json", "start_weights.bin", "step_roots.bin", "delta.bin")

logger = structlog.get_logger()


@dataclass
class _PrioritizedResponder:
    """Answers an audit without competition from the background work, and only from intact files."""

    directory: Path
    thread_count: int
    memory_trace: MemoryTrace | None
    suspend_background: Callable[[], AbstractContextManager[None]]
    commitment: Commitment | None = None  # None omits the verification of the transcript.
    prover: Prover | None = None
    uses_step_records: bool = True
    file_versions: dict[str, FileVersion] = field(default_factory=dict)  # Before the latest answer.
    seeds: list[bytes] = field(default_factory=list)  # By exchange index.
    sent_answers: list[Bytes] = field(default_factory=list)

    def answer(self, exchange_index: int, seed: bytes) -> Bytes:
        """Discard an answer if a file changed meanwhile or the transcript fails the audit, and compute it again."""
        with self.suspend_background():
            for _ in range(MAX_ANSWER_ATTEMPT_COUNT):
                prover, failure = self._prepare_prover(), None
                try:
                    answer = self._compute_answer(prover, exchange_index, seed)
                except Exception as error:  # Damaged bytes can cause any error.
                    failure = error
                if path := find_changed_file(self.directory, self.thread_count, self.file_versions):
                    cause = f"{path} changed while answer {exchange_index} was computed"
                elif failure is None:
                    if exchange_index == len(self.seeds):
                        self.seeds.append(seed)
                        self.sent_answers.append(answer)
                    return answer
                elif isinstance(failure, AuditError):
                    cause = f"the trace in {self.directory} was damaged or misread ({failure.message})"
                    self.memory_trace = None
                else:
                    raise failure
                self.prover = None  # It caches what it has read.
                logger.warning("an answer was discarded", cause=cause)
        raise IntegrityError(f"{cause}, so the site does not answer the audit")

    def _prepare_prover(self) -> Prover:
        # The prover maps the files, so it would also read damage that occurred since the previous answer.
        has_step_records = restore_trace(self.directory, self.thread_count, self._is_file_needed)
        if self.uses_step_records and not has_step_records:
            self.prover, self.uses_step_records = None, False
        versions = read_file_versions(self.directory, self._is_file_needed)
        if any(self.file_versions.get(name, new).inode != new.inode for name, new in versions.items()):
            self.prover = None  # It maps a replaced file, which the checksums no longer cover.
        self.file_versions = versions
        self.prover = self.prover or Prover(
            self.directory,
            self.thread_count,
            self.memory_trace,
            uses_step_records=self.uses_step_records,
            earlier_seeds=self.seeds,
        )
        return self.prover

    def _compute_answer(self, prover: Prover, exchange_index: int, seed: bytes) -> Bytes:
        """Raises ``AuditError`` in place of a last answer with which the pool would take the site for a forger."""
        answer = prover.answer(exchange_index, seed)
        if exchange_index == EXCHANGE_COUNT - 1 and self.commitment is not None:
            seeds, answers = [*self.seeds[:exchange_index], seed], [*self.sent_answers[:exchange_index], answer]
            self._verify_transcript(TraceDirectory(self.directory), self.commitment, seeds, answers)
        return answer

    def _verify_transcript(
        self, files: TraceDirectory, commitment: Commitment, seeds: list[bytes], answers: list[Bytes]
    ) -> None:
        manifest = files.load_manifest()
        model, recipe, shape = manifest.model, manifest.recipe, (get_parameter_count(manifest.model),)
        round_format = get_round_format(manifest.version)
        start_layers = split_layers(model, files.map_array("start_weights", np.int32, shape))
        delta = files.map_array("delta", np.int8 if recipe.has_compact_delta else np.int32, shape)
        claim = start_layers, delta, commitment.trace_root, bytes.fromhex(manifest.context)
        round_format.audit.verify_transcript(model, recipe, manifest.policy, *claim, seeds, answers)

    def _is_file_needed(self, name: str) -> bool:
        if self.memory_trace is not None:
            return name in _MEMORY_PROVER_FILE_NAMES
        return name != PAYLOAD_FILE_NAME and (self.uses_step_records or name not in STEP_RECORD_FILE_NAMES)


class LogContributor(Contributor):
    """Trains with the site's input transform, in its fixed frame if it has one, and predicts the gates' verdict."""

    def __init__(
        self, directory: Path, settings: SiteSettings, is_daemon: bool = False, logs: SiteLogs | None = None
    ) -> None:
        """Only the daemon fits and stores the transform: a command may read other logs."""
        self.logs, self.gate = logs or SiteLogs(directory, settings, is_daemon), BackgroundGate()
        self._directory, self._settings, self._is_daemon = directory, settings, is_daemon
        super().__init__(self.logs, thread_count=settings.select_thread_count())

    def fit_thread_count(self, weight_count: int) -> None:
        self.thread_count = self._settings.select_thread_count(weight_count)

    def close(self) -> None:
        self.gate.close()
        self.logs.close()

    def create_model(self, config: PoolConfig, assets: PoolAssets, revision: int, weights: Int32Array) -> SiteModel:
        source = self.logs.select_stem(assets.stem, config)
        layout = self.logs.resolve_layout(assets.stem)
        inputs = self._directory, self._settings, source, layout
        return SiteModel(*inputs, config, assets, revision, weights, camera=self.logs.camera)

    def build_contribution(self, job: TrainingJob) -> Contribution:
        self.logs.select_stem(job.assets.stem, job.config)
        self.logs.reference = job.assets.validation
        self.fit_thread_count(len(job.base_weights))
        if self._is_daemon:
            self._initialize_camera(job)
        if self._settings.fixed_frame:
            self.frame = align_to_site_frame(self._directory, job.config.model, job.assets, job.base_weights).rotation
        with self._suspend_background():
            contribution = super().build_contribution(job)
            contribution = replace(contribution, approves_base=self._cast_vote(job))
            warning = predict_refusal(job, contribution.payload)
        if warning is not None:
            advice = get_advice(warning.reason)
            logger.warning("a refusal is likely", round=job.record.round_number, cause=warning.message, advice=advice)
        return replace(contribution, warning=warning, transition_count=self.logs.sampled_transition_count)

    def _initialize_camera(self, job: TrainingJob) -> None:
        """Check the view before a site's first delta. Later checks run in the background."""
        try:
            model = self.create_model(job.config, job.assets, job.record.base_revision, job.base_weights)
            if load_camera_record(self._directory, self._settings, job.assets.stem) is None:
                model.update_camera()
                self.logs.reload_camera()
        except (CoframeError, OSError) as error:
            logger.warning("the input transform was not updated", cause=str(error))

    def _cast_vote(self, job: TrainingJob) -> Vote | UnsetType:
        if not self._is_daemon:
            return UNSET
        try:
            model = self.create_model(job.config, job.assets, job.record.base_revision, job.base_weights)
            return model.cast_vote(job.record.base_revision == job.record.best_revision)
        except (CoframeError, OSError) as error:
            logger.warning("the site abstains from the vote on the base revision", cause=str(error))
            return UNSET

    def sample_transitions(self, job: TrainingJob) -> Transitions:
        transitions = super().sample_transitions(job)
        model = self.create_model(job.config, job.assets, job.record.base_revision, job.base_weights)
        try:
            if self._is_daemon:
                # A sample beyond the buffer would wait for the refill, which is suspended.
                model.update_centering(min(OFFSET_SAMPLE_COUNT, model.source.cached_count))
                model.initialize_rotation(transitions)
        except (CoframeError, OSError) as error:
            logger.warning("the input transform was not updated", cause=str(error))
        action_map = model.load_action_map()
        if self._is_daemon:  # After the adaptations, which can explain a mirrored or rotated view.
            model.source.check_action_signs(job.assets.validation, action_map)
        # The sample's own offset removes its background exactly, whatever the site has stored.
        offset = None
        if is_centered(job.config):
            transitions = remove_scene_differences(job.assets.stem, transitions)
            offset = compute_frame_offset(job.assets, transitions.current)
        return InputTransform(offset, action_map).transform_transitions(transitions)

    def protect_files(self, directory: Path) -> None:
        with self._suspend_background():
            save_trace_checksums(
                directory, self.thread_count, int((1 - MIN_CACHE_SHARE) * self._settings.max_disk_gb * 1e9)
            )

    def restore_files(self, directory: Path) -> None:
        restore_trace(directory, self.thread_count, lambda name: name == PAYLOAD_FILE_NAME)

    def create_prover(self, directory: Path) -> AuditResponder:
        memory_trace = self._memory_traces.get(directory)
        return _PrioritizedResponder(directory, self.thread_count, memory_trace, self._suspend_background)

    def create_verifying_prover(self, directory: Path, commitment: Commitment) -> AuditResponder:
        memory_trace = self._memory_traces.get(directory)
        return _PrioritizedResponder(directory, self.thread_count, memory_trace, self._suspend_background, commitment)

    @contextmanager
    def _suspend_background(self) -> Iterator[None]:
        with self.logs.suspend_refill(), self.gate.suspend_work():
            yield
