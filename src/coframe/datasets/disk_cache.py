"""Recomputable values on disk. Any failure or corruption is a cache miss, so nothing is synchronized to the disk."""

import pickle
import secrets
import shutil
import sqlite3
import threading
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import Any, TypeVar

import structlog
from blake3 import blake3

from coframe.datasets.store import FailedRequests, find_files
from coframe.protocol.releases import RELEASE
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, create_private_file

T = TypeVar("T")

KEY_SIZE = 16
MIN_FREE_SIZE = 16 << 20  # Of the file system, in addition to `reserved_size`.
READER_VERSION = 14  # Increases whenever a reader returns other frames, actions or episodes for the same files.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA synchronous = OFF;
CREATE TABLE IF NOT EXISTS entries (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
"""

_ABSENT = object()
_logger = structlog.get_logger()
_uncacheable_read_count = ContextVar("uncacheable_read_count", default=0)


def mark_read_uncacheable() -> None:
    """Keep the value that this thread is computing out of the cache, because a read failed for a transient cause."""
    _uncacheable_read_count.set(_uncacheable_read_count.get() + 1)


def _count_failures() -> int:
    return _uncacheable_read_count.get() + FailedRequests.count + FailedRequests.object_count


def derive_key(*parts: object) -> bytes:
    """Hash values whose `repr` identifies them, and the release, because another one can read the files differently."""
    return blake3(ascii((RELEASE, READER_VERSION, parts)).encode()).digest(KEY_SIZE)


def describe_files(paths: Iterable[Path]) -> bytes:
    """Return a value that changes whenever one of the files is written, replaced, created or deleted."""
    hasher = blake3()
    for path in paths:
        with suppress(OSError):
            status = path.stat()
            hasher.update(ascii((path.name, status.st_size, status.st_mtime_ns, status.st_ctime_ns)).encode())
    return hasher.digest(KEY_SIZE)


def describe_metadata(root: Path) -> bytes:
    """Return `describe_files` of a LeRobot data set's metadata."""
    return describe_files(
        [root / "meta/info.json", root / "meta/episodes.jsonl", *find_files(root, "meta/episodes/*/*")]
    )


class DiskCache:
    """Pickled values in a SQLite file that only its owner can access. Several threads and processes may share it.

    It evicts at random: a scan of more entries than fit would never hit in a cache that evicts the oldest.
    """

    def __init__(self, path: Path, max_size: int = 0) -> None:
        """With a `max_size` of 0, the cache is only read until `set_max_size` is called."""
        self._path, self._max_size = path, max_size
        self._reserved_size = 0
        self._database: sqlite3.Connection | None = None
        self._lock = threading.Lock()
        self._last_failure = ""

    def get_size(self) -> int:
        with suppress(OSError):
            return self._path.stat().st_size
        return 0

    def set_max_size(self, max_size: int, reserved_size: int = 0) -> None:
        """The cache also shrinks to leave `reserved_size` bytes free on its file system."""
        self._max_size, self._reserved_size = max_size, reserved_size
        if self.get_size() > (size_limit := self._compute_size_limit()):
            with self._suppress_failures():
                try:
                    with self._connect() as database:
                        self._evict_entries(database, size_limit)
                except sqlite3.OperationalError as error:
                    if error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_FULL:  # An eviction needs space for its journal.
                        self._delete_file()
                    raise

    def _compute_size_limit(self) -> int:
        with suppress(OSError):  # The directory does not exist before the first lookup.
            spare_size = shutil.disk_usage(self._path.parent).free - self._reserved_size - MIN_FREE_SIZE
            return max(0, min(self._max_size, self.get_size() + spare_size))
        return self._max_size

    def _delete_file(self) -> None:
        if self._database is not None:
            self._database.close()  # An open file would keep its blocks.
            self._database = None
        with suppress(OSError):
            self._path.unlink()

    def list_keys(self, prefix: bytes, key_size: int) -> list[bytes]:
        """Return the oldest first. SQLite does not check its index, so a damaged file can yield any type or size."""
        with self._suppress_failures():
            query = "SELECT key FROM entries WHERE key BETWEEN ? AND ? ORDER BY rowid"
            rows = self._connect().execute(query, (prefix, prefix + b"\xff" * 64))
            return [key for (key,) in rows if isinstance(key, bytes) and len(key) == key_size]
        return []

    def load_value(self, key: bytes, version: bytes, default: Any = None) -> Any:
        """Return the value that is stored under `key` with an equal `version`, or else `default`."""
        with self._suppress_failures():
            for (entry,) in self._connect().execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchall():
                if entry[:KEY_SIZE] == blake3(key + version + entry[KEY_SIZE:]).digest(KEY_SIZE):
                    return pickle.loads(zlib.decompress(entry[KEY_SIZE:]))
        return default

    def load_or_compute(
        self, key: bytes, version: bytes, compute: Callable[[], T], is_current: Callable[[T], bool] = lambda _: True
    ) -> T:
        """Like `load_value`, but compute and store a value that is absent or not current."""
        value: T = self.load_value(key, version, _ABSENT)
        if value is not _ABSENT and is_current(value):
            return value
        failure_count = _count_failures()
        value = compute()
        if _count_failures() == failure_count:
            self.store_value(key, version, value)
        return value

    def delete_value(self, key: bytes) -> None:
        with self._suppress_failures(), self._connect() as database:
            database.execute("DELETE FROM entries WHERE key = ?", (key,))

    def store_value(self, key: bytes, version: bytes, value: Any) -> None:
        content = zlib.compress(pickle.dumps(value, pickle.HIGHEST_PROTOCOL), 1)
        if len(content) < (size_limit := self._compute_size_limit()):
            with self._suppress_failures(), self._connect() as database:
                entry = blake3(key + version + content).digest(KEY_SIZE) + content
                database.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key, entry))
                self._evict_entries(database, size_limit)

    def _evict_entries(self, database: sqlite3.Connection, size_limit: int) -> None:
        size_query = (
            "SELECT (page_count - freelist_count) * page_size, (SELECT min(rowid) FROM entries), "
            "(SELECT max(rowid) FROM entries) FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        )
        while True:
            [(size, first_row, last_row)] = database.execute(size_query).fetchall()
            if size <= size_limit or first_row is None:
                return
            row = first_row + secrets.randbelow(last_row - first_row + 1)
            database.execute(
                "DELETE FROM entries WHERE rowid = (SELECT min(rowid) FROM entries WHERE rowid >= ?)", (row,)
            )

    def _connect(self) -> sqlite3.Connection:
        if self._database is None:
            if not self._path.parent.is_dir():  # `site join` indexes before it has the site directory.
                create_directory(self._path.parent, PRIVATE_DIRECTORY_MODE)
            with suppress(FileExistsError):  # Closing a descriptor of an open database would release its locks.
                create_private_file(self._path)
            database = sqlite3.connect(self._path, check_same_thread=False)
            weakref.finalize(self, database.close)
            database.executescript(_SCHEMA)
            self._database = database
        return self._database

    @contextmanager
    def _suppress_failures(self) -> Iterator[None]:
        """Hold the lock. Log each new kind of failure, and start with an empty file after a corruption."""
        with self._lock:
            try:
                yield
            except Exception as error:  # Unpickling raises many types after an upgrade of a library.
                if str(error) != self._last_failure:
                    _logger.warning("continuing without the cache", path=str(self._path), cause=str(error))
                self._last_failure = str(error)
                if getattr(error, "sqlite_errorcode", 0) & 0xFF in _CORRUPTION_CODES:
                    self._delete_file()


def load_or_read(
    cache: DiskCache | None,
    path: Path,
    files: Iterable[Path],
    read: Callable[[], T],
    *arguments: object,
    list_linked_files: Callable[[T], Iterable[Path]] = lambda _: (),
) -> T:
    """Call `read` for `path` and `arguments` again only if one of `files` or of the result's linked files changed.

    An exception is not stored, nor is a result during which `mark_read_uncacheable` was called.
    """
    if cache is None:
        return read()

    def read_with_version() -> tuple[T, bytes]:
        return (value := read()), describe_files(list_linked_files(value))

    def is_current(entry: tuple[T, bytes]) -> bool:
        return describe_files(list_linked_files(entry[0])) == entry[1]

    key = derive_key(path, path.absolute(), *arguments)
    return cache.load_or_compute(key, describe_files(files), read_with_version, is_current)[0]
