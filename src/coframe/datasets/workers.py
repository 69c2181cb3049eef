"""An ordered parallel map for indexing and checking. h5py and the message parsers hold a lock, so it uses processes."""

import multiprocessing
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from itertools import islice
from typing import Self, TypeVar

from coframe.datasets.reader import LogError

T = TypeVar("T")
R = TypeVar("R")

_SERIAL_DURATION_S = 0.3  # About the start-up time of the workers. Shorter jobs never start them.
_MIN_SERIAL_ITEM_COUNT = 8
_ITEMS_PER_TASK = 4


def _run_task(function: Callable[[T], R], items: list[T]) -> list[R]:
    return [function(item) for item in items]


class Workers:
    """With a `process_count` of 1, all work happens in the calling thread."""

    def __init__(self, process_count: int = 1) -> None:
        self._process_count = process_count
        self._executor: ProcessPoolExecutor | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._executor is not None:
            self._executor.shutdown(cancel_futures=True)

    def map_items(self, function: Callable[[T], R], items: Iterable[T]) -> Iterator[R]:
        """Yield `function` of each item in order. The number of items in progress is bounded."""
        remaining, deadline = iter(items), time.monotonic() + _SERIAL_DURATION_S
        if self._executor is None:
            for item_count, item in enumerate(remaining, 1):
                yield function(item)
                if self._process_count > 1 and item_count >= _MIN_SERIAL_ITEM_COUNT and time.monotonic() > deadline:
                    break
        pending: deque[Future[list[R]]] = deque()
        try:
            while batch := list(islice(remaining, _ITEMS_PER_TASK)):
                if self._executor is None:
                    self._executor = ProcessPoolExecutor(self._process_count, multiprocessing.get_context("spawn"))
                pending.append(self._executor.submit(_run_task, function, batch))
                if len(pending) > 4 * self._process_count:
                    yield from pending.popleft().result()
            while pending:
                yield from pending.popleft().result()
        except BrokenProcessPool as error:
            raise LogError(f"a process that reads the logs ended abruptly: {error}") from error
