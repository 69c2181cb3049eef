"""Measures the round trip to each node, once the pool has said that its regions are far apart."""

import asyncio
import math
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from coframe.client.node_order import Tiers, group_nodes

PROBES_PER_PASS = 3  # The first includes the handshakes.
SAMPLE_COUNT = 3 * PROBES_PER_PASS  # The least of these counts, so a pass during a transfer changes nothing.
PASS_INTERVAL_S = 300.0
INCOMPLETE_PASS_INTERVAL_S = 10.0  # While a node has never answered.
FIRST_PASS_TIMEOUT_S = 3.0


class NodeDistances:
    def __init__(self, send_probe: Callable[[str], Awaitable[bool]], node_urls: Sequence[str]) -> None:
        """``send_probe`` takes a node's URL, and returns whether the node answered."""
        self.is_measured = asyncio.Event()
        self._send_probe = send_probe
        self._samples: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))  # By URL.
        self._checking_nodes: Sequence[int] = []
        self._pass: asyncio.Task[None] | None = None
        self.set_node_urls(node_urls)

    def set_node_urls(self, node_urls: Sequence[str]) -> None:
        self._node_urls, self._next_pass_at = tuple(node_urls), -math.inf
        self._update_tiers()

    def record_checking_nodes(self, checking_nodes: Sequence[int]) -> None:
        """Take the nodes that a reply names. With none, the pool is in one data centre, and all nodes are equal."""
        if checking_nodes != self._checking_nodes:
            self._checking_nodes = checking_nodes
            self._update_tiers()
        is_due = checking_nodes and len(self._node_urls) > 1 and time.monotonic() >= self._next_pass_at
        if is_due and (self._pass is None or self._pass.done()):
            self._pass = asyncio.create_task(self._measure_nodes())

    async def wait_for_first_pass(self) -> None:
        """Return at once if the pool is in one data centre."""
        if self._pass is not None:
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_PASS_TIMEOUT_S):
                    await self.is_measured.wait()
            self.is_measured.set()
            self._update_tiers()

    def get_round_trip_s(self, node_index: int) -> float:
        return min(self._samples[self._node_urls[node_index]], default=math.inf)

    async def close(self) -> None:
        if self._pass is not None and self._pass.cancel():
            await asyncio.wait([self._pass])

    async def _measure_nodes(self) -> None:
        async def measure_node(url: str) -> None:
            for _ in range(PROBES_PER_PASS):
                started_at = time.monotonic()
                if not await self._send_probe(url):
                    return
                self._samples[url].append(time.monotonic() - started_at)

        await asyncio.gather(*map(measure_node, self._node_urls))
        is_complete = all(self._samples[url] for url in self._node_urls)
        self._next_pass_at = time.monotonic() + (PASS_INTERVAL_S if is_complete else INCOMPLETE_PASS_INTERVAL_S)
        self.is_measured.set()
        self._update_tiers()

    def _update_tiers(self) -> None:
        self.tiers: Tiers = (tuple(range(len(self._node_urls))),)
        self.upload_tiers: Tiers = self.tiers
        if self.is_measured.is_set() and self._checking_nodes:
            round_trips_s = list(map(self.get_round_trip_s, range(len(self._node_urls))))
            # Any other node would send the delta to both checking regions, and wait for both at each step.
            self.tiers, self.upload_tiers = group_nodes(round_trips_s), group_nodes(round_trips_s, self._checking_nodes)
