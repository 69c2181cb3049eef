"""A leader whose Raft heartbeats still arrive, although no majority works through it."""

import os
import signal

from coframe.node.etcd.quorum import probe_member
from tests.node.cluster.metadata_cluster import MetadataCluster, wait_until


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
