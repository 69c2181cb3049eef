"""Ends a sealed round: obtains its revision, and commits its report."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

import structlog
from msgspec import UnsetType

from coframe.concurrency.core_groups import repeat_on_other_cores
from coframe.concurrency.tasks import start_task
from coframe.concurrency.timing import MIN_LAG_S
from coframe.formats import get_round_format
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.director import ReductionDirector
from coframe.node.rounds.ending import Combination, commit_report, end_aborted_round
from coframe.node.rounds.stage_times import StageTimes
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.gate_config import RoundReview
from coframe.protocol.organizations import find_quorum_shortfall
from coframe.protocol.rounds import Refusal, RefusedAttempt, select_accepted
from coframe.storage.crash_points import CrashPoint, reach_crash_point

REPORT_TIME_FRACTION = 1 / 3  # Of the publication's budget. Another node then still has time to publish.

logger = structlog.get_logger()


def _add_unsaved_slots(attempts: Sequence[RefusedAttempt], slots: Sequence[Slot]) -> list[RefusedAttempt]:
    """A site whose upload was incomplete at the close may send no further request, which a node could refuse."""
    listed, result = {(item.participant, item.round_number) for item in attempts}, list(attempts)
    for commitment in (slot.commitment.message for slot in slots):
        if (commitment.participant, number := commitment.round_number) not in listed:
            message = f"round {number} closed before the committed payload of {commitment.payload_size} bytes was saved"
            result.append(RefusedAttempt(commitment.participant, Refusal(Reason.LATE, message), number))
    return sorted(result, key=lambda item: (item.participant, item.round_number))


def _review_twice(round_number: int, compute_review: Callable[[], RoundReview | UnsetType]) -> RoundReview | UnsetType:
    """No other node computes the review that this one reports."""
    first, second = repeat_on_other_cores(compute_review)
    if first != second:
        raise IntegrityError(f"two reviews of round {round_number} differ; test this machine's memory")
    return first


class Publisher:
    def __init__(self, ledger: Ledger, records: Records, director: ReductionDirector) -> None:
        self._ledger = ledger
        self._records = records
        self._director = director
        self._attempted_round_number = 0

    async def end_round(
        self, state: RoundState, active: ActiveRound, on_overdue_report: Callable[[], None]
    ) -> RoundState | None:
        """Publish or skip the closed round, as ``commit_report`` does.

        The other nodes notice a node that lags in the reduction, but only this one knows that its report is slow.
        """
        times, record = StageTimes(), active.record
        attempts = start_task(self._ledger.list_attempts(record.round_number))
        submissions = await active.table.read_sealed_submissions()
        reach_crash_point(CrashPoint.AFTER_ROUND_SEALED)
        unsaved_slots = [slot for slot in active.table.slots.values() if not slot.is_saved]
        verdicts = {submission.participant: submission.verdict for submission in submissions}
        rules, history = get_round_format(record.version).combining, active.accumulator.context.record.get_history()

        review_deltas = partial(rules.review_deltas, active.config.gates, history, verdicts)
        comparison = start_task(asyncio.to_thread(_review_twice, record.round_number, review_deltas))
        accepted, roster = select_accepted(submissions), await self._records.get_roster(record.roster)
        omitted_sites = history.shares.list_removed_sites(roster) if history.shares else []
        if (shortfall := find_quorum_shortfall(verdicts.values(), record.quorum)) is not None:
            combination = Combination(None, shortfall)
        else:
            if self._attempted_round_number == record.round_number:  # A lost reference may have failed that attempt.
                omitted_sites = sorted(
                    {*omitted_sites, *await active.accumulator.fill_reader.find_lost_sites(accepted)}
                )
            self._attempted_round_number = record.round_number
            reduction = self._director.combine_deltas(active, [item.participant for item in accepted], omitted_sites)
            combination = await times.measure_stage("reduction_s", reduction)
        deltas_review, update = await comparison, combination.revision.update if combination.revision else None

        def review_result() -> RoundReview | UnsetType:
            review = rules.review_result(active.config.gates, deltas_review, verdicts, combination.metrics)
            return active.accumulator.context.review_shares(
                review, accepted, update, combination.metrics, omitted_sites
            )

        review = await asyncio.to_thread(_review_twice, record.round_number, review_result)
        timeout_s = max(MIN_LAG_S, REPORT_TIME_FRACTION * active.timer.budget.publication_ms / 1000)
        timer = asyncio.get_running_loop().call_later(timeout_s, on_overdue_report)
        try:
            ended = await times.measure_stage(
                "report_s",
                commit_report(
                    self._ledger,
                    self._records,
                    state,
                    submissions,
                    _add_unsaved_slots(await attempts, unsaved_slots),
                    combination,
                    review,
                ),
            )
        finally:
            timer.cancel()
        if ended is not None:
            logger.info(
                "round_ended",
                round=record.round_number,
                head_revision=ended.head.number,
                accepted_count=len(accepted),
                skip=combination.skip and combination.skip.message,
                **times.summarize(),
            )
        return ended

    async def finish_abort(self, state: RoundState, abort: Refusal) -> RoundState | None:
        """The API worker that began the abort may have died."""
        return await end_aborted_round(self._ledger, self._records, state, abort)
