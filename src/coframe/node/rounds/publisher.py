"""Ends a sealed round: directs the reduction, stores the report and commits the result."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Mapping, Sequence
from typing import TypeVar

import structlog

from coframe.concurrency.tasks import run_until_first, start_task
from coframe.node.control import ControlClient
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.reducer import (
    ADJUST_PATH,
    CONTRIBUTORS_PATH,
    REVISION_PATH,
    Combination,
    Plan,
    select_accepted,
)
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, Reason, UnavailableError
from coframe.protocol.rounds import Refusal, RoundReport, RoundResult
from coframe.protocol.standings import update_standings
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

    async def end_round(self, state: RoundState, active: ActiveRound) -> None:
        """Publish or skip the closed round. Every node that attempts this computes the same result."""
        started_at, record = time.monotonic(), active.record
        submissions = await active.table.read_sealed_submissions()
        reach_crash_point(CrashPoint.AFTER_ROUND_SEALED)
        accepted = [submission.commitment.message.participant for submission in select_accepted(submissions)]
        if len(accepted) < record.quorum:
            message = f"{len(accepted)} deltas were accepted, but the quorum is {record.quorum}"
            combination = Combination(None, Refusal(Reason.BELOW_QUORUM, message), None, False)
        else:
            combination = await self._combine_deltas(record.round_number, accepted)
        revision = combination.revision
        report = RoundReport(
            record,
            active.secret,
            submissions,
            revision,
            combination.skip,
            combination.metrics,
            revision.number if revision is not None and combination.is_new_best else record.best_revision,
            update_standings(await self._records.get_standings(state), record.round_number, submissions),
        )
        # The revision's blobs and the report are durable before the transaction that names them.
        report_blob = await self._records.store_message(report, record.round_number)
        reach_crash_point(CrashPoint.AFTER_REPORT_STORED)
        head = revision or state.head
        result = RoundResult(record.round_number, report_blob, head.number, hash_message(head), combination.skip)
        if await self._ledger.end_round(state, result, revision):
            reach_crash_point(CrashPoint.AFTER_ROUND_ENDED)
            logger.info(
                "round_ended",
                round=record.round_number,
                head_revision=head.number,
                accepted_count=len(accepted),
                skip=combination.skip and combination.skip.message,
                duration_s=round(time.monotonic() - started_at, 3),
            )

    async def restore_sums(self, active: ActiveRound, node_indices: list[int]) -> None:
        """Add the deltas of a lost partial sum again while the round is open, so that publishing need not."""
        if accepted := [participant for participant, slot in active.table.slots.items() if slot.is_accepted]:
            plan = await self._create_plan(active.record.round_number, node_indices, accepted)
            # A node that has missed one reply probably still has its sum, and moving that would cost the most.
            if plan.node_indices == node_indices:
                await self._call_nodes(node_indices, ADJUST_PATH, bool, plan)

    async def _combine_deltas(self, round_number: int, accepted: Sequence[str]) -> Combination:
        node_indices = self._peers.select_connected_nodes()
        while True:
            plan = await self._create_plan(round_number, node_indices, accepted)
            node_indices = sorted(await self._call_nodes(plan.node_indices, ADJUST_PATH, bool, plan))
            if node_indices == plan.node_indices:
                return await run_until_first(self._collect_majority(plan), self._peers.wait_for_loss(node_indices))

    async def _create_plan(self, round_number: int, node_indices: list[int], accepted: Sequence[str]) -> Plan:
        """Assign ``accepted`` to those of ``node_indices`` that say what their partial sums hold."""
        contributors = await self._call_nodes(
            node_indices, CONTRIBUTORS_PATH, list[str], Plan("", round_number, [], [])
        )
        shares = assign_participants(accepted, contributors)
        return Plan(secrets.token_hex(8), round_number, sorted(contributors), shares)

    async def _call_nodes(self, node_indices: list[int], path: str, reply_type: type[T], plan: Plan) -> dict[int, T]:
        """Return the replies of the nodes that succeed, which must be a majority."""
        replies: dict[int, T] = {}

        async def call_node(index: int) -> None:
            try:
                call: Awaitable[T] = self._control.call(index, path, reply_type, plan)
                replies[index] = await run_until_first(call, self._peers.wait_for_loss([index]))
            except (UnavailableError, IntegrityError) as error:
                logger.warning("node_left_out_of_reduction", node=index, error=str(error))

        await asyncio.gather(*map(call_node, node_indices))
        if len(replies) < self._peers.majority:
            raise UnavailableError(f"{len(replies)} nodes answered {path}, but {self._peers.majority} are needed")
        return replies

    async def _collect_majority(self, plan: Plan) -> Combination:
        """Return once a majority of the configured nodes has computed and stored the same revision."""
        tasks = [start_task(self._control.call(index, REVISION_PATH, Combination, plan)) for index in plan.node_indices]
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
