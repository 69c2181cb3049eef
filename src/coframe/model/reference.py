"""Training in NumPy: the definition that the native trainer must match bit for bit."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import Transitions
from coframe.model.formats import BIAS_INPUT, MASTER_LIMIT, Int16Array, Int32Array, quantize_weights, shift_right
from coframe.model.layout import list_layers, split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.model.step_table import (
    BATCH_SIZE,
    MOMENT_SHIFT,
    MOMENT_TARGET,
    Elementwise,
    Matmul,
    Moment,
    build_step_table,
)
from coframe.protocol.model_config import ModelConfig, Recipe

WEIGHT_GRADIENT_SHIFT = 6  # Keeps |momentum| <= 2**25.

Tensors = Mapping[str, NDArray[Any]]


class StepValues(NamedTuple):
    tensors: Tensors  # [row, unit] for each tensor of the step table.
    strips: Mapping[str, Int16Array]  # [input, output unit] for each matmul.


def multiply_wrapped(left: Int16Array, right: Int16Array) -> Int32Array:
    """Return `left @ right` modulo 2**32. Up to 2**23 products below 2**30 sum exactly in float64."""
    product: Int32Array = (left.astype(np.float64) @ right).astype(np.int64).astype(np.int32)
    return product


def gather_operand(tensors: Tensors, matmul: Matmul) -> Int16Array:
    """Return the left operand of `matmul`, with its bias unit."""
    row_count = len(tensors[matmul.output])
    bias_units = np.full((row_count, int(matmul.has_bias)), BIAS_INPUT, np.int16)
    return np.hstack([*(tensors[name][:row_count] for name in matmul.operands), bias_units])


def compute_step(model: ModelConfig, weights: Int32Array, transitions: Transitions, step: int) -> StepValues:
    """Run the step table on batch `step` of `transitions`."""
    table, matrices = build_step_table(model), split_layers(model, quantize_weights(weights))
    tensors: dict[str, NDArray[Any]] = {
        name: np.zeros((spec.row_count, spec.width), np.int32 if spec.is_accumulator else np.int16)
        for name, spec in table.tensors.items()
    }
    batch = slice(step * BATCH_SIZE, (step + 1) * BATCH_SIZE)
    tensors["frame"][:] = np.vstack([transitions.current[batch], transitions.next[batch]])
    tensors["action"][:] = transitions.actions[batch]
    strips = {
        name: matrices[matmul.layer] if matmul.has_bias else matrices[matmul.layer][: table.tensors[name].width].T
        for name, matmul in table.matmuls.items()
        if matmul.layer is not None
    }
    for operation in table.operations:
        match operation:
            case Matmul(output):
                tensors[output][:] = multiply_wrapped(gather_operand(tensors, operation), strips[output])
            case Elementwise(output, offset):
                inputs = (tensors[cell.tensor][cell.offset : cell.offset + BATCH_SIZE] for cell in operation.cells)
                tensors[output][offset : offset + BATCH_SIZE] = operation.apply(*inputs)
            case Moment(output, operand):
                products = multiply_wrapped(gather_operand(tensors, table.matmuls[output]).T, tensors[operand])
                deviation = products - MOMENT_TARGET * np.eye(*products.shape, dtype=np.int64)
                strips[output] = shift_right(deviation, MOMENT_SHIFT).astype(np.int16)
    return StepValues(tensors, strips)


def compute_weight_gradients(model: ModelConfig, tensors: Tensors) -> Int32Array:
    """Return the flat gradient: for each weight, the dot product of its input unit and its output unit's gradient."""
    matmuls, gradients = build_step_table(model).matmuls, []
    for layer in list_layers(model):
        inputs = gather_operand(tensors, matmuls[f"forward{layer.index}"])
        gradients.append(multiply_wrapped(inputs.T, tensors[f"gradient{layer.index}"]).ravel())
    return np.concatenate(gradients)


def apply_sign_momentum(
    weights: Int32Array, momentum: Int32Array, gradients: Int32Array, step_sizes: Int32Array | int
) -> tuple[Int32Array, Int32Array]:
    """Return the weights and the momentum after one step."""
    total = 7 * momentum + shift_right(gradients, WEIGHT_GRADIENT_SHIFT)
    momentum = (np.sign(total) * (np.abs(total) // 8)).astype(np.int32)  # Toward zero, so that it decays to 0.
    return np.clip(weights - np.sign(momentum) * step_sizes, -MASTER_LIMIT, MASTER_LIMIT), momentum


def train_weights(
    model: ModelConfig, recipe: Recipe, start_weights: Int32Array, transitions: Transitions
) -> Int32Array:
    """Return the weights after `recipe.local_steps` steps."""
    weights, momentum = start_weights, np.zeros_like(start_weights)
    layer_sizes = [matrix.size for matrix in split_layers(model, weights)]
    for step, step_sizes in enumerate(get_step_sizes(model, recipe).T):
        gradients = compute_weight_gradients(model, compute_step(model, weights, transitions, step).tensors)
        weights, momentum = apply_sign_momentum(weights, momentum, gradients, step_sizes.repeat(layer_sizes))
    return weights
