"""Mistyped values in a command or in ``node.toml``. ``benchmarks/operator_mistakes.py`` tries many more."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.cli.addresses import parse_hosts
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeOptions, build_address, read_node_set, read_settings_file, save_settings
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import RefusalError
from coframe.protocol.nodes import NodeSet
from coframe.storage.blobs import StorageOptions, read_maintenance_status
from coframe.storage.clock import get_unix_time_ms
from tests.node.cluster.metadata_cluster import wait_for_log, wait_until
from tests.node.cluster.test_guard import ADDRESSES
from tests.node.cluster.training_pool import TrainingPool

INVALID_HOSTS = ["node-3..test", "a.test.", "a.-b.test", 64 * "a" + ".test", 127 * "a." + "a", "xn--a.test"]
INVALID_HOSTS += ["10.0.1", "10.0.0.256", "010.0.0.1", "7400", "0.0.0.0", "[::]", "[:::1]", "224.0.0.1"]


@pytest.mark.parametrize("host", INVALID_HOSTS, ids=lambda host: host[:12])
def test_the_commands_and_the_api_refuse_an_invalid_host(host):
    with pytest.raises(ConfigError, match="invalid host"):
        parse_hosts([host])
    with pytest.raises(RefusalError, match="is invalid"):
        NodeSet.build_initial(ADDRESSES[:3]).request_target((*ADDRESSES[:4], build_address(host.strip("[]"), 7400)))


def test_ordinary_hosts_are_valid():
    assert len(parse_hosts(["Node_1", "3com.example:80", "xn--bcher-kva.example", "10.0.0.1", "[fd00::1]:7400"])) == 5


async def test_a_pool_that_has_stored_an_invalid_host_serves_and_takes_the_correction(pool_path):
    async with TrainingPool(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        initial = read_node_set(pool_path / "node-0")
        target = (*initial.nodes, *(build_address(f"node-{index}..test", 7400) for index in (1, 2)))
        async with open_metadata(cluster.get_node_directory(0)) as store:
            await swap_node_set(store, initial, replace(initial, generation=1, target=target))
        await wait_for_log(cluster, 0, "node_set_changed")
        await cluster.restart_nodes()
        assert (await pool.run_round(1))[0].revision == 1
        assert "'node-1..test' is invalid" in (await node_changes.fetch_node_status(pool.administrator)).pending_step
        assert (await node_changes.remove_nodes(pool.administrator, pool_path)).is_stable


def edit_settings(node_path: Path, **changes) -> None:
    save_settings(node_path, replace(read_settings_file(node_path), **changes))


async def test_rounds_expire_only_once_all_nodes_have_a_retention(pool_path):
    archive_path = pool_path.parent / "archive"
    archive_path.mkdir()
    storage = StorageOptions(archive_url=str(archive_path), local_round_count=0)
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)

    def count_archived_blobs() -> int:
        return sum(path.is_file() for path in archive_path.rglob("*"))

    async def is_maintenance_idle() -> bool:
        statuses = [read_maintenance_status(cluster.get_node_directory(index).blobs_directory) for index in range(3)]
        return all(item and item.checked_at_ms > since_ms and not item.pending_round_count for item in statuses)

    async def restart_with_retention(node_indices: list[int]) -> None:
        for index in node_indices:
            edit_settings(pool_path / f"node-{index}", storage=replace(storage, retention_round_count=1))
            cluster.kill_node(index)
            cluster.start_node(index)
        await cluster.wait_until_ready()

    async with TrainingPool(pool_path, 3, 1, options=options) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.run_round(2)
        since_ms = get_unix_time_ms()
        await wait_until(is_maintenance_idle)
        blob_count = count_archived_blobs()
        await restart_with_retention([0])
        since_ms = get_unix_time_ms()
        await wait_until(is_maintenance_idle)
        assert count_archived_blobs() == blob_count
        await restart_with_retention([1, 2])
        await wait_until(lambda: asyncio.to_thread(lambda: count_archived_blobs() < blob_count))
