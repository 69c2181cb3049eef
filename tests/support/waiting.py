"""Polls real nodes for a condition."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import (
    suppress,
)

from coframe.admin.local_cluster import LocalCluster
from coframe.protocol.errors import UnavailableError

TIMEOUT_S = 90


async def wait_until(condition: Callable[[], Awaitable[object]], timeout_s: float = TIMEOUT_S) -> None:
    async with asyncio.timeout(timeout_s):
        while True:
            with suppress(UnavailableError):
                if await condition():
                    return
            await asyncio.sleep(0.2)


async def wait_for_log(cluster: LocalCluster, node_index: int, text: str) -> None:
    async def has_text() -> bool:
        return text in cluster.get_log_path(node_index).read_text()

    await wait_until(has_text)
