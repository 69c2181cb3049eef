"""A flapping node does not excuse a silent site. In virtual time, no other node misses a heartbeat."""

import pytest

from coframe.node.rounds import timer
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from coframe.protocol.pool_config import RoundPolicy
from coframe.testbed.faults import FLAP_PAUSE_S, FLAP_PERIOD_S
from tests.deterministic.scenario import Behavior, Fault, Scenario
from tests.deterministic.test_node_faults import run_round
from tests.deterministic.world import World
from tests.system.test_schedule import INTERVAL_S

POLICY = RoundPolicy(2, interval_ms=1000 * INTERVAL_S, deadline_ms=240_000)


def list_refusals(seed: int, node_offset: int) -> list[Reason]:
    """Run the first round of the test in ``tests/system/test_schedule.py``."""
    faults = tuple(
        Fault("freeze_node", "state_open", 0, delay_s, FLAP_PAUSE_S, node_offset, False)
        for delay_s in range(1, INTERVAL_S, int(FLAP_PERIOD_S))
    )
    scenario = Scenario("pauses", 3, 1, FORMAT_VERSION, POLICY, (*[Behavior.HONEST] * 3, Behavior.SILENT), faults)
    report, _, violation = run_round(World(seed, scenario.node_count), scenario, INTERVAL_S)
    assert violation is None
    return [item.verdict.refusal.reason for item in report.submissions if item.verdict.refusal]


@pytest.mark.parametrize("node_offset", range(3))
@pytest.mark.parametrize("seed", range(4))
def test_silent_site_gets_an_offense_beside_a_flapping_node(seed, node_offset):
    assert list_refusals(seed, node_offset) == [Reason.AUDIT_TIMEOUT]


def test_longer_credit_for_each_pause_would_excuse_the_site(monkeypatch):
    monkeypatch.setattr(timer, "FAILOVER_S", timer.FAILOVER_S + 3)
    assert list_refusals(0, 0) == [Reason.ROUND_TIMEOUT]
