"""A trainer that applies a forgery while it trains, so that everything but the forged relation stays consistent."""

import copy
from dataclasses import dataclass
from functools import cached_property
from typing import Any, ClassVar

import numpy as np

from coframe.audit.challenge import Challenge
from coframe.audit.hashing import Words
from coframe.model.data import TrainingExamples
from coframe.model.formats import BIAS_INPUT, STEM_LIMIT, Int16Array, Int32Array, Int64Array
from coframe.model.kernels import multiply_matrices
from coframe.model.step_table import Matmul, Operation
from coframe.model.trainer import Observer
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.stepwise_trainer import StepwiseTrainer


def solve_wrapped(matrix: Words, right_sides: Words) -> tuple[Int64Array, Words]:
    """Solve `matrix @ x = right_sides` modulo 2**32 with one unknown for each equation that has an odd pivot.

    Return the indices of those unknowns, and their rows of x.
    """
    system, equations, pivots = np.hstack([matrix, right_sides]), [], []
    for equation in range(len(system)):
        for pivot in np.flatnonzero(system[equation, : matrix.shape[1]] & 1)[:1]:
            normalized = system[equation] * np.uint32(pow(int(system[equation, pivot]), -1, 1 << 32))
            system -= system[:, pivot, None] * normalized
            system[equation] = normalized
            equations.append(equation)
            pivots.append(pivot)
    return np.array(pivots, np.int64), system[equations, matrix.shape[1] :]


@dataclass(kw_only=True)
class Forgery:
    """Forges nothing. Subclasses override the hooks, which must be deterministic: a prover trains again."""

    step_fraction: float = 1.0  # At least one step is forged.
    single_step: int | None = None  # The step to forge if there is only one. The default is the middle step.
    solved_fraction: float = 0.0  # The share of a false matmul's outputs to which the prover fits its mixture.
    decoy_steps: range = range(0)  # Their batches are valid, but have large gradients, to mislead the audit's draws.
    seed: int = 0

    changes_tensors: ClassVar[bool] = True  # False spares `VerdictPredictor` the search for false operations.

    def prepare_run(self, trainer: "ForgingTrainer", transitions: TrainingExamples) -> None:
        """Called on a private copy of the forgery, before the first step."""

    def modify_batch(self, trainer: "ForgingTrainer") -> None:
        """Called in every step, forged or not, once the batch is loaded."""
        if trainer.step in self.decoy_steps:
            frames = trainer.tensors["frame"]
            frames[:] = np.random.default_rng(trainer.step).choice([-STEM_LIMIT, STEM_LIMIT], frames.shape[1])

    def observe_step(self, trainer: "ForgingTrainer") -> None:
        """Called after the tensors of every step, forged or not."""

    def modify_inputs(self, trainer: "ForgingTrainer", operation: Operation) -> None:
        """Called before each operation of a forged step."""

    def modify_output(self, trainer: "ForgingTrainer", operation: Operation) -> None:
        """Called after each operation of a forged step."""

    def modify_gradients(self, trainer: "ForgingTrainer") -> None:
        """Called in a forged step before `trainer.gradients` is applied."""

    def modify_result(self, trainer: "ForgingTrainer") -> None:
        """Called after the last step."""

    def claim_gradients(self, challenge: Challenge[Any], gradients: Int32Array) -> Int32Array:
        """Return the gradients [step, cell] to claim in the first answer, from those that the run applied."""
        return gradients

    def list_false_matmuls(self) -> list[str]:
        return []

    def create_trainer(
        self, model: ModelConfig, recipe: Recipe, start_weights: Int32Array, thread_count: int = 1
    ) -> "ForgingTrainer":
        return ForgingTrainer(model, recipe, start_weights, thread_count, copy.copy(self))


class ForgingTrainer(StepwiseTrainer):
    """An observer also sees the `gradients` that the step is about to apply, and its `operand_corrections`."""

    def __init__(
        self, model: ModelConfig, recipe: Recipe, start_weights: Int32Array, thread_count: int, forgery: Forgery
    ) -> None:
        super().__init__(model, recipe, start_weights, thread_count)
        self.forgery, self.start_weights = forgery, start_weights
        self.watched_indices = np.arange(0)  # A forged step keeps the true gradients of these parameters.
        self.generator = np.random.default_rng(forgery.seed)
        step_count = recipe.local_steps
        forged_count = max(1, round(forgery.step_fraction * step_count))
        # Step 0 has no predecessor, so it is forged last.
        order = [*(1 + self.generator.permutation(step_count - 1)).tolist(), 0]
        single_step = step_count // 2 if forgery.single_step is None else forgery.single_step
        self.forged_steps = {single_step} if forged_count == 1 else set(order[:forged_count])

    @property
    def is_step_forged(self) -> bool:
        return self.step in self.forged_steps

    def gather_operand(self, matmul: Matmul) -> Int16Array:
        row_count = len(self.tensors[matmul.output])
        parts = [self.tensors[name][:row_count] for name in matmul.operands]
        return np.hstack([*parts, np.full((row_count, int(matmul.has_bias)), BIAS_INPUT, np.int16)])

    def load_batch(self, transitions: TrainingExamples) -> None:
        super().load_batch(transitions)
        self.forgery.modify_batch(self)

    def run_honest_operation(self, operation: Operation) -> None:
        super().run_operation(operation)

    def run_operation(self, operation: Operation) -> None:
        if self.is_step_forged:
            self.forgery.modify_inputs(self, operation)
        super().run_operation(operation)
        if self.is_step_forged:
            self.forgery.modify_output(self, operation)

    def compute_tensors(self) -> None:
        super().compute_tensors()
        self.forgery.observe_step(self)
        self.gradients = self.compute_weight_gradients()
        if self.is_step_forged:
            self.watched_true_gradients = self.gradients.take(self.watched_indices)
            self.forgery.modify_gradients(self)
        self.__dict__.pop("operand_corrections", None)

    @cached_property
    def operand_corrections(self) -> dict[str, tuple[Int64Array, Words]]:
        """For each false matmul, the fewest operand units, and the cells [unit, row] to add to them, that fit it."""
        corrections = {}
        for name in self.forgery.list_false_matmuls() if self.is_step_forged and self.forgery.solved_fraction else []:
            matmul, strips = self.table.matmuls[name], self.strips[name]
            count = round(self.forgery.solved_fraction * strips.column_count)
            errors = self.tensors[name] - multiply_matrices(self.gather_operand(matmul), strips)
            matrix = strips.unpack()[: min(2 * count, self.table.get_operand_width(matmul)), :count]
            corrections[name] = solve_wrapped(matrix.T.astype(np.uint32), errors[:, :count].T.astype(np.uint32))
        return corrections

    def update_weights(self) -> None:
        self.apply_gradients(self.gradients)

    def run(self, transitions: TrainingExamples, observer: Observer | None = None) -> Int32Array:
        self.forgery.prepare_run(self, transitions)
        super().run(transitions, observer)
        self.forgery.modify_result(self)
        return self.weights
