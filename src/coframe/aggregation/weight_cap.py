"""The cap on a sealed round's weights, which keeps a revision from being nearly one site's delta.

A site can subtract its own delta from a revision. The worst case is that it has the second largest weight: only the
deltas from the third on then mask the first. With equal weights at the quorum, those are ``quorum - 2``.
An organization knows the deltas of all its sites, so their weights count as one.
"""

import bisect
from collections.abc import Callable, Sequence

from coframe.protocol.gate_config import FULL_WEIGHT, Measurements
from coframe.protocol.organizations import group_by_organization

# The default ``min_quorum`` of a site. It bounds the capped organizations, whose payloads are read again, to 7.
MAX_MASKING_QUORUM = 10
MIN_MASKING_QUARTERS = 3  # Of the squared weights that mask a delta among ``quorum`` equal ones.


def compute_weight_cap(weights: Sequence[int], quorum: int) -> int:
    """Return the largest cap with which the deltas from the third on mask the first.

    No round is skipped for its weights, and one more delta never lowers the largest capped weight. With fewer weights
    than ``quorum``, as when ``pool explain`` omits a delta, their number replaces it.
    """
    masking_count = min(quorum, len(weights), MAX_MASKING_QUORUM) - 2
    if masking_count <= 0:
        return FULL_WEIGHT
    largest, _, *others = sorted(weights, reverse=True)

    def is_exposed(cap: int) -> bool:
        squared_weights = sum(min(weight, cap) ** 2 for weight in others)
        return 4 * squared_weights < MIN_MASKING_QUARTERS * masking_count * min(largest, cap) ** 2

    return bisect.bisect_left(range(1, FULL_WEIGHT + 1), True, key=is_exposed)


def cap_weights(
    measurements: Sequence[Measurements], quorum: int, compute_cap: Callable[[Sequence[int], int], int]
) -> list[int]:
    """Return each accepted delta's weight in the average. The sites of a capped organization lose equal fractions."""
    weights, groups = [measured.weight for measured in measurements], group_by_organization(measurements)
    totals = [sum(weights[index] for index in group) for group in groups]
    cap = compute_cap(totals, quorum)
    for group, total in zip(groups, totals, strict=True):
        for index in group if total > cap else ():
            weights[index] = max(1, weights[index] * cap // total)
    return weights
