"""The administrator's copy of a node directory keeps the files of the first start, and can be installed again."""

import shutil

import pytest
from msgspec.structs import replace

from coframe.admin.node_changes import update_node_sets
from coframe.admin.pool_directory import create_pool, list_node_directories
from coframe.node import start_checks
from coframe.node.etcd.guard import Action, MemberStatus, choose_action
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import read_node_set
from coframe.node.state.initial_records import InitialRecords
from coframe.protocol.encoding import encode_message
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.metadata_cluster import MetadataCluster, build_untrained_definition
from tests.node.cluster.test_guard import ADDRESSES, build_waiting_status, list_actions


@pytest.fixture
def directory(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 3)
    return NodeDirectory(pool_path / "node-0")


@pytest.mark.parametrize("node_count", [1, 3])
async def test_reinstalled_files_of_the_first_start_erase_no_record(pool_path, node_count):
    async with MetadataCluster(pool_path, node_count) as cluster:
        await cluster.create_record(0, "saved", b"current")
        await cluster.stop()
        for directory in map(cluster.get_node_directory, range(node_count)):
            directory.first_start_path.touch()
            directory.initial_records_path.write_bytes(encode_message(InitialRecords({"saved": "old"}, "saved")))
            start_checks.prepare_stored_state(directory)  # As `coframe node` does.
        cluster.start()
        await cluster.wait_until_ready()
        assert await cluster.read_record(0, "saved") == b"current"


def test_data_that_served_before_a_restore_does_not_end_the_first_start(directory, pool_path):
    directory.record_service()
    directory.first_start_path.touch()
    create_pool(other_path := pool_path.with_name("other"), build_untrained_definition(), 3)
    shutil.copy(NodeDirectory(other_path / "node-0").secrets_path, directory.secrets_path)  # A new peer token.
    start_checks.prepare_stored_state(directory)
    assert directory.is_first_start


@pytest.mark.parametrize("report_round", [0, 4])
def test_a_report_shows_that_an_earlier_release_has_served(directory, monkeypatch, report_round):
    monkeypatch.setattr(start_checks, "find_newest_report_round", lambda _: report_round)
    start_checks.prepare_stored_state(directory)
    assert directory.is_first_start == (report_round == 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the data looks like that from before the restore")
async def test_a_reinstalled_restore_keeps_the_log_that_only_an_earlier_release_has_served(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "saved", b"current")
    directory = cluster.get_node_directory(0)
    for path in list(directory.data_directory.rglob(directory.served_marker_path.name)):  # 0.3.0 writes none.
        path.unlink()
    directory.first_start_path.touch()
    directory.initial_records_path.write_bytes(encode_message(InitialRecords({"saved": "old"}, "saved")))
    start_checks.prepare_stored_state(directory)
    assert not directory.is_first_start


def test_a_replacement_before_the_first_start_is_named(directory):
    statuses = [MemberStatus("waiting", str(index), index < 2, last_epoch=0) for index in range(3)]
    action, reason = choose_action(0, read_node_set(directory.path), statuses)
    assert action is Action.WAIT and "nodes [2] need the directories that it wrote" in reason


@pytest.mark.parametrize("target_count", [3, 5, 7])
def test_directories_with_a_requested_node_change_found_no_empty_cluster(target_count):
    node_set = NodeSet.build_initial(ADDRESSES[:3]).request_target(ADDRESSES[:target_count])
    statuses = [build_waiting_status(index, None, is_first_start=True, node_set=node_set) for index in range(3)]
    assert list_actions(statuses, node_set) == [Action.WAIT] * 3
    assert "has not run since" not in choose_action(0, node_set, statuses).reason


def test_a_separate_etcd_volume_ends_the_first_start_of_a_reinstalled_restore(directory, pool_path):
    directory.initial_records_path.write_bytes(encode_message(InitialRecords({"saved": "old"}, "saved")))
    reinstalled = NodeDirectory(shutil.copytree(directory.path, pool_path / "reinstalled"))
    directory.etcd_state_directory.mkdir(parents=True)
    directory.record_service()
    shutil.copytree(directory.etcd_directory, reinstalled.etcd_directory, dirs_exist_ok=True)
    start_checks.prepare_stored_state(reinstalled)
    assert not reinstalled.is_first_start and not reinstalled.initial_records_path.exists()


@pytest.mark.parametrize(
    "is_copy_current",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy equals that of a new pool"),
        ),
    ],
)
def test_a_minority_from_a_copy_of_the_pool_directory_founds_no_second_pool(directory, pool_path, is_copy_current):
    old_copy_path = shutil.copytree(pool_path, pool_path.with_name("copy"))
    initial = read_node_set(directory.path)
    update_node_sets(pool_path, replace(initial, generation=1, target=(*initial.nodes, *ADDRESSES[3:7])))
    nodes = list_node_directories(pool_path if is_copy_current else old_copy_path)
    for node in nodes:
        start_checks.prepare_stored_state(node)
    node_set = read_node_set(nodes[0].path)
    statuses = [
        build_waiting_status(index, None, is_first_start=node.is_first_start, node_set=node_set)
        for index, node in enumerate(nodes)
    ]
    assert list_actions(statuses, node_set) == [Action.WAIT] * 3
