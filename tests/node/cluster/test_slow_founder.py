import asyncio
from types import SimpleNamespace

from coframe.node.etcd import founding
from coframe.node.etcd.founding import Founding, complete_founding
from coframe.node.etcd.guard import select_founders
from coframe.node.etcd.member import EtcdMember
from coframe.node.node_directory import NodeDirectory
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
