"""Time the first and the cached indexing, and measure the peak memory, for 1 and 10 times a number of recordings.

Run it from the checkout's root as `python -m benchmarks.sites.log_indexing`. Each recording has 100 small frames. With
--sample, it instead times `coframe data inspect` on about 1,000 episodes that are links to a real data set.
"""

import argparse
import multiprocessing
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from coframe.datasets import open_logs
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import open_site_logs

FRAME_COUNT = 100
BAGS = ("mcap", "mcap-unchunked", "rosbag2-sqlite3-none", "rosbag2-sqlite3-file", "rosbag2-mcap-message", "rosbag1")
CONTAINERS = ("lerobot_v2", "lerobot_v3", "robomimic", "aloha", "mcap-split", *BAGS)


def write_recordings(directory: Path, container: str, recording_count: int) -> None:
    from tests.logs import bag_writers, writers  # The measured process must not load the writers' libraries.

    frames = writers.create_frames(0, FRAME_COUNT)

    def list_messages(start_ms: int) -> list[tuple]:
        times = range(start_ms, start_ms + 100 * FRAME_COUNT, 50)
        commands = [bag_writers.build_joint_state(time, {"a": 1, "b": 2, "c": 3}) for time in times]
        return bag_writers.list_images(frames, start_ms=start_ms) + commands

    if container == "mcap-split":  # One bag of `recording_count` files.
        for index in range(recording_count):
            bag_writers.write_mcap(directory, list_messages(index * 100 * FRAME_COUNT), f"shift_{index}")
    elif container in BAGS:
        (directory / "0").mkdir()
        bag_writers.CONTAINERS[container](directory / "0", list_messages(0))
        for index in range(1, recording_count):
            shutil.copytree(directory / "0", directory / str(index), copy_function=os.link)
    else:
        getattr(writers, f"write_{container}")(directory, (FRAME_COUNT,) * recording_count)


def measure_site(directory: Path, recording_count: int) -> tuple[float, float, float]:
    """Return the seconds of indexing with an empty cache and with a full one, and the peak RSS in MB."""
    durations_s = []
    with tempfile.TemporaryDirectory() as site_directory:
        for _ in range(2):
            start = time.perf_counter()
            logs = open_site_logs(Path(site_directory), SiteSettings(directory))
            durations_s.append(time.perf_counter() - start)
            if (frame_count := logs.transition_count + logs.episode_count) != recording_count * FRAME_COUNT:
                raise RuntimeError(f"the index has {frame_count} frames, expected {recording_count * FRAME_COUNT}")
    return *durations_s, int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1024


def measure_container(container: str, recording_count: int) -> str:
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
        write_recordings(Path(name), container, recording_count)
        runs = [executor.submit(measure_site, Path(name), recording_count).result() for _ in range(3)]
    *durations_s, peaks_mb = zip(*runs, strict=True)
    ranges = [f"{min(values):.2f} to {max(values):.2f} s" for values in durations_s]
    return f"{ranges[0]}, then {ranges[1]}, {max(peaks_mb):.0f} MB"


def time_inspection(sample: Path) -> None:
    episode_count = open_logs(sample).episode_count
    with tempfile.TemporaryDirectory() as name:
        for index in range(copy_count := -(-1000 // episode_count)):
            shutil.copytree(sample.absolute(), Path(name, str(index)), copy_function=os.symlink)
        for _ in range(3):
            start = time.perf_counter()
            subprocess.run([sys.executable, "-m", "coframe", "data", "inspect", name], check=True, capture_output=True)
            print(f"{copy_count * episode_count} episodes: {time.perf_counter() - start:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--container", action="append", choices=CONTAINERS)
    parser.add_argument("--recording-count", type=int, default=100)
    parser.add_argument("--sample", type=Path, help="A LeRobot data set.")
    arguments = parser.parse_args()
    if arguments.sample:
        time_inspection(arguments.sample)
        return
    for container in arguments.container or CONTAINERS:
        cells = [measure_container(container, factor * arguments.recording_count) for factor in (1, 10)]
        print(f"| {container} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
