"""The metadata store of a single-node pool. All processes of the node share one database file."""

import asyncio
import sqlite3
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path
from typing import TypeVar

from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory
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
RETAINED_REVISION_COUNT = 2000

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


def create_database(path: Path) -> None:
    """Create an empty database, unless ``path`` already is one."""
    path.touch(PRIVATE_FILE_MODE)
    connection = sqlite3.connect(path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
    try:
        connection.executescript(_SCHEMA)
    finally:
        connection.close()
    fsync_directory(path.parent)


class _Connection:
    """A connection and the thread that uses it."""

    def __init__(self, path: Path, begin_statement: str) -> None:
        self._begin_statement = begin_statement
        try:
            uri = f"{path.absolute().as_uri()}?mode=rw"
            self._connection = sqlite3.connect(
                uri, timeout=BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False, uri=True
            )
            self._connection.execute("PRAGMA synchronous = FULL")
            (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        except sqlite3.Error as error:
            raise CoframeError(f"cannot open the metadata database {path}: {error}") from error
        if version != SCHEMA_VERSION:
            self._connection.close()
            raise CoframeError(f"{path} has schema version {version}, expected {SCHEMA_VERSION} {UPGRADE_ADVICE}")
        self._executor = ThreadPoolExecutor(1, "sqlite")

    async def run_transaction(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        def run_operation() -> T:
            with self._connection:
                self._connection.execute(self._begin_statement)
                return operation(self._connection)

        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, run_operation)
        except sqlite3.OperationalError as error:
            raise UnavailableError(f"the metadata database failed: {error}") from error

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._connection.close)
        self._executor.shutdown()


def _read_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    row = connection.execute("SELECT value FROM records WHERE key = ?", (key.encode(),)).fetchone()
    return None if row is None else bytes(row[0])


def _read_records(connection: sqlite3.Connection, key_range: KeyRange) -> dict[str, bytes]:
    query = "SELECT key, value FROM records WHERE key >= ? AND key < ? ORDER BY key"
    rows = connection.execute(query, key_range)
    return {key.decode(): value for key, value in rows}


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
                events.append((False, {key.decode(): value for _, key, value in changes}))
        self._revision = revision
        return events


class SqliteStore(MetadataStore):
    """Opens a database that ``create_database`` made. Reads have their own thread, so they never wait for an fsync."""

    def __init__(self, path: Path) -> None:
        self._reader = _Connection(path, "BEGIN")
        self._writer = _Connection(path, "BEGIN IMMEDIATE")

    async def get(self, key: str) -> bytes | None:
        return await self._reader.run_transaction(lambda connection: _read_value(connection, key))

    async def _read_range(self, key_range: KeyRange) -> dict[str, bytes]:
        return await self._reader.run_transaction(lambda connection: _read_records(connection, key_range))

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
