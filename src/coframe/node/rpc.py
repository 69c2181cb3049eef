"""The client and the server of all requests between nodes, except those for blobs: JSON messages over HTTP.

Each core worker serves it on the control port, and each supervisor on the supervisor port.
"""

import asyncio
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from contextlib import asynccontextmanager, closing
from typing import NamedTuple, cast

import aiohttp
from aiohttp import web

from coframe.concurrency.name_lookups import HostResolver
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.releases import RELEASE, RELEASE_HEADER
from coframe.storage.tls import wrap_server_protocol

READ_BUFFER_SIZE = 1 << 20
MAX_REQUEST_SIZE = 256 << 20  # Above a late audit's ``MAX_TRANSCRIPT_SIZE``.
INTEGRITY_STATUS = 422

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class Endpoint(NamedTuple):
    name: str  # For error messages.
    url: str
    certificate_host: str | None = None  # By default the host of ``url``.


def create_session(
    ssl_context: ssl.SSLContext | None, headers: Mapping[str, str] | None = None, connect_timeout_s: float | None = None
) -> aiohttp.ClientSession:
    """Requests have no total timeout: each caller sets its own, or follows the other node's heartbeats."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=ssl_context or False, resolver=HostResolver()),
        timeout=aiohttp.ClientTimeout(total=None, sock_connect=connect_timeout_s),
        headers=headers,
        auto_decompress=False,
        read_bufsize=READ_BUFFER_SIZE,
    )


@asynccontextmanager
async def send_request(
    session: aiohttp.ClientSession, endpoint: Endpoint, path: str, message: object = None, method: str = "POST"
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Yield the successful response. Raises the handler's ``IntegrityError``, or else ``UnavailableError``."""
    body = None if method == "GET" else encode_message(message)
    try:
        async with session.request(
            method, endpoint.url + path, data=body, server_hostname=endpoint.certificate_host
        ) as response:
            if response.status not in (200, 204):
                error_type = IntegrityError if response.status == INTEGRITY_STATUS else UnavailableError
                text = (await response.read()).decode(errors="replace")
                raise error_type(f"{endpoint.name} failed {path}: {text}")
            yield response
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{endpoint.name} did not answer {path}: {error!r}") from error


async def run_handler(handler: Handler, request: web.Request) -> web.StreamResponse:
    try:
        return await handler(request)
    except CoframeError as error:
        return web.Response(status=INTEGRITY_STATUS if isinstance(error, IntegrityError) else 503, text=str(error))


async def add_release_header(_: web.Request, response: web.StreamResponse) -> None:
    response.headers[RELEASE_HEADER] = RELEASE


@asynccontextmanager
async def serve_routes(
    routes: Iterable[web.RouteDef],
    host: str,
    port: int,
    ssl_context: ssl.SSLContext | None,
    check_request: Callable[[web.Request], web.Response | None] = lambda _: None,
) -> AsyncIterator[None]:
    """``check_request`` runs before each handler, and refuses the request by returning a response."""

    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        refusal = check_request(request)
        return await run_handler(handler, request) if refusal is None else refusal

    application = web.Application(middlewares=[handle_request], client_max_size=MAX_REQUEST_SIZE)
    application.on_response_prepare.append(add_release_header)
    application.add_routes(routes)
    runner = web.AppRunner(application, access_log=None, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        create_protocol = wrap_server_protocol(cast(web.Server, runner.server), ssl_context)
        with closing(await asyncio.get_running_loop().create_server(create_protocol, host, port)):
            yield
    finally:
        await runner.cleanup()
