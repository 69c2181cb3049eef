"""The verifier of format version 2, whose last answer has whole mixtures and whole strips."""

import numpy as np

from coframe.audit.base_plan import MixtureChecks
from coframe.audit.base_verifier import BaseVerifier, require_range
from coframe.audit.hashing import BoolArray, Words, hash_rows, multiply_rows
from coframe.audit.layout import MatmulLayout, get_steps
from coframe.audit.leaves import hash_strips
from coframe.audit.transcript import AnswerReader, AuditError
from coframe.formats.version2.audit_plan import CheckPlan, StepSample
from coframe.model.formats import Int16Array, Int32Array, Int64Array


def _get_largest_magnitudes(rows: Int16Array) -> Int64Array:
    magnitudes: Int64Array = np.maximum(rows.max(axis=1), -rows.min(axis=1).astype(np.int64))
    return magnitudes


class Verifier(BaseVerifier[CheckPlan]):
    def create_plan(self, histories: Int32Array, second_seed: bytes) -> CheckPlan:
        return CheckPlan(self.challenge, StepSample(self.challenge, histories), second_seed)

    def read_mixtures(self, reader: AnswerReader) -> None:
        steps = self.choice.steps
        self._mixtures = reader.read_words(len(steps), self.layout.mixture_length)
        expected = self.mixture_digests[self.plan.sample.distinct_steps.searchsorted(steps)]
        for step in steps[(hash_rows(self.context, self._mixtures) != expected).any(axis=1)][:1]:
            raise AuditError("merkle", f"the mixtures of step {step} do not have the digest in answer 0")

    def read_matmul_strips(self, reader: AnswerReader, matmul: MatmulLayout) -> Words:
        keys, claim = self.choice.strip_keys[matmul.name], self.claim
        displacements = reader.read_encoded_rows(len(keys), matmul.strip_length)
        require_range("a strip cell", displacements, -(1 << 15), (1 << 15) - 1)
        self.strips[matmul.name] = strips = displacements.astype(np.int16)
        if (layer := matmul.layer) is not None:
            units = matmul.get_units(keys)
            delta = claim.delta_layers[layer].gather_values(units, axis=int(matmul.has_bias))
            from_end = matmul.select_strips(delta, np.arange(len(units)), np.int16) - strips
            distances = _get_largest_magnitudes(strips), _get_largest_magnitudes(from_end)
            self.deferred_errors += claim.check_distances(matmul, keys, *distances)
            strips += matmul.select_strips(claim.start_layers[layer], units, np.int16)
        return hash_strips(self.context, strips)

    def test_opened_cells(self, matmul: MatmulLayout, rows: Int64Array, positions: Int64Array) -> BoolArray:
        return np.ones(len(rows), bool)

    def query_mixtures(self, checks: MixtureChecks) -> Words:
        mixture_rows = self.choice.steps.searchsorted(get_steps(checks.keys))
        claims: Words = self._mixtures[mixture_rows, checks.entries]
        for name, matmul in self.layout.matmuls.items():
            selection, rows = self.locate_output_strips(matmul, checks)
            strips = self.strips[name][rows, : matmul.operand_width].astype(np.uint32)
            claims[selection] = multiply_rows(self._mixtures[mixture_rows[selection], matmul.mixture_slice], strips)
        return claims


verify_transcript = Verifier.verify_transcript
