"""When a node gives up etcd's leadership."""

import asyncio
from types import SimpleNamespace

import pytest

from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.rounds import leadership
from coframe.node.settings import EtcdOptions
from coframe.protocol.errors import UnavailableError
from coframe.protocol.health import HealthView, NodeState


@pytest.mark.parametrize(("failure_count", "expected"), [(0, 1), (1, 2), (99, leadership.MAX_STALL_ATTEMPT_COUNT)])
async def test_failed_transfer_is_repeated_during_one_stall(tmp_path, monkeypatch, failure_count, expected):
    attempts, has_stopped_trying = [], asyncio.Event()

    async def transfer_leadership(_gateway, peer_url, _timeout_s):
        attempts.append(peer_url)
        if len(attempts) <= failure_count:
            raise UnavailableError("the target did not catch up")

    async def wait_for_change():
        has_stopped_trying.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(leadership, "_transfer_leadership", transfer_leadership)
    for name in ("FAILURE_TIMEOUT_S", "HEARTBEAT_INTERVAL_S"):
        monkeypatch.setattr(leadership, name, 0)
    heartbeats = {index: Heartbeat(True, False, True, is_stalled=index > 0) for index in range(3)}
    peers = SimpleNamespace(
        node_index=0,
        majority=2,
        wait_for_change=wait_for_change,
        get_healthy_nodes=heartbeats.copy,
        get_answering_nodes=heartbeats.copy,
        get_excluded_nodes=set,
        get_health_view=lambda: HealthView.build_initial(0, 3),
    )
    nodes = [SimpleNamespace(etcd_peer_url=str(index)) for index in heartbeats]
    settings = SimpleNamespace(nodes=nodes, etcd=EtcdOptions())
    task = asyncio.create_task(
        leadership.resign_while_slow(SimpleNamespace(directory=tmp_path, settings=settings), peers)
    )
    await asyncio.wait_for(has_stopped_trying.wait(), 30)
    task.cancel()
    assert len(attempts) == expected


@pytest.mark.parametrize(
    ("leader_index", "lost_nodes", "expected"),
    [(4, set(), 0), (0, set(), None), (2, set(), None), (4, {0, 1}, 2), (2, {3, 4}, None), (4, {0}, 1)],
)
def test_leadership_leaves_only_a_much_more_remote_node(leader_index, lost_nodes, expected):
    round_trips_ms = {"ab": 70, "ac": 150, "bc": 250}
    rows = tuple(
        tuple(round_trips_ms.get("".join(sorted(first + second)), 0) for second in "aabbc") for first in "aabbc"
    )
    states = tuple(NodeState.UNREACHABLE if index in lost_nodes else NodeState.HEALTHY for index in range(5))
    view = HealthView(leader_index, states, round_trips_ms=rows)
    assert leadership.select_better_leader(view, leader_index, view.list_healthy_nodes()) == expected


def test_leadership_stays_in_one_data_centre():
    assert leadership.select_better_leader(HealthView.build_initial(2, 3), 2, [0, 1, 2]) is None


@pytest.mark.parametrize(("round_trip_s", "expected"), [(0, (50, 500)), (0.15, (50, 500)), (0.25, (75, 750))])
def test_etcd_timers_follow_a_long_round_trip(round_trip_s, expected):
    timers = EtcdOptions().scale_to_round_trip(round_trip_s)
    assert (timers.heartbeat_interval_ms, timers.election_timeout_ms) == expected
