import os
import threading
import time

from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.space import SpaceMonitor, WriteClass

CAPACITY_BYTES = 1_000_000


def test_free_space_is_known_while_a_scan_is_blocked(tmp_path, monkeypatch):
    space, is_released = SpaceMonitor(tmp_path, StorageOptions(capacity_bytes=CAPACITY_BYTES)), threading.Event()
    (tmp_path / "file").write_bytes(bytes(1000))
    assert space.measure_free_bytes(use_estimate=False) == CAPACITY_BYTES - 1000
    scan_directory, waits = os.scandir, []

    def scan_slowly(path):
        waits.append(is_released.wait(20))
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", scan_slowly)
    space.claim_space(500, WriteClass.NEW_PAYLOAD)
    results = [space.measure_free_bytes(use_estimate=False) for _ in range(5)]
    assert (results, waits) == ([CAPACITY_BYTES - 1500] * 5, [])
    is_released.set()


def test_scan_reads_only_the_directories_that_have_changed(tmp_path, monkeypatch):
    directories = [tmp_path / f"pieces-v1/submission/{number}" for number in range(3)]
    for directory in directories:
        directory.mkdir(parents=True)
        (directory / "piece").write_bytes(bytes(1000))
        os.utime(directory, (time.time() - 60,) * 2)
    space, scan_directory, paths = SpaceMonitor(tmp_path, StorageOptions(capacity_bytes=CAPACITY_BYTES)), os.scandir, []
    assert space.measure_free_bytes(use_estimate=False) == CAPACITY_BYTES - 3000
    monkeypatch.setattr(os, "scandir", lambda path: paths.append(str(path)) or scan_directory(path))
    (directories[0] / "piece").unlink()
    assert space.measure_free_bytes(use_estimate=False) == CAPACITY_BYTES - 2000
    assert set(paths) & set(map(str, directories)) == {str(directories[0])}
