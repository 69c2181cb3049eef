"""Measures how often audits refuse a forgery. Many challenges share each replay of the forged training run."""

import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from coframe.audit.committed_run import CommittedRun
from coframe.audit.delta_claim import DeltaClaim
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.merkle import compute_trace_root
from coframe.audit.native_verifier import verify_transcript
from coframe.audit.openings import Openings
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace import ReplayedTrace, create_committer
from coframe.audit.trace_directory import TraceManifest
from coframe.audit.transcript import AuditError
from coframe.model.data import Transitions
from coframe.model.formats import Int32Array
from coframe.model.layout import split_layers
from coframe.model.rounding import round_cells
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.forgers.adaptive_responder import AdaptiveResponder
from coframe.testbed.forgers.prediction import VerdictPredictor
from coframe.testbed.forgers.trainer import Forgery

_BATCH_SIZE = 100  # The number of real audits that share one replay.


@dataclass(frozen=True)
class DetectionResult:
    delta: Int32Array  # Before the rounding.
    challenge_count: int
    failed_checks: Counter[str]  # One check that failed in each refused audit.
    real_audit_count: int

    @property
    def refused_count(self) -> int:
        return self.failed_checks.total()


class _SharedTrace(ReplayedTrace):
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


def round_delta(model: ModelConfig, recipe: Recipe, delta: Int32Array) -> Int32Array:
    """Return the delta that a node decodes from the payload of the exact `delta`."""
    layers = enumerate(split_layers(model, delta))
    parts = [round_cells(model, recipe, np.array(index), layer.astype(np.int64)) for index, layer in layers]
    return np.concatenate(parts, axis=None, dtype=np.int32)


def derive_audit_seeds(label: bytes, index: int) -> list[bytes]:
    return [derive_bytes("detection seed", label, b"%d %d" % (index, exchange)) for exchange in range(EXCHANGE_COUNT)]


def measure_detection(
    model: ModelConfig,
    recipe: Recipe,
    policy: AuditPolicy,
    start_weights: Int32Array,
    transitions: Transitions,
    forgery: Forgery,
    challenge_count: int,
    sample_size: int | None = None,
) -> DetectionResult:
    """Commit to one forged run, and audit it with `challenge_count` independent triples of seeds.

    With a `sample_size`, `VerdictPredictor` decides every challenge, and the real prover and verifier repeat that many
    of its refusals and that many of its passes. If they refuse one of the passes, they repeat all of them.
    """
    label = repr(forgery).encode()
    seeds = [derive_audit_seeds(label, index) for index in range(challenge_count)]
    secret, context = (derive_bytes(f"detection {name}", label) for name in ("secret", "context"))
    manifest = TraceManifest(model, recipe, policy, secret.hex(), context.hex(), False, (), policy.version)
    committer = create_committer(manifest, TaskRunner())
    step_roots = np.empty((recipe.local_steps, DIGEST_WORDS), np.uint32)
    predictor, trainer = (
        VerdictPredictor(model, recipe, policy, seeds),
        forgery.create_trainer(model, recipe, start_weights),
    )
    trainer.watched_indices = predictor.parameter_indices

    def commit_step(_: Trainer) -> None:
        committer.commit_step(trainer)
        step_roots[trainer.step] = committer.nodes[-1]
        predictor.observe_step(trainer)

    delta = trainer.run(transitions, commit_step) - start_weights
    submitted = round_delta(model, recipe, delta)
    run = CommittedRun(model, recipe, policy, secret, context, start_weights, step_roots, submitted)
    statement = run.start_layers, submitted, compute_trace_root(context, step_roots), context

    def run_training(observer: Observer) -> None:
        forgery.create_trainer(model, recipe, start_weights).run(transitions, observer)

    def run_real_audits(indices: list[int]) -> dict[int, str | None]:
        trace = _SharedTrace(run_training, committer, len(indices))

        def run_audit(position: int) -> str | None:
            responder, triple = AdaptiveResponder(run, trace), seeds[indices[position]]
            answers = [responder.compute_answer(triple[: exchange + 1]) for exchange in range(EXCHANGE_COUNT)]
            try:
                verify_transcript(model, recipe, policy, *statement, triple, answers)
            except AuditError as error:
                return error.check
            return None

        return dict(zip(indices, trace.run_audits(run_audit), strict=True))

    claim = DeltaClaim(model, recipe, *statement)
    predicted = {index: predictor.find_failed_check(index, claim) for index in range(challenge_count)}
    real = _confirm_predictions(predicted, run_real_audits, sample_size)
    return DetectionResult(delta, challenge_count, Counter(filter(None, (predicted | real).values())), len(real))


def _confirm_predictions(
    predicted: dict[int, str | None],
    run_real_audits: Callable[[list[int]], dict[int, str | None]],
    sample_size: int | None,
) -> dict[int, str | None]:
    """Return the failed checks of the real audits. Raises `IntegrityError` if one passes against the prediction."""
    refusals = [index for index, check in predicted.items() if check]
    passes = [index for index, check in predicted.items() if not check]
    real: dict[int, str | None] = {}
    pending = refusals[:sample_size] + passes[:sample_size]
    while pending:
        real |= run_real_audits(pending[:_BATCH_SIZE])
        extra = passes if any(map(real.get, passes)) else []
        pending = [index for index in dict.fromkeys(pending + extra) if index not in real]
    for index in refusals:
        if index in real and real[index] is None:
            raise IntegrityError(f"audit {index} passed, expected it to fail the {predicted[index]} check")
    return real
