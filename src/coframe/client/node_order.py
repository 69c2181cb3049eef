"""The order in which a client tries the nodes. All functions are pure."""

import math
from collections.abc import Collection, Sequence

# Two nodes are equally near if their round trips differ by less than the sum of these.
SIMILAR_ROUND_TRIP_S = 0.015
SIMILAR_ROUND_TRIP_FRACTION = 0.25
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2

Tiers = tuple[tuple[int, ...], ...]
"""Groups of equally good nodes, the best first."""


def group_nodes(round_trips_s: Sequence[float], preferred_nodes: Collection[int] = ()) -> Tiers:
    """Group the nodes by distance. Those of ``preferred_nodes`` that have answered come before all others."""
    tiers: list[tuple[int, ...]] = []
    remaining = list(range(len(round_trips_s)))
    while remaining:
        preferred = [index for index in remaining if index in preferred_nodes and round_trips_s[index] < math.inf]
        candidates = preferred or remaining
        nearest_s = min(round_trips_s[index] for index in candidates)
        limit_s = nearest_s * (1 + SIMILAR_ROUND_TRIP_FRACTION) + SIMILAR_ROUND_TRIP_S
        tiers.append(tuple(index for index in candidates if round_trips_s[index] <= limit_s))
        remaining = [index for index in remaining if index not in tiers[-1]]
    return tuple(tiers)


def order_nodes(tiers: Tiers, rank: int) -> list[int]:
    """Return all nodes, tier by tier. The ranks spread evenly over each tier, also after one of its nodes fails."""
    if len(tiers) == 1:
        return _rotate_nodes(tiers[0], rank)
    # One region's sites may have every second rank. These fractions are even over any arithmetic sequence.
    fraction = rank * _GOLDEN_RATIO % 1
    return [node for tier in tiers for node in _rotate_nodes(tier, int(fraction * len(tier) * (len(tier) - 1)))]


def _rotate_nodes(nodes: Sequence[int], rank: int) -> list[int]:
    cycle, first = divmod(rank, count := len(nodes))
    others = [(first + 1 + (cycle + step) % (count - 1)) % count for step in range(count - 1)]
    return [nodes[index] for index in (first, *others)]
