"""In a pool whose regions are far apart, a submission crosses between them once, for storage and the second check."""

from collections import Counter

import pytest
from msgspec.structs import replace

from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import UnavailableError
from coframe.protocol.health import HealthView, NodeState
from coframe.storage.blobs import ingest
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import FindPieces, Ping, ReadChunk
from coframe.storage.blobs.peers import Peer
from coframe.storage.blobs.placement import select_regional_nodes
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import PartReader, count_stored_bytes, create_blob, stream_bytes, wait_until

BLOB_SIZE = 1 << 20


def build_view(regions: str, node_index: int = 0, round_trip_ms: int = 70) -> HealthView:
    """``regions`` has one letter for each node. Regions a and b check."""
    rows = tuple(tuple(round_trip_ms * (source != target) for target in regions) for source in regions)
    checking_nodes = tuple(index for index, region in enumerate(regions) if region in "ab")
    states = (NodeState.HEALTHY,) * len(regions)
    return HealthView(node_index, states, tuple(regions), rows, checking_nodes=checking_nodes)


async def start_regions(start_cluster, regions: str):
    cluster = await start_cluster(len(regions))
    for node, store in cluster.stores.items():
        store.peers.health.adopt_view(build_view(regions, node))
    return cluster


@pytest.fixture
def body_bytes(monkeypatch):
    """The bytes of all request and reply bodies, by the pair of nodes."""
    counts, send_request = Counter(), Peer.send_request

    async def count_bodies(peer, request, body):
        pair = peer._network.node_index, peer._node_index
        counts[pair] += len(body) + (
            request.piece.get_chunk_size(request.stripe_index) if isinstance(request, ReadChunk) else 0
        )
        return await send_request(peer, request, body)

    monkeypatch.setattr(Peer, "send_request", count_bodies)
    return counts


def count_cross_region_bytes(body_bytes, regions: str) -> int:
    return sum(count for (source, target), count in body_bytes.items() if regions[source] != regions[target])


@pytest.mark.parametrize(
    ("regions", "expected_nodes"),
    [("aabbc", {0, 1, 2, 3}), ("abc", {0, 1}), ("aaabbbc", set(range(6))), ("abcde", set()), ("aaabbcc", set())],
)
def test_regions_hold_the_pieces_only_if_those_take_at_most_twice_the_size(regions, expected_nodes):
    assert select_regional_nodes(build_view(regions), len(regions)) == expected_nodes


def test_zones_of_one_data_centre_are_not_distant():
    assert not select_regional_nodes(build_view("aabbc", round_trip_ms=8), 5)
    assert not select_regional_nodes(replace(build_view("abc"), regions=()), 3)


@pytest.mark.parametrize("size", [BLOB_SIZE, 2 * STRIPE_SIZE])
@pytest.mark.parametrize(("regions", "code"), [("abc", 1), ("aabbc", 2), ("aaabbbc", 3)])
async def test_submission_crosses_regions_once_until_it_is_at_rest(start_cluster, body_bytes, regions, code, size):
    cluster = await start_regions(start_cluster, regions)
    pool = MaintainedCluster(cluster)
    blob = await pool.save_blob(size)
    pool.check_invariant()
    for node in range(len(regions) - 1):
        await pool.check_reads(node)
    await pool.end_round()
    assert cluster.get_holdings(blob) == {node: [code] for node in range(len(regions) - 1)}
    assert size <= count_cross_region_bytes(body_bytes, regions) <= 1.001 * size


async def test_third_region_stands_in_for_an_absent_node(start_cluster):
    cluster = await start_regions(start_cluster, "aabbc")
    pool = MaintainedCluster(cluster)
    await cluster.stop_node(3)
    blob = await pool.save_blob(BLOB_SIZE)
    assert cluster.get_holdings(blob) == {0: [2], 1: [2], 2: [2], 4: [2]}
    pool.check_invariant()


async def test_full_copies_from_the_loss_of_a_region_are_recoded(start_cluster):
    cluster = await start_regions(start_cluster, "aabbc")
    pool = MaintainedCluster(cluster)
    for node in (2, 3):
        await cluster.stop_node(node)
    await cluster.stores[0].peers.query_nodes(Ping())  # Otherwise the write first tries the lost nodes.
    blob = await pool.save_blob(BLOB_SIZE)
    assert cluster.get_holdings(blob) == {0: [1], 1: [1], 4: [1]}
    for node in (2, 3):
        await cluster.start_node(node)
        cluster.stores[node].peers.health.adopt_view(build_view("aabbc", node))
    await wait_until(lambda: all(len(store.peers.list_live_nodes()) == 5 for store in cluster.stores.values()))
    await pool.end_round()
    assert cluster.get_holdings(blob) == {node: [3] for node in range(5)}


async def test_wiped_holder_of_a_regional_write_is_repaired(start_cluster):
    cluster = await start_regions(start_cluster, "aabbc")
    pool = MaintainedCluster(cluster)
    await pool.save_blob(BLOB_SIZE)
    await pool.end_round()
    await cluster.wipe_node(1)
    cluster.stores[1].peers.health.adopt_view(build_view("aabbc", 1))
    await pool.run_until_idle()
    pool.check_invariant()


@pytest.mark.parametrize(("mirror_state", "max_size_factor"), [("intact", 1), ("deleted", 2), ("forged", 2)])
async def test_mirror_of_a_slow_upload_becomes_the_other_regions_copy(
    start_cluster, body_bytes, monkeypatch, mirror_state, max_size_factor
):
    monkeypatch.setattr(ingest, "MIRROR_DELAY_S", -1)
    cluster, (blob, data) = await start_regions(start_cluster, "abc"), create_blob(BLOB_SIZE)
    await cluster.stop_node(2)  # On loopback it could answer the mirror's ping first.
    copies, prefix_size = cluster.stores[1].working_copies, BLOB_SIZE * 3 // 4

    async def pause_before_last_quarter():
        yield data[:prefix_size]
        await wait_until(lambda: count_stored_bytes(cluster.stores[1], "upload", includes_mirror=True) == prefix_size)
        await wait_until(lambda: not cluster.stores[0]._exchange.mirror_tasks)
        if mirror_state != "intact":
            copies.discard_upload(upload_key := hash_bytes(b"upload"), includes_mirror=True)
        if mirror_state == "forged":
            copies.store_mirrored_range(upload_key, blob, 0, memoryview(bytes(prefix_size)))
        yield data[prefix_size:]

    await cluster.stores[0].receive_upload("upload", blob, 0, PartReader(pause_before_last_quarter()))
    cluster.check_invariant(blob, data)
    # The segments that are on their way to the mirror at the end are sent twice.
    assert max_size_factor * BLOB_SIZE <= body_bytes[0, 1] < (max_size_factor + 0.25) * BLOB_SIZE


async def test_reader_with_a_shard_queries_no_other_node(start_cluster, monkeypatch):
    pool, requests, send_request = MaintainedCluster(await start_cluster(3)), [], Peer.send_request
    await pool.save_blob(BLOB_SIZE)

    async def record_request(peer, request, body):
        requests.append(type(request))
        return await send_request(peer, request, body)

    monkeypatch.setattr(Peer, "send_request", record_request)
    await pool.check_reads(1)
    assert ReadChunk in requests and FindPieces not in requests


async def test_small_answer_is_stored_on_the_checking_nodes_of_one_data_centre(start_cluster):
    cluster = await start_cluster(3)
    cluster.stores[2].peers.health.adopt_view(build_view("abc", 2, round_trip_ms=0))
    assert cluster.get_holdings(await MaintainedCluster(cluster).save_blob(20_000, node=2)) == {0: [1], 1: [1]}


async def test_recoding_after_a_fault_does_not_delay_the_check_of_a_later_round(start_cluster, monkeypatch):
    """The status allows no failure while an ended round is unchecked, and recoding across regions takes minutes."""
    cluster = await start_regions(start_cluster, "aabbc")
    pool = MaintainedCluster(cluster)
    await pool.run_until_idle()
    for node in (0, 1):
        await cluster.stop_node(node)
    await cluster.stores[2].peers.query_nodes(Ping())
    blobs = [await pool.save_blob(BLOB_SIZE // 8, node=2) for _ in range(4)]
    for node in (0, 1):
        await cluster.start_node(node)
    await wait_until(lambda: all(len(store.peers.list_live_nodes()) == 5 for store in cluster.stores.values()))
    monkeypatch.setattr("coframe.storage.blobs.repair.MAX_RECODING_S", 0, raising=False)
    for pool.ended_round_number in (1, 2):
        status = await pool.get_maintenance(0).run_pass()
        assert status.is_conclusive and status.is_repair_complete
        assert any(0 not in cluster.get_holdings(blob) for blob in blobs)
    await pool.run_until_idle()
    assert all(cluster.get_holdings(blob) == {node: [3] for node in range(5)} for blob in blobs)


@pytest.mark.parametrize(("source_state", "copy_count"), [("intact", 1), ("wrong", 2), ("unreadable", 2)])
async def test_full_copy_crosses_a_backlogged_link_once(
    start_cluster, body_bytes, monkeypatch, source_state, copy_count
):
    cluster, (blob, data) = await start_regions(start_cluster, "aabbc"), create_blob(BLOB_SIZE)
    for node in (0, 1):
        await cluster.stop_node(node)
    await cluster.stores[4].peers.query_nodes(Ping())
    cluster.stores[4].peers.health.link_meters[3].add_pending_bytes(1, 0)

    def read_chunk(*_):
        if source_state == "unreadable":
            raise UnavailableError("the disk has failed")
        return memoryview(bytes(BLOB_SIZE))

    with monkeypatch.context() as patch:
        if source_state != "intact":
            patch.setattr(cluster.stores[2].directory, "read_chunk", read_chunk)
        await cluster.stores[4].receive_upload("upload", blob, 0, stream_bytes(data))
    assert count_cross_region_bytes(body_bytes, "aabbc") == copy_count * BLOB_SIZE
    for node in (2, 3, 4):
        assert bytes(cluster.stores[node].directory.read_full_copy(blob)) == data
