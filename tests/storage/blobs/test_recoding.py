"""Recoding on nearly full disks."""

from types import SimpleNamespace

import pytest

from coframe.storage.blobs import maintenance, space
from tests.storage.blobs.maintained_cluster import MaintainedCluster

BLOB_SIZE = 60_000
RESERVED_BYTES = 5 * BLOB_SIZE


@pytest.mark.parametrize("node_count", [3, 5])
async def test_rounds_that_lacked_different_nodes_are_recoded_on_nearly_full_disks(
    start_cluster, monkeypatch, node_count
):
    monkeypatch.setattr(maintenance, "RETRY_DELAY_FACTOR", 0)
    cluster = await start_cluster(node_count, reserved_bytes=RESERVED_BYTES)
    pool = MaintainedCluster(cluster)
    for absent_node in range(node_count):
        await cluster.stop_node(absent_node)
        for _ in range(8):
            await pool.save_blob(BLOB_SIZE, node=(absent_node + 1) % node_count)
        await cluster.start_node(absent_node)
        pool.ended_round_number += 1
    initial_sizes = {
        store.directory.path: space.measure_directory_size(store.directory.path / "pieces-v1")
        for store in cluster.stores.values()
    }

    def measure_volume(path):
        total_bytes = initial_sizes[path] + RESERVED_BYTES
        return SimpleNamespace(total=total_bytes, free=total_bytes - space.measure_directory_size(path / "pieces-v1"))

    monkeypatch.setattr(space.shutil, "disk_usage", measure_volume)
    # Each node first checks the round that it has missed, and so has no piece to replace yet.
    for node_index in range(node_count):
        await pool.get_maintenance(node_index)._maintain_round(node_index + 1, await pool.get_progress())
    await pool.run_until_idle()
    for blob in pool.contents:
        assert cluster.get_holdings(blob) == {node: [node_count // 2 + 1] for node in range(node_count)}
    pool.check_invariant()
