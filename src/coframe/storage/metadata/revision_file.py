"""The file beside a SQLite database that has its writers' lock, and the number of its last committed transaction.

SQLite takes a damaged frame of its write-ahead log for the log's end, and silently drops all later transactions.
The number is written after the commit's fsync and without its own, so it never exceeds that of an intact database.
One more byte follows once a process has met damage, and asks the supervisor to check the database.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import xxhash

from coframe.storage.files import PRIVATE_FILE_MODE, lock_descriptor
from coframe.storage.record_file import CorruptFileError, decode_record, encode_record

_RECORD_SIZE = 160  # Spaces pad the record, so that one write in place replaces it.
_LEGACY_SIZE = 16


def get_revision_path(database_path: Path) -> Path:
    return Path(f"{database_path}-revision")


def _decode_legacy_revision(data: bytes) -> int:
    """Release 0.4.0 wrote the number in 8 bytes, and their XXH3."""
    if data[8:_LEGACY_SIZE] != xxhash.xxh3_64_digest(data[:8]):
        raise ValueError("it does not match its checksum")
    return int.from_bytes(data[:8], "little")


def set_check_request(database_path: Path, is_requested: bool) -> None:
    with suppress(OSError), get_revision_path(database_path).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([is_requested]), _RECORD_SIZE)


def has_check_request(database_path: Path) -> bool:
    with suppress(OSError):
        content = get_revision_path(database_path).read_bytes()
        return len(content) in (_LEGACY_SIZE + 1, _RECORD_SIZE + 1) and content[-1] != 0
    return False


class RevisionFile:
    def __init__(self, database_path: Path) -> None:
        self._path = get_revision_path(database_path)
        self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, PRIVATE_FILE_MODE)

    @contextmanager
    def hold_lock(self, timeout_s: float) -> Iterator[None]:
        lock_descriptor(self._descriptor, self._path, timeout_s)
        try:
            yield
        finally:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)

    def read_revision(self) -> int:
        """Return 0 if the file is new or damaged."""
        with suppress(OSError, CorruptFileError):
            content = os.pread(self._descriptor, _RECORD_SIZE, 0)
            return decode_record(self._path, content, int, decode_legacy=_decode_legacy_revision)
        return 0

    def advance_revision(self, revision: int) -> None:
        """The caller holds the lock. The transaction has committed, so a failure here must not fail it."""
        if revision > self.read_revision():
            with suppress(OSError):
                os.pwrite(self._descriptor, encode_record(revision).ljust(_RECORD_SIZE), 0)

    def close(self) -> None:
        os.close(self._descriptor)
