"""Rounds on the real schedule."""

from itertools import pairwise
from pathlib import Path

from coframe.testbed.workload import Action, Behavior, Fault, Group, Trigger
from tests.system.workloads import build_workload, run_workload

INTERVAL_S = 45


def test_slow_and_silent_sites_and_a_flapping_node_delay_no_opening(tmp_path: Path) -> None:
    groups = (Group(behavior=Behavior.SLOW_ANSWERS, count=1), Group(behavior=Behavior.SILENT_AFTER_CHALLENGE, count=1))
    flap = Fault(round=1, trigger=Trigger.TIME_S, value=1, action=Action.FLAP, duration_s=INTERVAL_S + 5)
    summary = run_workload(
        build_workload(4, 2, groups, (flap,), burst=False, quorum=2, interval_s=INTERVAL_S), tmp_path
    )
    assert [item.accepted_count for item in summary.rounds] == [3, 3]
    # In round 1, the flapping leaves the site about 15 s for a timeout of 9 s, and each heartbeat that load
    # delays gives it 5 s back. tests/deterministic/test_flapping_node.py requires `audit_timeout` for that round.
    refusals = summary.groups["silent_after_challenge"].refusals
    assert refusals in ({"audit_timeout": 2}, {"audit_timeout": 1, "round_timeout": 1})
    assert summary.rounds[1].refusals == {"audit_timeout": 1}
    for earlier, later in pairwise(summary.rounds):
        assert 0.9 * INTERVAL_S <= later.opened_s - earlier.opened_s <= 1.1 * INTERVAL_S


def test_straggler_that_pauses_past_an_opening_holds_back_no_other_site(tmp_path: Path) -> None:
    groups = (Group(behavior=Behavior.STRAGGLER, count=1, strength=40),)
    workload = build_workload(4, 3, groups, burst=False, quorum=2, node_count=1, deadline_s=10, interval_s=15)
    assert run_workload(workload, tmp_path).groups["honest"].accepted_count == 9
