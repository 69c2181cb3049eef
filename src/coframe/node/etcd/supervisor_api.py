"""The supervisor port: a member's status, and etcd calls on behalf of a node that rejoins. Always mutual TLS."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, suppress

import aiohttp
import msgspec
from aiohttp import web

from coframe.concurrency.tasks import start_task
from coframe.node.detection.round_trips import MAX_ROUND_TRIP_S, RoundTripEstimator
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.supervisor_calls import CALL_PATH_PREFIX, REQUEST_ERRORS, send_supervisor_request
from coframe.node.node_directory import NodeDirectory
from coframe.node.rpc import create_session, serve_routes
from coframe.node.settings import NodeSettings
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.protocol.releases import OLDEST_PEER_RELEASE, RELEASE_HEADER, get_release_order
from coframe.storage.metadata.gateway import EtcdGateway

STATUS_PATH = "/status"
NODE_SET_PATH = "/node-set"
NODE_INDEX_HEADER = "Coframe-Node-Index"  # Of the node that sends a status.
STATUS_TIMEOUT_S = 1.0
CONNECTION_ROUND_TRIP_COUNT = 3  # TCP's handshake, TLS's, and the request.

OwnCalls = Mapping[str, Callable[[bytes], Awaitable[object]]]
RoundTrips = defaultdict[NodeAddress, RoundTripEstimator]


class OtherNodeError(CoframeError):
    """A node with another index answers at the address, as one that the pool has removed does until it is stopped."""

    def __init__(self, actual_index: str, expected_index: int, status: MemberStatus) -> None:
        super().__init__(f"node {actual_index} answers at the address of node {expected_index}")
        self.status = status


class EarlierReleaseError(CoframeError):
    """A node of 0.5.0 or earlier can read neither this release's status nor its metadata records."""


def serve_supervisor_api(
    directory: NodeDirectory,
    settings: NodeSettings,
    gateway: EtcdGateway,
    get_status: Callable[[], MemberStatus],
    adopt_node_set: Callable[[NodeSet, str | None], object],
    own_calls: OwnCalls,
    *further_routes: web.RouteDef,
) -> AbstractAsyncContextManager[None]:
    """``own_calls`` has the methods of ``supervisor_calls.py``. Each gets the request's body."""

    async def handle_status(_request: web.Request) -> web.Response:
        headers = {NODE_INDEX_HEADER: str(settings.node_index)}
        return web.Response(body=encode_message(get_status()), content_type="application/json", headers=headers)

    async def handle_node_set(request: web.Request) -> web.Response:
        adopt_node_set(decode_message(await request.read(), NodeSet), request.query.get("pool"))
        return web.Response(status=204)

    async def forward_call(request: web.Request) -> web.Response:
        if (method := request.match_info["method"]) in own_calls:
            reply = await own_calls[method](await request.read())
        else:
            reply = await gateway.call_once(method, await request.json())
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    routes = [
        web.get(STATUS_PATH, handle_status),
        web.put(NODE_SET_PATH, handle_node_set),
        web.post(CALL_PATH_PREFIX + "{method:.+}", forward_call),
        *further_routes,
    ]
    port, ssl_context = settings.address.supervisor_port, directory.create_node_server_context()
    return serve_routes(routes, settings.bind_host, port, ssl_context)


def get_status_timeout_s(round_trip_s: float) -> float:
    return STATUS_TIMEOUT_S + CONNECTION_ROUND_TRIP_COUNT * round_trip_s


async def fetch_status(
    session: aiohttp.ClientSession, index: int, url: str, estimator: RoundTripEstimator
) -> MemberStatus | Exception:
    sent_at, timeout_s = time.monotonic(), get_status_timeout_s(MAX_ROUND_TRIP_S)
    try:
        async with asyncio.timeout(timeout_s), send_supervisor_request(session, url, "GET", STATUS_PATH) as response:
            status = decode_message(await response.read(), MemberStatus)
            if get_release_order(response.headers.get(RELEASE_HEADER, "")) < get_release_order(OLDEST_PEER_RELEASE):
                return EarlierReleaseError()
            estimator.record_sample(time.monotonic() - sent_at, sent_at)
            actual_index = response.headers.get(NODE_INDEX_HEADER, str(index))
            return status if actual_index == str(index) else OtherNodeError(actual_index, index, status)
    except REQUEST_ERRORS as error:
        return error


async def fetch_replies(
    session: aiohttp.ClientSession,
    nodes: Sequence[NodeAddress],
    round_trips: RoundTrips | None = None,
    relay_urls: Mapping[int, str] | None = None,
) -> list[MemberStatus | Exception]:
    """Return every node's status, or the error if it does not reply in time. Each reply updates ``round_trips``."""
    estimators = defaultdict(RoundTripEstimator) if round_trips is None else round_trips

    async def fetch_reply(index: int, node: NodeAddress) -> MemberStatus | Exception:
        if relay_urls and index in relay_urls:
            return await fetch_status(session, index, relay_urls[index], RoundTripEstimator())
        # A late request continues. On a link of unknown length, its connection lets the next one succeed.
        request = start_task(fetch_status(session, index, node.supervisor_url, estimators[node]))
        await asyncio.wait([request], timeout=get_status_timeout_s(estimators[node].round_trip_ms / 1000))
        return request.result() if request.done() else TimeoutError()

    return list(await asyncio.gather(*map(fetch_reply, range(len(nodes)), nodes)))


async def send_node_set(
    session: aiohttp.ClientSession, node: NodeAddress, node_set: NodeSet, pool_id: str | None, round_trip_s: float
) -> None:
    """Try once, and ignore any failure."""
    path, timeout_s = f"{NODE_SET_PATH}?pool={pool_id or ''}", get_status_timeout_s(round_trip_s)
    with suppress(*REQUEST_ERRORS):
        url = node.supervisor_url
        async with asyncio.timeout(timeout_s), send_supervisor_request(session, url, "PUT", path, node_set):
            pass


async def fetch_statuses(directory: NodeDirectory, nodes: Sequence[NodeAddress]) -> list[MemberStatus | None]:
    """Ask once, with the certificate in ``directory``. The status of an unreachable node is None."""
    async with create_session(directory.create_node_client_context()) as session:
        return [reply if isinstance(reply, MemberStatus) else None for reply in await fetch_replies(session, nodes)]
