"""The round's time on one node of three, with a simulated monotonic clock."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.concurrency.timing import TICK_S
from coframe.node.rounds import clock
from coframe.node.rounds.clock import MAX_STORAGE_OUTAGE_S, RoundClock
from coframe.node.rounds.peers import Heartbeat, NodeProgress
from coframe.node.rounds.timer import RoundTimer, compute_opening_delay_s
from coframe.node.state import round_view
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.round_budget import compute_version_3_budget

HEALTHY = Heartbeat(is_available=True, is_publishing=False, has_capacity=True)


class SimulatedNode:
    """Stands in for ``Peers`` and for the ``time`` module."""

    node_index, majority = 0, 2

    def __init__(self):
        self.now, self.lost_at, self.available = 0.0, {}, dict.fromkeys(range(3), HEALTHY)
        self.monotonic = lambda: self.now
        self.get_available_nodes = self.get_working_nodes = lambda: self.available
        self.has_overdue_heartbeat = lambda: False

    def advance_time(self, duration_s, failing_nodes=()):
        """Return the round time afterward."""
        for _ in range(round(duration_s / TICK_S)):
            for node_index in failing_nodes:
                self.clock.record_storage_failure(node_index)
            self.clock._observe_peers(TICK_S)
            self.now += TICK_S
            self.clock.get_time()
        return round(self.clock.get_time())


@pytest.fixture
def node(monkeypatch):
    node = SimulatedNode()
    for module in (clock, round_view):
        monkeypatch.setattr(module, "time", node)
    node.clock = RoundClock(1, 0, RoundTimer(RoundPolicy(1), compute_version_3_budget(RoundPolicy(1))), node)
    return node


@pytest.mark.parametrize("available", [{}, dict.fromkeys(range(3), replace(HEALTHY, is_stalled=True))])
def test_outage_of_the_metadata_quorum_stops_the_time(node, available):
    assert node.advance_time(60) == 60
    healthy, node.available = node.available, available
    assert node.advance_time(30) == 60
    node.available = healthy
    assert node.advance_time(10) == 70


@pytest.mark.parametrize(("failing_nodes", "expected_s"), [([0], 30), ([2], 30), ([0, 2], 0)])
def test_storage_failures_stop_the_time_only_on_a_majority(node, failing_nodes, expected_s):
    assert node.advance_time(30, failing_nodes) == expected_s


def test_disks_that_stay_full_do_not_keep_the_round_open(node):
    assert node.advance_time(MAX_STORAGE_OUTAGE_S + 30, range(3)) == 30


@pytest.mark.parametrize(("peer_round", "expected_s"), [(1, 50), (0, 0)])
def test_paused_node_takes_the_time_of_its_round_from_a_peer(node, peer_round, expected_s):
    node.now += 50
    assert node.clock.get_time() == 0
    node.available[1] = replace(HEALTHY, progress=NodeProgress(peer_round, 50_000))
    assert node.advance_time(TICK_S) == expected_s


@pytest.mark.parametrize(("wall_clock_error_s", "restarted_delay_s"), [(0, 600), (-500_000, 900), (500_000, 0)])
def test_wrong_wall_clock_moves_an_opening_only_after_a_restart(
    node, monkeypatch, wall_clock_error_s, restarted_delay_s
):
    monkeypatch.setattr(round_view, "get_unix_time_ms", lambda: 10**12 + 1000 * (node.now + wall_clock_error_s))
    opened = SimpleNamespace(position=1, round_number=1, opened_at_ms=10**12)
    running = round_view.RoundView(None, SimpleNamespace(position=0, round_number=0))
    running.adopt_state(opened)
    node.now += 300
    restarted = round_view.RoundView(None, opened)
    assert compute_opening_delay_s(RoundPolicy(1), running.round_age_s) == 600
    assert compute_opening_delay_s(RoundPolicy(1), restarted.round_age_s) == restarted_delay_s
