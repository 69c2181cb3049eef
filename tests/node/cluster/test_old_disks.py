"""What the nodes cannot yet tell from their own disks. The README lists these under its known issues."""

import shutil

import pytest

from coframe.node.state.ledger import READ_ONLY_KEY
from tests.node.cluster.metadata_cluster import MetadataCluster, wait_for_log
from tests.node.cluster.test_recovery import B, C, commit_then_roll_back


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node asks the sites whether its state is current")
async def test_the_override_on_a_rolled_back_disk_opens_no_round_on_an_old_state(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await commit_then_roll_back(cluster)
        for node_index in (B, C):
            cluster.start_node(node_index, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B, C])
        assert await cluster.read_record(B, "chain/7") or await cluster.read_record(B, READ_ONLY_KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node asks the sites whether its state is current")
async def test_a_snapshot_from_before_a_growth_opens_no_round_on_an_old_state(pool_path):
    async with MetadataCluster(pool_path, 1) as cluster:
        await wait_for_log(cluster, 0, "node_serving")
        await cluster.stop()
        node_path = cluster.get_node_directory(0).path
        snapshot_path = shutil.copytree(node_path, pool_path.with_name("snapshot"))
        cluster.start()
        # Whatever follows, a growth included, leaves no trace on the snapshot.
        await cluster.create_record(0, "chain/1", b"first")
        await cluster.stop()
        shutil.rmtree(node_path)
        snapshot_path.rename(node_path)
        cluster.start()
        await cluster.wait_until_ready()
        assert await cluster.read_record(0, "chain/1") or await cluster.read_record(0, READ_ONLY_KEY)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted node cannot prove that its disk is current")
async def test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(B, "record", b"value")
        cluster.kill_node(C)
        await cluster.stop_node(B)
        cluster.start_node(B)
        await cluster.wait_until_ready([B], timeout_s=15)
