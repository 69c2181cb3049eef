"""What an API worker reports of the time that it cost each site."""

import asyncio
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

from aiohttp.test_utils import make_mocked_request

from coframe.concurrency.tasks import run_until_first
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.protocol.errors import UnavailableError


class RecordingControl:
    def __init__(self):
        self.reports = asyncio.Queue()

    @asynccontextmanager
    async def open_reply(self, _node_index, _path, report):
        self.reports.put_nowait(report)
        yield


async def test_backoff_after_a_failure_of_the_node_counts_as_its_delay():
    control = RecordingControl()
    monitor = TransferMonitor(control, SimpleNamespace(node_index=0, node_count=1), 0)
    with suppress(UnavailableError), monitor.track_transfer(make_mocked_request("PUT", "/"), "site", 1, is_audit=True):
        raise UnavailableError("1 nodes can store a piece, expected 2")

    async def wait_for_delay():
        while (await control.reports.get()).delays_ms.get("site", 0) < 600:
            pass

    async with asyncio.timeout(10):
        await run_until_first(monitor.run(SimpleNamespace(is_stalled=False), lambda: 0), wait_for_delay())
