"""``102 Processing`` tells a site that the node, and not the connection, delays its request."""

import asyncio
import re
import time
from collections.abc import Awaitable

from aiohttp import web

from coframe.concurrency.tasks import run_until_first
from coframe.protocol.routing import INTERIM_INTERVAL_HEADER, QUEUE_TIMEOUT_HEADER

INTERIM_REPLY = b"HTTP/1.1 102 Processing\r\n\r\n"
POLL_INTERVAL_S = 0.5


def get_interim_interval(request: web.Request) -> int | None:
    """Return the seconds between interim replies, or None if the peer on this connection did not ask for any."""
    is_direct = INTERIM_INTERVAL_HEADER.lower() in request.headers.get("Connection", "").lower()
    interval = request.headers.get(INTERIM_INTERVAL_HEADER, "")
    return int(interval) if is_direct and re.fullmatch("[1-9][0-9]?", interval) else None


def get_queue_timeout(request: web.Request) -> int | None:
    """Return for how many seconds a download may wait for its permit, or None if it has no limit."""
    timeout = request.headers.get(QUEUE_TIMEOUT_HEADER, "")
    return int(timeout) if get_interim_interval(request) is None and re.fullmatch("[1-9][0-9]?", timeout) else None


class InterimReplies:
    def __init__(self, request: web.Request, now: float) -> None:
        self._request = request
        self._interval_s = get_interim_interval(request)
        self._replied_at = now

    def send_if_due(self, now: float) -> None:
        if self._interval_s is not None and now - self._replied_at >= self._interval_s:
            self._replied_at = now
            if (transport := self._request.transport) is not None and not transport.is_closing():
                transport.write(INTERIM_REPLY)


async def wait_with_interim_replies(request: web.Request, work: Awaitable[object]) -> None:
    """Await ``work``, before the reply to ``request`` has started."""
    replies = InterimReplies(request, time.monotonic())

    async def send_replies() -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            replies.send_if_due(time.monotonic())

    await run_until_first(work, send_replies())
