"""The markers keep a node from evicting into, or reporting a loss from, an archive that is not the pool's."""

import asyncio
import os
import shutil
from contextlib import AsyncExitStack
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.dashboard.metrics import render_metrics
from coframe.node.health.durability import assess_durability
from coframe.node.recovery.start import begin_recovery
from coframe.node.state.archives import (
    ARCHIVE_PREFIX,
    NODE_MARKER_PREFIX,
    POOL_MARKER_KEY,
    ArchiveMarkers,
    encode_archive_url,
)
from coframe.node.state.ledger import Ledger
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import UnavailableError
from coframe.protocol.status import Durability, MaintenanceStatus, NodeHealth, NodeStatus
from coframe.storage.blobs.archive import MARKER_PREFIX, S3Archive, format_key
from coframe.storage.blobs.archiving import Archiver
from coframe.storage.blobs.maintenance import Maintenance
from coframe.storage.blobs.status import build_unchecked_status
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.s3_server import S3Server
from tests.storage.blobs.store_cluster import wait_until

SIZE = 100_000


class MarkedCluster(MaintainedCluster):
    def __init__(self, cluster, metadata: SqliteStore, directory: Path) -> None:
        super().__init__(cluster)
        self.metadata = metadata
        self.directory = directory

    def get_markers(self, node: int) -> ArchiveMarkers:
        return ArchiveMarkers(
            self.metadata, Ledger(self.metadata, NODE_KEYS).log, self.cluster.stores[node], "pool key"
        )

    async def restart_node(self, node: int, archive_name: str) -> None:
        (self.directory / archive_name / "v1").mkdir(parents=True, exist_ok=True)
        url, key = str(self.directory / archive_name), f"{ARCHIVE_PREFIX}{node}"
        await self.cluster.stop_node(node)
        self.cluster.options = replace(self.cluster.options, archive_url=url)
        await self.cluster.start_node(node)
        await self.metadata.transact({}, {key: encode_archive_url(url)})
        await (markers := self.get_markers(node)).publish_marker()
        self._maintenances[node] = Maintenance(self.cluster.stores[node], self, None, markers)

    async def restart_nodes(self, archive_names: str) -> None:
        """Each letter of ``archive_names`` is the archive directory of one node."""
        for node, name in enumerate(archive_names):
            await self.restart_node(node, name)

    async def evict_blob(self) -> BlobRef:
        blob = await self.save_blob(SIZE)
        await self.end_round()
        assert not self.cluster.get_holdings(blob)
        return blob

    async def attempt_eviction(self) -> set[int]:
        """End a round with one blob, and return the nodes that keep their piece."""
        blob = await self.save_blob(SIZE)
        self.ended_round_number += 1
        for _ in range(4):
            await self.run_passes()
        return set(self.cluster.get_holdings(blob))


@pytest.fixture
async def pool(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(Archiver, "select_share", lambda _, blobs: list(blobs))  # As after TAKEOVER_DELAY_S.
    monkeypatch.setattr("coframe.storage.blobs.maintenance.RETRY_DELAY_FACTOR", 0)
    monkeypatch.setattr("coframe.storage.blobs.maintenance.TRANSFER_WAIT_S", 60.0)
    monkeypatch.setattr("coframe.storage.blobs.maintenance.PASS_DURATION_S", 60.0)
    create_database(tmp_path / "metadata.sqlite")
    async with AsyncExitStack() as stack:
        stack.push_async_callback((metadata := SqliteStore(tmp_path / "metadata.sqlite")).close)
        await Ledger(metadata, NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
        yield MarkedCluster(await start_cluster(3, local_round_count=0), metadata, tmp_path)


@pytest.mark.parametrize(("archive_names", "expected"), [("aaa", set()), ("baa", {0}), ("abc", {0, 1, 2})])
async def test_node_evicts_only_into_the_archive_of_a_majority(pool, archive_names, expected):
    await pool.restart_nodes(archive_names)
    assert await pool.attempt_eviction() == expected


async def test_two_paths_of_one_directory_are_one_archive(pool):
    (pool.directory / "a").mkdir()
    for name in "bc":
        (pool.directory / name).symlink_to("a")
    await pool.restart_nodes("abc")
    await pool.evict_blob()


@pytest.mark.parametrize(("archive_names", "wrong_nodes"), [("baa", {0}), ("bba", {0, 1}), ("bbb", {0, 1, 2})])
async def test_archive_without_the_evicted_blobs_gets_no_more_and_reports_no_loss(pool, archive_names, wrong_nodes):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.restart_nodes(archive_names)
    assert await pool.attempt_eviction() >= wrong_nodes
    statuses = await pool.run_passes()
    assert [status.lost_count for status in statuses] == [0, 0, 0]
    assert all(f"lacks {MARKER_PREFIX}/pool-" in statuses[node].last_error for node in wrong_nodes)
    await pool.restart_nodes("aaa")
    await pool.run_until_idle()
    await pool.check_reads(0)


async def test_emptied_archive_degrades_the_status_and_counts_as_lost_once_it_has_the_marker(pool):
    async def assess_pool() -> tuple[Durability, str]:
        await pool.restart_nodes("aaa")
        for _ in range(4):
            statuses = await pool.run_passes()
        healths = [NodeHealth(True, True, 1, 1, 1, 1 << 40, status) for status in statuses]
        nodes = [NodeStatus(index, "", "follower", health) for index, health in enumerate(healths)]
        return assess_durability(nodes, 0, 1), render_metrics({}, healths[0], None, []).decode()

    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    assert (await assess_pool())[0].tolerated_failure_count == 1
    shutil.rmtree(pool.directory / "a")
    durability, metrics = await assess_pool()
    assert durability.is_degraded and durability.lost_blob_count == 0
    assert durability.tolerated_failure_count == 1  # No node holds a piece of the evicted blob.
    marker_key = f"{MARKER_PREFIX}/{(await pool.metadata.get(POOL_MARKER_KEY)).decode()}"
    assert f"lacks {marker_key}" in durability.description and "Nothing is lost" not in durability.description
    assert "\ncoframe_node_degraded_blobs 1.0" in metrics  # CoframeRepairStalled
    (pool.directory / "a" / marker_key).touch()
    durability, metrics = await assess_pool()
    assert durability.lost_blob_count == 1 and "\ncoframe_node_lost_blobs 1.0" in metrics  # CoframeBlobsLost


async def test_archive_can_change_until_the_first_eviction(pool):
    await pool.restart_nodes("bbb")
    await pool.run_until_idle()
    await pool.restart_nodes("aaa")
    await pool.evict_blob()


async def test_node_that_stays_on_the_original_of_a_copied_archive_evicts_nothing(pool):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    shutil.copytree(pool.directory / "a", pool.directory / "b")
    await pool.restart_nodes("bba")
    assert await pool.attempt_eviction() == {2}
    await pool.restart_node(2, "b")
    await pool.evict_blob()
    await pool.check_reads(2)


@pytest.mark.parametrize("has_markers", [True, False])
async def test_pool_without_records_adopts_its_archive(pool, has_markers):
    """A backup of an earlier release lacks the records, and an archive of 0.3.0 also has no markers."""
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.metadata.transact({}, {}, [ARCHIVE_PREFIX])
    if not has_markers:
        shutil.rmtree(pool.directory / "a" / MARKER_PREFIX)
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.check_reads(0)


async def test_first_eviction_needs_the_markers_of_a_majority(pool):
    await pool.restart_node(0, "a")
    with pytest.raises(UnavailableError, match="1 of 3 nodes"):
        await pool.get_markers(0).prepare_eviction(1)


async def test_refused_eviction_names_the_failed_write_of_the_marker(pool, monkeypatch):
    await pool.restart_nodes("aaa")
    await pool.metadata.transact({}, {}, [NODE_MARKER_PREFIX])
    shutil.rmtree(pool.directory / "a" / MARKER_PREFIX)
    write_marker = AsyncMock(side_effect=UnavailableError("access denied"))
    monkeypatch.setattr(pool.cluster.stores[0].archive, "write_marker", write_marker)
    with pytest.raises(UnavailableError, match="access denied"):
        await pool.get_markers(0).prepare_eviction(1)


async def test_loss_in_the_archive_of_the_pool_is_reported(pool):
    await pool.restart_nodes("aaa")
    (pool.directory / "a" / format_key(await pool.evict_blob())).unlink()
    await pool.restart_nodes("aaa")
    assert [status.lost_count for status in await pool.run_passes()] == [1, 1, 1]


async def test_marker_that_the_operator_creates_accepts_an_emptied_archive(pool):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.restart_nodes("aaa")
    shutil.rmtree(pool.directory / "a/v1")
    (pool.directory / "a/v1").mkdir()
    assert await pool.attempt_eviction() == {0, 1, 2}
    (pool.directory / "a" / MARKER_PREFIX / (await pool.metadata.get(POOL_MARKER_KEY)).decode()).touch()
    assert await pool.attempt_eviction() == set()
    assert [status.lost_count for status in await pool.run_passes()] == [1, 1, 1]


async def test_expiry_of_old_objects_is_reported_and_stops_no_eviction(pool, monkeypatch):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.restart_nodes("aaa")
    monkeypatch.setattr("coframe.storage.blobs.maintenance.MARKER_RENEWAL_INTERVAL_S", 0.01)
    marker_directory = pool.directory / "a" / MARKER_PREFIX
    pool_marker = (await pool.metadata.get(POOL_MARKER_KEY)).decode()  # Concurrent first evictions leave others.
    marker_paths = [marker_directory / pool_marker, *marker_directory.glob("node-*")]
    paths = [path for path in (pool.directory / "a").rglob("*") if path.is_file()]
    tasks = [asyncio.create_task(pool.get_maintenance(node).run()) for node in range(3)]
    try:
        for _ in range(2):  # The first renewal may be the one at the start.
            for path in paths:
                os.utime(path, (0, 0))
            await wait_until(lambda: all(path.stat().st_mtime for path in marker_paths))
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    for path in paths:
        if not path.stat().st_mtime:
            path.unlink()
    await pool.restart_nodes("aaa")
    assert await pool.attempt_eviction() == set()
    assert [status.lost_count for status in await pool.run_passes()] == [1, 1, 1]


async def test_renewal_adds_no_pool_marker_to_a_wrong_archive(pool):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.restart_nodes("bbb")
    await pool.get_markers(0).renew_markers()
    assert f"lacks {MARKER_PREFIX}/pool-" in await pool.get_markers(0).describe_wrong_archive()


async def test_outdated_copy_of_the_archive_reports_no_loss(pool):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    shutil.copytree(pool.directory / "a", pool.directory / "b")
    await pool.evict_blob()
    await pool.restart_node(0, "b")
    assert (await pool.run_passes())[0].lost_count == 0


async def test_pool_keeps_one_marker_and_accepts_a_later_one(pool):
    """After a restore, the archive has the markers of evictions that followed the backup."""
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    earlier = await pool.metadata.get(POOL_MARKER_KEY)
    await pool.evict_blob()
    paths = (pool.directory / "a" / MARKER_PREFIX).glob(earlier.decode().removesuffix("1") + "*")
    assert [path.name.encode() for path in paths] == [await pool.metadata.get(POOL_MARKER_KEY)] != [earlier]
    for marker in (earlier, earlier.removesuffix(b"-1")):  # The last is the form of release 0.4.0.
        await pool.metadata.transact({}, {POOL_MARKER_KEY: marker})
        assert await pool.get_markers(0).describe_wrong_archive() is None


async def test_recovering_pool_evicts_nothing_and_reports_no_loss(pool):
    await pool.restart_nodes("aaa")
    await pool.evict_blob()
    await pool.metadata.transact({}, {}, [ARCHIVE_PREFIX])
    await begin_recovery(pool.metadata)
    await pool.restart_nodes("bbb")
    assert await pool.attempt_eviction() == {0, 1, 2}
    assert (await pool.run_passes())[0].lost_count == 0


async def test_s3_archive_lists_only_its_own_markers(tmp_path, request):
    (server := S3Server(tmp_path / "s3")).start()
    request.addfinalizer(server.stop)
    archive, other = (S3Archive(server.url + suffix, server.options) for suffix in ("", "-typo"))
    await archive.write_marker("pool-1")
    assert (await archive.list_markers(), await other.list_markers()) == ({"pool-1"}, set())
    await archive.delete_marker("pool-1")
    assert not await archive.list_markers()


async def test_one_blob_that_the_archive_lacks_has_every_evicted_round_counted(pool):
    async def check_round(round_number: int) -> list[MaintenanceStatus]:
        for node in range(3):
            pool.get_maintenance(node)._checks.schedule_scrub_check(round_number)
        await pool.run_passes()
        return await pool.run_passes()

    await pool.restart_nodes("aaa")
    for _ in range(5):
        await pool.evict_blob()
    shutil.rmtree(pool.directory / "a")
    (pool.directory / "a" / MARKER_PREFIX).mkdir(parents=True)
    assert [status.missing_blob_count for status in await check_round(2)] == [5] * 3
    (pool.directory / "a" / MARKER_PREFIX / (await pool.metadata.get(POOL_MARKER_KEY)).decode()).touch()
    assert [status.lost_count for status in await check_round(2)] == [5] * 3
    for _ in range(3):  # A known loss starts no further check of all rounds.
        assert all(status.is_conclusive and status.lost_count == 5 for status in await pool.run_passes())


def test_count_of_lost_blobs_is_a_lower_bound_while_a_round_is_unchecked():
    def describe_loss(status: MaintenanceStatus) -> str:
        node = NodeStatus(0, "", "leader", NodeHealth(True, True, 1, 1, 1, 1 << 40, replace(status, lost_count=13)))
        return assess_durability([node], 0, 0).description

    assert describe_loss(unchecked := build_unchecked_status(0)).startswith("At least 13 blobs are lost")
    assert describe_loss(replace(unchecked, tolerated_loss_count=0)).startswith("13 blobs are lost")
