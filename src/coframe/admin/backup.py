"""A backup: the pool's records and blobs, without any key. ``docs/formats/backup.md`` specifies it."""

import asyncio
import random
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import IO, Any, Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.admin.events import download_events, read_event_records
from coframe.client.absent_blobs import is_absent_from_majority
from coframe.client.transport import PoolClient
from coframe.concurrency.tasks import map_concurrently
from coframe.protocol.api import PoolSettings
from coframe.protocol.backups import BACKUP_STATE_PATH, BackupState
from coframe.protocol.blobs import BlobKind, BlobRef, verify_blob
from coframe.protocol.encoding import (
    Count,
    Digest,
    HashedMessage,
    Message,
    decode_message,
    encode_message,
    hash_bytes,
    hash_message,
)
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.events import Event
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import LOG_SYNC_PATH, LogSegment, LogUpdate, WitnessReport, check_segment
from coframe.protocol.retention_window import RetentionWindow, build_retention_window
from coframe.protocol.rounds import Revision, RoundReport
from coframe.protocol.signatures import Signature, Signed
from coframe.protocol.snapshots import list_source_blobs, list_update_chain
from coframe.protocol.trust import TrustRoot
from coframe.replay.bundle import DOWNLOAD_CONCURRENCY, get_blob_path, has_unrelated_files
from coframe.replay.history_checks import check_chain, locate_errors
from coframe.replay.pool_history import PoolHistory, ProgressCallback, fetch_history, is_round_lost
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    is_path_present,
    lock_file,
    read_message_file,
    write_file_atomically,
)

MANIFEST_NAME = "backup.json"
EVENTS_NAME = "events.json"
LOCK_FILE_NAME = ".backup.lock"
# Each run hashes every record and required blob, and this many bytes of the other files of earlier runs.
SCRUB_BYTES = 1 << 30


class BackupManifest(HashedMessage, frozen=True):
    hash_domain = "BackupManifest"

    history: PoolHistory
    members: tuple[Member, ...]
    settings: PoolSettings
    opened_round: Count  # The newest round that had opened when ``members`` and ``settings`` were read.
    has_submissions: bool
    version: Literal[1] = 1
    signature: Signature | UnsetType = UNSET  # The pool's, of a ``BackupState``. Releases before 0.4.0 gave none.
    signer: Digest | UnsetType = UNSET  # The key of ``signature``, unless that is the pool's ID.
    expired_round: Count | UnsetType = UNSET  # This and the next field are those of ``BackupState``.
    retention_round_count: Count | UnsetType = UNSET
    log: LogSegment | UnsetType = UNSET  # Releases before 0.5.0 had none.
    lost_report_rounds: tuple[Count, ...] | UnsetType = UNSET  # The pool itself had lost their reports.

    def verify_signature(self, trust_root: TrustRoot) -> None:
        """Raise ``IntegrityError`` if the manifest has a signature that no key of the pool has made."""
        if self.signature is not UNSET:
            state = BackupState(
                self.members, self.settings, self.opened_round, self.expired_round, self.retention_round_count
            )
            signed = Signed(state, self.signature, self.signer)
            try:
                trust_root.verify_stored_message(signed)
                if self.log is not UNSET:
                    trust_root.verify_stored_message(self.log.head)
                    check_segment(self.log, self.history.pool)
            except RefusalError as error:
                raise IntegrityError(
                    "the backup's members, settings or log are not those that the pool signed"
                ) from error


class _ManifestFile(Message, frozen=True):
    manifest: BackupManifest
    manifest_hash: Digest


class Backup:
    """A backup whose manifest and chain are intact. ``manifest`` replaces the one in ``directory``."""

    def __init__(self, directory: Path, manifest: BackupManifest | None = None) -> None:
        self.directory = directory
        self.manifest = manifest or _read_manifest(directory / MANIFEST_NAME)
        history = self.manifest.history
        self._revisions = {signed.message.number: signed.message for signed in history.revisions}
        self._lost_rounds = {item.message.round_number for item in history.results if is_round_lost(item.message)}

    def list_weight_sources(self, revision: Revision) -> list[BlobRef]:
        """Return the snapshot and the updates that give the weights of ``revision``, or else those weights."""
        chain = list_update_chain(self._revisions, revision)
        return list_source_blobs(chain, self._lost_rounds) or [revision.weights]

    def list_weight_files(self, revision: Revision) -> list[BlobRef]:
        """Return the blobs from which a restore gets the weights of ``revision``."""
        has_weights = is_path_present(get_blob_path(self.directory, revision.weights))
        return [revision.weights] if has_weights else self.list_weight_sources(revision)

    def list_required_revisions(self) -> list[Revision]:
        """Return the genesis, and the base and best revisions of the next round."""
        last_report = self.read_last_report()
        best_revision = self._revisions[last_report.best_revision if last_report else 0]
        return [self._revisions[0], self.get_base_revision(), best_revision]

    def read_blob(self, blob: BlobRef) -> bytes:
        return _read_verified_blob(self.directory, blob)

    def read_events(self) -> dict[str, list[Event]]:
        """Return the events by metadata key. No signature covers them, and releases before 0.5.0 saved none."""
        if not is_path_present(path := self.directory / EVENTS_NAME):
            return {}
        with path.open("rb") as file:
            return dict(read_event_records(file, path))

    def read_last_report(self) -> RoundReport | None:
        results = self.manifest.history.results
        return decode_message(self.read_blob(results[-1].message.report), RoundReport) if results else None

    def read_retention_window(self, expired_round: int) -> RetentionWindow:
        """Return the window after ``expired_round``, or an earlier and so larger one if its first report is lost."""
        results, lost_rounds = self.manifest.history.results, set(self.manifest.lost_report_rounds or ())
        while expired_round + 1 in lost_rounds:
            expired_round -= 1
        if not 0 < expired_round < len(results):
            return RetentionWindow()
        report = decode_message(self.read_blob(results[expired_round].message.report), RoundReport)
        return build_retention_window(report)

    def get_base_revision(self) -> Revision:
        """Return the revision whose weights the next round would start from."""
        revert_to = self.manifest.settings.revert_to
        return self.manifest.history.revisions[-1 if revert_to is None else revert_to].message

    def list_required_blobs(self) -> list[BlobRef]:
        """Return the blobs without which a restored pool could not run its next round."""
        history, settings, last_report = self.manifest.history, self.manifest.settings, self.read_last_report()
        blobs = [blob for revision in self.list_required_revisions() for blob in self.list_weight_files(revision)]
        if last_report and last_report.revision and last_report.revision.update:
            blobs.append(last_report.revision.update)  # The next round's momentum.
        if last_report and not is_round_lost(history.results[-1].message):
            blobs += [last_report.record.config, last_report.record.roster]  # The restored pool serves this record.
        for config in _list_configs(history, settings):
            blobs += [config, *decode_message(self.read_blob(config), PoolConfig).list_blobs()]
        return blobs + self._list_reports()

    def _list_reports(self) -> list[BlobRef]:
        lost_rounds = set(self.manifest.lost_report_rounds or ())
        results = (signed.message for signed in self.manifest.history.results)
        return [result.report for result in results if result.round_number not in lost_rounds]

    def list_blobs(self) -> list[BlobRef]:
        """Return the blobs in the backup. Raises ``IntegrityError`` if a required one is missing."""
        blobs = self.list_required_blobs()
        for blob in blobs:
            if not (path := get_blob_path(self.directory, blob)).exists():
                raise IntegrityError(f"{path} is missing from the backup")
        configs = _list_revision_configs(self.manifest.history)
        for blob in self._list_reports():
            report = decode_message(self.read_blob(blob), RoundReport)
            blobs += report.list_blobs()
            configs.add(report.record.config)
        for config in configs:
            blobs += [config, *_list_config_blobs(self.directory, config)]
        return [blob for blob in dict.fromkeys(blobs) if is_path_present(get_blob_path(self.directory, blob))]


def _list_configs(history: PoolHistory, settings: PoolSettings) -> list[BlobRef]:
    """Return the first and the next configuration."""
    return [history.revisions[0].message.config, settings.config]


def _list_revision_configs(history: PoolHistory) -> set[BlobRef]:
    """No report names the configuration of a revision that a restore has recovered."""
    return {revision.message.config for revision in history.revisions}


def _list_config_blobs(directory: Path, config: BlobRef) -> list[BlobRef]:
    """Return the assets and the withheld episodes of ``config``, or nothing if the backup has no intact copy of it."""
    with suppress(FileNotFoundError, IntegrityError):
        return decode_message(_read_verified_blob(directory, config), PoolConfig).list_blobs()
    return []


def _read_manifest(path: Path) -> BackupManifest:
    if not path.exists():
        raise IntegrityError(f"{path} is missing: this is not a backup, or its first run did not finish")
    stored = read_message_file(path, _ManifestFile)
    if (actual_hash := hash_message(stored.manifest)) != stored.manifest_hash:
        raise IntegrityError(f"{path} is damaged: it has hash {actual_hash}, expected {stored.manifest_hash}")
    with locate_errors(str(path)):
        check_chain(stored.manifest.history)
    return stored.manifest


def _read_verified_blob(directory: Path, blob: BlobRef) -> bytes:
    path = get_blob_path(directory, blob)
    with locate_errors(str(path)):
        data = path.read_bytes()
        verify_blob(blob, data)
    return data


def _count_saved_rounds(directory: Path, history: PoolHistory, has_submissions: bool) -> int:
    """Return how many rounds an earlier backup in ``directory`` has requested."""
    if not (directory / MANIFEST_NAME).exists():
        if has_unrelated_files(directory):
            raise CoframeError(f"{directory} is neither empty nor a backup; choose another directory")
        return 0
    previous = Backup(directory).manifest
    saved_results, results = ([signed.message for signed in item.results] for item in (previous.history, history))
    if previous.history.pool != history.pool or results[: len(saved_results)] != saved_results:
        raise CoframeError(f"the history in {directory} is not a prefix of this pool's; choose another directory")
    return len(saved_results) if previous.has_submissions or not has_submissions else 0


class _BlobCopier:
    """Downloads each blob of which ``directory`` has no intact copy."""

    def __init__(self, client: PoolClient, directory: Path, has_submissions: bool) -> None:
        self._client, self._directory, self._has_submissions = client, directory, has_submissions
        self.window = RetentionWindow()  # The pool is not asked for what this does not need.
        self.undeleted = RetentionWindow()  # An earlier, shorter retention may have deleted what this does not need.
        self._has_timed_out = False
        self._verified_blobs: set[BlobRef] = set()  # Without submissions, which only one report names.
        self._remaining_scrub_bytes = SCRUB_BYTES
        self.missing_blobs: set[BlobRef] = set()  # Without submissions too.
        self.missing_submission_count = 0

    def _has_intact_copy(self, blob: BlobRef, is_sampled: bool) -> bool:
        with suppress(OSError, IntegrityError):
            if is_sampled and blob.kind is not BlobKind.RECORD:
                if self._remaining_scrub_bytes <= 0:
                    return get_blob_path(self._directory, blob).stat().st_size == blob.size
                self._remaining_scrub_bytes -= blob.size
            _read_verified_blob(self._directory, blob)
            self._record_verified(blob)
            return True
        return False

    def _record_verified(self, blob: BlobRef) -> None:
        if blob.kind is not BlobKind.SUBMISSION:
            self._verified_blobs.add(blob)

    async def _is_blob_deleted(self, blob: BlobRef) -> bool:
        return not self.undeleted.is_needed(blob) or await is_absent_from_majority(self._client, blob)

    async def _fetch_blob(self, blob: BlobRef, path: Path) -> bool:
        """While a node is down, the download of each deleted blob would take the retry timeout, so only one does."""
        if self._has_timed_out and await self._is_blob_deleted(blob):
            return False
        try:
            await self._client.download_file(blob, path, is_durable=True)
        except UnavailableError:
            if not await self._is_blob_deleted(blob):
                raise
            self._has_timed_out = True
            return False
        return True

    async def _download_blob(self, blob: BlobRef) -> bool:
        """Return False if the pool does not have ``blob``. That may be temporary, so the next run asks again."""
        path = get_blob_path(self._directory, blob)
        await asyncio.to_thread(create_directory, path.parent, PRIVATE_DIRECTORY_MODE)
        try:
            is_saved = await self._fetch_blob(blob, path)
        except RefusalError as error:
            is_withheld = error.reason is Reason.FORBIDDEN and blob.round_number > 0  # From a later reader.
            if is_withheld and blob.kind is BlobKind.RECORD:
                message = f"a backup needs every report, so use an administrator's credentials: {error.message}"
                raise RefusalError(Reason.FORBIDDEN, message) from error
            if error.reason is not Reason.NOT_FOUND and not (is_withheld and blob.kind is BlobKind.SUBMISSION):
                raise
            is_saved = False
        if not is_saved:
            if blob.kind is BlobKind.SUBMISSION:
                self.missing_submission_count += 1
            else:
                self.missing_blobs.add(blob)
            return False
        self._record_verified(blob)
        return True

    async def save_blobs(self, blobs: Iterable[BlobRef], is_saved_round: bool = False) -> None:
        selected = [
            blob
            for blob in dict.fromkeys(blobs)
            if blob not in self._verified_blobs and blob not in self.missing_blobs
            if self._has_submissions or blob.kind is not BlobKind.SUBMISSION
        ]
        absent = await asyncio.to_thread(
            lambda: [blob for blob in selected if not self._has_intact_copy(blob, is_saved_round)]
        )
        submissions = [blob for blob in absent if blob.kind is BlobKind.SUBMISSION and self.window.is_needed(blob)]
        self.missing_submission_count += sum(not self.window.is_needed(blob) for blob in absent)
        others = [blob for blob in absent if blob.kind is not BlobKind.SUBMISSION]
        await map_concurrently(self._download_blob, others, DOWNLOAD_CONCURRENCY)
        if is_saved_round:  # Retention deletes a whole round, so a sample spares a request for each of its blobs.
            random.shuffle(submissions)
            sample, submissions = submissions[:DOWNLOAD_CONCURRENCY], submissions[DOWNLOAD_CONCURRENCY:]
            if not any(await map_concurrently(self._download_blob, sample, DOWNLOAD_CONCURRENCY)):
                self.missing_submission_count += len(submissions)
                return
        await map_concurrently(self._download_blob, submissions, DOWNLOAD_CONCURRENCY)

    async def save_required_blobs(self, blobs: list[BlobRef]) -> None:
        await self.save_blobs(blobs)
        if lost_blob := next((blob for blob in blobs if blob in self.missing_blobs), None):
            content = "the weights" if lost_blob.kind is BlobKind.REVISION else "a record"
            raise IntegrityError(
                f"this backup could not be restored, because the pool has lost {content} of round "
                f"{lost_blob.round_number} (blob {lost_blob.digest}); any earlier backup in {self._directory} is "
                "unchanged"
            )

    async def save_config(self, config: BlobRef) -> None:
        await self.save_blobs([config])
        await self.save_blobs(_list_config_blobs(self._directory, config))


async def _fetch_backup_state(client: PoolClient) -> Signed[BackupState]:
    return await client.request_signed("GET", BACKUP_STATE_PATH, Signed[BackupState], lambda signed: [signed])


async def _fetch_log(client: PoolClient) -> LogSegment:
    def list_signed(update: LogUpdate) -> list[Signed[Any]]:
        return [] if update.segment is None else [update.segment.head]

    update = await client.request_signed("POST", LOG_SYNC_PATH, LogUpdate, list_signed, WitnessReport(None, None))
    if update.segment is None:
        raise UnavailableError("the pool's nodes restarted during the backup, so any earlier backup is unchanged")
    check_segment(update.segment, client.credentials.identity.pool_id)
    return update.segment


async def _fetch_manifest(client: PoolClient, directory: Path, has_submissions: bool) -> BackupManifest:
    state = (signed := await _fetch_backup_state(client)).message
    history = await fetch_history(client)
    with locate_errors(f"this backup could not be restored, so any earlier one in {directory} is unchanged"):
        await asyncio.to_thread(check_chain, history)
    return BackupManifest(
        history,
        state.members,
        state.settings,
        state.opened_round,
        has_submissions,
        signature=signed.signature,
        signer=signed.signer,
        expired_round=state.expired_round,
        retention_round_count=state.retention_round_count,
        log=await _fetch_log(client),  # Last, so that a restore never adopts a log that is behind the history.
    )


async def _save_blobs(client: PoolClient, backup: Backup, on_progress: ProgressCallback | None) -> int:
    """Complete every round of ``backup`` and its manifest, and return how many blobs the pool does not have."""
    manifest, history = backup.manifest, backup.manifest.history
    saved_count = _count_saved_rounds(backup.directory, history, manifest.has_submissions)
    copier = _BlobCopier(client, backup.directory, manifest.has_submissions)

    async def fetch_window(expired_round: int) -> RetentionWindow:
        while 0 < expired_round < len(history.results):
            await copier.save_blobs([first_report := history.results[expired_round].message.report])
            if first_report not in copier.missing_blobs:
                break
            expired_round -= 1
        return backup.read_retention_window(expired_round)

    # After a restore with a longer retention, the pool has rounds up to ``manifest.expired_round`` again.
    deleted_round, retention_count = manifest.expired_round or 0, manifest.retention_round_count or len(history.results)
    copier.window = await fetch_window(min(deleted_round, max(0, len(history.results) - retention_count)))
    copier.undeleted = await fetch_window(deleted_round)
    await copier.save_blobs(references := copier.window.references | copier.undeleted.references)
    await copier.save_required_blobs(_list_configs(history, manifest.settings))
    configs = _list_revision_configs(history)
    # The new rounds come first, because retention may delete them. The random order spreads the scrub over all rounds.
    results = [*history.results[saved_count:], *random.sample(history.results[:saved_count], saved_count)]
    revisions = (signed.message for signed in history.revisions)
    rebuilt_revisions = [item for item in revisions if backup.list_weight_sources(item) != [item.weights]]
    omitted_blobs = {revision.weights for revision in rebuilt_revisions} | references
    for index, result in enumerate(results):
        # With its archive, a pool loses the reports that it has evicted. A restored pool runs without them too.
        is_required = result is history.results[-1]
        await (copier.save_required_blobs if is_required else copier.save_blobs)([result.message.report])
        if result.message.report in copier.missing_blobs:
            continue
        report = decode_message(backup.read_blob(result.message.report), RoundReport)
        blobs = (blob for blob in report.list_blobs() if blob not in omitted_blobs)
        await copier.save_blobs(blobs, is_saved_round=result.message.round_number <= saved_count)
        configs.add(report.record.config)
        if on_progress is not None:
            on_progress(index + 1, len(results))
    lost_rounds = tuple(
        item.message.round_number for item in history.results if item.message.report in copier.missing_blobs
    )
    backup.manifest = replace(manifest, lost_report_rounds=lost_rounds or UNSET)
    for config in configs:
        await copier.save_config(config)
    for revision in backup.list_required_revisions():  # The files of earlier runs were only sampled so far.
        await copier.save_blobs(backup.list_weight_sources(revision))
    for revision in rebuilt_revisions:
        if not copier.missing_blobs.isdisjoint(backup.list_weight_sources(revision)):
            await copier.save_blobs([revision.weights], is_saved_round=revision.round_number <= saved_count)
    await copier.save_required_blobs(backup.list_required_blobs())
    return len(copier.missing_blobs) + copier.missing_submission_count


def _hash_manifest_file(directory: Path) -> str | None:
    with suppress(FileNotFoundError):
        return hash_bytes((directory / MANIFEST_NAME).read_bytes())
    return None


def _swap_manifest(directory: Path, expected_hash: str | None, manifest: BackupManifest, events: IO[bytes]) -> bool:
    """Write ``manifest``, unless another run has replaced the file that had ``expected_hash``."""
    content = encode_message(_ManifestFile(manifest, hash_message(manifest)))
    with lock_file(directory / LOCK_FILE_NAME):
        if _hash_manifest_file(directory) != expected_hash:
            return False
        write_file_atomically(directory / MANIFEST_NAME, content, PRIVATE_FILE_MODE)
        events.seek(0)
        write_file_atomically(directory / EVENTS_NAME, iter(events), PRIVATE_FILE_MODE)
        return True


async def write_backup(
    client: PoolClient, directory: Path, has_submissions: bool = True, on_progress: ProgressCallback | None = None
) -> tuple[BackupManifest, int]:
    """Create, update or repair a backup. Returns its manifest, and how many blobs both it and the pool lack.

    The manifest is replaced last, so an interrupted or failed update leaves the previous backup intact. If another run
    has replaced it meanwhile, this one reads the pool again.
    """
    while True:
        previous_hash = _hash_manifest_file(directory)
        backup = Backup(directory, await _fetch_manifest(client, directory, has_submissions))
        try:
            missing_count = await _save_blobs(client, backup, on_progress)
        except CoframeError:
            if _hash_manifest_file(directory) == previous_hash:
                raise
            continue
        with tempfile.TemporaryFile(dir=directory) as events:
            await download_events(client, events)
            if await asyncio.to_thread(_swap_manifest, directory, previous_hash, backup.manifest, events):
                return backup.manifest, missing_count
