"""Requests to the nodes' peer ports, and the detection of nodes that are dead, paused or cut off.

Detection affects only speed and the choice of holders. The storage invariant rests on acknowledgements alone.
"""

import asyncio
import math
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

import structlog

from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.blobs.channel import Channel
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.health import PeerHealth
from coframe.storage.blobs.layout import get_fault_tolerance
from coframe.storage.blobs.messages import Ping, ReadChunk, ReadSegment, Reply, Request
from coframe.storage.blobs.options import PeerNetwork
from coframe.storage.blobs.service import EMPTY_BODY, handle_request

PING_TICK_COUNT = 2
FAILURE_TICK_COUNT = 10  # Silence is counted in ticks, so that a stall of this process is not blamed on the peer.
RECONNECT_TICK_COUNT = 30  # A new connection needs three round trips, and must succeed also on a slow link.
SILENT_ROUND_TRIP_COUNT = 4  # Beyond either count: a new connection, and a retransmission.
MAX_UNANSWERED_TICK_COUNT = 40  # Also if the peer sends requests: the link may be cut in one direction.
REQUEST_TIMEOUT_S = 10 * FAILURE_TIMEOUT_S  # For a peer that answers pings, but whose disk hangs.
BULK_CHANNEL_COUNT = 8  # Over all peers. Several to one peer spread the work over its processes.
# One slow connection must not limit all writes of a process. At 250 ms, Linux's send buffer limits each to 100 Mbit/s.
MIN_PEER_CHANNEL_COUNT = 3
CONTROL_INDEX = 0
MAX_CONTROL_BODY_SIZE = 32 << 10

logger = structlog.get_logger()


class Peer:
    """The connections to one other node: one for control requests, and a few for chunks."""

    def __init__(
        self, network: PeerNetwork, node_index: int, health: PeerHealth, on_loss: Callable[[int], None]
    ) -> None:
        self._health = health
        self.is_live = True
        self._on_loss = on_loss
        self._network = network
        self._node_index = node_index
        self._channels: dict[int, Channel] = {}
        self._bulk_indices = range(
            1, 1 + max(MIN_PEER_CHANNEL_COUNT, BULK_CHANNEL_COUNT // (len(network.all_addresses) - 1))
        )
        self._silent_tick_count = self._unanswered_tick_count = 0
        self._monitor: asyncio.Task[None] | None = None

    async def send_request(self, request: Request, body: memoryview) -> tuple[Reply, memoryview]:
        try:
            try:
                return await self._send_once(request, body)
            except ConnectionResetError:
                # The peer may have restarted since the connection's last use. Every request is safe to repeat.
                return await self._send_once(request, body)
        except OSError as error:
            if isinstance(error, ConnectionRefusedError):
                self._mark_unreachable()
            raise UnavailableError(f"request to node {self._node_index} failed: {error!r}") from error

    def record_request(self) -> None:
        """A peer that sends requests is not dead, even if packet loss delays its replies."""
        if self.is_live and self._unanswered_tick_count < MAX_UNANSWERED_TICK_COUNT - FAILURE_TICK_COUNT:
            self._silent_tick_count = 0

    def abort_transfers(self) -> None:
        """Fail the bulk requests and drop their unsent bytes, which would delay Raft on a congested link."""
        for index in self._bulk_indices:
            if (channel := self._channels.get(index)) is not None and channel.pending_count:
                channel.close(ConnectionAbortedError(f"the link to node {self._node_index} is bypassed"))

    async def close(self) -> None:
        self._close_channels()
        if self._monitor is not None:
            self._monitor.cancel()
            await asyncio.wait([self._monitor])

    async def _send_once(self, request: Request, body: memoryview) -> tuple[Reply, memoryview]:
        if not self.is_live:
            raise UnavailableError(f"node {self._node_index} is unreachable")
        if self._monitor is None or self._monitor.done():
            self._monitor = asyncio.create_task(self._monitor_liveness())
        if len(body) > MAX_CONTROL_BODY_SIZE or isinstance(request, ReadChunk | ReadSegment):
            channel = min(map(self._open_channel, self._bulk_indices), key=lambda channel: channel.pending_count)
        else:
            channel = self._open_channel(CONTROL_INDEX)
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                with self._health.measure_transfer(self._node_index, len(body)):
                    return await channel.send_request(request, body)
        except TimeoutError:
            channel.close(ConnectionAbortedError(f"a request took over {REQUEST_TIMEOUT_S} s"))
            raise

    def _open_channel(self, index: int) -> Channel:
        if index not in self._channels or self._channels[index].is_closed:
            self._channels[index] = Channel(self._network, self._node_index, self._record_reply)
        return self._channels[index]

    def _record_reply(self) -> None:
        if not self.is_live:
            logger.info("blob_peer_reachable", peer=self._node_index)
        self.is_live, self._silent_tick_count, self._unanswered_tick_count = True, 0, 0

    async def _monitor_liveness(self) -> None:
        """Ping the peer while it is silent with requests pending, and until an unreachable peer answers again."""
        self._silent_tick_count = self._unanswered_tick_count = 0
        ping = None
        try:
            while not self.is_live or any(channel.pending_count for channel in self._channels.values()):
                await asyncio.sleep(TICK_S)
                self._silent_tick_count += 1
                self._unanswered_tick_count += 1
                if link_s := SILENT_ROUND_TRIP_COUNT * self._health.view.get_round_trip_s(self._node_index):
                    byte_count = sum(channel.take_acknowledged_bytes() for channel in self._channels.values())
                    self._health.link_meters[self._node_index].record_acknowledged_bytes(byte_count, time.monotonic())
                if self._silent_tick_count - link_s / TICK_S >= (
                    FAILURE_TICK_COUNT if self.is_live else RECONNECT_TICK_COUNT
                ):
                    self._mark_unreachable()
                elif (self._unanswered_tick_count >= PING_TICK_COUNT or not self.is_live) and (not ping or ping.done()):
                    ping = asyncio.create_task(self._send_ping())
        finally:
            if ping is not None:
                ping.cancel()

    async def _send_ping(self) -> None:
        with suppress(OSError):
            await self._open_channel(CONTROL_INDEX).send_request(Ping(), EMPTY_BODY)

    def _mark_unreachable(self) -> None:
        if self.is_live:
            logger.warning("blob_peer_unreachable", peer=self._node_index)
            self._on_loss(self._node_index)
        self.is_live, self._silent_tick_count = False, 0
        self._close_channels()

    def _close_channels(self) -> None:
        while self._channels:
            self._channels.popitem()[1].close(ConnectionAbortedError(f"node {self._node_index} is unreachable"))


class PeerGroup:
    """All nodes of the pool, this one included."""

    def __init__(self, network: PeerNetwork, directory: PieceDirectory) -> None:
        self.node_index = network.node_index
        self.node_count = len(network.addresses)
        self.fault_tolerance = get_fault_tolerance(self.node_count)
        self.health = PeerHealth(network.node_index, self.node_count, self._abort_transfers)
        self._directory = directory
        self._uses_tls = network.client_ssl_context is not None
        self.generation = network.generation
        self.readable_nodes = range(len(network.all_addresses))  # The serving nodes, then the draining ones.
        self._peers = {
            index: Peer(network, index, self.health, self._record_loss)
            for index in self.readable_nodes
            if index != self.node_index
        }
        self._lost_at: dict[int, float] = {}

    def list_live_nodes(self) -> list[int]:
        return [index for index in range(self.node_count) if index == self.node_index or self._peers[index].is_live]

    def reaches_majority(self) -> bool:
        return len(self.list_live_nodes()) > self.fault_tolerance

    def record_request(self, sender_index: int) -> None:
        if sender_index in self._peers:
            self._peers[sender_index].record_request()

    def is_link_protected(self, node_index: int) -> bool:
        """Return whether bytes reach the node under a stronger check than TCP's."""
        return node_index == self.node_index or self._uses_tls

    async def send_request(
        self, node_index: int, request: Request, body: memoryview = EMPTY_BODY
    ) -> tuple[Reply, memoryview]:
        """Raises ``RefusalError`` if the node refuses the request or does not answer."""
        if node_index == self.node_index:
            reply, reply_body = await handle_request(self._directory, request, body)
        else:
            reply, reply_body = await self._peers[node_index].send_request(request, body)
        if reply.refusal is not None:
            raise RefusalError(reply.refusal.reason, f"node {node_index}: {reply.refusal.message}")
        return reply, reply_body

    async def query_nodes(
        self,
        request: Request,
        node_indices: Iterable[int] | None = None,
        is_sufficient: Callable[[dict[int, Reply]], bool] = lambda _: False,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> dict[int, Reply]:
        """Return the replies, by default out of all serving nodes, as soon as they are sufficient or complete."""
        replies: dict[int, Reply] = {}

        async def query_node(node_index: int) -> None:
            with suppress(RefusalError):
                replies[node_index], _ = await self.send_request(node_index, request)

        indices = range(self.node_count) if node_indices is None else node_indices
        queries = {asyncio.create_task(query_node(index)) for index in indices}
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while queries and not is_sufficient(replies):
                        _, queries = await asyncio.wait(queries, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for query in queries:
                query.cancel()
        return replies

    async def ping_majority(self) -> bool:
        """Return whether a majority of the nodes, this one included, answers a ping. It waits for no further node."""

        def is_majority(replies: dict[int, Reply]) -> bool:
            return len(replies) > self.fault_tolerance

        return is_majority(await self.query_nodes(Ping(), is_sufficient=is_majority))

    async def close(self) -> None:
        await self.health.close()
        for peer in self._peers.values():
            await peer.close()

    def _abort_transfers(self, node_index: int) -> None:
        if node_index in self._peers:
            self._peers[node_index].abort_transfers()

    def _record_loss(self, node_index: int) -> None:
        """A congested link loses and regains its connections, and each write that tries it in between stalls."""
        is_flapping, self._lost_at[node_index] = self._was_lost_within(node_index, SLOW_NODE_EXPIRY_S), time.monotonic()
        stable_nodes = [node for node in self.list_live_nodes() if not self._was_lost_within(node, FAILURE_TIMEOUT_S)]
        if is_flapping and len(stable_nodes) > self.fault_tolerance:
            self.health.suspect_node(node_index)

    def _was_lost_within(self, node_index: int, duration_s: float) -> bool:
        return time.monotonic() - self._lost_at.get(node_index, -math.inf) < duration_s
