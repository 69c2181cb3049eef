"""Measures how often real audits refuse a forgery. Many challenges share each replay of the forged training run."""

import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from coframe.audit.committed_run import CommittedRun
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.merkle import compute_trace_root
from coframe.audit.openings import Openings
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace import create_committer
from coframe.audit.trace_directory import TraceManifest
from coframe.audit.transcript import AuditError
from coframe.audit.verifier import verify_transcript
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.forgers.adaptive_responder import AdaptiveResponder
from coframe.testbed.forgers.trainer import Forgery


@dataclass(frozen=True)
class DetectionResult:
    delta: Int32Array
    challenge_count: int
    failed_checks: Counter[str]  # The first check that failed in each refused audit.

    @property
    def refused_count(self) -> int:
        return self.failed_checks.total()


class _SharedTrace:
    """Runs one audit at a time, each in its own thread, and trains once all of them have asked to read the trace."""

    def __init__(self, run_training: Callable[[Observer], object], committer: StepCommitter, audit_count: int) -> None:
        self._run_training, self._committer, self._audit_count = run_training, committer, audit_count
        self._observers: list[Observer] = []
        self._committed_step = -1
        self._barrier, self._turn = threading.Barrier(audit_count, self._train), threading.Lock()

    def _train(self) -> None:
        observers, self._observers = self._observers, []
        self._run_training(lambda trainer: _notify_observers(observers, trainer))

    def visit_steps(self, observer: Observer) -> None:
        self._observers.append(observer)
        self._turn.release()
        try:
            self._barrier.wait()
        finally:
            self._turn.acquire()

    def fill_openings(self, openings: Openings) -> None:
        committer = self._committer

        def copy_step(trainer: Trainer) -> None:
            if not openings.is_step_needed(trainer.step):
                return
            if self._committed_step != trainer.step:
                committer.commit_step(trainer)
                self._committed_step = trainer.step
            openings.copy_step(trainer.step, committer.nodes, committer.blinding, trainer.tensors, trainer.strips)

        self.visit_steps(copy_step)

    def run_audits(self, run_audit: Callable[[int], str | None]) -> list[str | None]:
        def run_in_turn(index: int) -> str | None:
            with self._turn:
                try:
                    return run_audit(index)
                except BaseException:
                    self._barrier.abort()
                    raise

        with ThreadPoolExecutor(self._audit_count) as executor:
            return list(executor.map(run_in_turn, range(self._audit_count)))


def _notify_observers(observers: list[Observer], trainer: Trainer) -> None:
    for observer in observers:
        observer(trainer)


def measure_detection(
    model: ModelConfig,
    recipe: Recipe,
    policy: AuditPolicy,
    start_weights: Int32Array,
    transitions: Transitions,
    forgery: Forgery,
    challenge_count: int,
    batch_size: int = 50,
) -> DetectionResult:
    """Commit to one forged run, and audit it with `challenge_count` independent triples of seeds."""
    label = repr(forgery).encode()
    secret, context = (derive_bytes(f"detection {name}", label) for name in ("secret", "context"))
    committer = create_committer(TraceManifest(model, recipe, policy, secret.hex(), context.hex(), False), TaskRunner())
    step_roots = np.empty((recipe.local_steps, DIGEST_WORDS), np.uint32)

    def run_training(observer: Observer) -> Int32Array:
        return forgery.create_trainer(model, recipe, start_weights).run(transitions, observer)

    def commit_step(trainer: Trainer) -> None:
        committer.commit_step(trainer)
        step_roots[trainer.step] = committer.nodes[-1]

    delta = run_training(commit_step) - start_weights
    run = CommittedRun(model, recipe, policy, secret, context, start_weights, step_roots)
    trace_root = compute_trace_root(context, step_roots)

    def audit_batch(indices: range) -> list[str | None]:
        trace = _SharedTrace(run_training, committer, len(indices))

        def run_audit(index: int) -> str | None:
            seeds = [
                derive_bytes("detection seed", label, b"%d %d" % (indices[index], exchange))
                for exchange in range(EXCHANGE_COUNT)
            ]
            responder = AdaptiveResponder(run, trace)
            answers = [responder.compute_answer(seeds[: exchange + 1]) for exchange in range(EXCHANGE_COUNT)]
            try:
                verify_transcript(model, recipe, policy, run.start_layers, delta, trace_root, context, seeds, answers)
            except AuditError as error:
                return str(error.check)
            return None

        return trace.run_audits(run_audit)

    batches = (range(challenge_count)[start : start + batch_size] for start in range(0, challenge_count, batch_size))
    checks = Counter(check for batch in batches for check in audit_batch(batch) if check is not None)
    return DetectionResult(delta, challenge_count, checks)
