"""What a browser shows about late sites, skipped rounds, returning sites and restarted nodes."""

import asyncio
import re
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace
from selenium.webdriver import Chrome

from coframe.client.transport import PoolClient
from coframe.node.dashboard import status as pool_status
from coframe.node.dashboard.pages import Pages
from coframe.node.dashboard.round_index import RoundIndex
from coframe.node.health import restarts
from coframe.node.rounds.progress import Routing
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.errors import Reason
from coframe.protocol.key_changes import KeyStatus
from coframe.protocol.rounds import ZERO_DIGEST, RoundRecord, RoundReport
from tests.administration.browser import list_texts, log_in, wait_for_text
from tests.administration.synthetic_reports import build_report
from tests.administration.test_dashboard_faults import open_page, send_refused_commitment
from tests.administration.test_dashboard_statements import HEALTH, STATUS, load_page
from tests.administration.test_explanation_causes import (
    HARMFUL_SITES,
    HONEST,
    POISONED,
    explain_last_round,
    remove_site,
)
from tests.node.test_route_guards import read_status, send_head
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool


def skip_round(pool: BlockingPool) -> RoundRecord:
    """Open a round, and wait until its deadline has passed without a delta."""
    pool.open_round()

    async def wait_for_record(client: PoolClient) -> RoundRecord:
        while not (results := await client.list_results(pool.round_number, 1)):
            await asyncio.sleep(0.05)
        return (await client.download_message(results[0].message.report, RoundReport)).record

    return pool.call_api(lambda client: asyncio.wait_for(wait_for_record(client), 120))


async def test_interrupted_and_abandoned_uploads_are_shown_in_their_round(tmp_path: Path, browser: Chrome) -> None:
    async with start_api_pool(tmp_path, tls=False, deadline_ms=6000, extension_ms=2000) as pool:
        slow, gone = await pool.enroll_members("slow", "gone")
        record, target, payload = await pool.open_round(), "/v1/rounds/1/payload", bytes(PAYLOAD_SIZE)
        commitment = build_commitment(slow, record, payload)
        await gone.send_commitment(build_commitment(gone, record, payload))
        await slow.send_commitment(commitment)
        claim = RequestClaim(slow.credentials.identity.pool_id, "PUT", target, None)
        header = build_authorization(slow.credentials.key, claim)
        reader, writer = await send_head(pool, "PUT", target, header, PAYLOAD_SIZE)
        writer.write(payload[:1000])
        await read_status(reader)
        await pool.wait_for_outcome(slow, 1)
        await pool.open_round()
        with expect_refusal(Reason.LATE):
            await slow.submit_payload(commitment, payload)

        url = slow.credentials.identity.node_urls[0]
        token = await asyncio.to_thread(invoke_command, "pool", "token", "--credentials", tmp_path / "pool" / "admin")
        log_in(browser, url, token.strip())
        browser.get(f"{url}/dashboard/site?name=slow")
        wait_for_text(browser, ".verdict", f"with 1000 of {PAYLOAD_SIZE} bytes received", reloads=True)
        (row,) = list_texts(browser, "#contributions tr")[1:]
        pattern = r"1 late: .*from (\S+) s to (\S+) s after the round opened, and the deadline was 6 s, or up to 8 s"
        start_s, end_s = map(float, re.match(pattern, row).groups())
        assert start_s < end_s and end_s > 7.5 and "round 2" not in row

        browser.get(f"{url}/dashboard/sites?search=gone")
        assert list_texts(browser, "#sites td.number") == ["1", "0", "0", "1"]  # Refused, and last heard in round 1.
        browser.get(f"{url}/dashboard/rounds/1")
        assert sorted(list_texts(browser, "#contributions .name")) == ["gone", "slow"]
        assert not list_texts(browser, "#absent")


@pytest.mark.usefixtures("fixed_challenges")
def test_refusal_four_rounds_late_is_shown_in_the_round_that_it_missed(tmp_path: Path, browser: Chrome) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        directory = pool.add_site("north")
        pool.run_command("configure", "--set=rounds.deadline_s=1", *OPEN_GATES)
        missed_record, *_ = [skip_round(pool) for _ in range(4)]
        pool.run_command("configure", "--set=rounds.deadline_s=300")
        pool.open_round()
        assert send_refused_commitment(pool, directory, missed_record, 0) is Reason.LATE
        open_page(pool, browser, "/site?name=north")
        wait_for_text(browser, ".verdict", "late: ", reloads=True)
        open_page(pool, browser, "/rounds/5")
        assert list_texts(browser, "#tiles section")[1].endswith("0 refused, 1 missing")
        assert list_texts(browser, "#absent a") == ["north"]

        assert pool.finish_round().revision is not None
        open_page(pool, browser, "/site?name=north")
        wait_for_text(browser, "#contributions tr", "5 accepted", reloads=True)
        rows = list_texts(browser, "#contributions tr")[1:]
        assert [row.split()[:2] for row in rows] == [["5", "accepted"], ["1", "late:"]]
        assert "when round 5 had already opened" in rows[1]


@pytest.mark.usefixtures("fixed_challenges")
def test_reasons_of_a_skipped_round_outlast_changes_of_the_members(tmp_path: Path, browser: Chrome) -> None:
    def load_causes() -> list[str]:
        open_page(pool, browser, "/rounds/2")
        return list_texts(browser, "#causes li")

    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        pool.add_site("north")
        pool.add_site("forger", WrongRootContributor(pool.create_source(1)))
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        pool.run_command("configure", "--set=rounds.deadline_s=1")
        skip_round(pool)
        expected_causes = ["suspended, so not on the roster: forger", "north: on the roster, but saved no delta"]
        assert load_causes() == expected_causes
        for command, name in (("reinstate", "forger"), ("revoke", "forger"), ("revoke", "north")):
            pool.run_command(command, name)
            assert load_causes() == expected_causes, f"after {command} {name}"


async def test_site_that_returns_beside_poisoners_is_not_shown_as_a_cause(tmp_path: Path, browser: Chrome) -> None:
    reports = [build_report(1, remove_site(HONEST, "site 0")), build_report(2, POISONED, 0.1)]
    explanation = await explain_last_round(reports, [HONEST, HONEST])
    load_page(browser, tmp_path, Pages(RoundIndex(tmp_path / "index"), ZERO_DIGEST, 0).render_round(explanation))
    causes = list_texts(browser, "#causes li")
    assert [cause.partition(":")[0] for cause in causes] == HARMFUL_SITES
    assert all("far above the deltas of round 1" in cause and "joined" not in cause for cause in causes)


@pytest.mark.parametrize("is_recent", [True, False])
async def test_restarted_node_is_not_shown_as_slow(
    tmp_path: Path, browser: Chrome, monkeypatch: pytest.MonkeyPatch, is_recent: bool
) -> None:
    monkeypatch.setattr(pool_status, "fetch_health_and_release", AsyncMock(return_value=(HEALTH, "0.4.0")))
    monkeypatch.setattr(pool_status, "fetch_routing", AsyncMock(return_value=Routing(slow_nodes=(1,))))
    monkeypatch.setattr(pool_status, "is_pool_switching", AsyncMock(return_value=False))
    context = SimpleNamespace(
        runtime=SimpleNamespace(
            settings=SimpleNamespace(node_count=3, node_index=0, get_api_url=str),
            key_store=SimpleNamespace(read_status=AsyncMock(return_value=KeyStatus(None, (), 3))),
        ),
        view=SimpleNamespace(require_contact=lambda: None),
    )
    control = SimpleNamespace(call=AsyncMock(return_value=restarts.Startup(is_recent)))
    nodes = await pool_status.read_nodes(context, control)
    notices = pool_status._list_notices(SimpleNamespace(revert_to=None), 1, 1, nodes)
    pages = Pages(RoundIndex(tmp_path / "index"), ZERO_DIGEST, 0)
    load_page(browser, tmp_path, pages.render_overview(replace(STATUS, nodes=nodes, notices=notices)))
    assert ("follower, starting" if is_recent else "follower, slow") in list_texts(browser, "#nodes tr")[2]
    assert ("Check its disk" in list_texts(browser, "main")[0]) != is_recent
