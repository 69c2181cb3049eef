"""Measures how long each site has waited for one API worker, so that the site gets that time back."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from aiohttp import web

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.api.interim_replies import InterimReplies
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.node.transfers import ReportSender, TransferReport
from coframe.protocol.errors import Reason, RefusalError


@dataclass(eq=False)
class _Transfer:
    """A request in progress."""

    started_at: float
    initial_lag_s: float
    body: RequestBody | None
    interim_replies: InterimReplies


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
        self._sender = ReportSender(control)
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
        transfer = _Transfer(now, self._lag_s, body, InterimReplies(request, now))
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

    async def run(self, view: RoundView, count_payloads: Callable[[], int]) -> None:
        while True:
            while not await self._changes.wait_until(
                lambda: self._active_sites or self._has_failed, HEARTBEAT_INTERVAL_S
            ):
                # The node's core worker takes silence for a stall.
                idle_report = TransferReport(self._settings.node_index, self._worker_index, {}, 0, False)
                self._sender.send_report(idle_report, [self._settings.node_index])
            started_at = time.monotonic()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._lag_s += max(0.0, time.monotonic() - started_at - HEARTBEAT_INTERVAL_S)
            report = TransferReport(
                self._settings.node_index,
                self._worker_index,
                self._collect_delays(),
                count_payloads(),
                self._has_failed,
                view.is_stalled,
            )
            self._has_failed = False
            for site in self._active_sites.values():
                for transfer in site.transfers:
                    if transfer.body is None or transfer.body.idle_s == 0:
                        transfer.interim_replies.send_if_due(time.monotonic())
            self._sender.send_report(report, range(self._settings.node_count))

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


def _is_node_failure(error: RefusalError | OSError) -> bool:
    if isinstance(error, RefusalError):
        is_fault = error.reason in (Reason.STORAGE_FULL, Reason.UNAVAILABLE)
        return is_fault and not isinstance(error, InterruptedTransferError)
    return not isinstance(error, ConnectionError)
