"""What the second and the third seed select: every check, and the columns and strips that it opens."""

from dataclasses import dataclass, fields
from typing import Self

import numpy as np

from coframe.audit.challenge import BLOCK_CELL_COUNT, OUTLIER_ENTRY_RATIO, UNIT_RATIO, Challenge, StepSample
from coframe.audit.columns import COLUMN_WORDS, ColumnSet
from coframe.audit.hashing import (
    DIGEST_WORDS,
    BoolArray,
    Words,
    draw_evenly,
    draw_integers,
    hash_rows,
    sort_distinct,
)
from coframe.audit.layout import MAX_ROW_COUNT, MatmulLayout, TensorLayout, get_steps
from coframe.audit.masks import get_input_check_count
from coframe.audit.seed_trees import SHARE_COUNT
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

MOMENTS_PER_STRIP = 3  # A variance, a covariance and a mean.
OUTLIER_TIE_DIVISOR = 3  # Every third draw of an outlier step also ties one strip of each matmul.
BIAS_KEY = -1  # In place of a column: the constant bias input.
_ATTEMPT_COUNT = 16  # A check that meets a seed tree in use is drawn again, and dropped after this many attempts.


@dataclass(frozen=True)
class _Checks:
    """Every field has one entry for each check."""

    @classmethod
    def concatenate_checks(cls, parts: list[Self]) -> Self:
        return cls(*(np.concatenate([getattr(part, field.name) for part in parts]) for field in fields(cls)))

    def select_checks(self, selection: BoolArray) -> Self:
        return type(self)(*(getattr(self, field.name)[selection] for field in fields(self)))


@dataclass(frozen=True)
class UnitChecks(_Checks):
    """Each proves the circuit of one group for one unit, and checks that unit's columns against the mixtures."""

    draws: Int64Array  # Indices into `StepSample.drawn_steps`.
    steps: Int64Array
    units: Int64Array
    trees: Int64Array


@dataclass(frozen=True)
class MixtureChecks(_Checks):
    """A column times its step's coefficients equals a mixture entry or, for an accumulator, mixture times strip."""

    draws: Int64Array
    keys: Int64Array
    entries: Int64Array  # The index in the step's mixtures; -1 for an accumulator.
    row_counts: Int64Array
    blinding_indices: Int64Array

    def build_coefficients(self, challenge: Challenge) -> Words:
        coefficients = np.zeros((len(self.keys), COLUMN_WORDS), np.uint32)
        coefficients[:, :MAX_ROW_COUNT] = challenge.coefficients.take(get_steps(self.keys), axis=0)
        for row_count in sort_distinct(self.row_counts):
            coefficients[self.row_counts == row_count, row_count:MAX_ROW_COUNT] = 0
        coefficients[np.arange(len(self.keys)), MAX_ROW_COUNT + self.blinding_indices] = 1
        return coefficients

    def hash_terms(self, context: bytes, terms: Words, draw_count: int) -> Words:
        """Return [draw, (input checks, output checks), word]: digests of the checks' `terms`."""
        lists = 2 * self.draws + (self.entries < 0)
        order, counts = np.argsort(lists, kind="stable"), np.bincount(lists, minlength=2 * draw_count)
        parts = np.split(terms[order], np.cumsum(counts)[:-1])
        digests = [derive_bytes("audit terms", context, part.tobytes(), length=4 * DIGEST_WORDS) for part in parts]
        return np.frombuffer(b"".join(digests), np.uint32).reshape(draw_count, 2, DIGEST_WORDS)


@dataclass(frozen=True)
class ProductChecks(_Checks):
    """The dot product of two columns, over the rows of the right one, equals an announced value."""

    left_keys: Int64Array
    right_keys: Int64Array


class CheckPlan:
    """The checks of the second seed. No seed tree serves two units or steps, and none serves two draws."""

    def __init__(self, challenge: Challenge, sample: StepSample, seed: bytes) -> None:
        self.challenge, self.sample, self._seed = challenge, sample, seed
        self.layout, self._policy = challenge.layout, challenge.policy
        self._is_tree_used = np.zeros(sum(item.count for item in challenge.tree_ranges.values()), bool)
        self._mixture_parts: list[MixtureChecks] = []

        # The product checks cover these history entries, and then these entries of the strips of moments.
        self.history_cells, self.history_steps, products = self._draw_gradient_checks()
        self.moment_keys, self.moment_positions, moment_products = self._draw_moment_checks()
        self.product_checks = ProductChecks.concatenate_checks([products, moment_products])
        self.unit_checks = {name: self._draw_unit_checks(group) for name, group in self.layout.groups.items()}
        for matmul in self.layout.matmuls.values():
            self._add_matmul_checks(matmul)
        self.mixture_checks = MixtureChecks.concatenate_checks(self._mixture_parts)
        self.tie_keys = {name: self._draw_strip_ties(matmul) for name, matmul in self.layout.matmuls.items()}

    def select_columns(self, is_draw_selected: BoolArray) -> ColumnSet:
        """Return the columns of the product checks and of the selected draws."""
        products, mixtures = self.product_checks, self.mixture_checks
        parts = [products.left_keys[products.left_keys != BIAS_KEY], products.right_keys]
        parts.append(mixtures.keys[is_draw_selected[mixtures.draws]])
        for tensor in self.layout.tensors.values():
            checks = self.unit_checks[tensor.group]
            parts.append(tensor.build_keys(checks.steps, checks.units)[is_draw_selected[checks.draws]])
        return ColumnSet(self.layout, self.challenge.tree_ranges, np.concatenate(parts))

    def select_strips(self, is_draw_selected: BoolArray) -> dict[str, Int64Array]:
        """Return the sorted keys of the tied strips and of the strips of the selected draws."""
        strip_keys = {}
        for name, matmul in self.layout.matmuls.items():
            checks = self.unit_checks[self.layout.tensors[name].group]
            keys = matmul.build_keys(checks.steps, checks.units)[is_draw_selected[checks.draws]]
            strip_keys[name] = sort_distinct(np.concatenate([keys, self.tie_keys[name]]))
        return strip_keys

    def hash_draws(self, context: bytes, digests: list[Words]) -> Words:
        """Combine each group's digests [unit check, kind, word] into digests [draw, kind, word]."""
        shape = (len(self.sample.drawn_steps), digests[0].shape[1])
        parts = np.zeros((*shape, len(digests), DIGEST_WORDS), np.uint32)
        for index, checks in enumerate(self.unit_checks.values()):
            parts[checks.draws, :, index] = digests[index]
        return hash_rows(context, parts.reshape(-1, len(digests) * DIGEST_WORDS)).reshape(*shape, DIGEST_WORDS)

    def _draw_attempts(self, label: str, count: int, limit: int | Int64Array) -> Int64Array:
        """Return [check, attempt] integers, each below its check's `limit`."""
        limits = np.broadcast_to(limit, count).repeat(_ATTEMPT_COUNT)
        return draw_integers(self._seed, label, count * _ATTEMPT_COUNT, limits).reshape(count, _ATTEMPT_COUNT)

    def _draw_weighted_steps(self, label: str, weights: Int64Array, rows: Int64Array) -> Int64Array:
        """Return [check, attempt] steps, each drawn by the weights [row, step] of its check's row.

        The first attempts lie in distinct quantiles, so together they cover every part of the run.
        """
        totals, sums, count = np.cumsum(weights), weights.sum(axis=1), len(rows)
        targets = self._draw_attempts(label, count, sums[rows])
        targets[:, 0] = (draw_evenly(self._seed, f"{label} order", count, count) * sums[rows] + targets[:, 0]) // count
        targets += (np.cumsum(sums) - sums)[rows, None]
        steps: Int64Array = totals.searchsorted(targets, side="right") % weights.shape[1]
        return steps

    def _list_gradient_requests(self) -> list[tuple[list[int], list[int]]]:
        """Return the cells of each gradient check, and the steps to attempt."""
        challenge, policy, ratios = self.challenge, self._policy, self.sample.ratios
        single_count = challenge.single_cell_count
        peaks = ratios.max(axis=1)
        outliers = np.argsort(-peaks, kind="stable")[: policy.outlier_check_count]
        requests = [([cell], [int(ratios[cell].argmax())]) for cell in outliers[peaks[outliers] >= OUTLIER_ENTRY_RATIO]]

        # The weights of one history sum to less than twice those of a history without outliers.
        weights = np.maximum(ratios - 2 * UNIT_RATIO, UNIT_RATIO)
        layers = challenge.cells.layers[:single_count]
        by_layer = (np.flatnonzero(layers == layer) for layer in range(challenge.layer_count))
        cells = np.concatenate(
            [np.resize(part, max(len(part), policy.min_gradient_checks_per_layer)) for part in by_layer]
        )
        if len(wrapping := self.sample.wrapping_cells):
            cells = np.append(
                cells, wrapping[draw_evenly(self._seed, "wrapping", 2 * policy.outlier_check_count, len(wrapping))]
            )
        steps = self._draw_weighted_steps("cell steps", weights, cells)
        requests += zip(cells[:, None].tolist(), steps.tolist(), strict=True)

        blocks = draw_evenly(self._seed, "blocks", policy.block_check_count, challenge.layer_count)
        block_weights = weights[single_count:].reshape(-1, BLOCK_CELL_COUNT, challenge.step_count).sum(axis=1)
        block_cells = single_count + BLOCK_CELL_COUNT * blocks[:, None] + np.arange(BLOCK_CELL_COUNT)
        steps = self._draw_weighted_steps("block steps", block_weights, blocks)
        return [*requests, *zip(block_cells.tolist(), steps.tolist(), strict=True)]

    def _locate_factors(self) -> Int64Array:
        """Return [(leaf, unit, first tree, tree count, stride), (left, right), cell] for each cell's two columns.

        A bias has the leaf BIAS_KEY on the left, with the tree of the right column.
        """
        layout, cells = self.layout, self.challenge.cells
        factors = np.empty((5, 2, len(cells.layers)), np.int64)

        def set_factors(side: int, selection: BoolArray, tensor: TensorLayout, units: Int64Array) -> None:
            trees = self.challenge.tree_ranges[tensor.group]
            factors[:2, side, selection] = units[selection] + [[tensor.leaf_offset], [0]]
            factors[2:, side, selection] = [[trees.start], [trees.count], [trees.stride]]

        for layer in range(self.challenge.layer_count):
            is_in_layer = cells.layers == layer
            for side in range(2):
                set_factors(side, is_in_layer, layout.tensors[f"gradient{layer}"], cells.columns)
            factors[0, 0, is_in_layer] = BIAS_KEY
            for tensor, offset in layout.matmuls[f"forward{layer}"].operands:
                units = cells.rows - offset
                set_factors(0, is_in_layer & (units >= 0) & (units < tensor.width), tensor, units)
        return factors

    def _draw_gradient_checks(self) -> tuple[Int64Array, Int64Array, ProductChecks]:
        factors = self._locate_factors()
        cell_trees = [{tuple(left), tuple(right)} for left, right in factors[1:].T.tolist()]
        tree_steps: dict[int, int] = {}  # Within one step, a tree belongs to one unit, and checks may share it.
        checks: dict[tuple[int, int], list[int]] = {}  # The cells of each check, by its last cell and its step.
        for cells, steps in self._list_gradient_requests():
            units = set().union(*map(cell_trees.__getitem__, cells))
            for step in steps:
                trees = [start + (step * stride + unit) % count for unit, start, count, stride in units]
                if (cells[-1], step) not in checks and all(tree_steps.get(tree, step) == step for tree in trees):
                    tree_steps.update(dict.fromkeys(trees, step))
                    checks[cells[-1], step] = cells
                    break
        self._is_tree_used[list(tree_steps)] = True
        entries = dict.fromkeys((cell, step) for (_, step), cells in checks.items() for cell in cells)
        history_cells, history_steps = np.array(list(entries)).T
        leaves = factors[0][:, history_cells]
        return (
            history_cells,
            history_steps,
            ProductChecks(*(history_steps << 32 | leaves)),
        )  # BIAS_KEY has all bits set.

    def _draw_free_units(self, label: str, tensor: TensorLayout, steps: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Reserve a unit with an unused tree in each of `steps`. Return the indices that got one, and their units."""
        attempts, tree_range = self._draw_attempts(label, len(steps), tensor.width), self.challenge.tree_ranges
        units, pending = np.full(len(steps), -1), np.arange(len(steps))
        for candidates in attempts.T:
            trees = tree_range[tensor.group].locate_trees(steps[pending], candidates[pending])
            free = np.flatnonzero(~self._is_tree_used[trees])
            first_indices = np.full(len(self._is_tree_used), len(steps))
            np.minimum.at(first_indices, trees[free], free)
            winners = pending[free[first_indices[trees[free]] == free]]
            self._is_tree_used[trees] = True
            units[winners] = candidates[winners]
            if not len(pending := pending[units[pending] < 0]):
                break
        return np.flatnonzero(units >= 0), units[units >= 0]

    def _draw_tie_steps(self) -> Int64Array:
        steps = draw_evenly(self._seed, "tie steps", self._policy.strip_tie_count, self.challenge.step_count)
        return np.concatenate([steps, self.sample.outlier_steps[::OUTLIER_TIE_DIVISOR]])

    def _draw_moment_checks(self) -> tuple[Int64Array, Int64Array, ProductChecks]:
        """Return the strip and the position in it of each checked moment, and the moments' products."""
        matmul = self.layout.moment_matmul
        if matmul is None:
            nothing = np.empty(0, np.int64)
            return nothing, nothing, ProductChecks(nothing, nothing)
        operand, steps = matmul.operands[0][0], self._draw_tie_steps()
        indices, units = self._draw_free_units("moment units", operand, steps)
        other_indices, other_units = self._draw_free_units("other moment units", operand, steps[indices])
        steps, units = steps[indices][other_indices], units[other_indices]
        positions = np.stack([units, other_units, np.full(len(units), operand.width)], axis=1).ravel()
        steps, units = steps.repeat(MOMENTS_PER_STRIP), units.repeat(MOMENTS_PER_STRIP)
        left_keys = np.where(positions < operand.width, operand.build_keys(steps, positions), BIAS_KEY)
        return matmul.build_keys(steps, units), positions, ProductChecks(left_keys, operand.build_keys(steps, units))

    def _draw_unit_checks(self, group: TensorLayout) -> UnitChecks:
        draws, units = self._draw_free_units(f"units {group.group}", group, self.sample.drawn_steps)
        steps = self.sample.drawn_steps[draws]
        return UnitChecks(draws, steps, units, self.challenge.tree_ranges[group.group].locate_trees(steps, units))

    def _add_matmul_checks(self, matmul: MatmulLayout) -> None:
        """Check the columns of the unit checks, and further columns of the operands of a narrowing matmul."""

        def add_checks(tensor: TensorLayout, offset: int | None, draws: Int64Array, units: Int64Array) -> None:
            keys = tensor.build_keys(self.sample.drawn_steps[draws], units)
            entries = np.full(len(keys), -1) if offset is None else matmul.mixture_offset + offset + units
            blinding_indices = np.full(len(keys), 0 if offset is None else matmul.blinding_index)
            checks = MixtureChecks(draws, keys, entries, np.full(len(keys), matmul.row_count), blinding_indices)
            self._mixture_parts.append(checks)

        for tensor, offset in ((self.layout.tensors[matmul.name], None), *matmul.operands):
            add_checks(tensor, offset, self.unit_checks[tensor.group].draws, self.unit_checks[tensor.group].units)
        for tensor, offset in matmul.operands:
            count = -(-get_input_check_count(self._policy, matmul) * tensor.width // matmul.operand_width) - 1
            if count:
                draws = np.tile(np.arange(len(self.sample.drawn_steps)), count)
                label = f"inputs {matmul.name} {tensor.name}"
                indices, units = self._draw_free_units(label, tensor, self.sample.drawn_steps[draws])
                add_checks(tensor, offset, draws[indices], units)

    def _draw_strip_ties(self, matmul: MatmulLayout) -> Int64Array:
        """Return strips that contain a checked moment, or a weight whose history is known."""
        if matmul.layer is None:
            return self.moment_keys
        cells, steps = self.challenge.cells, self._draw_tie_steps()
        units = (cells.columns if matmul.has_bias else cells.rows)[cells.layers == matmul.layer]
        units = sort_distinct(units[units < matmul.width])
        if not len(units):  # A backward matmul lacks the rows of the bias and of the action features.
            return units
        return matmul.build_keys(
            steps, units[draw_evenly(self._seed, f"tie units {matmul.name}", len(steps), len(units))]
        )


class OpeningChoice:
    """The third seed opens half of the draws, with one hidden share in each tree.

    The other draws disclose no column. Their unit checks disclose whole seed trees instead, which shows that the
    circuit proofs use the committed masks.
    """

    def __init__(self, plan: CheckPlan, seed: bytes) -> None:
        draw_count, self._key = len(plan.sample.drawn_steps), derive_bytes("audit hidden shares", seed)
        self.is_draw_opened: BoolArray = (
            draw_evenly(seed, "opened draws", draw_count, draw_count + draw_count % 2) % 2 == 0
        )
        self.steps = sort_distinct(plan.sample.drawn_steps[self.is_draw_opened])
        self.columns = plan.select_columns(self.is_draw_opened)
        self.strip_keys = plan.select_strips(self.is_draw_opened)
        # The accumulator columns that share a leaf with an opened strip. Those that stay closed send their digest.
        self.strip_column_keys = np.concatenate(list(plan.layout.get_strip_columns(self.strip_keys).values()))
        self.is_strip_column_opened = self.columns.test_keys(self.strip_column_keys)
        closed_keys = self.strip_column_keys[~self.is_strip_column_opened]
        self.leaf_positions = plan.layout.locate_leaves(np.concatenate([self.columns.keys, closed_keys]))
        self.is_step_closed = np.bincount(get_steps(self.leaf_positions), minlength=plan.challenge.step_count) == 0

    def get_hidden_shares(self, trees: Int64Array) -> Int64Array:
        return hash_rows(self._key, trees[:, None], word_count=1)[:, 0].astype(np.int64) % SHARE_COUNT
