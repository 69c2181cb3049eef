"""What the first seed selects. The prover and the verifier derive it with the same integer arithmetic."""

from typing import Generic, TypeVar

import numpy as np

from coframe.audit.hashing import draw_integers, draw_words
from coframe.audit.histories import WeightCells
from coframe.audit.layout import MAX_ROW_COUNT, build_trace_layout
from coframe.audit.masks import assign_tree_ranges
from coframe.model.layout import get_layer_shapes, get_parameter_count
from coframe.protocol.audit_policy import CheckCounts
from coframe.protocol.model_config import ModelConfig, Recipe

BLOCK_SIDE = 4  # Opening 4 + 4 columns checks 16 history entries.
BLOCK_CELL_COUNT = BLOCK_SIDE**2

Policy = TypeVar("Policy", bound=CheckCounts)


def count_scattered_cells(model: ModelConfig, policy: CheckCounts) -> list[int]:
    """Return for each layer the number of equal intervals of its weights, each of which gets one history."""
    total = get_parameter_count(model)
    sizes = (rows * columns for rows, columns in get_layer_shapes(model))
    return [max(-(-policy.scattered_cell_count * size // total), policy.get_min_cell_count(size) - 1) for size in sizes]


class Challenge(Generic[Policy]):
    """The weights whose gradient histories are sent, and the coefficients of the mixtures.

    `cells` has the scattered weights of each layer, then one bias of each layer, then one block of each layer.
    """

    def __init__(self, model: ModelConfig, recipe: Recipe, policy: Policy, seed: bytes) -> None:
        self.model, self.policy, self.seed = model, policy, seed
        self.layout, self.step_count = build_trace_layout(model, policy.version), recipe.local_steps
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
