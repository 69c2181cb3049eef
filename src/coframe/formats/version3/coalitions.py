"""The spectral filter's groups and their penalties. journal/coalition-penalties.md has the measured values.

Honest sites with one view form such a group too, and a minority can cause the instability. So a penalty also needs a
property of the site's own delta: it opposes the majority, or its effect is nearer to its group's than independent
training gets. journal/gate-review.md has the attacks that led to this.
"""

import math
import statistics
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.sketches import ROWS_PER_BLOCK, compute_cosines
from coframe.formats.version2.review import MAX_MEDIAN_COSINE, compute_logarithm
from coframe.formats.version3.spectral_filter import Vector, filter_weights
from coframe.protocol.gate_config import (
    FULL_WEIGHT,
    MAX_COALITION_SHARE,
    Q16_ONE,
    CoalitionPolicy,
    EffectLimit,
    GateConfig,
    GateHistory,
    Measurements,
    RoundMetrics,
    RoundReview,
)

MAX_PENALTY = 3 * Q16_ONE
MIN_MEMBER_COUNT = 3  # The gates bound the harm of fewer deltas.
INSTABILITY_DECAY = Q16_ONE // 4  # For each reviewed round.
EFFECT_UNIT = 4  # In median effects. The filter clips a larger effect.
EFFECT_VARIANCE_LIMIT, EFFECT_NOISE_EIGENVALUE = Q16_ONE * 5 // 32, Q16_ONE // 2  # In median effects.
# Of the way from a median cosine to 1. The noise of their own batches keeps sites of one warehouse below 0.83.
MIN_EFFECT_SIMILARITY = Q16_ONE * 7 // 8
EFFECT_LIMIT_FACTOR = Q16_ONE * 5 // 4  # Of the median effect. journal/gate-review.md has the measured values.
EFFECT_LIMIT_ROUND_COUNT = 16
MIN_EFFECT_LIMITED_COUNT = 8  # The medians of fewer deltas vary too much.
# Q16 ranges, over each of which a factor rises from 0 to 1.
OPPOSITIONS = Q16_ONE // 16, Q16_ONE // 8
GAIN_EFFECT_RATIOS = Q16_ONE * 7 // 4, Q16_ONE * 9 // 4
MEMBER_PARTS = Q16_ONE // 2, Q16_ONE * 3 // 4


def compute_ramp(value: int, bounds: tuple[int, int]) -> int:
    """Return the Q16 position of ``value`` between ``bounds``."""
    low, high = bounds
    return (min(max(value, low), high) - low) * Q16_ONE // (high - low)


def _compute_median_effect(measurements: Sequence[Measurements]) -> int:
    return max(1, statistics.median_high(measured.effect or 0 for measured in measurements))


def _compute_row_medians(values: Vector) -> Vector:
    index = (values.shape[1] - 1) // 2
    return np.partition(values, index, axis=1)[:, index]


def filter_effects(sketches: NDArray[np.float32], measurements: Sequence[Measurements], weights: Vector) -> list[int]:
    """Return the Q8 share of each weight that the spectral filter leaves, given the sketches of the effects."""
    unit = EFFECT_UNIT * _compute_median_effect(measurements)
    lengths = np.array([math.isqrt(min(measured.effect or 0, unit) * Q16_ONE // unit) for measured in measurements])
    limits = EFFECT_VARIANCE_LIMIT // EFFECT_UNIT, EFFECT_NOISE_EIGENVALUE // EFFECT_UNIT
    shares = np.array(filter_weights(sketches, lengths, weights, *limits)[0])
    # The tail of the honest effects is a group too, but a loose one.
    members = np.flatnonzero(shares <= MAX_COALITION_SHARE)
    for start in range(0, len(members), ROWS_PER_BLOCK):
        block = members[start : start + ROWS_PER_BLOCK]
        cosines = compute_cosines(sketches[block], sketches).astype(np.int64)
        baselines, similarities = (_compute_row_medians(entries) for entries in (cosines, cosines[:, members]))
        baselines = baselines.clip(0, MAX_MEDIAN_COSINE)
        shares[block[similarities < baselines + ((Q16_ONE - baselines) * MIN_EFFECT_SIMILARITY >> 16)]] = FULL_WEIGHT
    final_shares: list[int] = shares.tolist()
    return final_shares


def update_instability(history: GateHistory, measurements: Sequence[Measurements]) -> GateHistory:
    """The median gain grows with the part of the base's error that one round corrects. The median effect does not.

    A harmful update shows only in the next round's gains, so a coalition could alternate if the value did not persist.
    """
    if history.medians is UNSET:  # These sites have not trained the base, so their gains are high without any harm.
        return history
    gain = statistics.median_low(measured.gain or 0 for measured in measurements)
    effect = _compute_median_effect(measurements)
    current = compute_ramp(gain * Q16_ONE // effect, GAIN_EFFECT_RATIOS)
    # A gate lets a gain offset an effect, and an oscillation raises the gains, so each push could exceed the last.
    round_count = history.effect_limit.round_count - 1 if history.effect_limit else 0
    if current == Q16_ONE and len(measurements) >= MIN_EFFECT_LIMITED_COUNT:
        round_count = EFFECT_LIMIT_ROUND_COUNT
    return replace(
        history,
        instability=max(current, (history.instability or 0) - INSTABILITY_DECAY) or UNSET,
        effect_limit=EffectLimit(effect * EFFECT_LIMIT_FACTOR >> 16, round_count) if round_count else UNSET,
    )


def _rate_result(limits: GateConfig, metrics: RoundMetrics) -> int:
    """Return the instability that a round's result shows."""
    bounds = limits.regression_limit // 4, limits.regression_limit // 2 + 1
    return Q16_ONE if metrics.halving_count else compute_ramp(metrics.regression or 0, bounds)


def _compute_penalties(shares: Mapping[str, int]) -> dict[str, int]:
    """Return the penalties that give the filter's weights. A site that the group only imitates lies less far out."""
    logarithms = {
        site: compute_logarithm(FULL_WEIGHT * Q16_ONE // max(share, 1))
        for site, share in shares.items()
        if share <= MAX_COALITION_SHARE
    }
    if not MIN_MEMBER_COUNT <= len(logarithms) < len(shares) / 2:  # One outlier of four makes the others a group.
        return {}
    median = statistics.median_low(logarithms.values())
    return {
        site: logarithm * compute_ramp(logarithm * Q16_ONE // median, MEMBER_PARTS) >> 16
        for site, logarithm in logarithms.items()
    }


def penalize_coalition(limits: GateConfig, review: RoundReview, metrics: RoundMetrics | None) -> RoundReview:
    """Return ``review`` with the instability that ``metrics`` shows, and with the penalties of the filter's groups."""
    if limits.review is UNSET or not review.comparisons:
        return review
    instability = max(review.history.instability or 0, _rate_result(limits, metrics) if metrics else 0)
    comparisons, penalties = review.comparisons, dict(review.history.penalties)
    by_delta = _compute_penalties({site: entry.filtered_share or 0 for site, entry in comparisons.items()})
    by_effect = _compute_penalties({site: entry.effect_share or 0 for site, entry in comparisons.items()})
    for site in sorted(by_delta | by_effect):
        opposition = compute_ramp(-(comparisons[site].agreement or 0), OPPOSITIONS)
        # The filter's weights would leave the group as much influence as its limit allows, so the penalty is doubled.
        evidence = max(by_delta.get(site, 0) * opposition, by_effect.get(site, 0) * instability) >> 15
        for penalty, maximum in (
            (evidence, MAX_PENALTY),
            (by_delta.get(site, 0), (limits.coalitions or CoalitionPolicy()).max_penalty),
        ):
            if bounded := penalty and min(penalty + limits.review.free_penalty, maximum, limits.review.max_penalty):
                penalties[site] = max(penalties.get(site, 0), bounded)
    return replace(review, history=replace(review.history, penalties=penalties, instability=instability or UNSET))
