"""The read-only half of a site: it follows rounds and keeps the verified weights of the newest revision."""

import asyncio
import shutil
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, Self

import structlog
from msgspec import UNSET

from coframe.aggregation.assets import PoolAssets
from coframe.client.credentials import Credentials, list_credentials, save_node_urls
from coframe.client.log_file import LogFile
from coframe.client.transport import PoolClient
from coframe.client.warm_connections import keep_connections_warm
from coframe.client.witness import Witness
from coframe.concurrency.tasks import run_until_first, start_task
from coframe.formats import get_round_format
from coframe.formats.growth import fit_assets
from coframe.protocol.api import MAX_WAIT_MS, RosterEntry, RoundOutcome, RoundStatus
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import Epoch, LogConflictError, LogSegment
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord
from coframe.protocol.signatures import Signed
from coframe.site.abandonment import RoundAbandonedError, abandon_rounds
from coframe.site.chain import LAGGING_NODE_DELAY_S, ChainFollower
from coframe.site.evidence import Evidence, Violation, save_evidence
from coframe.site.kept_rounds import KeptRounds
from coframe.site.options import MIN_CACHE_SHARE, SiteOptions
from coframe.site.recovery_data import supply_recovery_data
from coframe.site.state import FIRST_LOG_VERSION, SiteStore
from coframe.site.update_chain import find_update_chain
from coframe.site.weights import WeightsFile
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME, UNCONVERTED_WEIGHTS_FILE_NAME, remove_obsolete_files

BEST_WEIGHTS_COPY_COUNT = 32  # This many sites keep the best revision's weights, for a pool that loses its disks.
COPY_WAIT_S = 2.0  # A longer download of a round's copy continues during the next round.
MIN_WAIT_MS = 1  # A request with a wait is answered without a metadata read.

logger = structlog.get_logger()


@dataclass(frozen=True)
class Round:
    """A round whose record is consistent with the site's chain."""

    signed_record: Signed[RoundRecord]
    config: PoolConfig
    assets: PoolAssets
    is_open: bool
    is_on_roster: bool

    @property
    def record(self) -> RoundRecord:
        return self.signed_record.message


def is_weights_replica(entry: RosterEntry) -> bool:
    """Select ``BEST_WEIGHTS_COPY_COUNT`` evenly spaced sites, or all sites of a smaller roster."""
    return (
        entry.public_key is not None
        and entry.index * BEST_WEIGHTS_COPY_COUNT % entry.roster_size < BEST_WEIGHTS_COPY_COUNT
    )


def _is_reissued(known: Signed[RoundRecord], signed: Signed[RoundRecord]) -> bool:
    """A restored pool's placeholder for a lost round has no secret, and is no second record."""
    secret_hashes = known.message.secret_hash, signed.message.secret_hash
    return known.message != signed.message and ZERO_DIGEST not in secret_hashes


class PoolFollower:
    """Use as an async context manager. It holds the lock on ``directory`` until it is closed."""

    def __init__(self, directory: Path, credentials: Credentials, options: SiteOptions | None = None) -> None:
        self.options = options = options or SiteOptions()
        self.store = SiteStore(directory)
        self.pool = PoolClient(credentials, options.client)
        log_file = LogFile(directory, Role.SITE, self.store.state.has_had_log)
        self.kept_rounds = KeptRounds(self.store.work_directory)
        self.witness = Witness(self.pool, log_file, partial(supply_recovery_data, self.store, self.kept_rounds))
        self.witness.on_conflict = self._save_log_conflict
        self.witness.list_credentials = partial(list_credentials, directory)
        self.chain = ChainFollower(self.pool, self.store, self.witness)
        self.weights = WeightsFile(self.store.work_directory)
        self._cache = options.cache
        self._roster_entries: dict[BlobRef, RosterEntry] = {}  # Of the newest roster only.
        self._returned_record: RoundRecord | None = None  # The newest that ``wait_for_round`` has returned or skipped.
        self._prefetch: tuple[BlobRef, asyncio.Task[None]] | None = None  # Of weights whose revision is not final yet.
        self._best_weights_digest: str | None = None  # Of the copy that this process has made.
        self._log_conflict: str | None = None  # The one whose evidence is saved.
        self._warming: asyncio.Task[None] | None = None
        self._blob_upload: asyncio.Task[None] | None = None
        self._copy_download: asyncio.Task[None] | None = None
        self._applied_updates: dict[BlobRef, Bytes] = {}  # A replica's newest one, until the round's copy has it.
        if options.rank is not None:
            self.pool.connection.select_node(options.rank)

    async def __aenter__(self) -> Self:
        await asyncio.to_thread(self.weights.load_file)
        if self.witness.log.head is not None:
            await asyncio.to_thread(remove_obsolete_files, self.store.directory)
        self.witness.start()
        self._warming = asyncio.create_task(keep_connections_warm(self.pool.connection))
        self._blob_upload = start_task(self.kept_rounds.return_lost_blobs(self.pool, self.witness))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for task in (self._warming, self._blob_upload, self._copy_download):
            if task is not None and task.cancel():
                await asyncio.wait([task])
        await self._finish_prefetch(None)
        await self.witness.close()
        await self.pool.close()
        self.store.close()

    def check_disk_limit(self, byte_count: int) -> None:
        limit = self.options.max_disk_bytes
        if limit is not None and byte_count > limit:
            raise CoframeError(f"the round needs {byte_count:,} bytes of disk, but the site's limit is {limit:,}")

    async def wait_for_round(self) -> Round:
        """Return the newest round, once it is later than every round that this method has returned.

        If the round is open, the site holds its base weights.
        """
        self.pool.connection.monitor.is_idle = True
        while True:
            epoch = self.witness.get_epoch()
            if (status := await self._poll_round(self._get_last_round())) is None:
                continue
            if (signed := status.record) is not None and self._is_new_record(signed):
                await self._adopt_record(signed, status.phase, epoch)
                loading = self._load_round(signed, status)
                if current := await run_until_first(loading, self._wait_for_outage(signed.message.round_number)):
                    return current
            await asyncio.sleep(LAGGING_NODE_DELAY_S)

    def _get_last_round(self) -> int:
        """Return the number of the newest round that the site is done with. An abandoned round does not count."""
        state = self.store.state
        if state.record is None or (returned := self._returned_record) is None:
            return state.last_committed_round
        is_current = returned == state.record.message or returned.round_number < state.record.message.round_number
        return max(state.last_committed_round, returned.round_number if is_current else 0)

    def _has_pool_recovered(self) -> bool:
        """Return whether the pool has resumed in another epoch since it last served the site's newest record."""
        state, epoch = self.store.state, self.witness.get_epoch()
        return state.record is not None and state.record_epoch is not UNSET and epoch not in (None, state.record_epoch)

    async def _poll_round(self, after: int) -> RoundStatus | None:
        """Wait for a round after ``after``, and compare it with the site's newest. A recovery ends the wait with None.

        An opening is served before it is final, so a recovery can abandon it, and its number then has another record.
        """
        if await self.chain.apply_discontinuities():
            return None
        epoch, known = self.witness.get_epoch(), self.store.state.record
        if known is not None and self._has_pool_recovered():
            after = min(after, known.message.round_number - 1)
        status: RoundStatus | None = await run_until_first(
            self.pool.get_round(after, MAX_WAIT_MS),
            self._wait_for_log(lambda: epoch not in (None, self.witness.get_epoch())),
        )
        if status is None or (signed := status.record) is None or known is None:
            return status
        if (number := signed.message.round_number) == known.message.round_number and _is_reissued(known, signed):
            await self.witness.fetch_current_log()
            if self._has_pool_recovered():
                await abandon_rounds(self.store, number)
                return None
            description = f"the pool signed two different records for round {number}"
            evidence = Evidence(Violation.REISSUED_ROUND, description, records=(known, signed))
            logger.error(description, evidence=str(save_evidence(self.store.directory, evidence)))
        if number >= known.message.round_number and epoch not in (None, self.store.state.record_epoch):
            await self.store.update_state(record_epoch=epoch)
        return status

    async def _wait_for_log(self, predicate: Callable[[], object]) -> Any:
        await self.witness.changes.wait_until(predicate)

    def _save_log_conflict(self, error: LogConflictError, segment: LogSegment) -> None:
        if (head := self.witness.log.head) is not None and str(error) != self._log_conflict:
            path = save_evidence(
                self.store.directory,
                Evidence(Violation.FORK, str(error), version=FIRST_LOG_VERSION, log_heads=(head, segment.head)),
            )
            logger.error(str(error), evidence=str(path))
            self._log_conflict = str(error)

    async def raise_on_outage(self, subject: str) -> NoReturn:
        """Raise ``UnavailableError`` once requests keep failing although the pool serves a round."""
        await self._wait_for_outage(0)
        raise UnavailableError(f"no node serves {subject}")

    async def _wait_for_outage(self, max_round_number: int) -> Any:
        """Return None once requests keep failing although the pool has opened a round after ``max_round_number``.

        The nodes may have evicted an older round's report and weights to an archive that is unreachable.
        """
        is_overtaken = False
        while True:
            self.pool.connection.lasting_failure.clear()
            await self.pool.connection.lasting_failure.wait()
            if is_overtaken:
                return None
            with suppress(CoframeError):
                record = (await self.pool.get_round(0, MIN_WAIT_MS)).record
                is_overtaken = record is not None and record.message.round_number > max_round_number

    async def _adopt_record(self, signed: Signed[RoundRecord], phase: str, epoch: Epoch | None) -> None:
        await self.chain.follow_record(signed)
        await self.chain.save_head(record=signed, record_epoch=epoch or UNSET)
        # An ended round's addresses may be older than those that the site has learned since.
        if phase != "ended" and self.pool.connection.adopt_node_urls(signed.message.node_urls or ()):
            await asyncio.to_thread(save_node_urls, self.store.directory, self.pool.connection.node_urls)

    async def _load_round(self, signed: Signed[RoundRecord], status: RoundStatus) -> Round | None:
        """Return None if a download has outlasted the round's deadline, so that the caller polls the round again."""
        record, deadline = signed.message, time.monotonic() + status.remaining_ms / 1000
        entry = await self._load_roster_entry(record)
        self.pool.connection.set_uploading(False)
        await self.pool.connection.monitor.distances.wait_for_first_pass()
        self.pool.connection.select_node(entry.index if self.options.rank is None else self.options.rank)
        config = await self._cache.get_config(self.pool, record.config)
        assets = fit_assets(config, await self._cache.get_assets(self.pool, config.assets))
        is_open = status.phase == "open" and record.parent_revision == self.get_head().number
        if is_open:
            is_behind = self.weights.digest != record.base_weights.digest
            await self._keep_unconverted_weights(record)
            await self.synchronize_weights(record.base_weights)
            if is_behind and time.monotonic() > deadline:
                return None
            self.pool.connection.set_uploading(True)  # The connection is then opened during the training.
        self._returned_record = record
        return Round(signed, config, assets, is_open, entry.public_key == self.pool.credentials.key.public_key)

    async def _load_roster_entry(self, record: RoundRecord) -> RosterEntry:
        if record.roster not in self._roster_entries:
            try:
                entry = await self.pool.get_roster_entry(record.round_number)
            except RefusalError as error:
                if error.reason != Reason.ROUND_LOST:
                    raise
                entry = RosterEntry(None, 0, 0)
            if entry.roster_size == 0:  # A node of release 0.3.0 gives this for a lost round, whatever its roster.
                return entry
            self._roster_entries = {record.roster: entry}
        return self._roster_entries[record.roster]

    async def _keep_unconverted_weights(self, record: RoundRecord) -> None:
        """Copy the head's weights before those of a grown model replace them. A recovery asks only for a revision's."""
        path, head = self.store.work_directory / UNCONVERTED_WEIGHTS_FILE_NAME, self.get_head().weights
        with suppress(OSError):
            if head.size == record.base_weights.size:
                path.unlink(missing_ok=True)
            elif self.weights.digest == head.digest:
                await asyncio.to_thread(self.weights.copy_file, path)

    async def _keep_best_weights(self, record: RoundRecord, round_size: int) -> None:
        """Copy the best weights while the site holds them. After a restore, no other copy may exist."""
        path, limit = self.store.work_directory / BEST_WEIGHTS_FILE_NAME, self.options.max_disk_bytes
        entry = self._roster_entries.get(record.roster)
        has_space = limit is None or round_size + record.best_weights.size <= (1 - MIN_CACHE_SHARE) * limit
        with suppress(OSError):
            if entry is None or not is_weights_replica(entry) or not has_space:
                self._best_weights_digest = None
                path.unlink(missing_ok=True)
            elif record.is_revert and path.exists():
                pass  # A cancellation would return to the earlier best revision.
            elif record.best_weights.round_number != record.round_number:
                await self._copy_best_weights(record.best_weights, path)
            elif record.best_revision == record.parent_revision:  # The record has only a widening of its weights.
                self._best_weights_digest = None
                await asyncio.to_thread(shutil.copy, path.with_name(UNCONVERTED_WEIGHTS_FILE_NAME), path)

    def _is_replica(self) -> bool:
        return any(map(is_weights_replica, self._roster_entries.values()))

    async def _keep_round_copy(self, round_number: int) -> None:
        updates, self._applied_updates = self._applied_updates, {}
        if not self._is_replica():
            return
        if self._copy_download is None or self._copy_download.done():
            # A site that declines its rounds removes nothing before a training.
            await asyncio.to_thread(self.kept_rounds.remove_oldest_rounds, round_number, 0, self.options.max_disk_bytes)
            self._copy_download = start_task(self.kept_rounds.fetch_copies(self.pool, round_number, updates))
            await asyncio.wait([self._copy_download], timeout=COPY_WAIT_S)

    async def _keep_revert_target(self, revision: Revision) -> None:
        """Replace the copy of the best weights if ``revision`` completes a revert, while the site holds its target."""
        path, signed = self.store.work_directory / BEST_WEIGHTS_FILE_NAME, self.store.state.record
        if signed is not None and signed.message.is_revert and signed.message.round_number == revision.round_number:
            with suppress(OSError):
                if path.exists():
                    await self._copy_best_weights(signed.message.best_weights, path)

    async def _copy_best_weights(self, best: BlobRef, path: Path) -> None:
        if self.weights.digest == best.digest != self._best_weights_digest:
            await asyncio.to_thread(self.weights.copy_file, path)
            self._best_weights_digest = best.digest

    def _is_new_record(self, signed: Signed[RoundRecord]) -> bool:
        known, number = self.store.state.record, signed.message.round_number
        if known is not None and number == known.message.round_number and signed.message != known.message:
            self._returned_record = known.message
        return number > self._get_last_round() and (known is None or number >= known.message.round_number)

    async def wait_for_outcome(
        self, round_number: int, on_recovery: Callable[[], Awaitable[None]] | None = None
    ) -> RoundOutcome:
        """Return once the round has ended and its revision is final. The weights are downloaded meanwhile.

        ``on_recovery`` is awaited whenever the pool resumes with the round still open. Raises ``RoundAbandonedError``.
        """
        self.pool.connection.monitor.is_idle = False
        self.pool.connection.set_uploading(False)
        self.pool.connection.return_to_first_node()
        if self.store.state.record_epoch is UNSET and (epoch := self.witness.get_epoch()) is not None:
            await self.store.update_state(record_epoch=epoch)
        while True:
            outcome: RoundOutcome | None = await run_until_first(
                self._poll_outcome(round_number),
                self._wait_for_log(self._has_pool_recovered),
                self._start_prefetch(round_number),
            )
            if outcome is not None:
                return outcome
            status = await self._poll_round(round_number)
            if (known := self.store.state.record) is None:
                raise RoundAbandonedError(round_number)
            if status is not None and status.record is not None and status.record.message == known.message:
                if on_recovery is not None and status.phase != "ended":
                    await on_recovery()
            else:
                await asyncio.sleep(LAGGING_NODE_DELAY_S)

    async def _start_prefetch(self, round_number: int) -> Any:
        """Start to download the round's update as soon as the log has its entry. Runs until it is cancelled."""

        def find_revision() -> Revision | None:
            revision = next((entry.revision for entry in reversed(self.witness.log.entries) if entry.revision), None)
            is_expected = revision is not None and revision.round_number == round_number
            return revision if is_expected else None

        async def download_revision(revision: Revision) -> None:
            with suppress(
                CoframeError, OSError
            ):  # ``synchronize_weights`` repeats the download, and reports the error.
                await self._keep_revert_target(revision)
                await self._download_update(revision)

        await self._wait_for_log(find_revision)
        revision = find_revision()
        if self._prefetch is None and revision and self._find_update_chain(revision.weights, revision) == [revision]:
            self._prefetch = revision.weights, asyncio.create_task(download_revision(revision))
        await asyncio.Future()

    async def _finish_prefetch(self, weights: BlobRef | None) -> None:
        """Wait for a prefetch of ``weights``, and cancel any other."""
        if self._prefetch is not None:
            prefetched, task = self._prefetch
            if prefetched != weights:
                task.cancel()
            await asyncio.wait([task])
            self._prefetch = None

    async def _poll_outcome(self, round_number: int) -> RoundOutcome:
        while (outcome := await self.pool.get_outcome(round_number, MAX_WAIT_MS)) is None:
            await asyncio.sleep(LAGGING_NODE_DELAY_S)
        if (actual := outcome.result.message.round_number) != round_number:
            raise IntegrityError(f"the node sent the result of round {actual}, expected round {round_number}")
        return outcome

    async def apply_outcome(self, outcome: RoundOutcome) -> None:
        """Return once the site holds the verified weights of the newest revision that it knows.

        After a skipped round it keeps the weights that it has, because the next round may start from other ones.
        """
        await self.chain.follow_result(outcome.result, outcome.revision)
        saving = asyncio.create_task(self.chain.save_head())
        try:
            if outcome.revision is not None:
                await self._finish_prefetch(self.get_head().weights)
                await self._keep_revert_target(outcome.revision.message)
                await self.synchronize_weights(self.get_head().weights)
        finally:
            await saving

    def get_head(self) -> Revision:
        if self.chain.head is None:
            raise IntegrityError("the site has not verified any revision yet")
        return self.chain.head.message

    async def synchronize_weights(self, weights: BlobRef) -> None:
        """Download the updates that lead to ``weights``, or the whole model if that is smaller."""
        await self._finish_prefetch(weights)
        if self.weights.digest == weights.digest:
            return
        try:
            for revision in self._find_update_chain(weights):
                if revision == self.get_head():  # The nodes never evict its update, so the model is no alternative.
                    await self._download_update(revision)
                else:
                    await run_until_first(self._download_update(revision), self._raise_after_outage(revision))
        except (IntegrityError, RefusalError) as error:
            if isinstance(error, RefusalError) and error.reason.is_retryable and revision == self.get_head():
                raise
            logger.warning("the update failed; downloading the whole model", cause=str(error))
        if self.weights.digest != weights.digest:
            self.check_disk_limit(weights.size)
            await self.weights.download_weights(self.pool, weights)

    async def _raise_after_outage(self, revision: Revision) -> None:
        await self._wait_for_outage(0)
        raise UnavailableError(f"the pool answers, but does not serve the update of revision {revision.number}")

    async def _download_update(self, revision: Revision) -> None:
        if revision.update is not None:
            codec = get_round_format(revision.version).combining.update_codec
            record = self.store.state.record
            is_copied = self._is_replica() and record and record.message.round_number == revision.round_number
            self._applied_updates, output = {}, bytearray() if is_copied else None
            await self.weights.download_update(self.pool, codec, revision.update, revision.weights, output)
            if output is not None:
                self._applied_updates = {revision.update: output}

    def _find_update_chain(self, weights: BlobRef, *newer_revisions: Revision) -> list[Revision]:
        revisions, signed = [*self.chain.recent_revisions, *newer_revisions], self.store.state.record
        record = None if signed is None else signed.message
        return find_update_chain(revisions, record, self.weights.digest, weights)
