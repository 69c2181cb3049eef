"""Transfers to and from an archive directory that are not yet durable, fail, or are killed."""

import asyncio
import errno
import os
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.protocol.blobs import BlobKind
from coframe.storage.blobs import archive as archive_module
from coframe.storage.blobs.archive import ArchiveUnavailableError, DirectoryArchive, format_key
from coframe.storage.blobs.directory import PieceDirectory
from tests.storage.blobs.store_cluster import create_blob, flip_byte
from tests.storage.blobs.test_archive_faults import SIZE, root, start_pool

__all__ = ["root"]


async def test_piece_is_evicted_only_after_an_fsync_of_its_object_name(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, node_count=1, local_round_count=0)
    blob = await pool.save_blob(SIZE)
    (path := root / format_key(blob)).parent.mkdir(parents=True)
    path.write_bytes(await pool.cluster.stores[0].get(blob))  # Another node has just renamed it.
    events, delete_piece = [], PieceDirectory.delete_piece
    monkeypatch.setattr(archive_module, "fsync_directory", events.append)
    monkeypatch.setattr(
        PieceDirectory, "delete_piece", lambda self, piece: events.append(piece.blob) or delete_piece(self, piece)
    )
    await pool.end_round()
    assert path.parent in events[: events.index(blob)]


async def test_degraded_write_is_recoded_while_the_archive_is_full(start_cluster, root, monkeypatch):
    def refuse_write(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    pool = await start_pool(start_cluster, root, local_round_count=0)
    monkeypatch.setattr(DirectoryArchive, "_write_file", refuse_write)
    monkeypatch.setattr("coframe.storage.blobs.archiving.TAKEOVER_DELAY_S", 0)
    await pool.cluster.stop_node(2)
    blob = await pool.save_blob(SIZE)
    await pool.cluster.start_node(2)
    pool.ended_round_number += 1
    async with asyncio.timeout(60):
        while pool.cluster.get_holdings(blob) != {node: [2] for node in range(3)}:
            await pool.run_passes()


async def test_retention_deletes_the_temporary_file_of_a_killed_upload(start_cluster, root):
    pool = await start_pool(start_cluster, root, retention_round_count=2)
    path = root / format_key(await pool.save_blob(SIZE))
    await pool.end_round()
    path.rename(path.with_name(f".{path.name}.{0:016}.tmp"))
    for _ in range(3):
        await pool.end_round()
    assert list(path.parent.iterdir()) == []


@pytest.mark.parametrize("name_format", ["{}", ".{}.0000000000000000.tmp"])
async def test_retention_deletes_the_trial_object_of_a_killed_node(start_cluster, root, name_format):
    pool = await start_pool(start_cluster, root, node_count=1, retention_round_count=2)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    (directory := root / "v1/0/submission").mkdir(parents=True)
    (directory / name_format.format(blob.digest)).write_bytes(pool.contents[blob])
    for _ in range(3):
        await pool.end_round()
    assert list(directory.iterdir()) == []


async def test_corrupt_object_is_replaced_without_the_permission_to_delete(start_cluster, root, monkeypatch):
    pool = await start_pool(start_cluster, root, node_count=1, local_round_count=1)
    blob = await pool.save_blob(SIZE)
    await pool.end_round()
    flip_byte(root / format_key(blob), 0)
    monkeypatch.setattr(DirectoryArchive, "delete_blob", AsyncMock(side_effect=ArchiveUnavailableError("403")))
    await pool.save_blob(SIZE)
    await pool.end_round()
    assert {blob: (root / format_key(blob)).read_bytes() for blob in pool.contents} == pool.contents


@pytest.mark.parametrize("fault", ["outage", "ended outage", "bad sector"])
async def test_read_error_counts_as_damage_only_if_the_file_system_answers(root, monkeypatch, fault):
    archive, (blob, data), read_vectors = DirectoryArchive(root), create_blob(SIZE), os.preadv
    await archive.write_blob(blob, memoryview(data))
    error = OSError(errno.EIO, os.strerror(errno.EIO))

    def fail_read(*_):
        if fault == "ended outage":
            monkeypatch.setattr(os, "preadv", read_vectors)
        raise error

    monkeypatch.setattr(os, "preadv", fail_read)
    if fault == "outage":
        monkeypatch.setattr(os, "statvfs", Mock(side_effect=error))
        with pytest.raises(ArchiveUnavailableError):
            await archive.read_blob(blob)
    else:
        assert await archive.read_blob(blob) == (None if fault == "bad sector" else data)


@pytest.mark.parametrize("kind", BlobKind)
async def test_repeated_upload_deletes_the_temporary_file_of_a_killed_one(start_cluster, root, kind):
    pool = await start_pool(start_cluster, root, node_count=1)
    (path := root / format_key(await pool.save_blob(SIZE, kind))).parent.mkdir(parents=True)
    path.with_name(f".{path.name}.{0:016}.tmp").write_bytes(b"partial")
    (unrelated_path := path.with_name(f".{0:064}.{0:016}.tmp")).touch()
    await pool.end_round()
    assert set(path.parent.iterdir()) == {path, unrelated_path}


async def test_upload_succeeds_after_a_concurrent_one_has_deleted_its_temporary_file(root, monkeypatch):
    def replace_after_other_upload(temporary_path, path):
        path.write_bytes(data)
        temporary_path.unlink()
        temporary_path.rename(path)

    archive, (blob, data) = DirectoryArchive(root), create_blob(SIZE)
    monkeypatch.setattr("pathlib.Path.replace", replace_after_other_upload)
    await archive.write_blob(blob, memoryview(data))
    assert await archive.read_blob(blob) == data
