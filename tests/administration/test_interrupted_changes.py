"""A repeated ``add-node`` or ``remove-node`` continues the interrupted change, and ``cluster up`` follows a move."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.pool import nodes
from coframe.node.settings import read_node_set, save_node_set
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NODE_STORAGE_PATH, NodeSet, NodeSetStatus, NodeStorage
from coframe.protocol.status import STATUS_PATH, Durability
from coframe.site.credentials import load_credentials, save_node_urls
from coframe.site.transport import PoolClient
from tests.node.cluster.metadata_cluster import build_untrained_definition


class RecodingPool:
    """Reaches each requested target at once, and then reports the step in which the blobs are recoded."""

    def __init__(self, directory, monkeypatch) -> None:
        create_pool(directory, build_untrained_definition(), 5)
        self.status = NodeSetStatus(read_node_set(directory / "node-0"), None)
        self.storage = NodeStorage(0, "")
        # The replies to successive status requests. The last one repeats.
        self.pool_statuses = [SimpleNamespace(nodes=[], durability=Durability(0, 2, False, "Nothing is lost."))]
        monkeypatch.setattr(PoolClient, "request", self.handle_request)

    async def handle_request(self, method, target, _reply_type, message=None):
        if target == STATUS_PATH:
            return self.pool_statuses.pop(0) if len(self.pool_statuses) > 1 else self.pool_statuses[0]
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
