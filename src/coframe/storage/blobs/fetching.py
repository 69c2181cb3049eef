"""Rebuilding a blob from the pieces that the nodes hold."""

import asyncio
import random
import time
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable, Iterator, Sequence
from contextlib import suppress

from coframe.concurrency.tasks import start_task
from coframe.concurrency.timing import MIN_REQUEST_LAG_S
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs.erasure import decode_chunks
from coframe.storage.blobs.file_io import run_compute_task
from coframe.storage.blobs.health import MIN_LINK_BYTES_PER_S
from coframe.storage.blobs.layout import FULL_COPY, MIN_CODED_SIZE, STRIPE_SIZE, Piece, count_stripes
from coframe.storage.blobs.messages import FindPieces, ReadChunk, Reply
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.scheduling import run_tasks

CONCURRENT_STRIPE_COUNT = 4


class CorruptBlobError(UnavailableError):
    """All nodes answered, and enough pieces pass their checksums, but they do not decode to the blob."""


class MissingPiecesError(UnavailableError):
    """The nodes that answered have too few pieces."""


class LostPiecesError(MissingPiecesError):
    """All nodes have answered, and they have some pieces, but too few."""


class AbsentFromMajorityError(MissingPiecesError):
    """A majority has answered, and none of it has a piece. Only a node that has not answered can have one."""


async def fetch_blob(
    peers: PeerGroup,
    blob: BlobRef,
    local_codes: Sequence[int] | None = None,
    on_absent_majority: Callable[[], None] = lambda: None,
) -> memoryview:
    """Return the verified content. The refusal is ``NOT_FOUND`` only if every node says that it has no piece.

    ``local_codes`` is a recent result of ``PieceDirectory.list_codes``, and saves that call.
    ``on_absent_majority`` is called once a majority has answered without a piece, while the others are awaited.
    """

    def is_first_pass_done(replies: dict[int, Reply]) -> bool:
        if 2 * sum(not reply.pieces for reply in replies.values()) > len(peers.readable_nodes):
            on_absent_majority()
        return _has_enough_holders(replies)

    if (data := await _complete_local_shard(peers, blob, local_codes)) is not None:
        return data
    # The first pass uses the nodes that answer first. The second waits for all, makes the holders check their pieces,
    # and finds pieces that repair has recoded meanwhile.
    for verify in (False, True):
        is_sufficient = (lambda _: False) if verify else is_first_pass_done
        replies = await peers.query_nodes(FindPieces(blob, verify), peers.readable_nodes, is_sufficient)
        holders, unknown_nodes = _list_holders(replies), set(peers.readable_nodes) - replies.keys()
        pieces = [piece for piece, nodes in holders.items() if len(nodes) >= piece.data_shard_count]
        pieces.sort(key=lambda piece: (not _can_avoid_lag(peers, piece, holders[piece]), piece.data_shard_count))
        attempts = [(piece, holders[piece]) for piece in pieces]
        if verify:  # One shard may be wrong under a valid checksum, so each is left out in turn.
            spare_pieces = [piece for piece in pieces if 1 < piece.data_shard_count < len(holders[piece])]
            attempts += [(piece, holders[piece] - {node}) for piece in spare_pieces for node in holders[piece]]
        mismatch_count = 0
        for piece, nodes in attempts:
            with suppress(RefusalError):
                if (data := await _Download(peers, piece, nodes, unknown_nodes).read_blob()) is not None:
                    return data
                mismatch_count += 1
    if read_error := next((reply.read_error for reply in replies.values() if reply.read_error), None):
        raise UnavailableError(
            f"cannot rebuild the {blob.kind} blob {blob.digest}, because {read_error}; repair that disk, or delete the "
            "file to give up the blob"
        )
    if len(replies) == len(peers.readable_nodes) and 0 < mismatch_count == len(attempts):
        raise CorruptBlobError(f"cannot rebuild the {blob.kind} blob {blob.digest}: its pieces give another hash")
    if len(replies) == len(peers.readable_nodes) and not holders:
        raise RefusalError(Reason.NOT_FOUND, f"no node has the {blob.kind} blob {blob.digest}")
    is_absent = not holders and 2 * len(replies) > len(peers.readable_nodes)
    is_lost = not attempts and len(replies) == len(peers.readable_nodes)
    raise (AbsentFromMajorityError if is_absent else LostPiecesError if is_lost else MissingPiecesError)(
        f"cannot rebuild the {blob.kind} blob {blob.digest}: {len(replies)} of {peers.node_count} nodes answered, "
        f"with {sum(map(len, holders.values()))} pieces"
    )


async def fetch_stripes(peers: PeerGroup, blob: BlobRef) -> AsyncGenerator[tuple[int, memoryview], None]:
    """Yield each stripe of another node's full copy with its index, in order and unverified."""
    replies = await peers.query_nodes(FindPieces(blob), peers.readable_nodes, _has_enough_holders)
    if not (holders := _list_holders(replies)[piece := Piece(blob, FULL_COPY)]):
        raise MissingPiecesError(f"no node that answered has a full copy of the {blob.kind} blob {blob.digest}")
    download = _Download(peers, piece, holders, set(peers.readable_nodes) - replies.keys())
    stripe_count, reads = count_stripes(blob), deque[asyncio.Task[dict[int, memoryview]]]()
    try:
        for stripe_index in range(stripe_count):
            for index in range(stripe_index + len(reads), min(stripe_count, stripe_index + CONCURRENT_STRIPE_COUNT)):
                reads.append(start_task(download.read_chunks(index)))
            yield stripe_index, (await reads.popleft())[0]
    finally:
        for read in reads:
            read.cancel()


async def has_enough_pieces(peers: PeerGroup, blob: BlobRef) -> bool:
    """Return whether the nodes that answer list enough pieces. It reads none, and False proves no absence."""
    return _has_enough_holders(await peers.query_nodes(FindPieces(blob), peers.readable_nodes, _has_enough_holders))


async def _complete_local_shard(peers: PeerGroup, blob: BlobRef, codes: Sequence[int] | None) -> memoryview | None:
    """If this node has a shard, the others usually have theirs. A query of all nodes would cost more than the read."""
    if blob.kind is not BlobKind.SUBMISSION or blob.size < MIN_CODED_SIZE:
        return None
    if codes is None:
        replies = await peers.query_nodes(FindPieces(blob), [peers.node_index], timeout_s=MIN_REQUEST_LAG_S)
        codes = [piece.data_shard_count for piece in _list_holders(replies)]
    if len(codes) == 1 and codes[0] != FULL_COPY:
        with suppress(RefusalError):
            others = set(peers.readable_nodes) - {peers.node_index}
            return await _Download(peers, Piece(blob, codes[0]), {peers.node_index}, others).read_blob()
    return None


def _list_holders(replies: dict[int, Reply]) -> dict[Piece, set[int]]:
    holders: defaultdict[Piece, set[int]] = defaultdict(set)
    for node_index, reply in replies.items():
        for piece in reply.pieces:
            holders[piece].add(node_index)
    return holders


def _can_avoid_lag(peers: PeerGroup, piece: Piece, holders: set[int]) -> bool:
    return sum(not peers.health.is_avoided(node) for node in holders) >= piece.data_shard_count


def _has_enough_holders(replies: dict[int, Reply]) -> bool:
    """A silent node may hold a piece too, so a download can try it before a holder that lags."""
    return any(len(nodes) >= piece.data_shard_count for piece, nodes in _list_holders(replies).items())


class _Download:
    """Reads each stripe from the holders of one code. It asks one more node whenever a read fails or is overdue."""

    def __init__(self, peers: PeerGroup, piece: Piece, holders: set[int], unknown_nodes: set[int]) -> None:
        self._peers = peers
        self._piece = piece
        self._holders = holders
        self._candidates = holders | unknown_nodes
        self._overdue_nodes: set[int] = set()

    async def read_blob(self) -> memoryview | None:
        """Return None if the pieces decode to another hash."""
        blob, data = self._piece.blob, allocate_buffer(self._piece.size * self._piece.data_shard_count)

        def decode_and_hash(chunks: dict[int, memoryview]) -> str:
            decode_chunks(data, chunks)
            return hash_bytes(data[: blob.size])

        if (stripe_count := count_stripes(blob)) == 1:
            digest = await run_compute_task(decode_and_hash, await self.read_chunks(0))
        else:
            stripe_indices = iter(range(stripe_count))
            await run_tasks(self._read_stripes(data, stripe_indices) for _ in range(CONCURRENT_STRIPE_COUNT))
            digest = await run_compute_task(hash_bytes, data[: blob.size])
        return data[: blob.size] if digest == blob.digest else None

    async def _read_stripes(self, data: memoryview, stripe_indices: Iterator[int]) -> None:
        for stripe_index in stripe_indices:
            stripe = data[stripe_index * STRIPE_SIZE : (stripe_index + 1) * STRIPE_SIZE]
            await run_compute_task(decode_chunks, stripe, await self.read_chunks(stripe_index))

    async def read_chunks(self, stripe_index: int) -> dict[int, memoryview]:
        required_count, started_at = self._piece.data_shard_count, time.monotonic()
        view, chunk_size = self._peers.health.view, self._piece.get_chunk_size(stripe_index)
        limit_s = MIN_REQUEST_LAG_S + chunk_size / MIN_LINK_BYTES_PER_S
        chunks: dict[int, memoryview] = {}
        reads: dict[asyncio.Task[memoryview | None], int] = {}
        spare_count = 0
        try:
            while (missing_count := required_count - len(chunks)) > 0:
                nodes = sorted(self._candidates - {*chunks, *reads.values()}, key=self._rank_node)
                if len(nodes) + len(reads) < missing_count:
                    raise UnavailableError(f"{len(nodes) + len(reads)} more holders are left, expected {missing_count}")
                for node in nodes[: max(0, missing_count + spare_count - len(reads))]:
                    reads[asyncio.create_task(self._read_chunk(node, stripe_index))] = node
                link_s = max(view.estimate_link_time_s(node, chunk_size) for node in reads.values())
                done, _ = await asyncio.wait(reads, timeout=limit_s + link_s, return_when=asyncio.FIRST_COMPLETED)
                if not done:
                    self._overdue_nodes.update(reads.values())
                    spare_count += 1
                for read in done:
                    node = reads.pop(read)
                    if (chunk := read.result()) is not None:
                        chunks[node] = chunk
                        if node != self._peers.node_index:
                            limit_s = MIN_REQUEST_LAG_S + time.monotonic() - started_at
        finally:
            for read in reads:
                read.cancel()
        items = list(chunks.items())[:required_count]
        return {0: items[0][1]} if self._piece.is_full_copy else dict(items)

    def _rank_node(self, node_index: int) -> tuple[float, ...]:
        """A near node that has not answered yet comes before a distant holder."""
        health, is_peer = self._peers.health, node_index != self._peers.node_index
        is_avoided = node_index in self._overdue_nodes or health.is_avoided(node_index)
        round_trip_s = health.view.get_round_trip_s(node_index)
        return is_avoided, round_trip_s, node_index not in self._holders, is_peer, random.random()

    async def _read_chunk(self, node_index: int, stripe_index: int) -> memoryview | None:
        try:
            return (await self._peers.send_request(node_index, ReadChunk(self._piece, stripe_index)))[1]
        except RefusalError:
            self._candidates.discard(node_index)
            return None
