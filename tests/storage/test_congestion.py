"""The choice of a socket's congestion control, and the reset of a connection."""

import asyncio
import socket

import pytest
import uvloop

from coframe.storage.congestion import replace_bbr, reset_connection


class FakeSocket:
    def __init__(self, algorithm, allowed_algorithms):
        self.algorithm = algorithm
        self._allowed_algorithms = allowed_algorithms

    def getsockopt(self, _level, _option, size):
        return self.algorithm.ljust(size, b"\0")

    def setsockopt(self, _level, _option, value):
        if value not in self._allowed_algorithms:
            raise PermissionError(f"algorithm {value} is not allowed")
        self.algorithm = value


@pytest.mark.parametrize(
    ("default", "allowed", "expected"),
    [
        (b"bbr", {b"cubic", b"reno"}, b"cubic"),
        (b"bbr", {b"reno"}, b"reno"),
        (b"bbr", set(), b"bbr"),
        (b"dctcp", {b"cubic", b"reno"}, b"dctcp"),
    ],
)
def test_only_bbr_is_replaced_by_the_first_allowed_algorithm(default, allowed, expected):
    connection = FakeSocket(default, allowed)
    replace_bbr(connection)
    assert connection.algorithm == expected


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
