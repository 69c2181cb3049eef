"""The choice of a socket's congestion control, and the reset of a connection."""

import asyncio
import socket
import struct
from types import SimpleNamespace

import pytest
import uvloop

from coframe.storage import congestion
from coframe.storage.congestion import MIN_LONG_NODE_PATH_S, reset_connection, select_congestion_control


class FakeSocket:
    def __init__(self, algorithm, allowed_algorithms, round_trip_us):
        self.algorithm = algorithm
        self._allowed_algorithms = allowed_algorithms
        self._round_trip_us = round_trip_us

    def getsockopt(self, _level, option, size):
        return (
            struct.pack("=148xI", self._round_trip_us)
            if option == socket.TCP_INFO
            else self.algorithm.ljust(size, b"\0")
        )

    def setsockopt(self, _level, _option, value):
        if value not in self._allowed_algorithms:
            raise PermissionError(f"algorithm {value} is not allowed")
        self.algorithm = value


@pytest.mark.parametrize(
    ("round_trip_us", "default", "allowed", "expected"),
    [
        (200, b"bbr", {b"cubic", b"reno"}, b"cubic"),
        (200, b"bbr", {b"reno"}, b"reno"),
        (200, b"bbr", set(), b"bbr"),
        (200, b"dctcp", {b"cubic", b"reno"}, b"dctcp"),
        (0xFFFFFFFF, b"bbr", {b"bbr", b"cubic"}, b"cubic"),
        (70_000, b"bbr", {b"bbr", b"cubic"}, b"bbr"),
        (70_000, b"cubic", {b"bbr", b"cubic"}, b"bbr"),
        (70_000, b"cubic", {b"cubic", b"reno"}, b"cubic"),
    ],
)
def test_only_a_long_path_gets_bbr(round_trip_us, default, allowed, expected, monkeypatch):
    monkeypatch.setattr(congestion, "limit_pacing_rate", (limited_transports := []).append)
    connection = FakeSocket(default, allowed, round_trip_us)
    select_congestion_control(SimpleNamespace(get_extra_info=lambda _: connection), MIN_LONG_NODE_PATH_S, True)
    assert connection.algorithm == expected
    assert len(limited_transports) == (round_trip_us == 70_000 and expected == b"bbr")


def test_a_connection_whose_setup_was_cancelled_can_be_reset():
    """uvloop then closes the socket, but neither calls ``connection_lost`` nor marks the transport as closing."""
    transports = []

    async def cancel_setup_and_reset(address):
        class CancellingProtocol(asyncio.Protocol):
            def connection_made(self, transport):
                transport.get_extra_info("socket")
                transports.append(transport)
                task.cancel()

        task = asyncio.create_task(asyncio.get_running_loop().create_connection(CancellingProtocol, *address))
        with pytest.raises(asyncio.CancelledError):
            await task
        reset_connection(transports[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(cancel_setup_and_reset(listener.getsockname()))
    assert transports[0].get_extra_info("socket").fileno() == -1
