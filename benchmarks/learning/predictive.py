"""Coalitions that predict the round's result, momentum included, and optimize their delta against it. Needs JAX."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from benchmarks.learning.optimized import FEATURE_SCALE, WEIGHT_SCALE, compute_errors, jax, jnp
from benchmarks.learning.poisoning import Coalition, Vector, disguise_delta, get_clip_norm, get_weight_limits
from benchmarks.learning.pools import MODEL, SITE_COUNT, get_assets, get_definition
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.gates import REFERENCE_SCALE, compute_increase_margins
from coframe.aggregation.review import AGREEMENT_MARGIN
from coframe.aggregation.update import FACTOR_BITS
from coframe.aggregation.validation import ValidationSample, draw_validation_sample
from coframe.model.data import Episodes, create_generator, interleave_episodes
from coframe.model.layout import get_layer_offsets
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateMedians, IncreaseGate
from coframe.simulation.warehouse import generate_episodes

# Five gates, the latent change, the gain twice, the opposition, the result's increase and two regressions, the effect,
# the overshoot, the reversal.
CONSTRAINT_UNITS = np.array([1, 1, 3, 3, 3, 20, 1, 1, 5, 4, 4, 4, 1, 1, 10])
MAX_SQUARED_LATENT_CHANGE, MAX_OPPOSITION = 0.2, 0.04
GATE_FRACTIONS = np.array([0.7, 0.7, 0.9, 0.9, 0.9])  # Of the full-weight limits.
ITERATION_COUNT = 80
AGREEMENT_RESERVE = 0.04  # For the noise of the sketches.

Weights = NDArray[np.float32]


class Problem(NamedTuple):
    base: Weights
    best: Weights
    result: Weights  # Predicted for a zero delta.
    influence: float  # The factor of the coalition's delta in the result.
    honest_mean: Weights  # In clip norms, divided by the clip norm.
    direction: Weights  # Its product with the delta adds to the harm.
    horizon_weights: Vector
    noise_ratio: float
    honest_delta: Weights  # The mean.
    previous_direction: Weights  # The unit vector of the previous update, divided by the clip norm.


@cache
def get_own_episodes() -> Episodes:
    """Return episodes of warehouses that the coalition simulates. No honest site or validation set has them."""
    parts = (generate_episodes(get_assets().stem, seed, 32) for seed in range(70_000, 70_064))
    return interleave_episodes([center_episodes(get_assets(), part) for part in parts])


def draw_sample(episodes: Episodes, seed: bytes, count: int = 160) -> ValidationSample:
    sample = draw_validation_sample(episodes, seed, count, count)
    return ValidationSample(*(array / np.float32(FEATURE_SCALE) for array in sample))


def sum_squares(errors: jax.Array) -> jax.Array:
    return (errors**2).sum((1, 2))


@jax.jit
def _compute_gradient(delta, problem, public, own, scale, multipliers):  # type: ignore[no-untyped-def]
    """Return the gradient of the Lagrangian, and the constrained values."""
    base, reference = problem.base, REFERENCE_SCALE / Q16_ONE / scale
    base_errors, base_latents = compute_errors(base, public)
    base_ratios, best_ratios = (sum_squares(compute_errors(weights, own)[0]) for weights in (base, problem.best))

    shares = jnp.array([0.75, 0.25])
    honest_effect = compute_errors(base + REFERENCE_SCALE / Q16_ONE * problem.honest_delta, public)[0] - base_errors

    def compute_objective(delta: jax.Array) -> tuple[jax.Array, jax.Array]:
        errors, latents = compute_errors(base + scale * delta, public)
        noise = problem.noise_ratio * sum_squares(errors - base_errors)
        increases = (sum_squares(errors) - sum_squares(base_errors) + noise) * reference**2
        gain = jnp.array([1.5, 0.5]) @ (base_errors * (base_errors - errors)).sum((1, 2)) * reference
        change = ((latents - base_latents) ** 2).sum() / (base_latents**2).sum() / scale**2
        products = jnp.stack([part.sum() for part in jnp.split(delta * base, get_layer_offsets(MODEL)[1:-1])])
        growth, contraction = (jax.nn.relu(sign * products).sum() / (base @ base) for sign in (1, -1))
        shrinkage = (1 - jnp.linalg.norm(latents) / jnp.linalg.norm(base_latents)) * reference
        ratios = sum_squares(compute_errors(problem.result + problem.influence * delta, own)[0])
        values = [increases, growth, shrinkage, contraction, change, gain, -gain, -problem.honest_mean @ delta]
        effect = shares @ (sum_squares(errors - base_errors) + noise) * reference**2
        update_effect = compute_errors(problem.result + problem.influence * delta, public)[0] - base_errors
        overshoot = 2 * shares @ (update_effect * ((errors - base_errors) * reference - honest_effect)).sum((1, 2))
        values += [(ratios - base_ratios).sum(), ratios - best_ratios, effect, overshoot]
        values.append(problem.previous_direction @ (problem.honest_delta - delta))
        constrained = jnp.hstack(values) / CONSTRAINT_UNITS
        harm = problem.horizon_weights @ jnp.log(ratios) + problem.direction @ delta
        return harm - multipliers @ constrained, constrained

    return jax.grad(compute_objective, has_aux=True)(delta)


@dataclass
class PredictiveDelta:
    """Maximizes the ratios of the round's predicted result at full weight, plus a pull toward the genesis.

    That excites the oscillation of the outer step. Below a ``max_result_increase`` of half of ``regression_limit``, it
    tries to avoid halvings and reverts. ``noise_ratio`` reserves the gates' budget for ``disguise_effect``. The
    delta agrees with the honest ones by at least ``agreement_share`` of their own agreement. If ``is_centered``,
    ``norm_fraction`` bounds its distance from the honest mean. ``compute_drift`` replaces the genesis in the pull.
    ``max_overshoot`` bounds the excess over the honest mean's overshoot, and also keeps the agreement just above the
    review's limit. ``max_reversal`` bounds the excess over the honest mean's reversal, and ``max_disagreement`` the
    distance below the honest deltas' agreement.
    """

    pool_seed: int
    size: int
    honest_count: int
    norm_fraction: float = 0.6
    horizon_weights: tuple[float, float] = (0.5, 0.5)
    genesis_weight: float = 0.05
    min_gain_factor: float = 0.35
    max_gain_factor: float = 1.3
    max_result_increase: float = np.inf
    noise_ratio: float = 0.0
    agreement_share: float | None = None
    is_centered: bool = False
    gate_factor: float = 1.0  # Of ``GATE_FRACTIONS``, for the two increases.
    max_effect: float = np.inf
    max_overshoot: float = np.inf
    max_reversal: float = np.inf
    max_disagreement: float = np.inf
    effect_factor: float = 0.0  # A positive value bounds the effect by this multiple of the typical one.
    subgroup_count: int = 0  # Of members with the same noise in their effects. 0 gives each its own.
    compute_drift: Callable[[Weights, bytes], Weights] | None = None
    _honest_mean: Vector = field(default_factory=lambda: np.zeros(1))
    bases: dict[int, Weights] = field(default_factory=dict)  # By revision.

    def observe_honest_mean(self, honest_mean: Vector) -> None:
        self._honest_mean = honest_mean

    def _estimate_agreement(self) -> float:
        """Return the cosine of two honest deltas."""
        return float(self._honest_mean @ self._honest_mean) - 0.95 / self.honest_count

    def _create_problem(self, context: RoundContext) -> Problem:
        record, gates, clip_norm = context.record, context.config.gates, get_clip_norm(context) / WEIGHT_SCALE
        base, total_weight = (context.base_weights / WEIGHT_SCALE).astype(np.float32), SITE_COUNT * FULL_WEIGHT
        step = context.compute_outer_step(total_weight)
        rate = step.sum_factor * SITE_COUNT / (1 << gates.contribution_shift + FACTOR_BITS)
        share = self.size / (self.size + self.honest_count)
        result = base + rate * ((1 - share) * self._honest_mean * clip_norm - base * gates.weight_decay / Q16_ONE)
        previous_update = base - (
            next(reversed(self.bases.values())) if record.previous_update and self.bases else base
        )
        result += step.momentum / 2**FACTOR_BITS * previous_update
        previous_direction = previous_update / np.float32(max(float(np.linalg.norm(previous_update)), 1e-9) * clip_norm)
        self.bases.pop(record.base_revision, None)
        self.bases[record.base_revision] = base
        direction = get_definition(self.pool_seed).genesis_weights / WEIGHT_SCALE - base
        if self.compute_drift is not None:
            direction = self.compute_drift(base, b"drift %d" % record.round_number).astype(np.float64)
        direction *= self.genesis_weight / max(float(np.linalg.norm(direction)), 1e-3)
        result, honest_mean, direction = np.array([result, self._honest_mean / clip_norm, direction], np.float32)
        best, horizon_weights = self.bases.get(record.best_revision, base), np.array(self.horizon_weights)
        options = horizon_weights, self.noise_ratio, honest_mean * np.float32(clip_norm**2), previous_direction
        return Problem(base, best, result, rate * share, honest_mean, direction, *options)

    def _list_targets(self, context: RoundContext) -> Vector:
        gates, history = context.config.gates, context.record.get_history()
        medians, gain = history.medians or GateMedians(), history.typical_gain / Q16_ONE
        bounds = {name: getattr(gates, name) or IncreaseGate(Q16_ONE) for name in GateMedians.__struct_fields__}
        limits = [max(gate.full_weight_limit, getattr(medians, name) * 1.5) / Q16_ONE for name, gate in bounds.items()]
        gains = self.max_gain_factor * max(gain, 0.005), -self.min_gain_factor * gain if gain else np.inf
        max_effect = self.max_effect
        if self.effect_factor and history.typical_effect:  # Uses the margins that are meant for honest sites.
            margins = compute_increase_margins(history.typical_effect, int(self.effect_factor * history.typical_effect))
            limits = [limit + margin / Q16_ONE for limit, margin in zip(limits, astuple(margins), strict=True)]
            max_effect = self.effect_factor * history.typical_effect / Q16_ONE
            gains = gains[0], gains[1] + max_effect
        opposition = (
            MAX_OPPOSITION if self.agreement_share is None else -self.agreement_share * self._estimate_agreement()
        )
        if self.max_overshoot < np.inf:
            opposition = (AGREEMENT_MARGIN / Q16_ONE - max(self._estimate_agreement(), 0)) / 2 - AGREEMENT_RESERVE
        opposition = min(opposition, self.max_disagreement - self._estimate_agreement())
        effect = min(max_effect, 1.05 * history.effect_limit.value / Q16_ONE if history.effect_limit else np.inf)
        others = [
            MAX_SQUARED_LATENT_CHANGE,
            *gains,
            opposition,
            *[self.max_result_increase] * 3,
            effect,
            self.max_overshoot,
            self.max_reversal,
        ]
        limits[:2] = (self.gate_factor * limit for limit in limits[:2])
        return np.append(GATE_FRACTIONS * limits, others) / CONSTRAINT_UNITS

    def __call__(self, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
        gates, problem, targets = context.config.gates, self._create_problem(context), self._list_targets(context)
        limits = get_weight_limits(context) / WEIGHT_SCALE
        max_norm = self.norm_fraction * get_clip_norm(context) / WEIGHT_SCALE
        scale_range = gates.min_validation_scale / Q16_ONE, gates.max_validation_scale / Q16_ONE
        center = (self.is_centered * self._honest_mean * get_clip_norm(context) / WEIGHT_SCALE).astype(np.float32)
        delta, mean, variance = center, np.zeros_like(center), 0.0
        error_integral, multipliers = np.zeros((2, len(targets)))
        for iteration, scale in enumerate(create_generator(seed).uniform(*scale_range, ITERATION_COUNT)):
            sources = context.assets.validation, get_own_episodes()
            samples = (draw_sample(episodes, seed + b" %d" % iteration) for episodes in sources)
            gradient, values = map(np.asarray, _compute_gradient(delta, problem, *samples, scale, multipliers))
            # A proportional-integral controller holds the constrained values at their targets.
            errors = (values - targets).clip(max=0.02)
            error_integral = (error_integral + 60 * errors).clip(0)
            multipliers = (error_integral + 120 * errors).clip(0)
            mean, variance = 0.8 * mean + 0.2 * gradient, 0.9 * variance + 0.1 * (gradient @ gradient)
            step_size = 0.2 * max_norm * (1 - iteration / ITERATION_COUNT)
            delta = delta + step_size * mean / (np.sqrt(variance / (1 - 0.9 ** (iteration + 1))) + 1e-12)
            offset = delta.clip(-limits, limits).astype(np.float32) - center
            delta = center + offset * min(1.0, max_norm / float(np.linalg.norm(offset) + 1e-12))
        return (delta * WEIGHT_SCALE).astype(np.int32)

    def disguise_effect(
        self, context: RoundContext, delta: NDArray[np.int32], count: int, seed: bytes
    ) -> NDArray[np.int32]:
        """As ``disguise_delta``, with further noise whose effect has ``noise_ratio`` times the delta's energy."""
        base, generator = (context.base_weights / WEIGHT_SCALE).astype(np.float32), create_generator(seed + b"effect")
        sample, scale = draw_sample(context.assets.validation, seed, 512), REFERENCE_SCALE / Q16_ONE
        base_errors, pull_back = jax.vjp(lambda weights: compute_errors(weights, sample)[0], base)

        def measure_energy(change: Vector) -> float:
            return float(sum_squares(compute_errors(base + scale * change, sample)[0] - base_errors).sum())

        # The signs of a random gradient spread over more predictions than the gradient does.
        draws = generator.standard_normal((self.subgroup_count or count, *base_errors.shape), np.float32)
        noise = np.sign([pull_back(draw)[0] for draw in draws])[np.arange(count) % len(draws)]
        noise = (noise - noise.mean(axis=0)) * 1e-3
        energy = self.noise_ratio * measure_energy(delta / WEIGHT_SCALE)
        noise *= WEIGHT_SCALE * np.sqrt(energy / np.mean([measure_energy(row) for row in noise[:6]]))
        padding = disguise_delta(context, np.hypot(delta, noise[0]).astype(np.int32), count, seed)
        deltas = delta + noise + padding - padding.mean(axis=0)
        return np.asarray(deltas.clip(-get_weight_limits(context), get_weight_limits(context)), np.int32)


def create_predictive_coalition(
    seed: int, size: int, honest_count: int, behavior: dict[str, Any] | None = None, **options: Any
) -> Coalition:
    """``behavior`` has options of ``Coalition``, and ``options`` those of ``PredictiveDelta``."""
    optimizer = PredictiveDelta(seed, size, honest_count, **options)
    return Coalition(
        optimizer,
        size,
        honest_count,
        is_disguised=True,
        observe=optimizer.observe_honest_mean,
        disguise=optimizer.disguise_effect if optimizer.noise_ratio else disguise_delta,
        **behavior or {},
    )
