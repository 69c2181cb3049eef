"""What the second seed selects in format version 3.

Checks reserve seed trees in order, and a check that meets a tree in use is drawn again. Every check that a bound of
`bounds.py` counts on is drawn first, from the seeds alone. So the prover's histories can add checks, but move none.
"""

import numpy as np

from coframe.audit import _native
from coframe.audit.base_plan import ATTEMPT_COUNT, BasePlan, MatmulColumns, MixtureChecks, MomentChecks
from coframe.audit.challenge import BLOCK_CELL_COUNT, Challenge
from coframe.audit.hashing import Words, draw_evenly, draw_words, hash_rows, sort_distinct
from coframe.audit.layout import MatmulLayout, TensorLayout
from coframe.audit.step_sample import EXCESS_RATIO, OUTLIER_ENTRY_RATIO, UNIT_RATIO, WRAPPING_MAGNITUDE, StepSample
from coframe.model.formats import Int64Array
from coframe.protocol.audit_policy import AuditPolicy

# The owner of a tree is one of these, or the step of the gradient checks that share it.
_FREE, _EXCLUSIVE = -1, -2


class CheckPlan(BasePlan):
    sample: StepSample

    def __init__(self, challenge: Challenge[AuditPolicy], sample: StepSample, seed: bytes) -> None:
        super().__init__(challenge, sample, seed)
        self._tree_owners, self._factor_trees = np.full(self._tree_count, _FREE), self._locate_factor_trees()
        self._entries: list[Int64Array] = []  # Each is `cell << 32 | step`.
        blocks = draw_evenly(seed, "blocks", challenge.policy.block_check_count, challenge.layer_count)
        first_cells = challenge.single_cell_count + BLOCK_CELL_COUNT * blocks[:, None]
        cell_sets = {"cell": self._list_checked_cells()[:, None], "block": first_cells + np.arange(BLOCK_CELL_COUNT)}
        for label, cells in cell_sets.items():
            self._add_gradient_checks(cells, self._draw_uniform_steps(f"{label} steps", len(cells)))
        moments = [self._draw_moment_checks("moment", self._tie_steps)]
        self._draw_unit_checks()  # In each group, the draws of outlier steps come last.

        moments.append(self._draw_moment_checks("outlier moment", self._outlier_tie_steps))
        self._check_outlier_entries()
        for label, cells in cell_sets.items():
            self._check_large_entries(label, cells)
        # Last, because no bound counts on them, and an outlier entry has only one attempt.
        repeats = [part for matmul in self.layout.matmuls.values() for part in self._draw_repeated_inputs(matmul)]
        entries = sort_distinct(np.concatenate(self._entries))
        self._set_product_checks(entries >> 32, entries & 0xFFFFFFFF, MomentChecks.concatenate_checks(moments))

        # The slots are the output of each matmul, then the operands of each, and then the repeated operands.
        columns = [self._list_matmul_columns(matmul) for matmul in self.layout.matmuls.values()]
        slots = [parts[0] for parts in columns] + [part for parts in columns for part in parts[1:]] + repeats
        self.slot_count = len(slots)
        self._set_mixture_checks(slots)
        ties = {name: self._draw_strip_ties(matmul) for name, matmul in self.layout.matmuls.items()}
        self.tie_keys = {name: keys for name, (keys, _) in ties.items()}
        self.tie_chunks = {name: chunks for name, (_, chunks) in ties.items()}

    def hash_terms(self, context: bytes, checks: MixtureChecks, terms: Words) -> Words:
        rows, output_count = np.zeros((len(self.sample.drawn_steps), self.slot_count), np.uint32), len(self.tie_keys)
        rows[checks.draws, checks.slots] = terms
        return np.stack(
            [hash_rows(context, rows[:, output_count:]), hash_rows(context, rows[:, :output_count])], axis=1
        )

    def _draw_attempts(self, label: str, count: int, limit: int) -> Int64Array:
        """Return [check, attempt] integers below `limit`."""
        words = draw_words(self.seed, label, count * ATTEMPT_COUNT).reshape(count, ATTEMPT_COUNT)
        return words.astype(np.int64) * limit >> 32

    def _draw_uniform_steps(self, label: str, count: int) -> Int64Array:
        """Return [check, attempt]. The first attempts lie in distinct quantiles, so they cover the whole run."""
        steps = self._draw_attempts(label, count, self.challenge.step_count)
        quantiles = draw_evenly(self.seed, f"{label} order", count, count)
        steps[:, 0] = (quantiles * self.challenge.step_count + steps[:, 0]) // count
        return steps

    def _draw_weighted_steps(self, label: str, weights: Int64Array) -> Int64Array:
        """Return [check, attempt], drawn by `weights` [check, step]. No check has only zeros."""
        totals, sums = np.cumsum(weights), weights.sum(axis=1)
        words = draw_words(self.seed, label, 2 * len(weights) * ATTEMPT_COUNT).view(np.uint64)
        targets = (words >> np.uint64(1)).view(np.int64).reshape(-1, ATTEMPT_COUNT) % sums[:, None]
        steps: Int64Array = totals.searchsorted(targets + (np.cumsum(sums) - sums)[:, None], side="right")
        steps %= weights.shape[1]
        return steps

    def _reserve_trees(self, trees: Int64Array, owners: Int64Array) -> tuple[Int64Array, Int64Array]:
        """`trees` is [check, attempt, tree]. Return the checks that got all trees of an attempt, and that attempt."""
        attempts = np.empty(len(trees), np.int64)
        _native.reserve_trees(np.ascontiguousarray(trees), owners, self._tree_owners, attempts)
        checks = np.flatnonzero(attempts >= 0)
        return checks, attempts[checks]

    def _draw_free_units(self, label: str, tensor: TensorLayout, steps: Int64Array) -> tuple[Int64Array, Int64Array]:
        units = self._draw_attempts(label, len(steps), tensor.width)
        trees = self.challenge.tree_ranges[tensor.group].locate_trees(steps[:, None], units)
        checks, attempts = self._reserve_trees(trees[:, :, None], np.full(trees.shape, _EXCLUSIVE))
        return checks, units[checks, attempts]

    def _draw_repeated_inputs(self, matmul: MatmulLayout) -> list[MatmulColumns]:
        steps = self.sample.drawn_steps
        return [
            MatmulColumns(
                matmul, tensor, offset, *self._draw_free_units(f"inputs {matmul.name} {index}", tensor, steps)
            )
            for index, (tensor, offset) in enumerate(matmul.list_repeated_operands())
        ]

    def _add_gradient_checks(self, cells: Int64Array, steps: Int64Array) -> None:
        """Check each row of `cells` in the first of its `steps` [check, attempt] whose trees are available."""
        if not len(cells):
            return
        # The diagonal of a block has each of its rows and columns.
        diagonal = cells[:, :: round(cells.shape[1] ** 0.5) + 1]
        units, starts, sizes, strides = np.concatenate(self._factor_trees[:, :, diagonal].swapaxes(0, 1), 2)[:, :, None]
        checks, attempts = self._reserve_trees(starts + (steps[:, :, None] * strides + units) % sizes, steps)
        self._entries.append((cells[checks] << 32 | steps[checks, attempts, None]).ravel())

    def _check_outlier_entries(self) -> None:
        sample, count = self.sample, self.challenge.policy.outlier_check_count
        peaks = sample.ratios.max(axis=1)
        cells = np.argsort(-peaks, kind="stable")[:count]
        cells = cells[peaks[cells] >= OUTLIER_ENTRY_RATIO]
        self._add_gradient_checks(cells[:, None], sample.ratios[cells].argmax(axis=1)[:, None])
        if len(cells := np.flatnonzero(sample.magnitudes.max(axis=1) >= WRAPPING_MAGNITUDE)):
            cells = cells[draw_evenly(self.seed, "wrapping", 2 * count, len(cells))]
            weights = (sample.magnitudes[cells] >= WRAPPING_MAGNITUDE).astype(np.int64)
            self._add_gradient_checks(cells[:, None], self._draw_weighted_steps("wrapping steps", weights))

    def _check_large_entries(self, label: str, cells: Int64Array) -> None:
        """Repeat each check with a probability of its mean excess ratio, in a step that is drawn by that excess."""
        sums = self.sample.excess_sums[cells].sum(axis=1) // cells.shape[1]
        limit = UNIT_RATIO * self.challenge.step_count
        cells = cells[draw_words(self.seed, f"{label} repeats", len(cells)).astype(np.int64) * limit >> 32 < sums]
        if len(cells):
            weights = np.maximum(self.sample.ratios[cells] - EXCESS_RATIO, 0).sum(axis=1)
            self._add_gradient_checks(cells, self._draw_weighted_steps(f"large {label} steps", weights))

    def _draw_strip_ties(self, matmul: MatmulLayout) -> tuple[Int64Array, Int64Array]:
        """Return the strip and the chunk of some checked moments, or of some weights whose history is known."""
        if matmul.layer is None:
            return self.moment_keys, self.moment_positions // matmul.chunk_length
        units, positions = matmul.locate_cells(self.challenge.cells)
        chunks = sort_distinct((units * matmul.chunk_count + positions // matmul.chunk_length)[units >= 0])
        if not len(chunks):  # A backward matmul lacks the rows of the bias and of the action features.
            return chunks, chunks
        steps = np.concatenate([self._tie_steps, self._outlier_tie_steps])
        chunks = chunks[draw_evenly(self.seed, f"tie chunks {matmul.name}", len(steps), len(chunks))]
        return matmul.build_keys(steps, chunks // matmul.chunk_count), chunks % matmul.chunk_count
