"""A site's static background reaches neither its training examples nor the errors of its scores and exports."""

import json
from contextlib import closing

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets, encode_assets
from coframe.aggregation.centering import compute_frame_offset
from coframe.model.data import Episodes, EpisodeSource, compute_mean_frame
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.model_config import Recipe
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.camera_adapter import IDENTITY_PARAMETERS, CameraAdapter
from coframe.site.contributor import TrainingJob
from coframe.site.declaration import load_settings
from coframe.site.evaluation_files import FILE_NAMES, StoredFrameOffset
from coframe.site.export_writer import ExportedRevision, ExportWriter
from coframe.site.input_transform import load_camera_record, load_frame_offset, save_camera_adapter, update_frame_offset
from coframe.site.log_contributor import LogContributor
from coframe.site.settings import SiteSettings
from coframe.site.site_model import load_action_map
from coframe.site.status import read_status
from tests.model.test_robot_exports import create_session
from tests.site.conftest import MODEL
from tests.site.mock_pool import MockPool
from tests.site.test_agent import run_audited_round
from tests.site.test_commands import run_command

pytestmark = pytest.mark.xdist_group("site_input_transform")

RAW = generate_raw_episodes(1, 200)
PLAIN_FRAMES = RAW.frames // 2
BACKGROUND = generate_raw_episodes(2, 3).frames[:, 0].max(axis=0) // 2  # It shows three other robots at rest.
MAX_CENTERED_RATIO, MIN_UNCENTERED_RATIO = 0.6, 0.8


@pytest.fixture(scope="module")
def trained_model(pool_assets):
    stem = pool_assets.stem
    public = Episodes(stem.compute_frame_features(PLAIN_FRAMES), stem.compute_action_features(RAW.actions))
    recipe = Recipe(1000, 4 * Recipe().step_size)
    examples = EpisodeSource(public).sample_transitions(recipe.local_steps * BATCH_SIZE, b"")
    assets = PoolAssets(stem, pool_assets.probes, pool_assets.genesis_embeddings, public)
    return train(MODEL, recipe, initialize_weights(MODEL, 1), examples), assets


@pytest.fixture
def pool(pool, trained_model):
    weights, assets = trained_model
    data = encode_assets(assets)
    return MockPool(replace(pool.config, assets=describe_blob(BlobKind.RECORD, 0, data)), data, weights, pool.roster)


@pytest.fixture
def logs_path(tmp_path):
    with h5py.File(path := tmp_path / "logs.hdf5", "w") as file:
        for index, (frames, actions) in enumerate(zip(PLAIN_FRAMES + BACKGROUND, RAW.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames[:-1]
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    return path


def measure_ratio(model):
    features = model.compute_features(PLAIN_FRAMES + BACKGROUND)
    latents, changes = model.encode_features(features[:, :-1]), np.diff(features, axis=1)
    predicted = model.decode_latents(model.predict_step(latents, RAW.actions)) - model.decode_latents(latents)
    return float(np.square(predicted - changes).sum() / np.square(changes).sum())


@pytest.mark.parametrize(("version", "is_centered"), [(4, False), (5, True)])
def test_training_examples_have_the_public_mean_from_version_5(
    pool, site_directory, trained_model, version, is_centered
):
    (weights, assets), config = trained_model, replace(pool.config, version=version)
    job = TrainingJob(pool.open_round(), config, assets, weights, b"", b"secret", site_directory)
    with closing(LogContributor(site_directory, load_settings(site_directory))) as contributor:
        contributor.logs.select_stem(assets.stem, config)
        contributor.logs.reference = assets.validation
        examples = contributor.sample_transitions(job)
    for frames in (examples.current, examples.next):
        distance = np.abs(compute_mean_frame(frames) - assets.mean_frame).mean()
        assert distance < 20 if is_centered else distance > 200
    assert not (site_directory / FILE_NAMES[StoredFrameOffset]).exists()  # Only the daemon stores it.


async def test_scores_and_exports_are_centered(pool, site_directory, tmp_path, logs_path):
    async def evaluate_revision(*arguments):
        (score,) = json.loads(await run_command("site", "evaluate", 0, "-d", site_directory, "--json", *arguments))
        return score["one_step_ratio"]

    paths = [tmp_path / name for name in ("before", "after", "daemon", "tuned")]
    await run_command("model", "export", paths[0], "--credentials", site_directory)
    ratios = [await evaluate_revision(), await evaluate_revision("--data", logs_path)]
    await run_audited_round(pool, site_directory, export_path=paths[2], tuned_export_path=paths[3])
    ratios += [await evaluate_revision(), read_status(site_directory, 1).model_error.one_step_ratio]
    logs_path.unlink()
    await run_command("model", "export", paths[1], "--credentials", site_directory)
    models = list(map(WorldModel.load, paths))
    assert max(*ratios, *map(measure_ratio, models)) < MAX_CENTERED_RATIO
    assert [model.metadata["frames"] for model in models] == ["centered"] * len(paths)


@pytest.mark.parametrize("is_reset", [False, True])
async def test_apply_of_other_logs_ends_the_stored_transform(pool, site_directory, tmp_path, trained_model, is_reset):
    def list_stored_parts():
        settings, stem = load_settings(site_directory), trained_model[1].stem
        offset = load_frame_offset(site_directory, settings, pool.config)
        return [
            offset,
            load_action_map(site_directory, settings, stem),
            load_camera_record(site_directory, settings, stem),
        ]

    await run_audited_round(pool, site_directory)
    with closing(LogContributor(site_directory, settings := load_settings(site_directory))) as contributor:
        model = contributor.create_model(pool.config, trained_model[1], 0, trained_model[0])
        model._save_rotation(-np.eye(trained_model[1].stem.action_projection.shape[1]), 0)
    assert all(part is not None for part in list_stored_parts())
    if not is_reset:
        with h5py.File(path := tmp_path / "other.hdf5", "w") as file:
            for index, (frames, actions) in enumerate(zip(PLAIN_FRAMES, RAW.actions, strict=True)):
                file[f"data/demo_{index}/obs/front_image"] = frames[:-1]
                file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
        text = (site_directory / "site.toml").read_text()
        (site_directory / "site.toml").write_text(text.replace(str(settings.data), str(path)))
    await run_command("site", "apply", "-d", site_directory, *["--reset-inputs"] * is_reset)
    assert all(part is None for part in list_stored_parts())
    (score,) = json.loads(await run_command("site", "evaluate", 0, "-d", site_directory, "--json"))
    assert score["one_step_ratio"] < MAX_CENTERED_RATIO


async def test_export_path_keeps_its_centering_until_a_new_adapter_has_an_offset(pool, tmp_path, trained_model):
    async def export_metadata():
        await writer.update_export()
        metadata = WorldModel.load(path).metadata
        return metadata.get("frames"), metadata.get("camera")

    (weights, assets), settings = trained_model, SiteSettings(export_path=(path := tmp_path / "model.safetensors"))
    frames, writer = assets.validation.frame_features[:, 0], ExportWriter(tmp_path, settings)
    writer.revision = ExportedRevision(pool.config, assets, weights, None, {}, None)
    update_frame_offset(tmp_path, settings, pool.config, assets, frames)
    assert await export_metadata() == ("centered", None)
    adapter = CameraAdapter((tuple(IDENTITY_PARAMETERS.tolist()),), tuple(assets.stem.frame_bias.tolist()))
    save_camera_adapter(tmp_path, settings, assets.stem, 1, adapter)
    assert await export_metadata() == ("centered", None)
    update_frame_offset(tmp_path, settings, pool.config, assets, frames, adapter)
    assert await export_metadata() == ("centered", "adapted")


async def test_each_onnx_export_of_a_site_is_centered(pool, site_directory, tmp_path):
    paths = [tmp_path / f"{name}.onnx" for name in ("daemon", "tuned", "command", "finetune")]
    await run_audited_round(pool, site_directory, export_path=paths[0], tuned_export_path=paths[1])
    await run_command("model", "export", paths[2], "--credentials", site_directory)
    await run_command("site", "finetune", paths[3], "-d", site_directory)
    frames, actions = PLAIN_FRAMES + BACKGROUND, RAW.actions[:, 0].astype(np.float32)
    for session in map(create_session, paths):
        (latents, features), (_, following) = (session.run(None, {"frames": frames[:, step]})[:2] for step in (0, 1))
        [predicted] = session.run(["next_latents"], {"latents": latents, "actions": actions})
        before, after = (session.run(None, {"latents_to_decode": item})[-1] for item in (latents, predicted))
        changes = following - features
        assert np.square(after - before - changes).sum() < MAX_CENTERED_RATIO * np.square(changes).sum()


async def test_export_without_logs_is_centered_by_its_user(site_directory, tmp_path):
    (site_directory / "site.toml").write_text("")
    await run_command("model", "export", tmp_path / "model", "--credentials", site_directory)
    model = WorldModel.load(tmp_path / "model")
    assert "frames" not in model.metadata and measure_ratio(model) > MIN_UNCENTERED_RATIO
    assert measure_ratio(model.center_on_frames(PLAIN_FRAMES[:, 0] + BACKGROUND)) < MAX_CENTERED_RATIO


def test_stored_offset_changes_only_with_the_scene_the_camera_or_the_assets(pool, tmp_path, trained_model):
    config, assets, settings = pool.config, trained_model[1], SiteSettings()
    first, second = assets.stem.compute_frame_features(PLAIN_FRAMES).reshape(-1, 2, MODEL.feature_width).swapaxes(0, 1)
    for frames, expected in ((first, first), (second, first), (second + 100, second + 100)):
        update_frame_offset(tmp_path, settings, config, assets, frames)
        assert np.array_equal(load_frame_offset(tmp_path, settings, config), compute_frame_offset(assets, expected))
    assert not np.array_equal(compute_frame_offset(assets, first), compute_frame_offset(assets, second))
    other_settings = replace(settings, logs=replace(settings.logs, camera="roof"))
    assert load_frame_offset(tmp_path, other_settings, config) is None
    for changes in ({"assets": describe_blob(BlobKind.RECORD, 0, b"")}, {"version": 4}):
        assert load_frame_offset(tmp_path, settings, replace(config, **changes)) is None
