"""Time the publication while one node of each checking region runs only part of the time.

    python -m benchmarks.rounds.slow_checkers --running-fraction 0.3

The core workers of nodes 1 and 3 are stopped and continued ten times a second, as if other tenants had their cores.
Prints each round's seconds from the close until two regions agree and a majority has the result.
"""

import argparse
import json
import subprocess
import sys
import time
from contextlib import nullcontext, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

WORKLOAD_PATH = Path(__file__).parents[1] / "workloads" / "regions" / "slow-checkers.toml"
SLOW_NODES = ("node-1", "node-3")
PERIOD_S = 0.1
SEARCH_PERIOD_COUNT = 20


def list_slow_workers(runner: psutil.Process) -> list[psutil.Process]:
    workers = []
    for process in runner.children(recursive=True):
        with suppress(psutil.Error):
            if "coframe.node.workers.core_worker" in (command := process.cmdline()) and command[-1].endswith(
                SLOW_NODES
            ):
                workers.append(process)
    return workers


def throttle_workers(runner: psutil.Popen, running_fraction: float) -> None:
    while runner.poll() is None:
        workers = list_slow_workers(runner)
        for _ in range(SEARCH_PERIOD_COUNT):
            for action, fraction in (("suspend", 1 - running_fraction), ("resume", running_fraction)):
                for worker in workers:
                    with suppress(psutil.Error):
                        getattr(worker, action)()
                time.sleep(PERIOD_S * fraction)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--running-fraction", type=float, default=0.3)
    parser.add_argument("--output-directory", help="keeps the logs")
    arguments = parser.parse_args()
    with nullcontext(arguments.output_directory) if arguments.output_directory else TemporaryDirectory() as directory:
        command = [sys.executable, "-P", "-m", "coframe", "simulate", WORKLOAD_PATH, "-o", f"{directory}/run"]
        runner = psutil.Popen([*command, "--processes", "3"], stdout=subprocess.DEVNULL)
        if arguments.running_fraction < 1:
            throttle_workers(runner, arguments.running_fraction)
        runner.wait()
        lines = [line for path in Path(directory).glob("run/pool/*.log") for line in path.read_text().splitlines()]
        events = sorted((json.loads(line) for line in lines if '"round_ended"' in line), key=lambda item: item["round"])
        summary = json.loads(Path(directory, "run", "summary.json").read_text())
    figures = {name: [round(item[name], 2) for item in summary["rounds"]] for name in ("overhead_s", "accepted_count")}
    checks = {"violation_count": len(summary["violations"]), "replay_matches": summary["replay_matches"]}
    print(json.dumps({"agreement_s": [event["agreement_s"] for event in events]} | figures | checks))


if __name__ == "__main__":
    main()
