"""The view of slow nodes that all processes of a node share. ``journal/peer-health.md`` has the design.

The requests of one stripe have equal sizes and start together, so their completion times compare the nodes under the
same load. Saturation of all nodes delays every request, and makes no node lag.
"""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

import structlog

from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S, MIN_REQUEST_LAG_S, SLOW_SCORE_S, STALLED_REQUEST_S, TICK_S
from coframe.protocol.errors import RefusalError
from coframe.protocol.health import HealthView
from coframe.storage.blobs.file_io import list_names, run_compute_task

LAG_TICK_S = TICK_S / 2  # Lag is counted in ticks, so that a stall of this process is not blamed on a peer.
MIN_LINK_BYTES_PER_S = 5_000_000  # Assumed while no other peer has answered, and so nothing compares the link.
HEDGE_LAG_FACTOR = 4  # A write gives a request up after this many times the lag limit.
FURTHER_NODE_FACTOR = 3  # The score limit grows by this for each node that is slow already: the next costs more bytes.
SLOW_DIRECTORY_NAME = "slow-nodes"
ELECTED_DIRECTORY_NAME = "elected"

logger = structlog.get_logger()

Requests = Mapping[int, asyncio.Task[None]]


class PeerHealth:
    """A node *lags* while it owes this process an overdue reply, and new writes leave it out meanwhile.

    So a node that is a little slower than the others gets the share of the writes that it can take. One that lags most
    of the time, or fails the probes of ``probing.py``, is *suspected* until it passes them. This node's heartbeats vote
    against it, and a majority of such votes *elects* a node as slow. Marker files tell all processes of this node
    about both kinds of *slow* node. A write leaves out an elected one, and a suspected one only while it lags.
    """

    def __init__(self, blobs_directory: Path, node_index: int, node_count: int = 1) -> None:
        self.view = HealthView.build_initial(node_index, node_count)
        self._directory = blobs_directory / SLOW_DIRECTORY_NAME
        self._elected_directory = self._directory / ELECTED_DIRECTORY_NAME
        self._node_index = node_index
        self._overdue_requests: dict[asyncio.Task[None], int] = {}
        self._suspected_nodes: frozenset[int] = frozenset()
        self.elected_nodes: frozenset[int] = frozenset()
        self._change_count = 0  # Of the markers, by this process.
        self._refresh_time = 0.0
        self._refresher: asyncio.Task[None] | None = None
        self._scorer: asyncio.Task[None] | None = None
        self._unwritten_markers: dict[int, asyncio.Task[None]] = {}

    def adopt_view(self, view: HealthView) -> None:
        self.view = view

    def get_slow_nodes(self) -> frozenset[int]:
        return self.get_suspected_nodes() | self.elected_nodes

    def get_suspected_nodes(self) -> frozenset[int]:
        """Return the nodes that any process of this node has found slow. Never waits for the disk."""
        if time.monotonic() >= self._refresh_time and (self._refresher is None or self._refresher.done()):
            self._refresh_time = time.monotonic() + HEARTBEAT_INTERVAL_S
            self._refresher = asyncio.create_task(self.refresh_slow_nodes())
        return self._suspected_nodes.union(self._unwritten_markers)

    def list_lagging_nodes(self) -> list[int]:
        """Return the node with the oldest overdue request first."""
        return list(dict.fromkeys(self._overdue_requests.values()))

    def is_avoided(self, node_index: int) -> bool:
        return node_index in self._overdue_requests.values() or node_index in self.get_slow_nodes()

    async def refresh_slow_nodes(self) -> None:
        change_count = self._change_count
        with contextlib.suppress(RefusalError):
            markers = await run_compute_task(
                lambda: (_read_markers(self._directory), _read_markers(self._elected_directory))
            )
            if change_count == self._change_count:  # Otherwise the listing can be older than the change.
                self._suspected_nodes, self.elected_nodes = markers

    async def set_elected_nodes(self, node_indices: Collection[int]) -> None:
        """Only the core worker calls it. Raises ``RefusalError`` if the disk fails."""
        marked_nodes = await run_compute_task(_read_markers, self._elected_directory)  # A refresh can be discarded.
        for node_index in marked_nodes.difference(node_indices):
            await run_compute_task((self._elected_directory / str(node_index)).unlink, True)
        for node_index in set(node_indices) - marked_nodes:
            await run_compute_task(_create_marker, self._elected_directory, node_index)
        self.elected_nodes = frozenset(node_indices)
        self._change_count += 1

    def mark_slow(self, node_index: int) -> None:
        if node_index not in self.get_suspected_nodes():
            logger.warning("blob_peer_slow", peer=node_index)
            self._unwritten_markers[node_index] = asyncio.create_task(self._write_marker(node_index))

    async def mark_recovered(self, node_index: int) -> None:
        if (write := self._unwritten_markers.get(node_index)) is not None:
            await asyncio.wait([write])
        await run_compute_task((self._directory / str(node_index)).unlink, True)
        self._suspected_nodes -= {node_index}
        self._change_count += 1
        logger.info("blob_peer_recovered", peer=node_index)

    async def wait_for_requests(
        self,
        requests: Requests,
        reference_count: int,
        byte_count: int,
        on_overdue: Callable[[], None],
        can_replace: Callable[[set[int]], bool],
    ) -> set[int]:
        """Wait for ``requests`` of ``byte_count`` bytes each, and return the nodes whose requests were given up.

        Requests that were given up keep running, and their nodes lag until they end.
        ``can_replace`` returns whether a write can succeed without the given nodes.
        """
        limit_s = await self.wait_until_overdue(requests, reference_count, byte_count)
        for node_index in _list_pending_nodes(requests):
            self._record_overdue(node_index, requests[node_index])
        waited_s = limit_s
        while nodes := _list_pending_nodes(requests):
            on_overdue()
            slow_nodes = self.get_slow_nodes()
            hedge_s = max(HEDGE_LAG_FACTOR * limit_s, STALLED_REQUEST_S if slow_nodes else 0)
            # A slow node that does not lag can be a replacement: another minority may be slow by now.
            if (waited_s >= hedge_s or nodes <= slow_nodes) and can_replace(nodes.union(self.list_lagging_nodes())):
                break
            await asyncio.wait(requests.values(), timeout=LAG_TICK_S)
            waited_s += LAG_TICK_S
        return nodes

    async def wait_until_overdue(self, requests: Requests, reference_count: int, byte_count: int) -> float:
        """Wait for the first ``reference_count`` requests, then up to the lag limit for the rest. Return that limit."""
        started_at = time.monotonic()
        while len(requests) - len(pending := _list_pending_nodes(requests)) < reference_count:
            await asyncio.wait([requests[node] for node in pending], return_when=asyncio.FIRST_COMPLETED)
        limit_s = MIN_REQUEST_LAG_S + time.monotonic() - started_at
        if requests.keys() - pending <= {self._node_index}:
            limit_s += byte_count / MIN_LINK_BYTES_PER_S
        for _ in range(round(limit_s / LAG_TICK_S)):
            if not _list_pending_nodes(requests):
                break
            await asyncio.wait(requests.values(), timeout=LAG_TICK_S)
        return limit_s

    async def close(self) -> None:
        tasks = [*self._overdue_requests, *self._unwritten_markers.values(), self._refresher, self._scorer]
        await asyncio.gather(*(task for task in tasks if task is not None and task.cancel()), return_exceptions=True)

    def _record_overdue(self, node_index: int, request: asyncio.Task[None]) -> None:
        self._overdue_requests[request] = node_index
        request.add_done_callback(self._overdue_requests.pop)
        if self._scorer is None or self._scorer.done():
            self._scorer = asyncio.create_task(self._score_nodes())

    async def _score_nodes(self) -> None:
        tick_counts: Counter[int] = Counter()
        while self._overdue_requests or tick_counts:
            await asyncio.sleep(LAG_TICK_S)
            lagging_nodes = set(self._overdue_requests.values())
            tick_counts = tick_counts + Counter(lagging_nodes) - Counter(tick_counts.keys() - lagging_nodes)
            score_limit_s = SLOW_SCORE_S * FURTHER_NODE_FACTOR ** len(self.get_slow_nodes())
            for node_index in [node for node, count in tick_counts.items() if count * LAG_TICK_S >= score_limit_s]:
                del tick_counts[node_index]
                self.mark_slow(node_index)

    async def _write_marker(self, node_index: int) -> None:
        with contextlib.suppress(RefusalError):
            await run_compute_task(_create_marker, self._directory, node_index)
        self._suspected_nodes |= {node_index}
        self._change_count += 1
        del self._unwritten_markers[node_index]


def _create_marker(directory: Path, node_index: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / str(node_index)).touch()


def _read_markers(directory: Path) -> frozenset[int]:
    return frozenset(int(name) for name in list_names(directory) if name.isdecimal())


def _list_pending_nodes(requests: Requests) -> set[int]:
    return {node_index for node_index, request in requests.items() if not request.done()}
