"""Rechecks one round: from all its deltas, or as a site that can read only its own."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.rules import Weights
from coframe.formats import get_round_format
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import RoundSecret
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.members import Roster
from coframe.protocol.organizations import find_quorum_shortfall
from coframe.protocol.rounds import (
    Refusal,
    Revision,
    RoundRecord,
    RoundReport,
    Submission,
    Verdict,
    select_accepted,
)
from coframe.protocol.snapshots import is_snapshot
from coframe.replay.history_checks import locate_errors, require_equal
from coframe.replay.pool_history import is_recomputable
from coframe.replay.recomputation import Evaluations, Recomputer, RoundComputation
from coframe.replay.worker import read_submission


async def recompute_round(recomputer: Recomputer, report: RoundReport) -> None:
    """Recompute every verdict, the revision and the review. Raises ``IntegrityError`` with the first difference."""
    computation = await recomputer.start_round(report.get_private_record(), report.secret)
    async with run_in_background(_cache_result(recomputer, computation, report)):
        verdicts, worker_sums = await recompute_verdicts(recomputer, computation, report.submissions)
    if recomputer.has_workers:
        recomputer.accepts_next_round.set()
    best_revision = report.record.get_best_after_skip()
    if _check_quorum(report):
        best_revision = await _recompute_revision(recomputer, computation, report, worker_sums)
    require_equal("the next best revision", report.best_revision, best_revision)
    _check_review(computation, report, verdicts, await recomputer.read_message(report.record.roster, Roster))


@asynccontextmanager
async def run_in_background(prefetch: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Run ``prefetch`` during the block, and await it afterwards. The read that it anticipates raises its error."""
    task = asyncio.create_task(prefetch)
    try:
        yield
        with suppress(CoframeError, OSError):
            await task
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


def _is_stored(recomputer: Recomputer, record: RoundRecord, revision: Revision) -> bool:
    """A node would only rebuild the other weights."""
    return not recomputer.reads_from_pool or is_snapshot(revision, record.base_weights)


async def _cache_result(recomputer: Recomputer, computation: RoundComputation, report: RoundReport) -> None:
    """Get the published weights, with which the workers start the next round while this one's are recomputed."""
    if not recomputer.has_workers or (revision := report.revision) is None or revision.update is None:
        return
    update = await recomputer.read_cached_blob(revision.update, await recomputer.read_blob(revision.update))
    if _is_stored(recomputer, report.record, revision):
        await recomputer.read_cached_blob(revision.weights, await recomputer.read_blob(revision.weights))
    else:
        weights, blob = await _apply_update(recomputer, report.record, computation.context.base_weights, update)
        await recomputer.read_cached_blob(blob, weights)


async def _apply_update(
    recomputer: Recomputer, record: RoundRecord, base_weights: Weights, update: Bytes
) -> tuple[Bytes, BlobRef]:
    def compute_weights() -> tuple[Bytes, BlobRef]:
        weights = get_round_format(record.version).combining.apply_update(base_weights, update).data.cast("B")
        return weights, describe_blob(BlobKind.REVISION, record.round_number, weights)

    return await recomputer.run_in_thread(compute_weights)


async def recompute_open_round(recomputer: Recomputer, report: RoundReport, secret: RoundSecret) -> None:
    """Recompute every verdict, the update and the review, but not what the withheld episodes decide."""
    computation = await recomputer.start_round(report.get_private_record(), secret)
    verdicts, worker_sums = await recompute_verdicts(recomputer, computation, report.submissions)
    if _check_quorum(report) and report.revision is not None and report.metrics is not None:
        accepted, context = select_accepted(report.submissions), computation.context
        update, _ = await recomputer.compute_update(computation, accepted, worker_sums)
        for _ in range(min(report.metrics.halving_count, context.config.gates.max_halving_count)):
            update = context.rules.update_codec.halve_update(update, len(context.base_weights))
        expected = describe_blob(BlobKind.REVISION, report.record.round_number, update)
        require_equal("the update", report.revision.update, expected)
    _check_review(computation, report, verdicts, None)  # A round with open deltas has no shares.


async def recompute_verdicts(
    recomputer: Recomputer, computation: RoundComputation, submissions: Sequence[Submission]
) -> Evaluations:
    audited = []
    for submission in filter(is_recomputable, submissions):
        if len(submission.answers) >= EXCHANGE_COUNT:
            audited.append(submission)
            continue
        await read_submission(recomputer.read_blob, submission)
        # Only the nodes saw the time pass. What can be rechecked is that an answer is missing.
        refusal = submission.verdict.refusal
        if refusal is None or refusal.reason not in (Reason.ROUND_TIMEOUT, Reason.KEY_WITHDRAWN):
            with locate_errors(f"site {submission.participant!r}"):
                subject = f"the verdict on {len(submission.answers)} of {EXCHANGE_COUNT} answers"
                _require_same_reason(subject, refusal, Refusal(Reason.AUDIT_TIMEOUT, "an answer is missing"))
    evaluations = await recomputer.evaluate_submissions(computation, audited)
    for submission in audited:
        reported, verdict = submission.verdict, evaluations.verdicts[submission.participant].without_sketch()
        with locate_errors(f"site {submission.participant!r}"):
            _require_same_reason("the verdict", reported.refusal, verdict.refusal)
            require_equal("the verdict", reported, replace(verdict, refusal=reported.refusal))
    return evaluations


async def recompute_header(
    recomputer: Recomputer, record: RoundRecord, accepted_hashes: Sequence[str], revision: Revision
) -> None:
    """Recompute the revision hash from the listed commitments and the published update, which is taken as given."""
    if revision.update is None:
        raise IntegrityError("the revision has no update")
    recomputer.release_other_weights(record)
    base_weights = np.frombuffer(await recomputer.read_cached_blob(record.base_weights), "<i4")
    update = await recomputer.read_blob(revision.update)
    weights, weights_blob = await _apply_update(recomputer, record, base_weights, update)
    rules = get_round_format(record.version).records
    accepted_hash = rules.combine_commitment_hashes(accepted_hashes)
    expected = replace(rules.build_revision(record, (), revision.update, weights_blob), accepted_hash=accepted_hash)
    require_equal("the revision", revision, expected)
    await recomputer.read_cached_blob(weights_blob, weights)


def _check_quorum(report: RoundReport) -> bool:
    """Return whether the round has its quorum. Raises ``IntegrityError`` if it has not, and reports otherwise."""
    shortfall = find_quorum_shortfall((item.verdict for item in report.submissions), report.record.quorum)
    if shortfall is not None:
        _require_same_reason("the round", report.skip, shortfall)
        require_equal("the measurement of a round below its quorum", report.metrics, None)
    return shortfall is None


async def _recompute_revision(
    recomputer: Recomputer, computation: RoundComputation, report: RoundReport, worker_sums: Sequence[bytes]
) -> int:
    """Return the number of the best revision after the round."""
    record, accepted = report.record, select_accepted(report.submissions)
    # The sum of the fills is freed before the new weights are allocated.
    update, checksum = await recomputer.compute_update(
        await recomputer.sum_fills(computation, report), accepted, worker_sums
    )
    update, finished = await recomputer.finish_revision(computation.context, update, checksum, accepted)
    _require_same_reason("the round", report.skip, finished.skip)
    require_equal("the round measurement", report.metrics, finished.metrics)
    if finished.skip is not None:
        return record.get_best_after_skip()
    update_blob = describe_blob(BlobKind.REVISION, record.round_number, update)
    weights_blob = describe_blob(BlobKind.REVISION, record.round_number, finished.weights.data.cast("B"))
    revision = get_round_format(record.version).records.build_revision(record, accepted, update_blob, weights_blob)
    require_equal("the revision", report.revision, revision)
    # The stored copies, which sites download, must be intact too.
    await recomputer.read_cached_blob(update_blob)
    is_stored = _is_stored(recomputer, record, revision)
    await recomputer.read_cached_blob(weights_blob, None if is_stored else finished.weights.data.cast("B"))
    return revision.number if finished.is_new_best else record.best_revision


def _check_review(
    computation: RoundComputation, report: RoundReport, recomputed: Mapping[str, Verdict], roster: Roster | None
) -> None:
    verdicts = {entry.participant: recomputed.get(entry.participant, entry.verdict) for entry in report.submissions}
    review = get_round_format(report.record.version).combining.review_round(
        computation.context.config.gates, report.get_private_record(), verdicts, report.metrics
    )
    accepted, update = select_accepted(report.submissions), report.revision.update if report.revision else None
    review = computation.context.review_shares(
        review, accepted, update, report.metrics, report.get_omitted_sites(), roster
    )
    require_equal("the review", report.review, review)


def _require_same_reason(subject: str, reported: Refusal | None, expected: Refusal | None) -> None:
    """Compare reason codes only: the wording of a message may differ between releases."""
    if (reported and reported.reason) != (expected and expected.reason):
        actual_text = reported.reason if reported else "accepted"
        expected_text = f"{expected.reason} ({expected.message})" if expected else "accepted"
        raise IntegrityError(f"{subject} is reported as {actual_text}, expected {expected_text}")
