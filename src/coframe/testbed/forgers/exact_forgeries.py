"""Forgeries whose operations are all exact, or false by one rounding unit. They evade a proof of whole steps."""

from dataclasses import dataclass

import numpy as np

from coframe.model.data import TrainingExamples
from coframe.model.formats import BIAS_INPUT, FORWARD_SHIFT, INT16_LIMIT, LEAK_SHIFT, WEIGHT_BITS
from coframe.model.kernels import multiply_matrices
from coframe.model.layout import list_layers, split_layers
from coframe.model.optimizer import get_displacement_limits
from coframe.model.step_table import BATCH_SIZE, Elementwise, Matmul, Operation
from coframe.testbed.forgers.delta_forgeries import compute_honest_delta
from coframe.testbed.forgers.operation_forgeries import select_pivot_rows
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer


@dataclass(kw_only=True)
class FalseBiases(Forgery):
    """Commits to the largest int16 bias for `unit_count` units of layer 1."""

    unit_count: int = 16

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output == "forward1":
            strips = trainer.strips["forward1"].unpack()
            strips[-1, : self.unit_count] = INT16_LIMIT
            trainer.strips["forward1"].pack(strips)


@dataclass(kw_only=True)
class StripsAtRangeLimit(Forgery):
    """Commits to the largest strips that the `strip range` check allows, for `unit_count` units of layer 1.

    Their delta is 0, so a cell can exceed its starting value by the smaller of the elapsed and the remaining distance.
    """

    unit_count: int = 8

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._start = trainer.strips["forward1"].unpack()[:, : self.unit_count].astype(np.int32)
        self._limits = get_displacement_limits(trainer.model, trainer.recipe)[1] >> FORWARD_SHIFT

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output in ("forward1", "backward0"):
            elapsed, strips = self._limits[trainer.step], trainer.strips[operation.output].unpack()
            cells = self._start + min(elapsed, self._limits[-1] - elapsed)
            if operation.output == "forward1":
                strips[:, : self.unit_count] = cells
            else:
                strips[: self.unit_count] = cells[:-1].T
            trainer.strips[operation.output].pack(strips)

    def modify_result(self, trainer: ForgingTrainer) -> None:
        final, start = (split_layers(trainer.model, weights)[1] for weights in (trainer.weights, trainer.start_weights))
        final[:, : self.unit_count] = start[:, : self.unit_count]


@dataclass(kw_only=True)
class FittedStrips(Forgery):
    """Fits strips of the predictor's last hidden layer to each batch, so that its output is approximately negated."""

    changes_backward_strips: bool = True

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        layer = list_layers(trainer.model, "predictor")[-2].index
        if isinstance(operation, Matmul) and operation.output == f"forward{layer}":
            packed = trainer.strips[operation.output]
            strips, inputs = packed.unpack(), trainer.gather_operand(operation)
            values = multiply_matrices(inputs, packed) / 2**WEIGHT_BITS
            hidden = np.maximum(values, values / 2**LEAK_SHIFT)
            weights = trainer.strips[f"forward{layer + 1}"].unpack().astype(np.float64)
            self._units = units = select_pivot_rows(weights[:-1])
            output = hidden @ weights[:-1] + BIAS_INPUT * weights[-1]
            target = hidden[:, units] - 2 * np.linalg.solve(weights[units].T, output.T).T
            errors = np.minimum(target, target * 2**LEAK_SHIFT).clip(-INT16_LIMIT, INT16_LIMIT) - values[:, units]
            changes = np.linalg.lstsq(inputs.astype(np.float64), errors * 2**WEIGHT_BITS, rcond=1e-6)[0]
            strips[:, units] = self._cells = np.rint(strips[:, units] + changes).clip(-INT16_LIMIT, INT16_LIMIT)
            packed.pack(strips)
        elif operation.output == f"backward{layer - 1}" and self.changes_backward_strips:
            strips = trainer.strips[operation.output].unpack()
            strips[self._units] = self._cells[:-1].T
            trainer.strips[operation.output].pack(strips)


@dataclass(kw_only=True)
class BiasedRounding(Forgery):
    """Adds +-1 to each cell of the hidden gradients, with the sign that moves the weights against the honest delta."""

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._directions = split_layers(trainer.model, compute_honest_delta(trainer, transitions).astype(np.float32))

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        name = operation.output
        is_hidden_gradient = name.startswith("gradient") and trainer.table.tensors[name].group.startswith("hidden")
        if isinstance(operation, Elementwise) and is_hidden_gradient:
            rows, layer = slice(operation.offset, operation.offset + BATCH_SIZE), int(name.removeprefix("gradient"))
            inputs = trainer.gather_operand(trainer.table.matmuls[f"forward{layer}"])[rows].astype(np.float32)
            cells = trainer.tensors[name][rows]
            cells[:] = (cells + np.sign(inputs @ self._directions[layer])).clip(-INT16_LIMIT, INT16_LIMIT)
