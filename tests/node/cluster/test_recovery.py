"""Real supervisors and etcd members that lose, or roll back, their disks."""

import asyncio
import socket

import pytest

from coframe.concurrency.tasks import map_concurrently
from coframe.node.etcd.extraction import extract_database
from coframe.node.etcd.rejoin import list_members
from coframe.node.etcd.write_ahead_log import read_log
from coframe.protocol.errors import UnavailableError
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_for_log, wait_until

A, B, C, D, E = range(5)


async def read_everywhere(cluster: MetadataCluster, key: str) -> set[bytes | None]:
    await cluster.wait_until_ready()
    return {await cluster.read_record(index, key) for index in range(cluster.node_count)}


async def commit_then_roll_back(cluster: MetadataCluster) -> None:
    """A and B commit revision 7 while C is cut off. Then A dies, B's disk rolls back and C returns."""
    await cluster.create_record(C, "chain/6", b"common")
    await cluster.read_record(B, "chain/6")
    cluster.save_disk(B)
    cluster.kill_node(C)
    assert await cluster.create_record(A, "chain/7", b"first") == b"first"
    cluster.kill_node(A)
    cluster.restore_disk(B)


async def test_rollback_forks_without_the_guard(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await commit_then_roll_back(cluster)
        cluster.start_node(B, arguments=["--without-guard"])
        cluster.start_node(C, arguments=["--without-guard"])
        assert await cluster.create_record(B, "chain/7", b"second") == b"second"


@pytest.mark.parametrize("is_member_running", [False, True], ids=["stale_node_restarts", "stale_node_still_runs"])
async def test_rollback_cannot_fork(pool_path, is_member_running):
    async with MetadataCluster(pool_path, 3) as cluster:
        await commit_then_roll_back(cluster)
        cluster.start_node(B)
        cluster.start_node(C, arguments=["--without-guard"] if is_member_running else [])
        await wait_for_log(cluster, B, "nodes [0] may have the only current log")
        async with cluster.open_store(B) as store_b, cluster.open_store(C) as store_c:
            writes = [store.transact({"chain/7": None}, {"chain/7": b"second"}) for store in (store_b, store_c)]
            outcomes = await asyncio.gather(*writes, return_exceptions=True)
        assert all(isinstance(outcome, UnavailableError) for outcome in outcomes)
        cluster.start_node(A)
        assert await read_everywhere(cluster, "chain/7") == {b"first"}


async def test_successive_disk_losses_and_a_rollback_lose_nothing(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        cluster.save_disk(B)
        for index, damage_disk in enumerate([cluster.wipe_disk, cluster.restore_disk, cluster.wipe_disk]):
            await cluster.create_record(index, f"record/{index}", b"value")
            damage_disk(index)
            cluster.start_node(index)
            await cluster.wait_until_ready()
        async with cluster.open_store(A) as store:
            assert list(await store.get_prefix("record/")) == ["record/0", "record/1", "record/2"]


async def test_two_of_five_nodes_rejoin_while_the_other_is_down_or_rejoining(pool_path):
    async with MetadataCluster(pool_path, 5) as cluster:
        await cluster.create_record(A, "record", b"value")
        cluster.wipe_disk(D)
        async with cluster.open_gateway(A) as gateway:
            # D had removed its old member when it failed.
            peer_urls = [node.etcd_peer_url for node in cluster.settings.nodes]
            old_member = next(member for member in await list_members(gateway) if member.peer_url == peer_urls[D])

            async def remove_old_member() -> bool:
                if old_member in await list_members(gateway):
                    await gateway.call_once("cluster/member/remove", {"ID": old_member.member_id})
                    return False
                return True

            await wait_until(remove_old_member)
            cluster.wipe_disk(B)  # Only now: with two of five voters down, the leader may remove B's member itself.
            cluster.start_node(B)
            await cluster.wait_until_ready([B])
            members = await list_members(gateway)
            assert sorted(member.peer_url for member in members if not member.is_learner) == sorted(peer_urls)
        cluster.kill_node(A)
        cluster.start_node(A)
        cluster.start_node(D)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_two_of_five_nodes_lose_their_disks_at_once_and_rejoin_in_turn(pool_path):
    """The leader removes the member of either node."""
    async with MetadataCluster(pool_path, 5) as cluster:
        await cluster.create_record(A, "record", b"value")
        cluster.wipe_disk(B)
        cluster.wipe_disk(D)
        async with cluster.open_gateway(A) as gateway:

            async def has_four_members() -> bool:
                return len(await list_members(gateway)) == 4

            await wait_until(has_four_members)
        cluster.start_node(B)
        await cluster.wait_until_ready([B])
        cluster.start_node(D)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_all_nodes_restart_with_one_empty_disk_and_one_replaced_member(pool_path):
    async with MetadataCluster(pool_path, 5) as cluster:
        await cluster.create_record(B, "early", b"value")
        cluster.save_disk(B)
        cluster.kill_node(B)
        cluster.start_node(B)
        await cluster.wait_until_ready()
        await cluster.create_record(A, "record", b"value")
        await cluster.stop()
        cluster.restore_disk(B)
        cluster.wipe_disk(E)
        cluster.start()
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_a_majority_of_empty_disks_never_creates_a_new_cluster(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await wait_for_log(cluster, A, "node_serving")
        for index in range(3):
            cluster.wipe_disk(index)
        cluster.start()
        await wait_for_log(cluster, B, "0 nodes have a log, but 2 are needed")
        assert not any(status and status.state != "waiting" for status in await cluster.fetch_member_statuses())


async def test_the_log_position_matches_etcd_and_the_override_recovers_without_the_leader(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(A, "zeros", bytes(5000))
        await cluster.create_record(A, "record", b"value")
        leader = await cluster.find_etcd_leader()
        async with cluster.open_gateway(leader) as gateway:
            status = await gateway.call("maintenance/status", {})
        await cluster.stop()
        position = read_log(cluster.get_node_directory(leader).etcd_state_directory).last_position
        assert position == (int(status["raftTerm"]), int(status["raftIndex"]))

        for node_index in {A, B, C} - {leader}:
            cluster.start_node(node_index, arguments=["--trust-disk"])
        assert await cluster.read_record((leader + 1) % 3, "record") == b"value"
        cluster.start_node(leader)
        assert await read_everywhere(cluster, "record") == {b"value"}


async def test_the_override_on_the_waiting_node_alone_recovers_the_pool(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(A, "early", b"value")
        cluster.kill_node(C)
        cluster.kill_node(B)
        cluster.start_node(B, arguments=["--trust-disk"])
        await cluster.wait_until_ready([B], timeout_s=40)
        assert await cluster.read_record(B, "early") == b"value"


async def test_a_node_that_cannot_start_etcd_does_not_block_a_recovery(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await wait_for_log(cluster, A, "node_serving")
        cluster.kill_node(C)
        await cluster.create_record(A, "early", b"value")
        await cluster.stop()
        address = cluster.settings.nodes[C]
        with socket.create_server((address.host, address.etcd_peer_port)):
            cluster.start()
            await cluster.create_record(A, "late", b"value")
        assert await read_everywhere(cluster, "early") == await read_everywhere(cluster, "late") == {b"value"}


async def test_a_member_of_a_replaced_cluster_joins_the_new_one(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await wait_for_log(cluster, A, "node_serving")
        cluster.pause_node(A)
        for node_index in (B, C):
            cluster.kill_node(node_index)
            cluster.start_node(node_index, arguments=["--trust-disk"])
        await cluster.create_record(B, "record", b"value")
        cluster.resume_node(A)
        assert await cluster.read_record(A, "record") == b"value"


async def test_extraction_covers_snapshots_and_the_entries_after_the_commit_index(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        keys = [f"record/{index}" for index in range(10_100)]  # etcd's log keeps at least 5,000 entries.
        async with cluster.open_store(A) as store:
            await map_concurrently(lambda key: store.transact({}, {key: b"value"}), keys, 200)
        cluster.kill_node(C)
        cluster.start_node(C)  # The leader has compacted its log, and sends a snapshot.
        await cluster.wait_until_ready()
        leader = await cluster.find_etcd_leader()
        async with cluster.open_gateway(leader) as gateway:
            for node_index in {A, B, C} - {leader}:
                cluster.pause_node(node_index)
            with pytest.raises(UnavailableError):
                await gateway.call_once("kv/put", {"key": b"uncommitted", "value": b"value"}, 3)
        await cluster.stop()
        for node_index in (A, B, C):
            directory = cluster.get_node_directory(node_index)
            records = (await extract_database(directory, cluster.settings, directory.etcd_state_directory)).records
            assert records.keys() >= {*keys, *(["uncommitted"] if node_index == leader else [])}
