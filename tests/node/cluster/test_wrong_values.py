"""Mistyped values in a command or in ``node.toml``. ``benchmarks/faults/operator_mistakes.py`` tries many more."""

import asyncio
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.local_cluster import NODE_COMMAND, LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.addresses import parse_hosts
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_metadata
from coframe.node.settings import (
    NodeOptions,
    NodeSettings,
    build_address,
    read_node_set,
    read_settings_file,
    save_settings,
)
from coframe.node.start_checks import check_node_files
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.nodes import NodeSet
from coframe.storage.blobs import StorageOptions, read_maintenance_status
from coframe.storage.clock import get_unix_time_ms
from tests.node.cluster.test_guard import ADDRESSES
from tests.support.clusters import MetadataCluster
from tests.support.definitions import build_untrained_definition
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until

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
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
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
    (archive_path / "v1").mkdir(parents=True)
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

    async with PoolFixture(pool_path, 3, 1, options=options) as pool, LocalCluster(pool_path) as cluster:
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


def replace_second_node(**changes) -> Callable[[NodeSettings], NodeSettings]:
    return lambda item: replace(item, nodes=(item.nodes[0], replace(item.nodes[1], **changes), item.nodes[2]))


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (lambda item: replace(item, node_index=1), "issued to CN=node-0, but node_index is 1"),
        (lambda item: replace(item, listen_host="127.0..1"), "'127.0..1' is invalid"),
        (lambda item: replace(item, nodes=(*item.nodes[:2], item.nodes[1])), "which node 1 has"),
        (replace_second_node(host="node..test"), "'node..test' is invalid"),
        (lambda item: replace(item, api_worker_count=7400), "api_worker_count"),
    ],
)
def test_a_node_with_inconsistent_settings_does_not_start(pool_path, edit, message):
    create_pool(pool_path, build_untrained_definition(), 3)
    path = pool_path / "node-0"
    save_settings(path, edit(read_settings_file(path)))
    with pytest.raises(CoframeError, match=message):
        check_node_files(NodeDirectory(path), read_settings_file(path))


def test_a_node_with_the_keys_of_another_pool_does_not_start(pool_path):
    for name in ("first", "second"):
        create_pool(pool_path / name, build_untrained_definition(), 1)
    shutil.copytree(pool_path / "first/node-0/keys", pool_path / "second/node-0/keys", dirs_exist_ok=True)
    result = subprocess.run([*NODE_COMMAND, pool_path / "second/node-0"], capture_output=True, text=True, timeout=30)
    assert "expected the nodes of keys/secrets.json" in result.stderr


@pytest.mark.parametrize(
    ("edit", "message"),
    [
        (replace_second_node(etcd_peer_port=allocate_loopback_address().etcd_peer_port), "the pool has members at"),
        (lambda item: replace(item, nodes=item.nodes[:1]), "node.toml lists one node"),
    ],
    ids=["port", "count"],
)
async def test_a_wrong_node_list_stops_only_its_own_node(pool_path, edit, message):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "early", b"value")
        settings = read_settings_file(pool_path / "node-0")
        cluster.kill_node(0)
        save_settings(pool_path / "node-0", edit(settings))
        cluster.start_node(0)
        await wait_for_log(cluster, 0, message)
        await cluster.create_record(1, "late", b"value")
        cluster.kill_node(0)
        save_settings(pool_path / "node-0", settings)
        cluster.start_node(0)
        assert await cluster.read_record(0, "late") == b"value"


async def test_a_clone_of_a_running_node_leaves_its_member_alone(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        shutil.copytree(pool_path / "node-1", pool_path / "node-3", ignore=shutil.ignore_patterns("data", "*.sock:0"))
        edit_settings(pool_path / "node-3", listen_host="127.0.0.2")  # As on another machine.
        cluster.start_node(3)
        await wait_for_log(cluster, 3, "another process answers at this node's address")
        await cluster.create_record(1, "record", b"value")
        assert "etcd_stopped" not in cluster.get_log_path(1).read_text()


async def test_a_clone_of_a_running_single_node_does_not_start(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1):
        clone_path = shutil.copytree(pool_path / "node-0", pool_path / "clone")
        async with LocalCluster(pool_path):
            result = subprocess.run([*NODE_COMMAND, clone_path], capture_output=True, text=True, timeout=20)
    assert "another process answers at this node's address" in result.stderr
