import runpy
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from coframe.model.data import EpisodeSource, compute_mean_frame
from coframe.model.export import export_model
from coframe.model.formats import ShapeError
from coframe.model.layout import initialize_weights
from coframe.model.network import Network
from coframe.model.stem import StateMap, resize_frames
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes, generate_raw_episodes

MODEL = MODEL_PRESETS["small"]
STEM = create_stem(MODEL)
TOLERANCE = 0.01  # docs/model.md states it.


@pytest.fixture(scope="module")
def weights():
    transitions = EpisodeSource(generate_mixed_episodes(STEM, range(8), 128)).sample_transitions(128_000, b"")
    return train(MODEL, Recipe(2000), initialize_weights(MODEL, 0), transitions)


@pytest.fixture
def path(tmp_path, weights):
    (tmp_path / "model.safetensors").write_bytes(export_model(MODEL, STEM, weights, {"revision": "7"}))
    return tmp_path / "model.safetensors"


def test_float_model_matches_the_integer_model(path, weights):
    model, network, raw = WorldModel.load(path), Network(MODEL, weights), generate_raw_episodes(99, 256)
    expected = network.encode(STEM.compute_frame_features(raw.frames[:, 0]))
    latents = model.encode_frames(raw.frames[:, 0])
    np.testing.assert_allclose(latents, expected / 1024, atol=TOLERANCE, rtol=0)
    rollout = model.predict_rollout(latents, raw.actions[:, :5])
    for step in range(5):
        expected = network.predict(expected, STEM.compute_action_features(raw.actions[:, step]))
        np.testing.assert_allclose(rollout[:, step], expected / 1024, atol=TOLERANCE, rtol=0)
    np.testing.assert_allclose(model.decode_latents(expected / 1024), network.decode(expected) / 1024, atol=TOLERANCE)
    assert (model.metadata["revision"], model.frame_stride, model.action_width) == ("7", 1, 3)
    assert {tensor.dtype for tensor in safetensors.numpy.load_file(path).values()} == {np.dtype(np.float32)}


def test_folded_frame_offset_matches_the_integer_model_on_shifted_features(tmp_path, weights):
    frames, network = generate_raw_episodes(99, 64).frames[:, 0] // 2, Network(MODEL, weights)
    features, offset = STEM.compute_frame_features(frames), np.random.default_rng(0).integers(-500, 500, 256, np.int16)
    mean_frame, models = compute_mean_frame(features) + offset, []
    for frame_offset in (offset, None):
        (path := tmp_path / "model").write_bytes(export_model(MODEL, STEM, weights, {}, None, mean_frame, frame_offset))
        models.append(WorldModel.load(path))
    expected = network.encode(features + offset)
    for model in (models[0], models[1].center_on_frames(frames), models[0].center_on_frames(frames)):
        assert np.array_equal(model.compute_features(frames), features / 1024)
        np.testing.assert_allclose(model.encode_frames(frames), expected / 1024, atol=TOLERANCE, rtol=0)
        decoded = model.decode_latents(expected / 1024)
        np.testing.assert_allclose(decoded, (network.decode(expected) - offset) / 1024, atol=TOLERANCE)


def test_centering_needs_frames_and_leaves_an_earlier_revision_unchanged(path):
    model, frames = WorldModel.load(path), generate_raw_episodes(99, 4).frames
    assert model.center_on_frames(frames) is model
    with pytest.raises(ShapeError, match="expected at least 1 frame"):
        model.center_on_frames(frames[:0])


def test_two_cameras_and_a_state_vector_match_the_integer_model(tmp_path):
    config, generator = ModelConfig(256, 16, 64, Architecture(3, 1, 0)), np.random.default_rng(0)
    state_map = StateMap(
        np.ones(5, np.float32), np.full(5, 40, np.float32), generator.integers(-512, 512, (5, 256), np.int16)
    )
    projection = generator.integers(-64, 64, (2 * 8, 12, 3, 256), np.int16)
    stem = replace(STEM, frame_projection=projection, camera_count=2, state=state_map)
    weights, path = initialize_weights(config, 0), tmp_path / "model.safetensors"
    path.write_bytes(export_model(config, stem, weights, {}))
    frames = [generator.integers(0, 256, (4, 7, height, 24, 3), np.uint8) for height in (16, 40)]
    model, states = WorldModel.load(path), generator.normal(size=(4, 7, 5))
    expected = Network(config, weights).encode(stem.compute_frame_features(frames, states))
    np.testing.assert_allclose(model.encode_frames(frames, states), expected / 1024, atol=TOLERANCE, rtol=0)
    with pytest.raises(ShapeError, match=r"states has shape \(4, 7, 0\), expected \(4, 7, 5\)"):
        model.encode_frames(frames)
    with pytest.raises(ShapeError, match="expected a list of 2 arrays"):
        model.encode_frames(frames[0], states)
    for cameras, state in ([frames[0], frames[1][0]], states[0, 0]), ([frames[0][0, 0], frames[1][0, 0]], states):
        full_cameras = [np.broadcast_to(camera, (4, 7, *camera.shape[-3:])) for camera in cameras]
        expected = model.encode_frames(full_cameras, np.broadcast_to(state, states.shape))
        np.testing.assert_array_equal(model.encode_frames(cameras, state), expected)
    camera_view = dict(enumerate(frames)).values()
    np.testing.assert_array_equal(model.encode_frames(camera_view, states), model.encode_frames(frames, states))
    for cameras in (None, [frames[0], None], [frames[0], [[[0, 0, 0]]]], [frames[0], frames[1][:3]]):
        with pytest.raises(ShapeError):
            model.encode_frames(cameras, states)
    for wrong_states in (states[:3], states[..., :1], 0.0):
        with pytest.raises(ShapeError):
            model.encode_frames(frames, wrong_states)


@pytest.mark.parametrize("depths", [(3, 8, 1), (1, 1, 1)])
@pytest.mark.parametrize("activation", ["relu", "leaky_relu"])
def test_model_of_any_depth_equals_the_integer_model(tmp_path, activation, depths):
    config, path = ModelConfig(256, 16, 128, Architecture(*depths, activation=activation)), tmp_path / "model"
    weights, raw = initialize_weights(config, 0), generate_raw_episodes(99, 64)
    weights = train(
        config, Recipe(20), weights, EpisodeSource(generate_mixed_episodes(STEM, [0], 16)).sample_transitions(1280, b"")
    )
    path.write_bytes(export_model(config, STEM, weights, {}))
    model, network = WorldModel.load(path), Network(config, weights)
    expected = network.encode(STEM.compute_frame_features(raw.frames[:, 0]))
    for step in range(5):
        expected = network.predict(expected, STEM.compute_action_features(raw.actions[:, step]))
    rollout = model.predict_rollout(model.encode_frames(raw.frames[:, 0]), raw.actions[:, :5])
    assert rollout.dtype == np.float32
    np.testing.assert_array_equal(rollout[:, -1], expected / 1024)


@pytest.mark.parametrize(
    ("method", "arguments"),
    [
        ("predict_step", (np.zeros((3, 64)), np.zeros((4, 3)))),
        ("predict_rollout", (np.zeros((3, 64)), np.zeros((4, 5, 3)))),
        ("predict_step", (np.zeros(64), [[0, 0, 0], [0]])),
        ("predict_step", (np.zeros(64), ["a", "b", "c"])),
        ("decode_latents", ([[0], []],)),
        ("encode_features", (np.zeros(7),)),
    ],
)
def test_wrong_shape_is_a_shape_error(path, method, arguments):
    with pytest.raises(ShapeError):
        getattr(WorldModel.load(path), method)(*arguments)


def test_version_1_export_loads(tmp_path):
    config, path = ModelConfig(256, 16, 128), tmp_path / "model.safetensors"
    weights, frames = initialize_weights(config, 0), generate_raw_episodes(99, 4).frames
    tensors = safetensors.numpy.load(export_model(config, STEM, weights, {}))  # tests/release pins these tensors.
    safetensors.numpy.save_file(tensors, path, {"coframe_format": "coframe world model 1", "frame_stride": "1"})
    model, expected = WorldModel.load(path), Network(config, weights).encode(STEM.compute_frame_features(frames))
    np.testing.assert_allclose(model.encode_frames(frames), expected / 1024, atol=TOLERANCE, rtol=0)
    with pytest.raises(CoframeError, match="the model has no decoder"):
        model.decode_latents(np.zeros(64))


def test_planning_beats_random_actions(path):
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples/plan_in_warehouse.py"))
    planners = partial(example["plan_actions"], WorldModel.load(path)), example["choose_random_actions"]
    planned, random = (example["measure_success"](planner, example["MODES"]["closed loop"], 6) for planner in planners)
    assert np.mean(planned) > np.mean(random) + 0.2


def test_resizing_takes_box_means():
    frame = generate_raw_episodes(0, 1).frames[0, 0]
    np.testing.assert_array_equal(resize_frames(frame.repeat(30, axis=0).repeat(40, axis=1), 16, 16), frame)
    np.testing.assert_array_equal(resize_frames(frame, 32, 32), frame.repeat(2, axis=0).repeat(2, axis=1))
    np.testing.assert_allclose(resize_frames(frame, 3, 3)[2, 0], frame[10:, :5].mean(axis=(0, 1)), atol=0.5)


def test_bad_input_is_refused(path):
    model = WorldModel.load(path)
    with pytest.raises(ShapeError, match="expected uint8"):
        model.encode_frames(np.zeros((16, 16, 3)))
    with pytest.raises(ShapeError, match=r"\(4,\), expected \(3,\)"):
        model.predict_step(np.zeros(64), np.zeros(4))
    with pytest.raises(ShapeError, match="NaN"):
        model.predict_step(np.zeros(64), [0, np.nan, 0])


def test_other_files_are_refused(path):
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(IntegrityError, match="not a complete safetensors file"):
        WorldModel.load(path)
    safetensors.numpy.save_file({"weight": np.zeros(1)}, path)
    with pytest.raises(IntegrityError, match="coframe_format None"):
        WorldModel.load(path)


@pytest.mark.parametrize("shape", [(0, 9, 7, 3), (1, 1, 3), (2, 3, 37, 5, 3), (601, 333, 3)])
@pytest.mark.parametrize("size", [(1, 2), (16, 16), (40, 3)])
def test_resized_pixel_is_the_rounded_mean_of_its_box(shape, size):
    def select_box(index, axis):
        start, stop = (edge * frames.shape[axis] // size[axis + 3] for edge in (index, index + 1))
        return slice(start, max(stop, start + 1))

    frames = np.random.default_rng(0).integers(0, 256, shape, np.uint8)[..., ::-1, :]
    resized = resize_frames(frames, *size)
    assert resized.shape == (*shape[:-3], *size, 3)
    for row, column in np.ndindex(size):
        means = frames[..., select_box(row, -3), select_box(column, -2), :].mean(axis=(-3, -2))
        np.testing.assert_array_equal(resized[..., row, column, :], np.floor(means + 0.5))
