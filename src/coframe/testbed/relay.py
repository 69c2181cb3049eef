"""TCP relays between the nodes of a local pool, which can partition them without privileges.

Each node binds a private loopback address, and its relay listens on the address that the other nodes know.
A partition holds bytes back, as a real one does while TCP retransmits: it closes no connection.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

import psutil

from coframe.admin.local_cluster import list_group_processes
from coframe.node.settings import NodeAddress

CHUNK_BYTES = 1 << 20


def get_private_host(node_index: int) -> str:
    return f"127.0.1.{node_index + 1}"


class NodeRelays:
    def __init__(self, addresses: Sequence[NodeAddress], list_group_ids: Callable[[], list[int | None]]) -> None:
        self._addresses = addresses
        self._list_group_ids = list_group_ids
        self._isolated_nodes: set[int] = set()
        self._healed = asyncio.Event()
        self._scan: asyncio.Future[dict[int, int]] | None = None
        self._connections: set[asyncio.Task[None]] = set()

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
                for port in (address.peer_port, address.control_port, address.supervisor_port, address.etcd_peer_port):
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
        source_port = (writer.get_extra_info("peername") or (None, 0))[1]
        source: int | None = None
        is_source_known = False

        async def wait_for_link() -> None:
            nonlocal source, is_source_known
            if self._isolated_nodes and not is_source_known:
                source, is_source_known = await self._find_source_node(source_port), True
            while source not in (None, destination) and self._isolated_nodes & {source, destination}:
                await self._healed.wait()

        async def copy_bytes(input_stream: asyncio.StreamReader, output_stream: asyncio.StreamWriter) -> None:
            with contextlib.closing(output_stream), contextlib.suppress(OSError, RuntimeError):
                while chunk := await input_stream.read(CHUNK_BYTES):
                    await wait_for_link()
                    output_stream.write(chunk)
                    await output_stream.drain()

        with contextlib.closing(writer), contextlib.suppress(OSError):
            await wait_for_link()
            node_reader, node_writer = await asyncio.open_connection(
                get_private_host(destination), port, limit=CHUNK_BYTES
            )
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))

    async def _find_source_node(self, source_port: int) -> int | None:
        """Return the node whose process has the local port ``source_port``, or None if no node has it."""
        # The first scan may have started before the connection existed. Concurrent callers share each scan.
        for _ in range(2):
            if self._scan is None or self._scan.done():
                self._scan = asyncio.ensure_future(asyncio.to_thread(_map_ports_to_nodes, self._list_group_ids()))
            if (node_index := (await asyncio.shield(self._scan)).get(source_port)) is not None:
                return node_index
        return None


def _map_ports_to_nodes(group_ids: list[int | None]) -> dict[int, int]:
    groups = list_group_processes(group_ids)
    node_by_process = {process.pid: index for index, processes in enumerate(groups) for process in processes}
    return {
        connection.laddr.port: node_by_process[connection.pid]
        for connection in psutil.net_connections("tcp4")
        if connection.pid in node_by_process and connection.laddr
    }
