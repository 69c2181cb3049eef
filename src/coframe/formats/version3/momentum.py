"""Outer momentum: a round adds a part of the previous published update to its own."""

from coframe.aggregation.update import FACTOR_BITS, OuterStep
from coframe.formats.version2 import outer_step
from coframe.protocol.gate_config import Q16_ONE, GateConfig
from coframe.protocol.rounds import RoundRecord


def compute_outer_step(limits: GateConfig, record: RoundRecord, total_weight: int) -> OuterStep:
    """Momentum overshoots where a high rate does, so it rises from 0 as the rate's limit rises from 1 to 1.5."""
    share = min(2 * (outer_step.compute_rate_limit(record, total_weight) - Q16_ONE), Q16_ONE)
    momentum = (limits.momentum or 0) * share >> 32 - FACTOR_BITS
    return outer_step.compute_outer_step(limits, record, total_weight)._replace(momentum=momentum)
