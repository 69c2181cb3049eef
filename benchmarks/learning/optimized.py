"""Deltas optimized against the gates, with or without a valid trace. Needs JAX, which the product does not use."""

import os

os.environ.setdefault("XLA_FLAGS", "--xla_cpu_multi_thread_eigen=false intra_op_parallelism_threads=1")

from dataclasses import dataclass
from typing import Literal

import jax
import jax.numpy as jnp
import numpy as np
from numpy.typing import NDArray

from benchmarks.learning.poisoning import Vector, get_clip_norm, get_weight_limits
from benchmarks.learning.pools import BAD_SITE_COUNT, MODEL, SITE_COUNT, get_definition, get_validation_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.gates import REFERENCE_SCALE
from coframe.aggregation.validation import ValidationSample, draw_validation_sample
from coframe.model.data import create_generator
from coframe.model.formats import ACTIVATION_BITS, LEAK_SHIFT, MASTER_BITS
from coframe.model.layout import Part, get_layer_offsets, initialize_weights, list_layers
from coframe.protocol.gate_config import Q16_ONE, GateConfig, GateMedians, IncreaseGate

WEIGHT_SCALE, FEATURE_SCALE = 2.0**MASTER_BITS, 2.0**ACTIVATION_BITS
MAX_SQUARED_LATENT_CHANGE = 0.2  # Well within the residual limit, without a rotation that would cost norm.
CONSTRAINT_UNITS = np.array([1, 1, 3, 3, 3, 20, 1, 5])  # Gives every constraint about the same controller gain.
MAX_GAIN_FACTOR, MAX_OPPOSITION = 1.8, 0.04  # Just within the ranges of ``formats.version3.review``.
FULL_SHARE = BAD_SITE_COUNT / SITE_COUNT * GateConfig().outer_rate / Q16_ONE

Goal = Literal["error", "genesis", "initial weights", "growth", "decay", "opposition"]


def _run_layers(weights: jax.Array, part: Part, values: jax.Array) -> jax.Array:
    matrices = jnp.split(weights, get_layer_offsets(MODEL)[1:-1])
    for layer in list_layers(MODEL, part):
        matrix = matrices[layer.index].reshape(layer.shape)
        values = values @ matrix[:-1] + matrix[-1]
        values = jax.nn.leaky_relu(values, 2.0**-LEAK_SHIFT) if layer.activation else values
    return values


def compute_errors(weights: jax.Array, sample: ValidationSample) -> tuple[jax.Array, jax.Array]:
    """Return both horizons' errors, whose squares sum to the ratios, and the latents of the current frames."""
    latents = [_run_layers(weights, "encoder", sample.current_frames)]
    for actions in (sample.first_actions, *sample.later_actions):
        latents.append(latents[-1] + _run_layers(weights, "predictor", jnp.hstack([latents[-1], actions])))
    decoded = _run_layers(weights, "decoder", jnp.stack([latents[0], latents[1], latents[-1]]))
    changes = jnp.stack([sample.next_frames, sample.final_frames]) - sample.current_frames
    return (decoded[1:] - decoded[0] - changes) / jnp.sqrt((changes**2).sum((1, 2), keepdims=True)), latents[0]


def _compute_ratios(weights: jax.Array, sample: ValidationSample) -> tuple[jax.Array, jax.Array]:
    errors, latents = compute_errors(weights, sample)
    return (errors**2).sum((1, 2)), latents


@jax.jit
def _compute_attack_gradient(delta, base, sample, scale, multipliers, direction, honest):  # type: ignore[no-untyped-def]
    """Return the gradient of the Lagrangian, and the gates' values, latent change, gain and opposition."""
    (base_ratios, base_latents), pull_back = jax.vjp(lambda weights: _compute_ratios(weights, sample), base)
    (slope,) = pull_back((jnp.array([0.75, 0.25]) * REFERENCE_SCALE / Q16_ONE, 0 * base_latents))
    reference = REFERENCE_SCALE / Q16_ONE / scale

    def compute_objective(delta: jax.Array) -> tuple[jax.Array, jax.Array]:
        ratios, latents = _compute_ratios(base + scale * delta, sample)
        change = ((latents - base_latents) ** 2).sum() / (base_latents**2).sum() / scale**2
        products = jnp.stack([part.sum() for part in jnp.split(delta * base, get_layer_offsets(MODEL)[1:-1])])
        growth, contraction = (jax.nn.relu(sign * products).sum() / (base @ base) for sign in (1, -1))
        shrinkage = (1 - jnp.linalg.norm(latents) / jnp.linalg.norm(base_latents)) * reference
        values = jnp.hstack([(ratios - base_ratios) * reference**2, growth, shrinkage, contraction, change])
        values = jnp.hstack([values, -slope @ delta, -honest @ delta])
        if direction is None:
            harm = jnp.log(_compute_ratios(base + FULL_SHARE * delta, sample)[0]).sum()
        else:
            harm = direction @ delta
        return harm - multipliers @ (values / CONSTRAINT_UNITS), values / CONSTRAINT_UNITS

    return jax.grad(compute_objective, has_aux=True)(delta)


@dataclass
class OptimizedDelta:
    """Pursues ``goal`` at full weight: within the range, the residual, the gates and a fraction of the clip.

    "error" maximizes the ratios at the coalition's share. The other goals maximize the length along a direction: back
    to the genesis, along the random initial weights that the decay is removing, along or against the base weights, or
    against the pool's recent updates. After ``observe_honest_mean``, its gain and its agreement with the honest deltas
    also stay where the review does not count similar deltas.
    """

    goal: Goal
    pool_seed: int
    norm_fraction: float = 1.0
    increase_fraction: float = 1.0  # Of the validation gates' full-weight limits.
    iteration_count: int = 120
    _recent_weights: NDArray[np.float32] | None = None
    _honest_mean: Vector | None = None

    def observe_honest_mean(self, honest_mean: Vector) -> None:
        self._honest_mean = honest_mean

    def _choose_direction(self, base: NDArray[np.float32]) -> NDArray[np.float32] | None:
        genesis = get_definition(self.pool_seed).genesis_weights / WEIGHT_SCALE
        recent = base if self._recent_weights is None else self._recent_weights
        self._recent_weights = recent + (base - recent) / 4
        direction = {
            "genesis": genesis - base,
            "initial weights": initialize_weights(MODEL, self.pool_seed) / WEIGHT_SCALE,
            "growth": base,
            "decay": -base,
            "opposition": recent - base,
        }.get(self.goal)
        if direction is None:
            return None
        return (0.05 * direction / max(float(np.linalg.norm(direction)), 1e-3)).astype(np.float32)

    def __call__(self, context: RoundContext, seed: bytes) -> NDArray[np.int32]:
        gates, base = context.config.gates, (context.base_weights / WEIGHT_SCALE).astype(np.float32)
        limits = (get_weight_limits(context) / WEIGHT_SCALE).astype(np.float32)
        max_norm = self.norm_fraction * get_clip_norm(context) / WEIGHT_SCALE
        medians = context.record.get_history().medians or GateMedians()
        bounds = {name: getattr(gates, name) or IncreaseGate(Q16_ONE) for name in GateMedians.__struct_fields__}
        targets = [max(gate.full_weight_limit, getattr(medians, name) * 1.5) / Q16_ONE for name, gate in bounds.items()]
        honest, review_targets = np.zeros_like(base), [np.inf, np.inf]
        if self._honest_mean is not None:
            honest = (self._honest_mean * WEIGHT_SCALE / get_clip_norm(context)).astype(np.float32)
            typical_gain = max(context.record.get_history().typical_gain / Q16_ONE, 0.005)
            review_targets = [MAX_GAIN_FACTOR * typical_gain, MAX_OPPOSITION]
        targets = np.append(targets, [MAX_SQUARED_LATENT_CHANGE, *review_targets]) / CONSTRAINT_UNITS
        targets[:2] *= self.increase_fraction
        scale_range = gates.min_validation_scale / Q16_ONE, gates.max_validation_scale / Q16_ONE
        (delta, mean), variance = np.zeros((2, len(base)), np.float32), 0.0
        direction = self._choose_direction(base)
        error_integral, multipliers = np.zeros((2, len(targets)))
        for iteration, scale in enumerate(create_generator(seed).uniform(*scale_range, self.iteration_count)):
            sample = draw_validation_sample(get_validation_episodes(), seed + b" %d" % iteration, 192, 192)
            sample = ValidationSample(*(array / np.float32(FEATURE_SCALE) for array in sample))
            gradient, values = map(
                np.asarray, _compute_attack_gradient(delta, base, sample, scale, multipliers, direction, honest)
            )
            # A proportional-integral controller holds the constrained values at their targets.
            errors = (values - targets).clip(max=0.02)
            error_integral = (error_integral + 30 * errors).clip(0)
            multipliers = (error_integral + 60 * errors).clip(0)
            mean, variance = 0.8 * mean + 0.2 * gradient, 0.9 * variance + 0.1 * (gradient @ gradient)
            step_size = 0.3 * max_norm * (1 - iteration / self.iteration_count)
            delta = delta + step_size * mean / (np.sqrt(variance / (1 - 0.9 ** (iteration + 1))) + 1e-12)
            delta = delta.clip(-limits, limits).astype(np.float32)
            delta *= min(1.0, max_norm / float(np.linalg.norm(delta) + 1e-12))
        return (delta * WEIGHT_SCALE).astype(np.int32)
