"""Copies the blobs of an ended round to the archive, and evicts this node's pieces of them."""

import re
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.blobs.archive import Archive, ArchiveUnavailableError, format_key
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.store import BlobStore
from coframe.storage.blobs.throttle import Throttle

FAILURE_BACKOFF_FACTOR = 4
MAX_BACKOFF_S = 60.0
TAKEOVER_DELAY_S = 30.0


class _ReadBackError(UnavailableError):
    pass


def _build_trial_blob(blob: BlobRef) -> BlobRef:
    return BlobRef(blob.kind, 0, blob.digest, blob.size)


class Archiver:
    def __init__(self, store: BlobStore, archive: Archive, throttle: Throttle) -> None:
        self.min_scrub_interval_s = archive.min_scrub_interval_s
        self._store = store
        self._archive = archive
        self._throttle = throttle
        self._failure: RefusalError | None = None
        self._retry_time = 0.0
        self._has_failed_read = False
        self._progress: dict[int, tuple[int, float]] = {}  # By round: the unarchived count, and when it last changed.
        if store.archive_reader is not None:  # The check of each round may read an evicted report.
            store.archive_reader.apply_backoff = self._apply_backoff

    @contextmanager
    def _apply_backoff(self) -> Iterator[None]:
        """Fails at once for a while after a slow failure, so that an unreachable archive hardly delays repair."""
        start_time = time.monotonic()
        if self._failure is not None and start_time < self._retry_time:
            raise ArchiveUnavailableError(self._failure.message)
        try:
            yield
        except RefusalError as error:
            backoff_s = min(MAX_BACKOFF_S, FAILURE_BACKOFF_FACTOR * (time.monotonic() - start_time))
            self._failure, self._retry_time = error, time.monotonic() + backoff_s
            raise

    async def find_archived_blobs(self, round_number: int, blobs: Iterable[BlobRef]) -> set[BlobRef]:
        with self._apply_backoff():
            sizes = await self._archive.list_sizes(round_number)
        return {blob for blob in blobs if sizes.get(format_key(blob)) == blob.size}

    def select_share(self, blobs: Iterable[BlobRef]) -> list[BlobRef]:
        """Return this node's part of ``blobs``, which the live nodes divide by digest."""
        nodes = sorted(self._store.peers.list_live_nodes())
        return [blob for blob in blobs if nodes[int(blob.digest[:8], 16) % len(nodes)] == self._store.peers.node_index]

    async def upload_share(self, round_number: int, blobs: list[BlobRef]) -> set[BlobRef]:
        """Upload this node's share of the unarchived ``blobs``, or all if the others have stalled. Return those."""
        count, change_time = self._progress.pop(round_number, (0, 0.0))
        if count != len(blobs):
            change_time = time.monotonic()
        if blobs:
            self._progress[round_number] = len(blobs), change_time
        if time.monotonic() - change_time < TAKEOVER_DELAY_S:
            blobs = self.select_share(blobs)
        for blob in blobs:
            await self._upload_blob(blob)
        await self._delete_superseded_uploads(blobs)
        return set(blobs)

    async def _delete_superseded_uploads(self, blobs: list[BlobRef]) -> None:
        """Delete what killed uploads of ``blobs`` have left. The archive must have returned each of them intact."""
        with suppress(RefusalError):
            await self._archive.delete_partial_uploads(blobs)

    async def evict_piece(self, piece: Piece, is_read_back: bool) -> None:
        """Delete ``piece`` once this node has read its whole blob back from the archive."""
        if not is_read_back:
            if await self.is_object_intact(piece.blob):
                await self._archive.confirm_blob(piece.blob)
            else:
                await self._upload_blob(piece.blob)
                await self._delete_superseded_uploads([piece.blob])
        await run_disk_task(self._store.directory.delete_piece, piece)

    async def delete_blobs(self, round_number: int, blobs: set[BlobRef]) -> None:
        await self._delete_objects(0, set(map(_build_trial_blob, blobs)))  # A killed node leaves its trial object.
        await self._delete_objects(round_number, blobs)

    async def _delete_objects(self, round_number: int, blobs: set[BlobRef]) -> None:
        keys = await self._archive.list_keys(round_number) if blobs else set()
        for blob in blobs:
            if format_key(blob) in keys:
                await self._archive.delete_blob(blob)
        await self._archive.delete_partial_uploads(blobs)

    async def list_records(self, round_number: int) -> set[BlobRef]:
        prefix = format_key(BlobRef(BlobKind.RECORD, round_number, "", 0))
        sizes = await self._archive.list_sizes(round_number)
        return {
            BlobRef(BlobKind.RECORD, round_number, key.removeprefix(prefix), size)
            for key, size in sizes.items()
            if re.fullmatch(f"{prefix}[0-9a-f]{{64}}", key)
        }

    async def is_object_intact(self, blob: BlobRef) -> bool:
        async with self._throttle.yield_to_traffic():
            data = await self._archive.read_blob(blob)
        self._has_failed_read |= data is None
        return data is not None

    async def _upload_blob(self, blob: BlobRef) -> None:
        """A bad read may be this node's own fault, and others may have evicted the blob, so its object stays."""
        async with self._throttle.yield_to_traffic():
            data = await self._store.read_blob(blob)
            if self._has_failed_read:  # Before it overwrites an object, the node proves itself on a key of round 0.
                trial = _build_trial_blob(blob)
                try:
                    await self._write_and_read_back(trial, data)
                finally:
                    with suppress(RefusalError):  # Without retention, the archive's keys need no permission to delete.
                        await self._archive.delete_blob(trial)
                self._has_failed_read = False
            try:
                await self._write_and_read_back(blob, data)
            except _ReadBackError:
                await run_disk_task(self._store.unreadable_blobs.add_blob, blob)  # Its key alone no longer counts.
                raise

    async def _write_and_read_back(self, blob: BlobRef, data: memoryview) -> None:
        await self._archive.write_blob(blob, data)
        if await self._archive.read_blob(blob) is None:
            self._has_failed_read = True
            raise _ReadBackError(f"the archive does not return the bytes written to {format_key(blob)}")
