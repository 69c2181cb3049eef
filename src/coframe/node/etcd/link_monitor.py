"""Probes every other node's supervisor and etcd peer port. ``journal/etcd-rules.md`` has the rules that use this."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn

import aiohttp

from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.detection.round_trips import MAX_ROUND_TRIP_S
from coframe.node.etcd.guard import Link, MemberStatus, PortState, Statuses, find_route, is_port_reachable
from coframe.node.etcd.supervisor_api import (
    CONNECTION_ROUND_TRIP_COUNT,
    RoundTrips,
    fetch_status,
    get_status_timeout_s,
)
from coframe.protocol.nodes import NodeAddress

IDLE_PROBE_INTERVAL_S = FAILURE_TIMEOUT_S / 2
PROBE_INTERVAL_S = FAILURE_TIMEOUT_S / 10
MAX_QUEUE_DELAY_S = FAILURE_TIMEOUT_S / 4
MIN_QUORUM_LOSS_S = 1.5 * FAILURE_TIMEOUT_S  # Longer than an election.
MAX_TIMELY_MS = int(1000 * SLOW_NODE_EXPIRY_S)
OWN_LINK = Link((), "open", MAX_TIMELY_MS)


async def probe_peer_port(session: aiohttp.ClientSession, peer_url: str, timeout_s: float) -> PortState:
    try:
        async with asyncio.timeout(timeout_s), session.get(f"{peer_url}/version") as response:
            await response.read()
    except TimeoutError:
        return "silent"
    except (aiohttp.ClientError, OSError, ValueError) as error:  # A malformed host raises ValueError.
        return "refused" if isinstance(getattr(error, "os_error", None), ConnectionRefusedError) else "failed"
    return "open"


@dataclass
class _Observation:
    status: MemberStatus | None = None
    port: PortState = "silent"
    timely_since: float = math.inf
    has_been_timely: bool = False
    quorum_at: float = -math.inf


class LinkMonitor:
    def __init__(
        self, session: aiohttp.ClientSession, round_trips: RoundTrips, is_other_pool: Callable[[MemberStatus], bool]
    ) -> None:
        self._session = session
        self._round_trips = round_trips
        self._is_other_pool = is_other_pool
        self._observations: defaultdict[NodeAddress, _Observation] = defaultdict(_Observation)

    def list_statuses(self, nodes: Sequence[NodeAddress]) -> list[MemberStatus | None]:
        """Return each node's reply to its last probe. Safety must not rest on them, since they are not current."""
        return [self._observations[node].status for node in nodes]

    def list_links(self, nodes: Sequence[NodeAddress], node_index: int) -> tuple[Link, ...]:
        statuses: Statuses = self.list_statuses(nodes)
        now = time.monotonic()
        return tuple(
            OWN_LINK
            if index == node_index
            else Link(
                find_route(node_index, index, statuses),
                item.port,
                int(min(max(0, 1000 * (now - item.timely_since)), MAX_TIMELY_MS)),
                now - item.quorum_at >= MIN_QUORUM_LOSS_S,
            )
            for index, item in enumerate(self._observations[node] for node in nodes)
        )

    async def run(self, nodes: Sequence[NodeAddress], node_index: int, is_idle: Callable[[], bool]) -> None:
        self._observations = defaultdict(_Observation, {node: self._observations[node] for node in nodes})
        async with asyncio.TaskGroup() as tasks:
            for index, node in enumerate(nodes):
                if index != node_index:
                    tasks.create_task(self._monitor_node(index, node, is_idle))

    async def _monitor_node(self, index: int, node: NodeAddress, is_idle: Callable[[], bool]) -> NoReturn:
        observation = self._observations[node]

        async def probe_supervisor() -> None:
            reply = await fetch_status(self._session, index, node.supervisor_url, self._round_trips[node])
            observation.status = reply if isinstance(reply, MemberStatus) and not self._is_other_pool(reply) else None
            if observation.status and observation.status.has_quorum:
                observation.quorum_at = time.monotonic()

        async def probe_member() -> None:
            timeout_s = get_status_timeout_s(MAX_ROUND_TRIP_S)
            observation.port = await probe_peer_port(self._session, node.etcd_peer_url, timeout_s)

        while True:
            sent_at, round_trip_s = time.monotonic(), self._round_trips[node].round_trip_ms / 1000
            async with asyncio.TaskGroup() as tasks:
                probes = [tasks.create_task(probe_supervisor()), tasks.create_task(probe_member())]
                timeout_s = MAX_QUEUE_DELAY_S + CONNECTION_ROUND_TRIP_COUNT * round_trip_s
                _, pending = await asyncio.wait(probes, timeout=timeout_s)
                status = None if pending else observation.status
                is_timely = status is not None and is_port_reachable(observation.port, status)
                if is_timely and not observation.has_been_timely:  # A node's start is no fault of its link.
                    observation.timely_since, observation.has_been_timely = -math.inf, True
                observation.timely_since = min(observation.timely_since, sent_at) if is_timely else math.inf
            await wait_for_tick(IDLE_PROBE_INTERVAL_S if is_idle() else PROBE_INTERVAL_S)
