import asyncio
import os
import subprocess
import sys
import time

import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.testbed.relay import NodeRelays, get_private_host
from coframe.testbed.slow_disk import build_environment, set_disk_rate


@pytest.fixture
async def connection():
    """This process has the role of node 0, and connects to an echo server on a port of node 1."""

    async def echo_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(1 << 16):
            writer.write(data)
        writer.close()

    addresses = [allocate_loopback_address() for _ in range(3)]
    relays = NodeRelays(addresses, lambda: [os.getpgrp(), None, None])
    port = addresses[1].peer_port
    async with await asyncio.start_server(echo_bytes, get_private_host(1), port), relays.serve():
        reader, writer = await asyncio.open_connection(addresses[1].host, port)
        yield relays, reader, writer
        writer.close()


@pytest.mark.parametrize("data", [b"line\n", b""])
@pytest.mark.parametrize(
    ("isolated_node", "is_scan_empty", "is_blocked"),
    [(0, False, True), (1, False, True), (2, False, False), (0, True, True)],
)
async def test_partition_holds_back_only_the_traffic_of_the_isolated_node(
    connection, monkeypatch, isolated_node, is_scan_empty, is_blocked, data
):
    relays, reader, writer = connection
    if is_scan_empty:
        monkeypatch.setattr("coframe.testbed.relay._map_connections_to_nodes", lambda _: {})
    relays.isolate_node(isolated_node)
    writer.write(data)
    if not data:
        writer.write_eof()
    reply = asyncio.create_task(reader.readline())
    await asyncio.wait([reply], timeout=2 if is_blocked else 60)
    assert reply.done() != is_blocked
    relays.reconnect_node(isolated_node)
    assert await reply == data


@pytest.mark.parametrize("limited_node", [0, 1])
async def test_slow_link_carries_at_most_its_rate(connection, limited_node):
    relays, reader, writer = connection
    relays.limit_link(limited_node, 1)
    started_at, data = time.monotonic(), os.urandom(1_000_000)
    writer.write(data)
    assert await reader.readexactly(len(data)) == data
    assert time.monotonic() - started_at > 0.9


def test_slow_disk_flushes_at_most_its_rate(tmp_path):
    program = """
import os, sys, time
with open(sys.argv[1], "wb") as file:
    file.write(bytes(1_000_000))
    started_at = time.monotonic()
    os.fsync(file)
    print(time.monotonic() - started_at)
"""
    set_disk_rate(tmp_path / "rate", 1)
    environment = os.environ | build_environment(tmp_path / "rate")
    assert float(subprocess.check_output([sys.executable, "-c", program, tmp_path / "file"], env=environment)) >= 1
