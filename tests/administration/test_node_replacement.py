"""``replace-node`` and ``pool nodes`` never lead an operator to give up a blob."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.pool_directory import create_pool
from coframe.cli.pool import nodes
from coframe.client.transport import PoolClient
from coframe.node.etcd import supervisor_api
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.supervisor_api import fetch_statuses, serve_supervisor_api
from coframe.node.health.durability import assess_durability
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import build_address, read_settings_file, save_settings
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NodeSet, NodeStorage
from coframe.protocol.status import MaintenanceStatus, NodeHealth, NodeStatus
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.blobs.status import build_unchecked_status
from tests.administration.test_interrupted_changes import RecodingPool
from tests.support.definitions import build_untrained_definition

REPAIRED = MaintenanceStatus(0, True, 0, 0, 0, 0, 0, 0, 0, None)
REPAIRING = replace(REPAIRED, is_repair_complete=False, missing_blob_count=9, tolerated_loss_count=1)
NEW_HOST = "127.0.0.1:1"  # No test connects to it.


def build_pool_status(last_check: MaintenanceStatus | None, spare_count: int | None = None) -> SimpleNamespace:
    """Return the status of five nodes, of which the last is unreachable if ``last_check`` is None."""
    statuses = [
        NodeStatus(
            index, "", "follower" if check else "unreachable", check and NodeHealth(True, True, 0, 0, 0, 0, check)
        )
        for index, check in enumerate([*[REPAIRED] * 4, last_check])
    ]
    return SimpleNamespace(nodes=statuses, durability=assess_durability(statuses, 0, 2, spare_count))


def set_copied_retention(directory, round_count: int) -> None:
    for path in directory.glob("node-*"):
        save_settings(
            path, replace(read_settings_file(path), storage=StorageOptions(retention_round_count=round_count))
        )


@pytest.mark.parametrize("check", [None, build_unchecked_status(0), REPAIRING])
def test_replacement_at_the_old_address_is_pending_until_it_has_its_blobs(tmp_path, monkeypatch, capsys, check):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    monkeypatch.setattr(nodes, "POLL_INTERVAL_S", 0)
    pool.pool_statuses = [*[build_pool_status(check)] * 5, build_pool_status(REPAIRED)]
    nodes.show_nodes(directory / "admin", False, False)
    assert "Pending: waiting for nodes [4]" in capsys.readouterr().out
    nodes.show_nodes(directory / "admin", True, False)
    assert "can lose 2 of 5" in capsys.readouterr().out
    assert len(pool.pool_statuses) == 1


def test_wait_ends_with_the_real_margin_if_no_repair_can_raise_it(tmp_path, monkeypatch, capsys):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    pool.pool_statuses = [build_pool_status(replace(REPAIRED, is_repair_complete=False, lost_count=1), spare_count=0)]
    nodes.show_nodes(directory / "admin", True, False)
    assert "can lose 0 of 5" in capsys.readouterr().out


@pytest.mark.parametrize(("running_count", "expected_count"), [(None, 0), (0, 0), (9, 9), (2, 2), (1, 2)])
@pytest.mark.parametrize("command", ["replace", "move", "add"])
def test_new_node_keeps_every_round_that_the_pool_keeps(
    tmp_path, monkeypatch, capsys, command, running_count, expected_count
):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    set_copied_retention(directory, 2)
    pool.storage = None if running_count is None else NodeStorage(running_count, "")
    if command == "add":
        requested = pool.status.node_set.request_target(
            (*pool.status.node_set.nodes, build_address("127.0.0.1", 1), build_address("127.0.0.1", 6))
        )
        monkeypatch.setattr(node_changes, "_request_target", AsyncMock(return_value=requested))
        nodes.add_nodes(directory, (), None, None, False, True)
    else:
        nodes.replace_node(directory, 1, tmp_path / "new", NEW_HOST if command == "move" else None, None)
    storage = read_settings_file(directory / "node-6" if command == "add" else tmp_path / "new").storage
    assert storage.retention_round_count == expected_count
    assert (f"retention_round_count = {expected_count}," in capsys.readouterr().err) == (running_count != 2)


def test_move_with_another_archive_is_refused_before_its_request(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    pool.storage = NodeStorage(0, "/mnt/archive")
    with pytest.raises(CoframeError, match="the running nodes have '/mnt/archive'"):
        nodes.replace_node(directory, 1, tmp_path / "new", NEW_HOST, None)
    assert pool.status.node_set.generation == 0


@pytest.mark.parametrize("host", [None, NEW_HOST])
def test_interrupted_replacement_can_be_repeated(tmp_path, monkeypatch, host):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(node_changes, "write_file_atomically", Mock(side_effect=KeyboardInterrupt))
        nodes.replace_node(directory, 1, tmp_path / "new", host, None)
    nodes.replace_node(directory, 1, tmp_path / "new", host, None)
    assert read_settings_file(tmp_path / "new").address == pool.status.node_set.target[1]
    with pytest.raises(CoframeError, match="is not empty"):
        nodes.replace_node(directory, 2, tmp_path / "new", None, None)


async def test_removed_node_does_not_answer_for_a_node_that_moves_to_its_address(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor_api, "STATUS_TIMEOUT_S", 60)
    create_pool(tmp_path / "pool", build_untrained_definition(), 3)
    caller, status = NodeDirectory(tmp_path / "pool/node-0"), MemberStatus("joining", "")
    settings = read_settings_file((removed := NodeDirectory(tmp_path / "pool/node-2")).path)
    async with serve_supervisor_api(removed, settings, Mock(), lambda: status, Mock(), {}):
        assert await fetch_statuses(caller, [settings.address] * 3) == [None, None, status]


@pytest.mark.parametrize("is_running", [False, True])
def test_replacement_names_an_archive_that_no_node_has_confirmed(tmp_path, monkeypatch, capsys, is_running):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    pool.storage = pool.storage if is_running else None
    nodes.replace_node(directory, 1, tmp_path / "new", None, None)
    assert ("archive_url = '', which no running node has confirmed" in capsys.readouterr().err) != is_running


def request_change(directory, monkeypatch, change: str, has_api: bool = False) -> NodeSet:
    """Create a pool of three nodes, and return its node set with a pending move or removal of node 2."""
    pool = RecodingPool(directory, monkeypatch, 3)
    addresses = pool.status.node_set.nodes
    target = (*addresses[:2], build_address("127.0.0.1", 1)) if change == "move" else addresses[:1]
    node_set = pool.status.node_set.request_target(target)
    pool.status, pool.storage = replace(pool.status, node_set=node_set), None
    node_changes.update_node_sets(directory, node_set)
    if not has_api:
        monkeypatch.setattr(PoolClient, "request", AsyncMock(side_effect=UnavailableError("no node answers")))
    return node_set


def set_supervisor_reply(monkeypatch, status: MemberStatus | None) -> None:
    """Node 0 replies with ``status``, unless it is None. The other nodes are unreachable."""
    replies = [status or OSError(), OSError(), OSError()]
    monkeypatch.setattr(supervisor_api, "fetch_replies", AsyncMock(return_value=replies))


@pytest.mark.parametrize("has_host", [False, True])
@pytest.mark.parametrize("change", ["move", "remove"])
def test_replacement_during_a_pending_change_has_the_awaited_address(tmp_path, monkeypatch, change, has_host):
    node_set = request_change(directory := tmp_path / "pool", monkeypatch, change)
    set_supervisor_reply(monkeypatch, None if has_host else MemberStatus("waiting", "a", node_set=node_set))
    address = node_set.nodes[2]
    nodes.replace_node(directory, 2, tmp_path / "new", f"{address.host}:{address.api_port}" if has_host else None, None)
    assert read_settings_file(tmp_path / "new").address == address


@pytest.mark.parametrize("state", ["unreachable", "quorum", "complete"])
@pytest.mark.parametrize("change", ["move", "remove"])
def test_previous_address_is_only_suggested_unless_a_node_waits_for_it(tmp_path, monkeypatch, capsys, change, state):
    node_set = request_change(directory := tmp_path / "pool", monkeypatch, change)
    completed = NodeSet(2, node_set.target, len(node_set.target), node_set.target, 2)
    statuses = {
        "quorum": MemberStatus("running", "a", has_quorum=True, node_set=node_set),
        "complete": MemberStatus("waiting", "a", node_set=completed),
    }
    set_supervisor_reply(monkeypatch, statuses.get(state))
    option = f"--host 127.0.0.1:{node_set.nodes[2].api_port}"
    if change == "remove":
        with pytest.raises(CoframeError, match=option):
            nodes.replace_node(directory, 2, tmp_path / "new", None, None)
    else:
        nodes.replace_node(directory, 2, tmp_path / "new", None, None)
        assert read_settings_file(tmp_path / "new").address == node_set.target[2]
        assert option in capsys.readouterr().err


def test_previous_address_cancels_a_move_if_the_pool_has_a_quorum(tmp_path, monkeypatch):
    node_set = request_change(directory := tmp_path / "pool", monkeypatch, "move", has_api=True)
    monkeypatch.setattr(node_changes, "_request_target", request := AsyncMock(wraps=node_changes._request_target))
    nodes.replace_node(directory, 2, tmp_path / "new", f"127.0.0.1:{node_set.nodes[2].api_port}", None)
    assert request.call_args.args[3][2].api_port == node_set.nodes[2].api_port


def test_node_that_may_be_the_only_voter_is_not_replaced(tmp_path, monkeypatch):
    node_set = request_change(directory := tmp_path / "pool", monkeypatch, "remove")
    set_supervisor_reply(monkeypatch, MemberStatus("waiting", "a", node_set=node_set))
    with pytest.raises(CoframeError, match="cancel it with `coframe pool remove-node --nodes 3`"):
        nodes.replace_node(directory, 0, tmp_path / "new", None, None)
