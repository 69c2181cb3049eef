"""TCP relays in front of the nodes, which delay, limit and partition their traffic without privileges.

Each node binds a private loopback address, and its relay listens on the address that its clients know. A partition
holds bytes back, as a real one does while TCP retransmits: it closes no connection. A relayed connection has a
handshake and a window, but no slow start and no packet loss.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence
from functools import partial

from coframe.client.link import RateLimiter
from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.protocol.nodes import NodeAddress
from coframe.testbed.network.links import Conditions, Endpoint, LinkTable
from coframe.testbed.network.socket_owners import SocketOwners, find_socket_inode

CHUNK_BYTES = 1 << 20
LINK_CHUNK_BYTES = 64 << 10  # Connections share a link as TCP flows do.
SLOW_LINK_CHUNK_BYTES = 16 << 10
WINDOW_BYTES = 4 << 20  # Linux's default limit of a send buffer.
MAX_QUEUE_S = 0.005  # Of scheduled transmissions, so that a late timer leaves the link no idle time.
ABANDONMENT_POLL_S = 1.0
LISTEN_BACKLOG = 4096


def get_private_host(node_index: int) -> str:
    return f"127.0.1.{node_index + 1}"


async def _sleep_until(due_at: float) -> None:
    if (remaining_s := due_at - time.monotonic()) > 0:
        await asyncio.sleep(remaining_s)


class NodeRelays:
    def __init__(self, addresses: Sequence[NodeAddress], regions: Sequence[str], relays_api: bool) -> None:
        """``relays_api`` also relays the sites' traffic, which a link delays and a partition does not."""
        self.links = LinkTable(regions)
        self.connections: set[asyncio.Task[None]] = set()
        self._addresses = addresses
        self._regions = regions
        self._relays_api = relays_api
        self._conditions = Conditions()
        self._changes = Notifier()
        self._limiters: dict[int | None, tuple[RateLimiter, RateLimiter]] = {}  # By node: outgoing, incoming.
        self._owners = SocketOwners(lambda: self._conditions.endpoints)

    def apply_conditions(self, conditions: Conditions) -> None:
        self._conditions = conditions
        self.links.apply_settings(conditions.links)
        self._limiters = {
            node_index: (RateLimiter(8 * rate_mb_s), RateLimiter(8 * rate_mb_s))
            for node_index, rate_mb_s in conditions.node_rates_mb_s.items()
        }
        self._changes.notify()

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        servers = []
        try:
            for node_index, address in enumerate(self._addresses):
                for port in (*address.internal_ports, address.api_port) if self._relays_api else address.internal_ports:
                    accept = partial(self._accept_connection, Endpoint(self._regions[node_index], node_index))
                    servers.append(
                        await asyncio.start_server(
                            accept, address.host, port, limit=CHUNK_BYTES, backlog=LISTEN_BACKLOG
                        )
                    )
            yield
        finally:
            for server in servers:
                server.close()
            for connection in self.connections:
                connection.cancel()
            await asyncio.gather(*self.connections, return_exceptions=True)

    def _accept_connection(self, node: Endpoint, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connection = asyncio.create_task(self._relay_connection(node, reader, writer))
        self.connections.add(connection)
        connection.add_done_callback(self.connections.discard)

    def _is_passable(self, first: Endpoint, second: Endpoint) -> bool:
        if first.node_index is None or second.node_index is None:
            return True
        return not self._conditions.is_partitioned(first.node_index, second.node_index)

    async def _relay_connection(
        self, node: Endpoint, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        accepted_at, addresses = (
            time.monotonic(),
            (writer.get_extra_info("peername"), writer.get_extra_info("sockname")),
        )
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if None in addresses or (client := await self._owners.find_owner(*addresses)) is None:
                return
            # A client retries for as long as a partition lasts, so each attempt that it abandons must end here too.
            while not await self._changes.wait_until(lambda: self._is_passable(client, node), ABANDONMENT_POLL_S):
                if not find_socket_inode(*addresses):
                    return
            if (link := self.links.find_link(client.region, node.region)) is not None:
                await _sleep_until(accepted_at + 2 * link.delay_s)  # TCP's handshake.
            node_reader, node_writer = await asyncio.open_connection(
                get_private_host(node.node_index or 0), addresses[1][1], limit=CHUNK_BYTES
            )
            with contextlib.closing(node_writer):
                await run_until_first(
                    self._copy_stream(client, reader, node, node_writer),
                    self._copy_stream(node, node_reader, client, writer),
                )

    async def _copy_stream(
        self, source: Endpoint, reader: asyncio.StreamReader, destination: Endpoint, writer: asyncio.StreamWriter
    ) -> None:
        """Return once the end of ``reader`` has reached ``destination``, which a partition also holds back."""
        link, is_passable = self.links.find_link(source.region, destination.region), partial(self._is_passable, source)
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(WINDOW_BYTES // LINK_CHUNK_BYTES if link else 1)

        def list_limiters() -> list[RateLimiter]:
            sides = enumerate((source.node_index, destination.node_index) if source != destination else ())
            return [self._limiters[index][side] for side, index in sides if index in self._limiters]

        async def read_chunks() -> None:
            while True:
                size = SLOW_LINK_CHUNK_BYTES if list_limiters() else LINK_CHUNK_BYTES if link else CHUNK_BYTES
                try:
                    chunk = await reader.read(size)
                except OSError:
                    chunk = b""
                for limiter in list_limiters():
                    await limiter.wait_for_bytes(len(chunk))
                await chunks.put((link.schedule_bytes(len(chunk), time.monotonic()) if link else 0.0, chunk))
                if not chunk:
                    return
                await _sleep_until(link.idle_at - MAX_QUEUE_S if link else 0.0)

        reading = asyncio.create_task(read_chunks())
        try:
            while True:
                due_at, chunk = await chunks.get()
                await _sleep_until(due_at)
                if not is_passable(destination):
                    await self._changes.wait_until(lambda: is_passable(destination))
                if not chunk:
                    return
                # After a reset, the other direction ends the connection once it has delivered its last bytes.
                with contextlib.suppress(OSError):
                    if not writer.is_closing():
                        writer.write(chunk)
                        await writer.drain()
        finally:
            reading.cancel()
