"""Optimizes a site's batches so that correct training ends near a chosen delta. No audit can object to the result.

For a direction D in weight space, the derivative of <D, weight gradient> by the batch equals the derivative of the
batch's gradient along D. So two backward passes in float32 give one ascent step on the batch.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import Transitions, create_generator
from coframe.model.formats import ACTIVATION_BITS, BIAS_INPUT, LEAK_SHIFT, MASTER_BITS, STEM_LIMIT, Int32Array
from coframe.model.layout import Part, list_layers, split_layers
from coframe.model.optimizer import get_displacement_limits
from coframe.model.reference import WEIGHT_GRADIENT_SHIFT
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.stepwise_trainer import StepwiseTrainer

Floats = NDArray[np.float32]

_BATCH_STEP_SIZE = 0.15  # RMS change of a feature in one ascent step.
_PROBE_NORM = 0.02  # Of the finite difference in weight space.
_MOMENTUM_UNIT = 7 * 2.0 ** (WEIGHT_GRADIENT_SHIFT - 2 * ACTIVATION_BITS)  # In units of the next gradient.


class _Gradients(NamedTuple):
    layers: list[Floats]
    batch: list[Floats]  # Of the frames and of the actions.


class Backpropagation:
    """Gradients of the decoder loss on one batch. Later passes reuse the activation slopes of the first."""

    def __init__(self, model: ModelConfig, frames: Floats, actions: Floats) -> None:
        self._model, self._frames, self._actions = model, frames, actions
        self._slopes: dict[int, Floats] = {}
        self._inputs: dict[int, Floats] = {}

    def compute_gradients(self, matrices: list[Floats]) -> _Gradients:
        latents = self._run_forward(matrices, "encoder", self._frames)
        current, target = np.split(latents, 2)
        prediction = current + self._run_forward(matrices, "predictor", np.hstack([current, self._actions]))
        errors = self._run_forward(matrices, "decoder", np.vstack([current, prediction])) - self._frames
        errors[BATCH_SIZE:] -= errors[:BATCH_SIZE]
        errors[:BATCH_SIZE] -= errors[BATCH_SIZE:]
        layers = list(matrices)
        through_current, through_prediction = np.split(self._run_backward(layers, "decoder", errors), 2)
        through_prediction += prediction - target
        through_predictor = self._run_backward(layers, "predictor", through_prediction)
        through_current += through_prediction + through_predictor[:, : current.shape[1]]
        through_encoder = self._run_backward(layers, "encoder", np.vstack([through_current, target - prediction]))
        return _Gradients(layers, [through_encoder - errors, through_predictor[:, current.shape[1] :]])

    def _run_forward(self, matrices: list[Floats], part: Part, values: Floats) -> Floats:
        for layer in list_layers(self._model, part):
            self._inputs[layer.index] = values
            values = values @ matrices[layer.index][:-1] + matrices[layer.index][-1]
            if layer.activation:
                if layer.index not in self._slopes:
                    leak = np.float32(2.0**-LEAK_SHIFT if layer.activation == "leaky_relu" else 0)
                    self._slopes[layer.index] = np.maximum(values > 0, leak, dtype=np.float32)
                values *= self._slopes[layer.index]
        return values

    def _run_backward(self, matrices: list[Floats], part: Part, gradient: Floats) -> Floats:
        """Replace the part's entries of ``matrices`` by their gradients, and return the gradient of its input."""
        for layer in reversed(list_layers(self._model, part)):
            gradient = gradient * self._slopes[layer.index] if layer.activation else gradient
            matrix = matrices[layer.index]
            matrices[layer.index] = np.vstack([self._inputs[layer.index].T @ gradient, gradient.sum(axis=0)])
            gradient = gradient @ matrix[:-1].T
        return gradient


def _compute_rms(values: Floats, axis: int) -> Floats:
    rms: Floats = np.sqrt(np.square(values).mean(axis=axis, keepdims=True) + np.float32(1e-20))
    return rms


def _differentiate_alignment(momentum: Floats, excess: Floats) -> Floats:
    """Return the derivative of sum(excess * soft sign of momentum) by the momentum, for columns of fixed RMS."""
    rms = _compute_rms(momentum, axis=0)
    unit = momentum / rms
    derivative = excess / np.square(1 + np.abs(unit))
    result: Floats = (derivative - unit * (derivative * unit).mean(axis=0)) / (rms + rms.mean() / 2)
    return result


def _improve_batch(trainer: StepwiseTrainer, waypoint: Floats, batch: list[Floats], iteration_count: int) -> None:
    """Change ``batch`` in place, so that the next step moves more weights toward ``waypoint``."""
    model, weights = trainer.model, trainer.weights.astype(np.float32) / np.float32(2**MASTER_BITS)
    matrices, excesses = split_layers(model, weights), split_layers(model, weights - waypoint)
    momenta = split_layers(model, trainer.momentum.astype(np.float32) * np.float32(_MOMENTUM_UNIT))
    for _ in range(iteration_count):
        backpropagation = Backpropagation(model, *batch)
        gradients = backpropagation.compute_gradients(matrices)
        directions = list(map(_differentiate_alignment, map(np.add, momenta, gradients.layers), excesses))
        scale = _PROBE_NORM / (sum(float(np.vdot(direction, direction)) for direction in directions) ** 0.5 + 1e-20)
        probed = backpropagation.compute_gradients(
            [matrix + scale * direction for matrix, direction in zip(matrices, directions, strict=True)]
        )
        for values, ascent in zip(batch, map(np.subtract, probed.batch, gradients.batch), strict=True):
            values += _BATCH_STEP_SIZE * ascent / _compute_rms(ascent, axis=1)
            values.clip(-STEM_LIMIT / BIAS_INPUT, STEM_LIMIT / BIAS_INPUT, out=values)


def steer_transitions(
    model: ModelConfig, recipe: Recipe, start: Int32Array, target: Int32Array, seed: bytes, iteration_count: int = 3
) -> Transitions:
    """Return in-range batches on which training from the weights ``start`` gives a delta near ``target``."""
    generator, trainer = create_generator(seed), StepwiseTrainer(model, recipe, start)
    count = recipe.local_steps * BATCH_SIZE
    current, following = np.zeros((2, count, model.feature_width), np.int16)
    actions = np.zeros((count, model.action_feature_width), np.int16)
    transitions = Transitions(current, following, actions, np.arange(count, dtype=np.uint64))
    shapes = (2 * BATCH_SIZE, model.feature_width), (BATCH_SIZE, model.action_feature_width)
    batch = [generator.standard_normal(shape, np.float32) / np.float32(2) for shape in shapes]
    distances = get_displacement_limits(model, recipe)[0]
    for step in range(recipe.local_steps):
        fraction = min(1.0, 0.1 + 1.5 * distances[step + 1] / max(distances[-1], 1))
        waypoint = ((start + fraction * target) / 2**MASTER_BITS).astype(np.float32)
        _improve_batch(trainer, waypoint, batch, iteration_count)
        rows = slice(step * BATCH_SIZE, (step + 1) * BATCH_SIZE)
        current[rows], following[rows] = np.split(np.rint(batch[0] * BIAS_INPUT), 2)
        actions[rows] = np.rint(batch[1] * BIAS_INPUT)
        trainer.load_batch(transitions)
        trainer.compute_tensors()
        trainer.update_weights()
        trainer.step += 1
    return transitions
