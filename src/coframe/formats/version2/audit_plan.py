"""The draws of format version 2.

Checks of outliers reserve their seed trees first, so a forger can steer the others away (journal/audit-influence.md).
"""

import numpy as np

from coframe.audit.base_plan import ATTEMPT_COUNT, BasePlan, MatmulColumns, MixtureChecks
from coframe.audit.challenge import BLOCK_CELL_COUNT, Challenge
from coframe.audit.hashing import DIGEST_WORDS, Words, draw_evenly, draw_integers, sort_distinct
from coframe.audit.layout import MatmulLayout, TensorLayout
from coframe.audit.step_sample import (
    OUTLIER_ENTRY_RATIO,
    UNIT_RATIO,
    WRAPPING_MAGNITUDE,
    BaseSample,
    draw_large_outliers,
)
from coframe.model.formats import Int32Array, Int64Array
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.encoding import derive_bytes

OUTLIER_STEP_RATIO = 5 * UNIT_RATIO  # Of the mean ratio in one layer.


class StepSample(BaseSample):
    """An entry is compared with the mean magnitude of its whole history."""

    def __init__(self, challenge: Challenge[Version2AuditPolicy], histories: Int32Array) -> None:
        policy, step_count, layers = challenge.policy, challenge.step_count, challenge.cells.layers
        magnitudes = np.abs(histories.T, dtype=np.int64, order="C")
        # [cell, step]
        self.ratios: Int64Array = magnitudes * UNIT_RATIO // (magnitudes.sum(axis=1, keepdims=True) // step_count + 1)
        layer_ratios = [self.ratios[layers == layer] for layer in range(challenge.layer_count)]
        step_ratios = np.max([part.sum(axis=0) // len(part) for part in layer_ratios], axis=0)
        self.wrapping_cells = np.flatnonzero(magnitudes.max(axis=1) >= WRAPPING_MAGNITUDE)
        step_ratios *= step_ratios >= OUTLIER_STEP_RATIO
        super().__init__(challenge, draw_large_outliers(challenge.seed, policy.outlier_draw_count, step_ratios))


class CheckPlan(BasePlan):
    sample: StepSample

    def __init__(self, challenge: Challenge[Version2AuditPolicy], sample: StepSample, seed: bytes) -> None:
        super().__init__(challenge, sample, seed)
        self._is_tree_used, matmuls = np.zeros(self._tree_count, bool), self.layout.matmuls
        tie_steps = np.concatenate([self._tie_steps, self._outlier_tie_steps])
        self._set_product_checks(*self._draw_gradient_checks(), self._draw_moment_checks("moment", tie_steps))
        self._draw_unit_checks()
        self._set_mixture_checks([part for matmul in matmuls.values() for part in self._draw_matmul_columns(matmul)])
        self.tie_keys = {name: self._draw_strip_ties(matmul, tie_steps) for name, matmul in matmuls.items()}

    def hash_terms(self, context: bytes, checks: MixtureChecks, terms: Words) -> Words:
        lists, draw_count = 2 * checks.draws + (checks.entries < 0), len(self.sample.drawn_steps)
        order, counts = np.argsort(lists, kind="stable"), np.bincount(lists, minlength=2 * draw_count)
        parts = np.split(terms[order], np.cumsum(counts)[:-1])
        digests = [derive_bytes("audit terms", context, part.tobytes(), length=4 * DIGEST_WORDS) for part in parts]
        return np.frombuffer(b"".join(digests), np.uint32).reshape(draw_count, 2, DIGEST_WORDS)

    def _draw_attempts(self, label: str, count: int, limit: int | Int64Array) -> Int64Array:
        """Return [check, attempt] integers, each below its check's `limit`."""
        limits = np.broadcast_to(limit, count).repeat(ATTEMPT_COUNT)
        return draw_integers(self.seed, label, count * ATTEMPT_COUNT, limits).reshape(count, ATTEMPT_COUNT)

    def _draw_weighted_steps(self, label: str, weights: Int64Array, rows: Int64Array) -> Int64Array:
        """Return [check, attempt] steps, each drawn by the weights [row, step] of its check's row.

        The first attempts lie in distinct quantiles, so together they cover every part of the run.
        """
        totals, sums, count = np.cumsum(weights), weights.sum(axis=1), len(rows)
        targets = self._draw_attempts(label, count, sums[rows])
        targets[:, 0] = (draw_evenly(self.seed, f"{label} order", count, count) * sums[rows] + targets[:, 0]) // count
        targets += (np.cumsum(sums) - sums)[rows, None]
        steps: Int64Array = totals.searchsorted(targets, side="right") % weights.shape[1]
        return steps

    def _list_gradient_requests(self) -> list[tuple[list[int], list[int]]]:
        """Return the cells of each gradient check, and the steps to attempt."""
        challenge, policy, ratios = self.challenge, self.challenge.policy, self.sample.ratios
        single_count = challenge.single_cell_count
        peaks = ratios.max(axis=1)
        outliers = np.argsort(-peaks, kind="stable")[: policy.outlier_check_count]
        requests = [([cell], [int(ratios[cell].argmax())]) for cell in outliers[peaks[outliers] >= OUTLIER_ENTRY_RATIO]]

        # The weights of one history sum to less than twice those of a history without outliers.
        weights = np.maximum(ratios - 2 * UNIT_RATIO, UNIT_RATIO)
        cells = self._list_checked_cells()
        if len(wrapping := self.sample.wrapping_cells):
            cells = np.append(
                cells, wrapping[draw_evenly(self.seed, "wrapping", 2 * policy.outlier_check_count, len(wrapping))]
            )
        steps = self._draw_weighted_steps("cell steps", weights, cells)
        requests += zip(cells[:, None].tolist(), steps.tolist(), strict=True)

        blocks = draw_evenly(self.seed, "blocks", policy.block_check_count, challenge.layer_count)
        block_weights = weights[single_count:].reshape(-1, BLOCK_CELL_COUNT, challenge.step_count).sum(axis=1)
        block_cells = single_count + BLOCK_CELL_COUNT * blocks[:, None] + np.arange(BLOCK_CELL_COUNT)
        steps = self._draw_weighted_steps("block steps", block_weights, blocks)
        return [*requests, *zip(block_cells.tolist(), steps.tolist(), strict=True)]

    def _draw_gradient_checks(self) -> tuple[Int64Array, Int64Array]:
        factors = self._locate_factor_trees()
        cell_trees = [{tuple(left), tuple(right)} for left, right in factors.T.tolist()]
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
        return history_cells, history_steps

    def _draw_free_units(self, label: str, tensor: TensorLayout, steps: Int64Array) -> tuple[Int64Array, Int64Array]:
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

    def _draw_matmul_columns(self, matmul: MatmulLayout) -> list[MatmulColumns]:
        """Check the columns of the unit checks, and further columns of the operands of a narrowing matmul."""
        columns = self._list_matmul_columns(matmul)
        input_count = self.challenge.policy.count_input_checks(matmul.operand_width, matmul.width)
        for tensor, offset in matmul.operands:
            if count := -(-input_count * tensor.width // matmul.operand_width) - 1:
                draws = np.tile(np.arange(len(self.sample.drawn_steps)), count)
                label = f"inputs {matmul.name} {tensor.name}"
                indices, units = self._draw_free_units(label, tensor, self.sample.drawn_steps[draws])
                columns.append(MatmulColumns(matmul, tensor, offset, draws[indices], units))
        return columns

    def _draw_strip_ties(self, matmul: MatmulLayout, steps: Int64Array) -> Int64Array:
        """Return strips that contain a checked moment, or a weight whose history is known."""
        if matmul.layer is None:
            return self.moment_keys
        units, _ = matmul.locate_cells(self.challenge.cells)
        if not len(units := sort_distinct(units[units >= 0])):
            return units
        indices = draw_evenly(self.seed, f"tie units {matmul.name}", len(steps), len(units))
        return matmul.build_keys(steps, units[indices])
