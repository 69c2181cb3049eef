"""The one place that decides whether a node is healthy. It reads no clock and does no I/O.

Each node *suspects* the nodes against which it has evidence, and names them in its heartbeats. A node is *excluded*
from work if a majority suspects it, or if it suspects itself. ``journal/failure-detector.md`` has the design.
"""

import math
from collections import Counter
from collections.abc import Mapping

from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.detection.link_congestion import LinkCongestion
from coframe.node.detection.round_trips import CONFIRMATION_COUNT, WINDOW_S, RoundTripEstimator
from coframe.protocol.health import HealthView, NodeState

# A node that lagged longer ago may have recovered, so it is named only while the others remain a majority.
RECENT_LAG_S = SLOW_NODE_EXPIRY_S / 3
MIN_RATE_INCREASE = 1.25  # Each change of a rate wakes every process of every node.


def select_excluded_nodes(available: Mapping[int, Heartbeat], majority: int) -> set[int]:
    """If the other nodes are no majority, the whole pool is saturated or failing, and no node is excluded."""
    votes = Counter(index for heartbeat in available.values() for index in heartbeat.suspected_nodes)
    excluded = {index for index, count in votes.items() if count >= majority}
    excluded |= {index for index, heartbeat in available.items() if index in heartbeat.suspected_nodes}
    return excluded if len(available.keys() - excluded) >= majority else set()


class FailureDetector:
    def __init__(self, node_index: int, node_count: int) -> None:
        self.node_index = node_index
        self.node_count = node_count
        self.majority = node_count // 2 + 1
        self.replies: dict[int, Heartbeat] = {}  # Of the other nodes that answered their last heartbeat.
        self.lost_at: dict[int, float] = {}  # When each other node last stopped being available.
        self.probed_nodes: set[int] = set()  # Suspected for their link or disk, until they pass the probes.
        self.congestion = LinkCongestion()
        self.isolated_at = -math.inf  # When this node last had no replies of a majority.
        self._stalled_since = math.inf  # This node, while a majority is not.
        self._stall_confirmed_at = -math.inf
        self._lagged_at: dict[int, float] = {}  # Suspected for ``SLOW_NODE_EXPIRY_S`` from then.
        self._round_trips = [RoundTripEstimator(CONFIRMATION_COUNT) for _ in range(node_count)]
        self._rates = [(0, -math.inf)] * node_count  # The highest recent bytes a second, and its time.

    def record_reply(self, node_index: int, reply: Heartbeat | None, sent_at: float, now: float) -> None:
        """``reply`` is None if the heartbeat failed. A node that is lost twice in a short time is flapping."""
        was_available = self._is_available(node_index)
        if reply is None:
            self.replies.pop(node_index, None)
        else:
            self.replies[node_index] = reply
            self._round_trips[node_index].record_sample(now - sent_at, now)
        if was_available and not self._is_available(node_index):
            if now - self.lost_at.get(node_index, -math.inf) < SLOW_NODE_EXPIRY_S:
                self.record_lag(node_index, now)
            self.lost_at[node_index] = now
        if 1 + len(self.replies) < self.majority:
            self.isolated_at = now

    def record_stalls(self, answering: Mapping[int, Heartbeat], now: float) -> None:
        """A node that cannot commit while a majority can suspects itself, so that its sites and its work move.

        After an election the nodes recover at different times, so the difference must last.
        """
        working_count = sum(item.is_available and not item.is_stalled for item in answering.values())
        is_in_minority = answering[self.node_index].is_stalled and working_count >= self.majority
        self._stalled_since = min(self._stalled_since, now) if is_in_minority else math.inf
        if now - self._stalled_since >= FAILURE_TIMEOUT_S:
            self._stall_confirmed_at = now

    def record_lag(self, node_index: int, now: float) -> None:
        """The node, which may be this one, has failed in a way that no probe can repeat."""
        self._lagged_at[node_index] = now

    def record_rate(self, node_index: int, bytes_per_s: int, now: float) -> None:
        previous, measured_at = self._rates[node_index]
        if bytes_per_s > MIN_RATE_INCREASE * previous or now - measured_at > WINDOW_S:
            self._rates[node_index] = bytes_per_s, now

    def has_round_trip(self, node_index: int) -> bool:
        return self._round_trips[node_index].is_measured

    def get_round_trip_s(self, node_index: int) -> float:
        return self._round_trips[node_index].round_trip_ms / 1000

    def list_round_trips_ms(self) -> tuple[int, ...]:
        return tuple(estimator.round_trip_ms for estimator in self._round_trips)

    def list_rates(self) -> tuple[int, ...]:
        return tuple(rate for rate, _ in self._rates)

    def list_suspected_nodes(self, now: float, can_write: bool) -> tuple[int, ...]:
        """Return this node's votes. Unless ``can_write``, it reaches no majority of the peer ports."""
        suspected = {index for index in self.lost_at if not self._is_available(index)}
        if self.node_index in self.congestion.bypassed_nodes:  # From here, the working regions appear slow.
            return tuple(sorted(suspected | self.congestion.bypassed_nodes))
        suspected |= self.probed_nodes
        suspected |= set() if can_write else {self.node_index}
        suspected |= self.congestion.bypassed_nodes
        # During a bypass, the stall may be due to a leader in the bypassed region.
        if now - self._stall_confirmed_at < FAILOVER_S and not self.congestion.bypassed_nodes:
            suspected.add(self.node_index)
        for index, lagged_at in sorted(self._lagged_at.items(), key=lambda item: -item[1]):
            has_spare_node = self.node_count - 1 - len(suspected) >= self.majority
            if now - lagged_at < (SLOW_NODE_EXPIRY_S if has_spare_node else RECENT_LAG_S):
                suspected.add(index)
        return tuple(sorted(suspected))

    def build_view(self, own: Heartbeat, regions: tuple[str, ...], checking_nodes: tuple[int, ...]) -> HealthView:
        answering, indices = self.replies | {self.node_index: own}, range(self.node_count)
        available = {index: heartbeat for index, heartbeat in answering.items() if heartbeat.is_available}
        excluded = select_excluded_nodes(available, self.majority)
        states = {index: NodeState.DEGRADED if index in excluded else NodeState.HEALTHY for index in available}
        return HealthView(
            self.node_index,
            tuple(states.get(index, NodeState.UNREACHABLE) for index in indices),
            regions,
            tuple(answering[index].round_trips_ms if index in answering else () for index in indices),
            tuple(answering[index].rates_bytes_per_s if index in answering else () for index in indices),
            checking_nodes,
            frozenset(excluded) or self.congestion.bypassed_nodes,
            frozenset(self.probed_nodes),
            sum(heartbeat.is_stalled for heartbeat in answering.values()) >= self.majority,
        )

    def _is_available(self, node_index: int) -> bool:
        return node_index in self.replies and self.replies[node_index].is_available
