"""Concurrent tasks that end together."""

import asyncio
from collections.abc import Awaitable, Coroutine, Iterable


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
