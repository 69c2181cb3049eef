"""The interface through which a prover reads a committed trace, and the trace that trains again."""

from collections.abc import Callable
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.committed_run import CommittedRun, TrainerFactory
from coframe.audit.hashing import DIGEST_WORDS, Words
from coframe.audit.layout import LEAF_MASK, build_trace_layout, get_steps
from coframe.audit.merkle import SUBTREE_LEVEL, count_subtrees, get_level_offsets
from coframe.audit.openings import Openings
from coframe.audit.step_commitment import StepCommitter
from coframe.audit.tasks import TaskRunner
from coframe.audit.trace_directory import TraceDirectory, TraceManifest
from coframe.audit.version1.stored_trace import ActivationVisitor, StoredTrace, build_record_type, write_step_record
from coframe.model.data import Transitions
from coframe.model.trainer import Observer, Trainer
from coframe.protocol.model_config import ModelConfig, Recipe


class SubtreeCommitter(StepCommitter):
    """Can take most of a step's tree from stored subtree roots."""

    def __init__(self, model: ModelConfig, secret: bytes, context: bytes, thread_count: int = 1) -> None:
        super().__init__(layout := build_trace_layout(model, 1), secret, context, None, TaskRunner(thread_count))
        self._upper_nodes = self.nodes[get_level_offsets(layout.leaf_count)[SUBTREE_LEVEL] :]
        self.subtree_roots = self._upper_nodes[: count_subtrees(layout.leaf_count)]
        self._leaf_subtrees = layout.tree_positions.astype(np.intp) >> SUBTREE_LEVEL

    def commit_subtrees(self, trainer: Trainer, is_subtree_needed: NDArray[np.bool_], subtree_roots: Words) -> None:
        """Take the roots of the other subtrees from `subtree_roots`, and leave the nodes below them undefined."""
        self.is_leaf_needed[:] = is_subtree_needed.take(self._leaf_subtrees)
        self.commit_step(trainer)
        np.copyto(self.subtree_roots, subtree_roots, where=~is_subtree_needed[:, None])
        _native.build_tree(self.context, self._upper_nodes, len(subtree_roots))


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
        self, run_training: Callable[[Observer], object], committer: SubtreeCommitter, subtree_roots: Words
    ) -> None:
        self.run_training, self.committer, self._subtree_roots = run_training, committer, subtree_roots

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        def observe_step(trainer: Trainer) -> None:
            names = self.committer.layout.activation_names
            tensors: list[NDArray[Any]] = [trainer.tensors[name] for name in names]
            visitor(trainer.step, tuple(tensors))

        self.run_training(observe_step)

    def fill_openings(self, openings: Openings) -> None:
        committer = self.committer
        keys = committer.layout.locate_leaves(
            np.concatenate([*openings.column_keys.values(), *openings.strip_keys.values()])
        )
        is_subtree_needed = np.zeros(self._subtree_roots.shape[:2], bool)
        is_subtree_needed[get_steps(keys), (keys & LEAF_MASK) >> SUBTREE_LEVEL] = True

        def observe_step(trainer: Trainer) -> None:
            if not openings.is_step_needed(step := trainer.step):
                return
            committer.commit_subtrees(trainer, is_subtree_needed[step], self._subtree_roots[step])
            openings.copy_step(step, committer.nodes, committer.blinding, trainer.tensors, trainer.strips)

        self.run_training(observe_step)


def get_records_size(model: ModelConfig, recipe: Recipe, has_step_records: bool) -> int:
    layout = build_trace_layout(model, 1)
    if has_step_records:
        return recipe.local_steps * build_record_type(layout).itemsize
    return recipe.local_steps * 4 * DIGEST_WORDS * count_subtrees(layout.leaf_count)


def write_trace(files: TraceDirectory, manifest: TraceManifest, trainer: Trainer, transitions: Transitions) -> Words:
    """Run `trainer`, and return the root of each step."""
    secret, context = bytes.fromhex(manifest.secret), bytes.fromhex(manifest.context)
    committer = SubtreeCommitter(manifest.model, secret, context, trainer.thread_count)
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

    committer = SubtreeCommitter(model, run.secret, run.context, thread_count)
    shape = (recipe.local_steps, *committer.subtree_roots.shape)
    return ReplayedTrace(run_training, committer, files.map_array("subtree_roots", np.uint32, shape))
