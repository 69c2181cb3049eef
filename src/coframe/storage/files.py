"""Durable file operations."""

import fcntl
import os
import secrets
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.errors import IntegrityError, RefusalError

MEMBER_MARKER_FILE_NAME = "credentials.json"  # Only a member's directory has it.
PRIVATE_FILE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700
FSYNC_THREAD_COUNT = 16  # Concurrent fsyncs share one commit of the file system's journal.
LOCK_POLL_INTERVAL_S = 0.001
_MAX_MEMBER_FILE_DEPTH = 3

T = TypeVar("T")


def is_path_present(path: Path | str) -> bool:
    """Raises each ``OSError`` but ``ENOENT``. ``Path.exists`` hides some, and from Python 3.14 all."""
    try:
        os.stat(path)
    except FileNotFoundError:
        return False
    return True


def fsync_directory(directory: Path | str) -> None:
    """Make the creations, renames and deletions of the entries of ``directory`` durable."""
    _fsync_path(directory, os.O_DIRECTORY)


def _fsync_path(path: Path | str, flags: int = 0) -> None:
    descriptor = os.open(path, os.O_RDONLY | flags)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def assign_member_owner(path: Path, descriptor: int | None = None) -> None:
    """If root has created ``path`` within another user's member directory, give it to that user.

    A service could not read what a command under ``sudo`` wrote. The user must own the credentials and their
    directory. ``descriptor`` is that of the open ``path``.
    """
    if os.geteuid() != 0:
        return
    for directory in path.absolute().parents[:_MAX_MEMBER_FILE_DEPTH]:
        with suppress(FileNotFoundError):
            owner = (directory / MEMBER_MARKER_FILE_NAME).lstat()
            if 0 != owner.st_uid == directory.stat().st_uid:
                if descriptor is None:
                    os.lchown(path, owner.st_uid, owner.st_gid)
                else:
                    os.fchown(descriptor, owner.st_uid, owner.st_gid)
            return


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Durably create ``directory`` and its missing parents. ``mode`` applies to each new directory."""
    if not directory.parent.is_dir():
        create_directory(directory.parent, mode)
    is_new = not directory.is_dir()
    directory.mkdir(mode, exist_ok=True)
    if is_new:
        assign_member_owner(directory)
    # Also if it existed: another process may have created it without reaching its own fsync yet.
    fsync_directory(directory.parent)


def create_private_file(path: Path) -> None:
    """Create an empty file. Raises ``FileExistsError``."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, PRIVATE_FILE_MODE), "wb") as file:
        assign_member_owner(path, file.fileno())


def write_file_atomically(path: Path, data: Bytes | Iterator[bytes], mode: int = 0o666) -> None:
    """Durably replace ``path``. After a crash, it has either its old content or all of ``data``.

    The file has the permissions ``mode``, less the umask, before it has any content.
    """
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}.tmp")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            assign_member_owner(path, file.fileno())
            file.writelines(data if isinstance(data, Iterator) else [data])
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    fsync_directory(path.parent)


def write_files(directory: Path, contents: Mapping[str, Bytes], mode: int) -> None:
    """Durably write many small files, by name. After a crash, any of them may be missing or torn."""
    for name, data in contents.items():
        (directory / name).unlink(missing_ok=True)  # An existing file would keep its permissions.
        with open(os.open(directory / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(data)
    with ThreadPoolExecutor(FSYNC_THREAD_COUNT) as executor:
        list(executor.map(_fsync_path, (directory / name for name in contents)))
    fsync_directory(directory)


def fsync_files(paths: Collection[Path]) -> None:
    """Make the content and the directory entry of each of ``paths`` durable."""
    with ThreadPoolExecutor(FSYNC_THREAD_COUNT) as executor:
        list(executor.map(_fsync_path, paths))
        list(executor.map(fsync_directory, {path.parent for path in paths}))


def lock_descriptor(descriptor: int, path: Path, timeout_s: float | None = None, is_shared: bool = False) -> None:
    """Take an ``flock`` of the open ``path``. Raises ``TimeoutError`` after ``timeout_s``; None waits indefinitely."""
    operation = (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | (0 if timeout_s is None else fcntl.LOCK_NB)
    deadline = time.monotonic() + (timeout_s or 0)
    while True:
        with suppress(BlockingIOError):
            return fcntl.flock(descriptor, operation)
        if time.monotonic() >= deadline:
            raise TimeoutError(f"another process has locked {path} for {timeout_s:g} s")
        time.sleep(LOCK_POLL_INTERVAL_S)


@contextmanager
def lock_file(path: Path, timeout_s: float | None = None, is_shared: bool = False) -> Iterator[None]:
    """Hold ``lock_descriptor``'s lock of the directory or file ``path``, and create the file if it is missing.

    Only a file's lock reaches other machines over NFS.
    """
    if not path.exists():
        with suppress(FileExistsError):
            create_private_file(path)
    descriptor = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR | os.O_CREAT, PRIVATE_FILE_MODE)
    try:
        lock_descriptor(descriptor, path, timeout_s, is_shared)
        yield
    finally:
        os.close(descriptor)


def read_message_file(path: Path, message_type: type[T], decode: Callable[[Bytes, type[T]], T] = decode_message) -> T:
    """Raises ``IntegrityError`` with ``path`` if the content is corrupt or has an unknown version."""
    try:
        return decode(path.read_bytes(), message_type)
    except RefusalError as error:
        raise IntegrityError(f"{path} is unreadable: {error.message}") from error
