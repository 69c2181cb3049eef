"""An administrator replaces the withheld episodes of a running pool."""

import asyncio
import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundReport
from tests.logs.test_pool_inputs import POOL_CONFIGURATION, join_site
from tests.logs.two_arms import write_logs
from tests.site.test_commands import run_command


async def test_replaced_episodes_stay_withheld_and_replay_after_a_restore(tmp_path):
    write_logs(tmp_path / "public", range(32))
    write_logs(tmp_path / "logs/north", range(100, 124))
    (tmp_path / "pool.toml").write_text(POOL_CONFIGURATION)
    options = "--config", tmp_path / "pool.toml", "--quorum", 1
    await run_command("pool", "init", tmp_path / "pool", *options)
    credentials = "--credentials", tmp_path / "pool/admin"
    async with LocalCluster(tmp_path / "pool"), PoolClient(load_credentials(tmp_path / "pool/admin")) as client:
        await run_command("pool", "enroll", "north", *credentials, "--output-directory", tmp_path / "invitations")
        await join_site(tmp_path, "north")
        for index in range(3):
            write_logs(logs := tmp_path / f"validation-{index}", range(50 + 4 * index, 54 + 4 * index))
            output = await run_command("pool", "configure", *credentials, "--validation-logs", logs)
            assert "the withheld episodes" in output
            command = [sys.executable, "-m", "coframe", "site", "run", "-d", tmp_path / "north", "--rounds", "1"]
            await asyncio.to_thread(subprocess.run, command, check=True, timeout=300)
        reports = [
            await client.download_message(item.message.report, RoundReport) for item in await client.list_results(1)
        ]
        configs = [await client.download_message(report.record.config, PoolConfig) for report in reports]
        assert len({config.withheld for config in configs}) == 3
        assert any(report.record.previous_update for report in reports)
        async with PoolClient(load_credentials(tmp_path / "north")) as site:
            for config in configs:
                with pytest.raises(RefusalError, match="forbidden"):
                    await site.download_blob(config.withheld)
        for unfit in (configs[0].assets, describe_blob(BlobKind.RECORD, 0, b"absent")):
            with pytest.raises(RefusalError):
                await client.put_config(replace(configs[0], withheld=unfit))
        await run_command("pool", "backup", tmp_path / "backup", *credentials)
    await run_command("pool", "restore", tmp_path / "backup", tmp_path / "pool", "--output-directory", tmp_path / "new")
    async with LocalCluster(tmp_path / "new"):
        credentials = "--credentials", tmp_path / "new/admin"
        await run_command("pool", "reconcile", "--wait-s", 0, "--abandon-sites", "--no-other-disks", *credentials)
        await run_command("pool", "export", tmp_path / "bundle", *credentials)
    # A fourth round may have been open at the backup.
    summary = json.loads(await run_command("replay", tmp_path / "bundle", "--allow-lost-rounds", "--json"))
    assert summary["accepted_count"] == 3
