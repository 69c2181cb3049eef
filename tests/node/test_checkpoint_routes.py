"""The cost of a site's request for the checkpoint, and a settings change that waits for slow storage."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from coframe.concurrency.tasks import TaskCache
from coframe.node.api import checkpoint_routes, member_routes
from coframe.node.api.interim_replies import INTERIM_REPLY
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.checkpoints import Checkpoint
from coframe.protocol.encoding import decode_message
from coframe.protocol.members import Member
from coframe.protocol.routing import build_interim_headers
from tests.release.vectors import GENESIS, KEY, read_vector


async def test_checkpoint_is_built_once_for_each_change(monkeypatch):
    build_checkpoint = AsyncMock(return_value=decode_message(read_vector("backup", "Checkpoint"), Checkpoint))
    monkeypatch.setattr(checkpoint_routes, "_build_checkpoint", build_checkpoint)
    context = Mock(ledger=AsyncMock(), view=AsyncMock(), checkpoints=TaskCache(1))
    context.runtime.keys, context.membership.change_count = NodeKeys(KEY), 0
    context.view.refresh.return_value = RoundState("ended", GENESIS)
    context.ledger.get_settings.return_value = PoolSettings(GENESIS.config)
    context.ledger.get_read_only_reason.return_value = None
    call = SimpleNamespace(context=context, request=SimpleNamespace(query={}))

    async def count_builds() -> int:
        for _ in range(3):
            await checkpoint_routes.get_checkpoint(call, Member("site"))
        return build_checkpoint.call_count

    assert await count_builds() == 1
    context.membership.change_count += 1
    assert await count_builds() == 2
    context.ledger.get_settings.return_value = PoolSettings(GENESIS.config, generation=1)
    assert await count_builds() == 3


async def test_slow_read_of_weights_sends_interim_replies():
    has_replied = asyncio.Event()
    call = Mock()
    call.request.headers = build_interim_headers(1)
    call.request.transport.is_closing.return_value = False
    call.request.transport.write.side_effect = lambda _: has_replied.set()
    call.context.runtime.blobs.get_local_path = lambda _: has_replied.wait()
    await member_routes._require_weights(call, GENESIS.weights)
    call.request.transport.write.assert_called_with(INTERIM_REPLY)
