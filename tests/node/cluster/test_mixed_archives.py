"""A node without the other nodes' archive does not claim that a blob is gone."""

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.node.runtime import open_metadata
from coframe.node.settings import read_settings_file, save_settings
from coframe.node.state.archives import ARCHIVE_PREFIX
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, UnavailableError
from coframe.site.transport import ClientOptions, PoolClient
from coframe.storage.blobs.options import StorageOptions
from tests.node.api_pool import expect_refusal
from tests.node.cluster.metadata_cluster import wait_until
from tests.node.cluster.training_pool import TrainingPool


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
