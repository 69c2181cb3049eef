import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.etcd import founding
from coframe.node.etcd import member as member_module
from coframe.node.etcd.founding import Founding, complete_founding
from coframe.node.etcd.guard import select_founders
from coframe.node.etcd.member import EtcdMember
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.test_guard import ADDRESSES, build_waiting_status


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
