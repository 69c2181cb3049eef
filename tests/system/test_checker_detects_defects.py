"""The checker can fail: each test runs a pool with one deliberate defect, and expects the promise that it breaks."""

import os
from pathlib import Path

import pytest

from coframe.testbed.checker import check_output_directory
from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import run_simulation
from coframe.testbed.summary import Summary
from coframe.testbed.workload import Behavior, Group
from tests.system.workloads import build_workload

DEFECT_DIRECTORY = Path(__file__).parent / "defects"


def run_with_defect(defect: str, behavior: Behavior, quorum: int, directory: Path, node_count: int = 1) -> Summary:
    groups = (Group(behavior=behavior, count=1),)
    workload = build_workload(2, 1, groups, node_count=node_count, quorum=quorum, challenge_timeout_s=15)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(DEFECT_DIRECTORY), prepend=os.pathsep)
        patch.setenv("COFRAME_TEST_DEFECT", defect)
        return run_simulation(workload, SimulationOptions(directory, process_count=1, replay="bundle"))


@pytest.mark.parametrize(
    ("defect", "behavior", "quorum", "promise", "expected_text"),
    [
        ("drop_saved_delta", Behavior.HONEST, 1, "durability", "which the report omits"),
        ("sign_second_revision", Behavior.HONEST, 1, "linear_chain", "not in the final chain"),
        ("skip_audit", Behavior.COPIED_DELTA, 1, "refusal", "its behavior is copied_delta"),
        ("count_deltas_twice_for_quorum", Behavior.SHEARED_FRAME, 2, "quorum", "1 accepted organizations"),
        ("upload_private_features", Behavior.HONEST, 1, "privacy", "a row of its private data"),
        ("draw_new_challenges", Behavior.SILENT_AFTER_CHALLENGE, 1, "privacy", "different seeds"),
        ("fail_every_audit", Behavior.HONEST, 1, "inclusion", "refused with audit_failed"),
    ],
)
def test_checker_reports_the_broken_promise(
    defect: str, behavior: Behavior, quorum: int, promise: str, expected_text: str, tmp_path: Path
) -> None:
    summary = run_with_defect(defect, behavior, quorum, tmp_path)
    violations = [item for item in check_output_directory(tmp_path) if item.promise == promise]
    assert any(expected_text in item.message for item in violations), summary.violations
    assert set(violations) <= set(summary.violations)


def test_replay_reports_a_revision_that_is_no_function_of_its_commitments(tmp_path: Path) -> None:
    summary = run_with_defect("combine_with_other_weights", Behavior.HONEST, 1, tmp_path)
    assert summary.replay_matches is False
    assert [item.promise for item in summary.violations] == ["determinism"]


def test_delta_whose_evaluation_always_raises_does_not_block_its_round(tmp_path: Path) -> None:
    summary = run_with_defect("raise_in_one_evaluation", Behavior.HONEST, 1, tmp_path, node_count=3)
    [item] = summary.rounds
    assert (item.outcome, item.refusals, summary.replay_matches) == ("published", {"evaluation_failed": 1}, True)
    assert [violation.promise for violation in summary.violations] == ["inclusion"]
