"""CPU time, resident memory and open files of the nodes, from the operating system's counters."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from coframe.admin.local_cluster import list_group_processes

SAMPLE_INTERVAL_S = 0.2
SAMPLES_PER_SCAN = 10  # Finding new processes reads the whole process table, so it is done less often.


def list_files(directory: Path) -> Iterator[tuple[Path, os.stat_result]]:
    """Yield the regular files under ``directory``, which a running node may be changing."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                yield Path(parent, name), Path(parent, name).stat()


def measure_directory_size(directory: Path) -> int:
    return sum({status.st_ino: status.st_size for _, status in list_files(directory)}.values())


class ResourceMonitor:
    """A killed process keeps the CPU time of its last sample, so call ``record_sample`` just before a kill."""

    def __init__(self, list_group_ids: Callable[[], list[int | None]]) -> None:
        self._list_group_ids = list_group_ids
        self._processes = list_group_processes(list_group_ids())
        self._cpu_times: dict[psutil.Process, float] = {}
        self.rss_bytes = 0
        self.peak_rss_bytes = 0
        self.node_peak_rss_bytes = [0] * len(self._processes)

    async def sample_periodically(self) -> None:
        while True:
            for index in range(SAMPLES_PER_SCAN):
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                self.record_sample(should_scan=index == 0)

    def record_sample(self, should_scan: bool = True) -> None:
        if should_scan:
            self._processes = list_group_processes(self._list_group_ids())
        node_sizes = [sum(map(self._sample_process, processes)) for processes in self._processes]
        self.rss_bytes = sum(node_sizes)
        self.peak_rss_bytes = max(self.peak_rss_bytes, self.rss_bytes)
        self.node_peak_rss_bytes = list(map(max, self.node_peak_rss_bytes, node_sizes))

    def get_cpu_time(self) -> float:
        """Return the core-seconds of all node processes so far, ended ones included."""
        self.record_sample()
        return sum(self._cpu_times.values())

    def count_open_files(self) -> int:
        file_count = 0
        for process in (process for processes in self._processes for process in processes):
            with contextlib.suppress(psutil.Error):
                file_count += process.num_fds()
        return file_count

    def _sample_process(self, process: psutil.Process) -> int:
        try:
            times = process.cpu_times()
            self._cpu_times[process] = times.user + times.system
            return process.memory_info().rss
        except psutil.Error:
            return 0
