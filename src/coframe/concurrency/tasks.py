"""Coordination primitives for the node's coroutines."""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Sequence
from contextlib import suppress
from typing import Any, Generic, TypeVar

from coframe.protocol.errors import CoframeError

K = TypeVar("K", bound=Hashable)
T = TypeVar("T")
ResultT = TypeVar("ResultT")


class Notifier:
    """Wakes every waiter when shared state has changed."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait_until(self, predicate: Callable[[], object], timeout_s: float | None = None) -> bool:
        """Return whether ``predicate`` became true within ``timeout_s``."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    await self._event.wait()
        return bool(predicate())

    async def wait_for_change(self, timeout_s: float | None) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._event.wait()


def has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)


class TaskCache(Generic[K, T]):
    """Runs one task per key and keeps the ``capacity`` most recently used results. Failures are not kept."""

    def __init__(self, capacity: int, cancels_abandoned: bool = False) -> None:
        """With ``cancels_abandoned``, a running task is cancelled once its last waiter is."""
        self._capacity, self._cancels_abandoned = capacity, cancels_abandoned
        self._waiter_counts: Counter[asyncio.Task[T]] = Counter()
        self._tasks: OrderedDict[K, asyncio.Task[T]] = OrderedDict()

    async def get_result(self, key: K, compute: Callable[[], Coroutine[Any, Any, T]]) -> T:
        task = self._tasks.pop(key, None)
        if task is None or task.cancelling() or has_failed(task):
            task = start_task(compute())
        self._tasks[key] = task
        if len(self._tasks) > self._capacity:
            self._tasks.popitem(last=False)
        self._waiter_counts[task] += 1
        try:
            return await asyncio.shield(task)
        finally:
            self._waiter_counts -= Counter([task])
            if self._cancels_abandoned and task not in self._waiter_counts:
                task.cancel()

    def discard_results(self, predicate: Callable[[K], bool]) -> None:
        for key in list(filter(predicate, self._tasks)):
            del self._tasks[key]


_RUNNING_TASKS: set[asyncio.Task[Any]] = set()


def start_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Start a task that may outlive its waiters. The loop's exception handler also gets an unexpected error."""

    def discard_task(task: asyncio.Task[T]) -> None:
        _RUNNING_TASKS.discard(task)
        if not task.cancelled() and not isinstance(error := task.exception(), CoframeError | OSError | None):
            task.get_loop().call_exception_handler({"message": "a task failed", "exception": error, "task": task})

    task = asyncio.create_task(coroutine)
    _RUNNING_TASKS.add(task)
    task.add_done_callback(discard_task)
    return task


async def run_until_first(*awaitables: Awaitable[T]) -> T:
    """Return the result, or raise the exception, of the first awaitable to finish, and cancel the others."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def map_concurrently(
    function: Callable[[T], Awaitable[ResultT]], items: Sequence[T], concurrency: int
) -> list[ResultT]:
    """Return the results in the order of ``items``. After a failure no item starts, and the first error is raised."""
    results: dict[int, ResultT] = {}
    errors: dict[int, Exception] = {}
    pending = enumerate(items)

    async def run_worker() -> None:
        for index, item in pending:
            if errors:
                return
            try:
                results[index] = await function(item)
            except Exception as error:
                errors[index] = error

    await asyncio.gather(*(run_worker() for _ in range(concurrency)))
    if errors:
        raise errors[min(errors)]
    return [results[index] for index in range(len(items))]


async def map_in_slices(function: Callable[[T], ResultT], items: Sequence[T], slice_size: int = 64) -> list[ResultT]:
    """Apply ``function`` on the event loop, and let other tasks run after each ``slice_size`` items."""
    results = []
    for count, item in enumerate(items, 1):
        results.append(function(item))
        if count % slice_size == 0:
            await asyncio.sleep(0)
    return results
