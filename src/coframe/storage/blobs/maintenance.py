"""One node's background work: orphan collection, retention, repair, recoding, archiving and scrubbing.

It gathers the listings, and executes what ``maintenance_plan.py`` decides from them.
"""

import asyncio
import math
import random
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Protocol

import structlog
from msgspec import UNSET

from coframe.concurrency.retries import RetryPolicy, retry_operation, run_periodically
from coframe.concurrency.tasks import map_concurrently, start_task
from coframe.concurrency.ticks import wait_for_tick
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.status import MaintenanceStatus
from coframe.storage.blobs.archive import ArchiveUnavailableError
from coframe.storage.blobs.archiving import Archiver
from coframe.storage.blobs.background_reads import BackgroundReads, ReadKind, ReadPendingError
from coframe.storage.blobs.content_scrubber import ContentScrubber
from coframe.storage.blobs.derived_retention import DerivedRetention
from coframe.storage.blobs.directory import parse_quarantined_name
from coframe.storage.blobs.fetching import CorruptBlobError, fetch_blob
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.layout import FULL_COPY, Piece, count_tolerated_losses
from coframe.storage.blobs.maintenance_plan import (
    MAX_REPORT_FRACTION,
    EndedRound,
    PoolProgress,
    RoundPlan,
    list_changed_rounds,
    list_excess_reports,
    list_new_rounds,
    select_readable_blobs,
)
from coframe.storage.blobs.repair import Inventory, Repairer, RoundCheck
from coframe.storage.blobs.round_checks import RoundChecks
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.status import DETACHED_VOLUME_MESSAGE, StatusWriter
from coframe.storage.blobs.store import BlobStore
from coframe.storage.blobs.throttle import Throttle
from coframe.storage.clock import get_unix_time_ms

__all__ = ["Maintenance", "PoolProgress", "UnreadableReportError"]

PASS_INTERVAL_S = 1.0
COLLECTION_INTERVAL_S = 10.0
PASS_DURATION_S = 2.0  # After this long, a pass over many rounds looks for newer work.
TRANSFER_WAIT_S = 1.0  # A longer transfer to or from the archive continues beside the checks of the rounds.
RETRY_DELAY_FACTOR = 10  # Listing unfinished rounds again takes at most a tenth of the time.
MAX_LISTING_TIME_S = 0.05  # A longer listing has waited for a failing node.
MAX_RETRY_DELAY_S = 60.0
EVICTED_ROUNDS_PER_SCRUB = 16  # Each costs a listing of the archive, and perhaps a read of its report.
REPORT_EVICTION_DELAY_S = 10.0  # Exceeds SPACE_REQUEST_LIFETIME_S, for which a satisfied request stays in effect.
REFERENCE_SPACE_FACTOR = 4  # Evicted references return to a disk that has room for this many times their size.
MARKER_RENEWAL_INTERVAL_S = 3 * 3600.0  # An S3 lifecycle rule deletes an object after one day at the earliest.

logger = structlog.get_logger()


class UnreadableReportError(RefusalError):
    def __init__(self, report: BlobRef, cause: RefusalError) -> None:
        super().__init__(cause.reason, cause.message)
        self.report = report
        self.may_be_archived = isinstance(cause, ArchiveUnavailableError)


class Catalog(Protocol):
    """What the pool's records say. Its methods raise ``RefusalError`` if they cannot tell."""

    async def get_progress(self) -> PoolProgress: ...

    async def list_round_blobs(self, round_number: int) -> set[BlobRef]:
        """Return the report of an ended round, and every blob that it names. Raises ``UnreadableReportError``."""

    async def list_sealed_blobs(self, round_number: int) -> set[BlobRef] | None:
        """Return the submissions that the round's report will name, or None unless it is sealed and has not ended."""

    async def list_lost_submissions(self, round_number: int, reports: set[BlobRef]) -> set[BlobRef]:
        """Return what this pool's reports among ``reports`` name, if a restore has lost the round."""

    async def is_legacy_round(self, round_number: int) -> bool:
        """Return whether a release that recorded no expired round may have deleted the ended round's submissions."""


class ArchiveIdentity(Protocol):
    """Whether this node's archive is the pool's. Its methods raise ``RefusalError`` if they cannot tell."""

    async def publish_marker(self) -> None: ...

    async def renew_markers(self) -> None: ...

    async def describe_wrong_archive(self) -> str | None:
        """Return why a blob that this node's archive lacks may be in another, or None if it is gone."""

    async def prepare_eviction(self, ended_round_number: int) -> None:
        """Raise ``RefusalError`` unless this node may evict."""


class Maintenance:
    def __init__(
        self,
        store: BlobStore,
        catalog: Catalog,
        owner_path: Path | None = None,
        archive_identity: ArchiveIdentity | None = None,
    ) -> None:
        """Nothing is repaired or reported while ``owner_path``, a file in the blob directory, is absent."""
        self._archive_identity = archive_identity
        self._owner_path = owner_path
        self._store = store
        self._directory = store.directory
        self._catalog = catalog
        self._throttle = Throttle(self._is_busy)
        self._repairer = Repairer(store, self._throttle)
        self._archiver = Archiver(store, store.archive, self._throttle) if store.archive else None
        self._content_scrubber = ContentScrubber(store, self._throttle)
        self._derived = DerivedRetention(store, self._archiver)
        self._progress: PoolProgress | None = None
        self._checks = RoundChecks()
        self._reads = BackgroundReads()
        self._status_writer = StatusWriter(self._directory.path, store.peers.generation)
        self._stored_bytes: dict[int, int] = {}
        self._coded_bytes: dict[int, tuple[int, int]] = {}  # By round: of the coded blobs, and of their pieces here.
        self._report_bytes: dict[int, int] = {}  # Of the ended rounds whose reports are on this disk.
        self._evicted_report_count = 0  # The reports of the rounds up to this one belong only in the archive.
        self._next_evicted_round = random.randrange(1 << 32)
        self._pool_blobs: set[BlobRef] = set()  # The blobs of round 0 that reports name.
        self._listed_pool_blobs: set[BlobRef] = set()  # Those that the last check of round 0 covered.
        self._pool_piece: Piece | None = None  # Nothing deletes a piece of round 0, so this one stands for the disk.
        self._unreadable_blobs: set[BlobRef] = set()
        self._unverified_pieces: set[Piece] = set()  # The scrubber could neither read nor quarantine these.
        self._quarantined_names: set[str] = set()
        self._live_nodes: set[int] = set()
        self._corrupt_names: set[str] = set()  # The quarantined files that have failed a second check.
        self._corrupt_count = 0
        self._unread_rounds: set[int] | None = None  # After a corrupt piece: the rounds not yet read again.
        self._collection_time = 0.0
        self._report_eviction_time = time.monotonic() + REPORT_EVICTION_DELAY_S
        self._has_incomplete_listing = False
        self._legacy_absent_counts: dict[int, int] = {}  # By round. See ``_select_legacy_absences``.
        self._oldest_submission_round = math.inf  # Among the checked rounds: some node has a piece of a submission.
        self._unevicted_rounds: set[int] = set()  # They were due for eviction while ``may_evict`` was false.
        self._pinned_rounds: set[int] = set()  # Their latest check has kept reference deltas from eviction.
        self._purged_rounds: set[int] = set()  # Expired rounds whose objects this process has deleted from the archive.
        self._transfer: tuple[int, asyncio.Task[None]] | None = None  # A round number, and its archiving.
        self._transfer_error: str | None = None  # Of the last transfer that has ended.

    async def run(self) -> None:
        try:
            scrubs = run_periodically(self._scrub_and_log, self._store.options.scrub_interval_s)
            await run_tasks([self._repeat_passes(), scrubs, self._maintain_markers()])
        finally:
            if self._transfer is not None and self._transfer[1].cancel():
                await asyncio.wait([self._transfer[1]])
            await self._reads.close()

    async def run_pass(self) -> MaintenanceStatus:
        """Check the pending rounds that are due, and report the status, also every second meanwhile."""
        checked_at_ms = get_unix_time_ms()
        work = asyncio.create_task(self._maintain_due_rounds(await self._find_work()))
        try:
            while not (await asyncio.wait([work], timeout=PASS_INTERVAL_S))[0]:
                with suppress(RefusalError):
                    start_time_ms = get_unix_time_ms()
                    await self._find_work()
                    await self._report_status(checked_at_ms := start_time_ms)
        finally:
            if work.cancel():
                await asyncio.wait([work])
        work.result()
        return await self._report_status(checked_at_ms)

    async def scrub_pieces(self) -> None:
        """Read every piece, quarantine the corrupt ones, and have each round checked for missing pieces."""
        self._corrupt_names.clear()  # A read error may have been temporary.
        round_numbers = await run_disk_task(self._directory.list_rounds)
        random.shuffle(round_numbers)  # A node that restarts often still covers all rounds.
        local_rounds = set()
        for round_number in round_numbers:
            try:
                pieces = await run_disk_task(self._directory.list_pieces, round_number)
            except RefusalError as error:
                logger.warning("scrub_failed", round=round_number, error=str(error))
                self._checks.schedule_check(round_number, is_suspect=True)
                continue
            for piece in pieces:
                await self._scrub_piece(piece, self._store.options.scrub_bytes_per_s)
            is_evicted = self._archiver is not None and all(piece.blob.kind is BlobKind.RECORD for piece in pieces)
            if self._progress and round_number <= self._progress.ended_round_number and not is_evicted:
                await self._content_scrubber.scrub_shards(round_number, pieces)
                self._checks.schedule_scrub_check(round_number)
                local_rounds.add(round_number)
        ended_round_number = self._progress.ended_round_number if self._progress else 0
        other_rounds = [number for number in range(ended_round_number + 1) if number not in local_rounds]
        for _ in range(min(len(other_rounds), EVICTED_ROUNDS_PER_SCRUB) if self._archiver else len(other_rounds)):
            self._next_evicted_round += 1
            self._checks.schedule_scrub_check(other_rounds[self._next_evicted_round % len(other_rounds)])
        if self._archiver is not None:
            await self._content_scrubber.scrub_archive(self._archiver, ended_round_number, self._list_archived_blobs)

    async def _list_archived_blobs(self, round_number: int) -> set[BlobRef]:
        try:
            blobs = await self._catalog.list_round_blobs(round_number)
        except UnreadableReportError as error:
            if error.may_be_archived:
                raise
            return set()  # The check of the round reports the loss.
        return await self._archiver.find_archived_blobs(round_number, blobs) if self._archiver else set()

    async def _scrub_piece(self, piece: Piece, bytes_per_s: float) -> bool:
        """Return False if ``piece`` is corrupt or gone."""
        is_intact = True
        async with self._throttle.yield_to_traffic():
            try:
                is_intact = await run_disk_task(self._directory.verify_piece, piece, False)
            except RefusalError as error:
                logger.warning("scrub_failed", path=str(self._directory.get_path(piece)), error=str(error))
                self._unverified_pieces.add(piece)
                self._checks.schedule_check(piece.blob.round_number, is_suspect=True)
            await asyncio.sleep(piece.size / bytes_per_s)
        return is_intact

    async def _maintain_due_rounds(self, progress: PoolProgress) -> None:
        end_time = time.monotonic() + PASS_DURATION_S

        async def maintain_round(round_number: int) -> None:
            if time.monotonic() >= end_time:
                return
            is_blocked = round_number in self._checks.retry_times and self._reads.is_round_blocked(round_number)
            if not is_blocked or any(blob.round_number == round_number for blob in progress.blobs_in_use):
                await self._maintain_round(round_number, self._progress or progress)

        await map_concurrently(maintain_round, self._checks.list_due_rounds(), self._repairer.choose_concurrency())
        # A site that returns needs the report of its last round, so reports are the last data to be evicted for space.
        progress = self._progress or progress
        has_other_work = progress.round_number > progress.ended_round_number or self._transfer is not None
        if has_other_work or not self._directory.space.is_space_requested():
            self._postpone_report_eviction()
        elif time.monotonic() >= self._report_eviction_time:
            self._schedule_report_eviction(progress, 0)

    def _postpone_report_eviction(self) -> None:
        self._report_eviction_time = time.monotonic() + REPORT_EVICTION_DELAY_S

    async def _report_status(self, checked_at_ms: int) -> MaintenanceStatus:
        checks, generation = self._checks.pending.values(), self._store.peers.generation
        archive_conflict = (
            (self._progress.archive_conflict or self._progress.sharing_advice) if self._progress else None
        )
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
            last_error=next((check.error for check in checks if check.error), archive_conflict),
            tolerated_loss_count=self._checks.count_tolerated_losses(),
            generation=generation or UNSET,
            legacy_absent_count=sum(self._legacy_absent_counts.values()) or UNSET,
            coded_blob_bytes=sum(blob_bytes for blob_bytes, _ in self._coded_bytes.values()),
            coded_piece_bytes=sum(piece_bytes for _, piece_bytes in self._coded_bytes.values()),
        )
        recoding = self._checks.build_recoding_status(checked_at_ms, generation)
        with suppress(RefusalError):  # A full disk must not stop the work that frees it.
            await run_disk_task(self._status_writer.write_status, status, recoding)
        return status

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
            if self._checks.pending.keys() <= self._checks.retry_times.keys() or error is not None:
                await wait_for_tick(PASS_INTERVAL_S)

    async def _maintain_markers(self) -> None:
        """The checks of the rounds report the archive's errors."""
        while self._archive_identity is not None:
            await retry_operation(self._archive_identity.publish_marker, RetryPolicy(PASS_INTERVAL_S), RefusalError)
            with suppress(RefusalError):  # The archive may forbid overwriting an object.
                await self._archive_identity.renew_markers()
            await asyncio.sleep(MARKER_RENEWAL_INTERVAL_S)

    async def _scrub_and_log(self) -> None:
        try:
            await self.scrub_pieces()
        except RefusalError as error:
            logger.warning("scrub_failed", error=str(error))

    def _is_busy(self) -> bool:
        return bool(self._progress and self._progress.is_publishing) or self._directory.has_active_transfers()

    def _require_volume(self) -> None:
        """A detached volume leaves its mount point, and the next mount would hide the pieces rebuilt there."""
        if self._owner_path is not None and not self._owner_path.exists():
            raise UnavailableError(DETACHED_VOLUME_MESSAGE)

    def _detect_new_disk(self) -> bool:
        """Return whether the earlier checks may describe another disk. The status then says that nothing is checked."""
        has_pieces = self._pool_piece is None or self._directory.get_path(self._pool_piece).exists()
        if has_pieces and self._status_writer.is_directory_unchanged():
            return False
        self._require_volume()  # Again: its detachment may be the change that was just found.
        self._directory.create_directories()
        self._store.working_copies.create_directories()
        self._status_writer.reset_status()
        self._pool_piece = None
        return True

    async def _find_work(self) -> PoolProgress:
        await run_disk_task(self._require_volume)
        previous, progress = self._progress, await self._catalog.get_progress()
        checks, options = self._checks, self._store.options
        is_new_disk = (
            previous is None
        )  # A node cannot tell whether its disk was wiped or rolled back while it was down.
        with suppress(RefusalError):  # No status is written until the directory is writable.
            is_new_disk |= await run_disk_task(self._detect_new_disk)
        self._progress = progress
        if is_new_disk:
            checks.schedule_recount((*range(progress.round_number + 1), *progress.list_recovered_rounds()), True)
        elif previous is not None:
            for round_number in list_new_rounds(previous, progress):
                checks.schedule_check(round_number)
            local_round_count = options.local_round_count if self._archiver else None
            for round_number in list_changed_rounds(previous, progress, local_round_count):
                checks.schedule_routine_check(round_number)
        while progress.may_evict and self._unevicted_rounds:
            checks.schedule_routine_check(self._unevicted_rounds.pop())
        self._collect_transfer()
        await self._find_damage(progress)
        live_nodes = set(self._store.peers.list_live_nodes())
        if self._has_incomplete_listing and len(live_nodes) >= self._store.peers.node_count:
            # A live node refuses to list its pieces until its workers have the same generation.
            self._has_incomplete_listing = not (await self._repairer.fetch_inventory(0)).is_complete
            if not self._has_incomplete_listing:
                checks.retry_times.clear()
                checks.clear_outdated_errors()
        if live_nodes - self._live_nodes:
            checks.retry_times.clear()
        self._live_nodes = live_nodes
        has_round_ended = previous is None or previous.ended_round_number != progress.ended_round_number
        if has_round_ended or time.monotonic() > self._collection_time:
            self._collection_time = time.monotonic() + COLLECTION_INTERVAL_S
            await run_disk_task(self._store.working_copies.collect_ended_rounds, progress.ended_round_number)
            await run_disk_task(self._directory.collect_partial_pieces, progress.ended_round_number)
            capacity_bytes = await run_disk_task(self._directory.space.measure_capacity)
            self._schedule_report_eviction(progress, int(MAX_REPORT_FRACTION * capacity_bytes))
        if self._directory.space.is_space_requested():
            await run_disk_task(self._store.working_copies.stripe_files.delete_pool)
            for age in range(options.local_round_count) if self._archiver else ():
                checks.schedule_routine_check(progress.ended_round_number - age)
            for round_number in self._pinned_rounds:
                checks.schedule_routine_check(round_number)
        if progress.is_publishing:
            await self._collect_sealed_round(progress.round_number)
        return progress

    async def _find_damage(self, progress: PoolProgress) -> None:
        """One corrupt piece is evidence about its disk. The node counts as unchecked until it has read all others."""
        quarantined_names = await run_disk_task(self._directory.list_quarantined_pieces)
        new_pieces = list(filter(None, map(parse_quarantined_name, quarantined_names - self._quarantined_names)))
        suspect_rounds = {piece.blob.round_number for piece in new_pieces}
        if new_pieces and not self._unread_rounds:  # What the last reads have found takes one more, clean pass.
            self._unread_rounds = set(await run_disk_task(self._directory.list_rounds))
            suspect_rounds |= self._unread_rounds
        elif self._unread_rounds == set():
            self._unread_rounds = None
            for piece in filter(None, map(parse_quarantined_name, quarantined_names)):
                self._checks.schedule_routine_check(piece.blob.round_number)  # It deletes the replaced files.
        for round_number in suspect_rounds:
            self._checks.schedule_check(round_number, is_suspect=True)
        self._corrupt_count += len(new_pieces)
        self._quarantined_names = quarantined_names
        self._corrupt_names &= quarantined_names
        unreadable_blobs = await run_disk_task(self._store.unreadable_blobs.list_blobs)
        for blob in unreadable_blobs - self._unreadable_blobs:
            if blob.round_number <= progress.ended_round_number:
                self._checks.schedule_routine_check(blob.round_number)
        self._unreadable_blobs = unreadable_blobs

    def _schedule_report_eviction(self, progress: PoolProgress, max_bytes: int) -> None:
        if self._archiver is not None:
            for round_number in list_excess_reports(self._report_bytes, progress, max_bytes):
                self._evicted_report_count = max(self._evicted_report_count, round_number)
                self._checks.schedule_routine_check(round_number)

    async def _collect_sealed_round(self, round_number: int) -> None:
        """Submissions that no slot names must not keep the round from storing its revision and its report."""
        space = self._directory.space
        if await run_disk_task(space.measure_free_bytes) >= space.reserved_bytes:
            return
        if (blobs := await self._catalog.list_sealed_blobs(round_number)) is not None:
            for piece in await run_disk_task(self._directory.list_pieces, round_number):
                if piece.blob.kind is BlobKind.SUBMISSION and piece.blob not in blobs:
                    await run_disk_task(self._directory.delete_piece, piece)

    async def _maintain_round(self, round_number: int, progress: PoolProgress) -> None:
        self._checks.start_check(round_number)
        self._reads.start_check(round_number)
        check, start_time = RoundCheck(), time.monotonic()
        quarantined_names = {name for name in self._quarantined_names if name.startswith(f"{round_number}-")}
        inventory = await self._repairer.fetch_inventory(round_number)
        self._has_incomplete_listing |= not inventory.is_complete
        listing_time_s = min(MAX_LISTING_TIME_S, time.monotonic() - start_time)
        try:
            await self._restore_quarantined_pieces(quarantined_names, inventory)
            await self._read_suspect_pieces(round_number)
            await self._verify_failed_pieces(round_number, check)
            if not round_number and progress.reference_error:
                check.has_failed, check.error = True, progress.reference_error
            if 0 < round_number <= progress.ended_round_number:
                await self._maintain_ended_round(round_number, progress, inventory, check)
                quarantined_names = {name for name in quarantined_names if not _is_in_doubt(name, progress, inventory)}
            else:
                named_blobs = set() if round_number else self._list_pool_blobs(progress)
                if round_number > progress.round_number:
                    named_blobs = {blob for blob in progress.blobs_in_use if blob.round_number == round_number}
                await self._repair_unlisted_blobs(round_number, inventory, check, named_blobs)
                # The only copy of a blob that no report names yet may still be of use.
                quarantined_names = {name for name in quarantined_names if _is_replaced(name, inventory)}
            self._record_pieces(round_number, await run_disk_task(self._directory.list_pieces, round_number))
            if check.is_repaired and self._unread_rounds is None:  # Until then the files make a restart read again.
                await run_disk_task(self._directory.delete_quarantined_pieces, quarantined_names)
                self._quarantined_names -= quarantined_names
        except ReadPendingError:  # The result of the previous check stands.
            previous = self._checks.pending[round_number]
            has_failed, last_error = check.has_failed or previous.has_failed, check.error or previous.error
            check = replace(previous, is_work_left=True, has_failed=has_failed, error=last_error)
            self._checks.finish_check(round_number, check, 0.0)
            return
        except RefusalError as error:
            check.is_work_left, check.error = True, str(error)
        duration_s = max(time.monotonic() - start_time, self._reads.finish_check(round_number))
        retry_delay_s = RETRY_DELAY_FACTOR * listing_time_s * len(self._checks.pending)
        if check.lost_count and any(blob.round_number == round_number for blob in self._unreadable_blobs):
            retry_delay_s = RETRY_DELAY_FACTOR * duration_s  # Each check reads those blobs.
        self._checks.finish_check(round_number, check, min(MAX_RETRY_DELAY_S, retry_delay_s))

    def _list_pool_blobs(self, progress: PoolProgress) -> set[BlobRef]:
        return self._pool_blobs | {blob for blob in progress.blobs_in_use if not blob.round_number}

    def _record_pieces(self, round_number: int, pieces: list[Piece]) -> None:
        self._stored_bytes[round_number] = sum(piece.size for piece in pieces)
        coded = [piece for piece in pieces if not self._store.get_at_rest_piece(piece.blob).is_full_copy]
        blob_bytes = sum(blob.size for blob in {piece.blob for piece in coded})
        self._coded_bytes[round_number] = blob_bytes, sum(piece.size for piece in coded)
        if not round_number:
            self._pool_piece = next((piece for piece in pieces if piece.is_full_copy), None)
        elif report_bytes := sum(piece.size for piece in pieces if piece.blob.kind is BlobKind.RECORD):
            self._report_bytes[round_number] = report_bytes
        else:
            self._report_bytes.pop(round_number, None)

    async def _describe_wrong_archive(self, round_number: int) -> str | None:
        if self._progress is None or not round_number:
            return None
        if self._archiver is None:
            return self._progress.archive_conflict
        if self._archive_identity is None or round_number > self._progress.ended_round_number:
            return None
        with suppress(RefusalError):
            await self._archive_identity.publish_marker()  # Again, since the archive may have been emptied.
        try:
            return await self._archive_identity.describe_wrong_archive()
        except RefusalError as error:
            return str(error)

    async def _conclude_check(self, round_number: int, inventory: Inventory, check: RoundCheck) -> None:
        """The margin is known from here on, however long the archiving of the round takes."""
        if (absent_count := check.lost_count) and (conflict := await self._describe_wrong_archive(round_number)):
            # The blobs may have been evicted. The nodes that have the pool's archive report a loss.
            check.missing_count, check.lost_count, check.error = check.missing_count + check.lost_count, 0, conflict
        check.is_checked, check.absent_nodes = inventory.is_complete, inventory.absent_nodes
        check.is_examined = inventory.has_majority and self._directory.node_index not in inventory.absent_nodes
        self._checks.record_check(round_number, check)
        if self._checks.record_absence(round_number, absent_count, bool(check.lost_count)) and self._archiver:
            # The archive may lack any other round too, and a scrub lists only EVICTED_ROUNDS_PER_SCRUB of them.
            ended_round_number = self._progress.ended_round_number if self._progress else 0
            self._checks.schedule_recount(set(range(1, ended_round_number + 1)) - {round_number})

    async def _restore_quarantined_pieces(self, names: set[str], inventory: Inventory) -> None:
        """Move back the pieces that a read error, or another node on this disk, has quarantined although intact."""
        for name in names - self._corrupt_names:
            if piece := await run_disk_task(self._directory.restore_quarantined_piece, name):
                inventory.add_piece(self._directory.node_index, piece)
                self._quarantined_names.discard(name)
            else:
                self._corrupt_names.add(name)

    async def _read_suspect_pieces(self, round_number: int) -> None:
        """Read the round's pieces at full speed, if a corrupt piece has put the whole disk in doubt."""
        if self._unread_rounds and round_number in self._unread_rounds:
            pieces = await run_disk_task(self._directory.list_pieces, round_number)
            if not all([await self._scrub_piece(piece, math.inf) for piece in pieces]):
                self._checks.schedule_check(round_number, is_suspect=True)  # This check's listing has those pieces.
            self._unread_rounds.discard(round_number)

    async def _verify_failed_pieces(self, round_number: int, check: RoundCheck) -> None:
        for piece in [piece for piece in self._unverified_pieces if piece.blob.round_number == round_number]:
            try:
                await run_disk_task(self._directory.verify_piece, piece, False)
                self._unverified_pieces.remove(piece)
            except RefusalError as error:
                check.has_failed, check.error = True, f"{self._directory.get_path(piece)} is unreadable: {error}"

    async def _repair_unlisted_blobs(
        self, round_number: int, inventory: Inventory, check: RoundCheck, named_blobs: set[BlobRef]
    ) -> None:
        """No report lists the round. Apart from ``named_blobs``, one that cannot be rebuilt was never acknowledged."""
        if not round_number:
            self._listed_pool_blobs = set(named_blobs)
        counts = {blob: count_tolerated_losses(holdings) for blob, holdings in inventory.holdings.items() if holdings}
        blobs = named_blobs | {blob for blob, count in counts.items() if count >= 0}
        await self._repairer.repair_blobs(blobs, inventory, round_number in self._checks.suspect_rounds, check)
        if not round_number:
            self._listed_pool_blobs |= blobs
        if not inventory.is_complete:  # The absent nodes may hold the remaining pieces of a blob that this node lacks.
            own_index = self._directory.node_index
            check.has_failed |= any(own_index not in inventory.holdings[blob] for blob in counts.keys() - blobs)
        await self._conclude_check(round_number, inventory, check)

    async def _list_named_blobs(
        self, round_number: int, inventory: Inventory, check: RoundCheck
    ) -> set[BlobRef] | None:
        """Return the round's blobs. Without a readable report, repair what the nodes list, and return None."""
        list_blobs = partial(self._catalog.list_round_blobs, round_number)
        held_blobs = select_readable_blobs(inventory.holdings, inventory)
        try:
            if self._archiver is None or any(blob.kind is BlobKind.RECORD for blob in held_blobs):
                blobs = await list_blobs()
            else:
                blobs = await self._reads.run_read(round_number, ReadKind.REPORT, None, list_blobs, TRANSFER_WAIT_S)
        except ReadPendingError:
            held_blobs &= self._progress.blobs_in_use if self._progress else set()
            is_suspect = round_number in self._checks.suspect_rounds
            await self._repairer.repair_blobs(held_blobs, inventory, is_suspect, check)
            raise
        except UnreadableReportError as error:
            if self._repairer.is_blob_lost(error.report, inventory) and not error.may_be_archived:
                check.lost_count += 1
            else:
                check.missing_count, check.error = check.missing_count + 1, str(error)
                if not inventory.is_final:
                    check.tolerated_loss_count = -1
            await self._repair_unlisted_blobs(round_number, inventory, check, set())
            return None
        pool_blobs = {blob for blob in blobs if not blob.round_number} - self._pool_blobs
        self._pool_blobs |= pool_blobs
        if pool_blobs - self._listed_pool_blobs:
            self._checks.schedule_check(0, is_suspect=True)
        return {blob for blob in blobs if blob.round_number == round_number}

    async def _exclude_corrupt_blobs(
        self, round_number: int, blobs: set[BlobRef], inventory: Inventory, archived_blobs: set[BlobRef]
    ) -> None:
        """Read the blobs whose reads have failed, and drop the corrupt ones from both listings."""
        for blob in [blob for blob in self._unreadable_blobs if blob.round_number == round_number]:
            if blob in archived_blobs and self._archiver is not None:
                verify = partial(self._archiver.is_object_intact, blob)
                if not await self._reads.run_read(round_number, ReadKind.VERIFICATION, blob, verify, TRANSFER_WAIT_S):
                    archived_blobs.remove(blob)
            if blob in blobs and blob not in archived_blobs:
                try:
                    await fetch_blob(self._store.peers, blob)
                except RefusalError as error:
                    if isinstance(error, CorruptBlobError):
                        inventory.holdings[blob].clear()
                    continue
                if self._archiver is not None:  # The mark stays until the archive has an intact object.
                    continue
            await run_disk_task(self._store.unreadable_blobs.remove_blob, blob)
            self._unreadable_blobs.discard(blob)

    async def _maintain_ended_round(
        self, round_number: int, progress: PoolProgress, inventory: Inventory, check: RoundCheck
    ) -> None:
        if (blobs := await self._list_named_blobs(round_number, inventory, check)) is None:
            return
        replaceable_blobs = await self._derived.find_replaceable_blobs(round_number, inventory, check)
        unwritten_blobs = await self._derived.select_unwritten_blobs(replaceable_blobs, inventory)
        check.is_work_left |= bool(unwritten_blobs)
        blobs_in_use = progress.blobs_in_use - unwritten_blobs
        blobs = blobs - replaceable_blobs | {blob for blob in blobs_in_use if inventory.holdings.get(blob)}
        own_pieces = await run_disk_task(self._directory.list_pieces, round_number)
        ended = EndedRound(round_number, blobs, own_pieces, progress, replaceable_blobs)
        for piece in ended.list_obsolete_pieces():
            await run_disk_task(self._directory.delete_piece, piece)
        if ended.is_expired:
            await run_disk_task(self._directory.delete_empty_directories, round_number)

        archiver, archived_blobs = self._archiver, set[BlobRef]()
        if archiver is not None:
            try:
                archived_blobs = await archiver.find_archived_blobs(round_number, blobs)
            except RefusalError as error:
                archiver, check.is_work_left, check.error = None, True, str(error)
        unarchived_submissions = ended.submissions & ended.needed_blobs - archived_blobs
        current = await self._refresh_progress(progress, unarchived_submissions, inventory)
        if progress.window.expired_round < round_number <= current.window.expired_round:
            self._checks.schedule_routine_check(round_number)
        kept_blobs = ended.select_kept_blobs(current, archived_blobs, inventory)
        kept_blobs -= await self._select_legacy_absences(ended, kept_blobs, inventory)
        await self._exclude_corrupt_blobs(round_number, kept_blobs, inventory, archived_blobs)
        await self._restore_evicted_blobs((archived_blobs | replaceable_blobs) & blobs_in_use, inventory, check)
        pinned_blobs = await self._pin_references(ended, archived_blobs, inventory, check)

        is_suspect, is_evictable = round_number in self._checks.suspect_rounds, self._check_eviction(ended)
        plan = ended.plan_round(
            kept_blobs,
            archived_blobs,
            inventory,
            restorable_blobs={
                blob for blob in kept_blobs if is_suspect and self._repairer.choose_code(blob, inventory)
            },
            is_evictable=is_evictable,
            is_report_evictable=round_number <= self._evicted_report_count,
            pinned_blobs=pinned_blobs,
        )
        await self._repairer.repair_blobs(plan.blobs_to_repair, inventory, is_suspect, check)
        if self._archiver is not None:
            check.unarchived_bytes = sum(blob.size for blob in plan.unarchived_blobs if inventory.holdings[blob])
            if archiver is None:  # What the nodes cannot rebuild may have been evicted.
                check.missing_count, check.lost_count = check.missing_count + check.lost_count, 0
        await self._conclude_check(round_number, inventory, check)
        if archiver is None:
            if inventory.is_complete:
                await self._repairer.recode_blobs(kept_blobs, inventory, check)
            return

        failure = None
        try:
            await self._archive_round(archiver, ended, plan, archived_blobs, check)
        except RefusalError as error:
            failure = error
        if is_evictable:
            await run_disk_task(self._directory.delete_empty_directories, round_number)
        if inventory.is_complete and (not is_evictable or failure or self._transfer_error):
            degraded_blobs = self._list_degraded_blobs(plan.unarchived_blobs if is_evictable else kept_blobs, inventory)
            await self._repairer.recode_blobs(degraded_blobs, inventory, check)
        if failure is not None:
            raise failure

    async def _select_legacy_absences(
        self, ended: EndedRound, kept_blobs: set[BlobRef], inventory: Inventory
    ) -> set[BlobRef]:
        """Return the submissions that a retention before release 0.4.0 may have deleted, and count them separately.

        A retention leaves no piece of its rounds or of earlier ones, whereas lost disks leave those of the other nodes.
        """
        round_number, counts, blobs = ended.round_number, self._legacy_absent_counts, ended.submissions & kept_blobs
        if any(inventory.holdings.get(blob) for blob in blobs):
            self._oldest_submission_round = min(self._oldest_submission_round, round_number)
            for number in [number for number in counts if number > round_number]:
                self._checks.schedule_check(number)
            blobs = set()
        # An archive's loss also leaves no piece. A piece on an absent node may remain, unless a check has seen all.
        is_known = self._archiver is None and (inventory.is_final or round_number in counts)
        is_legacy = blobs and is_known and await self._catalog.is_legacy_round(round_number)
        if is_legacy and round_number < self._oldest_submission_round:
            counts[round_number] = len(blobs)
            return blobs
        counts.pop(round_number, None)
        return set()

    async def _pin_references(
        self, ended: EndedRound, archived_blobs: set[BlobRef], inventory: Inventory, check: RoundCheck
    ) -> set[BlobRef]:
        """Return the references that stay on the nodes, so that no publication waits for the archive."""
        space, references = self._directory.space, ended.progress.next_references
        self._pinned_rounds.discard(ended.round_number)
        if not (blobs := ended.blobs & references) or space.is_space_requested():
            return set()
        self._pinned_rounds.add(ended.round_number)
        if evicted_blobs := {blob for blob in blobs & archived_blobs if not inventory.holdings[blob]}:
            available_bytes = await run_disk_task(space.measure_free_bytes) - space.reserved_bytes
            if available_bytes >= REFERENCE_SPACE_FACTOR * sum(blob.size for blob in references):
                await self._restore_evicted_blobs(evicted_blobs, inventory, check)
        return blobs

    def _check_eviction(self, ended: EndedRound) -> bool:
        """Return whether the round's pieces may be evicted now. One that must wait for ``may_evict`` is remembered."""
        is_due = ended.age >= self._store.options.local_round_count or self._directory.space.is_space_requested()
        if is_due and self._archiver is not None and not ended.progress.may_evict:
            self._unevicted_rounds.add(ended.round_number)
            return False
        return is_due

    async def _archive_round(
        self, archiver: Archiver, ended: EndedRound, plan: RoundPlan, archived_blobs: set[BlobRef], check: RoundCheck
    ) -> None:
        round_number = ended.round_number
        # A slow transfer is followed by another check, which must not start the same deletions again.
        must_purge = (
            ended.is_expired
            and round_number > ended.progress.shared_round
            and (round_number not in self._purged_rounds or bool(archived_blobs - ended.needed_blobs))
        )

        async def transfer_blobs() -> None:
            if must_purge:
                await archiver.delete_blobs(round_number, ended.blobs - ended.needed_blobs)
                if not ended.submissions and (reports := await archiver.list_records(round_number) - ended.blobs):
                    lost_submissions = await self._catalog.list_lost_submissions(round_number, reports)
                    await archiver.delete_blobs(round_number, lost_submissions)
                self._purged_rounds.add(round_number)
            uploaded_blobs = await archiver.upload_share(round_number, list(plan.blobs_to_upload))
            check.unarchived_bytes -= sum(blob.size for blob in uploaded_blobs)
            pieces = [
                piece for piece in plan.pieces_to_evict if piece.blob in archived_blobs or piece.blob in uploaded_blobs
            ]
            if pieces and self._archive_identity is not None:
                with suppress(RefusalError):  # A pool whose metadata is full still needs its disk space.
                    await self._archive_identity.publish_marker()
                await self._archive_identity.prepare_eviction(ended.progress.ended_round_number)
            for piece in pieces:
                await archiver.evict_piece(piece, is_read_back=piece.blob in uploaded_blobs)
                if piece.blob.kind is not BlobKind.RECORD:
                    self._postpone_report_eviction()

        check.is_work_left |= bool(plan.unarchived_blobs)
        if must_purge or plan.unarchived_blobs or plan.pieces_to_evict:
            await self._run_transfer(round_number, transfer_blobs, check)
        else:
            await transfer_blobs()  # It sends no request.

    async def _run_transfer(
        self, round_number: int, archive_round: Callable[[], Coroutine[object, None, None]], check: RoundCheck
    ) -> None:
        """Start ``archive_round`` unless another transfer is running. No repair waits for a slow archive."""
        self._collect_transfer()
        if self._transfer is None:
            self._transfer = round_number, (task := start_task(archive_round()))
            if (await asyncio.wait([task], timeout=TRANSFER_WAIT_S))[0]:
                if self._transfer == (round_number, task):  # Otherwise a concurrent check has collected it.
                    self._transfer = self._transfer_error = None
                task.result()
                return
        check.is_work_left, check.error = True, check.error or self._transfer_error

    def _collect_transfer(self) -> None:
        """The transfer has acted on an earlier listing and progress, so its round is checked again."""
        if self._transfer is not None and self._transfer[1].done():
            (round_number, task), self._transfer, self._transfer_error = self._transfer, None, None
            self._checks.schedule_routine_check(round_number)
            try:
                task.result()
            except RefusalError as error:
                self._transfer_error = str(error)

    async def _refresh_progress(
        self, progress: PoolProgress, blobs: set[BlobRef], inventory: Inventory
    ) -> PoolProgress:
        """Read ``progress`` again if ``blobs`` lack pieces, which nodes with a newer one may have deleted."""
        if not progress.retention_round_count:
            return progress
        fault_tolerance = self._store.peers.fault_tolerance - len(inventory.absent_nodes)
        if all(count_tolerated_losses(inventory.holdings[blob]) >= fault_tolerance for blob in blobs):
            return progress
        return await self._catalog.get_progress()

    async def _restore_evicted_blobs(self, blobs: set[BlobRef], inventory: Inventory, check: RoundCheck) -> None:
        """A revert makes evicted or deleted weights the base again, and its round must not depend on the archive."""
        for blob in blobs:
            if not inventory.holdings[blob]:
                try:
                    restore = partial(self._store.get_local_path, blob)
                    await self._reads.run_read(blob.round_number, ReadKind.WEIGHTS, blob, restore, TRANSFER_WAIT_S)
                    inventory.add_piece(self._directory.node_index, Piece(blob, FULL_COPY))
                except ReadPendingError:
                    check.is_work_left = True
                except RefusalError as error:
                    check.is_work_left, check.error = True, str(error)

    def _list_degraded_blobs(self, blobs: set[BlobRef], inventory: Inventory) -> list[BlobRef]:
        """A node that lacked space has evicted its shards early. That alone is no reason to store them again."""
        return [
            blob
            for blob in blobs
            if set[int]().union(*inventory.holdings[blob].values())
            - {self._store.get_at_rest_piece(blob).data_shard_count}
        ]


def _is_in_doubt(quarantined_name: str, progress: PoolProgress, inventory: Inventory) -> bool:
    """Return whether the file may be the last piece of a blob that is needed, although no check counts its absence."""
    if (piece := parse_quarantined_name(quarantined_name)) is None or _is_replaced(quarantined_name, inventory):
        return False
    return progress.window.is_needed(piece.blob) and not progress.undeleted.is_needed(piece.blob)


def _is_replaced(quarantined_name: str, inventory: Inventory) -> bool:
    piece = parse_quarantined_name(quarantined_name)
    return piece is not None and count_tolerated_losses(inventory.holdings[piece.blob]) >= 0
