"""The supervisor port: a member's status, and etcd calls on behalf of a node that rejoins. Always mutual TLS."""

import asyncio
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, suppress

import aiohttp
import msgspec
from aiohttp import web

from coframe.concurrency.name_lookups import HostResolver
from coframe.concurrency.tasks import start_task
from coframe.node.detection.round_trips import MAX_ROUND_TRIP_S, RoundTripEstimator
from coframe.node.etcd.guard import MemberStatus
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError, RefusalError, UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.storage.metadata.gateway import EtcdGateway

STATUS_PATH = "/status"
NODE_SET_PATH = "/node-set"
NODE_INDEX_HEADER = "Coframe-Node-Index"  # Of the node that sends a status.
STATUS_TIMEOUT_S = 1.0
CONNECTION_ROUND_TRIP_COUNT = 3  # TCP's handshake, TLS's, and the request.
# A ValueError comes from a malformed host, which 0.2.0 accepted into the node set.
CONNECTION_ERRORS = (aiohttp.ClientError, OSError, ValueError)

OwnCalls = Mapping[str, Callable[[bytes], Awaitable[object]]]
RoundTrips = defaultdict[NodeAddress, RoundTripEstimator]


class OtherNodeError(CoframeError):
    """A node with another index answers at the address, as one that the pool has removed does until it is stopped."""

    def __init__(self, actual_index: str, expected_index: int, status: MemberStatus) -> None:
        super().__init__(f"node {actual_index} answers at the address of node {expected_index}")
        self.status = status


@asynccontextmanager
async def serve_supervisor_api(
    directory: NodeDirectory,
    settings: NodeSettings,
    gateway: EtcdGateway,
    get_status: Callable[[], MemberStatus],
    adopt_node_set: Callable[[NodeSet, str | None], object],
    own_calls: OwnCalls,
) -> AsyncIterator[None]:
    """``own_calls`` has the methods of ``supervisor_calls.py``. Each gets the request's body."""

    async def handle_status(_request: web.Request) -> web.Response:
        headers = {NODE_INDEX_HEADER: str(settings.node_index)}
        return web.Response(body=encode_message(get_status()), content_type="application/json", headers=headers)

    async def handle_node_set(request: web.Request) -> web.Response:
        adopt_node_set(decode_message(await request.read(), NodeSet), request.query.get("pool"))
        return web.Response(status=204)

    async def forward_call(request: web.Request) -> web.Response:
        try:
            if (method := request.match_info["method"]) in own_calls:
                reply = await own_calls[method](await request.read())
            else:
                reply = await gateway.call_once(method, await request.json())
        except UnavailableError as error:
            return web.Response(status=503, text=error.message)
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    application = web.Application()
    application.add_routes(
        [
            web.get(STATUS_PATH, handle_status),
            web.put(NODE_SET_PATH, handle_node_set),
            web.post("/v3/{method:.+}", forward_call),
        ]
    )
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1, handler_cancellation=True)
    await runner.setup()
    try:
        port, ssl_context = settings.address.supervisor_port, directory.create_node_server_context()
        await web.TCPSite(runner, settings.bind_host, port, ssl_context=ssl_context).start()
        yield
    finally:
        await runner.cleanup()


def get_status_timeout_s(round_trip_s: float) -> float:
    return STATUS_TIMEOUT_S + CONNECTION_ROUND_TRIP_COUNT * round_trip_s


def open_status_session(ssl_context: ssl.SSLContext) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=ssl_context, resolver=HostResolver()))


async def fetch_replies(
    session: aiohttp.ClientSession, nodes: Sequence[NodeAddress], round_trips: RoundTrips | None = None
) -> list[MemberStatus | Exception]:
    """Return every node's status, or the error if it does not reply in time. Each reply updates ``round_trips``."""
    estimators = defaultdict(RoundTripEstimator) if round_trips is None else round_trips

    async def send_request(index: int, node: NodeAddress) -> MemberStatus | Exception:
        sent_at, timeout_s = time.monotonic(), get_status_timeout_s(MAX_ROUND_TRIP_S)
        try:
            async with asyncio.timeout(timeout_s), session.get(node.supervisor_url + STATUS_PATH) as response:
                status = decode_message(await response.read(), MemberStatus)
                estimators[node].record_sample(time.monotonic() - sent_at, sent_at)
                actual_index = response.headers.get(NODE_INDEX_HEADER, str(index))
                return status if actual_index == str(index) else OtherNodeError(actual_index, index, status)
        except (*CONNECTION_ERRORS, RefusalError) as error:
            return error

    async def fetch_reply(index: int, node: NodeAddress) -> MemberStatus | Exception:
        # A late request continues. On a link of unknown length, its connection lets the next one succeed.
        request = start_task(send_request(index, node))
        await asyncio.wait([request], timeout=get_status_timeout_s(estimators[node].round_trip_ms / 1000))
        return request.result() if request.done() else TimeoutError()

    return list(await asyncio.gather(*map(fetch_reply, range(len(nodes)), nodes)))


async def send_node_set(
    session: aiohttp.ClientSession, node: NodeAddress, node_set: NodeSet, pool_id: str | None, round_trip_s: float
) -> None:
    """Try once, and ignore any failure."""
    url = f"{node.supervisor_url}{NODE_SET_PATH}?pool={pool_id or ''}"
    with suppress(*CONNECTION_ERRORS):
        async with asyncio.timeout(get_status_timeout_s(round_trip_s)), session.put(url, data=encode_message(node_set)):
            pass


async def fetch_statuses(directory: NodeDirectory, nodes: Sequence[NodeAddress]) -> list[MemberStatus | None]:
    """Ask once, with the certificate in ``directory``. The status of an unreachable node is None."""
    async with open_status_session(directory.create_node_client_context()) as session:
        return [reply if isinstance(reply, MemberStatus) else None for reply in await fetch_replies(session, nodes)]
