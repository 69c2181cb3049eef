"""Extends a restored chain to the newest revision that any site holds, before any round may open.

Sites supply only messages that the pool itself had signed, so a site can hide what it holds but can add nothing.
"""

import asyncio
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.formats import get_round_format
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import (
    ATTEMPT_PREFIX,
    MEMBERS_PER_TRANSACTION,
    READ_ONLY_KEY,
    RESTORE_IDS_KEY,
    RESTORE_KEY,
    RESULT_PREFIX,
    REVISION_PREFIX,
    ROUND_TIME_PREFIX,
    SETTINGS_KEY,
    SLOT_PREFIX,
    STATE_KEY,
    Ledger,
    RoundState,
    format_numbered_key,
)
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.node.state.retention import EXPIRED_ROUND_KEY
from coframe.node.state.rollback_check import TRUSTED_DISKS_REASON, is_state_behind
from coframe.protocol.api import MAX_PAGE_SIZE, PoolSettings
from coframe.protocol.blobs import BlobRef, describe_blob
from coframe.protocol.checkpoints import Checkpoint, EncryptedCheckpoint, decrypt_checkpoint
from coframe.protocol.encoding import Bytes, Count, Digest, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import GateHistory, RoundReview
from coframe.protocol.members import Member, MemberName, Role, Roster, Standing
from coframe.protocol.restore import HeadReport, RestoreProgress, RestoreStatus
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, Revision, RoundRecord, RoundReport, RoundResult
from coframe.protocol.signatures import Signed
from coframe.storage.blobs.archive import ArchiveUnavailableError
from coframe.storage.metadata import MetadataStore

RESTORE_PREFIX = "restore/"
REPORT_PREFIX = RESTORE_PREFIX + "sites/"  # A site's name to the newest revision number that it knows of.
DISMISSED_PREFIX = RESTORE_PREFIX + "dismissed/"  # The members that the administrator has revoked in the restored pool.
WEIGHTS_PREFIX = RESTORE_PREFIX + "weights/"  # A revision's number to the weights that a site has supplied.
BACKUP_RETENTION_KEY = RESTORE_PREFIX + "retention"  # In decimal: the pool's ``retention_round_count`` at the backup.
LOST_ROUND_CONCURRENCY = 8
FIRST_CHECKPOINT_FORMAT_VERSION = 3  # It needs release 0.3.0, the first that gives checkpoints.
OLD_DISKS_REASON = "it was recovered from old disks; run `coframe pool reconcile`"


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
    # The newest that a member has supplied, decrypted. Its members are only the names of the unrevoked sites.
    checkpoint: BlobRef | UnsetType = UNSET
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


async def list_supplied_weights(metadata: MetadataStore) -> list[BlobRef]:
    """Return the weights that a restored pool has received, and that no report names yet."""
    return [decode_message(value, BlobRef) for value in (await metadata.get_prefix(WEIGHTS_PREFIX)).values()]


def _has_current_settings(state: RestoreState, checkpoint: Checkpoint) -> bool:
    backup = state.backup_settings
    return backup is not UNSET and checkpoint.settings_generation >= (backup.generation or 0)


def _recover_pending_revert(state: RestoreState, settings: PoolSettings, checkpoint: Checkpoint | None) -> int | None:
    """Return the target of the administrator's latest revert, unless a later round is known to have completed it."""
    revert_to, opened_round = settings.revert_to, state.backup_opened_round
    if checkpoint is not None and _has_current_settings(state, checkpoint):
        revert_to, opened_round = checkpoint.revert_to, checkpoint.opened_round - bool(checkpoint.is_revert_started)
    # A round that had already opened may have ignored the revert.
    if revert_to is None or state.head.round_number > opened_round:
        return None
    return min(revert_to, state.head.number)  # Only dismissed sites may hold the target.


def _merge_checkpoints(known: Checkpoint | None, checkpoint: Checkpoint) -> Checkpoint:
    """Return the newer one as ``RestoreState`` keeps it. If their order is unknown, it has the sites of both."""
    names = {member.name for member in checkpoint.members if member.role is Role.SITE and not member.is_revoked}
    if known is not None and known.position > checkpoint.position:
        return known
    if known is not None and known.position == checkpoint.position:
        names.update(member.name for member in known.members)
        checkpoint = checkpoint if known.head_revision is UNSET else known
    members = tuple(map(Member, sorted(names)))
    return replace(checkpoint, members=members, earlier_configs=UNSET, reinstatement_generations=UNSET)


def _list_later_revisions(checkpoint: Checkpoint | None, head: Revision) -> list[Revision]:
    """Return the headers in ``checkpoint`` that continue the chain after ``head``."""
    revisions = [item for item in (checkpoint and checkpoint.revisions) or () if item.number > head.number]
    return revisions if revisions and revisions[0].parent_hash == hash_message(head) else []


def _walk_ancestors(chain: Sequence[Revision], number: int) -> Iterator[Revision]:
    """Yield revision ``number``, its base, that one's base and so on. This omits what a revert has discarded."""
    yield (revision := chain[number])
    while revision.number > 0:
        yield (revision := chain[revision.base_revision])


def _name_weights(record: RoundRecord, revision: Revision) -> RoundRecord:
    number, weights = revision.number, revision.weights
    return replace(record, base_revision=number, base_weights=weights, best_revision=number, best_weights=weights)


class Reconciliation:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, records: Records) -> None:
        self._runtime = runtime
        self._metadata = runtime.metadata
        self._ledger = ledger
        self._records = records
        self._pool_id = runtime.identity.pool_id

    async def get_state(self) -> RestoreState | None:
        value = await self._metadata.get(RESTORE_KEY)
        return None if value is None else decode_message(value, RestoreState)

    async def require_open_state(self) -> RestoreState:
        state = await self.get_state()
        if state is None or state.is_final:
            raise RefusalError(Reason.CONFLICT, "the pool is not waiting for the reports of a restore")
        return state

    async def _swap_state(self, state: RestoreState, updated: RestoreState, puts: dict[str, bytes]) -> bool:
        puts = puts | {RESTORE_KEY: encode_message(updated)}
        return await self._metadata.transact({RESTORE_KEY: encode_message(state)}, puts)

    async def _has_trusted_disks(self) -> bool:
        """Return whether the records are those of ``--trust-disk``, with their open round, and not a backup's."""
        return await self._ledger.get_read_only_reason() == TRUSTED_DISKS_REASON

    async def _has_later_round(self, state: RestoreState, round_state: RoundState) -> bool:
        """Return whether a member has shown that a round has opened or ended after ``round_state``."""
        checkpoint = await self._read_checkpoint(state)
        return (
            is_state_behind(round_state, state.record, state.head)
            or state.round_number > round_state.round_number
            or (checkpoint is not None and checkpoint.ended_round > round_state.ended_round_number)
        )

    async def _is_ancestor(self, state: RestoreState, checkpoint: Checkpoint) -> bool:
        """Return whether the trusted disks may descend from ``checkpoint``. No counter orders two separate histories.

        A reconciliation by a release before 0.4.0 stores no identifier, so only a later position shows it.
        """
        round_state, settings = (
            await self._ledger.get_state(),
            state.backup_settings or await self._ledger.get_settings(),
        )
        position = state.backup_opened_round, round_state.ended_round_number, settings.generation or 0
        known_ids = await self._ledger.get_restore_ids()
        return checkpoint.position <= position and known_ids.issuperset(checkpoint.restore_ids or ())

    async def _is_checkpoint_outdated(self, state: RestoreState) -> bool:
        """Return whether a revocation or a setting may be in neither the backup nor a checkpoint.

        A roster does not replace a checkpoint: it has no settings, and no revocation after its round's opening.
        """
        if state.record is not None and state.record.round_number > state.members_round:
            return True
        has_disks = await self._ledger.get_read_only_reason() in (TRUSTED_DISKS_REASON, OLD_DISKS_REASON)
        if state.checkpoint is not UNSET or has_disks:
            return False
        # The lost nodes may have had a release that gives no checkpoints, even for a change in the backup's round.
        settings = state.backup_settings or await self._ledger.get_settings()
        return (await self._records.get_config(settings.config)).version < FIRST_CHECKPOINT_FORMAT_VERSION

    async def _list_suffixes(self, prefix: str) -> set[str]:
        return {key.removeprefix(prefix) for key in await self._metadata.list_keys(prefix)}

    # The sites' calls.

    async def get_status(self, name: str) -> RestoreStatus | None:
        state = await self.get_state()
        if state is None or state.is_final:
            return None
        has_reported = await self._metadata.get(REPORT_PREFIX + name) is not None
        weights_number, backup_number = state.weights_revision.number, (await self._ledger.get_state()).head.number
        if weights_number > backup_number and not await self._has_supplied_weights(state.weights_revision):
            weights_number = backup_number  # The sites supply them again.
        return RestoreStatus(state.restore_id, state.head.number, weights_number, has_reported)

    async def _has_supplied_weights(self, revision: Revision) -> bool:
        if await self._metadata.get(format_numbered_key(WEIGHTS_PREFIX, revision.number)) is not None:
            with suppress(RefusalError):
                await self._runtime.blobs.get_local_path(revision.weights)
                return True
        return False

    async def append_revisions(self, signed_revisions: Sequence[Signed[Revision]]) -> None:
        """Extend the chain. Revisions that it already has are ignored."""
        while True:
            state = await self.require_open_state()
            head, puts = state.head, {}
            for signed in signed_revisions:
                if signed.message.number > head.number:
                    revision = self._runtime.keys.trust_root.verify_message(signed)
                    if (revision.number, revision.parent_hash) != (head.number + 1, hash_message(head)):
                        message = f"revision {revision.number} is not the child of the head, revision {head.number}"
                        raise RefusalError(Reason.CONFLICT, message)
                    head = revision
                    puts[format_numbered_key(REVISION_PREFIX, revision.number)] = encode_message(revision)
            if not puts or await self._swap_state(state, replace(state, head=head), puts):
                return

    async def find_missing_weights(self, number: int) -> Revision | None:
        """Return revision ``number`` if the pool lacks its weights. A revert or the best revision may need any."""
        state = await self.require_open_state()
        if number > state.head.number:
            raise RefusalError(Reason.NOT_FOUND, f"revision {number} is after the head, revision {state.head.number}")
        # Weights from before the end of the backup would undo a pending revert.
        if number <= (await self._ledger.get_state()).head.number:
            return None
        revision = await self._ledger.get_revision(number)
        return None if await self._has_supplied_weights(revision) else revision

    async def store_weights(self, revision: Revision, data: Bytes) -> None:
        await self._store_blob(revision.weights, data)
        puts = {format_numbered_key(WEIGHTS_PREFIX, revision.number): encode_message(revision.weights)}
        while True:
            state = await self.require_open_state()
            newest = max(state.weights_revision, revision, key=lambda item: item.number)
            if await self._swap_state(state, replace(state, weights_revision=newest), puts):
                return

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
        if (checkpoint := decrypt_checkpoint(self._runtime.keys.data_key, encrypted)) is None:
            return
        for config in (checkpoint.config, *(checkpoint.earlier_configs or ())):  # Recovered revisions name them.
            await self._records.store_message(config)
        while True:
            state = await self.require_open_state()
            has_trusted_disks = await self._has_trusted_disks()
            is_ancestor = has_trusted_disks and await self._is_ancestor(state, checkpoint)
            if has_trusted_disks and not is_ancestor and checkpoint.opened_round < state.backup_opened_round:
                # A restore did not know the disks' newest round, so the checkpoint's members may still be later. Its
                # revocations alone could leave no active administrator.
                await membership.adopt_members(checkpoint, is_restored=False, is_ancestor=False)
            if checkpoint.opened_round < state.members_round:
                return
            # A newer roster supersedes the members, but not the standings or the configuration.
            if checkpoint.opened_round >= state.get_roster_round():
                await membership.adopt_members(checkpoint, is_restored=not has_trusted_disks, is_ancestor=is_ancestor)
            readers = {member.name for member in await self._ledger.list_members() if not member.is_revoked}
            names = {member.name for member in checkpoint.members if member.is_active_administrator} - readers
            updated = replace(state, other_administrators=tuple(sorted(names.union(state.other_administrators or ()))))
            known = await self._read_checkpoint(state)
            if (merged := _merge_checkpoints(known, checkpoint)) != known:
                blob = await self._records.store_message(merged)
                updated = replace(updated, checkpoint=blob, checkpoint_round=merged.opened_round)
            if updated == state or await self._swap_state(state, updated, {}):
                return

    async def record_report(self, name: str, report: HeadReport) -> None:
        head = self._runtime.keys.trust_root.verify_message(report.head) if report.head else None
        record = self._runtime.keys.trust_root.verify_message(report.record) if report.record else None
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
        state = await self.get_state()
        return None if state is None else await self._describe_state(state)

    async def dismiss_members(self, names: Iterable[str]) -> None:
        """Stop waiting for ``names``, which the administrator has revoked. It does nothing outside a restore."""
        keys = [DISMISSED_PREFIX + name for name in names]
        while keys and (state := await self.get_state()) is not None and not state.is_final:
            if await self._swap_state(state, state, dict.fromkeys(keys[:MEMBERS_PER_TRANSACTION], b"1")):
                del keys[:MEMBERS_PER_TRANSACTION]

    async def _read_reports(self) -> dict[str, int]:
        """Return the newest revision that each site knows of, which is 0 for a dismissed site."""
        values = await self._metadata.get_prefix(REPORT_PREFIX)
        reports = {key.removeprefix(REPORT_PREFIX): int(value) for key, value in values.items()}
        return reports | dict.fromkeys(await self._list_suffixes(DISMISSED_PREFIX), 0)

    async def _list_pending_sites(
        self, state: RestoreState, roster: Roster | None, reported: Iterable[str]
    ) -> set[str]:
        """Return the sites outside ``reported`` that may hold a revision after the head."""
        members = [member for member in await self._ledger.list_members() if member.role == Role.SITE]
        revoked = {member.name for member in members if member.is_revoked}
        # An invited site may have joined since. It recovers its key by itself.
        sites = {member.name for member in members} - revoked
        sites |= roster.public_keys.keys() if roster else set()
        checkpoint = await self._read_checkpoint(state)
        if checkpoint is not None and checkpoint.opened_round >= state.get_roster_round():
            # A restore lifts no revocation, so a site that is revoked here may have been reinstated.
            sites.update(member.name for member in checkpoint.members)
        if pending := sites.difference(reported):
            return pending
        # A checkpoint of release 0.3.0 has no ``head_revision``.
        known_number = 0 if checkpoint is None else checkpoint.head_revision or checkpoint.best_revision
        return revoked.difference(reported) if known_number > state.head.number else set()

    async def _describe_state(self, state: RestoreState) -> RestoreProgress:
        reports, roster = await self._read_reports(), None
        if state.roster and state.get_roster_round() > state.members_round:
            roster = await self._records.get_roster(state.roster)
        pending_sites = set() if state.is_final else await self._list_pending_sites(state, roster, reports)
        backup_state = await self._ledger.get_state()
        head_number, reported_number = state.head.number, max(reports.values(), default=0)
        if not pending_sites and reported_number <= head_number:  # Until then a site may supply the weights too.
            head_number += len(_list_later_revisions(await self._read_checkpoint(state), state.head))
        are_disks_current: bool | UnsetType = UNSET
        if await self._has_trusted_disks():
            are_disks_current = not await self._has_later_round(state, backup_state)
        return RestoreProgress(
            backup_revision=backup_state.head.number,
            backup_round=backup_state.ended_round_number,
            head_revision=head_number,
            weights_revision=state.weights_revision.number,
            reported_revision=reported_number,
            round_number=state.round_number,
            pending_sites=tuple(sorted(pending_sites)),
            roster=roster,
            roster_round=state.get_roster_round(),
            is_roster_outdated=await self._is_checkpoint_outdated(state),
            checkpoint_round=state.checkpoint_round or 0,
            other_administrators=state.other_administrators or (),
            are_disks_current=are_disks_current,
            lost_version=await self.find_lost_version(state),
        )

    async def find_lost_version(self, state: RestoreState) -> int | None:
        """Return the format version of a ``pool upgrade`` after the backup, unless it has been repeated."""
        checkpoint = await self._read_checkpoint(state)
        version = max(item.version for item in (state.head, state.record, checkpoint and checkpoint.config) if item)
        config = await self._records.get_config((await self._ledger.get_settings()).config)
        return version if version > config.version else None

    async def finish_restore(self) -> None:
        """Let rounds open again. Raises ``RefusalError`` while a site may hold a revision that the pool lacks."""
        while (state := await self.get_state()) is not None:
            if state.is_final:
                await self._adopt_recovered_chain(state)
                continue
            progress = await self._describe_state(state)
            if pending := progress.pending_sites:
                message = f"{len(pending)} sites have not reported their heads, among them {pending[0]!r}"
                raise RefusalError(Reason.CONFLICT, message)
            if progress.reported_revision > progress.head_revision:
                reports = await self._read_reports()
                message = (
                    f"site {max(reports, key=reports.__getitem__)!r} knows of revision {progress.reported_revision}, "
                    f"but none has supplied the header of revision {progress.head_revision + 1}; if no site has it, "
                    "revoke that site"
                )
                raise RefusalError(Reason.CONFLICT, message)
            if (version := progress.lost_version) is not None:
                message = (
                    f"the pool was upgraded to version {version} after the backup; run `coframe pool upgrade` again"
                )
                raise RefusalError(Reason.CONFLICT, message)
            # The dismissed sites hold these revisions, so their numbers must not be used again.
            revisions = _list_later_revisions(await self._read_checkpoint(state), state.head)
            puts = {format_numbered_key(REVISION_PREFIX, item.number): encode_message(item) for item in revisions}
            head = revisions[-1] if revisions else state.head
            await self._check_recovered_rounds(progress, head, revisions)
            if progress.are_disks_current is False:
                puts[READ_ONLY_KEY] = OLD_DISKS_REASON.encode()
            await self._swap_state(state, replace(state, head=head, is_final=True), puts)

    async def _check_recovered_rounds(
        self, progress: RestoreProgress, head: Revision, unstored_revisions: Sequence[Revision]
    ) -> None:
        """Raise ``RefusalError`` if the backup or the old disks contradict the first recovered revision."""
        if head.number > progress.backup_revision:
            revision = [*await self._ledger.list_revisions(progress.backup_revision + 1, 1), *unstored_revisions][0]
            if revision.round_number <= progress.backup_round:
                source = "the backup has" if progress.are_disks_current is UNSET else "the nodes' disks have"
                message = (
                    f"round {revision.round_number} has published revision {revision.number}, but {source} "
                    "another result for it; restore a backup from before that round"
                )
                raise RefusalError(Reason.CONFLICT, message)

    async def _adopt_recovered_chain(self, state: RestoreState) -> None:
        """End each round after the backup as lost, and move the head. Every step is safe to repeat."""
        round_state, settings = await self._ledger.get_state(), await self._ledger.get_settings()
        head, checkpoint = state.head, await self._read_checkpoint(state)
        chain: list[Revision] = []
        for start in range(0, head.number + 1, MAX_PAGE_SIZE):
            chain += await self._ledger.list_revisions(start, MAX_PAGE_SIZE)
        supplied_numbers = {*map(int, await self._list_suffixes(WEIGHTS_PREFIX)), state.weights_revision.number}

        async def find_ancestor(number: int) -> Revision:
            """Return revision ``number``, or else its nearest ancestor, whose weights the pool has."""
            if number > round_state.head.number and await self._copy_archived_blob(chain[number].weights):
                supplied_numbers.add(number)
            for revision in _walk_ancestors(chain, number):
                is_stored = revision.number <= round_state.head.number or revision.number in supplied_numbers
                if is_stored and await self._has_blob(revision.weights):
                    return revision
            message = f"no node has the weights of revision {number} or of any of its ancestors"
            raise RefusalError(Reason.NOT_FOUND, message)

        base = await find_ancestor(head.number)
        if (revert_to := _recover_pending_revert(state, settings, checkpoint)) is not None:
            revert_to = (await find_ancestor(revert_to)).number
        elif base != head:
            revert_to = base.number
        last_round = settings.last_round  # No pause is lifted.
        if last_round is None and checkpoint is not None and _has_current_settings(state, checkpoint):
            last_round = checkpoint.last_round
        if await self._is_checkpoint_outdated(state) or state.other_administrators:
            last_round = state.round_number  # A revert or a pause may be in no checkpoint.
        config = await self._recover_config(state, settings, checkpoint)
        updated_settings = replace(settings, config=config, last_round=last_round, revert_to=revert_to)
        if checkpoint is not None:  # The checkpoints of this pool must outrank those from before the restore.
            generation = max(settings.generation or 0, checkpoint.settings_generation) + 1
            updated_settings = replace(updated_settings, generation=generation)
        restore_ids = await self._ledger.get_restore_ids()
        restore_ids.update([state.restore_id], (checkpoint and checkpoint.restore_ids) or ())
        puts = {SETTINGS_KEY: encode_message(updated_settings), RESTORE_IDS_KEY: " ".join(sorted(restore_ids)).encode()}
        lost_rounds, prefixes = range(round_state.ended_round_number + 1, state.round_number + 1), [RESTORE_PREFIX]
        # Current disks keep their open round. Without a reason, a concurrent attempt has finished.
        if lost_rounds and await self._ledger.get_read_only_reason() not in (None, TRUSTED_DISKS_REASON):
            prefixes += [SLOT_PREFIX, ROUND_TIME_PREFIX, ATTEMPT_PREFIX]
            report = await self._build_placeholder_report(state, round_state, checkpoint, base, config)
            best = await find_ancestor(min(report.best_revision, head.number))
            # The newest revision replaces a lost best one, unless the pool had found it to be a regression.
            is_usable = best.number == report.best_revision or report.get_next_history().reverts_to_best
            if not is_usable or best not in _walk_ancestors(chain, base.number):  # A revert may have discarded it.
                best = base
            report = replace(report, best_revision=best.number)
            result = await self._end_lost_rounds(state, lost_rounds, report, chain, supplied_numbers)
            # Sites hold the real record of the last round, and would take another one for a reissued round.
            record = state.record if state.record and state.record.round_number == lost_rounds[-1] else report.record
            puts[STATE_KEY] = encode_message(RoundState("ended", head, record, result=result))
            if retention_count := int(await self._metadata.get(BACKUP_RETENTION_KEY) or 0):
                # The lost nodes went on deleting expired rounds from the archive after the backup.
                expired_round = int(await self._metadata.get(EXPIRED_ROUND_KEY) or 0)
                puts[EXPIRED_ROUND_KEY] = b"%d" % max(expired_round, state.round_number - retention_count)
        expected = {RESTORE_KEY: encode_message(state), SETTINGS_KEY: encode_message(settings)}
        await self._metadata.transact(expected, puts, prefixes, [READ_ONLY_KEY])

    async def _end_lost_rounds(
        self,
        state: RestoreState,
        lost_rounds: range,
        report: RoundReport,
        chain: Sequence[Revision],
        supplied_numbers: set[int],
    ) -> RoundResult:
        """Store the results that no earlier or concurrent attempt has stored, and return the last round's."""
        ended_rounds: set[int] = set()
        for start in lost_rounds[::MAX_PAGE_SIZE]:
            ended_rounds.update(item.round_number for item in await self._ledger.list_results(start, MAX_PAGE_SIZE))

        async def end_lost_round(round_number: int) -> None:
            head = chain[bisect_right(chain, round_number, key=lambda item: item.round_number) - 1]
            record = replace(report.record, round_number=round_number)
            if head.round_number == round_number and head.number in supplied_numbers:
                record = _name_weights(record, head)  # Collection deletes what the report of its round does not name.
            blob = await self._records.store_message(replace(report, record=record), round_number)
            result = RoundResult(round_number, blob, head.number, hash_message(head), report.skip)
            key = format_numbered_key(RESULT_PREFIX, round_number)
            await self._metadata.transact(
                {RESTORE_KEY: encode_message(state), key: None}, {key: encode_message(result)}
            )

        remaining_rounds = [number for number in lost_rounds if number not in ended_rounds]
        await map_concurrently(end_lost_round, remaining_rounds, LOST_ROUND_CONCURRENCY)
        return await self._ledger.get_result(lost_rounds[-1])

    async def _copy_archived_blob(self, blob: BlobRef) -> bool:
        """Store ``blob`` if the lost nodes have archived it. Raises ``ArchiveUnavailableError`` if that is unknown."""
        if self._runtime.blobs.archive is None:
            return False
        try:
            data = await self._runtime.blobs.get(blob)
        except ArchiveUnavailableError:
            raise
        except RefusalError:  # The archive lacks it. A node that is down must not block the reconciliation.
            return False
        await self._runtime.blobs.put(blob, data)
        return True

    async def _has_blob(self, blob: BlobRef) -> bool:
        try:
            await self._runtime.blobs.get(blob)
        except RefusalError as error:
            if error.reason != Reason.NOT_FOUND:
                raise
            return False
        return True

    async def _recover_config(
        self, state: RestoreState, settings: PoolSettings, checkpoint: Checkpoint | None
    ) -> BlobRef:
        """Return the newest configuration, with assets and withheld episodes that the pool has."""
        backup = state.backup_settings
        if checkpoint is None or backup is UNSET:
            return settings.config
        config, recovered = await self._records.get_config(settings.config), checkpoint.config
        if checkpoint.settings_generation <= (backup.generation or 0) or recovered.version != config.version:
            return settings.config
        if recovered.withheld is not UNSET and not await self._has_blob(recovered.withheld):
            recovered = replace(recovered, withheld=config.withheld)
        # A repeated upgrade from format version 1 derives other assets.
        return await self._records.store_message(replace(recovered, assets=config.assets))

    async def _build_placeholder_report(
        self,
        state: RestoreState,
        backup_state: RoundState,
        checkpoint: Checkpoint | None,
        base: Revision,
        config: BlobRef,
    ) -> RoundReport:
        """It carries the standings, the best revision and the gates' history on, and names only blobs that exist."""
        previous = await self._records.get_latest_report(backup_state)
        best_revision = (
            base.number if base.number > backup_state.head.number or previous is None else previous.best_revision
        )
        record = RoundRecord(
            pool=self._pool_id,
            round_number=max(state.round_number, 1),
            parent_revision=state.head.number,
            parent_hash=hash_message(state.head),
            base_revision=base.number,
            base_weights=base.weights,
            best_revision=base.number,
            best_weights=base.weights,
            config=config,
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
            best_revision = checkpoint.best_revision
        skip = Refusal(Reason.ROUND_LOST, message)
        report = RoundReport(record, ZERO_DIGEST, (), None, skip, None, best_revision, standings)
        if version is None:
            return report
        report = replace(report, version=version, review=RoundReview({}, history))
        return get_round_format(version).records.complete_report(report, {})
