"""The review of a sealed round, which gives the medians and the penalties of the next one.

It changes no weight of its own round, so closing a round reads no payload for it. Four measurements earn a penalty.
Each is close to linear in the delta, so noise that a coalition adds to hide its similarity does not average it away:

- *Agreement* with the other deltas. A delta without it dilutes what the pool learns.
- *Reversal* of the previous update. It shows opposition also once the honest deltas no longer agree.
- *Overshoot*: the product of the delta's change of the predictions with the update's. Honest changes are mostly noise
  that averages out. Those of a coalition add up, so they are what the update does.
- *Deficit*: a negative gain, if many deltas have one. It shows a steady pull that the update no longer follows.

Each is compared with the round's median. The limits on the first three admit one site with unusual data, so a group
has tighter ones. Only an organization's first delta enters a median, so that no number of sites can move one.
journal/reputation.md and journal/group-limits.md have the measured values.
"""

import math
import statistics
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.aggregation.sketches import ROWS_PER_BLOCK, compute_cosines, stack_sketches
from coframe.protocol.encoding import MAX_INTEGER, derive_bytes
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
from coframe.protocol.organizations import group_by_organization
from coframe.protocol.rounds import Verdict

MIN_COMPARED_COUNT = 3
MAX_COMPARED_COUNT = 512  # Organizations. The median of this many cosines has an error far below each margin.
MIN_WEIGHTED_COUNT = 8  # The medians of fewer deltas vary too much to lower a weight.
MIN_GROUP_TEST_COUNT = 16  # In a smaller round, a coalition and a few honest deltas often look like the majority.
# Q16. A site with little data has a low agreement, so this margin is added before two are divided.
AGREEMENT_MARGIN = Q16_ONE * 5 // 32
MIN_MEDIAN_AGREEMENT = Q16_ONE // 8
REVERSAL_MARGIN = Q16_ONE // 4
AGREEMENT_SPREAD_FACTOR, REVERSAL_SPREAD_FACTOR = 4, 3  # Each margin is at least this many median deviations.
# A penalty counts halvings of the weight. It rises by the slope for each 1.0 that a ratio lies beyond its limit.
MINIMUM_SLOPE, MAX_AGREEMENT_PENALTY = 24, 5 * Q16_ONE
OVERSHOOT_SLOPE, MAX_OVERSHOOT_PENALTY = 3, 4 * Q16_ONE
DEFICIT_MARGIN_QUARTERS = 7  # Of the better half's mean distance from the median gain.
MAX_MEAN_DEFICIT = Q16_ONE // 10
DEFICIT_SLOPE, MAX_DEFICIT_PENALTY = 48, 4 * Q16_ONE
# Q16. The median cosine with the previous update, and the median agreement, of a pool that has not converged.
MIN_LEARNING_PROGRESS, MIN_LEARNING_AGREEMENT = Q16_ONE * 3 // 32, Q16_ONE // 64
GROUP_AGREEMENT_MARGIN, GROUP_REVERSAL_MARGIN, GROUP_OVERSHOOT_MARGIN = Q16_ONE // 32, Q16_ONE // 16, Q16_ONE // 4
MAX_SHORTFALL, MAX_MEAN_SHORTFALL = 2 * Q16_ONE, Q16_ONE // 4  # In margins.
GROUP_SLOPE, MAX_GROUP_PENALTY = 8, 2 * Q16_ONE
HOSTILE_TENTHS, TRIM_COUNT = 3, 8
MIN_EFFECT = 16  # Q16. Smaller effects, as after very few steps, are mostly rounding.

ShortfallRule = Callable[[Sequence[int], Sequence[int], int], list[int]]


def _select_accepted(verdicts: Mapping[str, Verdict]) -> dict[str, tuple[Measurements, bytes]]:
    return {
        site: (verdict.measurements, verdict.sketch)
        for site, verdict in sorted(verdicts.items())
        if verdict.measurements and verdict.sketch is not UNSET
    }


def _compute_spread(values: Sequence[int], center: int) -> int:
    return statistics.median_low(abs(value - center) for value in values)


def _compute_typical_effect(effects: Sequence[int], references: Sequence[int]) -> int:
    return max(MIN_EFFECT, statistics.median_high(effects[index] for index in references))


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
        typical_effect=statistics.median_low(entry.effect or 0 for entry in measurements),
    )


def _sample_groups(groups: Sequence[Sequence[int]], sketches: Sequence[bytes]) -> Sequence[Sequence[int]]:
    """No site can predict the sample, because each sketch depends on the round's secret."""
    ranks = np.frombuffer(derive_bytes("review sample", *sketches, length=8 * len(groups)), "<u8")
    return [groups[index] for index in np.argsort(ranks, kind="stable")[:MAX_COMPARED_COUNT].tolist()]


def review_deltas(limits: GateConfig, history: GateHistory, verdicts: Mapping[str, Verdict]) -> RoundReview:
    accepted = _select_accepted(verdicts)
    groups = group_by_organization([measured for measured, _ in accepted.values()])
    if limits.review is UNSET or len(groups) < MIN_COMPARED_COUNT:
        return RoundReview({}, history)
    measurements, sketches = zip(*accepted.values(), strict=True)
    rows, clip_norm = stack_sketches(sketches)[:, :SKETCH_LENGTH], min(limits.clip_norm, history.median_norm)
    references = [group[0] for group in groups]
    compared = _sample_groups(groups, sketches)
    own_columns = {index: column for column, group in enumerate(compared) for index in group}
    cosines, median_index, compared_rows = [], (len(compared) - 2) // 2, rows[[group[0] for group in compared]]
    for start in range(0, len(rows), ROWS_PER_BLOCK):
        block = compute_cosines(rows[start : start + ROWS_PER_BLOCK], compared_rows)
        for index, row in enumerate(block, start):
            if index in own_columns:
                row[own_columns[index]] = row.max()  # The median omits the largest cosine.
        cosines += np.partition(block, median_index, axis=1)[:, median_index].tolist()
    comparisons = {
        site: Comparison(agreement=cosine * min(measured.norm, clip_norm) // clip_norm)
        for site, measured, cosine in zip(accepted, measurements, cosines, strict=True)
    }
    return RoundReview(
        comparisons, _update_medians(limits.review, history, [measurements[index] for index in references])
    )


def _rate_agreements(agreements: Sequence[int], references: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for less than half of the median agreement.

    Near convergence the honest offsets sum to zero. A penalty would then move the model away from its site, which
    lowers that site's agreement further.
    """
    sample = [agreements[index] for index in references]
    if (median := statistics.median_low(sample)) < MIN_MEDIAN_AGREEMENT:
        return [0] * len(agreements)
    margin = max(AGREEMENT_MARGIN, AGREEMENT_SPREAD_FACTOR * _compute_spread(sample, median))
    ratios = ((agreement + margin) * Q16_ONE // (median + margin) for agreement in agreements)
    return [min(max(MINIMUM_SLOPE * (Q16_ONE // 2 - ratio), 0), MAX_AGREEMENT_PENALTY) for ratio in ratios]


def _measure_reversals(sketches: Sequence[bytes], previous_sketch: bytes | UnsetType) -> list[int]:
    if previous_sketch is UNSET:
        return [0] * len(sketches)
    cosines = compute_cosines(stack_sketches(sketches)[:, :SKETCH_LENGTH], stack_sketches([previous_sketch]))
    return [-cosine for cosine in cosines.ravel().tolist()]


def _rate_reversals(reversals: Sequence[int], references: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for undoing the previous update much more than the median delta does."""
    median = statistics.median_high(sample := [reversals[index] for index in references])
    limit = max(max(0, median) + REVERSAL_MARGIN, median + REVERSAL_SPREAD_FACTOR * _compute_spread(sample, median))
    return [max(MINIMUM_SLOPE * (reversal - limit), 0) for reversal in reversals]


def _rate_deficits(gains: Sequence[int], effects: Sequence[int], references: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for a negative gain, once the round's mean deficit exceeds that of honest pools.

    The tolerance that one slow robot needs would let a coalition move the model. Unlike a low weight, a penalty also
    ends a site's fills. The spread is that of the better half, which such a coalition cannot widen much.
    """
    median = statistics.median_high(sample := [gains[index] for index in references])
    surpluses = [gain - median for gain in sample if gain >= median]
    margin = DEFICIT_MARGIN_QUARTERS * sum(surpluses) // (4 * len(surpluses))
    unit = max(margin, _compute_typical_effect(effects, references))
    deficits = [max(min(0, median - margin) - gain, 0) * Q16_ONE // unit for gain in gains]
    excess = max(sum(deficits[index] for index in references) // len(references) - MAX_MEAN_DEFICIT, 0)
    return [min(DEFICIT_SLOPE * deficit * excess >> 16, MAX_DEFICIT_PENALTY) for deficit in deficits]


def _rate_shortfalls(
    values: Sequence[int], references: Sequence[int], min_margin: int, max_mean: int = MAX_MEAN_SHORTFALL
) -> list[int]:
    """Return the Q16 penalty for a value far below the median, if the round's mean shortfall shows a large group.

    The mean omits the largest shortfall, which one unusual site can have.
    """
    median = statistics.median_high(sample := [values[index] for index in references])
    spread = _compute_spread([value for value in sample if value >= median], median)
    margin = max(min_margin, median // 4, 2 * spread)
    shortfalls = [min(max(median - margin - value, 0) * Q16_ONE // margin, MAX_SHORTFALL) for value in values]
    total = sum(sorted(shortfalls[index] for index in references)[:-1])
    excess = max(total // len(references) - max_mean, 0)
    return [min(GROUP_SLOPE * shortfall * excess >> 16, MAX_GROUP_PENALTY) for shortfall in shortfalls]


def rate_trimmed_shortfalls(values: Sequence[int], references: Sequence[int], min_margin: int) -> list[int]:
    """Keep a penalty only if half of its evidence remains when any run of 30% of the other deltas is left out.

    A coalition at or above the median could otherwise narrow the margin, until the lowest honest values form a group.
    """
    penalties = _rate_shortfalls(values, references, min_margin)
    ordered, count = sorted(references, key=values.__getitem__), HOSTILE_TENTHS * len(references) // 10
    first, last = sum(penalties[index] > 0 for index in references), len(ordered) - count
    for start in {first + (last - first) * step // TRIM_COUNT for step in range(TRIM_COUNT + 1)}:
        if any(penalties):
            remaining = ordered[:start] + ordered[start + count :]
            trimmed = _rate_shortfalls(values, remaining, min_margin, MAX_MEAN_SHORTFALL // 2)
            penalties = [penalty if evidence else 0 for penalty, evidence in zip(penalties, trimmed, strict=True)]
    return penalties


def _rate_group_progress(
    agreements: Sequence[int],
    reversals: Sequence[int],
    references: Sequence[int],
    rule: ShortfallRule = _rate_shortfalls,
) -> list[int]:
    """Return the Q16 penalty for a group that adds less than the others to what the pool is still learning.

    If the pool has converged, or its deltas do not agree, that also describes an honest group with unusual data.
    """
    progresses = [-reversal for reversal in reversals]
    progress, agreement = (
        statistics.median_high(row[index] for index in references) for row in (progresses, agreements)
    )
    if progress < MIN_LEARNING_PROGRESS or agreement < MIN_LEARNING_AGREEMENT:
        return [0] * len(agreements)
    by_agreement = rule(agreements, references, GROUP_AGREEMENT_MARGIN)
    return list(map(max, by_agreement, rule(progresses, references, GROUP_REVERSAL_MARGIN)))


def _rate_group_overshoot(
    overshoots: Sequence[int],
    effects: Sequence[int],
    references: Sequence[int],
    energy: int,
    rule: ShortfallRule = _rate_shortfalls,
) -> list[int]:
    """Return the Q16 penalty for a group whose effects point along the update's, which has ``energy``.

    The margin is at least a cosine of 1/10. Otherwise a coalition at the median could narrow it below the noise.
    """
    typical_effect = _compute_typical_effect(effects, references)
    values = [
        -overshoot * Q16_ONE // math.isqrt(max(effect, MIN_EFFECT) * typical_effect)
        for overshoot, effect in zip(overshoots, effects, strict=True)
    ]
    margin = math.isqrt((energy << 32) // typical_effect) // 5
    return rule(values, references, max(margin, GROUP_OVERSHOOT_MARGIN))


def _measure_overshoots(effects: Sequence[int], sketches: Sequence[bytes], update: UpdateEffect) -> list[int]:
    cosines = compute_cosines(stack_sketches(sketches)[:, SKETCH_LENGTH:], stack_sketches([update.sketch]))
    pairs = zip(effects, cosines.ravel().tolist(), strict=True)
    return [math.isqrt(effect * update.energy) * cosine >> 15 for effect, cosine in pairs]


def _rate_overshoots(overshoots: Sequence[int], effects: Sequence[int], references: Sequence[int]) -> list[int]:
    """Return the Q16 penalty for exceeding the median overshoot by more than the median effect plus the spread.

    The overshoot of a larger effect varies more, and the gates have already lowered its weight.
    """
    median = statistics.median_high(sample := [overshoots[index] for index in references])
    typical_effect = _compute_typical_effect(effects, references)
    limit = typical_effect + _compute_spread(sample, median)
    ratios = (
        (overshoot - median) * Q16_ONE // math.isqrt(limit**2 * max(effect, typical_effect) // typical_effect)
        for overshoot, effect in zip(overshoots, effects, strict=True)
    )
    return [min(max(OVERSHOOT_SLOPE * (ratio - Q16_ONE), 0), MAX_OVERSHOOT_PENALTY) for ratio in ratios]


def penalize_sites(
    limits: GateConfig,
    review: RoundReview,
    verdicts: Mapping[str, Verdict],
    metrics: RoundMetrics | None,
    rule: ShortfallRule = _rate_shortfalls,
) -> RoundReview:
    """Complete the result of ``review_deltas``. A penalty falls only in rounds in which its site has a delta.

    A lower weight lowers the overshoot, so that penalty accumulates. The others are minimums.
    """
    if limits.review is UNSET or metrics is None or metrics.update_effect is UNSET:
        return review
    policy, accepted, comparisons = limits.review, _select_accepted(verdicts), dict(review.comparisons)
    previous = review.history.penalties
    penalties = previous | {site: max(0, previous.get(site, 0) - policy.recovery) for site in accepted}
    if comparisons:
        measurements, sketches = zip(*accepted.values(), strict=True)
        effects = [measured.effect or 0 for measured in measurements]
        overshoots = _measure_overshoots(effects, sketches, metrics.update_effect)
        reversals = _measure_reversals(sketches, metrics.previous_sketch)
        agreements = [comparisons[site].agreement or 0 for site in accepted]
        references = [group[0] for group in group_by_organization(measurements)]
        ratings = [
            _rate_agreements(agreements, references),
            _rate_reversals(reversals, references),
            _rate_deficits([measured.gain or 0 for measured in measurements], effects, references),
        ]
        # Honest deltas share the large effect of a first update very unequally.
        if metrics.previous_sketch and len(references) >= MIN_GROUP_TEST_COUNT:
            ratings.append(_rate_group_progress(agreements, reversals, references, rule))
            ratings.append(_rate_group_overshoot(overshoots, effects, references, metrics.update_effect.energy, rule))
        minimums = map(max, *ratings)
        increases = _rate_overshoots(overshoots, effects, references)
        rows = zip(accepted, overshoots, reversals, minimums, increases, strict=True)
        for site, overshoot, reversal, minimum, increase in rows:
            evidence = max(minimum, increase)
            comparisons[site] = replace(comparisons[site], overshoot=overshoot, reversal=reversal, evidence=evidence)
            if len(references) >= MIN_WEIGHTED_COUNT:
                penalties[site] = max(minimum, previous.get(site, 0) + increase if increase else penalties[site])
    bounded = {site: min(penalty, policy.max_penalty) for site, penalty in penalties.items()}
    history = replace(review.history, penalties={site: penalty for site, penalty in bounded.items() if penalty})
    return replace(review, comparisons=comparisons, history=history)
