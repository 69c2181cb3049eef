"""Checks blobs against their hashes, where neither a piece's checksums nor a listing of the archive can."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Iterable

import structlog

from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.archiving import Archiver
from coframe.storage.blobs.fetching import CorruptBlobError, fetch_blob
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.store import BlobStore
from coframe.storage.blobs.throttle import Throttle

ARCHIVED_ROUNDS_PER_SCRUB = 16

logger = structlog.get_logger()


class ContentScrubber:
    """A blob that fails goes to ``unreadable_blobs``. The check of its round then restores it, or counts it as lost."""

    def __init__(self, store: BlobStore, throttle: Throttle) -> None:
        self._store = store
        self._throttle = throttle
        self._decoded_rounds: dict[int, int] = {}  # The hash of the set of shards that were compared.
        self._archive_read_times: dict[int, float] = {}  # By round.

    async def scrub_shards(self, round_number: int, pieces: Iterable[Piece]) -> None:
        """Compare this node's shards of an ended round with their blobs, once. Their checksums cover later damage."""
        shards = frozenset(piece for piece in pieces if not piece.is_full_copy)
        if shards and self._decoded_rounds.get(round_number) != hash(shards):
            results = [await self._scrub_shard(shard) for shard in shards]
            if all(results):
                self._decoded_rounds[round_number] = hash(shards)

    async def _scrub_shard(self, shard: Piece) -> bool:
        """Return whether the comparison was completed."""
        directory = self._store.directory
        async with self._throttle.yield_to_traffic():
            await asyncio.sleep(shard.blob.size / self._store.options.scrub_bytes_per_s)
            try:
                data = await fetch_blob(self._store.peers, shard.blob)
                if await run_disk_task(directory.has_wrong_shard, shard, data):
                    logger.warning("wrong_shard", path=str(directory.get_path(shard)))
                    await run_disk_task(directory.write_piece, shard, data)
            except CorruptBlobError:
                await run_disk_task(self._store.unreadable_blobs.add_blob, shard.blob)
            except RefusalError as error:
                if error.reason is Reason.STORAGE_FULL:  # Repair then counts the shard as missing.
                    await run_disk_task(directory.delete_piece, shard)
                return False
        return True

    async def scrub_archive(
        self, archiver: Archiver, ended_round_number: int, list_blobs: Callable[[int], Awaitable[set[BlobRef]]]
    ) -> None:
        """Read this node's share of the objects of the rounds that it has not read for the longest time."""
        read_times, due_time = self._archive_read_times, time.monotonic() - archiver.min_scrub_interval_s
        round_numbers = [n for n in range(1, ended_round_number + 1) if read_times.get(n, due_time) <= due_time]
        random.shuffle(round_numbers)  # A node that restarts often still covers all rounds.
        round_numbers.sort(key=lambda number: read_times.get(number, float("-inf")))
        for round_number in round_numbers[:ARCHIVED_ROUNDS_PER_SCRUB]:
            read_times[round_number] = due_time  # After a failure, the round is due again, behind the others.
            for blob in archiver.select_share(await list_blobs(round_number)):
                if not await archiver.is_object_intact(blob):
                    await run_disk_task(self._store.unreadable_blobs.add_blob, blob)
                await asyncio.sleep(blob.size / self._store.options.scrub_bytes_per_s)
            read_times[round_number] = time.monotonic()
