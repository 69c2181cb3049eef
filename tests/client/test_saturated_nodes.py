"""A long poll stays on a node that answers late, if all nodes do."""

import asyncio

import pytest

from coframe.client import node_monitor
from coframe.client.node_monitor import NodeMonitor
from coframe.protocol.members import PoolIdentity

URLS = ("http://node-0", "http://node-1", "http://node-2")


@pytest.mark.parametrize(
    ("late_node_count", "is_poll", "expected"), [(3, True, False), (2, True, True), (3, False, True)]
)
async def test_late_probe_is_a_failure_unless_all_nodes_are_saturated(monkeypatch, late_node_count, is_poll, expected):
    monitor = NodeMonitor(PoolIdentity("0" * 64, URLS, None))
    is_released = asyncio.Event()
    is_released.set()

    async def fetch_status(url: str) -> int:  # No request leaves the process.
        if url.startswith(URLS[0]):
            await is_released.wait()
        return 200

    monkeypatch.setattr(monitor, "_fetch_status", fetch_status)
    monkeypatch.setattr(node_monitor, "POLL_PROBE_INTERVAL_S", 0.0)
    monkeypatch.setattr(node_monitor, "SATURATION_TIMEOUT_S", 600.0)
    monkeypatch.setattr(node_monitor, "MIN_SATURATED_LATENCY_S", 0.0)
    for node_index in range(late_node_count):
        await monitor._send_probe(node_index)
    monkeypatch.setattr(node_monitor, "MIN_SATURATED_LATENCY_S", 600.0)
    is_released.clear()
    detection = asyncio.create_task(monitor.detect_failure(0, 0.01, is_poll=is_poll))
    if not expected:
        await asyncio.wait([detection], timeout=0.5)
        is_released.set()
    assert await detection is expected
    await monitor.close()
