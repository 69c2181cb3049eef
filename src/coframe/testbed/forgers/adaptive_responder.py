"""A prover for a forged trace. Each of its claims is the one that the verifier's later checks expect.

The honest code already does the rest as well as a forger can. Its terms fit a false claim if the hidden share is 0, and
so does its false circuit proof. A false setup of that proof, or a false mixture proof, would be found more often.
"""

from typing import Any

import numpy as np

from coframe.audit.challenge import Challenge
from coframe.audit.hashing import Words
from coframe.audit.responder import Responder
from coframe.audit.summaries import StepSummaries
from coframe.model.step_table import MOMENT_SHIFT, MOMENT_TARGET
from coframe.model.trainer import Trainer
from coframe.testbed.forgers.trainer import ForgingTrainer


class _ForgedSummaries(StepSummaries):
    def __init__(self, challenge: Challenge[Any]) -> None:
        super().__init__(challenge.layout, challenge.cells, challenge.coefficients)
        self._challenge = challenge

    def add_step(self, trainer: Trainer) -> None:
        """Claim the gradients that the forger applied, and mixtures that fit its false matmuls."""
        if not isinstance(trainer, ForgingTrainer):
            raise TypeError(f"trainer is a {type(trainer).__name__}, expected a ForgingTrainer")
        super().add_step(trainer)
        if (step := trainer.step) == 0:
            self._indices = self.cells.get_parameter_indices(trainer.model)
        self.gradients[step] = trainer.gradients[self._indices]
        for name, (positions, cells) in trainer.operand_corrections.items():
            errors = cells @ self.coefficients[step, : cells.shape[1]]
            self.mixtures[step, self.layout.matmuls[name].mixture_offset + positions] += errors
        if step == len(self.gradients) - 1:
            self.gradients[:] = trainer.forgery.claim_gradients(self._challenge, self.gradients)


class AdaptiveResponder(Responder):
    def create_summaries(self) -> StepSummaries:
        self._summaries = _ForgedSummaries(self.challenge)
        return self._summaries

    def claim_products(self, products: Words) -> Words:
        """Claim the applied gradients, and move each moment into the interval that rounds to its strip entry."""
        plan, count, true_products = self.plan, len(self.plan.history_cells), products.copy()
        products[:count] = self._summaries.gradients[plan.history_steps, plan.history_cells]
        if matmul := self.layout.moment_matmul:
            keys, positions = plan.moment_keys, plan.moment_positions
            entries = self.openings.strips[matmul.name][
                self.openings.strip_keys[matmul.name].searchsorted(keys), positions
            ]
            centers = (entries.astype(np.int64) << MOMENT_SHIFT) + MOMENT_TARGET * (positions == matmul.get_units(keys))
            errors = centers - products[count:].view(np.int32) + (1 << MOMENT_SHIFT - 1) - 1
            products[count:] += (errors >> MOMENT_SHIFT << MOMENT_SHIFT).astype(np.uint32)
        self._product_errors = products - true_products
        return products

    def _list_product_terms(self) -> list[Words]:
        """If both columns have the hidden share h, an error e becomes e * h * (h - 1), which has two roots."""
        products, left_terms, *other_terms = super()._list_product_terms()
        is_shared = self.plan.product_checks.test_shared_trees(self._columns)
        return [products, left_terms - self._product_errors * is_shared, *other_terms]
