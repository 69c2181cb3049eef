"""The handshakes that a node's own TLS contexts refuse."""

import asyncio
import ssl
from contextlib import closing, suppress

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.storage.tls import connect_protocol, wrap_server_protocol
from tests.storage.test_tls import Recorder
from tests.support.definitions import build_untrained_definition


def create_node(pool_directory) -> NodeDirectory:
    create_pool(pool_directory, build_untrained_definition(), 1)
    return NodeDirectory(get_node_directory(pool_directory, 0))


def create_client_context(key_pair_path=None, version=ssl.TLSVersion.TLSv1_3) -> ssl.SSLContext:
    """It accepts any server, so that only the server can refuse."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, version
    if key_pair_path is not None:
        context.load_cert_chain(key_pair_path)
    return context


async def is_request_delivered(server_context: ssl.SSLContext, client_context: ssl.SSLContext) -> bool:
    """In TLS 1.3 the client sends its request before the server has checked its certificate."""
    server, client = Recorder(), Recorder(b"request", closes=True)
    create_protocol = wrap_server_protocol(lambda: server, server_context)
    listener = await asyncio.get_running_loop().create_server(create_protocol, "127.0.0.1", 0)
    with closing(listener), suppress(OSError):
        await connect_protocol(client, *listener.sockets[0].getsockname(), client_context)
        await client.closed
    return server.received == b"request"


@pytest.mark.parametrize("create_context", [NodeDirectory.create_api_context, NodeDirectory.create_node_server_context])
async def test_tls_1_2_is_refused(tmp_path, create_context):
    """Its clients can request renegotiations without end, and OpenSSL queues an alert for each."""
    node = create_node(tmp_path / "pool")
    for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        client_context = create_client_context(node.node_key_pair_path, version)
        assert await is_request_delivered(create_context(node), client_context) == (version == ssl.TLSVersion.TLSv1_3)


async def test_no_byte_is_delivered_without_a_node_certificate_of_the_pool(tmp_path):
    node, foreign_node = create_node(tmp_path / "pool"), create_node(tmp_path / "foreign")
    server_context = node.create_node_server_context()
    assert await is_request_delivered(server_context, node.create_node_client_context())
    for path in (None, node.api_key_pair_path, foreign_node.node_key_pair_path):
        assert not await is_request_delivered(server_context, create_client_context(path))
