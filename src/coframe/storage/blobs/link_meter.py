"""Measures the backlog and the throughput of one process's requests to one distant node."""

from collections import deque

from coframe.protocol.encoding import Count, Message

RATE_WINDOW_S = 1.0


class LinkLoad(Message, frozen=True):
    node_index: Count
    pending_bytes: Count  # Of the requests without a reply.
    bytes_per_s: Count  # That TCP has acknowledged in the last ``RATE_WINDOW_S``.
    busy_ms: Count  # Since ``pending_bytes`` was last 0.


class LinkMeter:
    """It reads no clock and does no I/O."""

    def __init__(self) -> None:
        self.pending_bytes = 0
        self._busy_since = 0.0
        self._samples: deque[tuple[float, int]] = deque()  # A time, and the bytes acknowledged since the previous one.

    def add_pending_bytes(self, byte_count: int, now: float) -> None:
        if not self.pending_bytes:
            self._busy_since = now
        self.pending_bytes += byte_count

    def record_acknowledged_bytes(self, byte_count: int, now: float) -> None:
        self._samples.append((now, byte_count))
        while self._samples[0][0] <= now - RATE_WINDOW_S:
            self._samples.popleft()

    def measure_load(self, node_index: int, now: float) -> LinkLoad:
        byte_count = sum(count for sampled_at, count in self._samples if sampled_at > now - RATE_WINDOW_S)
        busy_s = now - self._busy_since if self.pending_bytes else 0
        return LinkLoad(node_index, self.pending_bytes, round(byte_count / RATE_WINDOW_S), round(1000 * busy_s))
