"""A node's copies of the metadata: its member's log, the best of its earlier members, SQLite and the initial records.

A copy is deleted only while a more recent one is on the same disk, so a restart never costs the pool a replica.
"""

import asyncio
import re
import secrets
from collections.abc import Mapping
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Literal, NamedTuple

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.node.etcd.extraction import ReplayTimeoutError, extract_database
from coframe.node.etcd.steps import ResizingStep
from coframe.node.etcd.supervisor_calls import LogSummary
from coframe.node.etcd.write_ahead_log import (
    EMPTY_POSITION,
    WAL_PATH,
    LogPosition,
    check_log,
    convert_read_errors,
    read_log,
)
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.node.state.initial_records import import_records, read_initial_records, split_batches
from coframe.protocol.encoding import (
    Count,
    Digest,
    HashedMessage,
    decode_message,
    derive_bytes,
    hash_message,
)
from coframe.protocol.errors import IntegrityError
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    create_directory,
    fsync_directory,
    write_file_atomically,
)
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.checksums import (
    STAGE_KEY,
    encode_records,
    has_all_checksums,
    verify_records,
    verify_value,
)
from coframe.storage.metadata.sqlite import create_database, delete_database, open_database
from coframe.storage.record_file import decode_record, write_record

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


class EpochFile(HashedMessage, frozen=True):
    """An epoch is the life of one etcd cluster or SQLite database. Each starts from the records of an earlier one."""

    hash_domain = "EpochFile"

    epoch: Count = 0
    is_complete: bool = True  # False while a new cluster's log may lack some of those records.
    version: Literal[1] = 1
    # The epoch, term and index of the log that this one succeeds. It makes that log unnecessary once it reaches them.
    previous_rank: tuple[Count, Count, Count] | UnsetType = UNSET
    checksum: Digest | UnsetType = UNSET  # The hash of the other fields, which only release 0.4.0 wrote.


class StoredLog(NamedTuple):
    """Tuple order is from stale to up to date."""

    epoch: int
    position: LogPosition
    path: Path

    @property
    def rank(self) -> tuple[int, int, int]:
        return self.epoch, *self.position


class LogContent(NamedTuple):
    records: dict[str, bytes]  # Those with which the next epoch starts, verified and without their checksums.
    summary: LogSummary


def encode_epoch_records(records: Mapping[str, bytes], epoch: int) -> dict[str, bytes]:
    return encode_records({**records, EPOCH_KEY: b"%d" % epoch})


async def fetch_epoch(store: MetadataStore) -> int:
    return int(await store.get(EPOCH_KEY) or 0)


async def _fetch_stored_epoch(backend: MetadataStore) -> int:
    """``read_content`` notices a checksum that is missing."""
    return int(verify_value(EPOCH_KEY, await backend.get(EPOCH_KEY) or b"0", requires_checksum=False))


def _decode_legacy_epoch_file(data: bytes) -> EpochFile:
    stored = decode_message(data, EpochFile)
    if stored.checksum not in (UNSET, hash_message(content := replace(stored, checksum=UNSET))):
        raise ValueError("it does not match its checksum")
    return content


def _read_epoch_file(directory: Path) -> EpochFile:
    try:
        with convert_read_errors(path := directory / EPOCH_FILE_NAME):
            return decode_record(path, path.read_bytes(), EpochFile, decode_legacy=_decode_legacy_epoch_file)
    except FileNotFoundError:
        return EpochFile()


def _read_etcd_log(path: Path) -> StoredLog | None:
    with convert_read_errors(path):
        content = _read_epoch_file(path)
        if content.is_complete and (raft_log := read_log(path)).last_position != EMPTY_POSITION:
            check_log(path, raft_log)
            return StoredLog(content.epoch, raft_log.last_position, path)
    return None


def _write_epoch_file(directory: Path, content: EpochFile) -> None:
    create_directory(directory, PRIVATE_DIRECTORY_MODE)
    write_record(directory / EPOCH_FILE_NAME, content)


class LogStore:
    """Except for ``complete_log``, ``retain_log`` and the deletion of other copies, etcd must be stopped."""

    def __init__(self, directory: NodeDirectory, settings: NodeSettings) -> None:
        self._directory = directory
        self._settings = settings
        self._current_path = directory.etcd_state_directory
        self._previous_path = directory.etcd_previous_directory
        self._extraction_lock = asyncio.Lock()
        self._has_replay_timed_out = False

    def read_last_epoch(self) -> int:
        """Return the highest epoch in which this node has started a member."""
        with suppress(IntegrityError):  # The file is then like that of an empty disk.
            return _read_epoch_file(self._directory.etcd_directory).epoch
        return 0

    def _list_etcd_logs(self) -> list[StoredLog]:
        current = None
        try:
            current = _read_etcd_log(self._current_path)
            logs = list(filter(None, (_read_etcd_log(self._previous_path), current)))
        except IntegrityError as error:
            log.error("etcd_log_damaged", error=str(error))
            # Unless the current log has superseded the damaged one, it may be old, and the disk counts as lost.
            previous_rank = _read_epoch_file(self._current_path).previous_rank if current else UNSET
            return [current] if current and previous_rank is not UNSET and current.rank >= previous_rank else []
        return logs

    async def find_best_log(self) -> StoredLog | None:
        logs = await asyncio.to_thread(self._list_etcd_logs)
        if (path := self._directory.database_path).exists():
            async with open_database(path) as store:
                logs.append(StoredLog(await _fetch_stored_epoch(store), EMPTY_POSITION, path))
        if not logs and self._directory.initial_records_path.exists():  # Every store has started from those.
            return StoredLog(0, EMPTY_POSITION, self._directory.initial_records_path)
        return max(logs, default=None)

    async def read_content(self, stored_log: StoredLog) -> LogContent:
        """Raises ``IntegrityError`` if the log is damaged."""
        if stored_log.path == self._directory.initial_records_path:
            revision, stored = 0, await asyncio.to_thread(read_initial_records, self._directory)
        elif stored_log.path == self._directory.database_path:
            async with open_database(stored_log.path) as store:
                await store.check_database()
                revision, stored = 0, await store.get_prefix("")
        else:
            async with self._extraction_lock:
                skips_fsyncs, self._has_replay_timed_out = self._has_replay_timed_out, False
                try:
                    revision, stored = await extract_database(
                        self._directory, self._settings, stored_log.path, skips_fsyncs
                    )
                except ReplayTimeoutError:
                    self._has_replay_timed_out = True
                    raise
        records = await asyncio.to_thread(verify_records, stored)
        if (epoch := records.get(EPOCH_KEY, b"0")) != b"%d" % stored_log.epoch:
            raise IntegrityError(f"its records are of epoch {epoch!r}, but {EPOCH_FILE_NAME} has {stored_log.epoch}")
        records = {key: value for key, value in records.items() if not key.startswith(SUPERVISOR_PREFIX)}
        parts = chain.from_iterable((key.encode(errors="surrogateescape"), records[key]) for key in sorted(records))
        return LogContent(records, LogSummary(revision, derive_bytes("metadata records", *parts).hex()))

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

    def release_preallocated_space(self) -> None:
        """On a full disk, an extraction and the next member need the space that the stopped member has reserved."""
        with suppress(OSError):
            for preallocated_path in (self._current_path / WAL_PATH).glob("[01].tmp"):
                preallocated_path.unlink()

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
        _write_epoch_file(self._current_path, replace(content, previous_rank=best_log.rank if best_log else UNSET))

    def complete_log(self, epoch: int) -> None:
        content = replace(_read_epoch_file(self._current_path), epoch=epoch, is_complete=True)
        _write_epoch_file(self._current_path, content)

    def retain_log(self, path: Path | None = None) -> None:
        """Have a log, by default the current one, renamed instead of deleted. It may have a record's only copy."""
        write_file_atomically((path or self._current_path) / RETENTION_FILE_NAME, b"")

    def delete_database(self) -> None:
        delete_database(self._directory.database_path)

    def delete_initial_records(self) -> None:
        for path in (self._directory.founding_nonce_path, self._directory.initial_records_path):
            path.unlink(missing_ok=True)

    def delete_etcd_logs(self) -> None:
        for path in (self._previous_path, self._current_path):
            self._delete_log(path)

    async def add_missing_checksums(self) -> None:
        """Convert the SQLite database of a release before 0.4.0. ``STAGE_KEY`` is last, so this can be repeated."""
        async with open_database(self._directory.database_path) as store:
            if not has_all_checksums(await store.get(STAGE_KEY)):
                for batch in split_batches(encode_records(verify_records(await store.get_prefix(""))), STAGE_KEY):
                    await store.transact({}, batch)

    async def write_database(self, records: Mapping[str, bytes], epoch: int) -> None:
        """Atomically create the SQLite database of ``epoch``."""
        path = self._directory.database_path
        temporary_path = path.with_name(f".{path.name}.tmp")
        for obsolete_path in (path, temporary_path):
            delete_database(obsolete_path)
        create_database(temporary_path)
        # Closing the last connection moves SQLite's write-ahead log into the file, and fsyncs it.
        async with open_database(temporary_path) as store:
            await import_records(store, encode_epoch_records(records, epoch), EPOCH_KEY)
        temporary_path.rename(path)
        delete_database(temporary_path)
        fsync_directory(path.parent)
        reach_crash_point(ResizingStep.AFTER_DATABASE_WRITTEN)
