"""Reads and writes the Raft log of a stopped etcd member. No API call gives it without a quorum.

A segment is a sequence of frames: a little-endian 64-bit length, a protobuf record and padding, then zeros.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from coframe.node.etcd.protobuf import Fields, encode_fields
from coframe.protocol.errors import IntegrityError
from coframe.storage.blobs.file_io import DAMAGE_ERRORS
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directory, write_file_atomically

# Record types, and field numbers of walpb.Record, raftpb.Entry, raftpb.HardState, walpb.Snapshot and
# etcdserverpb.Metadata.
METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, CRC_RECORD, SNAPSHOT_RECORD = range(1, 6)
RECORD_TYPE, RECORD_CRC, RECORD_DATA = 1, 2, 3
ENTRY_TYPE, ENTRY_TERM, ENTRY_INDEX, ENTRY_DATA = 1, 2, 3, 4
NORMAL_ENTRY = 0
STATE_COMMIT = 3
SNAPSHOT_INDEX, SNAPSHOT_TERM = 1, 2
METADATA_MEMBER_ID = 1
SNAPSHOT_FILE_CRC, SNAPSHOT_FILE_DATA = 1, 2  # snappb.Snapshot

SECTOR_SIZE = 512
WAL_PATH = Path("member", "wal")
SNAPSHOT_PATH = Path("member", "snap")
DATABASE_PATH = SNAPSHOT_PATH / "db"
FIRST_SEGMENT_NAME = f"{0:016x}-{0:016x}.wal"
SEGMENT_SIZE = 64_000_000  # etcd allocates each segment in advance, so that an fsync changes no file metadata.

Record = tuple[int, bytes]
"""A record's type and data."""


class LogPosition(NamedTuple):
    """Tuple order is Raft's order of logs, from stale to up to date."""

    term: int
    entry_index: int


EMPTY_POSITION = LogPosition(0, 0)


@dataclass
class RaftLog:
    """The newest snapshot's record, and the entries after it."""

    snapshot_position: LogPosition = EMPTY_POSITION
    snapshot: bytes = b""
    entries: list[tuple[LogPosition, bytes]] = field(default_factory=list)

    @property
    def last_position(self) -> LogPosition:
        return self.entries[-1][0] if self.entries else self.snapshot_position

    def may_change_members(self, applied_index: int) -> bool:
        """Return whether the members may change after the entry ``applied_index``."""
        return self.snapshot_position.entry_index > applied_index or any(
            position.entry_index > applied_index and Fields(data).get_integer(ENTRY_TYPE) != NORMAL_ENTRY
            for position, data in self.entries
        )


@contextmanager
def convert_read_errors(path: Path) -> Iterator[None]:
    """Treat a bad sector under ``path`` like changed bytes."""
    try:
        yield
    except OSError as error:
        if error.errno not in DAMAGE_ERRORS:
            raise
        raise IntegrityError(f"{path} is unreadable: {error}") from error


def _extend_crc(crc: int, data: bytes) -> int:
    """Each record's CRC-32C continues the previous one's."""
    return int(google_crc32c.extend(crc, data))


def _has_zero_sector(segment: bytes, start: int, end: int) -> bool:
    sector_starts = range(start - start % SECTOR_SIZE, end, SECTOR_SIZE)
    return not all(any(segment[max(start, offset) : min(end, offset + SECTOR_SIZE)]) for offset in sector_starts)


def _read_records(segment: bytes) -> Iterator[tuple[int, bytes, int]]:
    """Yield each record's type, data and CRC, up to a zero length or a torn write.

    etcd recognizes the latter by an invalid record with a sector of zeros.
    """
    offset = crc = 0
    while length_field := int.from_bytes(segment[offset : offset + 8], "little"):
        start = offset + 8
        end = start + (length_field & (1 << 56) - 1)
        offset = end + (length_field >> 56 & 7)
        if offset > len(segment):
            return
        try:
            record = Fields(segment[start:end])
            record_type, data = record.get_integer(RECORD_TYPE), record.get_bytes(RECORD_DATA)
            stored_crc = record.get_integer(RECORD_CRC)
            crc = stored_crc if record_type == CRC_RECORD and start == 8 else _extend_crc(crc, data)
            if crc != stored_crc:
                raise IntegrityError(f"the record at offset {start} has CRC {crc}, expected {stored_crc}")
        except IntegrityError:
            if _has_zero_sector(segment, start, end):
                return
            raise
        yield record_type, data, crc


def _read_segments(state_directory: Path) -> Iterator[list[Record]]:
    """Only the last segment can be torn: etcd fsyncs a segment and the next one's header before it names the latter.

    That header repeats the last CRC, so it reveals a segment that is missing or ends early.
    """
    last_crc = None
    for path in sorted((state_directory / WAL_PATH).glob("*.wal")):
        try:
            records = list(_read_records(path.read_bytes()))
            if not records:
                raise IntegrityError("it has no header")
            if last_crc not in (None, records[0][2]):
                raise IntegrityError(f"it continues CRC {records[0][2]}, but the previous segment ends at {last_crc}")
        except IntegrityError as error:
            raise IntegrityError(f"{path} is not a valid etcd log segment: {error}") from error
        last_crc = records[-1][2]
        yield [(record_type, data) for record_type, data, _ in records]


def encode_segment(records: Iterable[Record], crc: int = 0) -> bytes:
    """``crc`` is the last one of the previous segment."""
    segment = bytearray()
    for record_type, data in ((CRC_RECORD, b""), *records):
        crc = _extend_crc(crc, data)
        record = encode_fields(record_type, crc, data)
        padding = -len(record) % 8
        segment += (len(record) | (padding and 0x80 | padding) << 56).to_bytes(8, "little") + record + bytes(padding)
    return bytes(segment)


def write_empty_log(state_directory: Path, member_id: int, cluster_id: int) -> None:
    """Make etcd start as the member ``member_id``, which learns everything else from the leader.

    Without a log, etcd takes its ID from the first peer that answers, and a stale one names a removed voter's.
    """
    records = [(METADATA_RECORD, encode_fields(member_id, cluster_id)), (SNAPSHOT_RECORD, encode_fields(0, 0))]
    for path in (SNAPSHOT_PATH, WAL_PATH):
        create_directory(state_directory / path, PRIVATE_DIRECTORY_MODE)
    write_file_atomically(
        path := state_directory / WAL_PATH / FIRST_SEGMENT_NAME, encode_segment(records), PRIVATE_FILE_MODE
    )
    with path.open("r+b") as file:
        os.posix_fallocate(file.fileno(), 0, SEGMENT_SIZE)


def read_log(state_directory: Path) -> RaftLog:
    """Return the log of the member in ``state_directory``, including the entries after its commit index."""
    entries: list[tuple[LogPosition, bytes]] = []
    snapshots, start, commit_index = {EMPTY_POSITION: b""}, EMPTY_POSITION, 0
    for records in _read_segments(state_directory):
        last_state = b""
        for record_type, data in records:
            if record_type == ENTRY_RECORD:
                fields = Fields(data)
                position = LogPosition(fields.get_integer(ENTRY_TERM), fields.get_integer(ENTRY_INDEX))
                # A new leader's entry replaces the old one at its index, and all later ones.
                while entries and entries[-1][0].entry_index >= position.entry_index:
                    entries.pop()
                entries.append((position, data))
            elif record_type == SNAPSHOT_RECORD:
                fields = Fields(data)
                snapshots[LogPosition(fields.get_integer(SNAPSHOT_TERM), fields.get_integer(SNAPSHOT_INDEX))] = data
            elif record_type == STATE_RECORD:
                last_state = data
        commit_index = max(commit_index, Fields(last_state).get_integer(STATE_COMMIT))
        # etcd ignores a snapshot until it has also recorded that the snapshot's index is committed.
        start = max(position for position in snapshots if position.entry_index <= commit_index)
        # A snapshot from the leader also supersedes later entries of earlier terms.
        entries = [item for item in entries if item[0].entry_index > start.entry_index and item[0].term >= start.term]
    return RaftLog(start, snapshots[start], entries)


def read_snapshot(state_directory: Path, position: LogPosition) -> bytes:
    """Return the ``raftpb.Snapshot`` at ``position``. etcd writes its file before the log names it."""
    path = state_directory / SNAPSHOT_PATH / "{:016x}-{:016x}.snap".format(*position)
    try:
        fields = Fields(path.read_bytes())
    except FileNotFoundError:
        raise IntegrityError(f"the log starts at the snapshot {path}, which is missing") from None
    data, expected = fields.get_bytes(SNAPSHOT_FILE_DATA), fields.get_integer(SNAPSHOT_FILE_CRC)
    if not data or (actual := _extend_crc(0, data)) != expected:
        raise IntegrityError(f"{path} has {f'CRC {actual}' if data else 'no data'}, expected CRC {expected}")
    return data


def check_log(state_directory: Path, log: RaftLog) -> None:
    """Raise ``IntegrityError`` if etcd could not replay ``log`` because an entry or its snapshot is missing."""
    for expected, (position, _) in enumerate(log.entries, log.snapshot_position.entry_index + 1):
        if position.entry_index != expected:
            raise IntegrityError(f"the log in {state_directory} has entry {position.entry_index}, expected {expected}")
    if log.snapshot_position != EMPTY_POSITION:
        read_snapshot(state_directory, log.snapshot_position)
        if not (state_directory / DATABASE_PATH).exists():
            raise IntegrityError(f"{state_directory / DATABASE_PATH} is missing")


def read_member_id(state_directory: Path) -> int | None:
    """Return the ID of the member in ``state_directory``, or None if no segment starts with a valid one."""
    for path in (state_directory / WAL_PATH).glob("*.wal"):
        with suppress(IntegrityError), convert_read_errors(path), path.open("rb") as file:
            for record_type, data, _ in _read_records(file.read(SECTOR_SIZE)):
                if record_type == METADATA_RECORD:
                    return Fields(data).get_integer(METADATA_MEMBER_ID)
    return None
