"""Finds a congested link between two regions, and which of them the pool works without. It reads no clock.

Each end of such a link suspects the other, which is no majority. So a node of a third region measures its own links
to both, and publishes a ``RegionBypass``. ``journal/congested-links.md`` has the design.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, MIN_LAG_S, REPORT_LIFETIME_S, SLOW_NODE_EXPIRY_S
from coframe.node.detection.heartbeats import Heartbeat, RegionBypass
from coframe.protocol.health import HealthView
from coframe.storage.blobs.link_meter import LinkLoad

MIN_BACKLOG_S = 1.5 * FAILURE_TIMEOUT_S  # The pending bytes, divided by the throughput.
MIN_BUSY_S, SLOW_START_ROUND_TRIP_COUNT = MIN_LAG_S / 2, 6
MIN_RATE_GAIN = 3  # The third region must fetch and evaluate the round's earlier deltas.
MAX_BYPASS_S = 4 * SLOW_NODE_EXPIRY_S  # After ``SLOW_NODE_EXPIRY_S``, the next opening also ends a bypass.
MAX_IDLE_BYPASS_S = 4 * FAILURE_TIMEOUT_S  # Without an upload, or a report of one of the region's links.

Link = frozenset[str]
"""Two regions."""


def _list_used_nodes(view: HealthView, node_indices: Collection[int]) -> list[int]:
    """An excluded node has no traffic, and so no evidence, unless all of ``node_indices`` are excluded."""
    return [index for index in node_indices if index not in view.excluded_nodes] or list(node_indices)


def find_congested_regions(
    view: HealthView, loads: Iterable[LinkLoad], silent_nodes: Collection[int]
) -> tuple[tuple[str, int], ...]:
    """Return each other region all of whose nodes are backlogged or silent, with the bytes a second sent to it."""
    pending_bytes, rates, busy_ms = Counter[int](), Counter[int](), Counter[int]()
    for load in loads:
        pending_bytes[load.node_index] += load.pending_bytes
        rates[load.node_index] += load.bytes_per_s
        busy_ms[load.node_index] = max(busy_ms[load.node_index], load.busy_ms)

    def is_congested(index: int) -> bool:
        min_busy_s = MIN_BUSY_S + SLOW_START_ROUND_TRIP_COUNT * view.get_round_trip_s(index)
        is_backlogged = busy_ms[index] >= 1000 * min_busy_s and pending_bytes[index] >= MIN_BACKLOG_S * rates[index]
        return is_backlogged or index in silent_nodes

    regions = sorted(set(view.regions) - {view.get_region(view.node_index)})
    return tuple(
        (region, sum(rates[index] for index in nodes))
        for region in regions
        if (nodes := view.list_region_nodes(region)) and all(map(is_congested, _list_used_nodes(view, nodes)))
    )


def find_congested_links(view: HealthView, answering: Mapping[int, Heartbeat]) -> dict[Link, int]:
    """Return the bytes a second, in its faster direction, of each congested link between two answering regions.

    The report of only one node of a region may be due to that node's own link.
    """
    node_counts = {
        region: len(_list_used_nodes(view, answering.keys() & view.list_region_nodes(region)))
        for region in map(view.get_region, answering)
    }
    rates: defaultdict[tuple[str, str], list[int]] = defaultdict(list)
    for index, heartbeat in answering.items():
        for region, bytes_per_s in heartbeat.congested_regions:
            rates[view.get_region(index), region].append(bytes_per_s)
    return {
        frozenset((source, target)): max(sum(values), sum(rates.get((target, source), ())))
        for (source, target), values in rates.items()
        if source != target and target in node_counts
        if len(values) >= node_counts[source] or (target, source) in rates
    }


class LinkCongestion:
    """One node's evidence and decisions."""

    def __init__(self) -> None:
        self.congested_regions: tuple[tuple[str, int], ...] = ()
        self.congested_links: dict[Link, int] = {}
        self.own_bypass: RegionBypass | None = None
        self.bypassed_nodes: frozenset[int] = frozenset()  # This node votes against them.
        self._loads: dict[int, tuple[float, tuple[LinkLoad, ...]]] = {}  # By API worker, with the report's time.
        self._congested_at: dict[Link, float] = {}
        self._reported_at: dict[Link, float] = {}  # By any one node.
        self._decided_at, self._decided_round_number = -math.inf, 0
        self._needed_at = -math.inf
        self._sequence_number = 0

    def record_loads(self, worker_index: int, loads: tuple[LinkLoad, ...], now: float) -> None:
        self._loads[worker_index] = now, loads
        if any(load.pending_bytes or load.bytes_per_s for load in loads):
            self._needed_at = now

    def update_state(
        self,
        view: HealthView,
        answering: Mapping[int, Heartbeat],
        silent_nodes: Collection[int],
        round_number: int,
        now: float,
    ) -> None:
        """``silent_nodes`` have stopped answering this node's heartbeats.

        A node without a metadata quorum counts too, since a congested link can cause an election.
        """
        loads = (load for at, items in self._loads.values() if now - at <= REPORT_LIFETIME_S for load in items)
        self.congested_regions = find_congested_regions(view, loads, silent_nodes)
        self.congested_links = find_congested_links(view, answering)
        self._congested_at |= dict.fromkeys(self.congested_links, now)
        # One node's word alone excludes no region: another region must have reported the link.
        reported = {
            frozenset((view.get_region(index), region))
            for index, heartbeat in answering.items()
            for region, _ in heartbeat.congested_regions
        }
        self._reported_at |= dict.fromkeys(reported, now)
        bypasses = [
            (bypass.sequence_number, bypass.region)
            for index, heartbeat in answering.items()
            if (bypass := heartbeat.region_bypass) is not None
            and any(
                bypass.region in link and view.get_region(index) not in link and now - at < MAX_BYPASS_S
                for link, at in self._reported_at.items()
            )
        ]
        sequence_number, region = max(bypasses, default=(0, None))
        self._sequence_number = max(self._sequence_number, sequence_number)
        lifetime_s = MAX_BYPASS_S if round_number == self._decided_round_number else SLOW_NODE_EXPIRY_S
        if self.own_bypass is not None:
            if any(self.own_bypass.region in link for link in reported):
                self._needed_at = now
            is_expired = now - self._decided_at > lifetime_s or now - self._needed_at > MAX_IDLE_BYPASS_S
            if is_expired or self.own_bypass.sequence_number < sequence_number:
                self.own_bypass = None
        nodes = frozenset(() if region is None else view.list_region_nodes(region))
        self.bypassed_nodes = nodes if 2 * len(answering.keys() - nodes) > len(view.states) else frozenset()

    def clear_state(self) -> None:
        """Withdraw this node's reports, its decision and its votes."""
        self.congested_regions, self.congested_links = (), {}
        self.own_bypass, self.bypassed_nodes = None, frozenset()

    def list_replacement_peers(self, view: HealthView, answering: Collection[int], link: Link, now: float) -> list[str]:
        """Return the ends of ``link`` with which this node's region could work, preferably one that checks."""
        own_region = view.get_region(view.node_index)
        if own_region in link or any(view.get_region(index) in link for index in self.bypassed_nodes):
            return []
        checking_regions = link.intersection(map(view.get_region, view.checking_nodes))
        return [
            region
            for region in sorted(checking_regions or link)
            if now - self._congested_at.get(frozenset((own_region, region)), -math.inf) > SLOW_NODE_EXPIRY_S
            and 2 * sum(view.get_region(index) not in link - {region} for index in answering) > len(view.states)
        ]

    def bypass_region(self, region: str, round_number: int, now: float) -> None:
        self.own_bypass = RegionBypass(self._sequence_number + 1, region)
        self._decided_at, self._needed_at, self._decided_round_number = now, now, round_number
