"""Uploads that continue on another node, and the space that unfinished ones take."""

import asyncio
import random
from collections import Counter

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason
from coframe.storage.blobs import ingest, working_copies
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import MirrorSegment, Ping, ReadSegment
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.segments import Segment, get_prefix_size, list_gaps, select_prefix
from coframe.storage.blobs.space import WriteClass
from tests.storage.blobs.store_cluster import (
    PartReader,
    count_stored_bytes,
    create_blob,
    flip_byte,
    stream_bytes,
    wait_until,
)
from tests.storage.blobs.test_uploads import get_reason

BLOB, DATA = create_blob(2_000_000)


async def send_part(store, start, end, blob=BLOB, data=DATA):
    async def stream_until_reset():
        yield data[start:end]
        raise ConnectionResetError

    with pytest.raises(ConnectionResetError):
        await store.receive_upload("upload", blob, start, PartReader(stream_until_reset()))
    await wait_until(lambda: not store._exchange.mirror_tasks)


async def resume_upload(cluster, node, blob=BLOB, data=DATA):
    offset = await cluster.stores[node].get_upload_offset("upload")
    await cluster.stores[node].receive_upload("upload", blob, offset, stream_bytes(data[offset:]))
    cluster.check_invariant(blob, data)
    return offset


@pytest.mark.parametrize("seed", range(20))
def test_prefix_and_gaps_agree_with_sets_of_offsets(seed):
    generator = random.Random(seed)
    segments = [Segment(generator.randrange(-5, 40) % 40, generator.randrange(1, 15), 1, 0) for _ in range(20)]
    covered = {offset for segment in segments for offset in range(segment.start, segment.end)}
    prefix = select_prefix(list(enumerate(segments)))
    assert get_prefix_size(prefix) == min(set(range(60)) - covered)
    assert not list_gaps([segment for _, segment in prefix], 0, get_prefix_size(prefix))
    assert [offset for gap in list_gaps(segments, 3, 57) for offset in range(*gap)] == sorted({*range(3, 57)} - covered)


@pytest.mark.parametrize("size", [len(DATA), 2 * STRIPE_SIZE + 5])
async def test_upload_in_turn_on_all_nodes_moves_each_byte_at_most_twice(start_cluster, monkeypatch, size):
    cluster, (blob, data), moved_sizes = await start_cluster(3), create_blob(size), Counter()
    send_request = PeerGroup.send_request

    async def count_and_send(peers, node_index, request, *body):
        if isinstance(request, MirrorSegment | ReadSegment):
            moved_sizes[type(request)] += request.segment.size
        return await send_request(peers, node_index, request, *body)

    monkeypatch.setattr(PeerGroup, "send_request", count_and_send)
    for index, start in enumerate(range(0, size - size // 7, size // 7)):
        assert await cluster.stores[index % 3].get_upload_offset("upload") == start
        await send_part(cluster.stores[index % 3], start, start + size // 7, blob, data)
    await resume_upload(cluster, 1, blob, data)
    assert 0 < moved_sizes[MirrorSegment] <= size and 0 < moved_sizes[ReadSegment] <= size
    assert bytes(cluster.stores[1].working_copies.read_blob(blob)) == data


@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("fault", ["stop_node", "pause_node", "wipe_node"])
async def test_interrupted_upload_outlives_its_node(start_cluster, node_count, fault):
    cluster = await start_cluster(node_count)
    await send_part(cluster.stores[0], 0, 1_800_000)
    await getattr(cluster, fault)(0)
    assert await resume_upload(cluster, 2) == 1_800_000


async def test_node_that_dies_during_a_stream_loses_one_segment(start_cluster, monkeypatch):
    monkeypatch.setattr(ingest, "MIRROR_DELAY_S", -1)
    monkeypatch.setattr(ingest, "READ_INTERVAL_S", 3600)
    cluster, sent_size = await start_cluster(3), 1_800_001
    expected = sent_size - BLOB.size // ingest.MIRRORED_SEGMENT_COUNT

    async def stream_until_death():
        for start in range(0, sent_size, 10_000):
            yield DATA[start : min(start + 10_000, sent_size)]
        await asyncio.Event().wait()

    upload = asyncio.create_task(cluster.stores[0].receive_upload("upload", BLOB, 0, PartReader(stream_until_death())))
    await wait_until(
        lambda: sum(count_stored_bytes(cluster.stores[node], "upload", True) for node in (1, 2)) >= expected
    )
    upload.cancel()
    await cluster.stop_node(0)
    assert expected <= await resume_upload(cluster, 1) < sent_size


async def test_prompt_upload_has_no_mirror(start_cluster):
    cluster = await start_cluster(3)
    await resume_upload(cluster, 0)
    assert not any(cluster.directory.glob("*/working-v2/mirrors/*"))


@pytest.mark.parametrize(("is_nearest_full", "expected_node"), [(False, 3), (True, 1)])
async def test_mirror_is_the_nearest_peer_with_space(start_cluster, monkeypatch, is_nearest_full, expected_node):
    cluster = await start_cluster(5, capacity_bytes=10_000_000)
    peers, send_request, pinged = cluster.stores[0].peers, cluster.stores[0].peers.send_request, set()
    if is_nearest_full:
        await cluster.stores[3].put_local(BlobKind.REVISION, 1, bytes(8_000_000))

    async def delay_pings(node_index, request, *body):
        if isinstance(request, Ping) and node_index != (1 if 3 in pinged else 3):
            await asyncio.Event().wait()
        reply = await send_request(node_index, request, *body)
        pinged.add(node_index)
        return reply

    monkeypatch.setattr(peers, "send_request", delay_pings)
    await send_part(cluster.stores[0], 0, 1000)
    assert [node for node in range(1, 5) if count_stored_bytes(cluster.stores[node], "upload", True)] == [expected_node]


async def test_damaged_segment_is_fetched_from_its_other_holder(start_cluster):
    cluster = await start_cluster(3)
    await send_part(cluster.stores[0], 0, 500_000)
    [path] = cluster.directory.glob("*/working-v2/mirrors/*/*")
    flip_byte(path, 7)
    assert await resume_upload(cluster, int(path.relative_to(cluster.directory).parts[0])) == 500_000


async def test_wrong_segment_with_a_valid_checksum_is_discarded_on_all_nodes(start_cluster):
    cluster = await start_cluster(3)
    await send_part(cluster.stores[0], 0, 500_000, data=bytes(BLOB.size))
    assert await get_reason(resume_upload(cluster, 1)) is Reason.OFFSET_MISMATCH
    assert not cluster.get_holdings(BLOB)
    assert await resume_upload(cluster, 2) == 0


async def test_stored_bytes_that_differ_from_the_hashed_ones_are_not_replicated(start_cluster):
    cluster = await start_cluster(3)
    await send_part(cluster.stores[0], 0, 500, data=bytes(BLOB.size))

    async def stream_with_pause():
        yield DATA[:1000]
        await wait_until(lambda: count_stored_bytes(cluster.stores[0], "upload") == 1000)
        yield DATA[1000:]

    upload = cluster.stores[0].receive_upload("upload", BLOB, 0, PartReader(stream_with_pause()))
    assert await get_reason(upload) is Reason.OFFSET_MISMATCH
    assert not cluster.get_holdings(BLOB)


async def test_overlapping_streams_take_no_more_space_than_the_blob(start_cluster):
    cluster, generator = await start_cluster(3), random.Random(0)
    for _ in range(20):
        await send_part(
            cluster.stores[0], generator.randrange(1000), BLOB.size - 1, data=generator.randbytes(BLOB.size)
        )
    for node in range(3):
        paths = (cluster.directory / str(node)).glob("working-v2/[um]*/*/*")
        assert sum(path.stat().st_size for path in paths) < BLOB.size


async def test_segment_count_is_limited(start_cluster, monkeypatch):
    monkeypatch.setattr(working_copies, "BASE_SEGMENT_LIMIT", 3)
    store, (blob, data) = (await start_cluster(1)).stores[0], create_blob(100)
    for start in (1, 3, 5):
        await send_part(store, start, start + 1, blob, data)
    assert await get_reason(store.receive_upload("upload", blob, 7, stream_bytes(data[7:8]))) is Reason.UPLOAD_LIMIT


async def test_mirror_yields_its_space_and_ends_with_its_round(start_cluster):
    store = (await start_cluster(1, capacity_bytes=5_000_000)).stores[0]
    copies, upload_key = store.working_copies, hash_bytes(b"upload")
    copies.store_mirrored_range(upload_key, BLOB, 0, memoryview(DATA))
    store.directory.space.require_space(4_000_000, WriteClass.NEW_PAYLOAD)
    assert await store.get_upload_offset("upload") == 0
    copies.store_mirrored_range(upload_key, BLOB, 0, memoryview(DATA))
    for ended_round, expected in ((0, BLOB.size), (1, 0)):
        copies.collect_ended_rounds(ended_round)
        assert await store.get_upload_offset("upload") == expected
