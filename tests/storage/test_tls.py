"""``TlsTransport`` on real sockets, against the event loops' own TLS."""

import asyncio
import ctypes
import gc
import random
import socket
import ssl
import weakref
from contextlib import asynccontextmanager

import pytest
import uvloop

from coframe.admin.pki import create_authority, issue_certificate
from coframe.storage import tls
from coframe.storage.tls import connect_protocol, wrap_server_protocol

DATA = random.Random(0).randbytes(6_000_001)


class Recorder(asyncio.Protocol):
    def __init__(self, reply=b"", closes=False):
        self.received, self.events, self.transport = bytearray(), [], None
        self.closed = asyncio.get_running_loop().create_future()
        self._reply, self._closes = reply, closes

    def connection_made(self, transport):
        self.transport = transport
        transport.write(self._reply)
        if self._closes:
            transport.close()

    def data_received(self, data):
        self.received += data

    def eof_received(self):
        self.events.append("eof")

    def pause_writing(self):
        self.events.append("pause")

    def resume_writing(self):
        self.events.append("resume")

    def connection_lost(self, exc):
        self.closed.set_result(exc)


class PausingRecorder(Recorder, asyncio.BufferedProtocol):
    """Offers buffers of random sizes, and pauses after each."""

    generator = random.Random(1)

    def get_buffer(self, sizehint):
        assert self.transport.is_reading()
        self._buffer = bytearray(self.generator.choice([1, 100, 16_384, 16_385, 300_000]))
        return self._buffer

    def buffer_updated(self, nbytes):
        self.received += self._buffer[:nbytes]
        self.transport.pause_reading()
        asyncio.get_running_loop().call_soon(self.transport.resume_reading)


class Endpoints:
    def __init__(self, directory, version):
        authority = create_authority("test")
        (directory / "key.pem").write_bytes(issue_certificate(authority, "node", ["127.0.0.1"], True).encode_pem())
        self.server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.server_context.load_cert_chain(directory / "key.pem")
        self.client_context = ssl.create_default_context(cadata=authority.encode_certificate().decode())
        self.client_context.maximum_version = version

    @asynccontextmanager
    async def serve_protocol(self, create_protocol, handshake_timeout_s=10):
        create_protocol = wrap_server_protocol(create_protocol, self.server_context, handshake_timeout_s)
        server = await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", 0)
        try:
            yield server.sockets[0].getsockname()
        finally:
            server.close()


@pytest.fixture(params=[(uvloop.new_event_loop, "TLSv1_3"), (uvloop.new_event_loop, "TLSv1_2"), (None, "TLSv1_3")])
def run_scenario(request, tmp_path):
    create_loop, version = request.param

    def run_in_loop(scenario):
        with asyncio.Runner(loop_factory=create_loop) as runner:
            runner.run(asyncio.wait_for(scenario(Endpoints(tmp_path, ssl.TLSVersion[version])), 30))

    return run_in_loop


@pytest.mark.parametrize("recorder_type", [Recorder, PausingRecorder])
def test_server_receives_every_byte_before_the_close(run_scenario, recorder_type):
    async def scenario(endpoints):
        server, client = recorder_type(), Recorder(DATA, closes=True)
        async with endpoints.serve_protocol(lambda: server) as address:
            await asyncio.get_running_loop().create_connection(lambda: client, *address, ssl=endpoints.client_context)
            assert await asyncio.gather(server.closed, client.closed) == [None, None]
        assert (server.received == DATA, server.events) == (True, ["eof"])

    run_scenario(scenario)


def test_both_sides_send_at_once_and_a_close_sends_what_is_queued(run_scenario):
    async def scenario(endpoints):
        server, client = PausingRecorder(DATA), PausingRecorder(DATA[::-1])
        async with endpoints.serve_protocol(lambda: server) as address:
            await connect_protocol(client, *address, endpoints.client_context)
            while len(server.received) < len(DATA):
                await asyncio.sleep(0.01)
            server.transport.writelines([b"", DATA, b"end"])
            server.transport.close()
            assert await asyncio.gather(server.closed, client.closed) == [None, None]
        assert (server.received == DATA[::-1], client.received == 2 * DATA + b"end") == (True, True)

    run_scenario(scenario)


class MallocInfo(ctypes.Structure):
    _fields_ = [(name, ctypes.c_uint) for name in ("a", "b", "c", "d", "mapped", "e", "f", "used", "g", "h")]


def get_allocated_bytes():
    get_info = ctypes.CDLL(None).mallinfo
    get_info.restype = MallocInfo
    return (info := get_info()).mapped + info.used


def test_stalled_downloads_hold_little_memory_and_pause_their_writers(run_scenario, monkeypatch):
    monkeypatch.setattr(tls, "BLOCKED_RECORD_BUDGET", 8)

    async def scenario(endpoints):
        servers, data = [], 2 * DATA

        def create_server():
            servers.append(Recorder(data))
            return servers[-1]

        def connect_client():
            connection = socket.socket()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.connect(address)
            return endpoints.client_context.wrap_socket(connection, server_hostname="127.0.0.1")

        async with endpoints.serve_protocol(create_server) as address:
            clients = [await asyncio.to_thread(connect_client)]
            gc.collect()
            initial_bytes = get_allocated_bytes()
            clients += [await asyncio.to_thread(connect_client) for _ in range(10)]
            while any(server.events != ["pause"] for server in servers):
                await asyncio.sleep(0.01)
            assert get_allocated_bytes() - initial_bytes < 10 * 200_000
            for client in clients:
                client.close()
            await asyncio.gather(*(server.closed for server in servers))

    run_scenario(scenario)


def test_a_request_that_pauses_at_once_holds_only_a_small_first_read(run_scenario):
    class WaitingRequest(Recorder):
        def data_received(self, data):
            super().data_received(data)
            self.transport.pause_reading()

    async def scenario(endpoints):
        server, client = WaitingRequest(), Recorder(DATA)
        async with endpoints.serve_protocol(lambda: server) as address:
            await connect_protocol(client, *address, endpoints.client_context)
            while not server.received:
                await asyncio.sleep(0.01)
            assert len(server.received) <= 64 << 10
            client.transport.abort()
            server.transport.abort()

    run_scenario(scenario)


def test_a_closed_connection_is_freed_without_the_collector(run_scenario):
    async def scenario(endpoints):
        server = Recorder(b"reply", closes=True)
        async with endpoints.serve_protocol(lambda: server) as address:
            client = await connect_protocol(Recorder(), *address, endpoints.client_context)
            await asyncio.gather(server.closed, client.closed)
        reference, server.transport = weakref.ref(server.transport), None
        await asyncio.sleep(0.01)
        assert (client.received, reference()) == (b"reply", None)

    gc.disable()
    try:
        run_scenario(scenario)
    finally:
        gc.enable()


def test_client_refuses_an_unknown_authority_and_another_host(run_scenario):
    async def scenario(endpoints):
        server = Recorder()
        async with endpoints.serve_protocol(lambda: server) as (host, port):
            with pytest.raises(ssl.SSLCertVerificationError, match="issuer"):
                await connect_protocol(Recorder(), host, port, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
            with pytest.raises(ssl.SSLCertVerificationError, match="Hostname mismatch"):
                await connect_protocol(Recorder(), "localhost", port, endpoints.client_context)
        assert server.transport is None

    run_scenario(scenario)


@pytest.mark.parametrize("sent", [b"", b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n"])
def test_a_failed_or_late_handshake_closes_the_connection(run_scenario, sent):
    async def scenario(endpoints):
        server, client = Recorder(), Recorder(sent)
        async with endpoints.serve_protocol(lambda: server, handshake_timeout_s=0.05) as address:
            await (await connect_protocol(client, *address, None)).closed
        assert server.transport is None

    run_scenario(scenario)


def test_a_damaged_record_ends_the_connection_with_an_error(run_scenario):
    async def scenario(endpoints):
        server = Recorder()
        async with endpoints.serve_protocol(lambda: server) as address:
            client = await connect_protocol(Recorder(), *address, endpoints.client_context)
            client.transport._tcp.write(b"\x17\x03\x03\x00\x40" + bytes(64))
            assert isinstance(await server.closed, ssl.SSLError)
            await client.closed
        assert not server.received

    run_scenario(scenario)


def test_a_close_does_not_wait_for_ever(run_scenario, monkeypatch):
    async def scenario(endpoints):
        server = Recorder(closes=True)
        async with endpoints.serve_protocol(lambda: server) as address:
            connection = await asyncio.to_thread(socket.create_connection, address)
            with await asyncio.to_thread(endpoints.client_context.wrap_socket, connection, server_hostname=address[0]):
                await server.closed

    monkeypatch.setattr(tls, "SHUTDOWN_TIMEOUT_S", 0.05)
    run_scenario(scenario)


@pytest.mark.parametrize("ends_input", [False, True])
def test_a_peer_that_never_reads_cannot_keep_a_closed_connection(run_scenario, monkeypatch, ends_input):
    class FillingRecorder(Recorder):
        def connection_made(self, transport):
            super().connection_made(transport)
            while not transport.get_write_buffer_size():
                transport.write(bytes(tls.RECORD_SIZE))
            transport.close()

    async def scenario(endpoints):
        server = FillingRecorder()
        async with endpoints.serve_protocol(lambda: server) as address:
            connection = await asyncio.to_thread(socket.create_connection, address)
            wrap_socket = endpoints.client_context.wrap_socket
            with await asyncio.to_thread(wrap_socket, connection, server_hostname=address[0]) as client:
                client.sendall(b"late")
                if ends_input:
                    client.shutdown(socket.SHUT_WR)
                await asyncio.wait_for(server.closed, 5)

    monkeypatch.setattr(tls, "SHUTDOWN_TIMEOUT_S", 0.2)
    run_scenario(scenario)
