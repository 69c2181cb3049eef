"""Places a backup's blobs on the restored nodes, so that they need no more space than the lost nodes did."""

import asyncio
import errno
import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, compress
from pathlib import Path

from msgspec import UNSET

from coframe.admin.backup import Backup
from coframe.concurrency.tasks import map_concurrently
from coframe.node.settings import SETTINGS_FILE_NAME, NodeSettings
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.replay.pool_history import ProgressCallback
from coframe.storage.blobs.archive import format_key, open_archive
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.maintenance_plan import MAX_REPORT_FRACTION, MIN_LOCAL_REPORT_COUNT
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.blobs.store import choose_at_rest_piece

COPY_THREAD_COUNT = 8  # Overlaps the fsyncs. Each thread holds one blob in memory.
MAX_BUFFERED_BYTES = 2 << 30  # Unless one blob is larger.
ARCHIVE_READ_CONCURRENCY = 4


def _limit_concurrency(count: int, blobs: Sequence[BlobRef]) -> int:
    return max(1, min(count, MAX_BUFFERED_BYTES // max([1, *(blob.size for blob in blobs)])))


async def _find_archived_blobs(options: StorageOptions, blobs: Sequence[BlobRef]) -> set[BlobRef]:
    """Return those of ``blobs`` whose object has the right hash. The backup may have the last copy of another."""
    sizes: dict[str, int] = {}
    if (archive := open_archive(options)) is None:
        return set()
    for round_number in {blob.round_number for blob in blobs}:
        sizes |= await archive.list_sizes(round_number)

    async def is_object_intact(blob: BlobRef) -> bool:
        return sizes.get(format_key(blob)) == blob.size and await archive.read_blob(blob) is not None

    concurrency = _limit_concurrency(ARCHIVE_READ_CONCURRENCY, blobs)
    return set(compress(blobs, await map_concurrently(is_object_intact, blobs, concurrency)))


def _list_evicted_reports(reports: Sequence[BlobRef], options: Sequence[StorageOptions]) -> set[BlobRef]:
    """Return those that no node keeps beside the archive. A node whose capacity is not set evicts its own excess."""
    max_bytes = MAX_REPORT_FRACTION * max(item.capacity_bytes or math.inf for item in options)
    totals = zip(reversed(reports), accumulate(blob.size for blob in reversed(reports)), strict=True)
    return {blob for blob, total_bytes in totals if total_bytes > max_bytes} - set(reports[-MIN_LOCAL_REPORT_COUNT:])


def _check_retention(backup: Backup, retention_round_count: int) -> None:
    """A pool directory's settings may be outdated, and the archive may have the only copy of what they let expire."""
    expected = backup.manifest.retention_round_count
    if expected is not UNSET and not 0 < expected <= retention_round_count:
        raise CoframeError(
            f"each {SETTINGS_FILE_NAME} has a retention_round_count of at most {retention_round_count}, but the pool "
            f"had {expected or '0 (all rounds)'} at the backup, so the nodes would delete archived deltas; set that "
            "value, and lower it after the restore if they may be deleted"
        )


class BlobPlacement:
    """Raises ``CoframeError`` if the pieces would exceed a node's ``capacity_bytes``."""

    def __init__(self, backup: Backup, all_settings: Sequence[NodeSettings]) -> None:
        self._backup, self._settings = backup, all_settings
        self._required_blobs = set(backup.list_required_blobs())
        self.warnings: list[str] = []
        counts = [settings.storage.retention_round_count for settings in all_settings]
        if all(counts) and any(settings.storage.archive_url for settings in all_settings):
            _check_retention(backup, max(counts))
        self.expired_round = max(0, len(backup.manifest.history.results) - max(counts)) if all(counts) else 0
        self._blobs = self._select_blobs()
        self.node_sizes = [0] * len(all_settings)
        for index in range(len(self._blobs)):
            piece, node_indices = self._place_blob(index)
            for node_index in node_indices:
                self.node_sizes[node_index] += piece.size
        for settings, size in zip(all_settings, self.node_sizes, strict=True):
            if 0 < settings.storage.capacity_bytes < size:
                message = (
                    f"node {settings.node_index} would hold {size:,} bytes, but its {SETTINGS_FILE_NAME} has "
                    f"capacity_bytes = {settings.storage.capacity_bytes}; raise it, or set the lost nodes' "
                    "archive_url and retention_round_count there"
                )
                raise CoframeError(". ".join([message, *self.warnings]))

    def _select_blobs(self) -> list[BlobRef]:
        """Leave out what the nodes would delete at their start: expired submissions, and what the archive has."""
        results, options = self._backup.manifest.history.results, [settings.storage for settings in self._settings]
        blobs = list(
            filter(self._backup.read_retention_window(self.expired_round).is_needed, self._backup.list_blobs())
        )
        if any(item.archive_url != options[0].archive_url for item in options):
            return blobs
        local_blobs = self._required_blobs - _list_evicted_reports([item.message.report for item in results], options)
        candidates = [blob for blob in blobs if blob.round_number and blob not in local_blobs]
        try:
            with ThreadPoolExecutor(1) as executor:  # The caller's thread may have a running event loop.
                archived_blobs = executor.submit(asyncio.run, _find_archived_blobs(options[0], candidates)).result()
        except CoframeError as error:
            self.warnings.append(f"This machine cannot list the archive, so the nodes get every blob: {error}")
            return blobs
        return [blob for blob in blobs if blob not in archived_blobs]

    def _place_blob(self, index: int) -> tuple[Piece, list[int]]:
        blob, first = self._blobs[index], self._settings[0]
        piece = choose_at_rest_piece(blob, first.node_count, first.storage.redundancy)
        holder_count = first.majority if piece.is_full_copy and blob.kind is BlobKind.SUBMISSION else first.node_count
        return piece, [(index + offset) % first.node_count for offset in range(holder_count)]

    def copy_blobs(self, blob_directories: Sequence[Path], on_progress: ProgressCallback | None) -> None:
        """A damaged file that the next round does not need is left out, with a warning."""
        directories = [PieceDirectory(path, index, StorageOptions()) for index, path in enumerate(blob_directories)]

        def copy_blob(index: int) -> None:
            piece, node_indices = self._place_blob(index)
            try:
                data = self._backup.read_blob(piece.blob)
            except (IntegrityError, OSError) as error:
                if piece.blob in self._required_blobs or (isinstance(error, OSError) and error.errno != errno.EIO):
                    raise
                self.warnings.append(f"The restored pool lacks a damaged file of a past round: {error}")
                return
            for node_index in node_indices:
                directories[node_index].store_piece(piece, data)

        with ThreadPoolExecutor(_limit_concurrency(COPY_THREAD_COUNT, self._blobs)) as executor:
            for index, _ in enumerate(executor.map(copy_blob, range(len(self._blobs)))):
                if on_progress is not None:
                    on_progress(index + 1, len(self._blobs))
