"""In a burst, the gates run while the last payload is still arriving, unless that could load a distant link."""

from itertools import chain, repeat

import pytest

from coframe.node.rounds import evaluator
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic import sites
from tests.deterministic.evaluation import SimulatedContext
from tests.deterministic.scenario import Scenario
from tests.deterministic.test_cross_check import BEHAVIORS, POLICY, get_time, require_right_round
from tests.deterministic.test_node_faults import ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World


@pytest.mark.parametrize("is_distant", [False, True])
def test_gates_do_not_wait_for_the_last_payload_in_one_data_centre(monkeypatch, is_distant):
    world, evaluate_gates, slow_content = World(0, 3), SimulatedContext.evaluate_gates, sites.SlowContent
    world.payload_upload_s, upload_times_s = 1.0, chain([3.0], repeat(0.1))

    def record_gates(context, *arguments):
        world.record_event("delta_gated")
        return evaluate_gates(context, *arguments)

    monkeypatch.setattr(SimulatedContext, "evaluate_gates", record_gates)
    monkeypatch.setattr(sites, "SlowContent", lambda body, _: slow_content(body, next(upload_times_s)))
    monkeypatch.setattr(evaluator, "has_distant_regions", lambda _: is_distant)
    report, _, violation = run_round(
        world, Scenario("", 3, 1, FORMAT_VERSION, POLICY, BEHAVIORS, (), 0.001), ROUND_TIMEOUT_S
    )
    require_right_round(report, violation)
    gated_at = [event.time_s for event in world.trace if event.name == "delta_gated"]
    assert any(time_s < get_time(world.trace, "slot_saved") - 1 for time_s in gated_at) != is_distant
