"""Extends a restored chain to the newest revision that any site holds, before any round may open.

Sites supply only messages that the pool itself had signed, so a site can hide what it holds but can add nothing.
"""

import asyncio
from collections.abc import Sequence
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
from coframe.node.state.records import Records
from coframe.protocol.blobs import BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, Count, Digest, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import RoundReview
from coframe.protocol.members import Role, Roster
from coframe.protocol.restore import HeadReport, RestoreProgress, RestoreStatus
from coframe.protocol.roster_copies import decrypt_roster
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

    def get_roster_round(self) -> int:
        if self.roster is None or self.record is None:
            return 0
        return self.record.round_number if self.roster_round is UNSET else self.roster_round

    @property
    def round_number(self) -> int:
        return max(self.backup_opened_round, self.head.round_number, self.record.round_number if self.record else 0)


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

    async def _require_open_state(self) -> RestoreState:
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
            state = await self._require_open_state()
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
        state = await self._require_open_state()
        if number > state.head.number:
            raise RefusalError(Reason.NOT_FOUND, f"revision {number} is after the head, revision {state.head.number}")
        # Weights from before the end of the backup would undo a pending revert.
        is_newest = number > max(state.weights_revision.number, (await self._ledger.get_state()).head.number)
        return await self._ledger.get_revision(number) if is_newest else None

    async def store_weights(self, revision: Revision, data: Bytes) -> None:
        await self._store_blob(revision.weights, data)
        while (state := await self._require_open_state()).weights_revision.number < revision.number:
            await self._swap_state(state, replace(state, weights_revision=revision), {})

    async def _store_blob(self, blob: BlobRef, data: Bytes) -> None:
        actual = await asyncio.to_thread(describe_blob, blob.kind, blob.round_number, data)
        if actual != blob:
            message = f"the {blob.kind} blob has hash {actual.digest}, expected {blob.digest}"
            raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, message)
        await self._runtime.blobs.put(blob, data)

    async def record_report(self, name: str, report: HeadReport) -> None:
        head = verify_message(report.head, self._pool_key) if report.head else None
        record = verify_message(report.record, self._pool_key) if report.record else None
        hashes = [(head.number, hash_message(head))] if head else []
        hashes += [(record.parent_revision, record.parent_hash)] if record else []
        puts = {REPORT_PREFIX + name: str(max((number for number, _ in hashes), default=0)).encode()}
        roster = None if report.roster is None else encode_message(report.roster)
        if record is not None and report.encrypted_roster is not UNSET:
            # A site cannot check its copy, so a damaged one must not block its report.
            roster = decrypt_roster(self._runtime.signing_key, record.roster, report.encrypted_roster)
        while True:
            state = updated = await self._require_open_state()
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
        if state.roster and state.get_roster_round() > state.backup_opened_round:
            roster = await self._records.get_roster(state.roster)
        members = await self._ledger.list_members()
        sites = {member.name for member in members if member.role == Role.SITE and member.public_key is not None}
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
            is_roster_outdated=state.record is not None
            and state.record.round_number > state.backup_opened_round
            and state.record.roster != state.roster,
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
        head, base, updated_settings = state.head, state.weights_revision, settings
        if head != round_state.head:
            updated_settings = replace(settings, revert_to=None if base == head else base.number)
        puts = {SETTINGS_KEY: encode_message(updated_settings)}
        if lost_rounds := range(round_state.ended_round_number + 1, state.round_number + 1):
            report = await self._build_placeholder_report(state, round_state)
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

    async def _build_placeholder_report(self, state: RestoreState, backup_state: RoundState) -> RoundReport:
        """It carries the standings, the best revision and the gates' history on, and names only blobs that exist."""
        previous, base = await self._records.get_latest_report(backup_state), state.weights_revision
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
        standings = previous.standings if previous else {}
        skip = Refusal(Reason.ROUND_LOST, message)
        report = RoundReport(record, ZERO_DIGEST, (), None, skip, None, best_revision, standings)
        if previous is None:
            return report
        report = replace(report, version=previous.version, review=RoundReview({}, previous.get_next_history()))
        return get_round_format(previous.version).records.complete_report(report, {})
