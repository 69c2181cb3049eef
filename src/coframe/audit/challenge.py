"""What the first seed selects. The prover and the verifier derive it with the same integer arithmetic."""

import numpy as np

from coframe.audit.hashing import draw_evenly, draw_integers, draw_proportionally, draw_words, sort_distinct
from coframe.audit.histories import HISTORY_SHIFT, WeightCells
from coframe.audit.layout import MAX_ROW_COUNT, build_trace_layout
from coframe.audit.masks import assign_tree_ranges
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.layout import get_layer_shapes, get_parameter_count
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe

BLOCK_SIDE = 4  # Opening 4 + 4 columns checks 16 history entries.
BLOCK_CELL_COUNT = BLOCK_SIDE**2

# An entry's ratio is its magnitude relative to the mean magnitude of its history, in these units.
UNIT_RATIO = 256
OUTLIER_ENTRY_RATIO = 16 * UNIT_RATIO
OUTLIER_STEP_RATIO = 5 * UNIT_RATIO  # Of the mean ratio in one layer.
# Products are checked modulo 2**32, where an error that is a multiple of 2**29 passes more often.
_WRAPPING_MAGNITUDE = 1 << 28 - HISTORY_SHIFT


def count_scattered_cells(model: ModelConfig, policy: AuditPolicy) -> list[int]:
    """Return for each layer the number of equal intervals of its weights, each of which gets one history."""
    total = get_parameter_count(model)
    shares = (-(-policy.scattered_cell_count * rows * columns // total) for rows, columns in get_layer_shapes(model))
    return [max(share, policy.min_cells_per_layer - 1) for share in shares]


class Challenge:
    """The weights whose gradient histories are sent, and the coefficients of the mixtures.

    `cells` has the scattered weights of each layer, then one bias of each layer, then one block of each layer.
    """

    def __init__(self, model: ModelConfig, recipe: Recipe, policy: AuditPolicy, seed: bytes) -> None:
        self.model, self.policy, self.seed = model, policy, seed
        self.layout, self.step_count = build_trace_layout(model), recipe.local_steps
        self.tree_ranges = assign_tree_ranges(model, self.step_count, policy)
        row_counts, widths = np.array(get_layer_shapes(model)).T
        layers, counts = np.arange(len(widths)), np.array(count_scattered_cells(model, policy))

        owners, intervals = layers.repeat(counts), np.concatenate([np.arange(count) for count in counts])
        sizes = (row_counts * widths)[owners]
        indices = (intervals * sizes + draw_integers(seed, "cells", len(owners), sizes)) // counts[owners]
        scattered = (owners, *np.divmod(indices, widths[owners]))
        biases = (layers, row_counts - 1, draw_integers(seed, "biases", len(layers), widths))
        # A block has adjacent rows and adjacent columns, whose leaves share most of a Merkle path.
        first_rows, first_columns = (
            BLOCK_SIDE * draw_integers(seed, label, len(layers), limits // BLOCK_SIDE)[:, None]
            for label, limits in (("block rows", row_counts - 1), ("block columns", widths))
        )
        rows, columns = np.divmod(np.arange(BLOCK_CELL_COUNT), BLOCK_SIDE)
        blocks = (layers.repeat(BLOCK_CELL_COUNT), (first_rows + rows).ravel(), (first_columns + columns).ravel())

        self.cells = WeightCells(*(np.concatenate(parts) for parts in zip(scattered, biases, blocks, strict=True)))
        self.layer_count, self.single_cell_count = len(layers), len(owners) + len(layers)
        self.coefficients = draw_words(seed, "coefficients", self.step_count * MAX_ROW_COUNT).reshape(-1, MAX_ROW_COUNT)


class StepSample:
    """The drawn steps. The uniform draws do not depend on the `histories` that the prover claims."""

    def __init__(self, challenge: Challenge, histories: Int32Array) -> None:
        policy, step_count, layers = challenge.policy, challenge.step_count, challenge.cells.layers
        magnitudes = np.abs(histories.T, dtype=np.int64, order="C")
        # [cell, step]
        self.ratios: Int64Array = magnitudes * UNIT_RATIO // (magnitudes.sum(axis=1, keepdims=True) // step_count + 1)
        layer_ratios = [self.ratios[layers == layer] for layer in range(challenge.layer_count)]
        self.step_ratios: Int64Array = np.max([part.sum(axis=0) // len(part) for part in layer_ratios], axis=0)
        self.wrapping_cells = np.flatnonzero(magnitudes.max(axis=1) >= _WRAPPING_MAGNITUDE)
        self.outlier_steps = self._draw_outlier_steps(challenge.seed, policy.outlier_draw_count)
        uniform_steps = draw_evenly(challenge.seed, "steps", policy.step_draw_count, step_count)
        self.drawn_steps = np.concatenate([uniform_steps, self.outlier_steps])
        self.distinct_steps = sort_distinct(self.drawn_steps)

    def _draw_outlier_steps(self, seed: bytes, count: int) -> Int64Array:
        """Divide `count` draws among the outlier steps in proportion to the cubes of their ratios."""
        weights = np.where(self.step_ratios >= OUTLIER_STEP_RATIO, self.step_ratios >> 6, 0) ** 3  # Each below 2**46.
        return draw_proportionally(seed, "outlier steps", count, weights)
