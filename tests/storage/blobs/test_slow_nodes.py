import asyncio
import socket
import threading
from contextlib import contextmanager
from functools import partial

import pytest
from msgspec.structs import replace

from coframe.node.health.probing import PROBE_SIZES, WRITE_PROBE_INDEX
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import Ping, ProbeWrite
from coframe.storage.blobs.service import EMPTY_BODY
from tests.node.probed_peers import create_prober
from tests.storage.blobs.store_cluster import create_blob, stream_bytes, wait_until

DISK_METHODS = ("begin_piece", "write_chunk", "store_chunk", "read_chunk", "probe_write")


@pytest.fixture(autouse=True)
def disable_request_timeout(monkeypatch):
    """A step that waits for a hung disk then never ends."""
    monkeypatch.setattr("coframe.storage.blobs.peers.REQUEST_TIMEOUT_S", 3600)
    monkeypatch.setattr("coframe.storage.blobs.store.CAPACITY_TIMEOUT_S", 3600)


@contextmanager
def hang_disks(cluster, nodes, method_names=DISK_METHODS):
    """The exit waits for the released calls, which would otherwise write while the fixture deletes the directory."""
    is_released, call_ends = threading.Event(), []

    def call_after_release(method, *arguments, **options):
        call_ends.append(has_ended := threading.Event())
        try:
            is_released.wait()
            return method(*arguments, **options)
        finally:
            has_ended.set()

    with pytest.MonkeyPatch.context() as patch:
        for directory in (cluster.stores[node].directory for node in nodes):
            for name in method_names:
                owner = directory if hasattr(directory, name) else directory.space
                patch.setattr(owner, name, partial(call_after_release, getattr(owner, name)))
        try:
            yield
        finally:
            is_released.set()
            for has_ended in call_ends:
                has_ended.wait()


@pytest.mark.parametrize(
    "hung_methods", [["begin_piece", "store_chunk"], ["write_chunk", "store_chunk"], ["_commit_file"]]
)
@pytest.mark.parametrize(
    ("node_count", "hung_nodes", "size"), [(3, [1], 100_000), (5, [0], STRIPE_SIZE + 5), (7, [2, 5], 100_000)]
)
async def test_write_leaves_hung_disks_out(start_cluster, node_count, hung_nodes, size, hung_methods):
    cluster = await start_cluster(node_count)
    blob, data = create_blob(size)
    with hang_disks(cluster, hung_nodes, hung_methods):
        await asyncio.wait_for(cluster.stores[0].receive_upload("upload", blob, 0, stream_bytes(data)), 60)
        assert not cluster.get_holdings(blob).keys() & hung_nodes
        cluster.check_invariant(blob, data)


@pytest.mark.parametrize("hung_nodes", [[1], [1, 2], [1, 2, 3]])
async def test_records_and_capacity_checks_do_not_wait_for_hung_disks(start_cluster, hung_nodes):
    cluster = await start_cluster(2 * len(hung_nodes) + 1)
    blobs = [create_blob(100, seed, BlobKind.RECORD) for seed in range(16)]
    with hang_disks(cluster, hung_nodes, ["measure_free_bytes"]):
        async with asyncio.timeout(60):
            await asyncio.gather(*(cluster.stores[0].put(*item) for item in blobs))
            assert await cluster.stores[0].has_capacity(1000)
        for item in blobs:
            cluster.check_invariant(*item)


@pytest.mark.parametrize("hung_method", ["list_codes", "read_chunk"])
@pytest.mark.parametrize("hung_nodes", [[0, 1], [2, 3]])
async def test_read_does_not_wait_for_hung_disks(start_cluster, hung_nodes, hung_method):
    cluster = await start_cluster(5)
    blob, data = create_blob(STRIPE_SIZE + 5)
    await cluster.stores[4].put(blob, data)
    with hang_disks(cluster, hung_nodes, [hung_method]):
        assert bytes(await asyncio.wait_for(cluster.stores[0].get(blob), 19)) == data


async def test_slow_node_is_named_in_all_processes_and_returns(start_cluster, monkeypatch):
    cluster = await start_cluster(5)
    async with cluster.create_store(0) as core_worker:
        (prober, detection), health = create_prober(core_worker.peers), cluster.stores[0].peers.health
        with hang_disks(cluster, [3]), monkeypatch.context() as patch:
            patch.setattr("coframe.node.health.probing.MAX_PROBE_TIME_S", 0.2)
            await cluster.stores[0].put(*create_blob(100_000))
            await wait_until(lambda: health.unreported_suspicions == {3})
            detection.record_evidence(health.unreported_suspicions, {})
            for _ in PROBE_SIZES:
                await prober.probe_slow_nodes()
            health.adopt_view(detection.get_health_view())
            assert (health.get_slow_nodes(), health.unreported_suspicions) == ({3}, set())
        async with asyncio.timeout(60):
            while detection.detector.probed_nodes:
                await prober.probe_slow_nodes()
        health.adopt_view(detection.get_health_view())
    await wait_until(lambda: not health.is_avoided(3))
    blob, data = create_blob(100_000, 1)
    await cluster.stores[0].put(blob, data)
    await wait_until(lambda: 3 in cluster.get_holdings(blob))


async def find_slow_nodes(blob_peers, suspected_nodes=()):
    prober, detection = create_prober(blob_peers)
    detection.record_evidence(suspected_nodes, {})
    await prober.find_slow_nodes(0)
    return detection.detector.probed_nodes


def delay_probes(monkeypatch, peers, get_delay_s):
    send_request = peers.send_request

    async def send_delayed_request(node_index, request, body=EMPTY_BODY):
        await asyncio.sleep(get_delay_s(node_index, len(body)))
        return await send_request(node_index, request, body)

    monkeypatch.setattr(peers, "send_request", send_delayed_request)


@pytest.mark.parametrize(("slow_nodes", "expected"), [({3}, {3}), ({1, 3}, {1, 3}), ({1, 2, 3, 4}, set())])
async def test_probes_find_slow_links_without_a_write(start_cluster, monkeypatch, slow_nodes, expected):
    peers = (await start_cluster(5)).stores[0].peers
    delay_probes(monkeypatch, peers, lambda node, size: size / 20_000 * (node in slow_nodes))
    assert await find_slow_nodes(peers) == expected


async def test_node_that_suspects_all_peers_keeps_only_the_slowest_minority(start_cluster, monkeypatch):
    peers = (await start_cluster(3)).stores[0].peers
    delay_probes(monkeypatch, peers, lambda node, size: 0.5 * (node == 1 and size > 0))
    assert await find_slow_nodes(peers, [1, 2]) == {1}


@pytest.mark.parametrize("slow_index", [1, 2])
async def test_needed_node_is_replaced_only_by_a_faster_suspected_node(start_cluster, monkeypatch, slow_index):
    peers = (await start_cluster(3)).stores[0].peers
    delay_probes(monkeypatch, peers, lambda node, size: 0.5 * (node == slow_index and size > 0))
    assert await find_slow_nodes(peers, [1]) == {slow_index}


async def test_slow_links_are_probed_concurrently(start_cluster, monkeypatch):
    peers = (await start_cluster(5)).stores[0].peers
    send_request, both_probed = peers.send_request, asyncio.Barrier(2)

    async def send_paired_request(node_index, request, body=EMPTY_BODY):
        if node_index >= 3 and len(body):
            await both_probed.wait()
            paired_nodes.append(node_index)
            await asyncio.sleep(0.5)
        return await send_request(node_index, request, body)

    paired_nodes = []
    monkeypatch.setattr(peers, "send_request", send_paired_request)
    assert await find_slow_nodes(peers) == {3, 4} and paired_nodes.count(3) >= 2


async def test_distant_node_is_not_slow_and_recovers(start_cluster, monkeypatch):
    peers = (await start_cluster(3)).stores[0].peers
    delay_probes(monkeypatch, peers, lambda node, _: 0.3 * (node == 2))
    prober, detection = create_prober(peers, {2: 0.3})
    await prober.find_slow_nodes(WRITE_PROBE_INDEX)
    assert not detection.detector.probed_nodes
    detection.record_evidence([2], {})
    async with asyncio.timeout(60):
        while detection.detector.probed_nodes:
            await prober.probe_slow_nodes()


async def test_write_waits_for_a_distant_node_without_suspecting_it(start_cluster, monkeypatch):
    cluster = await start_cluster(3)
    peers = cluster.stores[0].peers
    peers.health.adopt_view(replace(peers.health.view, round_trips_ms=((0, 0, 500),)))
    delay_probes(monkeypatch, peers, lambda node, size: 2.5 * (node == 2 and size > 0))
    blob, data = create_blob(100_000)
    await cluster.stores[0].put(blob, data)
    assert cluster.get_holdings(blob) == {node: [2] for node in range(3)}
    assert not peers.health.get_slow_nodes()


async def test_write_measures_the_rate_of_each_long_link(start_cluster):
    cluster = await start_cluster(3)
    health = cluster.stores[0].peers.health
    health.adopt_view(replace(health.view, round_trips_ms=((0, 0, 500),)))
    await cluster.stores[0].put(*create_blob(STRIPE_SIZE))
    assert 0 < (rates := health.take_rates())[2] <= STRIPE_SIZE and rates.keys() == {2}


def exclude_nodes(peers, node_indices):
    peers.health.adopt_view(replace(peers.health.view, excluded_nodes=frozenset(node_indices)))


async def test_writes_avoid_an_excluded_node_without_voting_against_it(start_cluster):
    cluster = await start_cluster(5)
    exclude_nodes(peers := cluster.stores[0].peers, {3})
    blob, data = create_blob(100_000)
    await cluster.stores[0].put(blob, data)
    assert cluster.get_holdings(blob).keys() == {0, 1, 2, 4}
    assert not peers.health.get_suspected_nodes()
    exclude_nodes(peers, ())
    assert not peers.health.get_slow_nodes()


async def test_node_that_failed_a_write_once_replaces_one_that_hangs(start_cluster, monkeypatch):
    cluster = await start_cluster(3)
    peers, failed_nodes = cluster.stores[0].peers, []
    send_request = peers.send_request

    async def fail_first_peer_and_hang_second(node_index, request, body=EMPTY_BODY):
        if node_index != 0 and len(body):
            if not failed_nodes:
                failed_nodes.append(node_index)
                raise UnavailableError("the connection was reset")
            if node_index not in failed_nodes:
                await asyncio.Event().wait()
        return await send_request(node_index, request, body)

    monkeypatch.setattr(peers, "send_request", fail_first_peer_and_hang_second)
    exclude_nodes(peers, {1, 2})
    blob, data = create_blob(100_000)
    await asyncio.wait_for(cluster.stores[0].put(blob, data), 30)
    assert cluster.get_holdings(blob).keys() == {0, *failed_nodes}


async def test_node_that_is_lost_twice_is_slow(start_cluster):
    cluster = await start_cluster(3)
    peers = cluster.stores[0].peers
    for expected in (set(), {2}):
        await cluster.stop_node(2)
        while 2 in peers.list_live_nodes():
            await peers.query_nodes(Ping())
        assert peers.health.get_slow_nodes() == expected
        await cluster.start_node(2)
        await wait_until(lambda: 2 in peers.list_live_nodes())


async def test_write_uses_suspected_nodes_that_do_not_lag(start_cluster):
    cluster = await start_cluster(5)
    for node_index in (3, 4):
        cluster.stores[0].peers.health.suspect_node(node_index)
    blob, data = create_blob(100_000)
    await cluster.stores[0].put(blob, data)
    assert cluster.get_holdings(blob) == {node: [3] for node in range(5)}


async def test_a_stall_of_all_disks_names_no_node(start_cluster):
    cluster = await start_cluster(5)
    blob, data = create_blob(100_000)
    with hang_disks(cluster, range(5)):
        write = asyncio.create_task(cluster.stores[0].put(blob, data))
        await asyncio.sleep(2.5)
    await write
    assert cluster.get_holdings(blob) == {node: [3] for node in range(5)}
    assert not cluster.stores[0].peers.health.get_slow_nodes()


async def test_write_waits_for_a_slow_node_that_the_majority_needs(start_cluster):
    cluster = await start_cluster(3)
    await cluster.stop_node(2)
    blob, data = create_blob(100_000)
    with hang_disks(cluster, [1]):
        write = asyncio.create_task(cluster.stores[0].put(blob, data))
        await wait_until(lambda: 1 in cluster.stores[0].peers.health.get_slow_nodes())
        assert not write.done()
    await write
    cluster.check_invariant(blob, data)


async def test_stalled_write_returns_to_nodes_that_were_slow_earlier(start_cluster):
    cluster = await start_cluster(5)
    blob, data = create_blob(100_000)
    exclude_nodes(cluster.stores[0].peers, {1, 2})
    with hang_disks(cluster, [3, 4]):
        async with asyncio.timeout(20):
            await cluster.stores[0].put(blob, data)
        assert cluster.get_holdings(blob) == {0: [1], 1: [1], 2: [1]}


async def test_cancelled_chunk_is_not_sent_to_its_end(start_cluster):
    cluster, loop = await start_cluster(3), asyncio.get_running_loop()
    await cluster.stop_node(1)
    with socket.create_server(cluster.addresses[1], reuse_port=True) as listener:
        listener.setblocking(False)
        body = memoryview(bytes(STRIPE_SIZE))
        request = asyncio.create_task(cluster.stores[0].peers.send_request(1, ProbeWrite(), body))
        with (await loop.sock_accept(listener))[0] as connection:
            await loop.sock_recv(connection, 1)
            request.cancel()
            await asyncio.wait([request])
            with pytest.raises(ConnectionResetError):
                async with asyncio.timeout(10):
                    while await loop.sock_recv(connection, 1 << 16):
                        await asyncio.sleep(0.01)
