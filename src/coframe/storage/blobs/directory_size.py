"""The size of the blob directory, which may hold millions of files."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

MEASUREMENT_LIFETIME_S = 0.25
MAX_WAIT_S = 1.0  # No caller waits longer for a scan, and none waits at all while scans are slow.
SLOW_SCAN_S = 0.1  # Of the thread's processor time.
SLOW_SCAN_PAUSE_FACTOR = 10
MIN_SETTLED_AGE_S = 3.0  # Above the coarsest resolution of modification times.
GROWING_DIRECTORY_NAME = "working-v2"


class _Listing(NamedTuple):
    version: tuple[int, int]  # The directory's inode and modification time.
    file_bytes: int
    subdirectories: tuple[str, ...]


class DirectorySize:
    """Thread-safe. One background thread scans, and the estimate is its last result plus the writes since."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock = threading.Lock()
        self._listings: dict[str, _Listing] = {}
        self._scanner: threading.Thread | None = None
        self._size = self._added_bytes = 0
        self._is_slow = False
        self._expiry_time = self._wait_deadline = 0.0

    def add_bytes(self, byte_count: int) -> None:
        with self._lock:
            self._added_bytes += byte_count

    def get_size(self, use_estimate: bool) -> int:
        """Without ``use_estimate``, scan again unless scans are slow. The size is 0 until the first scan has ended."""
        with self._lock:
            now, is_scanning = time.monotonic(), self._scanner is not None and self._scanner.is_alive()
            needs_scan = now > self._expiry_time or not (use_estimate or self._is_slow)
            if needs_scan and not is_scanning:
                self._wait_deadline = now if self._is_slow else now + MAX_WAIT_S
                self._scanner = threading.Thread(target=self._scan, args=(self._added_bytes,), daemon=True)
                self._scanner.start()
            scanner, timeout_s = self._scanner, self._wait_deadline - now
        if needs_scan and scanner is not None:
            scanner.join(max(0.0, timeout_s))
        with self._lock:
            return self._size + self._added_bytes

    def _scan(self, counted_bytes: int) -> None:
        start_time = time.thread_time()
        listings: dict[str, _Listing] = {}
        size = self._measure_tree(str(self._directory), 0, listings)
        duration_s = time.thread_time() - start_time
        with self._lock:
            self._size, self._added_bytes, self._listings = size, self._added_bytes - counted_bytes, listings
            self._is_slow = duration_s > SLOW_SCAN_S
            self._expiry_time = time.monotonic() + max(MEASUREMENT_LIFETIME_S, SLOW_SCAN_PAUSE_FACTOR * duration_s)

    def _measure_tree(self, path: str, depth: int, listings: dict[str, _Listing]) -> int:
        """Pieces never grow, so a directory of them is read again only after it has changed."""
        try:
            status = os.stat(path)
            listing, version = self._listings.get(path), (status.st_ino, status.st_mtime_ns)
            is_settled = time.time() - status.st_mtime > MIN_SETTLED_AGE_S
            if listing is None or listing.version != version:
                listing = _list_directory(path, version)
        except OSError:
            return 0
        if is_settled and depth >= 2 and not path.startswith(f"{self._directory}/{GROWING_DIRECTORY_NAME}/"):
            listings[path] = listing
        sizes = (self._measure_tree(f"{path}/{name}", depth + 1, listings) for name in listing.subdirectories)
        return listing.file_bytes + sum(sizes)


def _list_directory(path: str, version: tuple[int, int]) -> _Listing:
    file_bytes, subdirectories = 0, []
    with os.scandir(path) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                if entry.is_dir(follow_symlinks=False):
                    subdirectories.append(entry.name)
                else:
                    file_bytes += entry.stat().st_size // max(1, entry.stat().st_nlink)
    return _Listing(version, file_bytes, tuple(subdirectories))
