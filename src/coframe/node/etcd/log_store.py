"""A node's copies of the metadata: its member's log, the best log of its earlier members, and the SQLite database.

A copy is deleted only while a more recent one is on the same disk, so a restart never costs the pool a replica.
"""

import asyncio
import re
import secrets
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple

import structlog

from coframe.node.etcd.extraction import extract_records
from coframe.node.etcd.steps import ResizingStep
from coframe.node.etcd.write_ahead_log import EMPTY_POSITION, WAL_PATH, LogPosition, check_log, read_log
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.node.state.initial_records import import_records
from coframe.protocol.encoding import Count, Message, encode_message
from coframe.protocol.errors import IntegrityError
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    create_directory,
    fsync_directory,
    read_message_file,
    write_file_atomically,
)
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.sqlite import SqliteStore, create_database

SUPERVISOR_PREFIX = "supervisor/"  # Records that do not outlive their epoch.
EPOCH_KEY = f"{SUPERVISOR_PREFIX}epoch"  # In decimal, and written after all other records. Absent in epoch 0.
EPOCH_FILE_NAME = "epoch.json"
DISCARDED_PREFIX = "discarded-"
RETAINED_PREFIX = "retained-"
RETENTION_FILE_NAME = "retain"
LOG_ENTRY_PATTERN = re.compile(
    r"""\.?epoch\.json(\.\w+\.tmp)? | member
    | member/wal(\.tmp)? (/([-0-9a-f]{33}\.wal(\.broken)? | [01]\.tmp))?
    | member/snap (/([-0-9a-f]{16,33}\.snap(\.db|\.broken)? | db(\.tmp[.0-9]*)? | tmp[0-9]+))?""",
    re.VERBOSE,
)
"""What the supervisor and etcd create in a log's directory."""

log = structlog.get_logger()


class EpochFile(Message, frozen=True):
    """An epoch is the life of one etcd cluster or SQLite database. Each starts from the records of an earlier one."""

    epoch: Count = 0
    is_complete: bool = True  # False while a new cluster's log may lack some of those records.
    version: Literal[1] = 1


class StoredLog(NamedTuple):
    """Tuple order is from stale to up to date."""

    epoch: int
    position: LogPosition
    path: Path


async def fetch_epoch(store: MetadataStore) -> int:
    return int(await store.get(EPOCH_KEY) or 0)


def _read_epoch_file(directory: Path) -> EpochFile:
    try:
        return read_message_file(directory / EPOCH_FILE_NAME, EpochFile)
    except FileNotFoundError:
        return EpochFile()


def _write_epoch_file(directory: Path, content: EpochFile) -> None:
    create_directory(directory, PRIVATE_DIRECTORY_MODE)
    write_file_atomically(directory / EPOCH_FILE_NAME, encode_message(content))


@asynccontextmanager
async def _open_database(path: Path) -> AsyncIterator[MetadataStore]:
    store = SqliteStore(path)
    try:
        yield store
    finally:
        await store.close()


def _delete_database(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


class LogStore:
    """Except for ``complete_log``, ``retain_log`` and ``delete_database``, the methods require that etcd is stopped."""

    def __init__(self, directory: NodeDirectory, settings: NodeSettings) -> None:
        self._directory = directory
        self._settings = settings
        self._current_path = directory.etcd_state_directory
        self._previous_path = directory.etcd_previous_directory

    def read_last_epoch(self) -> int:
        """Return the highest epoch in which this node has started a member."""
        with suppress(IntegrityError):  # The file is then like that of an empty disk.
            return _read_epoch_file(self._directory.etcd_directory).epoch
        return 0

    def _list_etcd_logs(self) -> list[StoredLog]:
        logs = []
        try:
            for path in (self._previous_path, self._current_path):
                if (content := _read_epoch_file(path)).is_complete and (
                    raft_log := read_log(path)
                ).last_position != EMPTY_POSITION:
                    check_log(path, raft_log)
                    logs.append(StoredLog(content.epoch, raft_log.last_position, path))
        except IntegrityError as error:
            # The other log may be old, so the disk counts as lost.
            log.error("etcd_log_damaged", error=str(error))
            return []
        return logs

    async def find_best_log(self) -> StoredLog | None:
        logs = await asyncio.to_thread(self._list_etcd_logs)
        if (path := self._directory.database_path).exists():
            async with _open_database(path) as store:
                logs.append(StoredLog(await fetch_epoch(store), EMPTY_POSITION, path))
        return max(logs, default=None)

    async def read_records(self, stored_log: StoredLog) -> dict[str, bytes]:
        """Return the records with which the next epoch starts."""
        if stored_log.path == self._directory.database_path:
            async with _open_database(stored_log.path) as store:
                records = await store.get_prefix("")
        else:
            records = await extract_records(self._directory, self._settings, stored_log.path)
        return {key: value for key, value in records.items() if not key.startswith(SUPERVISOR_PREFIX)}

    def _delete_log(self, path: Path) -> None:
        """The rename ensures that a crash leaves all of the log or none. An operator's files in it are kept."""
        prefix = RETAINED_PREFIX if (path / RETENTION_FILE_NAME).exists() else DISCARDED_PREFIX
        with suppress(FileNotFoundError):
            path.rename(path.with_name(f"{prefix}{secrets.token_hex(8)}"))
            fsync_directory(path.parent)
        for directory in list(path.parent.glob(DISCARDED_PREFIX + 16 * "[0-9a-f]")):
            for entry in sorted(directory.rglob("*"), reverse=True):
                if LOG_ENTRY_PATTERN.fullmatch(str(entry.relative_to(directory))):
                    with suppress(OSError):
                        (entry.rmdir if entry.is_dir() else entry.unlink)()
            with suppress(OSError):
                directory.rmdir()

    def start_log(self, best_log: StoredLog | None, content: EpochFile) -> None:
        """Give the next member an empty directory, and keep ``best_log``."""
        if content.epoch > self.read_last_epoch():
            _write_epoch_file(self._directory.etcd_directory, EpochFile(content.epoch))
        if best_log is not None and best_log.path == self._current_path:
            self._delete_log(self._previous_path)
            self._current_path.rename(self._previous_path)
            for preallocated_path in (self._previous_path / WAL_PATH).glob("[01].tmp"):
                preallocated_path.unlink()
        else:
            self._delete_log(self._current_path)
            if best_log is None:  # A damaged log would make this disk count as lost at every later start.
                self._delete_log(self._previous_path)
        _write_epoch_file(self._current_path, content)

    def complete_log(self, epoch: int) -> None:
        _write_epoch_file(self._current_path, EpochFile(epoch))

    def retain_log(self) -> None:
        """Have the current log renamed instead of deleted, since it may be the only intact copy of a record."""
        write_file_atomically(self._current_path / RETENTION_FILE_NAME, b"")

    def delete_database(self) -> None:
        _delete_database(self._directory.database_path)

    def delete_etcd_logs(self) -> None:
        for path in (self._previous_path, self._current_path):
            self._delete_log(path)

    async def write_database(self, records: Mapping[str, bytes], epoch: int) -> None:
        """Atomically create the SQLite database of ``epoch``."""
        path = self._directory.database_path
        temporary_path = path.with_name(f".{path.name}.tmp")
        for obsolete_path in (path, temporary_path):
            _delete_database(obsolete_path)
        create_database(temporary_path)
        # Closing the last connection moves SQLite's write-ahead log into the file, and fsyncs it.
        async with _open_database(temporary_path) as store:
            await import_records(store, {**records, EPOCH_KEY: b"%d" % epoch}, EPOCH_KEY)
        temporary_path.rename(path)
        fsync_directory(path.parent)
        reach_crash_point(ResizingStep.AFTER_DATABASE_WRITTEN)
