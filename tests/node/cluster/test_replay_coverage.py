"""What a replay leaves unchecked. A failed setup raises another error than the expected failures do."""

import asyncio
import dataclasses
import json

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import Credentials, save_credentials
from coframe.protocol.signatures import SigningKey
from coframe.replay.verification import replay_pool
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture


class UncheckedError(Exception):
    pass


def require_no_omission(omissions) -> None:
    if omissions:
        raise UncheckedError(omissions)


async def replay_as_site(pool: PoolFixture, name: str, key: SigningKey) -> list[str]:
    save_credentials(directory := pool.get_site_directory(name), Credentials(pool.credentials.identity, name, key))
    output = await asyncio.to_thread(invoke_command, "replay", "--credentials", directory, "--json")
    return json.loads(output)["unchecked"]


async def test_site_with_a_list_of_readers_replays_after_its_key_was_reissued(pool_path):
    async with PoolFixture(pool_path, 1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b")
        site, key = pool.sites["a"], SigningKey(bytes(range(32)))
        limits = replace(site.options.disclosure_limits, readers=(pool.credentials.name,))
        site.options = dataclasses.replace(site.options, disclosure_limits=limits)
        await pool.run_round(1)
        await pool.run_command("enroll", "a", "--reissue", "--public-key", key.public_key)
        unchecked = await replay_as_site(pool, "a", key)
        assert "the verdicts on 1 deltas that only the site's earlier key may read" in unchecked


@pytest.mark.xfail(
    strict=True,
    raises=UncheckedError,
    reason="site-cannot-recompute-revision: only administrators and auditors read the deltas",
)
async def test_site_recomputes_each_revision(pool_path):
    async with PoolFixture(pool_path, 1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b")
        await pool.run_round(1)
        require_no_omission(await replay_as_site(pool, "a", pool.sites["a"].pool.credentials.key))


@pytest.mark.xfail(
    strict=True,
    raises=UncheckedError,
    reason="replay-passes-unchecked-rounds: the verdicts of an aborted round are not recomputed",
)
async def test_replay_that_passes_has_checked_an_aborted_round(pool_path):
    async with PoolFixture(pool_path, 1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b")
        await pool.allow_rounds(1)
        await (site := pool.sites["a"]).submit(await site.prepare_submission(await site.wait_for_round()))
        await pool.run_command("abort")
        require_no_omission((await replay_pool(pool.administrator, 1)).unchecked)


@pytest.mark.xfail(
    strict=True, raises=UncheckedError, reason="restore-loses-ended-rounds: sites of 0.5.0 keep no ended round"
)
async def test_round_of_sites_that_keep_nothing_replays_after_a_restore(pool_path):
    async with PoolFixture(pool_path, 1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.parent / "backup")
            await pool.run_round(2)
        async with restore_cluster(pool):
            await recover_pool(pool, "ab")
            require_no_omission(list((await replay_pool(pool.administrator, 1)).lost_rounds))
