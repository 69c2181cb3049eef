"""Rebuilding a blob from the pieces that the nodes hold."""

import random
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs.buffers import allocate_buffer
from coframe.storage.blobs.erasure import decode_chunks
from coframe.storage.blobs.file_io import run_compute_task
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece, count_stripes
from coframe.storage.blobs.messages import FindPieces, ReadChunk
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.scheduling import await_all, run_tasks

CONCURRENT_STRIPE_COUNT = 4


async def fetch_blob(peers: PeerGroup, blob: BlobRef) -> memoryview:
    """Return the verified content. The refusal is ``NOT_FOUND`` only if every node says that it has no piece."""
    # The second pass makes the holders check their pieces, and finds pieces that repair has recoded meanwhile.
    for verify in (False, True):
        holders: defaultdict[Piece, list[int]] = defaultdict(list)
        replies = await peers.query_nodes(FindPieces(blob, verify), peers.readable_nodes)
        for node_index, reply in replies.items():
            for piece in reply.pieces:
                holders[piece].append(node_index)
        for piece in sorted(holders, key=lambda piece: piece.data_shard_count):
            with suppress(RefusalError):
                data = await _Download(peers, piece, holders[piece]).read_blob()
                if await run_compute_task(hash_bytes, data) == blob.digest:
                    return data
    if len(replies) == len(peers.readable_nodes) and not holders:
        raise RefusalError(Reason.NOT_FOUND, f"no node has the {blob.kind} blob {blob.digest}")
    raise UnavailableError(
        f"cannot rebuild the {blob.kind} blob {blob.digest}: {len(replies)} of {peers.node_count} nodes answered, "
        f"with {sum(map(len, holders.values()))} pieces"
    )


class _Download:
    """Reads each stripe from a random choice among the holders of one code, and drops holders that fail."""

    def __init__(self, peers: PeerGroup, piece: Piece, holders: list[int]) -> None:
        self._peers = peers
        self._piece = piece
        self._holders = set(holders)

    async def read_blob(self) -> memoryview:
        data = allocate_buffer(self._piece.size * self._piece.data_shard_count)
        stripe_indices = iter(range(count_stripes(self._piece.blob)))
        await run_tasks(self._read_stripes(data, stripe_indices) for _ in range(CONCURRENT_STRIPE_COUNT))
        return data[: self._piece.blob.size]

    async def _read_stripes(self, data: memoryview, stripe_indices: Iterator[int]) -> None:
        for stripe_index in stripe_indices:
            chunks: dict[int, memoryview] = {}
            while missing_count := self._piece.data_shard_count - len(chunks):
                nodes = list(self._holders - chunks.keys())
                if len(nodes) < missing_count:
                    raise UnavailableError(f"{len(nodes)} more holders are left, expected {missing_count}")
                random.shuffle(nodes)
                nodes.sort(key=lambda node: (node != self._peers.node_index, self._peers.is_slow(node)))
                await await_all(self._read_chunk(node, stripe_index, chunks) for node in nodes[:missing_count])
            if self._piece.is_full_copy:
                chunks = {0: chunks.popitem()[1]}
            stripe = data[stripe_index * STRIPE_SIZE : (stripe_index + 1) * STRIPE_SIZE]
            await run_compute_task(decode_chunks, stripe, chunks)

    async def _read_chunk(self, node_index: int, stripe_index: int, chunks: dict[int, memoryview]) -> None:
        try:
            _, chunks[node_index] = await self._peers.send_request(node_index, ReadChunk(self._piece, stripe_index))
        except RefusalError:
            self._holders.discard(node_index)
