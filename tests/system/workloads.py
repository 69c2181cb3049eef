"""Small workloads for tests that start real nodes."""

from pathlib import Path
from typing import Any

from coframe.protocol.encoding import MAX_INTEGER
from coframe.testbed.campaigns import LOCAL_STEPS, NODE_OPTIONS
from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import run_simulation
from coframe.testbed.summary import Summary
from coframe.testbed.workload import Fault, Group, PoolSpec, RunSpec, Traffic, Workload


def build_workload(
    site_count: int,
    round_count: int = 1,
    groups: tuple[Group, ...] = (),
    faults: tuple[Fault, ...] = (),
    *,
    burst: bool = True,
    **pool_settings: Any,
) -> Workload:
    """By default the quorum is every site, so that a lost delta also shows as a skipped round."""
    defaults = {"quorum": site_count, "local_steps": LOCAL_STEPS, "deadline_s": 240, "node": NODE_OPTIONS}
    if pool_settings.get("quorum", site_count) <= 3:
        # The mean of a few deltas can be worse than its parent, which would skip the round at random.
        defaults["gates"] = {"regression_limit": MAX_INTEGER}
    return Workload(
        pool=PoolSpec(**(defaults | pool_settings)),
        run=RunSpec(participant_count=site_count, round_count=round_count, burst=burst, await_recovery=True),
        traffic=Traffic(site_transition_count=2048),
        group=groups,
        fault=faults,
    )


def run_workload(workload: Workload, directory: Path) -> Summary:
    """Run ``workload``, and require that it keeps every promise."""
    summary = run_simulation(workload, SimulationOptions(directory, process_count=2, replay="bundle"))
    assert summary.violations == []
    assert summary.replay_matches
    return summary
