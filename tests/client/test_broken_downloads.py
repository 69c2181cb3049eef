"""A download keeps each byte that preceded the end of its connection, with both event loops."""

import asyncio
import random
import ssl
from contextlib import closing

import pytest
import uvloop

from coframe.admin.pki import create_authority, issue_certificate
from coframe.client.connection import ClientOptions, Connection, Request
from coframe.client.credentials import Credentials
from coframe.client.link import Link
from coframe.protocol.errors import UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.storage.tls import wrap_server_protocol


class TruncatingServer(asyncio.Protocol):
    """Ends the TCP stream after ``content``, which is one byte shorter than the reply's ``Content-Length``."""

    def __init__(self, content):
        self.content = content

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        if data.startswith(b"GET /blob"):
            self.transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (len(self.content) + 1))
            self.transport.write(self.content)
            self.close_when_sent()

    def close_when_sent(self):
        if self.transport.get_write_buffer_size():
            asyncio.get_running_loop().call_later(0.001, self.close_when_sent)
        else:
            self.transport.abort()  # As a proxy's cut, it sends no TLS close_notify.


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("downlink_mbit_s", [None, 40])
@pytest.mark.parametrize("size", [1000, 600_000, 1_500_000])
def test_download_receives_all_bytes_before_a_disconnection(tmp_path, run_loop, scheme, downlink_mbit_s, size):
    content, received, context, certificate = random.Random(0).randbytes(size), bytearray(), None, None
    if scheme == "https":
        authority = create_authority("test")
        (tmp_path / "key.pem").write_bytes(issue_certificate(authority, "node", ["127.0.0.1"], True).encode_pem())
        context, certificate = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), authority.encode_certificate().decode()
        context.load_cert_chain(tmp_path / "key.pem")

    async def download_content():
        create_protocol = wrap_server_protocol(lambda: TruncatingServer(content), context)
        with closing(await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", 0)) as server:
            key, url = SigningKey.generate(), f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            identity = PoolIdentity(pool_id=key.public_key, node_urls=(url,), ca_certificate=certificate)
            options = ClientOptions(0, link=Link(downlink_mbit_s=downlink_mbit_s))
            connection = Connection(Credentials(identity, "site", key), options)
            request = Request("GET", "/blob", receive_chunk=received.extend)
            with pytest.raises(UnavailableError, match="ClientPayloadError"):
                await connection.run_operation(lambda attempt: attempt.send_request(request))
            await connection.close()

    run_loop(download_content())
    assert len(received) == size
    assert received == content
