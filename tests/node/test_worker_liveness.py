"""The supervisor restarts an API worker whose event loop has stopped, but not one that is only busy."""

import asyncio
import os
import sys
from contextlib import asynccontextmanager

import psutil
import pytest

from coframe.concurrency.processes import stop_process
from coframe.concurrency.retries import RetryPolicy
from coframe.node.workers import liveness, supervisor
from coframe.node.workers.liveness import HEARTBEAT_DESCRIPTOR_VARIABLE, HeartbeatPipe
from tests.support.submissions import start_api_pool
from tests.support.waiting import wait_for_log

SENDING_PROGRAM = "import asyncio, coframe.node.workers.liveness as module; asyncio.run(module.send_heartbeats())"
BLOCKED_PROGRAM = "import time; time.sleep(600)"
BUSY_PROGRAM = "while True: pass"
TIMEOUT_S = 0.75


@asynccontextmanager
async def watch_program(program: str):
    """Yield a task that ends once ``program`` counts as silent."""
    with HeartbeatPipe() as pipe:
        environment = os.environ | {HEARTBEAT_DESCRIPTOR_VARIABLE: str(pipe.write_descriptor)}
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", program, env=environment, pass_fds=[pipe.write_descriptor]
        )
        task = asyncio.create_task(pipe.wait_for_silence(process.pid, TIMEOUT_S))
        try:
            yield task
        finally:
            task.cancel()
            await stop_process(process, 0)


async def test_blocked_process_is_silent_before_a_busy_one_or_one_that_sends_heartbeats():
    async with (
        watch_program(BUSY_PROGRAM) as busy,
        watch_program(SENDING_PROGRAM) as sending,
    ):
        for _ in range(2):
            async with watch_program(BLOCKED_PROGRAM) as blocked:
                await blocked
        assert not busy.done() and not sending.done()


async def test_endless_loop_is_silent_after_the_longer_timeout(monkeypatch):
    monkeypatch.setattr(liveness, "BUSY_TIMEOUT_FACTOR", 2)
    async with watch_program(BUSY_PROGRAM) as busy, asyncio.timeout(60):
        await busy


async def test_timeout_doubles_while_each_run_of_a_worker_ends_in_silence(monkeypatch):
    durations_s, timeouts_s = [5, 10, 20, 10_000, 5], []

    async def run_worker(_command, _environment, _may_serve, timeout_s):
        timeouts_s.append(timeout_s)
        return None, durations_s.pop(0)

    monkeypatch.setattr(supervisor, "_run_worker", run_worker)
    monkeypatch.setattr(supervisor, "RESTART_POLICY", RetryPolicy(0))
    with pytest.raises(IndexError):
        await supervisor.supervise_worker([supervisor.API_WORKER_MODULE], {}, asyncio.Event())
    assert timeouts_s == [3, 6, 12, 24, 3, 6]


@pytest.mark.slow
async def test_paused_api_worker_is_replaced(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        children = psutil.Process(pool.cluster.get_process_id(0)).children()
        worker = next(child for child in children if supervisor.API_WORKER_MODULE in child.cmdline())
        worker.suspend()
        await wait_for_log(pool.cluster, 0, "worker_silent")
        assert (await pool.administrator.get_head()).message.number == 0
        assert [child for child in children if not child.is_running()] == [worker]


@pytest.mark.parametrize("module", ["core_worker", "maintenance_worker"])
async def test_every_worker_has_a_silence_timeout(monkeypatch, module):
    async def run_worker(_command, _environment, _may_serve, timeout_s):
        raise TimeoutError(timeout_s)

    monkeypatch.setattr(supervisor, "_run_worker", run_worker)
    with pytest.raises(TimeoutError, match=r"^30\.0$"):
        await supervisor.supervise_worker([f"coframe.node.workers.{module}"], {}, asyncio.Event())
