"""A member's key rotations that no witness has stored before a rollback."""

import asyncio
import shutil

from coframe.client.credentials import load_credentials
from coframe.site.enrollment import join_pool, rotate_key
from coframe.site.invitations import load_invitation
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture


async def test_command_repeats_the_rotations_that_a_rollback_has_abandoned(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1, starts_witness=False) as pool:
        directory, data_directory = tmp_path / "auditor", pool.directory / "node-0/data"
        await pool.start_nodes()
        (enrollment,) = await pool.run_json_command("enroll", "x", "--role", "auditor", "--output-directory", tmp_path)
        await join_pool(directory, load_invitation(tmp_path / enrollment["invitation"]))
        await pool.cluster.stop()
        shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock*"))
        await pool.start_nodes()
        await pool.run_command("reconcile")
        for _ in range(2):
            await rotate_key(directory)
        await pool.cluster.stop()
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / "snapshot", data_directory)
        await pool.start_nodes()
        await pool.run_command("reconcile")

        async def is_enrolled() -> bool:
            keys = [member.public_key for member in await pool.administrator.list_members()]
            return load_credentials(directory).key.public_key in keys

        assert not await is_enrolled()
        await asyncio.to_thread(invoke_command, "pool", "members", "-c", directory)
        assert await is_enrolled()
