"""The inputs that ``ContextLoader`` passes to a context, or keeps between rounds, change in memory."""

import asyncio

import pytest
from msgspec.structs import replace

from coframe.admin.pool_directory import build_genesis
from coframe.formats.loading import ContextLoader
from coframe.protocol.errors import IntegrityError


@pytest.fixture
def stored_round(definition, context):
    """Return the record of a round on the genesis weights, its blobs, and a loader that reads them."""
    genesis, blobs = build_genesis(definition)
    record = replace(context.record, config=genesis.config, base_weights=genesis.weights, best_weights=genesis.weights)
    return record, blobs, ContextLoader(lambda blob: asyncio.sleep(0, blobs[blob]), asyncio.to_thread)


async def test_cached_assets_are_decoded_again_only_after_a_change(stored_round, context):
    record, _, loader = stored_round
    first = await loader.load_context(record, context.secret)
    assert (await loader.load_context(record, context.secret)).assets is first.assets
    expected = first.assets.validation.frame_features.copy()
    first.assets.validation.frame_features.flat[0] ^= 1
    assert ((await loader.load_context(record, context.secret)).assets.validation.frame_features == expected).all()


async def test_no_context_results_from_base_weights_that_changed_after_their_read(stored_round, context):
    record, blobs, loader = stored_round
    weights = blobs[record.base_weights] = bytearray(blobs[record.base_weights])
    weights[0] ^= 1
    with pytest.raises(IntegrityError, match=record.base_weights.digest):
        await loader.load_context(record, context.secret)
