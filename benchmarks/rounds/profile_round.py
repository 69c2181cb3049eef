"""Profile the last round of a burst with py-spy, and print where each kind of process spends its time.

It needs py-spy.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil
from close_round import WORKLOAD_DIRECTORY, set_value
from process_times import ROLES

SAMPLE_RATE = 50


def wait_for_text(path: Path, text: str, count: int, process: subprocess.Popen) -> None:
    while process.poll() is None and (not path.exists() or path.read_text().count(text) < count):
        time.sleep(0.05)


def start_profilers(process: subprocess.Popen, directory: Path) -> list[subprocess.Popen]:
    """Sample every Python process. py-spy exits when its process does."""
    profilers = []
    for child in psutil.Process(process.pid).children(recursive=True):
        role = next((role for role in ROLES if role in " ".join(child.cmdline()[:4])), None)
        if role in ("api_worker", "core_worker", "site_worker"):
            options = ["--nonblocking", "--format=raw", f"--rate={SAMPLE_RATE}", f"--pid={child.pid}"]
            command = ["py-spy", "record", *options, f"--output={directory}/{role}.{child.pid}.stacks"]
            profilers.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return profilers


def print_profile(directory: Path, line_count: int) -> None:
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for path in directory.glob("*.stacks"):
        for line in path.read_text().splitlines():
            stack, count = line.rsplit(" ", 1)
            frames = [frame.split(" ")[0] for frame in stack.split(";")]
            if "train_and_commit" not in frames and "build_payload" not in frames:
                counts[path.name.split(".")[0]][">".join(frames[-3:-1]) + ">" + stack.split(";")[-1]] += int(count)
    for role, frames in sorted(counts.items()):
        print(f"{role}: {frames.total() / SAMPLE_RATE:.1f} s running or runnable")
        for frame, count in frames.most_common(line_count):
            print(f"  {count / SAMPLE_RATE:.1f} {frame}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site_count", type=int)
    parser.add_argument("tls", choices=("on", "off"))
    parser.add_argument("line_count", type=int, nargs="?", default=20)
    arguments = parser.parse_args()
    workload = (WORKLOAD_DIRECTORY / "burst.toml").read_text()
    values = {"participant_count": arguments.site_count, "tls": arguments.tls == "on", "round_count": 2}
    for key, value in values.items():
        workload = set_value(workload, key, value)
    with tempfile.TemporaryDirectory(dir=".") as scratch:
        directory = Path(scratch)
        (directory / "workload.toml").write_text(workload)
        options = [directory / "workload.toml", "--output-directory", directory / "output", "--replay", "none"]
        with (directory / "log").open("w") as log:
            process = subprocess.Popen([sys.executable, "-m", "coframe", "simulate", *options], stdout=log, stderr=log)
        wait_for_text(directory / "log", "round 1: published", 1, process)
        profilers = start_profilers(process, directory)
        for child in (process, *profilers):
            child.wait()
        print(*(line for line in (directory / "log").read_text().splitlines() if line.startswith("round")), sep="\n")
        print_profile(directory, arguments.line_count)


if __name__ == "__main__":
    main()
