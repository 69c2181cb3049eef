"""Requests between nodes on the control port: heartbeats, transfer reports and the close of a round."""

import asyncio
import hmac
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing
from typing import Self, TypeVar, cast

import aiohttp
from aiohttp import web

from coframe.concurrency.name_lookups import HostResolver
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.releases import RELEASE, RELEASE_HEADER
from coframe.storage.congestion import MIN_LONG_NODE_PATH_S, select_congestion_control
from coframe.storage.tls import wrap_server_protocol

PATH_PREFIX = "/v3"  # A node before release 0.5.0 serves another prefix, and so counts as lost.
READ_BUFFER_SIZE = 1 << 20
MAX_REQUEST_SIZE = 16 << 20
INTEGRITY_STATUS = 422

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class ControlClient:
    """Requests have no total timeout: callers give up when the heartbeats of the other node stop."""

    def __init__(self, runtime: NodeRuntime) -> None:
        self._settings = runtime.settings
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, ssl=runtime.peer_client_ssl_context or False, resolver=HostResolver()
            ),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=FAILURE_TIMEOUT_S),
            headers={"Authorization": f"Bearer {runtime.peer_token}"},
            auto_decompress=False,
            read_bufsize=READ_BUFFER_SIZE,
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    @asynccontextmanager
    async def open_reply(
        self, node_index: int, path: str, message: Message | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = self._settings.get_control_url(node_index) + PATH_PREFIX + path
        certificate_host = self._settings.nodes[node_index].host
        try:
            async with self._session.post(
                url, data=encode_message(message), server_hostname=certificate_host
            ) as response:
                if response.status != 200:
                    error_type = IntegrityError if response.status == INTEGRITY_STATUS else UnavailableError
                    raise error_type(f"node {node_index} failed {path}: {await response.text()}")
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"node {node_index} did not answer {path}: {error!r}") from error

    async def call(self, node_index: int, path: str, reply_type: type[T], message: Message | None = None) -> T:
        async with self.open_reply(node_index, path, message) as response:
            return decode_message(await response.read(), reply_type)


async def run_handler(handler: Handler, request: web.Request) -> web.StreamResponse:
    try:
        return await handler(request)
    except CoframeError as error:
        return web.Response(status=INTEGRITY_STATUS if isinstance(error, IntegrityError) else 503, text=str(error))


async def add_release_header(_: web.Request, response: web.StreamResponse) -> None:
    response.headers[RELEASE_HEADER] = RELEASE


@asynccontextmanager
async def serve_control(runtime: NodeRuntime, routes: dict[str, Handler]) -> AsyncIterator[None]:
    expected_header = f"Bearer {runtime.peer_token}".encode()

    @web.middleware
    async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        header = request.headers.get("Authorization", "").encode(errors="surrogateescape")
        if not hmac.compare_digest(header, expected_header):
            return web.Response(status=401, text="the control port admits only the nodes of this pool")
        select_congestion_control(request.transport, MIN_LONG_NODE_PATH_S, limits_pacing=True)
        return await run_handler(handler, request)

    application = web.Application(middlewares=[guard_request], client_max_size=MAX_REQUEST_SIZE)
    application.on_response_prepare.append(add_release_header)
    application.add_routes(web.post(PATH_PREFIX + path, handler) for path, handler in routes.items())
    runner = web.AppRunner(application, access_log=None, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        settings = runtime.settings
        port = settings.address.control_port
        create_protocol = wrap_server_protocol(cast(web.Server, runner.server), runtime.peer_server_ssl_context)
        with closing(await asyncio.get_running_loop().create_server(create_protocol, settings.bind_host, port)):
            yield
    finally:
        await runner.cleanup()
