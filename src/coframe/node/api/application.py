"""Builds the HTTP application: authentication, roles, limits and the translation of errors."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial

import structlog
from aiohttp import web

from coframe.node.api import (
    chain_routes,
    checkpoint_routes,
    error_report_routes,
    member_routes,
    node_routes,
    proof_routes,
    restore_routes,
    submission_routes,
)
from coframe.node.api.bodies import close_bypassed_connection
from coframe.node.api.calls import Call, Route
from coframe.node.api.connections import ConnectionGuard
from coframe.node.api.context import ApiContext
from coframe.node.control import add_release_header
from coframe.node.http_buffers import build_reply
from coframe.node.rate_limits import MemberLimits
from coframe.protocol.authorization import verify_authorization
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.rounds import Refusal
from coframe.storage.blobs.file_io import STORAGE_FULL_ERRORS

ROUTES = [
    *submission_routes.ROUTES,
    *chain_routes.ROUTES,
    *checkpoint_routes.ROUTES,
    *error_report_routes.ROUTES,
    *member_routes.ROUTES,
    *node_routes.ROUTES,
    *proof_routes.ROUTES,
    *restore_routes.ROUTES,
]
MAX_MEMBERSHIP_AGE_S = 30.0  # A node that is cut off for longer may have missed a revocation, and answers nothing.
STATUS_CODES = {
    Reason.MALFORMED_REQUEST: 400,
    Reason.INVALID_SIGNATURE: 400,
    Reason.PAYLOAD_HASH_MISMATCH: 400,
    Reason.UNAUTHENTICATED: 401,
    Reason.FORBIDDEN: 403,
    Reason.NOT_ON_ROSTER: 403,
    Reason.SUSPENDED: 403,
    Reason.NOT_FOUND: 404,
    Reason.REQUEST_TOO_LARGE: 413,
    Reason.UPLOAD_LIMIT: 413,
    Reason.RATE_LIMITED: 429,
    Reason.UNAVAILABLE: 503,
    Reason.NODE_BUSY: 503,
    Reason.STORAGE_FULL: 507,
}
CONFLICT_STATUS_CODE = 409
REFUSAL_PAUSE_S = 0.5

logger = structlog.get_logger()


def build_refusal(reason: Reason, message: str) -> web.Response:
    return build_reply(Refusal(reason, message), STATUS_CODES.get(reason, CONFLICT_STATUS_CODE))


@web.middleware
async def translate_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    try:
        return await handler(request)
    except RefusalError as error:
        response = build_refusal(error.reason, error.message)
        if error.reason in (Reason.RATE_LIMITED, Reason.UNAUTHENTICATED):
            # A connection's requests are served in order, so this bounds the cost of a caller that ignores refusals.
            with suppress(ConnectionError):
                await response.prepare(request)
                await response.write_eof()
                await asyncio.sleep(REFUSAL_PAUSE_S)
        return response
    except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
        return build_refusal(Reason.NOT_FOUND, f"there is no endpoint {request.method} {request.path[:200]!a}")
    except web.RequestPayloadError as error:
        return build_refusal(Reason.MALFORMED_REQUEST, f"the request body is not valid HTTP: {error}")
    except (IntegrityError, OSError) as error:
        if not isinstance(error, ConnectionError):
            logger.warning("request_failed", method=request.method, path=request.path, error=repr(error))
        is_full = isinstance(error, OSError) and error.errno in STORAGE_FULL_ERRORS
        return build_refusal(Reason.STORAGE_FULL if is_full else Reason.UNAVAILABLE, f"this node failed: {error}")


def create_application(context: ApiContext, guard: ConnectionGuard, extra_routes: Iterable[Route]) -> web.Application:
    limits = MemberLimits()

    def verify_request(request: web.Request) -> Call:
        header, pool = request.headers.get("Authorization", ""), context.runtime.identity.public_key
        return Call(context, request, *verify_authorization(header, pool, request.method, request.raw_path))

    async def handle_route(route: Route, request: web.Request) -> web.StreamResponse:
        call = verify_request(request)
        context.view.require_contact(MAX_MEMBERSHIP_AGE_S)
        member = await context.membership.authenticate_key(call.public_key)
        guard.record_request(request, member.name)
        with limits.admit_request(member):
            if member.role not in route.roles:
                roles = " or ".join(sorted(route.roles))
                message = f"{route.method} {route.path} needs the role {roles}, but {member.name!r} is {member.role}"
                raise RefusalError(Reason.FORBIDDEN, message)
            reply = await route.handler(call, member)
            return reply if isinstance(reply, web.StreamResponse) else build_reply(reply)

    async def handle_unenrolled_key(handler: Callable[[Call], Awaitable[Member]], request: web.Request) -> web.Response:
        return build_reply(await handler(verify_request(request)))

    async def handle_health(request: web.Request) -> web.Response:
        guard.record_request(request)
        return web.Response(text="alive\n")

    async def handle_readiness(request: web.Request) -> web.Response:
        guard.record_request(request)
        context.view.require_contact()
        if (failure := await context.runtime.metadata.find_write_failure()) is not None:
            raise UnavailableError(failure)
        return web.Response(text="ready\n")

    application = web.Application(middlewares=[translate_errors])
    application.on_response_prepare.extend((close_bypassed_connection, add_release_header))
    application.add_routes(
        web.route(route.method, route.path, partial(handle_route, route)) for route in (*ROUTES, *extra_routes)
    )
    application.add_routes(
        web.post(path, partial(handle_unenrolled_key, handler))
        for path, handler in member_routes.UNENROLLED_KEY_HANDLERS.items()
    )
    application.add_routes([web.get("/health", handle_health), web.get("/ready", handle_readiness)])
    return application
