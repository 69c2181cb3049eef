"""Directs the striped reduction: assigns the accepted deltas to the nodes, and collects their results."""

import asyncio
import secrets
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import combinations as list_subsets
from typing import TypeVar

import structlog
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first, start_task
from coframe.node.control import ControlClient
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.ending import Combination
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.reducer import ADJUST_PATH, CONTRIBUTORS_PATH, REVISION_PATH, Plan, estimate_rebuild_time
from coframe.protocol.errors import IntegrityError, UnavailableError

# A failed attempt makes every node rebuild a wrong sum, and a node that is out of resources name itself.
FULL_ATTEMPT_COUNT = 3
REMEMBERED_ATTEMPT_COUNT = 64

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


def select_attempt_nodes(node_indices: Sequence[int], majority: int, failure_count: int) -> list[int]:
    """Return all nodes for ``FULL_ATTEMPT_COUNT`` attempts, then leave out each minority in turn, and repeat.

    One node's error or wrong bytes fail the attempt on every node, and the errors need not tell which node it is.
    """
    sizes = range(len(node_indices) - 1, majority - 1, -1)
    subsets = [subset for size in sizes for subset in list_subsets(node_indices, size)]
    attempts = [*[node_indices] * FULL_ATTEMPT_COUNT, *subsets]
    return list(attempts[failure_count % len(attempts)])


class ReductionDirector:
    def __init__(self, control: ControlClient, peers: Peers, get_advancing_plan: Callable[[], Plan | None]) -> None:
        self._control = control
        self._peers = peers
        self._get_advancing_plan = get_advancing_plan
        self._attempt_ids: deque[str] = deque(maxlen=REMEMBERED_ATTEMPT_COUNT)  # Those that this node has directed.
        self._failures: tuple[tuple[int, list[int]], int] = (0, []), 0  # A round and its connected nodes; a count.

    async def restore_sums(self, active: ActiveRound, node_indices: list[int]) -> None:
        """Add the deltas of a lost or slow node's sum again while the round is open, so that publishing need not."""
        accepted = [participant for participant, slot in active.table.slots.items() if slot.is_accepted]
        plan, needs_adjustment = await self._create_plan(active, node_indices, accepted)
        # A node that has missed one reply probably still has its sum, and moving that would cost the most.
        if needs_adjustment and plan.node_indices == node_indices:
            await self._call_nodes(active, node_indices, ADJUST_PATH, bool, plan)

    async def combine_deltas(
        self, active: ActiveRound, accepted: Sequence[str], omitted_sites: Sequence[str] = ()
    ) -> Combination:
        connected = self._peers.select_connected_nodes()
        key = active.record.round_number, connected
        failure_count = self._failures[1] if self._failures[0] == key else 0
        node_indices = select_attempt_nodes(connected, self._peers.majority, failure_count)
        try:
            return await self._attempt_reduction(active, accepted, node_indices, tuple(omitted_sites))
        except UnavailableError:
            self._failures = key, failure_count + 1
            raise

    async def _attempt_reduction(
        self, active: ActiveRound, accepted: Sequence[str], node_indices: list[int], omitted_sites: tuple[str, ...]
    ) -> Combination:
        while True:
            plan, needs_adjustment = await self._create_plan(active, node_indices, accepted)
            if needs_adjustment:
                node_indices = sorted(await self._call_nodes(active, plan.node_indices, ADJUST_PATH, bool, plan))
            if not needs_adjustment or node_indices == plan.node_indices:
                return await self._collect_majority(
                    self._join_advancing_attempt(replace(plan, omitted_sites=omitted_sites))
                )

    def _join_advancing_attempt(self, plan: Plan) -> Plan:
        """Return another director's equal plan if its stripes are arriving: a second attempt would share the links.

        A node joins each attempt once, because a failed one may have left a wrong stripe in a cache.
        """
        other = self._get_advancing_plan()
        if other and other.attempt_id not in self._attempt_ids and other == replace(plan, attempt_id=other.attempt_id):
            plan = other
        self._attempt_ids.append(plan.attempt_id)
        return plan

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
            await self._peers.detect_lag(tasks, estimate_rebuild_time(active, len(node_indices)))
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
                if combinations and combinations[-1] != combinations[0]:
                    # The node that differs has also computed a stripe, which the others have applied.
                    raise UnavailableError(f"nodes {plan.node_indices} computed different revisions")
                if combinations and combinations.count(combinations[-1]) >= self._peers.majority:
                    return combinations[-1]
        finally:
            for task in tasks:
                task.cancel()
        raise UnavailableError(f"fewer than {self._peers.majority} nodes stored the same revision: {errors}")
