"""Rolling restarts, node replacement and the supervision of workers, on complete nodes."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys

import psutil

from coframe.admin.local_cluster import NODE_COMMAND, LocalCluster
from coframe.admin.node_changes import write_replacement_node
from coframe.replay.verification import replay_pool
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


async def test_a_rolling_restart_and_a_replacement_under_load_skip_no_round(pool_path):
    async with PoolFixture(pool_path, 3, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")

        async def restart_and_replace() -> None:
            await cluster.restart_nodes()
            write_replacement_node(pool_path, 0, pool_path / "replacement")
            cluster.kill_node(0)
            shutil.rmtree(cluster.get_node_directory(0).path)
            (pool_path / "replacement").rename(cluster.get_node_directory(0).path)
            cluster.start_node(0)
            await cluster.wait_until_ready()

        maintenance, round_number = asyncio.create_task(restart_and_replace()), 0
        while not maintenance.done():
            round_number += 1
            entries = await pool.run_round(round_number)
            assert [(entry.revision, entry.verdict.refusal) for entry in entries] == [(round_number, None)] * 2
        await maintenance
        assert (await replay_pool(pool.administrator, 1)).accepted_count == 2 * round_number


def test_logging_to_a_full_disk_raises_no_error():
    program = (
        "import structlog; from coframe.node.workers.worker import configure_process; "
        "configure_process('info'); structlog.get_logger().error('event'); print('alive')"
    )
    with open("/dev/full", "wb") as full_disk:
        assert subprocess.check_output([sys.executable, "-c", program], stderr=full_disk) == b"alive\n"


async def test_the_supervisor_restarts_its_children_and_they_die_with_it(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        supervisor = psutil.Process(cluster.get_process_id(0))
        second_run = subprocess.run([*NODE_COMMAND, pool_path / "node-0"], capture_output=True, text=True)
        assert second_run.returncode == 1
        assert "a node is already running" in second_run.stderr

        first_children = supervisor.children()
        for child in first_children:
            child.kill()
        await cluster.wait_until_ready([0])
        await pool.enroll_sites("a")
        assert (await pool.run_round(1))[0].revision == 1
        children = supervisor.children()
        assert len(children) == len(first_children) == 3

        os.kill(supervisor.pid, signal.SIGKILL)

        async def have_children_exited() -> bool:
            _, alive = psutil.wait_procs(children, timeout=0)
            return all(child.status() == psutil.STATUS_ZOMBIE for child in alive)

        await wait_until(have_children_exited)
