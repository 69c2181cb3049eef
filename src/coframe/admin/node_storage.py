"""The ``[storage]`` table of a new node. The pool directory's copy misses every edit on the nodes' own machines."""

import asyncio
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.nodes import NODE_STORAGE_PATH, NodeStorage
from coframe.storage.blobs.options import StorageOptions

STORAGE_TIMEOUT_S = 10.0


async def fetch_node_storage(client: PoolClient) -> NodeStorage | None:
    """Return None if the pool does not answer."""
    with suppress(RefusalError, TimeoutError):
        async with asyncio.timeout(STORAGE_TIMEOUT_S):
            return await client.request("GET", NODE_STORAGE_PATH, NodeStorage)
    return None


def choose_storage_options(copy: StorageOptions, copy_path: Path, running: NodeStorage | None) -> StorageOptions:
    """Return ``copy`` with a retention under which nothing expires that the ``running`` nodes keep."""
    if running is not None and running.archive_url.rstrip("/") != copy.archive_url.rstrip("/"):
        raise CoframeError(
            f"{copy_path} has archive_url = {copy.archive_url!r}, but the running nodes have {running.archive_url!r}; "
            "copy their [storage] tables into that file"
        )
    counts = copy.retention_round_count, running.retention_round_count if running else 0
    return replace(copy, retention_round_count=max(counts) if all(counts) else 0)
