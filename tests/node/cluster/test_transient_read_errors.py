"""All nodes' etcd logs are unreadable for a while."""

import pytest

from coframe.node.etcd.log_store import EPOCH_FILE_NAME
from coframe.node.etcd.write_ahead_log import DATABASE_PATH
from tests.node.cluster.test_damaged_metadata import VALUE, create_shared_record, kill_all_nodes, make_unreadable
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_for_log


@pytest.mark.parametrize("name", [EPOCH_FILE_NAME, DATABASE_PATH], ids=str)
async def test_pool_recovers_without_a_restart_once_its_logs_are_readable_again(pool_path, name):
    async with MetadataCluster(pool_path, 3) as cluster:
        await create_shared_record(cluster)
        kill_all_nodes(cluster)
        paths = [cluster.get_node_directory(index).etcd_state_directory / name for index in range(3)]
        for node_index, path in enumerate(paths):
            (pool_path / f"intact-{node_index}").hardlink_to(path)
            make_unreadable(path)
            cluster.start_node(node_index)
        await wait_for_log(cluster, 0, "nodes have a log, but 2 are needed")
        for node_index, path in enumerate(paths):
            (pool_path / f"intact-{node_index}").replace(path)
        await cluster.wait_until_ready()
        assert await cluster.read_record(0, "key") == VALUE
