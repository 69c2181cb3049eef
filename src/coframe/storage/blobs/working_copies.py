"""The segments of uploads on one node's disk, for resumption, replication and evaluation. All methods block.

They are a cache: they are never fsynced, and never count toward the storage invariant. A segment is an immutable file.
The segments of one directory do not overlap, so an upload takes no more space than its size, however often it is sent.
"""

import fcntl
import os
import re
import secrets
import shutil
import time
from contextlib import suppress
from pathlib import Path

import structlog

from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.storage.blobs.directory_size import GROWING_DIRECTORY_NAME
from coframe.storage.blobs.file_io import list_names, open_locked_file
from coframe.storage.blobs.segments import Segment, describe_segment, list_gaps
from coframe.storage.blobs.space import SpaceMonitor, WriteClass
from coframe.storage.blobs.stripe_files import StripeFiles

# An upload may have this many segments, and one more for each BYTES_PER_EXTRA_SEGMENT. Each takes an inode and a block.
BASE_SEGMENT_LIMIT = 256
BYTES_PER_EXTRA_SEGMENT = 32 << 10
MAX_EMPTY_AGE_S = 60.0
_SEGMENT_NAME = re.compile(r"([0-9]+)-([1-9][0-9]*)-([0-9]+)-([0-9]+)")
_TEMPORARY_NAME = "0"
_OBSOLETE_DIRECTORY_NAME = "working-v1"

logger = structlog.get_logger()


class WorkingCopies:
    """An ``upload_key`` is a hexadecimal digest. A mirror holds the segments that another node has received."""

    def __init__(self, blobs_directory: Path, space: SpaceMonitor) -> None:
        self._space = space
        self._directory = blobs_directory / GROWING_DIRECTORY_NAME
        self._uploads_directory = self._directory / "uploads"
        self._mirrors_directory = self._directory / "mirrors"
        self._complete_directory = self._directory / "complete"
        self.stripe_files = StripeFiles(self._directory, space)
        space.drop_cached_files = self._drop_cached_files

    def create_directories(self) -> None:
        for directory in (self._directory, self._uploads_directory, self._mirrors_directory, self._complete_directory):
            directory.mkdir(exist_ok=True)
        self.stripe_files.create_directories()

    def list_segments(self, upload_key: str, includes_mirror: bool = False) -> list[Segment]:
        mirrored = _list_segments(self._mirrors_directory / upload_key) if includes_mirror else []
        return _list_segments(self._uploads_directory / upload_key) + mirrored

    def store_range(
        self, upload_key: str, blob: BlobRef, start: int, data: memoryview, write_class: WriteClass
    ) -> list[Segment]:
        """Store the parts of ``data`` that the upload lacks, and return them."""
        return self._store_range(self._uploads_directory / upload_key, blob, start, data, write_class)

    def store_mirrored_range(self, upload_key: str, blob: BlobRef, start: int, data: memoryview) -> None:
        """A mirror evicts no other file, and is evicted when any other write needs its space."""
        if (available := self._space.measure_free_bytes() - self._space.reserved_bytes) < blob.size:
            message = f"a mirror of {blob.size} bytes does not fit: {available} bytes are free outside the reserve"
            raise RefusalError(Reason.STORAGE_FULL, message)
        self._store_range(self._mirrors_directory / upload_key, blob, start, data, WriteClass.NEW_PAYLOAD)

    def read_segment(self, upload_key: str, segment: Segment) -> memoryview:
        """Return the checked content, out of the upload or its mirror. The refusal is ``NOT_FOUND``."""
        data = allocate_buffer(segment.size)
        for parent in (self._uploads_directory, self._mirrors_directory):
            with suppress(FileNotFoundError, IntegrityError):
                self._read_checked_file(parent / upload_key, segment, data)
                return data
        raise RefusalError(Reason.NOT_FOUND, f"the upload has no intact segment at offset {segment.start}")

    def read_range(self, upload_key: str, start: int, output: memoryview) -> None:
        """Fill ``output``. Raises ``IntegrityError`` for a damaged segment, and ``OFFSET_MISMATCH`` for a gap."""
        self._read_range(self._uploads_directory / upload_key, start, output)

    def complete_mirror(self, upload_key: str, blob: BlobRef, prefix_size: int, suffix: memoryview) -> memoryview:
        """Return the verified blob: ``prefix_size`` bytes of the mirror, then ``suffix``. Else ``OFFSET_MISMATCH``."""
        if prefix_size + len(suffix) == blob.size:
            data = allocate_buffer(blob.size)
            data[prefix_size:] = suffix
            with suppress(IntegrityError):
                self._read_range(self._mirrors_directory / upload_key, 0, data[:prefix_size])
                if hash_bytes(data) == blob.digest:  # Another stream of the site may have mirrored other bytes.
                    self._remove_directory(self._mirrors_directory / upload_key)
                    return data
        raise RefusalError(Reason.OFFSET_MISMATCH, f"the mirror lacks the first {prefix_size} bytes of {blob.digest}")

    def _read_range(self, directory: Path, start: int, output: memoryview) -> None:
        end = start + len(output)
        segments = [segment for segment in _list_segments(directory) if segment.start < end and segment.end > start]
        with suppress(FileNotFoundError):
            if not list_gaps(segments, start, end):
                for segment in segments:
                    first, last = max(start, segment.start), min(end, segment.end)
                    target = output[first - start : last - start]
                    if len(target) == segment.size:
                        self._read_checked_file(directory, segment, target)
                    else:
                        self._read_checked_file(directory, segment, content := allocate_buffer(segment.size))
                        target[:] = content[first - segment.start : last - segment.start]
                return
        raise RefusalError(Reason.OFFSET_MISMATCH, f"this node no longer has bytes {start} to {end} of the upload")

    def complete_upload(self, upload_key: str, blob: BlobRef) -> None:
        """Make the upload readable by ``read_blob``."""
        try:
            (self._uploads_directory / upload_key).rename(self._get_complete_directory(blob))
        except OSError:  # Another stream was first, or another upload has the same content.
            self.discard_upload(upload_key)

    def discard_upload(self, upload_key: str, includes_mirror: bool = False) -> None:
        self._remove_directory(self._uploads_directory / upload_key)
        if includes_mirror:
            self._remove_directory(self._mirrors_directory / upload_key)

    def store_blob(self, blob: BlobRef, data: memoryview, write_class: WriteClass) -> None:
        """Store a complete upload of one segment. Until its file is complete, ``read_blob`` finds another hash."""
        with suppress(FileExistsError):
            (directory := self._get_complete_directory(blob)).mkdir()
            path = directory / _format_name(describe_segment(blob.round_number, 0, data))
            self._write_file(path, data, write_class)

    def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content in private memory, or None if there is no intact working copy."""
        directory = self._get_complete_directory(blob)
        if list_gaps(segments := _list_segments(directory), 0, blob.size) or not segments:
            return None
        data = allocate_buffer(blob.size)
        with suppress(OSError, IntegrityError):
            for segment in segments:
                self.stripe_files.read_file(directory / _format_name(segment), data[segment.start : segment.end])
            if hash_bytes(data) == blob.digest:
                return data
        return None

    def release(self, *blobs: BlobRef) -> None:
        for directory in map(self._get_complete_directory, blobs):
            if os.access(directory, os.F_OK):
                self._remove_directory(directory)

    def collect_ended_rounds(self, last_ended_round: int) -> None:
        shutil.rmtree(self._directory.with_name(_OBSOLETE_DIRECTORY_NAME), ignore_errors=True)
        self.stripe_files.collect_unlinked_files()
        for parent in (self._uploads_directory, self._mirrors_directory, self._complete_directory):
            for directory in (parent / name for name in list_names(parent)):
                with suppress(OSError):
                    if segments := _list_segments(directory):
                        is_obsolete = segments[0].round_number <= last_ended_round
                    else:  # It is being created or removed, or a crash has left it so.
                        is_obsolete = time.time() - directory.stat().st_mtime > MAX_EMPTY_AGE_S
                    if is_obsolete:
                        self._remove_directory(directory)

    def _store_range(
        self, directory: Path, blob: BlobRef, start: int, data: memoryview, write_class: WriteClass
    ) -> list[Segment]:
        with suppress(FileExistsError):
            directory.mkdir()
        try:
            with open_locked_file(directory, os.O_RDONLY, fcntl.LOCK_EX):
                stored, added = _list_segments(directory), list[Segment]()
                for first, last in list_gaps(stored, start, start + len(data)):
                    if len(stored) + len(added) >= (limit := BASE_SEGMENT_LIMIT + blob.size // BYTES_PER_EXTRA_SEGMENT):
                        raise RefusalError(Reason.UPLOAD_LIMIT, f"the upload has {limit} segments, which is the limit")
                    part = data[first - start : last - start]
                    added.append(describe_segment(blob.round_number, first, part))
                    self._write_file(directory / _TEMPORARY_NAME, part, write_class)
                    os.rename(directory / _TEMPORARY_NAME, directory / _format_name(added[-1]))
                return added
        except FileNotFoundError as error:  # The site causes this, so it must not count as a failure of the node.
            raise RefusalError(Reason.OFFSET_MISMATCH, "another stream has just ended this upload") from error

    def _write_file(self, path: Path, data: memoryview, write_class: WriteClass) -> None:
        self.stripe_files.create_file(path, len(data), write_class)
        self.stripe_files.write_file(path, data)

    def _read_checked_file(self, directory: Path, segment: Segment, output: memoryview) -> None:
        path = directory / _format_name(segment)
        with suppress(IntegrityError):
            self.stripe_files.read_file(path, output)
            if segment.has_content(output):
                return
        logger.warning("corrupt_segment", path=str(path))
        path.unlink()  # Recycling would pass a bad sector to the next upload.
        raise IntegrityError(f"bytes {segment.start} to {segment.end} of the upload were damaged on this node's disk")

    def _remove_directory(self, directory: Path) -> None:
        """Recycle or delete the files of ``directory``."""
        # The rename is atomic, so a new upload with the same key never shares the directory with its removal.
        removed_directory = self._complete_directory / f"removed-{secrets.token_hex(16)}"
        with suppress(OSError):  # What a failed removal leaves is collected when the round has ended.
            directory.rename(removed_directory)
            for path in list(removed_directory.iterdir()):
                self.stripe_files.remove_file(path)
            removed_directory.rmdir()

    def _drop_cached_files(self) -> bool:
        """Delete the pool of files or, failing that, one mirror, or one working copy that the pieces can rebuild."""
        if self.stripe_files.delete_pool():
            return True
        for parent in (self._mirrors_directory, self._complete_directory):
            for name in list_names(parent):
                shutil.rmtree(parent / name, ignore_errors=True)
                if not (parent / name).exists():
                    return True
        return False

    def _get_complete_directory(self, blob: BlobRef) -> Path:
        return self._complete_directory / f"{blob.round_number}-{blob.digest}-{blob.size}"


def _format_name(segment: Segment) -> str:
    return f"{segment.start}-{segment.size}-{segment.round_number}-{segment.checksum}"


def _list_segments(directory: Path) -> list[Segment]:
    matches = map(_SEGMENT_NAME.fullmatch, list_names(directory))
    return [Segment(*map(int, match.groups())) for match in matches if match]
