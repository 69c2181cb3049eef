"""Records whether the pool is full or has an overdue round, so that ``site status`` can say why none opens or ends."""

from pathlib import Path

import structlog

from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason
from coframe.protocol.stalls import PROGRESS_PATH, PoolProgress
from coframe.site.advice import get_advice
from coframe.site.notices import NoticeKind, load_notices, save_notice
from coframe.site.work_directory import get_work_directory

POOL_FULL_FILE_NAME = "pool-full"  # An empty marker file.
STALL_ADVICE = "Keep this site running, and tell the pool's administrator."

logger = structlog.get_logger()


def is_pool_full(directory: Path) -> bool:
    return (get_work_directory(directory) / POOL_FULL_FILE_NAME).exists()


async def record_pool_progress(pool: PoolClient, directory: Path) -> None:
    progress = await pool.request("GET", PROGRESS_PATH, PoolProgress)
    if progress.stall is None:
        save_notice(directory, NoticeKind.POOL, None)
    elif (notice := f"{progress.stall.description} {STALL_ADVICE}") not in load_notices(directory):
        save_notice(directory, NoticeKind.POOL, notice)
        logger.warning("the pool's rounds have stalled", cause=progress.stall.description, advice=STALL_ADVICE)
    path = get_work_directory(directory) / POOL_FULL_FILE_NAME
    if progress.has_capacity:
        path.unlink(missing_ok=True)
    elif not path.exists():
        path.touch()
        logger.warning("the pool is full, and opens no round", advice=get_advice(Reason.STORAGE_FULL))
