"""Requests between nodes on the control port: heartbeats, transfer reports and the close of a round."""

import hmac
from contextlib import AbstractAsyncContextManager
from typing import Self, TypeVar

import aiohttp
from aiohttp import web
from msgspec import Raw

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.rpc import Endpoint, Handler, create_session, send_request, serve_routes
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Message, decode_message
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.congestion import MIN_LONG_NODE_PATH_S, select_congestion_control

PATH_PREFIX = "/v4"  # A node before release 0.6.0 serves another prefix, and so counts as lost.

T = TypeVar("T")


class ControlClient:
    """Requests have no total timeout: callers give up when the heartbeats of the other node stop."""

    def __init__(self, runtime: NodeRuntime) -> None:
        self._settings = runtime.settings
        headers = {"Authorization": f"Bearer {runtime.peer_token}"}
        self._session = create_session(runtime.peer_client_ssl_context, headers, FAILURE_TIMEOUT_S)
        self._update_session = create_session(runtime.peer_client_ssl_context, headers, FAILURE_TIMEOUT_S)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()
        await self._update_session.close()

    def open_reply(
        self, node_index: int, path: str, message: Message | Raw | None = None, is_update: bool = False
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        """Updates have their own connections. One that has carried only heartbeats needs TCP's slow start."""
        url = self._settings.get_control_url(node_index) + PATH_PREFIX
        endpoint = Endpoint(f"node {node_index}", url, self._settings.nodes[node_index].host)
        return send_request(self._update_session if is_update else self._session, endpoint, path, message)

    async def call(self, node_index: int, path: str, reply_type: type[T], message: Message | Raw | None = None) -> T:
        """A reply that does not decode counts as none."""
        async with self.open_reply(node_index, path, message) as response:
            content = await response.read()
        try:
            return decode_message(content, reply_type)
        except RefusalError as error:
            raise UnavailableError(f"node {node_index} sent a malformed reply to {path}: {error.message}") from error


def serve_control(runtime: NodeRuntime, routes: dict[str, Handler]) -> AbstractAsyncContextManager[None]:
    settings, expected_header = runtime.settings, f"Bearer {runtime.peer_token}".encode()

    def check_request(request: web.Request) -> web.Response | None:
        header = request.headers.get("Authorization", "").encode(errors="surrogateescape")
        if not hmac.compare_digest(header, expected_header):
            return web.Response(status=401, text="the control port admits only the nodes of this pool")
        select_congestion_control(request.transport, MIN_LONG_NODE_PATH_S, limits_pacing=True)
        return None

    definitions = [web.post(PATH_PREFIX + path, handler) for path, handler in routes.items()]
    port, ssl_context = settings.address.control_port, runtime.peer_server_ssl_context
    return serve_routes(definitions, settings.bind_host, port, ssl_context, check_request)
