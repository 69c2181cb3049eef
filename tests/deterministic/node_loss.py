"""A model of one round on 7 nodes, 3 of which fail after the last receipt. ``journal/node-loss.md`` has its results.

It shows the waits and the imbalance of the round logic. It limits threads, but not cores, links or disks.
"""

import math
from collections.abc import Callable
from contextlib import ExitStack

from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.pool_config import RoundPolicy
from tests.deterministic.faults import FaultInjector
from tests.deterministic.loop import Process
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import Run, run_scenario, start_pool
from tests.deterministic.world import Event, World, poll_until

NODE_COUNT = 7
FAILED_NODES = (0, 1, 2)
ONE_REGION, THREE_REGIONS = "aaaaaaa", "aaabbcc"
# Assumed, for the full preset.
JOB_DURATIONS_S = {"evaluate_submission": 0.15, "evaluate_gates": 0.15, "add_delta": 0.1}
MAX_READ_S = 0.06
DELTAS_PER_S = 150


class _ModelWorld(World):
    def draw_job_duration(self, process: Process, function: Callable) -> float:
        name = getattr(function, "func", function).__name__
        return JOB_DURATIONS_S.get(name, 0.02) * self.random.uniform(0.8, 1.2)


def run_node_loss(seed: int, fault_name: str, site_count: int, regions: str = ONE_REGION) -> Run:
    """``fault_name`` is a method of ``FaultInjector``. The failed nodes include the publisher and etcd's leader."""
    world = _ModelWorld(seed, NODE_COUNT)
    world.latency_s = 0.003
    for host in world.nodes:
        host.read_delay_s = MAX_READ_S

    async def run_round(pool: SimulatedPool, scenario: Scenario) -> None:
        pool.etcd.leader, injector, saved_sites = FAILED_NODES[-1], FaultInjector(pool, ()), set()

        def fail_nodes(event: Event) -> None:
            if event.name == "slot_saved":
                saved_sites.add(event.fields["site"])
                if len(saved_sites) == site_count:
                    world.record_event("fault_started", fault=fault_name)
                    for index in FAILED_NODES:
                        faults.enter_context(getattr(injector, fault_name)(world.nodes[index]))

        with ExitStack() as faults:
            world.observers.append(fail_nodes)
            checker, _ = await start_pool(pool, scenario, 1)
            await poll_until(lambda: checker.reports, math.inf)

    policy, behaviors = RoundPolicy(site_count, interval_ms=0), (Behavior.HONEST,) * site_count
    scenario = Scenario(
        "", NODE_COUNT, 1, FORMAT_VERSION, policy, behaviors, (), site_count / DELTAS_PER_S, 4, tuple(regions)
    )
    return run_scenario(world, scenario, run_round)


def measure_stages(run: Run) -> dict[str, float]:
    """Return the seconds from the fault to the last event of each stage."""
    last_times = {event.name: event.time_s for event in run.trace}
    names = ("slot_answered", "slot_decided", "delta_added", "state_ended")
    return {name: round(last_times[name] - last_times["fault_started"], 2) for name in names}
