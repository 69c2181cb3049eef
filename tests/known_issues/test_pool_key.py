import asyncio

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.client.transport import PoolClient
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.signatures import merge_signatures
from tests.node.node_keys import load_node_keys
from tests.support.commands import invoke_command
from tests.support.definitions import build_untrained_definition


async def test_key_rotation_replaces_the_signing_key_on_a_stolen_node_disk(tmp_path):
    pool_path = tmp_path / "pool"
    credentials = create_pool(pool_path, build_untrained_definition(), 3)
    async with LocalCluster(pool_path), PoolClient(credentials) as client:
        head = (await client.get_head()).message
        signatures = [load_node_keys(pool_path / f"node-{index}").signer.sign_message(head) for index in range(2)]
        with pytest.raises(IntegrityError, match="1 region, expected 2"):
            await client.verify_signatures(signatures[0])
        forged = merge_signatures(signatures)
        await client.verify_signatures(forged)
        await asyncio.to_thread(invoke_command, "pool", "rotate-node-key", "--credentials", pool_path / "admin")
        trust_root = await client.update_trust_root()
        while not trust_root.chain.key_set.message.revoked_keys:
            trust_root = await client.update_trust_root()
        assert (await client.get_head()).message == head
    with pytest.raises(RefusalError, match="revoked"):
        trust_root.verify_message(forged, region_count=1)
