"""Extends a restored chain to the newest revision that any site holds, before any round may open.

Sites supply only messages that the pool itself had signed, so a site can hide what it holds but can add nothing.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.formats import get_round_format
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import (
    READ_ONLY_KEY,
    RESULT_PREFIX,
    REVISION_PREFIX,
    SETTINGS_KEY,
    STATE_KEY,
    Ledger,
    RoundState,
    format_numbered_key,
)
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobRef, describe_blob
from coframe.protocol.checkpoints import Checkpoint, EncryptedCheckpoint, decrypt_checkpoint
from coframe.protocol.encoding import Bytes, Count, Digest, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import GateHistory, RoundReview
from coframe.protocol.members import MemberName, Role, Roster, Standing
from coframe.protocol.restore import HeadReport, RestoreProgress, RestoreStatus
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, Revision, RoundRecord, RoundReport, RoundResult
from coframe.protocol.signatures import Signed, verify_message

RESTORE_PREFIX = "restore/"
RESTORE_KEY = RESTORE_PREFIX + "state"
REPORT_PREFIX = RESTORE_PREFIX + "sites/"  # A site's name to the newest revision number that it knows of.
LOST_ROUND_CONCURRENCY = 8


class RestoreState(Message, frozen=True):
    restore_id: Digest
    backup_opened_round: Count
    head: Revision
    weights_revision: Revision  # The backup's starting point, or a later revision whose weights a site has supplied.
    record: RoundRecord | None = None  # The newest that a site has reported.
    roster: BlobRef | None = None  # The newest that a site has supplied.
    is_final: bool = False  # The administrator has ended the reports.
    version: Literal[1] = 1
    roster_round: Count | UnsetType = UNSET  # The round of ``roster``; UNSET means that of ``record``.
    backup_settings: PoolSettings | UnsetType = UNSET
    other_administrators: tuple[MemberName, ...] | UnsetType = UNSET  # Those that the restore has revoked.
    checkpoint: BlobRef | UnsetType = UNSET  # The newest that a member has supplied, decrypted and without members.
    checkpoint_round: Count | UnsetType = UNSET  # Its ``opened_round``.

    def get_roster_round(self) -> int:
        if self.roster is None or self.record is None:
            return 0
        return self.record.round_number if self.roster_round is UNSET else self.roster_round

    @property
    def round_number(self) -> int:
        return max(self.members_round, self.head.round_number, self.record.round_number if self.record else 0)

    @property
    def members_round(self) -> int:
        """The newest round that had opened when the restored members were read."""
        return max(self.backup_opened_round, self.checkpoint_round or 0)

    @property
    def is_checkpoint_outdated(self) -> bool:
        """Neither the backup nor a checkpoint is of the newest round. Up to format version 2, a roster suffices."""
        if self.record is None or self.record.round_number <= self.members_round:
            return False
        return self.record.version >= 3 or self.record.roster != self.roster


def _has_current_settings(state: RestoreState, checkpoint: Checkpoint) -> bool:
    backup = state.backup_settings
    return backup is not UNSET and checkpoint.settings_generation >= (backup.generation or 0)


def _recover_pending_revert(state: RestoreState, settings: PoolSettings, checkpoint: Checkpoint | None) -> int | None:
    """Return the target of the administrator's latest revert, unless a later round is known to have completed it."""
    if state.backup_settings is not UNSET and settings.revert_to != state.backup_settings.revert_to:
        return settings.revert_to  # It was requested or cancelled in the restored pool.
    revert_to, opened_round = settings.revert_to, state.backup_opened_round
    if checkpoint is not None and _has_current_settings(state, checkpoint):
        revert_to, opened_round = checkpoint.revert_to, checkpoint.opened_round
    # A round that had already opened may have ignored the revert.
    return revert_to if state.head.round_number <= opened_round else None


class Reconciliation:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, records: Records) -> None:
        self._runtime = runtime
        self._metadata = runtime.metadata
        self._ledger = ledger
        self._records = records
        self._pool_key = runtime.identity.public_key

    async def _get_state(self) -> RestoreState | None:
        value = await self._metadata.get(RESTORE_KEY)
        return None if value is None else decode_message(value, RestoreState)

    async def require_open_state(self) -> RestoreState:
        state = await self._get_state()
        if state is None or state.is_final:
            raise RefusalError(Reason.CONFLICT, "the pool is not waiting for the reports of a restore")
        return state

    async def _swap_state(self, state: RestoreState, updated: RestoreState, puts: dict[str, bytes]) -> bool:
        puts = puts | {RESTORE_KEY: encode_message(updated)}
        return await self._metadata.transact({RESTORE_KEY: encode_message(state)}, puts)

    # The sites' calls.

    async def get_status(self, name: str) -> RestoreStatus | None:
        state = await self._get_state()
        if state is None or state.is_final:
            return None
        has_reported = await self._metadata.get(REPORT_PREFIX + name) is not None
        return RestoreStatus(state.restore_id, state.head.number, state.weights_revision.number, has_reported)

    async def append_revisions(self, signed_revisions: Sequence[Signed[Revision]]) -> None:
        """Extend the chain. Revisions that it already has are ignored."""
        while True:
            state = await self.require_open_state()
            head, puts = state.head, {}
            for signed in signed_revisions:
                if signed.message.number > head.number:
                    revision = verify_message(signed, self._pool_key)
                    if (revision.number, revision.parent_hash) != (head.number + 1, hash_message(head)):
                        message = f"revision {revision.number} is not the child of the head, revision {head.number}"
                        raise RefusalError(Reason.CONFLICT, message)
                    head = revision
                    puts[format_numbered_key(REVISION_PREFIX, revision.number)] = encode_message(revision)
            if not puts or await self._swap_state(state, replace(state, head=head), puts):
                return

    async def find_missing_weights(self, number: int) -> Revision | None:
        """Return revision ``number`` if its weights would be the newest that the pool has."""
        state = await self.require_open_state()
        if number > state.head.number:
            raise RefusalError(Reason.NOT_FOUND, f"revision {number} is after the head, revision {state.head.number}")
        # Weights from before the end of the backup would undo a pending revert.
        is_newest = number > max(state.weights_revision.number, (await self._ledger.get_state()).head.number)
        return await self._ledger.get_revision(number) if is_newest else None

    async def store_weights(self, revision: Revision, data: Bytes) -> None:
        await self._store_blob(revision.weights, data)
        while (state := await self.require_open_state()).weights_revision.number < revision.number:
            await self._swap_state(state, replace(state, weights_revision=revision), {})

    async def _store_blob(self, blob: BlobRef, data: Bytes) -> None:
        actual = await asyncio.to_thread(describe_blob, blob.kind, blob.round_number, data)
        if actual != blob:
            message = f"the {blob.kind} blob has hash {actual.digest}, expected {blob.digest}"
            raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, message)
        await self._runtime.blobs.put(blob, data)

    async def _read_checkpoint(self, state: RestoreState) -> Checkpoint | None:
        return None if state.checkpoint is UNSET else await self._records.read_message(state.checkpoint, Checkpoint)

    async def record_checkpoint(self, encrypted: EncryptedCheckpoint, membership: Membership) -> None:
        """Adopt its members at once, so that a revoked site reads no recovered revision. Keep the rest for the end."""
        # A site cannot check its copy, so a damaged one must not block its report.
        if (checkpoint := decrypt_checkpoint(self._runtime.signing_key, encrypted)) is None:
            return
        while True:
            state = await self.require_open_state()
            if checkpoint.opened_round < state.members_round:
                return
            # A newer roster supersedes the members, but not the standings or the configuration.
            if checkpoint.opened_round >= state.get_roster_round():
                await membership.adopt_members(checkpoint.members)
            readers = {member.name for member in await self._ledger.list_members() if not member.is_revoked}
            names = {member.name for member in checkpoint.members if member.is_active_administrator} - readers
            updated = replace(state, other_administrators=tuple(sorted(names.union(state.other_administrators or ()))))
            if (known := await self._read_checkpoint(state)) is None or checkpoint.position > known.position:
                blob = await self._records.store_message(replace(checkpoint, members=()))
                updated = replace(updated, checkpoint=blob, checkpoint_round=checkpoint.opened_round)
            if updated == state or await self._swap_state(state, updated, {}):
                return

    async def record_report(self, name: str, report: HeadReport) -> None:
        head = verify_message(report.head, self._pool_key) if report.head else None
        record = verify_message(report.record, self._pool_key) if report.record else None
        hashes = [(head.number, hash_message(head))] if head else []
        hashes += [(record.parent_revision, record.parent_hash)] if record else []
        puts = {REPORT_PREFIX + name: str(max((number for number, _ in hashes), default=0)).encode()}
        roster = None if report.roster is None else encode_message(report.roster)
        while True:
            state = updated = await self.require_open_state()
            if report.restore_id != state.restore_id:
                message = f"the report is for restore {report.restore_id}, expected {state.restore_id}"
                raise RefusalError(Reason.CONFLICT, message)
            for number, revision_hash in hashes:
                if (
                    number <= state.head.number
                    and hash_message(await self._ledger.get_revision(number)) != revision_hash
                ):
                    raise RefusalError(Reason.CONFLICT, f"the restored chain has another revision {number}")
            if record is not None and (state.record is None or record.round_number > state.record.round_number):
                updated = replace(state, record=record, roster_round=state.get_roster_round())
            if record is not None and roster is not None and record.round_number > state.get_roster_round():
                await self._store_blob(record.roster, roster)
                updated = replace(updated, roster=record.roster, roster_round=record.round_number)
            if await self._swap_state(state, updated, puts):
                return

    # The administrator's calls.

    async def get_progress(self) -> RestoreProgress | None:
        state = await self._get_state()
        return None if state is None else await self._describe_state(state)

    async def _describe_state(self, state: RestoreState) -> RestoreProgress:
        values = await self._metadata.get_prefix(REPORT_PREFIX)
        reports = {key.removeprefix(REPORT_PREFIX): int(value) for key, value in values.items()}
        roster = None
        if state.roster and state.get_roster_round() > state.members_round:
            roster = await self._records.get_roster(state.roster)
        members = await self._ledger.list_members()
        sites = {member.name for member in members if member.is_active_site}
        # If every site joined after the backup, no other site can name them. Each recovers its key by itself.
        sites = sites or {member.name for member in members if member.role == Role.SITE}
        sites |= roster.public_keys.keys() if roster else set()
        sites -= {member.name for member in members if member.is_revoked}
        backup_state = await self._ledger.get_state()
        return RestoreProgress(
            backup_revision=backup_state.head.number,
            backup_round=backup_state.ended_round_number,
            head_revision=state.head.number,
            weights_revision=state.weights_revision.number,
            reported_revision=max(reports.values(), default=0),
            round_number=state.round_number,
            pending_sites=tuple(sorted(sites - reports.keys())),
            roster=roster,
            roster_round=state.get_roster_round(),
            is_roster_outdated=state.is_checkpoint_outdated,
            checkpoint_round=state.checkpoint_round or 0,
            other_administrators=state.other_administrators or (),
        )

    async def finish_restore(self) -> None:
        """Let rounds open again. Raises ``RefusalError`` while a site may hold a revision that the pool lacks."""
        while (state := await self._get_state()) is not None:
            if state.is_final:
                await self._adopt_recovered_chain(state)
                continue
            progress = await self._describe_state(state)
            if pending := progress.pending_sites:
                message = f"{len(pending)} sites have not reported their heads, among them {pending[0]!r}"
                raise RefusalError(Reason.CONFLICT, message)
            if progress.reported_revision > progress.head_revision:
                message = (
                    f"a site knows of revision {progress.reported_revision}, "
                    f"but none has supplied the header of revision {progress.head_revision + 1}"
                )
                raise RefusalError(Reason.CONFLICT, message)
            config = await self._records.get_config((await self._ledger.get_settings()).config)
            if (version := max(state.head.version, state.record.version if state.record else 1)) > config.version:
                message = (
                    f"the pool was upgraded to version {version} after the backup; run `coframe pool upgrade` again"
                )
                raise RefusalError(Reason.CONFLICT, message)
            await self._swap_state(state, replace(state, is_final=True), {})

    async def _adopt_recovered_chain(self, state: RestoreState) -> None:
        """End each round after the backup as lost, and move the head. Every step is safe to repeat."""
        round_state, settings = await self._ledger.get_state(), await self._ledger.get_settings()
        head, checkpoint = state.head, await self._read_checkpoint(state)
        base = await self._find_available_ancestor(state, round_state, head.number)
        if (revert_to := _recover_pending_revert(state, settings, checkpoint)) is not None:
            revert_to = (await self._find_available_ancestor(state, round_state, revert_to)).number
        elif base != head:
            revert_to = base.number
        last_round = settings.last_round  # No pause is lifted.
        if last_round is None and checkpoint is not None and _has_current_settings(state, checkpoint):
            last_round = checkpoint.last_round
        if state.is_checkpoint_outdated or state.other_administrators:  # A revert or a pause may be in no checkpoint.
            last_round = state.round_number
        config = await self._recover_config(state, settings, checkpoint)
        updated_settings = replace(settings, config=config, last_round=last_round, revert_to=revert_to)
        if checkpoint is not None:  # The checkpoints of this pool must outrank those from before the restore.
            generation = max(settings.generation or 0, checkpoint.settings_generation) + 1
            updated_settings = replace(updated_settings, generation=generation)
        puts = {SETTINGS_KEY: encode_message(updated_settings)}
        if lost_rounds := range(round_state.ended_round_number + 1, state.round_number + 1):
            report = await self._build_placeholder_report(state, round_state, checkpoint, base)
            first_number = round_state.head.number
            revisions = await self._ledger.list_revisions(first_number, head.number - first_number + 1)

            async def end_lost_round(round_number: int) -> RoundResult:
                round_report = replace(report, record=replace(report.record, round_number=round_number))
                blob = await self._records.store_message(round_report, round_number)
                round_head = next(item for item in reversed(revisions) if item.round_number <= round_number)
                result = RoundResult(round_number, blob, round_head.number, hash_message(round_head), report.skip)
                key = format_numbered_key(RESULT_PREFIX, round_number)
                await self._metadata.transact({RESTORE_KEY: encode_message(state)}, {key: encode_message(result)})
                return result

            results = await map_concurrently(end_lost_round, lost_rounds, LOST_ROUND_CONCURRENCY)
            # Sites hold the real record of the last round, and would take another one for a reissued round.
            record = state.record if state.record and state.record.round_number == lost_rounds[-1] else report.record
            puts[STATE_KEY] = encode_message(RoundState("ended", head, record, result=results[-1]))
        expected = {RESTORE_KEY: encode_message(state), SETTINGS_KEY: encode_message(settings)}
        await self._metadata.transact(expected, puts, [RESTORE_PREFIX], [READ_ONLY_KEY])

    async def _walk_ancestors(self, number: int) -> AsyncIterator[Revision]:
        """Yield revision ``number``, its base, that one's base and so on. This omits what a revert has discarded."""
        yield (revision := await self._ledger.get_revision(number))
        while revision.number > 0:
            yield (revision := await self._ledger.get_revision(revision.base_revision))

    async def _find_available_ancestor(self, state: RestoreState, backup_state: RoundState, number: int) -> Revision:
        """Return revision ``number``, or else its nearest ancestor, whose weights the pool has."""
        async for revision in self._walk_ancestors(number):
            if revision == state.weights_revision:
                return revision
            if revision.number <= backup_state.head.number:
                try:
                    await self._runtime.blobs.get(revision.weights)
                except RefusalError as error:  # Retention may have deleted them before the backup.
                    if error.reason != Reason.NOT_FOUND:
                        raise
                else:
                    return revision
        raise RefusalError(Reason.NOT_FOUND, f"no node has the weights of revision {number} or of any of its ancestors")

    async def _recover_config(
        self, state: RestoreState, settings: PoolSettings, checkpoint: Checkpoint | None
    ) -> BlobRef:
        """Return the newest configuration, unless the administrator has configured or upgraded the restored pool."""
        backup = state.backup_settings
        if checkpoint is None or backup is UNSET or settings.config != backup.config:
            return settings.config
        config = await self._records.get_config(settings.config)
        if checkpoint.settings_generation <= (backup.generation or 0) or checkpoint.config.version != config.version:
            return settings.config
        return await self._records.store_message(replace(checkpoint.config, withheld=config.withheld))

    async def _build_placeholder_report(
        self, state: RestoreState, backup_state: RoundState, checkpoint: Checkpoint | None, base: Revision
    ) -> RoundReport:
        """It carries the standings, the best revision and the gates' history on, and names only blobs that exist."""
        previous = await self._records.get_latest_report(backup_state)
        best_revision = (
            base.number if base.number > backup_state.head.number or previous is None else previous.best_revision
        )
        record = RoundRecord(
            pool=self._pool_key,
            round_number=max(state.round_number, 1),
            parent_revision=state.head.number,
            parent_hash=hash_message(state.head),
            base_revision=base.number,
            base_weights=base.weights,
            best_revision=base.number,
            best_weights=base.weights,
            config=backup_state.head.config,
            roster=await self._records.store_message(Roster({})),
            quorum=1,
            deadline_ms=1,
            secret_hash=ZERO_DIGEST,
        )
        message = f"the pool was restored from a backup of round {backup_state.ended_round_number}"
        standings: dict[str, Standing] = {}
        history, version = GateHistory(), None
        if previous is not None:
            standings, history, version = previous.standings, previous.get_next_history(), previous.version
        if checkpoint is not None and checkpoint.ended_round > backup_state.ended_round_number:
            standings, history, version = checkpoint.standings, checkpoint.history, checkpoint.config.version
            if checkpoint.best_revision == (previous.best_revision if previous else 0):  # The backup has its weights.
                best_revision = checkpoint.best_revision
        async for ancestor in self._walk_ancestors(base.number):
            if ancestor.number <= best_revision:
                break
        if ancestor.number != best_revision:  # A revert after the checkpoint has discarded it.
            best_revision = base.number
        skip = Refusal(Reason.ROUND_LOST, message)
        report = RoundReport(record, ZERO_DIGEST, (), None, skip, None, best_revision, standings)
        if version is None:
            return report
        report = replace(report, version=version, review=RoundReview({}, history))
        return get_round_format(version).records.complete_report(report, {})
