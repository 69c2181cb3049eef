"""Two copies of the administrator's directory, at a pool whose disks are from before its first site."""

import asyncio
import os
import shutil

import pytest

from coframe.admin.backup import write_backup
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.client.credentials import load_credentials
from coframe.client.log_file import LogFile
from coframe.client.original_directory import CLAIM_FILE_NAME, is_original, resolve_original
from coframe.client.witness import create_witness
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.protocol.pool_log import WitnessLog
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation
from tests.administration.test_key_rotation import KeyPool
from tests.release.stored_pool import extract_archive
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


@pytest.fixture
async def pool(tmp_path):
    async with KeyPool(tmp_path / "pool", 1, starts_witness=False) as pool:
        await pool.start_nodes()
        await pool.run_command("status")
        shutil.copytree(pool.admin_directory, tmp_path / "copy")
        yield pool


async def start_first_site(pool, tmp_path) -> None:
    (enrollment,) = await pool.run_json_command("enroll", "a", "--output-directory", tmp_path / "invitations")
    await join_pool(pool.get_site_directory("a"), load_invitation(tmp_path / enrollment["invitation"]))
    await pool.open_site("a")


@pytest.mark.parametrize("is_of_0_5_0", [False, True])
async def test_outdated_copy_resumes_no_older_disks(pool, tmp_path, is_of_0_5_0):
    if is_of_0_5_0:  # It has a log, and no claim.
        (tmp_path / "copy" / CLAIM_FILE_NAME).unlink()
    original, data_directory = pool.admin_directory, pool.directory / "node-0/data"
    await pool.cluster.stop()
    shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock*"))
    await pool.start_nodes()
    await pool.run_command("reconcile")
    await start_first_site(pool, tmp_path)
    assert (await pool.run_round(1))[0].revision == 1
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "snapshot", data_directory)
    await pool.start_nodes()

    pool.admin_directory = tmp_path / "copy"
    for options in ((), ("--abandon-sites", "--no-other-disks")):
        with pytest.raises(CoframeError, match="is a copy of the administrator's directory"):
            await pool.run_command("reconcile", "--wait-s", 0, *options)
    assert (await fetch_recovery_status(pool.administrator)).state == "recovering"
    pool.admin_directory = original
    with pytest.raises(CoframeError, match="more of these sites: a"):
        await pool.run_command("reconcile", "--wait-s", 1)
    await pool.open_site("a")
    await pool.run_command("reconcile")
    assert (await pool.administrator.get_head()).message.number == 1


@pytest.mark.parametrize("is_read_only", [False, True])
async def test_enrollment_that_the_original_lacks_makes_no_revision_final(pool, tmp_path, monkeypatch, is_read_only):
    async def needs_administrator() -> bool:
        assert (await pool.administrator.get_head()).message.number == 0
        return (await fetch_recovery_status(pool.administrator)).needs_administrator

    with monkeypatch.context() as patch:
        if is_read_only:
            patch.setattr(os, "access", lambda _, mode: mode != os.W_OK)  # Permissions do not bind root.
        else:
            pool.admin_directory = tmp_path / "copy"
        await start_first_site(pool, tmp_path)
        await pool.open_round()
        async with create_witness(pool.administrator, pool.admin_directory), asyncio.TaskGroup() as tasks:
            taking_part = tasks.create_task(pool.sites["a"].run_round())
            await wait_until(needs_administrator)
            with pytest.raises(CoframeError, match="is read-only" if is_read_only else "is a copy"):
                await pool.run_command("reconcile")
            patch.undo()
            await pool.run_command("reconcile", *["--no-other-copies"] * (not is_read_only))
    assert taking_part.result().revision == 1


@pytest.mark.parametrize("is_of_0_5_0", [False, True])
async def test_restore_from_a_copy_waits_until_the_operator_has_chosen_it(pool, tmp_path, is_of_0_5_0):
    await write_backup(pool.administrator, tmp_path / "backup")
    await pool.cluster.stop()
    shutil.copytree(pool.directory, tmp_path / "offline", ignore=shutil.ignore_patterns("data", "*.sock*"))
    if is_of_0_5_0:
        (tmp_path / "offline/admin" / CLAIM_FILE_NAME).unlink()
    arguments = tmp_path / "backup", tmp_path / "offline", "--output-directory", tmp_path / "restored"
    await asyncio.to_thread(invoke_command, "pool", "restore", *arguments)
    async with PoolFixture(tmp_path / "restored", 1, starts_witness=False) as restored:
        await restored.start_nodes()
        with pytest.raises(CoframeError, match="--no-other-copies"):
            await restored.run_command("reconcile")
        await restored.run_command("reconcile", "--no-other-copies")


async def test_second_restore_from_the_same_directory_does_not_answer_for_the_administrator(pool, tmp_path):
    """``first/admin`` can acknowledge an enrollment or a discontinuity that the source of both restores lacks."""
    await write_backup(pool.administrator, tmp_path / "backup")
    await pool.cluster.stop()
    for name in ("first", "second"):
        output = await asyncio.to_thread(
            invoke_command, "pool", "restore", tmp_path / "backup", pool.directory, "-o", tmp_path / name
        )
    assert "an earlier restore's output. Only if that is lost" in output
    directories = pool.admin_directory, tmp_path / "first/admin", tmp_path / "second/admin"
    assert [is_original(path, pool.credentials.identity) for path in directories] == [False, True, False]
    async with PoolFixture(tmp_path / "second", 1, starts_witness=False) as restored:
        await restored.start_nodes()
        with pytest.raises(CoframeError, match="--no-other-copies"):
            await restored.run_command("reconcile")


async def test_copy_of_a_second_administrator_names_the_remedy(pool, tmp_path):
    options = "--role", "administrator", "--output-directory", tmp_path / "invitations"
    (enrollment,) = await pool.run_json_command("enroll", "second", *options)
    await join_pool(tmp_path / "second", load_invitation(tmp_path / enrollment["invitation"]))
    shutil.copytree(tmp_path / "second", tmp_path / "moved")
    await pool.cluster.stop()
    await pool.start_nodes()
    with pytest.raises(CoframeError, match="more of these members: second"):
        await pool.run_command("reconcile", "--wait-s", 2)

    pool.admin_directory = tmp_path / "moved"
    with pytest.raises(CoframeError, match="--no-other-copies"):
        await pool.run_command("reconcile", "--wait-s", 2)
    await pool.run_command("reconcile", "--no-other-copies")


def test_renamed_original_stays_one(tmp_path):
    identity = PoolFixture(tmp_path / "pool", 1).credentials.identity
    assert is_original((tmp_path / "pool/admin").rename(tmp_path / "moved"), identity)


def test_directory_of_a_release_without_a_log_becomes_the_original_only_by_a_command(tmp_path):
    extract_archive("v4", tmp_path)
    identity = load_credentials(directory := tmp_path / "pool/admin").identity
    upgraded = shutil.copytree(directory, tmp_path / "upgraded-by-0.5.0")
    LogFile(upgraded, Role.ADMINISTRATOR).update_log(WitnessLog(), lambda log: log)
    assert not is_original(directory, identity)  # As a restore asks.
    assert (resolve_original(directory, identity), resolve_original(upgraded, identity)) == (True, False)
