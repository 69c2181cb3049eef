"""Passes a request between two supervisors whose own link is cut.

The reply is as current as a direct one, so the guard's two polls prove the same.
"""

from collections.abc import Callable, Sequence

import aiohttp
import msgspec
from aiohttp import web

from coframe.node.etcd.supervisor_api import NODE_INDEX_HEADER
from coframe.node.etcd.supervisor_calls import send_supervisor_request
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet


def build_relay_url(node_set: NodeSet, route: Sequence[int], target_index: int) -> str:
    """Return what replaces the target's ``supervisor_url``."""
    first_index, *indices = *route, target_index
    path = "".join(f"/relay/{node_set.generation}/{index}" for index in indices)
    return node_set.nodes[first_index].supervisor_url + path


def build_relay_route(session: aiohttp.ClientSession, get_node_set: Callable[[], NodeSet]) -> web.RouteDef:
    async def relay_request(request: web.Request) -> web.Response:
        """It ends with the requester's connection, and so has its timeout."""
        generation, index = int(request.match_info["generation"]), int(request.match_info["index"])
        node_set = get_node_set()
        if generation != node_set.generation or index >= len(node_set.nodes):  # The index may name another machine.
            raise UnavailableError(f"node {index} of generation {generation} is not in this node's node set")
        url, body = node_set.nodes[index].supervisor_url, msgspec.Raw(await request.read() or b"null")
        async with send_supervisor_request(session, url, request.method, request.match_info["path"], body) as response:
            headers = {name: response.headers[name] for name in [NODE_INDEX_HEADER] if name in response.headers}
            return web.Response(body=await response.read(), content_type="application/json", headers=headers)

    return web.route("*", r"/relay/{generation:\d{1,16}}/{index:\d}{path:/.+}", relay_request)
