"""Losing 3 of 7 nodes after the last receipt. The times are virtual, so they do not depend on the machine."""

import pytest

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from tests.deterministic.metadata import MAX_ELECTION_S
from tests.deterministic.node_loss import ONE_REGION, THREE_REGIONS, measure_stages, run_node_loss

SITE_COUNT = 150


@pytest.mark.parametrize(
    ("regions", "evaluation_count"),
    [(ONE_REGION, 2), (THREE_REGIONS, 2), ("abcdefg", 2)],
)
@pytest.mark.parametrize(
    ("fault_name", "detection_s"), [("kill_node", MAX_ELECTION_S), ("freeze_node", FAILURE_TIMEOUT_S)]
)
def test_the_survivors_rebuild_the_sums_at_once_and_repeat_few_audits(
    fault_name, detection_s, regions, evaluation_count
):
    """A node sees the last receipt only once etcd has a new leader."""
    run = run_node_loss(0, fault_name, SITE_COUNT, regions)
    assert run.violation is None
    first_times = {event.name: event.time_s for event in reversed(run.trace)}
    assert first_times["delta_restored"] - first_times["fault_started"] < detection_s + 1
    assert measure_stages(run)["state_ended"] < detection_s + 4
    assert sum(event.name == "delta_evaluated" for event in run.trace) < 1.2 * evaluation_count * SITE_COUNT
