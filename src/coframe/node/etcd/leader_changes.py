"""Moves etcd's leadership by the rules of ``leader_rules.py``."""

import asyncio
import math
import time
from contextlib import suppress
from typing import NoReturn

import structlog
from msgspec import UNSET

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.node.etcd.leader_rules import (
    compute_campaign_delay,
    list_election_candidates,
    select_connecting_leader,
    select_successor,
)
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, POLL_INTERVAL_S, get_read_timeout_s, is_member_leader
from coframe.node.etcd.raft_transport import force_election
from coframe.node.etcd.rejoin import list_members
from coframe.node.etcd.supervisor_calls import TransferRequest
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.rpc import Endpoint
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import format_url
from coframe.storage.metadata.gateway import EtcdGateway, Reply

log = structlog.get_logger()


class LeaderChanger:
    def __init__(self, state: SupervisorState, gateway: EtcdGateway) -> None:
        self._state = state
        self._gateway = gateway
        self._stalled_at = -math.inf  # When the member last had no quorum.
        self._stalled_term: str | None = None  # In which the stall began. It ends after ``SLOW_NODE_EXPIRY_S``.

    @property
    def _election_timeout_s(self) -> float:
        return self._state.settings.etcd.scale_to_round_trip(self._state.round_trip_s).election_timeout_ms / 1000

    async def run(self) -> None:
        await run_until_first(self._replace_blocking_leader(), self._transfer_to_connecting_node())

    async def handle_transfer(self, request: TransferRequest) -> None:
        state = self._state
        if request.is_slow:
            state.excluded_until = time.monotonic() + FAILOVER_S
        index = select_successor(state.settings.node_index, state.list_statuses(), request.candidates, request.is_slow)
        if index is not None and state.reads.leader_index == state.settings.node_index:
            await self._transfer_leadership(index, "slow" if request.is_slow else "remote")

    async def _transfer_leadership(self, target_index: int, cause: str) -> None:
        """etcd refuses writes during a transfer, which fails unless the target catches up in an election timeout."""
        peer_url = self._state.node_set.nodes[target_index].etcd_peer_url
        try:
            for member in await list_members(self._gateway) if await is_member_leader(self._gateway) else []:
                if member.peer_url == peer_url and not member.is_learner:
                    request = {"targetID": member.member_id}
                    await self._gateway.call_once(
                        "maintenance/transfer-leadership", request, 2 * self._election_timeout_s
                    )
                    log.warning("etcd_leadership_transferred", peer_url=peer_url, cause=cause)
        except UnavailableError as error:
            log.info("etcd_leadership_not_transferred", target=target_index, error=str(error))

    async def _transfer_to_connecting_node(self) -> NoReturn:
        state = self._state
        while True:
            await wait_for_tick(IDLE_POLL_INTERVAL_S)
            if not state.member.is_leader:
                continue
            if (index := select_connecting_leader(state.settings.node_index, state.list_statuses())) is not None:
                await self._transfer_leadership(index, "links")
                await asyncio.sleep(FAILOVER_S)

    async def _replace_blocking_leader(self) -> NoReturn:
        while True:
            await wait_for_tick(IDLE_POLL_INTERVAL_S / 2)
            with suppress(UnavailableError):
                await self._campaign_while_stalled()

    def _compute_stall_timeout_s(self, status: Reply, has_longer_log: bool) -> float:
        state, now = self._state, time.monotonic()
        if now - self._stalled_at >= SLOW_NODE_EXPIRY_S:
            self._stalled_term = status["raftTerm"]
        if not state.member.has_quorum:
            self._stalled_at = now
        timeout_s = 2 * self._election_timeout_s  # Raft's own election comes first.
        if state.has_late_leader:
            return timeout_s / 2 if has_longer_log else timeout_s
        if "leader" not in status:
            return math.inf
        # A saturated pool looks the same, and there a second election gains as little as the first.
        timeout_s = get_read_timeout_s(state.round_trip_s, max(FAILURE_TIMEOUT_S, timeout_s))
        return timeout_s if status["raftTerm"] == self._stalled_term else timeout_s + SLOW_NODE_EXPIRY_S

    async def _campaign_while_stalled(self) -> None:
        """The nodes behind a slow link have the longest logs, and could win again. A campaign resets their timers."""
        state, settings = self._state, self._state.settings
        url = format_url(settings.local_host, settings.address.etcd_peer_port)
        term, started_at = None, 0.0
        while state.is_read_overdue:
            await asyncio.sleep(POLL_INTERVAL_S if term is not None else TICK_S)
            # In this order, ``status`` shows any leader that has been elected since ``raft_state``.
            raft_state = await self._gateway.fetch_raft_state()
            await state.record_leader(self._gateway, status := await self._gateway.fetch_member_status())
            has_refused = raft_state["raftState"] == "StateFollower" and raft_state["vote"] == "0"
            has_longer_log = has_refused and "leader" not in status
            urls = () if state.member.voters is UNSET else state.member.voters.urls
            voters = [index for index, node in enumerate(state.node_set.nodes) if node.etcd_peer_url in urls]
            timeout_s = self._compute_stall_timeout_s(status, has_longer_log)
            candidates = list_election_candidates(settings.node_index, state.list_statuses(), voters, timeout_s)
            if not candidates:
                term = None
                continue
            if term != raft_state["term"]:
                term, started_at = raft_state["term"], time.monotonic()
            rank, is_bare_majority = candidates.index(settings.node_index), len(candidates) <= len(voters) // 2 + 1
            delay = compute_campaign_delay(rank, "leader" in status, has_longer_log, is_bare_majority)
            # As for its own elections, Raft must have applied every committed change of the members.
            is_current = raft_state["applied"] >= raft_state["commit"]
            if is_current and time.monotonic() >= started_at + delay * self._election_timeout_s:
                endpoint = Endpoint("this node's etcd", url, settings.address.host)
                await force_election(state.session, endpoint, status, raft_state["term"])
                log.warning("etcd_election_forced", leader=state.reads.leader_index, term=term)
                started_at = time.monotonic() + FAILURE_TIMEOUT_S
