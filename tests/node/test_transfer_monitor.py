"""What an API worker reports of the time that it cost each site."""

import asyncio
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from coframe.concurrency.intervals import IntervalUnion
from coframe.concurrency.tasks import run_until_first
from coframe.node.api import request_waits
from coframe.node.api.request_waits import RequestWaits
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.state.round_view import CONTACT_TIMEOUT_S, RoundView
from coframe.node.transfers import WorkerReport
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs.health import PeerHealth

VIEW = SimpleNamespace(is_stalled=False, is_quiet=False, state=SimpleNamespace(round_number=1))


class RecordingControl:
    def __init__(self):
        self.reports = asyncio.Queue()

    @asynccontextmanager
    async def open_reply(self, _node_index, _path, report):
        self.reports.put_nowait(decode_message(encode_message(report), WorkerReport))
        yield


async def test_backoff_after_a_failure_of_the_node_counts_as_its_delay():
    control = RecordingControl()
    monitor = TransferMonitor(control, SimpleNamespace(node_index=0, node_count=1), 0, PeerHealth(0, 1))
    with suppress(UnavailableError), monitor.track_transfer(make_mocked_request("PUT", "/"), "site", 1, is_audit=True):
        raise UnavailableError("1 nodes can store a piece, expected 2")

    async def wait_for_delay():
        while (await control.reports.get()).delays_ms.get("site", 0) < 600:
            pass

    async with asyncio.timeout(10):
        await run_until_first(monitor.run(VIEW, lambda: 0), wait_for_delay())


async def test_report_with_the_rate_to_a_distant_node_is_sent():
    """The core worker takes a missing report for a stall, which extends the round."""
    control, health = RecordingControl(), PeerHealth(0, 2)
    health.adopt_view(replace(health.view, round_trips_ms=((0, 70), (70, 0))))
    with health.measure_transfer(1, 7_000_000):
        pass
    monitor = TransferMonitor(control, SimpleNamespace(node_index=0, node_count=2), 0, health)
    async with asyncio.timeout(10):
        report = await run_until_first(monitor.run(VIEW, lambda: 0), control.reports.get())
    assert dict(report.rates_bytes_per_s) == {1: pytest.approx(100_000_000, rel=0.9)}


@pytest.mark.parametrize(("contact_age_s", "is_stall_expected"), [(CONTACT_TIMEOUT_S, True), (90, False)])
async def test_request_from_before_a_long_pause_reports_no_stall(contact_age_s, is_stall_expected):
    """Its site has left, but it waits for the etcd member, which is catching up. A stall would extend the round."""
    control, view = RecordingControl(), RoundView(None, VIEW.state)
    view._contact_at -= contact_age_s
    monitor = TransferMonitor(control, SimpleNamespace(node_index=0, node_count=1), 0, PeerHealth(0, 1))
    with monitor.track_transfer(make_mocked_request("PUT", "/"), "site", 1):
        async with asyncio.timeout(10):
            report = await run_until_first(monitor.run(view, lambda: 0), control.reports.get())
    assert report.is_stalled == is_stall_expected


@pytest.mark.parametrize(
    ("expiry_times_s", "is_stall_expected"),
    [([7, 8, 9, 10], True), ([10, 10, 10], False), ([4, 10], False), ([3, 4, 5, 6], False)],
)
async def test_worker_that_keeps_shedding_connections_reports_a_stall(monkeypatch, expiry_times_s, is_stall_expected):
    """No request shows that those sites wait, so their audits would time out."""
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("coframe.node.api.transfer_monitor.time", clock)
    control, view = RecordingControl(), SimpleNamespace(**vars(VIEW), is_past_failover=False)
    monitor = TransferMonitor(control, SimpleNamespace(node_index=0, node_count=1), 0, PeerHealth(0, 1))
    for clock.now_s in expiry_times_s:
        monitor.record_expired_connection()
    clock.now_s = 10.0
    async with asyncio.timeout(10):
        report = await run_until_first(monitor.run(view, lambda: 0), control.reports.get())
    assert report.is_stalled == is_stall_expected


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 30), st.integers(0, 8))))
def test_overlapping_waits_count_once(intervals):
    union, covered = IntervalUnion(), set()
    for start, length in intervals:
        union.add_interval(start, start + length)
        covered.update(range(start, start + length))
        assert union.total_s == len(covered)


@pytest.mark.parametrize(("wait_s", "expected_s"), [(0.005, 0), (0.1, 100)])
def test_latency_of_a_healthy_node_does_not_add_up_in_a_long_request(monkeypatch, wait_s, expected_s):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(request_waits, "time", clock)
    waits, credited_s = RequestWaits(), 0.0
    for _ in range(1000):
        clock.now_s += 0.25
        waits.add_interval(clock.now_s - wait_s, clock.now_s)
        credited_s += sum(end - start for start, end in waits.take_intervals(0.25))
    assert credited_s == pytest.approx(expected_s)
