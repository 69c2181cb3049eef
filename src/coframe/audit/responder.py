"""Computes the three answers from a trace. It has no disclosure guard: a site uses it only through `Prover`."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.challenge import Challenge, CheckPlan, CircuitChecks, Claim, ShareChoice, StepSample
from coframe.audit.circuit_proof import CircuitProver
from coframe.audit.hashing import Words, hash_rows
from coframe.audit.layout import TensorLayout, build_trace_layout
from coframe.audit.openings import Openings
from coframe.audit.shares import Shares, compute_product_terms, derive_leaf_secrets, expand_seeds, multiply_rows
from coframe.audit.short_calls import serialize_short_calls
from coframe.audit.trace import Trace
from coframe.audit.transcript import encode_answer, pack_rows
from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe


@dataclass(frozen=True)
class CommittedRun:
    """Everything but the trace that a prover needs."""

    model: ModelConfig
    recipe: Recipe
    policy: AuditPolicy
    secret: bytes
    context: bytes
    start_layers: Sequence[Int32Array]
    step_roots: Words


@dataclass(frozen=True)
class _SplitColumns:
    share_a: Shares
    share_b: Shares
    digests_a: Words


def _build_product_jobs(challenge: Challenge) -> Int32Array:
    """Return one product_job_t of `native/kernels.h` for each history cell."""
    layout, jobs = challenge.layout, []
    for (layer, cell), row in np.ndenumerate(challenge.cell_rows):
        left = (-1, 0)
        for tensor, offset in layout.matmuls[f"forward{layer}"].operands:
            if offset <= row < offset + tensor.width:
                left = (layout.activation_names.index(tensor.name), int(row) - offset)
        jobs.append([*left, layout.activation_names.index(f"gradient{layer}"), challenge.cell_columns[layer, cell]])
    return np.array(jobs, np.int32)


class Responder:
    """Caches its work from one exchange to the next. A forger overrides the `claim_*` methods."""

    def __init__(self, run: CommittedRun, trace: Trace) -> None:
        self.run, self.trace, self.layout = run, trace, build_trace_layout(run.model)
        self._seeds: list[bytes] = []

    def answer(self, seeds: Sequence[bytes]) -> bytes:
        """Return the answer to the last of `seeds`, which lists the seeds of all exchanges so far."""
        for index, (seed, prepare) in enumerate(
            zip(seeds, (self._prepare_claims, self._prepare_openings), strict=False)
        ):
            if self._seeds[index : index + 1] != [seed]:
                del self._seeds[index:]
                prepare(seed)
                self._seeds.append(seed)
        if len(seeds) == 1:
            return encode_answer(0, [self.histories, self.mixtures])
        with serialize_short_calls():
            if len(seeds) == 2:
                return encode_answer(1, self._announce_terms())
            fields = self._open_shares(ShareChoice(self.plan, seeds[2]))
        return encode_answer(2, [*fields, *self._pack_strips(), self.openings.proof])

    def claim_histories(self, histories: Int32Array) -> Int32Array:
        return histories

    def claim_mixtures(self, mixtures: Words) -> Words:
        return mixtures

    def claim_moments(self, moments: Words) -> Words:
        return moments

    def _prepare_claims(self, seed: bytes) -> None:
        layout = self.layout
        self.challenge = challenge = Challenge(self.run.model, self.run.recipe, self.run.policy, seed)
        product_jobs = _build_product_jobs(challenge)
        mixture_jobs = np.array(
            [
                (layout.activation_names.index(tensor.name), matmul.row_count, matmul.mixture_offset + offset)
                for matmul in layout.matmuls.values()
                for tensor, offset in matmul.operands
            ],
            np.int32,
        )
        # The audited steps depend on all histories, so one pass computes the mixtures of every step.
        histories = np.empty((challenge.step_count, len(product_jobs)), np.int32)
        mixtures = np.empty((challenge.step_count, layout.mixture_length), np.uint32)

        def summarize_step(step: int, tensors: tuple[Int16Array, ...]) -> None:
            mixture_arguments = (mixture_jobs, challenge.coefficients[step], mixtures[step])
            _native.summarize_step(tensors, *mixture_arguments, product_jobs, BIAS_INPUT, histories[step])

        self.trace.visit_activations(summarize_step)
        self.histories = self.claim_histories(histories.reshape(challenge.history_shape))
        self.sample = StepSample(challenge, self.histories)
        self.mixtures = self.claim_mixtures(self._blind_mixtures(mixtures[self.sample.audited_steps]))

    def _blind_mixtures(self, mixtures: Words) -> Words:
        leaves = self.layout.list_operand_leaves().astype(np.int64)
        for step, mixture in zip(self.sample.audited_steps, mixtures, strict=True):
            blinding_rows = derive_leaf_secrets(self.run.secret, step << 32 | leaves).blinding_rows
            for matmul in self.layout.matmuls.values():
                mixture[matmul.mixture_slice] += blinding_rows[matmul.mixture_slice, matmul.blinding_index]
        return mixtures

    def _prepare_openings(self, seed: bytes) -> None:
        with serialize_short_calls():
            self.plan = CheckPlan(self.challenge, self.sample, seed)
            self.openings = Openings(self.plan, self.run.step_roots)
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
        return [self.claim_moments(moments), *fields, *(prover.commitments for prover in self._circuit_provers)]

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

    def _pack_strips(self) -> Iterator[bytes]:
        for name, matmul in self.layout.matmuls.items():
            strips = self.openings.strips[name]
            if name in self.openings.start_strips:
                strips = strips - self.openings.start_strips[name]
            elif matmul.layer is not None:
                units = matmul.get_units(self.plan.strip_keys[name])
                strips = strips - matmul.select_strips(self.run.start_layers[matmul.layer], units, np.int16)
            yield pack_rows(strips)
