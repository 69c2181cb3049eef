"""A name server that is silent for one node's name must not delay connections to the other nodes."""

import asyncio
import socket
import threading
from collections import Counter
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from coframe.concurrency import name_lookups
from coframe.node.control import PATH_PREFIX, ControlClient
from coframe.node.http_buffers import build_reply
from coframe.storage.tls import connect_protocol

ATTEMPT_COUNT = 40  # More than the threads of the event loop's default executor.


@pytest.fixture
def name_server(monkeypatch):
    server = SimpleNamespace(silent_names={"lost.test"}, counts=Counter(), release=threading.Event())
    get_address_info = socket.getaddrinfo

    def look_up_name(host, *arguments, **options):
        server.counts[host] += 1
        if host in server.silent_names:
            server.release.wait(60)
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return get_address_info("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", look_up_name)
    monkeypatch.setattr(name_lookups, "_lookups", {})
    monkeypatch.setattr(name_lookups, "_known_addresses", {})
    yield server
    server.release.set()


@pytest.fixture
async def port():
    async def handle_request(_):
        return build_reply(True)

    application = web.Application()
    application.router.add_post(PATH_PREFIX + "/ping", handle_request)
    async with TestServer(application, host="127.0.0.1") as server:
        yield server.port


async def open_connection(host, port):
    class ClosingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            asyncio.get_running_loop().call_later(0.1, transport.close)

    await connect_protocol(ClosingProtocol(), host, port, None)


async def test_silent_name_has_one_lookup_and_delays_no_other_node(name_server, port):
    for _ in range(ATTEMPT_COUNT):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(open_connection("lost.test", port), 0.01)
    settings = SimpleNamespace(
        get_control_url=lambda _: f"http://control.test:{port}", nodes=[SimpleNamespace(host="control.test")] * 3
    )
    runtime = SimpleNamespace(settings=settings, peer_client_ssl_context=None, peer_token="")
    async with asyncio.timeout(20), ControlClient(runtime) as control:
        await open_connection("healthy.test", port)
        assert await control.call(0, "/ping", bool)
    assert name_server.counts["lost.test"] == 1


async def test_last_known_address_is_used_while_the_name_server_is_silent(name_server, port):
    await open_connection("healthy.test", port)
    name_server.silent_names.add("healthy.test")
    await asyncio.wait_for(open_connection("healthy.test", port), 20)


async def test_failed_lookup_of_an_unknown_name_raises_its_error(name_server, port):
    name_server.release.set()
    with pytest.raises(socket.gaierror):
        await open_connection("lost.test", port)
