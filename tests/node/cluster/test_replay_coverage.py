"""What a replay leaves unchecked. A failed setup raises another error than the expected failures do."""

import asyncio
import dataclasses
import json
from functools import partial

import pytest
from msgspec.structs import replace

from coframe.admin.backup import write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import Credentials, save_credentials
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.rounds import Refusal, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.replay.aborted_rounds import recompute_aborted_round
from coframe.replay.bundle import Bundle, get_blob_path
from coframe.replay.recomputation import Recomputer
from coframe.replay.verification import replay_pool
from tests.node.cluster.test_restore import recover_pool, restore_cluster
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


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


async def test_replay_that_passes_has_checked_an_aborted_round(pool_path):
    async with PoolFixture(pool_path, 1) as pool, LocalCluster(pool_path):
        await pool.enroll_sites("a", "b", "c")
        await pool.allow_rounds(1)
        await (site := pool.sites["a"]).submit(await site.prepare_submission(await site.wait_for_round()))
        submission = await (site := pool.sites["b"]).prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))

        async def has_verdict() -> bool:
            return (await site.pool.get_submission(1)).verdict is not None

        await wait_until(has_verdict)
        await pool.run_command("abort")
        require_no_omission((await replay_pool(pool.administrator, 1)).unchecked)
        await pool.run_command("export", directory := pool_path.parent / "bundle")
    run_replay = partial(asyncio.to_thread, invoke_command, "replay", directory)
    assert "Not checked" not in await run_replay()

    bundle = Bundle(directory)
    report = bundle.read_report(bundle.results[0].message)
    aborted, accepted = report.submissions
    forged = replace(accepted, verdict=Verdict(Refusal(Reason.AUDIT_FAILED, "forged")))

    async def read_blob(blob):
        return bundle.read_blob(blob)

    with Recomputer(read_blob, 1) as recomputer, pytest.raises(IntegrityError, match="reported as audit_failed"):
        await recompute_aborted_round(recomputer, replace(report, submissions=(aborted, forged)))

    get_blob_path(directory, accepted.payload).unlink()  # As in a bundle of 0.5.0.
    with pytest.raises(IntegrityError, match="rounds 1 have verdicts that cannot be recomputed"):
        await run_replay()
    assert "Not checked: the verdicts of round 1" in await run_replay("--allow-lost-rounds")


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
