"""One node evicts an archived round before the others, as after a request for space."""

import pytest

from coframe.storage.blobs.layout import Piece
from tests.storage.blobs.maintained_cluster import MaintainedCluster

BLOB_SIZE = 100_000


@pytest.mark.parametrize("node_count", [3, 5])
async def test_archived_piece_that_another_node_has_evicted_is_not_missing(start_cluster, tmp_path, node_count):
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    cluster = await start_cluster(node_count, archive_url=str(tmp_path / "archive"), local_round_count=10)
    pool = MaintainedCluster(cluster)
    blob = await pool.save_blob(BLOB_SIZE)
    await pool.end_round()
    piece = Piece(blob, node_count // 2 + 1)
    cluster.stores[1].directory.delete_piece(piece)
    await cluster.stop_node(0)
    await cluster.start_node(0)
    status = (await pool.run_passes())[0]
    assert (status.missing_blob_count, status.is_repair_complete) == (0, True)
    assert 1 not in cluster.get_holdings(blob)
    # A node that starts without its piece still restores it.
    await cluster.stop_node(1)
    await cluster.start_node(1)
    await pool.run_until_idle()
    assert cluster.get_holdings(blob)[1] == [piece.data_shard_count]
