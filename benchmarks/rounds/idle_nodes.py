"""The cores that idle nodes use after one round, by kind of process. PYTHONPATH can select another release."""

import argparse
import asyncio
import json
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import open_simulation
from coframe.testbed.workload import PoolSpec, RunSpec, Workload

ROLES = {
    "api_worker": "api",
    "core_worker": "core",
    "maintenance_worker": "maintenance",
    "etcd": "etcd",
    "run": "supervisor",
    "site_worker": "sites",
}


def get_role(process: psutil.Process) -> str | None:
    words = {Path(word).name.rpartition(".")[2] for word in process.cmdline()[:6]}
    return next((ROLES[word] for word in ROLES if word in words), None)


def measure_cpu_times() -> Counter[str]:
    times_s: Counter[str] = Counter()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if role := get_role(process):
                times_s[role] += sum(process.cpu_times()[:2])
    return times_s


async def measure_idle_cores(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    pool = PoolSpec(
        node_count=arguments.node_count, local_steps=8, node={"api_worker_count": arguments.api_worker_count}
    )
    workload = Workload(pool=pool, run=RunSpec(participant_count=3, round_count=2))
    async with open_simulation(workload, SimulationOptions(directory, process_count=1)) as simulation:
        await simulation.run_round()
        await asyncio.sleep(arguments.settling_s)
        initial_s = measure_cpu_times()
        await asyncio.sleep(arguments.duration_s)
        used_s = measure_cpu_times() - initial_s
    del used_s["sites"]
    used_s["total"] = used_s.total()
    return {role: round(time_s / arguments.duration_s, 3) for role, time_s in sorted(used_s.items())}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--api-worker-count", type=int, default=3)
    parser.add_argument("--settling-s", type=float, default=10)
    parser.add_argument("--duration-s", type=float, default=60)
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(asyncio.run(measure_idle_cores(parser.parse_args(), Path(name)))))
