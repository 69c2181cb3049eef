import asyncio

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.client.transport import PoolClient
from coframe.protocol.errors import RefusalError
from tests.administration.live_pool import invoke_command
from tests.node.cluster.metadata_cluster import build_untrained_definition
from tests.node.node_keys import load_node_keys


async def test_key_rotation_replaces_the_signing_key_on_a_stolen_node_disk(tmp_path):
    pool_path = tmp_path / "pool"
    credentials = create_pool(pool_path, build_untrained_definition(), 3)
    async with LocalCluster(pool_path), PoolClient(credentials) as client:
        head = (await client.get_head()).message
        forged = load_node_keys(pool_path / "node-0").signer.sign_message(head)
        await client.verify_signatures(forged)
        await asyncio.to_thread(invoke_command, "pool", "rotate-node-key", "--credentials", pool_path / "admin")
        trust_root = await client.update_trust_root()
        while not trust_root.chain.key_set.message.revoked_keys:
            trust_root = await client.update_trust_root()
        assert (await client.get_head()).message == head
    with pytest.raises(RefusalError, match="revoked"):
        trust_root.verify_message(forged)
