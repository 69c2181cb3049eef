"""The rate, the momentum and the weight decay that turn a round's weighted sum into its update."""

from coframe.aggregation.update import FACTOR_BITS, OuterStep
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateConfig
from coframe.protocol.rounds import RoundRecord

_TYPICAL_WEIGHT = 160  # Of an honest delta.


def compute_rate_limit(record: RoundRecord, total_weight: int) -> int:
    """A rate above 1 would overshoot with the noisy mean of few or poor deltas, and with the large first updates."""
    return max(8, min(total_weight // _TYPICAL_WEIGHT, 8 + record.get_base_age())) * Q16_ONE // 8


def compute_outer_step(limits: GateConfig, record: RoundRecord, total_weight: int) -> OuterStep:
    """The rate does not fall with the pool's age, or an old pool could not adapt; see journal/outer-rate.md."""
    rate_limit = compute_rate_limit(record, total_weight)
    rate = (min(limits.outer_rate, rate_limit) << FACTOR_BITS - 16) >> record.get_history().rate_halving_count
    if total_weight == 0:  # No delta was accepted.
        return OuterStep(0, 0, limits.update_bits)
    sum_factor = (rate * FULL_WEIGHT << limits.contribution_shift) // total_weight
    # Momentum overshoots where a high rate does, so it rises from 0 as the rate's limit rises from 1 to 1.5.
    momentum = (limits.momentum or 0) * min(2 * (rate_limit - Q16_ONE), Q16_ONE) >> 32 - FACTOR_BITS
    return OuterStep(sum_factor, rate * limits.weight_decay >> 16, limits.update_bits, momentum)
