"""What a supervisor knows of the pool's nodes, and what it tells the other supervisors."""

import asyncio
import secrets
import ssl
from collections import defaultdict
from collections.abc import Sequence

import aiohttp
import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier
from coframe.node.certificates import append_advice, describe_invalid_certificate
from coframe.node.detection.round_trips import MIN_SAMPLE_COUNT, RoundTripEstimator
from coframe.node.etcd.guard import MemberStatus, Statuses
from coframe.node.etcd.steps import ResizingStep
from coframe.node.etcd.supervisor_api import OtherNodeError, RoundTrips, fetch_replies, send_node_set
from coframe.node.keys.key_files import read_trust_chain
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings, is_listed, read_node_set, save_node_set
from coframe.protocol.nodes import NodeAddress, NodeSet
from coframe.storage.blobs.status import is_fresh, read_recoding_status
from coframe.storage.crash_points import reach_crash_point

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
        self.has_served = False  # The store has served since this process started.
        self.start_id = secrets.token_hex(16)
        self.applied_index = 0  # Of the running member's Raft log, at its last probe.
        self._round_trips: RoundTrips = defaultdict(RoundTripEstimator)
        self._session = session
        self._pool_id: str | None = None
        self._foreign_indices: list[int] = []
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
            await fetch_replies(self._session, nodes, self._round_trips)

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
        status = replace(self.member, pool_id=self.get_pool_id() or UNSET)
        if self.node_set.generation == 0:
            return status
        return replace(status, node_set=self.node_set, repaired_generation=self._read_repaired_generation())

    def _read_repaired_generation(self) -> int | UnsetType:
        """Maintenance renews its report every second, for as long as it holds."""
        recoding = read_recoding_status(self.directory.blobs_directory)
        if recoding is None or not is_fresh(recoding):
            return UNSET
        # While a node is silent no repair completes. Its replacement needs only that no blob depends on its disk.
        if recoding.absent_nodes and set(recoding.absent_nodes).isdisjoint(self.node_set.list_replaced_indices()):
            return UNSET
        return recoding.generation

    async def fetch_statuses(self, nodes: Sequence[NodeAddress]) -> list[MemberStatus | None]:
        """Return the statuses of ``nodes``, and adopt the newest node set among them."""
        statuses: list[MemberStatus | None] = []
        replies, self._peer_certificate_problem = await fetch_replies(self._session, nodes, self._round_trips), None
        self._foreign_indices = []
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
        """Return the statuses of the nodes that ``node_set`` has when the call returns."""
        while True:
            nodes = self.node_set.nodes
            statuses = await self.fetch_statuses(nodes)
            if nodes == self.node_set.nodes:
                return statuses

    async def announce_node_set(self) -> None:
        """Keep telling node 0. Restored from the time when it was the only node, it would ask no other."""
        while True:
            await self.changes.wait_until(lambda: self.node_set.generation and self.settings.node_index)
            await send_node_set(
                self._session, self.node_set.nodes[0], self.node_set, self.get_pool_id(), self.round_trip_s
            )
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_S)

    async def update_outdated_nodes(self) -> None:
        """Send the node set to each of its nodes that reports an older generation and no quorum.

        A node that starts from a snapshot may know no current address, so its own polls would never return it.
        """
        node_set = self.node_set
        if len(node_set.nodes) == 1 or not is_listed(self.settings, node_set.nodes):
            return
        # Not ``fetch_statuses``: a node with a quorum must adopt no node set from these replies.
        for node, reply in zip(
            node_set.nodes, await fetch_replies(self._session, node_set.nodes, self._round_trips), strict=True
        ):
            if isinstance(reply, MemberStatus) and not reply.has_quorum and reply.generation < node_set.generation:
                await send_node_set(self._session, node, node_set, self.get_pool_id(), self.round_trip_s)

    async def monitor_node_generations(self) -> None:
        """Separate from ``announce_node_set``, which a node that times out must not delay."""
        await self.changes.wait_until(lambda: self.node_set.generation)
        while True:
            await asyncio.sleep(GENERATION_POLL_INTERVAL_S)
            await self.update_outdated_nodes()

    def describe_identity_problem(self) -> str | None:
        """Return why a certificate or a pool ID kept the last poll from reaching a node, if one did."""
        if self._foreign_indices:
            return f"nodes {self._foreign_indices} belong to another pool than {self._pool_id}; replace them"
        own_paths = (self.directory.node_key_pair_path, self.directory.node_ca_path)
        problem = describe_invalid_certificate(own_paths) or self._peer_certificate_problem
        return problem and f"{append_advice(problem)}; `--trust-disk` does not help"
