"""Nodes of this release run a pool of 0.5.0, with its sites of 0.5.0, until the administrator upgrades the format."""

import subprocess

import pytest

from coframe.protocol.encoding import FORMAT_VERSION, hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.releases import RELEASE
from tests.release.previous_release import run_with_release_tests
from tests.release.stored_pool import run_old_node, run_old_site
from tests.support.definitions import OPEN_GATES
from tests.support.pool import set_last_round

TRAIN_PROGRAM = """
import asyncio, pathlib, sys
from coframe.client.credentials import load_credentials
from coframe.site.client import SiteClient
from tests.release.write_fixture import create_contributor

async def run_round(directory):
    async with SiteClient(directory, load_credentials(directory), create_contributor()) as site:
        assert (await site.run_round()).verdict.refusal is None

asyncio.run(run_round(pathlib.Path(sys.argv[1])))
"""


async def fetch_revision_hashes(pool) -> tuple[str, ...]:
    return tuple(hash_message(signed.message) for signed in await pool.administrator.list_revisions())


@pytest.mark.parametrize("pool", ["v5"], indirect=True)
async def test_site_of_0_5_0_takes_part_until_the_upgrade_is_forced(pool, capfd):
    async with pool.run_node():
        await run_old_site(pool.directory, pool.release)  # It is also the witness of the restarted pool.
        assert await fetch_revision_hashes(pool) == pool.revision_hashes
        await pool.run_command("configure", *OPEN_GATES)
        await set_last_round(pool.administrator, 3)
        await run_with_release_tests(pool.release, TRAIN_PROGRAM, pool.site_directory)
        assert (await pool.fetch_report(3)).revision.version == 5

        with pytest.raises(CoframeError, match=r"stays at format version 5, and its rounds continue.*: site\. Have"):
            await pool.run_command("upgrade")
        output = await pool.run_command("upgrade", "--force")
        assert "Sites with release 0.5.0: site" in output and "confirm-root" not in output
        await set_last_round(pool.administrator, 4)
        capfd.readouterr()
        with pytest.raises(subprocess.CalledProcessError):
            await run_with_release_tests(pool.release, TRAIN_PROGRAM, pool.site_directory)
        assert "upgrade Coframe on this machine" in capfd.readouterr().err

        await pool.upgrade_site()
        assert (await pool.publish_round(4)).version == FORMAT_VERSION
        assert not (await pool.fetch_report(4)).standings
        hashes = await fetch_revision_hashes(pool)
        assert (len(hashes), hashes[:3]) == (5, pool.revision_hashes)
        for directory in (pool.admin_directory, pool.site_directory):
            assert await pool.run_replay("-c", directory) == hashes


@pytest.mark.parametrize("pool", ["v5"], indirect=True)
async def test_upgrade_needs_no_force_once_the_sites_run_this_release(pool):
    await pool.upgrade_site()
    async with pool.run_node():
        await pool.site.run_round()
        await pool.run_command("configure", *OPEN_GATES)
        assert (await pool.publish_round(3)).version == 5
        assert RELEASE in await pool.run_command("members")
        assert f"The next round has format version {FORMAT_VERSION}" in await pool.run_command("upgrade")
        assert (await pool.publish_round(4)).version == FORMAT_VERSION


@pytest.mark.parametrize("pool", ["v5"], indirect=True)
async def test_upgrade_is_refused_while_a_node_runs_0_5_0(pool):
    async with run_old_node(pool.directory, pool.release):
        await run_old_site(pool.directory, pool.release)
        for options in (["--dry-run"], ["--force"]):
            with pytest.raises(CoframeError, match=r"^node 0 runs release 0\.5\.0, .* First stop all nodes"):
                await pool.run_command("upgrade", *options)
