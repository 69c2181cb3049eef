"""Local training: the step table, compiled to native instructions and run on batches of transitions."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import IndexedTransitions, TrainingExamples
from coframe.model.expressions import Cell, Requantize, Subtract, compile_expression
from coframe.model.formats import Int16Array, Int32Array, check_shape
from coframe.model.kernels import PackedMatrix, allocate_aligned, allocate_left_operand
from coframe.model.layout import get_parameter_count, split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.model.program import Instruction, Opcode, Program
from coframe.model.step_table import (
    BATCH_SIZE,
    MOMENT_SHIFT,
    MOMENT_TARGET,
    Elementwise,
    Matmul,
    Moment,
    Operation,
    StepTable,
    build_step_table,
)
from coframe.protocol.model_config import ModelConfig, Recipe

Observer = Callable[["Trainer"], None]
"""Called in each step once `tensors` and `strips` are complete, before the weights change."""

# A native call cannot be interrupted, so one call covers at most this many weight updates (about 0.3 s).
_UPDATES_PER_CALL = 1 << 27


class Trainer:
    """The state of one training run. Each step overwrites the same `tensors` and `strips`."""

    def __init__(self, model: ModelConfig, recipe: Recipe, start_weights: Int32Array, thread_count: int = 1) -> None:
        check_shape("start_weights", start_weights, (get_parameter_count(model),))
        self.model, self.recipe, self.thread_count, self.step = model, recipe, thread_count, 0
        self.table = table = self._build_table()
        self._layer_indices = sorted({matmul.layer for matmul in table.matmuls.values() if matmul.layer is not None})
        self.step_sizes = get_step_sizes(model, recipe)
        self.weights = allocate_aligned(start_weights.shape, np.int32)
        for index in self._layer_indices:
            split_layers(model, self.weights)[index][:] = split_layers(model, start_weights)[index]
        self.momentum = allocate_aligned(start_weights.shape, np.int32)
        self.tensors: dict[str, NDArray[Any]] = {
            name: allocate_aligned((spec.row_count, spec.width), np.int32 if spec.is_accumulator else np.int16)
            for name, spec in table.tensors.items()
        }
        self.strips = {name: PackedMatrix(*table.get_strip_shape(matmul)) for name, matmul in table.matmuls.items()}
        self._biased_operands = {
            name: allocate_left_operand(table.tensors[name].row_count, table.get_operand_width(matmul), True)
            for name, matmul in table.matmuls.items()
            if matmul.has_bias
        }
        self.refresh_strips()

    def refresh_strips(self) -> None:
        """Quantize `weights` into the forward and backward strips."""
        layers = split_layers(self.model, self.weights)
        instructions = [Instruction(Opcode.QUANTIZE, (layers[i], *self._get_panels(i))) for i in self._layer_indices]
        Program(instructions, self.thread_count).run()

    def run(self, transitions: TrainingExamples, observer: Observer | None = None) -> Int32Array:
        """Run the remaining steps, each on its BATCH_SIZE rows of `transitions`, and return `weights`."""
        step_count = self.recipe.local_steps
        load, compute, update = self._compile_batch(transitions), self._compile_operations(), self._compile_updates()
        if observer is None:
            program = Program(load + compute + update, self.thread_count)
            while self.step < step_count:
                count = min(step_count - self.step, max(1, _UPDATES_PER_CALL // len(self.weights)))
                program.run(self.step, count)
                self.step += count
            return self.weights
        # One native call per step: the update of a step also computes the tensors of the next one.
        advance = Program(update + self._compile_batch(transitions, 1) + compute, self.thread_count)
        Program(load + compute, self.thread_count).run(self.step)
        while self.step < step_count:
            observer(self)
            (advance if self.step + 1 < step_count else Program(update, self.thread_count)).run(self.step)
            self.step += 1
        return self.weights

    def _build_table(self) -> StepTable:
        return build_step_table(self.model)

    def _compile_operations(self) -> list[Instruction]:
        return [item for operation in self.table.operations for item in self._compile_operation(operation)]

    def _compile_updates(self) -> list[Instruction]:
        return [item for index in self._layer_indices for item in self._compile_update(index)]

    def _get_panels(self, layer: int) -> tuple[Int16Array, Int16Array | None]:
        return self.strips[f"forward{layer}"].panels, self.strips[f"backward{layer - 1}"].panels if layer else None

    def _compile_batch(self, transitions: TrainingExamples, step_offset: int = 0) -> list[Instruction]:
        frames, row_count = self.tensors["frame"], self.recipe.local_steps * BATCH_SIZE
        is_indexed = isinstance(transitions, IndexedTransitions)
        order = (
            transitions.order if isinstance(transitions, IndexedTransitions) else np.arange(row_count, dtype=np.int32)
        )
        check_shape("transitions.order", order[:row_count], (row_count,))
        source_rows, instructions = order[:row_count].reshape(-1, BATCH_SIZE)[step_offset:], []
        for name, source, target in (
            ("current", transitions.current, frames[:BATCH_SIZE]),
            ("next", transitions.next, frames[BATCH_SIZE:]),
            ("actions", transitions.actions, self.tensors["action"]),
        ):
            rows = source if is_indexed else source[:row_count]
            check_shape(f"transitions.{name}", rows, (len(rows) if is_indexed else row_count, target.shape[1]))
            instructions.append(Instruction(Opcode.GATHER, (target, np.ascontiguousarray(rows), source_rows)))
        return instructions

    def _compile_operand(self, matmul: Matmul) -> tuple[list[Instruction], Int16Array]:
        """Return the instructions that gather the left operand of `matmul`, and that operand."""
        if not matmul.has_bias:
            return [], self.tensors[matmul.operands[0]]
        operand, start, instructions = self._biased_operands[matmul.output], 0, []
        for name in matmul.operands:
            source = self.tensors[name][: len(operand)]
            instructions.append(Instruction(Opcode.COPY, (operand[:, start : start + source.shape[1]], source)))
            start += source.shape[1]
        return instructions, operand

    def _compile_factors(self, name: str, right: Int16Array) -> tuple[list[Instruction], list[Int16Array]]:
        """Pack both factors of operand.T @ right, where the operand of matmul `name` is already gathered."""
        matrices = self._biased_operands[name][:, : self.strips[name].row_count], right
        factors = [PackedMatrix(*matrix.shape).panels for matrix in matrices]
        return [Instruction(Opcode.PACK, pair) for pair in zip(factors, matrices, strict=True)], factors

    def _compile_moment(self, moment: Moment) -> list[Instruction]:
        gather, _ = self._compile_operand(self.table.matmuls[moment.output])
        pack, factors = self._compile_factors(moment.output, self.tensors[moment.operand])
        strips = self.strips[moment.output]
        shape = strips.row_count, strips.column_count
        products, deviation = np.empty(shape, np.int32), np.empty(shape, np.int16)
        identity = np.eye(*shape, dtype=np.int16) * (MOMENT_TARGET >> MOMENT_SHIFT)
        expression = Subtract(Requantize(Cell("products"), MOMENT_SHIFT), Cell("identity"))
        return [
            *gather,
            *pack,
            Instruction(Opcode.MULTIPLY_TRANSPOSED, (products, *factors)),
            compile_expression(deviation, expression, {Cell("products"): products, Cell("identity"): identity}),
            Instruction(Opcode.PACK, (strips.panels, deviation)),
        ]

    def _compile_operation(self, operation: Operation) -> list[Instruction]:
        if isinstance(operation, Moment):
            return self._compile_moment(operation)
        output = self.tensors[operation.output]
        if isinstance(operation, Elementwise):
            values = {cell: self.tensors[cell.tensor][cell.offset :][:BATCH_SIZE] for cell in operation.cells}
            return [compile_expression(output[operation.offset :][:BATCH_SIZE], operation.expression, values)]
        gather, operand = self._compile_operand(operation)
        return [*gather, Instruction(Opcode.MULTIPLY, (output, operand, self.strips[operation.output].panels))]

    def _compile_update(self, layer: int) -> list[Instruction]:
        pack, factors = self._compile_factors(f"forward{layer}", self.tensors[f"gradient{layer}"])
        state = (split_layers(self.model, flat)[layer] for flat in (self.weights, self.momentum))
        operands = (*state, *factors, self.step_sizes[layer : layer + 1], *self._get_panels(layer))
        return [*pack, Instruction(Opcode.UPDATE, operands)]


def train(
    model: ModelConfig,
    recipe: Recipe,
    start_weights: Int32Array,
    transitions: TrainingExamples,
    observer: Observer | None = None,
    thread_count: int = 1,
) -> Int32Array:
    """Return the weights after `recipe.local_steps` steps, each on the next BATCH_SIZE transitions."""
    return Trainer(model, recipe, start_weights, thread_count).run(transitions, observer)
