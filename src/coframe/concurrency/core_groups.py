"""Runs the two executions of a repeated computation on different cores. A defective core can repeat its error."""

import os
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager, suppress
from functools import cache
from itertools import count
from pathlib import Path
from typing import TypeVar

CPU_DIRECTORY = Path("/sys/devices/system/cpu")

T = TypeVar("T")
_split_counter = count()


@cache
def _read_siblings(cpu_directory: Path) -> str:
    try:
        return (cpu_directory / "topology" / "thread_siblings_list").read_text()
    except OSError:
        return cpu_directory.name


def split_cores() -> tuple[set[int], set[int]]:
    """Return two halves of this thread's CPUs that share no physical core. With one core, both have all CPUs.

    Each call rotates the halves by one core. All cores then get equal loads, also if their count is odd, and the
    masks of concurrent threads overlap, so that the scheduler can move a thread to an idle core.
    """
    siblings = {cpu: _read_siblings(CPU_DIRECTORY / f"cpu{cpu}") for cpu in sorted(os.sched_getaffinity(0))}
    cores, offset = list(dict.fromkeys(siblings.values())), next(_split_counter)
    first_cores = {cores[(offset + index) % len(cores)] for index in range((len(cores) + 1) // 2)}
    first = {cpu for cpu, core in siblings.items() if core in first_cores}
    return first, siblings.keys() - first or set(siblings)


@contextmanager
def restrict_thread(cpus: Set[int]) -> Iterator[None]:
    """Run this thread, and those that it starts, on ``cpus``. If the system refuses that, they run on any CPU."""
    previous = os.sched_getaffinity(0)
    with suppress(OSError):
        os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        with suppress(OSError):
            os.sched_setaffinity(0, previous)


def repeat_on_other_cores(function: Callable[[], T]) -> list[T]:
    """Return the result of ``function`` on each half of ``split_cores``."""
    results = []
    for cpus in split_cores():
        with restrict_thread(cpus):
            results.append(function())
    return results
