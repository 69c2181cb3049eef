"""Restarts and failures in the middle of a change of the node count, with real supervisors and etcd members."""

import socket

from coframe.admin import node_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.root_key import get_root_key_path
from coframe.node.etcd.rejoin import fetch_local_voter_urls
from coframe.node.health.durability import assess_durability
from coframe.node.settings import read_node_set
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.status import STATUS_PATH, MaintenanceStatus, NodeHealth, NodeStatus, PoolStatus
from tests.node.cluster.fault_scenarios import ResizingPool
from tests.support.clusters import MetadataCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until

RECOVERY_TIMEOUT_S = 40


async def test_three_serving_nodes_survive_a_failure_after_the_draining_nodes_restart(pool_path):
    # Without workers no blob is recoded, so the nodes keep draining.
    async with MetadataCluster(pool_path, 5) as cluster:
        await cluster.create_record(0, "early", b"value")
        initial = read_node_set(pool_path / "node-0")
        async with cluster.open_store(0) as store:
            await swap_node_set(store, initial, initial.request_target(initial.nodes[:3]))
        for index in (3, 4):
            await wait_for_log(cluster, index, '"serving_count": 3')
            cluster.kill_node(index)
            cluster.start_node(index)
        cluster.kill_node(1)
        await cluster.wait_until_ready([0, 2], RECOVERY_TIMEOUT_S)
        assert await cluster.create_record(0, "late", b"value") == b"value"

        await cluster.stop()
        for index in range(3):
            cluster.start_node(index)
        await cluster.wait_until_ready(range(3), RECOVERY_TIMEOUT_S)
        assert await cluster.read_record(1, "late") == b"value"


async def test_a_new_node_that_cannot_start_does_not_block_a_restart_of_all_nodes(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        resizing = ResizingPool(pool, cluster)

        async def survives_one_failure() -> bool:
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            return status.durability.tolerated_failure_count == 1

        async def has_fourth_voter() -> bool:
            return len(await fetch_local_voter_urls(cluster.get_node_directory(0))) == 4

        async def has_returned_to_three_nodes() -> bool:
            return len(read_node_set(pool_path / "node-0").nodes) == 3

        await pool.enroll_sites("a")
        address = (await node_changes.add_nodes(pool.administrator, pool_path)).target[4]
        with socket.create_server((address.host, address.etcd_peer_port)):
            await cluster.follow_node_set()
            await wait_for_log(cluster, 4, "etcd_stopped")
            await cluster.stop()
            cluster.start()
            await cluster.wait_until_ready(range(3), RECOVERY_TIMEOUT_S)
            await resizing.run_round()
        await cluster.stop()
        for index in range(4):
            cluster.start_node(index)
        await cluster.wait_until_ready(range(3), RECOVERY_TIMEOUT_S)
        await wait_until(has_fourth_voter)
        await wait_until(survives_one_failure)
        cluster.kill_node(3)
        await wait_until(has_returned_to_three_nodes)
        await wait_until(survives_one_failure)
        cluster.kill_node(1)
        await resizing.run_round()
        await resizing.check_replay()


async def test_a_lost_delta_and_a_lost_report_do_not_block_a_removal(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        resizing = ResizingPool(pool, cluster)
        for _ in range(3):
            await resizing.run_round()
        await cluster.stop()
        pool.remove_kept_rounds()
        for pattern in ("submission/1/*", "record/2/*"):
            for path in list(pool_path.glob(f"node-*/data/blobs/pieces-v1/{pattern}")):
                path.unlink()
        cluster.start()
        await node_changes.remove_nodes(pool.administrator, pool_path)
        await update_node_certificates(pool.administrator, get_root_key_path(pool_path / "admin"), min_node_count=1)

        async def is_finished() -> bool:
            return (await node_changes.fetch_node_status(pool.administrator)).pending_step is None

        await wait_until(is_finished, 60)

        async def has_available_node() -> bool:
            """The node's core worker can start later than its maintenance finishes."""
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            assert status.durability.lost_blob_count >= 2 or not status.nodes[0].is_available
            return status.nodes[0].is_available

        await wait_until(has_available_node, 60)
        await resizing.run_round()


async def test_a_node_that_stops_after_a_growth_is_no_pending_change(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await ResizingPool(pool, cluster).resize(3)
        cluster.kill_node(2)
        assert (await node_changes.fetch_node_status(pool.administrator)).pending_step is None


def test_a_check_that_available_nodes_did_not_answer_reports_no_unreadable_blob():
    check = MaintenanceStatus(0, False, 9, 4, 0, 0, 0, 0, 0, None, tolerated_loss_count=-1, generation=3)
    nodes = [NodeStatus(index, "", "follower", NodeHealth(True, True, 0, 0, 0, 0, check)) for index in range(5)]
    assert assess_durability(nodes, 3, 2).description.startswith("No loss is known.")
    nodes[4] = NodeStatus(4, "", "unreachable", None)
    assert assess_durability(nodes, 3, 1).description.startswith("Some blobs cannot be read")
