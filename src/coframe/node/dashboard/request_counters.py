"""Request counts and durations that add up over a node's API workers.

Each worker owns one memory-mapped file, and a scrape of any worker sums all of them. A restarted worker continues its
file, so the totals never fall. See ``journal/dashboard.md`` for why this is not prometheus-client's multiprocess mode.
"""

import bisect
import mmap
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

import numpy as np
from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric

from coframe.protocol.encoding import encode_message, hash_bytes

OTHER_ROUTE = ("other", "other")
STATUS_CODES = (200, 204, 206, 400, 401, 403, 404, 405, 409, 413, 429, 499, 500, 503, 507)
STATUS_LABELS = (*map(str, STATUS_CODES), "other")
DURATION_BOUNDS_S = (0.005, 0.025, 0.1, 0.25, 1.0, 2.5, 10.0, 30.0, 120.0)

# A route's row of int64 cells: a count per status, a count per duration bucket, and the total duration in microseconds.
_BUCKET_OFFSET = len(STATUS_LABELS)
_ROW_LENGTH = _BUCKET_OFFSET + len(DURATION_BOUNDS_S) + 2
_STATUS_COLUMNS = {code: column for column, code in enumerate(STATUS_CODES)}


class RequestCounters:
    def __init__(self, directory: Path, worker_index: int, routes: Iterable[tuple[str, str]]) -> None:
        """``routes`` holds pairs of a method and a path pattern."""
        self._rows = {route: row for row, route in enumerate([*sorted(set(routes)), OTHER_ROUTE])}
        self._directory = directory
        # A release with other routes or columns starts new files.
        self._prefix = hash_bytes(encode_message([list(self._rows), STATUS_CODES, DURATION_BOUNDS_S]))[:16]
        self._size = len(self._rows) * _ROW_LENGTH * 8
        self._cells = memoryview(bytearray(self._size)).cast("q")
        # On a full disk this worker's requests go uncounted; it must still serve them.
        with suppress(OSError):
            directory.mkdir(parents=True, exist_ok=True)
            with (directory / f"{self._prefix}-{worker_index}").open("a+b") as file:
                os.posix_fallocate(file.fileno(), 0, self._size)  # A write to a sparse mapping could raise SIGBUS.
                self._cells = memoryview(mmap.mmap(file.fileno(), self._size)).cast("q")

    def record_request(self, method: str, route: str, status: int, duration_s: float) -> None:
        start = self._rows.get((method, route), len(self._rows) - 1) * _ROW_LENGTH
        self._cells[start + _STATUS_COLUMNS.get(status, len(STATUS_CODES))] += 1
        self._cells[start + _BUCKET_OFFSET + bisect.bisect_left(DURATION_BOUNDS_S, duration_s)] += 1
        self._cells[start + _ROW_LENGTH - 1] += round(duration_s * 1e6)

    def collect_metrics(self) -> Iterator[Metric]:
        totals = np.zeros(self._size // 8, np.int64)
        for path in self._directory.glob(f"{self._prefix}-*"):
            if len(cells := np.fromfile(path, np.int64)) == len(totals):
                totals += cells
        labels = ["method", "route"]
        counts = CounterMetricFamily("coframe_http_requests", "API requests to this node.", labels=[*labels, "status"])
        durations = HistogramMetricFamily(
            "coframe_http_request_duration_seconds", "Request durations, long polls included.", labels=labels
        )
        for route, row in zip(self._rows, totals.reshape(-1, _ROW_LENGTH).tolist(), strict=True):
            is_upload = route[0] == "PUT" and route[1].startswith("/v1/rounds/")
            for status, count in zip(STATUS_LABELS, row, strict=False):
                if count or (is_upload and status.startswith("5")):  # `rate()` misses the count that creates a series.
                    counts.add_metric([*route, status], count)
            if any(row):
                bounds = [*map(str, DURATION_BOUNDS_S), "+Inf"]
                buckets = list(zip(bounds, accumulate(row[_BUCKET_OFFSET:-1]), strict=True))
                durations.add_metric(route, buckets, row[-1] / 1e6)
        yield counts
        yield durations
