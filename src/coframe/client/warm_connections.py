"""Keeps connections to a site's node open, so that no transfer starts with the two round trips of a handshake."""

import asyncio
import time
from contextlib import suppress

from coframe.client.attempt import Attempt
from coframe.client.connection import Connection
from coframe.client.requests import Request
from coframe.protocol.errors import RefusalError

REFRESH_INTERVAL_S = 25.0  # The client closes a connection that is idle for 60 s.
CHECK_INTERVAL_S = 1.0
REQUEST_TIMEOUT_S = 10.0


async def keep_connections_warm(connection: Connection) -> None:
    """Run until it is cancelled. It sends nothing to a pool in one data centre."""

    async def send_request(node_index: int, is_download: bool) -> None:
        with suppress(RefusalError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                attempt = Attempt(connection, node_index, connection.node_urls[node_index])
                # A node closes a connection that no member has used after 20 s.
                await attempt.send_request(Request("GET", "/v1/time", int, uses_download_connection=is_download))

    await connection.monitor.distances.is_measured.wait()
    while True:
        node_index, refresh_at = connection.node_index, time.monotonic() + REFRESH_INTERVAL_S
        if not connection.request_count:  # Otherwise it would open a second connection beside the one in use.
            await send_request(node_index, is_download=False)
        await send_request(node_index, is_download=True)
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if connection.node_index != node_index or time.monotonic() >= refresh_at:
                break
