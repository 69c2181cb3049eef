"""The gates of format version 3."""

from msgspec.structs import astuple, replace

from coframe.aggregation.deltas import AlignedDelta, Products
from coframe.aggregation.gates import GatedValue, Gates
from coframe.protocol.gate_config import GateMedians, IncreaseGate, Measurements


def _raise_to_median(gate: IncreaseGate, median: int) -> IncreaseGate:
    """A minority can move the model to where all honest deltas exceed a fixed limit. The majority keeps its weight."""
    return replace(gate, full_weight_limit=max(gate.full_weight_limit, median * 3 // 2)) if median else gate


class Version3Gates(Gates):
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
