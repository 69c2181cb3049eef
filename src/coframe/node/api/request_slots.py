"""Bounds the requests that start in one iteration of an API worker's event loop, which keeps an iteration short.

A read of etcd takes several iterations, and each accepts only a batch of connections. With long iterations a node
would report that it has no quorum, and its sites would add the load of a failover.
"""

import asyncio
import time
from collections import deque
from weakref import WeakSet

REQUESTS_PER_ITERATION = 2  # Probes, peers and etcd would otherwise wait for a whole burst.
PROBES_PER_ITERATION = 32
PROBES_PER_EXTRA_REQUEST = 4  # They take about as long as one signed request.
EXTRA_REQUESTS_PER_CONNECTION = 2  # They take less time than its handshake.
FLOOD_REFUSAL_COUNT, FLOOD_PERIOD_S = 100, 10.0  # Of callers that are no members.
FLOOD_REFUSED_CONNECTION_COUNT, FLOOD_CONNECTION_COUNT = 16, 24  # Of the latest connections, so many were refused.


class RequestSlots:
    """A probe waits only for other probes. Probes and handshakes let further requests start, and so starve none."""

    def __init__(self) -> None:
        self._request_slots = asyncio.Semaphore(REQUESTS_PER_ITERATION)
        self._probe_slots = asyncio.Semaphore(PROBES_PER_ITERATION)
        self._probe_count = 0
        self._extra_count = 0  # Slots beyond REQUESTS_PER_ITERATION. Each is used once.
        self._refusal_times: deque[float] = deque(maxlen=FLOOD_REFUSAL_COUNT)
        self._connection_count = 0
        self._refused_transports: WeakSet[asyncio.BaseTransport] = WeakSet()
        self._counts_at_refusals: deque[int] = deque(maxlen=FLOOD_REFUSED_CONNECTION_COUNT)  # One for each connection.

    async def wait_for_request_slot(self) -> None:
        await self._request_slots.acquire()
        asyncio.get_running_loop().call_soon(self._release_request_slot)

    async def wait_for_probe_slot(self) -> None:
        await self._probe_slots.acquire()
        asyncio.get_running_loop().call_soon(self._probe_slots.release)
        self._probe_count += 1
        if self._probe_count % PROBES_PER_EXTRA_REQUEST == 0:
            self._add_request_slot()

    def has_waiting_probes(self) -> bool:
        return self._probe_slots.locked()

    def record_anonymous_refusal(self, transport: asyncio.BaseTransport | None) -> None:
        self._refusal_times.append(time.monotonic())
        if transport is not None and transport not in self._refused_transports:
            self._refused_transports.add(transport)
            self._counts_at_refusals.append(self._connection_count)

    def is_flooded(self) -> bool:
        """Refusals alone do not suffice, since a few connections could then limit the members' handshakes."""
        times, counts = self._refusal_times, self._counts_at_refusals
        return (
            len(times) == FLOOD_REFUSAL_COUNT
            and time.monotonic() - times[0] < FLOOD_PERIOD_S
            and len(counts) == FLOOD_REFUSED_CONNECTION_COUNT
            and self._connection_count - counts[0] < FLOOD_CONNECTION_COUNT
        )

    def record_connection(self) -> None:
        self._connection_count += 1
        for _ in range(EXTRA_REQUESTS_PER_CONNECTION):
            self._add_request_slot()

    def _add_request_slot(self) -> None:
        if self._request_slots.locked():
            self._extra_count += 1
            self._request_slots.release()

    def _release_request_slot(self) -> None:
        if self._extra_count:
            self._extra_count -= 1
        else:
            self._request_slots.release()
