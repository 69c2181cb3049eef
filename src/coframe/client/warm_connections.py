"""Keeps connections to a site's node open, so that no transfer starts with the two round trips of a handshake."""

import asyncio
import time
from contextlib import suppress

from coframe.client.attempt import Attempt
from coframe.client.connection import Connection
from coframe.client.requests import Request
from coframe.protocol.errors import RefusalError

CONNECTION_COUNT = 2  # The update is downloaded while the outcome is polled.
REFRESH_INTERVAL_S = 25.0  # The client closes a connection that is idle for 60 s.
CHECK_INTERVAL_S = 1.0
REQUEST_TIMEOUT_S = 10.0


async def keep_connections_warm(connection: Connection) -> None:
    """Run until it is cancelled. It sends nothing to a pool in one data centre."""

    async def send_request(node_index: int) -> None:
        with suppress(RefusalError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                attempt = Attempt(connection, node_index, connection.node_urls[node_index])
                await attempt.send_request(Request("GET", "/v1/time", int))  # A node closes anonymous ones early.

    await connection.monitor.distances.is_measured.wait()
    while True:
        node_index, refresh_at = connection.node_index, time.monotonic() + REFRESH_INTERVAL_S
        await asyncio.gather(*(send_request(node_index) for _ in range(CONNECTION_COUNT)))
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if connection.node_index != node_index or time.monotonic() >= refresh_at:
                break
