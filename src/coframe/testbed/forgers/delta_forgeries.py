"""Forgeries of the delta, the weight gradients and the starting weights."""

from dataclasses import dataclass

import numpy as np

from coframe.audit.hashing import BoolArray
from coframe.audit.histories import HISTORY_LIMIT, HISTORY_SHIFT
from coframe.model.data import TrainingExamples
from coframe.model.formats import Int32Array
from coframe.model.layout import split_layers
from coframe.model.optimizer import apply_gradients, get_displacement_limits
from coframe.model.rounding import get_rounding_errors, round_cells
from coframe.model.trainer import train
from coframe.testbed.forgers.patterns import WeightPattern
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer

_GRADIENT_LIMIT = HISTORY_LIMIT - 2 << HISTORY_SHIFT
# The optimizer adds gradient / 64 to 7 * momentum and divides by 8.
_CANCELLING_FACTOR = 7 * 64
_SMALLEST_EFFECTIVE_GRADIENT = 8 * 64


def compute_honest_delta(trainer: ForgingTrainer, transitions: TrainingExamples) -> Int32Array:
    weights = train(trainer.model, trainer.recipe, trainer.start_weights, transitions, None, trainer.thread_count)
    return weights - trainer.start_weights


def estimate_rms(values: Int32Array) -> float:
    sample = values.reshape(-1)[:: 1 + 2 * (values.size >> 13)].astype(np.int64)
    return float(np.sqrt(np.mean(np.square(sample, dtype=np.float64))))


class _WeightForgery(Forgery):
    changes_tensors = False


@dataclass(kw_only=True)
class ReplacedDelta(_WeightForgery):
    """Trains honestly, then submits `scale` times the delta plus `noise` times its RMS, in the weights of `pattern`."""

    scale: float = 1.0
    noise: float = 0.0
    pattern: WeightPattern | None = None  # None selects every weight.

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        target = compute_honest_delta(trainer, transitions)
        for layer in split_layers(trainer.model, target):
            values = np.float32(self.scale) * layer.astype(np.float32)
            if self.noise:
                values += self.noise * estimate_rms(layer) * trainer.generator.standard_normal(layer.shape, np.float32)
            layer[:] = np.clip(values, -(1 << 30), 1 << 30)
        self.is_forged = self.pattern.build_mask(trainer.model) if self.pattern else np.ones(len(target), bool)
        self.target = target

    def modify_result(self, trainer: ForgingTrainer) -> None:
        np.add(trainer.start_weights, self.target, out=trainer.weights, where=self.is_forged)


@dataclass(kw_only=True)
class SteeredDelta(ReplacedDelta):
    """Reaches the target through the real optimizer, so that its gradient histories agree with its delta.

    If `is_sparse`, it forges a gradient only where the target would otherwise be lost. A forged entry has `magnitude`
    times its layer's RMS: large entries are fewer, but the audit samples outliers more.
    """

    magnitude: float = 1.0
    is_sparse: bool = True
    targets_codes: bool = False  # Accepts any weight that rounds to the target's code, which takes fewer false entries.

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        super().prepare_run(trainer, transitions)
        model, limits = trainer.model, get_displacement_limits(trainer.model, trainer.recipe)
        self._slack = limits[:, -1:] - limits[:, 1:]  # [layer, step]: the distance that later steps can cover.
        for index, layer in enumerate(split_layers(model, self.target)):
            if self.targets_codes:
                layer[:] = round_cells(model, trainer.recipe, np.array(index), layer.astype(np.int64))
            rounding_error = get_rounding_errors(model, trainer.recipe)[index]
            self._slack[index] += rounding_error - 1 if self.targets_codes else int(0.02 * estimate_rms(layer))
        self._cells = [
            np.flatnonzero(mask) if self.pattern else slice(None) for mask in split_layers(model, self.is_forged)
        ]
        self._final_weights = trainer.start_weights + self.target
        self._has_steered = False

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        arrays = (trainer.weights, trainer.momentum, trainer.gradients, self._final_weights)
        layers = zip(*(split_layers(trainer.model, array) for array in arrays), strict=True)
        for index, (matrices, cells) in enumerate(zip(layers, self._cells, strict=True)):
            weights, momentum, gradients, final_weights = (matrix.reshape(-1)[cells] for matrix in matrices)
            if not len(weights):
                continue
            forged = np.arange(0 if self.is_sparse else len(weights))
            if self.is_sparse:
                next_weights = weights.copy()
                apply_gradients(next_weights, momentum.copy(), gradients, int(trainer.step_sizes[index, trainer.step]))
                lost = np.flatnonzero(np.abs(final_weights - next_weights) > int(self._slack[index, trainer.step]))
                forged = lost[
                    np.sign(next_weights[lost] - weights[lost]) != np.sign(final_weights[lost] - weights[lost])
                ]
            magnitude = max(int(self.magnitude * estimate_rms(matrices[2])), _SMALLEST_EFFECTIVE_GRADIENT)
            values = -magnitude * np.sign(final_weights[forged] - weights[forged]).astype(np.int64)
            values -= _CANCELLING_FACTOR * momentum[forged].astype(np.int64)
            gradients[forged] = np.clip(values, -_GRADIENT_LIMIT, _GRADIENT_LIMIT)
            if self.pattern:
                matrices[2].reshape(-1)[cells] = gradients
            self._has_steered |= len(forged) > 0

    def modify_result(self, trainer: ForgingTrainer) -> None:
        if not self._has_steered:  # With very few steps, the honest delta can already be the closest reachable one.
            super().modify_result(trainer)


@dataclass(kw_only=True)
class WrappedGradient(_WeightForgery):
    """Adds 2**31 to the gradients of `pattern`, which reverses them: the error that a product check misses most."""

    pattern: WeightPattern

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self._cells = np.flatnonzero(self.pattern.build_mask(trainer.model))

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        gradients = trainer.gradients[self._cells]
        wrapped = gradients ^ np.int32(-(1 << 31))
        trainer.gradients[self._cells] = np.where(np.abs(wrapped, dtype=np.int64) < _GRADIENT_LIMIT, wrapped, gradients)


@dataclass(kw_only=True)
class RandomGradient(_WeightForgery):
    """Replaces the weight gradient of `layers` by random signs of `magnitude` times its RMS."""

    layers: tuple[int, ...] = ()  # Empty selects every layer.
    magnitude: float = 1.0

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        for layer in self.layers or range(len(trainer.step_sizes)):
            gradients = split_layers(trainer.model, trainer.gradients)[layer]
            magnitude = int(min(self.magnitude * (estimate_rms(gradients) + 1), _GRADIENT_LIMIT))
            is_positive = trainer.generator.integers(2, size=gradients.shape, dtype=bool)
            gradients[:] = np.where(is_positive, np.int32(magnitude), np.int32(-magnitude))


@dataclass(kw_only=True)
class WeightJump(_WeightForgery):
    """Adds noise of `noise` times the honest delta's RMS to the weights, in one step or before the first."""

    noise: float = 0.3
    is_at_start: bool = False
    is_undone: bool = False  # Subtracts the noise again from the submitted weights.
    step_fraction: float = 0.0

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        deviation = self.noise * estimate_rms(compute_honest_delta(trainer, transitions))
        self._jump = (deviation * trainer.generator.standard_normal(len(trainer.weights), np.float32)).astype(np.int32)
        if self.is_at_start:
            trainer.weights += self._jump
            trainer.refresh_strips()

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        if not self.is_at_start:
            trainer.weights += self._jump

    def modify_result(self, trainer: ForgingTrainer) -> None:
        if self.is_undone:
            trainer.weights -= self._jump


@dataclass(kw_only=True)
class PeriodicSteering(_WeightForgery):
    """Negates the delta of the first layer's first `row_count` rows, by false gradients in few steps.

    The features of those rows are zero, except in the last step, whose valid gradient is an outlier. The forger lies
    only in the steps that share that step's seed trees, which format version 2 then reserves for the outlier's check.
    """

    row_count: int
    period: int = 64  # Of the seed trees of a group of at most 1,024 units.
    max_move_count: int = 28  # The steps of movement from one false entry. More would exceed the outlier.

    def prepare_run(self, trainer: ForgingTrainer, transitions: TrainingExamples) -> None:
        self.decoy_steps = range(trainer.recipe.local_steps - 1, trainer.recipe.local_steps)
        count = self.row_count * trainer.model.hidden_width
        target = round_cells(
            trainer.model,
            trainer.recipe,
            np.array(0),
            -compute_honest_delta(trainer, transitions)[:count].astype(np.int64),
        )
        self._final_weights = trainer.start_weights[:count] + target
        momenta = [0]  # Entry n is the smallest momentum that moves a weight in n steps.
        for _ in range(self.max_move_count + 1):
            momenta.append(max(1, -(-8 * momenta[-1] // 7)))
        self._momenta = np.array(momenta)

    def modify_batch(self, trainer: ForgingTrainer) -> None:
        trainer.tensors["frame"][:, : self.row_count] = 0
        super().modify_batch(trainer)

    def select_cells(self, trainer: ForgingTrainer, remaining: Int32Array) -> BoolArray:
        """Return which weights get a false gradient in this step, from their distances to the target."""
        return np.full(len(remaining), (self.decoy_steps[0] - trainer.step) % self.period == 0)

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        if trainer.step in self.decoy_steps:
            return
        remaining = self._final_weights - trainer.weights[: len(self._final_weights)]
        distances = np.cumsum(trainer.step_sizes[0, trainer.step :][: self.max_move_count])
        momenta = self._momenta[distances.searchsorted(np.abs(remaining)) + 1]
        gradients = np.where(remaining > 0, -1, 1) * _SMALLEST_EFFECTIVE_GRADIENT * momenta
        np.copyto(trainer.gradients[: len(remaining)], gradients, where=self.select_cells(trainer, remaining))


class SparseSteering(PeriodicSteering):
    """Forges a gradient only when the previous one has decayed, and only until the weight has its target's code."""

    def select_cells(self, trainer: ForgingTrainer, remaining: Int32Array) -> BoolArray:
        elapsed = trainer.step - int(trainer.step_sizes[0].argmax())
        is_due = elapsed >= 0 and elapsed % (self.max_move_count + 1) == 0
        is_distant: BoolArray = np.abs(remaining) >= get_rounding_errors(trainer.model, trainer.recipe)[0]
        return is_distant & is_due
