"""The gradients of single weights in every step. Arrays are [step, cell]."""

from typing import NamedTuple

import numpy as np

from coframe.audit import _native
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.layout import get_layer_offsets, get_layer_shapes
from coframe.protocol.model_config import ModelConfig

# The optimizer divides a gradient by 64 and the new momentum by 8, so multiples of 512 reach every momentum.
HISTORY_SHIFT = 9
HISTORY_LIMIT = (1 << 31 - HISTORY_SHIFT) - 1


class WeightCells(NamedTuple):
    layers: Int64Array
    rows: Int64Array
    columns: Int64Array

    def get_parameter_indices(self, model: ModelConfig) -> Int64Array:
        offsets, widths = np.array(get_layer_offsets(model)), np.array(get_layer_shapes(model))[:, 1]
        indices: Int64Array = offsets[self.layers] + self.rows * widths[self.layers] + self.columns
        return indices


def compute_momenta(gradients: Int32Array, start_momenta: Int32Array | int = 0) -> Int32Array:
    """Return the momentum before each step, and after the last."""
    momenta = np.empty((len(gradients) + 1, gradients.shape[1]), np.int32)
    momenta[0] = start_momenta
    _native.advance_momenta(np.ascontiguousarray(gradients), momenta)
    return momenta


def reduce_gradients(gradients: Int32Array) -> Int32Array:
    """Return histories such that the gradients `histories << HISTORY_SHIFT` give the same momenta as `gradients`."""
    momenta = compute_momenta(gradients)
    decayed = (7 * momenta[:-1] + 7 * (momenta[1:] < 0).astype(np.int32)) >> 3  # The division truncates toward zero.
    histories: Int32Array = np.clip(momenta[1:] - decayed, -HISTORY_LIMIT, HISTORY_LIMIT)
    return histories
