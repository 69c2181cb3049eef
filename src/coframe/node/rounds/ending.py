"""The last step of a round: its report, and the transaction that names it. Also the administrator's abort."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.formats import get_round_format
from coframe.node.state.ledger import Ledger, RoundCarryover, RoundState, Slot, list_submissions
from coframe.node.state.records import Records
from coframe.protocol.administration import CarryoverClaim
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import Message, encode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import RoundMetrics, RoundReview
from coframe.protocol.members import Standing
from coframe.protocol.rounds import (
    Refusal,
    RefusedAttempt,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
)
from coframe.protocol.signatures import Signed, Signer, merge_signatures
from coframe.protocol.standings import apply_late_audits, list_charged_submissions
from coframe.protocol.trust import TrustRoot
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

ABORT_CONCURRENCY = 32

logger = structlog.get_logger()


class Combination(NamedTuple):
    """What the revision function returned."""

    revision: Revision | None
    skip: Refusal | None
    metrics: RoundMetrics | None = None
    is_new_best: bool = False


class RoundEnding(Message, frozen=True):
    """What the transaction that ends a round writes."""

    result: RoundResult
    revision: Revision | None
    carryover: RoundCarryover

    def sign(self, signer: Signer) -> "SignedEnding":
        revision = signer.sign_message(self.revision) if self.revision else None
        claim = signer.sign_message(self.carryover.build_claim(self.result.report))
        return SignedEnding(signer.sign_message(self.result), revision, self.carryover, claim)


class SignedEnding(Message, frozen=True):
    result: Signed[RoundResult]
    revision: Signed[Revision] | None
    carryover: RoundCarryover
    claim: Signed[CarryoverClaim]

    @property
    def digest(self) -> str:
        """Covers no signature. Through the report's hash, it covers all that the round decides."""
        return hash_bytes(encode_message(self.remove_signatures()))

    def get_revision(self) -> Revision | None:
        return self.revision.message if self.revision else None

    def remove_signatures(self) -> RoundEnding:
        return RoundEnding(self.result.message, self.get_revision(), self.carryover)

    def verify(self, trust_root: TrustRoot, region_count: int) -> None:
        trust_root.verify_message(self.result, region_count)
        claim = self.carryover.build_claim(self.result.message.report)
        trust_root.verify_message(replace(self.claim, message=claim), region_count)
        if self.revision is not None:
            trust_root.verify_message(self.revision, region_count)


def merge_endings(endings: Sequence[SignedEnding]) -> SignedEnding:
    """Return the ending of which ``endings`` are copies, with all of their signatures."""
    revisions = [ending.revision for ending in endings if ending.revision is not None]
    result = merge_signatures([ending.result for ending in endings])
    carryover = endings[0].carryover
    claim = merge_signatures([ending.claim for ending in endings])
    claim = replace(claim, message=carryover.build_claim(result.message.report))
    return SignedEnding(result, merge_signatures(revisions) if revisions else None, carryover, claim)


def build_report(
    state: RoundState,
    private_record: RoundRecord,
    standings: Mapping[str, Standing],
    submissions: Sequence[Submission],
    attempts: Sequence[RefusedAttempt],
    combination: Combination,
    review: RoundReview | UnsetType,
    salt: str | None = None,
    late_audits: tuple[str, ...] = (),
) -> RoundReport:
    """``standings`` are those before the round. Without ``salt``, the report gets a random one."""
    record, revision = state.require_record(), combination.revision
    rules, history = get_round_format(record.version).records, private_record.get_history()
    saved = {(item.participant, record.round_number) for item in submissions}
    if revision is None:
        best_revision = record.get_best_after_skip()
    else:
        best_revision = revision.number if combination.is_new_best else record.best_revision
    report = RoundReport(
        record,
        state.secret or "",
        tuple(replace(item, verdict=item.verdict.without_sketch()) for item in submissions),
        revision,
        combination.skip,
        combination.metrics,
        best_revision,
        rules.update_standings(
            apply_late_audits(standings, late_audits),
            record.round_number,
            list_charged_submissions(record, combination.skip, submissions),
        ),
        record.version,
        tuple(item for item in attempts if (item.participant, item.round_number) not in saved),
        review,
        affiliations=private_record.affiliations,
        late_audits=late_audits or UNSET,
    )
    return rules.complete_report(report, history.penalties, history.shares, salt)


def build_ending(report: RoundReport, head: Revision) -> tuple[bytes, RoundEnding]:
    """Return the encoded report, and the ending that names it. ``head`` is the newest revision before the round."""
    data = encode_message(report)
    report_blob = describe_blob(BlobKind.RECORD, report.record.round_number, data)
    result = get_round_format(report.version).records.build_result(report, report_blob, report.revision or head)
    return data, RoundEnding(result, report.revision, RoundCarryover.from_report(report))


async def commit_ending(
    ledger: Ledger, state: RoundState, ending: RoundEnding, signed: Sequence[Signed[Any] | None] = ()
) -> RoundState | None:
    """Return the new state, or None if another attempt won. The blobs that ``ending`` names must be durable."""
    reach_crash_point(CrashPoint.AFTER_REPORT_STORED)
    ended = await ledger.end_round(state, ending.result, ending.revision, ending.carryover, signed=signed)
    if ended is not None:
        reach_crash_point(CrashPoint.AFTER_ROUND_ENDED)
    return ended


async def abort_round(ledger: Ledger, records: Records, round_number: int, administrator: str) -> RoundResult:
    """End the round without a revision, and return its result, which is another one if the round ended first.

    It needs no core worker, weights or payload, so it also ends a round whose evaluation crashes every node.
    """
    refusal = Refusal(Reason.ROUND_ABORTED, f"the administrator {administrator!r} aborted round {round_number}")
    while (state := await ledger.get_state()).ended_round_number < round_number:
        if state.round_number != round_number:
            message = f"round {round_number} does not exist; the newest round is {state.round_number}"
            raise RefusalError(Reason.WRONG_ROUND, message)
        if state.abort is UNSET:
            await ledger.close_round(state, refusal)
        else:
            await end_aborted_round(ledger, records, state, state.abort)
    return await ledger.get_result(round_number)


async def end_aborted_round(ledger: Ledger, records: Records, state: RoundState, abort: Refusal) -> RoundState | None:
    """Refuse the deltas that have no verdict, and commit the report. Return None if this attempt must be repeated."""

    async def refuse_slot(slot: Slot) -> None:
        await records.store_answers_that_fit(slot)
        await ledger.swap_slot(slot, replace(slot, verdict=Verdict(abort), decided_at_ms=get_unix_time_ms()))

    slots = await ledger.list_slots(state.round_number)
    if pending := [slot for slot in slots if slot.is_pending]:
        await map_concurrently(refuse_slot, pending, ABORT_CONCURRENCY)
        return None
    slots = await map_concurrently(records.store_answers_that_fit, slots, ABORT_CONCURRENCY)
    submissions, attempts = list_submissions(slots), await ledger.list_attempts(state.round_number)
    private_record, standings = await records.get_private_record(state), await records.get_standings(state)
    review = RoundReview({}, private_record.get_history())
    # With several regions, an abort changes no standing, and the next report lists the late audits.
    late_audits = () if private_record.anchor_hash else await ledger.list_late_audits(state.round_number, standings, ())
    arguments = standings, submissions, attempts, Combination(None, abort), review
    report = build_report(state, private_record, *arguments, late_audits=late_audits)
    await records.store_message(report, state.round_number)
    if ended := await commit_ending(ledger, state, build_ending(report, state.head)[1]):
        logger.warning("round_aborted", round=state.round_number, message=abort.message)
    return ended
