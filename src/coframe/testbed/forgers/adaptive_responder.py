"""A prover for a forged trace. Each of its claims is the one that the verifier's later checks expect.

The honest code already does the rest optimally. It announces true terms except the last of each check, which the
claimed total implies, so that all errors lie in share B. In a false circuit proof, only party B's view is inconsistent.
"""

import numpy as np

from coframe.audit.hashing import Words
from coframe.audit.openings import Openings
from coframe.audit.responder import CommittedRun, Responder
from coframe.audit.trace import ActivationVisitor, ReplayedTrace, Trace
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.layout import get_layer_offsets, get_layer_shapes
from coframe.model.step_table import MOMENT_SHIFT, MOMENT_TARGET
from coframe.model.trainer import Observer, Trainer
from coframe.testbed.forgers.trainer import ForgingTrainer


class AdaptiveResponder(Responder):
    def __init__(self, run: CommittedRun, trace: Trace) -> None:
        if not isinstance(trace, ReplayedTrace):
            raise TypeError(f"trace is a {type(trace).__name__}, expected a ReplayedTrace")
        super().__init__(run, self)
        self._forged_trace = trace

    def visit_activations(self, visitor: ActivationVisitor) -> None:
        """Also record the gradients that the forger applied, and the mixture errors that hide its false matmuls."""
        challenge, model = self.challenge, self.run.model
        offsets, widths = np.array(get_layer_offsets(model)[:-1]), np.array(get_layer_shapes(model))[:, 1]
        indices = offsets[:, None] + challenge.cell_rows * widths[:, None] + challenge.cell_columns
        self._applied_gradients = np.empty(challenge.history_shape, np.int32)
        self._mixture_errors: dict[int, list[tuple[Int64Array, Words]]] = {}

        def run_training(observer: Observer) -> None:
            def observe_step(trainer: Trainer) -> None:
                if not isinstance(trainer, ForgingTrainer):
                    raise TypeError(f"trainer is a {type(trainer).__name__}, expected a ForgingTrainer")
                observer(trainer)
                self._applied_gradients[trainer.step] = trainer.gradients[indices]
                coefficients = challenge.coefficients[trainer.step]
                self._mixture_errors[trainer.step] = [
                    (self.layout.matmuls[name].mixture_offset + positions, cells @ coefficients[: cells.shape[1]])
                    for name, (positions, cells) in trainer.operand_corrections.items()
                ]

            self._forged_trace.run_training(observe_step)

        ReplayedTrace(run_training, self._forged_trace.committer).visit_activations(visitor)

    def fill_openings(self, openings: Openings) -> None:
        self._forged_trace.fill_openings(openings)

    def claim_histories(self, histories: Int32Array) -> Int32Array:
        return self._applied_gradients

    def claim_mixtures(self, mixtures: Words) -> Words:
        for step, mixture in zip(self.sample.audited_steps.tolist(), mixtures, strict=True):
            for positions, errors in self._mixture_errors[step]:
                mixture[positions] += errors
        return mixtures

    def claim_moments(self, moments: Words) -> Words:
        """Move each moment into the interval that rounds to the committed strip entry."""
        keys, positions, covariance = (
            self.plan.moment_keys,
            self.plan.moment_positions,
            self.layout.matmuls["covariance"],
        )
        entries = self.openings.strips["covariance"][self.plan.strip_keys["covariance"].searchsorted(keys), positions]
        centers = (entries.astype(np.int64) << MOMENT_SHIFT) + MOMENT_TARGET * (positions == covariance.get_units(keys))
        radius = 1 << MOMENT_SHIFT - 1
        claimed: Words = np.clip(moments.view(np.int32), centers - radius, centers + radius - 1).astype(np.uint32)
        return claimed
