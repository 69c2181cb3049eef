"""The union of time intervals."""

from bisect import bisect_left, bisect_right


def _sum_lengths(bounds: list[float]) -> float:
    return sum(end - start for start, end in zip(bounds[::2], bounds[1::2], strict=True))


class IntervalUnion:
    """``total_s`` is the length of the union of the added intervals, and never decreases."""

    def __init__(self) -> None:
        self.total_s = 0.0
        self._bounds: list[float] = []  # The start and the end of each disjoint interval, in order.

    def add_interval(self, start: float, end: float) -> None:
        low, high = bisect_left(self._bounds, start), bisect_right(self._bounds, end)
        low, high = low - low % 2, high + high % 2
        overlapped = self._bounds[low:high]
        start, end = min([start, *overlapped]), max([end, *overlapped])
        self.total_s += max(0.0, end - start - _sum_lengths(overlapped))
        self._bounds[low:high] = start, end

    def get_length_before(self, time_s: float) -> float:
        """Return the length of the union up to ``time_s``. The cost grows with the count of later intervals."""
        if not self._bounds or time_s >= self._bounds[-1]:
            return self.total_s
        index = bisect_right(self._bounds, time_s)
        return self.total_s - _sum_lengths([time_s] * (index % 2) + self._bounds[index:])
