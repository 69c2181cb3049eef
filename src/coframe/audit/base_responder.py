"""The part of the answers that all audit versions share. Only tests still answer version 2."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, ClassVar, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.audit.base_plan import BasePlan, OpeningChoice
from coframe.audit.challenge import Challenge
from coframe.audit.circuit_proof import CircuitProof
from coframe.audit.circuits import compile_circuits, count_accumulator_bits
from coframe.audit.columns import ColumnSet
from coframe.audit.committed_run import CommittedRun
from coframe.audit.hashing import SEED_WORDS, Words, multiply_rows, sort_distinct
from coframe.audit.histories import reduce_gradients
from coframe.audit.layout import BIAS_KEY, MAX_ROW_COUNT, MatmulLayout, build_trace_layout
from coframe.audit.leaves import derive_leaf_secrets
from coframe.audit.merkle import list_proof_nodes, list_sibling_nodes
from coframe.audit.openings import Openings
from coframe.audit.seed_trees import SeedTrees, derive_tree_roots
from coframe.audit.short_calls import serialize_short_calls
from coframe.audit.step_sample import BaseSample
from coframe.audit.summaries import StepSummaries
from coframe.audit.trace import Trace
from coframe.audit.transcript import encode_answer, encode_rows
from coframe.model.formats import BIAS_INPUT, Int32Array
from coframe.protocol.errors import IntegrityError

FieldParts = Sequence[NDArray[Any] | bytes]
Fields = dict[str, FieldParts]  # The names serve only the size breakdown of the benchmarks.
Sample = TypeVar("Sample", bound=BaseSample)
Plan = TypeVar("Plan", bound=BasePlan)


class BaseResponder(ABC, Generic[Sample, Plan]):
    """Computes the three answers from a trace, and keeps its work from one exchange to the next.

    It has no disclosure guard: a site uses it only through `Prover`. A forger overrides `create_summaries` and
    `claim_products`.
    """

    version: ClassVar[int]  # Of the policy whose traces it answers.

    def __init__(self, run: CommittedRun, trace: Trace) -> None:
        self.run, self.trace, self.layout = run, trace, build_trace_layout(run.model, run.policy.version)
        self._seeds: list[bytes] = []

    @abstractmethod
    def create_sample(self, histories: Int32Array) -> Sample: ...

    @abstractmethod
    def create_plan(self, seed: bytes) -> Plan: ...

    @abstractmethod
    def commit_mixtures(self, mixtures: Words) -> Words:
        """Return a digest for each of the sample's distinct steps."""

    @abstractmethod
    def prove_mixtures(self) -> FieldParts: ...

    @abstractmethod
    def open_mixtures(self, choice: OpeningChoice) -> FieldParts: ...

    @abstractmethod
    def open_strips(self, matmul: MatmulLayout, choice: OpeningChoice) -> FieldParts: ...

    def compute_answer(self, seeds: Sequence[bytes]) -> bytes:
        """Return the answer to the last of `seeds`, which lists the seeds of all exchanges so far."""
        parts = [part for field in self.compute_fields(seeds).values() for part in field]
        return encode_answer(self.run.policy.version, len(seeds) - 1, parts)

    def compute_fields(self, seeds: Sequence[bytes]) -> Fields:
        for index, (seed, prepare) in enumerate(zip(seeds, (self.prepare_claims, self.prepare_openings), strict=False)):
            if self._seeds[index : index + 1] != [seed]:
                del self._seeds[index:]
                prepare(seed)
                self._seeds.append(seed)
        if len(seeds) == 1:
            return {"histories": [encode_rows(self.histories.T)], "mixture commitments": [self._mixture_digests]}
        with serialize_short_calls():
            return self._announce_terms() if len(seeds) == 2 else self._open_draws(OpeningChoice(self.plan, seeds[2]))

    def create_summaries(self) -> StepSummaries:
        return StepSummaries(self.layout, self.challenge.cells, self.challenge.coefficients)

    def claim_products(self, products: Words) -> Words:
        return products

    def prepare_claims(self, seed: bytes) -> None:
        self.challenge: Challenge[Any] = Challenge(self.run.model, self.run.recipe, self.run.policy, seed)
        summaries = self.create_summaries()
        self.trace.summarize_steps(summaries)
        self.histories = reduce_gradients(summaries.gradients)
        self.sample = self.create_sample(self.histories)
        steps = self.sample.distinct_steps
        mixtures = self.trace.get_mixtures(summaries, steps)
        mixtures = summaries.blind_mixtures(self.run.secret, steps, mixtures, self.trace.get_blinding_rows())
        self._mixture_digests = self.commit_mixtures(mixtures)

    def prepare_openings(self, seed: bytes) -> None:
        """Read what any third seed can open."""
        layout = self.layout
        with serialize_short_calls():
            self.plan = plan = self.create_plan(seed)
            all_draws = np.ones(len(self.sample.drawn_steps), bool)
            strip_keys = plan.select_strips(all_draws)
            keys = [plan.select_columns(all_draws).keys, *layout.get_strip_columns(strip_keys).values()]
            self._columns = columns = ColumnSet(layout, self.challenge.tree_ranges, np.concatenate(keys))
            positions = np.sort(layout.locate_leaves(columns.keys))
            self._node_keys = sort_distinct(np.append(positions, list_sibling_nodes(positions, layout.position_count)))
            column_keys = {name: np.sort(columns.keys[part]) for name, part in columns.slices.items()}
            self.openings = Openings(layout, column_keys, strip_keys, self._node_keys, self.run.step_roots)
        self.trace.fill_openings(self.openings)
        with serialize_short_calls():
            self._mask_columns()
            self._hash_columns()
            self._prove_circuits()
            self._mixture_proof_digests = self.prove_mixtures()

    def _mask_columns(self) -> None:
        columns, openings, run = self._columns, self.openings, self.run
        self._values = columns.join_tensors(
            [
                openings.columns[name][openings.column_keys[name].searchsorted(columns.keys[part])].view(np.uint32)
                for name, part in columns.slices.items()
            ]
        )
        self._salts = derive_leaf_secrets(run.secret, columns.list_unit_keys()).salts
        self._values[:, MAX_ROW_COUNT + 1 :] = derive_leaf_secrets(run.secret, columns.keys).blinding_rows[:, 1:]
        self._trees = SeedTrees.from_roots(run.context, derive_tree_roots(run.secret, columns.trees))
        self._masks, self._offsets = columns.expand_masks(run.context, self._trees)

    def _hash_columns(self) -> None:
        """A damaged trace must raise an error, because its answers would count as a forgery."""
        columns = self._columns
        parts, tree_digests = columns.split_tensors(self._values - self._masks), self._trees.digests[columns.tree_rows]
        self._digests = columns.hash_columns(self.run.context, self._salts, parts, tree_digests)
        leaves = self.openings.nodes[self._node_keys.searchsorted(self.layout.locate_leaves(columns.keys))]
        for name in self.layout.activation_names:
            if not np.array_equal(self._digests[columns.slices[name]], leaves[columns.slices[name]]):
                raise IntegrityError(f"a column of {name} in the trace does not match its Merkle leaf")

    def _prove_circuits(self) -> None:
        columns, context = self._columns, self.run.context
        self.accumulator_bits, self._proofs = {}, {}
        for name in self.layout.matmuls:
            tensor = self.layout.tensors[name]
            checks = self.plan.unit_checks[tensor.group]
            cells = self._values[columns.locate_keys(tensor.build_keys(checks.steps, checks.units)), :MAX_ROW_COUNT]
            self.accumulator_bits[name] = count_accumulator_bits(cells.view(np.int32))
        for group, circuit in compile_circuits(self.run.model, self.accumulator_bits).items():
            checks = self.plan.unit_checks[group]
            tree_rows = columns.trees.searchsorted(checks.trees)
            self._proofs[group] = CircuitProof(
                circuit,
                self.layout.get_share_key(context),
                self.layout.describe_group_masks(group),
                self._trees.seeds[tree_rows],
                self._trees.digests[tree_rows],
                self._salts[columns.locate_keys(self.layout.groups[group].build_keys(checks.steps, checks.units))],
                columns.gather_units(self._values, group, checks.steps, checks.units),
                columns.gather_units(self._masks, group, checks.steps, checks.units),
            )
        wire_digests = self.plan.hash_draws(context, [proof.wire_digests[:, None] for proof in self._proofs.values()])
        digests = [proof.compute_commitments(wire_digests[:, 0]) for proof in self._proofs.values()]
        self._commitments = self.plan.hash_draws(context, digests)

    def _announce_terms(self) -> Fields:
        checks = self.plan.mixture_checks
        offsets = self._offsets.take(self._columns.locate_keys(checks.keys), axis=0)
        terms = multiply_rows(offsets, checks.build_coefficients(self.challenge))
        return {
            "accumulator bits": [np.array(list(self.accumulator_bits.values()), np.uint32)],
            "terms": [
                self.plan.hash_terms(self.run.context, checks, terms),
                *self._list_product_terms(),
            ],
            "circuit commitments": [self._commitments],
            "mixture commitments": self._mixture_proof_digests,
        }

    def _list_product_terms(self) -> list[Words]:
        """Return the coefficients of g * h, g, h and 1 in the product of two tags with the hidden shares g and h."""
        columns, checks, context = self._columns, self.plan.product_checks, self.run.context
        left_rows, right_rows = columns.locate_keys(checks.left_keys), columns.locate_keys(checks.right_keys)
        left, left_offsets = self._values[left_rows, :MAX_ROW_COUNT], self._offsets[left_rows, :MAX_ROW_COUNT]
        right, right_offsets = self._values[right_rows, :MAX_ROW_COUNT], self._offsets[right_rows, :MAX_ROW_COUNT]
        is_bias = checks.left_keys == BIAS_KEY
        left[is_bias], left_offsets[is_bias] = BIAS_INPUT, 0
        left_mask, left_offset = columns.expand_product_masks(context, self._trees, checks.left_keys, 0)
        right_keys = np.where(is_bias, BIAS_KEY, checks.right_keys)
        right_mask, right_offset = columns.expand_product_masks(context, self._trees, right_keys, 1)
        return [
            self.claim_products(multiply_rows(left, right)),
            multiply_rows(left, right_offsets) + left_mask,
            multiply_rows(left_offsets, right) + right_mask,
            multiply_rows(left_offsets, right_offsets) + left_offset + right_offset,
        ]

    def _open_draws(self, choice: OpeningChoice) -> Fields:
        columns, openings, run, layout = self._columns, self.openings, self.run, self.layout
        rows, trees = columns.locate_keys(choice.columns.keys), choice.columns.trees
        closed_keys = choice.strip_column_keys[~choice.is_strip_column_opened]
        salts = np.empty((len(trees), SEED_WORDS), np.uint32)
        salts[choice.columns.tree_rows] = self._salts[rows]
        views: list[NDArray[Any]] = []
        for group, proof in self._proofs.items():
            checks = self.plan.unit_checks[group]
            is_opened = choice.is_draw_opened[checks.draws]
            views += [proof.corrections[is_opened], proof.padded_wires[is_opened]]
            views.append(derive_tree_roots(run.secret, checks.trees[~is_opened]))
        strips = [part for matmul in layout.matmuls.values() for part in self.open_strips(matmul, choice)]
        proof_keys = list_proof_nodes(np.sort(choice.leaf_positions), layout.position_count)
        return {
            "step roots": [run.step_roots[choice.is_step_closed]],
            "mixtures": self.open_mixtures(choice),
            "seeds and salts": [
                self._trees.open_trees(columns.trees.searchsorted(trees), choice.get_hidden_shares(trees)),
                salts,
            ],
            "columns": choice.columns.split_tensors(self._values.take(rows, axis=0) - self._masks.take(rows, axis=0)),
            "circuit views": views,
            "strips": [self._digests[columns.locate_keys(closed_keys)], *strips],
            "Merkle nodes": [openings.nodes[self._node_keys.searchsorted(proof_keys)]],
        }
