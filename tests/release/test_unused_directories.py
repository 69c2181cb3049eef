"""Directories that an earlier release's `pool init` wrote, and that never ran."""

import asyncio
import json

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.protocol.encoding import FORMAT_VERSION
from tests.release.previous_release import run_release
from tests.release.stored_pool import RELEASES
from tests.support.commands import invoke_command


@pytest.mark.slow
@pytest.mark.parametrize(("archive", "node_count"), [("v1", 1), ("v4", 1), ("v4", 3), ("v5", 3)])
async def test_unused_directories_are_founded_and_upgraded(tmp_path, archive, node_count):
    async def run_command(command: str) -> dict:
        return json.loads(await asyncio.to_thread(invoke_command, "pool", command, "-c", admin_path, "--json"))

    pool_path, admin_path = tmp_path / "pool", tmp_path / "pool" / "admin"
    await run_release(RELEASES[archive], "-m", "coframe", "pool", "init", pool_path, "--nodes", node_count)
    shared_key = load_credentials(admin_path).identity.pool_id
    async with LocalCluster(pool_path):
        await run_command("upgrade")
        status = await run_command("status")
    assert status["format_version"] == FORMAT_VERSION
    assert status["pool"] == load_credentials(admin_path).identity.pool_id != shared_key
