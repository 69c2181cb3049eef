import random

from coframe.node.etcd.log_padding import MIN_DATABASE_BYTES
from coframe.node.etcd.process import SNAPSHOT_ENTRY_COUNT
from coframe.node.etcd.write_ahead_log import WAL_PATH
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_until

RECORD_BYTES = 64 << 10


def is_in_log(cluster, node_index, value):
    log_directory = cluster.get_node_directory(node_index).etcd_state_directory / WAL_PATH
    return any(value in path.read_bytes() for path in log_directory.glob("*.wal"))


async def test_new_cluster_sends_a_large_database_as_a_snapshot(pool_path):
    generator = random.Random(0)
    values = [generator.randbytes(RECORD_BYTES) for _ in range(2 * MIN_DATABASE_BYTES // RECORD_BYTES)]
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.wait_until_ready()
        for index, value in enumerate(values):
            await cluster.create_record(0, f"large/{index}", value)
        async with cluster.open_gateway(0) as gateway:

            async def is_database_large():
                return int((await gateway.call("maintenance/status", {}))["dbSize"]) >= 2 * MIN_DATABASE_BYTES

            await wait_until(is_database_large)
            assert int((await gateway.call("maintenance/status", {}))["raftIndex"]) < SNAPSHOT_ENTRY_COUNT
        assert is_in_log(cluster, 0, values[0])

        cluster.wipe_disk(2)
        cluster.start_node(2)
        await cluster.wait_until_ready()

        assert not is_in_log(cluster, 2, values[0])
        assert [await cluster.read_record(2, f"large/{index}") for index in range(len(values))] == values
