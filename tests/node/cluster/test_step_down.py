"""A leader whose Raft heartbeats still arrive, although no majority works through it."""

import os
import re
import signal

from coframe.node.etcd.quorum import is_member_leader, probe_member
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_until


async def test_leader_that_hears_from_no_majority_of_the_supervisors_loses_its_leadership(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:

        async def list_leaders(node_indices) -> list[int]:
            leaders = []
            for index in node_indices:
                async with cluster.open_gateway(index) as gateway:
                    leaders += [index] if all(await probe_member(gateway)) else []
            return leaders

        assert await cluster.create_record(0, "key", b"value") == b"value"
        (leader,) = await list_leaders(range(3))
        followers = [index for index in range(3) if index != leader]
        for index in followers:
            os.kill(cluster.get_process_id(index), signal.SIGSTOP)  # Only the supervisor; its etcd keeps running.
        await wait_until(lambda: list_leaders(followers))
        for index in followers:
            cluster.resume_node(index)
        assert await cluster.read_record(leader, "key") == b"value"
        assert cluster.get_log_path(leader).read_text().count("etcd_leader_paused") == 1


async def test_leader_keeps_running_if_the_other_running_voters_are_no_majority(pool_path):
    """A region of two nodes is lost, and the supervisor of a third node is silent."""
    async with MetadataCluster(pool_path, 5) as cluster:
        assert await cluster.create_record(0, "key", b"value") == b"value"
        logs = [cluster.get_log_path(index) for index in range(5)]
        cluster.pause_node(3)
        cluster.pause_node(4)

        async def has_decision() -> bool:
            """The silent supervisor is the leader's neighbor, also after an election."""
            for index in range(3):
                async with cluster.open_gateway(index) as gateway:
                    signal_number = signal.SIGSTOP if await is_member_leader(gateway) else signal.SIGCONT
                os.kill(cluster.get_process_id((index + 1) % 3), signal_number)
            return any(re.search("etcd_leader_(kept|paused)", path.read_text()) for path in logs)

        await wait_until(has_decision)
        assert not any("etcd_leader_paused" in path.read_text() for path in logs)
        assert await cluster.create_record(0, "other", b"value") == b"value"
