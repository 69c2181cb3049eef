"""In each state in which no round opens or ends, the status, the dashboard, the metrics and a site name the cause."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress

import aiohttp
from msgspec.structs import replace

from coframe.client.http_session import create_session
from coframe.node.settings import read_settings, save_settings
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.site.capacity_monitor import record_pool_progress
from coframe.site.notices import load_notices
from tests.node.cluster.test_finality import fetch_dashboard
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_for_log, wait_until

REGIONS = ("eu", "eu", "us")
REGION_CAUSE = "region us has no available node"


async def fetch_status(pool: PoolFixture) -> PoolStatus:
    return await pool.administrator.request("GET", STATUS_PATH, PoolStatus)


async def fetch_overdue_metric(pool: PoolFixture) -> float:
    match = re.search(r"^coframe_round_overdue_seconds (.+)$", await fetch_dashboard(pool, "/metrics"), re.MULTILINE)
    return float(match[1]) if match else -1


async def fetch_site_notices(pool: PoolFixture) -> str:
    site = pool.sites["a"]
    await record_pool_progress(site.pool, site.store.directory)
    return " ".join(load_notices(site.store.directory))


async def wait_for_stall(pool: PoolFixture, subject: str, cause: str) -> None:
    async def read_notices() -> str:
        return " ".join((await fetch_status(pool)).notices)

    async def wait_for_text(read_text: Callable[[], Awaitable[str]]) -> None:
        async def has_text() -> bool:
            return bool(re.search(f"{subject}: [^.]*{cause}", await read_text()))

        await wait_until(has_text)

    async def has_overdue_metric() -> bool:
        return await fetch_overdue_metric(pool) > 0

    for read_text in (read_notices, lambda: fetch_dashboard(pool), lambda: fetch_site_notices(pool)):
        await wait_for_text(read_text)
    await wait_until(has_overdue_metric)
    assert "The next round opens" not in await pool.run_command("status")


async def wait_for_no_stall(pool: PoolFixture) -> None:
    async def has_no_stall() -> bool:
        stall = (await fetch_status(pool)).stall
        return stall is None and await fetch_overdue_metric(pool) == 0 and not await fetch_site_notices(pool)

    await wait_until(has_no_stall)


async def test_lost_second_region_is_named_until_it_returns(tmp_path):
    async with PoolFixture(tmp_path / "pool", 3, regions=REGIONS) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        pool.cluster.kill_node(2)

        async def has_region_notice() -> bool:
            return any(REGION_CAUSE in notice for notice in (await fetch_status(pool)).notices)

        await wait_until(has_region_notice)  # No round is due yet.
        await pool.allow_rounds(2)
        await wait_for_stall(pool, "Round 2 is overdue to open", REGION_CAUSE)
        pool.cluster.start_node(2)
        assert [entry.revision for entry in await pool.run_round(2)] == [2]
        await wait_for_no_stall(pool)

        await pool.run_command("configure", "--set=rounds.deadline_s=8")
        await pool.open_round()
        pool.cluster.kill_node(2)
        await wait_for_stall(pool, "Round 3 is overdue to end", REGION_CAUSE)
        pool.cluster.start_node(2)
        await asyncio.wait_for(pool.wait_for_outcome(pool.administrator, 3), 90)
        await wait_for_no_stall(pool)


async def test_too_few_organizations_and_full_disks_are_named_until_they_end(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.run_command("configure", "--set=rounds.quorum=2", "--force")
        await pool.allow_rounds(2)
        await wait_for_stall(pool, "Round 2 is overdue to open", "fewer organizations than the quorum of 2")
        await pool.enroll_sites("b")
        await pool.run_round(2)
        await wait_for_no_stall(pool)

        settings = read_settings(path := pool.cluster.get_node_directory(0).path)
        save_settings(path, replace(settings, storage=replace(settings.storage, capacity_bytes=1000)))
        await pool.cluster.restart_nodes()
        await pool.wait_for_recovery()
        await pool.allow_rounds(3)
        await wait_for_stall(pool, "Round 3 is overdue to open", "0 nodes have capacity for a round")
        save_settings(path, settings)
        await pool.cluster.restart_nodes()
        assert [entry.revision for entry in await pool.run_round(3)] == [3, 3]
        await wait_for_no_stall(pool)


async def test_recovery_without_its_sites_is_named_until_they_return(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await pool.enroll_sites("a")
        await pool.run_round(1)
        await pool.run_command("configure", "--set=rounds.quorum=2", "--force")  # No round opens before the restart.
        await pool.allow_rounds(2)
        await pool.wait_for_finality()
        pool.disconnect_witnesses()
        await pool.cluster.restart_nodes()
        await wait_for_stall(pool, "Round 2 is overdue to open", "read-only until its recovery ends")
        pool.connect_witnesses("a")
        await pool.wait_for_recovery()
        await pool.enroll_sites("b")
        await pool.run_round(2)
        await wait_for_no_stall(pool)


async def test_nodes_that_wait_for_an_absent_node_name_it_on_a_page(tmp_path):
    async with PoolFixture(tmp_path / "pool", 3, starts_witness=False) as pool:
        await pool.start_nodes()
        for node_index in range(3):
            pool.cluster.pause_node(node_index)  # So that none sees another one fail.
        for node_index in range(3):
            pool.cluster.kill_node(node_index)
        for node_index in range(2):
            pool.cluster.start_node(node_index)
        await wait_for_log(pool.cluster, 0, cause := "nodes [2] may have the only current log")

        async def is_cause_shown() -> bool:
            with suppress(aiohttp.ClientConnectorError):
                return cause in await fetch_dashboard(pool)
            return False

        await wait_until(is_cause_shown)
        async with create_session(identity := pool.credentials.identity, None, "") as session:
            for path in ("/ready", STATUS_PATH):
                response = await session.get(identity.node_urls[0] + path)
                assert response.status == 503 and cause in await response.text()
        pool.cluster.start_node(2)

        async def is_dashboard_served() -> bool:
            with suppress(aiohttp.ClientError):
                return "<html" in await fetch_dashboard(pool)
            return False

        await wait_until(is_dashboard_served)
