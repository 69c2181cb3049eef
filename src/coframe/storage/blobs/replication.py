"""Writing a blob's pieces to enough nodes, while the blob is still arriving.

With ``f`` tolerated losses, a write is complete when ``k + f`` nodes have acknowledged a durable piece of the code with
``k`` data shards. Any ``f`` of them may then be lost, whatever happens to the nodes that took no part. When fewer nodes
are live and keep up, ``k`` shrinks, down to full copies on a majority.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from coframe.concurrency.timing import TICK_S
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs.directory import create_transfer_id
from coframe.storage.blobs.erasure import encode_chunks
from coframe.storage.blobs.file_io import run_compute_task
from coframe.storage.blobs.layout import FULL_COPY, STRIPE_SIZE, Piece, count_stripes
from coframe.storage.blobs.messages import (
    BeginPiece,
    CommitPiece,
    DiscardPartialPiece,
    GetStatus,
    MirroredPrefix,
    Request,
    StorePiece,
    WriteChunk,
)
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.placement import MIN_DISTANT_ROUND_TRIP_S, list_bypassed_peers, select_regional_nodes
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.service import EMPTY_BODY

BLOB_STRIPE_LIMIT = 3  # Stripes in flight, and so in memory.
MAX_FAILURES_PER_NODE = 3
MAJORITY_WAIT_TICK_COUNT = 20
SPACE_QUERY_TIMEOUT_S = 0.25
MIN_FORWARDED_SIZE = 1 << 20

StripeReader = Callable[[Piece, int], memoryview]
"""Returns the padded stripe with an index. It may run in a thread."""
PermitHolder = Callable[[], AbstractAsyncContextManager[Callable[[], None]]]
"""Is entered for each stripe in flight. It yields a function that passes the permit on, once a node lags."""


@dataclass
class Transfer:
    """The progress of one piece to one node."""

    node_index: int
    piece: Piece
    transfer_id: str = field(default_factory=create_transfer_id)
    checksums: dict[int, int] = field(default_factory=dict)  # Of the acknowledged chunks, by stripe index.
    is_requested: bool = False
    is_begun: bool = False
    is_durable: bool = False
    error: RefusalError | None = None
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)  # Its only chunk is durable, or has failed.


class Replicator:
    """The state that all writes of one process share."""

    def __init__(self, peers: PeerGroup) -> None:
        self.peers = peers
        self.transfer_counts: Counter[int] = Counter()
        self.full_nodes: dict[bool, set[int]] = {False: set(), True: set()}  # By the refused ``may_use_reserve``.
        self._cleanup_tasks: set[asyncio.Task[object]] = set()

    async def list_full_nodes(self, byte_count: int, may_use_reserve: bool) -> set[int]:
        """Return the minority that has refused a write and still lacks room, if there is one.

        A write that tried such a node first would leave the pieces of its first code on all the others.
        """
        if nodes := self.full_nodes[may_use_reserve]:
            replies = await self.peers.query_nodes(GetStatus(), list(nodes), timeout_s=SPACE_QUERY_TIMEOUT_S)
            nodes -= {
                node for node, reply in replies.items() if reply.status and reply.status.available_bytes > byte_count
            }
        return set(nodes) if len(nodes) <= self.peers.fault_tolerance else set()

    def end_transfer(self, transfer: Transfer) -> None:
        self.transfer_counts[transfer.node_index] -= 1
        if transfer.is_requested and not transfer.is_durable:
            request = DiscardPartialPiece(transfer.piece, transfer.transfer_id)
            task: asyncio.Task[object] = asyncio.create_task(self.peers.query_nodes(request, [transfer.node_index]))
            self._cleanup_tasks.add(task)
            task.add_done_callback(self._cleanup_tasks.discard)

    async def close(self) -> None:
        await asyncio.gather(*self._cleanup_tasks)


class Replication:
    """The write of one blob. No piece is committed before ``mark_verified``."""

    def __init__(
        self,
        replicator: Replicator,
        largest_piece: Piece,
        read_stripe: StripeReader,
        may_use_reserve: bool,
        hold_permit: PermitHolder = lambda: nullcontext(lambda: None),
        get_mirrored_prefix: Callable[[int], MirroredPrefix | None] = lambda _node_index: None,
    ) -> None:
        """``largest_piece`` has the most data shards that the write may use."""
        self._replicator = replicator
        self._peers = replicator.peers
        self._blob: BlobRef = largest_piece.blob
        self._max_data_shard_count = largest_piece.data_shard_count
        self._read_stripe = read_stripe
        self._may_use_reserve = may_use_reserve
        self._hold_permit = hold_permit
        self._get_mirrored_prefix = get_mirrored_prefix
        self._stripe_count = count_stripes(self._blob)
        self._transfers: dict[int, Transfer] = {}
        self._errors: dict[int, list[RefusalError]] = {}
        self._received_size = 0
        self._sent_stripe_count = 0
        self._is_verified = self._is_in_memory = False
        self._progress = asyncio.Event()

    def report_received(self, size: int) -> None:
        is_stripe_complete = size // STRIPE_SIZE > self._received_size // STRIPE_SIZE
        self._received_size = size
        if is_stripe_complete:
            self._notify_progress()

    def mark_verified(self, is_in_memory: bool = False) -> None:
        """The whole blob is readable and matches its hash. ``is_in_memory`` says that reading it does no I/O."""
        self._is_in_memory = is_in_memory
        self._received_size = self._blob.size
        self._is_verified = True
        self._notify_progress()

    async def wait_for_window(self) -> None:
        """Wait until replication is at most one stripe behind reception. The first stripe tests the holders."""
        # The last stripe is sent only after ``mark_verified``, so it must not close the window.
        ready_count = min(self._received_size // STRIPE_SIZE, self._stripe_count - 1)
        await self._wait_until(lambda: ready_count - self._sent_stripe_count <= min(1, self._sent_stripe_count))

    async def run(self) -> None:
        """Return once the storage invariant holds."""
        try:
            while True:
                try:
                    await (self._write_single_stripe() if self._stripe_count == 1 else self._write_stripes())
                    self._require_durable_pieces()
                    self._sent_stripe_count = self._stripe_count
                    self._notify_progress()
                    return
                except RefusalError:
                    errors = {node: transfer.error for node, transfer in self._transfers.items() if transfer.error}
                    if not errors:
                        raise  # The source failed, not a holder.
                for node_index, error in errors.items():
                    self._errors.setdefault(node_index, []).append(error)
                    if error.reason is Reason.STORAGE_FULL:
                        self._replicator.full_nodes[self._may_use_reserve].add(node_index)
                    self._replicator.end_transfer(self._transfers.pop(node_index))
        finally:
            for transfer in self._transfers.values():
                self._replicator.end_transfer(transfer)

    def _require_durable_pieces(self) -> None:
        counts = Counter(transfer.piece for transfer in self._transfers.values() if transfer.is_durable)
        if not any(count >= piece.data_shard_count + self._peers.fault_tolerance for piece, count in counts.items()):
            raise UnavailableError(f"{counts.total()} nodes have made a piece durable, expected {len(self._transfers)}")

    async def _choose_holders(self) -> None:
        fault_tolerance, is_submission = self._peers.fault_tolerance, self._blob.kind is BlobKind.SUBMISSION
        if is_submission and self._peers.health.should_refuse_submissions():
            raise RefusalError(Reason.NODE_BUSY, "this node's links to the other regions are slow")
        share_size = Piece(self._blob, self._max_data_shard_count).size
        full_nodes = await self._replicator.list_full_nodes(share_size, self._may_use_reserve)
        candidates = await self._wait_for_candidates()
        health = self._peers.health
        # Under saturation, one node's suspicion is often wrong or outdated. It counts only while the peer lags.
        lagging_nodes = health.list_lagging_nodes()
        suspected_nodes = health.get_suspected_nodes().union(self._errors).intersection(lagging_nodes)
        suspected_nodes |= health.get_suspected_nodes().intersection(self._errors)  # Or once it has failed this write.
        avoided_nodes = set(candidates) & (health.view.excluded_nodes | suspected_nodes | full_nodes)
        # Each further absent node costs the others more bytes, so a short lag excludes only one node.
        if len(candidates) - len(avoided_nodes) == self._peers.node_count:
            avoided_nodes = set(lagging_nodes[:1])
        regional_nodes = select_regional_nodes(health.view, self._peers.node_count) if is_submission else frozenset()
        # Another region's node stands in for a regional one that is absent.
        holder_count = min(len(candidates) - len(avoided_nodes), len(regional_nodes) or len(candidates))
        piece = Piece(self._blob, max(FULL_COPY, min(self._max_data_shard_count, holder_count - fault_tolerance)))
        # Keep the present holders, then prefer the nearest nodes and the least busy, which spreads load over all pairs.
        random.shuffle(candidates)
        candidates.sort(
            key=lambda node: (
                node in avoided_nodes,
                node in avoided_nodes and node in self._errors,
                node in self._errors and node in lagging_nodes,
                health.is_avoided(node),
                node not in self._transfers,
                node not in regional_nodes,
                is_submission and node not in health.view.checking_nodes,  # Their evaluators read a full copy locally.
                node != self._peers.node_index,
                health.view.get_round_trip_s(node),
                self._replicator.transfer_counts[node],
            )
        )
        holders = candidates[: piece.data_shard_count + fault_tolerance]
        for node, transfer in list(self._transfers.items()):
            if node not in holders or transfer.piece != piece:
                self._replicator.end_transfer(self._transfers.pop(node))
        for node in set(holders) - self._transfers.keys():
            self._transfers[node] = Transfer(node, piece)
            self._replicator.transfer_counts[node] += 1

    def _list_excluded_nodes(self) -> set[int]:
        return {
            node
            for node, errors in self._errors.items()
            if len(errors) >= MAX_FAILURES_PER_NODE or errors[-1].reason is Reason.STORAGE_FULL
        }

    async def _wait_for_candidates(self) -> list[int]:
        required_count = self._peers.fault_tolerance + 1
        errors = [error for node_errors in self._errors.values() for error in node_errors]
        full_error = next((error for error in errors if error.reason is Reason.STORAGE_FULL), None)
        excluded_nodes = self._list_excluded_nodes()
        for _ in range(MAJORITY_WAIT_TICK_COUNT):
            candidates = [node for node in self._peers.list_live_nodes() if node not in excluded_nodes]
            if len(candidates) >= required_count:
                return candidates
            if self._peers.node_count - len(excluded_nodes) < required_count:
                break
            await asyncio.sleep(TICK_S)
        cause = f"; last error: {errors[-1].message}" if errors else ""
        raise full_error or UnavailableError(
            f"{len(candidates)} nodes can store a piece, expected {required_count}{cause}"
        )

    def _list_pending_transfers(self) -> list[Transfer]:
        return [transfer for transfer in self._transfers.values() if not transfer.is_durable]

    async def _write_single_stripe(self) -> None:
        if not self._is_verified:
            await self._choose_holders()  # Refuses a write that cannot succeed before its bytes arrive.
            await self._wait_until(lambda: self._is_verified)
        async with self._hold_permit() as release_permit:
            await self._choose_holders()  # Again, because nodes start and stop lagging while the write waits.
            await self._send_stripe(self._list_pending_transfers(), 0, release_permit)

    async def _write_stripes(self) -> None:
        await self._choose_holders()
        await self._await_requests(
            {
                node: self._begin_transfer(transfer)
                for node, transfer in self._transfers.items()
                if not transfer.is_begun
            }
        )
        transfers = self._list_pending_transfers()
        self._sent_stripe_count = 0 if transfers else self._stripe_count
        self._notify_progress()
        stripe_indices = iter(range(self._stripe_count))
        sender_count = min(BLOB_STRIPE_LIMIT, self._stripe_count)
        await run_tasks(self._send_stripes(transfers, stripe_indices) for _ in range(sender_count))
        await self._wait_until(lambda: self._is_verified)
        await self._await_requests({transfer.node_index: self._commit_transfer(transfer) for transfer in transfers})

    async def _await_requests(
        self,
        coroutines: dict[int, Coroutine[object, None, None]],
        byte_count: int = 0,
        on_overdue: Callable[[], None] = lambda: None,
    ) -> None:
        """Run one request for each node. Fail the transfers that lag far behind, if other nodes can replace them."""
        peers, holder_count = self._peers, len(self._transfers)

        def can_replace(nodes: set[int]) -> bool:
            return len(set(peers.list_live_nodes()) - nodes - self._list_excluded_nodes()) > peers.fault_tolerance

        async def run_request(transfer: Transfer) -> None:
            transfer.is_requested = True
            # A node that comes and goes must not restart the write.
            self._max_data_shard_count = transfer.piece.data_shard_count
            try:
                await coroutines[transfer.node_index]
            except RefusalError as error:
                transfer.error = error
            except Exception as error:  # Such as a lack of memory or of threads.
                transfer.error = UnavailableError(f"the request to node {transfer.node_index} failed: {error!r}")

        requests = {node: asyncio.create_task(run_request(self._transfers[node])) for node in coroutines}
        # Any minority may be slow, so the others set the reference time.
        reference_count = len(requests) - peers.fault_tolerance
        try:
            if holder_count == 1:
                await asyncio.gather(*requests.values())
            for node in await peers.health.wait_for_requests(
                requests, reference_count, byte_count, on_overdue, can_replace
            ):
                self._transfers[node].error = UnavailableError(f"node {node} lags behind the other nodes")
        except asyncio.CancelledError:
            for request in requests.values():
                request.cancel()
            await asyncio.gather(*requests.values(), return_exceptions=True)
            for coroutine in coroutines.values():
                coroutine.close()
            raise
        for node in requests:
            if (error := self._transfers[node].error) is not None:
                raise error

    async def _begin_transfer(self, transfer: Transfer) -> None:
        request = BeginPiece(transfer.piece, transfer.transfer_id, self._may_use_reserve)
        transfer.is_durable = bool(await self._send_request(transfer, request))
        transfer.is_begun = True

    async def _commit_transfer(self, transfer: Transfer) -> None:
        checksums = tuple(transfer.checksums[index] for index in range(self._stripe_count))
        await self._send_request(transfer, CommitPiece(transfer.piece, transfer.transfer_id, checksums))
        transfer.is_durable = True

    async def _send_stripes(self, transfers: list[Transfer], stripe_indices: Iterator[int]) -> None:
        for stripe_index in stripe_indices:
            if targets := [transfer for transfer in transfers if stripe_index not in transfer.checksums]:
                await self._wait_for_stripe(stripe_index)
                async with self._hold_permit() as release_permit:
                    await self._send_stripe(targets, stripe_index, release_permit)
            self._sent_stripe_count += 1
            self._notify_progress()

    async def _wait_for_stripe(self, stripe_index: int) -> None:
        end = (stripe_index + 1) * STRIPE_SIZE
        await self._wait_until(lambda: self._is_verified or end <= min(self._received_size, self._blob.size - 1))

    async def _send_stripe(
        self, transfers: list[Transfer], stripe_index: int, release_permit: Callable[[], None]
    ) -> None:
        if transfers:
            if self._is_in_memory:  # It takes less time than encrypting the chunks, which also blocks the event loop.
                chunks = self._encode_stripe(transfers, stripe_index)
            else:
                chunks = await run_compute_task(self._encode_stripe, transfers, stripe_index)
            pairs = zip(transfers, chunks, strict=True)
            sources = self._select_sources(transfers)
            requests = {
                item.node_index: self._send_chunk(item, stripe_index, *chunk, sources.get(item.node_index))
                for item, chunk in pairs
            }
            await self._await_requests(requests, len(chunks[0][0]), release_permit)

    def _select_sources(self, transfers: list[Transfer]) -> dict[int, Transfer]:
        """Return, by node, the transfer within its region from which it takes a full copy, which then crosses once.

        That costs another round trip, so it needs a link with a backlog.
        """
        health, sources = self._peers.health, dict[int, Transfer]()
        if self._stripe_count > 1 or not transfers[0].piece.is_full_copy or self._blob.size < MIN_FORWARDED_SIZE:
            return sources
        distant = [
            item for item in transfers if health.view.get_round_trip_s(item.node_index) >= MIN_DISTANT_ROUND_TRIP_S
        ]
        for region in {health.view.get_region(item.node_index) for item in distant}:
            group = [item for item in distant if health.view.get_region(item.node_index) == region]
            backlogs = {item.node_index: health.link_meters[item.node_index].pending_bytes for item in group}
            source = min(
                group, key=lambda item: (not self._get_mirrored_prefix(item.node_index), backlogs[item.node_index])
            )
            if any(backlogs.values()) or self._get_mirrored_prefix(source.node_index):
                sources |= {item.node_index: source for item in group if item is not source}
        return sources

    def _encode_stripe(self, transfers: list[Transfer], stripe_index: int) -> list[tuple[memoryview, int]]:
        piece = transfers[0].piece
        nodes = [transfer.node_index for transfer in transfers]
        chunks = encode_chunks(self._read_stripe(piece, stripe_index), piece.data_shard_count, nodes)
        return [
            (chunk, piece.compute_checksum(node, stripe_index, chunk))
            for node, chunk in zip(nodes, chunks, strict=True)
        ]

    async def _send_chunk(
        self, transfer: Transfer, stripe_index: int, chunk: memoryview, checksum: int, source: Transfer | None
    ) -> None:
        piece, transfer_id = transfer.piece, transfer.transfer_id
        if self._stripe_count == 1:
            request = StorePiece(BeginPiece(piece, transfer_id, self._may_use_reserve), checksum)
            try:
                if not (
                    await self._forward_copy(transfer, request, source)
                    or await self._complete_mirror(transfer, request, chunk)
                ):
                    await self._send_request(transfer, request, chunk)
                transfer.is_durable = True
            finally:
                transfer.has_ended.set()
        else:
            wire_checksum = None if self._peers.is_link_protected(transfer.node_index) else checksum
            write = WriteChunk(piece, transfer_id, stripe_index, wire_checksum, self._may_use_reserve)
            await self._send_request(transfer, write, chunk)
            transfer.checksums[stripe_index] = checksum

    async def _forward_copy(self, transfer: Transfer, request: StorePiece, source: Transfer | None) -> bool:
        """Return whether the node has read a full copy from the node of ``source``, checked it and stored it."""
        if source is None:
            return False
        await source.has_ended.wait()
        if source.is_durable:
            with suppress(RefusalError):
                await self._send_request(transfer, replace(request, source_index=source.node_index))
                return True
        elif transfer.node_index in list_bypassed_peers(self._peers.health.view):
            raise UnavailableError(f"the link to node {transfer.node_index} is bypassed")
        return False

    async def _complete_mirror(self, transfer: Transfer, request: StorePiece, chunk: memoryview) -> bool:
        """Return whether the node has stored a full copy without receiving the bytes of its mirror again."""
        if not transfer.piece.is_full_copy or (prefix := self._get_mirrored_prefix(transfer.node_index)) is None:
            return False
        try:
            await self._send_request(transfer, replace(request, prefix=prefix), chunk[prefix.size :])
        except RefusalError as error:
            if error.reason is not Reason.OFFSET_MISMATCH:
                raise
            return False
        return True

    async def _send_request(self, transfer: Transfer, request: Request, body: memoryview = EMPTY_BODY) -> bool:
        """Return whether the node reports that it has the piece."""
        reply, _ = await self._peers.send_request(transfer.node_index, request, body)
        return transfer.piece in reply.pieces

    def _notify_progress(self) -> None:
        self._progress.set()
        self._progress.clear()

    async def _wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            await self._progress.wait()
