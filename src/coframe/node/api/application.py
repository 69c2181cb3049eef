"""Builds the HTTP application: authentication, roles, limits and the translation of errors."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial

import structlog
from aiohttp import web

from coframe.node.api import (
    approval_routes,
    backup_routes,
    chain_routes,
    change_routes,
    error_report_routes,
    event_routes,
    key_routes,
    late_audit_routes,
    log_routes,
    member_routes,
    node_routes,
    proof_routes,
    recovery_routes,
    round_copy_routes,
    submission_routes,
)
from coframe.node.api.calls import Call, PoolState, Route, require_pool_state
from coframe.node.api.connections import ConnectionGuard
from coframe.node.api.context import ApiContext
from coframe.node.api.refusal_pauses import create_pause_middleware, record_caller
from coframe.node.api.releases import check_caller_release
from coframe.node.api.request_slots import RequestSlots
from coframe.node.http_buffers import build_reply
from coframe.node.recovery.entry_content import attribute_entries
from coframe.node.rpc import add_release_header
from coframe.node.state.membership import build_caller_condition
from coframe.protocol.administration import MAX_MEMBERSHIP_AGE_S
from coframe.protocol.authorization import REQUEST_DIGEST_HEADER, compute_request_digest, verify_authorization
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal
from coframe.protocol.trust import TRUST_PATH
from coframe.storage.blobs.fetching import LostPiecesError, MissingPiecesError
from coframe.storage.blobs.file_io import STORAGE_FULL_ERRORS
from coframe.storage.blobs.store import AbsentRoundBlobError
from coframe.storage.metadata.checksums import DamagedRecordError
from coframe.storage.metadata.write_conditions import require_for_writes

ROUTES = [
    *submission_routes.ROUTES,
    *late_audit_routes.ROUTES,
    *chain_routes.ROUTES,
    *change_routes.ROUTES,
    *approval_routes.ROUTES,
    *backup_routes.ROUTES,
    *event_routes.ROUTES,
    *error_report_routes.ROUTES,
    *log_routes.ROUTES,
    *key_routes.ROUTES,
    *member_routes.ROUTES,
    *node_routes.ROUTES,
    *proof_routes.ROUTES,
    *recovery_routes.ROUTES,
    *round_copy_routes.ROUTES,
]
# A stalled etcd delays /ready by this long. It must be well below GRACE_PERIOD_S, by which a site judges that reply.
ALARM_CHECK_TIMEOUT_S = 0.1
STATUS_CODES = {
    Reason.MALFORMED_REQUEST: 400,
    Reason.INVALID_SIGNATURE: 400,
    Reason.PAYLOAD_HASH_MISMATCH: 400,
    Reason.UNAUTHENTICATED: 401,
    Reason.FORBIDDEN: 403,
    Reason.APPROVAL_REQUIRED: 403,
    Reason.SECRET_WITHHELD: 403,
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

logger = structlog.get_logger()


def build_refusal(reason: Reason, message: str) -> web.Response:
    return build_reply(Refusal(reason, message), STATUS_CODES.get(reason, CONFLICT_STATUS_CODE))


@web.middleware
async def translate_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    try:
        return await handler(request)
    except DamagedRecordError as error:  # Its key can name another site.
        logger.warning("request_failed", method=request.method, path=request.path, error=repr(error))
        return build_refusal(Reason.UNAVAILABLE, "a metadata record on this node is damaged; the node's log names it")
    except RefusalError as error:
        return build_refusal(error.reason, error.message)
    except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
        return build_refusal(Reason.NOT_FOUND, f"there is no endpoint {request.method} {request.path[:200]!a}")
    except web.RequestPayloadError as error:
        return build_refusal(Reason.MALFORMED_REQUEST, f"the request body is not valid HTTP: {error}")
    except (IntegrityError, OSError) as error:
        if not isinstance(error, ConnectionError):
            logger.warning("request_failed", method=request.method, path=request.path, error=repr(error))
        is_full = isinstance(error, OSError) and error.errno in STORAGE_FULL_ERRORS
        return build_refusal(Reason.STORAGE_FULL if is_full else Reason.UNAVAILABLE, f"this node failed: {error}")


def create_application(
    context: ApiContext,
    guard: ConnectionGuard,
    extra_routes: Iterable[Route],
    request_slots: RequestSlots | None = None,
) -> web.Application:
    request_slots = request_slots or RequestSlots()

    def verify_request(request: web.Request) -> Call:
        header, pool = request.headers.get("Authorization", ""), context.runtime.identity.pool_id
        return Call(context, request, *verify_authorization(header, pool, request.method, request.raw_path))

    async def handle_route(route: Route, request: web.Request) -> web.StreamResponse:
        if route.method != "PUT":  # An upload waits for its permit instead.
            await request_slots.wait_for_request_slot()
        call = verify_request(request)
        context.view.require_contact(MAX_MEMBERSHIP_AGE_S)
        authenticate_caller = partial(
            context.membership.authenticate_key, call.public_key, route.admits_revoked, context.view.outage_count
        )
        try:
            member = await authenticate_caller()
        except RefusalError as error:
            if route.unenrolled_handler is None or error.reason is not Reason.UNAUTHENTICATED:
                raise
            return await handle_unenrolled_key(route.unenrolled_handler, request)
        guard.record_request(request, member.name, member.is_reader)
        record_caller(request, is_member=True)
        condition = build_caller_condition(member, route.admits_revoked)
        with context.limits.admit_request(member), require_for_writes(condition), attribute_entries(member.name):
            check_caller_release(call, member)
            if member.role not in route.roles:
                roles = " or ".join(sorted(route.roles))
                message = f"{route.method} {route.path} needs the role {roles}, but {member.name!r} is {member.role}"
                raise RefusalError(Reason.FORBIDDEN, message)
            states = route.states
            if member.role is Role.SITE and route.path != TRUST_PATH:  # An upload would end without a receipt.
                context.runtime.keys.require_certified_key()
                if not route.admits_revoked:  # Only an administrator has to act before the nodes can read the log.
                    states -= {PoolState.ADOPTING}
            await context.suspensions.require_continuity()
            await require_pool_state(context.ledger.log, states)
            try:
                reply = await route.handler(replace(call, check_caller=authenticate_caller), member)
            except (AbsentRoundBlobError, MissingPiecesError) as error:  # A client takes either for a deleted blob.
                if conflict := await context.archive_markers.describe_wrong_archive():
                    raise UnavailableError(f"{error.message}, but an archive may: {conflict}") from error
                if isinstance(error, LostPiecesError) and route.handler is chain_routes.get_blob:  # No retry can help.
                    raise RefusalError(Reason.NOT_FOUND, error.message) from error
                raise
            return reply if isinstance(reply, web.StreamResponse) else build_reply(reply)

    async def handle_unenrolled_key(handler: Callable[[Call], Awaitable[object]], request: web.Request) -> web.Response:
        record_caller(request, is_member=False)
        return build_reply(await handler(verify_request(request)))

    async def handle_health(request: web.Request) -> web.Response:
        guard.record_request(request)
        return web.Response(text="alive\n")

    async def handle_readiness(request: web.Request) -> web.Response:
        guard.record_request(request)
        await request_slots.wait_for_probe_slot()
        context.view.require_contact()
        if context.transfers.should_shed_sites:
            raise UnavailableError("this node's blob volume is hung")
        with suppress(TimeoutError):
            async with asyncio.timeout(ALARM_CHECK_TIMEOUT_S):
                if (failure := await context.runtime.metadata.find_write_failure()) is not None:
                    raise UnavailableError(failure)
        context.runtime.keys.require_certified_key()  # Last, and the only `node_busy`: the node is otherwise ready.
        return web.Response(text="ready\n")

    async def add_request_digest(request: web.Request, response: web.StreamResponse) -> None:
        if authorization := request.headers.get("Authorization"):
            response.headers[REQUEST_DIGEST_HEADER] = compute_request_digest(authorization)

    application = web.Application(
        middlewares=[create_pause_middleware(request_slots.record_anonymous_refusal), translate_errors]
    )
    application.on_response_prepare.extend((add_release_header, add_request_digest))
    application.add_routes(
        web.route(route.method, route.path, partial(handle_route, route)) for route in (*ROUTES, *extra_routes)
    )
    application.add_routes(
        web.post(path, partial(handle_unenrolled_key, handler))
        for path, handler in member_routes.UNENROLLED_KEY_HANDLERS.items()
    )
    application.add_routes([web.get("/health", handle_health), web.get("/ready", handle_readiness)])
    application.router.add_get(TRUST_PATH, partial(key_routes.get_chain, context))
    return application
