"""Divides the iterations of an API worker's event loop between the members' requests and the readiness probes."""

import asyncio

# Probes, peers and etcd would otherwise wait for a whole burst, and the node would count as slow.
REQUESTS_PER_ITERATION = 2
PROBES_PER_EXTRA_REQUEST = 4  # They take about as long as one signed request.


class RequestSlots:
    """A probe never waits. Instead it lets further requests start, so probes get at most half of the time."""

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(REQUESTS_PER_ITERATION)
        self._probe_count = 0
        self._extra_count = 0  # Slots beyond REQUESTS_PER_ITERATION. Each is used once.

    async def wait_for_slot(self) -> None:
        await self._slots.acquire()
        asyncio.get_running_loop().call_soon(self._release_slot)

    def record_probe(self) -> None:
        self._probe_count += 1
        if self._probe_count % PROBES_PER_EXTRA_REQUEST == 0 and self._slots.locked():
            self._extra_count += 1
            self._slots.release()

    def _release_slot(self) -> None:
        if self._extra_count:
            self._extra_count -= 1
        else:
            self._slots.release()
