import asyncio
import socket
from contextlib import nullcontext, suppress
from itertools import product
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.node.etcd import extraction, founding, log_store
from coframe.node.etcd import member as member_module
from coframe.node.etcd.founding import Founding, complete_founding
from coframe.node.etcd.guard import Action, MemberStatus, choose_action, select_best_log, select_founders
from coframe.node.etcd.member import EtcdMember
from coframe.node.etcd.read_monitor import ReadMonitor
from coframe.node.etcd.write_ahead_log import FIRST_SEGMENT_NAME, WAL_PATH, LogPosition, encode_segment
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import load_settings
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.test_guard import ADDRESSES, build_waiting_status
from tests.node.cluster.test_recovery import read_everywhere
from tests.support.clusters import MetadataCluster


async def test_a_founder_that_is_too_slow_is_left_out_of_the_next_founding(tmp_path, monkeypatch):
    monkeypatch.setattr(founding, "MAX_STALL_S", 0.01)
    monkeypatch.setattr(founding, "wait_for_quorum", lambda _: asyncio.Event().wait())
    state = SimpleNamespace(directory=NodeDirectory(tmp_path), settings=None, member=None)
    member = EtcdMember(state, None, lambda: None)
    statuses = asyncio.Queue()

    async def run_founding() -> None:
        statuses.put_nowait(state.member)
        await complete_founding(None, None, Founding(1, ("a", "b", "c")), 2, has_failed=False)

    monkeypatch.setattr(member, "_run_once", run_founding)
    task = asyncio.create_task(member.run())
    first, second = await statuses.get(), await statuses.get()
    task.cancel()
    others, node_set = [build_waiting_status(0), build_waiting_status(1)], NodeSet.build_initial(ADDRESSES[:3])
    assert all(select_founders(0, node_set, [*others, first]))
    assert select_founders(0, node_set, [*others, second]) == ("run-0", "run-1", "")


@pytest.mark.parametrize(("log_start_s", "expected_run_count"), [(1, 3), (19, 2), (28, 2)])
async def test_a_founder_that_was_silent_while_it_created_its_log_is_left_out(
    tmp_path, monkeypatch, log_start_s, expected_run_count
):
    node_set, clock = NodeSet.build_initial(ADDRESSES[:3]), SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(member_module, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    settings = SimpleNamespace(node_index=2)
    state = SimpleNamespace(directory=NodeDirectory(tmp_path), settings=settings, node_set=node_set, poll_nodes=None)
    member = EtcdMember(state, None, lambda: None)
    statuses = asyncio.Queue()

    async def raise_lost_founder(*coroutines):
        for coroutine in coroutines:
            coroutine.close()
        raise UnavailableError("node 0 has left the founding of epoch 1")

    async def start_member(stack):
        statuses.put_nowait(state.member)
        await member._found_cluster(stack, Founding(1, ("a", "b", "c")))

    process = AsyncMock(run_while_alive=raise_lost_founder)
    monkeypatch.setattr(member, "_start_log", lambda _: setattr(clock, "now_s", clock.now_s + log_start_s))
    monkeypatch.setattr(member, "_start_etcd", lambda *_: nullcontext(process))
    monkeypatch.setattr(member, "_start_member", start_member)
    task = asyncio.create_task(member.run())
    async with asyncio.timeout(60):
        _, second = await statuses.get(), await statuses.get()
    task.cancel()
    run_ids = select_founders(0, node_set, [build_waiting_status(0), build_waiting_status(1), second])
    assert sum(map(bool, run_ids)) == expected_run_count


async def test_a_founder_whose_foundings_others_keep_ending_gets_the_long_timeout(tmp_path, monkeypatch):
    node_set, settings = NodeSet.build_initial(ADDRESSES[:3]), SimpleNamespace(node_index=2)
    state = SimpleNamespace(directory=NodeDirectory(tmp_path), settings=settings, node_set=node_set, poll_nodes=None)
    member, long_timeouts = EtcdMember(state, None, lambda: None), asyncio.Queue()

    async def raise_lost_founder(completion, _monitor):
        await completion
        raise UnavailableError("node 0 has left the founding")

    process = AsyncMock(run_while_alive=raise_lost_founder)
    monkeypatch.setattr(member_module, "complete_founding", lambda *arguments: long_timeouts.put(arguments[-1]))
    monkeypatch.setattr(member_module, "raise_on_lost_founder", lambda *_: None)
    monkeypatch.setattr(member, "_start_log", lambda _: None)
    monkeypatch.setattr(member, "_start_etcd", lambda *_: nullcontext(process))
    monkeypatch.setattr(member, "_start_member", lambda stack: member._found_cluster(stack, Founding(1, tuple("abc"))))
    task = asyncio.create_task(member.run())
    async with asyncio.timeout(60):
        assert [await long_timeouts.get() for _ in range(3)] == [False, False, True]
    task.cancel()


async def test_a_node_that_cannot_replay_its_log_in_time_yields_to_an_equally_recent_log(tmp_path, monkeypatch):
    process = AsyncMock(run_while_alive=lambda coroutine: coroutine)
    monkeypatch.setattr(extraction, "REPLAY_TIMEOUT_S", 0.01)
    monkeypatch.setattr(extraction, "write_standalone_copy", lambda *_: None)
    monkeypatch.setattr(extraction, "build_standalone_options", lambda *_: {})
    monkeypatch.setattr(extraction, "run_etcd", lambda *_: nullcontext(process))
    monkeypatch.setattr(extraction, "EtcdGateway", SimpleNamespace(connect_socket=lambda _: AsyncMock()))
    monkeypatch.setattr(extraction, "wait_for_quorum", lambda _: asyncio.Event().wait())
    settings = SimpleNamespace(etcd=SimpleNamespace(executable="etcd"))
    state = SimpleNamespace(directory=NodeDirectory(tmp_path), settings=settings)
    member = EtcdMember(state, None, lambda: None)
    statuses = asyncio.Queue()

    async def extract_database() -> None:
        statuses.put_nowait(state.member)
        await extraction.extract_database(state.directory, settings, state.directory.etcd_state_directory)

    monkeypatch.setattr(member, "_run_once", extract_database)
    task = asyncio.create_task(member.run())
    async with asyncio.timeout(60):
        first, second = await statuses.get(), await statuses.get()
    task.cancel()
    node_set, others = NodeSet.build_initial(ADDRESSES[:3]), [build_status_with_log(1), build_status_with_log(2)]
    for status, expected_action in ((first, Action.WAIT), (second, Action.FOUND)):
        slow_status = replace(status, log_position=others[0].log_position, log_epoch=others[0].log_epoch)
        assert choose_action(1, node_set, [slow_status, *others]).action is expected_action


@pytest.mark.parametrize(
    ("election_timeout_ms", "round_trip_s", "latency_s", "expected"),
    [(100, 0, 0.9, True), (500, 0, 1.1, False), (5000, 0, 4, True), (500, 0.25, 1.1, True)],
)
async def test_the_probe_timeout_grows_with_the_election_timeout_and_the_round_trip(
    tmp_path, monkeypatch, election_timeout_ms, round_trip_s, latency_s, expected
):
    async def call_once(_method, _request, timeout_s):
        if timeout_s < latency_s:
            raise UnavailableError(f"no reply in {timeout_s} s")
        return {"leader": "1", "header": {"member_id": "1"}}

    state = SimpleNamespace(
        directory=NodeDirectory(tmp_path),
        settings=SimpleNamespace(node_index=0, etcd=SimpleNamespace(election_timeout_ms=election_timeout_ms)),
        node_set=NodeSet.build_initial(ADDRESSES[:3]),
        member=MemberStatus("running", ""),
        round_trip_s=round_trip_s,
        reads=ReadMonitor(),
        record_leader=AsyncMock(),
        has_late_link_to_leader=False,
    )
    monkeypatch.setattr(member_module, "wait_for_tick", AsyncMock(side_effect=InterruptedError))
    monkeypatch.setattr(member_module, "fetch_voter_view", AsyncMock(side_effect=UnavailableError("no leader")))
    with pytest.raises(InterruptedError):  # After the first probe.
        await EtcdMember(state, SimpleNamespace(call_once=call_once), lambda: None)._monitor_member()
    assert (state.member.has_quorum, state.member.is_leader) == (expected, expected)


async def test_a_waiting_member_has_released_its_preallocated_segments(tmp_path):
    state = SimpleNamespace(directory=NodeDirectory(tmp_path), settings=None)
    (wal_directory := state.directory.etcd_state_directory / WAL_PATH).mkdir(parents=True)
    for name in ("0.tmp", "1.tmp", FIRST_SEGMENT_NAME):
        (wal_directory / name).write_bytes(encode_segment([]))
    await EtcdMember(state, None, lambda: None)._start_waiting()
    assert [path.name for path in wal_directory.iterdir()] == [FIRST_SEGMENT_NAME]


def test_a_founding_does_not_need_the_member_of_a_failing_node_with_the_most_recent_log():
    node_set = NodeSet.build_initial(ADDRESSES[:3])
    statuses = [
        build_status_with_log(0),
        build_status_with_log(1),
        replace(build_status_with_log(2, 8), has_failed=True, offers_records=True),
    ]
    (founder,) = (index for index in range(3) if choose_action(index, node_set, statuses).action is Action.FOUND)
    assert select_founders(founder, node_set, statuses) == ("run-0", "run-1", "")


@pytest.mark.parametrize("node_count", [3, 5])
def test_exactly_one_node_founds_and_only_an_offer_lets_it_lack_the_most_recent_log(node_count):
    node_set = NodeSet.build_initial(ADDRESSES[:node_count])
    failures = [{}, {"has_failed": True}, {"has_failed": True, "offers_records": True}]
    for cases in product(product((7, 8), failures), repeat=node_count):
        statuses = [replace(build_status_with_log(index, last), **fields) for index, (last, fields) in enumerate(cases)]
        actions = [choose_action(index, node_set, statuses).action for index in range(node_count)]
        founder, source = statuses[actions.index(Action.FOUND)], statuses[select_best_log(node_set, statuses)]
        assert actions.count(Action.FOUND) == 1 and source.log_position == max(item.log_position for item in statuses)
        assert founder is source or (source.offers_records and not founder.has_failed)


@pytest.mark.slow
async def test_the_other_nodes_found_with_the_most_recent_log_of_a_node_whose_member_cannot_run(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "record", b"value")
        leader_index = await cluster.find_etcd_leader()
        others = [index for index in range(3) if index != leader_index]
        async with cluster.open_store(leader_index) as store:
            await store.get("record")
            for index in others:
                cluster.pause_node(index)
            with suppress(TimeoutError):  # Only the leader's log has this entry.
                await asyncio.wait_for(store.transact({}, {"last": b"value"}), 0.3)
        for index in (leader_index, *others):
            cluster.kill_node(index)
        address = load_settings(cluster.get_node_directory(leader_index).path).address
        with socket.create_server((address.host, address.etcd_peer_port)):
            cluster.start()
            await cluster.wait_until_ready(others)
            await cluster.create_record(others[0], "later", b"value")
        for key in ("record", "last", "later"):
            assert await read_everywhere(cluster, key) == {b"value"}


async def test_only_the_replay_after_a_timeout_skips_its_fsyncs(tmp_path, monkeypatch):
    extract = AsyncMock(side_effect=[extraction.ReplayTimeoutError(""), OSError, OSError])
    monkeypatch.setattr(log_store, "extract_database", extract)
    logs = log_store.LogStore(NodeDirectory(tmp_path), None)
    for _ in range(3):
        with suppress(extraction.ReplayTimeoutError, OSError):
            await logs.read_content(log_store.StoredLog(1, LogPosition(2, 7), tmp_path))
    assert [call.args[-1] for call in extract.await_args_list] == [False, True, False]


def build_status_with_log(node_index: int, last_index: int = 7):
    return replace(build_waiting_status(node_index), log_position=LogPosition(2, last_index), log_epoch=1)
