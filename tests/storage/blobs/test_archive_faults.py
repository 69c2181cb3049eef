"""An archive directory that is unmounted, blocked or damaged, and disks that must stay small beside it."""

import asyncio
import os
import socket
import threading
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace as replace_fields

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.blobs import StorageOptions, archiving, maintenance
from coframe.storage.blobs import archive as archive_module
from coframe.storage.blobs.layout import FULL_COPY, Piece
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import create_blob, flip_byte, wait_until

SIZE = 100_000


@pytest.fixture
def root(tmp_path) -> Path:
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    return tmp_path / "archive"


async def start_pool(start_cluster, root, node_count=3, **options) -> MaintainedCluster:
    pool = MaintainedCluster(await start_cluster(node_count, archive_url=str(root), **options))
    await pool.run_until_idle()
    return pool


async def test_empty_mount_point_is_not_the_archive(start_cluster, root):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    evicted_blob = await pool.save_blob(SIZE)
    await pool.end_round()
    volume = root.rename(root.with_name("volume"))
    root.mkdir()
    await pool.save_blob(SIZE)
    pool.ended_round_number += 1
    await pool.cluster.wipe_node(0)
    for _ in range(3):
        statuses = await pool.run_passes()
    assert list(root.iterdir()) == []
    assert all("mount the archive" in status.last_error and not status.lost_count for status in statuses)
    with pytest.raises(UnavailableError):
        await pool.cluster.stores[0].get(evicted_blob)
    root.rmdir()
    volume.rename(root)
    await pool.run_until_idle()
    await pool.check_reads(0)


async def test_blocked_archive_stops_neither_repair_nor_writes(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root)
    evicted_blob = await pool.save_blob(SIZE)
    await pool.end_round()
    await pool.save_blob(SIZE)
    await pool.end_round()
    is_released, read_status = threading.Event(), os.stat

    def block_in_archive(path, *arguments, **options):
        if str(path).startswith(str(root)):
            is_released.wait(60)
        return read_status(path, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(archive_module, "CALL_TIMEOUT_S", 0.2, raising=False)
        patch.setattr(os, "stat", block_in_archive)
        try:
            async with asyncio.timeout(20):
                reads = [pool.cluster.stores[0].archive.read_blob(evicted_blob) for _ in range(40)]
                errors = await asyncio.gather(*reads, return_exceptions=True)
                assert all(isinstance(error, UnavailableError) for error in errors)
                blob = await pool.save_blob(SIZE)
                pool.ended_round_number += 1
                pool.cluster.stores[0].directory.delete_piece(Piece(blob, 2))
                await pool.get_maintenance(0).run_pass()
                pool.cluster.check_invariant(blob, pool.contents[blob])
        finally:
            is_released.set()
    await pool.run_until_idle()
    await pool.check_reads(0)


async def test_silent_s3_endpoint_fails_within_the_timeout(monkeypatch):
    monkeypatch.setattr(archive_module, "CALL_TIMEOUT_S", 0.2, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as server:
        endpoint = f"http://127.0.0.1:{server.getsockname()[1]}"
        options = {"endpoint": endpoint, "access_key_id": "a", "secret_access_key": "b"}
        archive = archive_module.open_archive(StorageOptions(archive_url="s3://bucket", archive_options=options))
        async with asyncio.timeout(20):
            for request in (archive.list_keys(1), archive.read_blob(create_blob(1)[0])):
                with pytest.raises(UnavailableError):
                    await request


async def test_read_returns_to_the_nodes_while_the_archive_is_silent(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root)
    blob, store, has_started = await pool.save_blob(SIZE), pool.cluster.stores[1], asyncio.Event()

    async def block_read(_):
        has_started.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(store.archive, "read_blob", block_read)
    for node in (0, 2):
        await pool.cluster.stop_node(node)
    read = asyncio.create_task(store.get(blob))
    await has_started.wait()
    await pool.cluster.start_node(0)
    assert bytes(await asyncio.wait_for(read, 20)) == pool.contents[blob]


@pytest.mark.parametrize("damage", ["truncated", "deleted", "changed and read"])
async def test_lost_object_is_reported_until_it_returns(start_cluster, root, damage):
    pool = await start_pool(start_cluster, root, 1, local_round_count=0)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    path = root / f"v1/1/submission/{blob.digest}"
    if damage == "changed and read":
        flip_byte(path, 0)
        with pytest.raises(RefusalError):
            await pool.cluster.stores[0].get(blob)
    else:
        path.unlink() if damage == "deleted" else path.write_bytes(b"")
        await pool.get_maintenance(0).scrub_pieces()
    assert (await pool.run_passes())[0].lost_count == 1
    path.write_bytes(pool.contents[blob])
    assert (await pool.run_until_idle())[0].is_repair_complete


async def test_read_of_an_evicted_revision_stores_no_copy(start_cluster, root):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    blob = await pool.save_blob(SIZE, BlobKind.REVISION)
    await pool.end_round()
    assert bytes(await pool.cluster.stores[0].get(blob)) == pool.contents[blob]
    assert not pool.cluster.get_holdings(blob)
    assert not await pool.cluster.stores[0].prepare_download(blob)


async def test_evicted_weights_return_to_the_nodes_when_a_revert_needs_them(start_cluster, root):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    blob = await pool.save_blob(SIZE, BlobKind.REVISION)
    await pool.end_round()
    pool.blobs_in_use = frozenset({blob})
    await pool.run_until_idle()
    pool.check_invariant()


async def test_cancelled_read_of_the_archive_serves_the_next_request(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, 1, local_round_count=0)
    blob, store = await pool.save_blob(SIZE), pool.cluster.stores[0]
    await pool.end_round()
    read_blob, reads, has_started, may_finish = store.archive.read_blob, [], asyncio.Event(), asyncio.Event()

    async def read_slowly(blob):
        reads.append(blob)
        has_started.set()
        await may_finish.wait()
        return await read_blob(blob)

    monkeypatch.setattr(store.archive, "read_blob", read_slowly)
    request = asyncio.create_task(store.get(blob))
    await has_started.wait()
    request.cancel()
    may_finish.set()
    assert (bytes(await store.get(blob)), reads) == (pool.contents[blob], [blob])


async def test_reports_take_a_bounded_share_of_the_disk(start_cluster, root):
    pool = await start_pool(start_cluster, root, capacity_bytes=1_000_000)
    for _ in range(8):
        await pool.save_blob(20_000, BlobKind.RECORD)
        statuses = await pool.end_round()
    assert all(status.is_repair_complete for status in statuses)
    for store in pool.cluster.stores.values():
        assert len(store.directory.list_rounds()) <= 3
    for blob in list(pool.contents)[-2:]:
        pool.cluster.check_invariant(blob, pool.contents[blob])
    await pool.check_reads(0)


async def test_degraded_write_is_recoded_while_its_round_stays_on_the_nodes(start_cluster, root):
    pool = await start_pool(start_cluster, root, local_round_count=10)
    await pool.cluster.stop_node(2)
    blob = await pool.save_blob(SIZE)
    await pool.cluster.start_node(2)
    await pool.end_round()
    assert pool.cluster.get_holdings(blob) == {node: [2] for node in range(3)}


@pytest.mark.parametrize(("node_count", "expected_codes"), [(3, [[1], [1]]), (5, [[2, 3], [2]])])
async def test_full_node_does_not_make_the_others_store_shards_beside_their_copies(
    start_cluster, node_count, expected_codes
):
    """Only the first write tries the full node. What it leaves is deleted where a full copy replaces it."""
    pool = MaintainedCluster(await start_cluster(node_count, capacity_bytes=10 * SIZE))
    (filler := pool.cluster.directory / "2" / "filler").write_bytes(bytes(10 * SIZE))
    blobs = [await pool.save_blob(SIZE) for _ in range(2)]
    pool.ended_round_number += 1
    for _ in range(3):
        await pool.run_passes()
    assert all(
        set(pool.cluster.get_holdings(blob)[0]) <= set(codes) | {1}
        for blob, codes in zip(blobs, expected_codes, strict=True)
    )
    pool.check_invariant()
    filler.unlink()
    await pool.run_until_idle()
    assert pool.cluster.get_holdings(blobs[0]) == {node: [node_count // 2 + 1] for node in range(node_count)}


async def test_node_with_a_shorter_retention_repairs_what_the_others_keep(start_cluster):
    pool = MaintainedCluster(await start_cluster(3))
    for _ in range(3):
        await pool.save_blob(SIZE)
        await pool.end_round()
    await pool.cluster.wipe_node(0)
    pool.cluster.stores[0].options = replace_fields(pool.cluster.options, retention_round_count=1)
    await pool.run_until_idle()
    pool.check_invariant()


async def test_retention_deletes_the_archived_submissions_of_a_lost_round(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, 1, retention_round_count=1)
    payload, report = await pool.save_blob(SIZE), await pool.save_blob(1000, BlobKind.RECORD)
    await pool.end_round()
    pool.contents.clear()  # The report of a restored pool names neither.

    async def list_lost_submissions(_, reports):
        return {payload} if reports == {report} else set()

    monkeypatch.setattr(pool, "list_lost_submissions", list_lost_submissions, raising=False)
    await pool.end_round()
    assert await pool.cluster.stores[0].archive.list_keys(1) == {f"v1/1/record/{report.digest}"}


@pytest.mark.parametrize("corrupts_writes", [False, True])
async def test_node_with_a_faulty_view_of_the_archive_destroys_no_object(
    start_cluster, root, monkeypatch, corrupts_writes
):
    pool = await start_pool(start_cluster, root)
    blob, archive = await pool.save_blob(SIZE, BlobKind.REVISION), pool.cluster.stores[0].archive
    await pool.end_round()
    pool.ended_round_number += 1
    for node in (1, 2):
        await pool.get_maintenance(node).run_pass()
    assert list(pool.cluster.get_holdings(blob)) == [0]
    write_blob = archive.write_blob

    async def read_wrong_bytes(_):
        return None

    with monkeypatch.context() as patch:
        patch.setattr(archive, "read_blob", read_wrong_bytes)
        if corrupts_writes:
            patch.setattr(archive, "write_blob", lambda blob, data: write_blob(blob, memoryview(bytes(len(data)))))
        for _ in range(2):
            await pool.get_maintenance(0).run_pass()
    assert [path.read_bytes() for path in root.glob("v1/*/*/*")] == [pool.contents[blob]]
    await pool.run_until_idle()
    assert not pool.cluster.get_holdings(blob)


async def create_pool_with_reports(start_cluster, root, monkeypatch, **options) -> MaintainedCluster:
    """Return one node after 8 rounds, with no round open. Each check reads the round's report."""
    pool = await start_pool(start_cluster, root, 1, **options)
    get_progress, list_round_blobs = pool.get_progress, pool.list_round_blobs

    async def get_idle_progress():
        return replace(await get_progress(), round_number=pool.ended_round_number)

    async def read_report_and_list_blobs(round_number):
        blobs = await list_round_blobs(round_number)
        [report] = [blob for blob in blobs if blob.kind is BlobKind.RECORD]
        try:
            await pool.cluster.stores[0].get(report)
        except RefusalError as error:
            raise maintenance.UnreadableReportError(report, error) from error
        return blobs

    monkeypatch.setattr(pool, "get_progress", get_idle_progress)
    monkeypatch.setattr(pool, "list_round_blobs", read_report_and_list_blobs)
    for _ in range(8):
        await pool.save_blob(20_000, BlobKind.RECORD)
        await pool.save_blob(SIZE)
        await pool.end_round()
    return pool


async def test_silent_archive_costs_one_timeout_for_all_evicted_reports(start_cluster, root, monkeypatch):
    pool = await create_pool_with_reports(start_cluster, root, monkeypatch, capacity_bytes=1_000_000)
    await pool.cluster.stop_node(0)
    await pool.cluster.start_node(0)
    calls = []

    async def raise_timeout(argument):
        calls.append(argument)
        await asyncio.sleep(0.001)
        raise archive_module.ArchiveUnavailableError("timeout")

    monkeypatch.setattr(archiving, "FAILURE_BACKOFF_FACTOR", 60_000)
    for name in ("read_blob", "list_sizes"):
        monkeypatch.setattr(pool.cluster.stores[0].archive, name, raise_timeout)
    async with asyncio.timeout(30):
        while not (status := await pool.get_maintenance(0).run_pass()).is_conclusive:
            pass
    assert (len(calls), status.lost_count) == (1, 0)


async def test_reports_are_evicted_for_space_only_after_all_else(start_cluster, root, monkeypatch):
    monkeypatch.setattr(maintenance, "REPORT_EVICTION_DELAY_S", 600.0, raising=False)
    pool = await create_pool_with_reports(start_cluster, root, monkeypatch)
    directory = pool.cluster.stores[0].directory
    monkeypatch.setattr(directory.space, "is_space_requested", lambda: True)

    async def wait_for_kinds(kinds):
        async with asyncio.timeout(30):
            while [piece.blob.kind for number in range(1, 9) for piece in directory.list_pieces(number)] != kinds:
                await pool.run_passes()

    pool.get_maintenance(0)._report_eviction_time = 0.0  # Only the eviction of a submission postpones it.
    await pool.run_passes()
    await pool.run_passes()
    await wait_for_kinds([BlobKind.RECORD] * 8)
    pool.get_maintenance(0)._report_eviction_time = 0.0
    await wait_for_kinds([BlobKind.RECORD] * 2)


async def test_round_that_expires_during_its_check_is_not_lost(start_cluster, monkeypatch):
    pool = MaintainedCluster(await start_cluster(3, retention_round_count=1))
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    worker = pool.get_maintenance(0)
    await worker.scrub_pieces()
    fetch_inventory = worker._repairer.fetch_inventory

    async def expire_and_fetch_inventory(round_number):
        pool.ended_round_number = 2
        for node in (1, 2):
            pool.cluster.stores[node].directory.delete_piece(Piece(blob, 2))
        return await fetch_inventory(round_number)

    monkeypatch.setattr(maintenance, "PASS_INTERVAL_S", 60.0)
    monkeypatch.setattr(maintenance, "PASS_DURATION_S", 60.0)
    monkeypatch.setattr(worker._repairer, "fetch_inventory", expire_and_fetch_inventory)
    status = await worker.run_pass()
    assert (status.lost_count, status.missing_blob_count) == (0, 0)
    await pool.run_until_idle()
    assert not pool.cluster.get_holdings(blob)


async def test_archive_that_is_mounted_after_the_first_round_hides_no_blob(start_cluster, root):
    (root / "v1").rmdir()
    pool = await start_pool(start_cluster, root, 1, local_round_count=0)
    blob = await pool.save_blob(SIZE)
    pool.ended_round_number += 1
    [status] = await pool.run_passes()
    assert (list(root.iterdir()), "create that directory" in status.last_error) == ([], True)
    root.rename(root.with_name("covered"))
    (root / "v1").mkdir(parents=True)
    assert await asyncio.gather(pool.cluster.stores[0].get(blob), return_exceptions=True) == [pool.contents[blob]]
    await pool.run_until_idle()
    assert (root / f"v1/1/submission/{blob.digest}").read_bytes() == pool.contents[blob]


async def test_changed_object_is_reported_without_a_read(start_cluster, root):
    pool = await start_pool(start_cluster, root, 1, local_round_count=0)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    flip_byte(root / f"v1/1/submission/{blob.digest}", 0)
    await pool.get_maintenance(0).scrub_pieces()
    await pool.run_passes()
    assert (await pool.run_passes())[0].lost_count == 1


async def test_scrubber_replaces_a_changed_object_that_the_nodes_still_hold(start_cluster, root):
    pool = await start_pool(start_cluster, root, local_round_count=10)
    blobs = [await pool.save_blob(SIZE) for _ in range(6)]
    await pool.end_round()
    paths = [root / f"v1/1/submission/{blob.digest}" for blob in blobs]
    for is_damaged in (False, True):  # An object that was intact at its first read is read again.
        for path in paths if is_damaged else ():
            flip_byte(path, 0)
        for node in range(3):
            await pool.get_maintenance(node).scrub_pieces()
        await pool.run_until_idle()
    assert [path.read_bytes() for path in paths] == [pool.contents[blob] for blob in blobs]


async def test_scrubber_reads_no_object_again_within_the_minimum_interval(start_cluster, root, monkeypatch):
    monkeypatch.setattr(archive_module.DirectoryArchive, "min_scrub_interval_s", 3600.0)
    pool = await start_pool(start_cluster, root, 1, local_round_count=0)
    await pool.save_blob(SIZE)
    await pool.end_round()
    archive = pool.cluster.stores[0].archive
    monkeypatch.setattr(archive, "read_blob", AsyncMock(wraps=archive.read_blob))
    for _ in range(2):
        await pool.get_maintenance(0).scrub_pieces()
    assert archive.read_blob.await_count == 1


async def test_blocked_uploads_delay_no_repair(start_cluster, root, monkeypatch):
    pool, is_released = await start_pool(start_cluster, root), asyncio.Event()
    write_blob = archive_module.DirectoryArchive.write_blob

    async def block_write(*arguments):
        await is_released.wait()
        await write_blob(*arguments)

    monkeypatch.setattr(archive_module.DirectoryArchive, "write_blob", block_write)
    monkeypatch.setattr(archiving.Archiver, "select_share", lambda _, blobs: list(blobs))
    for _ in range(4):
        await pool.save_blob(SIZE)
        pool.ended_round_number += 1
    await pool.cluster.wipe_node(2)
    try:
        async with asyncio.timeout(30):
            while not (status := await pool.get_maintenance(2).run_pass()).is_repair_complete:
                await asyncio.sleep(0.02)
        pool.check_invariant()
        assert (status.pending_round_count, status.unarchived_bytes) == (4, 4 * SIZE)
    finally:
        is_released.set()
    await pool.run_until_idle()
    assert {blob.round_number for blob in pool.contents if pool.cluster.get_holdings(blob)} == {4}
    await pool.check_reads(0)


async def test_weights_that_a_slow_transfer_evicts_return_for_a_revert(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, node_count=1)
    weights, is_released = await pool.save_blob(SIZE, BlobKind.REVISION), asyncio.Event()
    await pool.end_round()
    evict_piece, evicted_pieces = archiving.Archiver.evict_piece, []

    async def block_eviction(archiver, piece, is_read_back):
        await is_released.wait()
        await evict_piece(archiver, piece, is_read_back)
        evicted_pieces.append(piece)

    monkeypatch.setattr(archiving.Archiver, "evict_piece", block_eviction)
    pool.ended_round_number += 1
    async with asyncio.timeout(30):
        await pool.run_passes()
        pool.blobs_in_use = frozenset({weights})
        await pool.run_until_idle()
        is_released.set()
        await wait_until(lambda: evicted_pieces)
    await pool.run_until_idle()
    assert pool.cluster.get_holdings(weights)


def override_progress(pool, monkeypatch, **changes) -> None:
    async def get_progress():
        return replace(await MaintainedCluster.get_progress(pool), **changes)

    monkeypatch.setattr(pool, "get_progress", get_progress)


async def test_eviction_waits_until_all_nodes_have_the_archive(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    override_progress(pool, monkeypatch, may_evict=False)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    pool.check_invariant()
    override_progress(pool, monkeypatch, may_evict=True)
    await pool.run_until_idle()
    assert not pool.cluster.get_holdings(blob)


async def test_node_without_the_archive_counts_no_evicted_blob_as_lost(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    await pool.save_blob(SIZE)
    await pool.end_round()
    await pool.cluster.stop_node(2)
    pool.cluster.options = StorageOptions()
    await pool.cluster.start_node(2)
    override_progress(pool, monkeypatch, may_evict=False, archive_conflict="archive_url differs")
    status = await pool.get_maintenance(2).run_pass()
    assert (status.lost_count, status.missing_blob_count, status.last_error) == (0, 1, "archive_url differs")
    assert (await pool.get_maintenance(0).run_pass()).last_error == "archive_url differs"


async def test_deletions_that_outlast_the_wait_for_a_transfer_are_not_repeated(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, node_count=1, retention_round_count=1)
    path = root / archive_module.format_key(await pool.save_blob(SIZE))
    await pool.end_round()
    data, delete_blobs, is_released = path.read_bytes(), archiving.Archiver.delete_blobs, asyncio.Event()

    async def block_deletion(archiver, round_number, blobs):
        if blobs:
            is_released.clear()
            await is_released.wait()
        await delete_blobs(archiver, round_number, blobs)

    async def count_passes_until_idle() -> int:
        for count in range(20):
            if not (await pool.get_maintenance(0).run_pass()).pending_round_count:
                return count
            is_released.set()
            await wait_until(lambda: not path.exists())
            await asyncio.sleep(0.05)
        return 20

    monkeypatch.setattr(archiving.Archiver, "delete_blobs", block_deletion)
    monkeypatch.setattr(maintenance, "TRANSFER_WAIT_S", 0.01)
    monkeypatch.setattr(maintenance, "RETRY_DELAY_FACTOR", 0)
    pool.ended_round_number += 1
    assert await count_passes_until_idle() < 20
    path.write_bytes(data)  # The upload of another node ends after the deletion.
    pool.get_maintenance(0)._checks.schedule_routine_check(1)
    assert await count_passes_until_idle() < 20
    assert not path.exists()


async def test_blocked_read_of_evicted_weights_delays_no_repair(start_cluster, root, monkeypatch):
    pool, is_released = await start_pool(start_cluster, root, local_round_count=0), asyncio.Event()
    older_blob = await pool.save_blob(SIZE, BlobKind.REVISION)
    pool.blobs_in_use = frozenset({older_blob})
    await pool.end_round()
    weights = await pool.save_blob(SIZE, BlobKind.REVISION)
    await pool.end_round()
    read_blob, blocked_blobs = archive_module.Archive.read_blob, []

    async def block_read(archive, blob):
        blocked_blobs.append(blob)
        await is_released.wait()
        return await read_blob(archive, blob)

    monkeypatch.setattr(archive_module.Archive, "read_blob", block_read)
    pool.blobs_in_use |= {weights}
    pool.cluster.stores[1].directory.delete_piece(Piece(older_blob, FULL_COPY))  # A write chooses any majority.
    await pool.cluster.wipe_node(2)
    task = asyncio.create_task(pool.get_maintenance(2).run())
    try:
        await wait_until(lambda: blocked_blobs)
        await asyncio.sleep(3 * maintenance.TRANSFER_WAIT_S)
        assert 2 in pool.cluster.get_holdings(older_blob)
    finally:
        is_released.set()
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("is_report_evicted", [True, False])
async def test_blocked_read_of_a_report_or_a_suspect_object_delays_no_repair(
    start_cluster, root, monkeypatch, is_report_evicted
):
    pool, is_released = await start_pool(start_cluster, root, local_round_count=0), asyncio.Event()
    older_blob = await pool.save_blob(SIZE, BlobKind.REVISION)
    pool.blobs_in_use = frozenset({older_blob})
    await pool.end_round()
    evicted_blobs = {}
    for round_number in (2, 3):
        evicted_blobs[round_number] = await pool.save_blob(SIZE)
        await pool.end_round()
    pool.cluster.stores[1].directory.delete_piece(Piece(older_blob, FULL_COPY))  # A write chooses any majority.
    await pool.cluster.wipe_node(2)
    store, list_round_blobs, blocked_blobs = pool.cluster.stores[2], pool.list_round_blobs, []
    read_blob = store.archive.read_blob

    async def block_read(blob):
        blocked_blobs.append(blob)
        await is_released.wait()
        return await read_blob(blob)

    async def read_report_and_list_blobs(round_number):
        if is_report_evicted and round_number in evicted_blobs:
            await store.archive.read_blob(evicted_blobs[round_number])
        return await list_round_blobs(round_number)

    monkeypatch.setattr(store.archive, "read_blob", block_read)
    monkeypatch.setattr(pool, "list_round_blobs", read_report_and_list_blobs)
    for blob in () if is_report_evicted else evicted_blobs.values():
        store.unreadable_blobs.add_blob(blob)
    try:
        async with asyncio.timeout(30):
            while 2 not in pool.cluster.get_holdings(older_blob):
                status = await pool.get_maintenance(2).run_pass()
        assert (status.is_conclusive, status.lost_count, len(blocked_blobs)) == (False, 0, 1)
    finally:
        is_released.set()
    assert (await pool.run_until_idle())[2].is_repair_complete
    assert not store.unreadable_blobs.list_blobs()


async def test_ended_read_of_a_report_is_used_while_the_next_read_runs(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, local_round_count=0)
    for _ in range(4):
        await pool.save_blob(SIZE)
        await pool.end_round()
    await pool.cluster.wipe_node(2)
    list_round_blobs, read_events = pool.list_round_blobs, []

    async def block_read(round_number):
        read_events.append(event := asyncio.Event())
        await event.wait()
        return await list_round_blobs(round_number)

    monkeypatch.setattr(pool, "list_round_blobs", block_read)
    monkeypatch.setattr(maintenance, "TRANSFER_WAIT_S", 0.01)
    monkeypatch.setattr(maintenance, "PASS_DURATION_S", 60.0)
    pending_counts = []
    async with asyncio.timeout(30):
        for read_count in range(1, 5):
            while len(read_events) < read_count:
                await pool.get_maintenance(2).run_pass()
            pending_counts.append((await pool.get_maintenance(2).run_pass()).pending_round_count)
            read_events[-1].set()
    assert pending_counts == [4, 3, 2, 1]


async def test_archived_blob_that_only_the_other_nodes_evict_is_not_missing(start_cluster, root, monkeypatch):
    """During an upgrade, nodes of 0.3.0 evict while a restarted node of this release keeps its pieces."""
    pool = await start_pool(start_cluster, root, local_round_count=1)
    blob = await pool.save_blob(SIZE, BlobKind.REVISION)
    await pool.end_round()
    pool.ended_round_number += 1
    await pool.cluster.stop_node(0)
    await pool.cluster.start_node(0)
    for node in (1, 2):
        await pool.get_maintenance(node).run_pass()
    await wait_until(lambda: pool.cluster.get_holdings(blob).keys() == {0})
    override_progress(pool, monkeypatch, may_evict=False)
    status = await pool.get_maintenance(0).run_pass()
    assert (status.missing_blob_count, pool.cluster.get_holdings(blob).keys()) == (0, {0})
