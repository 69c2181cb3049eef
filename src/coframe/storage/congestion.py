"""The congestion control of the sockets that carry uploads, shards and downloads."""

import asyncio
import math
import socket
import struct
from contextlib import suppress
from typing import Protocol

from coframe.storage.pacing import limit_pacing_rate

# An unprivileged process may select only what net.ipv4.tcp_allowed_congestion_control lists, which includes Reno.
LOSS_BASED_ALGORITHMS = (b"cubic", b"reno")
MAX_NAME_SIZE = 16
MIN_LONG_NODE_PATH_S = 0.025
MIN_LONG_SITE_PATH_S = 0.06  # Hundreds of sites share a node's link, so each needs less of it.
TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)  # A Python built with old Linux headers lacks the name.
_MIN_ROUND_TRIP_US = struct.Struct("=148xI")  # tcpi_min_rtt of Linux's struct tcp_info.
_LAST_DATA_RECEIVED_MS = struct.Struct("=52xI")  # tcpi_last_data_recv of Linux's struct tcp_info.
_ACKNOWLEDGED_BYTES = struct.Struct("=120xQ")  # tcpi_bytes_acked of Linux's struct tcp_info.
_NO_SAMPLE = 0xFFFFFFFF
_NO_LINGER = struct.pack("ii", 1, 0)


class SocketOptions(Protocol):
    def getsockopt(self, level: int, option: int, size: int, /) -> bytes: ...

    def setsockopt(self, level: int, option: int, value: bytes, /) -> None: ...


def measure_receive_idle_time(connection: socket.socket | None) -> float:
    """Return the seconds since data last arrived. It shows interim replies, which aiohttp drops."""
    if connection is not None:
        with suppress(OSError, ValueError):  # uvloop raises the latter for a closed socket.
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size)
            return float(_LAST_DATA_RECEIVED_MS.unpack(info)[0] / 1000)
    return math.inf


def count_acknowledged_bytes(connection: socket.socket | None) -> int:
    """Return 0 once the socket is closed."""
    if connection is not None:
        with suppress(OSError, ValueError, struct.error):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED_BYTES.size)
            return int(_ACKNOWLEDGED_BYTES.unpack(info)[0])
    return 0


def _replace_bbr(connection: SocketOptions) -> None:
    """Select a loss-based algorithm if the socket has BBR.

    BBR does not slow down for loss, so in a burst heartbeats and probes are dropped (``journal/saturation.md``).
    """
    if (option := getattr(socket, "TCP_CONGESTION", None)) is None:
        return
    for algorithm in LOSS_BASED_ALGORITHMS:
        with suppress(OSError):
            if connection.getsockopt(socket.IPPROTO_TCP, option, MAX_NAME_SIZE).startswith(b"bbr"):
                connection.setsockopt(socket.IPPROTO_TCP, option, algorithm)
            return


def select_congestion_control(
    transport: asyncio.BaseTransport | None, min_long_path_s: float, limits_pacing: bool = False
) -> None:
    """Select BBR on a long path if the system allows it, and avoid it on a short one.

    At 70 ms and 0.1% loss, a loss-based algorithm carries under 1 MB/s (``journal/congestion-control.md``).
    ``limits_pacing`` is for long transfers between nodes. On the sites' sockets it delayed the last downloads by 1.3 s.
    """
    if transport is None or (connection := transport.get_extra_info("socket")) is None:
        return
    with suppress(OSError, ValueError, struct.error):  # uvloop raises ValueError for a closed socket.
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_ROUND_TRIP_US.size)
        if min_long_path_s * 1e6 <= _MIN_ROUND_TRIP_US.unpack(info)[0] < _NO_SAMPLE:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            if limits_pacing:
                limit_pacing_rate(transport)
        else:
            _replace_bbr(connection)


def limit_unsent_bytes(transport: asyncio.BaseTransport | None, byte_count: int) -> None:
    """Make the kernel accept further bytes only while it has fewer than ``byte_count`` that it has not sent."""
    if transport is not None and (connection := transport.get_extra_info("socket")) is not None:
        with suppress(OSError, ValueError):  # uvloop raises ValueError for a closed socket.
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, byte_count)


def reset_connection(transport: asyncio.Transport) -> None:
    """Close and drop the unsent bytes, which the kernel would otherwise still push through a slow link."""
    if not transport.is_closing():
        with suppress(OSError, ValueError):  # uvloop raises ValueError after a cancelled create_connection.
            transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
    transport.abort()
