"""The share of requests that fail or are abandoned while three nodes share one core. The sites use the other cores.

PYTHONPATH can select another release. The share counts the sites' requests without their log polls, from their start.
"""

import argparse
import asyncio
import json
import os
import re
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
from idle_nodes import get_role, measure_cpu_times

from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import open_simulation
from coframe.testbed.workload import PoolSpec, RunSpec, Workload


async def pin_processes() -> None:
    node_core, *site_cores = sorted(os.sched_getaffinity(0))
    while True:
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error, OSError):
                if (role := get_role(process)) is not None:
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, site_cores if role == "sites" else [node_core])
        await asyncio.sleep(0.5)


def count_failures(history_path: Path) -> tuple[int, Counter[str]]:
    events = map(json.loads, history_path.read_text().splitlines())
    requests = [item for item in events if item["event"] == "request" and "/log/" not in item["target"]]
    failures = Counter(
        re.sub(r"[0-9a-f]{64}|[0-9.]+|\?\S*", "", f"{item['target']} {item.get('error') or item.get('reply')}")[:140]
        for item in requests
        if item.get("error") or item.get("status", 0) >= 500
    )
    return len(requests), failures


async def run_rounds(arguments: argparse.Namespace, directory: Path) -> None:
    pool = PoolSpec(local_steps=4, deadline_s=600, node={"api_worker_count": 1, "evaluator_thread_count": 1})
    run = RunSpec(participant_count=arguments.site_count, round_count=arguments.round_count + 1, burst=True)
    pinning = asyncio.create_task(pin_processes())
    async with open_simulation(Workload(pool=pool, run=run), SimulationOptions(directory, 2)) as simulation:
        for _ in range(arguments.round_count):
            initial_s, started_at = measure_cpu_times(), time.monotonic()
            await simulation.run_round()
            used_s, duration_s = measure_cpu_times() - initial_s, time.monotonic() - started_at
            node_ms = 1000 * (used_s.total() - used_s["sites"]) / arguments.site_count
            print(f"{duration_s:.1f} s, {arguments.site_count / duration_s:.2f} deltas/s, {node_ms:.0f} ms a delta")
        simulation.flush_history()
        request_count, failures = count_failures(directory / "history.jsonl")
    pinning.cancel()
    print(f"{failures.total()} of {request_count} requests failed: {failures.total() / request_count:.1%}")
    for cause, count in failures.most_common(8):
        print(f"{count:6} {cause}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-count", type=int, default=120)
    parser.add_argument("--round-count", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="keeps the history and the nodes' logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(run_rounds(arguments, arguments.directory or Path(name)))
