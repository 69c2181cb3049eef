"""Learns new nodes' addresses between two rounds, so that a client survives the loss of the nodes that it knew."""

import asyncio
from dataclasses import replace
from pathlib import Path

import structlog

from coframe.client.credentials import save_node_urls
from coframe.client.transport import PoolClient
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NODE_URLS_PATH, hash_node_urls

ERROR_DELAY_S = 15.0  # As with nodes of a release that lacks the endpoint.

logger = structlog.get_logger()


async def follow_node_urls(client: PoolClient, directory: Path) -> None:
    """Keep the addresses of ``client`` and of the credentials in ``directory`` current. Runs until it is cancelled."""
    options, known_hash = replace(client.connection.options, retry_timeout_s=None, observer=None), ""
    async with PoolClient(client.credentials, options) as poller:
        while True:
            try:
                poller.connection.set_node_urls(client.connection.node_urls)
                target = f"{NODE_URLS_PATH}?known={known_hash}&wait_ms={MAX_WAIT_MS}"
                urls = tuple(await poller.request("GET", target, list[str]))
                if client.connection.adopt_node_urls(urls):
                    await asyncio.to_thread(save_node_urls, directory, urls)
                known_hash = hash_node_urls(urls)
            except (CoframeError, OSError) as error:
                logger.debug("the nodes' addresses are unknown", cause=str(error))
                await asyncio.sleep(ERROR_DELAY_S)
