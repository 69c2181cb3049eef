"""The kinds of checks that the second seed selects, and what the third seed opens. Both format versions share them."""

from abc import ABC, abstractmethod
from dataclasses import dataclass, fields
from typing import Any, NamedTuple, Self

import numpy as np

from coframe.audit.challenge import Challenge
from coframe.audit.columns import COLUMN_WORDS, ColumnSet
from coframe.audit.hashing import DIGEST_WORDS, BoolArray, Words, draw_evenly, hash_rows, sort_distinct
from coframe.audit.layout import BIAS_KEY, MAX_ROW_COUNT, MatmulLayout, TensorLayout, get_steps
from coframe.audit.seed_trees import SHARE_COUNT
from coframe.audit.step_sample import BaseSample
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

MOMENTS_PER_STRIP = 3  # A variance, a covariance and a mean.
OUTLIER_TIE_DIVISOR = 3  # Every third draw of an outlier step also ties one strip of each matmul.
ATTEMPT_COUNT = 16  # A check that meets a seed tree in use is drawn again, and dropped after this many attempts.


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
    slots: Int64Array  # The index of the check's `MatmulColumns`.
    keys: Int64Array
    entries: Int64Array  # The index in the step's mixtures; -1 for an accumulator.
    row_counts: Int64Array
    blinding_indices: Int64Array

    def build_coefficients(self, challenge: Challenge[Any]) -> Words:
        coefficients = np.zeros((len(self.keys), COLUMN_WORDS), np.uint32)
        coefficients[:, :MAX_ROW_COUNT] = challenge.coefficients.take(get_steps(self.keys), axis=0)
        for row_count in sort_distinct(self.row_counts):
            coefficients[self.row_counts == row_count, row_count:MAX_ROW_COUNT] = 0
        coefficients[np.arange(len(self.keys)), MAX_ROW_COUNT + self.blinding_indices] = 1
        return coefficients


@dataclass(frozen=True)
class ProductChecks(_Checks):
    """The dot product of two columns, over the rows of the right one, equals an announced value."""

    left_keys: Int64Array
    right_keys: Int64Array

    def test_shared_trees(self, columns: ColumnSet) -> BoolArray:
        """Return whether both columns of each check have the same seed tree, and so the same hidden share."""
        left, right = (columns.tree_rows[columns.locate_keys(keys)] for keys in (self.left_keys, self.right_keys))
        is_shared: BoolArray = (left == right) & (self.left_keys != BIAS_KEY)
        return is_shared


@dataclass(frozen=True)
class MomentChecks(ProductChecks):
    """Each product is the entry at one of `positions` of the strips `keys`."""

    keys: Int64Array
    positions: Int64Array


class MatmulColumns(NamedTuple):
    """The units of one tensor that some draws check against the mixture of a matmul."""

    matmul: MatmulLayout
    tensor: TensorLayout
    offset: int | None  # The tensor's first position in a strip, or None for the output.
    draws: Int64Array
    units: Int64Array


class BasePlan(ABC):
    """The checks of the second seed. No seed tree serves two units or steps, and none serves two draws."""

    # The product checks cover these history entries, and then these entries of the strips of moments.
    history_cells: Int64Array
    history_steps: Int64Array
    moment_keys: Int64Array
    moment_positions: Int64Array
    product_checks: ProductChecks
    unit_checks: dict[str, UnitChecks]
    mixture_checks: MixtureChecks
    tie_keys: dict[str, Int64Array]

    def __init__(self, challenge: Challenge[Any], sample: BaseSample, seed: bytes) -> None:
        self.challenge, self.sample, self.seed, self.layout = challenge, sample, seed, challenge.layout
        self._tree_count = sum(item.size for item in challenge.tree_ranges.values())
        self._factor_leaves = self.layout.locate_factors(challenge.cells)
        self._tie_steps = draw_evenly(seed, "tie steps", challenge.policy.strip_tie_count, challenge.step_count)
        self._outlier_tie_steps = sample.outlier_steps[::OUTLIER_TIE_DIVISOR]

    @abstractmethod
    def hash_terms(self, context: bytes, checks: MixtureChecks, terms: Words) -> Words:
        """Return [draw, (input checks, output checks), word]: digests of the `terms` of some mixture `checks`."""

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

    @abstractmethod
    def _draw_free_units(self, label: str, tensor: TensorLayout, steps: Int64Array) -> tuple[Int64Array, Int64Array]:
        """Reserve a unit with an unused tree in each of `steps`. Return the indices that got one, and their units."""

    def _locate_factor_trees(self) -> Int64Array:
        """Return [(unit, first tree, tree count, stride), (left, right), cell] for each cell's two columns.

        The bias input gets the tree of the right column.
        """
        left, right = self._factor_leaves
        leaves, ranges = np.stack([np.where(left == BIAS_KEY, right, left), right]), self.challenge.tree_ranges
        tensors = [(tensor.leaf_offset, *ranges[tensor.group]) for tensor in self.layout.tensors.values()]
        table = np.array(tensors).T
        factors: Int64Array = table[:, table[0].searchsorted(leaves, side="right") - 1]
        factors[0] = leaves - factors[0]
        return factors

    def _list_checked_cells(self) -> Int64Array:
        """Return each cell outside the blocks, and again as far as its layer needs further gradient checks."""
        layers = self.challenge.cells.layers[: self.challenge.single_cell_count]
        parts = [np.flatnonzero(layers == layer) for layer in range(self.challenge.layer_count)]
        minimum = self.challenge.policy.min_gradient_checks_per_layer
        return np.concatenate([part[np.arange(max(len(part), minimum)) % len(part)] for part in parts])

    def _set_product_checks(self, cells: Int64Array, steps: Int64Array, moments: MomentChecks) -> None:
        self.history_cells, self.history_steps = cells, steps
        self.moment_keys, self.moment_positions = moments.keys, moments.positions
        left_keys, right_keys = (steps << 32 | leaves[cells] for leaves in self._factor_leaves)
        self.product_checks = ProductChecks(
            np.concatenate([left_keys, moments.left_keys]), np.concatenate([right_keys, moments.right_keys])
        )

    def _draw_moment_checks(self, label: str, steps: Int64Array) -> MomentChecks:
        if (matmul := self.layout.moment_matmul) is None:
            return MomentChecks(*np.empty((4, 0), np.int64))
        operand = matmul.operands[0][0]
        indices, units = self._draw_free_units(f"{label} units", operand, steps)
        other_indices, other_units = self._draw_free_units(f"other {label} units", operand, steps[indices])
        steps, units = steps[indices][other_indices], units[other_indices]
        positions = np.stack([units, other_units, np.full(len(units), operand.width)], axis=1).ravel()
        steps, units = steps.repeat(MOMENTS_PER_STRIP), units.repeat(MOMENTS_PER_STRIP)
        left_keys = np.where(positions < operand.width, operand.build_keys(steps, positions), BIAS_KEY)
        return MomentChecks(left_keys, operand.build_keys(steps, units), matmul.build_keys(steps, units), positions)

    def _draw_unit_checks(self) -> None:
        self.unit_checks = {}
        for name, group in self.layout.groups.items():
            draws, units = self._draw_free_units(f"units {name}", group, self.sample.drawn_steps)
            steps = self.sample.drawn_steps[draws]
            trees = self.challenge.tree_ranges[name].locate_trees(steps, units)
            self.unit_checks[name] = UnitChecks(draws, steps, units, trees)

    def _list_matmul_columns(self, matmul: MatmulLayout) -> list[MatmulColumns]:
        """Return the output columns of the unit checks, and then each operand's input columns."""
        columns = []
        for tensor, offset in ((self.layout.tensors[matmul.name], None), *matmul.operands):
            checks = self.unit_checks[tensor.group]
            columns.append(MatmulColumns(matmul, tensor, offset, checks.draws, checks.units))
        return columns

    def _set_mixture_checks(self, parts: list[MatmulColumns]) -> None:
        rows = [
            (part.tensor.leaf_offset, -1, part.matmul.row_count, 0)
            if part.offset is None
            else (
                part.tensor.leaf_offset,
                part.matmul.mixture_offset + part.offset,
                part.matmul.row_count,
                part.matmul.blinding_index,
            )
            for part in parts
        ]
        slots = np.arange(len(parts)).repeat([len(part.draws) for part in parts])
        leaf_offsets, entry_offsets, row_counts, blinding_indices = np.array(rows).T.take(slots, axis=1)
        draws, units = np.concatenate([part.draws for part in parts]), np.concatenate([part.units for part in parts])
        keys = self.sample.drawn_steps[draws] << 32 | leaf_offsets + units
        entries = np.where(entry_offsets < 0, -1, entry_offsets + units)
        self.mixture_checks = MixtureChecks(draws, slots, keys, entries, row_counts, blinding_indices)


class OpeningChoice:
    """The third seed opens half of the draws, with one hidden share in each tree.

    The other draws disclose no column. Their unit checks disclose whole seed trees instead, which shows that the
    circuit proofs use the committed masks.
    """

    def __init__(self, plan: BasePlan, seed: bytes) -> None:
        draw_count, self._key = len(plan.sample.drawn_steps), derive_bytes("audit hidden shares", seed)
        self.is_draw_opened: BoolArray = (
            draw_evenly(seed, "opened draws", draw_count, draw_count + draw_count % 2) % 2 == 0
        )
        self.seed, self.draws = seed, np.flatnonzero(self.is_draw_opened)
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
