import shutil
from types import SimpleNamespace

from coframe.admin.pool_directory import create_pool
from coframe.node.dashboard.health import measure_health
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import Heartbeat
from coframe.node.runtime import open_runtime
from tests.node.cluster.test_pool_init import build_untrained_definition


async def test_health_reports_the_fullest_volume(tmp_path, monkeypatch):
    create_pool(tmp_path / "pool", build_untrained_definition(), 1)
    directory = NodeDirectory(tmp_path / "pool/node-0")

    def measure_volume(path):
        is_blob_volume = path == directory.blobs_directory
        return SimpleNamespace(total=2000, free=100) if is_blob_volume else SimpleNamespace(total=9000, free=5000)

    async with open_runtime(directory.path) as runtime:
        monkeypatch.setattr(shutil, "disk_usage", measure_volume)
        health = measure_health(runtime, Heartbeat(True, False, True), False)
    assert (health.disk_free_bytes, health.disk_total_bytes) == (100, 2000)
