"""``coframe pool upgrade`` on the pool that release 0.1.0 stored, whose round 2 is open."""

import asyncio
import json
from contextlib import AsyncExitStack
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.reconciliation import attempt_reconciliation
from coframe.client.credentials import Credentials, load_credentials, save_node_urls
from coframe.client.transport import PoolClient
from coframe.formats.version1.extension import extend_model
from coframe.node.settings import read_settings, save_settings
from coframe.protocol.api import RoundStatus
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.releases import RELEASE
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import Bundle
from coframe.simulation.genesis import create_open_config
from coframe.site.client import SiteClient
from coframe.site.evidence import load_evidence
from coframe.site.restore_reporter import report_head
from tests.administration.live_pool import OPEN_GATES, invoke_command
from tests.node.api_pool import expect_refusal
from tests.release.previous_release import build_release, run_release
from tests.release.stored_pool import (
    REVISION_HASHES,
    answer_audit_with_first_release,
    extract_archive,
    move_to_free_ports,
)
from tests.release.write_fixture import create_contributor


class StoredPool:
    def __init__(self, directory, administrator, stack):
        self.directory, self.administrator, self._stack = directory, administrator, stack

    async def upgrade_site(self):
        directory = self.directory / "site"
        site = SiteClient(directory, load_credentials(directory), create_contributor())
        self.site = await self._stack.enter_async_context(site)

    async def finish_old_round(self):
        """The site answers its open audit, and is upgraded afterwards."""
        await answer_audit_with_first_release(self.directory / "site")
        await self.upgrade_site()
        assert (await self.site.run_round()).verdict.refusal is None

    async def run_command(self, command, *arguments):
        credentials = self.directory / "pool" / "admin"
        return await asyncio.to_thread(invoke_command, "pool", command, "-c", credentials, *arguments)

    async def run_replay(self, *arguments):
        return json.loads(await asyncio.to_thread(invoke_command, "replay", "--json", *arguments))["revision_hashes"]

    async def upgrade_format(self):
        await self.site.pool.get_round(wait_ms=1)  # Reports the site's release.
        async with asyncio.timeout(60):
            while RELEASE not in await self.run_command("members"):
                await asyncio.sleep(0.05)
        await self.run_command("upgrade")

    async def upgrade(self):
        await self.upgrade_format()
        await self.run_command("configure", *OPEN_GATES)  # The archive's site trains only 8 steps.

    async def open_round(self, round_number):
        await self.administrator.put_settings(replace(await self.administrator.get_settings(), last_round=round_number))
        return await self.site.wait_for_round()

    async def publish_round(self, round_number):
        current = await self.open_round(round_number)
        self.site.contributor = create_contributor(current.assets.stem)  # The upgrade pads this pool's 16 features.
        await self.site.prepare_submission(current)
        entry = await self.site.run_round()
        assert (entry.skip, entry.error_code, self.site.weights.digest) == (
            None,
            None,
            self.site.get_head().weights.digest,
        )
        return self.site.get_head()

    async def restore_cluster(self):
        arguments = self.directory / "backup", self.directory / "pool"
        await asyncio.to_thread(
            invoke_command, "pool", "restore", *arguments, "--output-directory", self.directory / "new"
        )
        return LocalCluster(self.directory / "new")


@pytest.fixture
async def pool(tmp_path):
    extract_archive("v1", tmp_path)
    move_to_free_ports(tmp_path)
    async with (
        PoolClient(load_credentials(tmp_path / "pool" / "admin")) as administrator,
        AsyncExitStack() as stack,
    ):
        yield StoredPool(tmp_path, administrator, stack)
    assert not load_evidence(tmp_path / "site")


async def test_upgrade_continues_the_chain_through_an_abort_and_a_revert(pool):
    async with LocalCluster(pool.directory / "pool"):
        old_settings = await pool.administrator.get_settings()
        # Before the site's upgrade, after which it can report its release while it waits for the round's outcome.
        with pytest.raises(CoframeError, match="Sites that have reported no release: site"):
            await pool.run_command("upgrade")
        await pool.finish_old_round()
        await pool.upgrade()
        assert "already has format version 4" in await pool.run_command("upgrade")
        with expect_refusal(Reason.CONFLICT, "version is 1, but it is fixed at 4"):
            await pool.administrator.put_settings(old_settings)
        poll_as_release = partial(pool.site.pool.request, "GET", "/v1/round?after=0&wait_ms=0", RoundStatus)
        assert (await poll_as_release()).record.message.version == 1
        old_head = pool.site.get_head()
        await pool.open_round(3)
        with expect_refusal(
            Reason.CONFLICT, f"version 4, but .* reads up to version 1; upgrade Coframe on the site .*{RELEASE}"
        ):
            await poll_as_release()
        await pool.run_command("abort")
        heads = [await pool.publish_round(4), await pool.publish_round(5)]
        await pool.run_command("revert", 1)
        heads.append(await pool.publish_round(6))
        assert [(head.number, head.base_revision, head.version) for head in heads] == [(3, 2, 4), (4, 3, 4), (5, 1, 4)]
        assert all(head.weights.size > old_head.weights.size for head in heads)

        for number, is_converted in ((3, True), (4, False)):
            assert ("loses what" in await pool.run_command("explain", number)) == is_converted
        hashes = await pool.run_replay("--credentials", pool.directory / "site")
        assert (len(hashes), tuple(hashes[:3])) == (6, REVISION_HASHES["v1"])
        for first_round in (1, 6):
            await pool.run_command("export", pool.directory / f"from-{first_round}", "--first-round", first_round)
            assert await pool.run_replay(pool.directory / f"from-{first_round}") == hashes
        # The new calibration starts from the converted genesis.
        assert "gates.clip_norm from" in await pool.run_command("configure", "--set=recipe.local_steps=2")


@pytest.mark.parametrize("is_upgrade_in_backup", [True, False])
async def test_restore_across_an_upgrade(pool, is_upgrade_in_backup):
    async with LocalCluster(pool.directory / "pool"):
        await pool.finish_old_round()
        await pool.run_command("backup", pool.directory / "backup")
        await pool.upgrade()
        if is_upgrade_in_backup:
            await pool.run_command("backup", pool.directory / "backup")
        else:
            await pool.publish_round(3)
    old_head = pool.site.get_head()
    async with await pool.restore_cluster():
        assert await report_head(pool.site.pool, pool.directory / "site")
        if not is_upgrade_in_backup:
            with expect_refusal(Reason.CONFLICT, "run `coframe pool upgrade` again"):
                await attempt_reconciliation(pool.administrator)
            await pool.upgrade_format()  # The checkpoint has the gates.
        await attempt_reconciliation(pool.administrator)
        head = await pool.publish_round(old_head.round_number + 1)
        assert (head.number, head.base_revision, head.version) == (old_head.number + 1, old_head.number, 4)
        for directory in ("site", "pool/admin"):
            assert (
                len(await pool.run_replay("-c", pool.directory / directory, "--allow-lost-rounds")) == head.number + 1
            )


async def test_deltas_that_the_release_stored_are_restricted(pool):
    credentials = Credentials(pool.administrator.credentials.identity, "competitor", SigningKey.generate())
    async with LocalCluster(pool.directory / "pool"), PoolClient(credentials) as competitor:
        await pool.upgrade_site()
        await pool.administrator.put_members([Member("competitor", public_key=credentials.key.public_key)])
        (result,) = await competitor.list_results(1, 1)
        for blob in (
            (await pool.administrator.download_message(result.message.report, RoundReport)).submissions[0].list_blobs()
        ):
            assert len(await pool.site.pool.download_blob(blob)) == blob.size
            with expect_refusal(Reason.FORBIDDEN):
                await competitor.download_blob(blob)


async def test_site_that_is_upgraded_during_its_audit_is_not_penalized(pool):
    administrator = pool.administrator
    await pool.upgrade_site()
    async with LocalCluster(pool.directory / "pool"):
        await administrator.put_settings(replace(await administrator.get_settings(), last_round=None))
        entry = await pool.site.run_round()
        assert entry.receipt is not None and entry.verdict.refusal.reason == Reason.ROUND_TIMEOUT
        assert f"format version 1, which release {RELEASE} verifies but does not train" in entry.error_message
        (result,) = await administrator.list_results(2, 1)
        report = await administrator.download_message(result.message.report, RoundReport)
        (submission,) = report.submissions
        assert not report.standings and len(submission.answers) == 1
        for blob in submission.list_blobs():
            await administrator.download_blob(blob)

        assert (await administrator.get_round(after=2, wait_ms=3000)).record.message.round_number == 2
        assert "No new round opens" in await pool.run_command("status")
        await pool.run_command("pause")
        await pool.upgrade()
        assert (await pool.publish_round(3)).version == 4
        assert len(await pool.run_replay("-c", pool.directory / "pool" / "admin")) == 3


async def test_site_on_nodes_of_the_first_release_says_what_to_upgrade(pool):
    environment = await asyncio.to_thread(build_release, "0.1.0")
    await pool.upgrade_site()
    async with LocalCluster(pool.directory / "pool", environment):
        with expect_refusal(
            Reason.NOT_FOUND, f"0.2.0 or older and this machine runs {RELEASE}, so upgrade .* the nodes"
        ):
            await pool.site.pool.get_roster_entry(2)


async def test_forced_upgrade_names_the_sites_that_it_shuts_out(tmp_path):
    extract_archive("v2", tmp_path)
    move_to_free_ports(tmp_path)
    async with LocalCluster(tmp_path / "pool"), PoolClient(load_credentials(tmp_path / "pool" / "admin")) as client:
        pool = StoredPool(tmp_path, client, None)
        await client.put_members([Member("idle", public_key=SigningKey.generate().public_key)])
        await pool.run_command("abort")
        for options in ((), ("--dry-run",)):
            with pytest.raises(
                CoframeError, match=r"(?s)stays at format version 2.*Sites that have reported no release: site"
            ):
                await pool.run_command("upgrade", *options)
        assert "Nothing was changed" in await pool.run_command("upgrade", "--dry-run", "--force")
        assert json.loads(await pool.run_command("upgrade", "--force", "--json")) == {
            "version": 4,
            "is_changed": True,
            "outdated_nodes": {},
            "outdated_sites": {"site": None},
            "outdated_idle_sites": {"idle": None},
        }


async def test_archive_and_backup_of_the_first_release_open_whole(pool):
    node_directory, admin_directory = pool.directory / "pool" / "node-0", pool.directory / "pool" / "admin"
    (archive_directory := pool.directory / "archive").mkdir()
    settings = read_settings(node_directory)
    text = (node_directory / "node.toml").read_text()
    (node_directory / "node.toml").write_text(text.replace('archive_url = ""', f'archive_url = "{archive_directory}"'))
    async with LocalCluster(pool.directory / "pool", await asyncio.to_thread(build_release, "0.1.0")):
        await answer_audit_with_first_release(pool.directory / "site")
        async with asyncio.timeout(120):  # Until only the archive has the deltas of round 1.
            while any((node_directory / "data" / "blobs").glob("pieces-v1/submission/1/*")):
                await asyncio.sleep(0.1)
        await run_release("0.1.0", "-m", "coframe", "pool", "backup", pool.directory / "backup", "-c", admin_directory)
    async with LocalCluster(pool.directory / "pool"):
        assert tuple(await pool.run_replay("-c", admin_directory)) == REVISION_HASHES["v1"]
    save_settings(node_directory, settings)  # Without the archive.
    await pool.upgrade_site()
    async with await pool.restore_cluster():
        assert (await pool.site.run_round()).verdict.refusal is None
        assert await report_head(pool.site.pool, pool.directory / "site")
        with pytest.raises(CoframeError, match="repeat each `pool revoke`"):
            await attempt_reconciliation(pool.administrator)
        await attempt_reconciliation(pool.administrator, keep_members=True)
        await pool.upgrade()
        assert (await pool.publish_round(3)).version == 4
        assert tuple(await pool.run_replay("-c", admin_directory))[:3] == REVISION_HASHES["v1"]


CREATE_POOL_PROGRAM = """
import pathlib, sys, numpy, types
from coframe.node.pool_directory import create_pool
from coframe.node.settings import NodeOptions
from coframe.protocol.encoding import decode_message
from coframe.protocol.pool_config import PoolConfig

directory = pathlib.Path(sys.argv[1])
config, assets, weights = ((directory / name).read_bytes() for name in ("config", "assets", "weights"))
definition = types.SimpleNamespace(
    config=decode_message(config, PoolConfig), assets_bytes=assets, genesis_weights=numpy.frombuffer(weights, "<i4")
)
create_pool(directory / "pool", definition, 3, options=NodeOptions(api_worker_count=1, evaluator_thread_count=1))
"""


async def test_status_during_the_restart_from_the_first_release_reports_no_outage(pool):
    """Nodes of release 0.1.0 exchange no heartbeats with later ones."""
    bundle, directory = Bundle(pool.directory / "bundle"), pool.directory / "three-nodes"
    genesis = bundle.revisions[0].message
    assets = decode_message(bundle.read_blob(genesis.config), PoolConfig).assets
    directory.mkdir()
    for name, blob in {"config": genesis.config, "assets": assets, "weights": genesis.weights}.items():
        (directory / name).write_bytes(bundle.read_blob(blob))
    await run_release("0.1.0", "-c", CREATE_POOL_PROGRAM, directory)
    old_environment, cluster = build_release("0.1.0"), LocalCluster(directory / "pool")
    try:
        for index in range(3):
            cluster.start_node(index, old_environment)
        await cluster.wait_until_ready()
        await cluster.stop_node(0)
        cluster.start_node(0)
        await cluster.wait_until_ready()
        save_node_urls(directory / "pool" / "admin", (cluster.settings.get_api_url(0),))
        run_command = StoredPool(directory, None, None).run_command
        status = await run_command("status")
        assert "no quorum" not in status and "replace" not in status
        assert f"Node 2 runs release 0.1.0, and others run {RELEASE}: upgrade it." in status
        with pytest.raises(CoframeError, match=r"Nodes with release 0\.1\.0: 1, 2"):
            await run_command("upgrade")
    finally:
        await cluster.stop()


async def test_node_stores_no_mixed_configuration(pool):
    client = pool.administrator
    async with LocalCluster(pool.directory / "pool"):
        old = await client.download_message((await client.get_settings()).config, PoolConfig)
        new = replace(create_open_config(extend_model(old.model), old.recipe, format_version=3), assets=old.assets)
        for config, changes, expected in (
            (old, {"audit": AuditPolicy()}, "the audit policy is not one of format version 1"),
            (old, {"delta_access": "open"}, "format version 1 has no such setting"),
            (new, {"audit": old.audit}, "the audit policy is not one of format version 3"),
            (new, {"model": replace(new.model, hidden_width=256)}, "an upgrade of this pool requires"),
            (new, {}, "the assets have probes of shape"),
        ):
            with expect_refusal(Reason.MALFORMED_REQUEST, expected):
                await client.request("PUT", "/v1/admin/config", object, msgspec.to_builtins(config) | changes)


async def test_site_commands_work_before_the_upgrade(pool):
    async with LocalCluster(pool.directory / "pool"):
        for command, expected in (("disclosure", "audit answer 2"), ("status", "pending")):
            assert expected in await asyncio.to_thread(invoke_command, "site", command, "-d", pool.directory / "site")


async def test_backup_of_the_previous_release_is_restored_and_upgraded(tmp_path):
    extract_archive("v2", tmp_path)
    move_to_free_ports(tmp_path)
    admin_directory = tmp_path / "pool" / "admin"
    async with PoolClient(load_credentials(admin_directory)) as client, AsyncExitStack() as stack:
        pool = StoredPool(tmp_path, client, stack)
        await pool.upgrade_site()
        async with LocalCluster(tmp_path / "pool", await asyncio.to_thread(build_release, "0.2.0")):
            assert (await pool.site.run_round()).verdict.refusal is None  # A new site works with the old nodes.
            await run_release("0.2.0", "-m", "coframe", "pool", "backup", tmp_path / "backup", "-c", admin_directory)
        async with await pool.restore_cluster():
            assert await report_head(pool.site.pool, tmp_path / "site")
            with pytest.raises(CoframeError, match="repeat each `pool revoke`"):
                await attempt_reconciliation(client)
            await attempt_reconciliation(client, keep_members=True)
            await pool.upgrade()
            old_head = pool.site.get_head()
            assert (await pool.publish_round(3)).version == 4
            assert (await client.get_round()).record.message.base_weights == old_head.weights
            assert tuple(await pool.run_replay("-c", admin_directory))[:3] == REVISION_HASHES["v2"]


OLD_SITE_PROGRAM = """
import asyncio, pathlib, sys
from coframe.protocol.errors import RefusalError
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.credentials import load_credentials

async def run_rounds(directory):
    async with SiteClient(directory, load_credentials(directory), Contributor(None)) as site:
        assert (await site.run_round()).verdict.refusal is None
        try:
            await site.run_round()
        except RefusalError as error:
            (directory.parent / "error.txt").write_text(str(error))

asyncio.run(run_rounds(pathlib.Path(sys.argv[1])))
"""


async def test_site_of_the_previous_release_finishes_its_round_and_is_told_to_upgrade(tmp_path):
    extract_archive("v3", tmp_path)
    move_to_free_ports(tmp_path)
    admin_directory = tmp_path / "pool" / "admin"
    async with (
        LocalCluster(tmp_path / "pool"),
        PoolClient(load_credentials(admin_directory)) as client,
        AsyncExitStack() as stack,
    ):
        pool = StoredPool(tmp_path, client, stack)
        with pytest.raises(CoframeError, match=r"(?s)stays at format version 3.*Sites with release 0\.3\.0: site"):
            await pool.run_command("upgrade")
        await pool.run_command("upgrade", "--force")
        await client.put_settings(replace(await client.get_settings(), last_round=3))
        await run_release("0.3.0", "-c", OLD_SITE_PROGRAM, tmp_path / "site")
        assert f"upgrade Coframe on the site to the nodes' release, {RELEASE}" in (tmp_path / "error.txt").read_text()
        await pool.upgrade_site()
        assert (await pool.site.run_round()).receipt is not None
        (result,) = await client.list_results(3, 1)
        report = await client.download_message(result.message.report, RoundReport)
        assert (report.version, report.standings) == (4, {})
        for directory in (admin_directory, tmp_path / "site"):
            assert tuple(await pool.run_replay("-c", directory))[:3] == REVISION_HASHES["v3"]


@pytest.mark.parametrize(("archive", "lost_version"), [("v2", 3), ("v2", 4), ("v3", 4)])
async def test_restore_repeats_the_lost_upgrade_and_keeps_the_later_settings(tmp_path, archive, lost_version):
    extract_archive(archive, tmp_path)
    move_to_free_ports(tmp_path)
    admin_directory = tmp_path / "pool" / "admin"
    async with PoolClient(load_credentials(admin_directory)) as client, AsyncExitStack() as stack:
        pool = StoredPool(tmp_path, client, stack)
        await pool.upgrade_site()
        async with LocalCluster(tmp_path / "pool"):
            await pool.site.run_round()
            await pool.run_command("backup", tmp_path / "backup")
            if lost_version == 3:
                await run_release("0.3.0", "-m", "coframe", "pool", "upgrade", "--force", "-c", admin_directory)
            else:
                await pool.upgrade_format()
            await pool.run_command("configure", *OPEN_GATES, "--set=rounds.deadline_s=123")
            await pool.run_command("revert", 1)
            lost_head = await pool.publish_round(3)
        async with await pool.restore_cluster():
            assert await report_head(pool.site.pool, tmp_path / "site")
            with expect_refusal(Reason.CONFLICT, f"upgraded to version {lost_version} after the backup"):
                await attempt_reconciliation(client)
            await pool.upgrade_format()
            await attempt_reconciliation(client)
            head = await pool.publish_round(4)
            assert (head.version, head.config, head.base_revision) == (lost_version, lost_head.config, 3)
            assert head.get_age() == (3 if lost_version == 4 else 4)
            for directory in (admin_directory, tmp_path / "site"):
                assert len(await pool.run_replay("-c", directory, "--allow-lost-rounds")) == 5


@pytest.mark.parametrize("has_later_round", [False, True])
async def test_restore_of_a_release_without_checkpoints_asks_for_the_later_changes(tmp_path, has_later_round):
    extract_archive("v2", tmp_path)
    move_to_free_ports(tmp_path)
    admin_directory = tmp_path / "pool" / "admin"
    async with PoolClient(load_credentials(admin_directory)) as client, AsyncExitStack() as stack:
        pool = StoredPool(tmp_path, client, stack)
        await pool.upgrade_site()
        async with LocalCluster(tmp_path / "pool", await asyncio.to_thread(build_release, "0.2.0")):
            await pool.site.run_round()
            await client.put_settings(replace(await client.get_settings(), last_round=3 if has_later_round else 2))
            await run_release("0.2.0", "-m", "coframe", "pool", "backup", tmp_path / "backup", "-c", admin_directory)
            if has_later_round:
                await pool.publish_round(3)
                await pool.open_round(4)
        async with await pool.restore_cluster():
            assert await report_head(pool.site.pool, tmp_path / "site")
            with pytest.raises(CoframeError, match="repeat each `pool revoke`"):
                await pool.run_command("reconcile")
            assert "The pool is paused, because" in await pool.run_command("reconcile", "--keep-members")
            assert (await client.get_settings()).last_round == (4 if has_later_round else 2)
