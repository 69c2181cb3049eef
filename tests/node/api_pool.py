"""A running pool for API tests, whose sites sign real commitments to arbitrary payload bytes."""

import os
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.aggregation.payload import get_payload_size
from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.node.settings import NodeOptions
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Commitment
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory

MODEL = MODEL_PRESETS["small"]
RECIPE = Recipe(delta_encoding="compact")
PAYLOAD_SIZE = get_payload_size(MODEL, RECIPE)


@contextmanager
def expect_refusal(reason, pattern=None):
    with pytest.raises(RefusalError, match=pattern) as error:
        yield
    assert error.value.reason == reason, error.value


def build_commitment(client, record, payload, **changes):
    commitment = Commitment(
        record.round_number,
        hash_message(record),
        record.parent_revision,
        client.credentials.name,
        hash_bytes(payload),
        len(payload),
        os.urandom(32).hex(),
    )
    return client.credentials.key.sign_message(replace(commitment, **changes))


@dataclass
class ApiPool:
    cluster: LocalCluster
    administrator: PoolClient
    stack: AsyncExitStack
    witness: Witness  # The administrator's. No site is one, so it answers each restart.

    async def create_client(self, name, key=None):
        credentials = Credentials(self.administrator.credentials.identity, name, key or SigningKey.generate())
        return await self.stack.enter_async_context(PoolClient(credentials, ClientOptions(retry_timeout_s=60)))

    async def enroll_members(self, *names, role=Role.SITE):
        clients = [await self.create_client(name) for name in names]
        members = [Member(client.credentials.name, role, client.credentials.key.public_key) for client in clients]
        await self.administrator.put_members(members)
        return clients

    async def open_round(self):
        settings = await self.administrator.get_settings()
        await self.administrator.put_settings(replace(settings, last_round=settings.last_round + 1))
        while True:
            status = await self.administrator.get_round(after=settings.last_round, wait_ms=5000)
            if status.record is not None and status.record.message.round_number > settings.last_round:
                return status.record.message

    async def wait_for_outcome(self, client, round_number):
        while (outcome := await client.get_outcome(round_number, wait_ms=5000)) is None:
            pass
        return outcome


@asynccontextmanager
async def start_api_pool(directory, node_count=1, tls=True, **policy):
    rounds = RoundPolicy(**{"quorum": 1, "interval_ms": 0, "deadline_ms": 300_000, "extension_ms": 0} | policy)
    definition = create_pool_definition(MODEL, RECIPE, rounds, 1, cache_directory=get_cache_directory())
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1)
    credentials = create_pool(directory / "pool", definition, node_count, tls, options=options, last_round=0)
    async with LocalCluster(directory / "pool") as cluster, AsyncExitStack() as stack:
        administrator = await stack.enter_async_context(PoolClient(credentials))
        yield ApiPool(cluster, administrator, stack, await stack.enter_async_context(Witness(administrator)))
