import asyncio
import os

import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.testbed.relay import NodeRelays, get_private_host


@pytest.mark.parametrize(("isolated_node", "is_blocked"), [(0, True), (1, True), (2, False)])
async def test_partition_holds_back_only_the_traffic_of_the_isolated_node(isolated_node: int, is_blocked: bool) -> None:
    """This process has the role of node 0, and connects to a port of node 1."""

    async def echo_line(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(await reader.readline())
        writer.close()

    addresses = [allocate_loopback_address() for _ in range(3)]
    relays = NodeRelays(addresses, lambda: [os.getpgrp(), None, None])
    port = addresses[1].peer_port
    async with relays.serve(), await asyncio.start_server(echo_line, get_private_host(1), port):
        reader, writer = await asyncio.open_connection(addresses[1].host, port)
        relays.isolate_node(isolated_node)
        writer.write(b"line\n")
        reply = asyncio.create_task(reader.readline())
        await asyncio.wait([reply], timeout=2 if is_blocked else 60)
        assert reply.done() != is_blocked
        relays.reconnect_node(isolated_node)
        assert await reply == b"line\n"
        writer.close()
