"""The one process of a node that repairs, scrubs, archives and collects its blobs."""

import sys
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from coframe.concurrency.retries import run_periodically
from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import PROBE_INTERVAL_S
from coframe.node.control import ControlClient
from coframe.node.ownership import OWNER_FILE_NAME
from coframe.node.recovery.inputs import list_supplied_weights
from coframe.node.rounds.progress import fetch_routing
from coframe.node.runtime import open_runtime
from coframe.node.state.archives import (
    ARCHIVE_PREFIX,
    NO_ARCHIVE,
    ArchiveMarkers,
    describe_archive_conflict,
    encode_archive_url,
    list_archives,
)
from coframe.node.state.cluster_version import wait_for_cluster_version
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.reference_reader import ReferenceReader
from coframe.node.state.retention import (
    EXPIRED_ROUND_KEY,
    RETENTION_PREFIX,
    get_longest_retention,
)
from coframe.node.workers.worker import run_worker
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.retention_window import RetentionWindow
from coframe.protocol.rounds import RoundReport
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.archive import MARKER_PREFIX
from coframe.storage.blobs.maintenance import Maintenance, PoolProgress, UnreadableReportError
from coframe.storage.metadata import MetadataStore

LAST_LEGACY_VERSION = 3  # The format of 0.3.0, the last release that recorded no expired round.
PROGRESS_LIFETIME_S = 10.0  # A result may lack what a failed read or write would have added.


class LedgerCatalog:
    """Tells maintenance which rounds have ended, and which blobs they still need."""

    def __init__(self, metadata: MetadataStore, blobs: BlobStore) -> None:
        self._metadata = metadata
        self._ledger = Ledger(metadata)
        self._blobs = blobs
        self._records = Records(self._ledger, blobs)
        self._progress: tuple[object, PoolProgress] | None = None
        self._owner_marker: str | None = None  # The one that the archive was seen to have.
        self._references = ReferenceReader(self._ledger, blobs)

    async def _exchange_retention(self, snapshot: MetadataStore, ended_round_number: int) -> int:
        """Publish this node's ``retention_round_count``, and return the longest of all nodes."""
        peers, values = self._blobs.peers, await snapshot.get_prefix(RETENTION_PREFIX)
        key, value = f"{RETENTION_PREFIX}{peers.node_index}", b"%d" % self._blobs.options.retention_round_count
        if values.get(key) != value and (values or value != b"0"):
            if previous_count := get_longest_retention(values, peers.node_count):  # 0.3.0 recorded no expired round.
                await self._exchange_expired_round(ended_round_number - previous_count)
            with suppress(RefusalError):  # A pool whose metadata is full still needs its repair.
                await self._metadata.transact({key: values.get(key)}, {key: value})
        values[key] = value
        return get_longest_retention(values, peers.node_count)

    async def _exchange_archive(self, snapshot: MetadataStore) -> tuple[bool, str | None]:
        """Publish this node's archive. Return whether all nodes can read an evicted blob, and any known conflict."""
        peers, values = self._blobs.peers, await snapshot.get_prefix(ARCHIVE_PREFIX)
        key = f"{ARCHIVE_PREFIX}{peers.node_index}"
        value = encode_archive_url(self._blobs.options.archive_url)
        if values.get(key) != value and (values or value != NO_ARCHIVE):
            with suppress(RefusalError):  # A pool whose metadata is full still needs its repair.
                await self._metadata.transact({key: values.get(key)}, {key: value})
        archives = list_archives(values | {key: value}, peers.node_count)
        conflict = describe_archive_conflict(archives, peers.node_index)
        if conflict is None and value != NO_ARCHIVE and None in archives:
            if not self._blobs.directory.space.is_space_requested():
                return False, None
            conflict = (
                f"node {archives.index(None)} has not run since archive_url was set, so no blob is evicted; "
                "start it with the same value, or replace it"
            )
        return conflict is None, conflict

    async def _exchange_expired_round(self, round_number: int) -> int:
        """Record that the rounds up to ``round_number`` have expired, and return the newest that ever has."""
        value = await self._metadata.get(EXPIRED_ROUND_KEY)
        if round_number > int(value or 0):
            with suppress(RefusalError):
                await self._metadata.transact({EXPIRED_ROUND_KEY: value}, {EXPIRED_ROUND_KEY: b"%d" % round_number})
        return max(round_number, int(value or 0))

    async def _list_config_blobs(self, config: BlobRef) -> list[BlobRef]:
        with suppress(RefusalError):  # The check of round 0 reports a configuration that cannot be read.
            return [config, *(await self._records.get_config(config)).list_blobs()]
        return [config]

    async def get_progress(self) -> PoolProgress:
        """Only a write changes a result that is not provisional, so an idle pool needs one read."""
        key = await self._metadata.read_change_token(), time.monotonic() // PROGRESS_LIFETIME_S
        if self._progress is None or self._progress[0] != key or self._progress[1].is_provisional:
            self._progress = key, await self._read_progress()
        return self._progress[1]

    async def _open_snapshot(self) -> tuple[MetadataStore, Ledger]:
        """Across regions, a linearizable read for each record took longer than MAX_STATUS_AGE_MS."""
        snapshot = await self._metadata.open_snapshot()
        return snapshot, Ledger(snapshot)

    async def _read_progress(self) -> PoolProgress:
        snapshot, ledger = await self._open_snapshot()
        supplied_weights = await list_supplied_weights(snapshot)  # First, since a later state has them.
        state, settings = await ledger.get_state(), await ledger.get_settings()
        blobs_in_use = {state.head.weights, state.head.update, *await self._list_config_blobs(settings.config)}
        blobs_in_use.update(supplied_weights)
        revision_numbers = [settings.revert_to]
        if (record := state.record) is not None:
            blobs_in_use |= {record.base_weights, record.best_weights}
            # After a growth, the record has only a widening. A cancelled revert returns to the earlier best revision.
            revision_numbers += {record.best_revision, record.get_best_after_skip()}
        for number in revision_numbers:
            if number is not None and number <= state.head.number:
                revision = state.head if number == state.head.number else await ledger.get_revision(number)
                blobs_in_use.add(revision.weights)
        retention_round_count = await self._exchange_retention(snapshot, state.ended_round_number)
        may_evict, archive_conflict = await self._exchange_archive(snapshot)
        progress = PoolProgress(
            state.round_number,
            state.ended_round_number,
            state.phase == "closed",
            frozenset(filter(None, blobs_in_use)),
            retention_round_count,
            may_evict=may_evict,
            archive_conflict=archive_conflict,
        )
        return await self._add_references(await self._add_shared_round(progress))

    async def _add_shared_round(self, progress: PoolProgress) -> PoolProgress:
        """A trial restore resumes with a discontinuity, and has the archive of a pool that is still running."""
        if (archive := self._blobs.archive) is None or not progress.retention_round_count:
            return progress
        if not (discontinuities := (await self._ledger.log.refresh()).tail.discontinuities):
            return progress
        discontinuity = discontinuities[-1].message
        if (marker := f"owner-{discontinuity.epoch.nonce[:16]}") != self._owner_marker:
            with suppress(RefusalError):
                self._owner_marker = marker if marker in await archive.list_markers() else None
        if marker == self._owner_marker or not discontinuity.round_number:
            return progress
        advice = (
            f"the archive keeps the expired deltas of rounds 1 to {discontinuity.round_number}, since this pool has "
            "abandoned its sites and may be a trial restore; if no other pool uses the archive, create the empty "
            f"object {MARKER_PREFIX}/{marker} in it"
        )
        return replace(progress, shared_round=discontinuity.round_number, sharing_advice=advice)

    async def _add_references(self, progress: PoolProgress) -> PoolProgress:
        """A report that cannot be read postpones the deletion or the eviction that depends on it."""
        count, ended_round_number = progress.retention_round_count, progress.ended_round_number
        expired_round = max(0, ended_round_number - count) if count else 0
        deleted_round = await self._exchange_expired_round(expired_round)
        progress = replace(progress, window=await self._references.read_applicable_window(expired_round))
        try:
            undeleted = await self._references.read_undeleted_window(deleted_round, ended_round_number)
            progress = replace(progress, undeleted=undeleted)
        except RefusalError as error:
            message = f"the reference deltas of round {deleted_round + 1} are unknown: {error}"
            progress = replace(progress, undeleted=RetentionWindow(deleted_round), reference_error=message)
        if self._blobs.archive is None:
            return progress
        try:
            return replace(progress, next_references=await self._references.read_next_references(ended_round_number))
        except RefusalError:
            return replace(progress, may_evict=False)

    async def list_round_blobs(self, round_number: int) -> set[BlobRef]:
        report_blob = (await self._ledger.get_result(round_number)).report
        try:
            content = await self._blobs.get(report_blob)
        except RefusalError as error:
            raise UnreadableReportError(report_blob, error) from error
        report = decode_message(content, RoundReport)
        return {report_blob, *report.list_blobs(), *await self._list_config_blobs(report.record.config)}

    async def list_lost_submissions(self, round_number: int, reports: set[BlobRef]) -> set[BlobRef]:
        """Only the archived report of the original round names them. Another pool may share the archive."""
        skip, blobs = (await self._ledger.get_result(round_number)).skip, set[BlobRef]()
        if skip is not None and skip.reason is Reason.ROUND_LOST:
            pool_id = (await self._ledger.get_state()).require_record().pool
            for blob in reports:
                try:
                    report = decode_message(await self._blobs.read_blob(blob), RoundReport)
                except RefusalError as error:
                    if error.reason is Reason.UNAVAILABLE:
                        raise
                    continue
                if (report.record.pool, report.record.round_number) == (pool_id, round_number):
                    blobs.update(report.list_submitted_blobs())
        return blobs

    async def is_legacy_round(self, round_number: int) -> bool:
        return (await self._ledger.get_result(round_number)).version <= LAST_LEGACY_VERSION

    async def list_sealed_blobs(self, round_number: int) -> set[BlobRef] | None:
        async def is_closed() -> bool:
            state = await self._ledger.get_state()
            return (state.round_number, state.phase) == (round_number, "closed")

        if not await is_closed():
            return None
        slots = await self._ledger.list_slots(round_number)
        # The end of the round deletes the slots, so they count only if it is still closed after the listing.
        if any(slot.is_pending for slot in slots) or not await is_closed():
            return None
        return {blob for slot in slots for blob in (slot.commitment.message.payload, *slot.answers)}


async def run_maintenance_worker(node_directory: Path) -> None:
    async with open_runtime(node_directory) as runtime, ControlClient(runtime) as control:
        await wait_for_cluster_version(runtime.metadata)
        owner_path = runtime.blobs.directory.path / OWNER_FILE_NAME
        log = Ledger(runtime.metadata, runtime.keys).log
        markers = ArchiveMarkers(runtime.metadata, log, runtime.blobs, runtime.identity.pool_id)
        maintenance = Maintenance(runtime.blobs, LedgerCatalog(runtime.metadata, runtime.blobs), owner_path, markers)

        async def refresh_health_view() -> None:
            if (view := (await fetch_routing(control, runtime.settings.node_index)).health) is not None:
                runtime.blobs.peers.health.adopt_view(view)
            runtime.blobs.peers.health.unreported_suspicions.clear()  # Background work is throttled, and has no vote.

        await refresh_health_view()
        await run_until_first(maintenance.run(), run_periodically(refresh_health_view, PROBE_INTERVAL_S))


if __name__ == "__main__":
    run_worker(partial(run_maintenance_worker, Path(sys.argv[1])))
