"""A restore hands the original's claim to its output, together with every entry that the source has acknowledged."""

import asyncio
import itertools
import os

import pytest

from coframe.admin.backup import Backup, write_backup
from coframe.admin.pool_directory import INCOMPLETE_MARKER_NAME
from coframe.admin.restored_blobs import BlobPlacement
from coframe.admin.restored_pool import restore_pool
from coframe.client.log_file import LogFile
from coframe.client.original_directory import is_original, write_claim
from coframe.client.witness import create_witness
from coframe.node.node_directory import NodeDirectory
from coframe.node.recovery.log_state import LOG_STATE_KEY, LogState
from coframe.node.settings import SETTINGS_FILE_NAME
from coframe.node.state.initial_records import read_initial_records
from coframe.protocol.encoding import decode_message
from coframe.protocol.members import Role
from tests.administration.test_key_rotation import KeyPool


class InterruptedRestoreError(Exception):
    pass


@pytest.fixture
async def pool(tmp_path):
    async with KeyPool(tmp_path / "pool", 1, starts_witness=False) as pool:
        await pool.start_nodes()
        await pool.run_command("status")
        await write_backup(pool.administrator, tmp_path / "backup")
        yield pool


def read_log_state(output_directory) -> LogState:
    return decode_message(read_initial_records(NodeDirectory(output_directory / "node-0"))[LOG_STATE_KEY], LogState)


def run_during_blob_copy(monkeypatch, action) -> None:
    copy_blobs = BlobPlacement.copy_blobs

    def run_and_copy(*arguments) -> None:
        monkeypatch.setattr(BlobPlacement, "copy_blobs", copy_blobs)
        action()
        copy_blobs(*arguments)

    monkeypatch.setattr(BlobPlacement, "copy_blobs", run_and_copy)


async def test_restore_that_is_interrupted_at_any_write_leaves_at_most_one_original(pool, tmp_path, monkeypatch):
    await pool.cluster.stop()
    identity, replace_file, remaining_count = pool.credentials.identity, os.replace, 0
    source_log = LogFile(pool.admin_directory, Role.ADMINISTRATOR).read_log()

    def replace_or_fail(*arguments, **options) -> None:
        nonlocal remaining_count
        if (remaining_count := remaining_count - 1) < 0:
            raise InterruptedRestoreError
        replace_file(*arguments, **options)

    for write_count in itertools.count():
        write_claim(pool.admin_directory, identity.pool_id)
        output, remaining_count, is_complete = tmp_path / f"restored-{write_count}", write_count, True
        with monkeypatch.context() as patch:
            patch.setattr(os, "replace", replace_or_fail)
            try:
                restore_pool(Backup(tmp_path / "backup"), pool.directory, output)
            except InterruptedRestoreError:
                is_complete = False
        if is_original(output / "admin", identity) or (output / "node-0" / SETTINGS_FILE_NAME).exists():
            assert not is_original(pool.admin_directory, identity), write_count
            assert LogFile(output / "admin", Role.ADMINISTRATOR).read_log() == source_log, write_count
        if is_complete:
            break
    assert write_count > 10 and is_original(output / "admin", identity)


async def test_output_has_the_entries_that_the_source_acknowledges_during_the_restore(pool, tmp_path, monkeypatch):
    loop, source_file = asyncio.get_running_loop(), LogFile(pool.admin_directory, Role.ADMINISTRATOR)
    earlier_index = source_file.read_log().head.message.index
    arguments = "a", "--output-directory", tmp_path / "invitations"
    run_during_blob_copy(
        monkeypatch, lambda: asyncio.run_coroutine_threadsafe(pool.run_command("enroll", *arguments), loop).result()
    )
    await asyncio.to_thread(restore_pool, Backup(tmp_path / "backup"), pool.directory, tmp_path / "restored")
    assert read_log_state(tmp_path / "restored").tail.index == source_file.read_log().head.message.index > earlier_index
    assert LogFile(tmp_path / "restored/admin", Role.ADMINISTRATOR).read_log() == source_file.read_log()


@pytest.mark.parametrize("has_other_log", [False, True])
async def test_repeated_restore_takes_the_claim_of_its_incomplete_output(pool, tmp_path, has_other_log):
    backup, output, identity = Backup(tmp_path / "backup"), tmp_path / "restored", pool.credentials.identity
    restore_pool(backup, pool.directory, output)
    (output / INCOMPLETE_MARKER_NAME).write_text(identity.pool_id)
    if has_other_log:
        async with create_witness(pool.administrator, output / "admin") as witness:
            await pool.enroll_members("a")
            await witness.synchronize_log()
    restore_pool(backup, pool.directory, output)
    assert not is_original(pool.admin_directory, identity)
    assert is_original(output / "admin", identity) != has_other_log


async def test_concurrent_restores_leave_one_original(pool, tmp_path, monkeypatch):
    backup, outputs = Backup(tmp_path / "backup"), (tmp_path / "first", tmp_path / "second")
    run_during_blob_copy(monkeypatch, lambda: restore_pool(backup, pool.directory, outputs[1]))
    restore_pool(backup, pool.directory, outputs[0])
    assert [is_original(path / "admin", pool.credentials.identity) for path in outputs] == [False, True]
    assert [bool(read_log_state(path).restoring_key) for path in outputs] == [False, True]


async def test_running_witness_of_the_source_abstains_after_a_restore(pool, tmp_path):
    async with create_witness(pool.administrator, pool.admin_directory) as witness:
        assert witness.may_vouch()
        await asyncio.to_thread(restore_pool, Backup(tmp_path / "backup"), pool.directory, tmp_path / "restored")
        assert not witness.may_vouch()
