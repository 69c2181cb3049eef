"""For API tests, whose members sign real commitments to arbitrary payload bytes."""

import os
from contextlib import (
    asynccontextmanager,
    contextmanager,
)

import pytest
from msgspec.structs import replace

from coframe.aggregation.payload import get_payload_size
from coframe.client.transport import ClientOptions
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Commitment
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from tests.support.definitions import MODEL
from tests.support.pool import PoolFixture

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


@asynccontextmanager
async def start_api_pool(directory, node_count=1, tls=True, **policy):
    rounds = RoundPolicy(**{"quorum": 1, "interval_ms": 0, "deadline_ms": 300_000, "extension_ms": 0} | policy)
    definition = create_pool_definition(MODEL, RECIPE, rounds, 1, cache_directory=get_cache_directory())
    arguments = {"definition": definition, "tls": tls, "retry_timeout_s": ClientOptions().retry_timeout_s}
    async with PoolFixture(directory / "pool", node_count, starts_witness=False, **arguments) as pool:
        await pool.start_nodes()
        await pool.enter_async_context(pool.witness)  # No member is a witness, so this one answers each restart.
        yield pool
