"""Record files and lock files."""

import errno
import json
from functools import partial
from pathlib import Path

import pytest

from coframe.protocol.encoding import Message, decode_message, encode_message
from coframe.storage import record_file
from coframe.storage.files import lock_file
from coframe.storage.record_file import (
    CorruptFileError,
    RecordVersionError,
    decode_record,
    encode_record,
    read_record,
    write_record,
)


class Limits(Message, frozen=True):
    min_quorum: int = 10
    seed: bytes = b""


LIMITS = Limits(3, b"\x00\xff")


def test_record_round_trips_in_a_private_file(tmp_path):
    write_record(path := tmp_path / "limits.json", LIMITS, version=2)
    assert read_record(path, Limits, version=2) == LIMITS
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("is_inline", [False, True])
def test_each_flipped_bit_and_truncation_is_detected_despite_a_lenient_legacy_decoder(tmp_path, is_inline):
    content = encode_record(LIMITS, is_inline=is_inline)
    assert decode_record(tmp_path, content, Limits) == LIMITS and ("seed" in json.loads(content)) == is_inline
    decode = partial(decode_record, tmp_path, payload_type=Limits, decode_legacy=lambda _: Limits())
    for bit_index in range(8 * len(content)):
        with pytest.raises(CorruptFileError):
            decode((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
    for size in range(len(content)):
        with pytest.raises(CorruptFileError):
            decode_record(tmp_path, content[:size], Limits)


@pytest.mark.parametrize("content", [None, b"", b"{}", encode_record(LIMITS).replace(b":3", b":1")])
def test_copy_replaces_a_missing_or_corrupt_file(tmp_path, content):
    path, copy_path = tmp_path / "limits.json", tmp_path / "copy.json"
    write_record(path, LIMITS, copy_path=copy_path)
    path.unlink() if content is None else path.write_bytes(content)
    assert read_record(path, Limits, copy_path=copy_path) == LIMITS
    copy_path.write_bytes(b"x")
    with pytest.raises(CorruptFileError, match=r"json is corrupt: .*; restore it$"):
        read_record(path, Limits, copy_path=copy_path, remedy="restore it")


def test_io_error_counts_as_corruption(tmp_path, monkeypatch):
    def fail_read(_):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(Path, "read_bytes", fail_read)
    with pytest.raises(CorruptFileError, match="Input/output error"):
        read_record(tmp_path / "limits.json", Limits)


def test_interrupted_write_leaves_no_copy_that_is_older_than_the_file(tmp_path, monkeypatch):
    path, copy_path, write_file = tmp_path / "limits.json", tmp_path / "copy.json", record_file.write_file_atomically
    write_record(path, Limits(1), copy_path=copy_path)

    def write_one_file(*arguments):
        write_file(*arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(record_file, "write_file_atomically", write_one_file)
    with pytest.raises(KeyboardInterrupt):
        write_record(path, Limits(2), copy_path=copy_path)
    assert (read_record(path, Limits), read_record(copy_path, Limits)) == (Limits(1), Limits(2))


def test_missing_file_and_later_version_are_not_corruption(tmp_path):
    path = tmp_path / "limits.json"
    with pytest.raises(FileNotFoundError):
        read_record(path, Limits, copy_path=tmp_path / "copy.json")
    write_record(path, {"added": 1}, version=2)
    with pytest.raises(RecordVersionError, match="record version 2, expected 1"):
        read_record(path, Limits)


def test_file_without_an_envelope_needs_a_legacy_decoder(tmp_path):
    (path := tmp_path / "limits.json").write_bytes(encode_message(LIMITS))
    decode_legacy = partial(decode_message, message_type=Limits)
    assert read_record(path, Limits, decode_legacy=decode_legacy) == LIMITS
    with pytest.raises(CorruptFileError):
        read_record(path, Limits)
    path.write_bytes(b'{"min_quorun":3}')
    with pytest.raises(CorruptFileError, match="min_quorun"):
        read_record(path, Limits, decode_legacy=decode_legacy)


@pytest.mark.parametrize("name", [".", "file.lock"])
def test_lock_excludes_other_holders_until_it_is_released(tmp_path, name):
    path = tmp_path / name
    with lock_file(path), pytest.raises(TimeoutError), lock_file(path, 0.02, is_shared=True):
        pass
    with lock_file(path, 0, is_shared=True), lock_file(path, 0, is_shared=True):
        assert path.exists()
