"""A live node whose disk returns errors or wrong bytes costs no more than a crashed node."""

import asyncio
import errno
import os
import threading

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs import stripe_files, working_copies
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece
from coframe.storage.blobs.maintenance import PoolProgress
from coframe.storage.blobs.messages import CommitPiece, StorePiece
from coframe.storage.blobs.segment_exchange import Mirror
from coframe.storage.blobs.space import WriteClass
from tests.storage.blobs.maintained_cluster import MaintainedCluster
from tests.storage.blobs.store_cluster import PartReader, create_blob, flip_byte, stream_bytes

SIZE = 300_000


@pytest.fixture
def fail_reads(monkeypatch):
    """Return a function after which every read of a file's inode fails, as with a bad sector."""
    error_numbers, read_vector, descriptors = {}, os.preadv, []

    def read_or_fail(descriptor, *arguments):
        if (number := error_numbers.get(os.fstat(descriptor).st_ino)) is not None:
            raise OSError(number, os.strerror(number))
        return read_vector(descriptor, *arguments)

    def fail_reads(path, number=errno.EIO):
        descriptors.append(os.open(path, os.O_RDONLY))  # No later file gets this inode.
        error_numbers[path.stat().st_ino] = number

    monkeypatch.setattr(os, "preadv", read_or_fail)
    yield fail_reads
    for descriptor in descriptors:
        os.close(descriptor)


async def send_slowly(store, data, on_first_part):
    """Call ``on_first_part`` once the working copy has the first 10,000 bytes."""
    yield data[:10_000]
    while await store.get_upload_offset("upload") < 10_000:
        await asyncio.sleep(0.01)
    on_first_part()
    yield data[10_000:]


@pytest.mark.parametrize("size", [SIZE, 2 * STRIPE_SIZE + 5])
@pytest.mark.parametrize("is_unreadable", [False, True])
@pytest.mark.parametrize("has_mirror", [False, True])
async def test_damaged_working_copy_is_not_acknowledged(
    start_cluster, monkeypatch, fail_reads, size, is_unreadable, has_mirror
):
    if not has_mirror:  # The mirror can find the damage before the replication.
        monkeypatch.setattr(Mirror, "send_segments", lambda _: None)
    cluster = await start_cluster(3)
    store, (blob, data) = cluster.stores[0], create_blob(size)

    def damage_working_copy():
        [path] = cluster.directory.glob("0/working-v2/uploads/*/0-*")
        (fail_reads if is_unreadable else lambda path: flip_byte(path, 5000))(path)

    with pytest.raises(RefusalError, match=None if has_mirror else "damaged on this node's disk") as refusal:
        await store.receive_upload("upload", blob, 0, PartReader(send_slowly(store, data, damage_working_copy)))
    assert refusal.value.reason in (
        Reason.UNAVAILABLE,
        *[Reason.OFFSET_MISMATCH] * has_mirror,
    )  # The site repeats both.
    assert not cluster.get_holdings(blob) and (has_mirror or await store.get_upload_offset("upload") == 0)
    await store.receive_upload("upload", blob, 0, PartReader(send_slowly(store, data, lambda: None)))
    cluster.check_invariant(blob, data)


async def test_late_write_does_not_reach_the_next_upload(start_cluster, monkeypatch):
    cluster = await start_cluster(3)
    store, has_started, may_continue = cluster.stores[0], threading.Event(), threading.Event()
    (old_blob, old_data), (blob, data) = create_blob(2 << 20), create_blob(2 << 20, 1, round_number=2)
    write_parts = stripe_files.write_parts

    def write_late(*arguments, **options):
        if not has_started.is_set():
            has_started.set()
            may_continue.wait(30)
        write_parts(*arguments, **options)

    monkeypatch.setattr(stripe_files, "write_parts", write_late)
    writer = threading.Thread(
        target=store.working_copies.store_blob, args=(old_blob, memoryview(old_data), WriteClass.NEW_PAYLOAD)
    )
    writer.start()
    assert has_started.wait(30)
    store.working_copies.collect_ended_rounds(1)

    def finish_write():
        may_continue.set()
        writer.join()

    await store.receive_upload("upload", blob, 0, PartReader(send_slowly(store, data, finish_write)))
    cluster.check_invariant(blob, data)


@pytest.mark.parametrize(("size", "request_type"), [(SIZE, StorePiece), (STRIPE_SIZE + 5, CommitPiece)])
@pytest.mark.parametrize("failing_node", [0, 1])
async def test_request_that_raises_counts_as_no_piece(start_cluster, monkeypatch, size, request_type, failing_node):
    cluster = await start_cluster(3)
    peers, (blob, data) = cluster.stores[0].peers, create_blob(size)
    send_request = peers.send_request

    async def send_or_fail(node_index, request, *body):
        if node_index == failing_node and isinstance(request, request_type):
            raise RuntimeError("can't start new thread")
        return await send_request(node_index, request, *body)

    monkeypatch.setattr(peers, "send_request", send_or_fail)
    await cluster.stores[0].receive_upload("upload", blob, 0, stream_bytes(data))
    cluster.check_invariant(blob, data)


@pytest.mark.parametrize("number", [errno.EIO, errno.EBADMSG, errno.EUCLEAN])
async def test_scrubber_replaces_every_unreadable_piece(start_cluster, fail_reads, number):
    pool = MaintainedCluster(await start_cluster(3))
    for kind in BlobKind:
        await pool.save_blob(SIZE, kind)
    await pool.end_round()
    directory = pool.cluster.stores[0].directory
    for piece in directory.list_pieces(1):
        fail_reads(directory.get_path(piece), number)
    await pool.get_maintenance(0).scrub_pieces()
    assert (await pool.run_until_idle())[0].corrupt_count == 3
    pool.check_invariant()
    assert all(directory.verify_piece(piece, use_cache=False) for piece in directory.list_pieces(1))


@pytest.mark.parametrize("number", [errno.EIO, errno.EACCES])
@pytest.mark.parametrize("kind", [BlobKind.SUBMISSION, BlobKind.RECORD])
async def test_read_uses_the_peers_if_the_local_copy_is_unreadable(start_cluster, fail_reads, kind, number):
    pool = MaintainedCluster(await start_cluster(3))
    blob, store = await pool.save_blob(SIZE, kind), pool.cluster.stores[0]
    for path in [*store.directory.path.glob("working-v2/complete/*/*"), *store.directory.path.glob("pieces-v1/*/*/*")]:
        fail_reads(path, number)
    assert bytes(await store.get(blob)) == pool.contents[blob]


async def test_upload_that_is_discarded_while_it_opens_is_no_failure_of_the_node(start_cluster, monkeypatch):
    store, (blob, data) = (await start_cluster(1)).stores[0], create_blob(SIZE)
    lock_state = working_copies.open_locked_file

    def discard_and_lock(directory, *arguments):
        store.working_copies.discard_upload(directory.name)
        return lock_state(directory, *arguments)

    monkeypatch.setattr(working_copies, "open_locked_file", discard_and_lock)
    with pytest.raises(RefusalError) as refusal:
        await store.receive_upload("upload", blob, 1, stream_bytes(data[1:]))
    assert refusal.value.reason is Reason.OFFSET_MISMATCH


async def test_answers_leave_room_for_the_revision_and_the_revision_for_the_report(start_cluster):
    store, seeds = (await start_cluster(1, capacity_bytes=4_000_000)).stores[0], iter(range(1000))
    await store.put_local(BlobKind.REVISION, 0, bytes(3_500_000))
    for kind in (BlobKind.SUBMISSION, BlobKind.REVISION, BlobKind.RECORD):
        stored_count = 0
        with pytest.raises(RefusalError, match="does not fit"):
            for seed in seeds:
                blob, data = create_blob(10_000, seed, kind)
                if kind is BlobKind.SUBMISSION:
                    await store.receive_upload("answer", blob, 0, stream_bytes(data), may_use_reserve=True)
                else:
                    await store.put(blob, data)
                assert store.directory.get_path(Piece(blob, 1)).exists()
                stored_count += 1
        assert stored_count >= 4, kind


async def test_download_of_a_copy_that_was_checked_earlier_has_no_wrong_byte(start_cluster, monkeypatch):
    pool = MaintainedCluster(await start_cluster(3))
    blob, store = await pool.save_blob(SIZE, BlobKind.REVISION), pool.cluster.stores[0]
    assert await store.prepare_download(blob)
    read_vector = os.preadv
    with store.directory.get_path(Piece(blob, 1)).open("rb") as damaged_file:

        def read_wrong_byte(descriptor, buffers, offset):
            size = read_vector(descriptor, buffers, offset)
            buffers[0][0] ^= os.path.sameopenfile(descriptor, damaged_file.fileno())
            return size

        monkeypatch.setattr(os, "preadv", read_wrong_byte)
        assert await store.prepare_download(blob)
        assert b"".join([await store.read_block(blob, index) for index in range(2)]) == pool.contents[blob]
    assert len(store.directory.list_quarantined_pieces()) == 1


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_full_disk_loses_the_unnamed_submissions_of_a_sealed_round(start_cluster, monkeypatch, is_sealed):
    pool = MaintainedCluster(await start_cluster(1, capacity_bytes=1_000_000))
    named_blob, store, (orphan, data) = await pool.save_blob(1000), pool.cluster.stores[0], create_blob(920_000)
    await store.put(orphan, data)

    async def get_progress():
        return PoolProgress(1, 0, True, frozenset(), 0)

    async def list_sealed_blobs(_):
        return {named_blob} if is_sealed else None

    monkeypatch.setattr(pool, "get_progress", get_progress)
    monkeypatch.setattr(pool, "list_sealed_blobs", list_sealed_blobs, raising=False)
    await pool.run_passes()
    assert {piece.blob for piece in store.directory.list_pieces(1)} == {named_blob, *(() if is_sealed else [orphan])}
