"""Swapped, cloned, foreign and empty volumes, with and without the owner files that earlier releases lack."""

import asyncio
import shutil
import subprocess
from functools import partial
from itertools import product
from pathlib import Path

import psutil
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.local_cluster import NODE_COMMAND, LocalCluster
from coframe.admin.node_changes import write_replacement_node
from coframe.admin.pool_directory import create_pool
from coframe.node.etcd.write_ahead_log import DATABASE_PATH, WAL_PATH
from coframe.node.keys.key_files import read_trust_chain
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import OWNER_COPY_FILE_NAME, OWNER_FILE_NAME
from coframe.node.startup import StartRefusalError, prepare_node_directory
from coframe.replay.verification import replay_pool
from coframe.storage.blobs.directory import infer_node_indices
from tests.node.cluster.test_damaged_metadata import make_unreadable
from tests.release.stored_pool import extract_archive
from tests.release.vectors import read_vector
from tests.support.clusters import MetadataCluster
from tests.support.definitions import build_untrained_definition
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

VOLUMES = ("data", "data/blobs", "data/etcd")


def list_file_versions(directory: Path) -> dict[Path, int]:
    return {path: path.lstat().st_mtime_ns for path in directory.rglob("*")}


def delete_owner_files(directory: Path) -> None:
    for path in list(directory.rglob("owner*.json")):
        path.unlink()


def record_first_start(directory: NodeDirectory, node_index: int = 0) -> NodeDirectory:
    """Leave the files of a node that has served, with metadata in ``data/`` and in ``data/etcd/``."""
    prepare_node_directory(directory, node_index)
    directory.initial_records_path.unlink(missing_ok=True)
    directory.database_path.write_bytes(b"records")
    (directory.etcd_state_directory / WAL_PATH).mkdir(parents=True)
    return directory


def check_start_refusal(directory: NodeDirectory, message: str, node_index: int = 0) -> None:
    versions = list_file_versions(directory.path)
    with pytest.raises(StartRefusalError, match=message):
        prepare_node_directory(directory, node_index)
    assert list_file_versions(directory.path) == versions


@pytest.fixture
def directory(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 3)
    return record_first_start(NodeDirectory(pool_path / "node-0"))


def swap_paths(first: Path, second: Path) -> None:
    temporary_path = first.rename(first.with_name("swapped"))
    second.rename(first)
    temporary_path.rename(second)


def check_refusal(node_path: Path, node_index: int, other_path: Path, volume: str, message: str) -> None:
    swap_paths(node_path / volume, other_path / volume)
    check_start_refusal(NodeDirectory(node_path), message, node_index)
    swap_paths(node_path / volume, other_path / volume)


@pytest.mark.parametrize("volume", VOLUMES)
@pytest.mark.parametrize("name", [OWNER_FILE_NAME, OWNER_COPY_FILE_NAME])
def test_no_damage_to_an_owner_file_makes_a_node_refuse_its_own_disk(directory, volume, name):
    content = (path := directory.path / volume / name).read_bytes()
    index_offset = content.index(b'"node_index":') + len(b'"node_index":')
    offsets = (2, index_offset, index_offset + 12, len(content) - 30, len(content) - 2)
    for offset, bit in product(offsets, range(8)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1 << bit]) + content[offset + 1 :])
        prepare_node_directory(directory, 0)
        assert path.read_bytes() == content
    for damage in (Path.unlink, make_unreadable):
        damage(path)
        prepare_node_directory(directory, 0)
        assert path.read_bytes() == content


@pytest.mark.parametrize("volume", VOLUMES)
def test_a_damaged_owner_file_does_not_hide_a_foreign_disk(directory, pool_path, volume):
    other = record_first_start(NodeDirectory(pool_path / "node-1"), 1)
    (other.path / volume / OWNER_FILE_NAME).write_bytes(bytes(100))
    check_refusal(directory.path, 0, other.path, volume, "belongs to node 1")
    delete_owner_files(other.path)
    check_refusal(directory.path, 0, other.path, volume, "has data but no intact owner.json")


def test_a_replacement_refuses_a_disk_without_an_owner(directory, pool_path):
    write_replacement_node(pool_path, 0, (replacement := NodeDirectory(pool_path / "replacement")).path)
    delete_owner_files(directory.data_directory.rename(replacement.data_directory))
    check_start_refusal(replacement, "pool restore")


async def test_a_running_node_claims_an_etcd_directory_that_it_creates_again(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        directory = cluster.get_node_directory(0)
        cluster.pause_node(0)
        shutil.rmtree(directory.etcd_directory)
        next(child for child in psutil.Process(cluster.get_process_id(0)).children()).kill()
        cluster.resume_node(0)
        await wait_until(lambda: asyncio.to_thread((directory.etcd_state_directory / WAL_PATH).exists))
    prepare_node_directory(directory, 0)


async def test_a_node_refuses_the_volumes_of_other_nodes_and_pools(pool_path):
    first, second, foreign = pool_path / "node-1", pool_path / "node-2", pool_path.parent / "foreign" / "node-1"
    create_pool(foreign.parent, build_untrained_definition(), 3)
    prepare_node_directory(NodeDirectory(foreign), 1)
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await cluster.stop()
        swap_paths(first / "data", second / "data")
        result = subprocess.run([*NODE_COMMAND, first], capture_output=True, text=True, timeout=30)
        assert result.returncode and "belongs to node 2, expected node 1" in result.stderr
        swap_paths(first / "data", second / "data")
        for volume in VOLUMES:
            check_refusal(first, 1, second, volume, "belongs to node 2")
            check_refusal(foreign, 1, first, volume, "belongs to pool")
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
    for volume in VOLUMES[:2]:
        check_refusal(foreign, 0, stored, volume, "has data but no intact owner.json")
    prepare_node_directory(NodeDirectory(stored), 0)
    delete_owner_files(stored)
    check_start_refusal(NodeDirectory(stored), "no intact owner.json")  # Only its first start accepts such a volume.


@pytest.mark.parametrize("volume", VOLUMES[:2])
def test_the_first_start_after_an_upgrade_refuses_an_unowned_disk_of_another_pool(tmp_path, volume):
    for name in ("v2", "v4"):
        extract_archive(name, tmp_path / name)
    check_refusal(tmp_path / "v4/pool/node-0", 0, tmp_path / "v2/pool/node-0", volume, "belongs to pool")


def remove_owners_as_in_an_earlier_release(*node_paths: Path) -> None:
    """Such a release's ``pool.json`` also has the ID that the records name."""
    for directory in map(NodeDirectory, node_paths):
        delete_owner_files(directory.path)
        record, chain = directory.load_pool_record(), read_trust_chain(directory)
        identity = replace(record.identity, pool_id=chain.pool_id) if chain else record.identity
        directory.save_pool_record(replace(record, identity=identity, requires_owners=UNSET))


async def test_the_first_start_after_an_upgrade_refuses_the_unowned_volumes_of_another_node(pool_path):
    first, second = pool_path / "node-1", pool_path / "node-2"
    async with PoolFixture(pool_path, 3, quorum=1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a")
        await pool.run_round(1)
        for path in (first, second):
            await wait_until(partial(asyncio.to_thread, infer_node_indices, path / "data/blobs"))
        await asyncio.sleep(0.5)  # etcd commits its database every 0.1 s.
    remove_owners_as_in_an_earlier_release(first, second)
    for volume in VOLUMES[:2]:
        check_refusal(first, 1, second, volume, "belongs to node 2")
    shutil.rmtree(second / "data/blobs")  # Only the name of its etcd member is left.
    check_refusal(first, 1, second, "data", "belongs to node 2")
    prepare_node_directory(NodeDirectory(first), 1)


@pytest.mark.parametrize("name", ["metadata.sqlite-wal", f"etcd/state/{DATABASE_PATH}"])
def test_an_unowned_disk_from_before_the_first_round_opens_only_in_its_own_pool(directory, name):
    """No record of such a disk names its pool."""
    remove_owners_as_in_an_earlier_release(directory.path)
    (path := directory.data_directory / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"member_keys/{'1' * 64}")
    check_start_refusal(directory, "belongs to the pool of member key")
    path.write_text(f"{path.read_text()} member_keys/{directory.load_pool_record().administrator.public_key}")
    prepare_node_directory(directory, 0)


def test_the_owner_file_of_an_earlier_release_is_read(tmp_path):
    directory = NodeDirectory(tmp_path)
    directory.keys_directory.mkdir()
    directory.data_directory.mkdir()
    for name in ("pool.json", "keys/secrets.json"):
        (tmp_path / name).write_bytes(read_vector("node-directory", name))
    (directory.data_directory / OWNER_FILE_NAME).write_bytes(read_vector("node-directory", OWNER_FILE_NAME))
    check_start_refusal(directory, "belongs to node 1")
    prepare_node_directory(directory, 1)
