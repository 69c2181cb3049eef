"""A site's disclosure limits after an upgrade, for a resumed delta, in its error report and in ``site disclosure``."""

import json
import shutil
from contextlib import closing, nullcontext

import pytest
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.client.credentials import load_credentials
from coframe.client.pool_cache import PoolCache, RoundTerms
from coframe.protocol.errors import IntegrityError
from coframe.site.agent import SiteAgent
from coframe.site.client import SiteClient, SiteOptions
from coframe.site.declaration import load_settings
from coframe.site.disclosure_policy import DAY_MS, DisclosurePolicy
from coframe.site.legacy_settings import LIMITS_FILE_NAME
from coframe.site.log_contributor import LogContributor
from coframe.site.state import STATE_FILE_NAME, HistoryEntry, read_history
from coframe.storage.clock import get_unix_time_ms
from tests.site.mock_pool import wait_until
from tests.site.test_agent import start_agent
from tests.site.test_client import run_audited_round
from tests.site.test_commands import run_command
from tests.site.test_settings import HEADER

TRIAL_POLICY = DisclosurePolicy(min_transition_count=0, allow_open_deltas=True)


async def read_disclosure(directory):
    return json.loads(await run_command("site", "disclosure", "-d", directory, "--json"))


@pytest.mark.parametrize(
    ("version", "written", "quorum", "expected"),
    [(2, 3, 200, 10), (2, 3, 7, 5), (2, 3, 3, 3), (2, 4, 200, 4), (3, 3, 200, 3)],
)
async def test_min_quorum_that_release_0_3_0_wrote_is_corrected_once(
    pool, site_directory, monkeypatch, version, written, quorum, expected
):
    async def get_next_terms(*_):
        return RoundTerms(pool.config, pool.records[-1].quorum)

    monkeypatch.setattr(PoolCache, "get_next_terms", get_next_terms)
    (site_directory / LIMITS_FILE_NAME).write_text('{"min_local_steps":100,"min_quorum":3,"version":2}')
    (site_directory / "site.toml").write_text(f"{HEADER}version = {version}\n[disclosure]\nmin_quorum = {written}\n")
    for round_quorum in (quorum, 1, 300):
        pool.records[-1] = replace(pool.open_round(), quorum=round_quorum)
        assert (await read_disclosure(site_directory))["min_quorum"] == expected


@pytest.mark.parametrize("has_receipt", [False, True])
@pytest.mark.parametrize(
    ("changes", "expected"),
    [({"allow_open_deltas": False}, "allow_open_deltas is false"), ({"min_transition_count": 1000}, "too small")],
)
async def test_pending_delta_is_checked_against_the_present_limits(
    pool, site_directory, has_receipt, changes, expected
):
    pool.config = replace(pool.config, delta_access="open")
    pool.open_round()
    with closing(LogContributor(site_directory, load_settings(site_directory))) as contributor:

        def create_client(policy):
            options = SiteOptions(disclosure_limits=policy)
            return SiteClient(site_directory, load_credentials(site_directory), contributor, options)

        async with create_client(TRIAL_POLICY) as site:
            submission = await site.prepare_submission(await site.wait_for_round())
            if has_receipt:
                await site.submit(submission)
        async with create_client(replace(TRIAL_POLICY, **changes)) as site:
            with pytest.raises(DisclosureError, match=expected):
                await site.load_submission()
        async with create_client(replace(TRIAL_POLICY, min_transition_count=100)) as site:
            assert (await site.load_submission()).commitment == submission.commitment


async def test_delta_from_before_the_list_of_readers_is_not_uploaded(pool, create_site):
    pool.open_round()
    async with create_site() as site:
        await site.prepare_submission(await site.wait_for_round())
    async with create_site(disclosure_limits=DisclosurePolicy(readers=("admin",))) as site:
        with pytest.raises(DisclosureError, match="committed before it listed its readers"):
            await site.load_submission()


async def test_disclosure_names_logs_that_are_too_small(pool, site_directory):
    assert (await read_disclosure(site_directory))["exceeded_limit"] is None
    path = site_directory / "site.toml"
    path.write_text(path.read_text().replace("min_transition_count = 0", "min_transition_count = 1000"))
    assert "the logs are too small" in (await read_disclosure(site_directory))["exceeded_limit"]


async def test_declining_site_sends_no_error_report(pool, nodes, site_directory):
    pool.publish_revisions(1)
    policy = replace(
        load_settings(site_directory).disclosure, min_transition_count=1000, min_local_steps=1, min_quorum=1
    )
    agent = start_agent(site_directory, disclosure=policy)
    await wait_until(lambda: agent.done() or read_history(site_directory).entries)
    pool.open_round()
    await wait_until(
        lambda: agent.done() or any("/rounds/2/outcome" in target for node in nodes for target in node.targets)
    )
    pool.end_round()
    await agent
    assert read_history(site_directory).entries[-1].error_code == "disclosure_limit"
    assert "Model: " in await run_command("site", "status", "-d", site_directory)
    assert not any(node.error_reports for node in nodes)


@pytest.mark.parametrize("elapsed_ms", [0, DAY_MS - 600_000, DAY_MS + 600_000])
async def test_commitments_under_a_clock_that_was_ahead_count_for_one_day(pool, create_site, monkeypatch, elapsed_ms):
    def set_clock_offset(offset_ms):
        for module in ("client", "disclosure_policy"):
            monkeypatch.setattr(f"coframe.site.{module}.get_unix_time_ms", lambda: get_unix_time_ms() + offset_ms)

    async with create_site(max_submissions_per_day=1) as site:
        set_clock_offset(365 * DAY_MS)
        await run_audited_round(pool, site)
        set_clock_offset(elapsed_ms)
        pool.open_round()
        current = await site.wait_for_round()
        with nullcontext() if elapsed_ms > DAY_MS else pytest.raises(DisclosureError, match="1 deltas in 24 hours"):
            await site.prepare_submission(current)


async def test_directory_that_is_restored_during_an_audit_refuses_a_second_challenge(
    pool, create_site, tmp_path, tmp_path_factory
):
    pool.open_round()
    async with create_site() as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        status = await site.submit(submission)
        backup = shutil.copytree(tmp_path, tmp_path_factory.mktemp("backup") / "site")
        await site.answer_audit(submission, status)
    shutil.rmtree(tmp_path)
    shutil.copytree(backup, tmp_path)
    pool.slots[1].answers.clear()
    pool.challenge_secret = "6" * 64
    async with create_site() as site:
        with pytest.raises(DisclosureError):
            submission = await site.load_submission()
            await site.answer_audit(submission, await site.submit(submission))


@pytest.mark.parametrize("code", ["not_on_roster", "late", "local_error"])
def test_missed_round_permits_no_error_report_before_the_first_receipt(site_directory, code):
    agent = SiteAgent(site_directory, load_settings(site_directory))
    agent._record_entry(HistoryEntry(1, 0, 1, None, None, None, error_code=code, error_message="missed"))
    assert agent._is_declining


async def test_changed_digit_of_a_commitment_time_permits_no_further_delta(pool, create_site):
    async with create_site(max_submissions_per_day=1) as site:
        await run_audited_round(pool, site)
        path, (time_ms,) = site.store.directory / STATE_FILE_NAME, site.store.state.commitment_times_ms
    path.write_text(path.read_text().replace(f"[{time_ms}]", f"[{time_ms - 10**11}]"))
    pool.open_round()
    with pytest.raises((DisclosureError, IntegrityError)):
        async with create_site(max_submissions_per_day=1) as site:
            await site.prepare_submission(await site.wait_for_round())
