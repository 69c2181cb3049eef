"""A site worker that starts before the runner of its run."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import aiohttp
import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.protocol.errors import CoframeError
from coframe.testbed import barrier, site_worker
from coframe.testbed.barrier import BarrierClient, BarrierServer
from coframe.testbed.worker_pool import Stage, WorkerSpec

TOKEN = "token"
SITE_COUNT = 3


def create_server(first_round: int, created_count: int) -> BarrierServer:
    server = BarrierServer(TOKEN, lambda _: None)
    server.set_value(Stage.FIRST_ROUND, first_round)
    server.set_value(Stage.CREATED, created_count)
    return server


async def test_worker_ignores_the_runner_of_an_earlier_run(monkeypatch):
    first_rounds = []

    async def record_first_round(worker, _administrator):
        first_rounds.append(worker._first_round)

    monkeypatch.setattr(site_worker, "ensure_pool_founded", AsyncMock(return_value=SimpleNamespace(key=None)))
    monkeypatch.setattr(site_worker, "derive_barrier_token", lambda *_: TOKEN)
    monkeypatch.setattr(site_worker.SiteWorker, "run_rounds", record_first_round)
    workload = SimpleNamespace(run=SimpleNamespace(participant_count=SITE_COUNT))
    async with create_server(1, SITE_COUNT).serve("127.0.0.1", allocate_loopback_address().api_port) as port:
        spec = WorkerSpec("worker", workload, [], "", "", f"http://127.0.0.1:{port}", 1, 0)
        task = asyncio.create_task(site_worker.run_worker(spec))
        await asyncio.wait([task], timeout=0.5)
    async with create_server(2, SITE_COUNT - 1).serve("127.0.0.1", port):
        await task
    assert first_rounds == [2]


async def test_wait_for_a_new_run_ends_with_the_cause(monkeypatch):
    monkeypatch.setattr(barrier, "CONNECT_TIMEOUT_S", 0)
    async with aiohttp.ClientSession() as session, create_server(1, SITE_COUNT).serve("127.0.0.1", 0) as port:
        client = BarrierClient(session, f"http://127.0.0.1:{port}", TOKEN, "worker")
        with pytest.raises(CoframeError, match="still serves another run"):
            await client.wait_for_new_run(Stage.CREATED, SITE_COUNT)
