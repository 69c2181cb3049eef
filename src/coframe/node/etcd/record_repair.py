"""Rebuilds the damaged records of a single node from their second copies. With etcd, the other members have those."""

import asyncio
from collections.abc import Iterable, Iterator
from contextlib import suppress

import structlog

from coframe.formats import get_round_format
from coframe.node.keys.key_files import read_trust_chain, update_node_keys
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.node_directory import NodeDirectory
from coframe.node.recovery.entry_content import decrypt_content
from coframe.node.recovery.log_state import ENTRY_PREFIX, REPLY_PREFIX
from coframe.node.runtime import build_peer_network
from coframe.node.settings import load_settings, read_node_set
from coframe.node.state.damaged_records import DAMAGE_KEY, record_damage
from coframe.node.state.ledger import (
    LOGGED_PREFIXES,
    MEMBER_KEY_PREFIX,
    MEMBER_PREFIX,
    RESULT_PREFIX,
    REVISION_PREFIX,
    STATE_KEY,
    RoundState,
)
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member
from coframe.protocol.pool_log import LogEntry
from coframe.protocol.rounds import Revision, RoundReport, RoundResult
from coframe.protocol.trust import TrustRoot
from coframe.storage.blobs import BlobStore
from coframe.storage.metadata.checksums import (
    STAGE_KEY,
    TRAILER_SIZE,
    ChecksumStore,
    Records,
    append_checksum,
    has_all_checksums,
    is_intact,
    verify_value,
)
from coframe.storage.metadata.sqlite import SqliteStore, open_database

log = structlog.get_logger()


def _open_blobs(directory: NodeDirectory) -> BlobStore:
    settings = load_settings(directory.path)
    network = build_peer_network(directory, settings, read_node_set(directory.path))
    return BlobStore(directory.blobs_directory, network, settings.storage)


def _select_values(intact: Records, prefix: str) -> list[bytes]:
    return [value for key, value in intact.items() if key.startswith(prefix)]


async def _read_revision(directory: NodeDirectory, intact: Records, number: int) -> Revision | None:
    if number == 0:
        return directory.load_pool_record().genesis
    if STATE_KEY in intact and (head := decode_message(intact[STATE_KEY], RoundState).head).number == number:
        return head
    for value in _select_values(intact, RESULT_PREFIX):
        if (result := decode_message(value, RoundResult)).head_revision == number:  # The first one has published it.
            async with _open_blobs(directory) as blobs:
                revision = decode_message(await blobs.read_blob(result.report), RoundReport).revision
            return revision if revision is not None and revision.number == number else None
    return None


async def _list_results(directory: NodeDirectory, intact: Records, round_number: int) -> list[RoundResult]:
    """Return a result for each local report of the round. An attempt that did not end the round also leaves one."""
    results = []
    async with _open_blobs(directory) as blobs:
        references: set[BlobRef] = {piece.blob for piece in blobs.directory.list_pieces(round_number)}
        for blob in (item for item in references if item.kind is BlobKind.RECORD):
            with suppress(CoframeError):
                report = decode_message(await blobs.read_blob(blob), RoundReport)
                head = report.revision or await _read_revision(directory, intact, report.record.parent_revision)
                if head is not None:
                    results.append(get_round_format(report.record.version).records.build_result(report, blob, head))
    return results


def _list_logged_values(directory: NodeDirectory, intact: Records, key: str) -> Iterator[bytes]:
    """Yield each value that an intact log entry has for ``key``, the newest first."""
    chain, keys = read_trust_chain(directory), NodeKeys(directory.load_secrets().get_shared_key())
    if chain is not None:
        certified = update_node_keys(directory, 0, chain.key_set.message, None).certified
        keys.adopt_keys(TrustRoot.from_confirmed_chain(chain.pool_id, chain), certified)
    for value in filter(None, reversed(_select_values(intact, ENTRY_PREFIX))):
        entry = decode_message(value, LogEntry)
        if key in (records := decrypt_content(keys.get_data_key(entry.key_version), entry.ciphertext).records):
            yield records[key].encode()


def _select_match(key: str, damaged: bytes, candidates: Iterable[bytes]) -> bytes | None:
    """What remains of the stored value, or of its checksum, tells which of the ``candidates`` it was."""
    for value in candidates:
        is_prefix = damaged.startswith(value) and len(damaged) <= len(value) + TRAILER_SIZE
        if is_prefix or damaged.endswith(append_checksum(key, value)[-TRAILER_SIZE:]):
            return value
    return None


async def _rebuild_value(directory: NodeDirectory, intact: Records, key: str, damaged: bytes) -> bytes | None:
    """Derive the value of ``key`` from the ``intact`` records, the reports and the node directory."""
    if key.startswith((ENTRY_PREFIX, REPLY_PREFIX)):
        return b""  # A snapshot replaces the entries, and the witness reports again.
    if key.startswith(REVISION_PREFIX):
        revision = await _read_revision(directory, intact, int(key.removeprefix(REVISION_PREFIX)))
        return None if revision is None else encode_message(revision)
    if key.startswith(RESULT_PREFIX):
        results = await _list_results(directory, intact, int(key.removeprefix(RESULT_PREFIX)))
        return _select_match(key, damaged, map(encode_message, results))
    if key.startswith(LOGGED_PREFIXES):
        return _select_match(key, damaged, _list_logged_values(directory, intact, key))
    if key.startswith(MEMBER_KEY_PREFIX):
        members = (decode_message(value, Member) for value in _select_values(intact, MEMBER_PREFIX))
        return next((item.name.encode() for item in members if MEMBER_KEY_PREFIX + str(item.public_key) == key), None)
    return None


def _partition_records(records: Records) -> tuple[Records, Records]:
    """Return the intact values without their checksums, and the damaged ones as they are stored."""
    requires_checksum = has_all_checksums(records.get(STAGE_KEY))
    damaged = {key: stored for key, stored in records.items() if not is_intact(key, stored, requires_checksum)}
    return {key: verify_value(key, stored, False) for key, stored in records.items() if key not in damaged}, damaged


async def _repair_records(directory: NodeDirectory, database: SqliteStore) -> list[str]:
    """Return the keys of the records that remain damaged."""
    intact, damaged = await asyncio.to_thread(_partition_records, await database.get_prefix(""))
    remaining_keys = []
    for key, stored in damaged.items():  # In the order of the keys, so the results precede the revisions.
        value, change = None, await database.get_last_change(key)
        if change is not None and is_intact(key, change):
            value = verify_value(key, change)
        else:
            with suppress(CoframeError, OSError, ValueError):  # The last for a damaged key.
                value = await _rebuild_value(directory, intact, key, stored)
        if value is None:
            remaining_keys.append(key)
        elif await database.transact({key: stored}, {key: append_checksum(key, value)}):
            log.error("metadata_record_rebuilt", key=key, advice="check this node's disk")
            intact[key] = value
    return remaining_keys


async def repair_database(directory: NodeDirectory) -> None:
    """Before a start, rebuild what has a second copy. The start's own checks then report any other damage."""
    if directory.database_path.exists():
        with suppress(CoframeError):
            async with open_database(directory.database_path) as database:
                await database.check_database()
                await _repair_records(directory, database)


async def scrub_database(directory: NodeDirectory, database: SqliteStore) -> None:
    """Rebuild what has a second copy, and let no round open while any other record is damaged."""
    keys = [key for key in await _repair_records(directory, database) if key != DAMAGE_KEY]
    if keys:
        log.error("metadata_record_damaged", keys=list(map(ascii, keys)), advice="restore a backup")
    if keys or await database.get(DAMAGE_KEY) is not None:
        await record_damage(ChecksumStore(database), keys)
