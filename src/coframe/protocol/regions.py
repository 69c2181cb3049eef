"""Whether a pool survives the loss of each of its regions."""

from collections import Counter
from collections.abc import Collection, Sequence
from itertools import combinations

from msgspec import Struct

from coframe.protocol.key_changes import MAX_REGION_THRESHOLD


class RegionStatus(Struct, frozen=True):
    name: str
    node_indices: list[int]
    is_loss_tolerated: bool  # Without it, the pool keeps every saved delta and publishes rounds.
    loss_effect: str | None  # None if the loss is tolerated.
    round_trips_ms: dict[str, int] = {}  # To each other region, as the nodes have measured it. 0 below 15 ms.


def _count_required_regions(node_regions: Sequence[str]) -> int:
    return min(len(set(node_regions)), MAX_REGION_THRESHOLD)


def count_signer_margin(node_regions: Sequence[str], working_nodes: Collection[int]) -> int:
    """Return how many of ``working_nodes`` may fail, whichever they are, and leave enough regions to sign."""
    sizes = sorted(Counter(node_regions[index] for index in working_nodes).values(), reverse=True)
    return sum(sizes[_count_required_regions(node_regions) - 1 :]) - 1


def describe_missing_regions(node_regions: Sequence[str], working_nodes: Collection[int]) -> str | None:
    """Return the cause and the remedy if ``working_nodes`` are in too few regions to sign a round."""
    working_regions = {node_regions[index] for index in working_nodes}
    if len(set(node_regions)) < MAX_REGION_THRESHOLD or len(working_regions) >= MAX_REGION_THRESHOLD:
        return None
    names = " or ".join(sorted(set(node_regions) - working_regions))
    return f"two regions must sign, but region {names} has no available node with a certified key. Start one there"


def assess_regions(
    node_regions: Sequence[str], working_nodes: Collection[int] | None = None, margin: int | None = None
) -> list[RegionStatus]:
    """``margin`` of the ``working_nodes`` may fail now. By default all nodes work, and any minority may fail."""
    node_count, statuses = len(node_regions), []
    working = set(range(node_count) if working_nodes is None else working_nodes)
    for name in dict.fromkeys(node_regions):
        indices = [index for index, region in enumerate(node_regions) if region == name]
        remaining, effect = working.difference(indices), None
        if 2 * len(remaining) <= node_count:
            effect = f"{len(remaining)} of {node_count} nodes would remain, which is no majority"
        elif len({node_regions[index] for index in remaining}) < _count_required_regions(node_regions):
            effect = "one region would remain, and a revision needs the signatures of two"
        elif margin is not None and len(working) - len(remaining) > margin:
            effect = f"{margin or 'no'} node{'s' * (margin > 1)} may fail now"
        statuses.append(RegionStatus(name, indices, effect is None, effect))
    return statuses


def describe_round_trips(statuses: Sequence[RegionStatus]) -> list[str]:
    return [
        f"Regions {first.name} and {second.name} have a round trip of {round_trip_ms} ms."
        for first, second in combinations(statuses, 2)
        if (round_trip_ms := first.round_trips_ms.get(second.name))
    ]


def describe_regions(statuses: Sequence[RegionStatus]) -> str:
    if len(statuses) == 1:
        return "The pool has one region, and does not survive its loss."
    names_by_effect: dict[str, list[str]] = {}
    for status in statuses:
        if status.loss_effect is not None:
            names_by_effect.setdefault(status.loss_effect, []).append(status.name)
    sentences = [
        f"The pool does not survive the loss of region {' or '.join(names)}: {effect}."
        for effect, names in names_by_effect.items()
    ]
    return " ".join(sentences) or f"The pool survives the loss of any one of its {len(statuses)} regions."
