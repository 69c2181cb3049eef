import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets, encode_assets
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats import get_round_format
from coframe.formats.budget import describe_shortening
from coframe.formats.upgrade import check_upgrade
from coframe.formats.version1.conversion import convert_weights
from coframe.model.data import Episodes
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.audit_policy import AuditPolicy, Version1AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import derive_bytes, hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation import calibration
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.upgrade import derive_upgrade
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes

MODEL = ModelConfig(64, 16, 64)
STEM = create_stem(MODEL)
ROUNDS = RoundPolicy(2, deadline_ms=720_000, extension_ms=120_000)
CONFIG = PoolConfig(
    MODEL, Recipe(32), Version1AuditPolicy(), GateConfig(), ROUNDS, describe_blob(BlobKind.RECORD, 0, b"")
)


def test_upgraded_pool_predicts_and_publishes(sources, monkeypatch):
    monkeypatch.setattr(calibration, "_CALIBRATION_BUDGET", 0)
    head = train(MODEL, Recipe(), initialize_weights(MODEL, 1), sources[0].sample_transitions(500 * BATCH_SIZE, b""))
    assets = build_assets(MODEL, STEM, generate_mixed_episodes(STEM, range(100, 132), 128), head)
    upgraded = derive_upgrade(CONFIG, encode_assets(assets), head)
    config, validation = upgraded.config, decode_assets(upgraded.assets_bytes).validation
    assert (config.version, config.audit, config.recipe.local_steps) == (6, AuditPolicy(), 32)
    assert describe_shortening(replace(config, rounds=ROUNDS)) and not describe_shortening(config)
    assert config.rounds == RoundPolicy(2)
    assert validation.episode_count == 3072  # Without the episodes that the conversion trains on.
    assert measure_held_out_ratios(config.model, upgraded.genesis_weights, validation).one_step < 0.9
    result = Federation(upgraded, 1, 1).run_round(list(map(TrainingSite, sources)))
    assert result.skip is None and not any(verdict.refusal for verdict in result.verdicts)
    with pytest.raises(CoframeError, match="has format version 6, expected less than 6"):
        derive_upgrade(config, upgraded.assets_bytes, upgraded.genesis_weights)


def test_upgrade_from_version_2_keeps_the_weights_and_the_chosen_settings(vector_assets):
    assets_bytes, rounds = encode_assets(vector_assets), RoundPolicy(7, deadline_ms=500_000)
    config = create_open_config(MODEL, Recipe(32, delta_encoding="exact"), assets_bytes, 2)
    config = replace(config, gates=replace(config.gates, residual_limit=123), rounds=rounds, delta_access="open")
    weights = initialize_weights(config.model, 1)
    upgraded = derive_upgrade(config, assets_bytes, weights.copy())
    get_round_format(4).check_config(actual := upgraded.config)
    assert np.array_equal(upgraded.genesis_weights, weights)
    assert (actual.model, actual.assets, actual.rounds, actual.delta_access) == (
        config.model,
        config.assets,
        rounds,
        "open",
    )
    assert (actual.version, actual.gates.residual_limit, actual.recipe.delta_encoding) == (6, 123, "exact")
    config = replace(config, rounds=RoundPolicy(7, deadline_ms=600_000, extension_ms=60_000))
    assert derive_upgrade(config, assets_bytes, weights).config.rounds == RoundPolicy(7)


def test_upgraded_large_model_has_the_probes_of_a_new_pool_and_the_rounding_step_of_its_gates(vector_assets):
    model, assets_bytes = replace(MODEL_PRESETS["full"], feature_width=64), encode_assets(vector_assets)
    config = create_open_config(model, Recipe(), assets_bytes, 2)
    upgraded = derive_upgrade(config, assets_bytes, np.zeros(1, np.int32), site_count=400)
    check_upgrade(config, upgraded.config, decode_assets(upgraded.assets_bytes))
    assert upgraded.config.assets == describe_blob(BlobKind.RECORD, 0, upgraded.assets_bytes) != config.assets
    assert upgraded.config.gates.clip_norm == config.gates.clip_norm
    assert upgraded.config.recipe.rounding_quarters == 10  # The step of version 2.


@pytest.mark.parametrize(("site_count", "rounding_quarters"), [(99, 10), (100, 16)])
def test_converted_pool_is_calibrated_with_its_rounding_step(vector_assets, monkeypatch, site_count, rounding_quarters):
    calibrated_recipes = []

    def record_recipe(definition, *_):
        calibrated_recipes.append(definition.config.recipe)
        return definition.config.gates, 1, 1

    monkeypatch.setattr("coframe.aggregation.config._LARGE_MODEL_WEIGHT_COUNT", 0)
    monkeypatch.setattr("coframe.simulation.upgrade.calibrate_gates", record_recipe)
    upgraded = derive_upgrade(CONFIG, encode_assets(vector_assets), initialize_weights(MODEL, 1), site_count=site_count)
    assert calibrated_recipes == [upgraded.config.recipe]
    assert upgraded.config.recipe.rounding_quarters == rounding_quarters


@pytest.fixture(scope="module")
def vector_assets():
    values = np.frombuffer(derive_bytes("vector", length=64 * 6 * 80), np.int8).astype(np.int16).reshape(64, 6, 80)
    episodes = Episodes(values[:, :, :64].copy(), values[:, :5, 64:].copy())
    return build_assets(MODEL, STEM, episodes, initialize_weights(MODEL, 1))


@pytest.mark.parametrize("thread_count", [1, 3])
def test_conversion_test_vector(vector_assets, thread_count):
    """The vector of docs/formats/aggregation.md."""
    new_config = create_open_config(MODEL, Recipe())
    weights = convert_weights(CONFIG, vector_assets, new_config.model, initialize_weights(MODEL, 1), thread_count)
    assert hash_bytes(weights.tobytes())[:16] == "c1ea9ffcf56f2ad6"


def test_conversion_to_other_widths_is_refused(vector_assets):
    new_config = create_open_config(replace(MODEL, hidden_width=128), Recipe())
    with pytest.raises(CoframeError, match="expected"):
        convert_weights(CONFIG, vector_assets, new_config.model, initialize_weights(MODEL, 1))
