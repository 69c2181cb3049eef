"""One node's view of the health of all nodes, and of the links between them.

The view only places, orders and times work. Safety never rests on it.
"""

from enum import StrEnum
from typing import Self

from coframe.protocol.encoding import Count, Message
from coframe.protocol.key_changes import get_default_region

TRANSFER_ROUND_TRIP_COUNT = 10  # For the handshakes, TCP's slow start and a retransmission.
LINK_SHARE = 1 / 8  # Of a link's highest rate, for one process. The other processes and nodes use it too.
MIN_SHARE_BYTES_PER_S = 1_000_000

LinkRows = tuple[tuple[Count, ...], ...]
"""What each node has measured towards each node, by their indices. 0 and an absent entry mean no measurement."""


class NodeState(StrEnum):
    HEALTHY = "healthy"
    DEGRADED = "degraded"  # Available, but it gets work only if a majority needs it.
    UNREACHABLE = "unreachable"  # It does not answer, or reaches no majority or no metadata quorum.


def _get_entry(rows: LinkRows, source_index: int, target_index: int) -> int:
    row = rows[source_index] if source_index < len(rows) else ()
    return row[target_index] if target_index < len(row) else 0


class HealthView(Message, frozen=True):
    node_index: Count  # Of the node whose view this is.
    states: tuple[NodeState, ...]
    regions: tuple[str, ...] = ()
    round_trips_ms: LinkRows = ()
    rates_bytes_per_s: LinkRows = ()
    checking_nodes: tuple[int, ...] = ()  # Those that evaluate the deltas.
    excluded_nodes: frozenset[int] = frozenset()  # By the pool's vote: the degraded nodes, and those that it has lost.
    suspected_nodes: frozenset[int] = frozenset()  # By this node alone, for their link or disk.
    is_majority_stalled: bool = False  # Those nodes answer, but cannot commit, as during an election.

    @classmethod
    def build_initial(cls, node_index: int, node_count: int) -> Self:
        return cls(node_index, (NodeState.HEALTHY,) * node_count)

    def get_state(self, node_index: int) -> NodeState:
        """A node that is joining or draining sends no heartbeats, and counts as healthy."""
        return self.states[node_index] if node_index < len(self.states) else NodeState.HEALTHY

    def list_healthy_nodes(self) -> list[int]:
        return [index for index, state in enumerate(self.states) if state is NodeState.HEALTHY]

    def list_available_nodes(self) -> list[int]:
        return [index for index, state in enumerate(self.states) if state is not NodeState.UNREACHABLE]

    def get_region(self, node_index: int) -> str:
        return self.regions[node_index] if node_index < len(self.regions) else get_default_region(node_index)

    def list_region_nodes(self, region: str) -> list[int]:
        return [index for index in range(len(self.states)) if self.get_region(index) == region]

    def get_round_trip_s(self, target_index: int, source_index: int | None = None) -> float:
        """Return the round trip without queueing, from ``source_index`` or this node. It is 0 in one data centre."""
        source_index = self.node_index if source_index is None else source_index
        directions = (source_index, target_index), (target_index, source_index)
        measured_ms = (_get_entry(self.round_trips_ms, *direction) for direction in directions)
        return min(filter(None, measured_ms), default=0) / 1000

    def get_rate(self, target_index: int, source_index: int | None = None) -> float | None:
        """Return the bytes a second that ``source_index`` or this node has sent to ``target_index``, if measured."""
        source_index = self.node_index if source_index is None else source_index
        return _get_entry(self.rates_bytes_per_s, source_index, target_index) or None

    def estimate_link_time_s(self, target_index: int, byte_count: int) -> float:
        """Return how much longer than in one data centre a healthy node may take for ``byte_count`` bytes."""
        if not (round_trip_s := self.get_round_trip_s(target_index)):
            return 0.0
        bytes_per_s = max(MIN_SHARE_BYTES_PER_S, LINK_SHARE * (self.get_rate(target_index) or 0))
        return TRANSFER_ROUND_TRIP_COUNT * round_trip_s + byte_count / bytes_per_s
