"""Limits the pacing rate of a BBR socket while its bottleneck's queue overflows.

BBR ignores loss. Behind a queue that is shorter than the round trip, its flows make the link drop a tenth of all
packets, those of Raft and the heartbeats included. ``journal/headline.md`` and
``journal/congested-links.md`` have the measurements.
"""

import asyncio
import math
import socket
import struct
from dataclasses import dataclass
from typing import NamedTuple
from weakref import WeakValueDictionary

MIN_SAMPLE_INTERVAL_S = 0.2
IDLE_SAMPLE_INTERVAL_S = 1.0
SAMPLE_ROUND_TRIP_COUNT = 1.5  # A new limit shows in the retransmissions one round trip later.
MIN_BULK_BYTES = 64 << 10  # A socket without a backlog that sent less in one interval causes no congestion.
MAX_LOSS_FRACTION = 0.02
# Loss without a queue is random, and a lower rate would not reduce it.
MIN_QUEUE_DELAY_S, MIN_QUEUE_DELAY_FRACTION = 0.005, 0.05
MAX_QUEUE_DELAY_S = 0.2  # A deep buffer drops nothing, but delays Raft beyond its election timeout.
DECREASE_FACTOR = 0.8
# A step that grows less than the rate makes competing sockets converge. A constant one overloads a slow link.
STEP_FACTOR, MAX_STEP_BYTES_PER_S = 100, 100_000
MAX_STEP_MULTIPLE = 4  # The step is multiplied by the backlog's age in seconds, so that the oldest transfers finish.
MIN_INCREASE_FRACTION = 0.03  # It doubles with each interval that shows no queue.
MAX_INCREASE_FRACTION = 1.0  # The limit is then removed.
MIN_RATE_BYTES_PER_S = 128 << 10
# BBR keeps a low estimate from a congested moment for tens of seconds, unless it starts again.
STARVED_RATE_FRACTION, MIN_STARVATION_S, STARVATION_ROUND_TRIP_COUNT = 0.7, 1.0, 3
MAX_RESTART_GAIN = 3

_SO_MAX_PACING_RATE = getattr(socket, "SO_MAX_PACING_RATE", 47)
_UNLIMITED_RATE = 0xFFFFFFFF
# tcpi_rtt, _pacing_rate, _notsent_bytes, _min_rtt, _bytes_sent and _bytes_retrans.
_TCP_INFO = struct.Struct("=68xI32xQ32xII48xQQ")


class SocketSample(NamedTuple):
    time_s: float
    round_trip_s: float  # Smoothed.
    min_round_trip_s: float
    sent_bytes: int  # Cumulative, with the retransmitted ones.
    retransmitted_bytes: int
    pacing_bytes_per_s: int = 0
    unsent_bytes: int = 0

    @property
    def has_long_queue(self) -> bool:
        return self.round_trip_s > self.min_round_trip_s + MAX_QUEUE_DELAY_S

    @property
    def has_queue(self) -> bool:
        return self.round_trip_s > (1 + MIN_QUEUE_DELAY_FRACTION) * self.min_round_trip_s + MIN_QUEUE_DELAY_S


@dataclass
class PacingLimit:
    """The rate limit of one socket. It reads no clock and does no I/O."""

    previous: SocketSample
    bytes_per_s: float = math.inf
    increase_fraction: float = MIN_INCREASE_FRACTION
    backlog_since: float = math.inf
    starved_since: float = math.inf

    def detect_starvation(self) -> bool:
        """Return whether BBR has kept a backlogged socket far below its limit, and if so bound its restart."""
        sample = self.previous
        is_starved = sample.unsent_bytes > 0 and sample.pacing_bytes_per_s < STARVED_RATE_FRACTION * self.bytes_per_s
        self.starved_since = min(self.starved_since, sample.time_s) if is_starved else math.inf
        if sample.time_s - self.starved_since < max(
            MIN_STARVATION_S, STARVATION_ROUND_TRIP_COUNT * sample.round_trip_s
        ):
            return False
        self.starved_since = math.inf
        self.bytes_per_s = max(
            MIN_RATE_BYTES_PER_S, min(self.bytes_per_s, MAX_RESTART_GAIN * sample.pacing_bytes_per_s)
        )
        return True

    def record_sample(self, sample: SocketSample) -> float:
        """Update ``bytes_per_s``, and return the seconds until the next sample."""
        previous, self.previous = self.previous, sample
        sent_bytes = sample.sent_bytes - previous.sent_bytes
        lost_bytes = sample.retransmitted_bytes - previous.retransmitted_bytes
        is_bulk = sent_bytes >= MIN_BULK_BYTES or sample.unsent_bytes > 0
        step = min(MAX_STEP_BYTES_PER_S, STEP_FACTOR * math.sqrt(self.bytes_per_s))
        self.backlog_since = min(self.backlog_since, sample.time_s) if sample.unsent_bytes else math.inf
        step *= min(MAX_STEP_MULTIPLE, max(1, sample.time_s - self.backlog_since))
        if is_bulk and sample.has_queue and (lost_bytes > MAX_LOSS_FRACTION * sent_bytes or sample.has_long_queue):
            # The socket may have been idle for most of the interval.
            sent_rate = max(sent_bytes / (sample.time_s - previous.time_s), DECREASE_FACTOR * sample.pacing_bytes_per_s)
            self.bytes_per_s = max(MIN_RATE_BYTES_PER_S, DECREASE_FACTOR * min(self.bytes_per_s, sent_rate))
            self.increase_fraction = MIN_INCREASE_FRACTION
        elif is_bulk and sample.has_queue:
            self.bytes_per_s += step
        elif self.increase_fraction < MAX_INCREASE_FRACTION:
            self.bytes_per_s += max(step, self.increase_fraction * self.bytes_per_s)
            self.increase_fraction *= 2
        else:
            self.bytes_per_s = math.inf
        if not is_bulk and math.isinf(self.bytes_per_s):
            return IDLE_SAMPLE_INTERVAL_S
        return max(MIN_SAMPLE_INTERVAL_S, SAMPLE_ROUND_TRIP_COUNT * sample.round_trip_s)


# By the transport's ID. The pending timer keeps the limit and the transport alive.
_limits: WeakValueDictionary[int, PacingLimit] = WeakValueDictionary()


def _restart_bbr(connection: socket.socket) -> None:
    """Linux initializes an algorithm only when it changes. Reno is always allowed."""
    for algorithm in (b"reno", b"bbr"):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)


def limit_pacing_rate(transport: asyncio.BaseTransport) -> None:
    """Adjust the socket's limit until it closes. A second call does nothing. Needs Linux 4.19."""
    loop, connection = asyncio.get_running_loop(), transport.get_extra_info("socket")

    def read_sample() -> SocketSample:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        round_trip_us, pacing_rate, unsent_bytes, min_round_trip_us, sent_bytes, lost_bytes = _TCP_INFO.unpack(info)
        round_trips_s = round_trip_us / 1e6, min_round_trip_us / 1e6
        return SocketSample(loop.time(), *round_trips_s, sent_bytes, lost_bytes, pacing_rate, unsent_bytes)

    def adjust_limit(limit: PacingLimit) -> None:
        if transport.is_closing():
            return
        try:
            previous_rate, interval_s = limit.bytes_per_s, limit.record_sample(read_sample())
            if limit.detect_starvation():
                _restart_bbr(connection)
            if limit.bytes_per_s != previous_rate:
                rate = struct.pack("=I", int(min(limit.bytes_per_s, _UNLIMITED_RATE)))
                connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)
        except (OSError, ValueError):  # The socket has closed.
            return
        schedule_adjustment(limit, interval_s)

    def schedule_adjustment(limit: PacingLimit, interval_s: float) -> None:
        """The idle sockets of a process share one wake-up."""
        due_at = loop.time() + interval_s
        loop.call_at(round(due_at) if interval_s == IDLE_SAMPLE_INTERVAL_S else due_at, adjust_limit, limit)

    if id(transport) not in _limits:
        _limits[id(transport)] = limit = PacingLimit(read_sample())
        schedule_adjustment(limit, IDLE_SAMPLE_INTERVAL_S)
