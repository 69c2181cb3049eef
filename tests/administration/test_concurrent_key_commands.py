"""Two commands that need the root key at once, as `cluster up` and `pool reconcile` do after a restore."""

import asyncio

import pytest

from coframe.admin import root_key
from coframe.admin.key_changes import open_root_session, rotate_data_key
from coframe.protocol.errors import CoframeError
from tests.support.submissions import start_api_pool


@pytest.mark.slow
async def test_second_command_waits_for_the_root_key_until_the_lock_timeout(tmp_path, monkeypatch):
    async with start_api_pool(tmp_path, tls=False) as pool:
        client, path = pool.administrator, root_key.get_root_key_path(tmp_path / "pool/admin")
        chains = await asyncio.gather(rotate_data_key(client, path), rotate_data_key(client, path))
        assert chains[0].trust_version < chains[1].trust_version
        assert await client.fetch_trust_chain() == chains[1]

        monkeypatch.setattr(root_key, "LOCK_TIMEOUT_S", 0.2)
        async with open_root_session(client, path):
            with pytest.raises(CoframeError, match="another command is using"):
                await rotate_data_key(client, path)
        assert await client.fetch_trust_chain() == chains[1]
