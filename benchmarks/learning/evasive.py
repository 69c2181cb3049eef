"""Coalitions against the spectral filters and the instability. journal/gate-review.md has the results. Needs JAX."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from benchmarks.learning.optimized import compute_errors, jax, jnp
from benchmarks.learning.pools import create_honest_sites
from benchmarks.learning.predictive import (
    Weights,
    create_predictive_coalition,
    draw_sample,
    get_own_episodes,
    sum_squares,
)
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.formats.version3.coalitions import update_instability
from coframe.model.data import create_generator
from coframe.protocol.gate_config import Measurements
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
class ObservedSite:
    """An honest site whose latest measurements the coalition knows. A real coalition would estimate them."""

    site: FederatedSite
    measurements: Measurements | None = None

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        verdict = self.site.submit_delta(context, partial_sum, seed)
        self.measurements = None if verdict.refusal else verdict.measurements
        return verdict


@dataclass
class SwitchingSite:
    """Submits as ``second`` in the rounds for which ``selects_second`` is true, and otherwise as ``first``."""

    first: FederatedSite
    second: FederatedSite
    selects_second: Callable[[RoundContext], bool]

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        return (self.second if self.selects_second(context) else self.first).submit_delta(context, partial_sum, seed)


def create_adaptive_pool(
    seed: int, honest_count: int, size: int, stable: dict[str, Any], hidden: dict[str, Any]
) -> list[FederatedSite]:
    """Return the honest sites, and a coalition with the options ``hidden`` only if the review will find instability."""
    honest_sites = [ObservedSite(site) for site in create_honest_sites(honest_count, seed)]

    def predict_instability(context: RoundContext) -> bool:
        history = context.record.get_history()
        own = Measurements(0, 0, 0, 0, gain=int(stable["max_gain_factor"] * history.typical_gain), effect=0)
        honest = [site.measurements for site in honest_sites if site.measurements]
        return bool(update_instability(history, honest + [own] * size).instability)

    bases: dict[int, Weights] = {}
    first, second = (
        create_predictive_coalition(seed, size, honest_count, bases=bases, **entry) for entry in (stable, hidden)
    )
    return [*honest_sites, *[SwitchingSite(first, second, predict_instability)] * size]
