"""Turns one member's log into the records that result from all of its entries, committed or not.

etcd does the work, on a copy whose log ends with membership changes that leave one new member. ``--force-new-cluster``
cannot: it drops the entries after the stored commit index, and 3.4.16 panics on a log that has added a learner.
"""

import asyncio
import re
import secrets
import shutil
from contextlib import aclosing
from pathlib import Path
from typing import NamedTuple

import msgspec

from coframe.node.etcd import write_ahead_log as wal
from coframe.node.etcd.process import EtcdExitError, EtcdVersionError, build_standalone_options, run_etcd
from coframe.node.etcd.protobuf import Fields, encode_fields, iterate_fields
from coframe.node.etcd.quorum import fetch_revision, wait_for_quorum
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.storage.files import PRIVATE_DIRECTORY_MODE
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

REPLAY_TIMEOUT_S = 300.0
# Values of raftpb.EntryType and raftpb.ConfChangeType, and a field number of raftpb.ConfChange.
MEMBERSHIP_ENTRY = 1
ADD_MEMBER, REMOVE_MEMBER = 0, 1
CHANGE_MEMBER_ID = 3
# raftpb.Snapshot.metadata and raftpb.SnapshotMetadata.conf_state; then voters and learners.
CONFIGURATION_FIELD_PATH = (2, 1)
MEMBER_ID_FIELDS = (1, 2)
# Causes of a crash for which the log is not to blame.
ENVIRONMENT_ERROR_PATTERN = re.compile(
    "no space left|quota exceeded|out of memory|cannot allocate|too many open files|failed to create new OS thread"
    "|resource temporarily unavailable|permission denied|read-only file system"
)


class ReplayTimeoutError(CoframeError):
    pass


class ExtractedDatabase(NamedTuple):
    revision: int  # etcd's count of successful writes.
    records: dict[str, bytes]  # As they are stored.


def _list_member_ids(state_directory: Path, log: wal.RaftLog) -> set[int]:
    """Return every ID that the log mentions. etcd ignores the removal of one that is not a member."""
    member_ids = set()
    if log.snapshot_position != wal.EMPTY_POSITION:
        data = wal.read_snapshot(state_directory, log.snapshot_position)
        for number in CONFIGURATION_FIELD_PATH:
            data = Fields(data).get_bytes(number)
        member_ids = {int(value) for number, value in iterate_fields(data) if number in MEMBER_ID_FIELDS}
    for _, data in log.entries:
        if (entry := Fields(data)).get_integer(wal.ENTRY_TYPE) == MEMBERSHIP_ENTRY:
            member_ids.add(Fields(entry.get_bytes(wal.ENTRY_DATA)).get_integer(CHANGE_MEMBER_ID))
    return member_ids


def write_standalone_copy(state_directory: Path, output_directory: Path) -> None:
    log = wal.read_log(state_directory)
    # A new ID, because the log may contain the removal of the member that wrote it.
    member_id, cluster_id = secrets.randbits(63), secrets.randbits(63)
    member = msgspec.json.encode({"id": member_id, "peerURLs": ["unix://standalone:0"]})
    changes = [encode_fields(0, ADD_MEMBER, member_id, member)]
    changes += [encode_fields(0, REMOVE_MEMBER, old_id) for old_id in _list_member_ids(state_directory, log)]
    term, last_index = log.last_position
    records = [
        (wal.METADATA_RECORD, encode_fields(member_id, cluster_id)),
        (wal.SNAPSHOT_RECORD, log.snapshot),
        *((wal.ENTRY_RECORD, data) for _, data in log.entries),
        *(
            (wal.ENTRY_RECORD, encode_fields(MEMBERSHIP_ENTRY, term, index, change))
            for index, change in enumerate(changes, last_index + 1)
        ),
        (wal.STATE_RECORD, encode_fields(term, 0, last_index + len(changes))),
    ]
    output_directory.mkdir(PRIVATE_DIRECTORY_MODE)
    (output_directory / wal.SNAPSHOT_PATH).mkdir(parents=True)
    for path in filter(Path.is_file, (state_directory / wal.SNAPSHOT_PATH).iterdir()):
        shutil.copyfile(path, output_directory / wal.SNAPSHOT_PATH / path.name)
    (output_directory / wal.WAL_PATH).mkdir()
    (output_directory / wal.WAL_PATH / wal.FIRST_SEGMENT_NAME).write_bytes(wal.encode_segment(records))


async def extract_database(
    directory: NodeDirectory, settings: NodeSettings, state_directory: Path, skips_fsyncs: bool = False
) -> ExtractedDatabase:
    """``state_directory`` is only read. Raises ``IntegrityError`` if it is unreadable, or crashes etcd."""
    copy_directory = directory.etcd_directory / "extraction"
    shutil.rmtree(copy_directory, ignore_errors=True)
    try:
        with wal.convert_read_errors(state_directory):
            await asyncio.to_thread(write_standalone_copy, state_directory, copy_directory)
        options = build_standalone_options(directory, settings, copy_directory)
        if skips_fsyncs:  # The copy is deleted afterwards. etcd has this option from 3.4.10 on.
            options = {**options, "unsafe-no-fsync": "true"}
        async with (
            run_etcd(settings.etcd.executable, options, copy_directory) as process,
            aclosing(EtcdGateway.connect_socket(copy_directory / directory.etcd_member_socket_path.name)) as gateway,
        ):

            async def read_database() -> ExtractedDatabase:
                await wait_for_quorum(gateway)
                return ExtractedDatabase(await fetch_revision(gateway), await EtcdStore(gateway).get_prefix(""))

            async with asyncio.timeout(REPLAY_TIMEOUT_S):
                return await process.run_while_alive(read_database())
    except TimeoutError:
        # A local failure, so that the next founding prefers an equally recent log of another node.
        raise ReplayTimeoutError(
            f"etcd did not replay {state_directory} in {REPLAY_TIMEOUT_S:g} s; check the speed of this node's disk"
        ) from None
    except EtcdExitError as error:
        if "cannot be downgraded" in str(error) or "invalid downgrade" in str(error):
            message = f"a later version of etcd has written {state_directory}; install that version: {error}"
            raise EtcdVersionError(message) from error
        if error.crash_line is None or ENVIRONMENT_ERROR_PATTERN.search(str(error)):
            raise
        raise IntegrityError(str(error)) from error
    finally:
        shutil.rmtree(copy_directory, ignore_errors=True)
