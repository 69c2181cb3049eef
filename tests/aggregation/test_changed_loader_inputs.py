"""The inputs that ``ContextLoader`` passes to a context, or keeps between rounds, change in memory."""

import asyncio

import pytest
from msgspec.structs import replace

from coframe.admin.pool_directory import build_genesis
from coframe.formats.loading import ContextLoader
from coframe.formats.version2 import gates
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


@pytest.mark.parametrize("field_name", ["latent_norm", "errors"])
async def test_no_context_results_from_an_error_in_computing_its_references(
    stored_round, context, monkeypatch, field_name
):
    record, _, loader = stored_round
    measure_network = gates.measure_network

    def measure_with_bit_flip(*arguments):
        monkeypatch.undo()
        scores = measure_network(*arguments)
        flipped = {"latent_norm": scores.latent_norm ^ 1, "errors": (scores.errors[0] ^ 1, scores.errors[1])}
        return scores._replace(**{field_name: flipped[field_name]})

    monkeypatch.setattr(gates, "measure_network", measure_with_bit_flip)
    with pytest.raises(IntegrityError, match="two computations"):
        await loader.load_context(record, context.secret)
    await loader.load_context(record, context.secret)
