"""What the API workers report to the controllers of all nodes about the sites that they serve."""

import asyncio
import math
import time
from collections.abc import Iterable

from msgspec import field

from coframe.concurrency.tasks import start_task
from coframe.concurrency.timing import (
    FAILOVER_S,
    FAILURE_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    REPORT_LIFETIME_S,
    SLOW_NODE_EXPIRY_S,
)
from coframe.node.control import ControlClient
from coframe.protocol.encoding import MAX_INTEGER, Count, Message
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs.health import PeerHealth
from coframe.storage.blobs.link_meter import LinkLoad

WORKER_REPORT_PATH = "/worker-report"
CORE_WORKER_INDEX = MAX_INTEGER


class AnswerProgress(Message, frozen=True):
    exchange_index: Count
    received_size: Count  # Including the request's offset.


class WorkerReport(Message, frozen=True):
    """For one ``run_id`` and ``round_number``, no value of ``delays_ms`` decreases."""

    node_index: Count
    worker_index: Count
    delays_ms: dict[str, Count]  # For each site that is sending or backing off: its delay so far in its round.
    waiter_count: Count  # The payloads that wait for an upload permit or arrive.
    has_failed: bool  # Since the previous report, the node could not store what a site sent.
    is_stalled: bool = False  # As in a heartbeat, which the node does not send while its core worker is down.
    run_id: str = ""  # Changes when the worker restarts.
    round_number: Count = 0
    lost_workers: tuple[Count, ...] = ()  # From the core worker: the API workers that are silent or have restarted.
    is_volume_hung: bool = False  # A file operation of the worker's blob store does not return. Implies ``has_failed``.
    suspected_nodes: tuple[Count, ...] = ()  # Evidence for the failure detector of the worker's node, like the rates.
    rates_bytes_per_s: tuple[tuple[Count, Count], ...] = ()  # With the node index: a message's dict keys are strings.
    pause_ms: Count = 0  # The worker is quiet, and its next report is due this much later than usual.
    link_loads: tuple[LinkLoad, ...] = ()
    answers: dict[str, AnswerProgress] = field(default_factory=dict)  # By site. Only a timeout's message uses it.


class ReportSender:
    def __init__(self, control: ControlClient, health: PeerHealth) -> None:
        self._health = health
        self._control = control
        self._receiving_nodes: set[int] = set()

    def send_report(self, report: WorkerReport, node_indices: Iterable[int]) -> None:
        """The delays are totals, so a node that is still receiving a report can skip this one."""
        for node_index in set(node_indices) - self._receiving_nodes:
            self._receiving_nodes.add(node_index)
            start_task(self._send_to_node(node_index, report))

    async def _send_to_node(self, node_index: int, report: WorkerReport) -> None:
        try:
            async with (
                asyncio.timeout(REPORT_LIFETIME_S + self._health.view.estimate_link_time_s(node_index, 0)),
                self._control.open_reply(node_index, WORKER_REPORT_PATH, report),
            ):
                pass
        except (UnavailableError, TimeoutError):
            pass
        finally:
            self._receiving_nodes.discard(node_index)


class UploadQueues:
    """The core worker's copy of each API worker's newest report: its time, and its count of payloads."""

    def __init__(self) -> None:
        self._counts: dict[tuple[int, int], tuple[float, int]] = {}  # By node and worker, with the report's time.
        self._runs: dict[tuple[int, int], tuple[str, float]] = {}  # The run ID, and when it replaced an earlier one.

    def record_report(self, report: WorkerReport, now: float) -> None:
        if report.worker_index != CORE_WORKER_INDEX:
            self._counts[report.node_index, report.worker_index] = now + report.pause_ms / 1000, report.waiter_count
        key = report.node_index, report.worker_index
        if self._runs.setdefault(key, (report.run_id, -math.inf))[0] != report.run_id:
            self._runs[key] = report.run_id, now

    def has_api_worker(self, node_index: int, now: float) -> bool:
        """Return whether an API worker of the node, which serves its API port and its peer port, has just reported."""
        return any(
            index == node_index and now - at <= FAILURE_TIMEOUT_S for (index, _), (at, _) in self._counts.items()
        )

    async def report_silent_workers(self, sender: ReportSender, node_index: int, node_count: int) -> None:
        """Report a stall while an API worker of this node is silent, for at most ``SLOW_NODE_EXPIRY_S``.

        Its sites wait for it, although the node sends heartbeats and its other workers pass the sites' probes.
        """
        resumed_at = -math.inf
        while True:
            started_at = time.monotonic()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            if (now := time.monotonic()) - started_at > FAILOVER_S:
                resumed_at = now  # The peers have counted this process's pause as the node's loss.
            silences_s = {
                worker: now - max(at, resumed_at)
                for (index, worker), (at, _) in self._counts.items()
                if index == node_index
            }
            is_stalled = any(REPORT_LIFETIME_S < silence_s < SLOW_NODE_EXPIRY_S for silence_s in silences_s.values())
            lost_workers = tuple(
                worker
                for worker, silence_s in silences_s.items()
                if FAILURE_TIMEOUT_S < silence_s < SLOW_NODE_EXPIRY_S
                or now - self._runs.get((node_index, worker), ("", -math.inf))[1] < REPORT_LIFETIME_S
            )
            if is_stalled or lost_workers:
                report = WorkerReport(
                    node_index, CORE_WORKER_INDEX, {}, 0, False, is_stalled, lost_workers=lost_workers
                )
                sender.send_report(report, range(node_count))

    def count_payloads(self, node_indices: Iterable[int], now: float) -> dict[int, int]:
        totals = dict.fromkeys(node_indices, 0)
        for (index, _), (reported_at, count) in self._counts.items():
            if index in totals and now - reported_at <= FAILURE_TIMEOUT_S:
                totals[index] += count
        return totals
