"""Returns a slow node to service once it keeps up again. No site's write waits for the trial."""

import asyncio
import random
from contextlib import suppress

from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.errors import RefusalError
from coframe.storage.blobs.layout import STRIPE_SIZE
from coframe.storage.blobs.messages import ProbeWrite
from coframe.storage.blobs.peers import PeerGroup

PROBE_INTERVAL_S = 2.0
RECOVERY_PROBE_SIZES = (STRIPE_SIZE // 24, STRIPE_SIZE // 4, STRIPE_SIZE, STRIPE_SIZE)  # A very slow node gets little.
RECOVERY_TIME_FACTOR = 2.0
RECOVERY_MARGIN_S = 0.1  # For a node that is further away than the reference.
MAX_PROBE_TIME_S = 5.0


class RecoveryProber:
    """A node has recovered when it has passed one probe of each size in a row."""

    def __init__(self, peers: PeerGroup) -> None:
        self._peers = peers
        self._pass_counts: dict[int, int] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            await self.probe_slow_nodes()

    async def probe_slow_nodes(self) -> None:
        peers = self._peers
        await peers.lag.refresh_slow_nodes()
        slow_nodes = peers.lag.get_slow_nodes()
        references = [node for node in peers.list_live_nodes() if node not in {peers.node_index, *slow_nodes}]
        for node_index in slow_nodes:
            pass_count = self._pass_counts.pop(node_index, 0)
            with suppress(RefusalError, TimeoutError):
                if node_index < peers.node_count:
                    nodes = node_index, random.choice(references or [peers.node_index])
                    size = RECOVERY_PROBE_SIZES[pass_count]
                    time_s, reference_s = [await self._measure_write(node, size) for node in nodes]
                    if time_s > RECOVERY_TIME_FACTOR * reference_s + RECOVERY_MARGIN_S:
                        continue
                    if pass_count + 1 < len(RECOVERY_PROBE_SIZES):
                        self._pass_counts[node_index] = pass_count + 1
                        continue
                await peers.lag.mark_recovered(node_index)

    async def _measure_write(self, node_index: int, size: int) -> float:
        body, loop = allocate_buffer(size), asyncio.get_running_loop()
        body[:] = bytes(size)
        started_at = loop.time()
        async with asyncio.timeout(MAX_PROBE_TIME_S):
            await self._peers.send_request(node_index, ProbeWrite(), body)
        return loop.time() - started_at
