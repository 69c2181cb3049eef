"""Only a restart for a change of the nodes makes the status call a silent node restarting."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from coframe.concurrency.tasks import Notifier
from coframe.node.health import restarts
from coframe.node.workers import supervisor


async def test_restart_of_a_node_during_a_pending_change_is_no_switch(monkeypatch, tmp_path):
    node_set = SimpleNamespace(worker_generation=1, draining_nodes=(), serving_nodes=())
    settings = SimpleNamespace(address=None, node_index=0, log_level="info", get_api_url=str)
    directory = SimpleNamespace(path=tmp_path)
    state = SimpleNamespace(settings=settings, node_set=node_set, directory=directory, changes=Notifier(), start_id="")
    environments = asyncio.Queue()

    async def record_environment(*_, env, **__):
        environments.put_nowait(env)
        await asyncio.Event().wait()

    async def is_next_worker_switching() -> bool:
        environment = await asyncio.wait_for(environments.get(), 60)
        runtime = Mock(metadata=AsyncMock(), **{"blobs.peers.generation": node_set.worker_generation})
        with monkeypatch.context() as patch:
            for name, value in environment.items():
                patch.setenv(name, value)
            return await restarts.is_pool_switching(runtime)

    monkeypatch.setattr(asyncio, "create_subprocess_exec", record_environment)
    monkeypatch.setattr(supervisor, "is_listed", Mock(return_value=True))
    monkeypatch.setattr(restarts, "decode_node_set", Mock(return_value=node_set))
    monkeypatch.setattr(restarts, "fetch_node_set_status", AsyncMock(return_value=Mock(pending_step="waiting")))
    task = asyncio.create_task(supervisor._run_workers(state, AsyncMock(), [["worker"]]))
    try:
        assert not await is_next_worker_switching()
        node_set.worker_generation = 2
        state.changes.notify()
        assert await is_next_worker_switching()
    finally:
        task.cancel()
        await asyncio.wait([task])
