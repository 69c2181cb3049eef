"""The CPU milliseconds of a whole round for each delta, by kind of process. PYTHONPATH can select another release.

The first round warms up. The nodes' figures include their idle load while the sites train.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

from idle_nodes import measure_cpu_times

from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import open_simulation
from coframe.testbed.workload import PoolSpec, RunSpec, Workload


async def measure_rounds(arguments: argparse.Namespace, directory: Path) -> None:
    options = {"api_worker_count": arguments.api_worker_count, "evaluator_thread_count": 1}
    pool = PoolSpec(preset=arguments.preset, local_steps=arguments.local_steps, deadline_s=600, node=options)
    round_count = arguments.round_count + 2  # The sites' processes exit after the last round.
    run = RunSpec(participant_count=arguments.site_count, round_count=round_count, burst=True)
    async with open_simulation(Workload(pool=pool, run=run), SimulationOptions(directory, 2)) as simulation:
        await simulation.run_round()
        print("warm", flush=True)
        for _ in range(arguments.round_count):
            initial_s, started_at = measure_cpu_times(), time.monotonic()
            await simulation.run_round()
            used_s = measure_cpu_times() - initial_s
            used_ms = {role: round(1000 * time_s / arguments.site_count, 1) for role, time_s in sorted(used_s.items())}
            print(json.dumps(used_ms | {"wall_s": round(time.monotonic() - started_at, 1)}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("preset", choices=("small", "full"))
    parser.add_argument("--site-count", type=int, default=48)
    parser.add_argument("--round-count", type=int, default=2)
    parser.add_argument("--local-steps", type=int, default=4)
    parser.add_argument("--api-worker-count", type=int, default=1)
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk that the nodes use")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        asyncio.run(measure_rounds(arguments, Path(name)))
