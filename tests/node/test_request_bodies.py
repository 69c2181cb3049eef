"""``RequestBody`` on real sockets, with the event loop that nodes use."""

import asyncio
import random
import ssl
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import pytest
import uvloop
from aiohttp import web

from coframe.admin.pki import create_authority, issue_certificate
from coframe.node.api import bodies
from coframe.node.api.bodies import READ_BUFFER_SIZE, InterruptedTransferError, RequestBody
from coframe.storage.congestion import reset_connection
from coframe.storage.tls import wrap_server_protocol

DATA = random.Random(0).randbytes((16 << 20) + 12_345)


@dataclass
class Server:
    reader: asyncio.StreamReader | None = None
    writer: asyncio.StreamWriter | None = None
    received: bytearray = field(default_factory=bytearray)
    may_read: asyncio.Event = field(default_factory=asyncio.Event)
    is_finished: asyncio.Event = field(default_factory=asyncio.Event)

    async def handle_upload(self, request):
        buffer, limit = memoryview(bytearray(1_000_003)), int(request.query.get("limit", 1 << 40))
        try:
            body = RequestBody(request)
            await self.may_read.wait()
            while len(self.received) < limit:
                self.received += buffer[: await body.read_into(buffer, 0.02)]
                await asyncio.sleep(0.001)
        except EOFError:
            return web.Response()
        except InterruptedTransferError:
            return web.Response(status=503)
        finally:
            self.is_finished.set()
        return web.Response(status=413)

    def send_head(self, length_header, query=""):
        self.writer.write(f"PUT /{query} HTTP/1.1\r\nHost: node\r\n{length_header}\r\n\r\n".encode())

    async def read_reply(self):
        head = await self.reader.readuntil(b"\r\n\r\n")
        return int(head.split()[1]), b"Connection: close" in head


@asynccontextmanager
async def connect_server(server_context, client_context):
    server, application = Server(), web.Application()
    application.router.add_put("/", server.handle_upload)
    server.may_read.set()
    runner = web.AppRunner(application, read_bufsize=READ_BUFFER_SIZE, shutdown_timeout=0.1)
    await runner.setup()
    create_protocol = wrap_server_protocol(runner.server, server_context)
    listener = await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", 0)
    server.reader, server.writer = await asyncio.open_connection(*listener.sockets[0].getsockname(), ssl=client_context)
    try:
        yield server
    finally:
        server.writer.transport.abort()
        listener.close()
        await runner.cleanup()


@pytest.fixture(params=["tcp", "tls"])
def run_scenario(request, tmp_path):
    server_context = client_context = None
    if request.param == "tls":
        authority = create_authority("test")
        (tmp_path / "key.pem").write_bytes(issue_certificate(authority, "node", ["127.0.0.1"], True).encode_pem())
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(tmp_path / "key.pem")
        client_context = ssl.create_default_context(cadata=authority.encode_certificate().decode())

    async def run_with_server(scenario):
        async with asyncio.timeout(60), connect_server(server_context, client_context) as server:
            await scenario(server)

    return lambda scenario: uvloop.run(run_with_server(scenario))


@pytest.mark.parametrize("first_size", [0, 1000, len(DATA) - 1, len(DATA)])
def test_large_body_arrives_whole_and_keeps_the_connection(run_scenario, first_size):
    async def send_in_two_parts(server):
        server.send_head(f"Content-Length: {len(DATA)}")
        server.writer.write(DATA[:first_size])
        while len(server.received) < first_size:
            await asyncio.sleep(0.01)
        server.writer.write(DATA[first_size:])
        assert await server.read_reply() == (200, False)
        assert server.received == DATA

    run_scenario(send_in_two_parts)


def test_reader_with_a_small_buffer_holds_little_of_a_tls_body(run_scenario, monkeypatch):
    read_into, pending_sizes = RequestBody.read_into, []

    async def read_small_part(body, buffer, timeout_s):
        byte_count = await read_into(body, buffer[:40_000], timeout_s)
        if body._transport.get_extra_info("ssl_object"):
            pending_sizes.append(len(body._pending))
        return byte_count

    async def send_body(server):
        server.send_head("Content-Length: 2000000")
        server.writer.write(DATA[:2_000_000])
        assert await server.read_reply() == (200, False)
        assert server.received == DATA[:2_000_000]

    monkeypatch.setattr(RequestBody, "read_into", read_small_part)
    run_scenario(send_body)
    assert max(pending_sizes, default=0) <= 40_000


def test_small_and_chunked_bodies_keep_the_connection(run_scenario):
    async def send_both(server):
        server.send_head("Content-Length: 3000000")
        server.writer.write(DATA[:3_000_000])
        assert await server.read_reply() == (200, False)
        server.send_head("Transfer-Encoding: chunked")
        server.writer.write(b"%x\r\n%b\r\n0\r\n\r\n" % (len(DATA), DATA))
        assert await server.read_reply() == (200, False)
        assert server.received == DATA[:3_000_000] + DATA

    run_scenario(send_both)


def test_refusal_reaches_a_sender_that_is_still_sending(run_scenario):
    async def send_too_much(server):
        server.send_head(f"Content-Length: {len(DATA)}", "?limit=2000000")
        server.writer.write(DATA)
        assert (await server.read_reply())[0] == 413

    run_scenario(send_too_much)


@pytest.mark.parametrize("is_reset", [False, True])
def test_disconnection_ends_the_handler(run_scenario, is_reset):
    async def disconnect_midway(server):
        server.send_head(f"Content-Length: {len(DATA)}")
        server.writer.write(DATA[:5_000_000])
        while len(server.received) < 2_000_000:
            await asyncio.sleep(0.001)
        server.writer.transport.abort() if is_reset else server.writer.close()
        await asyncio.wait_for(server.is_finished.wait(), bodies.BODY_IDLE_TIMEOUT_S / 2)
        assert server.received == DATA[: len(server.received)]

    run_scenario(disconnect_midway)


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("size", [1000, 40_000])
def test_bytes_before_a_disconnection_are_read_by_a_late_handler(run_scenario, is_reset, size):
    async def disconnect_first(server):
        server.may_read.clear()
        server.send_head(f"Content-Length: {len(DATA)}")
        server.writer.write(DATA[:size])
        if is_reset:
            reset_connection(server.writer.transport)
        else:
            server.writer.transport.abort()
        await asyncio.sleep(0.1)  # The server can then see the disconnection before its handler reads.
        server.may_read.set()
        await server.is_finished.wait()
        assert server.received == DATA[:size]

    run_scenario(disconnect_first)


@pytest.mark.parametrize("size", [2000, len(DATA)])
def test_idle_body_times_out(run_scenario, monkeypatch, size):
    async def stall(server):
        server.send_head(f"Content-Length: {size}")
        server.writer.write(DATA[:1000])
        assert (await server.read_reply())[0] == 503
        assert server.received == DATA[:1000]

    monkeypatch.setattr(bodies, "BODY_IDLE_TIMEOUT_S", 0.3)
    run_scenario(stall)
