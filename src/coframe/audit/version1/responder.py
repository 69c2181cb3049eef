"""Computes the three answers from a trace. It has no disclosure guard: a site uses it only through `Prover`."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit.committed_run import CommittedRun, ExchangeCache
from coframe.audit.hashing import Words, hash_rows, multiply_rows
from coframe.audit.layout import TensorLayout, build_trace_layout
from coframe.audit.leaves import derive_leaf_secrets
from coframe.audit.merkle import list_proof_nodes
from coframe.audit.openings import Openings
from coframe.audit.short_calls import serialize_short_calls
from coframe.audit.summaries import StepSummaries
from coframe.audit.transcript import encode_answer, pack_rows
from coframe.audit.version1.challenge import Challenge, CheckPlan, CircuitChecks, Claim, ShareChoice, StepSample
from coframe.audit.version1.circuit_proof import CircuitProver
from coframe.audit.version1.shares import Shares, compute_product_terms, expand_seeds
from coframe.audit.version1.trace import Trace
from coframe.protocol.audit_policy import Version1Counts


@dataclass(frozen=True)
class _SplitColumns:
    share_a: Shares
    share_b: Shares
    digests_a: Words


class Responder(ExchangeCache):
    def __init__(self, run: CommittedRun, counts: Version1Counts, trace: Trace) -> None:
        super().__init__()
        self.run, self.counts, self.trace, self.layout = run, counts, trace, build_trace_layout(run.model, 1)

    def compute_answer(self, seeds: Sequence[bytes]) -> bytes:
        self.prepare_exchanges(seeds)
        if len(seeds) == 1:
            return encode_answer(1, 0, [self.histories, self.mixtures])
        with serialize_short_calls():
            if len(seeds) == 2:
                return encode_answer(1, 1, self._announce_terms())
            fields = self._open_shares(ShareChoice(self.plan, seeds[2]))
        matmuls, start_layers = self.layout.matmuls.values(), self.run.start_layers
        strips = [pack_rows(self.openings.subtract_start_strips(matmul, start_layers)) for matmul in matmuls]
        return encode_answer(1, 2, [*fields, *strips, self.openings.nodes])

    def prepare_claims(self, seed: bytes) -> None:
        self.challenge = challenge = Challenge(self.run.model, self.run.recipe, self.counts, seed)
        summaries = StepSummaries(self.layout, challenge.cells, challenge.coefficients)
        self.trace.visit_activations(summaries.add_step)
        self.histories = summaries.gradients.reshape(challenge.history_shape)
        self.sample = StepSample(challenge, self.histories)
        self.mixtures = summaries.blind_mixtures(self.run.secret, self.sample.audited_steps)

    def prepare_openings(self, seed: bytes) -> None:
        with serialize_short_calls():
            self.plan = plan = CheckPlan(self.challenge, self.sample, seed)
            node_keys = list_proof_nodes(np.sort(plan.locate_opened_leaves()), self.layout.leaf_count)
            self.openings = Openings(self.layout, plan.column_keys, plan.strip_keys, node_keys, self.run.step_roots)
        self.trace.fill_openings(self.openings)
        with serialize_short_calls():
            self._columns = {name: self._split_columns(tensor) for name, tensor in self.layout.tensors.items()}
            self._circuit_provers = [self._prove_circuits(checks) for checks in self.plan.circuit_checks]

    def _prove_circuits(self, checks: CircuitChecks) -> CircuitProver:
        shares: list[list[Words]] = [[], []]
        for tensor in (self.layout.tensors[name] for name in checks.circuit.tensors):
            indices = self.plan.locate_columns(tensor, checks.list_column_keys(tensor))
            shares[0].append(self._columns[tensor.name].share_a.values[indices, : tensor.row_count])
            shares[1].append(self._columns[tensor.name].share_b.values[indices, : tensor.row_count])
        return CircuitProver(checks.circuit, self.run.context, self.run.secret, checks.keys, shares)

    def _split_columns(self, tensor: TensorLayout) -> _SplitColumns:
        keys, values = self.plan.column_keys[tensor.name], self.openings.columns[tensor.name].view(np.uint32)
        source_keys = keys + (self.layout.tensors[tensor.source].leaf_offset - tensor.leaf_offset)
        values[:, tensor.row_count + 1 :] = derive_leaf_secrets(self.run.secret, source_keys).blinding_rows[:, 1:]
        secrets = derive_leaf_secrets(self.run.secret, keys)
        digests_a, share_a = expand_seeds(self.run.context, secrets.seeds, tensor.column_length)
        values -= share_a  # In place: the column becomes share B.
        return _SplitColumns(Shares(secrets.seeds, share_a), Shares(secrets.salts, values), digests_a)

    def _announce_terms(self) -> list[NDArray[Any]]:
        """Announce every term of each check but the last, which the claimed total implies."""
        plan, fields = self.plan, []
        moments = np.zeros(len(plan.moment_keys), np.uint32)
        for linear in plan.linear_checks:
            columns, indices = self._columns[linear.tensor.name], plan.locate_columns(linear.tensor, linear.keys)
            fields.append(multiply_rows(columns.share_a.values[indices], linear.coefficients))
            if linear.claim is Claim.MOMENT:
                moments[linear.claim_indices] = fields[-1] + multiply_rows(
                    columns.share_b.values[indices], linear.coefficients
                )
        for product in plan.product_checks:
            left, right = (
                [share.select_rows(plan.locate_columns(tensor, keys)) for share in (columns.share_a, columns.share_b)]
                for tensor, keys, columns in [
                    (product.left, product.left_keys, self._columns[product.left.name]),
                    (product.right, product.right_keys, self._columns[product.right.name]),
                ]
            )
            arguments = (self.run.context, product.check_ids, product.right.row_count)
            terms = [
                compute_product_terms(*arguments, left[is_left_b], is_left_b, right[is_right_b], is_right_b)
                for is_left_b in (False, True)
                for is_right_b in (False, True)
            ]
            fields += terms[:3]
            if product.claim is Claim.MOMENT:
                moments[product.claim_indices] = np.sum(terms, axis=0, dtype=np.uint32)
        return [moments, *fields, *(prover.commitments for prover in self._circuit_provers)]

    def _open_shares(self, choice: ShareChoice) -> list[NDArray[Any]]:
        fields: list[NDArray[Any]] = [self.run.step_roots]
        for name, columns in self._columns.items():
            is_share_b, share_a, share_b = choice.is_share_b[name], columns.share_a, columns.share_b
            is_share_a = ~is_share_b
            digests_b = hash_rows(self.run.context, share_b.nonces[is_share_a], share_b.values[is_share_a])
            fields += [share_a.nonces[is_share_a], digests_b, columns.digests_a[is_share_b]]
            fields.append(np.concatenate([share_b.nonces[is_share_b], share_b.values[is_share_b]], axis=1))
        for prover, views in zip(self._circuit_provers, choice.views, strict=True):
            fields += prover.open_views(views)
        return fields + [derive_leaf_secrets(self.run.secret, keys).salts for keys in self.plan.strip_keys.values()]
