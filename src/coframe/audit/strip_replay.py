"""Recomputes the opened strips and accumulator columns of a matmul from the int16 tensors of each step."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.layout import LeafRange, MatmulLayout, get_steps
from coframe.audit.openings import Openings
from coframe.model.formats import Int16Array, Int32Array, Int64Array
from coframe.model.kernels import PANEL_WIDTH, PackedMatrix, allocate_left_operand
from coframe.model.program import Instruction, Opcode, Program

StepRecord = dict[str, NDArray[Any]]


class _Selection:
    """Sorted keys, split by step."""

    def __init__(self, leaves: LeafRange, keys: Int64Array) -> None:
        self.steps, self.units = get_steps(keys), leaves.get_units(keys)
        steps, starts, counts = (part.tolist() for part in np.unique(self.steps, return_index=True, return_counts=True))
        self.slices = {
            step: slice(start, start + count) for step, start, count in zip(steps, starts, counts, strict=True)
        }


class StripReplayer:
    """Runs the optimizer on only those strips of one matmul that a later step needs."""

    def __init__(
        self, matmul: MatmulLayout, openings: Openings, start_layers: Sequence[Int32Array], step_sizes: Int32Array
    ) -> None:
        self._matmul, self._openings = matmul, openings
        self._strips = _Selection(matmul, openings.strip_keys[matmul.name])
        self._columns = _Selection(openings.layout.tensors[matmul.name], openings.column_keys[matmul.name])
        self._operand = allocate_left_operand(matmul.row_count, matmul.operand_width, matmul.has_bias)
        self._active_counts = [0] * step_sizes.shape[1]  # The number of strips that each step must update.
        if matmul.layer is None:
            return
        last_steps = np.full(matmul.width, -1)
        for selection in (self._strips, self._columns):
            np.maximum.at(last_steps, selection.units, selection.steps)
        # Sorted by falling last step, the strips that are still needed always form a prefix.
        order = np.argsort(-last_steps, kind="stable")
        self._units, self._indices = order[: np.count_nonzero(last_steps >= 0)], np.argsort(order)
        self._active_counts = np.searchsorted(-last_steps[self._units], -np.arange(step_sizes.shape[1])).tolist()
        self._weights = self._pad_strips(matmul.select_strips(start_layers[matmul.layer], self._units, np.int32))
        self._momentum = np.zeros(self._weights.shape, np.int32)
        self._step_sizes = step_sizes[matmul.layer, None]
        self._column_panels = PackedMatrix(matmul.row_count, len(self._units)).panels
        self._operand_panels = PackedMatrix(*self._operand.shape).panels

    def _pad_strips(self, strips: NDArray[Any]) -> NDArray[Any]:
        padding = self._operand.shape[1] - strips.shape[1]
        return np.pad(strips, ((0, 0), (0, padding))) if padding else strips

    def _get_strips(self, record: StepRecord, units: Int64Array) -> Int16Array:
        if self._matmul.layer is None:
            return self._pad_strips(record["covariance_strips"].T[units])
        strips = np.empty((len(units), self._weights.shape[1]), np.int16)
        _native.gather_strips(self._weights, False, self._indices[units], strips)
        return strips

    def _gather_operand(self, record: StepRecord) -> Int16Array:
        if not self._matmul.has_bias:
            return record[self._matmul.operands[0][0].name]
        for tensor, offset in self._matmul.operands:
            self._operand[:, offset : offset + tensor.width] = record[tensor.name][: self._matmul.row_count]
        return self._operand

    def replay_step(self, step: int, record: StepRecord) -> None:
        matmul, openings, count = self._matmul, self._openings, self._active_counts[step]
        if part := self._strips.slices.get(step):
            strips = self._get_strips(record, self._strips.units[part])
            openings.strips[matmul.name][part] = strips[:, : matmul.strip_length]
        if not (part := self._columns.slices.get(step)) and not count:
            return
        operand = self._gather_operand(record)
        if part:
            strips = self._get_strips(record, self._columns.units[part])
            columns = np.empty((len(strips), matmul.row_count), np.int32)
            _native.multiply_strips(operand, np.ascontiguousarray(strips), columns)
            openings.columns[matmul.name][part, : matmul.row_count] = columns
        if count:
            self._update_strips(step, record, operand)

    def _update_strips(self, step: int, record: StepRecord, operand: Int16Array) -> None:
        """A strip's gradient is the column of its own unit times the whole tensor on the layer's other side."""
        matmul, count = self._matmul, self._active_counts[step]
        forward = self._openings.layout.matmuls[f"forward{matmul.layer}"]
        own_side = record[f"gradient{matmul.layer}" if matmul.has_bias else forward.operands[0][0].name]
        factors = own_side[: matmul.row_count].take(self._units[:count], axis=1), operand
        panels = self._column_panels[: -(-count // PANEL_WIDTH)], self._operand_panels
        update = (self._weights[:count], self._momentum[:count], *panels, self._step_sizes)
        packs = [Instruction(Opcode.PACK, pair) for pair in zip(panels, factors, strict=True)]
        Program([*packs, Instruction(Opcode.UPDATE, update)]).run(step)
