"""Backups and archives that the earlier releases wrote, and a restore that loses the upgrade."""

import asyncio
import re
import shutil
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.admin import key_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.cli.pool import upgrade
from coframe.cli.pool.upgrade_check import OutdatedPrograms
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import read_settings, save_settings
from coframe.protocol.encoding import FORMAT_VERSION, hash_message
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.pool_log import RECOVERY_REVISIONS_PATH
from coframe.protocol.signatures import Signer, SigningKey
from tests.release.stored_pool import run_old_node, run_old_site
from tests.release.upgraded_pool import open_archive
from tests.support.commands import invoke_command
from tests.support.waiting import wait_for_log, wait_until


@pytest.mark.parametrize("pool", ["v1", "v2", "v3", "v4", "v5"], indirect=True)
async def test_backup_of_an_earlier_release_is_restored_and_upgraded(pool):
    await pool.finish_old_round("backup", pool.directory / "backup")
    await pool.upgrade_site()
    async with pool.run_restored_node():
        await pool.run_command("reconcile")
        await pool.upgrade_format()
        head = await pool.publish_round(3)
        assert (head.number, head.base_revision, head.version) == (3, 2, FORMAT_VERSION)
        assert (await pool.run_replay("-c", pool.admin_directory))[:3] == pool.revision_hashes


@pytest.mark.parametrize("pool", ["v2", "v4"], indirect=True)
async def test_backup_of_an_earlier_release_waits_for_the_site_that_holds_a_later_revision(pool):
    async with run_old_node(pool.directory, pool.release):
        await pool.run_old_command("backup", pool.directory / "backup")
        await run_old_site(pool.directory, pool.release)
    async with pool.run_restored_node():
        with pytest.raises(CoframeError, match="waits for 1 more of these sites: site"):
            await pool.run_command("reconcile", "--wait-s", 0)
        await pool.upgrade_site()
        assert "The pool is paused" in await pool.run_command("reconcile")
        await pool.upgrade_format()
        head = await pool.publish_round(3)
        assert (head.number, head.base_revision, head.parent_hash) == (3, 2, pool.revision_hashes[2])


def replace_node_directory(pool, snapshot_path):
    shutil.rmtree(pool.directory / "pool/node-0")
    snapshot_path.rename(pool.directory / "pool/node-0")


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_snapshot_from_before_the_upgrade_continues_the_later_chain(pool):
    await pool.finish_old_round()
    snapshot_path = shutil.copytree(pool.directory / "pool/node-0", pool.directory / "snapshot")
    await pool.upgrade_site()
    async with pool.run_node():
        await pool.upgrade_format()
        lost_head = await pool.publish_round(3)
    replace_node_directory(pool, snapshot_path)
    async with pool.run_node():
        await pool.run_command("reconcile")
        assert (await pool.administrator.get_head()).message == lost_head
        assert (await pool.publish_round(4)).parent_hash == hash_message(lost_head)


async def lose_old_round(pool):
    snapshot_path = shutil.copytree(pool.directory / "pool/node-0", pool.directory / "snapshot")
    await pool.finish_old_round()
    replace_node_directory(pool, snapshot_path)


async def follow_upgrade_advice(pool, error):
    match = re.search(r"coframe (site confirm-root \S+)", str(error))
    assert match, error
    await asyncio.to_thread(invoke_command, *match[1].split(), "--directory", pool.site_directory)
    await pool.administrator.get_head()  # Returns once the pool has resumed.
    await pool.upgrade_format()


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_upgrade_that_interrupts_a_recovery_prints_the_root_that_the_site_needs(pool, monkeypatch):
    exchange_report, is_recovering, is_released = Witness._exchange_report, asyncio.Event(), asyncio.Event()

    async def pause_after_headers(witness, wait_ms):
        if witness._supplied is not None and witness._supply_data is not None:
            is_recovering.set()
            await is_released.wait()
        return await exchange_report(witness, wait_ms)

    async def sign_first_root(_, root):
        shared_key = NodeDirectory(pool.directory / "pool/node-0").load_secrets().get_shared_key()
        return Signer(shared_key).sign_message(root)

    await lose_old_round(pool)
    monkeypatch.setattr(Witness, "_exchange_report", pause_after_headers)
    # A recovery refuses the command's inspection and the root's signature, so these stand for ones that precede it.
    monkeypatch.setattr(key_changes, "_sign_first_root", sign_first_root)
    monkeypatch.setattr(upgrade, "find_outdated_programs", AsyncMock(return_value=OutdatedPrograms()))
    await pool.upgrade_site()
    async with pool.run_node():
        await is_recovering.wait()
        with pytest.raises(UnavailableError, match="read-only") as failure:
            await pool.upgrade_format()
        is_released.set()
        await follow_upgrade_advice(pool, failure.value)
        head = await pool.publish_round(3)
        assert (head.parent_hash, head.base_revision) == (pool.revision_hashes[2], 2)


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_upgrade_prints_the_root_if_the_nodes_have_restarted_since_its_creation(pool, monkeypatch):
    await pool.finish_old_round()
    await pool.upgrade_site()
    async with pool.run_node():
        await wait_for_log(LocalCluster(pool.directory / "pool"), 0, "witnesses_appointed")
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(upgrade, "_store_upgrade", Mock(side_effect=InterruptedError))
            await pool.run_command("upgrade")
    async with pool.run_node():
        with pytest.raises(UnavailableError, match="read-only") as failure:
            await pool.upgrade_format()
        await follow_upgrade_advice(pool, failure.value)
        assert (await pool.publish_round(3)).base_revision == 2


@pytest.mark.parametrize("is_site_late", [False, True])
async def test_upgrade_on_a_snapshot_that_lacks_a_revision_of_the_earlier_release_keeps_it(tmp_path, is_site_late):
    async with open_archive("v4", tmp_path) as pool:
        await lose_old_round(pool)
        if not is_site_late:
            await pool.upgrade_site()
        async with pool.run_node():
            try:
                await pool.upgrade_format()
            except UnavailableError as error:  # The command replaced the keys before the site had sent its weights.
                assert not is_site_late
                await follow_upgrade_advice(pool, error)
            if is_site_late:
                await pool.run_command("resume")
                assert "No round opens yet" in await pool.run_command("status")
                await pool.upgrade_site()
            async with Witness(pool.administrator):  # A pool without witnesses recovers only with its administrator.
                head = await pool.publish_round(3)
            assert (head.parent_hash, head.base_revision) == (pool.revision_hashes[2], 2)


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_upgrade_stops_at_a_site_that_holds_another_revision_with_the_number_of_the_head(pool):
    async def supply_sibling(client, needs):
        if needs.first_revision is not None and needs.first_revision <= sibling.message.number:
            await client.request("POST", RECOVERY_REVISIONS_PATH, object, [sibling])

    await pool.finish_old_round()
    shared_key = NodeDirectory(pool.directory / "pool/node-0").load_secrets().get_shared_key()
    async with pool.run_node(), PoolClient(load_credentials(pool.site_directory)) as client:
        head = (await pool.administrator.get_head()).message
        sibling = shared_key.sign_message(replace(head, round_number=head.round_number + 1))
        async with Witness(client, supply_data=supply_sibling) as witness:
            await witness.fetch_current_log()
            with pytest.raises(CoframeError, match="a site holds another revision 2"):
                await pool.run_command("reconcile")
            await pool.run_command("reconcile", "--abandon-sites", "--no-other-disks")
            await witness.fetch_current_log()
        assert "discontinuity" in await pool.run_command("status")
        await pool.upgrade_site()
        await pool.upgrade_format()
        assert (await pool.publish_round(3)).parent_hash == pool.revision_hashes[2]


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
@pytest.mark.parametrize("is_genuine", [False, True])
async def test_upgrade_waits_for_each_site_and_takes_no_revision_from_only_one(pool, is_genuine):
    """The site ``other`` stands for the holder of a later revision, or of a stolen disk."""

    async def supply_child(client, needs):
        if needs.first_revision is not None:
            await client.request("POST", RECOVERY_REVISIONS_PATH, object, [child])

    async def has_state(**expected):
        status = await fetch_recovery_status(pool.administrator)
        return status == replace(status, **expected)

    await pool.finish_old_round()
    shared_key = NodeDirectory(pool.directory / "pool/node-0").load_secrets().get_shared_key()
    credentials = Credentials(load_credentials(pool.site_directory).identity, "other", SigningKey.generate())
    async with pool.run_node(), PoolClient(credentials) as other:
        await pool.administrator.put_members([Member("other", public_key=credentials.key.public_key)])
        head = (await pool.administrator.get_head()).message
        child = shared_key.sign_message(replace(head, number=3, round_number=3, parent_hash=hash_message(head)))
        async with PoolClient(load_credentials(pool.site_directory)) as client, Witness(client):
            await wait_until(partial(has_state, state="awaiting_acknowledgments", pending_sites=("other",)))
            async with Witness(other, supply_data=supply_child):
                await wait_until(partial(has_state, unconfirmed_senders=("other",)))
                with pytest.raises(CoframeError, match="only other sent revision 3"):
                    await pool.run_command("reconcile", "--wait-s", 1)
                await (
                    pool.run_command("reconcile", "--abandon-sites", "--no-other-disks", "--wait-s", 0)
                    if is_genuine
                    else pool.run_command("revoke", "other")
                )
                assert (await pool.administrator.get_head()).message == (child.message if is_genuine else head)


async def test_archive_of_the_first_release_opens_whole_and_its_backup_needs_no_archive(pool):
    node_directory = pool.directory / "pool" / "node-0"
    (archive_directory := pool.directory / "archive").mkdir()
    settings, text = read_settings(node_directory), (node_directory / "node.toml").read_text()
    (node_directory / "node.toml").write_text(text.replace('archive_url = ""', f'archive_url = "{archive_directory}"'))
    async with run_old_node(pool.directory, pool.release):
        await run_old_site(pool.directory, pool.release)
        async with asyncio.timeout(120):  # Until only the archive has the deltas of round 1.
            while any((node_directory / "data" / "blobs").glob("pieces-v1/submission/1/*")):
                await asyncio.sleep(0.1)
        await pool.run_old_command("backup", pool.directory / "backup")
    async with pool.run_node():
        assert await pool.run_replay("-c", pool.admin_directory) == pool.revision_hashes
    save_settings(node_directory, settings)  # Without the archive.
    await pool.upgrade_site()
    async with pool.run_restored_node():
        await pool.run_command("reconcile")
        assert await pool.run_replay("-c", pool.admin_directory) == pool.revision_hashes


@pytest.mark.parametrize("pool", ["v1", "v2", "v4", "v5"], indirect=True)
@pytest.mark.parametrize("is_upgrade_in_backup", [True, False])
async def test_restore_across_an_upgrade_keeps_the_later_revision_and_settings(pool, is_upgrade_in_backup):
    await pool.finish_old_round()
    await pool.upgrade_site()
    async with pool.run_node():
        await pool.run_command("backup", pool.directory / "backup")
        await pool.upgrade_format()
        if is_upgrade_in_backup:
            await pool.run_command("backup", pool.directory / "backup")
        await pool.run_command("configure", "--set=rounds.deadline_s=123")
        await pool.run_command("revert", 1)
        lost_head = await pool.publish_round(3)
    async with pool.run_restored_node():
        await pool.run_command("reconcile")
        if pool.release == "0.1.0" and not is_upgrade_in_backup:  # No site holds the assets that the upgrade derived.
            await pool.upgrade_format()
            await pool.run_command("configure", "--set=rounds.deadline_s=123")
        head = await pool.publish_round(4)
        assert (head.number, head.config, head.base_revision, head.get_age()) == (4, lost_head.config, 3, 3)
        for directory in (pool.admin_directory, pool.site_directory):
            assert len(await pool.run_replay("-c", directory, "--allow-lost-rounds")) == 5


@pytest.mark.parametrize("pool", ["v1"], indirect=True)
async def test_lost_upgrade_is_repeated_without_the_weights_that_it_converted(pool):
    async with run_old_node(pool.directory, pool.release):
        await pool.run_old_command("backup", pool.directory / "backup")  # It lacks revision 2.
    await pool.finish_old_round()
    await pool.upgrade_site()
    async with pool.run_node():
        await pool.upgrade_format()
        await pool.publish_round(3)
    async with pool.run_restored_node():
        await pool.run_command("reconcile")
        await pool.upgrade_format()
        head = await pool.publish_round(4)
        assert (head.number, head.base_revision) == (4, 3)
        assert len(await pool.run_replay("-c", pool.admin_directory, "--allow-lost-rounds")) == 5
