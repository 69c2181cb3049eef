"""Restores the storage invariant for the blobs of one round, and recodes them for storage at rest.

Each node changes only its own disk. It deletes a piece only once every node has a shard of the at-rest code, and
each node keeps that shard or a full copy. So nodes that act at the same time, or on old listings, cannot break the
invariant between them.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from coframe.concurrency.memory_budget import MemoryBudget
from coframe.concurrency.tasks import map_concurrently
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.erasure import MAX_SHARD_COUNT
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import FULL_COPY, Holdings, Piece, count_tolerated_losses, get_fault_tolerance
from coframe.storage.blobs.messages import ListPieces
from coframe.storage.blobs.placement import MIN_DISTANT_ROUND_TRIP_S
from coframe.storage.blobs.space import WriteClass
from coframe.storage.blobs.store import BlobStore
from coframe.storage.blobs.streamed_copies import stream_full_copy
from coframe.storage.blobs.throttle import Throttle

DRAINING_NODE_TIMEOUT_S = 600.0  # A blob that only a silent draining node may hold counts as lost after this long.
MAX_LISTING_GAP_S = 120.0  # Two listings that are further apart do not show that a node was silent in between.
DISTANT_CONCURRENCY = 16  # Of the rounds, and of all their blobs. With distant nodes, both mostly wait for replies.
MAX_RECODING_S = (
    5.0  # In one check. No other round is checked meanwhile, and an unchecked one leaves no failure margin.
)
MAX_BUFFERED_BYTES = 128 << 20  # Unless one blob is larger.


@dataclass
class RoundCheck:
    """What one pass over a round left to do."""

    is_checked: bool = False  # Every node answered, and every blob was examined.
    is_examined: bool = False  # Every blob was examined, with the nodes that answered, and the counts are final.
    has_failed: bool = False  # This node could not read or store a piece that it must hold.
    absent_nodes: frozenset[int] = frozenset()  # The serving nodes that did not answer.
    missing_count: int = 0
    lost_count: int = 0
    tolerated_loss_count: int = MAX_SHARD_COUNT  # The least among the missing blobs.
    unarchived_bytes: int = 0
    is_work_left: bool = False
    error: str | None = None

    @property
    def is_recoded(self) -> bool:
        """No node, draining or not, could add to what the serving nodes hold."""
        return self.is_checked and self.is_conclusive and not self.missing_count

    @property
    def is_conclusive(self) -> bool:
        """This node holds every piece that it can add, so it counts toward the failure margin."""
        return self.is_examined and not self.has_failed

    @property
    def is_repaired(self) -> bool:
        return self.is_recoded and not self.lost_count


class Inventory:
    """The pieces that the reachable nodes, draining ones included, hold of one round."""

    def __init__(self, pieces_by_node: dict[int, tuple[Piece, ...]], node_count: int, readable_count: int) -> None:
        # A majority of the former node set can rebuild every blob that it acknowledged.
        self.has_majority = len(pieces_by_node) > get_fault_tolerance(readable_count)
        self.absent_nodes = frozenset(range(node_count)).difference(pieces_by_node)
        self.is_complete = self.has_majority and not self.absent_nodes
        self.is_final = self.is_complete and len(pieces_by_node) == readable_count  # No node can add to it.
        self.holdings: defaultdict[BlobRef, dict[int, set[int]]] = defaultdict(dict)
        for node_index, pieces in pieces_by_node.items():
            for piece in pieces:
                self.add_piece(node_index, piece)

    def add_piece(self, node_index: int, piece: Piece) -> None:
        self.holdings[piece.blob].setdefault(node_index, set()).add(piece.data_shard_count)


def select_serving_holdings(holdings: Holdings, node_count: int) -> Holdings:
    return {node_index: codes for node_index, codes in holdings.items() if node_index < node_count}


def choose_repair_code(holdings: Holdings, node_index: int, node_count: int, at_rest_code: int) -> int | None:
    """Return the code of the smallest piece with which the node raises a redundancy that is too low, if any."""
    serving, fault_tolerance = select_serving_holdings(holdings, node_count), get_fault_tolerance(node_count)
    tolerated_count, own_codes = count_tolerated_losses(serving), holdings.get(node_index, ())
    if count_tolerated_losses(holdings) < 0 or tolerated_count >= fault_tolerance:
        return None
    codes = {code for codes in serving.values() for code in codes}
    usable_codes = {code for code in codes if code <= node_count - fault_tolerance}
    for code in sorted(usable_codes, reverse=True):
        if count_tolerated_losses({**serving, node_index: {*own_codes, code}}) > tolerated_count:
            return code
    # After the pool has shrunk, the nodes start a new code, whose first pieces raise nothing.
    is_from_larger_pool = codes != usable_codes or len(serving) < len(holdings)
    return at_rest_code if is_from_larger_pool and not {at_rest_code, FULL_COPY} & set(own_codes) else None


class Repairer:
    def __init__(self, store: BlobStore, throttle: Throttle) -> None:
        self.repaired_count = 0
        self._store = store
        self._throttle = throttle
        self._node_index = store.peers.node_index
        self._node_count = store.peers.node_count
        self._silence_start_time: float | None = None  # Since when some readable node has not listed its pieces.
        self._listing_time = 0.0
        self._max_shard_size = 0
        self._permits, self._memory = asyncio.Semaphore(DISTANT_CONCURRENCY), MemoryBudget(MAX_BUFFERED_BYTES)
        self._recoding_lock = asyncio.Lock()

    def choose_concurrency(self) -> int:
        round_trips_s = map(self._store.peers.health.view.get_round_trip_s, range(self._node_count))
        return DISTANT_CONCURRENCY if max(round_trips_s) >= MIN_DISTANT_ROUND_TRIP_S else 1

    async def fetch_inventory(self, round_number: int) -> Inventory:
        peers = self._store.peers
        replies = await peers.query_nodes(ListPieces(round_number, peers.generation), peers.readable_nodes)
        pieces_by_node = {node_index: reply.pieces for node_index, reply in replies.items()}
        inventory, now = Inventory(pieces_by_node, self._node_count, len(peers.readable_nodes)), time.monotonic()
        if len(replies) == len(peers.readable_nodes):
            self._silence_start_time = None
        elif self._silence_start_time is None or now - self._listing_time > MAX_LISTING_GAP_S:
            self._silence_start_time = now
        elif now - self._silence_start_time > DRAINING_NODE_TIMEOUT_S:
            inventory.is_final = inventory.is_complete
        self._listing_time = now
        return inventory

    def is_blob_lost(self, blob: BlobRef, inventory: Inventory) -> bool:
        return count_tolerated_losses(inventory.holdings[blob]) < 0 and inventory.is_final

    def choose_code(self, blob: BlobRef, inventory: Inventory) -> int | None:
        """Return the code of the piece of ``blob`` that this node can add, if it lacks redundancy."""
        at_rest_code = self._store.get_at_rest_piece(blob).data_shard_count
        return choose_repair_code(inventory.holdings[blob], self._node_index, self._node_count, at_rest_code)

    async def repair_blobs(
        self, blobs: Iterable[BlobRef], inventory: Inventory, may_have_lost_pieces: bool, check: RoundCheck
    ) -> None:
        """Add this node's piece of each blob that lacks redundancy, and count the blobs that still do.

        An unreachable node probably has its pieces, so its absence alone starts no repair.
        """

        async def repair_blob(blob: BlobRef) -> None:
            holdings = inventory.holdings[blob]
            code = None
            if blob.kind is not BlobKind.SUBMISSION and blob.round_number == 0 and self._node_index not in holdings:
                code = FULL_COPY if holdings else None  # Every node needs the configuration and the assets.
            elif inventory.is_complete or may_have_lost_pieces:
                code = self.choose_code(blob, inventory)
            is_added = code is not None and await self._add_piece(Piece(blob, code), holdings, check)
            self.repaired_count += is_added
            tolerated_count = count_tolerated_losses(select_serving_holdings(holdings, self._node_count))
            if self.is_blob_lost(blob, inventory):
                check.lost_count += 1
            elif tolerated_count < self._store.peers.fault_tolerance:
                check.missing_count += 1
                check.has_failed |= code is not None and not is_added
                check.tolerated_loss_count = min(check.tolerated_loss_count, count_tolerated_losses(holdings))

        await map_concurrently(repair_blob, list(blobs), self.choose_concurrency())

    async def recode_blobs(self, blobs: Iterable[BlobRef], inventory: Inventory, check: RoundCheck) -> None:
        """Replace full copies and degraded writes with one shard a node. The round must have ended.

        A blob frees space only once every node has its shard, so disks that fill with shards of different blobs would
        deadlock. The last space is therefore taken only to replace a piece, and only in the order of the node indices.
        """
        # All nodes use one order, so that even nearly full disks complete some blob, which frees its full copies.
        if blobs := [blob for blob in blobs if self._needs_recoding(blob, inventory.holdings[blob])]:
            end_time = time.monotonic() + MAX_RECODING_S
            async with self._recoding_lock:
                await self._recode_in_order(sorted(blobs, key=lambda blob: blob.digest), inventory, check, end_time)

    def _needs_recoding(self, blob: BlobRef, holdings: Holdings) -> bool:
        piece = self._store.get_at_rest_piece(blob)
        if (piece.is_full_copy and self._node_count > 1) or count_tolerated_losses(holdings) < 0:
            return False
        return holdings.get(self._node_index) != {piece.data_shard_count} and not self._store.is_at_rest(holdings)

    async def _recode_in_order(
        self, blobs: Iterable[BlobRef], inventory: Inventory, check: RoundCheck, end_time: float
    ) -> None:
        """Stop at the first shard that is added after ``end_time``. The round's next check continues."""
        has_added_shard = False
        for blob in blobs:
            if has_added_shard and time.monotonic() >= end_time:
                check.is_work_left = True
                return
            holdings, piece = inventory.holdings[blob], self._store.get_at_rest_piece(blob)
            code = piece.data_shard_count
            own_codes = holdings.get(self._node_index, set())
            self._max_shard_size = max(self._max_shard_size, 0 if code in own_codes else piece.size)
            # Nodes without a piece go first. If one of them is full, the others' shards would only take space.
            if own_codes - {code} and not holdings.keys() >= set(range(self._node_count)):
                if own_codes >= {FULL_COPY, code} and code != FULL_COPY:
                    await self._drop_shard_beside_copy(piece)
                check.is_work_left = True
                continue
            is_in_order = bool(own_codes) and all(code in holdings.get(index, ()) for index in range(self._node_index))
            if (lacks_shard := code not in own_codes) and not await self._add_piece(
                piece, holdings, check, is_in_order
            ):
                continue
            has_added_shard |= lacks_shard
            obsolete_codes = holdings[self._node_index] - {code}
            if all(code in holdings.get(node_index, ()) for node_index in range(self._node_count)):
                for obsolete_code in obsolete_codes:
                    await run_disk_task(self._store.directory.delete_piece, Piece(blob, obsolete_code))
            elif obsolete_codes:
                check.is_work_left = True

    async def _drop_shard_beside_copy(self, shard: Piece) -> None:
        """An intact full copy does all that this node's shard does, whatever the other nodes delete meanwhile."""
        async with self._throttle.yield_to_traffic():
            if await run_disk_task(self._store.directory.confirm_piece, Piece(shard.blob, FULL_COPY)):
                await run_disk_task(self._store.directory.delete_piece, shard)

    async def _add_piece(
        self, piece: Piece, holdings: dict[int, set[int]], check: RoundCheck, may_use_last_space: bool = True
    ) -> bool:
        try:
            if not may_use_last_space:  # An eighth of a small reserve does not hold a shard.
                byte_count = piece.size + self._max_shard_size
                await run_disk_task(self._store.directory.space.require_space, byte_count, WriteClass.RECODING)
            async with self._permits, self._memory.reserve_bytes(piece.blob.size), self._throttle.yield_to_traffic():
                store = self._store
                if not (piece.is_full_copy and await stream_full_copy(store.peers, store.directory, piece.blob, True)):
                    await run_disk_task(store.directory.store_piece, piece, await store.read_blob(piece.blob))
        except RefusalError as error:
            check.is_work_left, check.error = True, str(error)
            return False
        holdings.setdefault(self._node_index, set()).add(piece.data_shard_count)
        return True
