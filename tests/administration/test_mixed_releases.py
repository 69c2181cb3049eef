"""A command refuses to change the nodes of a pool that is being upgraded, whichever release the nodes have."""

from contextlib import AsyncExitStack, nullcontext

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from coframe.admin.node_changes import remove_nodes
from coframe.admin.pool_directory import create_pool
from coframe.client.transport import PoolClient
from coframe.node.settings import read_node_set
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.nodes import NodeSetStatus
from coframe.protocol.releases import RELEASE_HEADER
from tests.node.cluster.metadata_cluster import build_untrained_definition


@pytest.mark.parametrize("releases", [("0.5.0", "0.5.0", "0.5.1"), ("0.6.0", "0.5.0", "0.5.0"), ("0.5.0",) * 3])
async def test_a_change_of_the_nodes_needs_equal_releases(tmp_path, releases):
    credentials = create_pool(tmp_path / "pool", build_untrained_definition(), 3, tls=False)
    node_set, methods, is_mixed = read_node_set(tmp_path / "pool" / "node-0"), [], len(set(releases)) > 1

    def create_server(release: str | None) -> TestServer:
        """Return a node that accepts every request."""

        async def handle_request(request: web.Request) -> web.Response:
            methods.append(request.method)
            body = encode_message(node_set if request.method == "PUT" else NodeSetStatus(node_set, None))
            return web.Response(body=body, headers={RELEASE_HEADER: release} if release else {})

        application = web.Application()
        application.router.add_route("*", "/{path:.*}", handle_request)
        return TestServer(application)

    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(create_server(release)) for release in releases]
        urls = tuple(f"http://127.0.0.1:{server.port}" for server in servers)
        client = await stack.enter_async_context(PoolClient(credentials.with_node_urls(urls)))
        with pytest.raises(RefusalError, match="upgrade all of them") if is_mixed else nullcontext():
            await remove_nodes(client, tmp_path / "pool")
    assert ("PUT" in methods) != is_mixed
