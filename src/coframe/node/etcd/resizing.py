"""Moves the pool's nodes toward the administrator's target, one conditional write at a time.

Growing: the new nodes join etcd, and then serve. Shrinking: the last nodes leave etcd and stop serving, and leave
the pool once the others hold every blob. Either way the smaller size's guarantee holds at every step.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.guard import Statuses
from coframe.node.etcd.membership import plan_evictions, plan_step_changes
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, POLL_INTERVAL_S
from coframe.node.etcd.rejoin import MemberChanges, fetch_voter_urls
from coframe.node.etcd.steps import ResizingStep
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.keys.key_store import CHAIN_KEY
from coframe.node.state.ledger import STATE_KEY, RoundState
from coframe.node.state.node_set import REPAIRED_GENERATION_KEY, fetch_node_set, swap_node_set
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet, is_valid_host
from coframe.protocol.trust import KeySet, TrustChain
from coframe.storage.blobs.repair import DRAINING_NODE_TIMEOUT_S
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.gateway import EtcdGateway

MAX_POLL_GAP_S = 60.0  # Polls that are further apart do not show that a node was silent in between.

log = structlog.get_logger()


class Step(NamedTuple):
    description: str
    node_set: NodeSet | None = None  # The next generation; None while the step waits for something.


def list_unrepaired_nodes(node_set: NodeSet, statuses: Statuses) -> list[int]:
    """Return the serving nodes that do not report that every blob survives a minority of the serving nodes."""
    return [
        index
        for index, status in enumerate(statuses[: node_set.serving_count])
        if status is None or status.repaired_generation != node_set.worker_generation
    ]


def _is_disk_needed(node_set: NodeSet, statuses: Statuses, index: int) -> bool:
    """Return False only if a majority, and every node that answers, can rebuild all blobs without node ``index``."""
    nodes = {node for node in range(node_set.serving_count) if node != index and statuses[node] is not None}
    return 2 * len(nodes) <= node_set.serving_count or not nodes.isdisjoint(list_unrepaired_nodes(node_set, statuses))


def plan_step(
    node_set: NodeSet, statuses: Statuses, target_statuses: Statuses, is_repaired: bool, silence_s: float = 0.0
) -> Step:
    """Return the next step of a node set that is not stable. The statuses are those of ``nodes`` and ``target``.

    A node that is being replaced has not answered for ``silence_s``.
    """
    nodes, target, generation = node_set.nodes, node_set.target, node_set.generation + 1
    restarted = replace(node_set, generation=generation, worker_generation=generation)

    def list_unready(indices: Iterable[int]) -> list[int]:
        return [index for index in indices if not ((status := statuses[index]) and status.has_quorum)]

    for index, address in enumerate(target):
        if address not in nodes and not is_valid_host(address.host):
            command = "replace-node" if index < len(nodes) else "add-node"
            return Step(f"the host {address.host!r} is invalid; repeat `coframe pool {command}` with the right one")
    for index in node_set.list_replaced_indices():
        if target_statuses[index] is None:
            return Step(f"waiting for node {index} to start at {target[index].host}")
        # The replacement of a running node gives up a disk, which only a pool with all its redundancy can afford.
        if statuses[index] is not None and (list_unready(range(node_set.serving_count)) or not is_repaired):
            return Step(f"waiting for all nodes to be ready and repaired before node {index} gives up its disk")
        is_waiting = statuses[index] is None and index < node_set.serving_count and silence_s < DRAINING_NODE_TIMEOUT_S
        if is_waiting and _is_disk_needed(node_set, statuses, index):
            return Step(
                f"waiting until no blob needs the disk of node {index}, which does not answer; start it if you can, "
                f"since its disk counts as lost after {DRAINING_NODE_TIMEOUT_S / 60:.0f} minutes"
            )
        moved = replace(restarted, nodes=(*nodes[:index], target[index], *nodes[index + 1 :]))
        return Step(f"node {index} moves to {target[index].host} when the round ends", moved)
    absent = [index for index in range(node_set.serving_count, node_set.voter_count) if statuses[index] is None]
    if len(absent) > 1:
        # A recovery can do without only one joining node. A single node returns to SQLite, and so restarts its workers.
        reverted = replace(restarted if node_set.serving_count == 1 else node_set, nodes=node_set.serving_nodes)
        return Step(f"waiting for nodes {absent} to start", replace(reverted, generation=generation))
    if unready := list_unready(range(min(len(nodes), len(target)))):
        return Step(f"waiting for nodes {unready} to be members of the metadata quorum")
    if len(target) > len(nodes):
        # A node that has this generation runs no member of an earlier cluster.
        present = {index for index, item in enumerate(target_statuses) if item and item.node_set == node_set}
        if absent := [index for index in range(len(nodes), len(target)) if index not in present]:
            return Step(f"waiting for nodes {absent} to start")
        # A single node's workers must stop writing to SQLite before its records move to etcd.
        joining = replace(restarted if len(nodes) == 1 else node_set, generation=generation, nodes=target)
        return Step("the new nodes are about to join the metadata quorum", joining)
    if node_set.serving_count != len(target):
        return Step(f"{len(target)} nodes serve when the round ends", replace(restarted, serving_count=len(target)))
    if not is_repaired:
        return Step(f"recoding the blobs for {len(target)} nodes; keep the other nodes running")
    return Step("the removed nodes leave when the round ends", replace(restarted, nodes=target))


async def confirm_change(
    store: MetadataStore, node_set: NodeSet, fetch_statuses: Callable[[Sequence[NodeAddress]], Awaitable[Statuses]]
) -> list[int]:
    """Return the nodes for which the last change of a stable node set still waits.

    Its completion is recorded, so that a node that stops or restarts later does not make it pending again.
    """
    stored = await store.get(REPAIRED_GENERATION_KEY)
    if int(stored or 0) >= node_set.worker_generation:
        return []
    if not (indices := list_unrepaired_nodes(node_set, await fetch_statuses(node_set.nodes))):
        await store.transact(
            {REPAIRED_GENERATION_KEY: stored}, {REPAIRED_GENERATION_KEY: b"%d" % node_set.worker_generation}
        )
    return indices


def can_end_round(key_set: KeySet, statuses: Statuses) -> bool:
    nodes = zip(key_set.nodes, statuses, strict=False)
    return len({node.region for node, status in nodes if node.keys and status}) >= key_set.region_threshold


async def _wait_for_round_end(store: MetadataStore) -> None:
    """Return when no round is in progress, or one has only just opened. A restart of the workers then costs least."""
    first_round_number = None
    while (value := await store.get(STATE_KEY)) is not None:
        state = decode_message(value, RoundState)
        if state.phase == "ended" or first_round_number not in (None, state.round_number):
            return
        first_round_number = state.round_number
        await asyncio.sleep(POLL_INTERVAL_S)


class Resizer:
    """``gateway`` is None on a node that uses SQLite."""

    def __init__(self, state: SupervisorState, store: MetadataStore, gateway: EtcdGateway | None) -> None:
        self._state = state
        self._store = store
        self._gateway = gateway
        self._description: str | None = None
        self._confirmed_generation = 0
        self._silence_times: tuple[float, float] | None = None  # The first and last poll that a replaced node missed.

    def _may_take_step(self) -> bool:
        # Every step needs node 0, except for the replacement of a node.
        node_set = self._state.node_set
        return not node_set.is_stable and (
            self._state.settings.node_index == 0 or bool(node_set.list_replaced_indices())
        )

    async def run(self) -> None:
        state = self._state
        while True:
            await state.changes.wait_until(lambda: state.node_set.generation > self._confirmed_generation)
            try:
                if not (node_set := state.node_set).is_stable:
                    await self._evict_members(node_set)
                    if self._may_take_step():
                        await self._attempt_step(state.node_set)
                elif not await confirm_change(self._store, node_set, state.fetch_statuses):
                    self._confirmed_generation = node_set.generation
            except UnavailableError as error:
                log.warning("resizing_delayed", error=str(error))
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)

    def _measure_silence(self, node_set: NodeSet, statuses: Statuses) -> float:
        now, times = time.monotonic(), self._silence_times
        if all(statuses[index] is not None for index in node_set.list_replaced_indices()):
            self._silence_times = None
            return 0.0
        self._silence_times = (times[0] if times and now - times[1] < MAX_POLL_GAP_S else now), now
        return now - self._silence_times[0]

    async def _plan_step(self, node_set: NodeSet) -> tuple[Step, Statuses]:
        statuses, target_statuses = await asyncio.gather(
            self._state.fetch_statuses(node_set.nodes), self._state.fetch_statuses(node_set.target)
        )
        is_repaired = not list_unrepaired_nodes(node_set, statuses)
        step = plan_step(node_set, statuses, target_statuses, is_repaired, self._measure_silence(node_set, statuses))
        if step.description != self._description:
            log.info("resizing", step=step.description)
        self._description = step.description
        return step, statuses

    @asynccontextmanager
    async def _lock_members(self, gateway: EtcdGateway, node_set: NodeSet) -> AsyncIterator[MemberChanges]:
        changes = MemberChanges(gateway, self._state.settings.node_index, ResizingStep.AFTER_DRAINING_MEMBER_REMOVED)
        async with changes.lock.hold():
            if await fetch_node_set(self._store) != node_set:
                raise UnavailableError(f"generation {node_set.generation} of the node set is no longer current")
            yield changes

    async def _evict_members(self, node_set: NodeSet) -> None:
        state = self._state
        if self._gateway is None or not state.settings.node_index < node_set.serving_count < len(node_set.nodes):
            return
        if plan_evictions(node_set, await fetch_voter_urls(self._gateway), await state.fetch_statuses(node_set.nodes)):
            async with self._lock_members(self._gateway, node_set) as changes:
                statuses = await state.fetch_statuses(node_set.nodes)
                await changes.apply_changes(lambda urls: plan_evictions(node_set, urls, statuses))

    async def _wait_for_lost_regions(self, node_set: NodeSet) -> None:
        """Return once too few regions have a running, certified node. A new node is certified after its move."""
        while True:
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)
            if (value := await self._store.get(CHAIN_KEY)) is not None:
                key_set = decode_message(value, TrustChain).key_set.message
                if not can_end_round(key_set, await self._state.fetch_statuses(node_set.serving_nodes)):
                    return

    async def _wait_for_other_step(self, node_set: NodeSet, step: Step) -> bool:
        while self._state.node_set == node_set and (await self._plan_step(node_set))[0] == step:
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)
        return True

    async def _attempt_step(self, node_set: NodeSet) -> None:
        step, statuses = await self._plan_step(node_set)
        if step.node_set is not None and step.node_set.worker_generation != node_set.worker_generation:
            if await run_until_first(
                _wait_for_round_end(self._store),
                self._wait_for_lost_regions(node_set),
                self._wait_for_other_step(node_set, step),
            ):
                return
            step, statuses = await self._plan_step(node_set)
        if (successor := step.node_set) is None:
            return
        if self._gateway is None:
            await self._commit_step(node_set, successor)
            return
        async with self._lock_members(self._gateway, node_set) as changes:
            if not node_set.list_replaced_indices():
                await changes.apply_changes(lambda urls: plan_step_changes(node_set, successor, urls, statuses))
            elif (await self._plan_step(node_set))[
                0
            ].node_set != successor:  # The wait for the lock may have been long.
                return
            # A node that took the lock over may have given a draining node a voter again.
            await self._commit_step(node_set, successor, changes.lock.build_condition())

    async def _commit_step(
        self, previous: NodeSet, node_set: NodeSet, conditions: Mapping[str, bytes | None] | None = None
    ) -> None:
        reach_crash_point(ResizingStep.BEFORE_NODE_SET_COMMITTED)
        await swap_node_set(self._store, previous, node_set, conditions)
