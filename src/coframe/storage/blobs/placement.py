"""Where a submission's pieces go in a pool whose regions are far apart. All functions are pure.

Both checking regions must read every delta. With all its pieces in those two regions, the bytes that make it durable
are the ones that they read, and no write waits for a third region. ``journal/regional-placement.md`` has the costs.
"""

from collections import Counter
from itertools import combinations

from coframe.protocol.health import HealthView
from coframe.protocol.key_changes import get_default_region
from coframe.storage.blobs.layout import Holdings, get_fault_tolerance

MIN_DISTANT_ROUND_TRIP_S = 0.02  # Nearer regions are zones of one data centre, where disks cost more than links.
REGIONAL_SIZE_FACTOR = 2  # The pieces of a regional write take at most this many times the blob's size.


def has_distant_regions(view: HealthView) -> bool:
    """The default regions never count: on one busy machine, the first measured round trips are long too."""
    has_named_regions = any(view.get_region(index) != get_default_region(index) for index in range(len(view.states)))
    return has_named_regions and any(
        view.get_region(first) != view.get_region(second)
        and view.get_round_trip_s(first, second) >= MIN_DISTANT_ROUND_TRIP_S
        for first, second in combinations(range(len(view.states)), 2)
    )


def list_bypassed_peers(view: HealthView) -> set[int]:
    """Return the nodes in distant regions, if the pool has excluded all nodes of their region or of this node's."""

    def is_region_excluded(index: int) -> bool:
        return view.excluded_nodes.issuperset(view.list_region_nodes(view.get_region(index)))

    return {
        index
        for index in range(len(view.states) if view.excluded_nodes and has_distant_regions(view) else 0)
        if view.get_region(index) != view.get_region(view.node_index)
        and view.get_round_trip_s(index) >= MIN_DISTANT_ROUND_TRIP_S
        and (is_region_excluded(index) or is_region_excluded(view.node_index))
    }


def select_regional_nodes(view: HealthView, node_count: int) -> frozenset[int]:
    """Return all nodes of the checking regions, or none if those are near or too small for a compact code."""
    regions = set(map(view.get_region, view.checking_nodes if has_distant_regions(view) else ()))
    nodes = frozenset(index for index in range(node_count) if view.get_region(index) in regions)
    fault_tolerance = get_fault_tolerance(node_count)
    data_shard_count = len(nodes) - fault_tolerance
    return nodes if 0 < len(nodes) <= REGIONAL_SIZE_FACTOR * data_shard_count else frozenset()


def has_regional_write(holdings: Holdings, node_count: int) -> bool:
    """Return whether the serving nodes hold a write within ``REGIONAL_SIZE_FACTOR`` that left out a node.

    Further pieces do not count: a node that added one would otherwise wait for ever for the others to recode.
    """
    holder_counts = Counter(code for node_index, codes in holdings.items() if node_index < node_count for code in codes)
    fault_tolerance = get_fault_tolerance(node_count)
    return any(
        code + fault_tolerance <= min(count, REGIONAL_SIZE_FACTOR * code, node_count - 1)
        for code, count in holder_counts.items()
    )
