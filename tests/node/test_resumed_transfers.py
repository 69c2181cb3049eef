"""Uploads and downloads through a round-robin load balancer, whose connections each carry less than one blob."""

import asyncio
import random
from collections import Counter
from contextlib import asynccontextmanager, closing, suppress
from itertools import cycle

import pytest
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.link import Link
from coframe.client.requests import Request
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from coframe.storage.blobs.ingest import MIRRORED_SEGMENT_COUNT
from tests.storage.blobs.store_cluster import wait_until
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool

pytestmark = pytest.mark.slow

PAYLOAD, ANSWER = (random.Random(0).randbytes(size) for size in (PAYLOAD_SIZE, 1_000_000))
CONNECTION_BYTE_LIMIT = 100_000


@asynccontextmanager
async def connect_through_balancer(client, node_urls, byte_limit, link=None):
    """Yield a client, and the bytes that have reached the nodes and the client."""
    ports, byte_counts = cycle(int(url.rpartition(":")[2]) for url in node_urls), Counter()

    async def copy_bytes(source, destination, receiver):
        with closing(destination), suppress(OSError):
            size = 0
            while size < byte_limit and (chunk := await source.read(1 << 12)):
                destination.write(chunk)
                await destination.drain()
                size += len(chunk)
                byte_counts[receiver] += len(chunk)

    async def relay_connection(reader, writer):
        with closing(writer), suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", next(ports))
            await asyncio.gather(copy_bytes(reader, node_writer, "nodes"), copy_bytes(node_reader, writer, "client"))

    with closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as server:
        url = f"{node_urls[0].rpartition(':')[0]}:{server.sockets[0].getsockname()[1]}"
        identity = replace(client.credentials.identity, node_urls=(url,))
        credentials = Credentials(identity, client.credentials.name, client.credentials.key)
        async with PoolClient(credentials, ClientOptions(30, link=link or Link())) as balanced_client:
            yield balanced_client, byte_counts


async def reach_last_challenge(pool):
    (site,) = await pool.enroll_members("site")
    await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
    for index in range(2):
        await site.send_answer(1, index, b"answer")
    return site


async def download_last_answer(pool, client):
    outcome = await pool.wait_for_outcome(pool.administrator, 1)
    report = await pool.administrator.download_message(outcome.result.message.report, RoundReport)
    return await client.download_blob(report.submissions[0].answers[2])


@pytest.mark.parametrize(("node_count", "tls"), [(1, False), (3, True)])
async def test_transfers_resume_after_each_cut(tmp_path, node_count, tls):
    async with start_api_pool(tmp_path, node_count, tls, challenge_timeout_ms=120_000) as pool:
        (site,) = await pool.enroll_members("site")
        urls, commitment = site.connection.node_urls, build_commitment(site, await pool.open_round(), PAYLOAD)
        async with connect_through_balancer(site, urls, CONNECTION_BYTE_LIMIT) as (client, byte_counts):
            await client.submit_payload(commitment, PAYLOAD)
            for index, answer in enumerate((b"answer", b"answer", ANSWER)):
                await client.send_answer(1, index, answer)
        assert byte_counts["nodes"] < 2 * (len(PAYLOAD) + len(ANSWER))
        for limit, link in ((CONNECTION_BYTE_LIMIT, Link()), (600_000, Link(downlink_mbit_s=10))):
            async with connect_through_balancer(pool.administrator, urls, limit, link) as (client, counts):
                assert await download_last_answer(pool, client) == ANSWER
            assert counts["client"] < 1.2 * len(ANSWER)


async def test_node_that_is_killed_at_nine_tenths_of_an_upload_costs_at_most_a_tenth(tmp_path):
    async with start_api_pool(tmp_path, 3, challenge_timeout_ms=120_000) as pool:
        site = await reach_last_challenge(pool)
        exchanges, link = [], Link(uplink_mbit_s=2)
        wait_for_bytes, sent_size = link.uplink.wait_for_bytes, 0

        def count_mirrored_bytes():
            names = (path.name for path in tmp_path.glob("pool/*/data/blobs/working-v2/mirrors/*/*-*"))
            return sum(int(name.split("-")[1]) for name in names)

        async def kill_node_and_wait(byte_count):
            nonlocal sent_size
            if sent_size < 0.9 * len(ANSWER) <= sent_size + byte_count:
                # On a loaded machine, complete segments may still be on their way to the mirror.
                await wait_until(lambda: count_mirrored_bytes() >= sent_size - len(ANSWER) // MIRRORED_SEGMENT_COUNT)
                pool.cluster.kill_node(client.connection.node_index)
            sent_size += byte_count
            await wait_for_bytes(byte_count)

        link.uplink.wait_for_bytes = kill_node_and_wait
        async with PoolClient(site.credentials, ClientOptions(60, link=link, observer=exchanges.append)) as client:
            await client.send_answer(1, 2, ANSWER)
        uploads = [exchange for exchange in exchanges if exchange.method == "PUT"]
        assert uploads[0].node_index != uploads[-1].node_index
        assert sum(upload.sent_bytes for upload in uploads) <= 1.1 * len(ANSWER)
        assert await download_last_answer(pool, pool.administrator) == ANSWER


async def test_offset_is_checked_against_the_stored_bytes_and_the_size_limit(tmp_path):
    async with start_api_pool(tmp_path, tls=False, challenge_timeout_ms=120_000) as pool:
        site = await reach_last_challenge(pool)
        async with PoolClient(site.credentials, ClientOptions(0)) as client:
            for offset, reason in ((10, Reason.OFFSET_MISMATCH), (1 << 40, Reason.REQUEST_TOO_LARGE)):
                target = f"/v1/rounds/1/answers/2?offset={offset}"
                with expect_refusal(reason):
                    await client._send_request(Request("PUT", target, dict, body=b"rest", body_hash=hash_bytes(ANSWER)))
