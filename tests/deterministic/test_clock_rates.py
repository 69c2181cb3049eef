"""One node's monotonic clock is frozen, slow or fast. Its timers keep their durations, and the site sends no answer."""

import pytest
from msgspec.structs import replace

from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.test_node_faults import POLICY, enroll_absent_site
from tests.deterministic.world import World, poll_until

INTERVAL_S = 60
ROUND_COUNT = 3
TOLERANCE_S = 1.5  # The stagger of two ranks, and the error of a measured rate.


def measure_second_round(
    node_count: int, clock_rates: dict[int, float], stopped_node_index: int | None = None
) -> dict[str, float]:
    """Return the seconds from the second opening to the audit's timeout, to the close and to the third opening."""
    world = World(0, node_count)
    world.latency_s = 0.003
    for node_index, rate in clock_rates.items():
        world.nodes[node_index].clock_rate = rate
    policy = replace(POLICY, interval_ms=1000 * INTERVAL_S, challenge_timeout_ms=6000)
    scenario = Scenario("", node_count, 1, FORMAT_VERSION, policy, (Behavior.SILENT,), ())

    def list_times(name: str) -> list[float]:
        return [event.time_s for event in world.trace if event.name == name]

    async def wait_for_openings(pool: SimulatedPool, scenario: Scenario) -> None:
        await start_pool(pool, scenario, ROUND_COUNT)
        await enroll_absent_site(pool)
        if stopped_node_index is not None:
            world.nodes[stopped_node_index].is_running = False
            for name in pool.worker_names:
                pool.kill_worker(stopped_node_index, name)
        await poll_until(lambda: len(list_times("state_open")) == ROUND_COUNT, ROUND_COUNT * INTERVAL_S)

    assert run_scenario(world, scenario, wait_for_openings).violation is None
    openings = list_times("state_open")
    assert len(openings) == ROUND_COUNT
    return {
        name: next(time_s for time_s in list_times(name) if time_s > openings[1]) - openings[1]
        for name in ("slot_decided", "state_closed", "state_open")
    }


# From a rate of 2.5, the unscaled interval between two metadata reads would count as a stall.
@pytest.mark.parametrize("rate", [0, 0.5, 1.2, 2])
@pytest.mark.parametrize(("node_count", "node_indices"), [(3, [0]), (3, [2]), (5, [0, 3])])
def test_clock_rate_of_a_minority_moves_no_transition(node_count, node_indices, rate):
    expected = measure_second_round(node_count, {})
    assert expected["state_open"] == pytest.approx(INTERVAL_S, abs=TOLERANCE_S)
    actual = measure_second_round(node_count, dict.fromkeys(node_indices, rate))
    assert actual == pytest.approx(expected, abs=TOLERANCE_S)


def test_fast_clock_shortens_no_round_while_the_third_node_is_down():
    expected = measure_second_round(3, {}, stopped_node_index=2)
    assert measure_second_round(3, {0: 2}, stopped_node_index=2) == pytest.approx(expected, abs=TOLERANCE_S)


@pytest.mark.parametrize("node_index", [0, 1])
def test_stopped_clock_delays_no_round_while_the_third_node_is_down(node_index):
    expected = measure_second_round(3, {}, stopped_node_index=2)
    assert measure_second_round(3, {node_index: 0}, stopped_node_index=2) == pytest.approx(expected, abs=TOLERANCE_S)


@pytest.mark.parametrize(("node_count", "clock_rates"), [(3, {1: 2}), (3, {0: 1.2}), (5, {0: 2, 1: 2})])
def test_half_of_the_running_nodes_shorten_no_round(node_count, clock_rates):
    expected = measure_second_round(node_count, {}, stopped_node_index=2)
    actual = measure_second_round(node_count, clock_rates, stopped_node_index=2)
    assert actual == pytest.approx(expected, abs=TOLERANCE_S)
