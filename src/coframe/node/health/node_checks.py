"""The requests for the failure margin. They go to all nodes before the status knows which ones are available."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.health.links import REPORT_TIMEOUT_S, BrokenLink, LinkReport, fetch_link_report, list_broken_links
from coframe.node.health.restarts import has_node_started_recently
from coframe.node.runtime import NodeRuntime
from coframe.storage.blobs.messages import GetStatus, Ping, Reply
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.blobs.store import CAPACITY_TIMEOUT_S

KEEPALIVE_INTERVAL_S = 8.0  # The control client closes a connection that has been idle for 15 s.
CONNECTION_COUNT = 2  # For the health and the links.


@dataclass(frozen=True)
class NodeChecks:
    link_reports: Sequence[asyncio.Task[LinkReport | None]]  # By node index.
    disk_statuses: Sequence[asyncio.Task[dict[int, Reply]]]

    async def wait_for_broken_links(self, node_indices: Sequence[int]) -> list[BrokenLink]:
        return list_broken_links({index: await self.link_reports[index] for index in node_indices})

    async def wait_for_disk_statuses(self, node_indices: Sequence[int]) -> dict[int, Reply]:
        return {index: reply for index in node_indices for reply in (await self.disk_statuses[index]).values()}


@asynccontextmanager
async def start_node_checks(runtime: NodeRuntime, control: ControlClient) -> AsyncIterator[NodeChecks]:
    indices, query_nodes = range(runtime.settings.node_count), runtime.blobs.peers.query_nodes
    is_distant = has_distant_regions(runtime.blobs.peers.health.view)  # A node then has its report ready.
    timeout_s = FAILURE_TIMEOUT_S if is_distant else REPORT_TIMEOUT_S
    checks = NodeChecks(
        [asyncio.create_task(fetch_link_report(control, index, timeout_s)) for index in indices],
        [asyncio.create_task(query_nodes(GetStatus(), [index], timeout_s=CAPACITY_TIMEOUT_S)) for index in indices],
    )
    try:
        yield checks
    finally:
        for task in (tasks := [*checks.link_reports, *checks.disk_statuses]):
            task.cancel()
        await asyncio.wait(tasks)


async def keep_connections_open(runtime: NodeRuntime, control: ControlClient) -> None:
    """Between distant regions, the handshakes of a status would take twice as long as its requests."""
    peers, indices = runtime.blobs.peers, list(range(runtime.settings.node_count)) * CONNECTION_COUNT
    while True:
        await asyncio.sleep(KEEPALIVE_INTERVAL_S)
        if has_distant_regions(peers.health.view):
            await asyncio.gather(
                peers.query_nodes(Ping(), timeout_s=FAILURE_TIMEOUT_S),
                *(has_node_started_recently(control, index, FAILURE_TIMEOUT_S) for index in indices),
            )
