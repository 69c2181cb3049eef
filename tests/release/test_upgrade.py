"""``coframe pool upgrade`` on the pool that release 0.1.0 stored, whose round 2 is open."""

import asyncio
import json
from functools import partial

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.reconciliation import attempt_reconciliation
from coframe.protocol.api import RoundStatus
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.site.client import SiteClient
from coframe.site.credentials import Credentials, load_credentials
from coframe.site.evidence import load_evidence
from coframe.site.restore_reporter import report_head
from coframe.site.transport import PoolClient
from tests.administration.live_pool import OPEN_GATES, invoke_command
from tests.node.api_pool import expect_refusal
from tests.release.stored_pool import REVISION_HASHES, extract_archive, move_to_free_ports
from tests.release.write_fixture import create_contributor


class StoredPool:
    def __init__(self, directory, administrator, site):
        self.directory, self.administrator, self.site = directory, administrator, site

    async def run_command(self, command, *arguments):
        credentials = self.directory / "pool" / "admin"
        return await asyncio.to_thread(invoke_command, "pool", command, "-c", credentials, *arguments)

    async def run_replay(self, *arguments):
        return json.loads(await asyncio.to_thread(invoke_command, "replay", "--json", *arguments))["revision_hashes"]

    async def upgrade(self):
        await self.run_command("upgrade")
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
        SiteClient(tmp_path / "site", load_credentials(tmp_path / "site"), create_contributor()) as site,
    ):
        yield StoredPool(tmp_path, administrator, site)
    assert not load_evidence(tmp_path / "site")


async def test_upgrade_continues_the_chain_through_an_abort_and_a_revert(pool):
    async with LocalCluster(pool.directory / "pool"):
        old_settings = await pool.administrator.get_settings()
        await pool.upgrade()
        assert "already has format version 2" in await pool.run_command("upgrade")
        with expect_refusal(Reason.CONFLICT, "version is 1, but it is fixed at 2"):
            await pool.administrator.put_settings(old_settings)
        poll_as_release = partial(pool.site.pool.request, "GET", "/v1/round?after=0&wait_ms=0", RoundStatus)
        assert (await poll_as_release()).record.message.version == 1
        await pool.site.run_round()
        old_head = pool.site.get_head()
        await pool.open_round(3)
        with expect_refusal(Reason.CONFLICT, "upgrade Coframe on the site"):
            await poll_as_release()
        await pool.run_command("abort")
        heads = [await pool.publish_round(4), await pool.publish_round(5)]
        await pool.run_command("revert", 1)
        heads.append(await pool.publish_round(6))
        assert [(head.number, head.base_revision, head.version) for head in heads] == [(3, 2, 2), (4, 3, 2), (5, 1, 2)]
        assert all(head.weights.size > old_head.weights.size for head in heads)

        hashes = await pool.run_replay("--credentials", pool.directory / "site")
        assert (len(hashes), tuple(hashes[:3])) == (6, REVISION_HASHES["v1"])
        for first_round in (1, 6):
            await pool.run_command("export", pool.directory / f"from-{first_round}", "--first-round", first_round)
            assert await pool.run_replay(pool.directory / f"from-{first_round}") == hashes


@pytest.mark.parametrize("is_upgrade_in_backup", [True, False])
async def test_restore_across_an_upgrade(pool, is_upgrade_in_backup):
    async with LocalCluster(pool.directory / "pool"):
        await pool.site.run_round()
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
            await pool.upgrade()
        await attempt_reconciliation(pool.administrator)
        head = await pool.publish_round(old_head.round_number + 1)
        assert (head.number, head.base_revision, head.version) == (old_head.number + 1, old_head.number, 2)
        for directory in ("site", "pool/admin"):
            assert (
                len(await pool.run_replay("-c", pool.directory / directory, "--allow-lost-rounds")) == head.number + 1
            )


async def test_deltas_that_the_release_stored_are_restricted(pool):
    credentials = Credentials(pool.administrator.credentials.identity, "competitor", SigningKey.generate())
    async with LocalCluster(pool.directory / "pool"), PoolClient(credentials) as competitor:
        await pool.administrator.put_members([Member("competitor", public_key=credentials.key.public_key)])
        (result,) = await competitor.list_results(1, 1)
        for blob in (await competitor.download_message(result.message.report, RoundReport)).submissions[0].list_blobs():
            assert len(await pool.site.pool.download_blob(blob)) == blob.size
            with expect_refusal(Reason.FORBIDDEN):
                await competitor.download_blob(blob)
