"""The cores and the memory that this process may use, which in a container are fewer than the machine's."""

import math
import os
import resource
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

CGROUP_LIST_PATH = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")

# For cgroup version 2, then version 1: the limit's file, the usage's file, and the reclaimable part in memory.stat.
_MEMORY_NAMES = (
    ("memory.max", "memory.current", "inactive_file"),
    ("memory.high", "memory.current", "inactive_file"),  # Above it, the kernel throttles the process.
    ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"),
)
_CPU_NAMES = (("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us"))


def count_available_cores() -> int:
    """Return the size of the CPU affinity mask, or a smaller cgroup quota rounded up."""
    counts = [len(os.sched_getaffinity(0))]
    for directory in _list_cgroup_directories("cpu"):
        for names in _CPU_NAMES:
            with suppress(OSError, ValueError):  # No such controller, or a quota of "max".
                quota, period = (int(word) for name in names for word in (directory / name).read_text().split())
                if quota > 0:
                    counts.append(math.ceil(quota / period))
    return min(counts)


def get_available_memory() -> int:
    """Return the bytes that this process can still allocate without swapping or exceeding a limit."""
    sizes = [psutil.virtual_memory().available]
    for directory in _list_cgroup_directories("memory"):
        for limit_name, usage_name, cache_name in _MEMORY_NAMES:
            with suppress(OSError, ValueError):  # No such controller, or a limit of "max".
                limit, usage = (int((directory / name).read_text()) for name in (limit_name, usage_name))
                statistics = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
                sizes.append(limit - usage + int(statistics.get(cache_name, 0)))
    used = psutil.Process().memory_info()
    for limit_id, used_size in ((resource.RLIMIT_DATA, used.data), (resource.RLIMIT_AS, used.vms)):
        if (limit := resource.getrlimit(limit_id)[0]) != resource.RLIM_INFINITY:
            sizes.append(limit - used_size)
    return max(0, min(sizes))


def _list_cgroup_directories(controller: str) -> Iterator[Path]:
    """Yield this process's cgroup and its ancestors, whose limits also apply. A container may mount only the root."""
    with suppress(OSError):
        for line in CGROUP_LIST_PATH.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                relative_path = Path(path.lstrip("/"))
                yield from (CGROUP_ROOT / controllers / item for item in (relative_path, *relative_path.parents))
