"""A conditional write costs the etcd cluster one Raft entry, and no linearizable read."""

import asyncio
import ssl
from base64 import b64encode
from contextlib import aclosing

import pytest

from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import ValuePrefix, gateway
from coframe.storage.metadata.checksums import ChecksumStore, append_checksum
from coframe.storage.metadata.etcd import EtcdStore


@pytest.fixture
async def client():
    async with aclosing(gateway.EtcdGateway.connect_tls("", ssl.create_default_context())) as client:
        yield client


async def test_prefix_comparison_reads_only_the_local_member(client, monkeypatch):
    calls = []

    async def record_call(_gateway, method, request, _timeout_s):
        calls.append((method, request.get("serializable", False)))
        return {"succeeded": True, "kvs": [{"value": b64encode(append_checksum("round", b"open 1"))}]}

    monkeypatch.setattr(gateway.EtcdGateway, "call_once", record_call)
    assert await ChecksumStore(EtcdStore(client)).transact({"round": ValuePrefix(b"open")}, {"slot": b"saved"})
    assert calls == [("kv/range", True), ("kv/txn", False)]


@pytest.mark.parametrize(("is_damaged", "expected"), [(False, [True]), (True, [True, False])])
async def test_local_range_is_read_through_the_leader_only_if_it_is_damaged(client, monkeypatch, is_damaged, expected):
    local_reads = []

    async def record_call(_gateway, _method, request, _timeout_s):
        local_reads.append(is_local := request.get("serializable", False))
        value = append_checksum("key", b"value").replace(b"value", b"other" if is_local and is_damaged else b"value")
        record = {"key": b64encode(b"key"), "value": b64encode(value)}
        return {"header": {"cluster_id": "1", "revision": "2"}, "kvs": [record]}

    monkeypatch.setattr(gateway.EtcdGateway, "call_once", record_call)
    assert await ChecksumStore(EtcdStore(client)).get_local_range((b"k", b"l")) == {"key": b"value"}
    assert local_reads == expected


async def test_write_that_takes_the_usual_time_is_not_resent(client, monkeypatch):
    numbers = []

    async def answer_slowly(_gateway, _method, request, _timeout_s):
        numbers.append(request["number"])
        await asyncio.sleep(0.2)
        return {}

    monkeypatch.setattr(gateway, "RESEND_INTERVAL_S", 0.05)
    monkeypatch.setattr(gateway.EtcdGateway, "call_once", answer_slowly)
    await asyncio.gather(*(client.call("kv/txn", {"number": 0}) for _ in range(30)))
    await client.call("kv/txn", {"number": 1})
    assert numbers.count(0) > 30
    assert numbers.count(1) == 1


async def test_snapshot_reads_the_local_member_at_one_revision_of_one_cluster(client, monkeypatch):
    calls, cluster_ids = [], iter("1112")

    async def record_call(_gateway, _method, request, _timeout_s):
        calls.append((request.get("serializable", False), request.get("revision")))
        return {"header": {"cluster_id": next(cluster_ids), "revision": str(6 + len(calls))}}

    monkeypatch.setattr(gateway.EtcdGateway, "call_once", record_call)
    snapshot = await ChecksumStore(EtcdStore(client)).open_snapshot()
    assert (await snapshot.get("key"), await snapshot.get_prefix("members/")) == (None, {})
    assert calls == [(False, None), (True, 7), (True, 7)]
    with pytest.raises(UnavailableError, match="cluster 2, expected 1"):
        await snapshot.get("key")


async def test_snapshot_replaces_a_compacted_revision_without_a_retry(client, monkeypatch):
    calls, current_revisions = [], iter([7, 9])

    async def record_call(_gateway, method, request, _timeout_s):
        calls.append(revision := request.get("revision"))
        if revision == 7:
            gateway.check_status(method, 400, b'{"error":"etcdserver: mvcc: required revision has been compacted"}')
        return {"header": {"cluster_id": "1", "revision": str(revision or next(current_revisions))}}

    monkeypatch.setattr(gateway.EtcdGateway, "call_once", record_call)
    snapshot = await ChecksumStore(EtcdStore(client)).open_snapshot()
    assert (await snapshot.get_prefix("members/"), await snapshot.get("key")) == ({}, None)
    assert calls == [None, 7, None, 9, 9]
