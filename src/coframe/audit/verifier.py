"""The coordinator's side: checks a complete transcript against the starting weights, the delta and the trace root.

This is the definition of `native_verifier.py`, and words its refusals. A change here needs the same in `native/`.
"""

from typing import Any

import numpy as np

from coframe.audit.base_plan import MixtureChecks
from coframe.audit.base_verifier import BaseVerifier
from coframe.audit.challenge import Challenge
from coframe.audit.delta_claim import DeltaClaim, describe_leaf
from coframe.audit.hashing import DIGEST_WORDS, BoolArray, Words
from coframe.audit.layout import MatmulLayout
from coframe.audit.mixture_proof import MixtureOpening
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.audit.strip_chunks import OpenedStrips
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.model.formats import Int32Array, Int64Array


class Verifier(BaseVerifier[CheckPlan]):
    def __init__(self, claim: DeltaClaim, challenge: Challenge[Any]) -> None:
        super().__init__(claim, challenge)
        self._is_chunk_opened: dict[str, BoolArray] = {}

    def create_plan(self, histories: Int32Array, second_seed: bytes) -> CheckPlan:
        return CheckPlan(self.challenge, StepSample(self.challenge, histories), second_seed)

    def read_announcements(self, reader: AnswerReader) -> None:
        super().read_announcements(reader)
        self._proof_digests = reader.read_words(len(self.plan.sample.drawn_steps), DIGEST_WORDS)

    def read_mixtures(self, reader: AnswerReader) -> None:
        commitments = self.mixture_digests, self._proof_digests
        self._mixtures = MixtureOpening(reader, self.context, self.plan, self.choice, *commitments)

    def read_matmul_strips(self, reader: AnswerReader, matmul: MatmulLayout) -> Words:
        opened = OpenedStrips(matmul, self.plan, self.choice)
        self.strips[matmul.name], digests, errors = opened.read_strips(self.claim, self.context, reader)
        self._is_chunk_opened[matmul.name] = opened.is_chunk_opened
        self.deferred_errors += errors
        return digests

    def test_opened_cells(self, matmul: MatmulLayout, rows: Int64Array, positions: Int64Array) -> BoolArray:
        return self._is_chunk_opened[matmul.name][rows, positions // matmul.chunk_length]

    def query_mixtures(self, checks: MixtureChecks) -> Words:
        return self._mixtures.verify_claims(self.strips)[self.choice.draws.searchsorted(checks.draws), checks.slots]

    def check_products(self) -> None:
        """If both columns have the hidden share h, the tags miss an error of 2**31, because h * (h - 1) is even.

        So such a product must lie in a range of 2**31 values. An honest one does while both columns' RMS is below 4.
        """
        super().check_products()
        checks, products = self.plan.product_checks, self.product_terms[0].view(np.int32).astype(np.int64)
        is_square = checks.left_keys == checks.right_keys
        minima = np.where(is_square, 0, -(1 << 30))
        is_outside = (products - minima >> 31 != 0) & checks.test_shared_trees(self.choice.columns)
        for index in np.flatnonzero(is_outside)[:1]:
            column = describe_leaf(self.layout.find_tensor(checks.right_keys[index]), checks.right_keys, index)
            detail = f"{column} gives {products[index]}, expected {minima[index]} to {minima[index] + (1 << 31) - 1}"
            raise AuditError("moment" if is_square[index] else "gradient", detail)
