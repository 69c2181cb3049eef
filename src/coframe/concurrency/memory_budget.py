"""Bounds the memory that the concurrent jobs of a process hold."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from coframe.concurrency.tasks import Notifier


class MemoryBudget:
    """Reservations are granted in order. One that exceeds ``capacity_bytes`` is granted alone.

    A holder must not wait for another reservation, nor for a lock whose holder may do so.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self._reserved_bytes = 0
        self._queue_lock = asyncio.Lock()
        self._releases = Notifier()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        byte_count = min(byte_count, self.capacity_bytes)
        async with self._queue_lock:
            await self._releases.wait_until(lambda: self._reserved_bytes + byte_count <= self.capacity_bytes)
            self._reserved_bytes += byte_count
        try:
            yield
        finally:
            self._reserved_bytes -= byte_count
            self._releases.notify()
