"""The round trips that the status, the metrics and the dashboard need between distant regions."""

import asyncio
import subprocess
import sys
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.client.node_monitor import NodeMonitor
from coframe.node.dashboard import status as pool_status
from coframe.node.health import links
from coframe.node.health.durability import assess_durability
from coframe.node.rounds.progress import Routing
from coframe.protocol.key_changes import KeyStatus
from coframe.protocol.nodes import NODES_PATH
from coframe.protocol.read_tokens import create_read_token
from coframe.protocol.status import MEMBER_STATUS_PATH, STATUS_PATH, MaintenanceStatus, NodeHealth
from tests.support.waiting import wait_until

HEALTH = NodeHealth(True, True, 1, 1, 1, 2**40, MaintenanceStatus(0, True, 0, 0, 0, 0, 0, 0, 0, None))


class ReadCounter:
    """``depth`` is the longest sequence of linearizable reads of any task that started after the constructor."""

    def __init__(self, store, monkeypatch) -> None:
        self.depth, self._background_tasks = 0, asyncio.all_tasks() - {asyncio.current_task()}
        for name in ("get", "_read_range", "open_snapshot"):
            monkeypatch.setattr(store, name, partial(self._count_read, getattr(store, name)))

    async def _count_read(self, read, *arguments):
        started_depth = self.depth
        for _ in range(20):  # Concurrent reads all start before one ends.
            await asyncio.sleep(0)
        if asyncio.current_task() not in self._background_tasks and not self._is_probe():
            self.depth = max(self.depth, started_depth + 1)
        return await read(*arguments)

    def _is_probe(self) -> bool:
        return asyncio.current_task().get_coro().__qualname__ == "RoundView.refresh"


@pytest.fixture
async def counter(api_node, monkeypatch):
    async def has_members() -> bool:
        return api_node.context.membership.count_members() > 0

    await wait_until(has_members)  # Until then, the authentication reads the store.
    return ReadCounter(api_node.context.runtime.metadata, monkeypatch)


@pytest.mark.parametrize("path", [STATUS_PATH, MEMBER_STATUS_PATH, NODES_PATH])
async def test_request_needs_one_round_of_linearizable_reads(api_node, counter, path):
    assert await api_node.send_request(api_node.administrator_key, "GET", path) == (200, None)
    assert counter.depth == 1


@pytest.mark.parametrize(
    ("path", "expected_depth"), [("/metrics", 1), ("/dashboard", 2), ("/dashboard/rounds", 1), ("/dashboard/sites", 1)]
)
async def test_page_needs_few_rounds_of_linearizable_reads(api_node, counter, path, expected_depth):
    token = create_read_token(api_node.administrator_key, api_node.pool_id, int(time.time()) + 600)
    async with api_node.client.get(path, headers={"Authorization": f"Bearer {token}"}) as response:
        assert response.status == 200
    assert counter.depth == expected_depth


async def test_status_waits_once_and_briefly_for_a_lost_or_congested_region(monkeypatch):
    """Node 1 is lost, and node 2 sends only its heartbeats."""
    timeouts_s = []

    async def fetch_health(_control, index, timeout_s):
        timeouts_s.extend([timeout_s] if index else [])
        return (None, None) if index else (HEALTH, None)

    monkeypatch.setattr(pool_status, "fetch_health_and_release", fetch_health)
    monkeypatch.setattr(pool_status, "fetch_routing", AsyncMock(return_value=Routing((), (1,), health=Mock())))
    monkeypatch.setattr(pool_status, "has_distant_regions", lambda _: True)
    monkeypatch.setattr(pool_status, "is_pool_switching", AsyncMock(return_value=False))
    runtime = SimpleNamespace(
        settings=SimpleNamespace(node_count=3, node_index=0, get_api_url=str),
        key_store=SimpleNamespace(read_status=AsyncMock(return_value=KeyStatus(None, (), 3))),
    )
    nodes = await pool_status.read_nodes(SimpleNamespace(runtime=runtime, view=Mock()), None)
    assert len(timeouts_s) == 2 and max(timeouts_s) <= 1.5
    assert [node.state for node in nodes] == ["leader", "unreachable", "follower"]
    durability = assess_durability([nodes[0], nodes[0], nodes[2]], 0, 1)
    assert durability.tolerated_failure_count == 0 and "Nodes [2] are too slow" in durability.description
    assert "Restart" not in durability.description


@pytest.mark.parametrize(("is_distant", "expected_count"), [(True, 1), (False, 2)])
async def test_links_are_probed_ahead_only_between_distant_regions(monkeypatch, is_distant, expected_count):
    monkeypatch.setattr(links, "probe_links", probe := AsyncMock(return_value=links.LinkReport(())))
    monkeypatch.setattr(links, "has_distant_regions", lambda _: is_distant)
    monitor = links.LinkMonitor(Mock(), Mock(get_answering_nodes=lambda: {0: None, 1: None}))
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(0)
    assert [await monitor.fetch_report() for _ in range(2)] == [links.LinkReport(())] * 2
    task.cancel()
    assert probe.await_count == expected_count


async def test_command_suspects_the_nodes_that_are_late_or_not_ready(monkeypatch):
    async def fetch_status(url: str) -> int:
        return await asyncio.Future() if url.startswith("silent") else 200 if url.startswith("near") else 503

    monitor = NodeMonitor(Mock(node_urls=("silent", "refusing", "near")))
    monkeypatch.setattr(monitor, "_fetch_status", fetch_status)
    await monitor.suspect_late_nodes(0)
    assert list(map(monitor.is_suspected, range(3))) == [True, True, False]
    await monitor.close()


def test_status_command_does_not_import_numpy():
    script = "import sys, coframe.cli.main, coframe.cli.pool.status; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
