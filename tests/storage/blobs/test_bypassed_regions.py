"""No upload waits for a region that the pool has excluded, and no bulk bytes stay on its links."""

import asyncio

import pytest
from msgspec.structs import replace

from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs import health
from coframe.storage.blobs.messages import Ping
from tests.storage.blobs.store_cluster import create_blob, stream_bytes, wait_until
from tests.storage.blobs.test_regional_placement import BLOB_SIZE, build_view, start_regions
from tests.storage.blobs.test_slow_nodes import hang_disks


def exclude_region_a(cluster) -> None:
    for node, store in cluster.stores.items():
        view = replace(build_view("aabbc", node), excluded_nodes=frozenset((0, 1)), checking_nodes=(2, 3, 4))
        store.peers.health.adopt_view(view)


def count_pending_bytes(store, nodes) -> int:
    return sum(load.pending_bytes for load in store.peers.health.list_link_loads() if load.node_index in nodes)


async def test_upload_does_not_resume_from_an_excluded_region(start_cluster):
    cluster, (blob, data) = await start_regions(start_cluster, "aabbc"), create_blob(BLOB_SIZE)
    with pytest.raises(RefusalError, match="upload ends at offset"):
        await cluster.stores[0].receive_upload("upload", blob, 0, stream_bytes(data[: BLOB_SIZE // 2]))
    await asyncio.gather(*cluster.stores[0]._exchange.mirror_tasks)
    for node in (2, 3, 4):  # On loopback, any node can have become the mirror.
        await cluster.wipe_node(node)
    assert await cluster.stores[2].get_upload_offset("upload") == BLOB_SIZE // 2
    exclude_region_a(cluster)
    assert await cluster.stores[2].get_upload_offset("upload") == 0


async def test_offset_query_does_not_wait_for_two_slow_nodes(start_cluster, monkeypatch):
    monkeypatch.setattr("coframe.storage.blobs.segment_exchange.FAILURE_TIMEOUT_S", 3600)
    cluster = await start_regions(start_cluster, "aabbc")
    peers, send_request = cluster.stores[2].peers, cluster.stores[2].peers.send_request
    monkeypatch.setattr(
        peers, "send_request", lambda node, *rest: asyncio.Future() if node < 2 else send_request(node, *rest)
    )
    assert await asyncio.wait_for(cluster.stores[2].get_upload_offset("upload"), 30) == 0


async def test_exclusion_ends_the_transfers_on_both_sides_of_the_link(start_cluster, monkeypatch):
    monkeypatch.setattr(health, "MIN_REQUEST_LAG_S", 3600)
    cluster, stores = (cluster := await start_regions(start_cluster, "aabbc")), cluster.stores
    (blob, data), (other_blob, other_data) = create_blob(BLOB_SIZE), create_blob(BLOB_SIZE, 1)
    with hang_disks(cluster, [0, 1]):
        upload = asyncio.create_task(stores[2].receive_upload("upload", blob, 0, stream_bytes(data)))
        await wait_until(lambda: count_pending_bytes(stores[2], [0, 1]) == BLOB_SIZE)
        exclude_region_a(cluster)
        await asyncio.wait_for(upload, 15)
        assert count_pending_bytes(stores[2], [0, 1]) == 0
        cluster.check_invariant(blob, data)
    for node, store in stores.items():
        store.peers.health.adopt_view(build_view("aabbc", node))
    with hang_disks(cluster, [2, 3]):
        upload = asyncio.create_task(stores[0].receive_upload("other", other_blob, 0, stream_bytes(other_data)))
        await wait_until(lambda: count_pending_bytes(stores[0], [2, 3]) == BLOB_SIZE)
        exclude_region_a(cluster)
        with pytest.raises(RefusalError) as refusal:
            await asyncio.wait_for(upload, 15)
        assert refusal.value.reason is Reason.NODE_BUSY
    monkeypatch.setattr(health, "FAILOVER_S", 0)  # A site that reaches no other region is still served.
    await stores[0].receive_upload("other", other_blob, 0, stream_bytes(other_data))
    cluster.check_invariant(other_blob, other_data)


async def test_link_load_counts_the_bytes_that_tcp_has_acknowledged(start_cluster, monkeypatch):
    monkeypatch.setattr("coframe.storage.blobs.link_meter.RATE_WINDOW_S", 1000)
    peers = (await start_regions(start_cluster, "abc")).stores[0].peers
    await peers.send_request(1, Ping(), memoryview(bytes(1_000_000)))
    await wait_until(lambda: 1000 <= peers.health.list_link_loads()[0].bytes_per_s < 1100)
