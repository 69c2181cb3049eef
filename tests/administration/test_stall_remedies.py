"""The states without progress that ``test_stalled_rounds.py`` omits. journal/stalled-rounds.md lists them all.

Each notice must name the cause and a remedy, and the test then applies that remedy.
"""

import asyncio
import re
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path

import psutil
import pytest

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.protocol.errors import Reason, UnavailableError
from coframe.storage.crash_points import CRASH_POINT_DIRECTORY_VARIABLE, InjectedFault
from coframe.storage.metadata.sqlite import open_database
from tests.administration.test_stalled_rounds import fetch_status, wait_for_no_stall
from tests.node.cluster.test_backup import flip_bit
from tests.node.cluster.test_finality import fetch_dashboard
from tests.node.cluster.test_record_repair import flip_first_bit, read_records, write_records
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

WORKER_RUN_S = 4.0  # Less than the time after which a round counts as overdue.


async def wait_for_notice(pool: PoolFixture, pattern: str) -> None:
    notices: list[str] = []

    async def has_notice() -> bool:
        notices[:] = (await fetch_status(pool)).notices
        return any(re.search(pattern, notice) for notice in notices)

    with suppress(TimeoutError):
        return await wait_until(has_notice)
    pytest.fail(f"no notice matches {pattern!r}: {notices}")


@contextmanager
def break_directory(pool: PoolFixture, name: str) -> Iterator[None]:
    """A link to an overlong name fails each access with an error that proves no absence, also for the superuser."""
    path, saved_path = pool.cluster.get_data_directory(0) / "blobs" / name, pool.directory.with_name("saved")
    path.mkdir(parents=True, exist_ok=True)
    path.rename(saved_path)
    path.symlink_to("x" * 300)
    try:
        yield
    finally:
        path.unlink()
        saved_path.rename(path)


def signal_core_workers(pool: PoolFixture, indices: Sequence[int], signal: Callable[[psutil.Process], None]) -> None:
    for index in indices:
        for child in psutil.Process(pool.cluster.get_process_id(index)).children():
            with suppress(psutil.NoSuchProcess):
                if "coframe.node.workers.core_worker" in child.cmdline():
                    signal(child)


@asynccontextmanager
async def kill_core_workers(pool: PoolFixture, indices: Sequence[int], run_s: float = 0) -> AsyncIterator[None]:
    """Let each new worker answer for ``run_s``, or with 0 kill it before it answers."""

    async def are_available() -> bool:
        nodes = (await fetch_status(pool)).nodes
        return all(nodes[index].is_available for index in indices)

    async def repeat_kills() -> None:
        while True:
            signal_core_workers(pool, indices, psutil.Process.kill)
            await asyncio.sleep(0.05)
            if run_s:
                await wait_until(are_available)
                await asyncio.sleep(run_s)

    task = asyncio.create_task(repeat_kills())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_failing_disk_is_named_in_each_stage_of_a_round(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a", "b")
        await pool.run_round(1)
        with break_directory(pool, "pieces-v1/revision/2"):
            sites = asyncio.create_task(pool.run_round(2))
            await wait_for_notice(pool, "overdue to end: the nodes fail to compute or store its result.* Repair")
        assert [entry.revision for entry in await sites] == [2, 2]

        await pool.run_command("configure", "--set=rounds.deadline_s=15")
        with break_directory(pool, "pieces-v1/submission/2"):
            sites = asyncio.create_task(pool.run_round(3, "a"))
            await wait_for_notice(pool, "Round 3 waits for an absent site's earlier delta.* Restore the .* disk")
        assert [entry.revision for entry in await sites] == [3]

        await pool.enroll_members("absent")  # The next opening then stores a roster.
        with break_directory(pool, "partial"):
            await pool.allow_rounds(4)
            await wait_for_notice(pool, "overdue to open: the last attempt of node 0 failed.* `transition_failed`")
        submission = await pool.sites["a"].prepare_submission(await pool.sites["a"].wait_for_round())
        with break_directory(pool, "partial"):
            upload = asyncio.create_task(pool.sites["a"].submit(submission))
            await wait_for_notice(pool, "overdue to end: its clock stands still.* Repair the disk")
        assert (await upload).receipt is not None
        await pool.run_command("configure", "--set=rounds.deadline_s=3")
        await pool.run_command("abort")

        with break_directory(pool, "pieces-v1/revision/3"):
            signal_core_workers(pool, [0], psutil.Process.kill)  # It has the weights in memory.
            await pool.allow_rounds(5)
            await wait_for_notice(pool, "overdue to end: its inputs are not loaded.* `coframe pool abort`")
            async with kill_core_workers(pool, [0], WORKER_RUN_S):
                await wait_for_notice(pool, "overdue to end: the core worker .* restarts repeatedly.* `worker_exited`")
            await pool.run_command("abort")
            outcome = await pool.wait_for_outcome(pool.administrator, 5)
        assert outcome.result.message.skip.reason == Reason.ROUND_ABORTED
        await wait_for_no_stall(pool)


async def test_crash_loop_retired_witnesses_and_a_pause_are_named(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.wait_for_finality()
        pool.disconnect_witnesses()
        await pool.run_command("revoke", "a")
        await pool.enroll_sites("b")
        async with kill_core_workers(pool, [0], WORKER_RUN_S):
            await pool.allow_rounds(2)
            await wait_for_notice(pool, "overdue to open: no revision can become final until revoked")
        await wait_for_notice(pool, "stored by 1 more of these sites: a. Have them start `coframe site run`")
        pool.connect_witnesses("a")
        assert [entry.revision for entry in await pool.run_round(2, "b")] == [2]

        async with kill_core_workers(pool, [0]):
            await wait_for_notice(pool, "Node 0 runs, but its core worker does not answer.* `worker_exited`")
        assert "worker_exited" in pool.cluster.get_log_path(0).read_text()

        await wait_for_notice(pool, "The pool is paused.* `coframe pool resume`")
        await pool.run_command("resume")
        assert (await pool.sites["b"].run_round()).revision == 3


async def test_hanging_attempts_and_a_failing_commit_are_named(tmp_path):
    """No disk or signal causes these states reliably, so the node has injected faults."""

    async def restart_node() -> None:
        pool.cluster.kill_node(0)
        fault_directory = Path(__file__).with_name("stall_faults")
        pool.cluster.start_node(0, {"PYTHONPATH": str(fault_directory), "STALL_DIRECTORY": str(tmp_path)})
        await pool.wait_for_recovery()

    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        (tmp_path / "open_round").touch()
        await restart_node()
        await pool.allow_rounds(2)
        await wait_for_notice(pool, "overdue to open: no attempt has failed or finished.* restart a node that hangs")
        (tmp_path / "open_round").unlink()
        (tmp_path / "end_round").touch()
        await restart_node()
        sites = asyncio.create_task(pool.run_round(2))
        await wait_for_notice(pool, "overdue to end: the last attempt of node 0 failed.* Repair the disk")
        settings = "rounds.deadline_s=10", "rounds.extension_s=0", "rounds.challenge_timeout_s=3"
        await pool.run_command("configure", *(f"--set={setting}" for setting in settings))
        (tmp_path / "end_round").unlink()
        assert [entry.revision for entry in await sites] == [2]

        (tmp_path / "run").touch()
        sites = asyncio.create_task(pool.run_round(3))
        await wait_for_notice(pool, "overdue to end: the nodes have no verdict for 1 of.* `coframe pool abort`")
        (tmp_path / "run").unlink()
        await pool.run_command("abort")
        await sites
        await pool.run_command("configure", "--set=rounds.deadline_s=120", "--set=rounds.challenge_timeout_s=60")
        assert [entry.revision for entry in await pool.run_round(4)] == [3]


async def test_lost_majority_and_different_results_are_named(tmp_path: Path):
    async def is_minority_named() -> bool:
        """The dashboard is node 0's. The administrator's client may use a node without a core worker."""
        return "overdue to open: node 0 reaches no majority of working nodes. Restart" in await fetch_dashboard(pool)

    async with PoolFixture(tmp_path / "pool", 3) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        for index in (1, 2):
            pool.cluster.pause_node(index)
        with pytest.raises(UnavailableError, match=r"not reached a metadata quorum.* a majority of the nodes must run"):
            await pool.run_command("status")
        for index in (1, 2):
            pool.cluster.resume_node(index)
        await pool.wait_for_recovery()

        async with kill_core_workers(pool, [1, 2]):
            await pool.allow_rounds(2)
            await wait_until(is_minority_named)
        assert [entry.revision for entry in await pool.run_round(2)] == [2]

        (tmp_path / InjectedFault.WRONG_SUM).touch()
        pool.cluster.kill_node(0)
        pool.cluster.start_node(0, {CRASH_POINT_DIRECTORY_VARIABLE: str(tmp_path)})
        await pool.cluster.wait_until_ready()
        pool.cluster.kill_node(2)
        sites = asyncio.create_task(pool.run_round(3))
        await wait_for_notice(pool, "overdue to end: the nodes have computed different results. Start a third region")
        pool.cluster.start_node(2)
        assert [entry.revision for entry in await sites] == [3]


@pytest.mark.parametrize(
    ("pattern", "notice"),
    [
        ("blobs/pieces-v1/record/1/*", "The report of round 1 is lost.* restore a backup"),
        ("blobs/pieces-v1/record/0/*", "configuration is lost.* restore a backup"),
        (None, "No new round opens: .* are damaged.* `coframe pool restore`"),
    ],
    ids=["report", "configuration", "metadata"],
)
async def test_restore_ends_the_loss_of_a_record(tmp_path, pattern, notice):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        async with LocalCluster(pool.directory) as cluster:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, tmp_path / "backup")
        for path in cluster.get_data_directory(0).glob(pattern) if pattern else ():
            flip_bit(path)
        pool.remove_kept_rounds()
        async with LocalCluster(pool.directory):
            if pattern is None:  # A node that finds this damage at its start exits with the same advice.
                await pool.wait_for_recovery()
                path = cluster.get_node_directory(0).database_path
                write_records(path, flip_first_bit(read_records(path, ["member_generations/a"])))
                async with open_database(path) as database:
                    await database.request_check()
            await wait_for_notice(pool, notice)
        async with restore_cluster(pool):
            await recover_pool(pool, "a")
            assert [entry.revision for entry in await pool.run_round(2)] == [2]
