"""A node's processes reach their own control port although its host does not forward to it, as behind a NAT."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.admin.ports import allocate_loopback_address
from coframe.node.control import ControlClient, serve_control
from coframe.node.http_buffers import build_reply
from coframe.node.settings import LOOPBACK_HOST, NodeSettings, build_address

UNBOUND_HOST = "127.0.0.2"


async def test_node_reaches_its_control_port_at_the_address_that_it_binds():
    async def handle_ping(_request):
        return build_reply(True)

    address = replace(allocate_loopback_address(), host=UNBOUND_HOST)
    settings = NodeSettings(node_index=0, nodes=(address,), tls=False, listen_host=LOOPBACK_HOST)
    runtime = SimpleNamespace(
        settings=settings, peer_token="token", peer_client_ssl_context=None, peer_server_ssl_context=None
    )
    async with serve_control(runtime, {"/ping": handle_ping}), ControlClient(runtime) as control:
        assert await control.call(0, "/ping", bool)


@pytest.mark.parametrize(
    ("listen_host", "expected_host"),
    [(None, "node-0"), ("::", "127.0.0.1"), ("0.0.0.0", "127.0.0.1"), ("fd00::5", "[fd00::5]")],
)
def test_only_the_own_control_url_follows_the_listen_host(listen_host, expected_host):
    nodes = tuple(build_address(f"node-{index}", 7400) for index in range(3))
    settings = NodeSettings(node_index=0, nodes=nodes, listen_host=listen_host)
    urls = [settings.get_control_url(index) for index in (0, 1)]
    assert urls == [f"https://{expected_host}:7402", "https://node-1:7402"]
