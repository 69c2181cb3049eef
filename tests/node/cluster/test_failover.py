"""The etcd store while members fail, and etcd's size."""

import asyncio
import ssl
from contextlib import aclosing
from itertools import count

import psutil
import pytest

from coframe.node.etcd.defragmentation import MIN_FREE_BYTES_TO_DEFRAGMENT, defragment_if_sparse
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import gateway
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_until


async def test_a_watch_misses_nothing_when_the_leader_pauses_and_its_own_member_crashes(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "watched/first", b"1")
        leader = await cluster.find_etcd_leader()
        follower = (leader + 1) % 3
        async with cluster.open_store(follower) as store, aclosing(store.watch("watched/")) as events:
            records = {}

            async def read_events_until(key: str) -> None:
                while key not in records:
                    is_snapshot, changes = await anext(events)
                    if is_snapshot:
                        records.clear()
                    records.update(changes)

            await read_events_until("watched/first")
            cluster.pause_node(leader)
            await asyncio.gather(
                cluster.create_record(follower, "watched/second", b"2"), read_events_until("watched/second")
            )
            cluster.resume_node(leader)
            (etcd,) = psutil.Process(cluster.get_process_id(follower)).children()
            etcd.kill()
            await cluster.create_record(leader, "watched/third", b"3")
            await read_events_until("watched/third")
            assert records == {"watched/first": b"1", "watched/second": b"2", "watched/third": b"3"}

            await cluster.wait_until_ready()
            for node_index in {0, 1, 2} - {follower}:
                cluster.kill_node(node_index)
            with pytest.raises(UnavailableError):
                await store.get("watched/first")


@pytest.mark.parametrize(
    "answered_index", [0, gateway.MAX_PENDING_ATTEMPT_COUNT + 2], ids=["slow_disk", "long_election"]
)
async def test_a_call_succeeds_if_only_its_first_or_only_a_late_attempt_is_answered(monkeypatch, answered_index):
    attempt_indices, is_released = count(), asyncio.Event()

    async def answer_one_attempt(*_arguments):
        index = next(attempt_indices)
        if index == gateway.MAX_PENDING_ATTEMPT_COUNT + 2:
            is_released.set()
        await (is_released if index == answered_index else asyncio.Event()).wait()
        return {"index": index}

    monkeypatch.setattr(gateway, "RESEND_INTERVAL_S", 0.001)
    monkeypatch.setattr(gateway.EtcdGateway, "call_once", answer_one_attempt)
    async with aclosing(gateway.EtcdGateway.connect_tls("", ssl.create_default_context())) as client:
        assert await client.call("kv/txn", {}) == {"index": answered_index}


async def test_a_large_write_is_not_resent_as_early_as_a_small_one(monkeypatch):
    value_sizes = []

    async def answer_slowly(_gateway, _method, request, _timeout_s):
        value_sizes.append(len(request["value"]))
        await is_released.wait()
        return {}

    is_released = asyncio.Event()
    monkeypatch.setattr(gateway, "RESEND_INTERVAL_S", 0.001)
    monkeypatch.setattr(gateway.EtcdGateway, "call_once", answer_slowly)
    async with aclosing(gateway.EtcdGateway.connect_tls("", ssl.create_default_context())) as client:
        calls = asyncio.gather(*(client.call("kv/put", {"value": bytes(size)}) for size in (3_000_000, 1)))
        while value_sizes.count(1) < 5:
            await asyncio.sleep(0.001)
        is_released.set()
        await calls
    assert value_sizes.count(3_000_000) == 1


async def test_deleted_records_are_compacted_and_the_file_shrinks(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster, cluster.open_gateway(0) as client:
        for index in range(MIN_FREE_BYTES_TO_DEFRAGMENT // 2_000_000 + 4):
            await cluster.create_record(0, f"slots/{index}", bytes(2_000_000))
        assert not await defragment_if_sparse(client, 0)
        await client.call("kv/deleterange", {"key": b"slots/", "range_end": b"slots0"})

        async def write_and_defragment() -> bool:
            # etcd frees the pages of compacted records in its later commits.
            await client.call("kv/put", {"key": b"round", "value": b"value"})
            return await defragment_if_sparse(client, 0)

        await wait_until(write_and_defragment)
        assert int((await client.call("maintenance/status", {}))["dbSize"]) < MIN_FREE_BYTES_TO_DEFRAGMENT // 2
