"""A site with another view fits a camera adapter, trains and exports through it, and one with the pool's view none."""

import json
from contextlib import closing
from dataclasses import replace

import h5py
import msgspec
import numpy as np
import pytest

from benchmarks.site_models.views import generate_clips
from coframe.aggregation.assets import PoolAssets, encode_assets
from coframe.aggregation.centering import center_episodes
from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.network import Network
from coframe.model.stem import prepare_pixels
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.model_config import Recipe
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes, generate_raw_episodes
from coframe.site.action_rotation import measure_one_step_ratio
from coframe.site.camera_adapter import (
    IDENTITY_PARAMETERS,
    CameraAdapter,
    CameraMap,
    apply_camera_adapter,
    fold_camera_maps,
    split_cameras,
)
from coframe.site.camera_fitting import CameraFitter
from coframe.site.contributor import TrainingJob
from coframe.site.declaration import load_settings
from coframe.site.evaluation_files import FILE_NAMES, StoredCameraAdapter
from coframe.site.input_transform import load_camera_adapter
from coframe.site.log_contributor import LogContributor
from coframe.site.site_model import REFIT_INTERVAL, load_input_transform
from coframe.site.status import read_status
from tests.site.conftest import MODEL
from tests.site.mock_pool import MockPool
from tests.site.test_agent import run_audited_round
from tests.site.test_commands import run_command
from tests.site.view_logs import write_view_logs

pytestmark = pytest.mark.xdist_group("site_camera_adapter")

MAX_ADAPTED_RATIO, MIN_UNADAPTED_RATIO = 0.6, 0.9
VIEWS = {
    "original": lambda frames: frames,
    "mirrored": lambda frames: frames[..., ::-1, :][..., [1, 2, 0]],
    "shifted_and_dim": lambda frames: np.roll(frames, 1, axis=-2) // 2,
}


def write_logs(path, view, episode_count=200):
    raw = generate_raw_episodes(1, episode_count, episode_seed=2)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = VIEWS[view](frames[:-1])
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    return path


def measure_export(path, view):
    model, raw = WorldModel.load(path), generate_raw_episodes(1, 128, episode_seed=1)
    features = model.compute_features(VIEWS[view](raw.frames))
    latents, changes = model.encode_features(features[:, :-1]), np.diff(features, axis=1)
    predicted = model.decode_latents(model.predict_step(latents, raw.actions)) - model.decode_latents(latents)
    return float(np.square(predicted - changes).sum() / np.square(changes).sum())


@pytest.fixture(scope="module")
def trained_model(tmp_path_factory, pool_assets):
    logs = open_logs(write_view_logs(tmp_path_factory.mktemp("public") / "logs.hdf5", 1, 600))
    _, stem, public = read_public_data(logs, MODEL)
    recipe = Recipe(1000, 4 * Recipe().step_size)
    examples = EpisodeSource(public).sample_transitions(recipe.local_steps * BATCH_SIZE, b"")
    assets = PoolAssets(stem, examples.current[:512], pool_assets.genesis_embeddings, public)
    return train(MODEL, recipe, initialize_weights(MODEL, 1), examples), assets


@pytest.fixture
def pool(pool, trained_model):
    weights, data = trained_model[0], encode_assets(trained_model[1])
    config = msgspec.structs.replace(pool.config, assets=describe_blob(BlobKind.RECORD, 0, data))
    return MockPool(config, data, weights, pool.roster)


@pytest.fixture
def logs_path(tmp_path):
    return write_logs(tmp_path / "logs.hdf5", "mirrored")


def test_folded_stem_equals_the_transform_of_each_camera():
    generator = np.random.default_rng(0)
    projection = generator.integers(-300, 300, (2 * 6, 10, 3, 256), np.int16)
    stem = replace(create_stem(MODEL), frame_projection=projection, camera_count=2)
    parameters = IDENTITY_PARAMETERS + generator.normal(0, 0.2, (2, 15))
    adapter = CameraAdapter(tuple(map(tuple, parameters.tolist())), (2560,) * 256)
    frames = list(generator.integers(96, 160, (2, 5, 6, 10, 3), np.uint8))
    pairs = zip(parameters, split_cameras(stem, prepare_pixels(frames, 2, (6, 10)).T), strict=True)
    pixels = np.concatenate([CameraMap.from_parameters(row).transform_images(images) for row, images in pairs])
    expected = pixels.reshape(-1, 5).T @ projection.reshape(-1, 256) / 256 + 10
    assert expected.std() > 100
    np.testing.assert_allclose(apply_camera_adapter(stem, adapter).compute_frame_features(frames), expected, atol=3)
    assert fold_camera_maps(stem, parameters * ([1] * 6 + [200] * 9)) is None  # It exceeds int16.


def test_mirror_and_its_inverse_move_whole_pixels():
    images = np.random.default_rng(0).normal(size=(4, 6, 3, 2)).astype(np.float32)
    images -= images.mean(axis=(0, 1))
    mirror = CameraMap(np.array([[1.0, 0, 0], [0, -1, 0]]), 2 * np.eye(3)[[1, 2, 0]])
    mirrored = mirror.transform_images(images)
    np.testing.assert_allclose(mirrored, 2 * images[:, ::-1, [2, 0, 1]], atol=1e-5)
    np.testing.assert_allclose(mirror.compute_inverse().transform_images(mirrored), images, atol=1e-5)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("view", "episode_count", "setting", "is_adapted"),
    [
        ("original", 200, True, False),
        ("original", 7, True, False),
        ("mirrored", 200, True, True),
        ("mirrored", 7, True, True),  # No episode is held out.
        ("shifted_and_dim", 200, True, True),
        ("mirrored", 200, False, False),
    ],
)
def test_first_delta_is_trained_through_the_adapter(
    pool, site_directory, trained_model, tmp_path, view, episode_count, setting, is_adapted
):
    (weights, assets), data = trained_model, write_logs(tmp_path / "other.hdf5", view, episode_count)
    changes = {"data": data, "camera_adapter": setting, "action_rotation": False}
    settings = msgspec.structs.replace(load_settings(site_directory), **changes)
    (tmp_path / "trace").mkdir()
    job = TrainingJob(pool.open_round(), pool.config, assets, weights, bytes(32), bytes(32), tmp_path / "trace")
    with closing(LogContributor(site_directory, settings, is_daemon=True)) as contributor:
        contributor.build_contribution(job)
        ratio = measure_one_step_ratio(MODEL, weights, contributor.sample_transitions(job))
    assert (load_camera_adapter(site_directory, settings, assets.stem) is not None) == is_adapted
    assert ratio < MAX_ADAPTED_RATIO if setting else ratio > MIN_UNADAPTED_RATIO


@pytest.mark.slow
@pytest.mark.parametrize(("contrast", "is_adapted"), [(1, False), (0.25, True)])
def test_smoothing_justifies_no_adapter_for_the_public_view(pool_assets, contrast, is_adapted):
    """With a contrast of 1, a fit that smooths the frames and weakens one color lowers the ratio by a quarter."""
    stem, recipe = create_stem(MODEL), Recipe(1000, 4 * Recipe().step_size)
    public = generate_mixed_episodes(stem, range(16), 64)
    examples = EpisodeSource(public).sample_transitions(recipe.local_steps * BATCH_SIZE, b"")
    weights = train(MODEL, recipe, initialize_weights(MODEL, 1), examples)
    assets = PoolAssets(stem, examples.current[:512], pool_assets.genesis_embeddings, public)
    fitter, clips = CameraFitter(Network(MODEL, weights), len(weights), assets), generate_clips(202, 0, contrast)
    assert (fitter.select_adapter(clips[:128], clips[128:]) is not None) == is_adapted


@pytest.mark.slow
async def test_scores_and_exports_include_the_adapter(pool, nodes, site_directory, tmp_path):
    async def evaluate_revision(*arguments):
        (score,) = json.loads(await run_command("site", "evaluate", 0, "-d", site_directory, "--json", *arguments))
        return score["one_step_ratio"], score["has_camera_adapter"]

    ratio, has_adapter = await evaluate_revision()
    assert ratio > MIN_UNADAPTED_RATIO and not has_adapter
    paths = [tmp_path / name for name in ("daemon", "tuned", "command", "finetune")]
    await run_audited_round(pool, site_directory, export_path=paths[0], tuned_export_path=paths[1])
    pool.verify_audit(1)
    await run_command("model", "export", paths[2], "--credentials", site_directory)
    await run_command("site", "finetune", paths[3], "-d", site_directory)
    scores = [
        await evaluate_revision(),
        await evaluate_revision("--data", write_logs(tmp_path / "new.hdf5", "mirrored")),
    ]
    assert all(ratio < MAX_ADAPTED_RATIO and has_adapter for ratio, has_adapter in scores)
    assert read_status(site_directory, 1).model_error.one_step_ratio < MAX_ADAPTED_RATIO
    for path in paths:
        assert WorldModel.load(path).metadata["camera"] == "adapted"
        assert measure_export(path, "mirrored") < MAX_ADAPTED_RATIO


@pytest.mark.slow
def test_adapter_follows_the_camera_and_takes_its_offset_along(pool, site_directory, trained_model, tmp_path):
    weights, assets = trained_model

    def check_revision(revision, view):
        data = write_logs(tmp_path / f"{revision}.hdf5", view)
        settings = msgspec.structs.replace(load_settings(site_directory), data=data)
        with closing(LogContributor(site_directory, settings)) as contributor:
            model = contributor.create_model(pool.config, assets, revision, weights)
            model.update_centering()
            model.update_camera()
            transform = load_input_transform(site_directory, settings, pool.config, assets.stem)
            assert (transform.frame_offset is None) == (transform.camera != model.camera)
            contributor.logs.rescan_if_due()
            held_out = contributor.create_model(pool.config, assets, revision, weights).held_out
        return transform.camera is not None, measure_one_step_ratio(MODEL, weights, center_episodes(assets, held_out))

    for revision, view, is_adapted, is_predicted in (
        (20, "original", False, True),
        (21, "mirrored", False, False),  # No check is due.
        (20 + REFIT_INTERVAL, "mirrored", True, True),
        (20 + 2 * REFIT_INTERVAL, "original", False, True),
    ):
        has_adapter, ratio = check_revision(revision, view)
        assert (has_adapter, ratio < MAX_ADAPTED_RATIO) == (is_adapted, is_predicted)
    (site_directory / FILE_NAMES[StoredCameraAdapter]).write_text("torn")
    assert check_revision(21 + 2 * REFIT_INTERVAL, "mirrored")[0]
    settings = load_settings(site_directory)
    assert load_camera_adapter(site_directory, settings, assets.stem) is not None
    for options in LogOptions(swap_red_blue=True), LogOptions(action_scale={"*": -1}):
        assert load_camera_adapter(site_directory, msgspec.structs.replace(settings, logs=options), assets.stem) is None
