"""A trace on disk, for models that take too long to train again for each answer.

A step's record holds the int16 tensors, the covariance strips and the Merkle leaves: 7 MB on the `full` preset, where
the weight strips and accumulators would add 85 MB. The few strips that an audit opens are replayed from the stored
tensors, and each opened accumulator column is recomputed from its strip.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS
from coframe.audit.layout import LeafRange, MatmulLayout, TraceLayout, build_trace_layout, get_steps
from coframe.audit.merkle import allocate_tree
from coframe.audit.openings import Openings
from coframe.audit.trace import ActivationVisitor, StepCommitter
from coframe.model.formats import Int16Array, Int32Array, Int64Array
from coframe.model.kernels import allocate_left_operand, multiply_matrices
from coframe.model.optimizer import get_step_sizes, update_block
from coframe.model.trainer import Trainer
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig, Recipe

StepRecord = dict[str, NDArray[Any]]


def build_record_type(layout: TraceLayout) -> np.dtype[np.void]:
    covariance = layout.matmuls["covariance"]
    tensors = [layout.tensors[name] for name in layout.activation_names]
    return np.dtype(
        [
            *((tensor.name, np.int16, (tensor.row_count, tensor.width)) for tensor in tensors),
            ("covariance_strips", np.int16, (covariance.strip_length, covariance.width)),
            ("leaves", np.uint32, (layout.leaf_count, DIGEST_WORDS)),
            ("blinding", np.uint32, (layout.column_count,)),
        ]
    )


def write_step_record(file: BinaryIO, trainer: Trainer, committer: StepCommitter) -> None:
    layout = build_trace_layout(trainer.model)
    fields: list[NDArray[Any]] = [trainer.tensors[name] for name in layout.activation_names]
    fields += [trainer.strips["covariance"].unpack(), committer.nodes[: layout.leaf_count], committer.blinding]
    for field in fields:
        file.write(np.ascontiguousarray(field).data)


class _Selection:
    """Sorted keys, split by step."""

    def __init__(self, leaves: LeafRange, keys: Int64Array) -> None:
        self.steps, self.units = get_steps(keys), leaves.get_units(keys)
        steps, starts, counts = (part.tolist() for part in np.unique(self.steps, return_index=True, return_counts=True))
        self.slices = {
            step: slice(start, start + count) for step, start, count in zip(steps, starts, counts, strict=True)
        }


class _StripReplayer:
    """Runs the optimizer on only those strips of one matmul that a later step needs."""

    def __init__(
        self, matmul: MatmulLayout, openings: Openings, start_layers: Sequence[Int32Array], step_sizes: Int32Array
    ) -> None:
        self._matmul, self._openings = matmul, openings
        self._strips = _Selection(matmul, openings.plan.strip_keys[matmul.name])
        self._columns = _Selection(openings.layout.tensors[matmul.name], openings.plan.column_keys[matmul.name])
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
        self._step_sizes = step_sizes[matmul.layer].tolist()
        openings.start_strips[matmul.name] = self._get_strips({}, self._strips.units)[:, : matmul.strip_length]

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
            openings.columns[matmul.name][part, : matmul.row_count] = multiply_matrices(operand, strips.T).T
        if count:
            # A strip's gradient is the column of its own unit times the whole tensor on the layer's other side.
            forward = openings.layout.matmuls[f"forward{matmul.layer}"]
            own_side = record[f"gradient{matmul.layer}" if matmul.has_bias else forward.operands[0][0].name]
            columns = own_side[: matmul.row_count].take(self._units[:count], axis=1)
            update_block(self._weights[:count], self._momentum[:count], columns, operand, self._step_sizes[step])


class StoredTrace:
    def __init__(
        self,
        model: ModelConfig,
        recipe: Recipe,
        context: bytes,
        start_layers: Sequence[Int32Array],
        path: Path,
        thread_count: int,
    ) -> None:
        self._layout, self._context, self._start_layers = build_trace_layout(model), context, start_layers
        self._step_sizes, self._thread_count = get_step_sizes(model, recipe), thread_count
        record_type = build_record_type(self._layout)
        actual_size, expected_size = path.stat().st_size, recipe.local_steps * record_type.itemsize
        if actual_size != expected_size:
            raise IntegrityError(f"{path} has {actual_size} bytes, expected {expected_size}")
        records = np.asarray(np.memmap(path, record_type, "r"))
        fields = {name: records[name] for name in record_type.names or ()}
        self._records = [{name: field[step] for name, field in fields.items()} for step in range(len(records))]

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        for step, record in enumerate(self._records):
            visitor(step, tuple([record[name] for name in self._layout.activation_names]))

    def fill_openings(self, openings: Openings) -> None:
        # One matmul at a time, so that its replayed strips stay in the cache from step to step.
        tasks: list[Callable[[Openings], None]] = [self._copy_steps]
        tasks += [partial(self._replay_strips, matmul) for matmul in self._layout.matmuls.values()]
        if self._thread_count == 1:
            for task in tasks:
                task(openings)
            return
        with ThreadPoolExecutor(self._thread_count) as executor:
            list(executor.map(lambda task: task(openings), tasks))

    def _copy_steps(self, openings: Openings) -> None:
        leaf_count, nodes = self._layout.leaf_count, allocate_tree(self._layout.leaf_count)
        for step, record in enumerate(self._records):
            if openings.is_step_needed(step):
                nodes[:leaf_count] = record["leaves"]
                _native.build_tree(self._context, nodes, leaf_count)
                openings.copy_step(step, nodes, record["blinding"], record, {})

    def _replay_strips(self, matmul: MatmulLayout, openings: Openings) -> None:
        replayer = _StripReplayer(matmul, openings, self._start_layers, self._step_sizes)
        for step, record in enumerate(self._records):
            replayer.replay_step(step, record)
