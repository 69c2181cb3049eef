"""What the first answer needs from each step: the gradients of the sampled weights, and the mixtures."""

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import Words
from coframe.audit.histories import WeightCells
from coframe.audit.layout import TraceLayout
from coframe.audit.leaves import derive_leaf_secrets
from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array, Int64Array


def _build_product_jobs(layout: TraceLayout, cells: WeightCells) -> Int32Array:
    """Return one product_job_t of `native/kernels.h` for each cell."""
    jobs, names = [], layout.activation_names
    for layer, row, column in zip(*(part.tolist() for part in cells), strict=True):
        left = (-1, 0)
        for tensor, offset in layout.matmuls[f"forward{layer}"].operands:
            if offset <= row < offset + tensor.width:
                left = (names.index(tensor.name), row - offset)
        jobs.append([*left, names.index(f"gradient{layer}"), column])
    return np.array(jobs, np.int32)


class StepSummaries:
    """The drawn steps depend on all histories, so one pass over the trace computes the mixtures of every step."""

    def __init__(self, layout: TraceLayout, cells: WeightCells, coefficients: Words) -> None:
        self._layout, self._coefficients = layout, coefficients
        self._product_jobs = _build_product_jobs(layout, cells)
        mixture_jobs = [
            (layout.activation_names.index(tensor.name), matmul.row_count, matmul.mixture_offset + offset)
            for matmul in layout.matmuls.values()
            for tensor, offset in matmul.operands
        ]
        self._mixture_jobs = np.array(mixture_jobs, np.int32)
        self.gradients = np.empty((len(coefficients), len(cells.layers)), np.int32)
        self.mixtures = np.empty((len(coefficients), layout.mixture_length), np.uint32)

    def add_step(self, step: int, tensors: tuple[Int16Array, ...]) -> None:
        """`tensors` are those of the layout's `activation_names`."""
        mixture_arguments = (self._mixture_jobs, self._coefficients[step], self.mixtures[step])
        _native.summarize_step(tensors, *mixture_arguments, self._product_jobs, BIAS_INPUT, self.gradients[step])

    def blind_mixtures(self, secret: bytes, steps: Int64Array) -> Words:
        mixtures, leaves = self.mixtures[steps], self._layout.list_operand_leaves().astype(np.int64)
        for step, mixture in zip(steps, mixtures, strict=True):
            blinding_rows = derive_leaf_secrets(secret, step << 32 | leaves).blinding_rows
            for matmul in self._layout.matmuls.values():
                mixture[matmul.mixture_slice] += blinding_rows[matmul.mixture_slice, matmul.blinding_index]
        return mixtures
