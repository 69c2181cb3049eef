"""Damaged and surviving files that a node finds at its start."""

import shutil
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from coframe.admin import pki
from coframe.admin.key_rotation import rotate_certificates
from coframe.admin.pool_directory import claim_blob_directory, create_pool
from coframe.node import certificates
from coframe.node.node_directory import NodeDirectory
from coframe.node.node_set_hashes import mark_node_set_absent
from coframe.node.runtime import open_metadata
from coframe.node.settings import (
    NODE_SET_FILE_NAME,
    NODE_SET_HASHES_FILE_NAME,
    read_node_set,
    save_node_set,
)
from coframe.node.startup import prepare_node_directory
from coframe.node.state.initial_records import InitialRecords, write_initial_records
from coframe.node.state.node_set import swap_node_set
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeSet
from coframe.storage.record_file import read_record
from tests.node.cluster.test_foreign_disks import check_start_refusal, record_first_start
from tests.support.clusters import MetadataCluster
from tests.support.definitions import build_untrained_definition
from tests.support.waiting import wait_until


@pytest.fixture
def directory(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 1)
    return record_first_start(NodeDirectory(pool_path / "node-0"))


def copy_as_restored(directory: NodeDirectory) -> NodeDirectory:
    """Return a directory as ``pool restore`` leaves it."""
    ignore = shutil.ignore_patterns("data")
    restored = NodeDirectory(shutil.copytree(directory.path, directory.path.with_name("restored-0"), ignore=ignore))
    restored.secrets_path.write_bytes(encode_message(replace(restored.load_secrets(), peer_token="2" * 64)))
    write_initial_records(restored, InitialRecords({"saved": "restored"}))
    mark_node_set_absent(restored.path)
    claim_blob_directory(restored, 0)
    return restored


def test_a_restore_that_is_copied_over_a_surviving_machines_data_is_refused(directory):
    shutil.copytree(copy_as_restored(directory).path, directory.path, dirs_exist_ok=True)
    check_start_refusal(directory, "before or after a `pool restore`")


def test_a_restored_node_ignores_the_node_set_of_a_surviving_machine(directory):
    restored = copy_as_restored(directory)
    save_node_set(directory.path, replace(read_node_set(directory.path), generation=3))
    shutil.rmtree(directory.data_directory)
    shutil.copytree(restored.path, directory.path, dirs_exist_ok=True)
    prepare_node_directory(directory, 0)
    assert read_node_set(directory.path).generation == 0


def write_legacy_node_set(path, node_set: NodeSet, *hashed: NodeSet) -> None:
    """Write the form of release 0.4.0, whose hashes are those of the file before and after its last write."""
    (path / NODE_SET_FILE_NAME).write_bytes(encode_message(node_set))
    lines = [*(hash_bytes(encode_message(item)) for item in hashed), f"generation {hashed[-1].generation}\n"]
    (path / NODE_SET_HASHES_FILE_NAME).write_text("\n".join(lines))


def test_a_damaged_node_set_is_refused(directory):
    save_node_set(directory.path, replace(read_node_set(directory.path), generation=1))
    prepare_node_directory(directory, 0)
    path = directory.path / NODE_SET_FILE_NAME
    path.write_bytes(path.read_bytes().replace(b'"generation":1', b'"generation":5'))
    with pytest.raises(CoframeError, match="is damaged"):
        prepare_node_directory(directory, 0)


@pytest.mark.parametrize(
    ("changes", "expected_generation"),
    [
        ({"generation": 1}, 1),  # An interrupted write.
        ({"generation": 2}, 2),
        ({"generation": 5}, 2),  # A corrupt generation, or a change that release 0.3.0 cancelled.
        ({"generation": 3, "worker_generation": 3}, 3),  # Release 0.3.0 wrote no hashes.
        ({"generation": 0}, None),
        ({"generation": 2, "worker_generation": 7}, None),
    ],
)
def test_the_node_set_of_an_earlier_release_is_verified_and_migrated(directory, changes, expected_generation):
    initial = read_node_set(directory.path)
    node_set = replace(initial, **changes)
    write_legacy_node_set(directory.path, node_set, replace(initial, generation=1), replace(initial, generation=2))
    if expected_generation is None:
        with pytest.raises(CoframeError, match="is damaged"):
            prepare_node_directory(directory, 0)
        return
    for _ in range(2):
        prepare_node_directory(directory, 0)
        assert read_record(directory.path / NODE_SET_FILE_NAME, NodeSet) == replace(
            node_set, generation=expected_generation
        )
        assert not (directory.path / NODE_SET_HASHES_FILE_NAME).exists()


def test_a_restored_directory_that_is_installed_again_keeps_the_later_node_set(directory):
    save_node_set(directory.path, node_set := replace(read_node_set(directory.path), generation=3))
    mark_node_set_absent(directory.path)
    prepare_node_directory(directory, 0)
    assert read_node_set(directory.path) == node_set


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
            assert await swap_node_set(store, hashed, cancelled)
            await wait_until(lambda: has_node_set(cancelled))
        await cluster.stop()
        for path in paths:
            write_legacy_node_set(path, cancelled, hashed)
            prepare_node_directory(NodeDirectory(path), paths.index(path))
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
