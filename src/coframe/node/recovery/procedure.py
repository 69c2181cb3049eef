"""The steps of a recovery: install the adopted log, count the promises, and start the epoch.

Any node can make a step. Each of its writes advances the log state's sequence, so of two concurrent attempts only one
continues, and a new input ends the attempt that did not see it.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import structlog
from msgspec import UNSET
from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.node.recovery.chain_plan import ChainChanges, ChainPlanner, find_head_after
from coframe.node.recovery.entry_content import EntryContent, EventKind, compute_round_block_size, decrypt_content
from coframe.node.recovery.finality import list_candidates
from coframe.node.recovery.inputs import (
    BACKUP_RETENTION_KEY,
    BLOCKED_STEP_KEY,
    MAX_BATCH_RECORD_COUNT,
    apply_held_changes,
    read_held_changes,
    split_records,
)
from coframe.node.recovery.log_state import RECOVERY_PREFIX, WITNESSES_KEY, LogState, PendingRevision
from coframe.node.recovery.lost_payloads import list_lost_slots
from coframe.node.recovery.lost_rounds import build_placeholder_report, build_result_records, store_lost_round
from coframe.node.recovery.lost_updates import restore_head_update
from coframe.node.recovery.mode import (
    AwaitingWitnesses,
    EpochStarted,
    InputChanged,
    LogInstalled,
    RepliesCounted,
    Resuming,
)
from coframe.node.recovery.opening_blobs import restore_opening_blobs
from coframe.node.recovery.pool_log import FIRST_WITNESSES, LostEntryError, PoolLog
from coframe.node.recovery.promises import PromiseCounter, read_promise_counter
from coframe.node.recovery.replies import ReplyTable
from coframe.node.recovery.unlogged_heads import FIRST_LOGGED_VERSION, count_missing_confirmations
from coframe.node.runtime import NodeRuntime
from coframe.node.state import ledger
from coframe.node.state.archives import ArchiveMarkers
from coframe.node.state.enrollments import COUNT_PREFIX
from coframe.node.state.ledger import Ledger, RoundState, Slot, advance_settings, build_slot_record, format_numbered_key
from coframe.node.state.node_set import repeat_node_request
from coframe.node.state.records import Records
from coframe.node.state.retention import EXPIRED_ROUND_KEY
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import LogEntry
from coframe.protocol.witnesses import WitnessChange, WitnessSet, choose_witnesses
from coframe.storage.blobs.presence import has_blob
from coframe.storage.clock import get_unix_time_ms

LOST_ROUND_CONCURRENCY = 8
LOST_ROUNDS_PER_TRANSACTION = 64

logger = structlog.get_logger()


class SupersededError(Exception):
    """Another node has made this step, or its inputs have changed."""


class _FencedWriter:
    def __init__(self, log: PoolLog, state: LogState) -> None:
        self._log = log
        self.state = state

    async def commit(
        self,
        updated: LogState,
        puts: Mapping[str, bytes],
        delete_prefixes: Collection[str] = (),
        delete_keys: Collection[str] = (),
    ) -> None:
        if (written := await self._log.swap_state(self.state, updated, puts, delete_prefixes, delete_keys)) is None:
            raise SupersededError
        self.state = written

    async def require_current(self) -> None:
        """Raise ``SupersededError`` unless the records that were read so far all belong to ``state``."""
        if await self._log.refresh() != self.state:
            raise SupersededError

    async def put_records(self, records: Mapping[str, bytes]) -> None:
        for batch in split_records(records):
            await self.commit(self.state, batch)

    async def delete_records(self, keys: Iterable[str]) -> None:
        keys = list(keys)
        for start in range(0, len(keys), MAX_BATCH_RECORD_COUNT):
            await self.commit(self.state, {}, delete_keys=keys[start : start + MAX_BATCH_RECORD_COUNT])


@dataclass(frozen=True)
class _ReplayedLog:
    records: dict[str, bytes]  # Empty if the stored ones take their role: the pool has no log, or a damaged one.
    round_states: list[RoundState]
    final_revisions: set[int]  # Those that a final entry publishes.
    pending_keys: set[str] = field(default_factory=set)  # Of the records in entries that are not known to be final.


def diff_member_records(
    stored: Mapping[str, bytes], adopted: Mapping[str, bytes]
) -> tuple[dict[str, bytes], list[str]]:
    """Return the puts and deletions that make the index of the members' keys match the ``adopted`` records."""
    puts: dict[str, bytes] = {}
    deletions: list[str] = []
    for key in sorted(stored.keys() | adopted.keys()):
        if key.startswith(ledger.MEMBER_PREFIX) and stored.get(key) != adopted.get(key):
            old, new = (decode_message(item[key], Member) if key in item else None for item in (stored, adopted))
            if new is not None and new.public_key is not None:
                puts[ledger.MEMBER_KEY_PREFIX + new.public_key] = new.name.encode()
            elif old is not None and old.public_key and (new is None or new.invitation_hash == old.invitation_hash):
                deletions.append(ledger.MEMBER_KEY_PREFIX + old.public_key)  # The site can repeat its abandoned join.
    return puts, [key for key in deletions if key not in puts]


def list_new_administrators(stored: Mapping[str, bytes], adopted: Mapping[str, bytes], keys: Iterable[str]) -> set[str]:
    """Return the administrators among the records ``keys`` whose enrollment in ``adopted`` differs from ``stored``."""

    def get_enrollment(records: Mapping[str, bytes], key: str) -> tuple[str, str | None, bytes | None] | None:
        member = decode_message(records[key], Member) if key in records else None
        if member is None or member.role is not Role.ADMINISTRATOR or member.is_revoked:
            return None
        return member.name, member.invitation_hash, records.get(COUNT_PREFIX + member.name)

    changed_keys = [key for key in keys if key.startswith(ledger.MEMBER_PREFIX) and stored.get(key) != adopted[key]]
    return {
        new[0] for key in changed_keys if (new := get_enrollment(adopted, key)) and new != get_enrollment(stored, key)
    }


class Recovery:
    def __init__(self, runtime: NodeRuntime, pool_ledger: Ledger, records: Records, replies: ReplyTable) -> None:
        self._runtime = runtime
        self._ledger = pool_ledger
        self._log = pool_ledger.log
        self._records = records
        self._replies = replies
        self._planner = ChainPlanner(runtime.metadata, runtime.blobs, pool_ledger, records)
        self._counter: tuple[int, PromiseCounter] | None = None  # With the log state's sequence.

    async def _replay_log(self, state: LogState) -> _ReplayedLog:
        try:
            return self._replay_entries(await self._log.read_entries(state.tail), state)
        except LostEntryError:
            if state.tail.is_adopted:
                raise
            return _ReplayedLog({}, [await self._ledger.get_state()], set())

    def _decrypt_entry(self, entry: LogEntry) -> EntryContent:
        """Raise ``LostEntryError`` if the key set lacks the entry's key, as one with a member's later root can."""
        keys = self._runtime.keys
        try:
            return decrypt_content(keys.get_data_key(entry.key_version), entry.ciphertext)
        except (IntegrityError, UnavailableError) as error:
            keys.require_certified_key()
            raise LostEntryError(f"log entry {entry.index} is unreadable: {error}") from error

    def _replay_entries(self, entries: Sequence[LogEntry], state: LogState) -> _ReplayedLog:
        replayed = _ReplayedLog({}, [], set())
        for entry in entries:
            content = self._decrypt_entry(entry)
            replayed.records.update((key, value.encode()) for key, value in content.records.items())
            if ledger.STATE_KEY in content.records:
                replayed.round_states.append(decode_message(replayed.records[ledger.STATE_KEY], RoundState))
            if entry.revision is not None and entry.index <= state.final_index:
                replayed.final_revisions.add(entry.revision.number)
            if entry.index > state.final_index:
                replayed.pending_keys.update(content.records)
        return replayed

    async def install_log(self, state: LogState) -> None:
        """Write every logged record but the round state, so that the log's members and witnesses count."""
        writer, replayed = _FencedWriter(self._log, state), await self._replay_log(state)
        stored = await self._log.read_logged_records()
        adopted = apply_held_changes(replayed.records or stored, await read_held_changes(self._runtime.metadata))
        # A log of release 0.5.0 has no key withdrawals. One that was abandoned costs its site no offense.
        adopted = {key: stored[key] for key in stored if key.startswith(ledger.KEY_WITHDRAWAL_PREFIX)} | adopted
        adopted[ledger.STATE_KEY] = stored[ledger.STATE_KEY]
        adopted[ledger.SETTINGS_KEY] = encode_message(await self._recover_settings(stored, adopted))
        if state.unstored_index and (names := list_new_administrators(stored, adopted, replayed.pending_keys)):
            # Before their keys count, since no earlier administrator may have stored their enrollment.
            names.update(state.unstored_administrators or ())
            await writer.commit(replace(state, unstored_administrators=tuple(sorted(names))), {})
        index_puts, index_deletions = diff_member_records(stored, adopted)
        deletions = sorted(stored.keys() - adopted.keys())
        # In this order, each stored member's key is in the index at all times.
        await writer.put_records(
            index_puts | {key: value for key, value in adopted.items() if stored.get(key) != value}
        )
        if deletions:
            await writer.commit(replace(writer.state, rewrite_count=writer.state.rewrite_count + 1), {})
        await writer.delete_records([*deletions, *index_deletions])
        if replayed.round_states:
            await restore_opening_blobs(self._runtime.blobs, target := replayed.round_states[-1], adopted)
            if target.head == decode_message(stored[ledger.STATE_KEY], RoundState).head:
                await restore_head_update(self._runtime.blobs, self._ledger, target.head)
        plan, _ = await self._planner.plan_recovery(replayed.round_states, writer.require_current)
        if plan.head_senders:
            round_state, members = await self._ledger.get_state(), await self._ledger.list_members()
            candidates = choose_witnesses(*await list_candidates(self._ledger, self._records, round_state, members))
            plan = replace(plan, missing_confirmation_count=count_missing_confirmations(candidates, plan.head_senders))
        updated = replace(writer.state.apply_event(LogInstalled(plan)), witness_version=writer.state.sequence + 1)
        version = b"%d" % updated.witness_version
        await writer.commit(updated, {ledger.MEMBERSHIP_VERSION_KEY: version}, delete_keys=[BLOCKED_STEP_KEY])

    async def _recover_settings(self, stored: Mapping[str, bytes], adopted: Mapping[str, bytes]) -> PoolSettings:
        """Return the adopted settings, with assets and withheld episodes that the nodes have. No site holds those."""
        previous, settings = (decode_message(item[ledger.SETTINGS_KEY], PoolSettings) for item in (stored, adopted))
        record, known_keys = decode_message(stored[ledger.STATE_KEY], RoundState).record, set(stored)
        for blob in {previous.config, settings.config, record.config if record else settings.config}:
            if (key := ledger.CONFIG_PREFIX + blob.digest) in stored and not await has_blob(self._runtime.blobs, blob):
                known_keys.remove(key)  # The metadata comes from a later disk than the blobs.
        for key, value in {**stored, **adopted}.items():
            if key.startswith(ledger.CONFIG_PREFIX) and key not in known_keys:
                await self._records.store_message(decode_message(value, PoolConfig))
        if settings.config == previous.config:
            return settings
        blobs, fallback = self._runtime.blobs, await self._records.get_config(previous.config)
        if ledger.CONFIG_PREFIX + settings.config.digest not in adopted and not await has_blob(blobs, settings.config):
            logger.warning("configuration_lost", advice="repeat `coframe pool configure` and `coframe pool upgrade`")
            return replace(settings, config=previous.config)
        config = await self._records.get_config(settings.config)
        if config.assets != fallback.assets and not await has_blob(blobs, config.assets):
            logger.warning("assets_lost", advice="repeat `coframe pool upgrade`")
            return replace(settings, config=previous.config)
        if config.withheld not in (UNSET, fallback.withheld) and not await has_blob(blobs, config.list_blobs()[-1]):
            logger.warning("withheld_episodes_lost", advice="upload them again with `coframe pool configure`")
            config = replace(config, withheld=fallback.withheld)
        return replace(settings, config=await self._records.store_message(config))

    async def count_replies(self, state: LogState, mode: AwaitingWitnesses) -> None:
        if self._counter is None or self._counter[0] != state.sequence:
            self._counter = state.sequence, await read_promise_counter(self._runtime.metadata, self._ledger, state)
        counter = self._counter[1]
        find_missing = partial(counter.find_missing_replies, self._replies.select_replies(mode.epoch))
        log_era = state.tail.epoch.era if state.tail.epoch else None
        has_promises, has_supplies = find_missing() is None, find_missing(mode.plan) is None
        updated = state.apply_event(RepliesCounted(log_era, has_promises, has_supplies, counter.has_witnesses))
        if updated != state:
            await _FencedWriter(self._log, state).commit(updated, {})

    async def start_epoch(self, state: LogState, mode: Resuming) -> None:
        writer, replayed = _FencedWriter(self._log, state), await self._replay_log(state)
        plan, changes = await self._planner.plan_recovery(replayed.round_states, writer.require_current)
        if (plan.head_hash, plan.weights_revision) != (mode.plan.head_hash, mode.plan.weights_revision):
            await writer.commit(state.apply_event(InputChanged()), {})  # The witnesses answered for another plan.
            return
        if plan.needs is not None and plan.needs.weights:  # The pool is about to give them up.
            runtime = self._runtime
            await ArchiveMarkers(
                runtime.metadata, self._log, runtime.blobs, runtime.identity.pool_id
            ).require_pool_archive()
        stored = round_state = await self._ledger.get_state()
        is_continued = stored.phase != "ended" and (changes is None or changes.state == stored)
        slots = await self._ledger.list_slots(stored.round_number) if is_continued else []
        if stored.abort is UNSET and (lost_slots := await list_lost_slots(self._ledger, self._runtime.blobs, slots)):
            await self._reopen_round(writer, stored, lost_slots)
            return
        settings = previous_settings = await self._ledger.get_settings()
        puts = await repeat_node_request(self._runtime.metadata, lambda: self._runtime.settings.nodes)
        interrupted_names = [slot.participant for slot in slots if slot.is_pending]
        puts[ledger.INTERRUPTED_AUDITS_KEY] = encode_message((stored.round_number, interrupted_names))
        delete_prefixes, final_revision = [RECOVERY_PREFIX], state.final_revision
        if changes is not None:
            round_state = await self._write_chain(writer, changes, settings)
            settings = replace(settings, revert_to=changes.revert_to)
            final_revision = min(final_revision, changes.kept_revision_count - 1)
            puts |= {ledger.STATE_KEY: encode_message(round_state)} | await self._build_expiry_record(changes)
        if round_state.phase == "ended" or round_state.record != stored.record:
            delete_prefixes += [ledger.SLOT_PREFIX, ledger.ROUND_TIME_PREFIX] + [ledger.ATTEMPT_PREFIX] * bool(changes)
        if state.tail.epoch is None:  # Without a log, a revocation or a revert after the backup may be missing.
            settings = replace(settings, last_round=round_state.round_number)
        if settings != previous_settings:
            puts[ledger.SETTINGS_KEY] = encode_message(advance_settings(previous_settings, settings))

        updated = writer.state.apply_event(EpochStarted(replace(plan, stored_revision=mode.plan.stored_revision)))
        entry_index, head = state.tail.index + 1, round_state.head
        if mode.discontinuity is not None:
            discontinuities = (*state.tail.discontinuities, mode.discontinuity)
            tail = replace(state.tail, discontinuities=discontinuities)
            updated = replace(updated, tail=tail, unstored_index=entry_index)
            names = {member.name for member in await self._ledger.list_members() if member.is_active_administrator}
            if names <= set(state.unstored_administrators or ()):  # The root key has abandoned the earlier ones.
                updated = replace(updated, unstored_administrators=UNSET)
            puts[WITNESSES_KEY] = encode_message((WitnessChange(entry_index, WitnessSet()),))
        if state.tail.epoch is None:
            puts[WITNESSES_KEY] = encode_message(FIRST_WITNESSES)
        # A round opens only on a final head, and a release without a log published each revision as final.
        is_final = head.number <= final_revision or head.number in replayed.final_revisions
        is_final |= round_state.round_number > head.round_number or state.tail.epoch is None
        is_final |= head.version < FIRST_LOGGED_VERSION
        is_final |= updated.tail.keeps_revision(head.number) and updated.unstored_index is UNSET
        # Sites that are all revoked by now may have made the head final. Their appointment began an era.
        had_sites = state.tail.epoch is not None and state.tail.epoch.era > 0
        had_sites |= any(change.witnesses.names for change in await self._log.read_witnesses(state))
        is_unlogged = state.unlogged_revision is not None and head.version < FIRST_LOGGED_VERSION
        is_unlogged &= not updated.tail.discontinuities  # The root key has abandoned what other sites hold.
        is_rewrite = changes is not None and (
            changes.kept_round_count < stored.ended_round_number or round_state.position <= stored.position
        )
        updated = replace(
            updated,
            final_revision=head.number - (not is_final),
            pending=None if is_final else PendingRevision(head.number, entry_index, get_unix_time_ms(), had_sites),
            witness_version=updated.sequence + 1,
            contact_ms=get_unix_time_ms() if had_sites and mode.discontinuity is None else updated.contact_ms,
            restoring_key=UNSET,
            unlogged_revision=head.number if is_unlogged else None,
            rewrite_count=updated.rewrite_count + (is_rewrite and round_state != stored),
        )
        current = await self._log.read_logged_records() | puts
        content = {key: value for key, value in current.items() if replayed.records.get(key) != value}
        block_size = compute_round_block_size(sum(key.startswith(ledger.MEMBER_PREFIX) for key in current) // 16 * 16)
        event: EventKind = "epoch_started" if replayed.records else "snapshot"
        updated, entry_record = self._log.build_append(updated, event, content, block_size)
        await writer.commit(updated, puts | entry_record, delete_prefixes)
        logger.info(
            "pool_resumed",
            head_revision=head.number,
            stored_revision=plan.stored_revision,
            lost_round_count=plan.lost_round_count,
            is_discontinuity=mode.discontinuity is not None,
        )

    async def _reopen_round(self, writer: _FencedWriter, state: RoundState, lost_slots: Sequence[Slot]) -> None:
        """Leave only the commitments of ``lost_slots``, so that their sites upload again. The workers restart."""
        reopened = {ledger.STATE_KEY: encode_message(replace(state, phase="open", opened_at_ms=get_unix_time_ms()))}
        pins = {key: value for slot in lost_slots for key, value in build_slot_record(Slot(slot.commitment)).items()}
        logger.warning("deltas_lost", round=state.round_number, count=len(pins), remedy="their sites upload them again")
        for batch in split_records(pins):
            updated = replace(writer.state, rewrite_count=writer.state.rewrite_count + 1)
            await writer.commit(updated, batch | reopened, [ledger.ROUND_TIME_PREFIX])

    async def _write_chain(self, writer: _FencedWriter, changes: ChainChanges, settings: PoolSettings) -> RoundState:
        """Return the new round state. After each write, the stored revisions and results form a valid chain."""
        stale_rounds = range(changes.stored_round_count, changes.kept_round_count, -1)
        stale_revisions = range(changes.stored_revision_count - 1, changes.kept_revision_count - 1, -1)
        await writer.delete_records(format_numbered_key(ledger.RESULT_PREFIX, number) for number in stale_rounds)
        await writer.delete_records(format_numbered_key(ledger.REVISION_PREFIX, number) for number in stale_revisions)
        added = changes.chain[changes.kept_revision_count :]
        await writer.put_records(
            {format_numbered_key(ledger.REVISION_PREFIX, item.number): encode_message(item) for item in added}
        )
        await writer.put_records(build_result_records(changes.supplied_results))
        if not changes.lost_rounds:
            return changes.state
        pool_id = self._runtime.identity.pool_id
        report = await build_placeholder_report(self._records, changes, pool_id, settings.config)
        store_round = partial(store_lost_round, self._records, changes, report)
        for start in range(0, len(changes.lost_rounds), LOST_ROUNDS_PER_TRANSACTION):
            numbers = changes.lost_rounds[start : start + LOST_ROUNDS_PER_TRANSACTION]
            results = await map_concurrently(store_round, numbers, LOST_ROUND_CONCURRENCY)
            await writer.put_records(build_result_records(results))
        record, last_round = changes.state.record, changes.lost_rounds[-1]
        parent_hash = hash_message(find_head_after(changes.chain, last_round - 1))
        has_record = record is not None and (record.round_number, record.parent_hash) == (last_round, parent_hash)
        return replace(changes.state, record=changes.state.record if has_record else report.record, result=results[-1])

    async def _build_expiry_record(self, changes: ChainChanges) -> dict[str, bytes]:
        """The lost nodes went on deleting expired rounds from the archive after the backup."""
        metadata = self._runtime.metadata
        last_round = max([0, *changes.lost_rounds[-1:], *(item.round_number for item in changes.supplied_results)])
        if not last_round or not (retention_count := int(await metadata.get(BACKUP_RETENTION_KEY) or 0)):
            return {}
        expired_round = int(await metadata.get(EXPIRED_ROUND_KEY) or 0)
        return {EXPIRED_ROUND_KEY: b"%d" % max(expired_round, last_round - retention_count)}
