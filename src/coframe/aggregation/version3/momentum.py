"""Outer momentum: a round adds a part of the previous published update to its own."""

from coframe.aggregation import outer_step
from coframe.aggregation.update import OuterStep
from coframe.protocol.gate_config import GateConfig, RoundMetrics
from coframe.protocol.rounds import RoundRecord


def compute_outer_step(limits: GateConfig, record: RoundRecord, total_weight: int) -> OuterStep:
    step = outer_step.compute_outer_step(limits, record, total_weight)
    return step._replace(momentum=(limits.momentum or 0) << outer_step.FACTOR_BITS - 16)


def keeps_momentum(metrics: RoundMetrics) -> bool:
    """An update that had to be halved went too far."""
    return metrics.halving_count == 0
