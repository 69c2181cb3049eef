import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.node.runtime import open_metadata
from coframe.node.state.cluster_version import (
    CLUSTER_VERSION_KEY,
    advance_cluster_version,
    fetch_cluster_version,
    maintain_cluster_version,
)
from coframe.protocol.errors import CoframeError
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.support.definitions import build_untrained_definition
from tests.support.waiting import wait_until

NODE_COUNT = 3


@pytest.fixture
async def store(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    yield (store := SqliteStore(path))
    await store.close()


async def test_version_advances_only_once_every_node_supports_it(store):
    for node_index in range(NODE_COUNT):
        assert await advance_cluster_version(store, node_index, NODE_COUNT, 1)
    assert await store.get(CLUSTER_VERSION_KEY) == b"1"
    for node_index, supported_version in ((0, 3), (2, 2)):
        assert not await advance_cluster_version(store, node_index, NODE_COUNT, supported_version)
        assert await fetch_cluster_version(store, 3) == 1
    assert not await advance_cluster_version(store, 1, NODE_COUNT, 3)
    assert await fetch_cluster_version(store, 3) == 2


async def test_node_that_never_ran_holds_the_version(store):
    for node_index in range(NODE_COUNT - 1):
        await advance_cluster_version(store, node_index, NODE_COUNT, 2)
    assert await fetch_cluster_version(store, 2) == 1


async def test_earlier_release_is_refused_after_the_advance(store):
    assert await advance_cluster_version(store, 0, 1, 3)
    with pytest.raises(CoframeError, match=r"has cluster version 3, but release .* supports at most 2"):
        await maintain_cluster_version(store, 0, 1)


async def test_return_to_an_earlier_release_prevents_a_concurrent_advance(store, monkeypatch):
    await advance_cluster_version(store, 0, 2, 2)
    transact = store.transact

    async def transact_after_downgrade(expected, puts):
        if CLUSTER_VERSION_KEY in puts:
            monkeypatch.undo()
            assert await advance_cluster_version(store, 0, 2, 1)
        return await transact(expected, puts)

    monkeypatch.setattr(store, "transact", transact_after_downgrade)
    assert not await advance_cluster_version(store, 1, 2, 2)
    assert await fetch_cluster_version(store) == 1


@pytest.mark.slow
async def test_node_serves_nothing_in_a_pool_of_a_later_cluster_version(tmp_path):
    create_pool(tmp_path / "pool", build_untrained_definition(), 1)
    async with LocalCluster(tmp_path / "pool") as cluster, open_metadata(cluster.get_node_directory(0)) as metadata:
        await wait_until(lambda: metadata.transact({CLUSTER_VERSION_KEY: b"2"}, {CLUSTER_VERSION_KEY: b"3"}))
        await cluster.stop_node(0)
        cluster.start_node(0)

        async def are_workers_refused():
            events = [line for line in cluster.get_log_path(0).read_text().splitlines() if "cluster version 3" in line]
            return all(any(name in line for line in events) for name in ("api_worker", "core_worker"))

        await wait_until(are_workers_refused)
