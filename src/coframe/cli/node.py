"""``coframe node run``."""

import os
from functools import partial
from pathlib import Path

import structlog

from coframe.admin.founding import ensure_pool_founded
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME
from coframe.client.credentials import CREDENTIALS_FILE_NAME
from coframe.client.requests import ClientOptions
from coframe.node.node_directory import get_node_directory
from coframe.node.workers.supervisor import run_node
from coframe.protocol.errors import CoframeError


async def _found_pool(admin_directory: Path) -> None:
    try:
        await ensure_pool_founded(admin_directory, ClientOptions(retry_timeout_s=None))
    except (CoframeError, OSError) as error:
        structlog.get_logger().error("founding_failed", error=str(error))


def start_node(directory: Path, trust_disk: bool) -> None:
    """If node 0 is still in the directory of `pool init`, this command is the administrator's first."""
    pool_directory = directory.resolve().parent
    admin_directory = pool_directory / ADMIN_DIRECTORY_NAME
    is_first_node = directory.resolve() == get_node_directory(pool_directory, 0)
    may_found = is_first_node and os.access(admin_directory / CREDENTIALS_FILE_NAME, os.W_OK)
    run_node(directory, trust_disk, partial(_found_pool, admin_directory) if may_found else None)
