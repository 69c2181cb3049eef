"""The gates of format version 3."""

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.deltas import AlignedDelta, Products
from coframe.aggregation.sketches import EffectProjection
from coframe.aggregation.validation import Scores
from coframe.formats.version2.gates import REFERENCE_SCALE, GatedValue, Gates
from coframe.protocol.gate_config import FULL_WEIGHT, GateHistory, GateMedians, IncreaseGate, Measurements
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Verdict


def _raise_to_median(gate: IncreaseGate, median: int) -> IncreaseGate:
    """A minority can move the model to where all honest deltas exceed a fixed limit. The majority keeps its weight."""
    return replace(gate, full_weight_limit=max(gate.full_weight_limit, median * 3 // 2)) if median else gate


class Version3Gates(Gates):
    def __init__(
        self,
        config: PoolConfig,
        assets: PoolAssets,
        base_weights: NDArray[np.int32],
        seed: bytes,
        history: GateHistory | None = None,
    ) -> None:
        super().__init__(config, assets, base_weights, seed, history)
        self._effect_projection = EffectProjection(self._base_scores, seed)

    def _accept_delta(self, measurements: Measurements, scores: Scores, scale: int) -> Verdict:
        # An increase is the second-order term less the gain, which is linear in the scale.
        increase = (3 * (measurements.one_step_increase or 0) + (measurements.five_step_increase or 0)) // 4
        effect = max(0, increase + (measurements.gain or 0) * REFERENCE_SCALE // scale)
        weight, limit = measurements.weight, self._history.effect_limit
        if limit and effect > limit.value:
            weight = min(weight, max(1, FULL_WEIGHT * limit.value // effect))
        measurements = replace(measurements, effect=effect, weight=weight)
        return Verdict(None, measurements, self._effect_projection.compute_sketch(scores))

    def _measure_geometry(self, aligned: AlignedDelta, products: Products) -> Measurements:
        measured = super()._measure_geometry(aligned, products)
        # A delta that multiplies the weight decay is harmless in one round, and ruinous over ten.
        return replace(measured, contraction=self._normalize_product(products.inward, measured.clip))

    def _list_gated_values(self, measured: Measurements) -> list[GatedValue]:
        contraction = GatedValue(
            "the relative contraction of the weights",
            self._limits.contraction or IncreaseGate(),
            measured.contraction or 0,
        )
        values, medians = [*super()._list_gated_values(measured), contraction], self._history.medians or GateMedians()
        return [
            entry._replace(gate=_raise_to_median(entry.gate, median))
            for entry, median in zip(values, astuple(medians), strict=True)
        ]
