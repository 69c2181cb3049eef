"""The choice of a socket's congestion control."""

import pytest

from coframe.storage.congestion import replace_bbr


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
