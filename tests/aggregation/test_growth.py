"""The conversion, the probes and the momentum of a grown model."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets, encode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats.base_weights import list_converted_weights, load_conversion
from coframe.formats.growth import derive_revision_config, fit_assets, grow_config
from coframe.model.data import EpisodeSource
from coframe.model.layout import get_parameter_count, initialize_weights
from coframe.model.network import Network
from coframe.model.widening import widen_weights
from coframe.node.state.base_converter import BaseConverter
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.site_frame import align_to_site_frame
from tests.release.vectors import RECORD_2

MODEL = MODEL_PRESETS["small"]
WEIGHTS = initialize_weights(MODEL, 1)
STEM = create_stem(MODEL)
ASSETS = build_assets(MODEL, STEM, generate_episodes(STEM, 1, 128), WEIGHTS)
CONFIG = create_open_config(MODEL, Recipe(4), encode_assets(ASSETS))
WIDER = replace(MODEL, hidden_width=192)
TWICE_GROWN = grow_config(grow_config(CONFIG, WIDER), replace(WIDER, latent_width=128))


def describe_revision(weights):
    return SimpleNamespace(weights=describe_blob(BlobKind.REVISION, 1, weights.tobytes()), version=CONFIG.version)


async def convert_weights(weights):
    async def read_blob(_):
        return weights.tobytes()

    return (await load_conversion(read_blob, None, describe_revision(weights), TWICE_GROWN))(1)


@pytest.mark.parametrize("model", [MODEL, WIDER])
async def test_revision_of_each_earlier_model_keeps_its_ratios(model):
    weights = initialize_weights(model, 1)
    assert derive_revision_config(describe_revision(weights), TWICE_GROWN).model == model
    converted = np.frombuffer(await convert_weights(weights), np.int32)
    expected = measure_held_out_ratios(model, weights, ASSETS.validation, 256)
    assert measure_held_out_ratios(TWICE_GROWN.model, converted, ASSETS.validation, 256) == expected


async def test_growth_between_two_attempts_to_open_a_round_gets_its_own_conversion():
    blobs = SimpleNamespace(get=AsyncMock(return_value=WEIGHTS.tobytes()), put=AsyncMock())
    runtime = SimpleNamespace(blobs=blobs, genesis=None, settings=SimpleNamespace(evaluator_thread_count=1))
    converter, base = BaseConverter(runtime), SimpleNamespace(number=1, **vars(describe_revision(WEIGHTS)))
    for config in (grow_config(CONFIG, WIDER), TWICE_GROWN):
        record = replace(RECORD_2, config=describe_blob(BlobKind.RECORD, 0, encode_message(config)))
        converted = await converter.convert_record(record, config, base, base)
        assert converted.base_weights.size == 4 * get_parameter_count(config.model)


@pytest.mark.parametrize(("format_version", "expected_best"), [(5, 2), (6, 1)])
async def test_growth_keeps_the_best_revision(format_version, expected_best):
    contents = {1: WEIGHTS, 2: initialize_weights(MODEL, 2)}
    best, base = (SimpleNamespace(number=key, **vars(describe_revision(value))) for key, value in contents.items())
    stored = {revision.weights: contents[revision.number].tobytes() for revision in (best, base)}
    blobs = SimpleNamespace(get=AsyncMock(side_effect=stored.get), put=AsyncMock(side_effect=stored.__setitem__))
    runtime = SimpleNamespace(blobs=blobs, genesis=None, settings=SimpleNamespace(evaluator_thread_count=1))
    config = replace(TWICE_GROWN, version=format_version)
    record = await BaseConverter(runtime).convert_record(replace(RECORD_2, base_revision=2), config, base, best)
    assert record.best_revision == expected_best
    assert stored[record.base_weights] == await convert_weights(contents[2])
    assert stored[record.best_weights] == await convert_weights(contents[expected_best])
    signed = {revision.number: SimpleNamespace(message=revision) for revision in (best, base)}
    converted = {revision.number: blob for revision, blob in list_converted_weights(record, signed, config)}
    assert converted == {2: record.base_weights, expected_best: record.best_weights}


async def test_conversion_keeps_its_bits():
    """Stored rounds must replay, whatever the release of NumPy."""
    assert (
        hash_bytes(await convert_weights(WEIGHTS)) == "af289208086acea2a4c9b36b355784f2eb185c17847fc1a7b39815a00a0c4802"
    )


@pytest.mark.parametrize(("stored_count", "latent_width"), [(512, 64), (512, 192), (128, 256)])
def test_large_model_runs_a_round_with_its_own_probe_count(stored_count, latent_width):
    rows = slice(stored_count)
    assets = PoolAssets(STEM, ASSETS.probes[rows], ASSETS.genesis_embeddings[rows], ASSETS.validation)
    model = replace(MODEL, architecture=replace(MODEL.architecture, predictor_width=1472), latent_width=latent_width)
    config, weights = grow_config(CONFIG, model), widen_weights(MODEL, WEIGHTS, model, 1)
    config = replace(config, gates=replace(config.gates, validation_count=32, rollout_count=8))
    fitted = fit_assets(config, assets)
    assert len(fitted.probes) == 2 * latent_width
    embeddings = Network(model, weights).encode(fitted.probes)
    np.testing.assert_array_equal(embeddings[: len(fitted.genesis_embeddings)], fitted.genesis_embeddings)
    federation = Federation(PoolDefinition(config, encode_assets(assets), weights), 1, 1)
    result = federation.run_round([TrainingSite(EpisodeSource(ASSETS.validation))])
    assert result.verdicts[0].refusal is None
    assert result.metrics.to_genesis is not None


def test_fixed_frame_serves_the_revisions_before_and_after_a_wider_latent(tmp_path):
    model = TWICE_GROWN.model
    align_to_site_frame(tmp_path, MODEL, ASSETS, WEIGHTS)
    rotation = align_to_site_frame(tmp_path, model, ASSETS, widen_weights(MODEL, WEIGHTS, model, 1)).rotation / 2**24
    np.testing.assert_allclose(rotation @ rotation.T, np.eye(128), atol=1e-3)
    np.testing.assert_allclose(rotation[:64, :64], np.eye(64), atol=0.01)
    (tmp_path / "other").mkdir()
    align_to_site_frame(tmp_path / "other", model, ASSETS, widen_weights(MODEL, WEIGHTS, model, 1))
    np.testing.assert_allclose(
        align_to_site_frame(tmp_path / "other", MODEL, ASSETS, WEIGHTS).rotation / 2**24, np.eye(64), atol=0.01
    )
