"""Answers for the frozen verifier of format version 2. `test_vector` pins them to those of release 0.2.0."""

from pathlib import Path
from typing import Any

import numpy as np

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.base_responder import BaseResponder, FieldParts
from coframe.audit.hashing import Words, hash_rows
from coframe.audit.layout import MatmulLayout
from coframe.audit.prover import Prover
from coframe.audit.responder import Responder
from coframe.audit.trace_directory import TraceDirectory
from coframe.audit.transcript import encode_rows
from coframe.formats.version2.audit_plan import CheckPlan, StepSample
from coframe.model.formats import Int32Array


class Version2Responder(BaseResponder[StepSample, CheckPlan]):
    version = 2

    def create_sample(self, histories: Int32Array) -> StepSample:
        return StepSample(self.challenge, histories)

    def create_plan(self, seed: bytes) -> CheckPlan:
        return CheckPlan(self.challenge, self.sample, seed)

    def commit_mixtures(self, mixtures: Words) -> Words:
        self._mixtures = mixtures
        return hash_rows(self.run.context, mixtures)

    def prove_mixtures(self) -> FieldParts:
        return []

    def open_mixtures(self, choice: OpeningChoice) -> FieldParts:
        return [self._mixtures[self.sample.distinct_steps.searchsorted(choice.steps)]]

    def open_strips(self, matmul: MatmulLayout, choice: OpeningChoice) -> FieldParts:
        """Weights are sent relative to their starting values."""
        keys = choice.strip_keys[matmul.name]
        strips = self.openings.strips[matmul.name][self.openings.strip_keys[matmul.name].searchsorted(keys)]
        if matmul.layer is not None:
            strips -= matmul.select_strips(self.run.start_layers[matmul.layer], matmul.get_units(keys), np.int16)
        return [encode_rows(strips)]


def create_prover(directory: Path, *arguments: Any) -> Prover:
    """Like `Prover`, but for a trace of any audit version."""
    is_version_2 = TraceDirectory(directory).load_manifest().version == 2
    return Prover(directory, *arguments, responder_type=Version2Responder if is_version_2 else Responder)
