"""Node faults in the middle of rounds on three real nodes. ``benchmarks/faults/fault_campaign.py`` runs many more."""

from pathlib import Path

from coframe.testbed.campaigns import draw_fault_workload
from coframe.testbed.workload import RATE_LIMIT_ACTIONS, WRONG_RESULT_ACTIONS, Action, Fault, Trigger
from tests.system.workloads import build_workload, run_workload

SITE_COUNT = 3


def check_every_round_publishes(faults: list[Fault], directory: Path) -> None:
    round_count = max(fault.round for fault in faults)
    summary = run_workload(build_workload(SITE_COUNT, round_count, faults=tuple(faults)), directory)
    assert summary.injected_fault_count == len(faults)
    assert [(item.revision, item.accepted_count) for item in summary.rounds] == [
        (number, SITE_COUNT) for number in range(1, round_count + 1)
    ]


def test_killed_nodes_lose_no_delta_and_publish_one_revision(tmp_path: Path) -> None:
    faults = [
        Fault(round=node_index + 1, trigger=Trigger.UPLOAD_FRACTION, value=0.7, target=node_index, duration_s=3)
        for node_index in range(3)
    ]
    faults += [
        Fault(round=4, trigger=Trigger.CRASH_POINT, value="after_report_stored", target="any", duration_s=1),
        Fault(round=5, trigger=Trigger.UPLOAD_FRACTION, value=1.0, target="all", duration_s=0),
    ]
    check_every_round_publishes(faults, tmp_path)


def test_other_faults_during_audits_lose_no_delta(tmp_path: Path) -> None:
    faults = [
        Fault(
            round=number,
            trigger=Trigger.UPLOAD_FRACTION,
            value=1.0,
            action=action,
            duration_s=2,
            rate_mb_s=0.1 if action in RATE_LIMIT_ACTIONS else None,
        )
        for number, action in enumerate(
            (action for action in Action if action not in (Action.KILL, *WRONG_RESULT_ACTIONS)), 1
        )
    ]
    check_every_round_publishes(faults, tmp_path)


def test_random_faults_give_no_violation(tmp_path: Path) -> None:
    summary = run_workload(draw_fault_workload(seed=1, fault_count=4), tmp_path)
    assert summary.injected_fault_count >= 3  # A crash point may not be reached.
    assert all(item.outcome == "published" for item in summary.rounds)


def test_full_disks_on_all_nodes_cost_no_site_its_place(tmp_path: Path) -> None:
    fault = Fault(
        round=1, trigger=Trigger.UPLOAD_FRACTION, value=0, action=Action.FILL_DISK, target="all", duration_s=20
    )
    workload = build_workload(4, faults=(fault,), deadline_s=12, extension_s=0, challenge_timeout_s=10)
    [item] = run_workload(workload, tmp_path).rounds
    assert item.accepted_count == 4
    assert item.burst_s > workload.pool.deadline_s
