"""Every kind of replay names a discontinuity, and holds nothing that it abandoned against the pool."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import Credentials, save_credentials
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.members import Member, Role
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import Bundle
from coframe.replay.discontinuities import check_discontinuities
from tests.node.cluster.test_restore import restore_cluster, run_command
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture


async def run_replay(*arguments: object) -> dict:
    return json.loads(await asyncio.to_thread(invoke_command, "replay", *arguments, "--json"))


async def test_replays_name_the_discontinuity(pool_path, tmp_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        auditor = Credentials(pool.credentials.identity, "auditor", SigningKey.generate())
        save_credentials(tmp_path / "auditor", auditor)
        async with LocalCluster(pool_path):
            await pool.administrator.put_members([Member(auditor.name, Role.AUDITOR, auditor.key.public_key)])
            await pool.enroll_sites("gone")
            await pool.run_round(1)
            await write_backup(pool.administrator, tmp_path / "backup")
            await pool.run_round(2)
            await pool.run_round(3)
            kept, _, abandoned = (signed.message for signed in await pool.administrator.list_revisions(1))
            assert (await run_replay("-c", tmp_path / "auditor"))["cosigned_rounds"] == {"auditor": 3}
        site = pool.sites["gone"]
        save_credentials(site.store.directory, site.pool.credentials)

        async with restore_cluster(pool) as cluster:
            await pool.wait_for_recovery(["gone"])
            await run_command(cluster.directory, "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks")
            await pool.enroll_sites("new")
            await run_command(cluster.directory, "revoke", "gone")
            await pool.run_round(2, ["new"])
            await run_command(cluster.directory, "reinstate", "gone")
            await run_command(cluster.directory, "export", tmp_path / "bundle")
            sources = [("-c", tmp_path / "auditor"), ("-c", site.store.directory), (tmp_path / "bundle",)]
            summaries = [await run_replay(*source) for source in sources]

    for summary in summaries:
        (discontinuity,) = summary["discontinuities"]
        assert (discontinuity["revision"], discontinuity["revision_hash"]) == (1, hash_message(kept))
    assert summaries[0]["cosigned_rounds"] == {"auditor": 2}
    assert f"the site's revision 3 ({hash_message(abandoned)[:16]}), which is abandoned" in summaries[1]["unchecked"]
    assert "the site's receipts of the abandoned rounds 2, 3" in summaries[1]["unchecked"]

    history = Bundle(tmp_path / "bundle").history
    (signed,) = history.discontinuities
    with pytest.raises(IntegrityError, match="discontinuity 1: invalid_signature"):
        check_discontinuities(replace(history, discontinuities=(auditor.key.sign_message(signed.message),)))
    with pytest.raises(IntegrityError, match="the hash of revision 1"):
        check_discontinuities(replace(history, revisions=history.revisions[::2]))
