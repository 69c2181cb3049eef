"""The nodes delete a derived blob only once it is out of use and its sources are durable."""

import asyncio
import threading

import pytest

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.archive import format_key
from coframe.storage.blobs.derived_blobs import Derivation
from coframe.storage.blobs.layout import FULL_COPY, Piece
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import wait_until


class DerivingCluster(MaintainedCluster):
    """Round 1 has the source, and round 2 the derived blob, which is in use."""

    is_metadata_available = True

    async def store_rounds(self) -> None:
        self.source = await self.save_blob(1000, BlobKind.REVISION)
        await self.end_round()
        self.derived = await self.save_blob(2000, BlobKind.REVISION)
        self.blobs_in_use = frozenset([self.derived])
        for store in self.cluster.stores.values():
            store.rebuilder = Rebuilder(self, store)
        await self.end_round()

    def delete_source(self, nodes: range) -> None:
        for node in nodes:
            self.cluster.stores[node].directory.delete_piece(Piece(self.source, FULL_COPY))


class Rebuilder:
    def __init__(self, pool: DerivingCluster, store: BlobStore) -> None:
        self._pool, self._store = pool, store

    async def find_derivation(self, round_number: int) -> Derivation | None:
        return Derivation(self._pool.derived, [self._pool.source]) if round_number == 2 else None

    async def rebuild_blob(self, blob: BlobRef) -> memoryview | None:
        if not self._pool.is_metadata_available:
            raise UnavailableError("the metadata has no quorum")
        if blob != self._pool.derived:
            return None
        await self._store.read_blob(self._pool.source, may_rebuild=False)
        return memoryview(self._pool.contents[blob])


@pytest.fixture
async def pool(start_cluster):
    pool = DerivingCluster(await start_cluster(3))
    await pool.store_rounds()
    return pool


async def test_derived_blob_is_repaired_while_in_use_and_deleted_afterwards(pool):
    pool.check_invariant()
    pool.blobs_in_use = frozenset()
    assert [(status.lost_count, status.missing_blob_count) for status in await pool.run_until_idle()] == [(0, 0)] * 3
    assert not pool.cluster.get_holdings(pool.derived)
    await pool.check_reads(0)
    assert not pool.cluster.get_holdings(pool.derived)
    pool.blobs_in_use = frozenset([pool.derived])
    await pool.run_until_idle()
    pool.check_invariant()


async def test_derived_blob_stays_if_a_source_is_lost(pool):
    pool.delete_source(range(3))
    pool.blobs_in_use = frozenset()
    await pool.run_until_idle()
    pool.cluster.check_invariant(pool.derived, pool.contents[pool.derived])


async def test_derived_blob_is_absent_only_if_a_source_is(pool):
    pool.blobs_in_use = frozenset()
    await pool.run_until_idle()
    pool.delete_source(range(3))
    for pool.is_metadata_available, expected in [(False, Reason.UNAVAILABLE), (True, Reason.NOT_FOUND)]:
        with pytest.raises(RefusalError) as error:
            await pool.cluster.stores[0].read_blob(pool.derived)
        assert error.value.reason is expected


async def test_archive_gets_the_sources_and_not_the_derived_blob(start_cluster, tmp_path):
    (archive := tmp_path / "archive" / "v1").mkdir(parents=True)
    pool = DerivingCluster(await start_cluster(3, archive_url=str(archive.parent)))
    await pool.store_rounds()
    await pool.end_round()
    pool.cluster.check_invariant(pool.derived, pool.contents[pool.derived])
    pool.blobs_in_use = frozenset()
    await pool.run_until_idle()
    assert [(archive.parent / format_key(blob)).exists() for blob in (pool.source, pool.derived)] == [True, False]
    assert not pool.cluster.get_holdings(pool.source) and not pool.cluster.get_holdings(pool.derived)
    await pool.check_reads(0)


async def test_download_waits_for_the_write_that_another_process_has_begun(start_cluster, monkeypatch):
    cluster, may_commit, polls = await start_cluster(1), threading.Event(), []
    writer, reader = cluster.stores[0], cluster.create_store(0)
    commit_piece, is_writing = writer.directory.commit_piece, reader.directory.is_writing
    monkeypatch.setattr(writer.directory, "commit_piece", lambda *args: may_commit.wait(30) and commit_piece(*args))
    monkeypatch.setattr(reader.directory, "is_writing", lambda blob: polls.append(blob) or is_writing(blob))
    blob = await writer.put_local(BlobKind.REVISION, 1, bytes(1000), is_derived=True)
    await wait_until(lambda: is_writing(blob))
    async with reader:
        download = asyncio.create_task(reader.prepare_download(blob))
        await wait_until(lambda: len(polls) > 1 or download.done())
        may_commit.set()
        assert await download
