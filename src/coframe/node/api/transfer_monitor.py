"""Measures how long each site has waited for one API worker, so that the site gets that time back."""

import asyncio
import math
import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import structlog
from aiohttp import web
from msgspec.structs import replace

from coframe.concurrency.intervals import IntervalUnion
from coframe.concurrency.ticks import get_tick_delay
from coframe.concurrency.timing import (
    FAILOVER_S,
    FAILURE_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    QUIET_AFTER_S,
    QUIET_PAUSE_S,
    TICK_S,
)
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.api.interim_replies import InterimReplies
from coframe.node.api.request_waits import REQUEST_WAITS, RequestWaits
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.node.transfers import AnswerProgress, ReportSender, WorkerReport
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.file_io import get_oldest_operation_id
from coframe.storage.blobs.health import PeerHealth

# A request that waits less is not credited. Otherwise a site could collect time with many cheap requests.
MIN_CREDITED_WAIT_S = HEARTBEAT_INTERVAL_S
HUNG_OPERATION_S = FAILOVER_S

logger = structlog.get_logger()


class _HangDetector:
    """A hung volume raises no error. This counts report intervals, so a pause of the process is not a hang."""

    def __init__(self) -> None:
        self._operation_id: int | None = None
        self._interval_count = 0

    def detect_hang(self) -> bool:
        """Return whether one file operation has run for ``HUNG_OPERATION_S``. Call it once in each interval."""
        previous_id, self._operation_id = self._operation_id, get_oldest_operation_id()
        is_unchanged = previous_id is not None and previous_id == self._operation_id
        self._interval_count = self._interval_count + 1 if is_unchanged else 0
        if self._interval_count == (max_count := round(HUNG_OPERATION_S / HEARTBEAT_INTERVAL_S)):
            logger.error("blob_volume_hung", duration_s=HUNG_OPERATION_S)
        return self._interval_count >= max_count


@dataclass(eq=False)
class _Transfer:
    """A request in progress."""

    started_at: float
    body: RequestBody | None
    interim_replies: InterimReplies
    answer: AnswerProgress | None  # At the start of the request.
    waits: RequestWaits = field(default_factory=RequestWaits)


@dataclass
class _SiteDelay:
    """The time that this worker has cost one site in one round."""

    round_number: int
    waits: IntervalUnion = field(default_factory=IntervalUnion)
    failed_at: float | None = None  # Since then the site backs off, because the node failed its request.
    transfers: set[_Transfer] = field(default_factory=set)

    def credit_transfer(self, transfer: _Transfer) -> None:
        for interval in transfer.waits.take_intervals(MIN_CREDITED_WAIT_S):
            self.waits.add_interval(*interval)

    def credit_backoff(self, now: float) -> None:
        if self.failed_at is not None:
            self.waits.add_interval(self.failed_at, min(now, self.failed_at + FAILOVER_S))
            if now >= self.failed_at + FAILOVER_S:
                self.failed_at = None


class TransferMonitor:
    """Runs in each API worker, and reports to the controllers of all nodes."""

    def __init__(
        self,
        control: ControlClient,
        settings: NodeSettings,
        worker_index: int,
        health: PeerHealth,
        is_avoided: Callable[[], bool] = lambda: False,
    ) -> None:
        self._is_avoided = is_avoided
        self.should_shed_sites = False  # The volume is hung, and the other nodes can serve the sites.
        self._health = health
        self._sender = ReportSender(control, health)
        self._settings = settings
        self._worker_index = worker_index
        self._run_id = secrets.token_hex(8)
        self._has_failed = False
        # By participant and round: a request that names another round must not change the current round's total.
        self._sites: dict[tuple[str, int], _SiteDelay] = {}
        self._active_sites: dict[tuple[str, int], _SiteDelay] = {}  # Those with a request or a backoff in progress.
        self._round_number = 0
        self._first_expiry_at = self._last_expiry_at = -math.inf  # Of the present series of expired connections.

    def record_expired_connection(self) -> None:
        """The worker has closed a connection that it was too busy to accept. Its site is unknown."""
        now = time.monotonic()
        if now - self._last_expiry_at > FAILURE_TIMEOUT_S:
            self._first_expiry_at = now
        self._last_expiry_at = now

    def _is_shedding_connections(self, now: float) -> bool:
        """A worker that resumes from a pause closes its whole queue at once, and those sites have left it."""
        duration_s = self._last_expiry_at - self._first_expiry_at
        return now - self._last_expiry_at <= FAILURE_TIMEOUT_S and duration_s >= FAILURE_TIMEOUT_S

    @contextmanager
    def track_transfer(
        self,
        request: web.Request,
        participant: str,
        round_number: int,
        body: RequestBody | None = None,
        is_audit: bool = False,
        answer: AnswerProgress | None = None,
    ) -> Iterator[None]:
        """With ``is_audit``, a failure of the node also costs the site its backoff.

        An upload does not get that time back, because one site could use a failing node to delay the round's close.
        """
        now, key = time.monotonic(), (participant, round_number)
        site = self._active_sites[key] = self._sites.setdefault(key, _SiteDelay(round_number))
        transfer = _Transfer(now, body, InterimReplies(request, now), answer)
        site.credit_backoff(now)
        site.failed_at = None
        site.transfers.add(transfer)
        outer_waits = REQUEST_WAITS.get()
        REQUEST_WAITS.set(transfer.waits)
        try:
            yield
        except (RefusalError, OSError) as error:
            if is_node_failure(error):
                # An earlier round's report may be unreadable although the node can store.
                self._has_failed |= round_number >= self._round_number
                site.credit_backoff(time.monotonic())
                site.failed_at = time.monotonic() if is_audit else None
            raise
        finally:
            REQUEST_WAITS.set(outer_waits)
            site.transfers.discard(transfer)
            site.credit_transfer(transfer)

    async def run(self, view: RoundView, count_payloads: Callable[[], int]) -> None:
        node_index, hang_detector = self._settings.node_index, _HangDetector()
        active_at = reported_at = time.monotonic()
        while True:
            due_at = time.monotonic() + (delay_s := get_tick_delay(HEARTBEAT_INTERVAL_S))
            await asyncio.sleep(delay_s)
            self._adopt_round(view.state.round_number)
            is_volume_hung = hang_detector.detect_hang()
            self._has_failed |= is_volume_hung
            self.should_shed_sites = is_volume_hung and self._is_avoided()
            # The node's core worker takes silence for a stall, so it also gets the reports of an idle worker.
            is_shedding = self._is_shedding_connections(now := time.monotonic())
            is_active = bool(self._active_sites) or self._has_failed or is_shedding
            active_at = now if is_active or self._health.unreported_suspicions else active_at
            pause_s = QUIET_PAUSE_S if now - active_at > QUIET_AFTER_S and view.is_quiet else 0
            if pause_s and now - reported_at <= pause_s + TICK_S:
                continue
            reported_at = now
            for site in self._active_sites.values():
                for transfer in site.transfers:
                    # This process was saturated or paused for as long as its timer was late.
                    transfer.waits.add_interval(max(due_at, transfer.started_at), now)
                    # Behind a load balancer, only the idle timeout moves a site to another node.
                    if (transfer.body is None or transfer.body.idle_s == 0) and not self.should_shed_sites:
                        transfer.interim_replies.send_if_due(now)
            report = WorkerReport(
                node_index,
                self._worker_index,
                self._collect_delays(),
                count_payloads(),
                self._has_failed,
                is_active and (is_shedding or view.is_stalled) and not view.is_past_failover,
                self._run_id,
                self._round_number,
                is_volume_hung=is_volume_hung,
                suspected_nodes=tuple(self._health.unreported_suspicions),
                rates_bytes_per_s=tuple(self._health.take_rates().items()),
                pause_ms=round(1000 * pause_s),
                link_loads=self._health.list_link_loads(),
                answers=self._collect_answers(),
            )
            self._has_failed = False
            self._sender.send_report(report, range(self._settings.node_count) if is_active else [node_index])

    def _adopt_round(self, round_number: int) -> None:
        if round_number != self._round_number:
            self._round_number = round_number
            self._sites = {key: site for key, site in self._sites.items() if key in self._active_sites}

    def _collect_answers(self) -> dict[str, AnswerProgress]:
        return {
            participant: replace(item.answer, received_size=item.answer.received_size + item.body.received_size)
            for (participant, round_number), site in self._active_sites.items()
            for item in site.transfers
            if round_number == self._round_number and item.answer is not None and item.body is not None
        }

    def _collect_delays(self) -> dict[str, int]:
        delays_ms: dict[str, int] = {}
        for key, site in list(self._active_sites.items()):
            transfers = [item for item in site.transfers if item.body is None or item.body.idle_s < FAILURE_TIMEOUT_S]
            is_reported = transfers or site.failed_at is not None
            site.credit_backoff(time.monotonic())
            for transfer in site.transfers:
                site.credit_transfer(transfer)
            if is_reported and site.round_number == self._round_number:
                delays_ms[key[0]] = round(1000 * site.waits.total_s)
            if not site.transfers and site.failed_at is None:
                del self._active_sites[key]
                if site.round_number != self._round_number:
                    del self._sites[key]
        return delays_ms


def is_node_failure(error: RefusalError | OSError) -> bool:
    if isinstance(error, RefusalError):
        is_fault = error.reason in (Reason.STORAGE_FULL, Reason.UNAVAILABLE)
        return is_fault and not isinstance(error, InterruptedTransferError)
    return not isinstance(error, ConnectionError)
