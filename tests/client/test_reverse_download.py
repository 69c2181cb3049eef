"""A slow download of the update is completed from its end, by a node of another region that has capacity left."""

import asyncio
import random
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from coframe.client import reverse_download
from coframe.client.credentials import Credentials
from coframe.client.link import Link
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.api import update_sender
from coframe.node.api.update_sender import UpdateSender, reverse_blocks
from coframe.node.http_buffers import WRITE_SIZE
from coframe.protocol.api import REVERSED_BLOCK_SIZE
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey
from tests.support.waiting import wait_until

UPDATE = memoryview(random.Random(0).randbytes(3 * WRITE_SIZE + 1234))
BLOB = describe_blob(BlobKind.REVISION, 1, UPDATE)


@pytest.fixture
async def pool(monkeypatch):
    """Nodes 0 and 1 are the site's region. Node 0 sends ``prefix_size`` bytes, and the rest once it is released."""
    monkeypatch.setattr(reverse_download, "FIRST_SAMPLE_DELAY_S", 0.01)
    monkeypatch.setattr(reverse_download, "SAMPLE_INTERVAL_S", 0.01)
    pool = SimpleNamespace(prefix_size=0, suffix=UPDATE, second_nodes=[], received=bytearray())
    pool.is_released, pool.is_second_done = asyncio.Event(), asyncio.Event()

    async def send_forward(request):
        await (response := web.StreamResponse(headers={"Content-Length": str(BLOB.size)})).prepare(request)
        await response.write(UPDATE[: pool.prefix_size])
        await pool.is_released.wait()
        await response.write(UPDATE[pool.prefix_size :])
        return response

    async def send_reversed(request):
        pool.second_nodes.append(urls.index(str(request.url.origin())))
        if pool.suffix is None:
            return web.Response(status=404)
        return await UpdateSender().send_reversed(request, pool.suffix)

    async def send_ready(_):
        return web.Response()

    def record_exchange(exchange):
        if "reversed" in exchange.target:
            pool.is_second_done.set()

    def write_chunk(offset, chunk):
        assert offset == len(pool.received)
        pool.received += chunk

    async def download_update(tiers=((0, 1), (2,)), link=None):
        key = SigningKey.generate()
        options = ClientOptions(0, link=link or Link(), observer=record_exchange)
        async with PoolClient(Credentials(PoolIdentity(key.public_key, urls, None), "site", key), options) as client:
            client.connection.monitor.distances.tiers = tiers
            client.connection.monitor.distances.get_round_trip_s = lambda _: 0.07
            await client.download_chunks(BLOB, write_chunk, is_update=True)
        assert pool.received == UPDATE

    application = web.Application()
    application.add_routes([web.get("/v1/blobs/{_:.*}", send_forward), web.get("/v1/rev{_:.*}", send_reversed)])
    application.add_routes([web.get("/ready", send_ready)])
    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(TestServer(application)) for _ in range(3)]
        stack.callback(pool.is_released.set)
        urls, pool.download_update = tuple(f"http://{item.host}:{item.port}" for item in servers), download_update
        yield pool


@pytest.mark.parametrize("prefix_size", [0, 1, 1234, 1234 + REVERSED_BLOCK_SIZE, 400_001, BLOB.size - 1])
async def test_other_region_completes_a_download_that_does_not_advance(pool, prefix_size):
    pool.prefix_size = prefix_size
    await asyncio.wait_for(pool.download_update(), 8)
    assert pool.second_nodes == [2]


@pytest.mark.parametrize("suffix", [None, memoryview(bytes(BLOB.size)), UPDATE[:-5], UPDATE[-20_000:]])
async def test_refusal_or_wrong_bytes_of_the_second_node_reach_no_weight(pool, suffix):
    pool.prefix_size, pool.suffix = 100_000, suffix
    download = asyncio.create_task(pool.download_update())
    await asyncio.wait_for(pool.is_second_done.wait(), 8)
    assert len(pool.received) <= pool.prefix_size
    pool.is_released.set()
    await download


async def test_pool_in_one_data_centre_gets_no_second_request(pool):
    asyncio.get_running_loop().call_later(0.2, pool.is_released.set)
    await pool.download_update(tiers=((0, 1, 2),))
    assert not pool.second_nodes


@pytest.mark.parametrize("size", [1, REVERSED_BLOCK_SIZE, WRITE_SIZE, WRITE_SIZE + 1, BLOB.size])
def test_reversed_blocks_are_counted_from_the_end(size):
    ends = range(size, 0, -REVERSED_BLOCK_SIZE)
    expected = b"".join(UPDATE[max(0, end - REVERSED_BLOCK_SIZE) : end] for end in ends)
    assert b"".join(reverse_blocks(UPDATE[:size])) == expected


@pytest.mark.parametrize("is_abandoned", [False, True])
async def test_node_serves_other_regions_only_once_its_own_sites_are_nearly_done(monkeypatch, is_abandoned):
    permits, sent_counts, sender = asyncio.Semaphore(0), {"own": 0, "other": 0}, UpdateSender()

    async def send_chunks(request, chunks, *_):
        for _ in chunks:
            if request.name == "own":
                await permits.acquire()
            sent_counts[request.name] += 1

    monkeypatch.setattr(update_sender, "send_chunks", send_chunks)
    update = memoryview(bytes(10 * WRITE_SIZE))
    own = asyncio.create_task(sender.send_range(SimpleNamespace(name="own", transport=None), update, None))
    other = asyncio.create_task(sender.send_reversed(SimpleNamespace(name="other", transport=None), update))
    for _ in range(6):
        permits.release()
    await wait_until(lambda: asyncio.sleep(0, sent_counts["own"] == 6))
    assert sent_counts["other"] == 0
    own.cancel() if is_abandoned else permits.release()
    await asyncio.wait_for(other, 8)
    assert sent_counts["other"] == 10
    own.cancel()
