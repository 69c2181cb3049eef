"""One suite for all metadata stores. With etcd, the two stores of a test are on different nodes."""

import asyncio
import secrets
import shutil
from contextlib import aclosing

import pytest
import pytest_asyncio

from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.metadata import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, ValuePrefix
from coframe.storage.metadata.sqlite import create_database
from tests.deterministic.metadata import SimulatedEtcd, SimulatedMetadataStore
from tests.deterministic.world import World
from tests.support.clusters import MetadataCluster

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.xdist_group("metadata")]


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=[1, 3, None], ids=["sqlite", "etcd", "simulated"])
async def stores(request, tmp_path_factory):
    if request.param is None:
        etcd = SimulatedEtcd(World(0, 3))
        yield SimulatedMetadataStore(etcd, 0), SimulatedMetadataStore(etcd, 2)
        return
    cluster = MetadataCluster(tmp_path_factory.mktemp("pool"), request.param)
    try:
        if cluster.node_count > 1:
            cluster.start()
            await cluster.wait_until_ready()
        else:
            create_database(cluster.get_node_directory(0).database_path)
        async with cluster.open_store(0) as first, cluster.open_store(cluster.node_count - 1) as second:
            yield first, second
    finally:
        await cluster.stop()
        shutil.rmtree(cluster.directory)


@pytest.fixture
def prefix():
    return f"{secrets.token_hex(4)}/"


async def create_records(store, records):
    await store.transact({next(iter(records)): None}, records)


async def test_values_are_returned_unchanged(stores, prefix):
    records = {f"{prefix}empty": b"", f"{prefix}binary": bytes(range(256)), f"{prefix}Zürich 仓库 %_'": b"\n"}
    await create_records(stores[0], records)
    assert {key: await stores[1].get(key) for key in records} == records
    assert await stores[1].get(f"{prefix}absent") is None


@pytest.mark.parametrize(
    ("stored", "expected"), [(None, b""), (None, b"a"), (b"", None), (b"a", None), (b"a", b""), (b"a", b"b")]
)
async def test_a_failed_comparison_changes_nothing(stores, prefix, stored, expected):
    records = {f"{prefix}kept": b"kept"} | ({} if stored is None else {f"{prefix}key": stored})
    await create_records(stores[0], records)
    comparisons = {f"{prefix}kept": b"kept", f"{prefix}key": expected}
    assert not await stores[1].transact(comparisons, {f"{prefix}new": b""}, delete_keys=[f"{prefix}kept"])
    assert await stores[0].get_prefix(prefix) == records


@pytest.mark.parametrize("stored", [None, b"", b"a", b"aa\xff", b"ab", b"ab\0", b"ab\xff\xff", b"ac", b"b"])
async def test_a_value_prefix_matches_exactly_the_longer_values(stores, prefix, stored):
    if stored is not None:
        await create_records(stores[0], {f"{prefix}key": stored})
    await stores[1].transact({f"{prefix}key": ValuePrefix(b"ab")}, {f"{prefix}new": b"1"})
    assert (await stores[0].get(f"{prefix}new") == b"1") == (stored in (b"ab\0", b"ab\xff\xff"))


async def test_one_transaction_compares_puts_and_deletes(stores, prefix):
    await create_records(stores[0], {f"{prefix}{name}": b"" for name in ("a", "b/1", "b/\U0010ffff", "b0", "c")})
    await stores[1].transact({f"{prefix}a": b""}, {f"{prefix}a": b"1"}, [f"{prefix}b/"], [f"{prefix}c", f"{prefix}d"])
    assert await stores[0].get_prefix(prefix) == {f"{prefix}a": b"1", f"{prefix}b0": b""}


async def test_ranges_are_half_open_sorted_and_longer_than_a_page(stores, prefix):
    keys = [f"{prefix}{index:05d}" for index in range(MAX_OPERATION_COUNT)]
    await create_records(stores[0], dict.fromkeys(reversed(keys), b"value"))
    assert list(await stores[1].get_prefix(prefix)) == await stores[1].list_keys(prefix) == keys
    assert list(await stores[1].get_range(keys[5], keys[2500])) == keys[5:2500]
    assert await stores[1].get_range(keys[5], keys[5]) == await stores[1].get_range(keys[5], "") == {}


async def test_exactly_one_concurrent_writer_wins(stores, prefix):
    writes = [
        stores[index % 2].transact({f"{prefix}key": None}, {f"{prefix}key": b"", f"{prefix}winner/{index}": b""})
        for index in range(20)
    ]
    outcomes = await asyncio.gather(*writes)
    (winner,) = await stores[0].get_prefix(f"{prefix}winner/")
    assert {f"{prefix}winner/{index}" for index, is_written in enumerate(outcomes) if is_written} <= {winner}


async def test_concurrent_transactions_keep_their_own_outcomes(stores, prefix):
    """etcd receives these in one request."""
    await create_records(stores[0], {f"{prefix}{index}": b"old" for index in range(0, 200, 3)})
    keys = [f"{prefix}{index}" for index in range(200)]
    outcomes = await asyncio.gather(*(stores[0].transact({key: None}, {key: b"new"}) for key in keys))
    assert not any(outcomes[::3])
    assert await stores[1].get_prefix(prefix) == {
        key: b"new" if index % 3 else b"old" for index, key in enumerate(keys)
    }


async def test_concurrent_transactions_are_serializable(stores, prefix):
    """Each requires the absence of the other's key, so only one may commit."""
    keys = [f"{prefix}a", f"{prefix}b"]
    await asyncio.gather(*(stores[0].transact({absent: None}, {key: b""}) for absent, key in (keys, keys[::-1])))
    assert len(await stores[1].get_prefix(prefix)) == 1


async def test_a_cancelled_transaction_does_not_cancel_a_concurrent_one(stores, prefix):
    tasks = [asyncio.create_task(stores[0].transact({prefix + key: None}, {prefix + key: b"1"})) for key in "ab"]
    await asyncio.sleep(0)
    tasks[0].cancel()
    await tasks[1]
    assert await stores[1].get(f"{prefix}b") == b"1"


async def test_watch_gives_a_snapshot_then_each_transaction_in_order(stores, prefix):
    large_value = bytes(MAX_TRANSACTION_BYTES - 1000)
    await create_records(stores[0], {f"{prefix}a": b"1"})
    async with aclosing(stores[1].watch(prefix)) as events:
        assert await anext(events) == (True, {f"{prefix}a": b"1"})
        await stores[0].transact({f"{prefix}a": b"1"}, {f"{prefix}a": b"2", f"{prefix}b": b"", f"x{prefix}": b""})
        await stores[0].transact({f"{prefix}b": b""}, {f"{prefix}c": large_value}, delete_keys=[f"{prefix}b"])
        await stores[0].transact({f"{prefix}a": b"2"}, {}, [prefix])
        assert await anext(events) == (False, {f"{prefix}a": b"2", f"{prefix}b": b""})
        assert await anext(events) == (False, {f"{prefix}b": None, f"{prefix}c": large_value})
        assert await anext(events) == (False, {f"{prefix}a": None, f"{prefix}c": None})


@pytest.mark.parametrize(
    "puts",
    [{"key": bytes(MAX_TRANSACTION_BYTES)}, dict.fromkeys(map(str, range(MAX_OPERATION_COUNT + 1)), b"")],
    ids=["bytes", "operations"],
)
async def test_an_oversized_transaction_is_refused(stores, puts):
    with pytest.raises(RefusalError) as raised:
        await stores[0].transact({}, puts)
    assert raised.value.reason is Reason.REQUEST_TOO_LARGE


async def test_a_put_and_a_deletion_of_one_key_are_refused(stores, prefix):
    with pytest.raises(ValueError, match="both puts and deletes"):
        await stores[0].transact({}, {f"{prefix}key": b""}, [prefix])
