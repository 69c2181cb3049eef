"""Checksums and parity of a pending round's files.

An answer from a damaged trace would fail the audit, as a forgery does, and an unanswered audit is an offense too.
"""

import errno
import os
import shutil
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import NamedTuple

import numpy as np
import structlog
from blake3 import blake3
from numpy.typing import NDArray

from coframe.aggregation.threads import map_in_threads
from coframe.protocol.encoding import Count, Digest, Message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically
from coframe.storage.record_file import read_record, write_record

CHECKSUMS_FILE_NAMES = ("checksums.json", "checksums-copy.json")
PARITY_FILE_NAME = "parity.bin"
STEP_RECORD_FILE_NAMES = ("tensors.bin", "leaves.bin")  # A prover that trains again needs neither.
_READ_SIZE = 1 << 22
_MIN_FREE_SIZE = 1 << 20  # The parity leaves this much for `state.json`, which the audit requires.
_BLOCK_SIZE = 4096
_MAX_DAMAGED_RANGE_COUNT = 4  # A repair hashes the segment once for each subset of the ranges.

logger = structlog.get_logger()


class FileVersion(NamedTuple):
    inode: int
    modified_at_ns: int


class _Segment(Message, frozen=True):
    name: str
    offset: Count
    size: Count
    digest: Digest


def _hash_range(path: Path, offset: int, size: int, thread_count: int, parity: NDArray[np.uint8] | None = None) -> str:
    """Return the digest of ``size`` bytes at ``offset``, and XOR them into the start of ``parity``."""
    hasher = blake3(max_threads=thread_count)
    with path.open("rb") as file:
        file.seek(offset)
        for start in range(0, size, _READ_SIZE):
            hasher.update(chunk := file.read(min(_READ_SIZE, size - start)))
            if parity is not None:
                parity[start : start + len(chunk)] ^= np.frombuffer(chunk, np.uint8)
    return hasher.hexdigest()


def _raise_unless_damage(error: OSError) -> None:
    """The caller retries after any other error, such as a lack of file descriptors."""
    if error.errno not in (errno.ENOENT, errno.EIO):
        raise error


def save_trace_checksums(directory: Path, thread_count: int, max_disk_size: int) -> None:
    """Store the digest of each segment, and the XOR of all segments if the disk and ``max_disk_size`` have room.

    Only the step records have several segments, so the parity restores any other file as a whole.
    """
    sizes = {path.name: path.stat().st_size for path in sorted(directory.iterdir())}
    segment_size = max(size for name, size in sizes.items() if name not in STEP_RECORD_FILE_NAMES)
    parity, segments = np.zeros(segment_size, np.uint8), []
    for name, file_size in sizes.items():
        for offset in range(0, file_size, segment_size):
            size = min(segment_size, file_size - offset)
            digest = _hash_range(directory / name, offset, size, thread_count, parity)
            segments.append(_Segment(name, offset, size, digest))
    path, copy_path = (directory / name for name in CHECKSUMS_FILE_NAMES)
    write_record(path, segments, copy_path=copy_path)
    # The site also holds the base weights and the best weights, of which each fits in one segment.
    if sum(sizes.values()) + 3 * segment_size <= max_disk_size:
        with suppress(OSError):
            if shutil.disk_usage(directory).free >= segment_size + _MIN_FREE_SIZE:
                write_file_atomically(directory / PARITY_FILE_NAME, parity.data, PRIVATE_FILE_MODE)


def _load_segments(directory: Path) -> tuple[_Segment, ...]:
    """Return the segments in the order of their offsets within each file. A sample's directory has none."""
    path, copy_path = (directory / name for name in CHECKSUMS_FILE_NAMES)
    with suppress(FileNotFoundError):
        remedy = "it has no intact copy, so the site does not answer the audit"
        return read_record(path, tuple[_Segment, ...], copy_path=copy_path, remedy=remedy)
    return ()


def _is_intact(directory: Path, segment: _Segment, thread_count: int) -> bool:
    try:
        return _hash_range(directory / segment.name, segment.offset, segment.size, thread_count) == segment.digest
    except OSError as error:
        _raise_unless_damage(error)
        return False


def _list_damaged_segments(directory: Path, segments: Sequence[_Segment], thread_count: int) -> list[_Segment]:
    """Reading is as slow as hashing, so each thread takes a whole segment."""
    results = map_in_threads(partial(_is_intact, directory, thread_count=1), segments, thread_count)
    return [segment for segment, is_intact in zip(segments, results, strict=True) if not is_intact]


def _remove_foreign_errors(directory: Path, damaged: _Segment, content: NDArray[np.uint8], thread_count: int) -> bool:
    """Remove the errors of other segments from ``content``, the XOR of those and the parity. Return False on failure.

    ``content`` differs from the stored segment wherever any segment is damaged. The digest selects among those ranges.
    """
    errors = content.copy()
    _hash_range(directory / damaged.name, damaged.offset, damaged.size, thread_count, errors)
    is_damaged = np.maximum.reduceat(errors, np.arange(0, len(errors), _BLOCK_SIZE)) > 0
    bounds = np.flatnonzero(np.diff(is_damaged, prepend=False, append=False)) * _BLOCK_SIZE
    ranges = [slice(start, stop) for start, stop in bounds.reshape(-1, 2)]
    if len(ranges) > _MAX_DAMAGED_RANGE_COUNT:
        return False
    for subset in (subset for count in range(1, len(ranges)) for subset in combinations(ranges, count)):
        for part in subset:
            content[part] ^= errors[part]
        if hash_bytes(content.data) == damaged.digest:
            return True
        for part in subset:
            content[part] ^= errors[part]
    return False


def _restore_segment(directory: Path, damaged: _Segment, segments: Iterable[_Segment], thread_count: int) -> bool:
    """Return False if the parity or another segment is damaged at the same offsets, or in too many ranges."""
    content, path = np.zeros(damaged.size, np.uint8), directory / damaged.name
    ranges = [(other.name, other.offset, min(other.size, damaged.size)) for other in segments if other != damaged]
    try:
        for name, offset, size in [(PARITY_FILE_NAME, 0, damaged.size), *ranges]:
            _hash_range(directory / name, offset, size, thread_count, content)
        is_restored = hash_bytes(content.data) == damaged.digest
        if not is_restored and not _remove_foreign_errors(directory, damaged, content, thread_count):
            return False
    except OSError as error:
        _raise_unless_damage(error)
        return False
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE), "wb") as file:
        file.seek(damaged.offset)
        file.write(content.data)  # After a crash, the next process checks and restores it again.
    logger.warning("a damaged file was restored from the parity", path=str(path))
    return True


def restore_trace(directory: Path, thread_count: int, is_needed: Callable[[str], bool] = lambda _: True) -> bool:
    """Restore a damaged file whose name satisfies ``is_needed``. Return False if such a step record remains damaged.

    Raises ``IntegrityError`` with the path of any other needed file that remains damaged.
    """
    segments, has_step_records = _load_segments(directory), True
    for segment in _list_damaged_segments(directory, [item for item in segments if is_needed(item.name)], thread_count):
        is_step_record = segment.name in STEP_RECORD_FILE_NAMES
        if (is_step_record and not has_step_records) or _restore_segment(directory, segment, segments, thread_count):
            continue
        if not is_step_record:
            raise IntegrityError(
                f"{directory / segment.name} is missing or does not match its checksum, and {PARITY_FILE_NAME} cannot "
                "restore it, so the site does not answer the audit"
            )
        logger.warning("training again in place of a damaged file", path=str(directory / segment.name))
        has_step_records = False
    for name, size in {segment.name: segment.offset + segment.size for segment in segments}.items():
        with suppress(FileNotFoundError):
            if (directory / name).stat().st_size > size:
                os.truncate(directory / name, size)
    return has_step_records


def read_file_versions(directory: Path, is_needed: Callable[[str], bool]) -> dict[str, FileVersion]:
    """Return the version of each file that has a checksum and whose name satisfies ``is_needed``."""
    versions = {}
    for name in filter(is_needed, {segment.name for segment in _load_segments(directory)}):
        with suppress(FileNotFoundError):
            status = (directory / name).stat()
            versions[name] = FileVersion(status.st_ino, status.st_mtime_ns)
    return versions


def find_changed_file(directory: Path, thread_count: int, versions: dict[str, FileVersion]) -> Path | None:
    """Return a file of ``versions`` that is damaged, or was written since: a write can have been undone."""
    segments = [segment for segment in _load_segments(directory) if segment.name in versions]
    if damaged := _list_damaged_segments(directory, segments, thread_count):
        return directory / damaged[0].name
    current_versions = read_file_versions(directory, versions.__contains__)
    return next((directory / name for name in versions if current_versions.get(name) != versions[name]), None)
