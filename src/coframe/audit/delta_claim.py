"""The statement that an audit checks, and the checks on values in the clear.

A refusal's message is part of the verdict, so replay depends on every message here.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS, Words
from coframe.audit.histories import WeightCells
from coframe.audit.layout import LeafRange, MatmulLayout, TraceLayout, get_steps
from coframe.audit.merkle import compute_step_roots, compute_trace_root
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.model.formats import FORWARD_SHIFT, Int16Array, Int32Array, Int64Array
from coframe.model.optimizer import get_displacement_limits, get_step_sizes
from coframe.model.rounding import Codes, DeltaLayer, get_rounding_errors, round_cells, split_delta
from coframe.model.step_table import MOMENT_SHIFT, MOMENT_TARGET
from coframe.protocol.model_config import ModelConfig, Recipe


def describe_leaf(leaves: LeafRange, keys: Int64Array, index: int) -> str:
    return f"{leaves.name} unit {leaves.get_units(keys)[index]} in step {get_steps(keys)[index]}"


def require_equal(
    check: str, leaves: LeafRange, keys: Int64Array, actual: NDArray[Any], expected: NDArray[Any]
) -> None:
    for index in np.flatnonzero(actual != expected)[:1]:
        detail = f"{describe_leaf(leaves, keys, index)} gives {actual[index]}, expected {expected[index]}"
        raise AuditError(check, detail)


def check_moments(
    matmul: MatmulLayout, keys: Int64Array, positions: Int64Array, moments: Words, entries: Int16Array
) -> None:
    """Compare the `entries` at `positions` of the strips `keys` with the dot products `moments`."""
    deviations = moments.view(np.int32) - MOMENT_TARGET * (positions == matmul.get_units(keys))
    require_equal("moment", matmul, keys, entries, (deviations + (1 << MOMENT_SHIFT - 1)) >> MOMENT_SHIFT)


@dataclass(frozen=True)
class DeltaPath:
    """The endpoints of a training run, and the distance that `recipe` allows from each."""

    model: ModelConfig
    recipe: Recipe
    start_layers: Sequence[Int32Array]
    delta: Codes

    @cached_property
    def displacement_limits(self) -> Int64Array:
        return get_displacement_limits(self.model, self.recipe)

    @cached_property
    def delta_layers(self) -> list[DeltaLayer]:
        return split_delta(self.model, self.recipe, self.delta)

    @cached_property
    def _rounding_errors(self) -> Int32Array:
        return get_rounding_errors(self.model, self.recipe)

    def check_distances(
        self, matmul: MatmulLayout, keys: Int64Array, from_start: Int64Array, from_end: Int64Array
    ) -> list[AuditError]:
        """Return the errors of the range check, from the largest Q12 distances of each strip's cells.

        Each weight must be reachable from its starting value, and able to reach its final value.
        """
        if (layer := matmul.layer) is None:
            return []
        elapsed, errors = self.displacement_limits[layer, get_steps(keys)], []
        remaining = self.displacement_limits[layer, -1] - elapsed + self._rounding_errors[layer]
        # The limits allow for the roundings to Q12.
        for name, distances, limits in (
            ("starting", from_start, (elapsed >> FORWARD_SHIFT) + 1),
            ("final", from_end, (remaining >> FORWARD_SHIFT) + 2),
        ):
            for index in np.flatnonzero(distances > limits)[:1]:
                detail = f"is {distances[index]} from the {name} weights, limit {limits[index]}"
                errors.append(AuditError("strip range", f"{describe_leaf(matmul, keys, index)} {detail}"))
        return errors


@dataclass(frozen=True)
class DeltaClaim(DeltaPath):
    """`delta` results from `recipe` on `start_layers`, by the computation that `trace_root` commits to."""

    trace_root: str
    context: bytes

    def check_histories(self, cells: WeightCells, momenta: Int32Array) -> Int16Array:
        """Return the forward weights [cell, step] that `compute_momenta` implies. They must end at the delta."""
        start = np.empty(len(cells.layers), np.int32)
        for layer, matrix in enumerate(self.start_layers):
            selection = cells.layers == layer
            start[selection] = matrix[cells.rows[selection], cells.columns[selection]]
        weights, history = start.copy(), np.empty(momenta[1:].shape, np.int16)
        step_sizes = get_step_sizes(self.model, self.recipe).T.take(cells.layers, axis=1)
        _native.advance_weights(momenta[1:], step_sizes, weights, history)
        indices = cells.get_parameter_indices(self.model)
        exact = weights.astype(np.int64) - start
        steps = np.array([layer.step for layer in self.delta_layers])[cells.layers]
        actual, expected = self.delta[indices] * steps, round_cells(self.model, self.recipe, cells.layers, exact)
        for index in np.flatnonzero(actual != expected)[:1]:
            cell = f"layer {cells.layers[index]}, row {cells.rows[index]}, column {cells.columns[index]}"
            raise AuditError("delta", f"{cell} is {actual[index]}, but its gradient history gives {expected[index]}")
        return history.T

    def check_step_roots(self, step_roots: Words) -> None:
        if (actual := compute_trace_root(self.context, step_roots)) != self.trace_root:
            raise AuditError("merkle", f"the step roots give the trace root {actual}, expected {self.trace_root}")

    def read_merkle_proof(
        self, reader: AnswerReader, layout: TraceLayout, positions: Int64Array, leaves: Words
    ) -> Words:
        """Read the rest of the last answer, and return the root of each step in `positions`."""
        order = np.argsort(positions)
        roots = compute_step_roots(
            self.context,
            positions[order],
            leaves.take(order, axis=0),
            layout.position_count,
            lambda count: reader.read_words(count, DIGEST_WORDS),
        )
        reader.require_end()
        return roots
