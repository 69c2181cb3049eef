"""What the first answer needs from each step: the gradients of the sampled weights, and the mixtures."""

from functools import cached_property

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import Words
from coframe.audit.histories import WeightCells
from coframe.audit.layout import BIAS_KEY, TraceLayout
from coframe.audit.leaves import derive_leaf_secrets
from coframe.model.formats import BIAS_INPUT, Int32Array, Int64Array
from coframe.model.trainer import Trainer


class StepSummaries:
    """The drawn steps depend on all histories, so a pass of `add_step` computes the mixtures of every step."""

    def __init__(self, layout: TraceLayout, cells: WeightCells, coefficients: Words) -> None:
        self.layout, self.cells, self.coefficients = layout, cells, coefficients
        self.gradients = np.empty((len(coefficients), len(cells.layers)), np.int32)

    @cached_property
    def mixtures(self) -> Words:
        return np.empty((len(self.coefficients), self.layout.mixture_length), np.uint32)

    @cached_property
    def _product_jobs(self) -> Int32Array:
        """One product_job_t of `native/kernels.h` for each cell."""
        offsets = np.array([self.layout.tensors[name].leaf_offset for name in self.layout.activation_names])
        fields = []
        for leaves in self.layout.locate_factors(self.cells):
            indices = offsets.searchsorted(leaves, side="right") - 1
            fields += [indices, np.where(leaves == BIAS_KEY, 0, leaves - offsets[indices])]
        return np.stack(fields, axis=1).astype(np.int32)

    @cached_property
    def _mixture_jobs(self) -> Int32Array:
        jobs = [
            (self.layout.activation_names.index(tensor.name), matmul.row_count, matmul.mixture_offset + offset)
            for matmul in self.layout.matmuls.values()
            for tensor, offset in matmul.operands
        ]
        return np.array(jobs, np.int32)

    def add_step(self, trainer: Trainer) -> None:
        step, tensors = trainer.step, tuple([trainer.tensors[name] for name in self.layout.activation_names])
        mixture_arguments = (self._mixture_jobs, self.coefficients[step], self.mixtures[step])
        _native.summarize_step(tensors, *mixture_arguments, self._product_jobs, BIAS_INPUT, self.gradients[step])

    def blind_mixtures(
        self, secret: bytes, steps: Int64Array, mixtures: Words, first_rows: Words | None = None
    ) -> Words:
        """Add the blinding rows to the `mixtures` of `steps`, in place.

        `first_rows` [step, leaf] has the first blinding row of every column, which saves deriving it again.
        """
        leaves, matmuls = self.layout.list_operand_leaves().astype(np.int64), self.layout.matmuls.values()
        if first_rows is not None and not any(matmul.blinding_index for matmul in matmuls):
            for step, mixture in zip(steps, mixtures, strict=True):
                mixture += first_rows[step].take(leaves)
            return mixtures
        for step, mixture in zip(steps, mixtures, strict=True):
            blinding_rows = derive_leaf_secrets(secret, step << 32 | leaves).blinding_rows
            for matmul in matmuls:
                mixture[matmul.mixture_slice] += blinding_rows[matmul.mixture_slice, matmul.blinding_index]
        return mixtures
