"""The administrator's copy of a node directory can be installed again, also one that an earlier release wrote."""

import shutil

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.node import startup
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import build_owner
from coframe.node.settings import NODE_SET_FILE_NAME, read_node_set, save_node_set
from coframe.node.startup import prepare_node_directory
from coframe.node.state.initial_records import InitialRecords, read_initial_records, write_initial_records
from coframe.protocol.encoding import encode_message
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata.sqlite import create_database
from tests.node.cluster.test_foreign_disks import check_start_refusal, remove_owners_as_in_an_earlier_release
from tests.node.cluster.test_guard import ADDRESSES
from tests.support.clusters import MetadataCluster
from tests.support.definitions import build_untrained_definition
from tests.support.waiting import wait_for_log

RESTORED_RECORDS = InitialRecords({"saved": "old"}, "saved")


def convert_to_earlier_release(directory: NodeDirectory, is_restored: bool = True) -> NodeDirectory:
    """Add the files of an earlier release's `pool init` or `pool restore`, and remove those that it never wrote."""
    remove_owners_as_in_an_earlier_release(directory.path)
    for path in (directory.initial_records_path, directory.founding_nonce_path):
        path.unlink(missing_ok=True)
    (directory.path / "first-start").touch()
    if is_restored:
        (directory.path / "initial-records.json").write_bytes(encode_message(RESTORED_RECORDS))
    if len(read_node_set(directory.path).nodes) == 1:
        create_database(directory.database_path)
    return directory


@pytest.fixture
def directory(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 1)
    return convert_to_earlier_release(NodeDirectory(pool_path / "node-0"))


async def run_cluster_once(cluster: MetadataCluster) -> bytes:
    """Return the record ``saved``, which is created unless the pool has it."""
    cluster.get_log_path(0).unlink(missing_ok=True)
    cluster.start()
    try:
        await wait_for_log(cluster, 0, "node_serving")
        return await cluster.create_record(0, "saved", b"current")
    finally:
        await cluster.stop()


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("release", ["current", "0.4.0", "0.3.0"])
async def test_a_restore_that_is_installed_again_erases_no_record(pool_path, node_count, release):
    await run_cluster_once(cluster := MetadataCluster(pool_path, node_count))
    for index, directory in enumerate(map(cluster.get_node_directory, range(node_count))):
        if release == "current":
            write_initial_records(directory, RESTORED_RECORDS)
            continue
        convert_to_earlier_release(directory)
        if release == "0.4.0":
            (directory.data_directory / "served").write_text(build_owner(directory, index).token_hash)
        else:  # Nothing shows whether the metadata is from before that restore.
            check_start_refusal(directory, "If the pool has run since that restore, delete initial-records.json", index)
            (directory.path / "initial-records.json").unlink()
    assert await run_cluster_once(cluster) == b"current"
    assert not list(pool_path.rglob("initial-records.json"))


@pytest.mark.parametrize("node_count", [1, 3])
async def test_a_restore_of_an_earlier_release_that_never_ran_starts_with_its_records(pool_path, node_count):
    cluster = MetadataCluster(pool_path, node_count)
    for directory in map(cluster.get_node_directory, range(node_count)):
        convert_to_earlier_release(directory)
    assert await run_cluster_once(cluster) == b"old"


@pytest.mark.parametrize("step", ["write_owner", "delete_database", "write_file_atomically", "fsync_directory"])
def test_an_interrupted_migration_is_repeated(directory, monkeypatch, step):
    def run_and_interrupt(*arguments):
        function(*arguments)
        raise InterruptedError

    function = getattr(startup, step)
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(startup, step, run_and_interrupt)
        prepare_node_directory(directory, 0)
    prepare_node_directory(directory, 0)
    assert read_initial_records(directory) == {"saved": b"old"} and not directory.database_path.exists()
    assert not (directory.path / "first-start").exists() and directory.load_pool_record().requires_owners


def test_a_node_that_an_earlier_release_restored_refuses_a_disk_without_an_owner(directory):
    directory.database_path.write_bytes(b"from before the restore")
    check_start_refusal(directory, "install the restored node in an empty directory")
    (directory.path / "initial-records.json").rename(directory.path / "restored")  # As after a start with 0.4.0.
    check_start_refusal(directory, "no intact owner.json")


@pytest.mark.parametrize(("node_count", "target_count"), [(1, 3), (3, 1), (1, 1)])  # The last is a cancelled request.
def test_a_restore_of_an_earlier_release_keeps_only_a_node_set_that_it_has_hashed(directory, node_count, target_count):
    addresses = (*read_node_set(directory.path).nodes, *ADDRESSES[1:3])
    node_set = NodeSet(5, addresses[:node_count], node_count, addresses[:target_count], 0)
    (directory.path / NODE_SET_FILE_NAME).write_bytes(encode_message(node_set))
    check_start_refusal(directory, "also metadata or a nodes.json")
    save_node_set(directory.path, node_set)
    prepare_node_directory(directory, 0)
    assert read_node_set(directory.path) == node_set


async def test_a_replacement_takes_part_in_the_first_start(pool_path):
    cluster = MetadataCluster(pool_path, 3)
    shutil.rmtree(cluster.get_data_directory(2))
    assert await run_cluster_once(cluster) == b"current"
