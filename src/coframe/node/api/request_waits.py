"""The intervals in which a request waits for the node. Only a wait that ``count_node_wait`` marks is credited."""

import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar

Interval = tuple[float, float]
# Smaller shares are a healthy node's latency. A site that kept a request open on every worker could add those up.
MIN_WAIT_FRACTION = 0.1


class RequestWaits:
    """The request waits for the node while it is in a node wait and in no site wait."""

    def __init__(self) -> None:
        self.total_s = 0.0
        self._intervals: list[Interval] = []
        self._new_intervals: list[Interval] = []  # Since ``_taken_at``, and not yet in ``total_s``.
        self._node_wait_count = self._site_wait_count = 0
        self._updated_at = self._taken_at = time.monotonic()

    def add_interval(self, start: float, end: float) -> None:
        if end > start:
            self._new_intervals.append((start, end))

    def change_counts(self, node_wait_change: int, site_wait_change: int) -> None:
        now = time.monotonic()
        if self._node_wait_count and not self._site_wait_count:
            self.add_interval(self._updated_at, now)
        self._updated_at = now
        self._node_wait_count += node_wait_change
        self._site_wait_count += site_wait_change

    def take_intervals(self, min_total_s: float) -> list[Interval]:
        """Return each interval until now at most once, but none while ``total_s`` is below ``min_total_s``.

        The intervals since the previous call are dropped if they cover less than ``MIN_WAIT_FRACTION`` of that time.
        """
        self.change_counts(0, 0)
        new_s = sum(end - start for start, end in self._new_intervals)
        if new_s >= MIN_WAIT_FRACTION * (self._updated_at - self._taken_at):
            self.total_s += new_s
            self._intervals += self._new_intervals
        self._new_intervals, self._taken_at = [], self._updated_at
        if self.total_s < min_total_s:
            return []
        intervals, self._intervals = self._intervals, []
        return intervals


REQUEST_WAITS: ContextVar[RequestWaits | None] = ContextVar("request_waits", default=None)


def count_node_wait() -> AbstractContextManager[None]:
    """Mark a wait for the metadata store, an upload permit or the blob store."""
    return _count_wait(1, 0)


def count_site_wait() -> AbstractContextManager[None]:
    """Mark the part of a node wait that the site causes: it has not sent its body, or has sent other requests."""
    return _count_wait(0, 1)


@contextmanager
def _count_wait(node_wait_change: int, site_wait_change: int) -> Iterator[None]:
    waits = REQUEST_WAITS.get() or RequestWaits()
    waits.change_counts(node_wait_change, site_wait_change)
    try:
        yield
    finally:
        waits.change_counts(-node_wait_change, -site_wait_change)
