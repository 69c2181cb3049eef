"""What a supervisor knows of the pool's nodes, and what it tells the other supervisors."""

import asyncio
import math
import secrets
import ssl
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial

import aiohttp
import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.node.certificates import append_advice, describe_invalid_certificate
from coframe.node.detection.round_trips import MIN_SAMPLE_COUNT, RoundTripEstimator
from coframe.node.etcd.guard import Link, MemberStatus, Statuses
from coframe.node.etcd.leader_rules import ELECTION_LINK_AGE_S, is_leader_late, list_timely_nodes
from coframe.node.etcd.link_monitor import LinkMonitor
from coframe.node.etcd.quorum import PROBE_TIMEOUT_S
from coframe.node.etcd.read_monitor import ReadMonitor
from coframe.node.etcd.relay import build_relay_url
from coframe.node.etcd.steps import ResizingStep
from coframe.node.etcd.supervisor_api import (
    EarlierReleaseError,
    OtherNodeError,
    RoundTrips,
    fetch_replies,
    send_node_set,
)
from coframe.node.keys.key_files import read_trust_chain
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings, is_listed, read_node_set, save_node_set
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.protocol.releases import RELEASE
from coframe.storage.blobs.status import is_fresh, read_recoding_status
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.metadata.gateway import EtcdGateway, Reply

ANNOUNCEMENT_INTERVAL_S = 1.0
GENERATION_POLL_INTERVAL_S = 5.0
DUPLICATE_NODE_MESSAGE = "another process answers at this node's address; stop this copy"

log = structlog.get_logger()


class SupervisorState:
    """``settings`` gives the node's own index and address, and ``node_set`` those of the other nodes."""

    def __init__(
        self,
        directory: NodeDirectory,
        settings: NodeSettings,
        ssl_context: ssl.SSLContext,
        session: aiohttp.ClientSession,
    ) -> None:
        self.directory = directory
        self.settings = settings
        self.ssl_context = ssl_context
        self.node_set = read_node_set(directory.path)
        self.member = MemberStatus("joining", "")
        self.changes = Notifier()
        self.has_duplicate = False  # In the last poll, another process answered at this node's address.
        self.quorum_wait_reason: str | None = None  # Why the guard waits, while no reachable node has a quorum.
        self.has_served = False  # The store has served since this process started.
        self.start_id = secrets.token_hex(16)
        self.applied_index = 0  # Of the running member's Raft log, at its last probe.
        self._round_trips: RoundTrips = defaultdict(RoundTripEstimator)
        self.session = session
        self.excluded_until = -math.inf  # The core worker renews it while the failure detector excludes this node.
        self.reads = ReadMonitor()  # Of the running member.
        self._links = LinkMonitor(session, self._round_trips, lambda status: self.is_other_pool(status.pool_id))
        self._pool_id: str | None = None
        self._foreign_indices: list[int] = []
        self._earlier_release_indices: list[int] = []
        self._peer_certificate_problem: str | None = None

    @property
    def round_trip_s(self) -> float:
        """The longest measured round trip to a node."""
        return max(self._round_trips[node].round_trip_ms for node in self.node_set.nodes) / 1000

    async def measure_round_trips(self, statuses: Statuses) -> None:
        """Complete the estimates of the nodes that have a status."""
        nodes = [node for node, status in zip(self.node_set.nodes, statuses, strict=False) if status]
        for _ in range(MIN_SAMPLE_COUNT - 1):
            nodes = [node for node in nodes if not self._round_trips[node].is_measured]
            await fetch_replies(self.session, nodes, self._round_trips)

    def get_pool_id(self) -> str | None:
        """Return None until the node has a trust chain. It then joins whichever pool the other nodes serve."""
        if self._pool_id is None and (chain := read_trust_chain(self.directory)) is not None:
            self._pool_id = chain.pool_id
        return self._pool_id

    def is_other_pool(self, pool_id: str | UnsetType | None) -> bool:
        return bool(pool_id) and self.get_pool_id() not in (None, pool_id)

    def adopt_announced_node_set(self, node_set: NodeSet, pool_id: str | None) -> None:
        if not self.is_other_pool(pool_id):
            self.adopt_node_set(node_set)

    def adopt_node_set(self, node_set: NodeSet | None) -> bool:
        """Durably switch to ``node_set`` if it is newer, and return whether it is."""
        if node_set is None or node_set.generation <= self.node_set.generation:
            return False
        reach_crash_point(ResizingStep.BEFORE_NODE_SET_SAVED)
        save_node_set(self.directory.path, node_set)
        reach_crash_point(ResizingStep.AFTER_NODE_SET_SAVED)
        log.info(
            "node_set_changed",
            generation=node_set.generation,
            node_count=len(node_set.nodes),
            serving_count=node_set.serving_count,
            target_count=len(node_set.target),
        )
        self.node_set = node_set
        self.changes.notify()
        return True

    def build_status(self) -> MemberStatus:
        status = replace(self._build_link_status(), pool_id=self.get_pool_id() or UNSET)
        if self.node_set.generation == 0:
            return status
        return replace(status, node_set=self.node_set, repaired_generation=self._read_repaired_generation())

    def _build_link_status(self) -> MemberStatus:
        stall, is_excluded = self.reads.build_stall(self.round_trip_s), time.monotonic() < self.excluded_until
        return replace(self.member, links=self._list_links(), stall=stall, is_excluded=is_excluded or UNSET)

    def _has_peers(self) -> bool:
        return len(self.node_set.nodes) > 1 and is_listed(self.settings, self.node_set.nodes)

    @property
    def is_read_overdue(self) -> bool:
        return self.reads.is_overdue(self.round_trip_s)

    @property
    def has_late_leader(self) -> bool:
        return self._is_late(self.reads.leader_index)

    @property
    def has_late_link_to_leader(self) -> bool:
        return self.reads.leader_index not in list_timely_nodes(self._build_link_status(), ELECTION_LINK_AGE_S)

    def _list_links(self) -> tuple[Link, ...]:
        return self._links.list_links(self.node_set.nodes, self.settings.node_index) if self._has_peers() else ()

    def _build_relay_urls(self) -> dict[int, str]:
        links = enumerate(self._list_links())
        return {index: build_relay_url(self.node_set, link.route, index) for index, link in links if link.route}

    def get_supervisor_url(self, node_index: int) -> str:
        return self._build_relay_urls().get(node_index) or self.node_set.nodes[node_index].supervisor_url

    def _is_late(self, node_index: int | None) -> bool:
        return is_leader_late(self.settings.node_index, node_index, self.list_statuses())

    async def record_leader(self, gateway: EtcdGateway, status: Reply) -> None:
        """``status`` is the own member's reply to ``maintenance/status``."""
        if "leader" in status and (leadership := (status["leader"], status["raftTerm"])) != self.reads.leadership:
            members = (await gateway.call_once("cluster/member/list", {}, PROBE_TIMEOUT_S))["members"]
            urls = [member["peerURLs"][0] for member in members if member["ID"] == status["leader"]]
            index = next((index for index, node in enumerate(self.node_set.nodes) if node.etcd_peer_url in urls), None)
            self.reads.record_leader(leadership, index, self._is_late(index))

    def list_statuses(self) -> list[MemberStatus | None]:
        """Return the own status, and the other nodes' replies to their last probe. It reads no file."""
        statuses, index = self._links.list_statuses(self.node_set.nodes), self.settings.node_index
        statuses += [None] * (index + 1 - len(statuses))  # A removed node's member stops a moment after the change.
        statuses[index] = self._build_link_status()
        return statuses

    async def monitor_links(self) -> None:
        def has_changed(nodes: Sequence[NodeAddress]) -> bool:
            return self.node_set.nodes != nodes

        def is_idle() -> bool:
            return self.member.has_quorum and not self.is_read_overdue

        while True:
            await self.changes.wait_until(self._has_peers)
            await run_until_first(
                self._links.run(nodes := self.node_set.nodes, self.settings.node_index, is_idle),
                self.changes.wait_until(partial(has_changed, nodes)),
            )

    def _read_repaired_generation(self) -> int | UnsetType:
        """Maintenance renews its report every second, for as long as it holds."""
        recoding = read_recoding_status(self.directory.blobs_directory)
        if recoding is None or not is_fresh(recoding):
            return UNSET
        # While a node is silent no repair completes. Its replacement needs only that no blob depends on its disk.
        if recoding.absent_nodes and set(recoding.absent_nodes).isdisjoint(self.node_set.list_replaced_indices()):
            return UNSET
        return recoding.generation

    async def fetch_statuses(
        self, nodes: Sequence[NodeAddress], relay_urls: Mapping[int, str] | None = None
    ) -> list[MemberStatus | None]:
        """Return the statuses of ``nodes``, and adopt the newest node set among them."""
        statuses: list[MemberStatus | None] = []
        replies = await fetch_replies(self.session, nodes, self._round_trips, relay_urls)
        self._foreign_indices, self._peer_certificate_problem = [], None
        self._earlier_release_indices = [
            index for index, reply in enumerate(replies) if isinstance(reply, EarlierReleaseError)
        ]
        for index, reply in enumerate(replies):
            status = reply.status if isinstance(reply, OtherNodeError) else reply
            if isinstance(status, MemberStatus) and self.is_other_pool(status.pool_id):
                self._foreign_indices.append(index)
                statuses.append(None)
                continue
            if isinstance(cause := getattr(reply, "__cause__", None), aiohttp.ClientConnectorCertificateError):
                self._peer_certificate_problem = f"node {index}'s certificate is invalid: {cause.certificate_error}"
            elif isinstance(reply, MemberStatus):
                self.adopt_node_set(reply.node_set or None)
            elif isinstance(reply, OtherNodeError):
                self.adopt_node_set(reply.status.node_set or None)
            statuses.append(reply if isinstance(reply, MemberStatus) else None)
        if is_listed(self.settings, tuple(nodes)):
            own_reply = statuses[self.settings.node_index]
            self.has_duplicate = own_reply is not None and (own_reply.run_id, own_reply.state) != (
                self.member.run_id,
                self.member.state,
            )
            self.has_duplicate |= isinstance(replies[self.settings.node_index], OtherNodeError)
            statuses[self.settings.node_index] = self.build_status()
        return statuses

    async def poll_nodes(self) -> list[MemberStatus | None]:
        """Return the statuses of the nodes that ``node_set`` has when the call returns.

        Without a quorum, that includes the nodes that only other nodes reach.
        """
        while True:
            nodes = self.node_set.nodes
            statuses = await self.fetch_statuses(nodes, None if self.member.has_quorum else self._build_relay_urls())
            if nodes == self.node_set.nodes:
                return statuses

    async def announce_node_set(self) -> None:
        """Keep telling node 0. Restored from the time when it was the only node, it would ask no other."""
        while True:
            await self.changes.wait_until(lambda: self.node_set.generation and self.settings.node_index)
            await send_node_set(
                self.session, self.node_set.nodes[0], self.node_set, self.get_pool_id(), self.round_trip_s
            )
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S)

    async def update_outdated_nodes(self) -> None:
        """Send the node set to each of its nodes that reports an older generation and no quorum.

        A node that starts from a snapshot may know no current address, so its own polls would never return it.
        """
        node_set = self.node_set
        if not self._has_peers():
            return
        # Not ``fetch_statuses``: a node with a quorum must adopt no node set from these replies.
        for node, reply in zip(
            node_set.nodes, await fetch_replies(self.session, node_set.nodes, self._round_trips), strict=True
        ):
            if isinstance(reply, MemberStatus) and not reply.has_quorum and reply.generation < node_set.generation:
                await send_node_set(self.session, node, node_set, self.get_pool_id(), self.round_trip_s)

    async def monitor_node_generations(self) -> None:
        """Separate from ``announce_node_set``, which a node that times out must not delay."""
        await self.changes.wait_until(lambda: self.node_set.generation)
        while True:
            await asyncio.sleep(GENERATION_POLL_INTERVAL_S)
            await self.update_outdated_nodes()

    def describe_identity_problem(self) -> str | None:
        """Return why a certificate, a pool ID or a release kept the last poll from reaching a node, if one did."""
        if self._foreign_indices:
            return f"nodes {self._foreign_indices} belong to another pool than {self._pool_id}; replace them"
        if self._earlier_release_indices:
            return (
                f"nodes {self._earlier_release_indices} run release 0.5.0 or earlier, and this one runs {RELEASE}; "
                "stop them, and install this release there"
            )
        own_paths = (self.directory.node_key_pair_path, self.directory.node_ca_path)
        problem = describe_invalid_certificate(own_paths) or self._peer_certificate_problem
        return problem and f"{append_advice(problem)}; `--trust-disk` does not help"
