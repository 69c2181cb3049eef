"""When the supervisor pauses etcd's leader during a change of the nodes."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.etcd import step_down
from coframe.node.settings import build_address

NODES = [build_address(f"node-{index}", 7400) for index in range(5)]


@pytest.mark.parametrize(
    ("voter_count", "silent_nodes", "expected"),
    [(3, {1, 2}, True), (3, {2, 3, 4}, False), (5, {1, 2, 3}, True), (4, {1, 2}, False), (1, {1, 2, 3, 4}, False)],
)
async def test_only_voters_count_during_a_change(monkeypatch, voter_count, silent_nodes, expected):
    monkeypatch.setattr(step_down, "is_member_leader", AsyncMock(return_value=True))
    members = [{"ID": str(index), "peerURLs": [node.etcd_peer_url]} for index, node in enumerate(NODES[:voter_count])]
    statuses = [
        None if index in silent_nodes else SimpleNamespace(state="running", has_quorum=True) for index in range(5)
    ]
    state = SimpleNamespace(
        node_set=SimpleNamespace(is_stable=False, nodes=NODES), poll_nodes=AsyncMock(return_value=statuses)
    )
    gateway = SimpleNamespace(call=AsyncMock(return_value={"members": members}))
    assert await step_down._is_blocking_majority(state, gateway) == expected
