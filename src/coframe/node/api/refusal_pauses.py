"""Bounds the cost of callers that ignore refusals. A connection's requests are served in order, so it is paused."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

REFUSAL_PAUSE_S = 0.5
ANONYMOUS_REFUSALS_PER_S = 200  # Over all connections that wait for their replies.
IS_MEMBER = web.RequestKey("is_member", bool)


def record_caller(request: web.Request, is_member: bool) -> None:
    """No member's limits apply to another caller, so every refusal of its request is followed by a pause."""
    request[IS_MEMBER] = is_member


def create_pause_middleware(
    on_anonymous_refusal: Callable[[asyncio.BaseTransport | None], None] = lambda _: None,
) -> Middleware:
    anonymous_count = 0

    @web.middleware
    async def pause_after_refusal(request: web.Request, handler: Handler) -> web.StreamResponse:
        nonlocal anonymous_count
        response = await handler(request)
        is_limited = response.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.TOO_MANY_REQUESTS)
        if not is_limited and (response.status < HTTPStatus.BAD_REQUEST or request.get(IS_MEMBER, True)):
            return response
        is_anonymous = not request.get(IS_MEMBER, False)
        anonymous_count += is_anonymous
        if is_anonymous:
            on_anonymous_refusal(request.transport)
        try:
            with suppress(ConnectionError):
                await response.prepare(request)
                await response.write_eof()
                await asyncio.sleep(max(REFUSAL_PAUSE_S, is_anonymous * anonymous_count / ANONYMOUS_REFUSALS_PER_S))
        finally:
            anonymous_count -= is_anonymous
        return response

    return pause_after_refusal
