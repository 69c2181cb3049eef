"""How nodes agree that one of them is slow, and how its work moves to the others."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from coframe.node.balancing import compute_excess_counts, select_balanced_nodes, select_deficits
from coframe.node.control import ControlClient
from coframe.node.detection import detector
from coframe.node.detection.heartbeats import Heartbeat
from coframe.node.rounds import peers
from coframe.node.settings import read_settings
from coframe.node.state import round_view
from coframe.node.transfers import CORE_WORKER_INDEX, WORKER_REPORT_PATH, UploadQueues, WorkerReport
from coframe.protocol.health import HealthView, NodeState
from coframe.protocol.rounds import Verdict
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, start_api_pool


@pytest.mark.parametrize(
    ("votes", "expected"),
    [
        ({0: (4,), 1: (4,), 2: (4,), 3: (), 4: (0, 1, 2, 3)}, {4}),
        ({0: (3, 4), 1: (3, 4), 2: (3, 4), 3: (), 4: ()}, {3, 4}),
        ({0: (), 1: (), 2: (2,), 3: (), 4: ()}, {2}),
        ({0: (4,), 1: (4,), 2: (), 3: (), 4: ()}, set()),
        ({index: (index,) for index in range(5)}, set()),
        ({0: (2,), 1: (2,), 2: (2,)}, set()),
    ],
)
def test_node_is_slow_only_if_a_majority_works_without_it(votes, expected):
    available = {index: Heartbeat(True, False, True, suspected_nodes=nodes) for index, nodes in votes.items()}
    assert detector.select_excluded_nodes(available, majority=3) == expected


@pytest.mark.parametrize(
    ("payload_counts", "pending_counts", "verdict_counts", "expected"),
    [
        ((60, 6, 0), (0, 0, 0), (0, 0, 0), (38, -16, -22)),
        ((300, 280, 260), (0, 0, 0), (0, 0, 0), (0, 0, -20)),
        ((3, 0, 0), (0, 0, 0), (0, 0, 0), (0, -1, -1)),
        ((20, 20, 20), (30, 0, 0), (0, 0, 0), (20, -10, -10)),
        ((50, 50, 50), (0, 0, 0), (16, 48, 48), (20, -10, -10)),
    ],
)
def test_backlog_is_shared_by_speed(payload_counts, pending_counts, verdict_counts, expected):
    slots = [
        SimpleNamespace(node_index=node_index, verdict=verdict)
        for counts, verdict in ((pending_counts, None), (verdict_counts, Verdict(None)), ((0, 0, 0, 99), None))
        for node_index, count in enumerate(counts)
        for _ in range(count)
    ]
    assert compute_excess_counts(dict(enumerate(payload_counts)), slots) == dict(enumerate(expected))


@pytest.mark.parametrize(
    ("round_trip_ms", "payload_counts", "expected"),
    [(250, (40, 50, 45), {0, 1}), (250, (40, 50, 10), {0, 1, 2}), (0, (40, 50, 45), {0, 1, 2})],
)
def test_sites_move_to_a_distant_region_only_for_a_far_shorter_queue(round_trip_ms, payload_counts, expected):
    rows = tuple(tuple(round_trip_ms * (first != second) for second in "aab") for first in "aab")
    view = HealthView(0, (NodeState.HEALTHY,) * 3, (*"aab",), rows)
    assert select_balanced_nodes(dict(enumerate(payload_counts)), view).keys() == expected


def test_site_moves_only_to_a_node_with_a_much_shorter_queue():
    excess_counts, payload_counts = {0: 30, 1: -10, 2: -20}, {0: 80, 1: 41, 2: 40}
    assert select_deficits(excess_counts, payload_counts, 0, 4) == (0, 0, 20, 0)


def test_payload_counts_add_up_over_the_workers_and_expire():
    queues = UploadQueues()
    for node_index, worker_index in ((0, 0), (0, 1), (2, 0)):
        queues.record_report(WorkerReport(node_index, worker_index, {}, 5, False), now=0)
    assert queues.count_payloads(range(2), now=0) == {0: 10, 1: 0}
    assert queues.count_payloads(range(2), now=60) == {0: 0, 1: 0}


@pytest.mark.parametrize(("stalled_nodes", "expected"), [({1}, {1}), ({1, 2}, set())])
def test_sites_leave_a_stalled_node_only_for_a_majority_that_is_not(stalled_nodes, expected):
    settings = SimpleNamespace(node_index=0, node_count=3, majority=2)
    group = peers.Peers(settings, None, SimpleNamespace(has_contact=True, is_stalled=False), None)
    group.detector.replies = {
        index: Heartbeat(True, False, True, is_stalled=index in stalled_nodes) for index in (1, 2)
    }
    assert group.get_impaired_nodes(includes_stalled=True) == expected
    assert group.get_impaired_nodes(includes_stalled=False) == set()


def test_node_is_avoided_for_lack_of_an_api_worker_only_once_it_has_had_one():
    settings = SimpleNamespace(node_index=0, node_count=3, majority=2)
    group = peers.Peers(settings, None, SimpleNamespace(has_contact=True, is_stalled=False), None)
    group.detector.replies[1], results = Heartbeat(True, False, True), []
    for has_api_worker in (False, True, False, None, False):  # None stands for a restart.
        reply = Heartbeat(True, False, True, has_api_worker=has_api_worker)
        group.detector.record_reply(2, None if has_api_worker is None else reply, 0, 0)
        results.append(group.get_impaired_nodes(includes_stalled=False))
    assert results == [set(), set(), {2}, set(), set()]


@pytest.mark.parametrize(("delays_s", "expected"), [((0, 0, 3600), (2,)), ((0.2, 0.2, 0.2), ())])
async def test_node_lags_only_behind_a_majority(monkeypatch, delays_s, expected):
    monkeypatch.setattr(peers, "MIN_LAG_S", 0.01)
    settings = SimpleNamespace(node_index=0, node_count=3, majority=2)
    group = peers.Peers(settings, None, SimpleNamespace(has_contact=True, is_stalled=False), None)
    tasks = {index: asyncio.create_task(asyncio.sleep(delay_s)) for index, delay_s in enumerate(delays_s)}
    await group.detect_lag(tasks, tolerance_s=0)
    tasks[2].cancel()
    assert group.build_heartbeat().suspected_nodes == expected


async def test_only_recent_lag_is_a_vote_beyond_the_largest_minority(monkeypatch):
    monkeypatch.setattr(peers, "MIN_LAG_S", 0.01)
    settings = SimpleNamespace(node_index=0, node_count=3, majority=2)
    group = peers.Peers(settings, None, SimpleNamespace(has_contact=True, is_stalled=False), None)
    tasks = {index: asyncio.create_task(asyncio.sleep(3600 * (index == 2))) for index in range(3)}
    await group.detect_lag(tasks, tolerance_s=0)
    tasks[2].cancel()
    group.record_evidence([1], {})
    assert group.build_heartbeat().suspected_nodes == (1, 2)
    monkeypatch.setattr(detector, "RECENT_LAG_S", 0)
    assert group.build_heartbeat().suspected_nodes == (1,)
    group.clear_suspicion(1)
    assert group.build_heartbeat().suspected_nodes == (2,)


async def test_slow_node_loses_its_sites_and_etcd_leadership_until_it_recovers(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool, asyncio.timeout(120):
        (site,) = await pool.enroll_members("site")
        payload = os.urandom(PAYLOAD_SIZE)
        commitment = build_commitment(site, await pool.open_round(), payload)
        slow_index = await pool.cluster.find_etcd_leader()
        directory = pool.cluster.get_node_directory(slow_index)
        runtime = SimpleNamespace(
            settings=(settings := read_settings(directory.path)),
            peer_client_ssl_context=directory.create_node_client_context() if settings.tls else None,
            peer_token=directory.load_secrets().peer_token,
        )
        report = WorkerReport(slow_index, CORE_WORKER_INDEX, {}, 0, False, suspected_nodes=(slow_index,))

        async def is_left_by_site():
            site.connection.node_index = slow_index
            await site.get_round()
            await asyncio.sleep(0.05)
            return site.connection.node_index != slow_index

        async with ControlClient(runtime) as control:
            while await pool.cluster.find_etcd_leader() in (slow_index, None) or not await is_left_by_site():
                await control.call(slow_index, WORKER_REPORT_PATH, None, report)
        assert (await site.submit_payload(commitment, payload)).receipt is not None
        while await is_left_by_site():
            pass


def test_node_reports_full_disks_only_after_a_majority_has_been_available(monkeypatch) -> None:
    clock, view = SimpleNamespace(now_s=0.0), SimpleNamespace(has_contact=False, is_stalled=False)
    monkeypatch.setattr(peers, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    group = peers.Peers(SimpleNamespace(node_index=0, node_count=1, majority=1), None, view, None)
    for has_contact, has_capacity, expected in (
        *(2 * [(False, False, False)]),
        (True, False, False),
        (True, False, True),
        (True, True, False),
    ):
        view.has_contact = has_contact
        clock.now_s += 2 * peers.FAILOVER_S
        group.record_capacity(has_capacity)
        assert group.is_full == expected


def test_node_without_a_certified_key_ranks_last(monkeypatch):
    settings, view = (
        SimpleNamespace(node_index=0, node_count=3, majority=2),
        SimpleNamespace(has_contact=True, is_stalled=False),
    )
    group = peers.Peers(settings, None, view, None, has_certified_key=lambda: False)
    heartbeats = {
        0: group.build_heartbeat(),
        1: peers.Heartbeat(True, False, True),
        2: peers.Heartbeat(True, False, True),
    }
    monkeypatch.setattr(group, "get_available_nodes", lambda: heartbeats)
    assert group.get_rank() == 2


def test_node_that_reaches_no_majority_of_the_peer_ports_suspects_itself():
    assert detector.FailureDetector(1, 3).list_suspected_nodes(0, can_write=False) == (1,)


@pytest.mark.parametrize(("second_loss_s", "expected"), [(20, (2,)), (40, ())])
def test_node_that_is_lost_twice_in_a_short_time_stays_suspected(second_loss_s, expected):
    failures = detector.FailureDetector(0, 3)
    for now in (1, second_loss_s):
        for reply in (Heartbeat(True, False, True), None, Heartbeat(True, False, True)):
            failures.record_reply(2, reply, now, now)
    assert failures.list_suspected_nodes(second_loss_s + 1, can_write=True) == expected


def test_quiet_worker_is_silent_only_after_its_announced_pause():
    queues = UploadQueues()
    queues.record_report(WorkerReport(0, 0, {}, 0, False, pause_ms=750), now=0)
    assert [queues.has_api_worker(0, now) for now in (2.7, 2.8)] == [True, False]


@pytest.mark.parametrize(
    ("phase", "age_s", "expected"),
    [("ended", 5, False), ("ended", 11, True), ("open", 11, True), ("open", 45, False), ("closed", 11, False)],
)
def test_node_is_quiet_only_in_a_stable_state_far_from_the_deadline(monkeypatch, phase, age_s, expected):
    clock = SimpleNamespace(now_s=0)
    monkeypatch.setattr(round_view, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(round_view, "get_unix_time_ms", lambda: 1000 * clock.now_s)
    state = SimpleNamespace(phase=phase, round_number=1, opened_at_ms=0, record=SimpleNamespace(deadline_ms=100_000))
    view = round_view.RoundView(None, state)
    clock.now_s = view._contact_at = age_s
    assert view.is_quiet == expected
