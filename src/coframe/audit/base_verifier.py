"""The checks that the verifiers of format versions 2 and 3 share."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.audit import circuit_proof
from coframe.audit.base_plan import BasePlan, MixtureChecks, OpeningChoice
from coframe.audit.challenge import Challenge
from coframe.audit.circuits import MIN_ACCUMULATOR_BITS, Circuit, compile_circuits
from coframe.audit.delta_claim import DeltaClaim, check_moments, require_equal
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS, BoolArray, Words, hash_rows, multiply_rows
from coframe.audit.histories import HISTORY_LIMIT, HISTORY_SHIFT, compute_momenta
from coframe.audit.layout import BIAS_KEY, MAX_ROW_COUNT, MatmulLayout, get_steps
from coframe.audit.seed_trees import OPENING_WORDS, SeedTrees
from coframe.audit.short_calls import serialize_short_calls
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array, Int64Array
from coframe.model.rounding import Codes
from coframe.protocol.audit_policy import EXCHANGE_COUNT, CheckCounts
from coframe.protocol.encoding import Bytes
from coframe.protocol.model_config import ModelConfig, Recipe

Plan = TypeVar("Plan", bound=BasePlan)


def require_range(name: str, values: NDArray[np.integer], minimum: int, maximum: int) -> None:
    for value in (values.min(initial=minimum), values.max(initial=maximum)):
        if not minimum <= value <= maximum:
            raise AuditError("format", f"{name} is {value}, expected {minimum} to {maximum}")


class BaseVerifier(ABC, Generic[Plan]):
    def __init__(self, claim: DeltaClaim, challenge: Challenge[Any]) -> None:
        self.claim, self.challenge, self.layout, self.context = claim, challenge, challenge.layout, claim.context
        self.strips: dict[str, Int16Array] = {}
        # Raised after the Merkle proof: if an opening is not the committed one, that is the cause to report.
        self.deferred_errors: list[AuditError] = []

    @classmethod
    def verify_transcript(
        cls,
        model: ModelConfig,
        recipe: Recipe,
        policy: CheckCounts,
        start_layers: Sequence[Int32Array],
        delta: Codes,
        trace_root: str,
        context: bytes,
        seeds: Sequence[bytes],
        answers: Sequence[Bytes],
    ) -> None:
        """Raise `AuditError`, a `RefusalError` with AUDIT_FAILED, unless the transcript passes every check.

        Each seed must have been unknown to the site until its previous answer was stored.
        """
        if len(answers) != EXCHANGE_COUNT:
            raise AuditError("format", f"the transcript has {len(answers)} answers, expected {EXCHANGE_COUNT}")
        claim = DeltaClaim(model, recipe, start_layers, delta, trace_root, context)
        readers = [AnswerReader(policy.version, index, answer) for index, answer in enumerate(answers)]
        with serialize_short_calls():
            verifier = cls(claim, Challenge(model, recipe, policy, seeds[0]))
            verifier.read_claims(readers[0], seeds[1])
            verifier.read_announcements(readers[1])
            readers[1].require_end()
            verifier.read_step_roots(readers[2], seeds[2])
            verifier.read_mixtures(readers[2])
            verifier.read_columns(readers[2])
            verifier.read_circuit_views(readers[2])
            verifier.read_strips(readers[2])
            verifier.check_merkle_proof(readers[2])
            verifier.check_strips()
            verifier.check_mixtures()
            verifier.check_products()

    @abstractmethod
    def create_plan(self, histories: Int32Array, second_seed: bytes) -> Plan: ...

    @abstractmethod
    def read_mixtures(self, reader: AnswerReader) -> None: ...

    @abstractmethod
    def read_matmul_strips(self, reader: AnswerReader, matmul: MatmulLayout) -> Words:
        """Set `strips[matmul.name]`, and return the digests of each strip's chunks, side by side."""

    @abstractmethod
    def test_opened_cells(self, matmul: MatmulLayout, rows: Int64Array, positions: Int64Array) -> BoolArray:
        """Return whether the answer has opened each of these cells of `strips[matmul.name]`."""

    @abstractmethod
    def query_mixtures(self, checks: MixtureChecks) -> Words:
        """Return each check's mixture entry or, for an accumulator, the mixture times its strip without the bias."""

    def read_claims(self, reader: AnswerReader, second_seed: bytes) -> None:
        cells = self.challenge.cells
        histories = reader.read_encoded_rows(len(cells.layers), self.challenge.step_count).T
        require_range("a history entry", histories, -HISTORY_LIMIT, HISTORY_LIMIT)
        self.momenta = compute_momenta(histories << HISTORY_SHIFT)
        self.cell_weights = self.claim.check_histories(cells, self.momenta)
        self.plan = self.create_plan(histories, second_seed)
        self.mixture_digests = reader.read_words(len(self.plan.sample.distinct_steps), DIGEST_WORDS)
        reader.require_end()

    def read_announcements(self, reader: AnswerReader) -> None:
        plan, bit_counts = self.plan, reader.read_words(len(self.layout.matmuls))
        require_range("an accumulator's bit count", bit_counts, MIN_ACCUMULATOR_BITS, ACCUMULATOR_BITS)
        self.circuits = compile_circuits(
            self.claim.model, dict(zip(self.layout.matmuls, bit_counts.tolist(), strict=True))
        )
        self.term_digests = reader.read_words(len(plan.sample.drawn_steps), 2, DIGEST_WORDS)
        self.product_terms = reader.read_words(4, len(plan.product_checks.right_keys))
        self.commitments = reader.read_words(len(plan.sample.drawn_steps), *circuit_proof.COMMITMENT_SHAPE)

    def read_step_roots(self, reader: AnswerReader, third_seed: bytes) -> None:
        self.choice = OpeningChoice(self.plan, third_seed)
        self.closed_step_roots = reader.read_words(int(np.count_nonzero(self.choice.is_step_closed)), DIGEST_WORDS)

    def read_columns(self, reader: AnswerReader) -> None:
        columns = self.choice.columns
        self.hidden_shares = self.choice.get_hidden_shares(columns.trees)
        openings = reader.read_words(len(columns.trees), OPENING_WORDS)
        self.trees = SeedTrees.from_openings(self.context, openings, self.hidden_shares)
        self.salts = reader.read_words(len(columns.trees), SEED_WORDS)
        self.masked, self.tags, self.leaves = columns.open_columns(
            self.context, self.trees, self.salts, self.hidden_shares, reader.read_words(columns.count_words())
        )
        self.column_shares = self.hidden_shares[columns.tree_rows].astype(np.uint32)

    def read_circuit_views(self, reader: AnswerReader) -> None:
        digests = [self._recompute_commitments(reader, *item) for item in self.circuits.items()]
        is_false = (self.plan.hash_draws(self.context, digests) != self.commitments).any(axis=2)
        is_refused = np.where(self.choice.is_draw_opened, is_false.any(axis=1), is_false[:, circuit_proof.SETUP_DIGEST])
        for step in self.plan.sample.drawn_steps[is_refused][:1]:
            self.deferred_errors.append(AuditError("circuit", f"the views of step {step} contradict their commitment"))

    def _recompute_commitments(self, reader: AnswerReader, group: str, circuit: Circuit) -> Words:
        """A draw that is not opened gives only its setup digest."""
        columns, context, key = self.choice.columns, self.context, self.layout.get_share_key(self.context)
        matrix = circuit_proof.derive_parity_matrix(key, circuit, self.commitments[:, circuit_proof.WIRES_DIGEST])
        is_opened = self.choice.is_draw_opened[self.plan.unit_checks[group].draws]
        commitments = np.zeros((len(is_opened), *circuit_proof.COMMITMENT_SHAPE), np.uint32)
        checks = self.plan.unit_checks[group].select_checks(is_opened)
        rows, count = columns.trees.searchsorted(checks.trees), len(checks.trees)
        view = (
            self.salts[rows],
            reader.read_words(count, circuit_proof.PARITY_WORDS),
            reader.read_wires(count, len(circuit.secret_wires)),
        )
        cells = columns.gather_units(self.masked, group, checks.steps, checks.units)
        trees = self.trees.seeds[rows], self.trees.digests[rows], self.hidden_shares[rows]
        commitments[is_opened] = circuit_proof.compute_opened_commitments(circuit, key, matrix, *trees, cells, view)

        disclosed = SeedTrees.from_roots(context, reader.read_words(len(is_opened) - count, SEED_WORDS))
        commitments[~is_opened, circuit_proof.SETUP_DIGEST] = circuit_proof.compute_setup_digests(
            circuit, key, matrix, disclosed.seeds, disclosed.digests, self.layout.describe_group_masks(group)
        )
        return commitments

    def read_strips(self, reader: AnswerReader) -> None:
        choice, is_opened = self.choice, self.choice.is_strip_column_opened
        closed_digests = reader.read_words(int(np.count_nonzero(~is_opened)), DIGEST_WORDS)
        closed_rows = len(self.leaves) + np.cumsum(~is_opened) - 1
        rows = np.where(is_opened, choice.columns.locate_keys(choice.strip_column_keys), closed_rows)
        self.leaves = np.concatenate([self.leaves, closed_digests])
        for matmul in self.layout.matmuls.values():
            digests = self.read_matmul_strips(reader, matmul)
            part, rows = rows[: len(digests)], rows[len(digests) :]
            self.leaves[part] = hash_rows(self.context, self.leaves[part], digests)

    def check_merkle_proof(self, reader: AnswerReader) -> None:
        roots, is_closed = np.empty((self.challenge.step_count, DIGEST_WORDS), np.uint32), self.choice.is_step_closed
        roots[is_closed] = self.closed_step_roots
        roots[~is_closed] = self.claim.read_merkle_proof(reader, self.layout, self.choice.leaf_positions, self.leaves)
        self.claim.check_step_roots(roots)
        if self.deferred_errors:
            raise self.deferred_errors[0]

    def check_strips(self) -> None:
        plan = self.plan
        for name, matmul in self.layout.matmuls.items():
            keys, strips = self.choice.strip_keys[name], self.strips[name]
            if matmul.layer is not None:
                self._check_ties(matmul, keys, strips)
                continue
            moments = self.product_terms[0, len(plan.history_cells) :]
            entries = strips[keys.searchsorted(plan.moment_keys), plan.moment_positions]
            check_moments(matmul, plan.moment_keys, plan.moment_positions, moments, entries)

    def _check_ties(self, matmul: MatmulLayout, keys: Int64Array, strips: Int16Array) -> None:
        """Compare the strips with every opened weight that a history implies."""
        units, positions = matmul.locate_cells(self.challenge.cells)
        candidates = np.flatnonzero(units >= 0)
        rows, indices = np.nonzero(matmul.get_units(keys)[:, None] == units[candidates])
        is_opened = self.test_opened_cells(matmul, rows, positions[candidates[indices]])
        rows, cells = rows[is_opened], candidates[indices[is_opened]]
        expected = self.cell_weights[cells, get_steps(keys)[rows]]
        require_equal("weight", matmul, keys[rows], strips[rows, positions[cells]], expected)

    def _require_equal(self, check: str, keys: Int64Array, actual: NDArray[Any], expected: NDArray[Any]) -> None:
        for key in keys[actual != expected][:1]:
            require_equal(check, self.layout.find_tensor(key), keys, actual, expected)

    def locate_output_strips(self, matmul: MatmulLayout, checks: MixtureChecks) -> tuple[Int64Array, Int64Array]:
        """Return the indices of those `checks` that are on the output of `matmul`, and their rows of `strips`."""
        output = self.layout.tensors[matmul.name]
        units = output.get_units(checks.keys)
        selection = np.flatnonzero((units >= 0) & (units < output.width))
        keys = checks.keys[selection] + (matmul.leaf_offset - output.leaf_offset)
        return selection, self.choice.strip_keys[matmul.name].searchsorted(keys)

    def check_mixtures(self) -> None:
        columns, is_opened = self.choice.columns, self.choice.is_draw_opened[self.plan.mixture_checks.draws]
        checks = self.plan.mixture_checks.select_checks(is_opened)
        rows, claims = columns.locate_keys(checks.keys), self.query_mixtures(checks)
        coefficients = checks.build_coefficients(self.challenge)
        bias_mixtures = coefficients[:, :MAX_ROW_COUNT].sum(axis=1, dtype=np.uint32) * np.uint32(BIAS_INPUT)
        for name, matmul in self.layout.matmuls.items():
            if matmul.has_bias:
                selection, strip_rows = self.locate_output_strips(matmul, checks)
                claims[selection] += self.strips[name][strip_rows, -1].astype(np.uint32) * bias_mixtures[selection]
        actual = multiply_rows(self.tags.take(rows, axis=0), coefficients)
        terms, drawn_steps = actual - claims * self.column_shares[rows], self.plan.sample.drawn_steps
        is_false = (self.plan.hash_terms(self.context, checks, terms) != self.term_digests).any(axis=2)
        for index, check in enumerate(("input", "output")):
            for step in drawn_steps[is_false[:, index] & self.choice.is_draw_opened][:1]:
                raise AuditError(check, f"an {check} column of a matmul in step {step} contradicts its mixture")

    def check_products(self) -> None:
        plan, columns, checks = self.plan, self.choice.columns, self.plan.product_checks
        products, left_terms, right_terms, constant_terms = self.product_terms
        histories, moments = slice(len(plan.history_cells)), slice(len(plan.history_cells), None)
        before, after = (self.momenta[plan.history_steps + offset, plan.history_cells] for offset in (0, 1))
        implied = compute_momenta(products[None, histories].view(np.int32), before)[1]
        self._require_equal("gradient", checks.right_keys[histories], implied, after)

        left_rows, right_rows = columns.locate_keys(checks.left_keys), columns.locate_keys(checks.right_keys)
        left_tags, left_shares = self.tags[left_rows, :MAX_ROW_COUNT], self.column_shares[left_rows]
        right_shares, is_bias = self.column_shares[right_rows], checks.left_keys == BIAS_KEY
        # The bias input is its own tag. A term in the right share alone could then offset a false product.
        left_tags[is_bias], left_shares[is_bias], right_terms = BIAS_INPUT, 1, right_terms * ~is_bias
        actual = multiply_rows(left_tags, self.tags[right_rows, :MAX_ROW_COUNT])
        right_keys = np.where(is_bias, BIAS_KEY, checks.right_keys)
        for side, (keys, shares) in enumerate([(checks.left_keys, left_shares), (right_keys, right_shares)]):
            masks, offsets = columns.expand_product_masks(self.context, self.trees, keys, side)
            actual += shares * masks + offsets
        expected = (products * right_shares + left_terms) * left_shares + right_terms * right_shares + constant_terms
        for check, part in (("gradient", histories), ("moment", moments)):
            self._require_equal(check, checks.right_keys[part], actual[part], expected[part])
