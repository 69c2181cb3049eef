"""Measures how long each upload in progress has waited for the coordinator, so that a site gets that time back."""

import asyncio
import math
import re
import statistics
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from aiohttp import web

from coframe.concurrency.tasks import Notifier, start_task
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.node.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.routing import INTERIM_INTERVAL_HEADER

TRANSFER_PATH = "/transfers"
MIN_EXCESS_COUNT = 4
INTERIM_REPLY = b"HTTP/1.1 102 Processing\r\n\r\n"


class TransferReport(Message, frozen=True):
    node_index: Count
    worker_index: Count
    delays_ms: dict[str, Count]  # By participant, for the transfers in progress.
    waiter_count: Count  # The sites that wait for an upload permit.
    has_failed: bool  # Since the previous report, the node could not store what a site sent.
    is_stalled: bool = False  # As in a heartbeat, which the node does not send while its core worker is down.


@dataclass(eq=False)
class _Transfer:
    participant: str
    started_at: float  # Earlier by the delay of the same upload's earlier requests.
    initial_lag_s: float
    body: RequestBody | None
    request: web.Request
    interim_interval_s: float
    replied_at: float

    def send_interim_reply(self, now: float) -> None:
        """Tell the site that the node, and not the connection, delays its request. It then sends nothing twice."""
        if now - self.replied_at >= self.interim_interval_s and (self.body is None or self.body.idle_s == 0):
            self.replied_at = now
            if (transport := self.request.transport) is not None and not transport.is_closing():
                transport.write(INTERIM_REPLY)


class TransferMonitor:
    """Runs in each API worker, and reports to the controllers of all nodes."""

    def __init__(self, control: ControlClient, settings: NodeSettings, worker_index: int) -> None:
        self._control = control
        self._settings = settings
        self._worker_index = worker_index
        self._has_failed = False
        self._lag_s = 0.0  # By which this process's timers were late, because it was saturated or paused.
        self._transfers: set[_Transfer] = set()
        self._upload_delays: dict[str, tuple[int, float]] = {}  # The round, and the delay of its ended requests.
        self._changes = Notifier()

    @contextmanager
    def track_transfer(
        self, request: web.Request, participant: str, body: RequestBody | None = None, upload_round: int | None = None
    ) -> Iterator[None]:
        """The delays of the requests with the same ``upload_round`` add up."""
        earlier_round, earlier_s = self._upload_delays.get(participant, (0, 0.0))
        started_at = time.monotonic() - (earlier_s if earlier_round == upload_round else 0.0)
        interval = request.headers.get(INTERIM_INTERVAL_HEADER, "")
        interval_s = int(interval) if re.fullmatch("[1-9][0-9]?", interval) else math.inf
        transfer = _Transfer(participant, started_at, self._lag_s, body, request, interval_s, time.monotonic())
        self._transfers.add(transfer)
        self._changes.notify()
        try:
            yield
        except RefusalError as error:
            is_fault = error.reason in (Reason.STORAGE_FULL, Reason.UNAVAILABLE)
            self._has_failed |= is_fault and not isinstance(error, InterruptedTransferError)
            raise
        finally:
            self._transfers.discard(transfer)
            if upload_round is not None:
                self._upload_delays[participant] = upload_round, self._measure_delay(transfer, time.monotonic())

    async def run(self, view: RoundView, count_waiters: Callable[[], int]) -> None:
        while True:
            await self._changes.wait_until(lambda: self._transfers or self._has_failed)
            started_at = time.monotonic()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._lag_s += max(0.0, time.monotonic() - started_at - HEARTBEAT_INTERVAL_S)
            report = TransferReport(
                self._settings.node_index,
                self._worker_index,
                self._collect_delays(),
                count_waiters(),
                self._has_failed,
                view.is_stalled,
            )
            self._has_failed = False
            for transfer in self._transfers:
                transfer.send_interim_reply(time.monotonic())
            for node_index in range(self._settings.node_count):
                start_task(self._send_report(node_index, report))

    def _measure_delay(self, transfer: _Transfer, now: float) -> float:
        sender_s = transfer.body.get_wait_time(now) if transfer.body else 0.0
        return now - transfer.started_at - max(0.0, sender_s - (self._lag_s - transfer.initial_lag_s))

    def _collect_delays(self) -> dict[str, int]:
        delays_ms: dict[str, int] = {}
        now = time.monotonic()
        for transfer in self._transfers:
            if transfer.body is None or transfer.body.idle_s < FAILURE_TIMEOUT_S:
                delay_ms = round(1000 * self._measure_delay(transfer, now))
                delays_ms[transfer.participant] = max(delay_ms, delays_ms.get(transfer.participant, 0))
        return delays_ms

    async def _send_report(self, node_index: int, report: TransferReport) -> None:
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(REPORT_LIFETIME_S), self._control.open_reply(node_index, TRANSFER_PATH, report):
                pass


class UploadQueues:
    """The core worker's copy of how many sites wait for each node."""

    def __init__(self) -> None:
        self._counts: dict[tuple[int, int], tuple[float, int]] = {}  # By node and worker, with the report's time.

    def record_report(self, report: TransferReport, now: float) -> None:
        self._counts[report.node_index, report.worker_index] = now, report.waiter_count

    def is_backlogged(self, node_index: int, working_nodes: Collection[int], now: float) -> bool:
        totals = dict.fromkeys((node_index, *working_nodes), 0)
        for (index, _), (reported_at, count) in self._counts.items():
            if index in totals and now - reported_at <= FAILURE_TIMEOUT_S:
                totals[index] += count
        own_count = totals.pop(node_index)
        return bool(totals) and own_count > 1.5 * statistics.median_high(totals.values()) + MIN_EXCESS_COUNT
