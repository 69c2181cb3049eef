"""A node that knows no current address of another node receives the node set from the others."""

import asyncio
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from coframe.admin.pool_directory import create_pool
from coframe.concurrency.tasks import run_until_first
from coframe.node.detection.round_trips import RoundTripEstimator
from coframe.node.etcd import supervisor_state
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.leader_rules import list_election_candidates, select_connecting_leader
from coframe.node.etcd.replica import MetadataReplica
from coframe.node.etcd.supervisor_api import OtherNodeError, fetch_status
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import build_address, read_settings_file
from coframe.protocol.encoding import encode_message
from coframe.protocol.nodes import NodeSet
from coframe.protocol.releases import RELEASE_HEADER
from tests.support.definitions import build_untrained_definition
from tests.support.waiting import wait_until

OTHER_NODES = tuple(build_address("127.0.0.1", port) for port in (1, 6, 11))  # No test connects to them.
OUTDATED = MemberStatus("waiting", "a")


def build_node_set(generation: int, nodes=OTHER_NODES) -> NodeSet:
    return NodeSet(generation, nodes, len(nodes), nodes, generation)


def create_supervisor(pool_path, monkeypatch, reply: MemberStatus | Exception) -> tuple[SupervisorState, AsyncMock]:
    """Return node 0 in generation 4, and its ``send_node_set``. Node 1 answers with ``reply``."""
    create_pool(pool_path, build_untrained_definition(), 3)
    settings = read_settings_file(pool_path / "node-0")
    state = SupervisorState(NodeDirectory(pool_path / "node-0"), settings, Mock(), Mock())
    monkeypatch.setattr(state, "monitor_links", asyncio.Event().wait)
    state.adopt_node_set(build_node_set(4, settings.nodes))
    monkeypatch.setattr(supervisor_state, "fetch_replies", AsyncMock(return_value=[OSError(), reply, OSError()]))
    monkeypatch.setattr(supervisor_state, "send_node_set", send_node_set := AsyncMock())
    return state, send_node_set


async def test_replica_sends_the_node_set_to_an_outdated_node(pool_path, monkeypatch):
    state, send_node_set = create_supervisor(pool_path, monkeypatch, OUTDATED)
    monkeypatch.setattr(supervisor_state, "GENERATION_POLL_INTERVAL_S", 0.01)
    for name in ("_serve_supervisors", "_run_backends"):
        monkeypatch.setattr(MetadataReplica, name, lambda *_: asyncio.Event().wait())

    async def has_sent_node_set() -> bool:
        return send_node_set.called

    await run_until_first(MetadataReplica(state, False).run(), wait_until(has_sent_node_set))
    assert {call.args[1:3] for call in send_node_set.call_args_list} == {(state.node_set.nodes[1], state.node_set)}


@pytest.mark.parametrize(
    "reply",
    [
        MemberStatus("running", "a", has_quorum=True),
        MemberStatus("waiting", "a", node_set=build_node_set(4)),
        MemberStatus("waiting", "a", node_set=build_node_set(5)),
        OtherNodeError("3", 1, OUTDATED),
        OSError(),
    ],
    ids=["quorum", "current", "newer", "other_index", "unreachable"],
)
async def test_other_replies_change_no_node_set(pool_path, monkeypatch, reply):
    state, send_node_set = create_supervisor(pool_path, monkeypatch, reply)
    await state.update_outdated_nodes()
    send_node_set.assert_not_called()
    assert state.node_set.generation == 4


async def test_removed_node_updates_no_other_node(pool_path, monkeypatch):
    state, send_node_set = create_supervisor(pool_path, monkeypatch, OUTDATED)
    state.adopt_node_set(build_node_set(5))
    await state.update_outdated_nodes()
    send_node_set.assert_not_called()


@pytest.mark.parametrize(("release", "is_peer"), [("0.5.0", False), ("0.6.0", True), ("0.6.1", True)])
async def test_node_of_0_5_0_is_named_and_counts_as_absent(pool_path, monkeypatch, release, is_peer):
    async def send_status(_request) -> web.Response:
        return web.Response(body=encode_message(OUTDATED), headers={RELEASE_HEADER: release})

    async with RawTestServer(send_status) as server, aiohttp.ClientSession() as session:
        reply = await fetch_status(session, 1, str(server.make_url("")), RoundTripEstimator())
    state, _ = create_supervisor(pool_path, monkeypatch, reply)
    assert (await state.poll_nodes())[1] == (OUTDATED if is_peer else None)
    assert ("nodes [1] run release 0.5.0" in (state.describe_identity_problem() or "")) == (not is_peer)


def test_rules_on_the_leader_accept_the_statuses_of_a_node_that_was_just_removed(pool_path):
    """Its member's tasks run until the replica has noticed the smaller node set."""
    create_pool(pool_path, build_untrained_definition(), 3)
    settings = read_settings_file(pool_path / "node-2")
    state = SupervisorState(NodeDirectory(pool_path / "node-2"), settings, Mock(), Mock())
    state.adopt_node_set(build_node_set(4, settings.nodes[:1]))
    assert list_election_candidates(2, state.list_statuses(), [0], 1.0) == []
    assert select_connecting_leader(2, state.list_statuses()) is None
