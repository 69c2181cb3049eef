"""The metadata store of a single-node pool. All processes of the node share one database file."""

import asyncio
import atexit
import sqlite3
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, closing, suppress
from itertools import groupby
from pathlib import Path
from typing import NoReturn, TypeVar

from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory
from coframe.storage.metadata.revision_file import RevisionFile, get_revision_path, has_check_request, set_check_request
from coframe.storage.metadata.store import (
    KeyRange,
    MetadataStore,
    Transaction,
    WatchEvent,
    compute_prefix_range,
    matches_expected,
)

SCHEMA_VERSION = 1
BUSY_TIMEOUT_S = 10.0
WATCH_POLL_INTERVAL_S = 0.01
CHECK_REQUEST_POLL_INTERVAL_S = 1.0
SCRUB_INTERVAL_S = 300.0
RETAINED_REVISION_COUNT = 2000
DATABASE_ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError)  # SQLite's message can quote a damaged schema.
SQLITE_IOERR_CORRUPTFS = 8458  # A read failed with EIO. The sqlite3 module lacks this name before SQLite 3.34.

_SCHEMA = f"""
PRAGMA journal_mode = WAL;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS changes (
    revision INTEGER NOT NULL, key BLOB NOT NULL, value BLOB, PRIMARY KEY (revision, key)
);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""

T = TypeVar("T")


class DamagedDatabaseError(UnavailableError, IntegrityError):
    """SQLite has read a malformed, truncated or unreadable page. A restart rebuilds a damaged WAL index."""


def _is_damage_error(error: Exception) -> bool:
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_OK)
    return (
        isinstance(error, UnicodeDecodeError)
        or code & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)  # The low byte is the primary result code.
        or code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, SQLITE_IOERR_CORRUPTFS)
    )


def _prevent_final_checkpoint(path: Path) -> None:
    """Keep a read-only connection open until the process exits, so that no writable one is the last to close.

    That one would copy the WAL into the database by a WAL index that may be damaged, and then delete the intact WAL.
    """
    with suppress(*DATABASE_ERRORS):
        connection = sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", check_same_thread=False, uri=True)
        atexit.register(connection.close)
        connection.execute("PRAGMA user_version").fetchall()  # In WAL mode, the shared lock outlasts the read.


def create_database(path: Path) -> None:
    """Create an empty database, unless ``path`` already is one."""
    if not path.exists():
        get_revision_path(path).unlink(missing_ok=True)
    path.touch(PRIVATE_FILE_MODE)
    connection = sqlite3.connect(path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
    try:
        connection.executescript(_SCHEMA)
    finally:
        connection.close()
    fsync_directory(path.parent)


def delete_database(path: Path) -> None:
    for file_path in (path, Path(f"{path}-wal"), Path(f"{path}-shm"), get_revision_path(path)):
        file_path.unlink(missing_ok=True)


class _Connection:
    """A connection and the thread that uses it."""

    def __init__(self, path: Path, is_writer: bool) -> None:
        try:
            uri = f"{path.absolute().as_uri()}?mode=rw"
            self._connection = sqlite3.connect(
                uri, timeout=BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False, uri=True
            )
            self._connection.execute("PRAGMA synchronous = FULL")
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        except DATABASE_ERRORS as error:
            if _is_damage_error(error):
                set_check_request(path, True)
            raise CoframeError(f"{path} cannot be opened as the metadata database: {error}") from error
        if version != SCHEMA_VERSION:
            self._connection.close()
            if version == 0:  # SQLite opens a file that is truncated to 0 bytes as a new database.
                set_check_request(path, True)
                raise CoframeError(f"{path} is empty or damaged: it has schema version 0, expected {SCHEMA_VERSION}")
            raise CoframeError(f"{path} has schema version {version}, expected {SCHEMA_VERSION} {UPGRADE_ADVICE}")
        self._path = path
        self._revision_file = RevisionFile(path) if is_writer else None
        self._executor = ThreadPoolExecutor(1, "sqlite")

    def _run_operation(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        if self._revision_file is None:
            with self._connection:
                self._connection.execute("BEGIN")
                return operation(self._connection)
        # SQLite before 3.51.3 can lose a commit that coincides with another connection's checkpoint, which follows
        # that connection's commit outside SQLite's own write lock ("The WAL-Reset Bug" in its wal.html).
        with self._revision_file.hold_lock(BUSY_TIMEOUT_S):
            with self._connection:
                self._connection.execute("BEGIN IMMEDIATE")
                result, revision = operation(self._connection), _read_revision(self._connection)
            self._revision_file.advance_revision(revision)
        return result

    async def run_transaction(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, self._run_operation, operation)
        except (*DATABASE_ERRORS, OSError) as error:
            message = f"the metadata database failed: {error}"
            if _is_damage_error(error):
                await asyncio.to_thread(set_check_request, self._path, True)
                raise DamagedDatabaseError(message) from error
            raise UnavailableError(message) from error

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._connection.close)
        self._executor.shutdown()
        if self._revision_file is not None:
            self._revision_file.close()


def _read_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    row = connection.execute("SELECT CAST(value AS BLOB) FROM records WHERE key = ?", (key.encode(),)).fetchone()
    return None if row is None else bytes(row[0] or b"")


def _read_records(connection: sqlite3.Connection, key_range: KeyRange, max_count: int = -1) -> dict[str, bytes]:
    # Damage can change a column's type, or leave a key that is not UTF-8. The record then fails its checksum.
    query = "SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM records WHERE key >= ? AND key < ? ORDER BY records.key"
    rows = connection.execute(f"{query} LIMIT ?", (*key_range, max_count))
    return {key.decode(errors="surrogateescape"): value or b"" for key, value in rows}


def _read_revision(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT coalesce(max(revision), 0) FROM changes").fetchone()[0])


def _apply_transaction(connection: sqlite3.Connection, transaction: Transaction) -> bool:
    if not all(matches_expected(_read_value(connection, key), value) for key, value in transaction.expected.items()):
        return False
    deleted_keys = {key for key in transaction.delete_keys if _read_value(connection, key) is not None}
    for prefix in transaction.delete_prefixes:
        deleted_keys.update(_read_records(connection, compute_prefix_range(prefix)))
    puts = [(key.encode(), value) for key, value in transaction.puts.items()]
    deletions = [(key.encode(),) for key in deleted_keys]
    revision = _read_revision(connection) + 1
    connection.executemany("DELETE FROM records WHERE key = ?", deletions)
    connection.executemany("REPLACE INTO records VALUES (?, ?)", puts)
    connection.executemany("INSERT INTO changes VALUES (?, ?, NULL)", [(revision, *row) for row in deletions])
    connection.executemany("INSERT INTO changes VALUES (?, ?, ?)", [(revision, *row) for row in puts])
    connection.execute("DELETE FROM changes WHERE revision < ?", (revision - RETAINED_REVISION_COUNT,))
    return True


class _WatchCursor:
    """A watcher's position in the ``changes`` table."""

    def __init__(self, prefix: str) -> None:
        self._key_range = compute_prefix_range(prefix)
        self._revision: int | None = None

    def read_events(self, connection: sqlite3.Connection) -> list[WatchEvent]:
        revision = _read_revision(connection)
        events: list[WatchEvent] = []
        if self._revision is None or revision - self._revision > RETAINED_REVISION_COUNT:
            events.append((True, {**_read_records(connection, self._key_range)}))
        elif revision > self._revision:
            query = "SELECT * FROM changes WHERE revision > ? AND key >= ? AND key < ? ORDER BY revision, key"
            rows = connection.execute(query, (self._revision, *self._key_range))
            for _, changes in groupby(rows, lambda row: row[0]):
                events.append((False, {key.decode(errors="surrogateescape"): value for _, key, value in changes}))
        self._revision = revision
        return events


class SqliteStore(MetadataStore):
    """Opens a database that ``create_database`` made. Reads have their own thread, so they never wait for an fsync."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._reader = _Connection(path, is_writer=False)
        self._writer = _Connection(path, is_writer=True)

    async def check_database(self) -> None:
        """Raise ``IntegrityError`` if the database's structure is damaged, or it has lost a committed transaction."""

        def find_problem(connection: sqlite3.Connection) -> str | None:
            try:
                connection.execute("PRAGMA shrink_memory")  # Cached pages would hide damage to the files.
                if (result := connection.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                    return str(result)
                actual = _read_revision(connection)
            except DATABASE_ERRORS as error:
                return str(error)
            return f"it has {actual} transactions, but {expected} had committed" if actual < expected else None

        with closing(RevisionFile(self._path)) as revision_file:
            expected = revision_file.read_revision()
        if (problem := await self._reader.run_transaction(find_problem)) is not None:
            raise IntegrityError(problem)

    async def request_check(self) -> None:
        """Make ``monitor_database``, in whichever process it runs, check the database now."""
        await asyncio.to_thread(set_check_request, self._path, True)

    async def monitor_database(self, scrub_records: Callable[[], Awaitable[None]]) -> NoReturn:
        """Run ``check_database`` and ``scrub_records`` periodically, and once any process has met damage."""
        next_check_at = time.monotonic() + SCRUB_INTERVAL_S
        while True:
            await asyncio.sleep(CHECK_REQUEST_POLL_INTERVAL_S)
            if time.monotonic() >= next_check_at or await asyncio.to_thread(has_check_request, self._path):
                await asyncio.to_thread(set_check_request, self._path, False)
                try:
                    await self.check_database()
                    await scrub_records()
                except IntegrityError:
                    await asyncio.to_thread(_prevent_final_checkpoint, self._path)
                    raise
                except UnavailableError:
                    continue  # The next operation that meets the damage requests another check.
                next_check_at = time.monotonic() + SCRUB_INTERVAL_S

    async def get_last_change(self, key: str) -> bytes | None:
        """Return the value of the last write to ``key`` if the ``changes`` table still has it."""
        query = "SELECT CAST(value AS BLOB) FROM changes WHERE key = ? ORDER BY revision DESC LIMIT 1"
        encoded_key = key.encode(errors="surrogateescape")
        row = await self._reader.run_transaction(lambda connection: connection.execute(query, [encoded_key]).fetchone())
        return row[0] if row else None

    async def get(self, key: str) -> bytes | None:
        return await self._reader.run_transaction(lambda connection: _read_value(connection, key))

    async def _read_range(self, key_range: KeyRange) -> dict[str, bytes]:
        return await self._reader.run_transaction(lambda connection: _read_records(connection, key_range))

    async def get_first_records(self, start_key: str, end_key: str, max_count: int) -> dict[str, bytes]:
        key_range = start_key.encode(), end_key.encode()
        return await self._reader.run_transaction(lambda connection: _read_records(connection, key_range, max_count))

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        return await self._writer.run_transaction(lambda connection: _apply_transaction(connection, transaction))

    async def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        cursor = _WatchCursor(prefix)
        while True:
            try:
                events = await self._reader.run_transaction(cursor.read_events)
            except UnavailableError:
                events = []
            for event in events:
                yield event
            await asyncio.sleep(WATCH_POLL_INTERVAL_S)

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()


@asynccontextmanager
async def open_database(path: Path) -> AsyncIterator[SqliteStore]:
    store = SqliteStore(path)
    try:
        yield store
    finally:
        await store.close()
