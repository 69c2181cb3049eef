"""When a node gives up etcd's leadership."""

import asyncio
from types import SimpleNamespace

import pytest

from coframe.node.rounds import leadership
from coframe.node.rounds.peers import Heartbeat
from coframe.protocol.errors import UnavailableError


@pytest.mark.parametrize(("failure_count", "expected"), [(0, 1), (1, 2), (99, leadership.MAX_STALL_ATTEMPT_COUNT)])
async def test_failed_transfer_is_repeated_during_one_stall(tmp_path, monkeypatch, failure_count, expected):
    attempts, has_stopped_trying = [], asyncio.Event()

    async def transfer_leadership(_gateway, peer_url, _timeout_s):
        attempts.append(peer_url)
        if len(attempts) <= failure_count:
            raise UnavailableError("the target did not catch up")

    async def wait_for_change(_timeout_s):
        has_stopped_trying.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(leadership, "_transfer_leadership", transfer_leadership)
    for name in ("FAILURE_TIMEOUT_S", "HEARTBEAT_INTERVAL_S"):
        monkeypatch.setattr(leadership, name, 0)
    heartbeats = {index: Heartbeat(True, False, True, is_stalled=index > 0) for index in range(3)}
    peers = SimpleNamespace(
        node_index=0,
        majority=2,
        changes=SimpleNamespace(wait_for_change=wait_for_change),
        get_working_nodes=heartbeats.copy,
        get_answering_nodes=heartbeats.copy,
        get_slow_nodes=set,
    )
    nodes = [SimpleNamespace(etcd_peer_url=str(index)) for index in heartbeats]
    settings = SimpleNamespace(nodes=nodes, etcd=SimpleNamespace(election_timeout_ms=1))
    task = asyncio.create_task(
        leadership.resign_while_slow(SimpleNamespace(directory=tmp_path, settings=settings), peers)
    )
    await asyncio.wait_for(has_stopped_trying.wait(), 30)
    task.cancel()
    assert len(attempts) == expected
