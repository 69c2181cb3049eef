"""Supervisors with etcd, behind relays that cut or delay single links."""

import asyncio
import os
import signal
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from pathlib import Path

import psutil
import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.node.etcd.raft_transport import force_election
from coframe.node.etcd.rejoin import fetch_voter_urls
from coframe.node.rpc import Endpoint as RpcEndpoint
from coframe.node.rpc import create_session
from coframe.node.settings import NodeOptions
from coframe.testbed.network.links import Conditions, Endpoint
from coframe.testbed.network.relay import NodeRelays, get_private_host
from coframe.testbed.workload import Link
from tests.node.cluster.test_absent_node import wait_for_voter_count
from tests.support.clusters import MetadataCluster
from tests.support.waiting import TIMEOUT_S, wait_until

REGIONS = ("a", "b", "c")
NODES = range(len(REGIONS))


class LinkRelays(NodeRelays):
    def __init__(self, addresses) -> None:
        super().__init__(addresses, REGIONS, relays_api=False)
        self.conditions, self.cut_nodes = Conditions(), set()
        self.apply_conditions(self.conditions)

    def _is_passable(self, first: Endpoint, second: Endpoint) -> bool:
        return {first.node_index, second.node_index} != self.cut_nodes

    def cut_link(self, *node_indices: int) -> None:
        self.cut_nodes = set(node_indices)
        self.apply_conditions(self.conditions)

    def shape_links(self, node_index: int, **settings) -> None:
        others = [region for region in REGIONS if region != REGIONS[node_index]]
        self.conditions.links = tuple(Link(between=(REGIONS[node_index], region), **settings) for region in others)
        self.apply_conditions(self.conditions)


class RelayedCluster(MetadataCluster):
    def __init__(self, directory: Path) -> None:
        addresses = [allocate_loopback_address() for _ in NODES]
        options = [NodeOptions(listen_host=get_private_host(index)) for index in NODES]
        super().__init__(directory, len(NODES), addresses=addresses, options=options)
        self.relays = LinkRelays(addresses)

    def start_node(self, node_index: int, *arguments, **options) -> None:
        super().start_node(node_index, *arguments, **options)
        self.relays.conditions.endpoints[self.get_process_id(node_index)] = Endpoint(REGIONS[node_index], node_index)

    def count_events(self, name: str, node_indices: Iterable[int] = NODES) -> int:
        return sum(self.get_log_path(index).read_text().count(name) for index in node_indices)

    async def wait_for_leader(self, node_indices: Iterable[int] = NODES) -> int:
        leaders = []

        async def find_leaders() -> list[int]:
            statuses = await self.fetch_member_statuses()
            leaders.extend(index for index in node_indices if statuses[index] and statuses[index].is_leader)
            return leaders

        await wait_until(find_leaders)
        return leaders[0]

    async def fetch_raft_state(self, node_index: int) -> dict:
        async with self.open_gateway(node_index) as gateway:
            return await gateway.fetch_raft_state()


@asynccontextmanager
async def run_cluster(pool_path: Path) -> AsyncIterator[tuple[RelayedCluster, int, int, int]]:
    """Yield the cluster, its leader and its two followers."""
    cluster = RelayedCluster(pool_path)
    async with cluster.relays.serve(), cluster:
        assert await cluster.create_record(0, "key", b"value") == b"value"
        leader = await cluster.wait_for_leader()
        yield cluster, leader, *(index for index in NODES if index != leader)


async def test_forced_election_replaces_a_healthy_leader_unless_its_term_is_old(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, first, second):
        term = (await cluster.fetch_raft_state(leader))["term"]

        async def request_election(node_index: int) -> None:
            ssl_context = cluster.get_node_directory(node_index).create_node_client_context()
            endpoint = RpcEndpoint("etcd", cluster.settings.nodes[node_index].etcd_peer_url)
            async with create_session(ssl_context) as session, cluster.open_gateway(node_index) as gateway:
                assert await cluster.read_record(node_index, "key") == b"value"  # A member that lags gets no vote.
                await force_election(session, endpoint, await gateway.fetch_member_status(), term)

        await request_election(first)
        await cluster.wait_for_leader([first])
        assert await cluster.read_record(second, "key") == b"value"
        await request_election(second)
        assert await cluster.create_record(second, "other", b"value") == b"value"
        assert (await cluster.fetch_raft_state(second))["term"] == term + 2


async def test_majority_replaces_a_leader_whose_heartbeats_arrive_late(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, *followers):
        for round_trip_ms in range(0, 3000, 50):  # A queue that grows slowly leaves no gap between the heartbeats.
            cluster.relays.shape_links(leader, round_trip_ms=round_trip_ms)
            await asyncio.sleep(0.05)
        await cluster.wait_for_leader(followers)
        assert await cluster.create_record(followers[0], "other", b"value") == b"value"
        assert not cluster.count_events("etcd_election_forced", [leader])


async def test_silent_supervisors_cause_no_election(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, *followers):
        term = (await cluster.fetch_raft_state(leader))["term"]
        for index in followers:
            os.kill(cluster.get_process_id(index), signal.SIGSTOP)  # Only the supervisor; its etcd keeps running.
        for index in range(50):
            assert await cluster.create_record(leader, f"key-{index}", b"value") == b"value"
            await asyncio.sleep(0.1)
        assert (await cluster.fetch_raft_state(leader))["term"] == term
        for index in followers:
            cluster.resume_node(index)


async def test_a_silent_supervisor_causes_no_election_while_two_of_five_nodes_are_lost(pool_path):
    """The three running members are a bare majority, of which the leader reaches only two supervisors."""
    async with MetadataCluster(pool_path, 5) as cluster:

        async def list_leaders() -> list[int]:
            statuses = await cluster.fetch_member_statuses()
            leaders[:] = [index for index, status in enumerate(statuses) if status and status.is_leader]
            return leaders

        assert await cluster.create_record(0, "key", b"value") == b"value"
        leaders = []
        await wait_until(list_leaders)
        silent_node, _, *lost_nodes = (index for index in range(5) if index != leaders[0])
        async with cluster.open_gateway(leaders[0]) as gateway, cluster.open_store(leaders[0]) as store:
            term = (await gateway.fetch_raft_state())["term"]
            for index in lost_nodes:
                cluster.pause_node(index)
            os.kill(cluster.get_process_id(silent_node), signal.SIGSTOP)  # Its etcd keeps running.
            for index in range(50):  # No write is retried.
                assert await store.transact({f"key-{index}": None}, {f"key-{index}": b"value"})
                await asyncio.sleep(0.2)
            assert (await gateway.fetch_raft_state())["term"] == term
            assert cluster.settings.nodes[silent_node].etcd_peer_url in await fetch_voter_urls(gateway)
        for index in (silent_node, *lost_nodes):
            cluster.resume_node(index)


async def test_a_cut_link_moves_the_leadership_and_removes_no_voter(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, cut_node, third_node):
        cluster.relays.cut_link(leader, cut_node)
        await cluster.wait_for_leader([third_node])
        assert await cluster.create_record(cut_node, "other", b"value") == b"value"
        await cluster.stop_node(leader)  # An orderly stop removes a voter that is down at once.
        assert await cluster.create_record(cut_node, "last", b"value") == b"value"
        async with cluster.open_gateway(third_node) as gateway:
            assert cluster.settings.nodes[cut_node].etcd_peer_url in await fetch_voter_urls(gateway)


async def test_both_ends_of_a_repaired_link_continue_after_the_crash_of_the_leader(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, cut_node, third_node):
        cluster.relays.cut_link(leader, cut_node)
        await cluster.wait_for_leader([third_node])
        assert await cluster.create_record(cut_node, "other", b"value") == b"value"
        cluster.kill_node(third_node)
        cluster.relays.cut_link()
        assert await cluster.create_record(cut_node, "last", b"value") == b"value"
        assert await cluster.read_record(leader, "other") == b"value"


@pytest.mark.parametrize("cut_nodes", [(0, 1), (1, 2)])
async def test_restarted_nodes_found_a_cluster_across_a_cut_link(pool_path, cut_nodes):
    async with run_cluster(pool_path) as (cluster, *_):
        for action in (cluster.pause_node, cluster.kill_node):
            for index in NODES:
                action(index)
        cluster.relays.cut_link(*cut_nodes)
        cluster.start()
        await cluster.wait_until_ready()
        for index in NODES:
            assert await cluster.read_record(index, "key") == b"value"


async def test_a_hung_member_does_not_block_the_restart_of_another(pool_path):
    async with run_cluster(pool_path) as (cluster, leader, hung_node, restarted_node):
        (etcd,) = psutil.Process(cluster.get_process_id(hung_node)).children()
        etcd.suspend()
        await cluster.stop_node(restarted_node)
        assert cluster.count_events("etcd_voter_excluded") == 1
        cluster.start_node(restarted_node)
        await cluster.wait_until_ready([leader, restarted_node])
        assert await cluster.read_record(restarted_node, "key") == b"value"


async def test_a_lagging_member_does_not_wait_for_the_leaders_queue_of_duplicates(pool_path):
    """The first append of 1 MB takes 1 s, in which the leader queues at least 20 copies."""
    async with run_cluster(pool_path) as (cluster, leader, lagging_node, successor):
        cluster.pause_node(lagging_node)
        for index in range(4):
            await cluster.create_record(leader, f"large-{index}", bytes(256 << 10))
        # A new leader searches for the end of each member's log, as any leader does after a broken stream.
        async with cluster.open_gateway(leader) as gateway, cluster.open_gateway(successor) as successor_gateway:
            request = {"targetID": (await successor_gateway.fetch_member_status())["header"]["member_id"]}
            await gateway.call_once("maintenance/transfer-leadership", request)
        cluster.relays.shape_links(lagging_node, round_trip_ms=10, mbit_s=8)
        cluster.resume_node(lagging_node)
        initial_bytes = cluster.relays.links.count_bytes()
        await cluster.create_record(successor, "last", b"value")
        assert await cluster.read_record(lagging_node, "last") == b"value"
        assert cluster.relays.links.count_bytes() - initial_bytes < 12 << 20


async def test_a_survivor_that_a_founding_omits_founds_nothing_with_an_old_disk(pool_path):
    async with run_cluster(pool_path) as (cluster, *_):
        cluster.kill_node(2)
        await wait_for_voter_count(cluster, 2)
        for index in (0, 1):
            cluster.save_disk(index)
        cluster.relays.cut_link(0, 1)
        counts = [cluster.count_events("etcd_cluster_founded", [index]) for index in (0, 1)]
        cluster.start_node(2)
        async with asyncio.timeout(TIMEOUT_S):  # Each poll is short, so that the omitted node has no time to rejoin.
            while not (
                partners := [i for i in (0, 1) if cluster.count_events("etcd_cluster_founded", [i]) > counts[i]]
            ):
                await asyncio.sleep(0.005)
        (partner,), omitted = partners, 1 - partners[0]
        cluster.pause_node(omitted)
        await cluster.wait_until_ready([partner, 2])
        assert await cluster.create_record(2, "record", b"value") == b"value"
        cluster.kill_node(2)
        cluster.restore_disk(partner)
        cluster.relays.cut_link()
        cluster.resume_node(omitted)
        cluster.start_node(partner)
        with pytest.raises(AssertionError, match=r"nodes \[2\] may have the only current log"):
            await cluster.wait_until_ready([partner], timeout_s=12)
        cluster.start_node(2)
        await cluster.wait_until_ready()
        assert await cluster.read_record(partner, "record") == b"value"
