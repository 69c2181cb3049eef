"""The round's time on one node of three, with a simulated monotonic clock."""

import asyncio
import itertools
import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import FAILOVER_S, TICK_S
from coframe.node.detection.heartbeats import Heartbeat, NodeProgress
from coframe.node.rounds import clock, peers
from coframe.node.rounds.clock import MAX_STORAGE_OUTAGE_S, RoundClock
from coframe.node.rounds.clock_rates import ClockRates
from coframe.node.rounds.timer import RoundTimer, compute_opening_delay_s
from coframe.node.state import round_view
from coframe.node.transfers import AnswerProgress
from coframe.protocol.errors import Reason
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.round_budget import fit_round_budget
from tests.node.test_round_timer import PINNED, SAVED
from tests.storage.blobs.test_regional_placement import build_view

HEALTHY = Heartbeat(is_available=True, is_publishing=False, has_capacity=True)


class SimulatedNode:
    """Stands in for ``Peers`` and for the ``time`` module."""

    node_index, majority, round_age_s = 0, 2, math.inf

    def __init__(self):
        self.now, self.lost_at, self.available = 0.0, {}, dict.fromkeys(range(3), HEALTHY)
        self.monotonic = lambda: self.now
        self.get_available_nodes = self.get_healthy_nodes = lambda: self.available
        self.get_excluded_nodes = set
        self.has_overdue_heartbeat = lambda: False
        self.clock_rates = ClockRates(self.majority)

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
    node.clock = RoundClock(1, 0, RoundTimer(RoundPolicy(1), fit_round_budget(RoundPolicy(1))), node)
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


@pytest.mark.parametrize(("has_api_worker", "expected_s"), [((True, False, False), 0), ((False, True, True), 30)])
def test_time_runs_only_while_a_majority_has_an_api_worker(node, has_api_worker, expected_s):
    node.available = {index: replace(HEALTHY, has_api_worker=value) for index, value in enumerate(has_api_worker)}
    assert node.advance_time(30) == expected_s


@pytest.mark.parametrize(("cut_nodes", "expected_s"), [({0}, 30), ({1, 2}, 0)])
def test_time_stops_without_any_upload_if_no_majority_reaches_the_peer_ports(node, cut_nodes, expected_s):
    node.available = {index: replace(HEALTHY, reaches_peer_ports=index not in cut_nodes) for index in range(3)}
    assert node.advance_time(30) == expected_s


def test_failure_beside_a_lost_node_stops_the_time_until_a_submission_is_stored(node):
    del node.available[2]
    assert node.advance_time(30, [1]) == 0
    node.clock.record_stored_submission()
    assert node.advance_time(30) == 30


def test_one_site_that_tries_the_nodes_in_turn_stops_the_time(node):
    node.majority, node.available = 4, dict.fromkeys(range(7), HEALTHY)
    times_s = []
    for attempt in range(20):
        node.clock.record_storage_failure(attempt % 7)
        times_s.append(node.advance_time(4))
    assert times_s[-1] == times_s[2] == 12


def test_node_adopts_the_stall_that_its_peers_have_counted(node):
    deadline_s = node.clock._timer.get_closing_time(0)
    node.available[1] = replace(HEALTHY, progress=NodeProgress(1, stall_ms=7000))
    node.advance_time(60)
    assert node.clock._timer.get_closing_time(60) == deadline_s + 7
    assert round(node.clock._get_checkpoint_time()) == 53


def test_site_that_must_leave_a_slow_node_gets_back_its_time_there(node):
    timer = node.clock._timer
    timer.record_slot(PINNED, 0)
    for time_s in (0, node.advance_time(20)):
        timer.record_transfers(2, {PINNED.participant: 0}, time_s)
    node.get_healthy_nodes = lambda: dict.fromkeys(range(2), HEALTHY)
    node.advance_time(TICK_S)
    assert timer.get_upload_credit(20.5) >= 20


def test_disks_that_stay_full_cause_no_offense(node):
    timer = node.clock._timer
    timer.record_slot(SAVED, 0)
    time_s = node.advance_time(MAX_STORAGE_OUTAGE_S + timer.budget.audit_cutoff_ms / 1000 + 1, range(3))
    assert [refusal.reason for _, refusal in timer.list_timed_out(time_s)] == [Reason.ROUND_TIMEOUT]


def test_disks_that_stay_full_do_not_keep_the_round_open(node):
    assert node.advance_time(MAX_STORAGE_OUTAGE_S + 30, range(3)) == 30


def test_jump_after_a_restart_leaves_a_site_the_time_for_a_failover(node):
    """The restarted node begins at its checkpoint, and so has counted the outage from too early a time."""
    timer, timeout_s = node.clock._timer, RoundPolicy(1).challenge_timeout_ms // 1000
    timer.record_slot(SAVED, 0)
    node.clock.record_late_start()
    node.available = node.available | {1: replace(HEALTHY, progress=NodeProgress(1, 20_000))}
    assert node.advance_time(timeout_s + FAILOVER_S - 1) == 20 + timeout_s + FAILOVER_S - 1
    assert timer.list_timed_out(node.clock.get_time()) == []
    node.advance_time(2)
    assert [refusal.reason for _, refusal in timer.list_timed_out(node.clock.get_time())] == [Reason.AUDIT_TIMEOUT]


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


async def test_node_that_missed_the_opening_takes_the_age_from_a_peer_and_not_from_its_wall_clock(node, monkeypatch):
    monkeypatch.setattr(peers, "time", node)
    monkeypatch.setattr(round_view, "get_unix_time_ms", lambda: 10**12 + 3_600_000)
    settings = SimpleNamespace(node_index=0, node_count=3, majority=2)
    opened = SimpleNamespace(position=1, round_number=1, opened_at_ms=10**12)
    paused = round_view.RoundView(None, SimpleNamespace(position=0, round_number=0))
    node.now += 30
    running = round_view.RoundView(None, paused.state)
    running.adopt_state(opened)
    node.now += 8
    reply, has_polled = peers.Peers(settings, None, running, None).build_heartbeat_reply(), asyncio.Event()
    control = SimpleNamespace(call=lambda *_: asyncio.sleep(0, reply))
    await run_until_first(peers.Peers(settings, control, paused, has_polled.set).run(), has_polled.wait())
    paused.adopt_state(opened)
    assert paused.round_age_s == 8


@pytest.mark.parametrize(
    "clock_rate",
    [
        8,
        pytest.param(
            16,
            marks=pytest.mark.xfail(
                strict=True, reason="wrong-monotonic-clock: a tie corrects a factor of 8", raises=AssertionError
            ),
        ),
    ],
)
def test_fast_clock_shortens_no_round_while_the_third_node_is_down(node, clock_rate):
    """Node 1's clock is correct, and this node's runs ``clock_rate`` times as fast."""
    del node.available[2]
    for elapsed_s in (0, 10):
        node.now = clock_rate * elapsed_s
        node.clock_rates.record_reply(1, 1000 * elapsed_s, node.now, node.now)
    started_at = node.clock.get_time()
    assert node.advance_time(clock_rate * 30) - started_at == 30


@pytest.mark.parametrize("timeout_period", [None, 50, 5])
def test_fast_clock_shortens_no_round_with_slow_heartbeats(node, timeout_period):
    """The clock's rate is 6, node 2 is down, and a heartbeat takes 33 ms. One of ``timeout_period`` times out."""
    clock_rate, heartbeat_indices = 6, itertools.count(1)

    def exchange_heartbeats(duration_s):
        end_time = node.now + clock_rate * duration_s
        while (sent_at := node.now) < end_time:
            node.advance_time(0.2)
            if timeout_period and next(heartbeat_indices) % timeout_period == 0:
                node.clock_rates.record_failure(1)
            else:
                node.clock_rates.record_reply(1, int(1000 * (sent_at + 0.1) / clock_rate), sent_at, node.now)
            node.advance_time(0.3)
        return node.clock.get_time()

    del node.available[2]
    started_at = exchange_heartbeats(10)
    assert exchange_heartbeats(30) - started_at == pytest.approx(30, rel=0.01)


@pytest.mark.parametrize(
    ("round_trip_ms", "excluded_nodes", "received_size", "expected_reason"),
    [
        (70, {2}, 1000, Reason.ROUND_TIMEOUT),
        (70, {2}, 0, Reason.AUDIT_TIMEOUT),
        (70, set(), 1000, Reason.AUDIT_TIMEOUT),
        (0, {2}, 1000, Reason.AUDIT_TIMEOUT),
    ],
)
def test_slow_answer_is_no_offense_while_a_distant_region_is_excluded(
    node, round_trip_ms, excluded_nodes, received_size, expected_reason
):
    view = replace(build_view("abc", round_trip_ms=round_trip_ms), excluded_nodes=frozenset(excluded_nodes))
    node.get_excluded_nodes, node.get_health_view = lambda: excluded_nodes, lambda: view
    (timer := node.clock._timer).record_slot(SAVED, 0)
    timer.record_answers({SAVED.participant: AnswerProgress(0, received_size)})
    now = node.advance_time(RoundPolicy(1).challenge_timeout_ms / 1000 + 1)
    assert [refusal.reason for _, refusal in timer.list_timed_out(now)] == [expected_reason]
