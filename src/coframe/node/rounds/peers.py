"""Heartbeats between the controllers. They only order and time the work: safety never rests on them."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from itertools import combinations, permutations
from typing import Any, NoReturn

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.losses import record_loss
from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import (
    FAILOVER_S,
    FAILURE_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    MIN_LAG_S,
    SLOW_NODE_EXPIRY_S,
)
from coframe.node.control import ControlClient
from coframe.node.detection.round_trips import RoundTripEstimator
from coframe.node.rounds.clock_rates import ClockRates
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.health import HealthView, NodeState

HEARTBEAT_PATH = "/heartbeat"
HEARTBEAT_TIMEOUT_S = FAILURE_TIMEOUT_S
LAG_FACTOR = 2  # A node lags if it is behind a majority by this many times what that majority needed.
# A node that lagged longer ago may have recovered, so it is named only while the others remain a majority.
RECENT_LAG_S = SLOW_NODE_EXPIRY_S / 3

logger = structlog.get_logger()


class NodeProgress(Message, frozen=True):
    """A node's part in the round that it works on."""

    round_number: Count = 0
    round_time_ms: Count = 0
    failed_participants: tuple[str, ...] = ()  # It cannot evaluate their deltas.
    stall_ms: Count = 0  # ``RoundTimer.stall_s``.
    upload_credit_ms: Count = 0  # ``RoundTimer.get_upload_credit``.
    checking_nodes: tuple[int, ...] = ()  # ``CheckerSelection.get_held_nodes``.


class Heartbeat(Message, frozen=True):
    is_available: bool  # The node reaches a metadata quorum and the control ports of a majority.
    is_publishing: bool
    has_capacity: bool  # For a whole round.
    reachable_nodes: tuple[int, ...] = ()  # The other nodes that answer this one's heartbeats.
    is_stalled: bool = False  # Its etcd member is slow, and its sites wait for it.
    lagging_nodes: tuple[int, ...] = ()  # Its votes for ``select_slow_nodes``.
    progress: NodeProgress = NodeProgress()
    has_api_worker: bool = True  # Without one, it serves no site and stores no piece for a peer.
    reaches_peer_ports: bool = True  # Of a majority. Otherwise it can store no submission.
    has_certified_key: bool = True  # Without one, it cannot encrypt the log entry of a round's transition.
    round_trips_ms: tuple[Count, ...] = ()  # To each node.
    max_round_age: tuple[Count, Count] | UnsetType = UNSET  # The newest round's number, and its age bound in ms.
    monotonic_ms: Count | UnsetType = UNSET  # Its clock during the reply, for ``ClockRates``.

    def remove_times(self) -> "Heartbeat":
        return replace(self, max_round_age=UNSET, monotonic_ms=UNSET)


def select_slow_nodes(available: Mapping[int, Heartbeat], majority: int) -> set[int]:
    """Return the nodes that name themselves, or that a majority names, as lagging.

    If the others are no majority, the whole pool is saturated or failing, and no node counts as slow.
    """
    votes = Counter(index for heartbeat in available.values() for index in heartbeat.lagging_nodes)
    slow = {index for index, count in votes.items() if count >= majority}
    slow |= {index for index, heartbeat in available.items() if index in heartbeat.lagging_nodes}
    return slow if len(available.keys() - slow) >= majority else set()


def _are_connected(node_indices: Sequence[int], available: Mapping[int, Heartbeat]) -> bool:
    return all(second in available[first].reachable_nodes for first, second in permutations(node_indices, 2))


class Peers:
    def __init__(
        self,
        settings: NodeSettings,
        control: ControlClient,
        view: RoundView,
        notify: Callable[[], None],
        get_suspected_nodes: Callable[[], frozenset[int]],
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
        self.checking_nodes: tuple[int, ...] = ()  # ``CheckerSelection.nodes``, for the health view.
        self.lost_at: dict[int, float] = {}  # When each other node last stopped being available.
        self.changes = Notifier()
        self.clock_rates = ClockRates(settings.majority)
        self._control = control
        self._view = view
        self._notify = notify
        self._get_suspected_nodes = get_suspected_nodes
        self._has_api_worker = has_api_worker
        self._reaches_peer_ports = reaches_peer_ports
        self._has_certified_key = has_certified_key
        self._list_regions = list_regions
        self._round_trips = [RoundTripEstimator() for _ in range(settings.node_count)]
        self._started_nodes: set[int] = set()  # They have had an API worker since they began to answer.
        self._lagging_until: dict[int, float] = {}
        self._replied_at: dict[int, float] = {}
        self._unseen_rounds: dict[int, tuple[int, float]] = {}  # By peer: a round number, and a time before it opened.
        self._replies: dict[int, Heartbeat | None] = {
            index: None for index in range(settings.node_count) if index != settings.node_index
        }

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

    def build_heartbeat(self) -> Heartbeat:
        reachable = tuple(index for index, reply in self._replies.items() if reply is not None)
        lagging = {index for index in self.lost_at if not self._is_available(index)} | self._get_suspected_nodes()
        for index, until in sorted(self._lagging_until.items(), key=lambda item: -item[1]):
            remaining_s, has_spare_node = until - time.monotonic(), len(self._replies) - len(lagging) >= self.majority
            if remaining_s > (0 if has_spare_node else SLOW_NODE_EXPIRY_S - RECENT_LAG_S):
                lagging.add(index)
        return Heartbeat(
            self._view.has_contact and 1 + len(reachable) >= self.majority,
            self.is_publishing,
            self.has_capacity,
            reachable,
            self._view.is_stalled,
            tuple(sorted(lagging)),
            self.progress,
            self._has_api_worker(),
            self._reaches_peer_ports(),
            self._has_certified_key(),
            tuple(estimator.round_trip_ms for estimator in self._round_trips),
        )

    def build_heartbeat_reply(self) -> Heartbeat:
        heartbeat = replace(self.build_heartbeat(), monotonic_ms=int(1000 * time.monotonic()))
        if math.isinf(age_s := self._view.max_round_age_s):
            return heartbeat
        return replace(heartbeat, max_round_age=(self._view.state.round_number, math.ceil(1000 * age_s)))

    def get_answering_nodes(self) -> dict[int, Heartbeat]:
        replies = self._replies | {self.node_index: self.build_heartbeat()}
        return {index: reply for index, reply in sorted(replies.items()) if reply is not None}

    def get_health_view(self) -> HealthView:
        answering, working, indices = (
            self.get_answering_nodes(),
            self.get_working_nodes(),
            range(len(self._round_trips)),
        )
        states = dict.fromkeys(self.get_available_nodes(), NodeState.DEGRADED) | dict.fromkeys(
            working, NodeState.HEALTHY
        )
        return HealthView(
            self.node_index,
            tuple(states.get(index, NodeState.UNREACHABLE) for index in indices),
            self._list_regions(),
            tuple(answering[index].round_trips_ms if index in answering else () for index in indices),
            checking_nodes=self.checking_nodes,
        )

    def get_available_nodes(self) -> dict[int, Heartbeat]:
        return {index: reply for index, reply in self.get_answering_nodes().items() if reply.is_available}

    def get_slow_nodes(self) -> set[int]:
        """Return the nodes that should get no work. Those that have been lost are among them."""
        return select_slow_nodes(self.get_available_nodes(), self.majority)

    def get_working_nodes(self) -> dict[int, Heartbeat]:
        """Return the nodes that are available and not slow, by index."""
        available = self.get_available_nodes()
        slow = select_slow_nodes(available, self.majority)
        return {index: heartbeat for index, heartbeat in available.items() if index not in slow}

    def get_impaired_nodes(self, includes_stalled: bool) -> set[int]:
        """Return the working nodes that cannot answer a site now, if the other working nodes are a majority.

        A starting node refuses connections, and serves as soon as it accepts them, before any heartbeat says so.
        """
        working = self.get_working_nodes()
        self._started_nodes &= self.get_answering_nodes().keys()
        self._started_nodes |= {index for index, heartbeat in working.items() if heartbeat.has_api_worker}
        impaired = {
            index
            for index, heartbeat in working.items()
            if (includes_stalled and heartbeat.is_stalled)
            or (index in self._started_nodes and not heartbeat.has_api_worker)
        }
        return impaired if len(working) - len(impaired) >= self.majority else set()

    def get_rank(self) -> int | None:
        """Return the number of available nodes that precede this one, or None if this one is not available."""
        available, slow = self.get_available_nodes(), self.get_slow_nodes()
        indices = sorted(
            available,
            key=lambda index: (not available[index].has_certified_key, index in slow or available[index].is_stalled),
        )
        return indices.index(self.node_index) if self.node_index in indices else None

    def has_overdue_heartbeat(self) -> bool:
        """Return whether a node that sites still use may be about to be lost."""
        overdue_before = time.monotonic() - 3 * HEARTBEAT_INTERVAL_S
        return any(at < overdue_before and index in self.get_working_nodes() for index, at in self._replied_at.items())

    def select_connected_nodes(self) -> list[int]:
        """Return a largest set of nodes that all reach each other. It has slow nodes only if a majority needs them."""
        for nodes in (self.get_working_nodes(), self.get_available_nodes()):
            subsets = (subset for size in range(len(nodes), -1, -1) for subset in combinations(nodes, size))
            connected = list(next(subset for subset in subsets if _are_connected(subset, nodes)))
            if len(connected) >= self.majority:
                break
        return connected

    async def wait_for_loss(self, node_index: int) -> NoReturn:
        """Raise ``UnavailableError`` as soon as the node is not available, or is slow and not needed."""
        while node_index in self.get_working_nodes() or node_index in self.select_connected_nodes():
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
            await asyncio.wait(pending, timeout=max(MIN_LAG_S + tolerance_s, LAG_FACTOR * majority_s))
        for node_index, task in tasks.items():
            if not task.done():
                logger.warning(
                    "node_lagging", lagging_node=node_index, waited_s=round(time.monotonic() - started_at, 3)
                )
                self.record_lag(node_index)

    def record_lag(self, node_index: int) -> None:
        """Vote against the node, which may be this one, for ``SLOW_NODE_EXPIRY_S``."""
        self._lagging_until[node_index] = time.monotonic() + SLOW_NODE_EXPIRY_S
        self.changes.notify()

    async def share_slow_nodes(self, set_elected_nodes: Callable[[set[int]], Awaitable[None]]) -> None:
        """Tell the blob stores of this node's processes which nodes the pool has elected as slow or lost."""
        shared = None
        while True:
            if (elected := self.get_slow_nodes()) != shared:
                with suppress(RefusalError):
                    await set_elected_nodes(elected)
                    shared = elected
            await self.changes.wait_for_change(HEARTBEAT_INTERVAL_S)

    async def share_health_view(self, adopt_view: Callable[[HealthView], None]) -> None:
        while True:
            adopt_view(self.get_health_view())
            await self.changes.wait_for_change(HEARTBEAT_INTERVAL_S)

    async def run(self) -> None:
        await asyncio.gather(asyncio.Event().wait(), *map(self._poll_peer, self._replies))

    def _is_available(self, node_index: int) -> bool:
        return (reply := self._replies[node_index]) is not None and reply.is_available

    def _record_times(self, node_index: int, reply: Heartbeat | None, sent_at: float) -> None:
        if reply is not None:
            self._round_trips[node_index].record_sample(time.monotonic() - sent_at, sent_at)
        if reply is None or reply.monotonic_ms is UNSET:
            self.clock_rates.remove_peer(node_index)
        else:
            self.clock_rates.record_reply(node_index, reply.monotonic_ms, sent_at, time.monotonic())
        self._view.correct_clock(self.clock_rates.correction_factor)
        if reply is not None and reply.max_round_age is not UNSET:
            round_number, age_ms = reply.max_round_age
            self._unseen_rounds[node_index] = round_number, sent_at - age_ms / 1000
            unseen_times = [at for number, at in self._unseen_rounds.values() if number == round_number]
            self._view.record_unseen_round(round_number, unseen_times, self.majority)

    async def _poll_peer(self, node_index: int) -> None:
        while True:
            sent_at = time.monotonic()
            try:
                async with asyncio.timeout(HEARTBEAT_TIMEOUT_S):
                    reply = await self._control.call(node_index, HEARTBEAT_PATH, Heartbeat)
            except (UnavailableError, TimeoutError):
                reply = None
            self._record_times(node_index, reply, sent_at)
            reply = reply and reply.remove_times()  # They change all the time, and wake nobody.
            previous, was_available, now = self._replies[node_index], self._is_available(node_index), time.monotonic()
            self._replies[node_index], self._replied_at[node_index] = reply, now
            if was_available and not self._is_available(node_index) and record_loss(self.lost_at, node_index):
                self._lagging_until[node_index] = now + SLOW_NODE_EXPIRY_S
            if reply is not None and previous is not None:
                previous = replace(previous, progress=reply.progress)  # It changes all the time, and wakes nobody.
            if reply != previous:
                self.changes.notify()
                self._notify()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
