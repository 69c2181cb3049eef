"""The review of a sealed round, which gives the history that the next round pins.

It changes no weight of its own round, so closing a round reads no payload again.
"""

from collections.abc import Mapping

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.gate_config import GateConfig, GateHistory, RoundMetrics, RoundReview
from coframe.protocol.rounds import RoundRecord, Verdict

MAX_RATE_HALVING_COUNT = 3


def review_round(
    limits: GateConfig, record: RoundRecord, verdicts: Mapping[str, Verdict], metrics: RoundMetrics | None
) -> RoundReview | UnsetType:
    """Return the review for the report. ``verdicts`` holds every saved delta's verdict, with its sketch, by site."""
    if record.version == 1:
        return UNSET
    return RoundReview({}, _choose_remedy(limits, record.get_history(), metrics))


def _choose_remedy(limits: GateConfig, history: GateHistory, metrics: RoundMetrics | None) -> GateHistory:
    if metrics is None:
        return history
    if metrics.ratios.compute_increase(metrics.best_ratios) > limits.regression_limit // 2:
        halving_count = min(history.rate_halving_count + 1, MAX_RATE_HALVING_COUNT)
        return replace(history, reverts_to_best=True, rate_halving_count=halving_count)
    is_new_best = metrics.ratios.total <= metrics.best_ratios.total
    return replace(history, reverts_to_best=False, rate_halving_count=max(0, history.rate_halving_count - is_new_best))
