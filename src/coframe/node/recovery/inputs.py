"""What members give to a recovery: a newer log, headers, weights, and the administrator's urgent changes."""

import asyncio
import secrets
from collections.abc import Iterable, Iterator, Mapping
from functools import reduce

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.node.recovery.event_records import build_gap_record
from coframe.node.recovery.log_state import RECOVERY_PREFIX, LogTail, format_entry_key
from coframe.node.recovery.mode import InputChanged, Restarted
from coframe.node.recovery.pool_log import PoolLog
from coframe.node.state.change_records import build_held_change_records
from coframe.node.state.ledger import (
    KEY_WITHDRAWAL_PREFIX,
    MEMBER_PREFIX,
    SETTINGS_KEY,
    STATE_KEY,
    RoundState,
    advance_settings,
    withdraws_site_key,
)
from coframe.protocol.administration import Change
from coframe.protocol.api import PoolSettings
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Digest, Message, decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.members import Member, MemberName
from coframe.protocol.pool_log import LogSegment
from coframe.protocol.rounds import Revision, RoundResult
from coframe.protocol.signatures import get_signatures
from coframe.storage.metadata import MetadataStore

HEADER_PREFIX = RECOVERY_PREFIX + "headers/"  # By hash.
WEIGHTS_PREFIX = RECOVERY_PREFIX + "weights/"  # By digest, the references of the supplied weights.
RESULT_COPY_PREFIX = RECOVERY_PREFIX + "results/"  # By hash, each ``SuppliedResult``.
STORAGE_FULL_KEY = RECOVERY_PREFIX + "storage_full"  # The nonce of the epoch in which supplied weights did not fit.
BLOCKED_STEP_KEY = RECOVERY_PREFIX + "blocked_step"  # The same for a blob that a step of the recovery writes.
HELD_PREFIX = RECOVERY_PREFIX + "held/"
BACKUP_RETENTION_KEY = RECOVERY_PREFIX + "retention"  # In decimal: the pool's ``retention_round_count`` at the backup.
LOST_REPORTS_KEY = RECOVERY_PREFIX + "lost_reports"  # The rounds whose reports the backup lacks, ascending.
MAX_BATCH_RECORD_COUNT = 1000
MAX_BATCH_BYTES = 1 << 20


class HeldChange(Message, frozen=True):
    """An administrator's change during a recovery. It applies to whichever log the pool adopts."""

    administrator_key: Digest | None  # The change is void if that log has withdrawn this key. None in a restore.
    revoked_names: tuple[MemberName, ...] = ()
    last_round: Count | None = None  # A pause.
    administrator: Member | None = None  # The one that a restore enrolls.
    records: dict[str, str] | UnsetType = UNSET  # Its events, and its changes of the readers.
    request: SignedRequest | UnsetType = UNSET  # The administrator's, or in a restore the root's.


class SuppliedResult(Message, frozen=True):
    """From a site's copy of an ended round, whose blobs are stored apart from the submissions."""

    result: RoundResult
    previous_report: BlobRef | None


def build_held_record(change: HeldChange, sequence: int | None = None) -> dict[str, bytes]:
    """The keys sort by ``sequence``, that of the log state which the write replaces. It is None in a restore.

    A restore's change sorts first, and then those of release 0.5.0, whose keys start with a public key.
    """
    value = encode_message(change)
    return {f"{HELD_PREFIX}{'-' if sequence is None else f'sequence-{sequence:020d}'}/{hash_bytes(value)}": value}


def apply_held_changes(records: Mapping[str, bytes], changes: Iterable[HeldChange]) -> dict[str, bytes]:
    """Return the logged ``records`` after ``changes``."""
    updated = dict(records)
    for change in changes:
        members = {
            key: decode_message(value, Member) for key, value in updated.items() if key.startswith(MEMBER_PREFIX)
        }
        administrator_keys = {member.public_key for member in members.values() if member.is_active_administrator}
        if change.administrator_key not in (None, *administrator_keys):
            continue
        updated |= {key: value.encode() for key, value in (change.records or {}).items()}
        revoked_keys = sorted(members.keys() & {MEMBER_PREFIX + name for name in change.revoked_names})
        written = [
            *filter(None, [change.administrator]),
            *(replace(members[key], is_revoked=True) for key in revoked_keys),
        ]
        writes = tuple((old, new) for new in written if (old := members.get(MEMBER_PREFIX + new.name)) != new)
        updated |= {MEMBER_PREFIX + member.name: encode_message(member) for _, member in writes}
        if withdrawn_names := [new.name for old, new in writes if withdraws_site_key(old, new)]:
            round_number = decode_message(updated[STATE_KEY], RoundState).round_number
            updated |= {KEY_WITHDRAWAL_PREFIX + name: b"%d" % round_number for name in withdrawn_names}
        settings = decode_message(updated[SETTINGS_KEY], PoolSettings)
        last_round = change.last_round
        if is_pause := last_round is not None and (settings.last_round is None or settings.last_round > last_round):
            paused = advance_settings(settings, replace(settings, last_round=change.last_round))
            updated[SETTINGS_KEY] = encode_message(paused)
        if change.request is not UNSET and (writes or is_pause):
            updated |= build_held_change_records(updated, Change(change.request, writes))
    return updated


def split_records(records: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    """Yield ``records`` in order, in batches that each fit a transaction."""
    batch: dict[str, bytes] = {}
    byte_count = 0
    for key, value in records.items():
        if len(batch) == MAX_BATCH_RECORD_COUNT or (batch and byte_count + len(value) > MAX_BATCH_BYTES):
            yield batch
            batch, byte_count = {}, 0
        batch[key] = value
        byte_count += len(value)
    if batch:
        yield batch


def build_entry_records(segment: LogSegment) -> tuple[LogTail, dict[str, bytes]]:
    """Return the tail of a log that has a snapshot, and the records of its entries from the newest snapshot on."""
    entries, signers = segment.entries, tuple(sorted(filter(None, get_signatures(segment.head))))
    kept = entries[max(offset for offset, entry in enumerate(entries) if entry.is_snapshot) :]
    records = {format_entry_key(entry.index, hash_message(entry)): encode_message(entry) for entry in kept}
    return replace(reduce(LogTail.extend, kept, LogTail()), is_adopted=True, head_signers=signers), records


async def adopt_segment(metadata: MetadataStore, log: PoolLog, segment: LogSegment) -> None:
    """Make the verified ``segment`` the pool's log, if it is later. A serving pool then enters a recovery."""
    head = segment.head.message
    while (state := await log.refresh()).tail.is_behind(head.position):
        tail, records = await asyncio.to_thread(build_entry_records, segment)
        for batch in split_records(records):  # No reader reaches them before the tail does.
            await metadata.transact({}, batch)
        final_index = max(head.final_index, state.final_index if state.tail.epoch == head.epoch else 0)
        is_superseded = state.is_serving or head.epoch >= state.mode.epoch
        event = Restarted(secrets.token_hex(32), head.epoch) if is_superseded else InputChanged()
        record = build_gap_record(state.tail.index, tail.snapshot_index)
        unstored_index = tail.index if tail.index > final_index else UNSET  # A site may have sent the segment.
        updated = replace(state.apply_event(event), tail=tail, final_index=final_index, unstored_index=unstored_index)
        if unstored_index is UNSET:
            updated = replace(updated, unstored_administrators=UNSET)
        await log.swap_state(state, updated, record)


async def store_inputs(log: PoolLog, records: Mapping[str, bytes], outdated_revision: int | None = None) -> None:
    """Add ``records`` to the recovery, and have it plan again.

    A serving pool ignores them, unless they continue ``outdated_revision`` and that is still its head.
    """
    while not (state := await log.refresh()).is_serving or (state.final_revision, state.pending) == (
        outdated_revision,
        None,
    ):
        event = Restarted(secrets.token_hex(32)) if state.is_serving else InputChanged()
        if await log.swap_state(state, state.apply_event(event), records):
            return


async def hold_change(log: PoolLog, change: HeldChange) -> bool:
    """Apply ``change`` to the stored records now, and to each adopted log later. Return False if the pool is serving.

    It does not wait for an adoption: restored nodes cannot read the log until their keys are certified.
    """
    while not (state := await log.refresh()).is_serving:
        stored = await log.read_logged_records()
        puts = {key: value for key, value in apply_held_changes(stored, [change]).items() if stored.get(key) != value}
        if await log.swap_state(
            state, state.apply_event(InputChanged()), puts | build_held_record(change, state.sequence)
        ):
            return True
    return False


async def read_held_changes(metadata: MetadataStore) -> list[HeldChange]:
    return [decode_message(value, HeldChange) for value in (await metadata.get_prefix(HELD_PREFIX)).values()]


async def read_held_revocations(metadata: MetadataStore) -> frozenset[str]:
    return frozenset(name for change in await read_held_changes(metadata) for name in change.revoked_names)


async def read_supplied_headers(metadata: MetadataStore) -> list[Revision]:
    return [decode_message(value, Revision) for value in (await metadata.get_prefix(HEADER_PREFIX)).values()]


async def read_supplied_results(metadata: MetadataStore) -> list[SuppliedResult]:
    return [decode_message(value, SuppliedResult) for value in (await metadata.get_prefix(RESULT_COPY_PREFIX)).values()]


async def list_supplied_weights(metadata: MetadataStore) -> list[BlobRef]:
    """Return the weights that a recovering pool has received, and that no report names yet."""
    return [decode_message(value, BlobRef) for value in (await metadata.get_prefix(WEIGHTS_PREFIX)).values()]
