"""The dashboard's endpoints in one API worker, their authentication, and the upkeep of the round index."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import structlog
from aiohttp import BasicAuth, web
from msgspec.structs import replace
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4

from coframe.concurrency.tasks import run_until_first
from coframe.node.api.application import build_refusal
from coframe.node.api.calls import ANY_ROLE, ANY_STATE, MONITORING_ROLES, STATUS_READER_ROLES, Call, Route
from coframe.node.api.connections import ConnectionGuard
from coframe.node.api.context import ApiContext
from coframe.node.api.error_report_routes import read_error_reports
from coframe.node.api.interim_replies import wait_with_interim_replies
from coframe.node.api.refusal_pauses import record_caller
from coframe.node.control import ControlClient
from coframe.node.dashboard.metrics import render_metrics
from coframe.node.dashboard.pages import OpenRound, Pages, normalize_name
from coframe.node.dashboard.request_counters import RequestCounters
from coframe.node.dashboard.round_index import INDEX_FILE_NAME, RoundIndex
from coframe.node.dashboard.status import (
    describe_member,
    read_members,
    read_pool_status,
    read_round_activity,
    read_site_errors,
    read_status,
)
from coframe.node.health.node_checks import keep_connections_open
from coframe.node.health.node_health import fetch_health
from coframe.node.rounds.opener import get_local_bytes, get_site_bytes
from coframe.node.rounds.progress import fetch_round_times, fetch_routing
from coframe.protocol.administration import MAX_MEMBERSHIP_AGE_S
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.read_tokens import verify_read_token
from coframe.protocol.rounds import Refusal, RoundReport
from coframe.protocol.stalls import PROGRESS_PATH, PoolProgress
from coframe.protocol.status import ENROLLED_STATES, MEMBER_STATUS_PATH, STATUS_PATH, MemberStatus, PoolStatus
from coframe.replay.explanation import explain_round
from coframe.replay.round_facts import RecordSource, fetch_round_facts

INDEX_INTERVAL_S = 10.0
INDEX_PAUSE_S = 0.02  # Between two reports, so that rebuilding the index leaves the worker time for round traffic.
ROUNDS_INDEXED_PER_PAGE = 10
OLDER_REPORT_TIMEOUT_S = 3.0  # For a page. Such a report may be in an archive that does not answer.
PROGRESS_CACHE_S = 5.0
METADATA_TIMEOUT_S = 6.0  # Covers an election between regions. Prometheus abandons a scrape after 10 s.
CLIENT_CLOSED_STATUS = 499
CHALLENGE = 'Basic realm="Coframe: any user name, and a token from coframe pool token as the password"'

VIEWER_PATHS = ("/metrics", "/dashboard", "/dashboard/rounds")  # Their content names no site.
CALLER_KEY = web.RequestKey("dashboard_caller", Member)

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
Renderer = Callable[[ApiContext, web.Request], Awaitable[str]]
logger = structlog.get_logger()


class Dashboard:
    def __init__(self, context: ApiContext, control: ControlClient, worker_index: int) -> None:
        runtime = context.runtime
        self._context = context
        self._control = control
        self._worker_index = worker_index
        self._index = RoundIndex(runtime.data_directory / INDEX_FILE_NAME)
        self._pages = Pages(self._index, runtime.identity.pool_id, runtime.settings.node_index)
        self._page_lock = asyncio.Lock()  # However many browsers are open, a worker builds one page at a time.
        self._progress = 0.0, PoolProgress()  # When the answer expires, and the answer.
        self._has_room = True  # The last known value, so that a scrape that times out does not reset an alert.
        self.signed_routes = [
            Route("GET", "/v1/capacity", ANY_ROLE, self._has_capacity, ANY_STATE),
            Route("GET", PROGRESS_PATH, ANY_ROLE, self._get_progress, ANY_STATE),
            Route("GET", STATUS_PATH, MONITORING_ROLES, self._get_status, ANY_STATE),
            Route("GET", MEMBER_STATUS_PATH, STATUS_READER_ROLES, self._list_members, ANY_STATE),
        ]

    def attach(self, application: web.Application, guard: ConnectionGuard) -> None:
        """Add the routes that take a read token, and count the requests of all routes. Call it last."""
        pages = {
            "/dashboard/rounds": self._render_rounds,
            r"/dashboard/rounds/{number:[0-9]{1,15}}": self._render_round,
            "/dashboard/sites": self._render_sites,
            "/dashboard/site": self._render_site,
        }
        handlers: dict[str, Handler] = {path: partial(self._serve_page, render) for path, render in pages.items()}
        for path, handler in (handlers | {"/dashboard": self._serve_overview, "/metrics": self._serve_metrics}).items():
            application.router.add_route("GET", path, partial(self._handle_with_token, guard, handler))
        for path in ("/", "/dashboard/"):
            application.router.add_route("GET", path, _redirect_to_overview)
        routes = [(route.method, route.resource.canonical) for route in application.router.routes() if route.resource]
        self._counters = RequestCounters(self._context.runtime.data_directory / "metrics", self._worker_index, routes)
        application.middlewares.insert(1, self._render_errors)  # The first one sends a refusal before it pauses.
        application.middlewares.insert(0, self._count_request)

    async def run(self) -> None:
        """Keep the connections to the nodes open and, in the first worker, the index complete."""
        keep_open = keep_connections_open(self._context.runtime, self._control)
        await run_until_first(self._index_reports(), self._index_openings(), keep_open)

    async def _index_openings(self) -> None:
        view, opened_at_ms = self._context.view, 0
        while True:
            while self._worker_index or view.state.opened_at_ms in (0, opened_at_ms):  # It is 0 after a restore.
                await view.changes.wait_for_change(None)
            opened_at_ms = view.state.opened_at_ms
            with suppress(CoframeError):
                await asyncio.to_thread(self._index.add_opening, view.state.round_number, opened_at_ms)

    async def _index_reports(self) -> None:
        while True:
            await asyncio.sleep(INDEX_INTERVAL_S)
            if self._worker_index == 0:
                with suppress(CoframeError):
                    await self._index_rounds(self._context, None, INDEX_PAUSE_S)

    @web.middleware
    async def _count_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        started_at, status = time.monotonic(), 500
        try:
            response = await handler(request)
            status = response.status
            return response
        except asyncio.CancelledError:
            status = CLIENT_CLOSED_STATUS
            raise
        finally:
            resource = request.match_info.route.resource
            route = resource.canonical if resource else ""
            self._counters.record_request(request.method, route, status, time.monotonic() - started_at)

    @web.middleware
    async def _render_errors(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Turn a refusal into a page if a browser asks."""
        response = await handler(request)
        if response.status < 400 or response.prepared or "text/html" not in request.headers.get("Accept", ""):
            return response
        if isinstance(response, web.Response) and isinstance(response.body, bytes):
            page = self._build_page(self._pages.render_error(decode_message(response.body, Refusal)), response.status)
            if "WWW-Authenticate" in response.headers:
                page.headers["WWW-Authenticate"] = CHALLENGE
            return page
        return response

    async def _handle_with_token(
        self, guard: ConnectionGuard, handler: Handler, request: web.Request
    ) -> web.StreamResponse:
        try:
            member = await self._authenticate_token(request.headers.get("Authorization", ""))
        except RefusalError as error:
            if error.reason != Reason.UNAUTHENTICATED:
                raise
            response = build_refusal(error.reason, error.message)
            response.headers["WWW-Authenticate"] = CHALLENGE
            return response
        guard.record_request(request, member.name, member.is_reader)
        record_caller(request, is_member=True)
        with self._context.limits.admit_request(member):
            if member.role not in (roles := MONITORING_ROLES if request.path in VIEWER_PATHS else STATUS_READER_ROLES):
                cause = f"{member.name!r} is {member.role}"
                raise RefusalError(
                    Reason.FORBIDDEN, f"{request.path} needs the role {' or '.join(sorted(roles))}, but {cause}"
                )
            if request.path not in VIEWER_PATHS:
                await self._context.ledger.log.require_serving()
            request[CALLER_KEY] = member
            return await handler(request)

    async def _authenticate_token(self, header: str) -> Member:
        scheme, _, token = header.partition(" ")
        if scheme.lower() != "bearer":
            try:
                token = BasicAuth.decode(header).password
            except ValueError as error:
                message = "send a token from `coframe pool token` as a Bearer token or as the Basic password"
                raise RefusalError(Reason.UNAUTHENTICATED, message) from error
        public_key = verify_read_token(token.strip(), self._context.runtime.identity.pool_id, time.time())
        self._context.view.require_contact(MAX_MEMBERSHIP_AGE_S)
        return await self._context.membership.authenticate_key(public_key, outage_count=self._context.view.outage_count)

    async def _get_status(self, call: Call, caller: Member) -> PoolStatus:
        status = asyncio.ensure_future(read_pool_status(self._context, self._control, not caller.is_reader, caller))
        await wait_with_interim_replies(call.request, status)
        return status.result()

    async def _has_capacity(self, call: Call, caller: Member) -> bool:
        """Return whether the nodes that this one reaches have disk space for a round."""
        return (await self._get_progress(call, caller)).has_capacity

    async def _get_progress(self, _: Call, __: Member) -> PoolProgress:
        if time.monotonic() >= self._progress[0]:
            self._progress = time.monotonic() + PROGRESS_CACHE_S, self._progress[1]
            node_index = self._context.runtime.settings.node_index
            health, times = await asyncio.gather(
                fetch_health(self._control, node_index), fetch_round_times(self._control, node_index)
            )
            stall = times.stall.remove_detail() if times and times.stall else None
            self._progress = self._progress[0], PoolProgress(health is None or health.has_capacity, stall)
        return self._progress[1]

    async def _list_members(self, _: Call, __: Member) -> list[MemberStatus]:
        return await read_members(await self._context.open_snapshot())

    async def _has_room_for_round(self, context: ApiContext, status: PoolStatus) -> bool:
        """``NodeHealth.has_capacity`` is the pool's, and stays true while the other nodes make up for this one."""
        config = await context.records.get_config((await context.ledger.get_settings()).config)
        site_count = sum(count for state, count in status.site_counts.items() if state in ENROLLED_STATES)
        return await context.runtime.blobs.has_room_for_share(
            site_count * get_site_bytes(config), get_local_bytes(config, context.runtime.settings.storage)
        )

    async def _serve_metrics(self, _: web.Request) -> web.Response:
        health, status = await fetch_health(self._control, self._context.runtime.settings.node_index), None
        with suppress(CoframeError, TimeoutError):
            async with asyncio.timeout(METADATA_TIMEOUT_S):
                status = await read_status(context := await self._context.open_snapshot(), self._control, [])
                is_roster_lost = status.round is None and status.head_revision + status.skipped_round_count > 0
                if status.format_version is None or is_roster_lost:  # The pool's metrics would be wrong.
                    status = None
                else:
                    self._has_room = await self._has_room_for_round(context, status)
        if health is not None and not self._has_room:
            health = replace(health, has_capacity=False)
        settings = self._context.runtime.settings
        slow_nodes = (await fetch_routing(self._control, settings.node_index)).slow_nodes
        slowness = {str(index): index in slow_nodes for index in range(settings.node_count)}
        body = render_metrics(slowness, health, status, self._counters.collect_metrics())
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _serve_page(self, render: Renderer, request: web.Request) -> web.Response:
        context = await self._context.open_snapshot()  # Before the lock, so that requests share the round trip.
        async with self._page_lock:
            await self._index_rounds(context, ROUNDS_INDEXED_PER_PAGE, 0)
            if attempts := await context.ledger.list_attempts():
                await asyncio.to_thread(self._index.add_attempts, attempts, context.view.state.ended_round_number + 1)
            return self._build_page(await render(context, request))

    def _build_page(self, page: str, status: int = 200) -> web.Response:
        headers = {
            "Content-Security-Policy": self._pages.content_security_policy,
            "Cache-Control": "no-store",
            "Referrer-Policy": "no-referrer",
            "X-Content-Type-Options": "nosniff",
        }
        return web.Response(text=page, status=status, content_type="text/html", headers=headers)

    async def _serve_overview(self, request: web.Request) -> web.Response:
        caller = request[CALLER_KEY]
        status = await read_pool_status(self._context, self._control, not caller.is_reader, caller)
        return await self._serve_page(lambda *_: asyncio.to_thread(self._pages.render_overview, status), request)

    async def _render_rounds(self, context: ApiContext, _: web.Request) -> str:
        return await asyncio.to_thread(self._pages.render_rounds, await self._find_withheld_revision(context))

    async def _find_withheld_revision(self, context: ApiContext) -> int | None:
        head = context.view.state.head.number
        return head if await context.ledger.log.limit_to_final(head) < head else None

    async def _render_round(self, context: ApiContext, request: web.Request) -> str:
        round_number = int(request.match_info["number"])
        if round_number > context.view.state.ended_round_number:
            activity = await read_round_activity(context)
            status = await read_status(context, self._control, [], activity)
            if (live := status.round) is not None and live.number == round_number and live.phase != "ended":
                first_round = await context.delta_reads.fetch_first_report_round(request[CALLER_KEY])
                contributions = activity.contributions if round_number >= first_round else []
                return await asyncio.to_thread(self._pages.render_live_round, live, contributions)
        read_report = partial(self._read_authorized_report, context, caller := request[CALLER_KEY])
        if (report := await read_report(round_number)) is None:
            raise RefusalError(Reason.NOT_FOUND, f"round {round_number} has not opened")
        ledger = context.ledger
        source = RecordSource(
            context.records.read_message,
            ledger.get_revision,
            read_report,
            ledger.list_attempts,
            partial(read_error_reports, context, reader=caller),
        )
        facts = await fetch_round_facts(source, report)
        # The index also has the refusals that reports after those of ``facts`` list.
        facts = facts._replace(
            attempts=[*await asyncio.to_thread(self._index.list_refusals, round_number), *facts.attempts]
        )
        deadline_s, withheld = report.record.deadline_ms / 1000, await self._find_withheld_revision(context)
        return await asyncio.to_thread(lambda: self._pages.render_round(explain_round(facts), deadline_s, withheld))

    async def _render_sites(self, context: ApiContext, request: web.Request) -> str:
        search, order = request.query.get("search", ""), request.query.get("order", "")
        members = await read_members(context)
        errors = await read_site_errors(context, members, request[CALLER_KEY])
        first_round = await context.delta_reads.fetch_first_report_round(request[CALLER_KEY])
        open_round = await self._read_open_round(context, first_round)
        return await asyncio.to_thread(
            self._pages.render_sites, members, open_round, search, order, errors, first_round
        )

    async def _render_site(self, context: ApiContext, request: web.Request) -> str:
        name, state = request.query.get("name", ""), context.view.state
        if (member := await context.ledger.get_member(name)) is None:
            members = await context.ledger.list_members()
            member = next((item for item in members if normalize_name(item.name) == normalize_name(name)), None)
        if member is None:
            raise RefusalError(Reason.NOT_FOUND, f"no member is named {name[:200]!r}")
        status = describe_member(member, await context.records.get_standings(state), state)
        first_round = await context.delta_reads.fetch_first_report_round(request[CALLER_KEY])
        open_round = await self._read_open_round(context, first_round, member.name)
        errors = await read_site_errors(context, [status], request[CALLER_KEY])
        return await asyncio.to_thread(self._pages.render_site, status, open_round, errors, first_round)

    async def _read_open_round(self, context: ApiContext, first_round: int, site: str | None = None) -> OpenRound:
        activity = await read_round_activity(context, site)
        await self._index_rounds(context, 1, 0)  # A round may have ended since the request arrived.
        number = activity.state.ended_round_number + 1
        return OpenRound(number, activity.contributions if number >= first_round else [])

    async def _read_authorized_report(
        self, context: ApiContext, caller: Member, round_number: int
    ) -> RoundReport | None:
        if (report := await self._read_report(context, round_number)) is not None:
            await context.delta_reads.require_readable_report(caller, report)
        return report

    async def _read_report(self, context: ApiContext, round_number: int) -> RoundReport | None:
        if not 1 <= round_number <= context.view.state.ended_round_number:
            return None
        # Not through Records.get_ended_round, whose small cache holds the rounds that sites are asking for.
        result = await context.ledger.get_result(round_number)
        return await context.records.read_message(result.report, RoundReport)

    async def _index_rounds(self, context: ApiContext, newest_count: int | None, pause_s: float) -> None:
        """Index the missing rounds among the ``newest_count`` newest; None means the whole window."""
        ended_round = context.view.state.ended_round_number
        for round_number in await asyncio.to_thread(self._index.list_missing_rounds, ended_round):
            if newest_count is not None and round_number <= ended_round - newest_count:
                return
            has_timeout = newest_count is not None and round_number < ended_round
            try:
                async with asyncio.timeout(OLDER_REPORT_TIMEOUT_S if has_timeout else None):
                    report = await self._read_report(context, round_number)
            except (CoframeError, OSError) as error:
                logger.debug("round_not_indexed", round=round_number, error=str(error))
                if has_timeout and isinstance(error, TimeoutError):
                    return
            else:
                if report is not None:
                    await asyncio.to_thread(self._index.add_report, report)
            await asyncio.sleep(pause_s)


async def _redirect_to_overview(_: web.Request) -> web.Response:
    return web.Response(status=302, headers={"Location": "/dashboard"})
