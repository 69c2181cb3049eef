"""Ends a sealed round: directs the reduction, and commits its result."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Mapping, Sequence
from typing import TypeVar

import structlog

from coframe.concurrency.tasks import run_until_first, start_task
from coframe.formats import get_round_format
from coframe.node.control import ControlClient
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.ending import Combination, commit_report, end_aborted_round
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.reducer import ADJUST_PATH, CONTRIBUTORS_PATH, REVISION_PATH, Plan, estimate_rebuild_time
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.protocol.errors import IntegrityError, Reason, UnavailableError
from coframe.protocol.rounds import Refusal, select_accepted
from coframe.storage.crash_points import CrashPoint, reach_crash_point

T = TypeVar("T")
logger = structlog.get_logger()


def assign_participants(accepted: Sequence[str], contributors: Mapping[int, Sequence[str]]) -> list[list[str]]:
    """Give each delta to a node whose partial sum already holds it, and spread the others evenly."""
    copy_counts = Counter(participant for held in contributors.values() for participant in held)
    # The node with the most duplicates keeps them, so that the other nodes share the subtractions.
    by_duplicates = sorted(contributors.items(), key=lambda item: sum(copy_counts[name] > 1 for name in item[1]))
    holders = {participant: index for index, held in by_duplicates for participant in held}
    node_indices = sorted(contributors)
    missing = [participant for participant in accepted if participant not in holders]
    holders |= {participant: node_indices[index % len(node_indices)] for index, participant in enumerate(missing)}
    return [[name for name in accepted if holders[name] == index] for index in node_indices]


class Publisher:
    def __init__(self, ledger: Ledger, records: Records, control: ControlClient, peers: Peers) -> None:
        self._ledger = ledger
        self._records = records
        self._control = control
        self._peers = peers

    async def end_round(self, state: RoundState, active: ActiveRound) -> RoundState | None:
        """Publish or skip the closed round, as ``commit_report`` does. Every attempt computes the same result."""
        started_at, record = time.monotonic(), active.record
        attempts = start_task(self._ledger.list_attempts(record.round_number))
        submissions = await active.table.read_sealed_submissions()
        reach_crash_point(CrashPoint.AFTER_ROUND_SEALED)
        accepted = [submission.participant for submission in select_accepted(submissions)]
        if len(accepted) < record.quorum:
            message = f"{len(accepted)} deltas were accepted, but the quorum is {record.quorum}"
            combination = Combination(None, Refusal(Reason.BELOW_QUORUM, message))
        else:
            combination = await self._combine_deltas(active, accepted)
        verdicts = {submission.participant: submission.verdict for submission in submissions}
        review_round = get_round_format(record.version).combining.review_round
        review = await asyncio.to_thread(review_round, active.config.gates, record, verdicts, combination.metrics)
        ended = await commit_report(
            self._ledger, self._records, state, submissions, await attempts, combination, review
        )
        if ended is not None:
            logger.info(
                "round_ended",
                round=record.round_number,
                head_revision=ended.head.number,
                accepted_count=len(accepted),
                skip=combination.skip and combination.skip.message,
                duration_s=round(time.monotonic() - started_at, 3),
            )
        return ended

    async def finish_abort(self, state: RoundState, abort: Refusal) -> RoundState | None:
        """The API worker that began the abort may have died."""
        return await end_aborted_round(self._ledger, self._records, state, abort)

    async def restore_sums(self, active: ActiveRound, node_indices: list[int]) -> None:
        """Add the deltas of a lost or slow node's sum again while the round is open, so that publishing need not."""
        accepted = [participant for participant, slot in active.table.slots.items() if slot.is_accepted]
        plan, needs_adjustment = await self._create_plan(active, node_indices, accepted)
        # A node that has missed one reply probably still has its sum, and moving that would cost the most.
        if needs_adjustment and plan.node_indices == node_indices:
            await self._call_nodes(active, node_indices, ADJUST_PATH, bool, plan)

    async def _combine_deltas(self, active: ActiveRound, accepted: Sequence[str]) -> Combination:
        node_indices = self._peers.select_connected_nodes()
        while True:
            plan, needs_adjustment = await self._create_plan(active, node_indices, accepted)
            if needs_adjustment:
                node_indices = sorted(await self._call_nodes(active, plan.node_indices, ADJUST_PATH, bool, plan))
            if not needs_adjustment or node_indices == plan.node_indices:
                return await self._collect_majority(plan)

    async def _create_plan(
        self, active: ActiveRound, node_indices: list[int], accepted: Sequence[str]
    ) -> tuple[Plan, bool]:
        """Assign ``accepted`` to the nodes that say what their sums hold. Also return whether a sum must change."""
        round_number = active.record.round_number
        query = Plan("", round_number, [], [])
        contributors = await self._call_nodes(active, node_indices, CONTRIBUTORS_PATH, list[str], query)
        plan = Plan(
            secrets.token_hex(8), round_number, sorted(contributors), assign_participants(accepted, contributors)
        )
        return plan, Counter(name for held in contributors.values() for name in held) != Counter(accepted)

    async def _call_node(self, node_index: int, path: str, reply_type: type[T], plan: Plan) -> T:
        call: Awaitable[T] = self._control.call(node_index, path, reply_type, plan)
        return await run_until_first(call, self._peers.wait_for_loss(node_index))

    async def _call_nodes(
        self, active: ActiveRound, node_indices: list[int], path: str, reply_type: type[T], plan: Plan
    ) -> dict[int, T]:
        """Return the replies of the nodes that succeed without lagging, which must be a majority."""
        tasks = {index: start_task(self._call_node(index, path, reply_type, plan)) for index in node_indices}
        replies: dict[int, T] = {}
        try:
            await self._peers.detect_lag(tasks, estimate_rebuild_time(active, plan))
            for index, task in tasks.items():
                if task.done() and task.exception() is None:
                    replies[index] = task.result()
                elif task.done():
                    logger.warning("node_left_out_of_reduction", failed_node=index, error=str(task.exception()))
        finally:
            for task in tasks.values():
                task.cancel()
        if len(replies) < self._peers.majority:
            raise UnavailableError(f"{len(replies)} nodes answered {path}, but {self._peers.majority} are needed")
        return replies

    async def _collect_majority(self, plan: Plan) -> Combination:
        """Return once a majority of the configured nodes has computed and stored the same revision."""
        tasks = [start_task(self._call_node(index, REVISION_PATH, Combination, plan)) for index in plan.node_indices]
        combinations: list[Combination] = []
        errors: list[str] = []
        try:
            for next_reply in asyncio.as_completed(tasks):
                try:
                    combinations.append(await next_reply)
                except (UnavailableError, IntegrityError) as error:
                    errors.append(str(error))
                if combinations and combinations.count(combinations[-1]) >= self._peers.majority:
                    return combinations[-1]
        finally:
            for task in tasks:
                task.cancel()
        raise UnavailableError(f"fewer than {self._peers.majority} nodes stored the same revision: {errors}")
