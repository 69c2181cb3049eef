"""One node's background work: orphan collection, retention, repair, recoding, archiving and scrubbing."""

import asyncio
import random
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

import structlog
from msgspec import UNSET

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import RefusalError
from coframe.protocol.status import MaintenanceStatus
from coframe.storage.blobs.archiving import Archiver
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import count_tolerated_losses
from coframe.storage.blobs.probing import PeerProber
from coframe.storage.blobs.repair import Inventory, Repairer, RoundCheck
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.status import RecodingStatus, write_maintenance_status, write_recoding_status
from coframe.storage.blobs.store import BlobStore
from coframe.storage.blobs.throttle import Throttle
from coframe.storage.clock import get_unix_time_ms

PASS_INTERVAL_S = 1.0
COLLECTION_INTERVAL_S = 10.0
PASS_DURATION_S = 2.0  # After this long, a pass over many rounds looks for newer work.
RETRY_DELAY_FACTOR = 10  # Listing unfinished rounds again takes at most a tenth of the time.
MAX_LISTING_TIME_S = 0.05  # A longer listing has waited for a failing node.
MAX_RETRY_DELAY_S = 60.0

logger = structlog.get_logger()


@dataclass(frozen=True)
class PoolProgress:
    round_number: int
    ended_round_number: int
    is_publishing: bool
    blobs_in_use: frozenset[BlobRef]  # Revision blobs that the next round needs, which are never evicted.
    retention_round_count: int  # The longest that any node is set to; 0 keeps all rounds.

    @property
    def expired_round_count(self) -> int:
        return max(0, self.ended_round_number - self.retention_round_count) if self.retention_round_count else 0


class UnreadableReportError(RefusalError):
    def __init__(self, report: BlobRef, cause: RefusalError) -> None:
        super().__init__(cause.reason, cause.message)
        self.report = report


class Catalog(Protocol):
    """What the pool's records say. Its methods raise ``RefusalError`` if they cannot tell."""

    async def get_progress(self) -> PoolProgress: ...

    async def list_round_blobs(self, round_number: int) -> set[BlobRef]:
        """Return the report of an ended round, and every blob that it names. Raises ``UnreadableReportError``."""


class Maintenance:
    def __init__(self, store: BlobStore, catalog: Catalog) -> None:
        self._store = store
        self._directory = store.directory
        self._catalog = catalog
        self._throttle = Throttle(self._is_busy)
        self._repairer = Repairer(store, self._throttle)
        self._archiver = Archiver(store, store.archive, self._throttle) if store.archive else None
        self._progress: PoolProgress | None = None
        self._pending_rounds: dict[int, RoundCheck] = {}
        self._retry_times: dict[int, float] = {}
        self._suspect_rounds: set[int] = set()  # Rounds of which this node may have lost pieces.
        self._stored_bytes: dict[int, int] = {}
        self._quarantined_names: set[str] = set()
        self._live_nodes: set[int] = set()
        self._corrupt_names: set[str] = set()  # The quarantined files that have failed a second check.
        self._corrupt_count = 0
        self._collection_time = 0.0
        self._has_reported_recoding = False
        self._has_incomplete_listing = False

    async def run(self) -> None:
        await run_tasks([self._repeat_passes(), self._repeat_scrubs(), PeerProber(self._store.peers).run()])

    async def run_pass(self) -> MaintenanceStatus:
        """Check the pending rounds that are due, and report the status."""
        checked_at_ms = get_unix_time_ms()
        progress = await self._find_work()
        end_time = time.monotonic() + PASS_DURATION_S
        # Rounds never checked come first, and among them round 0 and the newest: the next revision depends on those.
        for round_number in sorted(self._pending_rounds, key=lambda n: (self._retry_times.get(n, 0), n > 0, -n)):
            if not self._retry_times.get(round_number, 0) <= time.monotonic() < end_time:
                break
            await self._maintain_round(round_number, progress)
        checks = self._pending_rounds.values()
        tolerated_counts = [check.tolerated_loss_count for check in checks if check.missing_count]
        status = MaintenanceStatus(
            checked_at_ms=checked_at_ms,
            is_repair_complete=all(check.is_repaired for check in checks),
            pending_round_count=len(checks),
            missing_blob_count=sum(check.missing_count for check in checks),
            lost_count=sum(check.lost_count for check in checks),
            repaired_count=self._repairer.repaired_count,
            corrupt_count=self._corrupt_count,
            stored_bytes=sum(self._stored_bytes.values()),
            unarchived_bytes=sum(check.unarchived_bytes for check in checks),
            last_error=next((check.error for check in checks if check.error), None),
            tolerated_loss_count=min(tolerated_counts) if tolerated_counts else UNSET,
            generation=self._store.peers.generation or UNSET,
        )
        with suppress(RefusalError):  # A full disk must not stop the work that frees it.
            await run_disk_task(write_maintenance_status, self._directory.path, status)
            if not self._has_reported_recoding and all(check.is_recoded for check in checks):
                recoding = RecodingStatus(checked_at_ms, self._store.peers.generation)
                await run_disk_task(write_recoding_status, self._directory.path, recoding)
                self._has_reported_recoding = True
        return status

    async def scrub_pieces(self) -> None:
        """Read every piece, quarantine the corrupt ones, and have each round checked for missing pieces."""
        round_numbers = await run_disk_task(self._directory.list_rounds)
        random.shuffle(round_numbers)  # A node that restarts often still covers all rounds.
        for round_number in round_numbers:
            pieces = await run_disk_task(self._directory.list_pieces, round_number)
            for piece in pieces:
                async with self._throttle.yield_to_traffic():
                    await run_disk_task(self._directory.verify_piece, piece, False)
                    await asyncio.sleep(piece.size / self._store.options.scrub_bytes_per_s)
            is_evicted = self._archiver is not None and all(piece.blob.kind is BlobKind.RECORD for piece in pieces)
            if self._progress and round_number <= self._progress.ended_round_number and not is_evicted:
                self._schedule_routine_check(round_number)

    async def _repeat_passes(self) -> None:
        last_error = None
        while True:
            try:
                error = (await self.run_pass()).last_error
            except RefusalError as refusal:
                error = str(refusal)
            if error is not None and last_error is None:
                logger.warning("maintenance_delayed", error=error)
            last_error = error
            if self._pending_rounds.keys() <= self._retry_times.keys() or error is not None:
                await asyncio.sleep(PASS_INTERVAL_S)

    async def _repeat_scrubs(self) -> None:
        while True:
            await asyncio.sleep(self._store.options.scrub_interval_s)
            try:
                await self.scrub_pieces()
            except RefusalError as error:
                logger.warning("scrub_failed", error=str(error))

    def _is_busy(self) -> bool:
        return bool(self._progress and self._progress.is_publishing) or self._directory.has_active_transfers()

    def _schedule_check(self, round_number: int, is_suspect: bool = False) -> None:
        self._pending_rounds[round_number] = RoundCheck()
        self._retry_times.pop(round_number, None)
        if is_suspect:
            self._suspect_rounds.add(round_number)

    def _schedule_routine_check(self, round_number: int) -> None:
        """Schedule a round that was in order at its last check, and counts as such until the next."""
        if round_number >= 0:
            self._pending_rounds.setdefault(round_number, RoundCheck(is_checked=True))

    async def _find_work(self) -> PoolProgress:
        previous, progress = self._progress, await self._catalog.get_progress()
        self._progress, options = progress, self._store.options
        if previous is None:  # A node cannot tell whether its disk was wiped or rolled back while it was down.
            for round_number in range(progress.round_number + 1):
                self._schedule_check(round_number, is_suspect=True)
        else:
            for round_number in range(previous.ended_round_number + 1, progress.ended_round_number + 1):
                self._schedule_check(round_number)
                self._schedule_routine_check(0)
                if self._archiver is not None:
                    self._schedule_routine_check(round_number - options.local_round_count)
            for round_number in range(previous.expired_round_count + 1, progress.expired_round_count + 1):
                self._schedule_routine_check(round_number)
            for blob in previous.blobs_in_use - progress.blobs_in_use if self._archiver else ():
                if blob.round_number <= progress.ended_round_number:
                    self._schedule_routine_check(blob.round_number)
        live_nodes = set(self._store.peers.list_live_nodes())
        if self._has_incomplete_listing and len(live_nodes) >= self._store.peers.node_count:
            # A live node refuses to list its pieces until its workers have the same generation.
            self._has_incomplete_listing = not (await self._repairer.fetch_inventory(0)).is_complete
            if not self._has_incomplete_listing:
                self._retry_times.clear()
        if live_nodes - self._live_nodes:
            self._retry_times.clear()
        self._live_nodes = live_nodes
        quarantined_names = await run_disk_task(self._directory.list_quarantined_pieces)
        for name in quarantined_names - self._quarantined_names:
            self._corrupt_count += 1
            self._schedule_check(int(name.partition("-")[0]), is_suspect=True)
        self._quarantined_names = quarantined_names
        self._corrupt_names &= quarantined_names
        has_round_ended = previous is None or previous.ended_round_number != progress.ended_round_number
        if has_round_ended or time.monotonic() > self._collection_time:
            self._collection_time = time.monotonic() + COLLECTION_INTERVAL_S
            await run_disk_task(self._store.working_copies.collect_ended_rounds, progress.ended_round_number)
            await run_disk_task(self._directory.collect_partial_pieces, progress.ended_round_number)
        if self._directory.space.is_space_requested():
            await run_disk_task(self._store.working_copies.stripe_files.delete_pool)
            for age in range(options.local_round_count) if self._archiver else ():
                self._schedule_routine_check(progress.ended_round_number - age)
        return progress

    async def _maintain_round(self, round_number: int, progress: PoolProgress) -> None:
        check, start_time = RoundCheck(), time.monotonic()
        inventory = await self._repairer.fetch_inventory(round_number)
        self._has_incomplete_listing |= not inventory.is_complete
        listing_time_s = min(MAX_LISTING_TIME_S, time.monotonic() - start_time)
        try:
            await self._restore_quarantined_pieces(round_number, inventory)
            if 0 < round_number <= progress.ended_round_number:
                await self._maintain_ended_round(round_number, progress, inventory, check)
            else:
                await self._repair_unlisted_blobs(round_number, inventory, check)
            pieces = await run_disk_task(self._directory.list_pieces, round_number)
            self._stored_bytes[round_number] = sum(piece.size for piece in pieces)
            if check.is_repaired:
                self._suspect_rounds.discard(round_number)
                names = self._list_quarantined_names(round_number)
                await run_disk_task(self._directory.delete_quarantined_pieces, names)
                self._quarantined_names -= names
        except RefusalError as error:
            check.is_work_left, check.error = True, str(error)
        if check.is_repaired and not check.is_work_left:
            del self._pending_rounds[round_number]
            self._retry_times.pop(round_number, None)
        else:
            self._pending_rounds[round_number] = check
            retry_delay_s = RETRY_DELAY_FACTOR * listing_time_s * len(self._pending_rounds)
            self._retry_times[round_number] = time.monotonic() + min(MAX_RETRY_DELAY_S, retry_delay_s)

    def _list_quarantined_names(self, round_number: int) -> set[str]:
        return {name for name in self._quarantined_names if name.startswith(f"{round_number}-")}

    async def _restore_quarantined_pieces(self, round_number: int, inventory: Inventory) -> None:
        """Move back the pieces that a read error, or another node on this disk, has quarantined although intact."""
        for name in self._list_quarantined_names(round_number) - self._corrupt_names:
            if piece := await run_disk_task(self._directory.restore_quarantined_piece, name):
                inventory.add_piece(self._directory.node_index, piece)
                self._quarantined_names.remove(name)
            else:
                self._corrupt_names.add(name)

    async def _repair_unlisted_blobs(self, round_number: int, inventory: Inventory, check: RoundCheck) -> None:
        """No report lists round 0 or an open round. A blob that cannot be rebuilt is an unacknowledged write."""
        blobs = [blob for blob, holdings in inventory.holdings.items() if count_tolerated_losses(holdings) >= 0]
        await self._repairer.repair_blobs(blobs, inventory, round_number in self._suspect_rounds, check)
        check.is_checked = inventory.is_complete

    async def _maintain_ended_round(
        self, round_number: int, progress: PoolProgress, inventory: Inventory, check: RoundCheck
    ) -> None:
        options, age = self._store.options, progress.ended_round_number - round_number
        try:
            blobs = {b for b in await self._catalog.list_round_blobs(round_number) if b.round_number == round_number}
        except UnreadableReportError as error:
            if not self._repairer.is_blob_lost(error.report, inventory):
                raise
            check.lost_count += 1
            await self._repair_unlisted_blobs(round_number, inventory, check)
            return
        is_expired = 0 < options.retention_round_count <= age
        kept_blobs = {blob for blob in blobs if not (is_expired and blob.kind is BlobKind.SUBMISSION)}
        # One node's mistyped setting must delete nothing, least of all from the archive.
        retained_blobs = kept_blobs if round_number <= progress.expired_round_count else blobs
        own_pieces = await run_disk_task(self._directory.list_pieces, round_number)
        for piece in own_pieces:
            if piece.blob not in retained_blobs:
                await run_disk_task(self._directory.delete_piece, piece)

        archived_blobs = None
        if self._archiver is not None:
            try:
                archived_blobs = await self._archiver.find_archived_blobs(round_number, blobs)
            except RefusalError as error:
                check.is_work_left, check.error = True, str(error)
        unarchived_blobs = kept_blobs - (archived_blobs or set())
        is_suspect = round_number in self._suspect_rounds
        is_evictable = age >= options.local_round_count or self._directory.space.is_space_requested()
        # The archive protects what it has. Still, a node restores its lost pieces of blobs that the nodes keep.
        repairable_blobs = unarchived_blobs | {
            blob
            for blob in kept_blobs
            if (blob.kind is BlobKind.RECORD or (is_suspect and (not is_evictable or blob in progress.blobs_in_use)))
            and count_tolerated_losses(inventory.holdings[blob]) >= 0
        }
        await self._repairer.repair_blobs(repairable_blobs, inventory, is_suspect, check)
        check.is_checked = inventory.is_complete
        if self._archiver is not None:
            check.unarchived_bytes = sum(blob.size for blob in unarchived_blobs if inventory.holdings[blob])
            if archived_blobs is None:  # What the nodes cannot rebuild may have been evicted.
                check.missing_count, check.lost_count = check.missing_count + check.lost_count, 0
        if self._archiver is None or archived_blobs is None:
            if inventory.is_complete:
                await self._repairer.recode_blobs(kept_blobs, inventory, check)
            return

        await self._archiver.delete_blobs(archived_blobs - retained_blobs)
        readable_blobs = [blob for blob in unarchived_blobs if count_tolerated_losses(inventory.holdings[blob]) >= 0]
        uploaded_blobs = await self._archiver.upload_share(round_number, readable_blobs)
        check.unarchived_bytes -= sum(blob.size for blob in uploaded_blobs)
        check.is_work_left |= bool(unarchived_blobs)
        if is_evictable:
            evictable_blobs = ((archived_blobs & kept_blobs) | uploaded_blobs) - progress.blobs_in_use
            for piece in own_pieces:
                if piece.blob in evictable_blobs and piece.blob.kind is not BlobKind.RECORD:
                    await self._archiver.evict_piece(piece, is_read_back=piece.blob in uploaded_blobs)
