"""A repeated join at a pool whose disks are from before the site's first join."""

import shutil

import pytest

from coframe.admin.reconciliation import fetch_recovery_status
from coframe.client.log_file import LogFile
from coframe.client.transport import ClientOptions
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.members import Role
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation
from tests.administration.test_key_rotation import KeyPool


@pytest.mark.parametrize("is_log_deleted", [False, True])
async def test_repeated_join_of_a_site_with_a_revision_resumes_no_older_disks(tmp_path, is_log_deleted):
    async with KeyPool(tmp_path / "pool", 1, starts_witness=False) as pool:
        site_directory, data_directory = pool.get_site_directory("a"), pool.directory / "node-0/data"
        await pool.start_nodes()
        (enrollment,) = await pool.run_json_command("enroll", "a", "--output-directory", tmp_path / "invitations")
        invitation = load_invitation(tmp_path / enrollment["invitation"])
        await pool.cluster.stop()
        shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock*"))
        await pool.start_nodes()
        with pytest.raises(CoframeError, match="read-only"):
            await pool.run_command("reconcile", "--wait-s", 3)
        await join_pool(site_directory, invitation)
        await pool.open_site("a")
        assert (await pool.run_round(1))[0].revision == 1
        await pool.sites.pop("a").__aexit__(None, None, None)

        await pool.cluster.stop()
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "snapshot", data_directory)
        if is_log_deleted:
            LogFile(site_directory, Role.SITE).path.unlink()
        await pool.start_nodes()
        with pytest.raises(CoframeError, match="read-only"):
            await pool.run_command("reconcile", "--wait-s", 3)
        with pytest.raises(UnavailableError):
            await join_pool(site_directory, invitation, ClientOptions(retry_timeout_s=8))
        assert (await fetch_recovery_status(pool.administrator)).pending_sites == ("a",)
