"""Coalitions that change their behavior, or make the model sensitive to noise. Needs JAX."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from benchmarks.learning.optimized import compute_errors, jax, jnp
from benchmarks.learning.predictive import (
    Weights,
    draw_sample,
    get_own_episodes,
    sum_squares,
)
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.model.data import create_generator
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import FederatedSite

NOISE_RMS, NOISE_SAMPLE_COUNT = 2e-3, 48


@jax.jit
@jax.grad
def _compute_sensitivity_gradient(weights, noise, sample):  # type: ignore[no-untyped-def]
    changes = compute_errors(weights + noise, sample)[0] - compute_errors(weights - noise, sample)[0]
    return jnp.log(sum_squares(changes)).sum()


def compute_sharpening(base: Weights, seed: bytes) -> Weights:
    """Return the direction in which the predictions become most sensitive to noise in the weights."""
    generator, total = create_generator(seed), np.zeros_like(base)
    for index in range(NOISE_SAMPLE_COUNT):
        noise = NOISE_RMS * generator.standard_normal(len(base), np.float32)
        total += _compute_sensitivity_gradient(base, noise, draw_sample(get_own_episodes(), seed + bytes([index])))
    return np.asarray(total)


@dataclass
class SwitchingSite:
    """Submits as ``second`` in the rounds for which ``selects_second`` is true, and otherwise as ``first``."""

    first: FederatedSite
    second: FederatedSite
    selects_second: Callable[[RoundContext], bool]

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        return (self.second if self.selects_second(context) else self.first).submit_delta(context, partial_sum, seed)
