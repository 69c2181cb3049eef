import asyncio

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs import maintenance, repair
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.status import read_recoding_status
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import create_blob


async def create_pool(start_cluster, old_count, new_count):
    """Return a pool with an ended and an open round, just after its node count has changed."""
    cluster = await start_cluster(max(old_count, new_count))
    await cluster.resize(old_count, old_count)
    pool = MaintainedCluster(cluster)
    for is_ended in (True, False):
        for size, kind in ((100_000, BlobKind.SUBMISSION), (100, BlobKind.SUBMISSION), (50_000, BlobKind.REVISION)):
            await pool.save_blob(size, kind, old_count - 1)
        if is_ended:
            await pool.end_round()
    await cluster.resize(new_count, max(old_count, new_count))
    return pool


@pytest.mark.parametrize(("old_count", "new_count"), [(1, 3), (3, 5), (1, 7), (3, 1), (5, 3), (7, 3), (7, 5)])
async def test_repair_is_complete_once_the_new_size_has_its_guarantee(start_cluster, old_count, new_count):
    pool = await create_pool(start_cluster, old_count, new_count)
    with pytest.raises(AssertionError):
        pool.check_invariant()
    statuses = await pool.run_until_idle()
    assert {(status.is_repair_complete, status.node_generation) for status in statuses} == {(True, 2)}
    pool.check_invariant()


async def test_repair_is_incomplete_while_too_many_draining_nodes_are_silent(start_cluster):
    pool = await create_pool(start_cluster, 3, 1)
    pool.ended_round_number = 0  # No report names the blobs, so only the listings can tell that they exist.
    for node in (1, 2):
        await pool.cluster.stop_node(node)
    assert not (await pool.run_passes())[0].is_repair_complete
    await pool.cluster.start_node(2)
    pool.ended_round_number = 2
    await pool.run_until_idle()
    pool.check_invariant()


async def test_a_blob_is_not_lost_while_a_draining_node_is_briefly_silent(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 1)
    blob = next(iter(pool.contents))
    pool.cluster.stores[0].directory.delete_piece(Piece(blob, 2))
    await pool.cluster.stop_node(2)
    [status] = await pool.run_passes()
    assert (status.lost_count, read_recoding_status(pool.cluster.directory / "0").generation) == (0, 1)
    monkeypatch.setattr(repair, "DRAINING_NODE_TIMEOUT_S", 0)
    while not (await pool.run_passes())[0].lost_count:
        await asyncio.sleep(0.02)
    assert read_recoding_status(pool.cluster.directory / "0").generation == 2


async def test_rounds_are_checked_again_as_soon_as_all_nodes_have_the_same_generation(start_cluster, monkeypatch):
    monkeypatch.setattr(maintenance, "RETRY_DELAY_FACTOR", 10**9)
    pool = await create_pool(start_cluster, 3, 5)
    peers = pool.cluster.stores[0].peers
    with monkeypatch.context() as patch:
        patch.setattr(peers, "generation", 3)
        assert (await pool.get_maintenance(0).run_pass()).tolerated_loss_count == -1
    assert (await pool.get_maintenance(0).run_pass()).tolerated_loss_count > 0


async def test_restart_of_one_process_keeps_the_transfers_of_the_others(start_cluster):
    cluster = await start_cluster(1)
    blob, data = create_blob(1000)
    directory, piece = cluster.stores[0].directory, Piece(blob, 1)
    directory.begin_piece(piece, "0" * 32, False)
    directory.write_chunk(piece, "0" * 32, 0, memoryview(data), False)
    async with cluster.create_store(0) as store, store.serve_peers():
        directory.commit_piece(piece, "0" * 32, [])
        assert bytes(await store.get(blob)) == data


@pytest.mark.parametrize(("old_count", "new_count", "added_bytes"), [(3, 1, 192_000), (5, 3, 64_000), (7, 1, 288_000)])
async def test_removal_needs_room_for_the_larger_pieces(start_cluster, monkeypatch, old_count, new_count, added_bytes):
    def set_available_bytes(node: int, byte_count: int) -> None:
        space = stores[node].directory.space
        monkeypatch.setattr(space, "measure_free_bytes", lambda use_estimate=True: space.reserved_bytes + byte_count)

    stores = (pool := MaintainedCluster(await start_cluster(old_count))).cluster.stores
    await pool.save_blob(384_000)
    await pool.save_blob(500_000, BlobKind.REVISION)  # Every node has a full copy already.
    await pool.end_round()
    set_available_bytes(old_count - 1, 0)
    set_available_bytes(0, added_bytes)
    await stores[1].check_room_for_removal(new_count)
    assert await stores[1].list_full_nodes() == [old_count - 1]
    set_available_bytes(0, added_bytes - 1)
    with pytest.raises(RefusalError, match=f"node 0 needs {added_bytes} more bytes and has {added_bytes - 1};"):
        await stores[1].check_room_for_removal(new_count)
