"""Changes of the node count and of host names, while rounds run."""

import asyncio
import json
import shutil
import signal
import socket
import subprocess
from contextlib import suppress

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.syntax.pool import POOL_GROUP
from coframe.client.credentials import load_credentials
from coframe.concurrency.processes import build_module_command
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.log_store import EpochFile
from coframe.node.etcd.resizing import plan_step
from coframe.node.etcd.steps import FoundingStep, RejoinStep, ResizingStep
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_metadata, open_runtime
from coframe.node.settings import build_address, read_node_set
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError, RefusalError, UnavailableError
from coframe.protocol.nodes import NODE_COUNTS, NodeSet
from tests.node.cluster.fault_scenarios import ResizingPool
from tests.node.cluster.test_guard import ADDRESSES
from tests.release.vectors import read_vector
from tests.support.clusters import DiskFault, FaultyCluster
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until

VECTOR_NODES = (build_address("a.example", 7400),)
OTHER_ADDRESSES = tuple(build_address(f"other-{index}.example", 7400) for index in range(7))


def plan_healthy_step(node_set: NodeSet, is_repaired: bool = True) -> NodeSet | None:
    status = MemberStatus("running", "", has_quorum=True, node_set=node_set)
    return plan_step(node_set, [status] * len(node_set.nodes), [status] * len(node_set.target), is_repaired).node_set


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.sampled_from(NODE_COUNTS), st.sets(st.integers(0, 6), max_size=2), st.integers(0, 3))))
def test_any_requests_lead_to_the_last_accepted_target_in_safe_steps(requests):
    def take_step(previous: NodeSet) -> NodeSet:
        if previous.is_stable:
            return previous
        node_set = plan_healthy_step(previous)
        assert node_set.generation == previous.generation + 1
        if node_set.serving_nodes != previous.serving_nodes or 1 in (len(node_set.nodes), len(previous.nodes)):
            assert node_set.worker_generation == node_set.generation
        assert node_set.serving_count <= len(previous.nodes)
        if len(node_set.nodes) < len(previous.nodes):
            assert previous.serving_nodes == node_set.nodes
        if set(previous.nodes) - set(node_set.nodes):
            assert plan_healthy_step(previous, is_repaired=False) is None
        return node_set

    current = NodeSet.build_initial(ADDRESSES[:1])
    for node_count, moved_indices, step_count in requests:
        target = tuple((OTHER_ADDRESSES if index in moved_indices else ADDRESSES)[index] for index in range(node_count))
        with suppress(RefusalError):
            draining_nodes, current = current.draining_nodes, current.request_target(target)
            assert set(draining_nodes) <= set(current.draining_nodes)
        for _ in range(step_count):
            current = take_step(current)
    assert take_step(take_step(take_step(current))).is_stable


@pytest.mark.parametrize(
    ("node_count", "target", "message"),
    [
        (3, ADDRESSES[:4], "would have 4 nodes"),
        (3, (*ADDRESSES[:4], build_address("node-0.example", 7402)), "node 4 would use port 7402"),
        (3, (ADDRESSES[0], *OTHER_ADDRESSES[1:3]), "one at a time"),
        (3, (*ADDRESSES[:4], build_address("NODE-0.example", 7402)), "node 4 would use port 7402"),
        (3, (*ADDRESSES[:4], replace(ADDRESSES[4], peer_port=7400)), "node 4 would use port 7400"),
        (1, OTHER_ADDRESSES[:1], "the only serving node"),
    ],
)
def test_an_unsafe_target_is_refused(node_count, target, message):
    with pytest.raises(RefusalError, match=message):
        NodeSet.build_initial(ADDRESSES[:node_count]).request_target(target)


@pytest.mark.parametrize(
    ("name", "message"), [("nodes.json", NodeSet(7, VECTOR_NODES, 1, VECTOR_NODES, 6)), ("epoch.json", EpochFile(2))]
)
def test_the_files_match_their_vectors(name, message):
    assert encode_message(message) == read_vector("node-directory", name)


async def test_a_worker_of_the_old_nodes_cannot_write(pool_path):
    path = pool_path / "node-0"
    async with PoolFixture(pool_path, 1, 1), LocalCluster(pool_path):
        pass
    async with open_runtime(path) as worker, open_metadata(NodeDirectory(path)) as store:
        initial = read_node_set(path)
        requested = initial.request_target((*initial.nodes, *ADDRESSES[1:3]))
        assert await swap_node_set(store, initial, requested)
        assert await worker.metadata.transact({}, {"record": b"early"})
        assert await swap_node_set(store, requested, plan_healthy_step(requested))
        with pytest.raises(UnavailableError, match="may not write now"):
            await worker.metadata.transact({}, {"record": b"late"})
        assert await store.get("record") == b"early"


async def test_a_pool_grows_and_shrinks_through_kills_and_lost_disks(pool_path):
    async with PoolFixture(pool_path, 1, quorum=2) as pool, FaultyCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        resizing = ResizingPool(pool, cluster)
        await resizing.run_round()
        await resizing.resize(3, FoundingStep.AFTER_LOG_COMPLETED)
        await resizing.resize(5, RejoinStep.AFTER_LEARNER_PROMOTED, DiskFault.WIPE)
        await resizing.lose_minority()
        await resizing.resize(3, ResizingStep.AFTER_DRAINING_MEMBER_REMOVED, DiskFault.ROLLBACK)
        assert resizing.fault_count >= 3
        await resizing.check_replay()


async def test_a_single_node_keeps_serving_if_it_cannot_found_a_cluster(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        with socket.create_server((cluster.settings.address.host, cluster.settings.address.etcd_peer_port)):
            await node_changes.add_nodes(pool.administrator, pool_path)
            await cluster.follow_node_set()
            await wait_for_log(cluster, 0, "growth_abandoned")
            resizing = ResizingPool(pool, cluster)
            await resizing.run_round()
        await cluster.follow_node_set()
        await resizing.resize(3)
        await resizing.check_replay()


async def test_node_0_never_serves_alone_again_from_its_old_files(pool_path):
    old_path, copy_path = pool_path.parent / "old-node", pool_path.parent / "administrators-copy"
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        shutil.copytree(pool_path, copy_path)
        shutil.copytree(pool_path / "node-0", old_path)
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a")
            await node_changes.add_nodes(pool.administrator, copy_path)
            resizing = ResizingPool(pool, cluster)
            await resizing.resize(3)
            node_changes.write_replacement_node(copy_path, 0, copy_path / "replacement")
            for path in (old_path, copy_path / "node-0", copy_path / "replacement"):
                cluster.kill_node(0)
                cluster.get_log_path(0).unlink()
                shutil.rmtree(pool_path / "node-0")
                path.rename(pool_path / "node-0")
                cluster.start_node(0)
                await wait_for_log(cluster, 0, '"has_quorum": true')
                await cluster.wait_until_ready([0])  # It certifies the replacement's key.
                await resizing.run_round()
            await resizing.check_replay()


async def test_a_site_follows_the_pool_to_new_addresses_of_all_nodes(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        resizing, client, output_path = ResizingPool(pool, cluster), pool.administrator, pool_path / "replacement"
        await resizing.run_round()

        async def is_finished() -> bool:
            return (await node_changes.fetch_node_status(client)).pending_step is None

        for index in range(3):
            address = build_address("localhost", allocate_loopback_address().api_port)
            cluster.kill_node(index)
            await node_changes.move_node(client, pool_path, index, address, output_path)
            shutil.rmtree(cluster.get_node_directory(index).path)
            output_path.rename(cluster.get_node_directory(index).path)
            cluster.start_node(index)
            await wait_until(is_finished)
            node_set = (await node_changes.fetch_node_status(client)).node_set
            client.connection.set_node_urls(node_set.list_api_urls(tls=True))
            cluster.refresh_settings()
            await cluster.wait_until_ready([index])  # It certifies the replacement's key.
            await resizing.run_round()
        await resizing.check_replay()


async def test_the_commands_grow_and_shrink_a_pool_under_cluster_up(pool_path):
    async def run_command(*arguments) -> dict:
        arguments = [*map(str, arguments), "--wait", "--json"]
        result = await asyncio.to_thread(CliRunner().invoke, POOL_GROUP, arguments, catch_exceptions=False)
        return json.loads(result.stdout)["node_set"]

    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        command = build_module_command("coframe", "cluster", "up", str(pool_path))
        cluster = pool.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        pool.callback(cluster.send_signal, signal.SIGTERM)
        assert any("ready" in line for line in cluster.stdout)
        await pool.enroll_sites("a")
        (pool_path / "node-2").mkdir()
        (pool_path / "node-2" / "node.toml").write_text("an operator's file")
        for arguments, message in [
            (["add-node", pool_path], "node-2 is not empty"),
            (["add-node", pool_path, "--host", "a.example"], "the new node count is 2"),
            (["remove-node", pool_path], "only one node"),
        ]:
            with pytest.raises(CoframeError, match=message):
                await run_command(*arguments)
        shutil.rmtree(pool_path / "node-2")
        assert (await run_command("add-node", pool_path))["serving_count"] == 3
        assert len(load_credentials(pool_path / "admin").identity.node_urls) == 3
        with pytest.raises(RefusalError, match="the sites know only"):
            await node_changes.move_node(
                pool.administrator, pool_path, 0, allocate_loopback_address(), pool_path / "new"
            )
        assert (await pool.run_round(1))[0].revision == 1
        assert len((await run_command("remove-node", pool_path))["nodes"]) == 1
        assert any("was removed" in line for line in cluster.stdout)
        assert (await pool.run_round(2))[0].revision == 2
