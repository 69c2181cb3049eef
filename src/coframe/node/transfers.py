"""Measures how long each upload in progress has waited for the coordinator, so that a site gets that time back."""

import asyncio
import math
import re
import statistics
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from aiohttp import web

from coframe.concurrency.tasks import Notifier, start_task
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.node.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.routing import INTERIM_INTERVAL_HEADER

TRANSFER_PATH = "/transfers"
MIN_EXCESS_COUNT = 4
INTERIM_REPLY = b"HTTP/1.1 102 Processing\r\n\r\n"


class TransferReport(Message, frozen=True):
    node_index: Count
    worker_index: Count
    delays_ms: dict[str, Count]  # For each site that is sending or backing off: its delay so far in its round.
    waiter_count: Count  # The sites that wait for an upload permit.
    has_failed: bool  # Since the previous report, the node could not store what a site sent.
    is_stalled: bool = False  # As in a heartbeat, which the node does not send while its core worker is down.


def get_interim_interval(request: web.Request) -> int | None:
    """Return the seconds between interim replies, or None if the peer on this connection did not ask for any."""
    is_direct = INTERIM_INTERVAL_HEADER.lower() in request.headers.get("Connection", "").lower()
    interval = request.headers.get(INTERIM_INTERVAL_HEADER, "")
    return int(interval) if is_direct and re.fullmatch("[1-9][0-9]?", interval) else None


@dataclass(eq=False)
class _Transfer:
    """A request in progress."""

    started_at: float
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


@dataclass
class _SiteDelay:
    """The time that this worker has cost one site in one round."""

    round_number: int
    ended_s: float = 0.0  # Of the requests and backoffs that have ended.
    failed_at: float | None = None  # Since then the site backs off, because the node failed its request.
    transfers: set[_Transfer] = field(default_factory=set)

    def measure_backoff(self, now: float) -> float:
        return 0.0 if self.failed_at is None else min(now - self.failed_at, FAILOVER_S)

    def end_backoff(self, now: float) -> None:
        self.ended_s, self.failed_at = self.ended_s + self.measure_backoff(now), None


class TransferMonitor:
    """Runs in each API worker, and reports to the controllers of all nodes."""

    def __init__(self, control: ControlClient, settings: NodeSettings, worker_index: int) -> None:
        self._control = control
        self._settings = settings
        self._worker_index = worker_index
        self._has_failed = False
        self._lag_s = 0.0  # By which this process's timers were late, because it was saturated or paused.
        self._sites: dict[str, _SiteDelay] = {}
        self._active_sites: dict[str, _SiteDelay] = {}  # Those with a request or a backoff in progress.
        self._changes = Notifier()

    @contextmanager
    def track_transfer(
        self,
        request: web.Request,
        participant: str,
        round_number: int,
        body: RequestBody | None = None,
        is_audit: bool = False,
    ) -> Iterator[None]:
        """With ``is_audit``, a failure of the node also costs the site its backoff.

        An upload does not get that time back, because one site could use a failing node to delay the round's close.
        """
        now = time.monotonic()
        if (site := self._sites.get(participant)) is None or site.round_number != round_number:
            site = self._sites[participant] = _SiteDelay(round_number)
        interval_s = get_interim_interval(request) or math.inf
        transfer = _Transfer(now, self._lag_s, body, request, interval_s, now)
        site.end_backoff(now)
        site.transfers.add(transfer)
        self._active_sites[participant] = site
        self._changes.notify()
        try:
            yield
        except (RefusalError, OSError) as error:
            if _is_node_failure(error):
                self._has_failed = True
                site.failed_at = time.monotonic() if is_audit else None
            raise
        finally:
            site.transfers.discard(transfer)
            # Otherwise a site could collect time with many cheap requests, and abandon its audit at no cost.
            if (delay_s := self._measure_delay(transfer, time.monotonic())) >= HEARTBEAT_INTERVAL_S:
                site.ended_s += delay_s

    async def run(self, view: RoundView, count_waiters: Callable[[], int]) -> None:
        while True:
            await self._changes.wait_until(lambda: self._active_sites or self._has_failed)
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
            for site in self._active_sites.values():
                for transfer in site.transfers:
                    transfer.send_interim_reply(time.monotonic())
            for node_index in range(self._settings.node_count):
                start_task(self._send_report(node_index, report))

    def _measure_delay(self, transfer: _Transfer, now: float) -> float:
        sender_s = transfer.body.get_wait_time(now) if transfer.body else 0.0
        return max(0.0, now - transfer.started_at - max(0.0, sender_s - (self._lag_s - transfer.initial_lag_s)))

    def _collect_delays(self) -> dict[str, int]:
        delays_ms: dict[str, int] = {}
        now = time.monotonic()
        for participant, site in list(self._active_sites.items()):
            transfers = [item for item in site.transfers if item.body is None or item.body.idle_s < FAILURE_TIMEOUT_S]
            if transfers or site.failed_at is not None:
                current_s = max((self._measure_delay(transfer, now) for transfer in transfers), default=0.0)
                delays_ms[participant] = round(1000 * (site.ended_s + site.measure_backoff(now) + current_s))
            if site.measure_backoff(now) >= FAILOVER_S:
                site.end_backoff(now)
            if not site.transfers and site.failed_at is None:
                del self._active_sites[participant]
        return delays_ms

    async def _send_report(self, node_index: int, report: TransferReport) -> None:
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(REPORT_LIFETIME_S), self._control.open_reply(node_index, TRANSFER_PATH, report):
                pass


def _is_node_failure(error: RefusalError | OSError) -> bool:
    if isinstance(error, RefusalError):
        is_fault = error.reason in (Reason.STORAGE_FULL, Reason.UNAVAILABLE)
        return is_fault and not isinstance(error, InterruptedTransferError)
    return not isinstance(error, ConnectionError)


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
