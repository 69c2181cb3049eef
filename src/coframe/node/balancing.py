"""Divides a burst among the nodes by their speeds, so that all finish together. ``journal/ingest.md`` has why."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

from coframe.node.state.ledger import Slot
from coframe.protocol.health import HealthView
from coframe.storage.blobs.placement import MIN_DISTANT_ROUND_TRIP_S, has_distant_regions

PRIOR_VERDICT_COUNT = 16  # Added to each node's verdicts, so that the first few say little about its speed.
MIN_EXCESS_COUNT = 3
MIN_EXCESS_FRACTION = 0.1
MAX_TARGET_FRACTION = 0.5
MAX_DISTANT_QUEUE_FRACTION = 0.25


def select_balanced_nodes(payload_counts: Mapping[int, int], view: HealthView) -> dict[int, int]:
    """Return ``payload_counts`` without the distant nodes, unless their queues are far shorter than this node's.

    A move to another region spares this one no evaluation, and the payload crosses the link between them twice.
    """
    max_count = MAX_DISTANT_QUEUE_FRACTION * payload_counts[view.node_index] if has_distant_regions(view) else math.inf
    return {
        index: count
        for index, count in payload_counts.items()
        if view.get_round_trip_s(index) < MIN_DISTANT_ROUND_TRIP_S or count <= max_count
    }


def compute_excess_counts(payload_counts: Mapping[int, int], slots: Iterable[Slot]) -> dict[int, int]:
    """Return for each node how far its backlog exceeds its share. It is negative below, and 0 within the tolerance.

    ``payload_counts`` has each working node's payloads that wait or arrive. Its backlog also includes its saved deltas
    without a verdict. The shares are proportional to the verdicts so far.
    """
    backlogs, speeds = Counter(payload_counts), Counter(dict.fromkeys(payload_counts, PRIOR_VERDICT_COUNT))
    for slot in slots:
        if slot.node_index is not None and slot.node_index in payload_counts:
            (backlogs if slot.verdict is None else speeds)[slot.node_index] += 1
    excess_counts = {}
    for node_index, backlog in backlogs.items():
        share = backlogs.total() * speeds[node_index] / speeds.total()
        is_tolerated = 0 <= backlog - share < MIN_EXCESS_COUNT + MIN_EXCESS_FRACTION * share
        excess_counts[node_index] = 0 if is_tolerated else math.trunc(backlog - share)
    return excess_counts


def select_deficits(
    excess_counts: Mapping[int, int], payload_counts: Mapping[int, int], source_index: int, node_count: int
) -> tuple[int, ...]:
    """Return for each node how many sites it can take from node ``source_index``.

    A site gains nothing in another long queue, and can still move later. So a node takes none while it has more than
    ``MAX_TARGET_FRACTION`` of the source's payloads. Otherwise the noise in the speeds moves sites back and forth.
    """
    max_count = MAX_TARGET_FRACTION * payload_counts[source_index]
    return tuple(
        max(0, -excess_counts.get(index, 0)) if payload_counts.get(index, 0) <= max_count else 0
        for index in range(node_count)
    )
