"""The review of a sealed round, which gives the medians and the penalties of the next one.

It changes no weight of its own round, so closing a round reads no payload for it. Two measurements earn a penalty. Both
are close to linear in the delta, so noise that a coalition adds to hide its similarity changes neither:

- *Agreement* with the other deltas. A delta without it dilutes or reverses what the pool learns.
- *Overshoot*: the product of the delta's change of the predictions with the update's. Honest changes are mostly noise
  that averages out. Those of a coalition add up, so they are what the update does.

Each is compared with the round's median. journal/reputation.md has the measured values.
"""

import math
import statistics
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.sketches import ROWS_PER_BLOCK, compute_cosines, stack_sketches
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import (
    Q16_ONE,
    SKETCH_LENGTH,
    Comparison,
    GateConfig,
    GateHistory,
    GateMedians,
    Measurements,
    ReviewPolicy,
    RoundMetrics,
    RoundReview,
    UpdateEffect,
)
from coframe.protocol.rounds import Verdict

MIN_COMPARED_COUNT = 3
MIN_WEIGHTED_COUNT = 8  # The medians of fewer deltas vary too much to lower a weight.
# Q16. Honest agreements fall to about 0 as the model converges, so this margin is added before two are divided.
AGREEMENT_MARGIN, AGREEMENT_SPREAD_FACTOR = Q16_ONE * 5 // 32, 4
# A penalty counts halvings of the weight. It rises by the slope for each 1.0 that a ratio lies beyond its limit.
AGREEMENT_SLOPE, MAX_AGREEMENT_PENALTY = 14, 5 * Q16_ONE
OVERSHOOT_SLOPE, MAX_OVERSHOOT_PENALTY = 3, 4 * Q16_ONE
MIN_EFFECT = 16  # Q16. Smaller effects, as after very few steps, are mostly rounding.


def _select_accepted(verdicts: Mapping[str, Verdict]) -> dict[str, tuple[Measurements, bytes]]:
    return {
        site: (verdict.measurements, verdict.sketch)
        for site, verdict in sorted(verdicts.items())
        if verdict.measurements and verdict.sketch is not UNSET
    }


def _compute_spread(values: Sequence[int], center: int) -> int:
    return statistics.median_low(abs(value - center) for value in values)


def _update_medians(policy: ReviewPolicy, history: GateHistory, measurements: Sequence[Measurements]) -> GateHistory:
    values = (
        (entry.one_step_increase, entry.five_step_increase, entry.growth, entry.shrinkage, entry.contraction)
        for entry in measurements
    )
    medians = (max(0, statistics.median_low(value or 0 for value in column)) for column in zip(*values, strict=True))
    gains = [entry.gain or 0 for entry in measurements]
    gain, norm = max(0, statistics.median_high(gains)), statistics.median_high(entry.norm for entry in measurements)
    # A median that is small beside the spread would take the weight of half of the honest sites, in random rounds.
    weights_by_gain = 2 * gain >= _compute_spread(gains, gain) and len(gains) >= MIN_WEIGHTED_COUNT
    return replace(
        history,
        medians=GateMedians(*medians),
        median_norm=max(1, norm) if policy.clips_to_median else MAX_INTEGER,
        typical_gain=gain if weights_by_gain else 0,
    )


def review_deltas(limits: GateConfig, history: GateHistory, verdicts: Mapping[str, Verdict]) -> RoundReview:
    accepted = _select_accepted(verdicts)
    if limits.review is UNSET or len(accepted) < MIN_COMPARED_COUNT:
        return RoundReview({}, history)
    measurements, sketches = zip(*accepted.values(), strict=True)
    rows, clip_norm = stack_sketches(sketches)[:, :SKETCH_LENGTH], min(limits.clip_norm, history.median_norm)
    cosines, median_index = [], (len(rows) - 2) // 2  # The largest cosine is the delta's own.
    for start in range(0, len(rows), ROWS_PER_BLOCK):
        block = compute_cosines(rows[start : start + ROWS_PER_BLOCK], rows)
        cosines += np.partition(block, median_index, axis=1)[:, median_index].tolist()
    comparisons = {
        site: Comparison(agreement=cosine * min(measured.norm, clip_norm) // clip_norm)
        for site, measured, cosine in zip(accepted, measurements, cosines, strict=True)
    }
    return RoundReview(comparisons, _update_medians(limits.review, history, measurements))


def _rate_agreements(agreements: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for less than half of the median agreement."""
    median = statistics.median_low(agreements)
    margin = max(AGREEMENT_MARGIN, AGREEMENT_SPREAD_FACTOR * _compute_spread(agreements, median))
    ratios = ((agreement + margin) * Q16_ONE // (max(median, 0) + margin) for agreement in agreements)
    return [min(max(AGREEMENT_SLOPE * (Q16_ONE // 2 - ratio), 0), MAX_AGREEMENT_PENALTY) for ratio in ratios]


def _measure_overshoots(effects: Sequence[int], sketches: Sequence[bytes], update: UpdateEffect) -> list[int]:
    cosines = compute_cosines(stack_sketches(sketches)[:, SKETCH_LENGTH:], stack_sketches([update.sketch]))
    pairs = zip(effects, cosines.ravel().tolist(), strict=True)
    return [math.isqrt(effect * update.energy) * cosine >> 15 for effect, cosine in pairs]


def _rate_overshoots(overshoots: Sequence[int], effects: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for exceeding the median overshoot by more than the median effect plus the spread.

    The overshoot of a larger effect varies more, and the gates have already lowered its weight.
    """
    median, typical_effect = statistics.median_high(overshoots), max(MIN_EFFECT, statistics.median_high(effects))
    limit = typical_effect + _compute_spread(overshoots, median)
    ratios = (
        (overshoot - median) * Q16_ONE // math.isqrt(limit**2 * max(effect, typical_effect) // typical_effect)
        for overshoot, effect in zip(overshoots, effects, strict=True)
    )
    return [min(max(OVERSHOOT_SLOPE * (ratio - Q16_ONE), 0), MAX_OVERSHOOT_PENALTY) for ratio in ratios]


def penalize_sites(
    limits: GateConfig, review: RoundReview, verdicts: Mapping[str, Verdict], metrics: RoundMetrics | None
) -> RoundReview:
    """Complete the result of ``review_deltas``. A penalty falls only in rounds in which its site has a delta.

    A lower weight lowers the overshoot, so that penalty accumulates. The penalty for the agreement is a minimum.
    """
    if limits.review is UNSET or metrics is None or metrics.update_effect is UNSET:
        return review
    policy, accepted, comparisons = limits.review, _select_accepted(verdicts), dict(review.comparisons)
    previous = review.history.penalties
    penalties = previous | {site: max(0, previous.get(site, 0) - policy.recovery) for site in accepted}
    if comparisons:
        effects = [measured.effect or 0 for measured, _ in accepted.values()]
        overshoots = _measure_overshoots(effects, [sketch for _, sketch in accepted.values()], metrics.update_effect)
        minimums = _rate_agreements([comparisons[site].agreement or 0 for site in accepted])
        increases = _rate_overshoots(overshoots, effects)
        for site, overshoot, minimum, increase in zip(accepted, overshoots, minimums, increases, strict=True):
            comparisons[site] = replace(comparisons[site], overshoot=overshoot, evidence=max(minimum, increase))
            if len(accepted) >= MIN_WEIGHTED_COUNT:
                penalties[site] = max(minimum, previous.get(site, 0) + increase if increase else penalties[site])
    bounded = {site: min(penalty, policy.max_penalty) for site, penalty in penalties.items()}
    history = replace(review.history, penalties={site: penalty for site, penalty in bounded.items() if penalty})
    return replace(review, comparisons=comparisons, history=history)
