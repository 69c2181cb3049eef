import asyncio
import os
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import AsyncExitStack

import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.testbed.network.links import Conditions, Endpoint
from coframe.testbed.network.relay import NodeRelays, get_private_host
from coframe.testbed.slow_disk import build_environment, set_disk_rate
from coframe.testbed.workload import Link

NODE_0 = Endpoint("a", 0)


class EchoPool:
    """This process connects to an echo server on a port of node 1. The regions are a, b and b."""

    def __init__(self, stack: AsyncExitStack) -> None:
        addresses = [allocate_loopback_address() for _ in range(3)]
        self.address, self.relays, self._stack = addresses[1], NodeRelays(addresses, "abb", False), stack

    def apply_conditions(self, client: Endpoint = NODE_0, **conditions) -> None:
        self.relays.apply_conditions(Conditions(endpoints={os.getpgrp(): client}, **conditions))

    async def open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        reader, writer = await asyncio.open_connection(self.address.host, self.address.peer_port)
        self._stack.callback(writer.close)
        return reader, writer


async def echo_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(1 << 16):
        writer.write(data)
    writer.close()


async def measure_echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, byte_count: int) -> float:
    started_at, data = time.monotonic(), os.urandom(byte_count)
    writer.write(data)
    assert await reader.readexactly(byte_count) == data
    return time.monotonic() - started_at


async def wait_until(predicate: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.01)


@pytest.fixture
async def pool():
    async with AsyncExitStack() as stack:
        pool = EchoPool(stack)
        pool.apply_conditions()
        await stack.enter_async_context(
            await asyncio.start_server(echo_bytes, get_private_host(1), pool.address.peer_port)
        )
        await stack.enter_async_context(pool.relays.serve())
        yield pool


@pytest.mark.parametrize(("data", "is_established"), [(b"line\n", False), (b"line\n", True), (b"", True)])
@pytest.mark.parametrize(("side", "is_blocked"), [({0}, True), ({1}, True), ({2}, False), ({0, 1}, False)])
async def test_partition_holds_back_only_the_traffic_between_its_sides(pool, side, is_blocked, data, is_established):
    if not is_established:
        pool.apply_conditions(partitions=[frozenset(side)])
    reader, writer = await pool.open_connection()
    if is_established:
        await measure_echo(reader, writer, 1)
        pool.apply_conditions(partitions=[frozenset(side)])
    writer.write(data)
    if not data:
        writer.write_eof()
    reply = asyncio.create_task(reader.readline())
    await asyncio.wait([reply], timeout=2 if is_blocked else 60)
    assert reply.done() != is_blocked
    pool.apply_conditions()
    assert await reply == data


@pytest.mark.parametrize("conditions", [{"partitions": [frozenset({1})]}, {"node_rates_mb_s": {1: 1}}])
@pytest.mark.parametrize("is_closed_at_once", [True, False])
async def test_abandoned_connections_end_while_a_fault_lasts(pool, conditions, is_closed_at_once):
    pool.apply_conditions(**conditions)
    writers = [(await pool.open_connection())[1] for _ in range(20)]
    if not is_closed_at_once:
        await asyncio.sleep(0.5)
    for writer in writers:
        writer.write(b"request")
        writer.close()
    await wait_until(lambda: not pool.relays.connections)


@pytest.mark.parametrize("limited_node", [0, 1])
async def test_slow_link_carries_at_most_its_rate(pool, limited_node):
    pool.apply_conditions(node_rates_mb_s={limited_node: 1})
    assert await measure_echo(*await pool.open_connection(), 1_000_000) > 0.9


@pytest.mark.parametrize("client", [NODE_0, Endpoint("a")])
async def test_link_delays_the_handshake_and_each_exchange_of_nodes_and_sites(pool, client):
    pool.apply_conditions(client, links=(Link(between=("b", "a"), round_trip_ms=200),))
    started_at, connection = time.monotonic(), await pool.open_connection()
    await measure_echo(*connection, 10)
    assert time.monotonic() - started_at >= 0.399
    assert await measure_echo(*connection, 10) >= 0.199
    assert pool.relays.links.count_bytes() == 40


async def test_connections_share_the_rate_of_a_link(pool):
    pool.apply_conditions(links=(Link(between=("a", "b"), mbit_s=8),))
    connections, started_at = [await pool.open_connection() for _ in range(4)], time.monotonic()
    await asyncio.gather(*(measure_echo(*connection, 250_000) for connection in connections))
    assert time.monotonic() - started_at >= 1


@pytest.mark.parametrize("client", [Endpoint("b", 2), Endpoint("b"), Endpoint()])
async def test_traffic_within_a_region_and_of_the_runner_uses_no_link(pool, client):
    pool.apply_conditions(client, links=(Link(between=("a", "b"), round_trip_ms=60_000),))
    await asyncio.wait_for(measure_echo(*await pool.open_connection(), 1000), 50)
    assert pool.relays.links.count_bytes() == 0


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
