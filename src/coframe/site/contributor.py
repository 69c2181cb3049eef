"""The computation behind one submission. Every method blocks, and ``SiteClient`` calls it in a thread."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.alignment.frames import fold_rotation
from coframe.alignment.procrustes import get_identity
from coframe.audit.commitment import TrainedDelta, estimate_training_memory, train_and_commit
from coframe.audit.memory_trace import MemoryTrace
from coframe.audit.prover import Prover
from coframe.audit.ranges import TraceRangeError
from coframe.concurrency.resources import get_available_memory
from coframe.formats import get_round_format
from coframe.model.data import Transitions, TransitionSource
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.encoding import Bytes, derive_bytes
from coframe.protocol.gate_config import Vote
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment, Refusal, RoundRecord

AVAILABLE_MEMORY_SHARE = 0.85  # The rest is for the site's other work, such as decoding logs.
MAX_USED_MEMORY = 7 * 10**9  # A trace that would exceed it is read from the disk, however much memory is available.


@dataclass(frozen=True)
class TrainingJob:
    record: RoundRecord
    config: PoolConfig
    assets: PoolAssets
    base_weights: NDArray[np.int32]  # Read-only.
    context: bytes  # derive_trace_context
    secret: bytes  # Seeds the batches and the audit's masks. It never leaves the site.
    directory: Path  # Holds the trace until the round has ended.


@dataclass(frozen=True)
class Contribution:
    payload: Bytes
    trace_root: str
    warning: Refusal | None = None  # The refusal that the gates predict.
    transition_count: int | None = None  # The distinct transitions that the examples were drawn from.
    approves_base: Vote | UnsetType = UNSET  # For ``Commitment``.


class AuditResponder(Protocol):
    def answer(self, exchange_index: int, seed: bytes) -> Bytes: ...


class Contributor:
    """Trains on ``source``, starting from the base weights in ``frame``. Simulated behaviors override methods."""

    def __init__(self, source: TransitionSource, frame: NDArray[np.int32] | None = None, thread_count: int = 1) -> None:
        self.source = source
        self.frame = frame
        self.thread_count = thread_count
        self.train_and_commit: Callable[..., TrainedDelta] | None = None  # A forger's replacement.
        self.trace_memory_budget: int | None = None  # In bytes. None takes what is available when a round starts.
        self._memory_traces: dict[Path, MemoryTrace | None] = {}  # Only that of the latest job.

    def build_contribution(self, job: TrainingJob) -> Contribution:
        self._memory_traces.clear()
        frame, start_weights = get_identity(job.config.model.get_latent_width()), job.base_weights
        if self.frame is not None:
            frame, start_weights = self.frame, fold_rotation(job.config.model, job.base_weights, self.frame)
        trained = self.train_delta(job, start_weights)
        if trained.range_excess is not None and self.train_and_commit is None:  # A forger submits it anyway.
            raise TraceRangeError(f"no audit could pass: {trained.range_excess}")
        self._memory_traces[job.directory] = trained.memory_trace
        rules = get_round_format(job.config.version).combining
        payload = rules.build_payload(job.config, job.assets, frame, start_weights, trained.delta)
        return Contribution(payload, trained.trace_root)

    def sample_transitions(self, job: TrainingJob) -> Transitions:
        count = job.config.recipe.local_steps * BATCH_SIZE
        return self.source.sample_transitions(count, derive_bytes("site batches", job.secret))

    def train_delta(self, job: TrainingJob, start_weights: NDArray[np.int32]) -> TrainedDelta:
        config = job.config
        return (self.train_and_commit or train_and_commit)(
            config.model,
            config.recipe,
            config.audit,
            start_weights,
            self.sample_transitions(job),
            job.secret,
            job.context,
            job.directory,
            self.thread_count,
            memory_budget=self.select_trace_memory_budget(config),
        )

    def select_trace_memory_budget(self, config: PoolConfig) -> int:
        if self.trace_memory_budget is not None:
            return self.trace_memory_budget
        usable_size = min(int(AVAILABLE_MEMORY_SHARE * get_available_memory()), MAX_USED_MEMORY)
        return usable_size - estimate_training_memory(config.model)

    def fit_thread_count(self, weight_count: int) -> None:
        """Choose ``thread_count`` for a model of ``weight_count`` weights, unless it is fixed."""

    def protect_files(self, directory: Path) -> None:
        """Store what ``restore_files`` needs, once ``directory`` holds the trace and the payload."""

    def restore_files(self, directory: Path) -> None:
        """Restore a damaged payload or manifest of a round with ``config``. May raise ``IntegrityError``."""

    def release_memory_trace(self) -> None:
        """The trace shares the site's weights, which an update changes in place. Later provers read the files."""
        self._memory_traces.clear()

    def create_prover(self, directory: Path) -> AuditResponder:
        return Prover(directory, self.thread_count, self._memory_traces.get(directory))

    def create_verifying_prover(self, directory: Path, commitment: Commitment) -> AuditResponder:
        """A real site's prover verifies its transcript against ``commitment``. A simulated one may forge it."""
        return self.create_prover(directory)
