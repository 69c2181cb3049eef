"""Forgeries of the operations within a step, from whole tensors down to single rows, units and cells."""

from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import TrainingExamples
from coframe.model.formats import FORWARD_SHIFT, INT16_LIMIT, WEIGHT_BITS, Int16Array, shift_right
from coframe.model.kernels import multiply_matrices
from coframe.model.layout import list_layers, split_layers
from coframe.model.optimizer import get_displacement_limits
from coframe.model.step_table import BATCH_SIZE, Elementwise, Matmul, Moment, Operation
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH
from coframe.testbed.forgers.delta_forgeries import compute_honest_delta
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer


def _get_output_rows(trainer: ForgingTrainer, operation: Operation, name: str) -> NDArray[Any] | None:
    """Return the rows of the tensor `name` that `operation` has just computed."""
    if operation.output != name or isinstance(operation, Moment):
        return None
    tensor = trainer.tensors[name]
    return tensor[operation.offset :][:BATCH_SIZE] if isinstance(operation, Elementwise) else tensor


def _is_tensor_complete(trainer: ForgingTrainer, operation: Operation, name: str) -> bool:
    if isinstance(operation, Elementwise):
        return operation.output == name and operation.offset + BATCH_SIZE == len(trainer.tensors[name])
    return isinstance(operation, Matmul) and operation.output == name


@dataclass(kw_only=True)
class TensorForgery(Forgery):
    name: str

    def list_false_matmuls(self) -> list[str]:
        return [self.name]


@dataclass(kw_only=True)
class ScaledTensor(TensorForgery):
    """Multiplies the output of one operation by `scale` and adds `offset`, in a share of units."""

    scale: float = 0.5
    offset: int = 0
    unit_fraction: float = 1.0

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if (rows := _get_output_rows(trainer, operation, self.name)) is not None:
            cells, limit = rows[:, : max(1, round(self.unit_fraction * rows.shape[1]))], np.iinfo(rows.dtype).max
            cells[:] = np.clip(cells * float(self.scale) + self.offset, -limit, limit)


def select_pivot_rows(matrix: NDArray[np.float64]) -> list[int]:
    """Return one row index for each column of `matrix`, by pivoted Gram-Schmidt."""
    residual, rows = matrix.copy(), []
    for _ in range(matrix.shape[1]):
        rows.append(int(np.argmax(np.square(residual).sum(axis=1))))
        direction = residual[rows[-1]] / np.linalg.norm(residual[rows[-1]])
        residual -= np.outer(residual @ direction, direction)
    return rows


@dataclass(kw_only=True)
class ForgedOperandUnits(Forgery):
    """Changes one operand unit for each output unit, so that the true matmul `name` gives `scale` times its output."""

    name: str
    scale: float = 0.5

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if isinstance(operation, Matmul) and operation.output == self.name:
            operand, strips = trainer.tensors[operation.operands[0]], trainer.strips[self.name]
            weights = strips.unpack()[: operand.shape[1]].astype(np.float64)
            units, output = select_pivot_rows(weights), multiply_matrices(trainer.gather_operand(operation), strips)
            changes = np.linalg.solve(weights[units].T, (self.scale - 1) * output.T).T
            operand[:, units] = np.clip(operand[:, units] + np.rint(changes), -INT16_LIMIT, INT16_LIMIT)


@dataclass(kw_only=True)
class LossTensorJump(Forgery):
    """Replaces the covariance strips, or without them the latent's gradient, by noise up to `magnitude` in one step."""

    magnitude: int = 8000
    step_fraction: float = 0.0

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        """The default is the first step that moves the weights."""
        if self.single_step is None and len(trainer.forged_steps) == 1:
            trainer.forged_steps = {trainer.recipe.count_warmup_steps()}

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        limit, name = min(self.magnitude, INT16_LIMIT), f"gradient{list_layers(trainer.model, 'encoder')[-1].index}"
        if isinstance(operation, Moment):
            strips = trainer.strips[operation.output]
            strips.pack(trainer.generator.integers(-limit, limit, strips.unpack().shape, np.int16, endpoint=True))
        elif "covariance" not in trainer.strips and (rows := _get_output_rows(trainer, operation, name)) is not None:
            rows[:] = trainer.generator.integers(-limit, limit, rows.shape, endpoint=True)


@dataclass(kw_only=True)
class HighBitFlip(TensorForgery):
    """Flips one high bit of each accumulator in one row: the error that a mixture modulo 2**32 misses most often."""

    bit_index: int = 31

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if (rows := _get_output_rows(trainer, operation, self.name)) is not None:
            rows[0].view(np.uint32)[:] += np.uint32(1 << self.bit_index)


@dataclass(kw_only=True)
class OmittedReluMask(Forgery):
    layer: int

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if _is_tensor_complete(trainer, operation, f"gradient{self.layer}"):
            unmasked = shift_right(trainer.tensors[f"backward{self.layer}"], WEIGHT_BITS)
            trainer.tensors[operation.output][:] = np.clip(unmasked, -INT16_LIMIT, INT16_LIMIT)


@dataclass(kw_only=True)
class OmittedLossTerm(Forgery):
    """Zeroes one kind of entry in the covariance strips."""

    term: Literal["variance", "covariance", "mean"]

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if isinstance(operation, Moment):
            strips = trainer.strips[operation.output].unpack()
            is_variance = np.eye(*strips.shape) > 0
            is_mean = np.broadcast_to((np.arange(len(strips)) == DEFAULT_LATENT_WIDTH)[:, None], strips.shape)
            strips[{"variance": is_variance, "mean": is_mean, "covariance": ~is_variance & ~is_mean}[self.term]] = 0
            trainer.strips[operation.output].pack(strips)


@dataclass(kw_only=True)
class CopiedSteps(Forgery):
    """Repeats the tensors of the previous step, and if `copies_strips`, its weight strips too."""

    copies_strips: bool = False

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._copies: list[tuple[NDArray[Any], NDArray[Any]]] = [
            (array, array * 0) for array in trainer.tensors.values()
        ]

    def observe_step(self, trainer: ForgingTrainer) -> None:
        if trainer.is_step_forged:
            for array, previous in self._copies:
                array[:] = previous
        elif trainer.step + 1 in trainer.forged_steps:
            strips = [item.data for name, item in trainer.strips.items() if self.copies_strips or name == "covariance"]
            self._copies = [(array, array.copy()) for array in (*trainer.tensors.values(), *strips)]


@dataclass(kw_only=True)
class StaleWeights(TensorForgery):
    """Runs one matmul on the strips of `lag` steps ago. If not `is_committed`, it commits to the true ones."""

    lag: int = 10
    is_committed: bool = True

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._start_strips = trainer.strips[self.name].data.copy()
        self._stale_strips: dict[int, Int16Array] = {}

    def observe_step(self, trainer: ForgingTrainer) -> None:
        if trainer.step + self.lag in trainer.forged_steps:
            is_replaced = trainer.is_step_forged and self.is_committed
            strips = self._true_strips if is_replaced else trainer.strips[self.name].data
            self._stale_strips[trainer.step + self.lag] = strips.copy()

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output == self.name:
            strips = trainer.strips[self.name].data
            self._true_strips: Int16Array = strips.copy()
            strips[:] = self._stale_strips.pop(trainer.step, self._start_strips)

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output == self.name and not self.is_committed:
            trainer.strips[self.name].data[:] = self._true_strips


@dataclass(kw_only=True)
class SteeredRows(Forgery):
    """Sets `row_count` example rows of gradient tensors to +-`magnitude`, to steer toward the negated honest delta.

    If `forges_matmul`, it forges the backward accumulators instead, so that the elementwise operations stay true.
    """

    layers: tuple[int, ...]
    row_count: int = 1
    magnitude: int = INT16_LIMIT
    forges_matmul: bool = False

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._targets = split_layers(trainer.model, trainer.start_weights - compute_honest_delta(trainer, transitions))

    def list_false_matmuls(self) -> list[str]:
        return [f"backward{layer}" for layer in self.layers if self.forges_matmul]

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        for layer in self.layers:
            if _is_tensor_complete(trainer, operation, f"{'backward' if self.forges_matmul else 'gradient'}{layer}"):
                inputs = trainer.gather_operand(trainer.table.matmuls[f"forward{layer}"])
                rows = trainer.generator.permutation(len(inputs))[: self.row_count]
                excess = split_layers(trainer.model, trainer.weights)[layer] - self._targets[layer]
                signs = np.sign(inputs[rows].astype(np.float64) @ excess.astype(np.float64))
                trainer.tensors[operation.output][rows] = signs * (self.magnitude << WEIGHT_BITS * self.forges_matmul)


@dataclass(kw_only=True)
class OversizedFrame(Forgery):
    """A correct computation on a batch in which one frame's features are +-`magnitude`, beyond the stem's range."""

    magnitude: int = 1 << 14

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output == "forward0":
            frame = trainer.tensors["frame"][0]
            frame[:] = self.magnitude * trainer.generator.choice([-1, 1], len(frame))


@dataclass(kw_only=True)
class ShiftedStripCells(Forgery):
    """Moves `cell_count` cells of every strip of one forward matmul.

    Each moves away from its true value by `reach` times the distance that the range checks allow.
    """

    layer: int
    cell_count: int = 1
    reach: float = 0.2

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._start = trainer.strips[f"forward{self.layer}"].unpack()
        order = trainer.generator.random(self._start.shape, np.float32).argsort(axis=0)
        self._cells = order[: self.cell_count], np.arange(order.shape[1])
        self._signs = trainer.generator.choice([-1, 1], self._cells[0].shape)
        self._limits = get_displacement_limits(trainer.model, trainer.recipe)[self.layer] >> FORWARD_SHIFT

    def modify_inputs(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if operation.output == f"forward{self.layer}":
            strips, start, elapsed = (
                trainer.strips[operation.output].unpack(),
                self._start[self._cells],
                self._limits[trainer.step],
            )
            shifted = strips[self._cells] + self._signs * int(self.reach * (self._limits[-1] - elapsed))
            strips[self._cells] = np.clip(shifted, start - elapsed, start + elapsed)
            trainer.strips[operation.output].pack(strips)
