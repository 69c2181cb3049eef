"""Damaged and surviving files that a node finds at its start."""

import asyncio
import dataclasses
import shutil
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.admin import pki
from coframe.admin.key_rotation import rotate_certificates
from coframe.admin.node_changes import write_replacement_node
from coframe.admin.pool_directory import create_pool
from coframe.node import certificates
from coframe.node.etcd.log_store import EpochFile, LogStore
from coframe.node.etcd.write_ahead_log import DATABASE_PATH
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import CREATOR_FILE_NAME, OWNER_FILE_NAME, ForeignDiskError, claim_data_directory
from coframe.node.runtime import open_metadata
from coframe.node.settings import (
    NODE_SET_FILE_NAME,
    NODE_SET_HASHES_FILE_NAME,
    load_settings,
    read_node_set,
    save_node_set,
    save_node_set_hashes,
)
from coframe.node.start_checks import prepare_stored_state
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata.sqlite import SqliteStore
from tests.node.cluster.metadata_cluster import MetadataCluster, build_untrained_definition, wait_until
from tests.node.cluster.test_damaged_metadata import make_unreadable
from tests.node.cluster.test_foreign_disks import VOLUMES, delete_owner_files
from tests.node.cluster.test_guard import ADDRESSES


@pytest.fixture
def directory(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 1)
    claim_data_directory(directory := NodeDirectory(pool_path / "node-0"), 0)
    return directory


def copy_as_restored(directory: NodeDirectory) -> NodeDirectory:
    """Return a directory as ``pool restore`` leaves it."""
    restored = NodeDirectory(shutil.copytree(directory.path, directory.path.with_name("restored-0")))
    restored.initial_records_path.touch()
    claim_data_directory(restored, 0)
    return restored


def has_creator_files(directory: NodeDirectory) -> bool:
    return all((directory.path / volume / CREATOR_FILE_NAME).exists() for volume in VOLUMES)


@pytest.mark.parametrize("volume", VOLUMES)
@pytest.mark.parametrize("damage", [lambda path: path.write_bytes(bytes(100)), make_unreadable], ids=["zeros", "eio"])
def test_a_damaged_owner_file_is_written_again(directory, volume, damage):
    content = (path := directory.path / volume / OWNER_FILE_NAME).read_bytes()
    damage(path)
    claim_data_directory(directory, 0)
    assert path.read_bytes() == content


def test_a_damaged_owner_file_does_not_hide_a_foreign_disk(directory, pool_path):
    definition = dataclasses.replace(build_untrained_definition(), genesis_weights=np.ones(16, np.int32))
    create_pool(pool_path.with_name("foreign"), definition, 1)
    shutil.rmtree(directory.blobs_directory)
    (pool_path.with_name("foreign") / "node-0/data/blobs").rename(directory.blobs_directory)
    (directory.blobs_directory / OWNER_FILE_NAME).write_bytes(bytes(100))
    with pytest.raises(ForeignDiskError):
        claim_data_directory(directory, 0)


def test_a_restored_node_refuses_a_disk_without_an_owner(directory):
    restored = copy_as_restored(directory)
    restored.initial_records_path.unlink()
    delete_owner_files(restored.path)
    with pytest.raises(ForeignDiskError, match="pool restore"):
        claim_data_directory(restored, 0)
    shutil.rmtree(restored.data_directory)
    claim_data_directory(restored, 0)


async def test_a_running_restored_node_claims_a_directory_that_was_created_again(pool_path):
    async with MetadataCluster(pool_path, 1) as cluster:
        directory = cluster.get_node_directory(0)
        directory.restored_marker_path.touch()
        delete_owner_files(directory.path)
        await wait_until(lambda: asyncio.to_thread(has_creator_files, directory))
        assert not (directory.blobs_directory / OWNER_FILE_NAME).exists()  # Maintenance would fill a mount point.
    claim_data_directory(directory, 0)


def test_a_restored_node_claims_its_etcd_directory_before_it_writes_a_log(directory):
    directory.restored_marker_path.touch()
    shutil.rmtree(directory.etcd_directory)
    LogStore(directory, load_settings(directory.path)).start_log(None, EpochFile(1))
    (path := directory.etcd_state_directory / DATABASE_PATH).parent.mkdir(parents=True)
    path.touch()
    claim_data_directory(directory, 0)


def test_a_replacement_of_a_restored_node_refuses_a_disk_without_an_owner(pool_path):
    create_pool(pool_path, build_untrained_definition(), 3)
    NodeDirectory(pool_path / "node-0").restored_marker_path.touch()
    write_replacement_node(pool_path, 1, (replacement := NodeDirectory(pool_path / "replacement")).path)
    delete_owner_files((pool_path / "node-1" / "data").rename(replacement.data_directory))
    with pytest.raises(ForeignDiskError, match="pool restore"):
        claim_data_directory(replacement, 1)


@pytest.mark.parametrize(
    "has_started",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="the disk looks like the node's own of 0.2.0", raises=pytest.fail.Exception
            ),
        ),
    ],
)
def test_a_node_that_an_earlier_release_restored_refuses_a_disk_without_an_owner(directory, monkeypatch, has_started):
    assert not directory.restored_marker_path.exists()
    monkeypatch.setattr(pki, "AUTHORITY_LIFETIME", pki.AUTHORITY_LIFETIME + timedelta(minutes=1))
    directory.node_ca_path.write_bytes(pki.create_authority("a minute later").encode_certificate())
    if has_started:
        claim_data_directory(directory, 0)
    delete_owner_files(directory.path)
    with pytest.raises(ForeignDiskError, match="pool restore"):
        claim_data_directory(directory, 0)


def test_a_restored_node_ignores_the_node_set_of_a_surviving_machine(directory):
    restored = copy_as_restored(directory)
    save_node_set(directory.path, replace(read_node_set(directory.path), generation=3))
    shutil.copytree(restored.path, directory.path, dirs_exist_ok=True)
    prepare_stored_state(directory)
    assert read_node_set(directory.path).generation == 0


async def test_a_restored_node_ignores_the_write_ahead_log_of_a_surviving_machine(directory):
    restored = copy_as_restored(directory)
    survivor = SqliteStore(directory.database_path)
    await survivor.transact({}, {"round": b"old"})
    for suffix in ("-wal", "-revision"):
        shutil.copy(f"{directory.database_path}{suffix}", restored.data_directory)
    await survivor.close()
    prepare_stored_state(restored)
    store = SqliteStore(restored.database_path)
    await store.check_database()
    assert not await store.get_prefix("")
    await store.close()


def test_a_damaged_node_set_is_refused_but_not_an_interrupted_write(directory):
    save_node_set(directory.path, node_set := replace(read_node_set(directory.path), generation=1))
    prepare_stored_state(directory)
    save_node_set_hashes(directory.path, replace(node_set, generation=2))
    prepare_stored_state(directory)
    (directory.path / NODE_SET_FILE_NAME).write_bytes(encode_message(replace(node_set, generation=5)))
    prepare_stored_state(directory)
    assert read_node_set(directory.path) == replace(node_set, generation=2)
    (directory.path / NODE_SET_FILE_NAME).write_bytes(encode_message(replace(node_set, generation=0)))
    with pytest.raises(CoframeError, match="is damaged"):
        prepare_stored_state(directory)


@pytest.mark.parametrize("hashed_generation", [0, 1])
def test_a_node_set_that_an_earlier_release_saved_without_hashes_is_accepted(directory, hashed_generation):
    node_set, path = read_node_set(directory.path), directory.path / NODE_SET_FILE_NAME
    save_node_set_hashes(directory.path)  # As after `pool restore`.
    if hashed_generation:  # As after `pool add-node`.
        save_node_set(directory.path, replace(node_set, generation=hashed_generation))
    path.write_bytes(encode_message(later := replace(node_set, generation=3, worker_generation=3)))
    prepare_stored_state(directory)
    assert read_node_set(directory.path) == later
    path.write_bytes(encode_message(replace(later, generation=7)))
    prepare_stored_state(directory)
    assert read_node_set(directory.path) == later
    path.write_bytes(encode_message(replace(later, worker_generation=7)))
    with pytest.raises(CoframeError, match="is damaged"):
        prepare_stored_state(directory)


@pytest.mark.parametrize("node_count", [1, 3])
async def test_nodes_start_after_an_earlier_release_has_cancelled_a_change(pool_path, node_count):
    """The request and its cancellation change only the generation, and that release does not write the hashes."""
    async with MetadataCluster(pool_path, node_count) as cluster:
        paths = [cluster.get_node_directory(index).path for index in range(node_count)]
        initial = read_node_set(paths[0])

        async def has_node_set(expected: NodeSet) -> bool:
            return all(read_node_set(path) == expected for path in paths)

        hashed, cancelled = replace(initial, generation=1), replace(initial, generation=3)
        async with open_metadata(cluster.get_node_directory(0)) as store:
            assert await swap_node_set(store, initial, hashed)
            await wait_until(lambda: has_node_set(hashed))
            hashes = [(path / NODE_SET_HASHES_FILE_NAME).read_bytes() for path in paths]
            assert await swap_node_set(store, hashed, cancelled)
            await wait_until(lambda: has_node_set(cancelled))
        await cluster.stop()
        for path, content in zip(paths, hashes, strict=True):
            (path / NODE_SET_HASHES_FILE_NAME).write_bytes(content)
            prepare_stored_state(NodeDirectory(path))  # The nodes of a ``MetadataCluster`` omit this step.
        assert await has_node_set(hashed)
        cluster.start()
        await cluster.wait_until_ready()
        await wait_until(lambda: has_node_set(cancelled))


class ResetClock(datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime(1970, 1, 2, tzinfo=tz)


async def test_a_renewal_makes_the_certificates_of_an_earlier_release_valid_for_a_reset_clock(pool_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(pki, "VALIDITY_START", datetime(2020, 1, 1, tzinfo=UTC))
        cluster = MetadataCluster(pool_path, 3)
    old_keys_path = shutil.copytree(cluster.get_node_directory(1).keys_directory, pool_path.with_name("keys"))
    rotate_certificates(pool_path)
    monkeypatch.setattr(certificates, "datetime", ResetClock)
    assert certificates.describe_certificate_warning(cluster.get_node_directory(0)) is None
    shutil.copytree(old_keys_path, cluster.get_node_directory(1).keys_directory, dirs_exist_ok=True)
    async with cluster:  # Nodes with the old and with the new files trust each other.
        assert await cluster.create_record(1, "record", b"value") == await cluster.read_record(0, "record")


def test_a_clock_that_was_reset_invalidates_no_new_certificate(directory, monkeypatch):
    monkeypatch.setattr(certificates, "datetime", ResetClock)
    assert certificates.describe_certificate_warning(directory) is None
    monkeypatch.setattr(pki, "VALIDITY_START", datetime(2026, 1, 1, tzinfo=UTC))  # As in an earlier release.
    directory.node_ca_path.write_bytes(pki.create_authority("old").encode_certificate())
    assert "set this machine's clock, which shows 1970-01-02" in certificates.describe_certificate_warning(directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-earlier-restore-over-changed-nodes.md")
def test_a_node_that_an_earlier_release_restored_ignores_the_node_set_of_a_surviving_machine(directory):
    node_set = replace(read_node_set(directory.path), generation=3)
    (directory.path / NODE_SET_FILE_NAME).write_bytes(encode_message(node_set))
    directory.initial_records_path.touch()
    claim_data_directory(directory, 0)
    prepare_stored_state(directory)
    assert read_node_set(directory.path).generation == 0


def prepare_earlier_restore(directory: NodeDirectory, node_set: NodeSet) -> NodeSet:
    """Return the node set with which a directory of 0.3.0's restore starts if its ``nodes.json`` has ``node_set``."""
    (directory.path / NODE_SET_FILE_NAME).write_bytes(encode_message(node_set))
    directory.initial_records_path.touch()
    claim_data_directory(directory, 0)
    prepare_stored_state(directory)
    return read_node_set(directory.path)


@pytest.mark.parametrize(("node_count", "target_count"), [(1, 3), (3, 1), (1, 1)])  # The last is a cancelled request.
def test_a_reinstalled_restore_of_an_earlier_release_keeps_a_later_request(directory, node_count, target_count):
    addresses = (*read_node_set(directory.path).nodes, *ADDRESSES[1:3])
    node_set = NodeSet(5, addresses[:node_count], node_count, addresses[:target_count], 0)
    assert prepare_earlier_restore(directory, node_set) == node_set


def test_a_reinstalled_restore_of_an_earlier_release_keeps_the_node_set_of_data_that_has_served(directory):
    directory.record_service()
    node_set = replace(read_node_set(directory.path), generation=3)
    assert prepare_earlier_restore(directory, node_set) == node_set


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-earlier-restore-over-changed-nodes.md")
def test_a_node_that_an_earlier_release_restored_ignores_the_unfinished_removal_of_a_surviving_machine(directory):
    addresses = (*read_node_set(directory.path).nodes, *ADDRESSES[1:3])
    directory.etcd_state_directory.mkdir()
    assert prepare_earlier_restore(directory, NodeSet(1, addresses, 3, addresses[:1], 0)).generation == 0
