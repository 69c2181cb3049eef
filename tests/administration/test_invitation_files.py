import sys

import pytest

from coframe.cli.pool.enroll import _format_file_name
from coframe.protocol.encoding import hash_bytes


def test_names_whose_hashes_share_32_bits_get_different_files() -> None:
    names = [f"Continental Distribution and Logistics Holdings 53 site {number}" for number in (4385, 5112)]
    assert len({hash_bytes(name.encode())[:8] for name in names}) == 1
    assert len(set(map(_format_file_name, names))) == 2


@pytest.mark.parametrize(
    ("encoding", "name", "expected"),
    [("utf-8", "Müller", "müller-"), ("ascii", "Müller", "m-ller-"), ("ascii", "东", "member-")],
)
def test_file_name_fits_the_file_system_encoding(monkeypatch, encoding: str, name: str, expected: str) -> None:
    monkeypatch.setattr(sys, "getfilesystemencoding", lambda: encoding)
    assert _format_file_name(name).startswith(expected)
