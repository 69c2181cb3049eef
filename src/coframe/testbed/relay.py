"""TCP relays between the nodes of a local pool, which can partition or slow them without privileges.

Each node binds a private loopback address, and its relay listens on the address that the other nodes know.
A partition holds bytes back, as a real one does while TCP retransmits: it closes no connection.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path

from coframe.admin.local_cluster import list_group_processes
from coframe.client.link import RateLimiter
from coframe.protocol.nodes import NodeAddress

CHUNK_BYTES = 1 << 20
LIMITED_CHUNK_BYTES = 16 << 10  # Connections share a slow link as TCP flows do.
SCAN_DELAY_S = 0.2  # Connections that arrive within this time share a scan, which blocks the relays briefly.
RESCAN_DELAY_S = 1.0
# A line of /proc/net/tcp: the local port, the remote port and the inode, which is 0 once the owner has closed it.
_SOCKET_PATTERN = re.compile(r"^ *\d+: \w+:(\w+) \w+:(\w+)(?: +\S+){6} +([1-9]\d*)", re.MULTILINE)

Ports = tuple[int, int]  # The local and the remote port of a connection.


def get_private_host(node_index: int) -> str:
    return f"127.0.1.{node_index + 1}"


class NodeRelays:
    def __init__(
        self, addresses: Sequence[NodeAddress], list_group_ids: Callable[[], list[int | None]], relays_api: bool = False
    ) -> None:
        """``relays_api`` also relays the sites' traffic, which a slow link delays and a partition does not."""
        self._addresses = addresses
        self._list_group_ids = list_group_ids
        self._relays_api = relays_api
        self._isolated_nodes: set[int] = set()
        self._limiters: dict[int | None, tuple[RateLimiter, RateLimiter]] = {}  # By node: outgoing, incoming.
        self._healed = asyncio.Event()
        self._scan: asyncio.Future[dict[Ports, int | None]] | None = None
        self._connections: set[asyncio.Task[None]] = set()

    def limit_link(self, node_index: int, rate_mb_s: float | None) -> None:
        """Limit each direction of the node's link. None removes the limit."""
        self._limiters.pop(node_index, None)
        if rate_mb_s is not None:
            self._limiters[node_index] = RateLimiter(8 * rate_mb_s), RateLimiter(8 * rate_mb_s)

    def isolate_node(self, node_index: int) -> None:
        self._isolated_nodes.add(node_index)

    def reconnect_node(self, node_index: int) -> None:
        self._isolated_nodes.discard(node_index)
        self._healed.set()
        self._healed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        servers = []
        try:
            for node_index, address in enumerate(self._addresses):
                ports = [address.peer_port, address.control_port, address.supervisor_port, address.etcd_peer_port]
                for port in [*ports, address.api_port] if self._relays_api else ports:
                    accept = partial(self._accept_connection, node_index, port)
                    servers.append(await asyncio.start_server(accept, address.host, port, limit=CHUNK_BYTES))
            yield
        finally:
            for server in servers:
                server.close()
            for connection in self._connections:
                connection.cancel()
            await asyncio.gather(*self._connections, return_exceptions=True)

    def _accept_connection(
        self, node_index: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        connection = asyncio.create_task(self._relay_connection(node_index, port, reader, writer))
        self._connections.add(connection)
        connection.add_done_callback(self._connections.discard)

    async def _relay_connection(
        self, destination: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        ports = (writer.get_extra_info("peername") or (None, 0))[1], port
        source: int | None = None
        is_source_known = port == self._addresses[destination].api_port

        async def wait_for_link() -> None:
            nonlocal source, is_source_known
            # A scan can miss a socket, and finds no owner of a closed one. Such a connection must not pass.
            while (self._isolated_nodes or self._limiters) and not is_source_known:
                if ports in (owners := await self._scan_connections()):
                    source, is_source_known = owners[ports], True
                elif reader.at_eof() and not self._isolated_nodes:
                    return
                else:
                    await asyncio.sleep(RESCAN_DELAY_S)
            while source not in (None, destination) and self._isolated_nodes & {source, destination}:
                await self._healed.wait()

        async def copy_bytes(input_stream: asyncio.StreamReader, output_stream: asyncio.StreamWriter) -> None:
            with contextlib.closing(output_stream):
                with contextlib.suppress(OSError, RuntimeError):
                    while chunk := await input_stream.read(
                        LIMITED_CHUNK_BYTES if list_limiters(input_stream) else CHUNK_BYTES
                    ):
                        await wait_for_link()
                        for limiter in list_limiters(input_stream):
                            await limiter.wait_for_bytes(len(chunk))
                            await wait_for_link()
                        output_stream.write(chunk)
                        await output_stream.drain()
                await wait_for_link()  # A partition also holds back the end of a connection.

        def list_limiters(input_stream: asyncio.StreamReader) -> list[RateLimiter]:
            path = (source, destination) if input_stream is reader else (destination, source)
            return [
                self._limiters[node][side]
                for side, node in enumerate(path)
                if node in self._limiters and source != destination
            ]

        with contextlib.closing(writer), contextlib.suppress(OSError):
            await wait_for_link()
            node_reader, node_writer = await asyncio.open_connection(
                get_private_host(destination), port, limit=CHUNK_BYTES
            )
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))

    async def _scan_connections(self) -> dict[Ports, int | None]:
        """Return a scan that starts after this call."""

        async def scan_after_delay() -> dict[Ports, int | None]:
            await asyncio.sleep(SCAN_DELAY_S)
            # Not in a thread, which would wait for the GIL after each of its system calls, for seconds in all.
            return _map_connections_to_nodes(self._list_group_ids())

        if self._scan is None or self._scan.done():
            self._scan = asyncio.create_task(scan_after_delay())
        return await asyncio.shield(self._scan)


def _map_connections_to_nodes(group_ids: list[int | None]) -> dict[Ports, int | None]:
    """Return the node that owns each open connection, or None where another process owns it."""
    node_by_target: dict[str, int] = {}
    for node_index, processes in enumerate(list_group_processes(group_ids)):
        for process in processes:
            with contextlib.suppress(OSError), os.scandir(f"/proc/{process.pid}/fd") as descriptors:
                for descriptor in descriptors:
                    with contextlib.suppress(OSError):
                        node_by_target[str(Path(descriptor).readlink())] = node_index
    # Second, so that a socket that is still open was open while the descriptors were read.
    return {
        (int(local_port, 16), int(remote_port, 16)): node_by_target.get(f"socket:[{inode}]")
        for local_port, remote_port, inode in _SOCKET_PATTERN.findall(Path("/proc/net/tcp").read_text())
    }
