"""Evaluates an audit's checks in the clear, without commitments and proofs, for many seeds on one training run.

The seeds select the same checks as in a real audit. An error e in a claim changes a tag by e times the hidden share,
because `AdaptiveResponder` fits its claims to the hidden share 0. The strip range and moment checks are not evaluated.
"""

from collections.abc import Sequence

import numpy as np

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.challenge import Challenge
from coframe.audit.delta_claim import DeltaClaim
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.hashing import BoolArray, Words
from coframe.audit.histories import HISTORY_SHIFT, WeightCells, compute_momenta, reduce_gradients
from coframe.audit.layout import BIAS_KEY, MatmulLayout, get_steps
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.audit.strip_chunks import OpenedStrips
from coframe.audit.transcript import AuditError
from coframe.model.formats import STEM_LIMIT, Int16Array, Int64Array
from coframe.model.kernels import PANEL_WIDTH, multiply_matrices
from coframe.model.step_table import BATCH_SIZE, STEM_NAMES, Elementwise
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.forgers.trainer import ForgingTrainer


def get_column_shares(choice: OpeningChoice, keys: Int64Array) -> Words:
    """Return the hidden share of each opened column, and 1 for the bias input."""
    columns = choice.columns
    shares = choice.get_hidden_shares(columns.trees[columns.tree_rows[columns.locate_keys(keys)]])
    return np.where(keys == BIAS_KEY, 1, shares).astype(np.uint32)


def get_product_shares(plan: CheckPlan, choice: OpeningChoice) -> Words:
    """Return the factor by which each gradient check multiplies an error."""
    checks, count = plan.product_checks, len(plan.history_cells)
    return get_column_shares(choice, checks.left_keys[:count]) * get_column_shares(choice, checks.right_keys[:count])


def list_detecting_units(plan: CheckPlan, choice: OpeningChoice, group: str) -> tuple[Int64Array, Int64Array]:
    """Return the steps and the units of `group` in which the audit finds a false operation."""
    checks = plan.unit_checks[group]
    is_detecting = choice.is_draw_opened[checks.draws] & (choice.get_hidden_shares(checks.trees) > 0)
    return checks.steps[is_detecting], checks.units[is_detecting]


def _locate_in_strips(matmul: MatmulLayout, cells: WeightCells) -> tuple[Int64Array, Int64Array]:
    """Return each cell's strip, or -1 if `matmul` lacks the cell, and its index in the packed strips."""
    units, positions = matmul.locate_cells(cells)
    pairs = (units // PANEL_WIDTH * matmul.strip_word_count + positions // 2) * PANEL_WIDTH + units % PANEL_WIDTH
    return units, 2 * pairs + positions % 2


class VerdictPredictor:
    """Set the trainer's `watched_indices` to `parameter_indices`, and call `observe_step` in each step."""

    def __init__(self, model: ModelConfig, recipe: Recipe, policy: AuditPolicy, seeds: Sequence[list[bytes]]) -> None:
        self._seeds, self._challenges = seeds, [Challenge(model, recipe, policy, triple[0]) for triple in seeds]
        self._layout = layout = self._challenges[0].layout
        cells = WeightCells(*np.array([challenge.cells for challenge in self._challenges]).transpose(1, 0, 2))
        self.parameter_indices = cells.get_parameter_indices(model)
        shape = (recipe.local_steps, *cells.layers.shape)  # [step, audit, cell]
        self._gradients, self._gradient_errors = np.empty(shape, np.int32), np.zeros(shape, np.int32)
        self._strip_cells = np.zeros((2, *shape), np.int16)  # Of the backward and of the forward matmuls.
        self._strip_indices = {}
        for name, matmul in layout.matmuls.items():
            units, indices = _locate_in_strips(matmul, cells)
            self._strip_indices[name] = np.flatnonzero(units >= 0), indices[units >= 0]
        self._false_units = {name: np.zeros((shape[0], group.width), bool) for name, group in layout.groups.items()}
        self._output_errors: dict[tuple[str, int], Words] = {}  # [row, unit] by matmul and step.
        self._input_errors: dict[tuple[int, int], Words] = {}  # [row] by step and mixture entry.

    def observe_step(self, trainer: ForgingTrainer) -> None:
        step, self._forgery = trainer.step, trainer.forgery
        self._gradients[step] = trainer.gradients.take(self.parameter_indices)
        for name, (targets, sources) in self._strip_indices.items():
            cells = self._strip_cells[int(self._layout.matmuls[name].has_bias), step]
            cells.reshape(-1)[targets] = trainer.strips[name].data.take(sources)
        if trainer.is_step_forged:
            self._gradient_errors[step] = self._gradients[step] - trainer.watched_true_gradients
        if trainer.is_step_forged and trainer.forgery.changes_tensors:
            self._find_false_units(trainer)
            self._find_false_outputs(trainer)

    def _find_false_units(self, trainer: ForgingTrainer) -> None:
        def mark_units(name: str, is_false: BoolArray) -> None:
            self._false_units[self._layout.tensors[name].group][trainer.step] |= is_false.any(axis=0)

        for name in (*STEM_NAMES, *self._layout.matmuls):
            limit = STEM_LIMIT if name in STEM_NAMES else 1 << ACCUMULATOR_BITS
            mark_units(name, (trainer.tensors[name] > limit) | (trainer.tensors[name] < -limit))
        for operation in trainer.table.operations:
            if isinstance(operation, Elementwise):
                rows = trainer.tensors[operation.output][operation.offset :][:BATCH_SIZE]
                committed_rows = rows.copy()
                trainer.run_honest_operation(operation)
                mark_units(operation.output, rows != committed_rows)
                rows[:] = committed_rows

    def _find_false_outputs(self, trainer: ForgingTrainer) -> None:
        for name, matmul in trainer.table.matmuls.items():
            product = multiply_matrices(trainer.gather_operand(matmul), trainer.strips[name])
            errors = (trainer.tensors[name] - product).view(np.uint32)
            if name in trainer.operand_corrections:
                positions, cells = trainer.operand_corrections[name]
                errors -= cells.T @ trainer.strips[name].unpack()[positions].astype(np.uint32)
                entries = (self._layout.matmuls[name].mixture_offset + positions).tolist()
                self._input_errors.update(
                    {(trainer.step, entry): row for entry, row in zip(entries, cells, strict=True)}
                )
            if errors.any():
                self._output_errors[name, trainer.step] = errors

    def find_failed_check(self, index: int, claim: DeltaClaim) -> str | None:
        """Return a check that audit `index` fails, or None if it passes all checks that are evaluated here."""
        challenge, seeds, applied = self._challenges[index], self._seeds[index], self._gradients[:, index]
        claimed = self._forgery.claim_gradients(challenge, applied)
        histories, gradient_errors = reduce_gradients(claimed), self._gradient_errors[:, index] + claimed - applied
        try:
            cell_weights = claim.check_histories(challenge.cells, compute_momenta(histories << HISTORY_SHIFT))
        except AuditError as error:
            return error.check
        plan = CheckPlan(challenge, StepSample(challenge, histories), seeds[1])
        choice = OpeningChoice(plan, seeds[2])
        if any(
            is_false[list_detecting_units(plan, choice, name)].any() for name, is_false in self._false_units.items()
        ):
            return "circuit"
        if self._has_false_strip(index, plan, choice, cell_weights):
            return "weight"
        errors = gradient_errors[plan.history_steps, plan.history_cells].view(np.uint32)
        is_gradient_false = (errors * get_product_shares(plan, choice)).any()
        return self._find_false_mixture(plan, choice) or ("gradient" if is_gradient_false else None)

    def _has_false_strip(self, index: int, plan: CheckPlan, choice: OpeningChoice, cell_weights: Int16Array) -> bool:
        for name, matmul in self._layout.matmuls.items():
            keys, (units, positions) = choice.strip_keys[name], matmul.locate_cells(plan.challenge.cells)
            rows, cells = np.nonzero(matmul.get_units(keys)[:, None] == units)
            is_opened = OpenedStrips(matmul, plan, choice).is_chunk_opened[
                rows, positions[cells] // matmul.chunk_length
            ]
            steps, cells = get_steps(keys)[rows[is_opened]], cells[is_opened]
            if (self._strip_cells[int(matmul.has_bias), steps, index, cells] != cell_weights[cells, steps]).any():
                return True
        return False

    def _find_false_mixture(self, plan: CheckPlan, choice: OpeningChoice) -> str | None:
        if not self._output_errors and not self._input_errors:
            return None
        checks = plan.mixture_checks.select_checks(choice.is_draw_opened[plan.mixture_checks.draws])
        shares = get_column_shares(choice, checks.keys)
        for key, entry, share in zip(checks.keys.tolist(), checks.entries.tolist(), shares.tolist(), strict=True):
            errors = self._input_errors.get((step := key >> 32, entry))
            if entry < 0 and ((tensor := self._layout.find_tensor(key)).name, step) in self._output_errors:
                errors = self._output_errors[tensor.name, step][:, tensor.get_units(key)]
            if errors is not None and int(errors @ plan.challenge.coefficients[step, : len(errors)]) * share % (
                1 << 32
            ):
                return "output" if entry < 0 else "input"
        return None
