"""Distinguishes a failed node from a busy one by comparing its readiness probe with the other nodes' probes."""

import asyncio
import math
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus

import aiohttp

from coframe.client.http_session import NETWORK_ERRORS, create_session
from coframe.client.node_distances import NodeDistances
from coframe.client.replies import decode_reply
from coframe.concurrency.retries import RetryPolicy
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.releases import RELEASE_HEADER
from coframe.protocol.rounds import Refusal
from coframe.protocol.routing import AVOID_NODES_HEADER, CHECKING_NODES_HEADER, parse_node_indices

PROBE_TARGET = "/ready"
DISTANCE_TARGET = "/health"  # The node answers it without any I/O.
PROBE_REUSE_S = 0.3
PROBE_TIMEOUT_S = 10.0
FIRST_PROBE_TIMEOUT_S = 1.5
LATE_PROBE_DELAY_S = 0.1  # With its handshakes, the probe of a node that is 35 ms farther away takes this much longer.
POLL_PROBE_INTERVAL_S = 2.0  # Between the probes of a ready node on which a site has only long polls.
IDLE_PROBE_INTERVAL_S = 5.0  # The same, while the site is idle.
RECOVERY_PROBE_POLICY = RetryPolicy(1.0, 8.0, growth_factor=1.5, jitter_fraction=0.5)
GRACE_PERIOD_S = 0.6
IDLE_GRACE_PERIOD_S = 5.0
LATENCY_FACTOR = 4
ADVICE_MARGIN_S = 1.0  # Advice outlasts the interval between probes by this much, so that the next reply renews it.
# A probe that succeeded after this long shows a saturated node, for SATURATION_LIFETIME_S.
MIN_SATURATED_LATENCY_S = GRACE_PERIOD_S
SATURATION_LIFETIME_S = 20.0
SATURATION_TIMEOUT_S = 6.0


@dataclass
class _NodeState:
    url: str
    avoided_until: float = -math.inf
    probe: asyncio.Task[bool] | None = None
    probe_ended_at: float = -math.inf
    next_probe: asyncio.TimerHandle | None = None
    is_suspected: bool = False
    failure_count: int = 0  # Of consecutive probes.
    progress_at: float = -math.inf  # When the node last accepted bytes of an upload.
    unreachable_at: float = -math.inf  # When a probe last got no HTTP reply.
    saturated_at: float = -math.inf  # When a probe last got a late reply.


class NodeMonitor:
    """All clients of a site share one monitor, so a node gets at most one probe of that site at a time."""

    def __init__(self, identity: PoolIdentity, proxy: str | None = None, no_proxy: str = "") -> None:
        self._create_session = partial(create_session, identity, proxy, no_proxy)
        self._session: aiohttp.ClientSession | None = None
        self._nodes = [_NodeState(url) for url in identity.node_urls]
        self._node_count = len(self._nodes)
        self._refusal_messages: dict[str, str] = {}  # By URL, if its last probe was refused.
        self.is_idle = False  # Whether the site waits for a round or trains, so that a late failover costs little.
        self.distances = NodeDistances(self._is_answering, identity.node_urls)

    def get_node_urls(self) -> list[str]:
        return [node.url for node in self._nodes[: self._node_count]]

    def set_node_urls(self, urls: Sequence[str]) -> None:
        """The state of a removed node stays, for the requests that are still on it."""
        self._nodes += map(_NodeState, urls[len(self._nodes) :])
        self._node_count = len(urls)
        for node_index, (node, url) in enumerate(zip(self._nodes, urls, strict=False)):
            node.url = url
            if node.failure_count:  # A removed node has no background probe.
                self.suspect_node(node_index)
        self.distances.set_node_urls(urls)

    async def close(self) -> None:
        await self.distances.close()
        for node in self._nodes:
            if node.next_probe is not None:
                node.next_probe.cancel()
        probes = [node.probe for node in self._nodes if node.probe is not None]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)
        if self._session is not None:
            await self._session.close()

    def is_suspected(self, node_index: int) -> bool:
        """Return whether the node's last probe failed. Such a node is probed in the background until it is ready."""
        return self._nodes[node_index].is_suspected

    def get_probe_refusals(self) -> dict[str, str]:
        """Return by node URL why each node that has refused its last probe is not ready."""
        messages = {url: self._refusal_messages.get(url + PROBE_TARGET) for url in self.get_node_urls()}
        return {url: message for url, message in messages.items() if message}

    def is_avoided(self, node_index: int) -> bool:
        """Return whether the pool has just named the node as slow or lost."""
        return time.monotonic() < self._nodes[node_index].avoided_until

    def get_saturation_timeout(self) -> float:
        """Return the time to add to a long poll's timeouts while all nodes are saturated: a failover only adds load.

        A minority that pauses or is slow adds nothing.
        """
        oldest_at = min(node.saturated_at for node in self._nodes[: self._node_count])
        is_saturated = self._node_count > 1 and time.monotonic() - oldest_at < SATURATION_LIFETIME_S
        return SATURATION_TIMEOUT_S if is_saturated else 0.0

    def record_advice(self, reply_headers: Mapping[str, str]) -> None:
        for node_index in parse_node_indices(reply_headers.get(AVOID_NODES_HEADER, "")):
            if node_index < self._node_count:
                self._nodes[node_index].avoided_until = time.monotonic() + self._get_poll_interval() + ADVICE_MARGIN_S
        if RELEASE_HEADER in reply_headers:  # Otherwise a proxy has answered.
            self.distances.record_checking_nodes(parse_node_indices(reply_headers.get(CHECKING_NODES_HEADER, "")))

    def suspect_node(self, node_index: int) -> None:
        node = self._nodes[node_index]
        node.is_suspected = True
        if node.next_probe is None:
            delay_s = RECOVERY_PROBE_POLICY.compute_delay(max(1, node.failure_count))
            node.next_probe = asyncio.get_running_loop().call_later(delay_s, self._start_probe, node_index)

    async def suspect_late_nodes(self, preferred_index: int) -> None:
        """Probe all nodes, and suspect those that are not ready soon after the first, until their probes succeed.

        A command has no time to measure the distances. It so starts on a near node, and waits for no lost one.
        """
        probes = [self._start_probe(index) for index in range(self._node_count)]
        with suppress(TimeoutError):
            async with asyncio.timeout(FIRST_PROBE_TIMEOUT_S):
                while not any(probe.done() and probe.result() for probe in probes):
                    if not (pending := [probe for probe in probes if not probe.done()]):
                        return
                    await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait([probes[preferred_index]], timeout=LATE_PROBE_DELAY_S)
            for index, probe in enumerate(probes):
                if not probe.done():
                    self.suspect_node(index)

    def has_recovered(self, node_index: int, since: float) -> bool:
        """Return whether the node is ready but was unreachable after ``since``, so that it may have rebooted."""
        node = self._nodes[node_index]
        return node.unreachable_at > since and not node.is_suspected

    def record_progress(self, node_index: int) -> None:
        self._nodes[node_index].progress_at = time.monotonic()

    async def detect_failure(
        self,
        node_index: int,
        grace_period_s: float = GRACE_PERIOD_S,
        extra_timeout_s: float = 0.0,
        is_poll: bool = False,
    ) -> bool:
        """Return True if the node is not ready while another node is.

        If no node is ready, the cause is an election, the client's own link or general overload, and a failover
        would only discard the bytes that were already sent. ``extra_timeout_s`` applies only to an unanswered probe.
        """
        if not self._needs_probe(node_index, is_poll) or (self.is_idle and await self._wait_for_readiness(node_index)):
            return False
        probe = self._start_probe(node_index)
        await asyncio.wait([probe], timeout=grace_period_s)
        if probe.done() and probe.result():
            return False
        started_at = time.monotonic()
        if (ready_index := await self._wait_for_other_node(node_index, probe)) is None:
            return False
        latency_s = time.monotonic() - started_at
        if probe.done() and not probe.result():
            # After an election, the nodes do not all become ready at the same instant.
            await asyncio.sleep(min(grace_period_s, 1.1 * PROBE_REUSE_S))
            probe = self._start_probe(node_index)
        deadline = time.monotonic() + grace_period_s + extra_timeout_s + LATENCY_FACTOR * latency_s
        deadline += (saturation_s := self.get_saturation_timeout() if is_poll else 0.0)
        while not probe.done() and (remaining_s := deadline - time.monotonic()) > 0:
            if self.is_avoided(node_index) and not saturation_s:
                return True
            self._start_probe(ready_index)  # Its reply says when the pool has given up on the node.
            await asyncio.wait([probe], timeout=min(remaining_s, PROBE_REUSE_S / 2))
        if probe.done() and probe.result():
            return False
        if not probe.done() and time.monotonic() - self._nodes[node_index].progress_at < GRACE_PERIOD_S:
            return False  # The probe is queued behind the transfers that the node still serves.
        self.suspect_node(node_index)
        return True

    def _get_poll_interval(self) -> float:
        return IDLE_PROBE_INTERVAL_S if self.is_idle else POLL_PROBE_INTERVAL_S

    def _needs_probe(self, node_index: int, is_poll: bool) -> bool:
        """While no node is ready, only the background probes run: their backoff lets an overloaded pool recover."""
        if all(node.failure_count for node in self._nodes[: self._node_count]):
            return False
        node = self._nodes[node_index]
        is_recently_ready = not node.is_suspected and time.monotonic() - node.probe_ended_at < self._get_poll_interval()
        return not (is_poll and is_recently_ready and not self.is_avoided(node_index))

    async def _wait_for_readiness(self, node_index: int) -> bool:
        """Return whether the node is ready within IDLE_GRACE_PERIOD_S.

        A probe of the other nodes costs each a handshake. From all sites at once, those would delay the next probes.
        """
        deadline, probe = time.monotonic() + IDLE_GRACE_PERIOD_S, self._start_probe(node_index)
        await asyncio.wait([probe], timeout=IDLE_GRACE_PERIOD_S)
        if probe.done() and not probe.result():
            await asyncio.sleep(deadline - time.monotonic())
        return probe.done() and not self.is_suspected(node_index)

    async def _wait_for_other_node(self, node_index: int, own_probe: asyncio.Task[bool]) -> int | None:
        """Return the first other node that is ready; None if none is, or if ``own_probe`` succeeds first."""
        indices = {self._start_probe(index): index for index in range(self._node_count) if index != node_index}
        pending = {own_probe, *indices}
        while pending - {own_probe}:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if own_probe in done and own_probe.result():
                return None
            if ready := [indices[probe] for probe in done if probe.result()]:
                return ready[0]
        return None

    def _start_probe(self, node_index: int) -> asyncio.Task[bool]:
        """Return the running probe, a very recent one, or a new one."""
        node = self._nodes[node_index]
        if node.probe is None or (node.probe.done() and time.monotonic() - node.probe_ended_at > PROBE_REUSE_S):
            node.probe = asyncio.create_task(self._send_probe(node_index))
        return node.probe

    async def _fetch_status(self, url: str) -> int | None:
        """Return None if no reply arrives."""
        if self._session is None:
            self._session = self._create_session()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S), self._session.get(url, allow_redirects=False) as response:
                self.record_advice(response.headers)
                content = await response.read()  # An unread body would close the connection.
        except NETWORK_ERRORS:
            self._refusal_messages.pop(url, None)
            return None
        self._refusal_messages.pop(url, None)
        if response.status >= HTTPStatus.BAD_REQUEST:
            with suppress(RefusalError):
                self._refusal_messages[url] = decode_reply(response.status, response.headers, content, Refusal).message
        return response.status

    async def _is_answering(self, node_url: str) -> bool:
        return await self._fetch_status(node_url + DISTANCE_TARGET) == 200

    async def _send_probe(self, node_index: int) -> bool:
        node, started_at = self._nodes[node_index], time.monotonic()
        is_ready = (status := await self._fetch_status(node.url + PROBE_TARGET)) == 200
        if status is None:
            node.unreachable_at = time.monotonic()
        elif time.monotonic() - started_at >= MIN_SATURATED_LATENCY_S:
            node.saturated_at = time.monotonic()
        node.probe_ended_at, node.is_suspected = time.monotonic(), False
        node.failure_count = 0 if is_ready else node.failure_count + 1
        if node.next_probe is not None:
            node.next_probe.cancel()
            node.next_probe = None
        if not is_ready and node_index < self._node_count:
            self.suspect_node(node_index)
        return is_ready
