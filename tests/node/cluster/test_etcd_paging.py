"""Before 3.4.17, etcd's JSON gateway fails a reply above 4 MiB. The tests impose that limit on any version."""

import pytest

from coframe.node.state.initial_records import import_records
from coframe.storage.metadata import MAX_TRANSACTION_BYTES
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import check_status
from tests.node.cluster.standalone_etcd import run_standalone_etcd

REPLY_LIMIT = 4 << 20
ERROR_BODY = b'{"error":"grpc: received message larger than max (%d vs. 4194304)","code":8}'


@pytest.mark.parametrize(
    "sizes",
    [[2700] * 2000, [10] * 1000 + [600_000] * 9 + [10] * 1000, [MAX_TRANSACTION_BYTES - 100] * 2],
    ids=["slots", "uneven", "largest"],
)
async def test_a_range_is_read_in_pages_of_limited_size(pool_path, monkeypatch, sizes):
    async with run_standalone_etcd(
        pool_path, {"max-request-bytes": 2 * MAX_TRANSACTION_BYTES, "max-txn-ops": 1000}
    ) as gateway:
        call_once, store = gateway.call_once, EtcdStore(gateway)

        async def call_with_limit(method, *arguments):
            reply = await call_once(method, *arguments)
            if (size := sum(len(record["value"]) * 3 // 4 + 40 for record in reply.get("kvs", ()))) > REPLY_LIMIT:
                check_status(method, 429, ERROR_BODY % size)
            return reply

        monkeypatch.setattr(gateway, "call_once", call_with_limit)
        records = {f"slots/{index:05d}": bytes([index % 256]) * size for index, size in enumerate(sizes)}
        await import_records(store, records | {"last": b""}, "last")
        assert await store.get_prefix("slots/") == records
