"""Records whether the pool has disk space for a round, so that ``site status`` can say why none opens."""

from pathlib import Path

import structlog

from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason
from coframe.site.advice import get_advice
from coframe.site.work_directory import get_work_directory

POOL_FULL_FILE_NAME = "pool-full"  # An empty marker file.

logger = structlog.get_logger()


def is_pool_full(directory: Path) -> bool:
    return (get_work_directory(directory) / POOL_FULL_FILE_NAME).exists()


async def record_pool_capacity(pool: PoolClient, directory: Path) -> None:
    path = get_work_directory(directory) / POOL_FULL_FILE_NAME
    if await pool.request("GET", "/v1/capacity", bool):
        path.unlink(missing_ok=True)
    elif not path.exists():
        path.touch()
        logger.warning("the pool is full, and opens no round", advice=get_advice(Reason.STORAGE_FULL))
