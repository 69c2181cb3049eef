"""The rate and the weight decay that turn a round's weighted sum into its update, in format versions 1 to 4."""

from coframe.aggregation.update import FACTOR_BITS, OuterStep
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateConfig
from coframe.protocol.rounds import RoundRecord

_TYPICAL_WEIGHT = 160  # Of an honest delta.


def compute_rate_limit(record: RoundRecord, total_weight: int) -> int:
    """A rate above 1 would overshoot with the noisy mean of few or poor deltas, and with the large first updates."""
    return max(8, min(total_weight // _TYPICAL_WEIGHT, 8 + record.get_base_age())) * Q16_ONE // 8


def compute_outer_step(limits: GateConfig, record: RoundRecord, total_weight: int) -> OuterStep:
    rate_limit = compute_rate_limit(record, total_weight)
    full_rate = min(limits.outer_rate, rate_limit) << FACTOR_BITS - 16
    rate = min(full_rate, full_rate * limits.full_rate_revisions // (record.get_base_age() + 1))
    rate >>= record.get_history().rate_halving_count
    if total_weight == 0:  # No delta was accepted.
        return OuterStep(0, 0, limits.update_bits)
    sum_factor = (rate * FULL_WEIGHT << limits.contribution_shift) // total_weight
    return OuterStep(sum_factor, rate * limits.weight_decay >> 16, limits.update_bits)
