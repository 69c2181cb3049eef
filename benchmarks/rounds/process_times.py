"""Samples the CPU time and memory of a process tree by role, so that a benchmark can say where a time window went."""

import contextlib
import threading
import time
from collections import Counter

import numpy as np
import psutil

SAMPLE_INTERVAL_S = 0.1
# Only release 0.2.0 has audit processes.
ROLES = ("api_worker", "audit_process", "core_worker", "maintenance_worker", "site_worker", "etcd")


class ProcessSampler(threading.Thread):
    def __init__(self, process_id: int) -> None:
        super().__init__(daemon=True)
        self._root = psutil.Process(process_id)
        self._is_stopped = threading.Event()
        self._samples: list[tuple[float, Counter[str]]] = []
        self.peak_rss_mb: dict[str, int] = {}  # Of the largest process of each role.

    def run(self) -> None:
        roles: dict[psutil.Process, str] = {}
        times: dict[psutil.Process, tuple[float, float]] = {}
        while not self._is_stopped.wait(SAMPLE_INTERVAL_S):
            if len(self._samples) % 20 == 0:
                with contextlib.suppress(psutil.Error):
                    for process in self._root.children(recursive=True):
                        command = " ".join(process.cmdline()[:4])
                        roles[process] = next((role for role in ROLES if role in command), "other")
            totals: Counter[str] = Counter()
            for process, role in roles.items():
                with contextlib.suppress(psutil.Error):
                    times[process] = process.cpu_times()[:2]
                    self.peak_rss_mb[role] = max(self.peak_rss_mb.get(role, 0), process.memory_info().rss // 10**6)
                user_s, system_s = times.get(process, (0, 0))
                totals.update({role: user_s + system_s})
            self._samples.append((time.time(), totals))

    def stop(self) -> None:
        self._is_stopped.set()
        self.join()

    def get_cpu_times(self, start_s: float, end_s: float) -> dict[str, float]:
        """Return the core-seconds of each role between two Unix times."""
        times, cpu_times = [sample[0] for sample in self._samples], {}
        for name in sorted(self._samples[-1][1]):
            first, last = np.interp([start_s, end_s], times, [totals[name] for _, totals in self._samples])
            cpu_times[name] = round(float(last - first), 2)
        return cpu_times
