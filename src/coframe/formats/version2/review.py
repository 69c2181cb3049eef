"""The review of a sealed round of format version 2, which gives the history that the next round pins.

It changes no weight of its own round, so closing a round reads no payload again.
"""

import statistics
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.sketches import compute_cosines, stack_sketches
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import (
    Q16_ONE,
    Comparison,
    GateConfig,
    GateHistory,
    Measurements,
    ReviewPolicy,
    RoundMetrics,
    RoundReview,
)
from coframe.protocol.rounds import Verdict

MAX_RATE_HALVING_COUNT = 3
MIN_COMPARED_COUNT = 3
MAX_MEDIAN_COSINE = Q16_ONE * 15 // 16
_GROUP_SHARE_DIVISOR = 20


def review_deltas(limits: GateConfig, history: GateHistory, verdicts: Mapping[str, Verdict]) -> RoundReview:
    """Compare the deltas. ``verdicts`` holds every saved delta's verdict, with its sketch, by site."""
    if limits.review is UNSET:
        return RoundReview({}, history)
    sketches = {site: verdict.sketch for site, verdict in sorted(verdicts.items()) if verdict.sketch is not UNSET}
    if len(sketches) < MIN_COMPARED_COUNT:
        return RoundReview({}, history)
    multiplicities = dict(zip(sketches, _count_copies(limits.review, list(sketches.values())), strict=True))
    comparisons = {site: Comparison(multiplicity) for site, multiplicity in multiplicities.items()}
    penalties = update_penalties(limits.review, history.penalties, multiplicities)
    unpenalized = [
        measured
        for site in sketches
        if (measured := verdicts[site].measurements) and penalties.get(site, 0) <= limits.review.free_penalty
    ]
    if unpenalized:
        history = update_medians(limits.review, history, unpenalized)
    return RoundReview(comparisons, replace(history, penalties=penalties))


def update_medians(policy: ReviewPolicy, history: GateHistory, measurements: Sequence[Measurements]) -> GateHistory:
    gain = max(0, statistics.median_high(measured.gain or 0 for measured in measurements))
    history = replace(history, typical_gain=gain)
    if not policy.clips_to_median:
        return replace(history, median_norm=MAX_INTEGER)
    return replace(history, median_norm=max(1, statistics.median_high(measured.norm for measured in measurements)))


def _count_copies(policy: ReviewPolicy, sketches: Sequence[bytes]) -> list[int]:
    """Return the Q16 multiplicity of each delta.

    Honest deltas share a common direction, most of all in a new pool. So only the part of a cosine above the delta's
    own median counts, and a minority cannot move that median out of the majority's range.
    """
    rows = stack_sketches(sketches)
    cosines = compute_cosines(rows, rows).astype(np.int64)
    medians = np.partition(cosines, len(cosines) // 2, axis=1)[:, [len(cosines) // 2]].clip(0, MAX_MEDIAN_COSINE)
    excess = (cosines - medians) * Q16_ONE // (Q16_ONE - medians)
    width = policy.full_similarity - policy.min_similarity
    totals = (excess - policy.min_similarity).clip(0, width).sum(axis=1) * Q16_ONE // width
    return [max(Q16_ONE, total) for total in totals.tolist()]  # A zero delta has no cosine with itself.


def compute_logarithm(value: int) -> int:
    """Return the base-2 logarithm of ``value``, linear between the powers and at least 0. Both are Q16."""
    value = max(Q16_ONE, value)
    exponent = value.bit_length() - Q16_ONE.bit_length()
    return (exponent - 1) * Q16_ONE + (value >> exponent)


def update_penalties(
    policy: ReviewPolicy, penalties: Mapping[str, int], multiplicities: Mapping[str, int]
) -> dict[str, int]:
    """Give a group of copies the weight of one site, or of a twentieth of a large round. Only submitting recovers."""
    updated, shared_count = dict(penalties), max(len(multiplicities), _GROUP_SHARE_DIVISOR)
    for site, multiplicity in multiplicities.items():
        logarithm = compute_logarithm(multiplicity * _GROUP_SHARE_DIVISOR // shared_count)
        updated[site] = min(max(logarithm, penalties.get(site, 0) - policy.recovery), policy.max_penalty)
    return {site: penalty for site, penalty in updated.items() if penalty}


def choose_remedy(limits: GateConfig, history: GateHistory, metrics: RoundMetrics) -> GateHistory:
    """Go back to the best revision, at half the rate, before the head is so much worse that rounds are skipped."""
    if limits.review is UNSET:
        return history
    if (metrics.regression or 0) > limits.regression_limit // 2:
        halving_count = min(history.rate_halving_count + 1, MAX_RATE_HALVING_COUNT)
        return replace(history, reverts_to_best=True, rate_halving_count=halving_count)
    halving_count = max(0, history.rate_halving_count - metrics.improves_on_best)
    return replace(history, reverts_to_best=False, rate_halving_count=halving_count)
