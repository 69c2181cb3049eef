"""A paused region resumes just before the deadline, with the requests that its sites abandoned during the pause."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from coframe.concurrency.timing import STAGGER_S
from coframe.node.transfers import CORE_WORKER_INDEX, ReportSender
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.metadata import SimulatedEtcd
from tests.deterministic.scenario import Behavior, Fault, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, enroll_absent_site, run_round
from tests.deterministic.world import World

REGIONS, PAUSED_NODES = tuple("aabbc"), (0, 1)
SITE_COUNT = 6
DEADLINE_S = 30
RESUMED_AT_S = DEADLINE_S - 1.2
API_DELAY_S = 0.6  # On busy cores, the API workers' first reports follow the core worker's first checks.
CATCH_UP_S = 14  # The resumed etcd members serve only after this long.


def run_paused_round(monkeypatch, pause_s: float) -> tuple[float, int]:
    """Return the seconds from the opening to the close, and the number of accepted deltas."""
    world, serving_at = World(0, len(REGIONS)), -math.inf
    world.payload_upload_s = 2.0
    is_serving = SimulatedEtcd.is_serving

    def delay_members(event) -> None:
        nonlocal serving_at
        if event.name == "fault_ended":
            serving_at = asyncio.get_running_loop().time() + CATCH_UP_S

    def is_member_serving(etcd, node_index: int) -> bool:
        is_behind = node_index in PAUSED_NODES and asyncio.get_running_loop().time() < serving_at
        return is_serving(etcd, node_index) and not is_behind

    world.observers.append(delay_members)
    send_report = ReportSender.send_report

    def send_after_delay(sender, report, node_indices) -> None:
        is_delayed = asyncio.get_running_loop().time() < serving_at - CATCH_UP_S + API_DELAY_S
        if not is_delayed or report.node_index not in PAUSED_NODES or report.worker_index == CORE_WORKER_INDEX:
            send_report(sender, report, node_indices)

    faults = tuple(
        Fault("freeze_node", "state_open", 0, RESUMED_AT_S - pause_s, pause_s, 0, False, index)
        for index in PAUSED_NODES
    )
    policy, behaviors = replace(POLICY, deadline_ms=1000 * DEADLINE_S), (Behavior.HONEST,) * SITE_COUNT
    training_s = RESUMED_AT_S - pause_s - 1
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, policy, behaviors, faults, training_s, regions=REGIONS)
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedEtcd, "is_serving", is_member_serving)
        patch.setattr(ReportSender, "send_report", send_after_delay)
        report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, enroll_absent_site)
    assert violation is None
    times = {event.name: event.time_s for event in reversed(world.trace)}
    return times["state_closed"] - times["state_open"], sum(item.is_accepted for item in report.submissions)


@pytest.mark.parametrize("pause_s", [10, 25])
def test_region_that_resumes_at_the_deadline_does_not_delay_the_close(monkeypatch, pause_s):
    """Until ``MAX_STALL_S``, a stalled node could also count as slow, and not as cut off."""
    close_s, accepted_count = run_paused_round(monkeypatch, pause_s)
    assert DEADLINE_S - STAGGER_S < close_s < DEADLINE_S + STAGGER_S
    assert accepted_count == SITE_COUNT
