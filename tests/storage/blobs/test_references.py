"""A reference delta is repaired, recoded and counted like a delta of a retained round, and stays on the nodes."""

import asyncio
import errno
import os
import shutil
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from coframe.protocol.retention_window import RetentionWindow
from coframe.protocol.status import UNKNOWN_LOSS_COUNT
from coframe.storage.blobs import service
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import StoreCluster, create_blob

SIZE = 100_000


async def create_pool(cluster: StoreCluster):
    """Return the pool after round 3, and the reference and the other payload of round 1."""
    pool = MaintainedCluster(cluster)
    reference, other = await pool.save_blob(SIZE), await pool.save_blob(SIZE)
    pool.references = frozenset({reference})
    for _ in range(3):
        await pool.end_round()
    assert not cluster.get_holdings(other)
    return pool, reference


async def test_expired_reference_survives_the_replacement_of_every_disk(start_cluster):
    pool, reference = await create_pool(await start_cluster(3, retention_round_count=1))
    for node in range(3):
        await pool.cluster.wipe_node(node)
        await pool.run_until_idle()
        pool.cluster.check_invariant(reference, pool.contents[reference])
    pool.references = frozenset()
    await pool.end_round()
    assert not pool.cluster.get_holdings(reference)


async def test_expired_reference_is_recoded_for_a_smaller_pool(start_cluster):
    pool, reference = await create_pool(await start_cluster(3, retention_round_count=1))
    await pool.cluster.resize(1, 3)
    await pool.run_until_idle()
    await pool.cluster.resize(1, 1)
    assert await pool.cluster.stores[0].read_blob(reference) == pool.contents[reference]


async def test_loss_of_an_expired_reference_is_reported(start_cluster):
    pool, _ = await create_pool(await start_cluster(1, retention_round_count=1))
    await pool.cluster.wipe_node(0)
    assert (await pool.run_passes())[0].lost_count == 1


async def test_no_margin_is_known_while_the_references_are_unknown(start_cluster):
    pool, _ = await create_pool(await start_cluster(3, retention_round_count=1))
    pool.reference_error = "the report is unreadable"
    for status in await pool.run_passes():
        assert (status.tolerated_loss_count, status.last_error) == (UNKNOWN_LOSS_COUNT, pool.reference_error)
    pool.reference_error = None
    assert all(status.is_repair_complete for status in await pool.run_until_idle())


async def test_unreadable_piece_stays_in_quarantine_while_the_references_are_unknown(start_cluster, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    pool, reference = await create_pool(await start_cluster(1, retention_round_count=1))
    progress = replace(await pool.get_progress(), window=RetentionWindow(), undeleted=RetentionWindow(2))
    with monkeypatch.context() as patch:
        patch.setattr(pool, "get_progress", AsyncMock(return_value=progress))
        patch.setattr(os, "preadv", fail_read)
        await pool.get_maintenance(0).scrub_pieces()
        await pool.run_until_idle()
    assert await pool.cluster.stores[0].read_blob(reference) == pool.contents[reference]


@pytest.fixture
def archive(tmp_path):
    (tmp_path / "archive/v1").mkdir(parents=True)
    return tmp_path / "archive"


async def test_reference_is_evicted_only_once_no_round_needs_it(start_cluster, archive):
    pool, reference = await create_pool(await start_cluster(3, archive_url=str(archive)))
    pool.cluster.check_invariant(reference, pool.contents[reference])
    pool.references = frozenset()
    await pool.end_round()
    assert not pool.cluster.get_holdings(reference)


async def test_reference_yields_to_the_next_round_and_returns_when_there_is_room(start_cluster, archive, monkeypatch):
    pool, reference = await create_pool(await start_cluster(1, archive_url=str(archive)))
    with monkeypatch.context() as patch:
        patch.setattr(pool.cluster.stores[0].directory.space, "is_space_requested", lambda: True)
        await pool.run_until_idle()
        assert not pool.cluster.get_holdings(reference)
    await pool.get_maintenance(0).scrub_pieces()
    await pool.run_until_idle()
    shutil.rmtree(archive)
    pool.cluster.check_invariant(reference, pool.contents[reference])


async def test_read_of_an_evicted_blob_does_not_wait_for_a_hung_disk(start_cluster, archive, monkeypatch):
    async def handle_or_hang(directory, request, body):
        if directory.node_index == 2 and isinstance(request, service.messages.FindPieces):
            hung_requests.append(request)
            await is_read.wait()
        return await handle_request(directory, request, body)

    store, (blob, data) = (await start_cluster(3, archive_url=str(archive))).stores[0], create_blob(SIZE)
    await store.archive.write_blob(blob, memoryview(data))
    handle_request, hung_requests, is_read = service.handle_request, [], asyncio.Event()
    monkeypatch.setattr(service, "handle_request", handle_or_hang)
    assert await store.get(blob) == data
    is_read.set()
    assert len(hung_requests) == 1  # A second one follows the timeout of the first.
