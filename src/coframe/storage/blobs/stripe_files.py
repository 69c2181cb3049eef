"""The files that hold the segments of working copies. ``journal/data-path.md`` has the measurements.

A bounded pool of files stays in the page cache and is overwritten again and again, which is many times cheaper than
allocating pages. A file belongs to the pool if it has a second link, in ``pool/``; it is free while its other link is
in ``spare/``. Every other large segment uses direct I/O, so dirty pages do not grow with the number of uploads.
"""

import fcntl
import os
import secrets
from contextlib import suppress
from pathlib import Path

from coframe.storage.blobs.file_io import list_names, open_locked_file, read_range, write_parts
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.space import SpaceMonitor, WriteClass

MAX_POOL_BYTES = 2 << 30
MIN_POOLED_SIZE = 1 << 20


class StripeFiles:
    """All methods block. Any number of threads and processes may call them at once."""

    def __init__(self, directory: Path, space: SpaceMonitor) -> None:
        self._space = space
        self._pool_directory = directory / "pool"
        self._spare_directory = directory / "spare"

    def create_directories(self) -> None:
        for path in (self._pool_directory, self._spare_directory):
            path.mkdir(exist_ok=True)

    def create_file(self, path: Path, size: int, write_class: WriteClass) -> None:
        if path.exists() or (size >= MIN_POOLED_SIZE and self._claim_spare_file(path)):
            return
        self._space.claim_space(size, write_class)
        path.touch()
        # The pool takes at most a tenth of the free space, so it hardly affects whether a round fits.
        pool_limit = min(MAX_POOL_BYTES, self._space.measure_free_bytes() // 10) // STRIPE_SIZE
        if size >= MIN_POOLED_SIZE and len(list_names(self._pool_directory)) < pool_limit:
            with suppress(OSError):  # Without hard links there is no pool.
                os.link(path, self._pool_directory / secrets.token_hex(8))

    def write_file(self, path: Path, data: memoryview) -> None:
        """The lock keeps ``remove_file`` from passing the file to another upload during the write."""
        with open_locked_file(path, os.O_WRONLY, fcntl.LOCK_SH) as descriptor:
            write_parts(descriptor, data, b"", is_direct=_is_direct(path, len(data)))

    def read_file(self, path: Path, output: memoryview) -> None:
        read_range(path, 0, output, is_direct=_is_direct(path, len(output)))

    def remove_file(self, path: Path) -> None:
        if path.stat().st_nlink > 1:
            with suppress(BlockingIOError), open_locked_file(path, os.O_WRONLY, fcntl.LOCK_EX | fcntl.LOCK_NB) as lock:
                os.rename(path, f"{self._spare_directory}/{os.fstat(lock).st_ino}")
                return
        os.unlink(path)

    def delete_pool(self) -> bool:
        """Delete the free files, and let those in use be deleted later. Return whether there were any."""
        paths = [
            parent / name for parent in (self._pool_directory, self._spare_directory) for name in list_names(parent)
        ]
        for path in paths:
            path.unlink(missing_ok=True)
        return bool(paths)

    def collect_unlinked_files(self) -> None:
        """Delete the files that have lost their other link, as in a copy of the directory."""
        for parent in (self._pool_directory, self._spare_directory):
            for path in (parent / name for name in list_names(parent)):
                with suppress(FileNotFoundError):
                    if path.stat().st_nlink == 1:
                        path.unlink()

    def _claim_spare_file(self, path: Path) -> bool:
        # Always in the same order, so that few files are dirty when the kernel next writes them to the disk.
        for name in sorted(list_names(self._spare_directory)):
            with suppress(FileNotFoundError):  # Another process took this file.
                os.rename(f"{self._spare_directory}/{name}", path)
                return True
        return False


def _is_direct(path: Path, size: int) -> bool:
    return size >= MIN_POOLED_SIZE and path.stat().st_nlink == 1
