"""An upgrade whose processes are all killed at a durable step completes when it is repeated.

Each test takes every ``STRIDE``-th step. ``COFRAME_TEST_EVERY_STEP=1`` adds the tests for the other steps.
"""

import json
import os
import shutil
from contextlib import AsyncExitStack
from itertools import count

import pytest

from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import UnavailableError
from coframe.site.declaration import load_settings
from coframe.site.evidence import load_evidence
from tests.logs.writers import write_random_logs
from tests.release.durable_steps import kill_at_step
from tests.release.previous_release import run_release
from tests.release.stored_pool import RELEASES, move_to_free_ports
from tests.release.test_stored_backups import follow_upgrade_advice
from tests.release.test_stored_sites import STORE_SITE_PROGRAM, start_site
from tests.release.upgraded_pool import UpgradedPool

STRIDE = 16
IS_EXHAUSTIVE = bool(os.environ.get("COFRAME_TEST_EVERY_STEP"))
POOL_CASES = [(archive, step) for archive in RELEASES for step in range(1, STRIDE + 1)]
DEFAULT_POOL_CASES = [("v4", 5), ("v5", 5)]
UPGRADE_POOL_PROGRAM = """
import asyncio, contextlib, pathlib, sys
from tests.release.upgraded_pool import UpgradedPool

async def upgrade_pool(directory, archive):
    async with contextlib.AsyncExitStack() as stack:
        pool = UpgradedPool(pathlib.Path(directory), archive, stack)
        await pool.upgrade_site()
        async with pool.run_node():
            await pool.upgrade_format()

asyncio.run(upgrade_pool(*sys.argv[1:]))
"""
START_SITE_PROGRAM = """
import pathlib, sys
from tests.release.test_stored_sites import start_site

start_site(pathlib.Path(sys.argv[1]))
"""


@pytest.mark.timeout(3600 if IS_EXHAUSTIVE else 600)
@pytest.mark.parametrize(("pool", "first_step"), POOL_CASES if IS_EXHAUSTIVE else DEFAULT_POOL_CASES, indirect=["pool"])
async def test_killed_upgrade_of_a_pool_continues_the_chain(pool, first_step, tmp_path_factory, request):
    await pool.finish_old_round()
    archive, root = request.node.callspec.params["pool"], tmp_path_factory.mktemp("killed")
    for step in count(first_step, STRIDE):
        directory = shutil.copytree(pool.directory, root / str(step))
        move_to_free_ports(directory)
        if not await kill_at_step(root, step, UPGRADE_POOL_PROGRAM, directory, archive):
            break
        async with AsyncExitStack() as stack:
            resumed = UpgradedPool(directory, archive, stack)
            await resumed.upgrade_site()
            async with resumed.run_node():
                try:
                    await resumed.upgrade_format()
                except UnavailableError as error:  # The restarted pool waits for a site that needs the root.
                    await follow_upgrade_advice(resumed, error)
                head = await resumed.publish_round(3)
                assert (head.number, head.base_revision, head.version) == (3, 2, FORMAT_VERSION), step
                hashes = await resumed.run_replay("-c", resumed.admin_directory)
                assert (len(hashes), hashes[:3]) == (4, pool.revision_hashes), step
        assert not load_evidence(resumed.site_directory), step
        shutil.rmtree(directory)
    assert step > first_step
    print(f"{archive}: {(step - first_step) // STRIDE} kills")


@pytest.mark.parametrize("release", RELEASES.values() if IS_EXHAUSTIVE else ["0.4.0"])
async def test_killed_migration_of_a_site_keeps_its_limits_and_held_out_episodes(tmp_path, release):
    directory, original = tmp_path / "site", tmp_path / "original"
    write_random_logs(directory / "logs/picking.hdf5", 30)
    await run_release(release, "-c", STORE_SITE_PROGRAM, directory, release)
    min_local_steps, expected_held_out = json.loads((directory / "expected.json").read_text())
    shutil.copytree(directory, original)
    for step in count(1):
        if not await kill_at_step(tmp_path, step, START_SITE_PROGRAM, directory):
            break
        logs, held_out = start_site(directory)
        assert (logs.selected_cameras, logs.episode_count, len(held_out)) == (("top_image",), 30, 3), step
        assert held_out == expected_held_out or release < "0.3", step
        limits = load_settings(directory).disclosure
        expected_limits = min_local_steps, 10 if release == "0.1.0" else 7, 999
        assert (limits.min_local_steps, limits.min_quorum, limits.moments) == expected_limits, step
        shutil.rmtree(directory)
        shutil.copytree(original, directory)
    assert step > 1
    print(f"{release}: {step - 1} kills")
