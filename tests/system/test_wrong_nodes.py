"""Real nodes that compute the same wrong result every time, and sign it."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import run_simulation
from coframe.testbed.workload import Action, Fault, Trigger, Workload
from tests.system.test_checker_detects_defects import DEFECT_DIRECTORY
from tests.system.workloads import build_workload, run_workload

SITE_COUNT = 4
ROUND_COUNT = 3
FIVE_NODE_REGIONS = ("a", "a", "b", "b", "c")


def build_wrong_workload(action: Action, target: int | str, site_count: int = SITE_COUNT, **settings) -> Workload:
    """The fault lasts from the first round's opening to the end of the run."""
    fault = Fault(round=1, trigger=Trigger.TIME_S, value=0, action=action, target=target, duration_s=3600)
    workload = build_workload(site_count, ROUND_COUNT, faults=(fault,), **settings)
    return replace(workload, run=replace(workload.run, await_recovery=False))


@pytest.mark.parametrize(
    ("action", "target", "regions", "expected_nodes"),
    [
        (Action.WRONG_VERDICTS, 0, ("a", "b", "c"), [0]),
        (Action.WRONG_VERDICTS, 2, ("a", "b", "c"), [2]),  # Only its self-test shows the fault.
        (Action.WRONG_VERDICTS, "region:b", FIVE_NODE_REGIONS, [2, 3]),
        (Action.WRONG_SUM, 0, ("a", "b", "c"), [0]),  # The publisher.
        (Action.WRONG_SUM, 2, ("a", "b", "c"), [2]),  # It only applies the update.
        (Action.WRONG_SUM, 1, FIVE_NODE_REGIONS, [1]),  # Its stripe also makes the result of node 0 wrong.
        (Action.WRONG_SUM, 1, ("a", "a", "a"), [1]),  # Both of its stripes differ from another node's encoding.
        (Action.WRONG_SUM, "region:b", FIVE_NODE_REGIONS, [2, 3]),
    ],
)
def test_every_round_publishes_what_replay_computes_and_the_wrong_nodes_are_named(
    action: Action, target: int | str, regions: tuple[str, ...], expected_nodes: list[int], tmp_path: Path
) -> None:
    summary = run_workload(build_wrong_workload(action, target, node_count=len(regions), regions=regions), tmp_path)
    assert [(item.outcome, item.accepted_count) for item in summary.rounds] == [("published", SITE_COUNT)] * ROUND_COUNT
    assert summary.wrong_nodes == expected_nodes


def test_wrong_verdicts_are_recorded_without_the_cross_check(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(DEFECT_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("COFRAME_TEST_DEFECT", "skip_cross_check")
    workload = build_wrong_workload(Action.WRONG_VERDICTS, 0, node_count=3, regions=("a", "b", "c"))
    workload = replace(workload, run=replace(workload.run, round_count=1))
    summary = run_simulation(workload, SimulationOptions(tmp_path, process_count=2, replay="bundle"))
    assert summary.replay_matches is False
    assert summary.rounds[0].refusals == {"audit_failed": SITE_COUNT}


def test_wrong_sum_is_published_without_the_cross_check(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(DEFECT_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("COFRAME_TEST_DEFECT", "adopt_first_region_result")
    workload = build_wrong_workload(Action.WRONG_SUM, 0, node_count=3, regions=("a", "b", "c"))
    workload = replace(workload, run=replace(workload.run, round_count=1))
    summary = run_simulation(workload, SimulationOptions(tmp_path, process_count=2, replay="bundle"))
    assert [item.outcome for item in summary.rounds] == ["published"]
    assert summary.replay_matches is False
