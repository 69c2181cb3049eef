"""The review of a sealed round of format version 3. No minority controls a value that applies to another site.

Every median is over all accepted deltas, whatever their penalties. Similarity alone is no offense, because others can
imitate a site. A penalty also needs a property of the site's own delta: it opposes the majority, its gain is far above
the others', or it is nearer to another delta than independent training gets.
"""

import statistics
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.sketches import ROWS_PER_BLOCK, compute_cosines, stack_sketches
from coframe.formats.version2 import review
from coframe.formats.version3.coalitions import OPPOSITIONS, compute_ramp, filter_effects, update_instability
from coframe.formats.version3.result_check import MAX_REVERT_COUNT, is_best_released
from coframe.formats.version3.spectral_filter import filter_weights
from coframe.protocol.gate_config import (
    FULL_WEIGHT,
    Q16_ONE,
    SKETCH_LENGTH,
    CoalitionPolicy,
    Comparison,
    GateConfig,
    GateHistory,
    GateMedians,
    Measurements,
    ReviewPolicy,
    RoundMetrics,
    RoundReview,
)
from coframe.protocol.rounds import Verdict

# A Q16 range, over which a count rises from 0 to 1. journal/gates-version-3.md has the measured values.
DUPLICATE_SIMILARITIES = Q16_ONE * 3 // 4, Q16_ONE * 7 // 8
# With fewer deltas, one site that trains on the validation set could hold most of the weight.
MIN_GAIN_WEIGHTED_COUNT = 8


def review_deltas(limits: GateConfig, history: GateHistory, verdicts: Mapping[str, Verdict]) -> RoundReview:
    accepted = {
        site: (verdict.measurements, verdict.sketch)
        for site, verdict in sorted(verdicts.items())
        if verdict.measurements and verdict.sketch is not UNSET
    }
    if limits.review is UNSET or len(accepted) < review.MIN_COMPARED_COUNT:
        return RoundReview({}, history)
    measurements, sketches = zip(*accepted.values(), strict=True)
    rows, effects = np.hsplit(stack_sketches(sketches), [SKETCH_LENGTH])
    weights = np.array([_remove_reputation(measured) for measured in measurements])
    clip_norm = min(limits.clip_norm, history.median_norm)
    shares, top_variance = filter_weights(
        rows,
        np.array([min(FULL_WEIGHT, FULL_WEIGHT * measured.norm // clip_norm) for measured in measurements]),
        weights,
        (limits.coalitions or CoalitionPolicy()).variance_limit,
    )
    effect_shares = filter_effects(effects, measurements, weights)
    compared = _compare_sketches(limits.review, rows, _rate_gains([measured.gain or 0 for measured in measurements]))
    comparisons = {
        site: replace(comparison, filtered_share=share, effect_share=effect_share)
        for site, comparison, share, effect_share in zip(accepted, compared, shares, effect_shares, strict=True)
    }
    history = _update_medians(limits.review, update_instability(history, measurements), measurements)
    multiplicities = {site: comparison.multiplicity or 0 for site, comparison in comparisons.items()}
    penalties = review.update_penalties(limits.review, history.penalties, multiplicities)
    return RoundReview(comparisons, replace(history, penalties=penalties), top_variance)


def _remove_reputation(measured: Measurements) -> int:
    """Return the weight without the site's penalty, so that a penalized group stays visible to the filter."""
    return min(FULL_WEIGHT, measured.weight * FULL_WEIGHT // (measured.reputation or FULL_WEIGHT))


def _update_medians(policy: ReviewPolicy, history: GateHistory, measurements: Sequence[Measurements]) -> GateHistory:
    values = (
        (
            measured.one_step_increase,
            measured.five_step_increase,
            measured.growth,
            measured.shrinkage,
            measured.contraction,
        )
        for measured in measurements
    )
    medians = (max(0, statistics.median_low(value or 0 for value in column)) for column in zip(*values, strict=True))
    history = replace(review.update_medians(policy, history, measurements), medians=GateMedians(*medians))
    # A median that is small beside the spread would take the weight of half of the honest sites, in random rounds.
    spread = _compute_spread([measured.gain or 0 for measured in measurements], history.typical_gain)
    weights_by_gain = 2 * history.typical_gain >= spread and len(measurements) >= MIN_GAIN_WEIGHTED_COUNT
    return history if weights_by_gain else replace(history, typical_gain=0)


def _compute_spread(values: Sequence[int], center: int) -> int:
    return statistics.median_low(abs(value - center) for value in values)


def _rate_gains(gains: Sequence[int]) -> list[int]:
    """Return how unusual each gain is, from 0 to 1 in Q16. A coalition hides its harm behind a large gain."""
    median = statistics.median_high(gains)
    margin = max(abs(median), 3 * _compute_spread(gains, median), 2)
    return [compute_ramp(gain - median, (margin, margin * 3 // 2)) for gain in gains]


def _count_similar(cosines: NDArray[np.int32], medians: NDArray[np.int32], bounds: tuple[int, int]) -> list[int]:
    """Return for each row the Q16 number of cosines that lie the fractions ``bounds`` from its median toward 1."""
    baselines = medians.clip(0, review.MAX_MEDIAN_COSINE).astype(np.int64)[:, None]
    low, high = ((baselines + ((Q16_ONE - baselines) * bound >> 16)).astype(np.int32) for bound in bounds)
    totals = cosines.clip(low, high).sum(axis=1, keepdims=True, dtype=np.int64) - low * np.int64(cosines.shape[1])
    counts: list[int] = (totals * Q16_ONE // np.maximum(high - low, 1)).ravel().tolist()
    return counts


def _compare_sketches(policy: ReviewPolicy, rows: NDArray[np.float32], gain_ratings: Sequence[int]) -> list[Comparison]:
    comparisons: list[Comparison] = []
    for start in range(0, len(rows), ROWS_PER_BLOCK):
        cosines = compute_cosines(rows[start : start + ROWS_PER_BLOCK], rows)
        medians = np.partition(cosines, len(rows) // 2, axis=1)[:, len(rows) // 2]
        duplicate_counts = _count_similar(cosines, medians, DUPLICATE_SIMILARITIES)
        similar_counts = _count_similar(cosines, medians, (policy.min_similarity, policy.full_similarity))
        for agreement, duplicates, similar in zip(medians.tolist(), duplicate_counts, similar_counts, strict=True):
            suspicion = max(compute_ramp(-agreement, OPPOSITIONS), gain_ratings[len(comparisons)])
            multiplicity = max(Q16_ONE, duplicates, Q16_ONE + ((similar - Q16_ONE) * suspicion >> 16))
            comparisons.append(Comparison(multiplicity, agreement))
    return comparisons


def choose_remedy(limits: GateConfig, history: GateHistory, metrics: RoundMetrics) -> GateHistory:
    """Revert after a regression. After many reverts, follow the results at the full rate until one is no worse."""
    count, remedy = (history.revert_count or 0) + 1, review.choose_remedy(limits, history, metrics)
    if is_best_released(history):
        has_ended = metrics.improves_on_best or count == 2 * MAX_REVERT_COUNT
        return replace(history, reverts_to_best=False, revert_count=UNSET if has_ended else count)
    if remedy.reverts_to_best:
        halving_count = remedy.rate_halving_count if count < MAX_REVERT_COUNT else 0
        return replace(remedy, revert_count=count, rate_halving_count=halving_count)
    return replace(remedy, revert_count=UNSET) if metrics.improves_on_best else remedy
