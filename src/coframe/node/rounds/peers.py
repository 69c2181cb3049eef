"""Exchanges heartbeats for the failure detector. They only order and time the work: safety never rests on them."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import combinations, permutations
from typing import Any, NoReturn

import structlog
from msgspec import UNSET
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import (
    FAILOVER_S,
    FAILURE_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    MIN_LAG_S,
    QUIET_AFTER_S,
    QUIET_PAUSE_S,
)
from coframe.node.control import ControlClient
from coframe.node.detection.detector import FailureDetector, select_excluded_nodes
from coframe.node.detection.heartbeats import HEARTBEAT_PATH, HEARTBEAT_TIMEOUT_S, Heartbeat, NodeProgress
from coframe.node.rounds.clock_rates import ClockRates
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.health import HealthView
from coframe.storage.blobs.health import PeerHealth

LAG_FACTOR = 2  # A node lags if it is behind a majority by this many times what that majority needed.
HEARTBEAT_ROUND_TRIP_COUNT = 2  # Its own, and one for a retransmission.

logger = structlog.get_logger()


def _are_connected(node_indices: Sequence[int], available: Mapping[int, Heartbeat]) -> bool:
    return all(second in available[first].reachable_nodes for first, second in permutations(node_indices, 2))


class Peers:
    def __init__(
        self,
        settings: NodeSettings,
        control: ControlClient,
        view: RoundView,
        notify: Callable[[], None],
        has_api_worker: Callable[[], bool] = lambda: True,
        reaches_peer_ports: Callable[[], bool] = lambda: True,
        has_certified_key: Callable[[], bool] = lambda: True,
        list_regions: Callable[[], tuple[str, ...]] = tuple,
    ) -> None:
        self.node_index = settings.node_index
        self.majority = settings.majority
        self.is_publishing = False
        self.has_capacity = False
        self._lacks_capacity_since: float | None = None
        self.progress = NodeProgress()
        self.checking_nodes: tuple[int, ...] = ()  # ``CheckerSelection.nodes``.
        self.detector = FailureDetector(settings.node_index, settings.node_count)
        self.lost_at = self.detector.lost_at
        self.changes = Notifier()
        self.clock_rates = ClockRates(settings.majority)
        self._control = control
        self._view = view
        self._notify = notify
        self._has_api_worker = has_api_worker
        self._reaches_peer_ports = reaches_peer_ports
        self._has_certified_key = has_certified_key
        self._list_regions = list_regions
        self._started_nodes: set[int] = set()  # They have had an API worker since they began to answer.
        self._active_at = time.monotonic()
        self._lacked_majority_at = -math.inf
        self._activity = Notifier()
        self._overdue_at: dict[int, float] = {}  # When each node's next reply is late.
        self._unseen_rounds: dict[int, tuple[int, float]] = {}  # By peer: a round number, and a time before it opened.

    def record_capacity(self, has_capacity: bool) -> None:
        self.has_capacity = has_capacity
        if has_capacity or len(self.get_available_nodes()) < self.majority:
            self._lacks_capacity_since = None
        elif self._lacks_capacity_since is None:
            self._lacks_capacity_since = time.monotonic()

    @property
    def is_full(self) -> bool:
        """Whether full disks explain a false ``has_capacity``. It is also false while the nodes start or are down."""
        return self._lacks_capacity_since is not None and time.monotonic() - self._lacks_capacity_since > FAILOVER_S

    @property
    def round_age_s(self) -> float:
        """By whichever of this node's two clocks gives more, since one may have stopped."""
        return max(self._view.round_age_s, self._view.wall_age_s)

    def record_activity(self) -> None:
        """A site is sending, or a node's heartbeat has changed or failed. It ends a quiet period at once."""
        self._active_at = time.monotonic()
        self._activity.notify()

    def _get_pause_s(self) -> float:
        return QUIET_PAUSE_S if time.monotonic() - self._active_at > QUIET_AFTER_S and self._view.is_quiet else 0

    async def wait_for_change(self) -> None:
        """Return after a change, or when the passing time may have changed the view."""
        await self.changes.wait_for_change(HEARTBEAT_INTERVAL_S + self._get_pause_s())

    def build_heartbeat(self) -> Heartbeat:
        reachable, reaches_peer_ports = tuple(sorted(self.detector.replies)), self._reaches_peer_ports()
        return Heartbeat(
            self._view.has_contact and 1 + len(reachable) >= self.majority,
            self.is_publishing,
            self.has_capacity,
            reachable,
            self._view.is_stalled,
            self.detector.list_suspected_nodes(time.monotonic(), reaches_peer_ports),
            self.progress,
            self._has_api_worker(),
            reaches_peer_ports,
            self._has_certified_key(),
            self.detector.list_round_trips_ms(),
            self.detector.list_rates(),
            self.detector.congestion.congested_regions,
            self.detector.congestion.own_bypass,
        )

    def build_heartbeat_reply(self) -> Heartbeat:
        heartbeat = replace(self.build_heartbeat(), monotonic_ms=int(1000 * time.monotonic()))
        if math.isinf(age_s := self._view.max_round_age_s):
            return heartbeat
        return replace(heartbeat, max_round_age=(self._view.state.round_number, math.ceil(1000 * age_s)))

    def get_answering_nodes(self) -> dict[int, Heartbeat]:
        return dict(sorted((self.detector.replies | {self.node_index: self.build_heartbeat()}).items()))

    def get_health_view(self) -> HealthView:
        return self.detector.build_view(self.build_heartbeat(), self._list_regions(), self.checking_nodes)

    def get_available_nodes(self) -> dict[int, Heartbeat]:
        return {index: reply for index, reply in self.get_answering_nodes().items() if reply.is_available}

    def get_excluded_nodes(self) -> set[int]:
        """Return the nodes that should get no work. Those that have been lost are among them.

        A bypassed region stays out while other nodes lack a metadata quorum, since its link may be the cause.
        """
        excluded = select_excluded_nodes(self.get_available_nodes(), self.majority)
        return excluded or set(self.detector.congestion.bypassed_nodes)

    def get_healthy_nodes(self) -> dict[int, Heartbeat]:
        """Return the nodes that are available and not excluded, by index."""
        available = self.get_available_nodes()
        excluded = select_excluded_nodes(available, self.majority)
        return {index: heartbeat for index, heartbeat in available.items() if index not in excluded}

    def get_electing_nodes(self) -> dict[int, Heartbeat]:
        """Return the nodes that lack only a metadata quorum, while or just after the whole pool lacks one.

        They keep their work, since nodes notice an election, and its end, at different times.
        """
        answering, now = self.get_answering_nodes(), time.monotonic()
        if sum(heartbeat.is_available for heartbeat in answering.values()) < self.majority:
            self._lacked_majority_at = now
        if now - self._lacked_majority_at > FAILURE_TIMEOUT_S:
            return {}
        return {
            index: heartbeat
            for index, heartbeat in answering.items()
            if not heartbeat.is_available and 1 + len(heartbeat.reachable_nodes) >= self.majority
        }

    def get_impaired_nodes(self, includes_stalled: bool) -> set[int]:
        """Return the healthy nodes that cannot answer a site now, if the other healthy nodes are a majority.

        A starting node refuses connections, and serves as soon as it accepts them, before any heartbeat says so.
        """
        healthy = self.get_healthy_nodes()
        self._started_nodes &= self.get_answering_nodes().keys()
        self._started_nodes |= {index for index, heartbeat in healthy.items() if heartbeat.has_api_worker}
        impaired = {
            index
            for index, heartbeat in healthy.items()
            if (includes_stalled and heartbeat.is_stalled)
            or (index in self._started_nodes and not heartbeat.has_api_worker)
        }
        return impaired if len(healthy) - len(impaired) >= self.majority else set()

    def get_rank(self) -> int | None:
        """Return the number of available nodes that precede this one, or None if this one is not available."""
        available, excluded = self.get_available_nodes(), self.get_excluded_nodes()
        indices = sorted(
            available,
            key=lambda index: (
                not available[index].has_certified_key,
                index in excluded or available[index].is_stalled,
                index not in self.checking_nodes,  # It may have returned, and lack the round's slots.
            ),
        )
        return indices.index(self.node_index) if self.node_index in indices else None

    def has_other_publisher(self) -> bool:
        """Return whether this node should leave the publication to another. A checking node waits for no standby."""
        return any(
            heartbeat.is_publishing
            and not heartbeat.is_stalled
            and (index in self.checking_nodes or self.node_index not in self.checking_nodes)
            for index, heartbeat in self.get_healthy_nodes().items()
        )

    def has_overdue_heartbeat(self) -> bool:
        """Return whether a node that sites still use may be about to be lost."""
        now = time.monotonic()
        return any(at < now and index in self.get_healthy_nodes() for index, at in self._overdue_at.items())

    def select_connected_nodes(self) -> list[int]:
        """Return a largest set of nodes that all reach each other. A degraded one is in it only for a majority."""
        for nodes in (self.get_healthy_nodes(), self.get_available_nodes()):
            subsets = (subset for size in range(len(nodes), -1, -1) for subset in combinations(nodes, size))
            connected = list(next(subset for subset in subsets if _are_connected(subset, nodes)))
            if len(connected) >= self.majority:
                break
        return connected

    async def wait_for_loss(self, node_index: int) -> NoReturn:
        """Raise ``UnavailableError`` as soon as the node is lost, or is degraded and not needed."""
        while (
            node_index in self.get_healthy_nodes() | self.get_electing_nodes()
            or node_index in self.select_connected_nodes()
        ):
            await self.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
        raise UnavailableError(f"node {node_index} is unavailable or slow")

    async def detect_lag(self, tasks: Mapping[int, asyncio.Task[Any]], tolerance_s: float) -> None:
        """Wait for one task of each node. Return early, and vote against them, if only lagging nodes remain."""
        started_at, pending, success_count = time.monotonic(), set(tasks.values()), 0
        while pending and success_count < self.majority:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            success_count += sum(not task.cancelled() and task.exception() is None for task in done)
        if pending:
            majority_s = time.monotonic() - started_at
            view = self.get_health_view()
            link_s = max(view.estimate_link_time_s(index, 0) for index, task in tasks.items() if task in pending)
            await asyncio.wait(pending, timeout=max(MIN_LAG_S + tolerance_s + link_s, LAG_FACTOR * majority_s))
        for node_index, task in tasks.items():
            if not task.done():
                logger.warning(
                    "node_lagging", lagging_node=node_index, waited_s=round(time.monotonic() - started_at, 3)
                )
                self.record_lag(node_index)

    def record_lag(self, node_index: int) -> None:
        """Vote against the node, which may be this one, for ``SLOW_NODE_EXPIRY_S``."""
        self.detector.record_lag(node_index, time.monotonic())
        self.changes.notify()

    def record_evidence(self, suspected_nodes: Iterable[int], rates: Mapping[int, int]) -> None:
        """Take what a process of this node has observed in its blob requests."""
        for node_index in set(suspected_nodes) - self.detector.probed_nodes:
            logger.warning("blob_peer_slow", peer=node_index)
            self.detector.probed_nodes.add(node_index)
            self.changes.notify()
        for node_index, bytes_per_s in rates.items():
            self.detector.record_rate(node_index, bytes_per_s, time.monotonic())

    def clear_suspicion(self, node_index: int) -> None:
        logger.info("blob_peer_recovered", peer=node_index)
        self.detector.probed_nodes.discard(node_index)
        self.changes.notify()

    async def share_health_view(self, health: PeerHealth) -> None:
        """``health`` is that of this process's blob store."""
        while True:
            self.record_evidence(health.unreported_suspicions, health.take_rates())
            health.adopt_view(self.get_health_view())
            await self.wait_for_change()

    async def run(self) -> None:
        peer_indices = (index for index in range(self.detector.node_count) if index != self.node_index)
        await asyncio.gather(asyncio.Event().wait(), *map(self._poll_peer, peer_indices))

    def _record_times(self, node_index: int, reply: Heartbeat | None, sent_at: float) -> None:
        if reply is None or reply.monotonic_ms is UNSET:
            self.clock_rates.record_failure(node_index)
        else:
            self.clock_rates.record_reply(node_index, reply.monotonic_ms, sent_at, time.monotonic())
        self._view.correct_clock(self.clock_rates.correction_factor)
        if reply is not None and reply.max_round_age is not UNSET:
            round_number, age_ms = reply.max_round_age
            self._unseen_rounds[node_index] = round_number, sent_at - age_ms / 1000
            unseen_times = [at for number, at in self._unseen_rounds.values() if number == round_number]
            self._view.record_unseen_round(round_number, unseen_times, self.majority)

    async def _poll_peer(self, node_index: int) -> None:
        round_trip_s = 0.0
        while True:
            sent_at, link_s = time.monotonic(), HEARTBEAT_ROUND_TRIP_COUNT * round_trip_s
            self._overdue_at[node_index] = sent_at + 2 * HEARTBEAT_INTERVAL_S + link_s
            try:
                async with asyncio.timeout(HEARTBEAT_TIMEOUT_S + link_s):
                    reply = await self._control.call(node_index, HEARTBEAT_PATH, Heartbeat)
            except (CoframeError, TimeoutError):
                reply = None
            self._overdue_at[node_index] = time.monotonic() + 3 * HEARTBEAT_INTERVAL_S + link_s
            self._record_times(node_index, reply, sent_at)
            reply, previous = reply and reply.remove_times(), self.detector.replies.get(node_index)
            self.detector.record_reply(node_index, reply, sent_at, time.monotonic())
            if round_trip_s != (round_trip_s := self.detector.get_round_trip_s(node_index)):
                logger.info("round_trip_changed", peer=node_index, round_trip_s=round_trip_s)
            if reply is not None and previous is not None:
                previous = replace(previous, progress=reply.progress)  # It changes all the time, and wakes nobody.
            if reply != previous:
                self.changes.notify()
                self._notify()
            if reply is None or reply != previous:
                self.record_activity()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            if pause_s := self._get_pause_s():
                self._overdue_at[node_index] += pause_s
                await self._activity.wait_for_change(pause_s)
