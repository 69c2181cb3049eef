"""Bundles: a pool's signed history and every blob that it names, in a directory. See ``docs/formats/bundle.md``."""

import asyncio
import mmap
import os
import re
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Literal, TypeVar

from coframe.client.transport import PoolClient
from coframe.concurrency.tasks import map_concurrently
from coframe.formats.base_weights import list_converted_weights
from coframe.formats.growth import find_revision_model
from coframe.protocol.blobs import BlobKind, BlobRef, verify_blob
from coframe.protocol.encoding import Bytes, Digest, HashedMessage, decode_message, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord, RoundReport, RoundResult
from coframe.protocol.signatures import Signed, verify_message
from coframe.replay.pool_history import (
    PoolHistory,
    ProgressCallback,
    fetch_history,
    is_round_aborted,
    is_round_lost,
    list_genesis_blobs,
    list_replayed_blobs,
    list_verdict_inputs,
)
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    fsync_files,
    write_file_atomically,
)

MANIFEST_NAME = "manifest.json"
BLOB_DIRECTORY_NAME = "blobs"
DOWNLOAD_CONCURRENCY = 8
MISSING_INPUT_REASONS = (Reason.NOT_FOUND, Reason.FORBIDDEN)
MAX_MANIFEST_SIZE = 512 << 20  # About 350,000 rounds: 10 years of the default schedule.
# A round's directory, and in it a blob, a partial download or a temporary file of an atomic write.
_BLOB_PATH_PATTERN = re.compile(r"\d{6,}(/\.?[0-9a-f]{64}((\.[0-9a-f]+)?\.(partial|tmp))?)?")

T = TypeVar("T")


class BundleManifest(HashedMessage, frozen=True):
    """The exporter's signature fixes where the history starts and ends, which no signature of the pool does."""

    hash_domain = "BundleManifest"

    history: PoolHistory
    exporter: Digest
    version: Literal[1] = 1


class Bundle:
    """A bundle whose manifest is intact. Every read checks the hash and raises ``IntegrityError`` with the file."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        manifest = _read_manifest(directory / MANIFEST_NAME)
        self.exporter = manifest.exporter
        self.history = manifest.history
        self.pool = self.history.pool
        self.revisions = list(self.history.revisions)
        self.results = list(self.history.results)

    def read_blob(self, blob: BlobRef) -> Bytes:
        return read_bundle_blob(self.directory, blob)

    def read_report(self, result: RoundResult) -> RoundReport:
        return decode_message(self.read_blob(result.report), RoundReport)

    def check_no_other_blobs(self, expected_blobs: Iterable[BlobRef]) -> None:
        expected_paths = {get_blob_path(self.directory, blob) for blob in expected_blobs}
        for path in sorted((self.directory / BLOB_DIRECTORY_NAME).glob("*/[!.]*")):
            if path not in expected_paths:
                raise IntegrityError(f"{path} belongs to no round in the manifest")


def get_blob_path(directory: Path, blob: BlobRef) -> Path:
    return directory / BLOB_DIRECTORY_NAME / f"{blob.round_number:06d}" / blob.digest


def read_bundle_blob(directory: Path, blob: BlobRef) -> Bytes:
    return _map_verified_file(get_blob_path(directory, blob), blob)


async def _download_file(client: PoolClient, blob: BlobRef, path: Path) -> None:
    try:
        await client.download_file(blob, path)
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND or not blob.round_number:
            raise
        advice = (
            f"if retention has deleted round {blob.round_number}, pass a later --first-round, and if a restore has "
            "lost its deltas, --allow-lost-rounds"
        )
        raise RefusalError(error.reason, f"{error.message}; {advice}") from error


async def _list_indirect_blobs(
    record: RoundRecord, history: PoolHistory, read_config: Callable[[BlobRef], Awaitable[PoolConfig]]
) -> list[BlobRef]:
    """Return what a replay of the round reads beside the blobs of its report. A widening reads no genesis assets."""
    config = await read_config(record.config)
    revisions = [revision for revision, _ in list_converted_weights(record, history.revisions, config)]
    blobs = [*config.list_blobs(), *(revision.weights for revision in revisions)]
    if any(find_revision_model(revision, config) is None for revision in revisions):
        blobs.append((await read_config(history.revisions[0].message.config)).assets)
    return blobs


async def export_bundle(
    client: PoolClient,
    directory: Path,
    link_directories: Sequence[Path] = (),
    on_progress: ProgressCallback | None = None,
    first_round: int = 1,
    last_round: int | None = None,
    allows_lost_rounds: bool = False,
) -> PoolHistory:
    """Write an owner-only bundle to ``directory``, or resume an interrupted export. The manifest is written last.

    A blob with an intact copy under ``link_directories`` is hard-linked instead of downloaded. With
    ``allows_lost_rounds``, the bundle omits the payloads and answers that the pool lacks.
    """
    if has_unrelated_files(directory):
        raise CoframeError(f"{directory} is not empty; choose a new directory for the bundle")
    history = await fetch_history(client, first_round, last_round)
    key = client.credentials.key
    manifest = encode_message(key.sign_message(BundleManifest(history, key.public_key)))
    if len(manifest) > MAX_MANIFEST_SIZE:
        raise CoframeError(
            f"the manifest would have {len(manifest):,} bytes, and the limit is {MAX_MANIFEST_SIZE:,}; "
            "export fewer rounds with --first-round and --last-round"
        )
    link_sources = await asyncio.to_thread(_index_files_by_digest, link_directories)
    saved_paths: set[Path] = set()

    async def save_blob(blob: BlobRef) -> None:
        path = get_blob_path(directory, blob)
        if path not in saved_paths:
            saved_paths.add(path)
            if not await asyncio.to_thread(_reuse_local_copy, blob, path, link_sources.get(blob.digest, [])):
                await _download_file(client, blob, path)

    async def save_optional_blob(blob: BlobRef, reasons: Sequence[Reason] = MISSING_INPUT_REASONS) -> None:
        try:
            await save_blob(blob)
        except RefusalError as error:
            if error.reason not in reasons:
                raise
            saved_paths.remove(get_blob_path(directory, blob))

    async def save_replayed_blob(blob: BlobRef) -> None:
        is_optional = allows_lost_rounds and blob.kind == BlobKind.SUBMISSION
        await save_optional_blob(blob, [Reason.NOT_FOUND] * is_optional)

    async def save_message(blob: BlobRef, message_type: type[T]) -> T:
        await save_blob(blob)
        return decode_message(get_blob_path(directory, blob).read_bytes(), message_type)

    await map_concurrently(save_blob, list_genesis_blobs(history), DOWNLOAD_CONCURRENCY)
    for index, result in enumerate(history.results):
        report = await save_message(result.message.report, RoundReport)
        if not is_round_lost(result.message):
            blobs = list_replayed_blobs(report)
            if is_round_aborted(report):
                inputs = list_verdict_inputs(report, await save_message(report.record.config, PoolConfig))
                await map_concurrently(save_optional_blob, inputs, DOWNLOAD_CONCURRENCY)
            else:
                blobs += await _list_indirect_blobs(
                    report.record, history, partial(save_message, message_type=PoolConfig)
                )
            await map_concurrently(save_replayed_blob, blobs, DOWNLOAD_CONCURRENCY)
        if on_progress is not None:
            on_progress(index + 1, len(history.results))

    # An interrupted export can leave partial downloads, and blobs of rounds outside this range.
    for path in (directory / BLOB_DIRECTORY_NAME).glob("*/" + "[0-9a-f]" * 64 + "*"):
        if path not in saved_paths:
            path.unlink()
    await asyncio.to_thread(fsync_files, saved_paths)  # A durable manifest must not name a blob that is not.
    write_file_atomically(directory / MANIFEST_NAME, manifest, PRIVATE_FILE_MODE)
    return history


def has_unrelated_files(directory: Path) -> bool:
    """Return whether ``directory`` holds more than the blobs of an interrupted export or backup."""
    blob_directory = directory / BLOB_DIRECTORY_NAME
    return any(path != blob_directory for path in directory.glob("[!.]*")) or not all(
        _BLOB_PATH_PATTERN.fullmatch(path.relative_to(blob_directory).as_posix()) for path in blob_directory.rglob("*")
    )


def check_manifest_size(path: Path) -> None:
    if (size := path.stat().st_size) > MAX_MANIFEST_SIZE:
        raise IntegrityError(f"{path} has {size:,} bytes; the limit for a manifest is {MAX_MANIFEST_SIZE:,}")


def _read_manifest(path: Path) -> BundleManifest:
    try:
        check_manifest_size(path)
        data = path.read_bytes()
        signed = decode_message(data, Signed[BundleManifest])
        manifest = verify_message(signed, signed.message.exporter)
    except (FileNotFoundError, NotADirectoryError) as error:
        raise IntegrityError(f"{path} is missing: this is not a bundle, or its export did not finish") from error
    except RefusalError as error:
        raise IntegrityError(f"{path} is modified or truncated: {error.message}") from error
    if encode_message(signed) != data:
        raise IntegrityError(f"{path} is modified: it is not in the canonical encoding")
    return manifest


def _map_verified_file(path: Path, blob: BlobRef) -> Bytes:
    try:
        with path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if size else b"")
        verify_blob(blob, data)
    except FileNotFoundError as error:
        raise IntegrityError(f"{path} is missing") from RefusalError(Reason.NOT_FOUND, str(error))
    except IntegrityError as error:
        raise IntegrityError(f"{path} is {'truncated' if size < blob.size else 'modified'}: {error}") from error
    return data


def _index_files_by_digest(directories: Sequence[Path]) -> dict[str, list[Path]]:
    paths: dict[str, list[Path]] = {}
    for directory in directories:
        # Unlike rglob, walk skips a directory that a running node deletes meanwhile.
        for path in (Path(parent, name) for parent, _, names in os.walk(directory) for name in names):
            for part in path.name.replace("-", ".").split("."):
                if len(part) == 64:
                    paths.setdefault(part, []).append(path)
    return paths


def _reuse_local_copy(blob: BlobRef, path: Path, link_sources: Sequence[Path]) -> bool:
    """Return whether ``path`` holds the blob, from an earlier export or as a new hard link."""
    if not path.parent.exists():
        create_directory(path.parent, PRIVATE_DIRECTORY_MODE)
    for source in (path, *link_sources):
        try:
            if source != path:
                os.link(source, path)
            _map_verified_file(path, blob)
        except (IntegrityError, OSError):
            path.unlink(missing_ok=True)
        else:
            return True
    return False
