"""Concurrent tasks, and the order in which blobs get the replication bandwidth."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager
from functools import partial

Priority = tuple[int, int]
FAIR_GRANT_INTERVAL = 8


async def run_tasks(coroutines: Iterable[Coroutine[object, None, None]]) -> None:
    """Run ``coroutines`` concurrently. The first error cancels the others and is raised as it is."""
    # Not a TaskGroup: before Python 3.13, it drops an outer cancellation that coincides with a task's error.
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.gather(*tasks)
    except BaseException:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        raise


async def await_all(awaitables: Iterable[Awaitable[None]]) -> None:
    """Run all ``awaitables`` to their end, then raise the first error."""
    for result in await asyncio.gather(*awaitables, return_exceptions=True):
        if result is not None:
            raise result


class PrioritySemaphore:
    """Grants permits to the waiter with the lowest priority value, and every eighth to the one that waited longest.

    If a burst of uploads shared the bandwidth equally, all would end together and no audit could overlap the burst.
    """

    def __init__(self, permit_count: int) -> None:
        self._permit_count = permit_count
        self._holders: set[asyncio.Future[None]] = set()
        self._grant_count = 0
        self._waiters: dict[asyncio.Future[None], Callable[[], Priority]] = {}

    @asynccontextmanager
    async def acquire_permit(self, get_priority: Callable[[], Priority]) -> AsyncIterator[Callable[[], None]]:
        """Yield a function that passes the permit on early. The body then continues without it."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = get_priority
        self._grant_permits()
        try:
            await waiter
            yield partial(self._release_permit, waiter)
        finally:
            self._release_permit(waiter)

    def _release_permit(self, waiter: asyncio.Future[None]) -> None:
        self._waiters.pop(waiter, None)
        self._holders.discard(waiter)
        # Deferred, so that the releasing blob can compete for the permit with its next stripe.
        asyncio.get_running_loop().call_soon(self._grant_permits)

    def _grant_permits(self) -> None:
        while len(self._holders) < self._permit_count and self._waiters:
            self._grant_count += 1
            if self._grant_count % FAIR_GRANT_INTERVAL == 0:
                waiter = next(iter(self._waiters))
            else:
                waiter = min(self._waiters, key=lambda candidate: self._waiters[candidate]())
            del self._waiters[waiter]
            if not waiter.cancelled():
                self._holders.add(waiter)
                waiter.set_result(None)
