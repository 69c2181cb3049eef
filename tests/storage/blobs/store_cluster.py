"""Blob stores of several nodes in one event loop, connected by real sockets."""

import asyncio
import itertools
import random
import shutil
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack
from pathlib import Path

from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import hash_bytes
from coframe.storage.blobs import BlobStore, PeerNetwork, StorageOptions
from coframe.storage.blobs.erasure import decode_chunks
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece, count_stripes

TOKEN = "test token"


def create_blob(
    size: int, seed: int = 0, kind: BlobKind = BlobKind.SUBMISSION, round_number: int = 1
) -> tuple[BlobRef, bytes]:
    data = random.Random(seed).randbytes(size)
    return describe_blob(kind, round_number, data), data


class PartReader:
    """A ``BodyReader`` of the parts that a generator yields. It asks for a part only when it needs more bytes."""

    def __init__(self, parts: AsyncIterator[bytes]) -> None:
        self._parts = parts
        self._pending = memoryview(b"")
        self._next_part: asyncio.Future[bytes | None] | None = None

    async def __call__(self, buffer: memoryview, timeout_s: float) -> int:
        if not self._pending:
            self._next_part = self._next_part or asyncio.ensure_future(anext(self._parts, None))
            if not (await asyncio.wait([self._next_part], timeout=timeout_s))[0]:
                return 0
            if (part := self._next_part.result()) is None:
                raise EOFError
            self._pending, self._next_part = memoryview(part), None
        size = min(len(buffer), len(self._pending))
        buffer[:size], self._pending = self._pending[:size], self._pending[size:]
        return size


def stream_bytes(data: bytes, part_size: int = STRIPE_SIZE + 100_000) -> PartReader:
    async def generate_parts() -> AsyncIterator[bytes]:
        for start in range(0, len(data), part_size):
            yield data[start : start + part_size]

    return PartReader(generate_parts())


async def wait_until(predicate: Callable[[], object]) -> None:
    async with asyncio.timeout(30):
        while not predicate():
            await asyncio.sleep(0.01)


def count_stored_bytes(store: BlobStore, upload_id: str, includes_mirror: bool = False) -> int:
    segments = store.working_copies.list_segments(hash_bytes(upload_id.encode()), includes_mirror)
    return sum(segment.size for segment in segments)


def flip_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


class StoreCluster:
    def __init__(self, directory: Path, node_count: int, options: StorageOptions) -> None:
        self.directory = directory
        self.node_count = node_count
        self.options = options
        self._readable_count = node_count
        self._generation = 0
        self.stores: dict[int, BlobStore] = {}
        self._stacks: dict[int, AsyncExitStack] = {}
        # Bound but not listening: the ports stay reserved, and refuse connections while their node is stopped.
        self._sockets: list[socket.socket] = []
        for _ in range(node_count):
            reservation = socket.socket()
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            reservation.bind(("127.0.0.1", 0))
            self._sockets.append(reservation)
        self.addresses = tuple(reservation.getsockname() for reservation in self._sockets)

    def create_store(self, node: int) -> BlobStore:
        network = PeerNetwork(
            node,
            self.addresses[: self.node_count],
            TOKEN,
            generation=self._generation,
            draining_addresses=self.addresses[self.node_count : self._readable_count],
        )
        return BlobStore(self.directory / str(node), network, self.options)

    async def resize(self, node_count: int, readable_count: int) -> None:
        """Restart with ``node_count`` serving nodes. Those up to ``readable_count`` are draining."""
        for node in list(self._stacks):
            await self.stop_node(node)
        self.stores.clear()
        self.node_count, self._readable_count, self._generation = node_count, readable_count, self._generation + 1
        for node in range(readable_count):
            await self.start_node(node)

    async def start_node(self, node: int) -> None:
        stack = self._stacks[node] = AsyncExitStack()
        self.stores[node] = await stack.enter_async_context(self.create_store(node))
        await stack.enter_async_context(self.stores[node].serve_peers())

    async def stop_node(self, node: int) -> None:
        await self._stacks.pop(node).aclose()

    async def pause_node(self, node: int) -> None:
        """Leave a port that accepts connections and never answers."""
        await self.stop_node(node)
        self._stacks[node] = AsyncExitStack()
        self._stacks[node].enter_context(socket.create_server(self.addresses[node], reuse_port=True))

    async def wipe_node(self, node: int) -> None:
        await self.stop_node(node)
        shutil.rmtree(self.directory / str(node))
        await self.start_node(node)

    async def close(self) -> None:
        for node in list(self._stacks):
            await self.stop_node(node)
        for reservation in self._sockets:
            reservation.close()

    def get_holdings(self, blob: BlobRef) -> dict[int, list[int]]:
        return {node: codes for node, store in self.stores.items() if (codes := store.directory.list_codes(blob))}

    def check_invariant(self, blob: BlobRef, data: bytes) -> None:
        """Rebuild the blob from the durable files of every majority, without the store's own counting."""
        for remaining_nodes in itertools.combinations(range(self.node_count), self.node_count // 2 + 1):
            assert self._rebuild_blob(blob, remaining_nodes) == data, (
                f"nodes {remaining_nodes} of {self.get_holdings(blob)}"
            )

    def _rebuild_blob(self, blob: BlobRef, remaining_nodes: tuple[int, ...]) -> bytes | None:
        for code in range(1, 5):
            piece = Piece(blob, code)
            directories = [self.stores[node].directory for node in remaining_nodes]
            holders = [directory for directory in directories if directory.get_path(piece).exists()][:code]
            if len(holders) < code:
                continue
            if piece.is_full_copy:
                return holders[0].get_path(piece).read_bytes()
            data = bytearray()
            for stripe_index in range(count_stripes(blob)):
                stripe = memoryview(bytearray(code * piece.get_chunk_size(stripe_index)))
                decode_chunks(stripe, {holder.node_index: holder.read_chunk(piece, stripe_index) for holder in holders})
                data += stripe
            return bytes(data[: blob.size])
        return None
