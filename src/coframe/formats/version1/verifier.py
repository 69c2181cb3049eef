"""The coordinator's side: checks the three answers against a `DeltaClaim`."""

from collections.abc import Sequence

import numpy as np

from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS, Words, hash_rows, multiply_rows
from coframe.audit.short_calls import serialize_short_calls
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.formats.version1.challenge import Challenge, CheckPlan, Claim, ShareChoice, StepSample
from coframe.formats.version1.circuit_proof import COMMITMENT_SHAPE, View, find_inconsistent_view
from coframe.formats.version1.delta_claim import DeltaClaim, check_moments, check_strip_ties, require_equal
from coframe.formats.version1.layout import MatmulLayout, TensorLayout, get_steps
from coframe.formats.version1.shares import Shares, compute_product_terms, expand_seeds
from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array
from coframe.model.rounding import Codes
from coframe.protocol.audit_policy import EXCHANGE_COUNT, Version1AuditPolicy
from coframe.protocol.encoding import Bytes
from coframe.protocol.model_config import ModelConfig, Recipe


def verify_transcript(
    model: ModelConfig,
    recipe: Recipe,
    policy: Version1AuditPolicy,
    start_layers: Sequence[Int32Array],
    delta: Codes,
    trace_root: str,
    context: bytes,
    seeds: Sequence[bytes],
    answers: Sequence[Bytes],
) -> None:
    """Raise `AuditError` unless the transcript passes every check."""
    if len(answers) != EXCHANGE_COUNT:
        raise AuditError("format", f"the transcript has {len(answers)} answers, expected {EXCHANGE_COUNT}")
    claim = DeltaClaim(model, recipe, start_layers, delta, trace_root, context)
    readers = [AnswerReader(1, index, answer) for index, answer in enumerate(answers)]
    with serialize_short_calls():
        verifier = _Verifier(claim, Challenge(model, recipe, policy, seeds[0]))
        verifier.read_claims(readers[0], seeds[1])
        verifier.read_announcements(readers[1])
        verifier.read_shares(readers[2], seeds[2])
    verifier.read_strips(readers[2])
    with serialize_short_calls():
        verifier.check_merkle_proof(readers[2])
        verifier.check_strips()
        verifier.check_terms()


def _hash_strips(context: bytes, strips: Int16Array, salts: Words) -> Words:
    """A zero pads each strip to whole words."""
    padded = np.pad(strips, [(0, 0), (0, strips.shape[1] % 2)])
    return hash_rows(context, salts, padded)


class _Verifier:
    def __init__(self, claim: DeltaClaim, challenge: Challenge) -> None:
        self.claim, self.challenge, self.layout, self.context = claim, challenge, challenge.layout, claim.context
        self.claims: dict[Claim, Words] = {}
        self.shares: dict[str, Shares] = {}
        self.strips: dict[str, Int16Array] = {}
        # Raised after the Merkle proof: if an opening is not the committed one, that is the cause to report.
        self.deferred_errors: list[AuditError] = []

    def read_claims(self, reader: AnswerReader, second_seed: bytes) -> None:
        self.claims[Claim.HISTORY] = reader.read_words(*self.challenge.history_shape)
        histories = self.claims[Claim.HISTORY].view(np.int32)
        self.cell_weights = self.claim.check_histories(self.challenge.cells, histories.reshape(len(histories), -1))
        sample = StepSample(self.challenge, histories)
        self.claims[Claim.MIXTURE] = reader.read_words(len(sample.audited_steps), self.layout.mixture_length)
        reader.require_end()
        self.plan = CheckPlan(self.challenge, sample, second_seed)

    def read_announcements(self, reader: AnswerReader) -> None:
        plan = self.plan
        self.claims[Claim.MOMENT] = reader.read_words(len(plan.moment_keys))
        self.linear_terms = [reader.read_words(len(checks.keys)) for checks in plan.linear_checks]
        self.product_terms = [reader.read_words(3, len(checks.check_ids)) for checks in plan.product_checks]
        self.commitments = [reader.read_words(len(checks.keys), *COMMITMENT_SHAPE) for checks in plan.circuit_checks]
        reader.require_end()

    def read_shares(self, reader: AnswerReader, third_seed: bytes) -> None:
        self.choice = ShareChoice(self.plan, third_seed)
        self.step_roots = reader.read_words(self.challenge.step_count, DIGEST_WORDS)
        self.claim.check_step_roots(self.step_roots)
        self.leaves = [self._read_columns(reader, tensor) for tensor in self.layout.tensors.values()]
        self._read_circuit_views(reader)

    def read_strips(self, reader: AnswerReader) -> None:
        """On a large model this is half of the work, in few long calls."""
        salts = [reader.read_words(len(keys), SEED_WORDS) for keys in self.plan.strip_keys.values()]
        for matmul, matmul_salts in zip(self.layout.matmuls.values(), salts, strict=True):
            keys = self.plan.strip_keys[matmul.name]
            self.strips[matmul.name] = strips = reader.read_packed_rows(len(keys), matmul.strip_length)
            self.deferred_errors += self.claim.add_start_strips(matmul, keys, strips)
            self.leaves.append(_hash_strips(self.context, strips, matmul_salts))

    def check_merkle_proof(self, reader: AnswerReader) -> None:
        keys, leaves = self.plan.locate_opened_leaves(), np.concatenate(self.leaves)
        roots, step_roots = self.claim.read_merkle_proof(reader, self.layout, keys, leaves), self.step_roots
        steps = np.flatnonzero(np.bincount(get_steps(keys)))
        for index in np.flatnonzero((roots != step_roots[steps]).any(axis=1))[:1]:
            actual, expected = roots[index].tobytes().hex(), step_roots[steps[index]].tobytes().hex()
            raise AuditError(
                "merkle", f"the openings of step {steps[index]} give the root {actual}, expected {expected}"
            )
        if self.deferred_errors:
            raise self.deferred_errors[0]

    def _read_columns(self, reader: AnswerReader, tensor: TensorLayout) -> Words:
        """Read one share of each opened column, and return the columns' leaves."""
        is_share_b = self.choice.is_share_b[tensor.name]
        indices_a, indices_b = np.flatnonzero(~is_share_b), np.flatnonzero(is_share_b)
        contents = np.empty((len(is_share_b), SEED_WORDS + tensor.column_length), np.uint32)
        digests = np.empty((len(is_share_b), 2, DIGEST_WORDS), np.uint32)
        contents[indices_a, :SEED_WORDS] = seeds = reader.read_words(len(indices_a), SEED_WORDS)
        digests[indices_a, 0], contents[indices_a, SEED_WORDS:] = expand_seeds(
            self.context, seeds, tensor.column_length
        )
        digests[indices_a, 1] = reader.read_words(len(indices_a), DIGEST_WORDS)
        digests[indices_b, 0] = reader.read_words(len(indices_b), DIGEST_WORDS)
        contents[indices_b] = contents_b = reader.read_words(len(indices_b), contents.shape[1])
        digests[indices_b, 1] = hash_rows(self.context, contents_b)
        self.shares[tensor.name] = Shares(contents[:, :SEED_WORDS], contents[:, SEED_WORDS:])
        return hash_rows(self.context, digests.reshape(-1, 2 * DIGEST_WORDS))

    def _read_circuit_views(self, reader: AnswerReader) -> None:
        for checks, views, commitments in zip(
            self.plan.circuit_checks, self.choice.views, self.commitments, strict=True
        ):
            shares = []
            for tensor in (self.layout.tensors[name] for name in checks.circuit.tensors):
                indices = self.plan.locate_columns(tensor, checks.list_column_keys(tensor))
                shares.append(self.shares[tensor.name].values[indices, : tensor.row_count])
            index = find_inconsistent_view(checks.circuit, self.context, views, shares, commitments, reader)
            if index is not None:
                unit = f"unit {checks.group.get_units(checks.keys)[index]} in step {get_steps(checks.keys)[index]}"
                detail = f"the view {View(views[index]).name} of {checks.group.group} {unit} contradicts its commitment"
                self.deferred_errors.append(AuditError("circuit", detail))

    def check_strips(self) -> None:
        for matmul in self.layout.matmuls.values():
            keys, strips = self.plan.strip_keys[matmul.name], self.strips[matmul.name]
            if matmul.layer is None:
                moment_keys, positions = self.plan.moment_keys, self.plan.moment_positions
                entries = strips[keys.searchsorted(moment_keys), positions]
                check_moments(matmul, moment_keys, positions, self.claims[Claim.MOMENT], entries)
            else:
                check_strip_ties(matmul, keys, strips, self.challenge.cells, self.cell_weights)

    def _compute_outputs(self, matmul: MatmulLayout) -> Words:
        keys = self.plan.output_keys[matmul.name]
        strips = self.strips[matmul.name][self.plan.strip_keys[matmul.name].searchsorted(keys)].astype(np.uint32)
        rows = self.plan.sample.audited_steps.searchsorted(get_steps(keys))
        outputs = multiply_rows(
            self.claims[Claim.MIXTURE][rows, matmul.mixture_slice], strips[:, : matmul.operand_width]
        )
        if matmul.has_bias:
            coefficients = self.challenge.coefficients[get_steps(keys), : matmul.row_count]
            outputs += strips[:, -1] * coefficients.sum(axis=1, dtype=np.uint32) * np.uint32(BIAS_INPUT)
        return outputs

    def check_terms(self) -> None:
        """Recompute the one term of each check that the opened shares determine."""
        plan, is_share_b = self.plan, self.choice.is_share_b
        self.claims[Claim.OUTPUT] = np.concatenate(
            [self._compute_outputs(item) for item in self.layout.matmuls.values()]
        )
        for linear, terms in zip(plan.linear_checks, self.linear_terms, strict=True):
            name, indices = linear.tensor.name, plan.locate_columns(linear.tensor, linear.keys)
            totals = self.claims[linear.claim].take(linear.claim_indices)
            expected = np.where(is_share_b[name][indices], totals - terms, terms)
            actual = multiply_rows(self.shares[name].values[indices], linear.coefficients)
            require_equal(linear.claim, linear.tensor, linear.keys, actual, expected)
        for product, terms in zip(plan.product_checks, self.product_terms, strict=True):
            left_indices = plan.locate_columns(product.left, product.left_keys)
            right_indices = plan.locate_columns(product.right, product.right_keys)
            is_left_b, is_right_b = (
                is_share_b[product.left.name][left_indices],
                is_share_b[product.right.name][right_indices],
            )
            last_terms = self.claims[product.claim].take(product.claim_indices) - terms.sum(axis=0, dtype=np.uint32)
            expected = np.choose(2 * is_left_b + is_right_b, [*terms, last_terms])
            left, right = (
                self.shares[product.left.name].select_rows(left_indices),
                self.shares[product.right.name].select_rows(right_indices),
            )
            actual = compute_product_terms(
                self.context, product.check_ids, product.right.row_count, left, is_left_b, right, is_right_b
            )
            require_equal(product.claim, product.right, product.right_keys, actual, expected)
