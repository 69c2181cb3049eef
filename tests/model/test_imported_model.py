"""``pool init --from-model`` starts a pool from an export."""

import dataclasses

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.cli.pool.plan import PoolPlan, build_definition
from coframe.client.credentials import load_credentials
from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.model.data import EpisodeSource, compute_mean_frame
from coframe.model.export import export_model
from coframe.model.formats import quantize_weights
from coframe.model.imported_model import ImportedModel
from coframe.model.layout import initialize_weights
from coframe.model.network import Network
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel, read_export
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.warehouse import generate_episodes, generate_mixed_episodes, generate_raw_episodes
from coframe.site.contributor import Contributor
from tests.logs.test_encoder import build_model
from tests.model.test_robot_exports import STEM, TWO_CAMERA_STEM, create_encoder_stem
from tests.site.view_logs import write_view_logs
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command

SMALL = MODEL_PRESETS["small"]
MEAN_FRAME = np.arange(-128, 128, dtype=np.int16)


def write_model(directory, model=SMALL, stem=STEM, weights=None, metadata=(), mean_frame=MEAN_FRAME):
    weights = initialize_weights(model, 1) if weights is None else weights
    content = export_model(model, stem, weights, dict(metadata), mean_frame=mean_frame)
    (path := directory / "model.safetensors").write_bytes(content)
    return path


@pytest.mark.parametrize(
    ("model", "stem"),
    [
        (SMALL, STEM),
        (ModelConfig(256, 16, 64, Architecture(3, 1, 2, 128, 192, "relu"), 128), TWO_CAMERA_STEM),
        (ModelConfig(256, 16, 128, Architecture(0, 2, 0)), create_encoder_stem(build_model())),
    ],
)
def test_export_gives_back_its_model_stem_and_forward_weights(tmp_path, model, stem):
    imported = ImportedModel.load(write_model(tmp_path, model, stem))
    assert imported.model == model
    np.testing.assert_equal(imported.stem.to_tensors(), stem.to_tensors())
    weights, expected = imported.compute_weights(model, MEAN_FRAME, 1), initialize_weights(model, 1)
    np.testing.assert_array_equal(quantize_weights(weights), quantize_weights(expected))
    assert len(np.unique(weights & 0xFFF)) == 4096


def test_wider_model_with_another_mean_frame_keeps_the_predicted_changes(tmp_path):
    imported, wider = ImportedModel.load(write_model(tmp_path)), replace(SMALL, hidden_width=192, latent_width=128)
    frames, actions = (
        np.random.default_rng(0).integers(-300, 300, (32, 256), np.int16),
        np.full((32, 16), 900, np.int16),
    )

    def predict_features(model, weights, mean_frame):
        network = Network(model, weights)
        return network.decode(network.predict(network.encode(frames + mean_frame), actions)) - mean_frame

    expected = predict_features(SMALL, initialize_weights(SMALL, 1), MEAN_FRAME)
    other_mean = -3 * MEAN_FRAME
    actual = predict_features(wider, imported.compute_weights(wider, other_mean, 1), other_mean)
    np.testing.assert_allclose(actual, expected, atol=2)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"encoder.1.weight": np.full((128, 128), np.nan, np.float32)}, "encoder.1.weight has the magnitude nan"),
        ({"decoder.0.bias": np.full(128, 9, np.float32)}, "has the magnitude 9, expected at most 7.99"),
        ({"encoder.1.weight": np.zeros((128, 64), np.float32)}, "encoder.1.weight has shape"),
        ({"encoder.0.bias": np.zeros(100, np.float32)}, "expected a multiple of 64"),
        ({"predictor.1.weight": None}, "lacks a tensor or a metadata key .'predictor.1.weight'"),
        ({"decoder.0.bias": None, "decoder.1.bias": None}, "it has no decoder"),
    ],
)
def test_unfit_tensors_are_named(tmp_path, changes, message):
    tensors, metadata = read_export(path := write_model(tmp_path))
    tensors = {name: tensor for name, tensor in (tensors | changes).items() if tensor is not None}
    safetensors.numpy.save_file(tensors, path, metadata)
    with pytest.raises(CoframeError, match=message):
        ImportedModel.load(path)


def test_unfit_plans_are_refused_before_any_calibration(tmp_path):
    path = tmp_path / "model.safetensors"
    for export_options, plan, message in (
        ({"metadata": {"frame": "pool"}}, PoolPlan(from_model=path), "is a site's export"),
        ({"stem": dataclasses.replace(STEM, frame_stride=2)}, PoolPlan(from_model=path), "needs public_logs"),
        ({}, PoolPlan(from_model=path, model=ModelConfig(256, 16, 64)), "has width 64, expected at least 128"),
        ({}, PoolPlan(from_model=path, preset="large"), "predictor_depth is 6, expected 2"),
    ):
        write_model(tmp_path, **export_options)
        with pytest.raises(CoframeError, match=message):
            build_definition(plan, lambda *_: pytest.fail("the calibration has started"))


@pytest.mark.slow
def test_pool_of_real_logs_starts_with_the_ratios_of_the_export(tmp_path):
    logs = open_logs(write_view_logs(tmp_path / "old.hdf5", 1, 400), LogOptions())
    model, stem, episodes = read_public_data(logs, SMALL)
    weights = train(
        model, Recipe(500), initialize_weights(model, 1), EpisodeSource(episodes).sample_transitions(32_000, b"")
    )
    path = write_model(tmp_path, model, stem, weights, mean_frame=compute_mean_frame(episodes.frame_features))
    new_logs = write_view_logs(tmp_path / "new.hdf5", 2, 400)  # Another warehouse, so another mean frame.
    plan = PoolPlan(
        from_model=path, public_logs=new_logs, model=replace(model, hidden_width=192), recipe={"local_steps": 20}
    )
    definition = build_definition(plan, lambda *_: None)
    assets = decode_assets(definition.assets_bytes)
    np.testing.assert_equal(assets.stem.to_tensors(), stem.to_tensors())
    offset = compute_mean_frame(episodes.frame_features) - assets.mean_frame
    shifted = dataclasses.replace(assets.validation, frame_features=assets.validation.frame_features + offset)
    expected = measure_held_out_ratios(model, weights, shifted).one_step
    actual = measure_held_out_ratios(definition.config.model, definition.genesis_weights, assets.validation).one_step
    assert actual == pytest.approx(expected, abs=0.005)
    assert actual < 0.9


@pytest.mark.slow
def test_new_pool_serves_the_imported_model_and_trains_it(tmp_path):
    transitions = EpisodeSource(generate_mixed_episodes(STEM, range(8), 128)).sample_transitions(32_000, b"")
    weights = train(SMALL, Recipe(500), initialize_weights(SMALL, 0), transitions)
    path, frames = write_model(tmp_path, weights=weights, mean_frame=None), generate_raw_episodes(9, 4).frames
    options = "--from-model", path, "--local-steps", 100, "--quorum", 3, "--interval-s", 0, "--deadline-s", 120
    invoke_command("pool", "init", tmp_path / "pool", *options)
    with start_pool(tmp_path, None) as pool:
        pool.run_command("pause")
        pool.credentials = load_credentials(pool.admin_directory)  # The first command gives the pool its ID.
        for index in range(3):
            pool.add_site(f"site-{index}", Contributor(EpisodeSource(generate_episodes(STEM, 100 + index, 400))))
        report = pool.run_round()
        invoke_command("model", "export", tmp_path / "genesis", "--credentials", pool.admin_directory, "--revision", 0)
    np.testing.assert_array_equal(
        *(WorldModel.load(item).encode_frames(frames) for item in (path, tmp_path / "genesis"))
    )
    assert [item.verdict.refusal for item in report.submissions] == [None] * 3
    assert report.metrics.ratios.one_step < report.metrics.base_ratios.one_step
