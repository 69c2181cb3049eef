"""Learns new nodes' addresses between two rounds, so that a client survives the loss of the nodes that it knew."""

import asyncio
from pathlib import Path

import structlog

from coframe.client.credentials import save_node_urls
from coframe.client.transport import PoolClient
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NODE_URLS_PATH, hash_node_urls

RETRY_POLICY = RetryPolicy(15.0)

logger = structlog.get_logger()


async def follow_node_urls(client: PoolClient, directory: Path) -> None:
    """Keep the addresses of ``client`` and of the credentials in ``directory`` current. Runs until it is cancelled."""
    options, known_hash = client.connection.derive_options(retry_timeout_s=None), ""
    async with PoolClient(client.credentials, options) as poller:

        async def poll_node_urls() -> str:
            poller.connection.set_node_urls(client.connection.node_urls)
            target = f"{NODE_URLS_PATH}?known={known_hash}&wait_ms={MAX_WAIT_MS}"
            urls = tuple(await poller.request("GET", target, list[str]))
            if client.connection.adopt_node_urls(urls):
                await asyncio.to_thread(save_node_urls, directory, urls)
            return hash_node_urls(urls)

        while True:
            known_hash = await retry_operation(poll_node_urls, RETRY_POLICY, (CoframeError, OSError), _log_failure)


def _log_failure(error: Exception, _failure_count: int) -> None:
    logger.debug("the nodes' addresses are unknown", cause=str(error))
