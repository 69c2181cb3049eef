"""Ligero's linear test (Ames, Hazay, Ishai and Venkitasubramaniam, 2017) on the blinded mixtures of one step.

The mixtures, as int32, are the coefficients of polynomials m[r] of degree below k. The commitment is a Merkle tree over
their values at EXPANSION_FACTOR * k points. A query a is divided into rows too, each reversed, so that <a, m> is
coefficient k - 1 of the *product* sum(a[r] * m[r]). The *combination* is a random sum of the m[r], and tests proximity.
docs/formats/audit.md has the argument for its soundness.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from coframe.audit import _native
from coframe.audit.field import (
    BATCH_SIZE,
    PRIME,
    Elements,
    add_elements,
    combine_rows,
    convert_integers,
    derive_elements,
    evaluate_polynomials,
    list_roots,
    multiply_elements,
    multiply_rows,
)
from coframe.audit.hashing import BoolArray, Words, hash_rows, sort_distinct
from coframe.audit.layout import build_trace_layout
from coframe.audit.merkle import allocate_tree
from coframe.model.formats import Int16Array, Int64Array
from coframe.protocol.model_config import ModelConfig

EXPANSION_FACTOR = 8
QUERY_COUNT = 3  # A false product passes with probability below (2 / EXPANSION_FACTOR) ** QUERY_COUNT.


class Queries(NamedTuple):
    """What some draws ask about the mixtures of their steps. A check that was dropped has zeros, or the entry -1."""

    seeds: list[bytes]  # Each is specific to its draw.
    strips: Int16Array  # [draw, mixture entry]: one strip of each matmul, without its bias. Zeros pad the last row.
    entries: Int64Array  # [draw, operand]: the mixture entry of each input check.


class MixtureCode:
    """A proof is the claims as int64, then k coefficients of the combination, then 2 * k of the product."""

    def __init__(self, model: ModelConfig) -> None:
        layout = build_trace_layout(model)
        length, matmuls = layout.mixture_length, layout.matmuls.values()
        # The k of the shortest proof and opening.
        self.row_length = min((1 << bits for bits in range(4, 12)), key=lambda k: 3 * k + QUERY_COUNT * length // k)
        self.row_count = -(-length // (BATCH_SIZE * self.row_length)) * BATCH_SIZE
        self.padded_length, self.point_count = self.row_count * self.row_length, EXPANSION_FACTOR * self.row_length
        self.claim_count = sum(1 + len(matmul.operands) + len(matmul.list_repeated_operands()) for matmul in matmuls)
        self.proof_length = self.claim_count + 3 * self.row_length
        self._offsets = np.array([matmul.mixture_offset for matmul in matmuls])
        self._owners = self._offsets.searchsorted(np.arange(0, self.padded_length, BATCH_SIZE), side="right") - 1
        # A segment lies within one row and one matmul.
        self.segment_bounds = sort_distinct(np.append(self._offsets, np.arange(self.row_count + 1) * self.row_length))
        self.roots = list_roots(self.point_count)

    def _pad_mixture(self, mixture: Words) -> Int64Array:
        values = np.empty(self.padded_length, np.int64)
        values[: len(mixture)], values[len(mixture) :] = mixture.view(np.int32), 0
        return values

    def _build_rows(self, mixture: Words) -> Int64Array:
        return self._pad_mixture(mixture).reshape(self.row_count, self.row_length)

    def _list_powers(self, points: Int64Array, count: int) -> Elements:
        powers: Elements = self.roots[points[..., None] * np.arange(count) & self.point_count - 1]
        return powers

    def build_tree(self, context: bytes, mixture: Words) -> Words:
        nodes, rows = allocate_tree(self.point_count), self._build_rows(mixture)
        nodes[: self.point_count] = hash_rows(context, evaluate_polynomials(rows.T, self.roots))
        _native.build_tree(context, nodes, self.point_count)
        return nodes

    def open_columns(self, mixture: Words, points: Int64Array) -> Elements:
        """Return [point, row]: the leaves of the tree at `points`."""
        rows = convert_integers(self._build_rows(mixture))
        return np.stack([multiply_rows(rows, powers[None]) for powers in self._list_powers(points, self.row_length)])

    def compute_claims(self, mixture: Words, queries: Queries, index: int) -> Int64Array:
        """Return the exact product of the mixture with each strip of draw `index`, and then the queried entries."""
        values, entries = self._pad_mixture(mixture), queries.entries[index]
        products = np.add.reduceat(values * queries.strips[index], self._offsets)
        return np.concatenate([products, values[entries] * (entries >= 0)])

    def derive_claim_factors(self, seed: bytes, claims: Int64Array) -> Elements:
        """The factors depend on the claims, so that the errors of several cannot cancel."""
        return derive_elements("audit claim factors", len(claims), seed, claims.tobytes())

    def derive_row_factors(self, seed: bytes) -> Elements:
        return derive_elements("audit row factors", self.row_count, seed)

    def prove_claims(self, mixture: Words, queries: Queries, index: int, claims: Int64Array) -> Elements:
        """The product of each claim's own query is exact in int64, so only their sum needs field arithmetic."""
        values, length, matmul_count = self._pad_mixture(mixture), self.row_length, len(self._offsets)
        products, bounds = np.zeros((self.claim_count, 2 * length), np.int64), np.append(self._offsets, len(values))
        _native.correlate_cells(queries.strips[index], values, bounds, products[:matmul_count])
        rows, seed = values.reshape(self.row_count, length), queries.seeds[index]
        for product, entry in zip(products[matmul_count:], queries.entries[index].tolist(), strict=True):
            if entry >= 0:
                product[length - 1 - entry % length :][:length] = rows[entry // length]
        combination = combine_rows(rows, self.derive_row_factors(seed))
        product = combine_rows(products, self.derive_claim_factors(seed, claims))
        return np.concatenate([claims.view(np.uint64), combination, product])

    def verify_proofs(self, queries: Queries, proofs: Elements, points: Int64Array, columns: Elements) -> BoolArray:
        """Return for each draw whether its proof agrees with `columns` [draw, point, row], the leaves at `points`."""
        if not len(proofs):  # A policy with one draw can leave it closed.
            return np.empty(0, bool)
        length, claims = self.row_length, proofs[:, : self.claim_count].view(np.int64)
        combinations, products = np.hsplit(proofs[:, self.claim_count :], [length])
        # int32 mixtures bound each claim, so a claim is the only such integer in its residue class.
        norms = np.add.reduceat(np.abs(queries.strips).view(np.uint16), self._offsets, axis=1, dtype=np.uint32)
        limits = np.hstack([norms.astype(np.int64), queries.entries >= 0]) << 31
        is_valid: BoolArray = ((-limits <= claims) & (claims <= limits)).all(axis=1)
        is_valid &= (proofs[:, self.claim_count :].max(axis=1) < PRIME) & (columns.max(axis=(1, 2)) < PRIME)

        factors = np.stack(list(map(self.derive_claim_factors, queries.seeds, claims)))
        is_valid &= multiply_rows(factors, convert_integers(claims)) == products[:, length - 1]

        powers, point_count = self._list_powers(points, 2 * length), points.shape[1]
        row_factors = np.stack(list(map(self.derive_row_factors, queries.seeds)))[:, None].repeat(point_count, axis=1)
        factors = factors[:, None].repeat(point_count, axis=1)
        for polynomials, expected in (
            (combinations, multiply_rows(columns, row_factors)),
            (products, self._evaluate_products(queries, factors, powers[:, :, length - 1 :: -1], columns)),
        ):
            values = multiply_rows(polynomials[:, None].repeat(point_count, 1), powers[:, :, : polynomials.shape[1]])
            is_valid &= (values == expected).all(axis=1)
        return is_valid

    def _evaluate_products(self, queries: Queries, factors: Elements, powers: Elements, columns: Elements) -> Elements:
        """Return [draw, point]: sum(a[r] * m[r]), from the descending `powers` of each point and the m[r] at it."""
        starts = self.segment_bounds[:-1]
        weights = multiply_elements(
            factors[:, :, self._owners[starts // BATCH_SIZE]], columns[:, :, starts // self.row_length]
        )
        sums = np.empty((*columns.shape[:2], 2, self.row_length), np.int64)
        _native.weigh_cells(queries.strips, self.segment_bounds, weights, sums)
        low, high = (multiply_rows(convert_integers(sums[:, :, part]), powers) for part in range(2))
        rows, positions = np.divmod(queries.entries[:, None], self.row_length)
        terms = multiply_elements(np.take_along_axis(columns, rows, 2), np.take_along_axis(powers, positions, 2))
        entries = multiply_rows(terms * (rows >= 0), factors[:, :, len(self._offsets) :])
        return add_elements(add_elements(low, multiply_elements(high, np.full_like(high, 1 << 32))), entries)


get_mixture_code = lru_cache(maxsize=16)(MixtureCode)
