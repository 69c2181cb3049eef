"""Alignment and the gates: everything that decides a delta's weight, apart from the audit."""

from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.deltas import AlignedDelta, Products
from coframe.aggregation.interfaces import DeltaGates, GatedDelta
from coframe.aggregation.networks import DeltaLayers, Layers, borrow_network
from coframe.aggregation.payload import Payload
from coframe.aggregation.shares import get_steady_weight, select_shares
from coframe.aggregation.sketches import EffectProjection, SketchProjection
from coframe.aggregation.update import UpdateCodec
from coframe.aggregation.validation import (
    MAX_RATIO,
    compute_energy,
    compute_gain,
    draw_validation_sample,
    measure_network,
)
from coframe.alignment.procrustes import (
    ROTATION_BITS,
    Alignment,
    Rotation,
    compute_mean_cosine,
    compute_orthogonality_error,
)
from coframe.protocol.encoding import Bytes, derive_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import (
    FULL_WEIGHT,
    Q16_ONE,
    GateConfig,
    GateHistory,
    GateMedians,
    IncreaseGate,
    Measurements,
    ReviewPolicy,
    UpdateEffect,
)
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, Verdict

REFERENCE_SCALE = Q16_ONE // 4  # Validation increases are reported as if measured at this scale.
FRAME_TOLERANCE = 1024  # Q24, about 6e-5: admits an orthogonal matrix that was computed in float32.


class GatedValue(NamedTuple):
    subject: str
    gate: IncreaseGate
    value: int


def compute_weight(gate: IncreaseGate, increase: int) -> int:
    """Return the weight for an ``increase`` within ``gate.limit``. It is at least 1, so weights never sum to zero."""
    if increase <= gate.full_weight_limit:
        return FULL_WEIGHT
    if gate.is_reciprocal:
        return max(1, FULL_WEIGHT * gate.halving_width // (gate.halving_width + increase - gate.full_weight_limit))
    halving_count, remainder = divmod(increase - gate.full_weight_limit, gate.halving_width)
    return max(1, (FULL_WEIGHT - FULL_WEIGHT * remainder // (2 * gate.halving_width)) >> halving_count)


def compute_reputation(limits: GateConfig, penalty: int) -> int:
    """Return the most weight that a site with ``penalty`` can have."""
    return compute_weight(IncreaseGate((limits.review or ReviewPolicy()).free_penalty, Q16_ONE), penalty)


def _raise_limit(gate: IncreaseGate, median: int, margin: int) -> IncreaseGate:
    """A minority can move the model to where all honest deltas exceed a fixed limit. The majority keeps its weight."""
    limit = max(gate.full_weight_limit, median * 3 // 2) if median else gate.full_weight_limit
    return replace(gate, full_weight_limit=limit + margin)


def compute_increase_margins(typical_effect: int, effect: int) -> GateMedians:
    """Return how far an honest site's pull toward its own robot may raise each full-weight limit.

    That pull leaves the effect ordinary. The margins end at twice the typical effect, so they add nothing to the
    largest change of the predictions that a coalition can make; see journal/honest-weights.md.
    """
    margin = min(max(2 * typical_effect - effect, 0), typical_effect)
    return GateMedians(one_step=margin, five_step=2 * margin)


def compute_tolerant_gain(typical_effect: int, measured: Measurements) -> int:
    """Return the gain plus a margin that covers the pull of an honest site toward its own robot.

    A site whose robot is slower than the validation episodes' has a gain down to about minus its effect. A lower weight
    would move the model away from that site, and lower its gain further. The margin starts at half of the typical
    effect, which every honest delta exceeds. journal/honest-weights.md has the measured values.
    """
    effect = measured.effect or 0
    return (measured.gain or 0) + min(max(4 * effect - 2 * typical_effect, 0), effect * 3 // 2)


def list_gated_values(limits: GateConfig, history: GateHistory, measured: Measurements) -> list[GatedValue]:
    medians = history.medians or GateMedians()
    values = [
        GatedValue("the increase of the 1-step validation ratio", limits.one_step, measured.one_step_increase or 0),
        GatedValue("the increase of the 5-step validation ratio", limits.five_step, measured.five_step_increase or 0),
        GatedValue("the relative growth of the weights", limits.growth, measured.growth),
        GatedValue("the relative shrinkage of the latents", limits.shrinkage, measured.shrinkage or 0),
        GatedValue(
            "the relative contraction of the weights",
            limits.contraction or IncreaseGate(),
            measured.contraction or 0,
        ),
    ]
    margins = compute_increase_margins(history.typical_effect or 0, measured.effect or 0)
    return [
        entry._replace(gate=_raise_limit(entry.gate, median, margin))
        for entry, median, margin in zip(values, astuple(medians), astuple(margins), strict=True)
    ]


def describe_excess(subject: str, value: int, limit: int) -> str:
    return f"{subject} is {value / Q16_ONE:.4f}, above the limit of {limit / Q16_ONE:.4f}"


def check_frame(frame: Rotation) -> Refusal | None:
    """Refuse a shear of any size: it would let a site choose 4,096 numbers that no audit covers."""
    if (error := compute_orthogonality_error(frame)) <= FRAME_TOLERANCE:
        return None
    actual, limit = error / 2**ROTATION_BITS, FRAME_TOLERANCE / 2**ROTATION_BITS
    return Refusal(Reason.INVALID_FRAME, f"the starting frame has orthogonality error {actual:.3g}, limit {limit:.3g}")


class Gates(DeltaGates):
    """The gates of the current format version."""

    def __init__(
        self,
        config: PoolConfig,
        assets: PoolAssets,
        base_weights: NDArray[np.int32],
        seed: bytes,
        history: GateHistory | None = None,
    ) -> None:
        super().__init__(config, assets, base_weights)
        self._limits, self._probes, self._seed = config.gates, assets.probes, seed
        self._history = history or GateHistory()
        self._shares = select_shares(config, self._history)
        self._sample = draw_validation_sample(
            assets.validation, seed, config.gates.validation_count, config.gates.rollout_count
        )
        self._projection = SketchProjection(config.model, seed)
        with self.borrow_scaled_network(None, Q16_ONE, 1) as network:
            self._base_scores = measure_network(network, self._sample)
        self._effect_projection = EffectProjection(self._base_scores, seed)

    def get_scalar_references(self) -> tuple[object, ...]:
        scores = self._base_scores
        return self.base_squared_norm, scores.ratios, scores.latent_norm, scores.divisors

    def check_delta(
        self,
        payload: Payload,
        start_layers: Layers,
        delta_id: bytes = b"",
        participant: str = "",
        thread_count: int = 1,
    ) -> GatedDelta:
        extents = self.check_range(payload, thread_count)
        self._check_probes(payload, start_layers, thread_count)
        aligned = self.measure_aligned_delta(payload, start_layers, extents)
        layers = aligned.layers
        if refusal := self._check_alignment(payload, aligned.alignment):
            return GatedDelta(Verdict(refusal, self._measure_geometry(aligned, self.sum_products(aligned, {}))), layers)
        verdict = self._validate_delta(aligned, delta_id, thread_count)
        return GatedDelta(self._apply_history(verdict, layers, participant), layers)

    def sketch_update(self, codec: UpdateCodec, update: Bytes) -> bytes:
        values = codec.gather_values(update, len(self._base_weights), self._projection.indices)
        return self._projection.compute_gathered_sketch(values)

    def measure_update_effect(self, weights: NDArray[np.int32], thread_count: int) -> UpdateEffect:
        with borrow_network(self._model, thread_count) as network:
            network.load(weights)
            scores = measure_network(network, self._sample)
        return UpdateEffect(compute_energy(self._base_scores, scores), self._effect_projection.compute_sketch(scores))

    def _compute_clip(self, norm: int) -> int:
        return min(Q16_ONE, min(self._limits.clip_norm, self._history.median_norm) * Q16_ONE // max(norm, 1))

    def _measure_geometry(self, aligned: AlignedDelta, products: Products) -> Measurements:
        """Return the measurements that need no validation."""
        (rotation, residual), norm, clip = aligned.alignment, aligned.norm, self._compute_clip(aligned.norm)
        # Validation does not see growth in directions that the model ignores, but it cancels the outer weight decay.
        growth = self._normalize_product(products.outward, clip)
        # A delta that multiplies the weight decay is harmless in one round, and ruinous over ten.
        contraction = self._normalize_product(products.inward, clip)
        return Measurements(compute_mean_cosine(rotation), residual, norm, clip, growth=growth, contraction=contraction)

    def _normalize_product(self, product: int, clip: int) -> int:
        return min(MAX_RATIO, clip * product // max(self.base_squared_norm, 1))

    def _apply_history(self, verdict: Verdict, layers: DeltaLayers, participant: str) -> Verdict:
        """Weight an accepted delta by its gain and its site's history, and attach the sketch for the review."""
        policy, measured = self._limits.review, verdict.measurements
        if policy is UNSET or verdict.refusal or measured is None:
            return verdict
        reputation = compute_reputation(self._limits, self._history.penalties.get(participant, 0))
        steady_weight = get_steady_weight(self._shares, participant)
        full_gain = max(1, self._history.typical_gain * policy.full_weight_gain // Q16_ONE)
        minimum = policy.no_gain_weight if self._history.typical_gain else FULL_WEIGHT
        gain = compute_tolerant_gain(self._history.typical_effect or 0, measured)
        gain_weight = min(max(FULL_WEIGHT * gain // full_gain, minimum), FULL_WEIGHT)
        gate_weight = max(1, measured.weight * gain_weight // FULL_WEIGHT)
        measured = replace(measured, gate_weight=gate_weight, steady_weight=steady_weight, reputation=reputation)
        measured = replace(measured, weight=min(gate_weight, steady_weight, reputation))
        sketch = self._projection.compute_sketch(layers)
        return Verdict(None, measured, sketch + (verdict.sketch or b""))

    def _check_probes(self, payload: Payload, start_layers: Layers, thread_count: int) -> None:
        expected = self.embed_with_delta(self._probes, payload, start_layers, thread_count)
        if mismatch_count := np.count_nonzero(expected != payload.probe_embeddings):
            raise RefusalError(
                Reason.PROBE_MISMATCH,
                f"{mismatch_count} of {expected.size} probe embedding values differ from those of the submitted "
                "weights, limit 0",
            )

    def _check_alignment(self, payload: Payload, alignment: Alignment) -> Refusal | None:
        if alignment.residual > self._limits.residual_limit:
            message = describe_excess("the alignment residual", alignment.residual, self._limits.residual_limit)
            return Refusal(Reason.RESIDUAL_LIMIT, message)
        return check_frame(payload.frame)

    def _validate_delta(self, aligned: AlignedDelta, delta_id: bytes, thread_count: int) -> Verdict:
        limits = self._limits
        # With a known scale, a coalition could make its delta harmless up to that scale and harmful beyond it.
        draw = int.from_bytes(derive_bytes("validation scale", self._seed, delta_id, length=8), "little")
        scale = limits.min_validation_scale + draw % (limits.max_validation_scale - limits.min_validation_scale + 1)
        clipped_scale = self._compute_clip(aligned.norm) * scale >> 16
        with self.borrow_scaled_network(aligned.layers, clipped_scale, thread_count) as network:
            code_products = network.record_code_products()
            scores, base = measure_network(network, self._sample), self._base_scores
        measurements = self._measure_geometry(aligned, self.sum_products(aligned, code_products))
        # An honest delta's increase grows with the square of the scale.
        one_step = (scores.ratios.one_step - base.ratios.one_step) * REFERENCE_SCALE**2 // scale**2
        five_step = (scores.ratios.five_step - base.ratios.five_step) * REFERENCE_SCALE**2 // scale**2
        # Shrinking the latent would collapse it unseen, and offset growth in directions that the model ignores.
        lost_norm = base.latent_norm - scores.latent_norm
        shrinkage = max(-MAX_RATIO, lost_norm * Q16_ONE * REFERENCE_SCALE // (max(base.latent_norm, 1) * scale))
        measurements = replace(
            measurements, one_step_increase=one_step, five_step_increase=five_step, shrinkage=shrinkage
        )
        effect = compute_energy(base, scores) * REFERENCE_SCALE**2 // scale**2
        measurements = replace(measurements, gain=compute_gain(base, scores) * REFERENCE_SCALE // scale, effect=effect)
        weight = FULL_WEIGHT
        for subject, gate, increase in list_gated_values(limits, self._history, measurements):
            if increase > gate.limit:
                message = describe_excess(subject, increase, gate.limit)
                return Verdict(Refusal(Reason.VALIDATION_LIMIT, message), measurements)
            weight = min(weight, compute_weight(gate, increase))
        measurements = replace(measurements, weight=weight)
        return Verdict(None, measurements, self._effect_projection.compute_sketch(scores))
