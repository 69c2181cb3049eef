"""When a node gives up etcd's leadership."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.rounds import leadership
from coframe.node.settings import EtcdOptions
from coframe.protocol.health import HealthView, NodeState
from tests.node.test_catch_up import run_with_virtual_time


@pytest.mark.parametrize(("excluded_nodes", "expected"), [(set(), []), ({0}, [(1, 2), (1, 2)])])
def test_only_a_slow_leader_resigns_and_it_repeats_a_failed_transfer(monkeypatch, excluded_nodes, expected):
    """A stalled majority replaces its leader itself, so stalled nodes are no reason to resign."""
    requests = []

    async def request_transfer(_runtime, request):
        requests.append(request.candidates)

    async def run_rule():
        with suppress(TimeoutError):
            await asyncio.wait_for(leadership.resign_while_slow(None, peers), 1.5 * FAILURE_TIMEOUT_S)

    monkeypatch.setattr(leadership, "_request_transfer", request_transfer)
    heartbeats = {index: Heartbeat(True, False, True, is_stalled=True) for index in {0, 1, 2} - excluded_nodes}
    peers = SimpleNamespace(
        node_index=0,
        wait_for_change=lambda: asyncio.sleep(1),
        get_healthy_nodes=heartbeats.copy,
        get_excluded_nodes=excluded_nodes.copy,
        get_health_view=lambda: HealthView.build_initial(0, 3),
    )
    run_with_virtual_time(run_rule())
    assert requests == expected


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
