"""The interface through which a prover reads a committed trace, and the trace that trains again."""

from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from coframe.audit.committed_run import CommittedRun, TrainerFactory
from coframe.audit.hashing import DIGEST_WORDS, Words
from coframe.audit.layout import build_trace_layout
from coframe.audit.merkle import count_subtrees
from coframe.audit.openings import Openings
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace_directory import TraceDirectory, TraceManifest
from coframe.audit.version1.stored_trace import ActivationVisitor, StoredTrace, build_record_type, write_step_record
from coframe.model.data import Transitions
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.model_config import ModelConfig, Recipe


def _create_committer(model: ModelConfig, secret: bytes, context: bytes, thread_count: int) -> StepCommitter:
    return StepCommitter(build_trace_layout(model, 1), secret, context, None, TaskRunner(thread_count))


class Trace(Protocol):
    """A committed training run."""

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        """Call `visitor(step, tensors)` for each step in order, with the tensors of `activation_names`."""

    def fill_openings(self, openings: Openings) -> None: ...


class ReplayedTrace:
    """Each read trains again. `run_training(observer)` must repeat the committed run exactly.

    With the committer's `subtree_roots` of every step, only the subtrees that have an opened leaf are hashed again.
    """

    def __init__(
        self, run_training: Callable[[Observer], object], committer: StepCommitter, subtree_roots: Words
    ) -> None:
        self.run_training, self.committer, self._subtree_roots = run_training, committer, subtree_roots

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        def observe_step(trainer: Trainer) -> None:
            names = self.committer.layout.activation_names
            tensors: list[NDArray[Any]] = [trainer.tensors[name] for name in names]
            visitor(trainer.step, tuple(tensors))

        self.run_training(observe_step)

    def fill_openings(self, openings: Openings) -> None:
        self.run_training(self.committer.create_opener(openings, self._subtree_roots))


def get_records_size(model: ModelConfig, recipe: Recipe, has_step_records: bool) -> int:
    layout = build_trace_layout(model, 1)
    if has_step_records:
        return recipe.local_steps * build_record_type(layout).itemsize
    return recipe.local_steps * 4 * DIGEST_WORDS * count_subtrees(layout.leaf_count)


def write_trace(files: TraceDirectory, manifest: TraceManifest, trainer: Trainer, transitions: Transitions) -> Words:
    """Run `trainer`, and return the root of each step."""
    secret, context = bytes.fromhex(manifest.secret), bytes.fromhex(manifest.context)
    committer = _create_committer(manifest.model, secret, context, trainer.thread_count)
    step_roots = np.empty((manifest.recipe.local_steps, DIGEST_WORDS), np.uint32)
    with files.create_file(files.get_array_path("steps" if manifest.has_step_records else "subtree_roots")) as file:

        def observe_step(trainer: Trainer) -> None:
            committer.commit_step(trainer)
            step_roots[trainer.step] = committer.nodes[-1]
            if manifest.has_step_records:
                write_step_record(file, trainer, committer)
            else:
                file.write(committer.subtree_roots.data)

        trainer.run(transitions, observe_step)
    if not manifest.has_step_records:
        files.save_transitions(transitions)
    return step_roots


def open_trace(
    files: TraceDirectory, manifest: TraceManifest, run: CommittedRun, create_trainer: TrainerFactory, thread_count: int
) -> Trace:
    model, recipe = run.model, run.recipe
    if manifest.has_step_records:
        return StoredTrace(model, recipe, run.context, run.start_layers, files.get_array_path("steps"), thread_count)

    def run_training(observer: Observer) -> None:
        create_trainer(model, recipe, run.start_weights, thread_count).run(files.load_transitions(model), observer)

    committer = _create_committer(model, run.secret, run.context, thread_count)
    shape = (recipe.local_steps, *committer.subtree_roots.shape)
    return ReplayedTrace(run_training, committer, files.map_array("subtree_roots", np.uint32, shape))
