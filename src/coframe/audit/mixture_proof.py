"""The mixture proofs of one audit: which queries a plan asks, and the fields that the answers carry."""

from collections.abc import Mapping

import numpy as np

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.field import Elements
from coframe.audit.hashing import DIGEST_WORDS, Words, draw_integers, hash_rows, sort_distinct
from coframe.audit.layout import LEAF_MASK, get_steps
from coframe.audit.merkle import compute_step_roots, list_proof_nodes
from coframe.audit.mixture_code import QUERY_COUNT, MixtureCode, Queries, get_mixture_code
from coframe.audit.plan import CheckPlan
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.model.formats import Int16Array, Int64Array


def build_queries(
    plan: CheckPlan, draws: Int64Array, strip_keys: Mapping[str, Int64Array], strips: Mapping[str, Int16Array]
) -> Queries:
    """`strips` has at least the strips of the sorted `draws`."""
    code, matmuls = get_mixture_code(plan.challenge.model), plan.layout.matmuls
    rows = np.full(len(plan.sample.drawn_steps), -1)
    rows[draws] = np.arange(len(draws))
    cells, entries = np.zeros((len(draws), code.padded_length), np.int16), np.full((len(draws), plan.slot_count), -1)
    checks = plan.mixture_checks.select_checks(rows[plan.mixture_checks.draws] >= 0)
    entries[rows[checks.draws], checks.slots] = checks.entries
    bounds = checks.slots.searchsorted(np.arange(len(matmuls) + 1)).tolist()
    for (name, matmul), part in zip(matmuls.items(), map(slice, bounds, bounds[1:]), strict=True):
        keys = checks.keys[part] + (matmul.leaf_offset - plan.layout.tensors[name].leaf_offset)
        indices = strip_keys[name].searchsorted(keys)
        cells[rows[checks.draws[part]], matmul.mixture_slice] = strips[name][indices, : matmul.operand_width]
    seeds = [plan.seed + draw.to_bytes(4, "little") for draw in draws.tolist()]
    return Queries(seeds, cells, entries[:, len(matmuls) :])


def draw_code_keys(code: MixtureCode, plan: CheckPlan, choice: OpeningChoice) -> Int64Array:
    """Return `step << 32 | point` [opened draw, query]."""
    points = draw_integers(choice.seed, "code points", QUERY_COUNT * len(choice.draws), code.point_count)
    return plan.sample.drawn_steps[choice.draws, None] << 32 | points.reshape(-1, QUERY_COUNT)


class MixtureProver:
    """`mixtures` has one row for each of the sorted `steps`."""

    def __init__(self, code: MixtureCode, context: bytes, steps: Int64Array, mixtures: Words) -> None:
        self._code, self._context, self._steps, self._mixtures = code, context, steps, mixtures
        self._trees = np.stack([code.build_tree(context, mixture) for mixture in mixtures])
        self.roots = self._trees[:, -1]

    def prove_draws(
        self, plan: CheckPlan, strip_keys: Mapping[str, Int64Array], strips: Mapping[str, Int16Array]
    ) -> Words:
        """Return the digest of each draw's proof."""
        code, steps = self._code, plan.sample.drawn_steps
        queries = build_queries(plan, np.arange(len(steps)), strip_keys, strips)
        self._proofs = np.empty((len(steps), code.proof_length), np.uint64)
        for draw, row in enumerate(self._steps.searchsorted(steps)):
            claims = code.compute_claims(self._mixtures[row], queries, draw)
            self._proofs[draw] = code.prove_claims(self._mixtures[row], queries, draw, claims)
        return hash_rows(self._context, self._proofs)

    def open_draws(self, plan: CheckPlan, choice: OpeningChoice) -> list[Elements | Words]:
        keys = draw_code_keys(self._code, plan, choice)
        rows = self._steps.searchsorted(get_steps(keys[:, 0]))
        columns = [
            self._code.open_columns(self._mixtures[row], part & LEAF_MASK) for row, part in zip(rows, keys, strict=True)
        ]
        nodes = list_proof_nodes(sort_distinct(keys.ravel()), self._code.point_count)
        return [
            self._proofs[choice.draws],
            *columns,
            self._trees[self._steps.searchsorted(nodes >> 32), nodes & LEAF_MASK],
        ]


class MixtureOpening:
    """Reads the proofs and the code columns of the opened draws, and checks them against their commitments."""

    def __init__(
        self, reader: AnswerReader, context: bytes, plan: CheckPlan, choice: OpeningChoice, roots: Words, digests: Words
    ) -> None:
        self._plan, self._choice = plan, choice
        self._code = code = get_mixture_code(plan.challenge.model)
        self._keys = draw_code_keys(code, plan, choice)
        self._proofs = reader.read_wires(len(choice.draws), code.proof_length).copy()
        self._columns = reader.read_wires(*self._keys.shape, code.row_count).copy()
        leaves = hash_rows(context, self._columns.reshape(-1, code.row_count))
        keys, first_rows, rows = np.unique(self._keys.ravel(), return_index=True, return_inverse=True)
        actual = compute_step_roots(
            context, keys, leaves[first_rows], code.point_count, lambda count: reader.read_words(count, DIGEST_WORDS)
        )
        expected = roots[plan.sample.distinct_steps.searchsorted(choice.steps)]
        if (actual != expected).any() or (leaves[first_rows[rows]] != leaves).any():
            raise AuditError("merkle", "the columns of the encoded mixtures do not have the roots in answer 0")
        for draw in choice.draws[(hash_rows(context, self._proofs) != digests[choice.draws]).any(axis=1)][:1]:
            raise AuditError("merkle", f"the mixture proof of draw {draw} does not have the digest in answer 1")

    def verify_claims(self, strips: Mapping[str, Int16Array]) -> Words:
        """Return the claims [opened draw, slot] modulo 2**32. Raises `AuditError` unless each proof holds."""
        plan, choice = self._plan, self._choice
        queries = build_queries(plan, choice.draws, choice.strip_keys, strips)
        is_valid = self._code.verify_proofs(queries, self._proofs, self._keys & LEAF_MASK, self._columns)
        for step in plan.sample.drawn_steps[choice.draws[~is_valid]][:1]:
            raise AuditError("mixture", f"the claims of a draw of step {step} contradict the committed mixtures")
        return self._proofs[:, : self._code.claim_count].astype(np.uint32)
