"""The newest update is served from memory, so a reader must not hold its buffer for ever."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from coframe.concurrency.tasks import TaskCache
from coframe.node import http_buffers
from coframe.node.api import chain_routes, update_sender
from coframe.node.rounds.update_prefetch import UpdatePrefetcher, read_head_update
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import UnavailableError
from coframe.protocol.health import HealthView, NodeState
from coframe.protocol.members import Role


async def test_reader_that_never_reads_the_update_is_disconnected(monkeypatch):
    monkeypatch.setattr(http_buffers, "SLOW_READER_GRACE_S", 0)
    monkeypatch.setattr(update_sender, "MIN_BYTES_PER_S", 100_000_000)
    data = memoryview(bytes(40 << 20))
    blob, is_released = describe_blob(BlobKind.REVISION, 1, data), asyncio.Event()
    context = SimpleNamespace(
        view=SimpleNamespace(
            state=SimpleNamespace(ended_round_number=1, head=SimpleNamespace(update=blob, weights=None))
        ),
        runtime=SimpleNamespace(blobs=SimpleNamespace(read_local_blob=lambda _: asyncio.sleep(0, data))),
        control=None,
        update_sender=update_sender.UpdateSender(),
        head_update=TaskCache(1),
        ledger=SimpleNamespace(log=SimpleNamespace(state=SimpleNamespace(is_serving=True))),
    )

    async def handle_download(request):
        response = await chain_routes.get_blob(
            SimpleNamespace(request=request, context=context), SimpleNamespace(role=Role.SITE)
        )
        is_released.set()
        return response

    application = web.Application()
    application.router.add_get("/{kind}/{round_number}/{digest}/{size}", handle_download)
    async with TestServer(application) as server:
        reader, writer = await asyncio.open_connection(server.host, server.port)
        with closing(writer):
            writer.write(f"GET /revision/1/{blob.digest}/{blob.size} HTTP/1.1\r\nHost: node\r\n\r\n".encode())
            await asyncio.wait_for(is_released.wait(), 10)
            assert 0 < len(await reader.read()) < blob.size


@pytest.mark.parametrize("written_chunk_count", [0, 1])
async def test_reply_to_a_closed_connection_logs_no_error(caplog, written_chunk_count):
    is_handled = asyncio.Event()

    async def handle_download(request):
        def generate_chunks():
            yield b"a"
            request.transport.abort()
            yield b"b"

        if not written_chunk_count:
            request.transport.abort()
        try:
            return await http_buffers.send_chunks(request, generate_chunks(), 2, None, 200, None)
        finally:
            is_handled.set()

    application = web.Application()
    application.router.add_get("/", handle_download)
    async with TestServer(application) as server:
        _, writer = await asyncio.open_connection(server.host, server.port)
        with closing(writer):
            writer.write(b"GET / HTTP/1.1\r\nHost: node\r\n\r\n")
            await is_handled.wait()
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == []


@pytest.mark.parametrize("is_core_worker_running", [True, False])
async def test_api_workers_of_a_node_that_checks_nothing_share_one_fetch(is_core_worker_running):
    view = HealthView(2, (NodeState.HEALTHY,) * 3, (*"abc",), ((0, 70, 150),), checking_nodes=(0, 1))
    data, stored, fetch_count = memoryview(b"update"), {}, 0
    blob = describe_blob(BlobKind.REVISION, 1, data)

    async def get_blob(blob):
        nonlocal fetch_count
        if blob not in stored:
            fetch_count += 1
            await asyncio.sleep(0.01)
        return stored.setdefault(blob, data)

    async def call_core_worker(_node_index, _path, _reply_type, update):
        if not is_core_worker_running:
            raise UnavailableError("the connection was refused")
        await prefetcher.read_update(update)

    blobs = SimpleNamespace(
        get=get_blob,
        read_local_blob=lambda blob: asyncio.sleep(0, stored.get(blob)),
        peers=SimpleNamespace(health=SimpleNamespace(view=view)),
    )
    prefetcher, control = UpdatePrefetcher(blobs, None, None, None, None), SimpleNamespace(call=call_core_worker)
    assert await asyncio.gather(*(read_head_update(blobs, control, blob) for _ in range(4))) == [data] * 4
    assert fetch_count == (1 if is_core_worker_running else 4)
