"""Orders the request bodies that one process receives and replicates. ``journal/upload-scheduler.md`` has why.

A body needs a permit while it occupies whole stripes of memory. A site waits for that permit before it sends a byte,
so a burst holds little memory, a node's death repeats few bytes, and a waiting site can move at no cost.
"""

import asyncio
import math
from collections import OrderedDict
from enum import IntEnum
from itertools import chain, islice

from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.layout import STRIPE_SIZE

PAYLOAD_CAPACITY_BYTES = 26 << 20  # Less leaves the links idle, and more makes a slower node lag.
ANSWER_CAPACITY_BYTES = 38 << 20  # Of all permits together, so an answer rarely waits for a payload to finish.
MIN_PERMIT_BYTES = 1 << 20  # Bounds the number of permits.
MAX_PERMIT_BYTES = 2 * STRIPE_SIZE  # One stripe arrives while the previous one is replicated.
# While the process is short of CPU time, further bodies in progress add no throughput. They only delay etcd, the
# heartbeats and the probes until those time out. So the permits are also limited in number, by the event loop's lag.
MAX_LOOP_LAG_S = 0.05
LAG_SAMPLE_INTERVAL_S = 0.05
MIN_PERMIT_LIMIT, MAX_PERMIT_LIMIT = 2, PAYLOAD_CAPACITY_BYTES // MIN_PERMIT_BYTES
INITIAL_PERMIT_LIMIT = 8


class Priority(IntEnum):
    """The lowest value is served first. Finishing audits first lets their evaluation overlap the rest of a burst."""

    LATER_ANSWER = 0
    FIRST_ANSWER = 1
    STARTED_PAYLOAD = 2  # The site has already waited, here or on another node.
    NEW_PAYLOAD = 3
    EXCESS_REQUEST = 4  # The site has made more requests than a round needs.

    @property
    def capacity_bytes(self) -> int:
        return ANSWER_CAPACITY_BYTES if self <= Priority.FIRST_ANSWER else PAYLOAD_CAPACITY_BYTES


class Permit:
    """One body's share of the scheduler's capacity. It can be acquired and released any number of times."""

    def __init__(self, scheduler: "UploadScheduler", priority: Priority, body_size: int) -> None:
        self.priority = priority
        self.byte_count = min(max(body_size, MIN_PERMIT_BYTES), MAX_PERMIT_BYTES)
        self.is_held = False
        self.can_move = priority is Priority.NEW_PAYLOAD  # The site would lose no sent byte on another node.
        self.queued_at = 0.0
        self.waiters: list[asyncio.Future[None]] = []
        self._scheduler = scheduler

    async def acquire(self) -> None:
        """Concurrent calls share one position in the queue. Raises ``NODE_BUSY`` if the permit is shed."""
        if self.is_held:
            return
        loop = asyncio.get_running_loop()
        waiter = loop.create_future()
        self.waiters.append(waiter)
        if len(self.waiters) == 1:
            self.queued_at = loop.time()
            self._scheduler.add_waiter(self)
        try:
            await waiter
        finally:
            if waiter in self.waiters:
                self.waiters.remove(waiter)
                if not self.waiters:
                    self._scheduler.remove_waiter(self)

    def create_sibling(self, byte_count: int) -> "Permit":
        """Return a separate permit with the same priority."""
        return Permit(self._scheduler, self.priority, byte_count)

    def release(self) -> None:
        if self.is_held:
            self.is_held = False
            self._scheduler.return_capacity(self.byte_count)

    def wake_waiters(self, refusal: str | None = None) -> None:
        waiters, self.waiters = self.waiters, []
        for waiter in waiters:
            if waiter.done():
                continue
            if refusal is None:
                waiter.set_result(None)
            else:
                waiter.set_exception(RefusalError(Reason.NODE_BUSY, refusal))


class UploadScheduler:
    """Grants permits by priority, and within a priority in the order of arrival."""

    def __init__(self) -> None:
        self._queues: list[OrderedDict[Permit, None]] = [OrderedDict() for _ in Priority]
        self._used_bytes = self._held_count = 0
        self.permit_limit = INITIAL_PERMIT_LIMIT
        self._is_sampling = False

    @property
    def waiter_count(self) -> int:
        """The payloads that wait for a permit."""
        return len(self._queues[Priority.STARTED_PAYLOAD]) + len(self._queues[Priority.NEW_PAYLOAD])

    def add_waiter(self, permit: Permit) -> None:
        self._queues[permit.priority][permit] = None
        self._grant_permits()

    def remove_waiter(self, permit: Permit) -> None:
        del self._queues[permit.priority][permit]
        self._grant_permits()

    def return_capacity(self, byte_count: int) -> None:
        self._used_bytes -= byte_count
        self._held_count -= 1
        self._grant_permits()

    def shed_waiters(self, max_count: int, min_wait_s: float) -> None:
        """Send the last ``max_count`` of the sites that have not begun to send to other nodes."""
        now = asyncio.get_running_loop().time()
        waiters = chain(reversed(self._queues[Priority.NEW_PAYLOAD]), reversed(self._queues[Priority.STARTED_PAYLOAD]))
        for permit in list(islice((waiter for waiter in waiters if waiter.can_move), max_count)):
            if (waited_s := now - permit.queued_at) >= min_wait_s:
                del self._queues[permit.priority][permit]
                permit.wake_waiters(
                    f"the upload has waited {waited_s:.1f} s for this node, and other nodes have shorter queues"
                )

    def _sample_loop_lag(self, due_at: float) -> None:
        """Halve the limit after a lag, and otherwise raise it while a permit waits. An idle scheduler has no timer."""
        self._is_sampling = False
        if asyncio.get_running_loop().time() - due_at > MAX_LOOP_LAG_S:
            self.permit_limit = max(MIN_PERMIT_LIMIT, self.permit_limit // 2)
        elif any(self._queues):
            self.permit_limit = min(MAX_PERMIT_LIMIT, self.permit_limit + 1)
        self._grant_permits()

    def _has_capacity(self, permit: Permit) -> bool:
        capacity_bytes = permit.priority.capacity_bytes
        max_count = math.ceil(self.permit_limit * capacity_bytes / PAYLOAD_CAPACITY_BYTES)
        return self._used_bytes + permit.byte_count <= capacity_bytes and self._held_count < max_count

    def _grant_permits(self) -> None:
        if not self._is_sampling and any(self._queues):
            self._is_sampling, loop = True, asyncio.get_running_loop()
            loop.call_later(LAG_SAMPLE_INTERVAL_S, self._sample_loop_lag, loop.time() + LAG_SAMPLE_INTERVAL_S)
        for queue in self._queues:
            while queue:
                permit = next(iter(queue))
                if not self._has_capacity(permit):
                    return
                del queue[permit]
                self._used_bytes += permit.byte_count
                self._held_count += 1
                permit.is_held, permit.can_move = True, False
                if permit.priority is Priority.NEW_PAYLOAD:
                    permit.priority = Priority.STARTED_PAYLOAD
                permit.wake_waiters()
