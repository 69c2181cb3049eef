"""Removes the voter of a node that is down, once one more failure would end the quorum.

Every later quorum then includes one of the members that survive that failure. Their logs have every committed entry,
so the guard need not trust the disk of the node that has failed. See journal/restart-beside-absent-node.md.
"""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

import aiohttp
import structlog
from msgspec import UNSET

from coframe.concurrency.ticks import wait_for_tick
from coframe.node.etcd.guard import VoterView
from coframe.node.etcd.link_monitor import probe_peer_port
from coframe.node.etcd.membership import MemberChange, plan_exclusion
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, POLL_INTERVAL_S, PROBE_TIMEOUT_S
from coframe.node.etcd.rejoin import MemberChanges, fetch_voter_urls
from coframe.node.etcd.supervisor_api import get_status_timeout_s
from coframe.node.etcd.supervisor_calls import PROBE_METHOD, ProbeReply, ProbeRequest, call_supervisor
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.rpc import create_session
from coframe.node.state.node_set import fetch_node_set
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MAX_STALL_S
from coframe.storage.metadata.checksums import ChecksumStore
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway, Reply

# A silent member may be paused or cut off, and resumes faster than it rejoins. One that has exited never resumes.
SILENCE_TIMEOUT_S = MAX_STALL_S
STOP_TIMEOUT_S = 6.0  # For an election, a probe and the removal.
STOP_ROUND_TRIP_COUNT = 16

log = structlog.get_logger()


async def fetch_voter_view(
    gateway: EtcdGateway, epoch: int, status: Reply | None, previous: tuple[VoterView, int] | None
) -> tuple[VoterView, int]:
    """Return the voters that this member has applied, and a Raft index up to which it had applied all entries.

    The index can precede the voters' last change, so a member that has lost its leader must answer too.
    """
    status = status or await gateway.fetch_member_status(PROBE_TIMEOUT_S)
    applied_index = int(status["raftAppliedIndex"])
    if previous is not None and previous[1] == applied_index:
        return previous
    members = await gateway.fetch_applied_members(PROBE_TIMEOUT_S)
    urls = sorted(member["peerURLs"][0] for member in members if not member.get("isLearner"))
    return VoterView(epoch, tuple(urls)), applied_index


async def handle_probe(state: SupervisorState, body: bytes) -> ProbeReply:
    indices, timeout_s = decode_message(body, ProbeRequest).node_indices, get_status_timeout_s(state.round_trip_s)
    urls = [node.etcd_peer_url for index, node in enumerate(state.node_set.nodes) if index in indices]
    return ProbeReply("open" in await asyncio.gather(*(probe_peer_port(state.session, url, timeout_s) for url in urls)))


class VoterExcluder:
    def __init__(self, state: SupervisorState, gateway: EtcdGateway) -> None:
        self._state = state
        self._gateway = gateway
        self._silent_since: dict[str, float] = {}

    async def _is_member_down(self, session: aiohttp.ClientSession, url: str, silence_timeout_s: float) -> bool:
        started_at = time.monotonic()
        port = await probe_peer_port(session, url, get_status_timeout_s(self._state.round_trip_s))
        if port in ("silent", "failed"):
            return time.monotonic() - self._silent_since.setdefault(url, started_at) >= silence_timeout_s
        self._silent_since.pop(url, None)
        return port == "refused"

    async def _is_reachable_for_others(self, down_urls: list[str]) -> bool:
        """Return whether another node reaches one of those members now. It can then vote after this node's loss."""
        state, nodes = self._state, self._state.node_set.nodes
        request = ProbeRequest(tuple(index for index, node in enumerate(nodes) if node.etcd_peer_url in down_urls))
        timeout_s = 2 * get_status_timeout_s(state.round_trip_s)
        calls = [
            call_supervisor(node.supervisor_url, state.ssl_context, PROBE_METHOD, ProbeReply, request, timeout_s)
            for node in nodes
            if node.etcd_peer_url not in down_urls and node != state.settings.address
        ]
        return any(reply and reply.is_reachable for reply in await asyncio.gather(*calls))

    async def _exclude_voter(self, session: aiohttp.ClientSession, silence_timeout_s: float) -> bool:
        """Return whether a node is down whose absence leaves no margin. Its voter, or another, is then removed."""
        state, node_set = self._state, self._state.node_set
        urls = [node.etcd_peer_url for node in node_set.nodes if node != state.settings.address]

        async def list_down_urls() -> list[str]:
            results = await asyncio.gather(*(self._is_member_down(session, url, silence_timeout_s) for url in urls))
            return [url for url, is_down in zip(urls, results, strict=True) if is_down]

        all_urls = [node.etcd_peer_url for node in node_set.nodes]
        if not plan_exclusion(node_set, all_urls, down_urls := await list_down_urls()):
            return False
        if plan_exclusion(node_set, await fetch_voter_urls(self._gateway), down_urls):
            changes = MemberChanges(self._gateway, state.settings.node_index)
            async with changes.lock.hold():
                # The node may have rejoined while it held the lock.
                down_urls, is_reachable = await asyncio.gather(
                    list_down_urls(), self._is_reachable_for_others(down_urls)
                )
                if is_reachable:
                    self._silent_since.clear()
                    return False

                def plan_changes(voter_urls: set[str]) -> list[MemberChange]:
                    for change in (planned := plan_exclusion(node_set, voter_urls, down_urls)):
                        log.warning("etcd_voter_excluded", peer_url=change.peer_url)
                    return planned

                if await fetch_node_set(ChecksumStore(EtcdStore(self._gateway))) in (None, node_set):
                    await changes.apply_changes(plan_changes)
        return True

    async def run(self) -> NoReturn:
        async with create_session(self._state.ssl_context) as session:
            while True:
                await wait_for_tick(IDLE_POLL_INTERVAL_S)
                if self._state.member.is_leader:
                    with suppress(UnavailableError):
                        await self._exclude_voter(session, SILENCE_TIMEOUT_S)
                else:
                    self._silent_since.clear()

    async def prepare_stop(self) -> None:
        """Before an orderly stop that ends the quorum, have the remaining members see the removal."""
        state = self._state
        with suppress(UnavailableError, TimeoutError):
            timeout_s = STOP_TIMEOUT_S + STOP_ROUND_TRIP_COUNT * state.round_trip_s
            async with asyncio.timeout(timeout_s), create_session(state.ssl_context) as session:
                if not await self._exclude_voter(session, 0):
                    return
                urls = tuple(sorted(await fetch_voter_urls(self._gateway)))
                while any(
                    status and status.voters is not UNSET and status.state == "running" and status.voters.urls != urls
                    for status, node in zip(await state.poll_nodes(), state.node_set.nodes, strict=True)
                    if node != state.settings.address and node.etcd_peer_url in urls
                ):
                    await asyncio.sleep(POLL_INTERVAL_S)
