"""Situations from bug reports on other federated-learning servers; ``journal/promise-check.md`` lists all of them."""

import asyncio
import os
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress

import psutil
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.rate_limits import DownloadQueue
from coframe.protocol.api import format_blob_target
from coframe.protocol.blobs import BlobKind, describe_blob, verify_blob
from coframe.protocol.members import Member, Role
from coframe.storage.blobs.store import store_local_blob
from tests.node.test_api_limits import build_header
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, start_api_pool

PAYLOAD = os.urandom(PAYLOAD_SIZE)
FULL_PAYLOAD_SIZE = 80 << 20


def find_worker(pool, module_name):
    children = psutil.Process(pool.cluster.get_process_id(0)).children()
    return next(child for child in children if f"coframe.node.workers.{module_name}" in child.cmdline())


@asynccontextmanager
async def serve_expiring_proxy(address):
    """Yield a proxy's URL, and a function after which every open connection is reset at its next request."""
    generation = 0

    async def relay_connection(reader, writer):
        opened_generation = generation
        node_reader, node_writer = await asyncio.open_connection(address.host, address.api_port)

        async def copy_bytes(source, destination):
            with closing(destination), suppress(OSError):
                while (chunk := await source.read(1 << 16)) and opened_generation == generation:
                    destination.write(chunk)
                    await destination.drain()
                if chunk:
                    writer.transport.abort()

        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))

    def expire_connections():
        nonlocal generation
        generation += 1

    with closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", expire_connections


async def test_site_continues_after_a_proxy_has_dropped_its_idle_connection(tmp_path):
    async with (
        start_api_pool(tmp_path, tls=False) as pool,
        serve_expiring_proxy(pool.cluster.settings.address) as (url, expire_connections),
    ):
        (site,) = await pool.enroll_members("site")
        commitment = build_commitment(site, await pool.open_round(), PAYLOAD)
        credentials = Credentials(replace(site.credentials.identity, node_urls=(url,)), "site", site.credentials.key)
        exchanges = []
        async with PoolClient(credentials, ClientOptions(observer=exchanges.append)) as client:
            await client.get_round()
            expire_connections()
            receipt = (await client.submit_payload(commitment, PAYLOAD)).receipt
            assert receipt is not None
            assert any(exchange.error for exchange in exchanges)
            expire_connections()
            assert (await client.get_submission(1)).receipt.message == receipt.message


async def test_downloads_and_uploads_continue_while_the_aggregating_process_is_stopped(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        record = await pool.open_round()
        find_worker(pool, "core_worker").suspend()
        weights = (await site.get_head()).message.weights
        verify_blob(weights, await site.download_blob(weights))
        assert (await site.submit_payload(build_commitment(site, record, PAYLOAD), PAYLOAD)).receipt is not None


async def test_stalled_delta_downloads_hold_bounded_memory_and_block_no_other_request(tmp_path):
    async with start_api_pool(tmp_path, tls=False) as pool, AsyncExitStack() as stack:
        stalling_auditors = await pool.enroll_members("first", "second", role=Role.AUDITOR)
        data = os.urandom(FULL_PAYLOAD_SIZE)
        blob = describe_blob(BlobKind.SUBMISSION, 0, data)
        store_local_blob(pool.cluster.get_node_directory(0).blobs_directory, blob, data)
        address, target = pool.cluster.settings.address, format_blob_target(blob)
        worker = find_worker(pool, "api_worker")
        initial_rss_bytes = worker.memory_info().rss
        status_lines = []
        for client in stalling_auditors * 16:
            reader, writer = await asyncio.open_connection(address.host, address.api_port)
            stack.callback(writer.close)
            header = build_header(client, "GET", target, b"")
            writer.write(f"GET {target} HTTP/1.1\r\nHost: pool\r\nAuthorization: {header}\r\n\r\n".encode())
            status_lines.append(asyncio.create_task(reader.readline()))
            stack.callback(status_lines[-1].cancel)
        await asyncio.wait(status_lines, timeout=10)
        assert await pool.administrator.download_blob(blob) == data
        assert worker.memory_info().rss - initial_rss_bytes < 10 * FULL_PAYLOAD_SIZE


async def test_a_site_waits_for_at_most_one_download_of_each_other_site():
    queue, started_names = DownloadQueue(), []

    async def run_download(name):
        async with queue.acquire_permit(Member(name), FULL_PAYLOAD_SIZE):
            started_names.append(name)
            await asyncio.sleep(0)

    await asyncio.gather(*map(run_download, ["first", "second"] * 16 + ["reader"]))
    assert started_names.index("reader") == 2


async def test_a_site_with_stalled_downloads_blocks_no_download_of_another_site():
    queue = DownloadQueue()

    async def stall_download():
        async with queue.acquire_permit(Member("stalling"), FULL_PAYLOAD_SIZE):
            await asyncio.Event().wait()

    async with asyncio.TaskGroup() as tasks, asyncio.timeout(10):
        stalled_downloads = [tasks.create_task(stall_download()) for _ in range(16)]
        await asyncio.sleep(0)
        async with queue.acquire_permit(Member("reader"), FULL_PAYLOAD_SIZE):
            assert all(download.cancel() for download in stalled_downloads)
