"""A node without the other nodes' archive does not claim that a blob is gone."""

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.node.runtime import open_metadata
from coframe.node.settings import read_settings_file, save_settings
from coframe.node.state.archives import ARCHIVE_PREFIX, NO_ARCHIVE, describe_missing_archive
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.site.transport import ClientOptions, PoolClient
from coframe.storage.blobs.archive import DirectoryArchive
from coframe.storage.blobs.options import StorageOptions
from tests.node.api_pool import expect_refusal
from tests.node.cluster.metadata_cluster import wait_until
from tests.node.cluster.training_pool import TrainingPool
from tests.storage.blobs.s3_server import S3Server


async def test_node_without_the_archive_leaves_an_absent_blob_to_the_others(pool_path, tmp_path):
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    async with TrainingPool(pool_path, 3, quorum=1) as pool:
        for path in (pool_path / "node-1", pool_path / "node-2"):
            storage = StorageOptions(archive_url=str(tmp_path / "archive"))
            save_settings(path, replace(read_settings_file(path), storage=storage))
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            async with open_metadata(cluster.get_node_directory(0)) as store:
                await wait_until(lambda: store.get(f"{ARCHIVE_PREFIX}1"))
            blob = describe_blob(BlobKind.SUBMISSION, 1, b"on no node")
            credentials = pool.credentials.with_node_urls(pool.credentials.identity.node_urls[:1])
            async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
                with pytest.raises(UnavailableError, match="no archive on node 0"):
                    await client.download_blob(blob)
            with expect_refusal(Reason.NOT_FOUND):
                await pool.administrator.download_blob(blob)


@pytest.mark.parametrize(
    ("archives", "is_missing"),
    [
        ([b"s3://typo", b"s3://pool", b"s3://pool"], True),
        ([b"a directory", b"s3://pool", None], True),
        ([NO_ARCHIVE, NO_ARCHIVE, b"s3://pool"], True),
        ([b"s3://pool", b"s3://pool", b"s3://typo"], False),
        ([b"s3://pool", NO_ARCHIVE, NO_ARCHIVE], False),
        ([b"s3://pool", None, None], False),
        ([NO_ARCHIVE, None, None], False),
    ],
)
def test_only_an_archive_without_a_majority_defers_to_another(archives, is_missing):
    assert (describe_missing_archive(archives, 0) is not None) == is_missing


async def download_archived_blob(pool_path, tmp_path, first_storage: StorageOptions) -> bytes:
    """Request from node 0 a blob that is only in the directory archive of nodes 1 and 2."""
    (tmp_path / "archive" / "v1").mkdir(parents=True)
    async with TrainingPool(pool_path, 3, quorum=1) as pool:
        for index, storage in enumerate([first_storage, *[StorageOptions(archive_url=str(tmp_path / "archive"))] * 2]):
            path = pool_path / f"node-{index}"
            save_settings(path, replace(read_settings_file(path), storage=storage))
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("a")
            await pool.run_round(1)
            async with open_metadata(cluster.get_node_directory(0)) as store:
                await wait_until(lambda: store.get(f"{ARCHIVE_PREFIX}1"))
            blob = describe_blob(BlobKind.SUBMISSION, 1, b"evicted")
            await DirectoryArchive(tmp_path / "archive").write_blob(blob, memoryview(b"evicted"))
            credentials = pool.credentials.with_node_urls(pool.credentials.identity.node_urls[:1])
            async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
                return bytes(await client.download_blob(blob))


async def test_node_with_a_wrong_bucket_leaves_an_absent_blob_to_the_others(pool_path, tmp_path, request):
    (server := S3Server(tmp_path / "s3")).start()
    request.addfinalizer(server.stop)
    storage = StorageOptions(archive_url=server.url, archive_options=server.options)
    with pytest.raises(UnavailableError, match=f"{server.url} on node 0 and a directory on node 1"):
        await download_archived_blob(pool_path, tmp_path, storage)


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="journal/bug-wrong-archive-answers-not-found.md")
async def test_node_with_a_wrong_archive_directory_does_not_answer_not_found(pool_path, tmp_path):
    (tmp_path / "other" / "v1").mkdir(parents=True)
    with pytest.raises(UnavailableError):
        await download_archived_blob(pool_path, tmp_path, StorageOptions(archive_url=str(tmp_path / "other")))
