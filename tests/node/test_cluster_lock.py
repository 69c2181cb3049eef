"""The lock that orders member changes and defragmentations has one holder at a time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.etcd import cluster_lock, defragmentation, rejoin, resizing
from coframe.node.etcd.cluster_lock import LOCK_KEY, ClusterLock
from coframe.node.settings import build_address
from coframe.node.state.node_set import fetch_node_set, swap_node_set
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata.checksums import ChecksumStore
from coframe.storage.metadata.sqlite import SqliteStore, create_database

TIMEOUT_S = 0.2


@pytest.fixture
async def store(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_lock, "TAKEOVER_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr(cluster_lock, "RENEWAL_INTERVAL_S", TIMEOUT_S / 10)
    create_database(tmp_path / "metadata.sqlite")
    store = SqliteStore(tmp_path / "metadata.sqlite")
    yield store
    await store.close()


async def test_two_tasks_of_one_node_do_not_overlap(store):
    events = []

    async def hold_lock():
        async with ClusterLock(store, 0, timeout_s=60).hold():
            events.append("acquired")
            await asyncio.sleep(TIMEOUT_S)
            events.append("released")

    await asyncio.gather(hold_lock(), hold_lock())
    assert events == ["acquired", "released"] * 2


async def test_a_holder_renews_the_lock(store):
    async with ClusterLock(store, 0).hold():
        value = await store.get(LOCK_KEY)
        async with asyncio.timeout(60):
            while await store.get(LOCK_KEY) == value:
                await asyncio.sleep(0.01)


async def test_defragmentations_that_block_their_renewals_do_not_overlap(store, monkeypatch):
    events = []

    class Member:
        is_defragmenting = False

        async def get(self, key):
            return await store.get(key)

        async def transact(self, expected, puts):
            while self.is_defragmenting:
                await asyncio.sleep(0.01)
            return await store.transact(expected, puts)

        async def call_once(self, method, request, timeout_s=None):
            if method == "maintenance/defragment":
                self.is_defragmenting = True
                events.append("started")
                await asyncio.sleep(3 * TIMEOUT_S)
                events.append("finished")
                self.is_defragmenting = False
            return {"dbSizeInUse": 1, "dbSize": 1 << 30}

    monkeypatch.setattr(defragmentation, "EtcdStore", lambda member: member)
    await asyncio.gather(*(defragmentation.defragment_if_sparse(Member(), index) for index in range(2)))
    assert events == ["started", "finished"] * 2


async def test_a_takeover_interrupts_the_holder(store):
    with pytest.raises(UnavailableError, match="taken over"):
        async with ClusterLock(store, 0).hold():
            await store.transact({}, {LOCK_KEY: b"node-1/4567/0123/5"})
            await asyncio.sleep(60)
    assert await store.get(LOCK_KEY) == b"node-1/4567/0123/5"


@pytest.mark.parametrize(
    "value",
    [
        b"node-1/4567/0123/0.2",
        b"node-0/4567/0123/600",
        b"none/4567/0123/600",
        b"node-1/0123",
        b"node-0/0123",
        b"none/0123",
    ],
)
async def test_an_abandoned_lock_is_acquired(store, value):
    """Release 0.2.0 stored values of two fields."""
    await store.transact({}, {LOCK_KEY: value})
    async with asyncio.timeout(60), ClusterLock(store, 0).hold():
        assert (await store.get(LOCK_KEY)).startswith(b"node-0/")
    assert (await store.get(LOCK_KEY)).startswith(b"none/")


async def test_a_resizer_that_has_lost_the_lock_commits_no_node_set(store, monkeypatch):
    nodes = tuple(build_address(f"node-{index}.example", 7400) for index in range(3))
    requested, shrunk = NodeSet(1, nodes, 3, nodes[:1], 0), NodeSet(2, nodes, 1, nodes[:1], 0)
    await swap_node_set(records := ChecksumStore(store), NodeSet.build_initial(nodes), requested)
    state = SimpleNamespace(settings=SimpleNamespace(node_index=0))
    resizer = resizing.Resizer(state, records, gateway=object())
    monkeypatch.setattr(rejoin, "EtcdStore", lambda _: store)
    monkeypatch.setattr(rejoin.MemberChanges, "apply_changes", AsyncMock())
    monkeypatch.setattr(resizer, "_plan_step", AsyncMock(return_value=(resizing.Step("", shrunk), [])))

    async def commit_after_takeover(*arguments):
        await store.transact({}, {LOCK_KEY: b"node-2/token/nonce/5"})
        return await swap_node_set(*arguments)

    monkeypatch.setattr(cluster_lock, "RENEWAL_INTERVAL_S", 60)  # The resizer is paused.
    monkeypatch.setattr(resizing, "swap_node_set", commit_after_takeover)
    await resizer._attempt_step(requested)
    assert await fetch_node_set(records) == requested
    monkeypatch.setattr(resizing, "swap_node_set", swap_node_set)
    await resizer._attempt_step(requested)
    assert await fetch_node_set(records) == shrunk
