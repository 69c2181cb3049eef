"""Commands that each work alone, and whose sequence must also leave a pool that publishes."""

import asyncio
import dataclasses
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_changes import fetch_node_status, remove_nodes
from coframe.admin.ports import allocate_loopback_address
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.admin.restored_pool import restore_pool
from coframe.cli import client as cli_client
from coframe.cli.pool import settings as settings_commands
from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.recovery.entry_content import SIGNED_CHANGE_BLOCK_SIZE
from coframe.node.recovery.finality import MIN_COMPACTED_SIZE
from coframe.node.recovery.status import describe_recovery
from coframe.node.settings import NodeOptions, read_node_set, read_settings_file, save_settings
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.replay.verification import replay_pool
from coframe.site.contributor import Contributor
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.work_directory import BEST_WEIGHTS_FILE_NAME, UNCONVERTED_WEIGHTS_FILE_NAME
from coframe.storage.blobs.archive import format_round_prefix
from coframe.storage.blobs.options import StorageOptions
from tests.node.cluster.test_restore import open_next_round, recover_pool, restore_cluster, run_command
from tests.support.definitions import MODEL
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

ROUND_TIMEOUT_S = 90


@pytest.fixture
def pool_path(tmp_path: Path) -> Path:
    return tmp_path / "pool"


async def test_restore_during_the_first_grown_round_keeps_the_heads_weights(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            site = pool.sites["a"]
            site.options = dataclasses.replace(site.options, disclosure_limits=DisclosurePolicy(allow_any_network=True))
            await write_backup(pool.administrator, pool_path.with_name("backup"))
            await pool.run_round(1)
            await run_command(pool_path, "grow-model", f"--set=model.hidden_width={MODEL.hidden_width + 64}", "--force")
            await open_next_round(pool, 2)
            await site.prepare_submission(await site.wait_for_round())
            await pool.wait_for_finality()
        async with restore_cluster(pool):
            assert (await recover_pool(pool, "a")).weights_revision == 1
            await pool.run_round(3)
            await pool.run_round(4)
            assert not (site.store.work_directory / UNCONVERTED_WEIGHTS_FILE_NAME).exists()


async def test_site_keeps_a_best_revision_that_was_the_head_at_a_growth(pool_path):
    class ObjectingContributor(Contributor):
        def build_contribution(self, job):
            return dataclasses.replace(super().build_contribution(job), approves_base="worse_than_lowest")

    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", contributor_type=ObjectingContributor)
        site = pool.sites["a"]
        site.options = dataclasses.replace(site.options, disclosure_limits=DisclosurePolicy(allow_any_network=True))
        await open_next_round(pool, 1)
        await site.wait_for_round()  # It downloads the head, and has not yet trained on it.
        await run_command(pool_path, "abort")
        await run_command(pool_path, "grow-model", f"--set=model.hidden_width={MODEL.hidden_width + 64}", "--force")
        await pool.run_round(2)
        await pool.run_round(3)
        record = (await pool.administrator.get_round()).record.message
        assert (record.base_revision, record.best_revision) == (1, 0)
        copy = (site.store.work_directory / BEST_WEIGHTS_FILE_NAME).read_bytes()
        assert hash_bytes(copy) == (await pool.administrator.list_revisions())[0].message.weights.digest


async def test_rounds_open_after_a_discontinuity_that_abandons_logged_revisions(pool_path):
    async def has_compacted_log() -> bool:
        await pool.witness.synchronize_log()
        return pool.witness.log.entries[0].index > last_round_index

    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("gone")
            await write_backup(pool.administrator, pool_path.with_name("backup"))
            for round_number in (1, 2, 3):
                await pool.run_round(round_number)
            await pool.wait_for_finality()
            last_round_index = pool.witness.log.head.message.index
            for index in range(MIN_COMPACTED_SIZE // SIGNED_CHANGE_BLOCK_SIZE):
                await pool.enroll_members(f"viewer-{index}", role=Role.VIEWER)
            await wait_until(has_compacted_log)  # The snapshot drops the headers of revisions 1 and 2.
            await run_command(pool_path, "pause")
        async with restore_cluster(pool) as cluster:
            output = await run_command(
                cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks"
            )
            for text in ("rounds 1 to 3 are lost", "until `coframe pool adopt`", "The pool is paused"):
                assert text in output
            await run_command(cluster.directory, "revoke", "gone")
            await pool.enroll_sites("new")
            await run_command(cluster.directory, "adopt", "--yes")
            async with asyncio.timeout(ROUND_TIMEOUT_S):
                assert (await pool.run_round(4, ["new"]))[0].revision == 1
                assert (await pool.run_round(5, ["new"]))[0].revision == 2


async def test_root_rotation_keeps_the_enrollment_that_a_restore_has_signed(pool_path):
    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.with_name("backup"))
            await run_command(pool_path, "rotate-key")
        pool.disconnect_witnesses()
        restore_pool(Backup(pool_path.with_name("backup")), pool_path, restored := pool_path.with_name("restored"))
        async with (
            LocalCluster(restored),
            PoolClient(load_credentials(restored / "admin"), ClientOptions(retry_timeout_s=90)) as pool.administrator,
        ):
            pool.connect_witnesses("a")
            for command in ("reconcile", "rotate-root-key", "rotate-data-key", "rotate-root-key"):
                await run_command(restored, command)
            async with asyncio.timeout(ROUND_TIMEOUT_S):
                assert (await pool.run_round(2))[0].revision == 2
            assert (await replay_pool(pool.administrator, 1)).accepted_count == 2


async def test_move_of_the_second_regions_only_node_does_not_wait_for_the_round(pool_path, tmp_path):
    async with PoolFixture(pool_path, 3, quorum=1, regions=["east", "east", "west"]) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a", "absent")
        await pool.open_round()
        address = allocate_loopback_address()
        await pool.run_command(
            "replace-node", pool_path, 2, "-o", tmp_path / "new", "--host", f"127.0.0.1:{address.api_port}"
        )
        (new_path := tmp_path / "machine").mkdir()
        for index in range(3):
            (new_path / f"node-{index}").symlink_to(tmp_path / "new" if index == 2 else pool_path / f"node-{index}")
        pool.push_async_callback((machine := LocalCluster(new_path)).stop)
        machine.start_node(2)

        async def has_moved() -> bool:
            return read_node_set(pool_path / "node-0").nodes[2].api_port == address.api_port

        await wait_until(has_moved)


async def test_abort_needs_no_signature_of_a_second_region(pool_path, monkeypatch):
    monkeypatch.setattr(cli_client, "RETRY_TIMEOUT_S", 3.0)
    async with PoolFixture(pool_path, 3, quorum=1, regions=["east", "east", "west"]) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.open_round()
        await pool.run_command("revoke-node-key", "--node", 2)
        assert "Aborted round 1." in await pool.run_command("abort")


async def test_abort_names_a_recovery_instead_of_trusting_the_disks(pool_path, monkeypatch):
    monkeypatch.setattr(settings_commands, "RETRY_TIMEOUT_S", 0.5, raising=False)
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await pool.run_round(1)
        pool.disconnect_witnesses()
        async with LocalCluster(pool_path):
            with pytest.raises(CoframeError, match="The pool is read-only"):
                await pool.run_command("abort")


async def test_trial_restore_deletes_nothing_that_the_original_pool_has_archived(pool_path, tmp_path):
    ((archive_path := tmp_path / "archive") / "v1").mkdir(parents=True)
    storage = StorageOptions(archive_url=str(archive_path), retention_round_count=2)

    def list_submissions(round_number: int) -> list[Path]:
        return list((archive_path / format_round_prefix(round_number) / "submission").glob("[0-9a-f]*"))

    async def wait_for_archive(round_number: int, has_submissions: bool) -> None:
        async def has_expected_objects() -> bool:
            return bool(list_submissions(round_number)) == has_submissions

        await wait_until(has_expected_objects)

    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
    async with PoolFixture(pool_path, 1, quorum=1, options=options) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            for round_number in (1, 2):
                await pool.run_round(round_number)
                await wait_for_archive(round_number, True)
            await write_backup(pool.administrator, pool_path.with_name("backup"))
        archived_paths = list_submissions(1)
        async with restore_cluster(pool) as cluster:
            await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
            await run_command(cluster.directory, "revoke", "a")
            await pool.enroll_sites("new")
            for round_number in (3, 4, 5):
                await pool.run_round(round_number, ["new"])
                await wait_for_archive(round_number, True)
            await wait_for_archive(3, False)
            assert all(path.exists() for path in archived_paths)
            (marker,) = set(
                re.findall(r"v1/markers/owner-\w+", await run_command(cluster.directory, "status", "--json"))
            )
            (archive_path / marker).touch()
            await pool.run_round(6, ["new"])
            await wait_for_archive(1, False)


async def test_full_restored_disk_is_named_and_prevents_a_discontinuity(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a")
            await write_backup(pool.administrator, pool_path.with_name("backup"))
            await pool.run_round(1)
        cluster = restore_cluster(pool)
        node_path, weights = cluster.directory / "node-0", pool.sites["a"].get_head().weights
        used_bytes = sum(path.stat().st_size for path in (node_path / "data/blobs").rglob("*") if path.is_file())
        settings = read_settings_file(node_path)
        storage = replace(settings.storage, capacity_bytes=used_bytes + weights.size // 2)
        save_settings(node_path, replace(settings, storage=storage))

        async def is_disk_named() -> bool:
            return "lack the disk space" in (describe_recovery(await fetch_recovery_status(pool.administrator)) or "")

        async with cluster:
            pool.connect_witnesses("a")
            await wait_until(is_disk_named)
            with pytest.raises(CoframeError, match="lack the disk space"):
                await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
        save_settings(node_path, settings)
        async with LocalCluster(cluster.directory):
            assert (await recover_pool(pool, "a")).weights_revision == 1


async def test_status_names_a_removal_that_has_not_lowered_the_region_threshold(pool_path):
    async def has_notice() -> bool:
        return "the keys require two regions" in await pool.run_command("status", "--json")

    async with PoolFixture(pool_path, 3, quorum=1) as pool:
        await pool.start_nodes()
        assert not await has_notice()
        node_set = (await fetch_node_status(pool.administrator)).node_set
        await remove_nodes(pool.administrator, pool_path, 1, node_set)  # As a command that is killed after this.
        await wait_until(has_notice)
        await pool.run_command("reconcile", "--allow-one-region")
        assert not await has_notice()
