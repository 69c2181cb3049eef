"""A node whose rejoins keep failing shares the cluster lock. The nodes run in virtual time, without etcd."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.etcd import cluster_lock
from coframe.node.etcd import member as member_module
from coframe.node.etcd.cluster_lock import TAKEOVER_TIMEOUT_S, ClusterLock
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.member import EtcdMember
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.test_guard import ADDRESSES
from tests.node.test_catch_up import run_with_virtual_time

ATTEMPT_DURATION_S = 80.0


class MemoryStore(dict):
    async def get(self, key):
        return super().get(key)

    async def transact(self, expected, updates):
        if is_match := all(dict.get(self, key) == value for key, value in expected.items()):
            self.update(updates)
        return is_match


def read_clock() -> float:
    return asyncio.get_running_loop().time()


@pytest.fixture
def failing_node(tmp_path, monkeypatch):
    """Node 2 of 3. Each of its rejoins holds the lock for ``attempt_duration_s``, and then times out."""
    node = SimpleNamespace(store=MemoryStore(), attempt_duration_s=ATTEMPT_DURATION_S, attempt_times=[])
    node.statuses = [MemberStatus("running", f"run-{index}", has_quorum=True) for index in range(2)]

    async def fail_member_change(_plan_changes):
        node.attempt_times.append(read_clock())
        await asyncio.sleep(node.attempt_duration_s)
        raise TimeoutError

    async def poll_nodes():
        return [*node.statuses, state.member]

    async def call_directly(function, *arguments):
        return function(*arguments)

    def build_member_changes(_gateway, node_index):
        return SimpleNamespace(lock=ClusterLock(node.store, node_index), apply_changes=fail_member_change)

    state = node.state = SimpleNamespace(
        directory=NodeDirectory(tmp_path),
        settings=SimpleNamespace(node_index=2, address=ADDRESSES[2]),
        node_set=NodeSet.build_initial(ADDRESSES[:3]),
        ssl_context=None,
        has_duplicate=False,
        poll_nodes=poll_nodes,
        measure_round_trips=AsyncMock(),
        adopt_node_set=lambda _: False,
        describe_identity_problem=lambda: None,
    )
    for module in (member_module, cluster_lock):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=read_clock))
    for name in ("check_cluster_version", "fetch_node_set", "fetch_epoch", "pad_log"):
        monkeypatch.setattr(member_module, name, AsyncMock())
    voter_urls = {address.etcd_peer_url for address in ADDRESSES[:3]}
    monkeypatch.setattr(member_module, "fetch_voter_urls", AsyncMock(return_value=voter_urls))
    monkeypatch.setattr(member_module, "EtcdGateway", SimpleNamespace(connect_tls=lambda *_: AsyncMock()))
    monkeypatch.setattr(member_module, "MemberChanges", build_member_changes)
    monkeypatch.setattr(asyncio, "to_thread", call_directly)
    node.member = EtcdMember(state, None, lambda: None)
    monkeypatch.setattr(node.member, "_verify_source", AsyncMock())
    return node


def test_another_node_gets_the_lock_after_one_failed_attempt(failing_node):
    async def acquire_lock():
        task = asyncio.create_task(failing_node.member.run())
        await asyncio.sleep(1)
        async with ClusterLock(failing_node.store, 1).hold():
            assert ATTEMPT_DURATION_S < read_clock() < ATTEMPT_DURATION_S + 2 * TAKEOVER_TIMEOUT_S
        await asyncio.sleep(2 * TAKEOVER_TIMEOUT_S)
        assert len(failing_node.attempt_times) == 2
        task.cancel()

    run_with_virtual_time(acquire_lock())


def test_an_attempt_that_fails_at_once_is_repeated_before_the_lock_expires(failing_node):
    failing_node.attempt_duration_s = 0.1

    async def run_member():
        task = asyncio.create_task(failing_node.member.run())
        await asyncio.sleep(1)
        task.cancel()

    run_with_virtual_time(run_member())
    assert len(failing_node.attempt_times) >= 2


def test_a_deferred_rejoin_does_not_delay_a_founding(failing_node, monkeypatch):
    async def start_founding():
        monkeypatch.setattr(failing_node.member, "_found_cluster", found_cluster := AsyncMock(side_effect=TimeoutError))
        task = asyncio.create_task(failing_node.member.run())
        await asyncio.sleep(ATTEMPT_DURATION_S + 1)
        run_ids = ("run-0", "run-1", failing_node.state.member.run_id)
        failing_node.statuses = [MemberStatus("joining", run_id, founder_run_ids=run_ids) for run_id in run_ids[:2]]
        await asyncio.sleep(1)
        found_cluster.assert_awaited_once()
        task.cancel()

    run_with_virtual_time(start_founding())
