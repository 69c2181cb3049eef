"""Blocking file operations on byte ranges, and the threads that run them."""

import asyncio
import errno
import fcntl
import mmap
import os
import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError

MIN_DIRECT_SIZE = 1 << 18
_DIRECT_FLAG = getattr(os, "O_DIRECT", 0)
_OWN_NAME = re.compile(r"(removed-)?[0-9a-f]+(-[0-9a-f]+)*(\.k[0-9])?")
STORAGE_FULL_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
# A bad sector, a failed checksum of the file system (EBADMSG on ext4 and XFS), or its corrupt metadata (EUCLEAN).
DAMAGE_ERRORS = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


def _disable_wakeup_preemption() -> None:
    """A thread that preempts the event loop when it wakes only waits for the GIL, at the cost of two switches."""
    with suppress(AttributeError, OSError):  # The policy is specific to Linux.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


# Separate pools, so that hashing and encoding never queue behind fsyncs.
_DISK_THREADS = ThreadPoolExecutor(32, "blob-disk", _disable_wakeup_preemption)
# Bulk writes wait here and not in the device queue, where each fsync, etcd's included, would wait behind them.
_BULK_WRITE_THREADS = ThreadPoolExecutor(2, "blob-write", _disable_wakeup_preemption)
_COMPUTE_THREADS = ThreadPoolExecutor(8, "blob-compute", _disable_wakeup_preemption)
_OPERATION_IDS = count()
_RUNNING_OPERATION_IDS: set[int] = set()


def get_oldest_operation_id() -> int | None:
    """Identify the function that these threads have run for the longest, even if its caller was cancelled."""
    return min(_RUNNING_OPERATION_IDS.copy(), default=None)


async def run_disk_task(function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    """Run a function that waits for the disk."""
    return await _run_in_executor(_DISK_THREADS, function, *arguments)


async def run_bulk_write(function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    """Run a function that writes a chunk, without an fsync."""
    return await _run_in_executor(_BULK_WRITE_THREADS, function, *arguments)


async def run_compute_task(function: Callable[[*Arguments], Result], *arguments: *Arguments) -> Result:
    """Run a function that works on memory or on the page cache."""
    return await _run_in_executor(_COMPUTE_THREADS, function, *arguments)


async def _run_in_executor(
    executor: ThreadPoolExecutor, function: Callable[[*Arguments], Result], *arguments: *Arguments
) -> Result:
    """An ``OSError`` becomes a retryable refusal."""

    def run_operation() -> Result:
        _RUNNING_OPERATION_IDS.add(operation_id := next(_OPERATION_IDS))
        try:
            return function(*arguments)
        finally:
            _RUNNING_OPERATION_IDS.remove(operation_id)

    try:
        return await asyncio.get_running_loop().run_in_executor(executor, run_operation)
    except OSError as error:
        if error.errno in STORAGE_FULL_ERRORS:
            raise RefusalError(Reason.STORAGE_FULL, f"the node's disk refused a write: {error.strerror}") from error
        raise UnavailableError(f"a file operation of the blob store failed: {error.strerror}") from error


@contextmanager
def convert_damage_errors() -> Iterator[None]:
    """Raise ``IntegrityError`` for a read that fails because the file is damaged."""
    try:
        yield
    except OSError as error:
        if error.errno not in DAMAGE_ERRORS:
            raise
        raise IntegrityError(f"the file is unreadable: {error.strerror}") from error


@contextmanager
def open_descriptor(path: Path | str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o666)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def open_locked_file(path: Path, flags: int, operation: int) -> Iterator[int]:
    """Hold an ``flock`` of the file that ``path`` names. Raises ``FileNotFoundError`` if it is renamed meanwhile."""
    with open_descriptor(path, flags) as descriptor:
        fcntl.flock(descriptor, operation)
        if not os.path.samestat(os.fstat(descriptor), path.stat()):
            raise FileNotFoundError(f"{path} was replaced while its lock was awaited")
        yield descriptor


def write_range(path: Path, offset: int, data: memoryview, *, is_direct: bool = False) -> None:
    """Write into an existing file. ``is_direct`` bypasses the page cache where the file system allows it."""
    _transfer_range(os.pwritev, path, os.O_WRONLY, offset, data, is_direct)


def write_parts(descriptor: int, data: memoryview, trailer: bytes, *, is_direct: bool) -> None:
    """Write ``data`` and then ``trailer`` from offset 0, in few system calls, each of which releases the GIL."""
    offset = 0
    if is_direct and len(data) >= MIN_DIRECT_SIZE:
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, _DIRECT_FLAG)
            offset = os.pwritev(descriptor, [data[: len(data) - len(data) % mmap.PAGESIZE]], 0)
        except OSError as error:
            if error.errno != errno.EINVAL:  # No direct I/O on this file system, or an unaligned buffer.
                raise
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    while offset < len(data) + len(trailer):
        offset += os.pwritev(descriptor, [data[offset:], trailer[max(0, offset - len(data)) :]], offset)


def read_range(path: Path, offset: int, output: memoryview, *, is_direct: bool = False) -> None:
    """Fill ``output``. Raises ``IntegrityError`` if the file is too short or unreadable."""
    with convert_damage_errors():
        _transfer_range(os.preadv, path, os.O_RDONLY, offset, output, is_direct)


def _transfer_range(
    transfer: Callable[[int, list[memoryview], int], int],
    path: Path,
    flags: int,
    offset: int,
    buffer: memoryview,
    is_direct: bool,
) -> None:
    start = end = 0  # Of the part of ``buffer`` that is transferred directly: whole pages of the file.
    if is_direct and len(buffer) >= MIN_DIRECT_SIZE:
        start = end = -offset % mmap.PAGESIZE
        pages = buffer[start : len(buffer) - (offset + len(buffer)) % mmap.PAGESIZE]
        try:
            with open_descriptor(path, flags | _DIRECT_FLAG) as descriptor:
                end += transfer(descriptor, [pages], offset + start)
        except OSError as error:
            if error.errno != errno.EINVAL:  # No direct I/O on this file system, or an unaligned buffer.
                raise
    if end - start == len(buffer):
        return
    with open_descriptor(path, flags) as descriptor:
        for position, limit in ((0, start), (end, len(buffer))):
            while position < limit:
                byte_count = transfer(descriptor, [buffer[position:limit]], offset + position)
                if byte_count == 0:
                    raise IntegrityError(f"{path.name} ends at byte {offset + position}, expected {offset + limit}")
                position += byte_count


def list_names(directory: Path) -> list[str]:
    """Return only names that the store can have created, so that it never deletes or parses an operator's file."""
    try:
        return list(filter(_OWN_NAME.fullmatch, os.listdir(directory)))
    except FileNotFoundError:
        return []
