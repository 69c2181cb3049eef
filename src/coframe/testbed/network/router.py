"""Forwards IPv4 packets between the namespaces' TUN devices, so TCP's slow start and congestion control are real."""

import asyncio
import contextlib
import os
import random
import struct
import time
from collections import deque
from collections.abc import AsyncIterator, Sequence
from ipaddress import IPv4Address

from coframe.protocol.nodes import NodeAddress
from coframe.testbed.network.links import Conditions, DirectedLink, LinkTable
from coframe.testbed.network.namespaces import RUNNER_HOST

SEGMENT_BYTES = 1448
MIN_QUEUE_S = 0.05  # A link's queue holds one round trip, and at least this.
READ_BATCH_COUNT = 64
MAX_FRAME_BYTES = 1 << 17
# After the virtio header: the IP version and header length, the destination's first three bytes, and the TCP ports.
_HEADERS = struct.Struct("!10xB15xHBxHH")
_IPV4_WITHOUT_OPTIONS, _NETWORK_PREFIX = 0x45, int(IPv4Address(RUNNER_HOST)) >> 16


class PacketRouter:
    def __init__(self, addresses: Sequence[NodeAddress], regions: Sequence[str], devices: list[int], seed: int) -> None:
        self.links = LinkTable(regions)
        self._slow_links = LinkTable(regions)
        self._devices = devices
        self._regions: list[str | None] = [None, *sorted(set(regions))]  # By namespace.
        self._node_indices = {region: index for index, region in enumerate(regions)}  # Any node of each region.
        self._node_ports = {port for address in addresses for port in address.internal_ports}
        self._conditions = Conditions()
        self._generator = random.Random(seed)
        self._queues: dict[DirectedLink, deque[tuple[float, bytes]]] = {}

    def apply_conditions(self, conditions: Conditions) -> None:
        """A partition must consist of whole regions."""
        self._conditions = conditions
        self.links.apply_settings(conditions.links)
        self._slow_links.apply_settings(conditions.slow_links)

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        for index, device in enumerate(self._devices):
            asyncio.get_running_loop().add_reader(device, self._read_packets, index)
        yield

    def _read_packets(self, source_index: int) -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(READ_BATCH_COUNT):
                self._route_packet(source_index, os.read(self._devices[source_index], MAX_FRAME_BYTES))

    def _route_packet(self, source_index: int, packet: bytes) -> None:
        version, prefix, destination_index, *ports = _HEADERS.unpack_from(packet.ljust(_HEADERS.size))
        if (version, prefix) != (_IPV4_WITHOUT_OPTIONS, _NETWORK_PREFIX) or destination_index >= len(self._devices):
            return
        source, destination = self._regions[source_index], self._regions[destination_index]
        device, now = self._devices[destination_index], time.monotonic()
        if source is None or destination is None or (link := self.links.find_link(source, destination)) is None:
            os.write(device, packet)
            return
        is_between_nodes, counted_link = not self._node_ports.isdisjoint(ports), link
        is_cut = is_between_nodes and self._conditions.is_partitioned(
            self._node_indices[source], self._node_indices[destination]
        )
        if is_between_nodes and any({source, destination} == set(item.between) for item in self._conditions.slow_links):
            link = self._slow_links.find_link(source, destination) or link
        # A packet of N segments is lost N times as often, so TCP sees as many loss events as with an MTU of 1,500.
        is_lost = self._generator.random() < link.loss_fraction * max(1, len(packet) // SEGMENT_BYTES)
        if is_cut or is_lost or link.idle_at - now > max(MIN_QUEUE_S, 2 * link.delay_s):
            return
        counted_link.byte_count += 0 if link is counted_link else len(packet)
        queue = self._queues.setdefault(link, deque())
        queue.append((link.schedule_bytes(len(packet), now), packet))
        if len(queue) == 1:
            self._deliver_packets(queue, device)

    def _deliver_packets(self, queue: deque[tuple[float, bytes]], device: int) -> None:
        while queue and (remaining_s := queue[0][0] - time.monotonic()) <= 0:
            os.write(device, queue.popleft()[1])
        if queue:
            asyncio.get_running_loop().call_later(remaining_s, self._deliver_packets, queue, device)
