"""Swapped, cloned, foreign and empty volumes, with and without the owner files that earlier releases lack."""

import asyncio
import shutil
import subprocess
from itertools import product
from pathlib import Path

import pytest

from coframe.admin.local_cluster import NODE_COMMAND, LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import OWNER_FILE_NAME, ForeignDiskError, claim_data_directory
from coframe.protocol.encoding import encode_message
from coframe.replay.verification import replay_pool
from coframe.storage.blobs.directory import infer_node_indices
from tests.node.cluster.metadata_cluster import build_untrained_definition, wait_until
from tests.node.cluster.training_pool import TrainingPool
from tests.release.stored_pool import extract_archive
from tests.release.vectors import read_vector

VOLUMES = ("data", "data/blobs", "data/etcd")


def list_file_versions(directory: Path) -> dict[Path, int]:
    return {path: path.lstat().st_mtime_ns for path in directory.rglob("*")}


def delete_owner_files(directory: Path) -> None:
    for path in list(directory.rglob(OWNER_FILE_NAME)):
        path.unlink()


def swap_paths(first: Path, second: Path) -> None:
    temporary_path = first.rename(first.with_name("swapped"))
    second.rename(first)
    temporary_path.rename(second)


def check_refusal(node_path: Path, node_index: int, other_path: Path, volume: str, message: str) -> None:
    swap_paths(node_path / volume, other_path / volume)
    versions = list_file_versions(node_path)
    with pytest.raises(ForeignDiskError, match=message):
        claim_data_directory(NodeDirectory(node_path), node_index)
    assert list_file_versions(node_path) == versions
    swap_paths(node_path / volume, other_path / volume)


async def test_no_changed_bit_of_an_owner_file_makes_a_node_refuse_its_own_disk(pool_path):
    async with TrainingPool(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        directory = cluster.get_node_directory(0)
        await wait_until(lambda: asyncio.to_thread(infer_node_indices, directory.blobs_directory))
        await cluster.stop_node(0)
    for volume in VOLUMES:
        content = (path := directory.path / volume / OWNER_FILE_NAME).read_bytes()
        index_offset = content.index(b'"node_index":') + len(b'"node_index":')
        for offset, bit in product((2, index_offset, index_offset + 12, len(content) - 20, len(content) - 2), range(8)):
            path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << bit]) + content[offset + 1 :])
            claim_data_directory(directory, 0)
            assert path.read_bytes() == content
        check_refusal(directory.path, 0, pool_path / "node-1", volume, "belongs to node 1")


async def test_a_node_refuses_the_volumes_of_other_nodes_and_pools(pool_path):
    first, second, foreign = pool_path / "node-1", pool_path / "node-2", pool_path.parent / "foreign" / "node-1"
    create_pool(foreign.parent, build_untrained_definition(), 3)
    async with TrainingPool(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await asyncio.sleep(0.5)  # etcd commits its database every 0.1 s.
        await cluster.stop()
        swap_paths(first / "data", second / "data")
        result = subprocess.run([*NODE_COMMAND, first], capture_output=True, text=True, timeout=30)
        assert result.returncode and "belongs to node 2, expected node 1" in result.stderr
        swap_paths(first / "data", second / "data")
        for volume in VOLUMES:
            check_refusal(first, 1, second, volume, "belongs to node 2")
            check_refusal(foreign, 1, first, volume, "belongs to pool")

        delete_owner_files(pool_path)
        for volume in VOLUMES:
            check_refusal(foreign, 1, first, volume, "belongs to pool")
        for volume in VOLUMES[:2]:
            check_refusal(first, 1, second, volume, "belongs to node 2")
        shutil.rmtree(second / "data/blobs")  # Only the name of its etcd member is left.
        check_refusal(first, 1, second, "data", "belongs to node 2")
        shutil.rmtree(second / "data")
        cluster.start()
        await cluster.wait_until_ready()
        await pool.run_round(2)
        assert (await replay_pool(pool.administrator, 1)).accepted_count == 2
        assert len(list(pool_path.rglob(OWNER_FILE_NAME))) == 9


@pytest.mark.parametrize("name", ["v1", "v2"])
def test_the_disk_of_an_earlier_release_opens_only_in_its_own_pool(tmp_path, name):
    extract_archive(name, tmp_path)
    create_pool(tmp_path / "foreign", build_untrained_definition(), 1)
    stored, foreign = tmp_path / "pool" / "node-0", tmp_path / "foreign" / "node-0"
    check_refusal(foreign, 0, stored, "data/blobs", "blobs belongs to pool")
    check_refusal(foreign, 0, stored, "data", "data belongs to pool")
    claim_data_directory(NodeDirectory(stored), 0)


@pytest.mark.parametrize(("node_count", "volume"), [(1, "data"), (3, "data/etcd")])
async def test_an_unowned_disk_from_before_the_first_round_opens_only_in_its_own_pool(pool_path, node_count, volume):
    create_pool(foreign := pool_path.parent / "foreign", build_untrained_definition(), node_count)
    create_pool(pool_path, build_untrained_definition(), node_count)
    async with LocalCluster(pool_path) as cluster:

        async def has_members() -> bool:
            paths = (path for path in (pool_path / "node-0" / volume).rglob("*") if path.suffix != ".wal")
            return any(path.is_file() and b"member_keys/" in path.read_bytes() for path in paths)

        await wait_until(has_members)
        await cluster.stop()
    delete_owner_files(pool_path.parent)
    (foreign / "node-0" / volume).mkdir(parents=True, exist_ok=True)
    check_refusal(foreign / "node-0", 0, pool_path / "node-0", volume, "belongs to the pool of member key")
    claim_data_directory(NodeDirectory(pool_path / "node-0"), 0)


def test_a_restored_node_refuses_a_disk_from_before_the_restore(pool_path):
    create_pool(pool_path, build_untrained_definition(), 1)
    directory = NodeDirectory(pool_path / "node-0")
    secrets = directory.load_secrets()
    directory.secrets_path.write_bytes(encode_message(type(secrets)(secrets.signing_key, "2" * 64)))
    with pytest.raises(ForeignDiskError, match="pool restore"):
        claim_data_directory(directory, 0)


def test_the_owner_file_matches_its_vector(tmp_path):
    directory = NodeDirectory(tmp_path)
    directory.keys_directory.mkdir()
    for name in ("pool.json", "keys/secrets.json"):
        (tmp_path / name).write_bytes(read_vector("node-directory", name))
    claim_data_directory(directory, 1)
    assert (tmp_path / "data" / OWNER_FILE_NAME).read_bytes() == read_vector("node-directory", OWNER_FILE_NAME)
