"""Recompute a pool's history from its blobs, with the nodes' own pure functions and none of their state."""

import asyncio
from contextlib import AsyncExitStack
from itertools import cycle
from pathlib import Path

from msgspec.structs import replace

from coframe.concurrency.tasks import map_concurrently
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, Message, hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, RoundReport, RoundResult, Submission
from coframe.replay.bundle import Bundle
from coframe.replay.history_checks import (
    check_chain,
    check_commitment,
    check_report,
    check_succession,
    locate_errors,
    require_equal,
)
from coframe.replay.pool_history import PoolHistory, ProgressCallback, fetch_history, is_round_lost, list_genesis_blobs
from coframe.replay.recomputation import BlobReader, Recomputer, RoundComputation, list_accepted
from coframe.site.transport import PoolClient
from coframe.storage.blobs.buffers import allocate_buffer

# Below both, starting the processes costs more than they gain.
MIN_DELTAS_FOR_PROCESSES = 64
MIN_SIZE_FOR_PROCESSES = 16 << 20


class ReplaySummary(Message, frozen=True):
    pool: str
    first_round: int
    round_count: int
    submission_count: int
    accepted_count: int
    lost_rounds: tuple[int, ...]  # Lost in a restore. Only their signatures and hash links were checked.
    head_revision: int
    head_hash: str
    revision_hashes: tuple[str, ...]  # By revision number, from the genesis.


async def replay_bundle(
    directory: Path, thread_count: int | None = None, on_progress: ProgressCallback | None = None
) -> ReplaySummary:
    """Recheck a bundle offline. Raises ``IntegrityError`` with the first difference."""
    bundle = Bundle(directory)
    seen_blobs: set[BlobRef] = set()

    async def read_blob(blob: BlobRef) -> Bytes:
        seen_blobs.add(blob)
        return await asyncio.to_thread(bundle.read_blob, blob)

    summary = await replay_history(bundle.history, read_blob, thread_count, on_progress)
    bundle.check_no_other_blobs(seen_blobs)
    return summary


async def replay_pool(
    client: PoolClient,
    thread_count: int | None = None,
    on_progress: ProgressCallback | None = None,
    first_round: int = 1,
    last_round: int | None = None,
) -> ReplaySummary:
    """Recheck a live pool. Each thread holds one submission in memory, and nothing is written to disk."""
    history = await fetch_history(client, first_round, last_round)
    async with AsyncExitStack() as stack:
        # A node rebuilds each blob that it serves from its peers' shards, so one node alone would limit the rate.
        readers = []
        for node_index in range(len(client.credentials.identity.node_urls)):
            readers.append(await stack.enter_async_context(PoolClient(client.credentials, client.connection.options)))
            readers[-1].connection.select_node(node_index)
        reader_cycle = cycle(readers)

        async def download_blob(blob: BlobRef) -> Bytes:
            buffer = allocate_buffer(blob.size)  # Zeroing new memory would take a third of the event loop's time.
            await next(reader_cycle).download_into(blob, buffer)
            return buffer

        return await replay_history(history, download_blob, thread_count, on_progress)


async def replay_history(
    history: PoolHistory,
    read_blob: BlobReader,
    thread_count: int | None = None,
    on_progress: ProgressCallback | None = None,
) -> ReplaySummary:
    check_chain(history)
    for blob in list_genesis_blobs(history):
        await read_blob(blob)
    submission_count = accepted_count = 0
    previous: RoundReport | None = None
    with Recomputer(read_blob, thread_count) as recomputer:
        for index, signed_result in enumerate(history.results):
            with locate_errors(f"round {signed_result.message.round_number}"):
                previous = await _replay_round(recomputer, history, signed_result.message, previous)
            submission_count += len(previous.submissions)
            accepted_count += len(list_accepted(previous))
            if on_progress is not None:
                on_progress(index + 1, len(history.results))
    revision_hashes = tuple(hash_message(revision.message) for revision in history.revisions)
    return ReplaySummary(
        pool=history.pool,
        first_round=history.results[0].message.round_number if history.results else 1,
        round_count=len(history.results),
        submission_count=submission_count,
        accepted_count=accepted_count,
        lost_rounds=tuple(item.message.round_number for item in history.results if is_round_lost(item.message)),
        head_revision=len(revision_hashes) - 1,
        head_hash=revision_hashes[-1],
        revision_hashes=revision_hashes,
    )


async def _replay_round(
    recomputer: Recomputer, history: PoolHistory, result: RoundResult, previous: RoundReport | None
) -> RoundReport:
    report = await recomputer.read_message(result.report, RoundReport)
    if is_round_lost(result):
        require_equal("the number of deltas in a lost round", len(report.submissions), 0)
        return report
    roster = await recomputer.read_message(report.record.roster, Roster)
    check_report(history, result, report, await recomputer.read_message(report.record.config, PoolConfig))
    check_succession(report, previous)
    computation = await recomputer.start_round(report)
    delta_count = len(report.submissions) * len(history.results)
    is_large = delta_count >= MIN_DELTAS_FOR_PROCESSES or report.record.base_weights.size >= MIN_SIZE_FOR_PROCESSES
    if is_large and recomputer.thread_count > 1:
        recomputer.uses_processes = True

    async def replay_submission(submission: Submission) -> None:
        with locate_errors(f"site {submission.commitment.message.participant!r}"):
            check_commitment(submission.commitment, report.record, roster)
            await _replay_verdict(recomputer, computation, submission)

    await map_concurrently(replay_submission, report.submissions, recomputer.thread_count)
    best_revision = await _replay_outcome(recomputer, computation, report)
    require_equal("the next best revision", report.best_revision, best_revision)
    return report


async def _replay_verdict(recomputer: Recomputer, computation: RoundComputation, submission: Submission) -> None:
    commitment, reported = submission.commitment.message, submission.verdict
    payload = await recomputer.read_blob(commitment.payload)
    answers = [await recomputer.read_blob(answer) for answer in submission.answers]
    if len(answers) < EXCHANGE_COUNT:
        # Only the nodes saw the time pass. What can be rechecked is that an answer is missing.
        subject = f"the verdict on {len(answers)} of {EXCHANGE_COUNT} answers"
        _require_same_reason(subject, reported.refusal, Refusal(Reason.AUDIT_TIMEOUT, "an answer is missing"))
        return
    verdict = await recomputer.run_in_thread(
        lambda: recomputer.evaluate_submission(computation, commitment, payload, answers)
    )
    _require_same_reason("the verdict", reported.refusal, verdict.refusal)
    require_equal("the verdict", reported, replace(verdict, refusal=reported.refusal))


async def _replay_outcome(recomputer: Recomputer, computation: RoundComputation, report: RoundReport) -> int:
    """Return the number of the best revision after the round."""
    record, accepted = report.record, list_accepted(report)
    if len(accepted) < record.quorum:
        message = f"{len(accepted)} deltas are accepted and the quorum is {record.quorum}"
        _require_same_reason("the round", report.skip, Refusal(Reason.BELOW_QUORUM, message))
        return record.best_revision
    update, finished = await recomputer.combine_deltas(computation, accepted)
    _require_same_reason("the round", report.skip, finished.skip)
    require_equal("the round measurement", report.metrics, finished.metrics)
    if finished.skip is not None:
        return record.best_revision
    blobs = [
        describe_blob(BlobKind.REVISION, record.round_number, data)
        for data in (update, finished.weights.data.cast("B"))
    ]
    revision = computation.context.build_revision(accepted, *blobs)
    require_equal("the revision", report.revision, revision)
    for blob in blobs:  # The stored copies, which sites download, must be intact too.
        await recomputer.read_blob(blob)
    return revision.number if finished.is_new_best else record.best_revision


def _require_same_reason(subject: str, reported: Refusal | None, expected: Refusal | None) -> None:
    """Compare reason codes only: the wording of a message may differ between releases."""
    if (reported and reported.reason) != (expected and expected.reason):
        actual_text = reported.reason if reported else "accepted"
        expected_text = f"{expected.reason} ({expected.message})" if expected else "accepted"
        raise IntegrityError(f"{subject} is reported as {actual_text}, expected {expected_text}")
