"""One more node restarts while as many are down as the pool tolerates."""

import shutil

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.node.etcd.exclusion import fetch_voter_view
from tests.node.cluster.test_recovery import A, B, C, read_everywhere
from tests.support.clusters import MetadataCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until


async def wait_for_voter_count(cluster: LocalCluster, expected_count: int) -> None:
    async def has_voter_count() -> bool:
        views = [status.voters for status in await cluster.fetch_member_statuses() if status]
        return all(view and len(view.urls) == expected_count for view in views)

    await wait_until(has_voter_count)


@pytest.mark.parametrize("fault", [MetadataCluster.kill_node, MetadataCluster.pause_node])
async def test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down(pool_path, fault):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(B, "record", b"value")
        fault(cluster, C)
        await cluster.stop_node(B)
        cluster.start_node(B)
        await cluster.wait_until_ready([B], timeout_s=15)
        await cluster.create_record(B, "later", b"value")
        cluster.resume_node(C) if cluster.get_process_id(C) else cluster.start_node(C)
        assert await read_everywhere(cluster, "record") == await read_everywhere(cluster, "later") == {b"value"}


async def test_a_survivor_without_a_leader_updates_the_index_of_its_voters(pool_path):
    """An index from before the last change of the voters would void its claim to a current log."""
    async with MetadataCluster(pool_path, 3) as cluster, cluster.open_gateway(A) as gateway:
        view, index = await fetch_voter_view(gateway, 1, None, None)
        await cluster.create_record(A, "record", b"value")
        for fault in (cluster.pause_node, cluster.kill_node):
            fault(B)
            fault(C)

        async def has_no_leader() -> bool:
            return "leader" not in await gateway.fetch_member_status()

        await wait_until(has_no_leader)
        later_view, later_index = await fetch_voter_view(gateway, 1, None, (view, index))
        assert later_view == view and later_index > index


@pytest.mark.parametrize("node_count", [3, 5])
async def test_a_node_that_returns_with_an_old_disk_costs_no_write(pool_path, node_count):
    async with MetadataCluster(pool_path, node_count) as cluster:
        cluster.save_disk(A)
        running_indices = range(node_count // 2 + 1)
        for index in range(len(running_indices), node_count):
            cluster.kill_node(index)
        for key in ("first", "second"):  # The second time, the cluster is the one that the recovery has founded.
            await wait_for_voter_count(cluster, node_count - 1)
            await cluster.create_record(A, key, b"value")
            cluster.restore_disk(A) if key == "first" else cluster.kill_node(A)
            cluster.start_node(A)
            await cluster.wait_until_ready(running_indices)
            assert await cluster.read_record(A, key) == b"value"


async def test_a_survivor_that_missed_the_return_of_a_node_founds_nothing(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        cluster.kill_node(C)
        await wait_for_voter_count(cluster, 2)
        cluster.save_disk(B)
        cluster.start_node(C)
        await cluster.wait_until_ready()
        cluster.pause_node(A)
        assert await cluster.create_record(B, "record", b"value") == b"value"
        cluster.kill_node(C)
        cluster.restore_disk(B)
        cluster.resume_node(A)
        cluster.start_node(B)
        with pytest.raises(AssertionError, match=r"nodes \[2\] may have the only current log"):
            await cluster.wait_until_ready([B], timeout_s=12)
        cluster.start_node(C)
        assert await read_everywhere(cluster, "record") == {b"value"}


UNINFORMED_SURVIVOR = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="trust-disk-loses-deltas: no reachable node knows the later epoch"
)


@pytest.mark.parametrize("founder_state", ["running", "waiting", pytest.param("absent", marks=UNINFORMED_SURVIVOR)])
async def test_a_survivor_from_before_an_override_founds_nothing_with_an_old_disk(pool_path, founder_state):
    """``founder_state`` is that of C when A resumes. A sees the later epoch in C's member or in its log."""
    async with MetadataCluster(pool_path, 3) as cluster:
        cluster.kill_node(C)
        await wait_for_voter_count(cluster, 2)
        cluster.save_disk(B)
        cluster.pause_node(A)
        cluster.start_node(C, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B, C])
        assert await cluster.create_record(C, "record", b"value") == b"value"
        cluster.restore_disk(B)
        if founder_state != "running":
            cluster.kill_node(C)
        if founder_state == "waiting":
            cluster.start_node(C)
        cluster.resume_node(A)
        if founder_state != "absent":
            await wait_for_log(cluster, A, "etcd_claim_withdrawn")
        cluster.kill_node(C)
        cluster.start_node(B)
        with pytest.raises(AssertionError, match=r"nodes \[2\] may have the only current log"):
            await cluster.wait_until_ready([B], timeout_s=12)
        cluster.start_node(C)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_a_survivor_that_was_away_founds_nothing_with_a_disk_that_lacks_its_writes(pool_path, monkeypatch):
    monkeypatch.setenv("OLD_DISK_CLAIM_TIMEOUT_MS", "0")
    async with MetadataCluster(pool_path, 3) as cluster:
        cluster.save_disk(B)
        cluster.kill_node(C)
        await wait_for_voter_count(cluster, 2)
        cluster.kill_node(B)  # With its current disk, B still needs no operator after that timeout.
        cluster.start_node(B)
        await cluster.wait_until_ready([A, B])
        await wait_for_voter_count(cluster, 2)
        cluster.pause_node(A)
        cluster.start_node(C, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B, C])
        await cluster.create_record(C, "record", b"value")
        cluster.restore_disk(B)
        cluster.kill_node(C)
        cluster.resume_node(A)
        cluster.start_node(B)
        with pytest.raises(AssertionError, match=r"nodes \[2\] may have the only current log"):
            await cluster.wait_until_ready([B], timeout_s=12)
        cluster.start_node(C)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def restart_nodes_at_once(cluster: MetadataCluster) -> None:
    for fault in (cluster.pause_node, cluster.kill_node, cluster.start_node):
        for index in (A, B, C):
            fault(index)
    await cluster.wait_until_ready()


@pytest.mark.parametrize("fault", [MetadataCluster.kill_node, MetadataCluster.pause_node])
async def test_an_override_on_old_disks_supersedes_the_absent_nodes_later_epochs(pool_path, fault):
    async with MetadataCluster(pool_path, 3) as cluster:
        for index in (A, B):
            cluster.save_disk(index)
        for _ in range(2):
            await restart_nodes_at_once(cluster)
        fault(cluster, C)
        for index in (A, B):
            cluster.restore_disk(index)
        for index in (A, B):
            cluster.start_node(index, arguments=["--trust-disk"])
        await cluster.wait_until_ready([A, B])
        await cluster.create_record(A, "record", b"value")
        cluster.resume_node(C) if cluster.get_process_id(C) else cluster.start_node(C)
        assert await cluster.read_record(C, "record") == b"value"
        await cluster.wait_until_ready()
        await restart_nodes_at_once(cluster)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_a_receipt_survives_an_old_disk_beside_an_absent_node(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        cluster.kill_node(C)
        await wait_for_voter_count(cluster, 2)
        cluster.pause_node(B)
        old_disk_path = shutil.copytree(cluster.get_data_directory(B), pool_path.with_name("old-disk"))
        cluster.resume_node(B)
        await pool.allow_rounds(2)
        site = pool.sites["a"]
        status = await site.submit(await site.prepare_submission(await site.wait_for_round()))
        cluster.kill_node(B)
        shutil.rmtree(cluster.get_data_directory(B))
        old_disk_path.rename(cluster.get_data_directory(B))
        cluster.start_node(B)
        await cluster.wait_until_ready([A, B])
        await pool.wait_for_recovery()
        assert (await site.pool.get_submission(2)).receipt.message == status.receipt.message
        [entry] = await pool.run_round(2)
        assert entry.revision == 2
