"""The readiness probes of a site with three long polls, in virtual time."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from coframe.client import node_monitor
from coframe.client.node_monitor import NodeMonitor
from coframe.client.watchdog import PROBE_INTERVAL_S, Watchdog
from coframe.protocol.members import PoolIdentity
from coframe.protocol.routing import AVOID_NODES_HEADER
from tests.node.test_catch_up import run_with_virtual_time

URLS = ("http://node-0", "http://node-1", "http://node-2")
DURATION_S = 120


@pytest.fixture(autouse=True)
def use_loop_time(monkeypatch):
    monkeypatch.setattr(node_monitor, "time", SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time()))


class ProbedPool:
    def __init__(self, status: int | None) -> None:
        self.statuses = dict.fromkeys(URLS, status)
        self.first_node_latency_s = 0.0
        self.headers: dict[str, str] = {}
        self.probe_counts: Counter[str] = Counter()
        self.monitor = NodeMonitor(PoolIdentity("0" * 64, URLS, None))
        self.monitor._fetch_status = self._fetch_status  # No request leaves the process.

    async def _fetch_status(self, url: str) -> int | None:
        self.probe_counts[node_url := url.removesuffix("/ready")] += 1
        if node_url == URLS[0]:
            await asyncio.sleep(self.first_node_latency_s)
        self.monitor.record_advice(self.headers)
        return self.statuses[node_url]

    async def poll_first_node(self, duration_s: float) -> bool:
        """Return whether the watchdog of a poll has found that node 0 failed."""

        async def watch_poll(offset_s: float) -> None:
            await asyncio.sleep(offset_s)
            while not await self.monitor.detect_failure(0, is_poll=True):
                await asyncio.sleep(PROBE_INTERVAL_S)

        watchdogs = [asyncio.create_task(watch_poll(offset_s)) for offset_s in (0, 0.17, 0.34)]
        _, pending = await asyncio.wait(watchdogs, timeout=duration_s)
        for watchdog in pending:
            watchdog.cancel()
        return not pending


@pytest.mark.parametrize(("status", "min_interval_s"), [(200, 1.9), (503, 4), (None, 4)])
def test_probes_are_rare_while_a_pool_is_ready_or_down(status, min_interval_s):
    async def count_probes():
        pool = ProbedPool(status)
        assert not await pool.poll_first_node(DURATION_S)
        assert 0 < max(pool.probe_counts.values()) <= DURATION_S / min_interval_s
        await pool.monitor.close()

    run_with_virtual_time(count_probes())


@pytest.mark.parametrize(("earlier_status", "max_delay_s"), [(200, 4), (None, 10)])
def test_polls_leave_a_failed_node_soon_after_another_is_ready(earlier_status, max_delay_s):
    async def fail_first_node():
        pool = ProbedPool(earlier_status)
        await pool.poll_first_node(DURATION_S)
        pool.statuses |= {URLS[0]: 503, URLS[1]: 200}
        assert await pool.poll_first_node(max_delay_s)
        await pool.monitor.close()

    run_with_virtual_time(fail_first_node())


@pytest.mark.parametrize(("is_idle", "latency_s", "has_failed"), [(True, 4, False), (True, 9, True), (False, 4, True)])
def test_idle_site_opens_no_connection_to_other_nodes_after_a_short_delay(is_idle, latency_s, has_failed):
    async def delay_first_node():
        pool = ProbedPool(200)
        pool.monitor.is_idle, pool.first_node_latency_s = is_idle, latency_s
        assert await pool.poll_first_node(8) == has_failed
        assert (URLS[1] in pool.probe_counts) == has_failed
        await pool.monitor.close()

    run_with_virtual_time(delay_first_node())


@pytest.mark.parametrize("is_idle", [False, True])
def test_advice_about_another_node_does_not_expire_between_two_probes(is_idle):
    async def sample_advice():
        pool = ProbedPool(200)
        pool.headers[AVOID_NODES_HEADER], pool.monitor.is_idle = "1", is_idle
        polls = asyncio.create_task(pool.poll_first_node(10))
        while not (await asyncio.wait([polls], timeout=0.05))[0]:
            assert pool.monitor.is_avoided(1)
        await pool.monitor.close()

    run_with_virtual_time(sample_advice())


def test_queued_commitment_probes_as_rarely_as_a_poll():
    async def count_probes():
        pool, loop = ProbedPool(200), asyncio.get_running_loop()
        started_at = loop.time()
        attempt = SimpleNamespace(node_index=0, expected_wait_s=0, upload_duration_s=0, is_queued=True)
        attempt.get_idle_duration = lambda: loop.time() - started_at
        client = SimpleNamespace(monitor=pool.monitor, idle_timeout_s=2 * DURATION_S)
        attempt.is_download, watchdog = False, Watchdog(client, lambda _: False, lambda _: False)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(watchdog._wait_for_stall(attempt, 1), DURATION_S)
        assert pool.probe_counts[URLS[0]] <= DURATION_S / 1.8
        await pool.monitor.close()

    run_with_virtual_time(count_probes())
