"""etcd refuses every write once its database exceeds the quota, and keeps doing so until its alarm is deactivated."""

import aiohttp
import pytest

from coframe.admin.pool_directory import create_pool
from coframe.node.etcd.defragmentation import recover_from_full_quota
from coframe.node.etcd.process import build_member_options
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import load_settings
from coframe.protocol.errors import UnavailableError
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway
from tests.node.cluster.standalone_etcd import run_standalone_etcd
from tests.support.definitions import build_untrained_definition
from tests.support.submissions import start_api_pool
from tests.support.waiting import wait_until


async def test_writes_resume_once_the_records_fit_the_quota(pool_path):
    async with run_standalone_etcd(pool_path, {"quota-backend-bytes": 1_000_000}) as gateway:
        store = EtcdStore(gateway)
        assert not await recover_from_full_quota(gateway)
        with pytest.raises(UnavailableError, match="space exceeded"):
            for index in range(1000):
                await gateway.call_once("kv/put", {"key": b"slots/%d" % index, "value": bytes(100_000)})
                await gateway.call_once("maintenance/hash", {})  # Commits the backend, whose size the quota limits.
        assert "quota" in await store.find_write_failure()
        await gateway.call_once("kv/deleterange", {"key": b"slots/", "range_end": b"slots0"})
        assert await recover_from_full_quota(gateway)
        assert await EtcdStore(gateway).find_write_failure() is None
        assert await store.transact({"key": None}, {"key": b"value"})


async def test_readiness_and_status_name_a_full_quota(pool_path):
    async with start_api_pool(pool_path, 3, tls=False) as pool, aiohttp.ClientSession() as session:
        gateway = EtcdGateway.connect_socket(pool.cluster.get_node_directory(0).etcd_socket_path)
        pool.push_async_callback(gateway.aclose)
        member_id = (await gateway.call("maintenance/status", {}))["header"]["member_id"]

        async def is_reported() -> bool:
            # The nodes deactivate the alarm, because their databases are small.
            await gateway.call("maintenance/alarm", {"action": "ACTIVATE", "memberID": member_id, "alarm": "NOSPACE"})
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            async with session.get(pool.administrator.credentials.identity.node_urls[1] + "/ready") as response:
                is_unready = response.status == 503 and "quota" in await response.text()
            return is_unready and any("quota" in notice for notice in status.notices)

        await wait_until(is_reported)
        await pool.enroll_members("site")


async def test_a_member_has_no_quota(pool_path):
    create_pool(pool_path, build_untrained_definition(), 3)
    directory = NodeDirectory(pool_path / "node-0")
    quota = build_member_options(directory, load_settings(directory.path), []).get("quota-backend-bytes", 0)
    assert quota < 0  # etcd takes 0 for 2 GiB.
    async with run_standalone_etcd(pool_path / "etcd", {"quota-backend-bytes": quota}) as gateway:
        assert await EtcdStore(gateway).transact({"key": None}, {"key": b"value"})
