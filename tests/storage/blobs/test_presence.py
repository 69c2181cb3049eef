"""A blob is absent only if every node has said so, and none has a piece that it cannot read."""

import errno
import os

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs.layout import FULL_COPY, Piece
from coframe.storage.blobs.presence import find_blob, has_blob
from tests.storage.blobs.store_cluster import create_blob, flip_byte


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("is_majority_sufficient", [False, True])
async def test_blob_is_unknown_during_a_read_error_and_present_after_it(
    start_cluster, monkeypatch, node_count, is_majority_sufficient
):
    def fail_read(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    cluster, (blob, data) = await start_cluster(node_count), create_blob(1000, kind=BlobKind.RECORD)
    cluster.stores[node_count - 1].directory.store_piece(Piece(blob, FULL_COPY), data)
    with monkeypatch.context() as patch:
        patch.setattr(os, "preadv", fail_read)
        for _ in range(2):  # The first lookup quarantines the piece.
            with pytest.raises(UnavailableError, match=f"node {node_count - 1} cannot read .*/quarantine/"):
                await has_blob(cluster.stores[0], blob, is_majority_sufficient)
    assert await find_blob(cluster.stores[0], blob) == data


async def test_blob_whose_only_piece_has_wrong_bytes_is_absent(start_cluster):
    store, (blob, data) = (await start_cluster(1)).stores[0], create_blob(1000, kind=BlobKind.RECORD)
    await store.put(blob, data)
    flip_byte(store.directory.get_path(Piece(blob, FULL_COPY)), 0)
    assert not await has_blob(store, blob)


async def test_node_that_is_down_leaves_a_blob_unknown_unless_a_majority_suffices(start_cluster):
    cluster, (blob, _) = await start_cluster(3), create_blob(1000)
    assert not await has_blob(cluster.stores[0], blob)
    await cluster.stop_node(2)
    with pytest.raises(UnavailableError):
        await has_blob(cluster.stores[0], blob)
    assert not await has_blob(cluster.stores[0], blob, is_majority_sufficient=True)


@pytest.mark.parametrize("node_count", [1, 3])
async def test_blob_is_unknown_while_its_directory_cannot_be_resolved(start_cluster, node_count):
    cluster, (blob, data) = await start_cluster(node_count), create_blob(1000)
    (directory := cluster.stores[node_count - 1].directory).store_piece(Piece(blob, FULL_COPY), data)
    moved = (path := directory.get_round_directory(blob.kind, blob.round_number)).rename(path.with_name("moved"))
    path.symlink_to(path)
    with pytest.raises(UnavailableError):
        await has_blob(cluster.stores[0], blob)
    path.unlink()
    moved.rename(path)
    assert await find_blob(cluster.stores[0], blob) == data
