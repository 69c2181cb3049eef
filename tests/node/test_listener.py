import asyncio
import socket
import struct
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
import uvloop
from aiohttp.test_utils import TestClient, TestServer

from coframe.node.api import listener as listener_module
from coframe.node.api import request_slots
from coframe.node.api.application import create_application
from coframe.node.api.connections import ConnectionGuard
from coframe.node.api.listener import accept_in_batches
from coframe.protocol.administration import JOIN_PATH

CONNECTION_COUNT = 100


@pytest.mark.parametrize("condition", ["is_overloaded", "is_flooded"])
@pytest.mark.parametrize("is_overloaded", [False, True])
def test_waiting_connections_are_accepted_within_few_iterations_unless_the_worker_is_overloaded(
    is_overloaded, condition
):
    transports = []

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def count_iterations():
        server = await asyncio.get_running_loop().create_server(Protocol, "127.0.0.1", 0, backlog=2 * CONNECTION_COUNT)
        (listener,), iteration_count = server.sockets, 0
        with ExitStack() as stack:
            stack.enter_context(accept_in_batches(listener.fileno(), Protocol, **{condition: lambda: is_overloaded}))
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection(listener.getsockname()))
            while len(transports) < CONNECTION_COUNT:
                iteration_count += 1
                await asyncio.sleep(0)
        for closable in (server, *transports):
            closable.close()
        return iteration_count

    assert (uvloop.run(count_iterations()) < CONNECTION_COUNT / 4) != is_overloaded


@pytest.mark.parametrize("fate", ["FIN", "RST", "expired"])
def test_connections_that_closed_or_expired_in_the_accept_queue_get_no_protocol(fate, monkeypatch):
    expired_addresses, expiries = set(), []

    def get_queue_time(connection):
        return 60.0 if fate == "expired" and connection.getpeername() in expired_addresses else 0.0

    monkeypatch.setattr(listener_module, "measure_receive_idle_time", get_queue_time)

    async def list_accepted_addresses():
        addresses, is_accepted = [], asyncio.Event()

        class Protocol(asyncio.Protocol):
            def connection_made(self, transport):
                addresses.append(transport.get_extra_info("peername"))
                transport.close()
                if addresses[-1] == live_address:
                    is_accepted.set()

        with socket.create_server(("127.0.0.1", 0), backlog=2 * CONNECTION_COUNT) as listener, ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                abandoned = stack.enter_context(socket.create_connection(listener.getsockname()))
                abandoned.sendall(b"ClientHello")
                if fate == "RST":
                    abandoned.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                if fate == "expired":
                    expired_addresses.add(abandoned.getsockname())
                else:
                    abandoned.close()
            with socket.create_connection(listener.getsockname()) as live:
                live.sendall(b"ClientHello")
                live_address = live.getsockname()
                with accept_in_batches(listener.fileno(), Protocol, on_expiry=lambda: expiries.append(None)):
                    await asyncio.wait_for(is_accepted.wait(), 60)
        return addresses, live_address

    addresses, live_address = uvloop.run(list_accepted_addresses())
    assert addresses == [live_address]
    assert len(expiries) == len(expired_addresses)


def test_connections_of_one_address_do_not_delay_that_of_another():
    async def list_accepted_hosts():
        hosts, is_complete = [], asyncio.Event()

        class Protocol(asyncio.Protocol):
            def connection_made(self, transport):
                hosts.append(transport.get_extra_info("peername")[0])
                transport.close()
                if len(hosts) > CONNECTION_COUNT:
                    is_complete.set()

        with socket.create_server(("127.0.0.1", 0), backlog=2 * CONNECTION_COUNT) as listener, ExitStack() as stack:
            for host in ["127.0.0.2"] * CONNECTION_COUNT + ["127.0.0.1"]:
                stack.enter_context(socket.create_connection(listener.getsockname(), source_address=(host, 0)))
            with accept_in_batches(listener.fileno(), Protocol, has_tls=False):
                await asyncio.wait_for(is_complete.wait(), 60)
        return hosts

    assert uvloop.run(list_accepted_hosts()).index("127.0.0.1") == 1


def test_closed_connection_without_tls_delivers_its_bytes():
    async def receive_bytes():
        received = asyncio.get_running_loop().create_future()

        class Protocol(asyncio.Protocol):
            def data_received(self, data):
                received.set_result(data)

        with socket.create_server(("127.0.0.1", 0)) as listener:
            with socket.create_connection(listener.getsockname()) as client:
                client.sendall(b"a part of an upload")
            with accept_in_batches(listener.fileno(), Protocol, has_tls=False):
                return await asyncio.wait_for(received, 60)

    assert uvloop.run(receive_bytes()) == b"a part of an upload"


async def test_worker_is_flooded_while_it_refuses_many_strangers(api_node, monkeypatch):
    clock, slots = SimpleNamespace(now=0.0), request_slots.RequestSlots()
    monkeypatch.setattr(request_slots, "time", SimpleNamespace(monotonic=lambda: clock.now))
    async with TestClient(TestServer(create_application(api_node.context, ConnectionGuard(), (), slots))) as client:
        for _ in range(request_slots.FLOOD_REFUSAL_COUNT):
            assert not slots.is_flooded()
            async with client.post(JOIN_PATH, headers={"Connection": "close"}) as response:
                assert response.status == 401
    assert slots.is_flooded()
    clock.now = request_slots.FLOOD_PERIOD_S
    assert not slots.is_flooded()


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_flood_ends_once_a_third_of_the_connections_are_not_refused(monkeypatch, is_reconnecting):
    class Transport(asyncio.Transport):
        """Unlike its base class, it supports weak references."""

    monkeypatch.setattr(request_slots, "time", SimpleNamespace(monotonic=lambda: 0.0))
    slots = request_slots.RequestSlots()
    for _ in range(request_slots.FLOOD_REFUSAL_COUNT):
        slots.record_connection()
        slots.record_anonymous_refusal(transport := Transport())
    assert slots.is_flooded()
    for _ in range(request_slots.FLOOD_CONNECTION_COUNT // 2):
        slots.record_connection()  # A member's.
        if is_reconnecting:
            slots.record_connection()
            transport = Transport()
        slots.record_anonymous_refusal(transport)
    assert not slots.is_flooded()


def test_queue_takes_at_most_a_quarter_of_the_file_descriptors(monkeypatch):
    monkeypatch.setattr(listener_module.resource, "getrlimit", lambda _: (40, 40))
    queue_sizes, pop_connection = [], listener_module._AddressQueue.pop_connection

    def record_queue_size(queue):
        queue_sizes.append(queue.size)
        return pop_connection(queue)

    async def accept_connections():
        with socket.create_server(("127.0.0.1", 0), backlog=2 * CONNECTION_COUNT) as listener, ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection(listener.getsockname())).close()
            with accept_in_batches(listener.fileno(), asyncio.Protocol):
                async with asyncio.timeout(60):
                    while len(queue_sizes) < CONNECTION_COUNT:
                        await asyncio.sleep(0)

    monkeypatch.setattr(listener_module._AddressQueue, "pop_connection", record_queue_size)
    uvloop.run(accept_connections())
    assert max(queue_sizes) == 10
