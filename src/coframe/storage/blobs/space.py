"""Free space, and the reserve that payloads may not use."""

import contextlib
import os
import shutil
import time
from collections.abc import Callable
from enum import IntEnum
from pathlib import Path

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.directory_size import DirectorySize
from coframe.storage.blobs.options import StorageOptions

SPACE_REQUEST_LIFETIME_S = 5.0


class WriteClass(IntEnum):
    """Which writes a filling disk refuses first. The value is the number of eighths of the reserve to leave free."""

    NEW_PAYLOAD = 8  # Also every stripe of a working copy.
    STARTED_PAYLOAD = 6  # A holder that refused a piece midway would force a code that takes more space.
    RECODING = 5  # A shard that is out of node order. See ``Repairer.recode_blobs``.
    ANSWER = 4  # Also the repair of submissions. No write that a site causes goes below this.
    ESSENTIAL = 2  # Revisions, and the records of round 0.
    REPORT = 1  # It ends a round, also an aborted one. The last eighth is for etcd.


def select_write_class(blob: BlobRef, may_use_reserve: bool) -> WriteClass:
    if not may_use_reserve:
        return WriteClass.NEW_PAYLOAD
    if blob.kind is BlobKind.SUBMISSION:
        return WriteClass.ANSWER
    return WriteClass.REPORT if blob.kind is BlobKind.RECORD and blob.round_number else WriteClass.ESSENTIAL


class SpaceMonitor:
    """Blocking and thread-safe. Processes measure independently, so ``capacity_bytes`` is a soft limit."""

    def __init__(self, directory: Path, options: StorageOptions) -> None:
        self._directory = directory
        self._request_path = directory / "space-requested"
        self._capacity_bytes = options.capacity_bytes
        self.reserved_bytes = options.effective_reserved_bytes
        self.drop_cached_files: Callable[[], bool] = lambda: False  # Returns whether it found any to delete.
        self._size = DirectorySize(directory)

    def measure_free_bytes(self, use_estimate: bool = True) -> int:
        free_bytes = shutil.disk_usage(self._directory).free
        if not self._capacity_bytes:
            return free_bytes
        return max(0, min(free_bytes, self._capacity_bytes - self._size.get_size(use_estimate)))

    def measure_capacity(self) -> int:
        total_bytes = shutil.disk_usage(self._directory).total
        return min(total_bytes, self._capacity_bytes or total_bytes)

    def claim_space(self, byte_count: int, write_class: WriteClass) -> None:
        """Count a write of ``byte_count`` bytes, or refuse it."""
        self.require_space(byte_count, write_class)
        self._size.add_bytes(byte_count)

    def require_space(self, byte_count: int, write_class: WriteClass) -> None:
        kept_bytes = self.reserved_bytes * write_class // WriteClass.NEW_PAYLOAD
        while byte_count > self.measure_free_bytes() - kept_bytes:
            free_bytes = self.measure_free_bytes(use_estimate=False)  # The estimate counts no deletions.
            if byte_count > free_bytes - kept_bytes and not self.drop_cached_files():
                raise RefusalError(
                    Reason.STORAGE_FULL,
                    f"a write of {byte_count} bytes does not fit: {free_bytes} bytes are free, {kept_bytes} reserved",
                )

    def request_space(self) -> None:
        """Tell the maintenance process that a round does not fit."""
        self._request_path.touch()

    def is_space_requested(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return abs(time.time() - self._request_path.stat().st_mtime) < SPACE_REQUEST_LIFETIME_S
        return False


def measure_directory_size(directory: Path) -> int:
    """Return the total size of the files under ``directory``, which may change meanwhile."""
    total_size = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(os.path.join(parent, name))
                total_size += status.st_size // max(1, status.st_nlink)
    return total_size
