"""Estimates frames from the gradient histories that one audit discloses."""

import numpy as np

from coframe.audit.challenge import Challenge
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.reference import gather_operand
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Trainer
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.testbed.stepwise_trainer import StepwiseTrainer

SIMULATED_BATCH_COUNT = 64
SIMULATION_INTERVAL = 50  # Steps.


class HistoryDecoder:
    """In each step, picks the simulated transition that best explains the histories.

    It simulates `similar_episodes` with the site's true weights, which no real reader has.
    """

    def __init__(
        self, model: ModelConfig, recipe: Recipe, policy: AuditPolicy, similar_episodes: Episodes, seed: bytes
    ) -> None:
        self._cells = Challenge(model, recipe, policy, derive_bytes("benchmark seed", seed)).cells
        self._transitions = EpisodeSource(similar_episodes).sample_transitions(SIMULATED_BATCH_COUNT * BATCH_SIZE, b"")
        self.candidates: list[np.ndarray] = []

    def _compute_terms(self, trainer: Trainer) -> np.ndarray:
        """Return [transition, cell]: each transition's term in the gradient of each cell."""
        layers, rows, columns = self._cells
        terms = np.empty((BATCH_SIZE, len(layers)))
        for layer in np.unique(layers):
            inputs = gather_operand(trainer.tensors, trainer.table.matmuls[f"forward{layer}"])[:, rows[layers == layer]]
            products = np.float64(inputs) * trainer.tensors[f"gradient{layer}"][:, columns[layers == layer]]
            terms[:, layers == layer] = products.reshape(-1, BATCH_SIZE, products.shape[1]).sum(axis=0)
        return terms

    def _simulate_terms(self, trainer: Trainer) -> None:
        simulator, batches = StepwiseTrainer(trainer.model, Recipe(SIMULATED_BATCH_COUNT), trainer.weights), []
        for simulator.step in range(SIMULATED_BATCH_COUNT):
            simulator.load_batch(self._transitions)
            simulator.compute_tensors()
            batches.append(self._compute_terms(simulator))
        terms = np.vstack(batches)
        self._mean = terms.mean(axis=0)
        self._whitening = np.linalg.inv(np.linalg.cholesky(BATCH_SIZE * np.cov(terms.T) + np.eye(terms.shape[1]))).T
        self._terms = np.float32((terms - self._mean) @ self._whitening)
        self._penalties = np.square(self._terms).sum(axis=1) / 2

    def __call__(self, trainer: Trainer) -> None:
        if trainer.step % SIMULATION_INTERVAL == 0:
            self._simulate_terms(trainer)
        history = np.float32((self._compute_terms(trainer) - self._mean).sum(axis=0) @ self._whitening)
        # The log-likelihood ratio of "in the batch", if the sum of the other terms is Gaussian.
        best = np.argmax(self._terms @ history - self._penalties)
        self.candidates += [np.float32(self._transitions.current[best]), np.float32(self._transitions.next[best])]
