"""Selects the regions that check a round, and the node of each that evaluates a delta.

The selection only divides the work. Safety rests on the signatures of two regions, whichever they are.
"""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from enum import IntEnum
from functools import partial
from statistics import mode
from typing import NamedTuple

import structlog
from xxhash import xxh3_64_intdigest

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier, run_until_first, start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.peers import Peers
from coframe.node.state.ledger import Slot
from coframe.node.state.round_view import RoundView
from coframe.node.state.wrong_results import record_wrong_result, watch_wrong_results
from coframe.protocol.errors import RefusalError
from coframe.protocol.wrong_results import WrongResult
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.metadata import MetadataStore

MAX_REPORT_ATTEMPT_COUNT = 16
MIN_HELD_VERDICT_COUNT = 4  # Before that a change moves little work, and a node that has started late can still join.

RegionNodes = dict[str, tuple[int, ...]]

logger = structlog.get_logger()


class Fitness(IntEnum):
    """A region uses only its nodes with the lowest value."""

    WORKING = 0
    SLOW = 1
    WRONG = 2


class Candidate(NamedTuple):
    region: str
    fitness: Fitness = Fitness.WORKING
    distance_s: float = 0.0  # The sum of its round trips to the other nodes.


def rank_regions(candidates: Mapping[int, Candidate], current_nodes: Collection[int] = ()) -> RegionNodes:
    """Return the nodes to use in each region, in order of preference. ``candidates`` is by node index.

    A change of nodes makes some of them rebuild their sums, so ``current_nodes`` stay unless others are fitter.
    """
    ranked = []
    for region in {candidate.region for candidate in candidates.values()}:
        keys = {
            index: (candidate.fitness, index not in current_nodes)
            for index, candidate in sorted(candidates.items())
            if candidate.region == region
        }
        best_key = min(keys.values())
        nodes = tuple(index for index, key in keys.items() if key == best_key)
        ranked.append((best_key, -len(nodes), candidates[nodes[0]].distance_s, nodes, region))
    return {region: nodes for *_, nodes, region in sorted(ranked)}


def select_evaluator(slot: Slot, node_indices: Sequence[int]) -> int:
    """Return the node, of one region's ``node_indices``, that evaluates the slot's delta and adds it to its sum.

    The node that received the payload has a whole copy. Rendezvous hashing moves only a lost node's deltas.
    """
    if slot.node_index is not None and slot.node_index in node_indices:
        return slot.node_index
    return max(node_indices, key=lambda index: xxh3_64_intdigest(slot.participant.encode(), index))


def select_spare_evaluators(slot: Slot, regions: Sequence[Sequence[int]]) -> list[int]:
    """Return one node in each of two of ``regions``, or none if there are fewer regions."""
    nodes = [select_evaluator(slot, node_indices) for node_indices in regions]
    nodes.sort(key=lambda index: (index != slot.node_index, xxh3_64_intdigest(slot.participant.encode(), index)))
    return nodes[:2] if len(nodes) >= 2 else []


class CheckerSelection:
    """One node's current selection.

    Once a round has a few verdicts, each node starts from the selection that most nodes have. So a node that returns
    with an old one changes nothing, and a region that was replaced stays out until the round ends.
    """

    def __init__(self, keys: NodeKeys, metadata: MetadataStore, view: RoundView, peers: Peers) -> None:
        self._keys, self._metadata, self._view, self._peers = keys, metadata, view, peers
        self._wrong_results: dict[int, WrongResult] = {}  # By node index.
        self._reported_rounds: dict[int, int] = {}  # By node index.
        self._started_round_number = 0
        self._held: tuple[int, tuple[int, ...]] = 0, ()  # A round number, and its checking nodes.
        self.ranked_regions: RegionNodes = {}  # Of all available nodes. The first ``region_count`` regions check.
        self.fittest_regions: RegionNodes = {}  # Likewise, but with the nodes that returned during the round.
        self.regions: RegionNodes = {}
        self.nodes: tuple[int, ...] = ()
        self.spare_regions: list[
            tuple[int, ...]
        ] = []  # The other working ones. None if links between regions are slow.
        self.changes = Notifier()

    @property
    def region_count(self) -> int:
        """The number of regions whose results must agree."""
        return self._keys.trust_root.region_threshold

    @property
    def is_cross_checked(self) -> bool:
        """Whether a verdict needs two nodes. With several regions, they must be of two."""
        return self.region_count > 1 or (self._peers.majority > 1 and self._keys.count_certified_nodes() > 1)

    def get_region(self, node_index: int) -> str:
        """If one region's result suffices, all nodes share the work as if they were in one region."""
        return self._keys.trust_root.get_region(node_index) if self.region_count > 1 else ""

    def list_verifying_nodes(self) -> tuple[int, ...]:
        """In a pool of one region, return the fittest nodes. The slow ones join a node that would be alone."""
        if len(nodes := self.fittest_regions.get("", ())) != 1:
            return nodes
        available = [index for index, item in self._peers.get_available_nodes().items() if item.has_certified_key]
        return tuple(
            sorted({*nodes, *(index for index in available if self._get_fitness(index, False) != Fitness.WRONG)})
        )

    def list_evaluators(self, slot: Slot) -> list[int]:
        """Return the slot's node in each checking region."""
        return [select_evaluator(slot, nodes) for nodes in self.regions.values()]

    def rank_confirming_nodes(self, slot: Slot) -> list[int]:
        """In a pool of one region, return the other nodes that can confirm this node's verdict, the preferred first."""
        evaluators, name = self.list_evaluators(slot), slot.participant.encode()
        available = self._peers.get_available_nodes()
        nodes = [
            index for index, item in available.items() if item.has_certified_key and index != self._peers.node_index
        ]
        return sorted(
            nodes, key=lambda index: (index not in evaluators, index not in self.nodes, xxh3_64_intdigest(name, index))
        )

    def list_spare_evaluators(self, slot: Slot) -> list[int]:
        """Return the two nodes, if any, that compute the slot's verdict while the checking regions have a backlog."""
        return select_spare_evaluators(slot, self.spare_regions)

    async def wait_for_other_nodes(self) -> None:
        nodes = self.nodes
        await self.changes.wait_until(lambda: self.nodes != nodes)

    def get_held_nodes(self, round_number: int) -> tuple[int, ...]:
        """Return what this node's heartbeat tells the others to follow."""
        return self._held[1] if self._held[0] == round_number else ()

    def record_verdict_count(self, round_number: int, verdict_count: int) -> None:
        if verdict_count >= MIN_HELD_VERDICT_COUNT:
            self._started_round_number = round_number

    def report_wrong_result(self, result: WrongResult) -> None:
        """Store ``result`` in the background, also after its round has ended."""
        if self._reported_rounds.get(result.node_index, 0) < result.round_number:
            self._reported_rounds[result.node_index] = result.round_number
            logger.error("wrong_result", wrong_node=result.node_index, round=result.round_number, cause=result.message)
            start_task(self._store_wrong_result(result))

    async def _store_wrong_result(self, result: WrongResult) -> None:
        def check_attempt_count(error: RefusalError, failure_count: int) -> None:
            if failure_count == MAX_REPORT_ATTEMPT_COUNT:
                raise error

        store_result = partial(record_wrong_result, self._metadata, result)
        with suppress(RefusalError):
            await retry_operation(store_result, RetryPolicy(FAILURE_TIMEOUT_S), RefusalError, check_attempt_count)

    async def run(self) -> None:
        await run_until_first(self._follow_wrong_results(), self._follow_peers())

    async def _follow_wrong_results(self) -> None:
        async for results in watch_wrong_results(self._metadata):
            self._wrong_results |= {result.node_index: result for result in results}
            self._update_selection()

    async def _follow_peers(self) -> None:
        while True:
            self._update_selection()
            await self._peers.wait_for_change()

    def _get_fitness(self, node_index: int, is_working: bool) -> Fitness:
        if (result := self._wrong_results.get(node_index)) and result.is_recent(self._view.state.round_number):
            return Fitness.WRONG
        return Fitness.WORKING if is_working else Fitness.SLOW

    def _update_selection(self) -> None:
        available, electing = self._peers.get_available_nodes(), self._peers.get_electing_nodes()
        if self._peers.node_index not in available:
            return  # Its view of the other nodes says nothing about them.
        available, working = available | electing, self._peers.get_healthy_nodes() | electing
        state, health = self._view.state, self._peers.get_health_view()
        is_held = state.phase != "ended" and state.round_number == self._started_round_number
        selections = (
            self.get_held_nodes(state.round_number) if index == self._peers.node_index else item.progress.checking_nodes
            for index, item in working.items()
            if is_held and item.progress.round_number == state.round_number
        )
        candidates = {
            index: Candidate(
                self.get_region(index),
                self._get_fitness(index, index in working),
                sum(health.get_round_trip_s(other, index) for other in available),
            )
            for index, heartbeat in available.items()
            if heartbeat.has_certified_key
        }
        ranked = rank_regions(candidates, mode([*filter(None, selections)] or [()]))
        self.fittest_regions = rank_regions(candidates)
        regions = dict(list(ranked.items())[: self.region_count])
        nodes = tuple(sorted(index for indices in regions.values() for index in indices))
        spare_regions = [] if has_distant_regions(health) else list(ranked.values())[self.region_count :]
        self.spare_regions = [item for item in spare_regions if candidates[item[0]].fitness is Fitness.WORKING]
        if is_held:
            self._held = state.round_number, nodes
        if nodes != self.nodes:
            logger.info("checking_nodes_selected", nodes=nodes)
        if (nodes, ranked) != (self.nodes, self.ranked_regions):
            self.ranked_regions, self.regions, self.nodes = ranked, regions, nodes
            self._peers.checking_nodes = nodes
            self.changes.notify()
