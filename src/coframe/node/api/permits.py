"""Limits the request bodies that one API worker receives at full speed. ``journal/slow-nodes-in-rounds.md`` has why.

A site waits for its upload permit before it sends a byte. So a burst holds little memory and few files, a node's death
repeats few bytes, and a waiting site can move to another node at no cost.
"""

import asyncio
import math
import time
from collections import OrderedDict
from itertools import islice

from coframe.node.timing import MIN_LAG_S
from coframe.protocol.errors import Reason, RefusalError

IN_FLIGHT_BYTES = 32 << 20
MIN_PERMIT_COUNT = 4
MAX_PERMIT_COUNT = 32
# A permit passes on once its holder has kept the node waiting for longer than these allow. Its transfer continues.
SENDER_GRACE_S = 0.25
FAST_SENDER_BYTES_PER_S = 50e6
SHED_DIVISOR = 8  # Each call of ``shed_waiters`` refuses this part of the queue.


class PermitQueue:
    """First come, first served, with at most one permit for each site."""

    def __init__(self, earlier_stage: "PermitQueue | None" = None) -> None:
        """While sites wait in this queue, ``earlier_stage`` has one permit. A body that waits here holds buffers."""
        self._earlier_stage = earlier_stage
        self._is_throttled = False
        self._holders: dict[str, asyncio.TimerHandle | None] = {}  # With the expiry of a permit that is not in use.
        self._waiters: OrderedDict[asyncio.Future[None], tuple[str, float]] = OrderedDict()
        self._permit_count = MIN_PERMIT_COUNT

    @property
    def waiter_count(self) -> int:
        return len(self._waiters)

    async def reserve_permit(self, participant: str, body_size: int, is_first: bool = False) -> None:
        """Return once the site may send. The permit expires unless ``acquire_permit`` follows."""
        await self._wait_for_permit(participant, body_size, is_first)

    async def acquire_permit(self, participant: str, body_size: int, is_first: bool = False) -> None:
        """``is_first`` is for a site that has queued before. ``release_permit`` must follow."""
        await self._wait_for_permit(participant, body_size, is_first)
        if (expiry := self._holders.get(participant)) is not None:
            expiry.cancel()
        self._holders[participant] = None

    def release_permit(self, participant: str) -> None:
        if (expiry := self._holders.pop(participant, None)) is not None:
            expiry.cancel()
        self._grant_permits()

    def check_sender(self, participant: str, received_size: int, waited_s: float) -> None:
        if participant in self._holders and waited_s > SENDER_GRACE_S + received_size / FAST_SENDER_BYTES_PER_S:
            self.release_permit(participant)

    def set_throttled(self, is_throttled: bool) -> None:
        self._is_throttled = is_throttled
        self._grant_permits()

    def shed_waiters(self) -> None:
        """Send the last waiters to other nodes."""
        for waiter in list(islice(reversed(self._waiters), 1 + len(self._waiters) // SHED_DIVISOR)):
            waited_s = time.monotonic() - self._waiters[waiter][1]
            if waited_s >= MIN_LAG_S and not waiter.done():
                message = f"the upload has waited {waited_s:.0f} s for this node, and other nodes have shorter queues"
                waiter.set_exception(RefusalError(Reason.NODE_BUSY, message))

    async def _wait_for_permit(self, participant: str, body_size: int, is_first: bool) -> None:
        if participant in self._holders:
            return
        self._permit_count = min(max(IN_FLIGHT_BYTES // max(1, body_size), MIN_PERMIT_COUNT), MAX_PERMIT_COUNT)
        waiter = asyncio.get_running_loop().create_future()
        # A site with priority may already be sending, so it is never shed.
        self._waiters[waiter] = participant, math.inf if is_first else time.monotonic()
        self._waiters.move_to_end(waiter, last=not is_first)
        self._grant_permits()
        try:
            await waiter
        finally:
            self._waiters.pop(waiter, None)
            self._grant_permits()

    def _grant_permits(self) -> None:
        while self._waiters and len(self._holders) < (1 if self._is_throttled else self._permit_count):
            waiter, (participant, _) = self._waiters.popitem(last=False)
            if not waiter.done():
                waiter.set_result(None)
                if participant not in self._holders:
                    expiry = asyncio.get_running_loop().call_later(SENDER_GRACE_S, self.release_permit, participant)
                    self._holders[participant] = expiry
        if self._earlier_stage is not None:
            self._earlier_stage.set_throttled(bool(self._waiters))
