"""The failure margin of nodes that are all available, but do not all reach each other."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.health.durability import assess_durability
from coframe.node.health.links import BrokenLink, LinkReport, fetch_link_report, list_broken_links, probe_links
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeAddress
from coframe.protocol.status import MaintenanceStatus, NodeHealth, NodeStatus
from tests.node.test_tls_contexts import create_node

HEALTH = NodeHealth(True, True, 0, 0, 0, 0, MaintenanceStatus(0, True, 0, 0, 0, 0, 0, 0, 0, None))


def build_nodes(node_count: int) -> list[NodeStatus]:
    return [NodeStatus(index, "", "follower", HEALTH) for index in range(node_count)]


@pytest.mark.parametrize(
    ("node_count", "pairs", "expected"),
    [
        (3, [], 1),
        (3, [(1, 2)], 0),
        (5, [(1, 2)], 1),
        (5, [(1, 2), (1, 3), (1, 4)], 1),
        (5, [(1, 2), (3, 4)], 0),
        (7, [(1, 2)], 2),
    ],
)
def test_margin_leaves_a_connected_majority(node_count, pairs, expected):
    links = [BrokenLink(source_index, target_index, 2380) for source_index, target_index in pairs]
    durability = assess_durability(build_nodes(node_count), 0, node_count // 2, None, links)
    assert (durability.tolerated_failure_count, durability.is_degraded) == (expected, bool(pairs))
    assert ("Node 1 cannot reach port 2380 of node 2." in durability.description) == bool(pairs)


@pytest.mark.parametrize("has_tls", [True, False])
async def test_probe_names_each_unreachable_port(tmp_path, has_tls):
    """Nodes 4 and 5 are behind a proxy that accepts connections and forwards nothing."""
    directory, loop = create_node(tmp_path / "pool"), asyncio.get_running_loop()
    context = directory.create_node_server_context()
    async with (
        await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=context) as supervisor,
        await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=context) as etcd,
    ):
        with socket.create_server(("127.0.0.1", 0)) as proxy, socket.socket() as reservation:
            reservation.bind(("127.0.0.1", 0))
            supervisor_port, etcd_port, proxy_port, closed_port = (
                item.getsockname()[1] for item in (supervisor.sockets[0], etcd.sockets[0], proxy, reservation)
            )
            ports = {1: (supervisor_port, closed_port), 4: (supervisor_port, proxy_port), 5: (proxy_port, etcd_port)}
            nodes = [
                NodeAddress("127.0.0.1", 1, 2, 3, *ports.get(index, (supervisor_port, etcd_port))) for index in range(7)
            ]
            query_nodes = AsyncMock(
                side_effect=lambda _, indices, timeout_s: {} if indices == [2] else {indices[0]: None}
            )
            runtime = SimpleNamespace(
                directory=directory.path,
                peer_client_ssl_context=directory.create_node_client_context() if has_tls else None,
                settings=SimpleNamespace(nodes=nodes, node_count=7, node_index=0),
                blobs=SimpleNamespace(peers=SimpleNamespace(query_nodes=query_nodes)),
            )
            expected = ((1, closed_port), (2, 2), (3, 3), (4, proxy_port), (5, proxy_port))
            assert await probe_links(runtime, {1, 2, 4, 5, 6}) == LinkReport(expected)


async def test_links_of_a_silent_node_count_as_broken():
    replies = [LinkReport(()), UnavailableError("no reply"), LinkReport(((0, 2380), (3, 2380)))]
    control = SimpleNamespace(call=AsyncMock(side_effect=replies))
    links = list_broken_links({index: await fetch_link_report(control, index, 60) for index in range(3)})
    assert links == [BrokenLink(1, 0, None), BrokenLink(1, 2, None), BrokenLink(2, 0, 2380)]
