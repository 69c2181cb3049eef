"""Measures how long each upload in progress has waited for the coordinator, so that a site gets that time back."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from coframe.concurrency.tasks import Notifier, start_task
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.protocol.encoding import Count, Message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.blobs import BodyReader

TRANSFER_PATH = "/transfers"
SAMPLE_INTERVAL_S = 0.1
SAMPLES_PER_REPORT = 3
REPORT_TIMEOUT_S = 1.0
IDLE_TIMEOUT_S = 2.0  # A transfer whose site has sent nothing for this long is not in progress.


class TransferReport(Message, frozen=True):
    node_index: Count
    delays_ms: dict[str, Count]  # By participant, for the transfers in progress.
    has_failed: bool  # Since the previous report, the node could not store what a site sent.


class InterruptedTransferError(UnavailableError):
    """A transfer ended for a reason that is not a fault of the coordinator."""


@dataclass(eq=False)
class Transfer:
    participant: str
    delay_s: float = 0.0
    reading_since: float | None = None  # None while the coordinator, and not the site, owes the next step.

    async def observe_read(self, read_body: BodyReader, buffer: memoryview, timeout_s: float) -> int:
        self.reading_since = self.reading_since or time.monotonic()
        try:
            byte_count = await read_body(buffer, timeout_s)
        except EOFError:
            self.reading_since = None
            raise
        if byte_count:
            self.reading_since = None
        return byte_count


@dataclass
class TransferMonitor:
    """Runs in each API worker, and reports to the controllers of all nodes."""

    control: ControlClient
    settings: NodeSettings
    _has_failed: bool = False
    _transfers: set[Transfer] = field(default_factory=set)
    _changes: Notifier = field(default_factory=Notifier)

    @contextmanager
    def track_transfer(self, participant: str) -> Iterator[Transfer]:
        transfer = Transfer(participant)
        self._transfers.add(transfer)
        self._changes.notify()
        try:
            yield transfer
        except RefusalError as error:
            is_fault = error.reason in (Reason.STORAGE_FULL, Reason.UNAVAILABLE)
            self._has_failed |= is_fault and not isinstance(error, InterruptedTransferError)
            raise
        finally:
            self._transfers.discard(transfer)

    async def run(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._transfers or self._has_failed)
            for _ in range(SAMPLES_PER_REPORT):
                started_at = time.monotonic()
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                elapsed_s = time.monotonic() - started_at
                # A late timer means that this process was saturated or paused, which delayed every transfer.
                for transfer in self._transfers:
                    is_reading = transfer.reading_since is not None
                    transfer.delay_s += max(0.0, elapsed_s - SAMPLE_INTERVAL_S) if is_reading else elapsed_s
            report = TransferReport(self.settings.node_index, self._collect_delays(), self._has_failed)
            self._has_failed = False
            if report.delays_ms or report.has_failed:
                for node_index in range(self.settings.node_count):
                    start_task(self._send_report(node_index, report))

    def _collect_delays(self) -> dict[str, int]:
        delays_ms: dict[str, int] = {}
        for transfer in self._transfers:
            if transfer.reading_since is None or time.monotonic() - transfer.reading_since < IDLE_TIMEOUT_S:
                delay_ms = round(1000 * transfer.delay_s)
                delays_ms[transfer.participant] = max(delay_ms, delays_ms.get(transfer.participant, 0))
        return delays_ms

    async def _send_report(self, node_index: int, report: TransferReport) -> None:
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(REPORT_TIMEOUT_S), self.control.open_reply(node_index, TRANSFER_PATH, report):
                pass
