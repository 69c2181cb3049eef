"""Fixed-point formats. Qn denotes n fractional bits. `native/arithmetic.h` states the overflow bounds."""

import numpy as np
from numpy.typing import NDArray

from coframe.protocol.errors import CoframeError

Int16Array = NDArray[np.int16]
Int32Array = NDArray[np.int32]
Int64Array = NDArray[np.int64]

ACTIVATION_BITS = 10  # Features, activations, latents and gradients: int16.
WEIGHT_BITS = 12  # Forward weights: int16.
MASTER_BITS = 24  # Master weights and deltas: int32.
FORWARD_SHIFT = MASTER_BITS - WEIGHT_BITS
LEAK_SHIFT = 3  # The leaky ReLU's slope below 0 is 1/8.

INT16_LIMIT = 32767
MASTER_LIMIT = INT16_LIMIT << FORWARD_SHIFT
BIAS_INPUT = 1 << ACTIVATION_BITS  # The constant 1.0 that multiplies a bias row.
STEM_LIMIT = 2 << ACTIVATION_BITS  # Bound on the magnitude of a stem feature.


class ShapeError(CoframeError):
    """An array does not have the shape that the model configuration implies."""


def check_shape(name: str, array: NDArray[np.generic], expected: tuple[int, ...]) -> None:
    if array.shape != expected:
        raise ShapeError(f"{name} has shape {array.shape}, expected {expected}")


def flatten_to_row(array: NDArray[np.integer]) -> NDArray[np.integer]:
    """Return a [1, size] view of `array`, through which a kernel can write."""
    if not array.flags.c_contiguous:
        raise ShapeError(f"array of shape {array.shape} has strides {array.strides}, expected a contiguous array")
    return array.reshape(1, -1)


def shift_right(values: NDArray[np.integer], shift: int) -> Int64Array:
    """Divide by 2**shift, rounding half up."""
    return (values.astype(np.int64) + (1 << shift >> 1)) >> shift


def quantize_weights(weights: NDArray[np.integer]) -> Int16Array:
    """Convert Q24 master weights to Q12 forward weights."""
    return np.clip(shift_right(weights, FORWARD_SHIFT), -INT16_LIMIT, INT16_LIMIT).astype(np.int16)
