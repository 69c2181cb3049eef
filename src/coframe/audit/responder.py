"""Computes the three answers of format version 3 from a trace."""

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.base_responder import BaseResponder, FieldParts
from coframe.audit.hashing import Words
from coframe.audit.layout import MatmulLayout
from coframe.audit.mixture_code import get_mixture_code
from coframe.audit.mixture_proof import MixtureProver
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.audit.strip_chunks import OpenedStrips
from coframe.model.formats import Int32Array


class Responder(BaseResponder[StepSample, CheckPlan]):
    version = 3

    def create_sample(self, histories: Int32Array) -> StepSample:
        return StepSample(self.challenge, histories)

    def create_plan(self, seed: bytes) -> CheckPlan:
        return CheckPlan(self.challenge, self.sample, seed)

    def commit_mixtures(self, mixtures: Words) -> Words:
        code = get_mixture_code(self.run.model)
        self._mixture_prover = MixtureProver(code, self.run.context, self.sample.distinct_steps, mixtures)
        return self._mixture_prover.roots

    def prove_mixtures(self) -> FieldParts:
        return [self._mixture_prover.prove_draws(self.plan, self.openings.strip_keys, self.openings.strips)]

    def open_mixtures(self, choice: OpeningChoice) -> FieldParts:
        return self._mixture_prover.open_draws(self.plan, choice)

    def open_strips(self, matmul: MatmulLayout, choice: OpeningChoice) -> FieldParts:
        opened = OpenedStrips(matmul, self.plan, choice)
        strips = self.openings.strips[matmul.name][self.openings.strip_keys[matmul.name].searchsorted(opened.keys)]
        return opened.encode_strips(self.run.path, self.run.context, strips)
