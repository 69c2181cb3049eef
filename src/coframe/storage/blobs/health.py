"""One process's copy of the health view, and the evidence that its blob requests give for the node's failure detector.

The requests of one stripe have equal sizes and start together, so their completion times compare the nodes under the
same load. Saturation of all nodes delays every request, and makes no node lag.
"""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

from coframe.concurrency.timing import FAILOVER_S, MIN_REQUEST_LAG_S, SLOW_SCORE_S, STALLED_REQUEST_S, TICK_S
from coframe.protocol.health import HealthView
from coframe.storage.blobs.link_meter import LinkLoad, LinkMeter
from coframe.storage.blobs.placement import list_bypassed_peers

LAG_TICK_S = TICK_S / 2  # Lag is counted in ticks, so that a stall of this process is not blamed on a peer.
MIN_LINK_BYTES_PER_S = 5_000_000  # Assumed while no other peer has answered, and so nothing compares the link.
HEDGE_LAG_FACTOR = 4  # A write gives a request up after this many times the lag limit.
FURTHER_NODE_FACTOR = 3  # The score limit grows by this for each node that is slow already: the next costs more bytes.
MIN_RATE_SAMPLE_BYTES = 1 << 20

Requests = Mapping[int, asyncio.Task[None]]


class PeerHealth:
    """A node *lags* while it owes this process an overdue reply, and new writes leave it out meanwhile.

    So a node that is a little slower than the others gets the share of the writes that it can take. This process
    suspects one that lags most of the time, and reports that until the view shows it. A write leaves out an excluded
    node, and a suspected one only while it lags.
    """

    def __init__(self, node_index: int, node_count: int, on_bypass: Callable[[int], None] = lambda _: None) -> None:
        """``on_bypass`` is called for each peer when it becomes one of ``list_bypassed_peers``."""
        self.view = HealthView.build_initial(node_index, node_count)
        self.link_meters: defaultdict[int, LinkMeter] = defaultdict(LinkMeter)
        self._on_bypass = on_bypass
        self._own_bypass_at = -math.inf
        self.unreported_suspicions: set[int] = set()
        self._rates: dict[int, int] = {}  # The highest bytes a second to each distant node since the last report.
        self._delivered_bytes: Counter[int] = Counter()
        self._overdue_requests: dict[asyncio.Task[None], int] = {}
        self._scorer: asyncio.Task[None] | None = None

    def adopt_view(self, view: HealthView) -> None:
        previous, self.view = self.view, view
        self.unreported_suspicions -= view.suspected_nodes
        for node_index in list_bypassed_peers(view) - list_bypassed_peers(previous):
            if view.node_index in view.excluded_nodes:
                self._own_bypass_at = time.monotonic()
            self._on_bypass(node_index)

    def should_refuse_submissions(self) -> bool:
        """Return whether this node's region has just been excluded. A site that stays longer reaches no other."""
        return self.view.node_index in self.view.excluded_nodes and time.monotonic() - self._own_bypass_at < FAILOVER_S

    def list_link_loads(self) -> tuple[LinkLoad, ...]:
        """Return those of the distant nodes."""
        now, is_distant = time.monotonic(), self.view.get_round_trip_s
        return tuple(meter.measure_load(index, now) for index, meter in self.link_meters.items() if is_distant(index))

    def suspect_node(self, node_index: int) -> None:
        if node_index < len(self.view.states) and node_index not in self.view.suspected_nodes:
            self.unreported_suspicions.add(node_index)

    def take_rates(self) -> dict[int, int]:
        rates, self._rates = self._rates, {}
        return rates

    def get_suspected_nodes(self) -> frozenset[int]:
        return self.view.suspected_nodes | self.unreported_suspicions

    def get_slow_nodes(self) -> frozenset[int]:
        return self.get_suspected_nodes() | self.view.excluded_nodes

    def list_lagging_nodes(self) -> list[int]:
        """Return the node with the oldest overdue request first."""
        return list(dict.fromkeys(self._overdue_requests.values()))

    def is_avoided(self, node_index: int) -> bool:
        return node_index in self._overdue_requests.values() or node_index in self.get_slow_nodes()

    @contextmanager
    def measure_transfer(self, node_index: int, byte_count: int) -> Iterator[None]:
        """The link's rate counts all bytes that the node acknowledges while this request is pending."""
        started_at, initial_bytes = time.monotonic(), self._delivered_bytes[node_index]
        self.link_meters[node_index].add_pending_bytes(byte_count, started_at)
        try:
            yield
        finally:
            self.link_meters[node_index].pending_bytes -= byte_count
        self._delivered_bytes[node_index] += byte_count
        if byte_count >= MIN_RATE_SAMPLE_BYTES and (round_trip_s := self.view.get_round_trip_s(node_index)):
            rate = (self._delivered_bytes[node_index] - initial_bytes) / max(
                time.monotonic() - started_at, round_trip_s
            )
            self._rates[node_index] = max(self._rates.get(node_index, 0), round(rate))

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
        limit_s = await self._wait_until_overdue(requests, reference_count, byte_count)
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

    async def close(self) -> None:
        tasks = [*self._overdue_requests, self._scorer]
        await asyncio.gather(*(task for task in tasks if task is not None and task.cancel()), return_exceptions=True)

    async def _wait_until_overdue(self, requests: Requests, reference_count: int, byte_count: int) -> float:
        """Wait for the first ``reference_count`` requests, then up to the lag limit for the rest. Return that limit.

        A distant node also gets the time that its link needs for all that this process has sent to it.
        """
        started_at = time.monotonic()
        link_times_s = {
            index: self.view.estimate_link_time_s(index, self.link_meters[index].pending_bytes + byte_count)
            for index in requests
        }
        while len(requests) - len(pending := _list_pending_nodes(requests)) < reference_count:
            await asyncio.wait([requests[node] for node in pending], return_when=asyncio.FIRST_COMPLETED)
        limit_s = MIN_REQUEST_LAG_S + time.monotonic() - started_at
        if requests.keys() - pending <= {self.view.node_index}:
            limit_s += byte_count / MIN_LINK_BYTES_PER_S
        tick_count = 0
        while pending := _list_pending_nodes(requests):
            link_time_s = max((link_times_s[index] for index in pending - self.view.excluded_nodes), default=0)
            if (tick_count := tick_count + 1) > round((limit_s + link_time_s) / LAG_TICK_S):
                break
            await asyncio.wait(requests.values(), timeout=LAG_TICK_S)
        return limit_s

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
                self.suspect_node(node_index)


def _list_pending_nodes(requests: Requests) -> set[int]:
    return {node_index for node_index, request in requests.items() if not request.done()}
