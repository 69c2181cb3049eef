import asyncio
from unittest.mock import Mock

from coframe.node.api import connections
from coframe.node.api.connections import ConnectionGuard


async def test_connection_that_is_evicted_during_its_handshake_is_closed_after_it(monkeypatch):
    monkeypatch.setattr(connections, "MAX_ANONYMOUS_CONNECTIONS", 1)
    monkeypatch.setattr(connections, "SWEEP_INTERVAL_S", 0.01)
    guard, runner, is_aborted = ConnectionGuard(), Mock(server=lambda: Mock(transport=None)), asyncio.Event()
    oldest, _ = guard.create_protocol(runner), guard.create_protocol(runner)
    oldest.transport = Mock(abort=is_aborted.set)
    sweeper = asyncio.create_task(guard.run())
    await asyncio.wait_for(is_aborted.wait(), 10)
    sweeper.cancel()


def test_probe_connections_of_all_members_do_not_evict_each_other():
    member_count = 1000
    guard, runner = ConnectionGuard(lambda: member_count), Mock(server=Mock)
    limit = connections.MAX_ANONYMOUS_CONNECTIONS + 3 * member_count
    oldest, *_ = [guard.create_protocol(runner) for _ in range(limit)]
    oldest.transport.abort.assert_not_called()
    guard.create_protocol(runner)
    oldest.transport.abort.assert_called_once()
