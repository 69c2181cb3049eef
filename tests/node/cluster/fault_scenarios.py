"""Faults at the supervisor's crash points, on complete nodes under load. See ``benchmarks/faults/node_faults.py``."""

import asyncio
import shutil
import time
from collections.abc import Sequence
from contextlib import suppress
from enum import StrEnum
from itertools import count

from coframe.admin import node_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.root_key import get_root_key_path
from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.steps import RejoinStep
from coframe.node.runtime import open_metadata
from coframe.node.settings import read_node_set
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.replay.verification import replay_pool
from tests.support.clusters import DiskFault, FaultyCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

LAG_DURATION_S = 1.5  # Long enough for an election without the paused nodes.
ROUND_PAUSE_S = 0.5
RESIZE_TIMEOUT_S = 240


async def _write_records(cluster: LocalCluster, node_index: int, prefix: str, acknowledged_keys: set[str]) -> None:
    async with open_metadata(cluster.get_node_directory(node_index)) as store:
        for key in (f"{prefix}{node_index}/{index}" for index in count()):
            with suppress(UnavailableError):
                await store.transact({key: None}, {key: b"value"})
                acknowledged_keys.add(key)
            await asyncio.sleep(0.05)


async def lose_disks_during_restart(
    pool: PoolFixture, cluster: FaultyCluster, round_number: int, step: StrEnum, fault: DiskFault, has_power_loss: bool
) -> tuple[int, float]:
    """Run one round of the sites a and b. Return the count of acknowledged writes and the seconds to recover.

    Site a gets its receipt before the fault, and sends nothing afterward. A founding step needs a restart of all nodes.
    """
    indices, prefix, keys = range(cluster.node_count), f"test/{round_number}/", set()

    async def submit_first_delta() -> asyncio.Task:
        async def has_verdict() -> bool:
            with suppress(RefusalError):
                return (await pool.sites["a"].pool.get_submission(round_number)).verdict is not None
            return False

        task = asyncio.create_task(pool.run_round(round_number, "a"))
        await wait_until(has_verdict)
        return task

    async def inject_and_recover() -> tuple[asyncio.Task, float]:
        is_rejoin = isinstance(step, RejoinStep)
        first_round = None if is_rejoin else await submit_first_delta()
        cluster.arm_crash_point(step)
        await cluster.inject_fault(round_number % len(indices), [], DiskFault.NONE, has_power_loss=not is_rejoin)
        stopped_index = await asyncio.wait_for(cluster.wait_for_crash_point(), 90)
        first_round = first_round or await submit_first_delta()
        others = [index for index in indices if index != stopped_index]
        damaged_indices, intact_indices = others[: len(others) // 2], others[len(others) // 2 :]
        # Whatever commits now is only on the restarting node and on the disks that are about to be lost.
        for index in intact_indices:
            cluster.pause_node(index)
        await asyncio.sleep(LAG_DURATION_S)
        await cluster.inject_fault(damaged_indices[0], damaged_indices, fault, has_power_loss)
        started_at = time.monotonic()

        async def have_all_quorum() -> bool:
            return all(status and status.has_quorum for status in await cluster.fetch_member_statuses())

        await wait_until(have_all_quorum)
        await cluster.wait_until_ready()
        return first_round, time.monotonic() - started_at

    if fault is DiskFault.ROLLBACK:
        cluster.save_disks(indices[: len(indices) // 2 + 1])
    writers = [_write_records(cluster, index, prefix, keys) for index in indices]
    first_round, recovery_s = await run_until_first(inject_and_recover(), *writers)
    for index in indices:
        async with open_metadata(cluster.get_node_directory(index)) as store:
            assert keys - (await store.get_prefix(prefix)).keys() == set()
    assert (await pool.sites["a"].pool.get_submission(round_number)).receipt is not None
    entries = [*await pool.run_round(round_number, "b"), *await first_round]
    assert [(entry.revision, entry.verdict.refusal) for entry in entries] == [(round_number, None)] * 2
    await cluster.wait_for_repair()
    return len(keys), recovery_s


class ResizingPool:
    """Runs one round after another while the node count changes."""

    def __init__(self, pool: PoolFixture, cluster: FaultyCluster) -> None:
        self.round_count = 0
        self.fault_count = 0
        self._pool = pool
        self._cluster = cluster

    async def run_round(self) -> None:
        """Each site checks that the revision continues its chain."""
        self.round_count += 1
        entries = await self._pool.run_round(self.round_count)
        assert {(entry.revision, entry.verdict.refusal) for entry in entries} == {(self.round_count, None)}

    async def check_replay(self) -> None:
        """Read back every blob."""
        result = await replay_pool(self._pool.administrator, 1)
        assert result.accepted_count == len(self._pool.sites) * self.round_count

    async def _inject_faults(
        self, step: StrEnum, damaged_indices: Sequence[int], fault: DiskFault, has_power_loss: bool
    ) -> None:
        """Inject one fault in each generation of the node set that reaches ``step``."""
        cluster, first_path = self._cluster, self._cluster.get_node_directory(0).path
        while True:
            cluster.arm_crash_point(step)
            await cluster.inject_fault(await cluster.wait_for_crash_point(), damaged_indices, fault, has_power_loss)
            self.fault_count += 1
            node_set = read_node_set(first_path)
            while read_node_set(first_path) == node_set:
                await asyncio.sleep(0.005)

    async def _change_node_count(self, node_count: int) -> None:
        client, cluster = self._pool.administrator, self._cluster
        request = node_changes.add_nodes if node_count > cluster.node_count else node_changes.remove_nodes
        await request(client, cluster.directory, node_count=node_count)

        async def is_finished() -> bool:
            if node_count == 1:  # As `remove-node` does. Until then, the key set requires a second region.
                await update_node_certificates(client, get_root_key_path(cluster.directory / "admin"), min_node_count=1)
            await cluster.follow_node_set()
            return (await node_changes.fetch_node_status(client)).pending_step is None

        await wait_until(is_finished, RESIZE_TIMEOUT_S)

    async def resize(
        self,
        node_count: int,
        step: StrEnum | None = None,
        fault: DiskFault = DiskFault.NONE,
        has_power_loss: bool = False,
    ) -> float:
        """Return the seconds until the new guarantee held. ``fault`` hits a minority of the smaller size."""
        cluster, previous_count = self._cluster, self._cluster.node_count
        damaged_indices = range(0 if fault is DiskFault.NONE else min(previous_count, node_count) // 2)
        if fault is DiskFault.ROLLBACK:
            cluster.save_disks(damaged_indices)
        started_at = time.monotonic()

        async def run_rounds(change: asyncio.Task) -> None:
            while not change.done():
                await self.run_round()
                await asyncio.wait([change], timeout=ROUND_PAUSE_S)
            await change

        faults = [] if step is None else [self._inject_faults(step, damaged_indices, fault, has_power_loss)]
        await run_until_first(run_rounds(asyncio.create_task(self._change_node_count(node_count))), *faults)
        duration_s = time.monotonic() - started_at
        if step is not None:
            cluster.disarm_crash_point(step)
        await cluster.follow_node_set()
        assert cluster.node_count == node_count
        for index in range(node_count, previous_count):
            shutil.rmtree(cluster.get_node_directory(index).path)
        return duration_s

    async def lose_minority(self) -> None:
        """Wipe the nodes with the lowest indices, which held the most before the pool grew."""
        if damaged_indices := range(self._cluster.node_count // 2):
            await self._cluster.inject_fault(0, damaged_indices, DiskFault.WIPE, has_power_loss=False)
            await self._cluster.wait_until_ready()
            await self._cluster.wait_for_repair()
