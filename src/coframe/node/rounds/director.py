"""Asks the checking regions for a sealed round's result, until enough of them agree and a majority has stored it.

The director computes nothing, and no safety rests on it: it can only choose among results that two regions signed.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Sequence
from itertools import combinations, count
from typing import NoReturn, TypeVar

import structlog
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier, run_until_first, start_task
from coframe.concurrency.timing import FAILOVER_S, HEARTBEAT_INTERVAL_S, MIN_LAG_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.node.control import ControlClient
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.agreement import Tally, Vote
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.ending import SignedEnding, merge_endings
from coframe.node.rounds.peers import LAG_FACTOR, Peers
from coframe.node.rounds.reducer import FULL_ATTEMPT_COUNT, Plan
from coframe.node.rounds.result_builder import REPEAT_PATH, RESULT_PATH, ResultReply
from coframe.node.rounds.result_copier import COPY_PATH, CopyReply, CopyRequest
from coframe.protocol.encoding import Message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.wrong_results import WrongResult

WAIT_FRACTION = 1 / 3  # Of the publication's budget. Another region then still has time for its result.

T = TypeVar("T")
logger = structlog.get_logger()


def select_attempt_nodes(node_indices: Sequence[int], min_node_count: int, failure_count: int) -> tuple[int, ...]:
    """Return all nodes for ``FULL_ATTEMPT_COUNT`` attempts, then each smaller subset in turn, and repeat.

    One node's error or wrong bytes fail the attempt on every node, and the errors need not tell which node it is.
    """
    sizes = range(len(node_indices) - 1, min_node_count - 1, -1)
    subsets = [subset for size in sizes for subset in combinations(node_indices, size)]
    attempts = [*[tuple(node_indices)] * FULL_ATTEMPT_COUNT, *subsets]
    return attempts[failure_count % len(attempts)]


class ResultDirector:
    """Serves one call of ``collect_result``. ``plan`` has no nodes."""

    def __init__(
        self,
        control: ControlClient,
        peers: Peers,
        checkers: CheckerSelection,
        keys: NodeKeys,
        active: ActiveRound,
        plan: Plan,
    ) -> None:
        self._control, self._peers, self._checkers, self._keys = control, peers, checkers, keys
        self._active, self._plan = active, plan
        self._threshold = checkers.region_count
        self._max_wait_s = WAIT_FRACTION * active.timer.budget.publication_ms / 1000
        self._tally = Tally(self._threshold)
        self._started_at = time.monotonic()
        self._first_vote_at = self._agreed_at = math.inf
        self._regions: dict[str, asyncio.Task[NoReturn]] = {}
        self._asked_at: dict[str, float] = {}
        self._failing_regions: set[str] = set()
        self._calls: dict[tuple[int, str, Plan], asyncio.Task[None]] = {}  # By node, path and plan.
        self._copies: dict[tuple[int, str], asyncio.Task[None]] = {}  # By node and digest.
        self._wrong_copiers: set[tuple[int, str]] = set()
        self._has_result = False
        self._changes = Notifier()
        self.failures = Notifier()
        self.last_error: str | None = None  # Of a request for a result or a copy.

    @property
    def is_disputed(self) -> bool:
        return self._tally.is_disputed

    async def collect_result(self) -> SignedEnding:
        try:
            while True:
                self._ask_regions()
                self._ask_single_nodes()
                self._request_copies()
                if (digest := self._tally.agreed_digest) is not None and self._is_complete(digest):
                    ending = merge_endings([vote.signed for vote in self._tally.votes[digest]])
                    ending.verify(self._keys.trust_root, self._threshold)
                    self._has_result = True
                    return ending
                await self._changes.wait_for_change(TICK_S)
        finally:
            for task in (*self._regions.values(), *(() if self._has_result else self._calls.values())):
                task.cancel()
            # A late result can still show a wrong node, and a copy spares the next round a download of the weights.
            for call in (*self._calls.values(), *self._copies.values()):
                asyncio.get_running_loop().call_later(SLOW_NODE_EXPIRY_S, call.cancel)

    def list_wrong_nodes(self) -> set[int]:
        return self._tally.list_wrong_nodes()

    def report_wrong_node(self, node_index: int, subject: str) -> None:
        votes = self._tally.votes[self._tally.agreed_digest or ""]
        message = f"its {subject} differs from that of nodes {sorted({vote.node_index for vote in votes})}"
        if partners := self._tally.list_possible_causes(node_index):
            message += f"; the error is in this node or in nodes {sorted(partners)}, which computed it together"
        self._checkers.report_wrong_result(WrongResult(node_index, self._plan.round_number, "revision", message))

    def _is_complete(self, digest: str) -> bool:
        """The nodes of a wrong result can be tested only while the round lasts, so the commit waits briefly."""
        suspects = self._tally.list_suspects()
        is_testing = any(index in suspects and not task.done() for (index, *_), task in self._calls.items())
        is_waiting = is_testing and time.monotonic() < self._agreed_at + self._max_wait_s
        return len(self._tally.holders[digest]) >= self._peers.majority and not is_waiting

    def _is_overdue(self, region: str) -> bool:
        timeout_s = min(self._max_wait_s, LAG_FACTOR * (self._first_vote_at - self._started_at)) + MIN_LAG_S
        view, node_indices = self._peers.get_health_view(), self._checkers.ranked_regions[region]
        link_s = view.estimate_link_time_s(node_indices[0], 0)
        return time.monotonic() - link_s > self._asked_at.get(region, math.inf) + timeout_s

    def _ask_regions(self) -> None:
        """Ask one more region for each that is lost, fails, is overdue or differs."""
        if self._tally.agreed_digest is not None:
            return
        voted = self._tally.list_regions()
        missing_count = max(1, self._threshold - len(voted))
        candidates = [
            region
            for region in self._checkers.ranked_regions
            if region not in voted and region not in self._failing_regions and not self._is_overdue(region)
        ]
        for region in candidates[:missing_count]:
            if region not in self._regions:
                self._asked_at[region] = time.monotonic()
                self._regions[region] = start_task(self._repeat_attempts(region))

    async def _repeat_attempts(self, region: str) -> NoReturn:
        min_node_count, failure_count, previous_nodes = self._peers.majority if self._threshold == 1 else 1, 0, None
        attempt_numbers = count()
        while True:
            attempt_number = next(attempt_numbers)
            while not (nodes := self._list_region_nodes(region, attempt_number)):
                await self._checkers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
            failure_count, previous_nodes = failure_count + 1 if nodes == previous_nodes else 0, nodes
            node_indices = select_attempt_nodes(nodes, min_node_count, failure_count)
            plan = replace(self._plan, node_indices=node_indices, attempt_number=attempt_number)
            calls = self._start_calls(plan, REPEAT_PATH if region in self._tally.list_regions() else RESULT_PATH)
            await asyncio.wait(calls, return_when=asyncio.FIRST_EXCEPTION)
            await asyncio.wait(calls, timeout=MIN_LAG_S)
            if self._tally.agreed_digest or (self._threshold > 1 and region in self._tally.list_regions()):
                # Only a transient error, or a disk that has space again, can end this state.
                await self._changes.wait_until(self._is_deadlocked)
                await asyncio.sleep(min(FAILOVER_S * attempt_number, SLOW_NODE_EXPIRY_S) + HEARTBEAT_INTERVAL_S)
                await self._changes.wait_until(self._is_deadlocked)
            else:
                if attempt_number:
                    self._failing_regions.add(region)
                self.failures.notify()
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _list_region_nodes(self, region: str, attempt_number: int) -> tuple[int, ...]:
        """In a pool of one region, only a node that has returned can check a single node, or decide between two."""
        nodes = self._checkers.ranked_regions.get(region, ())
        if self._threshold == 1 and (len(nodes) == 1 or attempt_number >= FULL_ATTEMPT_COUNT):
            nodes = self._checkers.list_verifying_nodes()
        # The selection of a node that is cut off stands still.
        return nodes if self._peers.node_index in self._peers.get_available_nodes() else ()

    def _is_deadlocked(self) -> bool:
        if (digest := self._tally.agreed_digest) is not None:
            return not self._tally.holders[digest]
        return self._tally.is_disputed and all(task.done() for task in self._calls.values())

    def _ask_single_nodes(self) -> None:
        """Each node of a disputed result computes it alone, which shows the wrong one, and may end the dispute."""
        if self._tally.is_disputed and self._threshold > 1:
            for node_index in sorted(self._tally.list_suspects()):
                self._start_calls(replace(self._plan, node_indices=(node_index,)), REPEAT_PATH)

    def _start_calls(self, plan: Plan, path: str) -> list[asyncio.Task[None]]:
        for index in plan.node_indices:
            if (key := (index, path, plan)) not in self._calls:
                self._calls[key] = start_task(self._collect_vote(*key))
                self._calls[key].add_done_callback(lambda _: self._changes.notify())
        return [self._calls[index, path, plan] for index in plan.node_indices]

    async def _collect_vote(self, node_index: int, path: str, plan: Plan) -> None:
        region = self._checkers.get_region(node_index)
        try:
            reply = await self._call_node(node_index, path, ResultReply, plan)
            reply.ending.verify(self._keys.trust_root, 1)
            plan_nodes = reply.node_indices if path == RESULT_PATH and self._threshold > 1 else plan.node_indices
            if node_index not in plan_nodes or set(map(self._checkers.get_region, plan_nodes)) != {region}:
                raise IntegrityError(f"its plan has nodes {plan_nodes}, expected itself and nodes of region {region!r}")
        except CoframeError as error:
            self.last_error = f"node {node_index}: {error}"
            if not self._has_result:
                logger.warning("result_failed", failed_node=node_index, round=plan.round_number, error=str(error))
            raise
        if not reply.is_stored:
            self.last_error = f"node {node_index}: see `result_not_stored` in its log"
        now = time.monotonic()
        vote = Vote(node_index, region, plan_nodes, reply.attempt_number, reply.ending, reply.has_whole_sums)
        self._tally.add_vote(vote, reply.is_stored)
        self._first_vote_at = min(self._first_vote_at, now)
        if self._tally.agreed_digest is not None and self._agreed_at > now:
            self._agreed_at = now
            self._report_wrong_copiers()
        if self._has_result and node_index in self._tally.list_outvoted_nodes():
            # After the round's end, the node finds no refused attempts for its report.
            agreed = self._tally.votes[self._tally.agreed_digest or ""][0].signed
            if reply.ending.get_revision() != agreed.get_revision():
                self.report_wrong_node(node_index, "revision")

    def _request_copies(self) -> None:
        """Begin at the first result, so that the other nodes have the update when the sites ask for it."""
        tally = self._tally
        digest = tally.agreed_digest or (None if tally.is_disputed else next(iter(tally.votes), None))
        if digest is None or not tally.holders[digest]:
            return
        votes = tally.votes[digest]
        busy = {index for (index, *_), task in self._calls.items() if not task.done()}
        if tally.agreed_digest is not None:  # Only a node whose region has this result is about to store it.
            is_recent = time.monotonic() < self._agreed_at + MIN_LAG_S
            busy &= {index for vote in votes for index in vote.plan_nodes if is_recent}
        for index in self._peers.get_available_nodes().keys() - tally.holders[digest] - busy:
            if (index, digest) not in self._copies:
                self._copies[index, digest] = start_task(self._copy_result(index, votes[0].signed))

    async def _copy_result(self, node_index: int, ending: SignedEnding) -> None:
        revision, key = ending.get_revision(), (node_index, ending.digest)
        request = CopyRequest(ending.result.message.report, revision, self._active.record.base_weights)
        try:
            reply = await self._call_node(node_index, COPY_PATH, CopyReply, request)
        except CoframeError as error:
            self.last_error = f"node {node_index}: {error}"
            logger.info("result_not_copied", failed_node=node_index, round=self._plan.round_number, error=str(error))
            await asyncio.sleep(MIN_LAG_S)
            del self._copies[key]
            return
        if reply.weights == (revision and revision.weights):
            self._tally.holders[ending.digest].add(node_index)
        else:
            self._wrong_copiers.add(key)
            self._report_wrong_copiers()
        self._changes.notify()

    def _report_wrong_copiers(self) -> None:
        for node_index, digest in sorted(self._wrong_copiers):
            if digest == self._tally.agreed_digest:
                self.report_wrong_node(node_index, "sum of the base weights and the update")

    async def _call_node(self, node_index: int, path: str, reply_type: type[T], request: Message) -> T:
        call: Awaitable[T] = self._control.call(node_index, path, reply_type, request)
        return await run_until_first(call, self._wait_for_loss(node_index))

    async def _wait_for_loss(self, node_index: int) -> NoReturn:
        """A slow node may be the only one of its region."""
        while node_index in self._peers.get_available_nodes():
            await self._peers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
        raise UnavailableError(f"node {node_index} is unavailable")
