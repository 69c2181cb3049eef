"""A backup: the pool's records and blobs, without any key. ``docs/formats/backup.md`` specifies it."""

import asyncio
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from coframe.concurrency.tasks import map_concurrently
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobKind, BlobRef, verify_blob
from coframe.protocol.encoding import Count, Digest, Message, decode_message, encode_message, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision, RoundReport
from coframe.replay.bundle import DOWNLOAD_CONCURRENCY, check_manifest_size, get_blob_path, has_unrelated_files
from coframe.replay.history_checks import check_chain, locate_errors
from coframe.replay.pool_history import PoolHistory, ProgressCallback, fetch_history
from coframe.site.transport import PoolClient
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    read_message_file,
    write_file_atomically,
)

MANIFEST_NAME = "backup.json"


class BackupManifest(Message, frozen=True):
    history: PoolHistory
    members: tuple[Member, ...]
    settings: PoolSettings
    opened_round: Count  # The newest round that had opened. Only a later roster is newer than ``members``.
    has_submissions: bool
    version: Literal[1] = 1


class _ManifestFile(Message, frozen=True):
    manifest: BackupManifest
    manifest_hash: Digest


class Backup:
    """A backup whose manifest and chain are intact. ``manifest`` replaces the one in ``directory``."""

    def __init__(self, directory: Path, manifest: BackupManifest | None = None) -> None:
        self.directory = directory
        self.manifest = manifest or _read_manifest(directory / MANIFEST_NAME)

    def read_blob(self, blob: BlobRef) -> bytes:
        return _read_verified_blob(self.directory, blob)

    def read_last_report(self) -> RoundReport | None:
        results = self.manifest.history.results
        return decode_message(self.read_blob(results[-1].message.report), RoundReport) if results else None

    def get_base_revision(self) -> Revision:
        """Return the revision whose weights the next round would start from."""
        revert_to = self.manifest.settings.revert_to
        return self.manifest.history.revisions[-1 if revert_to is None else revert_to].message

    def list_required_blobs(self) -> list[BlobRef]:
        """Return the blobs without which a restored pool could not run its next round."""
        history, settings, last_report = self.manifest.history, self.manifest.settings, self.read_last_report()
        numbers = [0, self.get_base_revision().number, last_report.best_revision if last_report else 0]
        blobs = [history.revisions[number].message.weights for number in numbers]
        if last_report and last_report.revision and last_report.revision.update:
            blobs.append(last_report.revision.update)  # The next round's momentum.
        for config in _list_configs(history, settings):
            blobs += [config, *decode_message(self.read_blob(config), PoolConfig).list_blobs()]
        return blobs + [result.message.report for result in history.results]

    def list_blobs(self) -> list[BlobRef]:
        """Return the blobs in the backup. Raises ``IntegrityError`` if a required one is missing."""
        blobs = self.list_required_blobs()
        for blob in blobs:
            if not (path := get_blob_path(self.directory, blob)).exists():
                raise IntegrityError(f"{path} is missing from the backup")
        for result in self.manifest.history.results:
            report = decode_message(self.read_blob(result.message.report), RoundReport)
            blobs += [*report.list_blobs(), *_list_config_blobs(self.directory, report)]
        return [blob for blob in dict.fromkeys(blobs) if get_blob_path(self.directory, blob).exists()]


def _list_configs(history: PoolHistory, settings: PoolSettings) -> list[BlobRef]:
    """Return the first and the next configuration."""
    return [history.revisions[0].message.config, settings.config]


def _list_config_blobs(directory: Path, report: RoundReport) -> list[BlobRef]:
    """Return the assets and the withheld episodes of a round, which a later configuration may have replaced."""
    return decode_message(_read_verified_blob(directory, report.record.config), PoolConfig).list_blobs()


def _read_manifest(path: Path) -> BackupManifest:
    if not path.exists():
        raise IntegrityError(f"{path} is missing: this is not a backup, or its first run did not finish")
    check_manifest_size(path)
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
    """Return how many rounds an earlier backup in ``directory`` has completed."""
    if not (directory / MANIFEST_NAME).exists():
        if has_unrelated_files(directory):
            raise CoframeError(f"{directory} is neither empty nor a backup; choose another directory")
        return 0
    previous = Backup(directory).manifest
    saved_results = previous.history.results
    if previous.history.pool != history.pool or history.results[: len(saved_results)] != saved_results:
        raise CoframeError(f"the history in {directory} is not a prefix of this pool's; choose another directory")
    return len(saved_results) if previous.has_submissions or not has_submissions else 0


async def write_backup(
    client: PoolClient, directory: Path, has_submissions: bool = True, on_progress: ProgressCallback | None = None
) -> tuple[BackupManifest, int]:
    """Create or update a backup. Returns its manifest, and how many blobs of the new rounds the pool no longer has.

    The manifest is replaced last, so an interrupted or failed update leaves the previous backup intact.
    """
    members, settings = await client.list_members(), await client.get_settings()
    history, record = await fetch_history(client), (await client.get_round()).record
    saved_round_count = _count_saved_rounds(directory, history, has_submissions)
    missing_blobs: set[BlobRef] = set()

    async def save_blob(blob: BlobRef) -> None:
        path = get_blob_path(directory, blob)
        if path.exists():
            return
        try:
            data = await client.download_blob(blob)
        except RefusalError as error:
            # Retention, or an earlier restore, may have removed anything but a record.
            if error.reason is not Reason.NOT_FOUND or blob.kind is BlobKind.RECORD:
                raise
            missing_blobs.add(blob)
            return
        await asyncio.to_thread(create_directory, path.parent, PRIVATE_DIRECTORY_MODE)
        await asyncio.to_thread(write_file_atomically, path, data, PRIVATE_FILE_MODE)

    async def save_blobs(blobs: Iterable[BlobRef]) -> None:
        selected = [blob for blob in dict.fromkeys(blobs) if has_submissions or blob.kind is not BlobKind.SUBMISSION]
        await map_concurrently(save_blob, selected, DOWNLOAD_CONCURRENCY)

    await save_blobs(_list_configs(history, settings))
    new_results = history.results[saved_round_count:]
    for index, result in enumerate(new_results):
        await save_blob(result.message.report)
        report = decode_message(_read_verified_blob(directory, result.message.report), RoundReport)
        await save_blobs(report.list_blobs())
        await save_blobs(_list_config_blobs(directory, report))
        if on_progress is not None:
            on_progress(index + 1, len(new_results))
    opened_round = record.message.round_number if record else 0
    manifest = BackupManifest(history, tuple(members), settings, opened_round, has_submissions)
    required_blobs = Backup(directory, manifest).list_required_blobs()
    await save_blobs(required_blobs)
    if lost_blob := next((blob for blob in required_blobs if blob in missing_blobs), None):
        raise IntegrityError(
            f"this backup could not be restored, because the pool has lost the weights of round "
            f"{lost_blob.round_number} (blob {lost_blob.digest}); any earlier backup in {directory} is unchanged"
        )
    stored = _ManifestFile(manifest, hash_message(manifest))
    write_file_atomically(directory / MANIFEST_NAME, encode_message(stored), PRIVATE_FILE_MODE)
    return manifest, len(missing_blobs)
