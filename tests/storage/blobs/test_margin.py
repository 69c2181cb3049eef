"""The failure margin that ``pool status`` derives from the status files of real blob stores."""

import asyncio
import itertools
import random
import shutil
import time
from unittest.mock import AsyncMock

import pytest

from coframe.node.health.durability import assess_durability
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.status import Durability, NodeHealth, NodeStatus
from coframe.storage.blobs import maintenance, status
from coframe.storage.blobs.layout import Piece
from coframe.storage.blobs.messages import GetStatus
from coframe.storage.blobs.status import read_current_status, read_maintenance_status, read_recoding_status
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import create_blob, flip_byte, wait_until

SIZE = 100_000


def read_durability(pool: MaintainedCluster, down_nodes=()) -> Durability:
    nodes, node_count = [], pool.cluster.node_count
    for index in range(node_count):
        health = NodeHealth(True, True, 0, 0, 0, 0, read_current_status(pool.cluster.directory / str(index)))
        is_down = index in down_nodes
        nodes.append(NodeStatus(index, "", "unreachable" if is_down else "follower", None if is_down else health))
    generation = pool.cluster.stores[0].peers.generation
    return assess_durability(nodes, generation, node_count // 2 - len(down_nodes))


async def create_pool(start_cluster, node_count, round_count, **options) -> MaintainedCluster:
    pool = MaintainedCluster(await start_cluster(node_count, **options))
    for _ in range(round_count):
        await pool.save_blob(SIZE)
        await pool.end_round()
    return pool


def check_one_round_in_each_pass(monkeypatch) -> None:
    maintain_round = maintenance.Maintenance._maintain_round

    async def maintain_slowly(*arguments):
        await maintain_round(*arguments)
        await asyncio.sleep(0.02)

    monkeypatch.setattr(maintenance, "PASS_DURATION_S", 0.02)
    monkeypatch.setattr(maintenance.Maintenance, "_maintain_round", maintain_slowly)


async def test_node_counts_only_after_it_has_checked_all_rounds(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 5, 4)
    check_one_round_in_each_pass(monkeypatch)
    await pool.cluster.stop_node(4)
    await pool.cluster.wipe_node(0)
    async with asyncio.timeout(30):
        while not read_durability(pool, [4]).tolerated_failure_count or not pool.get_maintenance(0)._progress:
            await pool.get_maintenance(0).run_pass()
            if any(0 not in pool.cluster.get_holdings(blob) for blob in pool.contents):
                assert read_durability(pool, [4]).tolerated_failure_count == 0
    assert read_durability(pool, [4]).description.startswith("Nothing is lost. The pool survives 1 more")
    assert all(0 in pool.cluster.get_holdings(blob) for blob in pool.contents)


async def test_old_status_allows_no_failure(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 1)
    assert read_durability(pool).tolerated_failure_count == 1
    monkeypatch.setattr(status, "get_unix_time_ms", lambda: int(time.time() * 1000) + 60_000, raising=False)
    durability = read_durability(pool)
    assert (durability.tolerated_failure_count, durability.description[:17]) == (0, "No loss is known.")


async def test_damage_is_reported_while_a_check_is_blocked(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 1)
    [blob], directory, is_blocked = pool.contents, pool.cluster.stores[0].directory, asyncio.Event()

    async def block_listing(_):
        is_blocked.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(maintenance, "PASS_INTERVAL_S", 0.02)
    monkeypatch.setattr(pool, "list_round_blobs", block_listing)
    await pool.get_maintenance(0).scrub_pieces()
    blocked_pass = asyncio.create_task(pool.get_maintenance(0).run_pass())
    await is_blocked.wait()
    flip_byte(directory.get_path(Piece(blob, 2)), 0)
    assert not directory.verify_piece(Piece(blob, 2), use_cache=False)
    await wait_until(lambda: read_durability(pool).tolerated_failure_count == 0)
    blocked_pass.cancel()
    await asyncio.wait([blocked_pass])


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_volume_that_changes_under_a_running_node_is_repaired(start_cluster, tmp_path, is_rolled_back):
    pool = await create_pool(start_cluster, 3, 1)
    path = pool.cluster.directory / "1"
    shutil.copytree(path, tmp_path / "old") if is_rolled_back else (tmp_path / "old").mkdir()
    await pool.save_blob(SIZE)
    await pool.end_round()
    shutil.rmtree(path)
    (tmp_path / "old").rename(path)
    await pool.run_until_idle()
    pool.check_invariant()
    assert read_durability(pool).tolerated_failure_count == 1
    assert 1 in pool.cluster.get_holdings(await pool.save_blob(SIZE, node=1))


async def test_volume_that_detaches_during_a_pass_gets_no_piece_and_no_status(start_cluster, tmp_path, monkeypatch):
    pool = await create_pool(start_cluster, 3, 1)
    path, get_progress = pool.cluster.directory / "1", pool.get_progress
    (path / "owner.json").touch()
    worker = maintenance.Maintenance(pool.cluster.stores[1], pool, path / "owner.json")
    await worker.run_pass()

    async def detach_and_get_progress():
        path.rename(tmp_path / "volume")
        path.mkdir()
        return await get_progress()

    monkeypatch.setattr(pool, "get_progress", detach_and_get_progress)
    await worker.run_pass()
    with pytest.raises(RefusalError, match="attach its volume"):
        await worker.run_pass()
    assert list(path.iterdir()) == []


async def test_scrubber_finds_a_round_whose_directory_is_gone(start_cluster):
    pool = await create_pool(start_cluster, 3, 2)
    shutil.rmtree(pool.cluster.directory / "1/pieces-v1/submission/1")
    await pool.get_maintenance(1).scrub_pieces()
    await pool.run_until_idle()
    pool.check_invariant()


async def test_report_of_a_complete_repair_is_withdrawn_until_the_damage_is_repaired(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 1)
    [blob], directory = pool.contents, pool.cluster.stores[0].directory
    assert read_recoding_status(directory.path) is not None

    def refuse_write(*_):
        raise RefusalError(Reason.STORAGE_FULL, "the disk is full")

    flip_byte(directory.get_path(Piece(blob, 2)), 0)
    await pool.get_maintenance(0).scrub_pieces()
    with monkeypatch.context() as patch:
        patch.setattr(directory, "store_piece", refuse_write)
        await pool.run_passes()
        assert read_recoding_status(directory.path) is None
        assert read_durability(pool).tolerated_failure_count == 0
    await pool.run_until_idle()
    assert read_recoding_status(directory.path) is not None


@pytest.mark.parametrize("has_lost_disk", [False, True])
async def test_node_reports_whether_a_blob_needs_an_absent_node(start_cluster, has_lost_disk):
    pool = await create_pool(start_cluster, 3, 1)
    for stop_or_start in (pool.cluster.stop_node, pool.cluster.start_node):
        await stop_or_start(1)
    if has_lost_disk:
        await pool.cluster.wipe_node(1)
    await pool.cluster.stop_node(2)
    await pool.get_maintenance(1).run_pass()
    recoding = read_recoding_status(pool.cluster.directory / "1")
    assert (recoding and recoding.absent_nodes) == (None if has_lost_disk else (2,))


async def test_full_node_is_no_spare(start_cluster):
    cluster = await start_cluster(3, capacity_bytes=10 * SIZE)
    store = cluster.stores[1]
    assert store.count_spare_nodes(SIZE, await store.peers.query_nodes(GetStatus())) == 1
    await cluster.stores[0].put_local(BlobKind.REVISION, 1, bytes(9 * SIZE))
    assert await cluster.stores[1].has_capacity(SIZE)
    assert store.count_spare_nodes(SIZE, await store.peers.query_nodes(GetStatus())) == 0


async def test_lost_blob_of_round_0_is_reported_and_its_file_is_kept(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 1, 0)
    store, (roster, data) = pool.cluster.stores[0], create_blob(100, kind=BlobKind.RECORD, round_number=0)
    await store.put(roster, data)

    async def list_round_blobs(_):
        return {roster}

    monkeypatch.setattr(pool, "list_round_blobs", list_round_blobs)
    await pool.end_round()
    flip_byte(store.directory.get_path(Piece(roster, 1)), 0)
    await pool.get_maintenance(0).scrub_pieces()
    for _ in range(2):  # The second time, after a restart.
        for _ in range(3):
            await pool.run_passes()
        assert read_durability(pool).lost_blob_count == 1
        assert len(list(store.directory.quarantine_directory.iterdir())) == 1
        await pool.cluster.stop_node(0)
        await pool.cluster.start_node(0)


@pytest.mark.parametrize("wrong_nodes", [[0], [1], [2], [0, 1, 2]])
async def test_wrong_shards_with_valid_checksums_are_avoided_or_reported(start_cluster, wrong_nodes):
    pool = await create_pool(start_cluster, 3, 1)
    [(blob, data)], piece = pool.contents.items(), Piece(next(iter(pool.contents)), 2)
    for node in wrong_nodes:
        pool.cluster.stores[node].directory.delete_piece(piece)
        pool.cluster.stores[node].directory.store_piece(piece, bytes(SIZE))
    if len(wrong_nodes) == 1:
        assert bytes(await pool.cluster.stores[wrong_nodes[0]].get(blob)) == data
    else:
        with pytest.raises(RefusalError, match="cannot rebuild"):
            await pool.cluster.stores[0].get(blob)
        await pool.run_passes()
        assert read_durability(pool).lost_blob_count == 1


@pytest.mark.parametrize(("node_count", "wrong_node"), [(3, 0), (3, 2), (5, 1), (5, 4)])
async def test_scrubber_replaces_a_wrong_shard_with_valid_checksums(start_cluster, node_count, wrong_node):
    pool = await create_pool(start_cluster, node_count, 1)
    piece, directory = Piece(next(iter(pool.contents)), node_count // 2 + 1), pool.cluster.stores[wrong_node].directory
    expected = directory.get_path(piece).read_bytes()
    directory.delete_piece(piece)
    directory.store_piece(piece, bytes(SIZE))
    await pool.get_maintenance(wrong_node).scrub_pieces()
    assert directory.get_path(piece).read_bytes() == expected


async def test_wrong_shards_with_valid_checksums_are_reported_without_a_read(start_cluster):
    pool = await create_pool(start_cluster, 3, 1)
    piece = Piece(next(iter(pool.contents)), 2)
    for store in pool.cluster.stores.values():
        store.directory.delete_piece(piece)
        store.directory.store_piece(piece, bytes(SIZE))
    for node in range(3):
        await pool.get_maintenance(node).scrub_pieces()
    for _ in range(2):
        await pool.run_passes()
    assert read_durability(pool).lost_blob_count == 1


async def test_scrubber_continues_after_a_piece_that_it_cannot_check(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 0)
    for _ in range(2):
        await pool.save_blob(SIZE)
    await pool.end_round()
    directory = pool.cluster.stores[0].directory
    (first, second), verify_piece = directory.list_pieces(1), directory.verify_piece

    def verify_or_fail(piece, *arguments, **options):
        if piece == first:
            raise PermissionError(13, "Permission denied")
        return verify_piece(piece, *arguments, **options)

    flip_byte(directory.get_path(second), 0)
    with monkeypatch.context() as patch:
        patch.setattr(directory, "verify_piece", verify_or_fail)
        await pool.get_maintenance(0).scrub_pieces()
        await pool.run_passes()
        assert read_maintenance_status(directory.path).repaired_count == 1
        assert read_durability(pool).tolerated_failure_count == 0
    await pool.run_until_idle()
    assert read_durability(pool).tolerated_failure_count == 1


def is_rebuildable(pool: MaintainedCluster, blob, nodes) -> bool:
    """From the names of the files alone."""
    paths = [(pool.cluster.directory / str(node) / "pieces-v1" / blob.kind / str(blob.round_number)) for node in nodes]
    names = [f"{blob.digest}-{blob.size}.k{code}" for code in range(1, 5)]
    return any(sum((path / name).exists() for path in paths) >= code for code, name in enumerate(names, 1))


@pytest.mark.parametrize(
    ("node_count", "has_archive", "seed"), [(3, False, 1), (3, True, 2), (5, False, 3), (5, True, 4)]
)
async def test_losing_as_many_disks_as_the_margin_allows_loses_nothing(
    start_cluster, tmp_path, monkeypatch, node_count, has_archive, seed
):
    """Faults follow the margin. After every step, each set of that many disks is checked to be dispensable."""
    archive, generator, down_nodes = tmp_path / "archive", random.Random(seed), set()
    (archive / "v1").mkdir(parents=True)
    pool = await create_pool(start_cluster, node_count, 2, archive_url=str(archive) if has_archive else "")
    cluster, fault_count = pool.cluster, 0
    check_one_round_in_each_pass(monkeypatch)

    def is_archived(blob) -> bool:
        return any(tmp_path.glob(f"archive*/v1/{blob.round_number}/{blob.kind}/{blob.digest}"))

    def check_margin() -> int:
        margin = read_durability(pool, down_nodes).tolerated_failure_count
        live_nodes = cluster.stores.keys() - down_nodes  # Draining nodes included.
        for nodes in itertools.combinations(live_nodes, len(live_nodes) - margin) if margin else ():
            assert all(is_archived(blob) or is_rebuildable(pool, blob, nodes) for blob in pool.contents), margin
        return margin

    def toggle_archive() -> None:
        hidden = tmp_path / "archive-unmounted"
        if hidden.exists():
            archive.rmdir()
            hidden.rename(archive)
        else:
            archive.rename(hidden)
            archive.mkdir()

    async def start_node(node: int) -> None:
        (cluster.directory / str(node) / "status.json").unlink(missing_ok=True)  # As its supervisor does.
        await cluster.start_node(node)
        down_nodes.remove(node)

    async def inject_fault(node: int) -> None:
        path, snapshot = cluster.directory / str(node), tmp_path / f"snapshot-{node}"
        fault = generator.choice(["stop", "wipe", "roll back", "empty volume"])
        if fault != "empty volume":
            await cluster.stop_node(node)
            down_nodes.add(node)
        if fault != "stop":
            shutil.rmtree(path)
            shutil.copytree(snapshot, path) if fault == "roll back" else path.mkdir()

    async def advance_node_change() -> None:
        """Between 5 and 3 nodes. As in the resizer, draining nodes leave once all serving nodes report their repair."""
        count, generation = cluster.node_count, cluster.stores[0].peers.generation
        reports = [read_recoding_status(cluster.directory / str(node)) for node in range(count)]
        if all(report and report.generation == generation and not report.absent_nodes for report in reports):
            await cluster.resize(*{(5, 5): (3, 5), (3, 5): (3, 3), (3, 3): (5, 5)}[count, len(cluster.stores)])

    def list_serving_nodes() -> list[int]:
        return sorted(set(range(cluster.node_count)) - down_nodes)

    for node in range(node_count):
        shutil.copytree(cluster.directory / str(node), tmp_path / f"snapshot-{node}")
    for _ in range(12):
        if node_count == 5 and not down_nodes and check_margin() and generator.random() < 0.5:
            await advance_node_change()
        if check_margin():
            live_nodes = list_serving_nodes()
            await pool.save_blob(SIZE, generator.choice(list(BlobKind)), generator.choice(live_nodes))
            pool.ended_round_number += 1
            await inject_fault(generator.choice(live_nodes))
            fault_count += 1
        if generator.random() < 0.3:
            toggle_archive()
        if down_nodes and generator.random() < 0.7:
            await start_node(generator.choice(sorted(down_nodes)))
        for _ in range(generator.randrange(1, 4 * pool.ended_round_number)):
            await asyncio.gather(*(pool.get_maintenance(n).run_pass() for n in list_serving_nodes()))
            check_margin()
    for node in sorted(down_nodes):
        await start_node(node)
    if (tmp_path / "archive-unmounted").exists():
        toggle_archive()
    await pool.run_until_idle()
    assert (check_margin(), fault_count > 0) == (cluster.node_count // 2, True)
    await pool.check_reads(0)


async def test_error_from_absent_nodes_ends_when_they_answer(start_cluster, monkeypatch):
    pool = await create_pool(start_cluster, 3, 3)
    for index in (1, 2):
        await pool.cluster.stop_node(index)
    await pool.cluster.wipe_node(0)
    error = RefusalError(Reason.UNAVAILABLE, "1 of 3 nodes answered")
    monkeypatch.setattr(pool.get_maintenance(0)._catalog, "list_round_blobs", AsyncMock(side_effect=error))
    assert "nodes answered" in (await pool.get_maintenance(0).run_pass()).last_error
    for index in (1, 2):
        await pool.cluster.start_node(index)
    monkeypatch.setattr(maintenance, "PASS_DURATION_S", 0)  # As if other rounds took all the time of each pass.
    async with asyncio.timeout(30):
        while (await pool.get_maintenance(0).run_pass()).last_error is not None:
            await asyncio.sleep(0.05)
