import asyncio
import resource
import signal

import pytest
from msgspec.structs import replace

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs import ingest
from coframe.storage.blobs.arrival_rates import ArrivalRates
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import WriteChunk
from coframe.storage.blobs.upload_scheduler import PAYLOAD_CAPACITY_BYTES, Permit, Priority, UploadScheduler
from tests.storage.blobs.store_cluster import (
    PartReader,
    count_stored_bytes,
    create_blob,
    flip_byte,
    stream_bytes,
    wait_until,
)

BLOB, DATA = create_blob(2 * STRIPE_SIZE + 999)


async def get_reason(awaitable):
    with pytest.raises(RefusalError) as refusal:
        await awaitable
    return refusal.value.reason


async def interrupt_upload(store, size):
    async def stream_until_reset():
        yield DATA[:size]
        raise ConnectionResetError

    with pytest.raises(ConnectionResetError):
        await store.receive_upload("upload", BLOB, 0, PartReader(stream_until_reset()))


@pytest.mark.parametrize("size", [1, STRIPE_SIZE, STRIPE_SIZE + 54321, len(DATA) - 1])
async def test_upload_resumes_in_another_process(start_cluster, size):
    cluster = await start_cluster(3)
    await interrupt_upload(cluster.stores[0], size)
    async with cluster.create_store(0) as store:
        assert await store.get_upload_offset("upload") == size
        await store.receive_upload("upload", BLOB, size, stream_bytes(DATA[size:]))
        assert bytes(store.working_copies.read_blob(BLOB)) == DATA
    cluster.check_invariant(BLOB, DATA)


async def test_upload_completes_although_its_connection_breaks_after_the_last_byte(start_cluster):
    async def stream_until_reset():
        yield DATA
        raise ConnectionResetError

    cluster = await start_cluster(3)
    await cluster.stores[0].receive_upload("upload", BLOB, 0, PartReader(stream_until_reset()))
    cluster.check_invariant(BLOB, DATA)


async def test_offset_beyond_stored_bytes_is_refused(start_cluster):
    store = (await start_cluster(1)).stores[0]
    await interrupt_upload(store, 100)
    assert await get_reason(store.receive_upload("upload", BLOB, 101, stream_bytes(b"x"))) is Reason.OFFSET_MISMATCH
    assert await store.get_upload_offset("upload") == 100


@pytest.mark.parametrize(
    ("content", "reason"),
    [(b"x" + DATA[1:], Reason.PAYLOAD_HASH_MISMATCH), (DATA + b"x", Reason.REQUEST_TOO_LARGE)],
    ids=["changed", "oversized"],
)
async def test_wrong_content_stores_nothing(start_cluster, content, reason):
    cluster = await start_cluster(3)
    assert await get_reason(cluster.stores[0].receive_upload("upload", BLOB, 0, stream_bytes(content))) is reason
    assert not cluster.get_holdings(BLOB)
    assert await cluster.stores[0].get_upload_offset("upload") == 0


@pytest.mark.parametrize("damage", [lambda path: flip_byte(path, 0), lambda path: path.write_bytes(b"")])
async def test_damaged_start_of_upload_is_retryable(start_cluster, damage):
    cluster = await start_cluster(1)
    store = cluster.stores[0]
    await interrupt_upload(store, 100)
    damage(next(cluster.directory.glob("0/working-v2/uploads/*/0-*")))
    reason = await get_reason(store.receive_upload("upload", BLOB, 100, stream_bytes(DATA[100:])))
    assert (reason, await store.get_upload_offset("upload")) == (Reason.OFFSET_MISMATCH, 0)


@pytest.mark.parametrize("start", [0, 2 * STRIPE_SIZE])
async def test_damaged_working_copy_is_rebuilt_from_the_pieces(start_cluster, start):
    cluster = await start_cluster(3)
    store = cluster.stores[0]
    await store.receive_upload("upload", BLOB, 0, stream_bytes(DATA))
    [path] = cluster.directory.glob(f"0/working-v2/complete/*/{start}-*")
    flip_byte(path, path.stat().st_size - 1)
    assert store.working_copies.read_blob(BLOB) is None
    assert bytes(await store.get(BLOB)) == DATA


async def test_concurrent_stream_with_other_bytes_cannot_change_the_blob(start_cluster):
    cluster = await start_cluster(3)
    is_displaced, split = asyncio.Event(), STRIPE_SIZE // 2

    async def stream_with_stall():
        yield DATA[:split]
        await is_displaced.wait()
        yield bytes(len(DATA) - split)

    async def stream_remainder():
        yield DATA[split:-10]
        is_displaced.set()
        assert await get_reason(stalled_upload) in (Reason.OFFSET_MISMATCH, Reason.PAYLOAD_HASH_MISMATCH)
        yield DATA[-10:]

    stalled_upload = asyncio.create_task(
        cluster.stores[0].receive_upload("upload", BLOB, 0, PartReader(stream_with_stall()))
    )
    while await cluster.stores[0].get_upload_offset("upload") < split:
        await asyncio.sleep(0.02)
    async with cluster.create_store(0) as store:
        resumed_upload = store.receive_upload("upload", BLOB, split, PartReader(stream_remainder()))
        assert await get_reason(resumed_upload) is Reason.OFFSET_MISMATCH
        assert not cluster.get_holdings(BLOB)
        offset = await store.get_upload_offset("upload")
        await store.receive_upload("upload", BLOB, offset, stream_bytes(DATA[offset:]))
    cluster.check_invariant(BLOB, DATA)


@pytest.mark.parametrize("pool_size", [0, 2, 3])
async def test_working_copies_share_a_bounded_pool_of_files(start_cluster, monkeypatch, pool_size):
    monkeypatch.setattr("coframe.storage.blobs.stripe_files.MAX_POOL_BYTES", pool_size * STRIPE_SIZE)
    monkeypatch.setattr("coframe.storage.blobs.ingest.BUFFER_BUDGET_BYTES", 1_000_001)
    cluster = await start_cluster(3)
    store = cluster.stores[0]
    for seed, size in enumerate([3 * STRIPE_SIZE, 2 * STRIPE_SIZE - 5]):
        blob, data = create_blob(size, seed)
        await store.receive_upload("upload", blob, 0, stream_bytes(data))
        assert bytes(store.working_copies.read_blob(blob)) == data
        await store.release(blob)
        assert store.working_copies.read_blob(blob) is None
        cluster.check_invariant(blob, data)
    assert len(list(cluster.directory.glob("0/working-v2/spare/*"))) == pool_size


async def test_capacity_refuses_payloads_and_keeps_the_reserve(start_cluster):
    cluster = await start_cluster(3, capacity_bytes=20_000_000)
    store = cluster.stores[0]
    assert await store.has_capacity(35_000_000)
    assert not await store.has_capacity(37_000_000)
    for node_store in cluster.stores.values():
        await node_store.put_local(BlobKind.REVISION, 1, bytes(17_900_000))
    blob, data = create_blob(500_000)
    assert await get_reason(store.receive_upload("upload", blob, 0, stream_bytes(data))) is Reason.STORAGE_FULL
    await store.receive_upload("answer", blob, 0, stream_bytes(data), may_use_reserve=True)
    cluster.check_invariant(blob, data)


async def test_full_peer_is_left_out(start_cluster):
    cluster = await start_cluster(3, capacity_bytes=40_000_000)
    await cluster.stores[1].put_local(BlobKind.REVISION, 1, bytes(35_900_000))
    await cluster.stores[0].receive_upload("upload", BLOB, 0, stream_bytes(DATA))
    assert cluster.get_holdings(BLOB) == {0: [1], 2: [1]}


async def test_write_error_of_the_file_system_is_storage_full(start_cluster):
    store = (await start_cluster(3)).stores[0]
    assert signal.getsignal(signal.SIGXFSZ) is signal.SIG_IGN
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        reasons = [
            await get_reason(store.receive_upload("upload", BLOB, 0, stream_bytes(DATA))),
            await get_reason(store.put(BLOB, DATA)),
        ]
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert reasons == [Reason.STORAGE_FULL] * 2


@pytest.mark.parametrize("damage_offset", [None, 0, 1_999_999])
async def test_prompt_upload_keeps_one_checked_file(start_cluster, damage_offset):
    cluster = await start_cluster(3)
    store, (blob, data) = cluster.stores[0], create_blob(2_000_000)
    await store.receive_upload("upload", blob, 0, stream_bytes(data, 300_000))
    cluster.check_invariant(blob, data)
    [path] = cluster.directory.glob("0/working-v2/complete/*/*")
    if damage_offset is not None:
        flip_byte(path, damage_offset)
    assert (store.working_copies.read_blob(blob) is None) == (damage_offset is not None)
    assert bytes(await store.get(blob)) == data
    await store.release(blob)
    assert not path.exists()


@pytest.mark.parametrize(
    ("checking_nodes", "round_trip_ms", "has_copy"), [((0, 1), 1, True), ((1, 2), 1, False), ((1, 2), 70, True)]
)
async def test_only_a_near_standby_node_keeps_no_working_copy(start_cluster, checking_nodes, round_trip_ms, has_copy):
    cluster = await start_cluster(3)
    store, (blob, data) = cluster.stores[0], create_blob(2_000_000)
    health, round_trips_ms = store.peers.health, ((round_trip_ms,) * 3,) * 3
    health.adopt_view(
        replace(health.view, regions=(*"abc",), round_trips_ms=round_trips_ms, checking_nodes=checking_nodes)
    )
    await store.receive_upload("upload", blob, 0, stream_bytes(data))
    cluster.check_invariant(blob, data)
    assert (store.working_copies.read_blob(blob) is not None) == has_copy
    assert bytes(await store.get(blob)) == data


@pytest.mark.parametrize(("suffix", "reason"), [(b"", Reason.PAYLOAD_HASH_MISMATCH), (b"x", Reason.REQUEST_TOO_LARGE)])
async def test_prompt_upload_with_wrong_content_stores_nothing(start_cluster, suffix, reason):
    cluster = await start_cluster(3)
    blob, _ = create_blob(100_000)
    body = stream_bytes(bytes(blob.size) + suffix)
    assert await get_reason(cluster.stores[0].receive_upload("upload", blob, 0, body)) is reason
    assert not cluster.get_holdings(blob)
    assert not any(cluster.directory.glob("0/working-v2/*/*"))


@pytest.mark.parametrize("size", [1_000_000, len(DATA)])
async def test_slow_sender_passes_its_permit_on_and_waits_for_it_again(start_cluster, size):
    cluster = await start_cluster(3)
    store, (blob, data), scheduler = cluster.stores[0], create_blob(size), UploadScheduler()
    permit, may_continue = Permit(scheduler, Priority.NEW_PAYLOAD, size), asyncio.Event()

    async def stream_with_stall():
        yield data[:1000]
        await may_continue.wait()
        yield data[1000:]

    upload = asyncio.create_task(store.receive_upload("upload", blob, 0, PartReader(stream_with_stall()), permit))
    await wait_until(lambda: count_stored_bytes(store, "upload") == 1000 and not permit.is_held)
    others = [Permit(scheduler, Priority.NEW_PAYLOAD, size) for _ in range(PAYLOAD_CAPACITY_BYTES // permit.byte_count)]
    await asyncio.gather(*(other.acquire() for other in others))
    may_continue.set()
    await wait_until(lambda: scheduler.waiter_count == 1)
    assert not cluster.get_holdings(blob)
    others[0].release()
    await upload
    cluster.check_invariant(blob, data)


@pytest.mark.parametrize(("peer_bytes_per_s", "expected"), [(1e3, True), (1e9, False)])
async def test_sender_keeps_its_permit_if_the_peers_are_as_slow(start_cluster, monkeypatch, peer_bytes_per_s, expected):
    monkeypatch.setattr(ArrivalRates, "estimate_connection_rate", lambda _: peer_bytes_per_s)
    store, (blob, data) = (await start_cluster(3)).stores[0], create_blob(1_000_000)
    permit, was_held = Permit(UploadScheduler(), Priority.NEW_PAYLOAD, blob.size), []

    async def stream_slowly():
        for start in range(0, len(data), 100_000):
            await asyncio.sleep(0.1)
            was_held.append(permit.is_held)
            yield data[start : start + 100_000]

    await store.receive_upload("upload", blob, 0, PartReader(stream_slowly()), permit)
    assert all(was_held) == expected


async def test_peer_rate_is_the_median_of_the_peers_that_send_chunks(start_cluster):
    cluster = await start_cluster(3)
    rates = cluster.stores[0]._receiver.arrival_rates
    assert rates.estimate_connection_rate() is None
    await cluster.stores[1].put(*create_blob(1_000_000))
    assert rates.estimate_connection_rate() > 1
    for sender_index in (2, 3):
        rates.record_arrival(sender_index, 10, 10.0)
    assert rates.estimate_connection_rate() == 1


async def test_prompt_upload_resumes_after_a_loss_of_the_majority(start_cluster):
    cluster = await start_cluster(3)
    store, (blob, data) = cluster.stores[0], create_blob(100_000)
    for node in (1, 2):
        await cluster.stop_node(node)
    assert await get_reason(store.receive_upload("upload", blob, 0, stream_bytes(data))) is Reason.UNAVAILABLE
    assert await store.get_upload_offset("upload") == blob.size


@pytest.mark.parametrize("kind", [BlobKind.REVISION, BlobKind.RECORD])
async def test_copies_that_reads_keep_leave_the_reserve(start_cluster, kind):
    cluster = await start_cluster(3, capacity_bytes=2_000_000)
    store, (blob, data) = cluster.stores[0], create_blob(50_000, kind=kind)
    await store.put_local(BlobKind.REVISION, 2, bytes(1_790_000))
    await cluster.stores[1].put_local(kind, 1, data)
    assert not await store.prepare_download(blob)
    assert bytes(await store.get(blob)) == data
    assert cluster.get_holdings(blob).keys() == {1}
    assert (await store.get_local_path(blob)).read_bytes() == data


async def test_lack_of_a_majority_requests_no_space(start_cluster):
    cluster = await start_cluster(3, capacity_bytes=2_000_000)
    store = cluster.stores[0]
    for node in (1, 2):
        await cluster.stop_node(node)
    assert not await store.has_capacity(1000)
    assert not store.directory.space.is_space_requested()
    await cluster.start_node(1)
    await wait_until(lambda: 1 in store.peers.list_live_nodes())
    assert not await store.has_capacity(3_000_000)
    assert store.directory.space.is_space_requested()


async def test_slow_streams_that_start_one_after_another_share_the_buffer_budget(start_cluster, monkeypatch):
    monkeypatch.setattr(ingest, "BUFFER_BUDGET_BYTES", budget_bytes := 2 << 20)
    monkeypatch.setattr(ingest._Sender, "_record_read", lambda sender, *_: setattr(sender, "is_fast", False))
    store, (blob, _) = (await start_cluster(1)).stores[0], create_blob(STRIPE_SIZE)
    buffer_sizes, uploads = asyncio.Queue(), []

    async def read_body(buffer, _timeout_s):
        if len(buffer) == STRIPE_SIZE:  # The first read shows that the sender is slow.
            return 0
        buffer_sizes.put_nowait(len(buffer))
        return await asyncio.Future()

    total_bytes = 0
    for index in range(stream_count := 16):
        uploads.append(asyncio.create_task(store.receive_upload(f"upload {index}", blob, 0, read_body)))
        total_bytes += await buffer_sizes.get()
    for upload in uploads:
        upload.cancel()
    await asyncio.wait(uploads)
    assert total_bytes <= budget_bytes + stream_count * ingest.MIN_SEGMENT_SIZE


async def test_each_stripe_that_a_slow_upload_replicates_has_a_permit(start_cluster, monkeypatch):
    monkeypatch.setattr(ingest._Sender, "_record_read", lambda sender, *_: setattr(sender, "is_fast", False))
    store, (blob, data) = (await start_cluster(1)).stores[0], create_blob(3 * STRIPE_SIZE)
    scheduler, send_request, used_bytes = UploadScheduler(), store.peers.send_request, []
    has_sent_all = asyncio.Event()

    async def delay_second_stripe(node_index, request, *body):
        if isinstance(request, WriteChunk) and request.stripe_index == 1:
            await has_sent_all.wait()
            used_bytes.append(scheduler._used_bytes)
        return await send_request(node_index, request, *body)

    async def stream_parts():
        for start in range(0, len(data), 1 << 20):
            if start == len(data) - (1 << 20):
                has_sent_all.set()
            yield data[start : start + (1 << 20)]

    monkeypatch.setattr(ingest, "BUFFER_BUDGET_BYTES", 1 << 20)
    monkeypatch.setattr(store.peers, "send_request", delay_second_stripe)
    permit = Permit(scheduler, Priority.NEW_PAYLOAD, blob.size)
    await store.receive_upload("upload", blob, 0, PartReader(stream_parts()), permit)
    assert used_bytes[0] >= STRIPE_SIZE
