"""A process that stopped following the trust chain would accept revoked keys."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.keys import key_store
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.key_changes import KeySetChange, build_next_chain
from coframe.protocol.sealing import PrivateKeys


async def test_unexpected_error_of_the_follower_ends_its_owner(api_node, monkeypatch):
    runtime = api_node.context.runtime
    monkeypatch.setattr(key_store.KeyStore, "run", AsyncMock(side_effect=ZeroDivisionError))

    async def run_worker():
        async with key_store.open_key_store(NodeDirectory(runtime.directory), 0, runtime.metadata):
            await asyncio.Event().wait()

    with pytest.raises(ZeroDivisionError):
        await asyncio.wait_for(asyncio.create_task(run_worker()), 10)


@pytest.mark.parametrize("is_key_replaced", [False, True])
async def test_new_chain_applies_while_the_key_files_are_unreadable(api_node, monkeypatch, is_key_replaced):
    runtime = api_node.context.runtime
    change = KeySetChange({0: PrivateKeys("3" * 64).public_keys} if is_key_replaced else {})
    chain = build_next_chain(runtime.keys.trust_root.chain, api_node.root_keys, change)
    monkeypatch.setattr(key_store, "update_node_keys", Mock(side_effect=OSError("input/output error")))
    with pytest.raises(OSError, match="input/output"):
        await runtime.key_store.apply_chain(runtime.keys.trust_root.adopt_chain(chain), None)
    assert (runtime.keys.trust_root.chain, runtime.keys.is_certified) == (chain, not is_key_replaced)
