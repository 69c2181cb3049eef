"""When a round counts as overdue, and which cause is given."""

import time
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.rounds import crash_loop
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.stalls import STALL_GRACE_S, UNKNOWN_CAUSE, StallFinder
from coframe.node.settings import CRASH_LOOP_VARIABLE, SHORT_RUN_S
from coframe.protocol.round_budget import RoundBudget

BUDGET = RoundBudget(600_000, 0, 60_000, 15_000, 15_000)


def build_finder(phase: str, age_s: float = 100, clock_s: float = 100, overdue_s: float = 0) -> StallFinder:
    record = Mock(deadline_ms=BUDGET.deadline_ms)
    state = Mock(phase=phase, round_number=7, record=record, require_record=lambda: record)
    clock = Mock(get_time=lambda: clock_s, running_at=time.monotonic())
    return StallFinder(
        Mock(trust_root=Mock(region_threshold=1)),
        Mock(),
        Mock(state=state, round_age_s=age_s, state_age_s=age_s),
        Mock(node_index=0, majority=1, get_available_nodes=lambda: {0: Mock(is_stalled=False)}),
        Mock(active=Mock(record=record, clock=clock, timer=Mock(budget=BUDGET), table=Mock(pending=[]))),
        Mock(measure_overdue_time=AsyncMock(return_value=overdue_s), unmet_condition=None, damage=None),
        Mock(director=None),
        Mock(last_error=None, get_sealing_time=lambda: None),
    )


@pytest.mark.parametrize(
    "finder",
    [("ended", 100, 0, 9), ("ended", 1, 0, 500), ("open", 100, 100), ("open", 5000, 100), ("closed", 680, 680)],
    ids=["failover", "late_end", "open", "after_outage", "within_budget"],
)
async def test_round_on_schedule_is_no_stall(finder):
    assert await build_finder(*finder).find_stall() is None


async def test_opening_that_hangs_without_an_error_is_a_stall():
    stall = await build_finder("ended", overdue_s=30).find_stall()
    assert (stall.round_number, stall.transition, stall.overdue_s, stall.cause) == (8, "open", 30, UNKNOWN_CAUSE)


async def test_error_of_the_controller_is_only_in_the_detail():
    finder = build_finder("ended", overdue_s=30)
    finder.controller.last_error = "the key of 'north' is unknown"
    stall = await finder.find_stall()
    assert "north" in stall.description and "north" not in stall.remove_detail().description


async def test_sealed_round_is_overdue_before_its_deadline():
    finder = build_finder("closed")
    finder.controller.get_sealing_time = lambda: time.monotonic() - 60
    finder = finder._replace(publisher=Mock(director=Mock(last_error="node 1: no space left")))
    assert (await finder.find_stall()).description == (
        "Round 7 is overdue to end: the nodes fail to compute or store its result (node 1: no space left). "
        "Repair the disk, link or node that the nodes' logs name, or run `coframe pool abort`."
    )


async def test_stopped_clock_is_a_stall_after_the_deadline():
    finder = build_finder("open", age_s=700)
    finder.follower.active.clock.running_at -= 600
    assert "its clock stands still" in (await finder.find_stall()).cause


@pytest.mark.parametrize(
    ("is_stalled", "has_stall"),
    [({1: False, 2: False}, False), ({0: True, 1: False, 2: False}, False), ({0: True, 1: True, 2: False}, True)],
    ids=["unavailable", "stalled_minority", "stalled_majority"],
)
async def test_node_that_may_miss_the_others_rounds_reports_no_stall(is_stalled, has_stall):
    finder = build_finder("open", age_s=700)
    finder.follower.active.clock.running_at -= 600
    finder.peers.majority = 2
    finder.peers.get_available_nodes = lambda: {index: Mock(is_stalled=value) for index, value in is_stalled.items()}
    assert (await finder.find_stall() is not None) == has_stall


async def test_round_without_inputs_is_a_stall_after_the_deadline():
    finder = build_finder("open", age_s=700)
    finder.follower.active = None
    assert "inputs are not loaded" in (await finder.find_stall()).cause


async def test_deltas_without_verdicts_are_counted_after_the_budget():
    finder = build_finder("closed", 800, 800)
    finder.follower.active.table.pending = ["north", "south"]
    assert "no verdict for 2 of its deltas" in (await finder.find_stall()).cause


async def test_opening_is_due_from_the_change_that_shortens_the_interval():
    async def watch_settings():
        yield 0, [Mock(last_round=None, config="900 s")]
        opener._allowed_at -= 800
        yield 1, [Mock(last_round=None, config="60 s")]

    records = Mock(get_config=AsyncMock(return_value=Mock(rounds=Mock(interval_ms=60_000))))
    view = Mock(state=Mock(phase="ended", round_number=7), round_age_s=800)
    opener = Opener(Mock(), Mock(watch_settings=watch_settings), view, records, Mock(), Mock(), Mock(), Mock())
    await opener._follow_settings()
    assert await opener.measure_overdue_time() < STALL_GRACE_S


@pytest.mark.parametrize("phase", ["ended", "open", "closed"])
@pytest.mark.parametrize(("uptime_s", "has_stall"), [(1, True), (SHORT_RUN_S, False)])
async def test_crash_loop_does_not_reset_the_overdue_time(monkeypatch, phase, uptime_s, has_stall):
    monkeypatch.setenv(CRASH_LOOP_VARIABLE, str(time.monotonic() - 100))
    monkeypatch.setattr(crash_loop, "_STARTED_AT", time.monotonic() - uptime_s)
    finder = build_finder(phase, age_s=800, clock_s=1, overdue_s=100)
    finder.view.state_age_s = 1
    if phase == "open":
        finder.follower.active = None
    stall = await finder.find_stall()
    assert (stall is not None and "restarts repeatedly" in stall.cause) == has_stall


@pytest.mark.parametrize(
    ("phase", "age_s", "has_stall"), [("ended", 100, True), ("open", 650, False), ("open", 750, True)]
)
async def test_node_with_a_current_view_and_no_heartbeats_reports_only_what_the_schedule_shows(phase, age_s, has_stall):
    finder = build_finder(phase, age_s, overdue_s=30)
    finder.follower.active.clock.running_at -= 600
    finder.view.is_stalled, finder.peers.get_available_nodes = False, dict
    stall = await finder.find_stall()
    assert (stall is not None and "reaches no majority" in stall.cause) == has_stall
