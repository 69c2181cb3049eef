"""Sign momentum: each weight moves by at most the step size, against the sign of its momentum."""

import numpy as np

from coframe.model.formats import Int16Array, Int32Array, Int64Array, check_shape, flatten_to_row
from coframe.model.kernels import PackedMatrix
from coframe.model.layout import get_layer_shapes
from coframe.model.program import Instruction, Opcode, Program
from coframe.protocol.model_config import ModelConfig, Recipe

# A sign step changes a layer's output in proportion to its input count, so wider layers take smaller steps.
FULL_STEP_INPUT_COUNT = 256


def get_step_sizes(model: ModelConfig, recipe: Recipe) -> Int32Array:
    """Return the Q24 step sizes [layer, step]."""
    input_counts = np.array([max(rows - 1, FULL_STEP_INPUT_COUNT) for rows, _ in get_layer_shapes(model)])
    initial_sizes = recipe.step_size * FULL_STEP_INPUT_COUNT // input_counts
    warmup_count, steps = recipe.count_warmup_steps(), np.arange(recipe.local_steps)
    # Full steps along the momentum of the whole warm-up would overshoot, so the size rises for half as long again.
    ramp_length = warmup_count // 2 + 1
    factors = (recipe.local_steps - steps) * np.clip(steps - warmup_count + 1, 0, ramp_length)
    return (np.outer(initial_sizes, factors) // ((recipe.local_steps - warmup_count) * ramp_length)).astype(np.int32)


def get_displacement_limits(model: ModelConfig, recipe: Recipe) -> Int64Array:
    """Return [layer, step] bounds on |weight before the step - starting weight|. The last column bounds the delta."""
    return np.pad(np.cumsum(get_step_sizes(model, recipe), axis=1, dtype=np.int64), ((0, 0), (1, 0)))


def apply_gradients(weights: Int32Array, momentum: Int32Array, gradients: Int32Array, step_size: int) -> None:
    """Take one step in place on equally shaped contiguous arrays."""
    operands = tuple(flatten_to_row(array) for array in (weights, momentum, np.ascontiguousarray(gradients)))
    Program([Instruction(Opcode.APPLY_GRADIENTS, operands, (step_size,))]).run()


def update_block(
    weights: Int32Array, momentum: Int32Array, inputs: Int16Array, output_gradients: Int16Array, step_size: int
) -> None:
    """Take one step in place on a block of weights, with the gradient `inputs.T @ output_gradients`."""
    check_shape("inputs", inputs, (len(output_gradients), len(weights)))
    check_shape("output_gradients", output_gradients, (len(inputs), weights.shape[1]))
    factors = (PackedMatrix.from_matrix(matrix).panels for matrix in (inputs, output_gradients))
    Program([Instruction(Opcode.UPDATE, (weights, momentum, *factors, np.array([[step_size]], np.int32)))]).run()


def replay_histories(start_weights: Int32Array, histories: Int32Array, step_sizes: Int32Array) -> Int32Array:
    """Replay cells from their gradient histories [cell, step] and step sizes [cell, step].

    Return the weights [cell, step] before each step; the last column holds the final weights.
    """
    weights = np.empty((len(histories), histories.shape[1] + 1), np.int32)
    weights[:, 0] = start_weights
    operands = (weights, np.ascontiguousarray(histories), np.ascontiguousarray(step_sizes))
    Program([Instruction(Opcode.REPLAY, operands)]).run()
    return weights
