"""Seeded faults on real nodes, while a site is absent for longer than the retention.

After each step every retained round must replay, also after the loss of as many disks as the status allows.
``COFRAME_REFERENCE_SEED=N`` selects another order of the steps, and other nodes.
"""

import asyncio
import os
import random
import shutil
import subprocess
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import pytest

from coframe.admin import node_changes
from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.node.settings import NodeOptions
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import RoundReport
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.verification import replay_pool
from coframe.storage.blobs import StorageOptions
from tests.node.cluster.fault_scenarios import RESIZE_TIMEOUT_S
from tests.node.cluster.test_restore import recover_pool
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

SEED = os.environ.get("COFRAME_REFERENCE_SEED", "1")
RETENTION_ROUND_COUNT = 2
PRESENT_SITES, ABSENT_SITE = "abc", "d"
REPAIR_TIMEOUT_S = 300


class ReferenceCampaign:
    def __init__(self, pool: PoolFixture, stack: AsyncExitStack, generator: random.Random) -> None:
        self._pool, self._client, self._stack, self._generator = pool, pool.administrator, stack, generator
        self._directory, self._round_number = pool.directory.parent, 0
        self._fault_directory = self._directory / "read-faults"

    async def start_pool(self) -> None:
        self._fault_directory.mkdir()
        command = ["cc", "-shared", "-fPIC", "-o", "read_faults.so", Path(__file__).with_name("read_faults.c"), "-ldl"]
        subprocess.run(command, cwd=self._directory, check=True)
        await self._start_cluster(self._pool.directory)
        await self._pool.enroll_sites(*PRESENT_SITES, ABSENT_SITE)
        await self._pool.run_round(1)
        self._round_number = 1
        await self._pool.run_command("configure", "--set=rounds.deadline_s=1", "--set=rounds.extension_s=200")

    async def renew_reference(self) -> None:
        """The absent site takes part once, so that its share does not fade, and that round then expires."""
        self._round_number += 1
        await self._pool.run_round(self._round_number, PRESENT_SITES[1:] + ABSENT_SITE)
        await self._run_rounds(RETENTION_ROUND_COUNT)

    async def _start_cluster(self, directory: Path) -> None:
        library_path = self._directory / "read_faults.so"
        environment = {"LD_PRELOAD": str(library_path), "READ_FAULT_DIRECTORY": str(self._fault_directory)}
        self._cluster = await self._stack.enter_async_context(LocalCluster(directory, environment))

    async def _run_rounds(self, round_count: int) -> None:
        """Each round must fill the share of the absent site."""
        for _ in range(round_count):
            self._round_number += 1
            await self._pool.run_round(self._round_number, PRESENT_SITES)
            (result,) = await self._client.list_results(self._round_number, 1)
            report = await self._client.download_message(result.message.report, RoundReport)
            assert report.skip is None and ABSENT_SITE in (report.review.fill_weights or ())

    async def _wait_for_margin(self) -> int:
        async with asyncio.timeout(REPAIR_TIMEOUT_S):
            while True:
                with suppress(UnavailableError):
                    durability = (await self._client.request("GET", STATUS_PATH, PoolStatus)).durability
                    assert not durability.lost_blob_count
                    if durability.tolerated_failure_count:
                        return durability.tolerated_failure_count
                await asyncio.sleep(0.1)

    async def check_pool(self) -> None:
        await self._run_rounds(1)
        indices = self._generator.sample(range(self._cluster.node_count), await self._wait_for_margin())
        for index in indices:
            self._cluster.kill_node(index)
            shutil.rmtree(self._cluster.get_data_directory(index))
        summary = await replay_pool(self._client, 1, first_round=self._round_number - RETENTION_ROUND_COUNT + 1)
        assert (summary.head_revision, summary.unchecked) == (self._round_number, ())
        for index in indices:
            self._cluster.start_node(index)
        await self._cluster.wait_until_ready()
        await self._wait_for_margin()

    async def fail_report_reads(self) -> None:
        """All nodes restart while no copy of the oldest retained report is readable."""
        await self._cluster.stop()
        pattern = f"node-*/data/blobs/pieces-v1/record/{self._round_number - RETENTION_ROUND_COUNT + 1}/*"
        faults = [self._fault_directory / str(path.stat().st_ino) for path in self._cluster.directory.glob(pattern)]
        for path in faults:
            path.touch()
        self._cluster.start()
        await self._cluster.wait_until_ready()

        async def has_each_node_checked() -> bool:
            nodes = (await self._client.request("GET", STATUS_PATH, PoolStatus)).nodes
            checks = [node.health and node.health.maintenance for node in nodes]
            return all(check and (check.corrupt_count or check.is_repair_complete) for check in checks)

        await wait_until(has_each_node_checked, REPAIR_TIMEOUT_S)
        for path in faults:
            path.unlink()
        await self._cluster.restart_nodes()

    async def unmount_archive(self) -> None:
        archive, unmounted = self._directory / "archive/v1", self._directory / "unmounted"
        archive.rename(unmounted)
        await self._run_rounds(2)
        unmounted.rename(archive)

    async def shrink_and_grow(self) -> None:
        async def has_finished_change() -> bool:
            await self._cluster.follow_node_set()
            return (await node_changes.fetch_node_status(self._client)).pending_step is None

        addresses = (await node_changes.fetch_node_status(self._client)).node_set.nodes  # The clients know only these.
        await node_changes.remove_nodes(self._client, self._cluster.directory, node_count=1)
        await wait_until(has_finished_change, RESIZE_TIMEOUT_S)
        for index in (1, 2):
            await self._cluster.stop_node(index)
            shutil.rmtree(self._cluster.get_node_directory(index).path)
        await node_changes.add_nodes(self._client, self._cluster.directory, addresses[1:])
        await wait_until(has_finished_change, RESIZE_TIMEOUT_S)
        await self._cluster.follow_node_set()

    async def restore_backup(self) -> None:
        """The backup is written while a node is down."""
        await self._pool.wait_for_finality()
        self._cluster.kill_node(self._generator.randrange(3))
        await write_backup(self._client, self._directory / "backup")
        await self._cluster.stop()
        self._pool.disconnect_witnesses()
        restore_pool(Backup(self._directory / "backup"), self._cluster.directory, self._directory / "restored")
        await self._start_cluster(self._directory / "restored")
        await recover_pool(self._pool, PRESENT_SITES + ABSENT_SITE)


@pytest.mark.runs_first
@pytest.mark.timeout(1200)
@pytest.mark.parametrize("has_archive", [False, True])
async def test_retained_rounds_replay_after_each_fault_and_the_loss_of_the_margin(pool_path, has_archive):
    (archive := pool_path.parent / "archive/v1").mkdir(parents=True)
    archive_url = str(archive.parent) if has_archive else ""
    storage = StorageOptions(archive_url=archive_url, retention_round_count=RETENTION_ROUND_COUNT)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    generator = random.Random(f"{SEED} {has_archive}")
    async with PoolFixture(pool_path, 3, len(PRESENT_SITES), options=options) as pool, AsyncExitStack() as stack:
        campaign = ReferenceCampaign(pool, stack, generator)
        await campaign.start_pool()
        steps = [campaign.fail_report_reads, campaign.shrink_and_grow, campaign.restore_backup]
        steps += [campaign.unmount_archive] * has_archive
        for step in generator.sample(steps, len(steps)):
            print(step.__name__)
            await campaign.renew_reference()
            await step()
            await campaign.check_pool()
