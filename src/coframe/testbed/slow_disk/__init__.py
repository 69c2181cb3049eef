"""A rate limit on the disk of a local node, without privileges.

``sitecustomize.py`` installs it in every Python process of the node. It delays direct reads and writes, and each fsync
by the bytes that it flushes. etcd is not limited.
"""

import fcntl
import os
import stat
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from coframe.storage.blobs.file_io import open_descriptor

RATE_PATH_VARIABLE = "COFRAME_DISK_RATE_PATH"
FSYNC_BYTES = 16 << 10  # The journal's share of one fsync.
_STATE = struct.Struct("<dd")  # Bytes a second (0 for no limit), and the monotonic time at which the queue is empty.


def build_environment(rate_path: Path) -> dict[str, str]:
    """Return the environment variables of a node whose rate ``set_disk_rate(rate_path, ...)`` controls."""
    search_path = filter(None, (str(Path(__file__).parent), os.environ.get("PYTHONPATH")))
    return {RATE_PATH_VARIABLE: str(rate_path.absolute()), "PYTHONPATH": os.pathsep.join(search_path)}


def set_disk_rate(rate_path: Path, rate_mb_s: float | None) -> None:
    with _lock_state(rate_path) as descriptor:
        os.pwrite(descriptor, _STATE.pack(1e6 * (rate_mb_s or 0), 0), 0)


def install_rate_limit(rate_path: Path) -> None:
    """Replace ``os.preadv``, ``os.pwritev`` and ``os.fsync`` with versions that queue for the limited disk."""
    direct_sizes: dict[int, int] = {}  # By inode, the bytes that the next fsync need not flush.
    fsync = os.fsync

    def limit_transfer(transfer: Callable[..., int], is_write: bool) -> Callable[..., int]:
        def transfer_slowly(descriptor: int, *arguments: Any) -> int:
            byte_count = transfer(descriptor, *arguments)
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
                if is_write:
                    inode = os.fstat(descriptor).st_ino
                    direct_sizes[inode] = direct_sizes.get(inode, 0) + byte_count
                _wait_for_disk(rate_path, byte_count)
            return byte_count

        return transfer_slowly

    def fsync_slowly(descriptor: Any) -> None:
        status = os.fstat(descriptor if isinstance(descriptor, int) else descriptor.fileno())
        dirty_size = status.st_size - direct_sizes.pop(status.st_ino, 0) if stat.S_ISREG(status.st_mode) else 0
        _wait_for_disk(rate_path, FSYNC_BYTES + max(0, dirty_size))
        fsync(descriptor)

    vars(os).update(
        preadv=limit_transfer(os.preadv, False), pwritev=limit_transfer(os.pwritev, True), fsync=fsync_slowly
    )


def _wait_for_disk(rate_path: Path, byte_count: int) -> None:
    with _lock_state(rate_path) as descriptor:
        bytes_per_s, idle_at = _STATE.unpack(os.pread(descriptor, _STATE.size, 0).ljust(_STATE.size, b"\0"))
        if not bytes_per_s:
            return
        idle_at = max(idle_at, time.monotonic()) + byte_count / bytes_per_s
        os.pwrite(descriptor, _STATE.pack(bytes_per_s, idle_at), 0)
    time.sleep(max(0, idle_at - time.monotonic()))


@contextmanager
def _lock_state(rate_path: Path) -> Iterator[int]:
    with open_descriptor(rate_path, os.O_RDWR | os.O_CREAT) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
