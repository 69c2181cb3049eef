"""The last step of a round: its report, and the transaction that names it. Also the administrator's abort."""

from collections.abc import Sequence

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.formats import get_round_format
from coframe.node.state.ledger import Ledger, RoundCarryover, RoundState, Slot, list_submissions
from coframe.node.state.records import Records
from coframe.protocol.encoding import Message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import RoundMetrics, RoundReview
from coframe.protocol.rounds import Refusal, RefusedAttempt, Revision, RoundReport, RoundResult, Submission, Verdict
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

ABORT_CONCURRENCY = 32

logger = structlog.get_logger()


class Combination(Message, frozen=True):
    """What the revision function returned. A node sends it only after it has stored the revision durably."""

    revision: Revision | None
    skip: Refusal | None
    metrics: RoundMetrics | None = None
    is_new_best: bool = False


async def commit_report(
    ledger: Ledger,
    records: Records,
    state: RoundState,
    submissions: Sequence[Submission],
    attempts: Sequence[RefusedAttempt],
    combination: Combination,
    review: RoundReview | UnsetType,
) -> RoundState | None:
    """End the sealed round. Return the new state, or None if another attempt won."""
    record, revision = state.require_record(), combination.revision
    rules = get_round_format(record.version).records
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
        rules.update_standings(await records.get_standings(state), record.round_number, submissions),
        record.version,
        tuple(item for item in attempts if (item.participant, item.round_number) not in saved),
        review,
    )
    private_record = await records.get_private_record(state)
    report, history = replace(report, affiliations=private_record.affiliations), private_record.get_history()
    report = rules.complete_report(report, history.penalties, history.shares)
    # The revision's blobs and the report are durable before the transaction that names them.
    report_blob = await records.store_message(report, record.round_number)
    reach_crash_point(CrashPoint.AFTER_REPORT_STORED)
    result = rules.build_result(report, report_blob, revision or state.head)
    ended = await ledger.end_round(state, result, revision, RoundCarryover.from_report(report))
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
        await ledger.swap_slot(slot, replace(slot, verdict=Verdict(abort), decided_at_ms=get_unix_time_ms()))

    slots = await ledger.list_slots(state.round_number)
    if pending := [slot for slot in slots if slot.is_pending]:
        await map_concurrently(refuse_slot, pending, ABORT_CONCURRENCY)
        return None
    submissions, attempts = list_submissions(slots), await ledger.list_attempts(state.round_number)
    review = RoundReview({}, (await records.get_private_record(state)).get_history())
    if ended := await commit_report(ledger, records, state, submissions, attempts, Combination(None, abort), review):
        logger.warning("round_aborted", round=state.round_number, message=abort.message)
    return ended
