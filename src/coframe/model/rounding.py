"""The recipe's last operation: a compact delta is the exact one, rounded to a multiple of each layer's step.

The steps follow from the configuration alone, so a site chooses nothing.
"""

import math
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model.formats import MASTER_LIMIT, Int32Array, Int64Array
from coframe.model.layout import get_layer_shapes, split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.protocol.model_config import ModelConfig, Recipe

MAX_CODE = 127
MIN_COARSE_WEIGHT_COUNT = 1 << 19  # Smaller layers cost few bytes, so they get a finer step.
# In quarters of the Euclidean norm of a layer's step sizes. The RMS of an honest delta is 2 to 5 such norms.
COARSE_STEP_QUARTERS, FINE_STEP_QUARTERS = 10, 4

Codes = NDArray[np.int8 | np.int32]
"""A delta as int8 multiples of each layer's step, or as int32 Q24 values."""


class RoundingGrid(NamedTuple):
    """For each layer, the Q24 step and the largest magnitude of a code. Their product is within the recipe's reach."""

    steps: Int32Array
    code_limits: Int32Array


class DeltaLayer(NamedTuple):
    """One layer of a delta, whose Q24 values are `codes * step`. Passes over int8 codes read a quarter of the bytes."""

    codes: Codes
    step: int = 1  # Always 1 for int32 codes.

    def decode_values(self) -> Int32Array:
        values: Int32Array = np.multiply(self.codes, self.step, dtype=np.int32)
        return values

    def gather_values(self, indices: NDArray[np.integer], axis: int | None = None) -> Int32Array:
        """Return the values at `indices` along `axis`, or in the flattened layer."""
        return DeltaLayer(self.codes.take(indices, axis), self.step).decode_values()


def split_delta(model: ModelConfig, recipe: Recipe, codes: Codes) -> list[DeltaLayer]:
    """Return views of the layers of a flat delta."""
    layers = split_layers(model, codes)
    steps = get_rounding_grid(model, recipe).steps.tolist() if codes.dtype == np.int8 else [1] * len(layers)
    return list(map(DeltaLayer, layers, steps))


@cache
def get_rounding_grid(model: ModelConfig, recipe: Recipe) -> RoundingGrid:
    steps, code_limits, coarse_quarters = [], [], recipe.rounding_quarters or COARSE_STEP_QUARTERS
    for shape, step_sizes in zip(get_layer_shapes(model), get_step_sizes(model, recipe).tolist(), strict=True):
        quarters = coarse_quarters if math.prod(shape) >= MIN_COARSE_WEIGHT_COUNT else FINE_STEP_QUARTERS
        target_step = max(1, math.isqrt(sum(size * size for size in step_sizes)) * quarters // 4)
        reach = min(sum(step_sizes), 2 * MASTER_LIMIT)
        # A Huffman code has two symbols, even for a layer that cannot move. Version 2 refuses such a payload.
        code_limits.append(min(MAX_CODE, max(-(-reach // target_step), 1 if recipe.rounding_quarters else 0)))
        steps.append(max(1, reach // max(1, code_limits[-1])))
    return RoundingGrid(np.array(steps, np.int32), np.array(code_limits, np.int32))


def compute_codes(values: Int32Array, steps: Int32Array, code_limits: Int32Array) -> Int32Array:
    """Return the nearest multiples of `steps`, as codes. A tie rounds up."""
    codes: Int32Array = ((values + steps // 2) // steps).clip(-code_limits, code_limits)
    return codes


def round_cells(model: ModelConfig, recipe: Recipe, layers: NDArray[np.integer], values: Int64Array) -> Int64Array:
    """Return what a payload holds for the exact deltas `values` of weights in the layers with the indices `layers`."""
    if not recipe.has_compact_delta:
        return values
    steps, code_limits = (array[layers] for array in get_rounding_grid(model, recipe))
    return np.asarray(compute_codes(values.astype(np.int32), steps, code_limits) * steps, np.int64)


def get_rounding_errors(model: ModelConfig, recipe: Recipe) -> Int32Array:
    """Return for each layer a bound on |rounded delta - exact delta|, for any delta that the recipe can reach."""
    steps, code_limits = get_rounding_grid(model, recipe)
    errors: Int32Array = np.maximum((steps + 1) // 2, code_limits) * recipe.has_compact_delta
    return errors
