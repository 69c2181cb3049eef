"""A file operation that never returns counts as a storage failure, and its node names itself as slow."""

import asyncio
from threading import Event
from types import SimpleNamespace

from coframe.concurrency.tasks import run_until_first
from coframe.node.api import transfer_monitor
from coframe.node.transfers import UploadQueues, WorkerReport
from coframe.node.workers.core_worker import CoreWorker
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.health import PeerHealth
from tests.node.test_transfer_monitor import VIEW, RecordingControl


async def test_blocked_file_operation_is_reported_until_it_returns(monkeypatch):
    monkeypatch.setattr(transfer_monitor, "HUNG_OPERATION_S", 0.5)
    control, may_return = RecordingControl(), Event()
    monitor = transfer_monitor.TransferMonitor(
        control, SimpleNamespace(node_index=0, node_count=1), 0, PeerHealth(0, 1)
    )

    async def check_reports():
        operation = asyncio.create_task(run_disk_task(may_return.wait))
        while not (report := await control.reports.get()).has_failed:
            pass
        assert report.is_volume_hung
        operation.cancel()  # Its thread stays blocked.
        assert [(await control.reports.get()).has_failed for _ in range(2)] == [True, True]
        may_return.set()
        while (report := await control.reports.get()).has_failed:
            pass
        assert not report.is_volume_hung

    try:
        async with asyncio.timeout(30):
            await run_until_first(monitor.run(VIEW, lambda: 0), check_reports())
    finally:
        may_return.set()


def test_node_votes_only_against_itself_for_a_hung_volume():
    votes = []
    peers = SimpleNamespace(
        node_index=1, record_lag=votes.append, record_evidence=lambda *_: None, record_activity=lambda: None
    )
    worker = SimpleNamespace(_queues=UploadQueues(), peers=peers, _follower=SimpleNamespace(active=None))
    for node_index, is_hung in ((0, True), (1, False), (1, True)):
        CoreWorker._record_report(worker, WorkerReport(node_index, 0, {}, 0, True, is_volume_hung=is_hung))
    assert votes == [1]
