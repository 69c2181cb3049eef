"""The times and the peak memory of a real site that is killed during its audit, and then trains a second round.

The pool has the default schedule. Create it first, with one node:

    coframe pool init POOL --preset large --quorum 1 --public-logs LOGS
    python benchmarks/large/killed_site.py POOL LOGS --held-out 31
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

POLL_INTERVAL_S = 0.1
TIMEOUT_S = 900


def run_command(directory: Path, *arguments: object) -> str:
    command = ["coframe", *map(str, arguments)]
    return subprocess.run(command, cwd=directory, check=True, text=True, stdout=subprocess.PIPE).stdout


@contextmanager
def start_command(log_path: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("wb") as log:
        process = subprocess.Popen(["coframe", *map(str, arguments)], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def read_peak_rss_gb(process_id: int) -> float:
    match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) * 1024 / 1e9 if match else 0.0


def wait_until(process: subprocess.Popen[bytes], condition: Callable[[], bool], label: str) -> None:
    started_at = time.monotonic()
    while not condition():
        if process.poll() is not None or time.monotonic() > started_at + TIMEOUT_S:
            raise RuntimeError(f"the process ended or timed out before: {label}")
        time.sleep(POLL_INTERVAL_S)
    cpu_s, rss_gb = sum(psutil.Process(process.pid).cpu_times()[:2]), read_peak_rss_gb(process.pid)
    print(f"{label}: {time.monotonic() - started_at:.1f} s; so far {cpu_s:.0f} CPU s and {rss_gb:.2f} GB", flush=True)


def run_rounds(pool: Path, logs: Path, held_out: str, kill_delay_s: float, directory: Path) -> None:
    site, cluster_log, first_log, second_log = (directory / name for name in ("site", "cluster", "first", "second"))
    with start_command(cluster_log, "cluster", "up", pool) as cluster:
        wait_until(cluster, lambda: "is ready" in cluster_log.read_text(), "the pool is ready")
        run_command(directory, "pool", "enroll", "site", "--credentials", pool / "admin")
        options = "--data", logs, "--held-out", held_out, "--min-transition-count", 0
        run_command(directory, "site", "join", *directory.glob("invitations/*.json"), "-d", site, *options)
        with start_command(first_log, "site", "run", "-d", site) as process:
            wait_until(process, lambda: "training" in first_log.read_text(), "the site has the weights")
            wait_until(process, lambda: "delta saved" in first_log.read_text(), "the delta is saved")
            kill_at = time.monotonic() + kill_delay_s
            wait_until(process, lambda: time.monotonic() > kill_at, "the site is killed")
            process.kill()
        sizes = {path.name: path.stat().st_size for path in site.rglob("*") if path.is_file()}
        print({name: f"{size / 1e9:.2f} GB" for name, size in sizes.items() if size > 10**7}, flush=True)
        with start_command(second_log, "site", "run", "-d", site) as process:
            wait_until(process, lambda: "delta saved" in second_log.read_text(), "the site has resumed")
            wait_until(process, lambda: "audit answered" in second_log.read_text(), "the audit is answered")
            wait_until(process, lambda: any(site.rglob("history.json")), "the round has ended")
            # The site scores the revision in the background while it trains the next round.
            run_command(directory, "pool", "configure", "--set", "rounds.interval_s=0", "--credentials", pool / "admin")
            wait_until(process, lambda: second_log.read_text().count("delta saved") > 1, "the next delta is saved")
            wait_until(process, lambda: second_log.read_text().count("audit answered") > 1, "its audit is answered")
        for entry in json.loads(run_command(directory, "site", "status", "-d", site, "--json"))["rounds"]:
            print(f"round {entry['round']}: {entry['result']}")
        for child in psutil.Process(cluster.pid).children(recursive=True):
            print(f"{' '.join(child.cmdline()[1:4])}: {read_peak_rss_gb(child.pid):.2f} GB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pool", type=Path)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--held-out", required=True)
    parser.add_argument("--kill-delay-s", type=float, default=10, help="From the receipt")
    parser.add_argument("--directory", type=Path, help="Keeps the site and the logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (directory := (arguments.directory or Path(name)).absolute()).mkdir(exist_ok=True)
        inputs = arguments.pool.absolute(), arguments.logs.absolute(), arguments.held_out
        run_rounds(*inputs, arguments.kill_delay_s, directory)


if __name__ == "__main__":
    main()
