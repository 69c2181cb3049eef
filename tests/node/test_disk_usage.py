import shutil
from types import SimpleNamespace

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.health.node_health import measure_health
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_runtime
from coframe.node.settings import NodeOptions
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.space import measure_directory_size
from coframe.storage.metadata.sqlite import create_database
from tests.node.cluster.test_pool_init import build_untrained_definition
from tests.storage.blobs.store_cluster import wait_until


@pytest.mark.parametrize(
    ("other_total", "other_free", "expected"),
    [(90_000, 5000, (1000, 2000)), (100, 90, (1000, 2000)), (100, 1, (1, 100))],
)
async def test_health_reports_the_fullest_volume(tmp_path, monkeypatch, other_total, other_free, expected):
    create_pool(tmp_path / "pool", build_untrained_definition(), 1)
    directory = NodeDirectory(tmp_path / "pool/node-0")

    def measure_volume(path):
        total, free = (2000, 1000) if path == directory.blobs_directory else (other_total, other_free)
        return SimpleNamespace(total=total, free=free)

    create_database(directory.database_path)
    async with open_runtime(directory.path) as runtime:
        monkeypatch.setattr(shutil, "disk_usage", measure_volume)
        health = measure_health(runtime, Heartbeat(True, False, True), False)
    assert (health.disk_free_bytes, health.disk_total_bytes) == expected


async def test_health_reports_capacity_bytes_as_the_size_of_the_blob_volume(tmp_path):
    options = NodeOptions(storage=StorageOptions(capacity_bytes=50_000_000))
    create_pool(tmp_path / "pool", build_untrained_definition(), 1, options=options)
    directory = NodeDirectory(tmp_path / "pool/node-0")
    create_database(directory.database_path)
    async with open_runtime(directory.path) as runtime:
        expected_free_bytes = 50_000_000 - measure_directory_size(directory.blobs_directory)
        await wait_until(lambda: runtime.blobs.directory.space.measure_free_bytes() == expected_free_bytes)
        health = measure_health(runtime, Heartbeat(True, False, True), False)
    assert (health.disk_free_bytes, health.disk_total_bytes) == (expected_free_bytes, 50_000_000)
