"""Reads the failure margin of real nodes at random moments after faults, and at once destroys that many disks.

By default two cycles run on 3 nodes. ``COFRAME_MARGIN_SEED=N`` runs more, also on 5 nodes, with that seed.
"""

import asyncio
import os
import random
import shutil
from contextlib import suppress
from itertools import count

import psutil
import pytest

from coframe.admin import node_changes
from coframe.admin.local_cluster import list_group_processes
from coframe.concurrency.tasks import run_until_first
from coframe.node.settings import NodeOptions
from coframe.protocol.errors import UnavailableError
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.verification import replay_pool
from coframe.storage.blobs import StorageOptions
from tests.node.cluster.fault_scenarios import RESIZE_TIMEOUT_S
from tests.support.clusters import DiskFault, FaultyCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

SEED = os.environ.get("COFRAME_MARGIN_SEED")
# Each is a fault, and whether the archive is unreachable. Only then do the blobs of ended rounds depend on the disks.
SHORT_CYCLES = [("wipe_with_delayed_repair", True), ("rollback", True)]
LONG_CYCLES = [
    (fault, has_archive_outage)
    for fault in ("wipe", "wipe_with_delayed_repair", "rollback", "restart", "node_change")
    for has_archive_outage in (False, True)
]
MAX_READ_DELAY_S = 3.0
REPAIR_DELAY_S = 2 * MAX_READ_DELAY_S  # After the wiped nodes serve again.
ROUND_PAUSE_S = 1.0
REPAIR_TIMEOUT_S = 300


class MarginCampaign:
    def __init__(self, pool: PoolFixture, cluster: FaultyCluster, generator: random.Random) -> None:
        self.round_count = 0
        self._pool, self._cluster, self._generator = pool, cluster, generator

    async def run_rounds(self) -> None:
        for round_number in count(1):
            entries = await self._pool.run_round(round_number)
            assert {(entry.revision, entry.verdict.refusal) for entry in entries} == {(round_number, None)}
            self.round_count = round_number
            await asyncio.sleep(ROUND_PAUSE_S)

    async def _wait_for_margin(self, min_count: int) -> int:
        async with asyncio.timeout(REPAIR_TIMEOUT_S):
            while True:
                await self._cluster.follow_node_set()
                with suppress(UnavailableError):
                    durability = (await self._pool.administrator.request("GET", STATUS_PATH, PoolStatus)).durability
                    assert not durability.lost_blob_count
                    if durability.tolerated_failure_count >= min_count:
                        return durability.tolerated_failure_count
                await asyncio.sleep(0.05)

    async def _wait_for_rounds(self, round_count: int) -> None:
        expected_count = self.round_count + round_count
        while self.round_count < expected_count:
            await asyncio.sleep(0.1)

    async def _has_finished_change(self) -> bool:
        await self._cluster.follow_node_set()
        return (await node_changes.fetch_node_status(self._pool.administrator)).pending_step is None

    async def _delay_repair(self, indices: list[int]) -> None:
        """Suspend the nodes' maintenance workers, which otherwise repair a small pool before a status can show it."""
        workers: set[psutil.Process] = set()

        async def suspend_workers() -> None:
            while True:
                for processes in list_group_processes([self._cluster.get_process_id(index) for index in indices]):
                    for process in set(processes) - workers:
                        with suppress(psutil.NoSuchProcess):
                            if any("workers.maintenance_worker" in argument for argument in process.cmdline()):
                                process.suspend()
                                workers.add(process)
                await asyncio.sleep(0.1)

        async def wait_for_delay() -> None:
            await self._cluster.wait_until_ready()
            await asyncio.sleep(REPAIR_DELAY_S)

        try:
            await run_until_first(suspend_workers(), wait_for_delay())
        finally:
            for worker in workers:
                with suppress(psutil.NoSuchProcess):
                    worker.resume()
        assert len(workers) >= len(indices)
        await asyncio.Event().wait()

    async def _read_margin_at_random_time(self) -> int:
        await asyncio.sleep(self._generator.uniform(0, MAX_READ_DELAY_S))
        return await self._wait_for_margin(1)

    async def _inject_fault(self, fault: str) -> list[int]:
        """Return the indices of the nodes whose disks have lost data."""
        cluster, node_count = self._cluster, self._cluster.node_count
        indices = self._generator.sample(range(node_count), self._generator.randint(1, node_count // 2))
        if fault == "rollback":
            cluster.save_disks(indices)
        await self._wait_for_rounds(2)
        if fault == "node_change":
            request = node_changes.add_nodes if node_count == 3 else node_changes.remove_nodes
            await request(self._pool.administrator, cluster.directory, node_count=8 - node_count)
        elif fault == "restart":
            await cluster.inject_fault(indices[0], [], DiskFault.NONE, has_power_loss=False)
        else:
            disk_fault = DiskFault.ROLLBACK if fault == "rollback" else DiskFault.WIPE
            await cluster.inject_fault(indices[0], indices, disk_fault, has_power_loss=False)
            return indices
        return []

    async def run_cycle(self, fault: str, has_archive_outage: bool) -> None:
        cluster, archive = self._cluster, self._pool.directory.parent / "archive"
        await self._wait_for_margin(cluster.node_count // 2)
        previous_count = cluster.node_count
        if has_archive_outage:
            archive.rename(archive.with_name("unmounted"))
            archive.mkdir()
        damaged_indices = await self._inject_fault(fault)
        delays = [self._delay_repair(damaged_indices)] if fault == "wipe_with_delayed_repair" else []
        margin = await run_until_first(self._read_margin_at_random_time(), *delays)
        indices = self._generator.sample(sorted(set(range(cluster.node_count)).difference(damaged_indices)), margin)
        print(fault, has_archive_outage, "destroys", indices, "of", cluster.node_count, "in round", self.round_count)
        await cluster.inject_fault(indices[0], indices, DiskFault.WIPE, has_power_loss=False)
        await self._wait_for_rounds(1)
        if has_archive_outage:
            archive.rmdir()
            archive.with_name("unmounted").rename(archive)
        await wait_until(self._has_finished_change, RESIZE_TIMEOUT_S)
        await cluster.follow_node_set()
        for index in range(cluster.node_count, previous_count):
            shutil.rmtree(cluster.get_node_directory(index).path)
        await self._wait_for_margin(cluster.node_count // 2)

    async def run_cycles(self, cycles: list[tuple[str, bool]]) -> None:
        for cycle in cycles:
            await self.run_cycle(*cycle)


@pytest.mark.timeout(600 if SEED is None else 3600)
@pytest.mark.parametrize("node_count", [3] if SEED is None else [3, 5])
async def test_destroying_as_many_disks_as_the_margin_allows_loses_nothing(pool_path, node_count):
    (archive := pool_path.parent / "archive" / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(archive.parent), local_round_count=2)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    generator = random.Random(f"{SEED or 1} {node_count}")
    cycles = SHORT_CYCLES if SEED is None else generator.sample(LONG_CYCLES, len(LONG_CYCLES))
    async with PoolFixture(pool_path, node_count, 2, options=options) as pool, FaultyCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        campaign = MarginCampaign(pool, cluster, generator)
        await run_until_first(campaign.run_cycles(cycles), campaign.run_rounds())
        assert (await replay_pool(pool.administrator, 1)).accepted_count >= 2 * campaign.round_count
