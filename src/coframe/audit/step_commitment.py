"""The native commitment of one training step. `reference.py` is its readable definition."""

from collections.abc import Callable
from functools import partial

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import Words
from coframe.audit.layout import LEAF_MASK, TraceLayout, get_steps
from coframe.audit.masks import MaskTables
from coframe.audit.merkle import SUBTREE_LEVEL, allocate_tree, build_subtrees, count_subtrees, get_level_offsets
from coframe.audit.openings import Openings
from coframe.audit.tasks import TaskRunner
from coframe.model.trainer import Observer, Trainer


class StepCommitter:
    """Builds the Merkle tree of a trainer's current step. Each call overwrites `nodes` and `blinding`.

    The caller supplies the leaves of any tensor that `masks` lacks.
    """

    def __init__(
        self, layout: TraceLayout, secret: bytes, context: bytes, masks: MaskTables, runner: TaskRunner
    ) -> None:
        self.layout, self.context, self.runner, self._secret = layout, context, runner, secret
        self.nodes = allocate_tree(layout.position_count)
        self.blinding = np.empty(layout.column_count, np.uint32)  # The first blinding row of each column.
        self._is_leaf_needed = np.ones(layout.leaf_count, bool)
        first_subtree = get_level_offsets(layout.position_count)[SUBTREE_LEVEL]
        self.subtree_slice = slice(first_subtree, first_subtree + count_subtrees(layout.position_count))
        self.subtree_roots = self.nodes[self.subtree_slice]
        tensors = [layout.tensors[name] for name in masks.tables]
        self._tensor_names = [tensor.name for tensor in tensors]
        self._matmul_names = [tensor.name for tensor in tensors if tensor.is_accumulator]
        self.mask_tables = masks.tables
        jobs = []  # One commit_job_t of `native/kernels.h` for each tensor.
        for index, tensor in enumerate(tensors):
            strip_fields = [-1, 0, 0, 0, 0, 0]
            if matmul := layout.matmuls.get(tensor.name):
                strip_fields = [
                    self._matmul_names.index(matmul.name),
                    matmul.strip_word_count,
                    matmul.chunk_length // 2,
                ]
                strip_fields += [matmul.mixture_offset, matmul.operand_width, matmul.blinding_index]
            offsets = tensor.leaf_offset, layout.groups[tensor.group].leaf_offset
            jobs.append([index, *offsets, *strip_fields, masks.ranges[tensor.group].stride])
        self._tables = (np.array(jobs, np.int32), layout.list_operand_leaves(), layout.tree_positions)

    def list_leaf_tasks(self, trainer: Trainer) -> list[Callable[[], None]]:
        """Return independent calls that together write the leaves."""
        if not self._tensor_names:
            return []
        tensors = tuple([trainer.tensors[name] for name in self._tensor_names])
        strips = tuple([trainer.strips[name].data for name in self._matmul_names])
        inputs = (self._secret, self.context, trainer.step, *self._tables, self._is_leaf_needed, tensors, strips)
        commit_part = partial(_native.commit_step, *inputs, tuple(self.mask_tables.values()), self.nodes, self.blinding)
        return [partial(commit_part, index, self.runner.thread_count) for index in range(self.runner.thread_count)]

    def commit_step(self, trainer: Trainer) -> None:
        self.runner.run_tasks(self.list_leaf_tasks(trainer))
        _native.build_tree(self.context, self.nodes, self.layout.position_count)

    def create_opener(self, openings: Openings, subtree_roots: Words) -> Observer:
        """Return an observer that fills `openings`. It hashes only the subtrees that have an opened leaf.

        `subtree_roots` [step, subtree] supplies the roots of the others.
        """
        keys = self.layout.locate_leaves(
            np.concatenate([*openings.column_keys.values(), *openings.strip_keys.values()])
        )
        is_subtree_needed = np.zeros(subtree_roots.shape[:2], bool)
        is_subtree_needed[get_steps(keys), (keys & LEAF_MASK) >> SUBTREE_LEVEL] = True
        leaf_subtrees = self.layout.tree_positions.astype(np.intp) >> SUBTREE_LEVEL

        def open_step(trainer: Trainer) -> None:
            if not openings.is_step_needed(step := trainer.step):
                return
            is_subtree_needed[step].take(leaf_subtrees, out=self._is_leaf_needed)
            self.runner.run_tasks(self.list_leaf_tasks(trainer))
            self.subtree_roots[:] = subtree_roots[step]
            build_subtrees(
                self.context, self.nodes, self.layout.position_count, np.flatnonzero(is_subtree_needed[step])
            )
            _native.build_tree(self.context, self.nodes[self.subtree_slice.start :], len(self.subtree_roots))
            openings.copy_step(step, self.nodes, self.blinding, trainer.tensors, trainer.strips)

        return open_step
