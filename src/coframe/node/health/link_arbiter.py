"""Measures this node's links to the two regions of a congested link, and names the one to work without."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.node.detection.link_congestion import MIN_BACKLOG_S, MIN_RATE_GAIN, SLOW_START_ROUND_TRIP_COUNT, Link
from coframe.node.rounds.peers import Peers
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import Ping, ProbeWrite
from coframe.storage.blobs.peers import MIN_PEER_CHANNEL_COUNT, PeerGroup
from coframe.storage.blobs.placement import has_distant_regions

PROBE_SIZE = STRIPE_SIZE // 3
DISK_PROBE_SIZE = 4096
MIN_REPLACEMENT_BYTES_PER_S = PROBE_SIZE / MIN_BACKLOG_S  # On a slower link, a single chunk is a backlog.
PROBE_REQUEST_COUNT = 2 * MIN_PEER_CHANNEL_COUNT  # For each node, concurrently.
MIN_PROBE_S = 0.75 * FAILURE_TIMEOUT_S  # The link must stay congested for this long.
MAX_EXTRA_PROBE_S = FAILURE_TIMEOUT_S
RETRY_DELAY_S = 2 * FAILOVER_S  # After a measurement that found no faster link.

logger = structlog.get_logger()


class LinkArbiter:
    def __init__(self, peers: PeerGroup, heartbeats: Peers, round_view: RoundView) -> None:
        self._peers = peers
        self._heartbeats = heartbeats
        self._round_view = round_view
        self._detector = heartbeats.detector
        self._congestion = heartbeats.detector.congestion

    async def run(self) -> None:
        await run_until_first(self._follow_heartbeats(), self._arbitrate_links())

    async def _follow_heartbeats(self) -> None:
        heartbeats, detector = self._heartbeats, self._detector
        while True:
            await heartbeats.wait_for_change()
            previous, view = heartbeats.build_heartbeat(), heartbeats.get_health_view()
            if has_distant_regions(view):
                answering, round_number = heartbeats.get_answering_nodes(), self._round_view.state.round_number
                silent_nodes = detector.lost_at.keys() - answering.keys()
                self._congestion.update_state(view, answering, silent_nodes, round_number, time.monotonic())
                detector.record_stalls(answering, time.monotonic())
            else:  # Zones of one data centre can appear distant for the duration of a fault.
                self._congestion.clear_state()
            if heartbeats.build_heartbeat() != previous:
                heartbeats.changes.notify()

    async def _arbitrate_links(self) -> None:
        while True:
            await self._heartbeats.wait_for_change()
            for link in list(self._congestion.congested_links):
                view, now = self._heartbeats.get_health_view(), time.monotonic()
                # A region that has just returned must not displace one that works.
                has_returned = now - self._detector.isolated_at < SLOW_NODE_EXPIRY_S / 2
                answering = self._heartbeats.get_answering_nodes().keys()
                is_first = view.node_index == min(answering & view.list_region_nodes(view.get_region(view.node_index)))
                regions = self._congestion.list_replacement_peers(view, answering, link, now)
                if is_first and regions and not has_returned:
                    await self._arbitrate_link(link, regions)

    async def _arbitrate_link(self, link: Link, regions: Sequence[str]) -> None:
        view, congestion = self._heartbeats.get_health_view(), self._congestion
        nodes = [index for index in self._heartbeats.get_answering_nodes() if view.get_region(index) in regions]
        body, started_at = memoryview(bytes(PROBE_SIZE)), time.monotonic()
        slow_start_s = SLOW_START_ROUND_TRIP_COUNT * max(map(view.get_round_trip_s, nodes), default=0)
        min_duration_s = max(MIN_PROBE_S, HEARTBEAT_INTERVAL_S + slow_start_s)
        writable_regions: set[str] = set()

        async def probe_disk(node_index: int) -> NoReturn:
            """Bytes that wait for a disk are a backlog too, and a faster link to that disk would gain nothing."""
            while True:
                sent_at = time.monotonic()
                with suppress(RefusalError):
                    await self._peers.send_request(node_index, ProbeWrite(), body[:DISK_PROBE_SIZE])
                    if time.monotonic() - sent_at < min_duration_s:
                        writable_regions.add(view.get_region(node_index))
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

        async def send_probes(node_index: int) -> NoReturn:
            while True:
                try:
                    await self._peers.send_request(node_index, Ping(), body)
                except RefusalError:
                    await asyncio.sleep(TICK_S)

        async def compare_rates() -> bool:
            """Return False if the link is still congested, and no other is much faster."""
            congested_rate = 0
            while (elapsed_s := time.monotonic() - started_at) < min_duration_s + MAX_EXTRA_PROBE_S:
                if link not in congestion.congested_links:
                    return True
                congested_rate = max(congested_rate, congestion.congested_links[link])
                rates = dict.fromkeys(regions, 0)
                for load in self._peers.health.list_link_loads():
                    if load.node_index in nodes and view.get_region(load.node_index) in writable_regions:
                        rates[view.get_region(load.node_index)] += load.bytes_per_s
                kept_region = max(regions, key=rates.__getitem__)
                min_rate = max(MIN_RATE_GAIN * congested_rate, MIN_REPLACEMENT_BYTES_PER_S)
                if elapsed_s >= min_duration_s and rates[kept_region] > min_rate:
                    [region] = link - {kept_region}
                    logger.warning("region_bypassed", region=region, link_bytes_per_s=congested_rate, own_rates=rates)
                    congestion.bypass_region(region, self._round_view.state.round_number, time.monotonic())
                    self._heartbeats.changes.notify()
                    return True
                await asyncio.sleep(TICK_S)
            fields = {"own_rates": rates, "slow_disk_regions": sorted(set(regions) - writable_regions)}
            logger.info("congested_link_kept", regions=sorted(link), link_bytes_per_s=congested_rate, **fields)
            return False

        probes = (send_probes(index) for index in nodes for _ in range(PROBE_REQUEST_COUNT))
        is_resolved = await run_until_first(compare_rates(), *map(probe_disk, nodes), *probes)
        await asyncio.sleep(HEARTBEAT_INTERVAL_S if is_resolved else RETRY_DELAY_S)
