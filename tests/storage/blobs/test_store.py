import asyncio
from collections import Counter

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.storage.blobs import Redundancy, fetching, store_local_blob, streamed_copies
from coframe.storage.blobs.fetching import LostPiecesError
from coframe.storage.blobs.layout import FULL_COPY, STRIPE_SIZE, Piece
from coframe.storage.blobs.messages import Ping
from coframe.storage.blobs.peers import FAILURE_TICK_COUNT, TICK_S
from tests.storage.blobs.store_cluster import PartReader, create_blob, flip_byte, stream_bytes, wait_until

LARGE_SIZE = 2 * STRIPE_SIZE + 12345
WRITE_DESIGNS = [Redundancy.CODED, Redundancy.FULL_COPIES]


@pytest.mark.parametrize("size", [0, 1, 40_001, STRIPE_SIZE, STRIPE_SIZE + 1, 2 * STRIPE_SIZE])
@pytest.mark.parametrize("node_count", [1, 5])
async def test_every_node_reads_what_was_written(start_cluster, node_count, size):
    cluster = await start_cluster(node_count)
    (put_blob, put_data), (upload_blob, upload_data) = create_blob(size, 1), create_blob(size, 2, round_number=2)
    await cluster.stores[0].put(put_blob, put_data)
    await cluster.stores[0].receive_upload("upload", upload_blob, 0, stream_bytes(upload_data, STRIPE_SIZE // 3))
    for store in cluster.stores.values():
        assert bytes(await store.get(put_blob)) == put_data
        assert bytes(await store.get(upload_blob)) == upload_data


async def test_too_few_pieces_are_lost_only_if_every_node_answers(start_cluster):
    cluster = await start_cluster(5)
    blob, data = create_blob(LARGE_SIZE)
    await cluster.stores[0].put(blob, data)
    for directory in (cluster.stores[node].directory for node in (2, 3, 4)):
        for piece in directory.list_pieces(blob.round_number):
            directory.get_path(piece).unlink()
    with pytest.raises(LostPiecesError, match="5 of 5 nodes answered, with 2 pieces"):
        await cluster.stores[1].get(blob)
    await cluster.stop_node(4)
    with pytest.raises(UnavailableError, match="4 of 5 nodes answered") as caught:
        await cluster.stores[1].get(blob)
    assert not isinstance(caught.value, LostPiecesError)


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_every_node_reads_the_blobs_of_a_delta_in_one_call(start_cluster, is_damaged):
    cluster = await start_cluster(3)
    items = [create_blob(size, seed) for seed, size in enumerate([LARGE_SIZE, 20_000, 2_000_000])]
    for index, (blob, data) in enumerate(items):
        await cluster.stores[0].receive_upload(f"upload {index}", blob, 0, stream_bytes(data))
    if is_damaged:
        for piece in cluster.stores[1].directory.list_pieces(blob.round_number):
            flip_byte(cluster.stores[1].directory.get_path(piece), 10)
    blobs, expected = zip(*items, items[2], strict=True)  # A site can send one answer twice.
    for store in cluster.stores.values():
        contents = await store.get_submissions(blobs)
        assert tuple(map(bytes, contents)) == expected and all(content.readonly for content in contents)
        with pytest.raises(RefusalError, match="no node has"):
            await store.get_submissions([blobs[0], create_blob(50_000, 9)[0]])
    await cluster.stores[0].release(*blobs)
    assert not list(cluster.directory.glob("0/working-v2/complete/*"))


@pytest.mark.parametrize("redundancy", WRITE_DESIGNS)
@pytest.mark.parametrize(("node_count", "down_count"), [(n, d) for n in (3, 5, 7) for d in range(n // 2 + 1)])
async def test_write_survives_every_minority(start_cluster, redundancy, node_count, down_count):
    cluster = await start_cluster(node_count, redundancy=redundancy)
    for node in range(down_count):
        await cluster.stop_node(node)
    blob, data = create_blob(STRIPE_SIZE + 777)
    await cluster.stores[node_count - 1].receive_upload("upload", blob, 0, stream_bytes(data))
    cluster.check_invariant(blob, data)
    expected_code = node_count - down_count - node_count // 2 if redundancy is Redundancy.CODED else 1
    assert list(cluster.get_holdings(blob).values()) == [[expected_code]] * (expected_code + node_count // 2)


@pytest.mark.parametrize("redundancy", WRITE_DESIGNS)
@pytest.mark.parametrize("fault", ["stop_node", "pause_node", "wipe_node"])
async def test_holder_fails_during_upload(start_cluster, redundancy, fault):
    cluster = await start_cluster(5, redundancy=redundancy)
    blob, data = create_blob(LARGE_SIZE)

    async def stream_with_fault():
        yield data[: STRIPE_SIZE + 10]
        holder = next(node for node in range(1, 5) if any(cluster.stores[node].directory.partial_directory.iterdir()))
        await getattr(cluster, fault)(holder)
        yield data[STRIPE_SIZE + 10 :]

    await cluster.stores[0].receive_upload("upload", blob, 0, PartReader(stream_with_fault()))
    cluster.check_invariant(blob, data)


async def test_chunks_that_a_restarted_holder_lost_are_sent_again(start_cluster):
    cluster = await start_cluster(3)
    blob, data = create_blob(LARGE_SIZE)

    async def stream_with_power_loss():
        yield data[: STRIPE_SIZE + 10]
        await cluster.stop_node(1)
        [partial_path] = cluster.stores[1].directory.partial_directory.iterdir()
        partial_path.write_bytes(bytes(partial_path.stat().st_size))
        await cluster.start_node(1)
        yield data[STRIPE_SIZE + 10 :]

    await cluster.stores[0].receive_upload("upload", blob, 0, PartReader(stream_with_power_loss()))
    cluster.check_invariant(blob, data)


async def test_write_without_majority_is_refused_and_resumes_later(start_cluster):
    cluster = await start_cluster(3)
    blob, data = create_blob(LARGE_SIZE)
    await cluster.stop_node(1)
    await cluster.stop_node(2)
    with pytest.raises(UnavailableError, match="1 nodes can store a piece, expected 2"):
        await cluster.stores[0].receive_upload("upload", blob, 0, stream_bytes(data))
    await cluster.start_node(2)
    offset = await cluster.stores[0].get_upload_offset("upload")
    await cluster.stores[0].receive_upload("upload", blob, offset, stream_bytes(data[offset:]))
    cluster.check_invariant(blob, data)


async def test_full_copies_spread_over_all_peers(start_cluster):
    cluster = await start_cluster(5, redundancy=Redundancy.FULL_COPIES)
    blobs = [create_blob(1000, seed) for seed in range(40)]
    await asyncio.gather(*(cluster.stores[0].put(blob, data) for blob, data in blobs))
    copy_counts = Counter(node for blob, _ in blobs for node in cluster.get_holdings(blob))
    assert copy_counts == {0: 40, 1: 20, 2: 20, 3: 20, 4: 20}


async def test_put_refuses_data_that_differs_from_its_reference(start_cluster):
    cluster = await start_cluster(1)
    blob, data = create_blob(1000)
    with pytest.raises(IntegrityError):
        await cluster.stores[0].put(blob, data[::-1])
    assert not cluster.get_holdings(blob)


@pytest.mark.parametrize("redundancy", WRITE_DESIGNS)
@pytest.mark.parametrize("reader", [0, 1, 2])
async def test_read_avoids_corrupt_piece(start_cluster, redundancy, reader):
    cluster = await start_cluster(3, redundancy=redundancy)
    blob, data = create_blob(LARGE_SIZE)
    await cluster.stores[0].put(blob, data)
    await cluster.stores[0].release(blob)
    flip_byte(cluster.stores[0].directory.get_path(Piece(blob, cluster.get_holdings(blob)[0][0])), 100)
    assert bytes(await cluster.stores[reader].get(blob)) == data


async def test_local_path_replaces_corrupt_copy(start_cluster):
    cluster = await start_cluster(3)
    blob, data = create_blob(LARGE_SIZE, kind=BlobKind.REVISION)
    await cluster.stores[0].put(blob, data)
    for store in cluster.stores.values():
        path = await store.get_local_path(blob)
        assert path.read_bytes() == data
    await asyncio.sleep(0.02)  # File times have the resolution of a scheduler tick.
    flip_byte(path, 5)
    assert (await store.get_local_path(blob)).read_bytes() == data


@pytest.mark.parametrize("has_corrupt_holder", [False, True])
async def test_large_copy_is_streamed_to_the_disk_and_verified(start_cluster, monkeypatch, has_corrupt_holder):
    cluster, sizes, allocate_buffer = await start_cluster(3), [], fetching.allocate_buffer
    blob, data = create_blob(6 * STRIPE_SIZE + 12345, kind=BlobKind.REVISION)
    for node in (0, 1):
        await cluster.stores[node].put_local(blob.kind, blob.round_number, data)
    for stripe_index in range(7 * has_corrupt_holder):
        flip_byte(cluster.stores[0].directory.get_path(Piece(blob, FULL_COPY)), stripe_index * STRIPE_SIZE)
    monkeypatch.setattr(streamed_copies, "MIN_STREAMED_SIZE", blob.size)
    monkeypatch.setattr(fetching, "allocate_buffer", lambda size: sizes.append(size) or allocate_buffer(size))
    assert (await cluster.stores[2].get_local_path(blob)).read_bytes() == data
    assert has_corrupt_holder or not sizes
    assert not list(cluster.stores[2].directory.partial_directory.glob(f"*{blob.digest}*"))


async def test_missing_blob_is_not_found_only_if_every_node_says_so(start_cluster):
    cluster = await start_cluster(3)
    blob, _ = create_blob(10)
    with pytest.raises(RefusalError) as refusal:
        await cluster.stores[0].get(blob)
    assert refusal.value.reason is Reason.NOT_FOUND
    await cluster.stop_node(2)
    with pytest.raises(UnavailableError):
        await cluster.stores[0].get(blob)


async def test_blob_stored_offline_is_served(start_cluster):
    cluster = await start_cluster(3)
    blob, data = create_blob(500_000, kind=BlobKind.RECORD, round_number=0)
    store_local_blob(cluster.directory / "2", blob, data)
    assert bytes(await cluster.stores[0].get(blob)) == data


async def test_abandoned_upload_leaves_no_partial_pieces(start_cluster):
    cluster = await start_cluster(3)
    blob, data = create_blob(LARGE_SIZE)
    with pytest.raises(RefusalError, match="upload ends at offset"):
        await cluster.stores[0].receive_upload("upload", blob, 0, stream_bytes(data[:-1]))
    await wait_until(lambda: not any(cluster.directory.glob("*/partial/*")))
    assert not cluster.get_holdings(blob)


async def test_peer_whose_connections_open_slowly_becomes_usable(start_cluster, monkeypatch):
    cluster = await start_cluster(3)
    await cluster.stop_node(2)
    loop = asyncio.get_running_loop()
    create_connection = loop.create_connection

    async def create_connection_slowly(*arguments, **options):
        await asyncio.sleep(1.5 * FAILURE_TICK_COUNT * TICK_S)
        return await create_connection(*arguments, **options)

    monkeypatch.setattr(loop, "create_connection", create_connection_slowly)
    assert list(await cluster.stores[0].peers.query_nodes(Ping())) == [0]
    await wait_until(lambda: 1 in cluster.stores[0].peers.list_live_nodes())
    blob, data = create_blob(LARGE_SIZE)
    await cluster.stores[0].put(blob, data)
    cluster.check_invariant(blob, data)
