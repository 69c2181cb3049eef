"""Which nodes reach each other. Two followers do not use their etcd link until the leader fails, so it is probed."""

import asyncio
import ssl
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from itertools import combinations
from typing import NamedTuple

from coframe.concurrency.name_lookups import resolve_host
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.node_directory import NodeDirectory
from coframe.node.rounds.peers import Peers
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import CoframeError
from coframe.protocol.status import NodeStatus
from coframe.storage.blobs.messages import Ping
from coframe.storage.blobs.placement import has_distant_regions

LINKS_PATH = "/links"
PROBE_TIMEOUT_S = FAILURE_TIMEOUT_S  # Covers one retransmission of a SYN.
REPORT_TIMEOUT_S = PROBE_TIMEOUT_S + FAILURE_TIMEOUT_S
REPORT_INTERVAL_S = 5.0  # Between two background probes, while the answering nodes are the same and all ports answer.
POLL_INTERVAL_S = 1.0


class LinkReport(Message, frozen=True):
    unreachable_ports: tuple[tuple[Count, Count], ...]  # Each has a node index and a port.


class BrokenLink(NamedTuple):
    source_index: int
    target_index: int
    port: int | None  # None if the source did not report its links.

    def describe_failure(self) -> str:
        if self.port is None:
            return f"Node {self.source_index} has not reported whether it reaches the other nodes."
        return f"Node {self.source_index} cannot reach port {self.port} of node {self.target_index}."


async def probe_links(runtime: NodeRuntime, reachable_nodes: Collection[int]) -> LinkReport:
    """``reachable_nodes`` answer this node's heartbeats. Their other internal ports are probed."""
    # The supervisor and etcd use TLS even if ``settings.tls`` is false.
    context = runtime.peer_client_ssl_context or NodeDirectory(runtime.directory).create_node_client_context()

    async def list_unreachable_ports(node_index: int) -> list[tuple[int, int]]:
        address = runtime.settings.nodes[node_index]
        if node_index not in reachable_nodes:
            return [(node_index, address.control_port)]
        probes = {
            address.peer_port: _answers_ping(runtime, node_index),
            address.supervisor_port: _completes_handshake(address.host, address.supervisor_port, context),
            address.etcd_peer_port: _completes_handshake(address.host, address.etcd_peer_port, context),
        }
        results = await asyncio.gather(*probes.values())
        return [(node_index, port) for port, is_reachable in zip(probes, results, strict=True) if not is_reachable]

    indices = [index for index in range(runtime.settings.node_count) if index != runtime.settings.node_index]
    results = await asyncio.gather(*map(list_unreachable_ports, indices))
    return LinkReport(tuple(item for items in results for item in items))


async def _answers_ping(runtime: NodeRuntime, node_index: int) -> bool:
    return bool(await runtime.blobs.peers.query_nodes(Ping(), [node_index], timeout_s=PROBE_TIMEOUT_S))


async def _completes_handshake(host: str, port: int, context: ssl.SSLContext) -> bool:
    """A TCP connection alone proves nothing, since a proxy accepts it before it reaches its target."""

    async def connect_address(address: str) -> bool:
        with suppress(OSError):
            (await asyncio.open_connection(address, port, ssl=context, server_hostname=host))[1].transport.abort()
            return True
        return False

    attempts: list[asyncio.Task[bool]] = []
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            attempts += [asyncio.create_task(connect_address(address)) for _, address in await resolve_host(host)]
            while not any(attempt.done() and attempt.result() for attempt in attempts):
                if not (pending := [attempt for attempt in attempts if not attempt.done()]):
                    return False
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            return True
    except OSError:
        return False
    finally:
        for attempt in attempts:
            attempt.cancel()


class LinkMonitor:
    """A probe takes two round trips, or its timeout. So between distant regions it runs ahead of the requests."""

    def __init__(self, runtime: NodeRuntime, peers: Peers) -> None:
        self._runtime, self._peers = runtime, peers
        self._report: LinkReport | None = None

    async def run(self) -> None:
        probed_nodes, due_at, loop = None, 0.0, asyncio.get_running_loop()
        while True:
            nodes = self._peers.get_answering_nodes().keys()
            if not has_distant_regions(self._peers.get_health_view()):
                self._report = probed_nodes = None
            elif nodes != probed_nodes or loop.time() >= due_at:
                self._report, probed_nodes = await probe_links(self._runtime, nodes), nodes
                has_failure = any(index in nodes for index, _ in self._report.unreachable_ports)
                due_at = loop.time() + (0 if has_failure else REPORT_INTERVAL_S)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def fetch_report(self) -> LinkReport:
        return self._report or await probe_links(self._runtime, self._peers.get_answering_nodes().keys())


async def fetch_link_report(control: ControlClient, node_index: int, timeout_s: float) -> LinkReport | None:
    with suppress(CoframeError, TimeoutError):
        async with asyncio.timeout(timeout_s):
            return await control.call(node_index, LINKS_PATH, LinkReport)
    return None


def list_broken_links(reports: Mapping[int, LinkReport | None]) -> list[BrokenLink]:
    """Return the broken links among the nodes of ``reports``. None stands for a node that did not answer."""
    links: list[BrokenLink] = []
    for source_index, report in reports.items():
        ports = report.unreachable_ports if report else [(index, None) for index in reports if index != source_index]
        links += [BrokenLink(source_index, index, port) for index, port in ports if index in reports]
    return links


def count_link_margin(nodes: Sequence[NodeStatus], broken_links: Collection[BrokenLink]) -> int:
    """Return how many available nodes may fail, whichever they are, and leave a majority that all reach each other."""
    indices, majority = [node.index for node in nodes if node.is_available], len(nodes) // 2 + 1

    def has_connected_majority(remaining: Sequence[int]) -> bool:
        return any(
            not any(link.source_index in subset and link.target_index in subset for link in broken_links)
            for subset in combinations(remaining, majority)
        )

    return sum(all(map(has_connected_majority, combinations(indices, size))) for size in range(majority, len(indices)))
