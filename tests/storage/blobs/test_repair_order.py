"""Repair reaches every round, and a disk with one corrupt piece counts only after all its pieces were read."""

import asyncio

from msgspec.structs import replace

from coframe.storage.blobs import maintenance
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.repair import DISTANT_CONCURRENCY, Repairer
from tests.storage.blobs.store_cluster import flip_byte
from tests.storage.blobs.test_margin import check_one_round_in_each_pass, create_pool

ROUND_COUNT = 6


async def test_scrubber_does_not_keep_repair_from_the_old_rounds(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, ROUND_COUNT)
    await pool.cluster.wipe_node(0)
    check_one_round_in_each_pass(monkeypatch)
    for _ in range(ROUND_COUNT + 2):  # Also round 0 and the open round.
        await pool.get_maintenance(0).run_pass()
        await pool.get_maintenance(0).scrub_pieces()
    pool.check_invariant()


async def test_distant_nodes_check_several_rounds_at_a_time(start_cluster, monkeypatch):
    async def fetch_together(repairer, round_number):
        await barrier.wait()
        return await fetch_inventory(repairer, round_number)

    pool = await create_pool(start_cluster, 3, DISTANT_CONCURRENCY - 2)
    await pool.cluster.wipe_node(0)
    health = pool.cluster.stores[0].peers.health
    health.adopt_view(replace(health.view, round_trips_ms=((0, 70, 250), (70, 0, 200), (250, 200, 0))))
    barrier, fetch_inventory = asyncio.Barrier(DISTANT_CONCURRENCY), Repairer.fetch_inventory
    monkeypatch.setattr(Repairer, "fetch_inventory", fetch_together)
    monkeypatch.setattr(maintenance, "PASS_DURATION_S", 60)
    async with asyncio.timeout(30):
        await pool.get_maintenance(0).run_pass()
    pool.check_invariant()


async def test_one_corrupt_piece_makes_the_node_read_all_others_before_it_counts(start_cluster):
    pool = await create_pool(start_cluster, 3, ROUND_COUNT)
    directory, pieces = pool.cluster.stores[0].directory, [Piece(blob, 2) for blob in pool.contents]
    for piece in pieces:
        flip_byte(directory.get_path(piece), 0)
    assert not directory.verify_piece(pieces[-1], use_cache=False)
    async with asyncio.timeout(30):
        while not (await pool.get_maintenance(0).run_pass()).is_repair_complete:
            await asyncio.sleep(0.01)
    assert all(directory.verify_piece(piece, use_cache=False) for piece in pieces)
    await pool.run_until_idle()
    assert not directory.list_quarantined_pieces()
