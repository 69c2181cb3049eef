"""The file beside a SQLite database that has its writers' lock, and the number of its last committed transaction.

SQLite takes a damaged frame of its write-ahead log for the log's end, and silently drops all later transactions.
The number is written after the commit's fsync and without its own, so it never exceeds that of an intact database.
One more byte follows once a process has met damage, and asks the supervisor to check the database.
"""

import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import xxhash

from coframe.storage.files import PRIVATE_FILE_MODE

LOCK_POLL_INTERVAL_S = 0.001
_CONTENT = struct.Struct("<Q8s")  # The number, and its XXH3.


def get_revision_path(database_path: Path) -> Path:
    return Path(f"{database_path}-revision")


def _encode_revision(revision: int) -> bytes:
    return _CONTENT.pack(revision, xxhash.xxh3_64_digest(revision.to_bytes(8, "little")))


def set_check_request(database_path: Path, is_requested: bool) -> None:
    with suppress(OSError), get_revision_path(database_path).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([is_requested]), _CONTENT.size)


def has_check_request(database_path: Path) -> bool:
    with suppress(OSError):
        return any(get_revision_path(database_path).read_bytes()[_CONTENT.size : _CONTENT.size + 1])
    return False


class RevisionFile:
    def __init__(self, database_path: Path) -> None:
        self._path = get_revision_path(database_path)
        self._descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, PRIVATE_FILE_MODE)

    @contextmanager
    def hold_lock(self, timeout_s: float) -> Iterator[None]:
        deadline = time.monotonic() + timeout_s
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > deadline:
                raise TimeoutError(f"another process has locked {self._path} for {timeout_s:g} s")
            time.sleep(LOCK_POLL_INTERVAL_S)
        try:
            yield
        finally:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)

    def read_revision(self) -> int:
        """Return 0 if the file is new or damaged."""
        with suppress(OSError, struct.error):
            content = os.pread(self._descriptor, _CONTENT.size, 0)
            if content == _encode_revision(revision := int(_CONTENT.unpack(content)[0])):
                return revision
        return 0

    def advance_revision(self, revision: int) -> None:
        """The caller holds the lock. The transaction has committed, so a failure here must not fail it."""
        if revision > self.read_revision():
            with suppress(OSError):
                os.pwrite(self._descriptor, _encode_revision(revision), 0)

    def close(self) -> None:
        os.close(self._descriptor)
