"""The congestion control of the sockets that carry uploads, shards and downloads."""

import asyncio
import socket
import struct
from contextlib import suppress
from typing import Protocol

# An unprivileged process may select only what net.ipv4.tcp_allowed_congestion_control lists, which includes Reno.
LOSS_BASED_ALGORITHMS = (b"cubic", b"reno")
MAX_NAME_SIZE = 16
_NO_LINGER = struct.pack("ii", 1, 0)


class SocketOptions(Protocol):
    def getsockopt(self, level: int, option: int, size: int, /) -> bytes: ...

    def setsockopt(self, level: int, option: int, value: bytes, /) -> None: ...


def replace_bbr(connection: SocketOptions) -> None:
    """Select a loss-based algorithm if the system's default is BBR. Accepted sockets inherit it from their listener.

    BBR does not slow down for loss, so in a burst heartbeats and probes are dropped (``journal/saturation.md``).
    """
    if (option := getattr(socket, "TCP_CONGESTION", None)) is None:
        return
    for algorithm in LOSS_BASED_ALGORITHMS:
        with suppress(OSError):
            if connection.getsockopt(socket.IPPROTO_TCP, option, MAX_NAME_SIZE).startswith(b"bbr"):
                connection.setsockopt(socket.IPPROTO_TCP, option, algorithm)


def reset_connection(transport: asyncio.Transport) -> None:
    """Close and drop the unsent bytes, which the kernel would otherwise still push through a slow link."""
    if not transport.is_closing():
        with suppress(OSError, ValueError):  # uvloop raises ValueError after a cancelled create_connection.
            transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
    transport.abort()
