"""``coframe pool upgrade`` on the pools that the earlier releases stored."""

import asyncio
import dataclasses
import json
import subprocess
from unittest.mock import Mock

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin import key_changes
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.client.trust_store import TrustStore
from coframe.formats.version1.extension import extend_model
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.api import RoundStatus
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.key_changes import FIRST_ROOT_PATH, build_first_root
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.releases import RELEASE
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import SigningKey
from coframe.protocol.trust import UnconfirmedRootError
from coframe.simulation.genesis import create_open_config
from tests.release.stored_pool import RELEASES, ROOTLESS_RELEASES, run_old_node, run_old_site
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES
from tests.support.submissions import expect_refusal

UPGRADE_REFUSAL = f"and the nodes run {RELEASE}; upgrade Coframe on this machine"


@pytest.mark.parametrize("pool", RELEASES, indirect=True)
async def test_upgrade_between_two_rounds_continues_the_chain(pool):
    await pool.finish_old_round()
    await pool.upgrade_site()
    async with pool.run_node():
        old = await pool.fetch_report(2)
        await pool.upgrade_format()
        head = await pool.publish_round(3)
        assert (head.number, head.base_revision, head.version) == (3, 2, FORMAT_VERSION)
        record = (await pool.fetch_report(3)).record
        assert record.best_revision == old.best_revision
        assert (record.base_weights == old.revision.weights) == (old.version > 1)
        assert record.previous_update == (old.revision.update if old.version >= 3 else UNSET)
        for directory in (pool.admin_directory, pool.site_directory):
            hashes = await pool.run_replay("-c", directory)
            assert (len(hashes), hashes[:3]) == (4, pool.revision_hashes)


@pytest.mark.parametrize("pool", ROOTLESS_RELEASES, indirect=True)
async def test_round_that_the_upgrade_interrupts_gives_each_receipt_a_verdict_and_no_penalty(pool):
    await pool.upgrade_site()
    async with pool.run_node():
        administrator = pool.administrator
        report = await pool.fetch_report(2)
        (submission,) = report.submissions
        assert report.skip.reason == submission.verdict.refusal.reason == Reason.ROUND_ABORTED
        assert not report.standings and len(submission.answers) == 1
        for blob in submission.list_blobs():
            await administrator.download_blob(blob)

        await administrator.put_settings(replace(await administrator.get_settings(), last_round=None))
        assert "No new round opens" in await pool.run_command("status")
        await pool.run_command("pause")
        await pool.upgrade_format()
        entry = await pool.site.run_round()
        assert entry.receipt is not None and entry.verdict == submission.verdict
        assert (await pool.publish_round(3)).version == FORMAT_VERSION
        for directory in (pool.admin_directory, pool.site_directory):
            hashes = await pool.run_replay("-c", directory)
            assert (len(hashes), hashes[:2]) == (3, pool.revision_hashes[:2])


async def test_converted_model_continues_through_an_abort_and_a_revert(pool):
    await pool.finish_old_round()
    await pool.upgrade_site()
    async with pool.run_node():
        old_settings, old_head = await pool.administrator.get_settings(), pool.site.get_head()
        await pool.upgrade_format()
        assert f"already has format version {FORMAT_VERSION}" in await pool.run_command("upgrade")
        with expect_refusal(Reason.CONFLICT, f"version is 1, but it is fixed at {FORMAT_VERSION}"):
            await pool.administrator.put_settings(old_settings)
        await pool.open_round(3)
        await pool.run_command("abort")
        heads = [await pool.publish_round(4), await pool.publish_round(5)]
        await pool.run_command("revert", 1)
        heads.append(await pool.publish_round(6))
        assert [(head.number, head.base_revision) for head in heads] == [(3, 2), (4, 3), (5, 1)]
        assert all(head.weights.size > old_head.weights.size for head in heads)

        for number, is_converted in ((3, True), (4, False)):
            assert ("loses what" in await pool.run_command("explain", number)) == is_converted
        hashes = await pool.run_replay("--credentials", pool.site_directory)
        assert (len(hashes), hashes[:3]) == (6, pool.revision_hashes)
        for first_round in (1, 6):
            await pool.run_command("export", pool.directory / f"from-{first_round}", "--first-round", first_round)
            assert await pool.run_replay(pool.directory / f"from-{first_round}") == hashes
        # The new calibration starts from the converted genesis.
        assert "gates.clip_norm from" in await pool.run_command("configure", "--set=recipe.local_steps=2")


async def test_deltas_that_the_first_release_stored_are_restricted(pool):
    await pool.upgrade_site()
    async with pool.run_node():
        await pool.upgrade_format()
        credentials = dataclasses.replace(
            load_credentials(pool.site_directory), name="competitor", key=SigningKey.generate()
        )
        await pool.administrator.put_members([Member("competitor", public_key=credentials.key.public_key)])
        async with PoolClient(credentials) as competitor:
            for blob in (await pool.fetch_report(1)).submissions[0].list_blobs():
                assert len(await pool.site.pool.download_blob(blob)) == blob.size
                with expect_refusal(Reason.FORBIDDEN):
                    await competitor.download_blob(blob)


@pytest.mark.parametrize("pool", ["v2"], indirect=True)
async def test_upgrade_names_the_sites_that_have_yet_to_upgrade(pool):
    async with pool.run_node():
        await pool.fetch_report(2)
        await pool.administrator.put_members([Member("idle", public_key=SigningKey.generate().public_key)])
        output = await pool.run_command("upgrade", "--dry-run")
        assert "Nothing was changed" in output and "Sites that have reported no release: site" in output
        summary = json.loads(await pool.run_command("upgrade", "--json"))
        expected = {
            "version": FORMAT_VERSION,
            "is_changed": True,
            "outdated_nodes": {},
            "outdated_sites": {"site": None},
            "outdated_idle_sites": {"idle": None},
        }
        assert {key: summary[key] for key in expected} == expected


@pytest.mark.parametrize("pool", ["v3", "v4"], indirect=True)
async def test_site_of_an_earlier_release_is_told_to_upgrade_and_gets_no_penalty(pool, capfd):
    await pool.finish_old_round()
    async with pool.run_node():
        await pool.run_command("upgrade")
        async with pool.run_round_without_site(3):
            with pytest.raises(subprocess.CalledProcessError):
                await run_old_site(pool.directory, pool.release)
            assert f"release {pool.release}, {UPGRADE_REFUSAL}" in capfd.readouterr().err
        assert not (await pool.fetch_report(3)).standings
        await pool.upgrade_site()
        await pool.upgrade_format()
        assert (await pool.publish_round(4)).number == 3


async def test_site_that_waits_for_a_round_of_an_earlier_format_is_told_to_upgrade(pool):
    """Releases 0.1.0 and 0.2.0 name no release."""
    await pool.upgrade_site()
    async with pool.run_node():
        for version_query in ("", "&version=2"):
            with expect_refusal(Reason.CONFLICT, UPGRADE_REFUSAL):
                await pool.site.pool.request("GET", f"/v1/round?after=0&wait_ms=1{version_query}", RoundStatus)


@pytest.mark.parametrize("pool", ["v3", "v4"], indirect=True)
async def test_site_on_nodes_of_an_earlier_release_says_what_to_upgrade(pool):
    await pool.upgrade_site()
    async with run_old_node(pool.directory, pool.release):
        with expect_refusal(Reason.CONFLICT, f"this machine runs {RELEASE}, so upgrade Coframe on the nodes"):
            await pool.site.pool.get_round()


async def test_site_on_nodes_that_name_no_release_says_what_to_upgrade(pool):
    await pool.upgrade_site()
    async with run_old_node(pool.directory, pool.release):
        expected = f"0.2.0 or older and this machine runs {RELEASE}, so upgrade .* the nodes"
        with expect_refusal(Reason.NOT_FOUND, expected):
            await pool.site.pool.get_roster_entry(2)


async def test_node_stores_no_mixed_configuration(pool):
    async with pool.run_node():
        client = pool.administrator
        old = await client.download_message((await client.get_settings()).config, PoolConfig)
        new = replace(create_open_config(extend_model(old.model), old.recipe), assets=old.assets)
        for config, changes, expected in (
            (old, {"audit": AuditPolicy()}, "the audit policy is not one of format version 1"),
            (old, {"delta_access": "open"}, "format version 1 has no such setting"),
            (new, {"audit": old.audit}, f"the audit policy is not one of format version {FORMAT_VERSION}"),
            (new, {"model": replace(new.model, hidden_width=256)}, "an upgrade of this pool requires"),
            (new, {}, "the assets have probes of shape"),
        ):
            with expect_refusal(Reason.MALFORMED_REQUEST, expected):
                await client.request("PUT", "/v1/admin/config", object, msgspec.to_builtins(config) | changes)


async def test_site_commands_work_before_the_upgrade(pool):
    async with pool.run_node():
        for command, expected in (("disclosure", "audit answer 2"), ("status", "pending")):
            assert expected in await asyncio.to_thread(invoke_command, "site", command, "-d", pool.site_directory)


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_site_waits_without_a_penalty_until_its_operator_confirms_the_root(pool):
    await pool.finish_old_round()
    shared_key = NodeDirectory(pool.directory / "pool/node-0").load_secrets().get_shared_key()
    async with pool.run_node():
        fingerprint = json.loads(await pool.run_command("upgrade", "--json"))["root_fingerprint"]
        assert json.loads(await pool.run_command("keys", "--json"))["pool"] == shared_key.public_key
        async with pool.run_round_without_site(3):
            await pool.upgrade_site()
            with pytest.raises(UnconfirmedRootError, match="coframe site confirm-root FINGERPRINT"):
                await pool.site.wait_for_round()
        assert not (await pool.fetch_report(3)).standings
        arguments = "site", "confirm-root", "--directory", pool.site_directory
        with pytest.raises(CoframeError, match="nothing was confirmed"):
            await asyncio.to_thread(invoke_command, *arguments, "0" * 64)
        await asyncio.to_thread(invoke_command, *arguments, f" {fingerprint.upper()}\n")
        await pool.run_command("configure", *OPEN_GATES)
        head = await pool.publish_round(4)
        with pytest.raises(IntegrityError, match="retired"):
            await pool.site.pool.verify_signatures(shared_key.sign_message(head))
        with expect_refusal(Reason.CONFLICT, "already has a root key"):
            root = build_first_root(PrivateKeys.generate()).message
            await pool.administrator.request("POST", FIRST_ROOT_PATH, object, root)


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_interrupted_creation_of_the_root_can_be_repeated(pool, monkeypatch):
    steps = ["_collect_new_keys", "build_first_chain", "confirm_root", "RootSession.confirm_chain"]
    await pool.finish_old_round()
    async with pool.run_node():
        for step in steps:
            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(f"coframe.admin.key_changes.{step}", Mock(side_effect=InterruptedError))
                await pool.run_command("upgrade")
        await pool.upgrade_site()
        await pool.upgrade_format()
        assert (await pool.publish_round(3)).number == 3 and pool.site.pool.trust_root.trust_version == (1, 1)


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_upgrade_that_stored_only_the_roots_fingerprint_can_be_repeated(pool, monkeypatch):
    await pool.finish_old_round()
    async with pool.run_node():
        with monkeypatch.context() as patch, pytest.raises(KeyError):
            patch.setattr(TrustStore, "save_chain", Mock(side_effect=KeyError))
            await pool.run_command("upgrade")
        assert load_credentials(pool.admin_directory).identity.root_fingerprint
        assert json.loads(await pool.run_command("upgrade", "--json"))["is_changed"]


@pytest.mark.parametrize("pool", ["v4"], indirect=True)
async def test_upgrade_succeeds_if_its_witness_sends_the_first_chain(pool, monkeypatch):
    fetch_key_status = key_changes.fetch_key_status

    async def fetch_status_and_send_chain(client):
        status = await fetch_key_status(client)
        await client.get_head()  # A signature of the shared key makes the client send its chain, if it has one.
        return status

    monkeypatch.setattr(key_changes, "fetch_key_status", fetch_status_and_send_chain)
    async with pool.run_node():
        assert json.loads(await pool.run_command("upgrade", "--json"))["root_fingerprint"] is not None
