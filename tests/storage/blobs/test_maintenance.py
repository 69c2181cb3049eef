import shutil

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs import Redundancy, StorageOptions, get_submission_directory, read_maintenance_status
from coframe.storage.blobs.directory import PieceDirectory, infer_node_indices
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece
from coframe.storage.blobs.space import measure_directory_size
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import create_blob, flip_byte, stream_bytes

SIZE = 300_000


async def save_round_blobs(pool):
    for node in range(3):
        await pool.save_blob(SIZE, node=node)
    await pool.save_blob(100)
    await pool.save_blob(SIZE, BlobKind.REVISION)
    await pool.save_blob(1000, BlobKind.RECORD)


@pytest.mark.parametrize("redundancy", list(Redundancy))
@pytest.mark.parametrize("node_count", [3, 5])
async def test_successive_disk_losses_lose_nothing(start_cluster, redundancy, node_count):
    pool = MaintainedCluster(await start_cluster(node_count, redundancy=redundancy))
    await save_round_blobs(pool)
    await pool.end_round()
    await save_round_blobs(pool)
    for node in range(node_count):
        await pool.cluster.wipe_node(node)
        assert all(status.is_repair_complete for status in await pool.run_until_idle())
        pool.check_invariant()
    assert read_maintenance_status(pool.cluster.directory / "0").repaired_count > 0


async def test_rolled_back_disk_is_repaired(start_cluster, tmp_path):
    pool = MaintainedCluster(await start_cluster(3))
    await save_round_blobs(pool)
    await pool.end_round()
    shutil.copytree(pool.cluster.directory / "1", tmp_path / "old")
    await save_round_blobs(pool)
    await pool.end_round()
    await pool.cluster.stop_node(1)
    shutil.rmtree(pool.cluster.directory / "1")
    (tmp_path / "old").rename(pool.cluster.directory / "1")
    await pool.cluster.start_node(1)
    await pool.run_until_idle()
    pool.check_invariant()


async def test_degraded_write_is_repaired_while_a_node_is_still_down(start_cluster):
    pool = MaintainedCluster(await start_cluster(5))
    await pool.cluster.stop_node(4)
    await pool.save_blob(STRIPE_SIZE + 5)
    await pool.cluster.wipe_node(1)
    assert not (await pool.get_maintenance(1).run_pass()).is_repair_complete
    pool.check_invariant()


@pytest.mark.parametrize(
    ("redundancy", "down_count"),
    [(Redundancy.CODED, 1), (Redundancy.CODED, 2), (Redundancy.CODED_AFTER_PUBLICATION, 0)],
)
async def test_ended_round_rests_as_one_shard_a_node(start_cluster, redundancy, down_count):
    pool = MaintainedCluster(await start_cluster(5, redundancy=redundancy))
    for node in range(5 - down_count, 5):
        await pool.cluster.stop_node(node)
    blob = await pool.save_blob(STRIPE_SIZE + 5)
    pool.ended_round_number += 1
    for node in range(5 - down_count, 5):
        await pool.get_maintenance(0).run_pass()
        pool.check_invariant()
        await pool.cluster.start_node(node)
    await pool.run_until_idle()
    assert pool.cluster.get_holdings(blob) == {node: [3] for node in range(5)}
    pool.check_invariant()
    directories = [get_submission_directory(store.directory.path) for store in pool.cluster.stores.values()]
    assert sum(map(measure_directory_size, directories)) < 1.67 * blob.size


@pytest.mark.parametrize("redundancy", [Redundancy.CODED, Redundancy.FULL_COPIES])
@pytest.mark.parametrize(
    "damage",
    [
        lambda path: flip_byte(path, 0),
        lambda path: flip_byte(path, path.stat().st_size - 1),
        lambda path: path.write_bytes(b"short"),
        lambda path: path.unlink(),
    ],
    ids=["first byte", "last byte", "truncated", "deleted"],
)
async def test_scrubber_replaces_damaged_piece(start_cluster, redundancy, damage):
    pool = MaintainedCluster(await start_cluster(3, redundancy=redundancy))
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    path = pool.cluster.stores[0].directory.get_path(Piece(blob, pool.cluster.get_holdings(blob)[0][0]))
    expected_content = path.read_bytes()
    damage(path)
    expected_corrupt_count = int(path.exists())
    await pool.get_maintenance(0).scrub_pieces()
    status = (await pool.run_until_idle())[0]
    assert (status.corrupt_count, status.repaired_count) == (expected_corrupt_count, 1)
    assert path.read_bytes() == expected_content
    assert not any(pool.cluster.directory.glob("*/quarantine/*"))


@pytest.mark.parametrize("has_old_names", [False, True])
async def test_intact_pieces_return_from_the_quarantine(start_cluster, has_old_names):
    pool = MaintainedCluster(await start_cluster(3))
    await save_round_blobs(pool)
    await pool.end_round()
    for node in (1, 2):
        # What an earlier release did when it started on another node's disk.
        directory = PieceDirectory(pool.cluster.directory / str(node), 3 - node, StorageOptions())
        assert sum(not directory.verify_piece(piece) for piece in directory.list_pieces(1)) == 3
        for path in list(directory.quarantine_directory.iterdir()) if has_old_names else ():
            path.rename(path.with_name("-".join(["1", *path.name.split("-")[-2:]])))
        assert infer_node_indices(directory.path) == {node}
    await pool.run_passes()
    await pool.check_reads(0)
    await pool.run_until_idle()
    pool.check_invariant()


async def test_loss_beyond_the_invariant_is_reported(start_cluster):
    pool = MaintainedCluster(await start_cluster(3))
    await pool.save_blob(SIZE)
    await pool.end_round()
    await pool.cluster.wipe_node(0)
    await pool.cluster.wipe_node(1)
    status = await pool.get_maintenance(0).run_pass()
    assert (status.lost_count, status.is_repair_complete) == (1, False)


async def test_orphans_are_collected_only_after_their_round(start_cluster):
    pool = MaintainedCluster(await start_cluster(3))
    store = pool.cluster.stores[0]
    await pool.save_blob(SIZE)
    (orphan, data), (unassigned, unassigned_data) = create_blob(SIZE, 99), create_blob(9, 1, BlobKind.RECORD, 0)
    await store.put(orphan, data)
    await store.put(unassigned, unassigned_data)
    with pytest.raises(RefusalError):
        await store.receive_upload("unfinished", orphan, 0, stream_bytes(data[:1000]))
    await pool.run_until_idle()
    assert (len(pool.cluster.get_holdings(orphan)), await store.get_upload_offset("unfinished")) == (3, 1000)
    await pool.end_round()
    assert not pool.cluster.get_holdings(orphan)
    assert not any(pool.cluster.directory.glob("*/working-v2/*/*"))
    pool.cluster.check_invariant(unassigned, unassigned_data)
    pool.check_invariant()


async def test_retention_deletes_only_old_submissions(start_cluster):
    pool = MaintainedCluster(await start_cluster(3, retention_round_count=2))
    for _ in range(3):
        await save_round_blobs(pool)
        await pool.end_round()
    for blob in [blob for blob in pool.contents if (blob.round_number, blob.kind) == (1, BlobKind.SUBMISSION)]:
        with pytest.raises(RefusalError) as refusal:
            await pool.cluster.stores[0].get(blob)
        assert refusal.value.reason is Reason.NOT_FOUND
        pool.contents[blob] = None
    for blob, data in pool.contents.items():
        if data is not None:
            pool.cluster.check_invariant(blob, data)


@pytest.mark.parametrize(
    ("deleted_rounds", "deleting_nodes", "last_legacy_round", "expected"),
    [
        ((1, 2), (0, 1, 2), 3, (0, 2)),
        ((1, 2), (0, 1), 3, (2, 0)),  # Two disks are lost.
        ((2,), (0, 1, 2), 3, (1, 0)),  # No retention spares an older round.
        ((1, 2), (0, 1, 2), 1, (1, 1)),
        ((1, 2), (0, 1, 2), 0, (2, 0)),
    ],
)
async def test_only_what_an_unrecorded_retention_explains_is_not_lost(
    start_cluster, deleted_rounds, deleting_nodes, last_legacy_round, expected
):
    """``expected`` has the counts of lost and of absent blobs."""
    pool = MaintainedCluster(cluster := await start_cluster(3))
    pool.last_legacy_round = last_legacy_round
    for _ in range(3):
        await pool.save_blob(SIZE)
        await pool.end_round()
    for node in range(3):
        directory = cluster.stores[node].directory
        for round_number in deleted_rounds if node in deleting_nodes else ():
            for piece in directory.list_pieces(round_number):
                directory.delete_piece(piece)
        await cluster.stop_node(node)
        await cluster.start_node(node)
    for _ in range(4):
        statuses = await pool.run_passes()
    assert {(status.lost_count, status.legacy_absent_count or 0) for status in statuses} == {expected}
