"""Runs short native calls on a fixed set of threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


class TaskRunner:
    """Keeps its threads from call to call. They end when the runner is garbage-collected."""

    def __init__(self, thread_count: int = 1) -> None:
        self.thread_count = thread_count
        self._executor = ThreadPoolExecutor(thread_count, "audit") if thread_count > 1 else None

    def run_tasks(self, tasks: Sequence[Callable[[], T]]) -> list[T]:
        if self._executor is None:
            return [task() for task in tasks]
        return list(self._executor.map(lambda task: task(), tasks))
