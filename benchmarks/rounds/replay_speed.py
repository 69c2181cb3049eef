"""Time `coframe replay` of simulated rounds, alternating between installations. Prints one JSON line a run.

    coframe simulate WORKLOAD.toml --output-directory new --keep-pool --replay none
    taskset -c 0-7 python benchmarks/rounds/replay_speed.py --node-cpus 8-11 release/.venv/bin/coframe=old coframe=new

Each argument is a command and the output directory whose pool it serves and replays. The figures are in docs/access.md.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil


@contextmanager
def start_cluster(command: str, pool_directory: Path, cpus: str | None) -> Iterator[psutil.Process]:
    prefix = ["taskset", "-c", cpus] if cpus else []
    arguments = [*prefix, command, "cluster", "up", pool_directory]
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
        try:
            status_arguments = [command, "pool", "status", "--credentials", pool_directory / "admin"]
            while subprocess.run(status_arguments, capture_output=True).returncode:
                if cluster.poll() is not None:
                    raise RuntimeError(f"the nodes of {pool_directory} exited with code {cluster.returncode}")
            yield psutil.Process(cluster.pid)
        finally:
            cluster.terminate()


def measure_tree_cpu_s(root: psutil.Process) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in root.children(recursive=True))


def time_replay(command: str, pool_directory: Path, node_cpus: str | None) -> dict[str, float]:
    with start_cluster(command, pool_directory, node_cpus) as cluster:

        def read_counters() -> dict[str, float]:
            replay_cpu_s = os.times().children_user + os.times().children_system
            return {"wall_s": time.monotonic(), "cpu_s": replay_cpu_s, "node_cpu_s": measure_tree_cpu_s(cluster)}

        before = read_counters()
        output = subprocess.check_output([command, "replay", "--json", "--credentials", pool_directory / "admin"])
        durations = {name: round(value - before[name], 2) for name, value in read_counters().items()}
    return durations | {"accepted_count": json.loads(output)["accepted_count"], "load": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="COMMAND=DIRECTORY")
    parser.add_argument("--node-cpus", help="A CPU list for the nodes, as taskset takes it.")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for case in arguments.cases * arguments.repeats:
        command, directory = case.split("=")
        figures = time_replay(command, Path(directory, "pool"), arguments.node_cpus)
        print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    main()
