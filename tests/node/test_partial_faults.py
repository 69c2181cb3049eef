"""What a slow, returning or half-connected minority costs a healthy majority."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.etcd import step_down
from coframe.node.etcd.guard import Action, VoterView, choose_action, find_reason_to_stop
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.test_guard import ADDRESSES, RUNNING, build_waiting_status, list_survivor_actions

THREE_NODES = NodeSet.build_initial(ADDRESSES[:3])


def build_voter_view(*indices: int) -> VoterView:
    return VoterView(0, tuple(ADDRESSES[index].etcd_peer_url for index in indices))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="etcd-rules-stop-majority: a member without a vote counts"
)
def test_hung_member_without_a_vote_does_not_block_the_restart_of_another():
    survivor = replace(RUNNING, voters=build_voter_view(0, 1))
    hung = replace(RUNNING, voters=build_voter_view(0, 1, 2))
    assert find_reason_to_stop(0, THREE_NODES, [survivor, build_waiting_status(1), hung]) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd-rules-stop-majority: each node waits for another")
def test_restarted_nodes_found_a_cluster_across_one_cut_link():
    statuses = [build_waiting_status(index) for index in range(3)]
    views = [[statuses[0], None, statuses[2]], [None, *statuses[1:]], statuses]
    assert Action.FOUND in [choose_action(index, THREE_NODES, view).action for index, view in enumerate(views)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd-rules-stop-majority: the removed voter cannot help")
def test_two_nodes_continue_after_the_loss_of_the_leader_that_removed_one_of_them():
    assert Action.FOUND in list_survivor_actions("02", "-rs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd-rules-stop-majority: silent nodes count as blocked")
async def test_one_failed_probe_beside_a_congested_region_pauses_no_leader(monkeypatch):
    monkeypatch.setattr(step_down, "is_member_leader", AsyncMock(return_value=True))
    statuses = [None, None, *(replace(RUNNING, has_quorum=has_quorum) for has_quorum in (False, True, True))]
    state = SimpleNamespace(node_set=NodeSet.build_initial(ADDRESSES[:5]), poll_nodes=AsyncMock(return_value=statuses))
    assert not await step_down._is_blocking_majority(state, None)
