"""The read-only half of a site: it follows rounds and keeps the verified weights of the newest revision."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import structlog

from coframe.aggregation.assets import PoolAssets
from coframe.client.credentials import Credentials, save_node_urls
from coframe.client.transport import PoolClient
from coframe.concurrency.background import LatestJobRunner
from coframe.concurrency.tasks import run_until_first
from coframe.formats import get_round_format
from coframe.protocol.api import MAX_WAIT_MS, RosterEntry, RoundOutcome
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rollback import ROLLBACK_PATH, RollbackProof, is_record_ahead
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord
from coframe.protocol.signatures import Signed
from coframe.site.chain import LAGGING_NODE_DELAY_S, ChainFollower
from coframe.site.checkpoint_file import remove_checkpoint, update_checkpoint
from coframe.site.evidence import Evidence, ForkError, Violation, save_evidence
from coframe.site.options import SiteOptions
from coframe.site.state import SiteStore
from coframe.site.weights import WeightsFile
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME

ROSTER_COPY_COUNT = 32  # This many sites keep a checkpoint up to date, for a pool that is restored from a backup.
MIN_WAIT_MS = 1  # A request with a wait is answered without a metadata read.
FORK_REPORT_TIMEOUT_S = 10.0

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


def is_roster_replica(entry: RosterEntry) -> bool:
    """Select ``ROSTER_COPY_COUNT`` evenly spaced sites, or all sites of a smaller roster."""
    return entry.public_key is not None and entry.index * ROSTER_COPY_COUNT % entry.roster_size < ROSTER_COPY_COUNT


class PoolFollower:
    """Use as an async context manager. It holds the lock on ``directory`` until it is closed."""

    def __init__(self, directory: Path, credentials: Credentials, options: SiteOptions | None = None) -> None:
        self.options = options = options or SiteOptions()
        self.store = SiteStore(directory)
        self.pool = PoolClient(credentials, options.client)
        self.chain = ChainFollower(self.pool, self.store)
        self.weights = WeightsFile(self.store.work_directory)
        self._cache = options.cache
        self._roster_entries: dict[BlobRef, RosterEntry] = {}  # Of the newest roster only.
        self._checkpoint_update: asyncio.Task[None] | None = None
        self._last_round = self.store.state.last_committed_round
        self._best_weights_digest: str | None = None  # Of the copy that this process has made.
        self._start_check_id: str | None = None
        self._start_check_answers = LatestJobRunner("the pool's start check was not answered")
        self.pool.connection.on_start_check = self._answer_start_check
        if options.rank is not None:
            self.pool.connection.select_node(options.rank)

    async def __aenter__(self) -> Self:
        await asyncio.to_thread(self.weights.load_file)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._cancel_checkpoint_update()
        self.pool.connection.on_start_check = None
        self._start_check_answers.cancel_jobs()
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
        while True:
            status = await self.pool.get_round(self._last_round, MAX_WAIT_MS)
            await self._report_rollback(status.record)
            if (signed := status.record) is not None and self._is_new_record(signed):
                await self._adopt_record(signed, status.phase)
                loading = self._load_round(signed, status.phase)
                if current := await run_until_first(loading, self._wait_for_outage(signed.message.round_number)):
                    return current
            await asyncio.sleep(LAGGING_NODE_DELAY_S)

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

    async def _adopt_record(self, signed: Signed[RoundRecord], phase: str) -> None:
        async with self._report_fork():
            await self.chain.follow_record(signed)
        await self.chain.save_head(record=signed)
        # An ended round's addresses may be older than those that the site has learned since.
        if phase != "ended" and self.pool.connection.adopt_node_urls(signed.message.node_urls or ()):
            await asyncio.to_thread(save_node_urls, self.store.directory, self.pool.connection.node_urls)

    async def _load_round(self, signed: Signed[RoundRecord], phase: str) -> Round:
        record = signed.message
        entry = await self._load_roster_entry(record)
        await self._cancel_checkpoint_update()
        if is_roster_replica(entry):  # It needs a metadata quorum, which the training must not wait for.
            self._checkpoint_update = asyncio.create_task(self._update_checkpoint())
        elif entry.public_key is not None:
            await asyncio.to_thread(remove_checkpoint, self.store.directory)
        self.pool.connection.select_node(entry.index if self.options.rank is None else self.options.rank)
        config = await self._cache.get_config(self.pool, record.config)
        assets = await self._cache.get_assets(self.pool, config.assets)
        is_open = phase == "open" and record.parent_revision == self.get_head().number
        if is_open:
            await self.synchronize_weights(record.base_weights)
        self._last_round = record.round_number
        return Round(signed, config, assets, is_open, entry.public_key == self.pool.credentials.key.public_key)

    async def _report_rollback(self, current: Signed[RoundRecord] | None) -> None:
        """Show the site's newest messages to a node that is behind them. The node decides whether it only lags."""
        state = self.store.state
        if state.record is not None and is_record_ahead(state.record.message, current.message if current else None):
            with suppress(RefusalError):  # A node of an earlier release has no such endpoint.
                await self._send_proof(ROLLBACK_PATH)

    async def _send_proof(self, target: str) -> None:
        record, head = self.store.state.record, self.chain.head
        if await self.pool.request("POST", target, bool, RollbackProof(record, head)):
            logger.error("the pool has gone back before this round", round=record and record.message.round_number)

    def _answer_start_check(self, check_id: str) -> None:
        async def send_answer() -> None:
            try:
                await self._send_proof(f"{ROLLBACK_PATH}?check={check_id}")
            except RefusalError:
                self._start_check_id = None  # The next reply that names the check causes another attempt.
                raise

        if check_id != self._start_check_id:
            self._start_check_id = check_id
            self._start_check_answers.submit_job(send_answer)

    @asynccontextmanager
    async def _report_fork(self) -> AsyncIterator[None]:
        """Send the proof on a ``ForkError``: a pool can pass the site's round in skipped rounds, and lack its head."""
        try:
            yield
        except ForkError:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._report_rollback(None), FORK_REPORT_TIMEOUT_S)
            raise

    async def _update_checkpoint(self) -> None:
        try:
            await update_checkpoint(self.pool, self.store.directory)
        except (CoframeError, OSError) as error:
            logger.warning("the checkpoint was not updated", cause=str(error))

    async def _cancel_checkpoint_update(self) -> None:
        if (task := self._checkpoint_update) is not None:
            self._checkpoint_update = None
            task.cancel()
            await asyncio.wait([task])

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
            if is_roster_replica(entry):
                await self._copy_roster(record)
            self._roster_entries = {record.roster: entry}
        return self._roster_entries[record.roster]

    async def _keep_best_weights(self, record: RoundRecord, round_size: int) -> None:
        """Copy the best weights while the site holds them. After a restore, no other copy may exist."""
        path, limit = self.store.work_directory / BEST_WEIGHTS_FILE_NAME, self.options.max_disk_bytes
        entry = self._roster_entries.get(record.roster)
        has_space = limit is None or round_size + record.best_weights.size <= limit
        with suppress(OSError):
            if entry is None or not is_roster_replica(entry) or not has_space:
                self._best_weights_digest = None
                path.unlink(missing_ok=True)
            elif not (record.is_revert and path.exists()):  # A cancellation would return to the earlier best revision.
                await self._copy_best_weights(record.best_weights, path)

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

    async def _copy_roster(self, record: RoundRecord) -> None:
        if get_round_format(record.version).records.hides_sites:
            await asyncio.to_thread(self.store.remove_roster)
            return
        try:
            await asyncio.to_thread(self.store.save_roster, await self._cache.get_roster(self.pool, record.roster))
        except RefusalError as error:
            if error.reason != Reason.FORBIDDEN:  # A later round has another roster, or the pool was upgraded.
                raise

    def _is_new_record(self, signed: Signed[RoundRecord]) -> bool:
        known, number = self.store.state.record, signed.message.round_number
        if known is not None and number == known.message.round_number and signed.message != known.message:
            if ZERO_DIGEST in (known.message.secret_hash, signed.message.secret_hash):
                self._last_round = max(self._last_round, number)  # A restored pool's placeholder for a lost round.
                return False
            description = f"the pool signed two different records for round {number}"
            evidence = Evidence(Violation.REISSUED_ROUND, description, records=(known, signed))
            self._last_round = max(self._last_round, number)
            logger.error(description, evidence=str(save_evidence(self.store.directory, evidence)))
        return number > self._last_round and (known is None or number >= known.message.round_number)

    async def wait_for_outcome(self, round_number: int) -> RoundOutcome:
        if self._checkpoint_update is not None:
            await asyncio.shield(self._checkpoint_update)
        self.pool.connection.return_to_first_node()
        while (outcome := await self.pool.get_outcome(round_number, MAX_WAIT_MS)) is None:
            with suppress(RefusalError):  # A pool that has gone back has not opened the round, and so does not end it.
                await self._report_rollback((await self.pool.get_round(0, MIN_WAIT_MS)).record)
            await asyncio.sleep(LAGGING_NODE_DELAY_S)
        if (actual := outcome.result.message.round_number) != round_number:
            raise IntegrityError(f"the node sent the result of round {actual}, expected round {round_number}")
        return outcome

    async def apply_outcome(self, outcome: RoundOutcome) -> None:
        """Return once the site holds the verified weights of the newest revision that it knows.

        After a skipped round it keeps the weights that it has, because the next round may start from other ones.
        """
        async with self._report_fork():
            await self.chain.follow_result(outcome.result, outcome.revision)
        saving = asyncio.create_task(self.chain.save_head())
        try:
            if outcome.revision is not None:
                await self._keep_revert_target(outcome.revision.message)
                await self.synchronize_weights(self.get_head().weights)
        finally:
            await saving

    def get_head(self) -> Revision:
        if self.chain.head is None:
            raise IntegrityError("the site has not verified any revision yet")
        return self.chain.head.message

    async def synchronize_weights(self, weights: BlobRef) -> None:
        """Download one update if that is enough, and otherwise the whole model."""
        if self.weights.digest == weights.digest:
            return
        head = self.get_head()
        if head.weights == weights and head.update is not None and self._has_base_weights(head):
            try:
                codec = get_round_format(head.version).combining.update_codec
                await self.weights.download_update(self.pool, codec, head.update, weights)
                return
            except (IntegrityError, RefusalError) as error:
                if isinstance(error, RefusalError) and error.reason != Reason.NOT_FOUND:
                    raise
                logger.warning("the update failed; downloading the whole model", cause=str(error))
        self.check_disk_limit(weights.size)
        await self.weights.download_weights(self.pool, weights)

    def _has_base_weights(self, revision: Revision) -> bool:
        known = {recent.number: recent.weights for recent in self.chain.recent_revisions}
        if (record := self.store.state.record) is not None:
            known[record.message.base_revision] = record.message.base_weights  # Converted, after an upgrade.
        base = known.get(revision.base_revision)
        return base is not None and (base.digest, base.size) == (self.weights.digest, revision.weights.size)
