"""rosbag2's SQLite storage."""

import fcntl
import os
import sqlite3
import struct
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from coframe.datasets.disk_cache import mark_read_uncacheable
from coframe.datasets.reader import LogError
from coframe.datasets.ros.container import BlockBuilder, Channel, ContainerIndex

_FLOCK = struct.Struct("hhqqi0q")  # Linux's struct flock: type, whence, start, length, pid.
_SHARED_LOCK_RANGE = 0x40000002, 510  # Start and length. A connection in WAL mode locks it until it closes.


def _is_open_in_other_process(path: Path) -> bool:
    """Query SQLite's shared lock without taking it."""
    with suppress(OSError), path.open("rb") as file:
        request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, *_SHARED_LOCK_RANGE, 0)
        return bool(_FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, request))[0] != fcntl.F_UNLCK)
    return False


def _open_database(path: Path, parameters: str) -> sqlite3.Connection:
    database = sqlite3.connect(f"{path.absolute().as_uri()}?{parameters}", uri=True, check_same_thread=False)
    # Without this, SQLite refuses every query on a file that is shorter than its header says.
    database.execute("PRAGMA writable_schema = ON")
    return database


class SqliteContainer:
    """A block is a range of row ids."""

    def __init__(self, path: Path) -> None:
        # An immutable database takes no lock and needs no writable directory, but ignores the write-ahead log.
        self._path, self._database = path, _open_database(path, "mode=ro&immutable=1")
        weakref.finalize(self, self._database.close)
        self._lock = threading.Lock()

    @contextmanager
    def _connect(self) -> Iterator[tuple[sqlite3.Connection, bool]]:
        """Yield a connection, and whether it ignores a write-ahead log.

        Reading that log takes a shared lock, with which a recorder's close would not checkpoint it into the file.
        It is therefore read only if no other process has the file open, as after a recorder was killed.
        """
        wal_path = Path(f"{self._path}-wal")
        with self._lock:
            is_recording = wal_path.exists() and _is_open_in_other_process(self._path)
            if is_recording or not wal_path.exists():
                yield self._database, is_recording
                return
            with closing(_open_database(self._path, "mode=ro")) as database:
                yield database, False

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        query = (
            f"SELECT id, topic_id, timestamp, CASE WHEN topic_id IN ({','.join('?' * len(channel_ids))}) THEN data END "
            "FROM messages WHERE id >= ? AND id < ? ORDER BY id"
        )
        with self._connect() as (database, ignores_wal):
            rows = database.execute(query, (*channel_ids, start, stop)).fetchall()
        # A concurrent checkpoint can also hide rows inside the range.
        if ignores_wal and [row[0] for row in rows] != list(range(start, stop)):
            raise LogError(
                f"{self._path}: a message from {start:,} to {stop - 1:,} is in the write-ahead log of another process"
            )
        return (row[1:] for row in rows if row[1] in channel_ids)

    def build_index(self) -> ContainerIndex:
        index = ContainerIndex()
        with self._connect() as (database, ignores_wal):
            if ignores_wal:
                mark_read_uncacheable()  # No file changes when that process is killed.
                index.truncation = "another process has it open, and its write-ahead log is not read"
            # Before the first checkpoint, the file has no table.
            if not ignores_wal or database.execute("SELECT 1 FROM sqlite_master WHERE name = 'messages'").fetchall():
                self._index_messages(database, index, ignores_wal)
        return index

    def _index_messages(self, database: sqlite3.Connection, index: ContainerIndex, ignores_wal: bool) -> None:
        execute, definitions = database.execute, {}
        if execute("SELECT 1 FROM sqlite_master WHERE name = 'message_definitions'").fetchone():  # Since ROS 2 Iron.
            rows = execute("SELECT topic_type, encoding, encoded_message_definition FROM message_definitions")
            definitions = {type_name: (encoding, text.encode()) for type_name, encoding, text in rows}
        for topic_id, topic, type_name, encoding in execute("SELECT id, name, type, serialization_format FROM topics"):
            index.channels[topic_id] = Channel(topic, type_name, encoding, *definitions.get(type_name, ("", b"")))
        builder, row_id, previous_id = BlockBuilder(index), 0, 0
        try:
            for row_id, topic_id, time, size in execute(
                "SELECT id, topic_id, timestamp, length(data) FROM messages ORDER BY id"
            ):
                if ignores_wal and row_id != previous_id + 1:
                    break  # A concurrent checkpoint moved rows between pages, so the scan skips or repeats some.
                builder.add_message(topic_id, time, row_id, row_id + 1, size)
                previous_id = row_id
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_CORRUPT:
                raise
            index.truncation = f"it has no intact row after message {row_id:,}"
        builder.end_block()
