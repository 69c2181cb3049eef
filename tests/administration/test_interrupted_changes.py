"""A repeated ``add-node`` or ``remove-node`` continues the interrupted change, and ``cluster up`` follows a move."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool, read_target_settings
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.pool import nodes
from coframe.client.credentials import load_credentials, save_node_urls
from coframe.client.transport import PoolClient
from coframe.node.health.durability import assess_durability
from coframe.node.settings import read_node_set, save_node_set
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.key_changes import KEYS_PATH, KeyStatus
from coframe.protocol.nodes import NODE_STORAGE_PATH, NodeSet, NodeSetStatus, NodeStorage
from coframe.protocol.status import STATUS_PATH, Durability, MaintenanceStatus, NodeHealth, NodeStatus
from coframe.protocol.trust import TRUST_PATH
from coframe.storage.blobs.status import build_unchecked_status
from tests.support.definitions import build_untrained_definition


class RecodingPool:
    """Reaches each requested target at once, and then reports the step in which the blobs are recoded."""

    def __init__(self, directory, monkeypatch, node_count: int = 5) -> None:
        create_pool(directory, build_untrained_definition(), node_count)
        self.status = NodeSetStatus(read_node_set(directory / "node-0"), None)
        self.storage = NodeStorage(0, "")
        # The replies to successive status requests. The last one repeats.
        self.pool_statuses = [SimpleNamespace(nodes=[], durability=Durability(0, 2, False, "Nothing is lost."))]
        monkeypatch.setattr(PoolClient, "request", self.handle_request)

    async def handle_request(self, method, target, _reply_type, message=None):
        if target == STATUS_PATH:
            return self.pool_statuses.pop(0) if len(self.pool_statuses) > 1 else self.pool_statuses[0]
        if target in (KEYS_PATH, TRUST_PATH):  # As in a pool whose nodes share one key.
            return KeyStatus(None, (), len(self.status.node_set.target)) if target == KEYS_PATH else None
        if target == NODE_STORAGE_PATH:
            if self.storage is None:
                raise UnavailableError("no node answers")
            return self.storage
        if method == "GET":
            return self.status
        generation = message.generation + 1
        node_set = NodeSet(generation, message.target, len(message.target), message.target, generation)
        self.status = NodeSetStatus(node_set, "waiting for nodes to check and recode their blobs")
        return node_set


@pytest.mark.parametrize("is_complete", [False, True])
@pytest.mark.parametrize(("command", "expected_count"), [("add", 7), ("remove", 3)])
def test_repeated_command_changes_the_node_count_once(tmp_path, monkeypatch, command, expected_count, is_complete):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)

    def run_command(node_count: int | None = None) -> None:
        if command == "add":
            nodes.add_nodes(directory, (), node_count, None, False, True)
        else:
            nodes.remove_nodes(directory, node_count, None, False, True)

    def interrupt_command(*_arguments) -> None:
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(nodes, "show_nodes", interrupt_command)
        run_command()
    if is_complete:
        pool.status = replace(pool.status, pending_step=None)
        for _ in range(2):  # The caller may expect a further change, so the command must not succeed without one.
            with pytest.raises(CoframeError, match=f"nothing was changed; give --nodes {expected_count}"):
                run_command()
    run_command(expected_count if is_complete else None)
    assert len(pool.status.node_set.target) == expected_count
    if not is_complete:  # The command has succeeded, so this is another one.
        with pytest.raises(CoframeError, match=f"the change to {expected_count} nodes is pending"):
            run_command()
    elif command == "remove":
        run_command()
        assert len(pool.status.node_set.target) == 1


@pytest.mark.parametrize("file_name", [None, ".pool.json.0123456789abcdef.tmp", "keys/notes.txt"])
def test_growth_continues_in_a_directory_without_a_pool_record(tmp_path, monkeypatch, file_name):
    RecodingPool(directory := tmp_path / "pool", monkeypatch)
    (directory / "node-5" / "keys").mkdir(parents=True)
    if file_name is not None:
        (directory / "node-5" / file_name).touch()
    with pytest.raises(CoframeError, match="is not empty") if file_name == "keys/notes.txt" else nullcontext():
        nodes.add_nodes(directory, (), None, None, False, True)
        assert len(read_node_set(directory / "node-5").target) == 7


def test_credentials_for_a_load_balancer_keep_their_address(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    pool.status = NodeSetStatus(replace(pool.status.node_set, generation=1), None)
    save_node_urls(directory / "admin", urls := ("https://localhost:1",))
    nodes.show_nodes(directory / "admin", False, True)
    assert load_credentials(directory / "admin").identity.node_urls == urls


@pytest.mark.parametrize("moved_index", [0, 2])
async def test_cluster_does_not_start_a_node_that_has_moved(tmp_path, monkeypatch, moved_index):
    create_pool(directory := tmp_path / "pool", build_untrained_definition(), 3)
    addresses = list(read_node_set(directory / "node-0").nodes)
    addresses[moved_index] = allocate_loopback_address()
    remaining_indices = sorted({0, 1, 2} - {moved_index})
    for index in remaining_indices:
        save_node_set(directory / f"node-{index}", NodeSet(2, tuple(addresses), 3, tuple(addresses), 2))
    cluster, started_indices = LocalCluster(directory), []
    monkeypatch.setattr(cluster, "start_node", started_indices.append)
    await cluster.follow_node_set()
    assert (started_indices, cluster.settings.nodes) == (remaining_indices, tuple(addresses))


def test_credentials_learn_the_nodes_of_a_restored_pool(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)  # As after a restore, the generation is 0.
    urls = pool.status.node_set.list_api_urls(tls=True)
    save_node_urls(directory / "admin", urls[:1])
    nodes.show_nodes(directory / "admin", False, True)
    assert load_credentials(directory / "admin").identity.node_urls == urls


def test_wait_fails_if_blobs_were_lost_during_the_change(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    durabilities = [Durability(0, 1, False, "Nothing is lost."), Durability(3, 0, True, "3 blobs are lost.")]
    pool.pool_statuses = [SimpleNamespace(nodes=[], durability=durability) for durability in durabilities]
    with pytest.raises(CoframeError, match="3 blobs are lost"):
        nodes.show_nodes(directory / "admin", True, True)


def build_checked_status(lost_count: int | None) -> SimpleNamespace:
    """Return the status of one node, which has not checked its blobs yet if ``lost_count`` is None."""
    check = build_unchecked_status(0)
    if lost_count is not None:
        check = MaintenanceStatus(0, not lost_count, 0, 0, lost_count, 0, 0, 0, 0, None)
    statuses = [NodeStatus(0, "", "leader", NodeHealth(True, True, 0, 0, 0, 0, check))]
    return SimpleNamespace(nodes=statuses, durability=assess_durability(statuses, 0, 0))


@pytest.mark.parametrize(
    ("counts", "message"),
    [
        ((8, None, 8), None),
        ((0, 8, 8), "blobs were lost during the change"),
        ((None, None, 8), "the change may have lost some"),
    ],
)
def test_wait_compares_with_the_lost_count_from_before_the_request(tmp_path, monkeypatch, counts, message):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    monkeypatch.setattr(nodes, "POLL_INTERVAL_S", 0)
    pool.pool_statuses = [build_checked_status(counts[0])]
    nodes.remove_nodes(directory, None, None, False, True)
    pool.status, pool.pool_statuses = replace(pool.status, pending_step=None), [*map(build_checked_status, counts[1:])]
    with pytest.raises(CoframeError, match=message) if message else nullcontext():
        nodes.show_nodes(directory / "admin", True, True)


def test_wait_after_a_request_outlasts_a_restart_of_the_workers(tmp_path, monkeypatch):
    pool, errors = RecodingPool(directory := tmp_path / "pool", monkeypatch), [UnavailableError("Cannot connect")]

    async def handle_request(_client, *arguments):
        if pool.status.node_set.generation:
            pool.status = replace(pool.status, pending_step=None)
            if errors:
                raise errors.pop()
        return await pool.handle_request(*arguments)

    monkeypatch.setattr(PoolClient, "request", handle_request)
    monkeypatch.setattr(nodes, "POLL_INTERVAL_S", 0)
    nodes.remove_nodes(directory, None, None, True, True)
    assert not errors


@pytest.mark.parametrize("is_requested", [True, False])
def test_separate_wait_retries_an_unavailable_pool_only_after_a_request(tmp_path, monkeypatch, is_requested):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch, node_count=1)
    if is_requested:
        nodes.add_nodes(directory, (), None, None, False, True)
    pool.status, errors = replace(pool.status, pending_step=None), [UnavailableError("Cannot connect")]

    async def handle_request(_client, method, target, *arguments):
        if target == "/v1/member":  # The command's witness asks for it.
            raise UnavailableError("Cannot connect")
        if errors:
            raise errors.pop()
        return await pool.handle_request(method, target, *arguments)

    monkeypatch.setattr(PoolClient, "request", handle_request)
    monkeypatch.setattr(nodes, "POLL_INTERVAL_S", 0)
    with nullcontext() if is_requested else pytest.raises(UnavailableError):
        nodes.show_nodes(directory / "admin", True, True)
    assert not errors


@pytest.mark.parametrize("should_wait", [True, False])
def test_wait_fails_if_a_single_node_has_abandoned_its_growth(tmp_path, monkeypatch, should_wait):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch, node_count=1)
    abandoned = NodeSetStatus(replace(pool.status.node_set, generation=3, worker_generation=3), None)

    async def handle_request(_client, method, *arguments):
        reply = await pool.handle_request(method, *arguments)
        if method == "PUT":
            pool.status = abandoned
        return reply

    monkeypatch.setattr(PoolClient, "request", handle_request)
    with pytest.raises(CoframeError, match=r"the node count is 1, but 3 was requested.*growth_abandoned"):
        nodes.add_nodes(directory, (), None, None, should_wait, True)
        nodes.show_nodes(directory / "admin", True, True)
    if not should_wait:
        with pytest.raises(CoframeError, match="only one node"):
            nodes.remove_nodes(directory, None, None, False, True)
    assert len(read_target_settings(directory)) == 1


@pytest.mark.parametrize("node_count", [3, 5])
def test_larger_count_corrects_a_pending_removal(tmp_path, monkeypatch, node_count):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    addresses = pool.status.node_set.nodes
    pool.status = NodeSetStatus(pool.status.node_set.request_target(addresses[:1]), "1 nodes serve when the round ends")
    nodes.remove_nodes(directory, node_count, None, False, True)
    assert pool.status.node_set.target == addresses[:node_count]


def test_command_that_is_killed_just_before_its_exit_removes_no_further_nodes(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch)
    nodes.remove_nodes(directory, None, None, False, True)
    pool.status = replace(pool.status, pending_step=None)
    with pytest.raises(CoframeError, match="nothing was changed; give --nodes for a further change"):
        nodes.remove_nodes(directory, None, None, False, True)
    assert len(pool.status.node_set.target) == 3
    nodes.remove_nodes(directory, 1, None, False, True)
    assert len(pool.status.node_set.target) == 1


def test_repeated_cancellation_of_a_growth_names_the_command_that_finishes_it(tmp_path, monkeypatch):
    pool = RecodingPool(directory := tmp_path / "pool", monkeypatch, node_count=3)
    initial = pool.status.node_set
    target = (*initial.nodes, allocate_loopback_address(), allocate_loopback_address())
    pool.status = NodeSetStatus(initial.request_target(target), "waiting for nodes 3 and 4")

    def interrupt_command(*_arguments) -> None:
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(nodes.node_changes, "update_node_sets", interrupt_command)
        nodes.remove_nodes(directory, None, None, False, True)
    cancelled = pool.status = replace(pool.status, pending_step=None)
    with pytest.raises(CoframeError, match="from 5 to 3 nodes, so nothing was changed; give --nodes 3 to finish"):
        nodes.remove_nodes(directory, None, None, False, True)
    nodes.remove_nodes(directory, 3, None, False, True)
    assert pool.status == cancelled
    assert read_node_set(directory / "node-0") == cancelled.node_set
    assert cancelled.node_set.target == initial.nodes
