import asyncio
from pathlib import Path

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.archive import S3_PART_SIZE, open_archive
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.s3_server import S3Server
from tests.storage.blobs.store_cluster import create_blob

SIZE = 500_000


class DirectoryMount:
    """A directory that is absent while it is stopped."""

    def __init__(self, path: Path) -> None:
        self.url, self.options = str(path), {}
        self._path, self._hidden_path = path, path.with_name("unmounted")
        (self._hidden_path / "v1").mkdir(parents=True)

    def start(self) -> None:
        self._hidden_path.rename(self._path)

    def stop(self) -> None:
        self._path.rename(self._hidden_path)


@pytest.fixture(params=[DirectoryMount, S3Server])
def server(request, tmp_path):
    server = request.param(tmp_path / "archive")
    server.start()
    yield server
    server.stop()


async def start_pool(start_cluster, server, **options):
    return MaintainedCluster(await start_cluster(3, archive_url=server.url, archive_options=server.options, **options))


@pytest.mark.parametrize("size", [0, 1000, 40_000_000])
async def test_archive_contract(server, size):
    archive = open_archive(StorageOptions(archive_url=server.url, archive_options=server.options))
    (blob, data), (other_blob, other_data) = create_blob(size), create_blob(10, round_number=10)
    assert await archive.read_blob(blob) is None
    await archive.write_blob(blob, memoryview(data))
    await archive.write_blob(other_blob, memoryview(other_data))
    assert bytes(await archive.read_blob(blob)) == data
    assert await archive.list_keys(1) == {f"v1/1/submission/{blob.digest}"}
    for _ in range(2):
        await archive.delete_blob(blob)
    assert await archive.list_keys(1) == set()


async def test_six_rounds_fit_on_disks_that_hold_two(start_cluster, server):
    pool = await start_pool(start_cluster, server, capacity_bytes=3 * SIZE * 2)
    for round_number in range(1, 7):
        assert await pool.cluster.stores[0].has_capacity(4 * SIZE)
        for index in range(4):
            await pool.save_blob(SIZE, node=index % 3)
        report = await pool.save_blob(1000, BlobKind.RECORD)
        pool.blobs_in_use = frozenset({await pool.save_blob(SIZE // 10, BlobKind.REVISION)})
        if round_number == 3:
            await pool.cluster.wipe_node(1)
        statuses = await pool.end_round()
        assert all(status.is_repair_complete and not status.unarchived_bytes for status in statuses)
    local_blobs = {blob for blob in pool.contents if pool.cluster.get_holdings(blob)}
    assert local_blobs == {blob for blob in pool.contents if blob.round_number == 6 or blob.kind is report.kind}
    await pool.check_reads(1)


async def test_round_that_does_not_fit_evicts_the_newest_round(start_cluster, server):
    pool = await start_pool(start_cluster, server, capacity_bytes=10 * SIZE)
    for node in range(6):
        await pool.save_blob(SIZE, node=node % 3)
    weights = await pool.save_blob(1000, BlobKind.REVISION)
    pool.blobs_in_use = frozenset({weights})
    await pool.end_round()
    for store in pool.cluster.stores.values():
        assert not await store.has_capacity(14 * SIZE)
    await pool.run_until_idle()
    async with asyncio.timeout(10):
        while not await pool.cluster.stores[0].has_capacity(14 * SIZE):
            await asyncio.sleep(0.05)
    assert pool.cluster.get_holdings(weights)
    await pool.check_reads(0)


async def test_unreachable_archive_delays_eviction_but_not_repair(start_cluster, server):
    pool = await start_pool(start_cluster, server, local_round_count=0)
    evicted_blob = await pool.save_blob(SIZE)
    await pool.end_round()
    server.stop()
    blob = await pool.save_blob(SIZE)
    pool.ended_round_number += 1
    await pool.cluster.wipe_node(2)
    async with asyncio.timeout(30):
        while len(pool.cluster.get_holdings(blob)) < 3:
            statuses = await pool.run_passes()
    pool.cluster.check_invariant(blob, pool.contents[blob])
    assert all("archive" in status.last_error and not status.lost_count for status in statuses)
    with pytest.raises(UnavailableError, match="archive"):
        await pool.cluster.stores[0].get(evicted_blob)
    server.start()
    await pool.run_until_idle()
    assert not pool.cluster.get_holdings(blob)
    await pool.check_reads(2)


async def test_corrupt_object_is_replaced_before_eviction(start_cluster, server):
    pool = await start_pool(start_cluster, server)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    await pool.cluster.stores[0].archive.write_blob(blob, memoryview(bytes(SIZE)))
    await pool.end_round()
    assert not pool.cluster.get_holdings(blob)
    await pool.check_reads(1)


async def test_retention_deletes_archived_submissions(start_cluster, server):
    pool = await start_pool(start_cluster, server, retention_round_count=2)
    await pool.save_blob(SIZE)
    report = await pool.save_blob(1000, BlobKind.RECORD)
    key_counts = []
    for _ in range(3):
        await pool.end_round()
        key_counts.append(len(keys := await pool.cluster.stores[0].archive.list_keys(1)))
    assert (key_counts, keys) == ([2, 2, 1], {f"v1/1/record/{report.digest}"})


def test_invalid_archive_options_are_refused():
    with pytest.raises(ValueError, match="archive_url is 'relative/path'"):
        StorageOptions(archive_url="relative/path")
    with pytest.raises(ValueError, match=r"endpoint is '127\.0\.0\.1:1', expected http://HOST"):
        StorageOptions(archive_options={"endpoint": "127.0.0.1:1"})
    with pytest.raises(ValueError, match="access_key_id has a line break"):
        StorageOptions(archive_options={"access_key_id": "a\n"})
    options = {"endpoint": "http://127.0.0.1:1", "access_key_id": "a", "secret_access_key": "b", "regoin": "c"}
    with pytest.raises(CoframeError, match="regoin"):
        open_archive(StorageOptions(archive_url="s3://bucket", archive_options=options))


async def test_a_panic_of_obstore_is_a_refusal(monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "invalid\n")
    options = {"endpoint": "http://127.0.0.1:1", "access_key_id": "a", "secret_access_key": "b"}
    with pytest.raises(CoframeError, match="s3://bucket failed: rust future panicked"):
        await open_archive(StorageOptions(archive_url="s3://bucket", archive_options=options)).list_keys(1)


@pytest.mark.parametrize("server", [S3Server], indirect=True)
async def test_no_s3_request_moves_more_than_one_part(server):
    """The timeout covers a whole request, so a larger body would fail on a slow link."""
    burst_sizes = []

    async def relay_connection(client_reader, client_writer):
        host, port = server.options["endpoint"].removeprefix("http://").split(":")
        server_reader, server_writer = await asyncio.open_connection(host, port)
        sizes = [0, 0]

        async def copy_bytes(reader, writer, direction):
            while data := await reader.read(1 << 20):
                sizes[direction] += len(data)
                sizes[1 - direction] = 0
                burst_sizes.append(sizes[direction])
                writer.write(data)
            writer.close()

        await asyncio.gather(copy_bytes(client_reader, server_writer, 0), copy_bytes(server_reader, client_writer, 1))

    relay = await asyncio.start_server(relay_connection, "127.0.0.1")
    options = server.options | {"endpoint": f"http://127.0.0.1:{relay.sockets[0].getsockname()[1]}"}
    archive = open_archive(StorageOptions(archive_url=server.url, archive_options=options))
    blob, data = create_blob(3 * S3_PART_SIZE + 1)
    await archive.write_blob(blob, memoryview(data))
    assert bytes(await archive.read_blob(blob)) == data
    relay.close()
    assert S3_PART_SIZE <= max(burst_sizes) < S3_PART_SIZE + 4096
