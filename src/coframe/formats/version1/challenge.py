"""What each of the three seeds selects."""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from coframe.audit.hashing import (
    BoolArray,
    Words,
    draw_evenly,
    draw_integers,
    draw_weighted,
    draw_words,
    hash_rows,
    sort_distinct,
)
from coframe.audit.histories import WeightCells
from coframe.formats.version1.circuit_proof import View
from coframe.formats.version1.circuits import Circuit, compile_circuits
from coframe.formats.version1.layout import (
    LATENT_COPY,
    MAX_ROW_COUNT,
    MatmulLayout,
    TensorLayout,
    build_trace_layout,
    get_steps,
)
from coframe.model.formats import BIAS_INPUT, Int32Array, Int64Array
from coframe.model.layout import get_layer_shapes
from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig, Recipe

LAYER_COUNT = 6
BLOCK_SIDE = 4  # Opening 4 + 4 columns checks 16 gradient entries.
BLOCK_CELL_COUNT = BLOCK_SIDE**2
MOMENTS_PER_CHECK = 3  # A variance, a covariance and a mean.
_UNIT_WEIGHT = 256  # The sampling weight of a history entry that is no outlier.
_OUTLIER_STEP_WEIGHT = (16 * _UNIT_WEIGHT) ** 2  # A weighted draw of a lighter step is dropped, which saves its bytes.


class Claim(StrEnum):
    """The array that holds a check's expected value."""

    MIXTURE = "input"  # [audited step, mixture entry], from the first answer.
    OUTPUT = "output"  # Mixtures times strips, in the order of CheckPlan.output_keys.
    HISTORY = "gradient"  # [step, layer, cell], from the first answer.
    MOMENT = "moment"  # In the order of CheckPlan.moment_keys, from the second answer.


@dataclass(frozen=True)
class LinearChecks:
    """Each column times its row of `coefficients` equals a claimed value."""

    tensor: TensorLayout
    keys: Int64Array
    coefficients: Words
    claim: Claim
    claim_indices: Int64Array


@dataclass(frozen=True)
class ProductChecks:
    """The dot product of two columns, over the rows of the right one, equals a claimed value."""

    left: TensorLayout
    left_keys: Int64Array
    right: TensorLayout
    right_keys: Int64Array
    check_ids: Words  # Distinct within an audit.
    claim: Claim
    claim_indices: Int64Array


@dataclass(frozen=True)
class CircuitChecks:
    circuit: Circuit
    group: TensorLayout
    keys: Int64Array  # Distinct columns of `group`.

    def list_column_keys(self, tensor: TensorLayout) -> Int64Array:
        return self.keys + (tensor.leaf_offset - self.group.leaf_offset)


def get_input_checks_per_step(policy: Version1AuditPolicy, matmul: MatmulLayout) -> int:
    """A forger can fit a mixture to any outputs by changing as many entries as there are outputs."""
    return -(-policy.input_checks_per_step * max(matmul.operand_width, matmul.width) // matmul.width)


class Challenge:
    """The first seed selects the weights whose gradient histories are sent, and the coefficients of the mixtures."""

    def __init__(self, model: ModelConfig, recipe: Recipe, policy: Version1AuditPolicy, seed: bytes) -> None:
        self.model, self.policy, self.seed = model, policy, seed
        self.layout, self.step_count = build_trace_layout(model), recipe.local_steps
        shapes = np.array(get_layer_shapes(model))
        limits = shapes.repeat(policy.history_blocks_per_layer * BLOCK_SIDE // 2, axis=0) // 2
        # A block's rows and columns come in adjacent pairs, whose leaves share most of a Merkle path.
        rows, columns = (
            2 * draw_integers(seed, label, len(limits), limits[:, axis]).reshape(LAYER_COUNT, -1, 1) + np.arange(2)
            for axis, label in enumerate(("rows", "columns"))
        )
        rows[:, 0, 0] = shapes[:, 0] - 1  # Each layer's first block covers the bias row.
        self.cell_rows: Int64Array = rows.reshape(LAYER_COUNT, -1).repeat(BLOCK_SIDE, axis=1)
        self.cell_columns: Int64Array = np.tile(columns.reshape(-1, BLOCK_SIDE), BLOCK_SIDE).reshape(LAYER_COUNT, -1)
        layers = np.arange(LAYER_COUNT).repeat(self.cell_rows.shape[1])
        self.cells = WeightCells(layers, self.cell_rows.ravel(), self.cell_columns.ravel())
        self.history_shape = (self.step_count, *self.cell_rows.shape)
        self.coefficients = draw_words(seed, "coefficients", self.step_count * MAX_ROW_COUNT).reshape(-1, MAX_ROW_COUNT)


class StepSample:
    """The steps whose mixtures are sent. A uniform floor holds whatever `histories` the prover claims."""

    def __init__(self, challenge: Challenge, histories: Int32Array) -> None:
        policy, step_count = challenge.policy, challenge.step_count
        magnitudes = np.abs(histories.astype(np.int64))
        ratios = magnitudes * _UNIT_WEIGHT // (magnitudes.sum(axis=0) // step_count + 1)
        entry_weights = np.maximum(ratios - 2 * _UNIT_WEIGHT, _UNIT_WEIGHT)
        self.block_weights: Int64Array = entry_weights.reshape(step_count, -1, BLOCK_CELL_COUNT).sum(axis=2)
        self.step_weights: Int64Array = (entry_weights.sum(axis=2).max(axis=1) // histories.shape[2]) ** 2
        self.drawn_steps = self.draw_steps(
            challenge.seed, "steps", policy.uniform_step_count, policy.weighted_step_count
        )
        self.audited_steps = sort_distinct(self.drawn_steps)

    def draw_steps(self, seed: bytes, label: str, uniform_count: int, weighted_count: int) -> Int64Array:
        uniform_steps = draw_evenly(seed, f"uniform {label}", uniform_count, len(self.step_weights))
        weighted_steps = draw_weighted(seed, f"weighted {label}", weighted_count, self.step_weights)
        return np.concatenate(
            [uniform_steps, weighted_steps[self.step_weights[weighted_steps] >= _OUTLIER_STEP_WEIGHT]]
        )


class CheckPlan:
    """The second seed selects every check, and so the columns and strips that the third answer opens."""

    def __init__(self, challenge: Challenge, sample: StepSample, seed: bytes) -> None:
        self.challenge, self.sample, self._seed = challenge, sample, seed
        self.layout, self._policy = challenge.layout, challenge.policy
        self.linear_checks: list[LinearChecks] = []
        self.product_checks: list[ProductChecks] = []
        self.output_keys: dict[str, Int64Array] = {}  # The strips of the output checks.
        for matmul in self.layout.matmuls.values():
            self._add_input_checks(matmul)
            self._add_output_checks(matmul)
        self._add_gradient_checks()
        self.moment_keys, self.moment_positions = self._add_moment_checks()
        self.circuit_checks = [self._draw_circuits(*item) for item in compile_circuits(challenge.model).items()]

        keys: dict[str, list[Int64Array]] = {name: [] for name in self.layout.tensors}
        for tensor, tensor_keys in self._iterate_checked_columns():
            keys[tensor.name].append(tensor_keys)
        self.column_keys = {name: sort_distinct(np.concatenate(parts)) for name, parts in keys.items()}
        self.strip_keys = {
            name: sort_distinct(np.concatenate([self.output_keys[name], self._draw_strip_ties(matmul)]))
            for name, matmul in self.layout.matmuls.items()
        }

    def locate_opened_leaves(self) -> Int64Array:
        """Return `step << 32 | tree position` for the opened columns, then the opened strips."""
        return self.layout.locate_leaves(np.concatenate([*self.column_keys.values(), *self.strip_keys.values()]))

    def locate_columns(self, tensor: TensorLayout, keys: Int64Array) -> Int64Array:
        return self.column_keys[tensor.name].searchsorted(keys)

    def _iterate_checked_columns(self) -> Iterator[tuple[TensorLayout, Int64Array]]:
        for linear in self.linear_checks:
            yield linear.tensor, linear.keys
        for product in self.product_checks:
            yield from [(product.left, product.left_keys), (product.right, product.right_keys)]
        for checks in self.circuit_checks:
            for name in checks.circuit.tensors:
                yield self.layout.tensors[name], checks.list_column_keys(self.layout.tensors[name])

    def _add_mixture_checks(
        self, matmul: MatmulLayout, tensor: TensorLayout, keys: Int64Array, claim: Claim, claim_indices: Int64Array
    ) -> None:
        table = np.zeros((len(self.sample.audited_steps), tensor.column_length), np.uint32)
        table[:, : matmul.row_count] = self.challenge.coefficients[self.sample.audited_steps, : matmul.row_count]
        table[:, tensor.row_count + (0 if claim is Claim.OUTPUT else matmul.blinding_index)] = 1
        coefficients = table.take(self.sample.audited_steps.searchsorted(get_steps(keys)), axis=0)
        self.linear_checks.append(LinearChecks(tensor, keys, coefficients, claim, claim_indices))

    def _add_input_checks(self, matmul: MatmulLayout) -> None:
        steps = self.sample.drawn_steps.repeat(get_input_checks_per_step(self._policy, matmul))
        positions = draw_integers(self._seed, f"inputs {matmul.name}", len(steps), matmul.operand_width)
        first_indices = self.sample.audited_steps.searchsorted(steps) * self.layout.mixture_length
        copies = [(self.layout.tensors[LATENT_COPY], 0)] if matmul.layer is None else []
        for tensor, offset in (*matmul.operands, *copies):
            selection = (offset <= positions) & (positions < offset + tensor.width)
            keys = tensor.build_keys(steps[selection], positions[selection] - offset)
            claim_indices = (first_indices + matmul.mixture_offset + positions)[selection]
            self._add_mixture_checks(matmul, tensor, keys, Claim.MIXTURE, claim_indices)

    def _add_output_checks(self, matmul: MatmulLayout) -> None:
        steps = self.sample.drawn_steps.repeat(self._policy.output_checks_per_step)
        units = draw_integers(self._seed, f"outputs {matmul.name}", len(steps), matmul.width)
        claim_indices = len(self.output_keys) * len(steps) + np.arange(len(steps))
        self.output_keys[matmul.name] = matmul.build_keys(steps, units)
        tensor = self.layout.tensors[matmul.name]
        self._add_mixture_checks(matmul, tensor, tensor.build_keys(steps, units), Claim.OUTPUT, claim_indices)

    def _add_products(
        self,
        operands: tuple[tuple[TensorLayout, int], ...],
        positions: Int64Array,
        right: TensorLayout,
        right_keys: Int64Array,
        claim: Claim,
        claim_indices: Int64Array,
    ) -> None:
        """Check the products of `right_keys` with the operand columns at `positions`. The bias input comes last."""
        for left, offset in operands:
            selection = (offset <= positions) & (positions < offset + left.width)
            keys = right_keys[selection]
            left_keys = left.build_keys(get_steps(keys), positions[selection] - offset)
            first_id = sum(len(checks.check_ids) for checks in self.product_checks)
            check_ids = np.arange(first_id, first_id + len(keys), dtype=np.uint32)
            checks = ProductChecks(left, left_keys, right, keys, check_ids, claim, claim_indices[selection])
            self.product_checks.append(checks)
        is_bias = positions == sum(left.width for left, _ in operands)
        coefficients = np.zeros((np.count_nonzero(is_bias), right.column_length), np.uint32)
        coefficients[:, : right.row_count] = BIAS_INPUT
        self.linear_checks.append(LinearChecks(right, right_keys[is_bias], coefficients, claim, claim_indices[is_bias]))

    def _add_gradient_checks(self) -> None:
        challenge = self.challenge
        blocks = draw_weighted(self._seed, "gradients", self._policy.gradient_check_count, self.sample.block_weights)
        entries = (sort_distinct(blocks)[:, None] * BLOCK_CELL_COUNT + np.arange(BLOCK_CELL_COUNT)).ravel()
        steps, layers, cells = np.unravel_index(entries, challenge.history_shape)
        for layer in range(LAYER_COUNT):
            selection, gradient = layers == layer, self.layout.tensors[f"gradient{layer}"]
            keys = gradient.build_keys(steps[selection], challenge.cell_columns[layer, cells[selection]])
            operands, rows = (
                self.layout.matmuls[f"forward{layer}"].operands,
                challenge.cell_rows[layer, cells[selection]],
            )
            self._add_products(operands, rows, gradient, keys, Claim.HISTORY, entries[selection])

    def _add_moment_checks(self) -> tuple[Int64Array, Int64Array]:
        """Return the covariance strip and the position in it of each moment."""
        count, latent = self._policy.moment_check_count, self.layout.tensors["latent"]
        steps = draw_evenly(self._seed, "moment steps", count, self.challenge.step_count).repeat(MOMENTS_PER_CHECK)
        units, other_units = draw_integers(self._seed, "moment units", 2 * count, DEFAULT_LATENT_WIDTH).reshape(
            2, count
        )
        positions = np.stack([units, other_units, np.full(count, DEFAULT_LATENT_WIDTH)], axis=1).ravel()
        units = units.repeat(MOMENTS_PER_CHECK)
        operands = ((self.layout.tensors[LATENT_COPY], 0),)
        self._add_products(
            operands, positions, latent, latent.build_keys(steps, units), Claim.MOMENT, np.arange(len(steps))
        )
        return self.layout.matmuls["covariance"].build_keys(steps, units), positions

    def _draw_circuits(self, name: str, circuit: Circuit) -> CircuitChecks:
        policy, group = self._policy, self.layout.groups[name]
        steps = self.sample.draw_steps(self._seed, name, policy.uniform_circuit_count, policy.weighted_circuit_count)
        units = draw_integers(self._seed, f"units {name}", len(steps), group.width)
        return CircuitChecks(circuit, group, sort_distinct(group.build_keys(steps, units)))

    def _draw_strip_ties(self, matmul: MatmulLayout) -> Int64Array:
        """Return strips that contain a checked moment, or a weight whose history is known."""
        if matmul.layer is None:
            return self.moment_keys
        units = (self.challenge.cell_columns if matmul.has_bias else self.challenge.cell_rows)[matmul.layer]
        units = units[units < matmul.width]
        count = self._policy.strip_ties_per_matmul if len(units) else 0
        steps = draw_evenly(self._seed, f"tie steps {matmul.name}", count, self.challenge.step_count)
        return matmul.build_keys(steps, units[draw_evenly(self._seed, f"tie units {matmul.name}", count, len(units))])


class ShareChoice:
    """The third seed selects one share of each column, and one view of each circuit check."""

    def __init__(self, plan: CheckPlan, seed: bytes) -> None:
        key = derive_bytes("audit share choice", seed)

        def draw_choice_words(group_keys: Int64Array) -> Words:
            return hash_rows(key, group_keys[:, None], word_count=2)

        self.is_share_b: dict[str, BoolArray] = {}
        for name, tensor in plan.layout.tensors.items():
            group_keys = plan.column_keys[name] + (plan.layout.groups[tensor.group].leaf_offset - tensor.leaf_offset)
            self.is_share_b[name] = draw_choice_words(group_keys)[:, 0] % 2 == 1
        self.views: list[Int64Array] = []
        for checks in plan.circuit_checks:
            choice_words = draw_choice_words(checks.keys).astype(np.int64)
            self.views.append(np.where(choice_words[:, 1] % 3 == 0, View.DEALER, choice_words[:, 0] % 2))
