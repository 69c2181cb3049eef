"""Recompute a pool's history from its blobs, with the nodes' own pure functions and none of their state."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.concurrency.tasks import run_until_first
from coframe.formats.base_weights import list_converted_weights, load_conversion
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, Message, hash_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.rounds import RoundRecord, RoundReport, RoundResult, select_accepted
from coframe.replay.aborted_rounds import recompute_aborted_round
from coframe.replay.authority import AuthorityCache, AuthorityChecker
from coframe.replay.bundle import Bundle
from coframe.replay.discontinuities import check_discontinuities
from coframe.replay.history_checks import (
    check_chain,
    check_commitments,
    check_report,
    check_succession,
    is_blob_missing,
    locate_errors,
    require_equal,
)
from coframe.replay.pool_history import (
    PoolHistory,
    ProgressCallback,
    fetch_history,
    is_recomputable,
    is_round_aborted,
    is_round_lost,
    list_genesis_blobs,
    list_replayed_blobs,
)
from coframe.replay.recomputation import Recomputer, has_large_model
from coframe.replay.round_replay import recompute_round, run_in_background
from coframe.replay.sources import BundleSource, describe_pool_source, download_blob

# Below both, starting the worker processes costs more than they gain.
MIN_DELTAS_FOR_PROCESSES = 64
MIN_SIZE_FOR_PROCESSES = 16 << 20

RoundCheck = Callable[[Recomputer, RoundReport], Awaitable[None]]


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
    unchecked: tuple[str, ...] = ()  # What else this replay could not recompute.
    cosigned_rounds: dict[str, int] = {}  # noqa: RUF012  # By auditor: the last round of its verified cosignature.
    discontinuities: tuple[Discontinuity, ...] = ()
    unchecked_rounds: tuple[int, ...] = ()  # Those with a verdict that a replay from all deltas could not recompute.

    @property
    def last_round(self) -> int:
        return self.first_round + self.round_count - 1


class _DeltaChecker:
    """Recomputes all deltas of each round. With ``allows_lost_rounds``, a round that lacks a blob counts as lost."""

    def __init__(self, round_count: int, allows_lost_rounds: bool) -> None:
        self._round_count, self._allows_lost_rounds = round_count, allows_lost_rounds
        self._incomplete_rounds: list[int] = []

    async def check_round(self, recomputer: Recomputer, report: RoundReport) -> None:
        try:
            await recompute_all_deltas(self._round_count, recomputer, report)
        except (IntegrityError, RefusalError) as error:
            if not (self._allows_lost_rounds and is_blob_missing(error)):
                raise
            self._incomplete_rounds.append(report.record.round_number)

    def add_lost_rounds(self, summary: ReplaySummary) -> ReplaySummary:
        return replace(summary, lost_rounds=tuple(sorted((*summary.lost_rounds, *self._incomplete_rounds))))


async def replay_bundle(
    directory: Path,
    thread_count: int | None = None,
    on_progress: ProgressCallback | None = None,
    allows_lost_rounds: bool = False,
) -> ReplaySummary:
    """Recheck a bundle offline. Raises ``IntegrityError`` with the first difference."""
    bundle = Bundle(directory)
    expected_blobs: set[BlobRef] = set()
    checker = _DeltaChecker(len(bundle.results), allows_lost_rounds)

    async def read_blob(blob: BlobRef) -> Bytes:
        expected_blobs.add(blob)
        return await asyncio.to_thread(bundle.read_blob, blob)

    async def check_round(recomputer: Recomputer, report: RoundReport) -> None:
        await checker.check_round(recomputer, report)
        expected_blobs.update(list_replayed_blobs(report))

    with Recomputer(read_blob, thread_count, BundleSource(os.fsencode(directory))) as recomputer:
        summary = await replay_history(recomputer, bundle.history, on_progress, check_round)
    bundle.check_no_other_blobs(expected_blobs)
    return checker.add_lost_rounds(summary)


def create_pool_recomputer(
    client: PoolClient, thread_count: int | None = None, download_mbit_s: float | None = None
) -> Recomputer:
    return Recomputer(partial(download_blob, client), thread_count, describe_pool_source(client, download_mbit_s))


async def replay_pool(
    client: PoolClient,
    thread_count: int | None = None,
    on_progress: ProgressCallback | None = None,
    first_round: int = 1,
    allows_lost_rounds: bool = False,
) -> ReplaySummary:
    """Recheck a live pool as an administrator or an auditor. Nothing is written to disk."""
    with create_pool_recomputer(client, thread_count) as recomputer:
        history = await fetch_history(client, first_round)
        return await replay_live_history(client, recomputer, history, on_progress, None, allows_lost_rounds)


async def replay_live_history(
    client: PoolClient,
    recomputer: Recomputer,
    history: PoolHistory,
    on_progress: ProgressCallback | None = None,
    authority_cache: AuthorityCache | None = None,
    allows_lost_rounds: bool = False,
) -> ReplaySummary:
    """Like ``replay_history``, and also check what the first round carries over from the rounds before it.

    With ``allows_lost_rounds``, a round of which the pool lacks a blob counts as lost.
    """
    checker = _DeltaChecker(len(history.results), allows_lost_rounds)

    async def fetch_report(round_number: int) -> RoundReport | None:
        results = await client.list_results(round_number, 1)
        return await recomputer.read_message(results[0].message.report, RoundReport) if results else None

    check_chain(history)
    authority = AuthorityChecker(recomputer, history, authority_cache)
    previous = await fetch_report(history.first_round - 1) if history.first_round > 1 else None
    if previous is not None:
        with locate_errors(f"the rounds before round {history.first_round}"):
            await authority.load_state(previous, fetch_report)
    summary = await _replay_rounds(recomputer, history, authority, on_progress, checker.check_round, previous)
    return checker.add_lost_rounds(summary)


async def replay_history(
    recomputer: Recomputer,
    history: PoolHistory,
    on_progress: ProgressCallback | None = None,
    check_round: RoundCheck | None = None,
) -> ReplaySummary:
    """Check the chain and each report, then call ``check_round``, which by default recomputes all deltas."""
    check_chain(history)
    return await _replay_rounds(recomputer, history, AuthorityChecker(recomputer, history), on_progress, check_round)


async def _replay_rounds(
    recomputer: Recomputer,
    history: PoolHistory,
    authority: AuthorityChecker,
    on_progress: ProgressCallback | None,
    check_round: RoundCheck | None,
    previous: RoundReport | None = None,
) -> ReplaySummary:
    check_discontinuities(history)
    check_round = check_round or partial(recompute_all_deltas, len(history.results))
    if previous is None:
        for blob in list_genesis_blobs(history):
            await recomputer.read_cached_blob(blob)
    submission_count = accepted_count = 0
    unchecked: list[str] = []
    unchecked_rounds: list[int] = []
    results = [signed.message for signed in history.results]

    async def replay_round(index: int) -> None:
        nonlocal previous, submission_count, accepted_count
        result = results[index]
        with locate_errors(f"round {result.round_number}"):
            report = await recomputer.read_message(result.report, RoundReport)
            if is_round_lost(result):
                require_equal("the number of deltas in a lost round", len(report.submissions), 0)
            else:
                await _check_records(recomputer, history, result, report, previous)
                unchecked.extend(await authority.check_round(report, previous))
                unchecked.extend(await _check_omitted_sites(recomputer, report))
            previous = report
            submission_count += len(report.submissions)
            accepted_count += len(select_accepted(report.submissions))
            if omissions := await _check_remaining_verdicts(recomputer, report):
                unchecked.extend(omissions)
                unchecked_rounds.append(result.round_number)
            if not is_round_lost(result):
                async with run_in_background(_cache_records(recomputer, results[index + 1 : index + 2])):
                    await check_round(recomputer, report)

    await _overlap_rounds(replay_round, len(results), recomputer.accepts_next_round, on_progress)
    summary = summarize_history(history, submission_count, accepted_count, unchecked)
    return replace(summary, unchecked_rounds=tuple(unchecked_rounds))


async def _overlap_rounds(
    replay_round: Callable[[int], Coroutine[Any, Any, None]],
    round_count: int,
    accepts_next_round: asyncio.Event,
    on_progress: ProgressCallback | None,
) -> None:
    """Start a round once the previous one has ended or set ``accepts_next_round``, with at most two in progress.

    The error of the earliest round is raised.
    """
    tasks: dict[int, asyncio.Task[None]] = {}

    async def finish_round(index: int) -> None:
        if index in tasks:
            await tasks[index]
            del tasks[index]
            if on_progress is not None:
                on_progress(index + 1, round_count)

    try:
        for index in range(round_count):
            accepts_next_round.clear()
            tasks[index] = task = asyncio.create_task(replay_round(index))
            await finish_round(index - 1)
            await run_until_first(asyncio.wait([task]), accepts_next_round.wait())
            if task.done():
                await finish_round(index)
        await finish_round(round_count - 1)
    finally:
        for task in tasks.values():
            task.cancel()
        await asyncio.gather(*tasks.values(), return_exceptions=True)


async def _cache_records(recomputer: Recomputer, results: Sequence[RoundResult]) -> None:
    for result in results:
        if not is_round_lost(result):
            for blob in (await recomputer.read_message(result.report, RoundReport)).record.list_records():
                await recomputer.read_record(blob)


def summarize_history(
    history: PoolHistory, submission_count: int, accepted_count: int, unchecked: Sequence[str]
) -> ReplaySummary:
    revision_hashes = tuple(hash_message(revision.message) for revision in history.revisions)
    return ReplaySummary(
        pool=history.pool,
        first_round=history.first_round,
        round_count=len(history.results),
        submission_count=submission_count,
        accepted_count=accepted_count,
        lost_rounds=tuple(item.message.round_number for item in history.results if is_round_lost(item.message)),
        head_revision=len(revision_hashes) - 1,
        head_hash=revision_hashes[-1],
        revision_hashes=revision_hashes,
        unchecked=tuple(unchecked),
        discontinuities=tuple(history.list_discontinuities()),
    )


async def recompute_all_deltas(round_count: int, recomputer: Recomputer, report: RoundReport) -> None:
    if is_round_aborted(report):
        return
    start_useful_workers(round_count, recomputer, report)
    await recompute_round(recomputer, report)


def start_useful_workers(round_count: int, recomputer: Recomputer, report: RoundReport) -> None:
    """``round_count`` is the length of the replay, which decides whether worker processes pay."""
    delta_count = len(report.submissions) * round_count
    if has_large_model(report.record):
        return
    if delta_count >= MIN_DELTAS_FOR_PROCESSES or report.record.base_weights.size >= MIN_SIZE_FOR_PROCESSES:
        recomputer.start_workers(len(report.submissions))


async def _check_records(
    recomputer: Recomputer, history: PoolHistory, result: RoundResult, report: RoundReport, previous: RoundReport | None
) -> None:
    roster = await recomputer.read_message(report.record.roster, Roster)
    config = await recomputer.read_message(report.record.config, PoolConfig)
    check_report(history, result, report, config)
    check_succession(history, report, previous, config, roster)
    check_commitments(report, roster)
    require_equal("the quorum", report.record.quorum, config.rounds.compute_quorum(roster.organization_count))
    require_equal("the report's affiliations", report.affiliations, roster.affiliations)
    if not is_round_aborted(report):
        await check_base_weights(recomputer, history, report.record, config)


async def check_base_weights(
    recomputer: Recomputer, history: PoolHistory, record: RoundRecord, config: PoolConfig
) -> None:
    """Recompute the base and the best weights, if they are conversions of a revision with an earlier model."""
    for revision, converted in list_converted_weights(record, history.revisions, config):
        compute_weights = await load_conversion(recomputer.read_blob, history.revisions[0].message, revision, config)
        weights = await recomputer.run_in_thread(partial(compute_weights, recomputer.thread_count))
        expected = describe_blob(BlobKind.REVISION, record.round_number, weights)
        require_equal(f"the converted weights of revision {revision.number}", converted, expected)


async def _check_remaining_verdicts(recomputer: Recomputer, report: RoundReport) -> list[str]:
    """Check the verdicts that ``recompute_all_deltas`` omits. Return those that cannot be checked."""
    round_number = report.record.round_number
    if is_round_aborted(report) and not await recompute_aborted_round(recomputer, report):
        return [f"the verdicts of round {round_number}, which was aborted, and of which a blob is missing"]
    names = [submission.participant for submission in report.submissions if not is_recomputable(submission)]
    return [f"the delta of {name!r} in round {round_number}, which the nodes failed to evaluate" for name in names]


async def _check_omitted_sites(recomputer: Recomputer, report: RoundReport) -> list[str]:
    """Return what cannot be checked: why a reference delta was omitted. No bundle has its payload."""
    if report.shares is UNSET or report.metrics is None:
        return []
    removed = report.shares.list_removed_sites(await recomputer.read_message(report.record.roster, Roster))
    omitted = report.get_omitted_sites()
    require_equal(
        "the omitted sites that are not on the roster", [name for name in omitted if name in removed], removed
    )
    number = report.record.round_number
    return [
        f"that round {number} could not read or align the reference delta of {name!r}"
        for name in omitted
        if name not in removed
    ]
