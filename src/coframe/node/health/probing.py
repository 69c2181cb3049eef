"""Measures the peers' links and disks between writes: finds a slow node before a site waits for it, and its recovery.

Each probe is compared with the same probe to a reference peer, so a saturated pool or a slow link of this node names no
peer. A probe grows only while its result is unclear, so a very slow node gets few bytes.
"""

import asyncio
import itertools
import math
from contextlib import suppress
from typing import NamedTuple

from coframe.concurrency.tasks import map_concurrently
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, MIN_REQUEST_LAG_S, PROBE_INTERVAL_S, SLOW_NODE_EXPIRY_S
from coframe.node.rounds.peers import Peers
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import Ping, ProbeWrite
from coframe.storage.blobs.peers import PeerGroup

# The smallest probe uses only the link. The others are also written to the disk.
PROBE_SIZES = (16 << 10, STRIPE_SIZE // 24, STRIPE_SIZE // 4, STRIPE_SIZE, 2 * STRIPE_SIZE)
WRITE_PROBE_INDEX = 2
WRITE_PROBE_PERIOD = round(2 * SLOW_NODE_EXPIRY_S / PROBE_INTERVAL_S)  # In passes. Other passes use the smallest size.
SLOW_TIME_FACTOR = 3.0
RECOVERY_TIME_FACTOR = 2.0
CLEAR_EXCESS_S = PROBE_INTERVAL_S / 20
UNCLEAR_EXCESS_S = CLEAR_EXCESS_S / 10
CONFIRMATION_COUNT = 3
MAX_PROBE_TIME_S = 2.5 * PROBE_INTERVAL_S
IDLE_TIME_FACTOR = 4  # After a failed recovery probe, the node gets none for this many times its duration.


class Comparison(NamedTuple):
    time_s: float  # Beyond what its link may need.
    reference_s: float

    def get_excess(self, factor: float) -> float:
        return self.time_s - factor * self.reference_s


class PeerProber:
    def __init__(self, peers: PeerGroup, heartbeats: Peers) -> None:
        self._peers = peers
        self._heartbeats = heartbeats
        self._suspected_nodes = heartbeats.detector.probed_nodes
        self._pass_counts: dict[int, int] = {}
        self._idle_until: dict[int, float] = {}

    async def run(self) -> None:
        for pass_number in itertools.count(-1):
            await asyncio.sleep(PROBE_INTERVAL_S)
            await self.probe_slow_nodes()
            await self.find_slow_nodes(WRITE_PROBE_INDEX if pass_number % WRITE_PROBE_PERIOD == 1 else 0)

    async def find_slow_nodes(self, size_index: int) -> None:
        peers = self._peers
        nodes, reference_count = self._list_working_peers(), peers.fault_tolerance
        if len(nodes) <= reference_count:
            # A majority needs all of them, unless the link of a node that was slow earlier is now the faster one.
            nodes, size_index = [index for index in peers.list_live_nodes() if index != peers.node_index], 0
        if len(nodes) <= reference_count:
            return
        times: dict[int, float] = {}

        async def measure_node(node_index: int) -> None:
            with suppress(RefusalError):
                times[node_index] = await self._measure_probe(node_index, size_index)

        # Larger probes would share this node's link, but the smallest need not wait for those to other slow nodes.
        await map_concurrently(measure_node, nodes, 1 if size_index else len(nodes))
        # With this node, the reference and the peers that are faster form a majority.
        ranking = sorted(times, key=times.__getitem__)

        def recover_references() -> None:
            for node_index in self._suspected_nodes.intersection(ranking[:reference_count]):
                self._heartbeats.clear_suspicion(node_index)

        # After its own link was slow or cut, a node suspects more than a minority, and its votes would elect nobody.
        if len(self._suspected_nodes) > reference_count:
            recover_references()

        async def check_node(node_index: int) -> None:
            reference_index = ranking[reference_count - 1]
            first = self._build_comparison(node_index, size_index, times[node_index], times[reference_index])
            # In a bare majority no stripe has a reference, so a publication waits for this result.
            is_urgent = reference_index in self._suspected_nodes
            with suppress(RefusalError):
                if await self._confirm_slowness(node_index, reference_index, size_index, first, is_urgent):
                    self._heartbeats.record_evidence([node_index], {})
                    recover_references()

        slow_nodes, has_round_trip = self._list_slow_nodes(), self._heartbeats.detector.has_round_trip
        candidates = [index for index in ranking[reference_count:] if index not in slow_nodes and has_round_trip(index)]
        await map_concurrently(check_node, candidates, 1 if size_index else len(nodes))

    async def probe_slow_nodes(self) -> None:
        """A node has recovered when it has passed one probe of each size in a row."""
        peers, loop = self._peers, asyncio.get_running_loop()
        references = self._list_working_peers() or [peers.node_index]
        for node_index in sorted(self._suspected_nodes):
            if loop.time() >= self._idle_until.get(node_index, 0):
                pass_count = self._pass_counts.pop(node_index, 0)
                with suppress(RefusalError):
                    time_s = await self._measure_probe(node_index, pass_count)
                    # The node passes if the reference takes longer, and a slow reference must not delay its own check.
                    reference_s = await self._measure_probe(
                        references[pass_count % len(references)], pass_count, time_s + MIN_REQUEST_LAG_S
                    )
                    result = self._build_comparison(node_index, pass_count, time_s, reference_s)
                    if result.get_excess(RECOVERY_TIME_FACTOR) > CLEAR_EXCESS_S:
                        self._idle_until[node_index] = loop.time() + IDLE_TIME_FACTOR * min(
                            result.time_s, PROBE_INTERVAL_S
                        )
                    elif pass_count + 1 < len(PROBE_SIZES):
                        self._pass_counts[node_index] = pass_count + 1
                    else:
                        self._heartbeats.clear_suspicion(node_index)

    def _list_slow_nodes(self) -> set[int]:
        return self._suspected_nodes | self._heartbeats.get_excluded_nodes()

    def _list_working_peers(self) -> list[int]:
        excluded_nodes = {self._peers.node_index, *self._list_slow_nodes()}
        return [node_index for node_index in self._peers.list_live_nodes() if node_index not in excluded_nodes]

    async def _confirm_slowness(
        self, node_index: int, reference_index: int, size_index: int, result: Comparison, is_urgent: bool
    ) -> bool:
        """With ``is_urgent``, a repetition ends once it has failed. The first probe still outlasts a short pause."""
        failure_count = 0
        while (excess_s := result.get_excess(SLOW_TIME_FACTOR)) > UNCLEAR_EXCESS_S:
            if excess_s > CLEAR_EXCESS_S:
                if (failure_count := failure_count + 1) == CONFIRMATION_COUNT:
                    return True
                await asyncio.sleep(CLEAR_EXCESS_S)  # One pause of the peer's process must not fail all repetitions.
            elif (size_index := size_index + 1) == len(PROBE_SIZES):
                break
            result = await self._compare_nodes(node_index, reference_index, size_index, is_urgent)
        return False

    async def _compare_nodes(
        self, node_index: int, reference_index: int, size_index: int, is_urgent: bool
    ) -> Comparison:
        if is_urgent:
            reference_s = await self._measure_probe(reference_index, size_index)
            max_time_s = MIN_REQUEST_LAG_S - self._build_comparison(node_index, size_index, 0, reference_s).get_excess(
                SLOW_TIME_FACTOR
            )
            time_s = await self._measure_probe(node_index, size_index, max_time_s)
            return self._build_comparison(node_index, size_index, time_s, reference_s)
        time_s = await self._measure_probe(node_index, size_index)
        return self._build_comparison(
            node_index, size_index, time_s, await self._measure_probe(reference_index, size_index)
        )

    def _build_comparison(self, node_index: int, size_index: int, time_s: float, reference_s: float) -> Comparison:
        link_s = self._heartbeats.get_health_view().estimate_link_time_s(node_index, PROBE_SIZES[size_index])
        is_timed_out = time_s >= MAX_PROBE_TIME_S + link_s and reference_s < MAX_PROBE_TIME_S
        return Comparison(math.inf if is_timed_out else time_s - link_s, reference_s)

    async def _measure_probe(self, node_index: int, size_index: int, max_time_s: float = math.inf) -> float:
        """Return the duration beyond one round trip, or the timeout if the probe reaches it."""
        size, loop, view = PROBE_SIZES[size_index], asyncio.get_running_loop(), self._heartbeats.get_health_view()
        body, request = allocate_buffer(min(size, STRIPE_SIZE)), ProbeWrite() if size_index else Ping()
        body[:] = bytes(len(body))
        timeout_s = (MAX_PROBE_TIME_S if size_index else FAILURE_TIMEOUT_S) + view.estimate_link_time_s(
            node_index, size
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s := min(max_time_s, timeout_s)):
                started_at = loop.time()
                for _ in range(size // len(body)):
                    await self._peers.send_request(node_index, request, body)
                return max(0.0, loop.time() - started_at - view.get_round_trip_s(node_index))
        return timeout_s
