"""Frees large objects that reference cycles hold."""

import asyncio
import gc
from typing import Any
from weakref import WeakSet

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, TICK_S

MAX_EXTRA_COLLECTION_COUNT = 15


async def collect_until_freed(objects: WeakSet[Any]) -> None:
    """Collect at once and after ``FAILURE_TIMEOUT_S``, and then again while a task still uses one of ``objects``."""
    await asyncio.sleep(TICK_S / 2)
    gc.collect()
    for _ in range(1 + MAX_EXTRA_COLLECTION_COUNT):
        await asyncio.sleep(FAILURE_TIMEOUT_S)
        gc.collect()
        if not objects:
            return
