import asyncio
import random
import ssl
import struct
from contextlib import suppress
from dataclasses import replace

import msgspec
import pytest

from coframe.admin.pki import create_authority, issue_certificate
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs import BlobStore, PeerNetwork, StorageOptions, messages
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece
from coframe.storage.blobs.peers import REQUEST_TIMEOUT_S
from tests.storage.blobs.store_cluster import TOKEN, create_blob

BLOB, DATA = create_blob(STRIPE_SIZE + 100)
PIECE, TRANSFER_ID = Piece(BLOB, 1), "0" * 32


def encode_frame(header, request_id=0):
    encoded_header = header if isinstance(header, bytes) else msgspec.msgpack.encode(header)
    return struct.pack("<QII", request_id, len(encoded_header), 0) + encoded_header


async def exchange_bytes(address, data):
    """Return the first bytes of the reply; none if the server closes the connection."""
    reader, writer = await asyncio.open_connection(*address)
    try:
        writer.write(data)
        with suppress(ConnectionResetError):
            return await reader.read(1000)
        return b""
    finally:
        writer.close()


async def test_peer_that_sends_requests_but_never_replies_is_unreachable(tmp_path):
    connections = []
    async with await asyncio.start_server(lambda _, writer: connections.append(writer), "127.0.0.1") as server:
        addresses = (server.sockets[0].getsockname(),) * 3
        async with BlobStore(tmp_path, PeerNetwork(0, addresses, TOKEN), StorageOptions()) as store:
            request = asyncio.create_task(store.peers.query_nodes(messages.Ping(), timeout_s=2 * REQUEST_TIMEOUT_S))
            while not request.done():
                for node_index in (1, 2):
                    store.peers.record_request(node_index)
                await asyncio.sleep(0.02)
            assert store.peers.list_live_nodes() == [0]
            assert not store.peers.reaches_majority()
        for writer in connections:
            writer.close()


def create_context(protocol, path, authority, issuer):
    path.write_bytes(issue_certificate(issuer, "node", ["127.0.0.1"], is_client=True).encode_pem())
    context = ssl.SSLContext(protocol)
    context.load_cert_chain(path)
    context.load_verify_locations(cadata=authority.encode_certificate().decode())
    context.verify_mode = ssl.CERT_REQUIRED
    return context


async def test_ping_matches_the_documented_vector(start_cluster):
    cluster = await start_cluster(1)
    ping = bytes.fromhex("0100000000000000 0b000000 00000000 81a474797065a450696e67")
    reply = await exchange_bytes(cluster.addresses[0], encode_frame(messages.Hello(TOKEN, 0, 1)) + ping)
    assert reply == bytes.fromhex("0100000000000000 01000000 00000000 80")


@pytest.mark.parametrize(
    "first_frame",
    [
        encode_frame(messages.Hello("another token", 0, 1)),
        encode_frame(messages.Hello(TOKEN, 1, 2)),
        encode_frame({"token": TOKEN, "node_index": 0, "sender_index": 1, "version": 2}),
        encode_frame(messages.Ping()),
        struct.pack("<QII", 0, 1 << 20, 0),
        b"GET / HTTP/1.1\r\nHost: node\r\n\r\n",
    ],
    ids=["token", "node index", "version", "no hello", "oversized", "http"],
)
async def test_connection_without_a_valid_hello_is_closed(start_cluster, first_frame):
    cluster = await start_cluster(1)
    assert await exchange_bytes(cluster.addresses[0], first_frame + encode_frame(messages.Ping())) == b""


async def test_mutated_requests_get_a_reply_or_a_closed_connection(start_cluster):
    cluster, generator = await start_cluster(1), random.Random(0)
    begin = messages.BeginPiece(PIECE, TRANSFER_ID, False)
    requests = [begin, messages.ReadChunk(PIECE, 1), messages.StorePiece(begin, 1), messages.FindPieces(BLOB, True)]
    outcomes = set()
    for _ in range(300):
        header = bytearray(msgspec.msgpack.encode(generator.choice(requests)))
        header[generator.randrange(len(header))] = generator.randrange(256)
        frames = encode_frame(messages.Hello(TOKEN, 0, 1)) + encode_frame(bytes(header))
        outcomes.add(bool(await asyncio.wait_for(exchange_bytes(cluster.addresses[0], frames), 30)))
    assert outcomes == {False, True}
    assert not cluster.stores[0].directory.list_rounds()


@pytest.mark.parametrize(
    ("request_message", "body", "reason"),
    [
        (messages.WriteChunk(PIECE, TRANSFER_ID, 1, 1234), DATA[-100:], Reason.UNAVAILABLE),
        (messages.WriteChunk(PIECE, TRANSFER_ID, 1, None), DATA[-99:], Reason.MALFORMED_REQUEST),
        (messages.CommitPiece(PIECE, TRANSFER_ID, (1,)), b"", Reason.MALFORMED_REQUEST),
        (messages.CommitPiece(PIECE, "1" * 32, (1, 2)), b"", Reason.UNAVAILABLE),
        (messages.ReadChunk(PIECE, 2), b"", Reason.MALFORMED_REQUEST),
    ],
    ids=["checksum", "chunk size", "checksum count", "unknown transfer", "stripe index"],
)
async def test_invalid_request_is_refused(start_cluster, request_message, body, reason):
    cluster = await start_cluster(3)
    await cluster.stores[0].peers.send_request(1, messages.BeginPiece(PIECE, TRANSFER_ID, False))
    with pytest.raises(RefusalError) as refusal:
        await cluster.stores[0].peers.send_request(1, request_message, memoryview(body))
    assert refusal.value.reason is reason
    assert not cluster.get_holdings(BLOB)


async def test_tls_admits_only_certificates_of_the_node_authority(start_cluster, tmp_path):
    cluster, authority = await start_cluster(3), create_authority("nodes")
    for node in range(3):
        await cluster.stop_node(node)

    def create_store(node, issuer):
        network = replace(
            PeerNetwork(node, cluster.addresses, TOKEN),
            server_ssl_context=create_context(ssl.PROTOCOL_TLS_SERVER, tmp_path / "key.pem", authority, issuer),
            client_ssl_context=create_context(ssl.PROTOCOL_TLS_CLIENT, tmp_path / "key.pem", authority, issuer),
        )
        return BlobStore(cluster.directory / str(node), network, StorageOptions())

    async with create_store(0, authority) as server, server.serve_peers():
        async with create_store(1, create_authority("others")) as client:
            with pytest.raises(UnavailableError):
                await client.put(BLOB, DATA)
        async with create_store(2, authority) as client:
            await client.put(BLOB, DATA)
    cluster.check_invariant(BLOB, DATA)
