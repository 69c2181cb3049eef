"""rosbag2's SQLite storage."""

import fcntl
import os
import struct
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import apsw

from coframe.datasets.disk_cache import mark_read_uncacheable
from coframe.datasets.reader import LogError
from coframe.datasets.ros.container import BlockBuilder, Channel, ContainerIndex
from coframe.datasets.store import StorePath

_FLOCK = struct.Struct("hhqqi0q")  # Linux's struct flock: type, whence, start, length, pid.
_VFS_NAME = "coframe-read-only"
_STORE_VFS_NAME = "coframe-store"
_SHARED_LOCK_RANGE = 0x40000002, 510  # Start and length. A connection in WAL mode locks it until it closes.


def _is_open_in_other_process(path: Path) -> bool:
    """Query SQLite's shared lock without taking it."""
    with suppress(OSError), path.open("rb") as file:
        request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, *_SHARED_LOCK_RANGE, 0)
        return bool(_FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, request))[0] != fcntl.F_UNLCK)
    return False


def _is_cut_short(path: Path) -> bool:
    with path.open("rb") as file:
        header = file.read(32)
    page_size, page_count = int.from_bytes(header[16:18]), int.from_bytes(header[28:32])
    return path.stat().st_size < page_count * (1 << 16 if page_size == 1 else page_size)


class _ReadOnlyVfs(apsw.VFS):
    """Opens the database and its write-ahead log without write access or locks, and creates and deletes nothing."""

    def __init__(self) -> None:
        super().__init__(_VFS_NAME, "unix-none")

    def xOpen(self, name: Any, flags: list[int]) -> apsw.VFSFile:  # noqa: N802 (SQLite's name)
        # The file types are replaced too: SQLite calls fchmod and fchown on a write-ahead log.
        read_flags = [apsw.SQLITE_OPEN_READONLY | apsw.SQLITE_OPEN_SUBJOURNAL, 0]
        file = apsw.VFSFile("unix-none", name, read_flags)
        flags[1] = read_flags[1]
        return file

    def xDelete(self, filename: str, syncdir: bool) -> None:  # noqa: N802
        pass


class _StoreDatabaseFile:
    """The methods that SQLite calls on an immutable database."""

    def __init__(self, path: Path) -> None:
        self._file, self._size = path.open("rb"), path.stat().st_size

    def xRead(self, amount: int, offset: int) -> bytes:  # noqa: N802
        self._file.seek(offset)
        return self._file.read(amount)

    def xFileSize(self) -> int:  # noqa: N802
        return self._size

    def xFileControl(self, operation: int, pointer: int) -> bool:  # noqa: N802
        return False

    def xClose(self) -> None:  # noqa: N802
        self._file.close()


class _StoreVfs(apsw.VFS):
    def __init__(self) -> None:
        super().__init__(_STORE_VFS_NAME, "unix-none")

    def xOpen(self, name: Any, flags: list[int]) -> Any:  # noqa: N802
        flags[1] = apsw.SQLITE_OPEN_READONLY
        return _StoreDatabaseFile(StorePath(name.uri_parameter("url")))


_VFS_INSTANCES = _ReadOnlyVfs(), _StoreVfs()  # Registered while they are referenced.


def _open_database(path: Path, parameters: str) -> apsw.Connection:
    if isinstance(path, StorePath):
        uri = f"file:/object?{parameters}&vfs={_STORE_VFS_NAME}&url={quote(str(path))}"
    else:
        uri = f"{path.absolute().as_uri()}?{parameters}"
    database = apsw.Connection(uri, apsw.SQLITE_OPEN_READONLY | apsw.SQLITE_OPEN_URI)
    database.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
    # The first keeps the log's index in memory instead of a -shm file. Without the second, SQLite refuses every query
    # on a file that is shorter than its header says.
    database.execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA writable_schema = ON").fetchall()
    return database


class SqliteContainer:
    """A block is a range of row ids."""

    def __init__(self, path: Path) -> None:
        wal_path = path.with_name(f"{path.name}-wal")
        if isinstance(path, StorePath) and wal_path.exists() and wal_path.stat().st_size:
            raise LogError(
                f"{path} has a write-ahead log, which is not read in an object store; run a checkpoint first"
            )
        # An immutable database takes no lock and needs no writable directory, but ignores the write-ahead log.
        self._path, self._database = path, _open_database(path, "immutable=1")
        weakref.finalize(self, self._database.close)
        self._lock, self._is_cut = threading.Lock(), _is_cut_short(path) and not wal_path.exists()

    @contextmanager
    def _connect(self) -> Iterator[tuple[apsw.Connection, bool]]:
        """Yield a connection, and whether it ignores a write-ahead log.

        That log is read without a lock, and therefore only if no other process has the file open, as after a recorder
        was killed.
        """
        with self._lock:
            has_wal = not isinstance(self._path, StorePath) and Path(f"{self._path}-wal").exists()
            is_recording = has_wal and _is_open_in_other_process(self._path)
            if is_recording or not has_wal:
                yield self._database, is_recording
                return
            with closing(_open_database(self._path, f"vfs={_VFS_NAME}")) as database:
                yield database, False

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        query = (
            f"SELECT id, topic_id, timestamp, CASE WHEN topic_id IN ({','.join('?' * len(channel_ids))}) THEN data END "
            "FROM messages WHERE id >= ? AND id < ? ORDER BY id"
        )
        with self._connect() as (database, ignores_wal):
            rows: list[Any] = database.execute(query, (*channel_ids, start, stop)).fetchall()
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

    def _index_messages(self, database: apsw.Connection, index: ContainerIndex, ignores_wal: bool) -> None:
        execute, definitions = database.execute, {}
        if execute("SELECT 1 FROM sqlite_master WHERE name = 'message_definitions'").fetchone():  # Since ROS 2 Iron.
            rows = execute("SELECT topic_type, encoding, encoded_message_definition FROM message_definitions")
            definitions = {type_name: (encoding, text.encode()) for type_name, encoding, text in rows}
        for topic_id, topic, type_name, encoding in execute("SELECT id, name, type, serialization_format FROM topics"):
            index.channels[topic_id] = Channel(topic, type_name, encoding, *definitions.get(type_name, ("", b"")))
        # A row of a cut file can be listed although its data are absent, and `substr` reads them.
        is_cut = self._is_cut
        size_expression = "length(substr(data, 1))" if is_cut else "length(data)"
        builder, pending = BlockBuilder(index), list[Any]()
        try:
            for row in execute(f"SELECT topic_id, timestamp, id, id + 1, {size_expression} FROM messages ORDER BY id"):
                if ignores_wal and row[2] != (pending[3] if pending else 1):
                    break  # A concurrent checkpoint moved rows between pages, so the scan skips or repeats some.
                if pending:
                    builder.add_message(*pending)
                pending = list(row)
        except apsw.CorruptError:
            is_cut = True
        if is_cut:  # SQLite fills a partial page with zeros, so the last row is omitted.
            index.truncation = f"it has no intact row from message {pending[2] if pending else 1:,} on"
        elif pending:
            builder.add_message(*pending)
        builder.end_block()
