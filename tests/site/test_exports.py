"""Every export of a site takes its logged values, and scores them as ``site evaluate`` does."""

import asyncio
import fcntl
import json
import shutil
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets, encode_assets
from coframe.aggregation.networks import embed_probes
from coframe.aggregation.validation import HORIZON
from coframe.alignment.procrustes import solve_procrustes
from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.model.data import EpisodeSource
from coframe.model.formats import ShapeError
from coframe.model.layout import initialize_weights, split_layers
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.model_config import Recipe
from coframe.simulation.genesis import create_open_config
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site import site_frame
from coframe.site.declaration import load_settings
from coframe.site.evaluation_files import FILE_NAMES, StoredRotation
from coframe.site.input_transform import InputTransform
from coframe.site.manifest import MANIFEST_COPY_FILE_NAME, MANIFEST_FILE_NAME
from coframe.site.settings import SiteSettings
from coframe.site.site_export import build_site_export
from coframe.site.site_frame import ANCHOR_FILE_NAME
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import load_action_map
from tests.logs.bag_writers import IMAGE, build_joint_state, build_raw_image, write_mcap
from tests.logs.writers import write_lerobot_episodes
from tests.site import conftest
from tests.site.mock_pool import MockPool, wait_until
from tests.site.test_agent import run_audited_round, start_agent
from tests.site.test_commands import run_command

pytestmark = pytest.mark.xdist_group("site_exports")

POOL_OPTIONS = LogOptions(state="obs/joints", action_names="x,y,turn", state_names="p,q", fps=10)
POOL_KEYS = "obs/front_image", "actions", "obs/joints"
RAW = generate_raw_episodes(1, 120)
STATES = np.stack([RAW.frames[..., :8, :, :].mean(axis=(2, 3, 4)), RAW.frames[..., :8, :].mean(axis=(2, 3, 4))], -1)

INTERRUPTED_COMMAND = """
import runpy, signal
from coframe.site.site_model import SiteModel

def interrupt_tuning(model, fine_tune=SiteModel.fine_tune):
    signal.raise_signal(signal.SIGINT)
    return fine_tune(model)

SiteModel.fine_tune = interrupt_tuning
signal.signal(signal.SIGINT, signal.default_int_handler)
runpy.run_module("coframe", run_name="__main__")
"""


@dataclass(frozen=True)
class LogVariant:
    options: str
    action_matrix: np.ndarray  # From the pool's actions to the logged ones.
    state_matrix: np.ndarray
    frame_stride: int = 1
    keys: tuple[str, ...] = POOL_KEYS  # With others, the pool's keys hold zeros.

    def build_values(self):
        """Return the frames, actions and states [episode, frame, ...] as the site logs them."""
        arrays = RAW.frames[:, :-1], RAW.actions @ self.action_matrix, STATES[:, :-1] @ self.state_matrix
        return [array.repeat(self.frame_stride, axis=1) for array in arrays]

    def write_logs(self, path):
        with h5py.File(path, "w") as file:
            for key, pool_key, values in zip(self.keys, POOL_KEYS, self.build_values(), strict=True):
                for index, episode in enumerate(values):
                    file[f"data/demo_{index}/{key}"] = episode
                    if key != pool_key:
                        file[f"data/demo_{index}/{pool_key}"] = np.zeros_like(episode)
        return path


class BagVariant(LogVariant):
    """One bag, with pauses below the default ``maximum_gap_ms``, and RGB frames that are read as BGR by default."""

    def write_logs(self, path):
        messages, time_ms = [], 0
        for frames, actions, states in zip(*self.build_values(), strict=True):
            for frame, action, state in zip(frames, actions, states, strict=True):
                messages += [
                    (time_ms, "/front_image", IMAGE, build_raw_image(frame, "8UC3")),
                    build_joint_state(time_ms, dict.fromkeys(("x", "y", "turn"), 0), "/arm", velocity=action.tolist()),
                    build_joint_state(time_ms, dict.fromkeys("pq", 0), "/joints", effort=state.tolist()),
                ]
                time_ms += 100
            time_ms += 700
        return write_mcap(path.parent, messages)


SAME_NAMES = 'action_names = "x,y,turn"\nstate_names = "p,q"\nfps = 10'
VARIANTS = {
    "units, signs, order, an unused column and the frame rate": LogVariant(
        'action_names = "turn,unused,left,y"\nstate_names = "q,p"\nrename = { left = "x" }\nfps = 20\n'
        'action_scale = { "*" = 0.02, x = -0.5 }\nstate_scale = { p = 0.001, q = -1 }',
        np.array([[0, 9, -2, 0], [0, 9, 0, 50], [50, 9, 0, 0]]),
        np.array([[0, 1000], [-1, 0]]),
        frame_stride=2,
    ),
    "other keys and a chosen stride": LogVariant(
        'camera = "roof_image"\naction = "commands"\nstate = "obs/angles"\nframe_stride = 2\n'
        + SAME_NAMES.replace("fps = 10", "fps = 24"),
        np.eye(3),
        np.eye(2),
        frame_stride=2,
        keys=("obs/roof_image", "commands", "obs/angles"),
    ),
    "a renamed camera": LogVariant(
        'camera_rename = { roof_image = "front_image", front_image = "unused_image" }\n' + SAME_NAMES,
        np.eye(3),
        np.eye(2),
        keys=("obs/roof_image", *POOL_KEYS[1:]),
    ),
    "a bag's fields, channel order and pauses": BagVariant(
        'action = "/arm"\naction_field = "velocity"\nstate = "/joints"\nstate_field = "effort"\nswap_red_blue = true\n'
        'maximum_gap_ms = 500\ncommand_timeout_ms = 150\nrename = { "x.velocity" = "x", "y.velocity" = "y", '
        '"turn.velocity" = "turn", "p.effort" = "p", "q.effort" = "q" }',
        np.eye(3),
        np.eye(2),
    ),
    "an action rotation": LogVariant(SAME_NAMES, np.diag([-1, -1, 1]), np.eye(2)),
}


@pytest.fixture(scope="module")
def trained_model(tmp_path_factory):
    path = LogVariant(SAME_NAMES, np.eye(3), np.eye(2)).write_logs(tmp_path_factory.mktemp("public") / "public.hdf5")
    model, stem, public = read_public_data(open_logs(path, POOL_OPTIONS), conftest.MODEL)
    recipe = Recipe(1000, 4 * Recipe().step_size)
    examples = EpisodeSource(public).sample_transitions(recipe.local_steps * BATCH_SIZE, b"")
    weights, probes = train(model, recipe, initialize_weights(model, 1), examples), examples.current[:PROBE_COUNT]
    return model, weights, PoolAssets(stem, probes, embed_probes(model, probes, split_layers(model, weights)), public)


@pytest.fixture
def pool(pool, trained_model):
    model, weights, assets = trained_model
    data = encode_assets(assets)
    config = replace(pool.config, model=model, assets=describe_blob(BlobKind.RECORD, 0, data))
    return MockPool(config, data, weights, pool.roster)


def measure_logged_ratio(path, variant):
    model, (frames, actions, states) = WorldModel.load(path), variant.build_values()
    stride, features = model.frame_stride, model.compute_features(frames, states)
    assert stride == variant.frame_stride
    # Each step of each window of HORIZON steps, as in the sample of ``site evaluate``.
    starts = np.add.outer(np.arange(features.shape[1] - HORIZON * stride), stride * np.arange(HORIZON)).ravel()
    step_actions = np.mean([actions[:, starts + offset] for offset in range(stride)], axis=0)
    latents, changes = model.encode_features(features[:, starts]), features[:, starts + stride] - features[:, starts]
    predicted = model.decode_latents(model.predict_step(latents, step_actions)) - model.decode_latents(latents)
    return float(np.square(predicted - changes).sum() / np.square(changes).sum())


@pytest.mark.parametrize("variant", VARIANTS.values(), ids=VARIANTS)
async def test_every_export_scores_the_logged_values_as_evaluate_does(pool, site_directory, tmp_path, variant):
    logs_path = variant.write_logs(tmp_path / "logs.hdf5")
    (site_directory / "site.toml").write_text(
        f'data = "{logs_path}"\nfixed_frame = true\nexport_path = "daemon"\ntuned_export_path = "daemon-tuned"\n'
        f"[logs]\n{variant.options}\n[disclosure]\nmin_transition_count = 0\n"
    )
    await run_audited_round(pool, site_directory)
    await run_command("site", "finetune", site_directory / "command-tuned", "-d", site_directory)
    (score,) = json.loads(await run_command("site", "evaluate", 1, "-d", site_directory, "--episodes", "*", "--json"))
    assert (score["rotated_ratio"] is not None) == (variant.options == SAME_NAMES)
    expected = score["rotated_ratio"] or score["one_step_ratio"]
    assert expected < 0.7 and not score["ignores_actions"]
    assert (score["rotated_five_step_ratio"] is None) == (score["rotated_ratio"] is None)
    logs_path.unlink()  # The export of a published revision needs no logs once the daemon has matched them.
    await run_command("model", "export", site_directory / "command", "--credentials", site_directory)
    for name in ("daemon", "command"):
        assert measure_logged_ratio(site_directory / name, variant) == pytest.approx(expected, abs=0.02)
        assert measure_logged_ratio(site_directory / f"{name}-tuned", variant) < expected + 0.05
        assert WorldModel.load(site_directory / name).metadata["frame"] == "site"


def test_variants_set_every_log_option_that_changes_the_inputs():
    options = {key for variant in VARIANTS.values() for key in tomllib.loads(variant.options)}
    # These select or refuse episodes, and ``frame_size`` must be the pool's.
    assert set(LogOptions.__struct_fields__) - options == {
        "episodes",
        "check_ranges",
        "frame_size",
        "held_out",
        "assume",
        "static_camera",
    }


async def test_other_data_is_evaluated_without_the_sites_episode_selection(site_directory, tmp_path):
    variant = VARIANTS["an action rotation"]
    own_path, other_path = (variant.write_logs(tmp_path / name) for name in ("own.hdf5", "other.hdf5"))
    (site_directory / "site.toml").write_text(f'data = "{own_path}"\n[logs]\nepisodes = ["demo_7"]\n{variant.options}')
    arguments = "site", "evaluate", "-d", site_directory, "--data", other_path, "--json"
    assert await run_command(*arguments) == await run_command(*arguments, "--episodes", "*")


@pytest.mark.parametrize(("name", "episode_count"), [("own.hdf5", 31), ("other.hdf5", 120)])
async def test_tuning_applies_the_sites_episode_selection_only_to_its_own_logs(
    site_directory, tmp_path, name, episode_count
):
    variant = VARIANTS["an action rotation"]
    own_path, _ = (variant.write_logs(tmp_path / item) for item in ("own.hdf5", "other.hdf5"))
    (site_directory / "site.toml").write_text(
        f'data = "{own_path}"\n[logs]\nepisodes = ["demo_1*"]\n{variant.options}\n'
        + "[disclosure]\nmin_transition_count = 0" * (name == "own.hdf5")
    )
    arguments = "site", "finetune", tmp_path / "tuned", "-d", site_directory, "--data", tmp_path / name, "--json"
    assert json.loads(await run_command(*arguments))["held_out_episode_count"] == episode_count // 10
    for file_name in (MANIFEST_FILE_NAME, HELD_OUT_FILE_NAME):
        assert (site_directory / file_name).exists() == (name == "own.hdf5")


async def test_evaluate_and_export_do_without_blobs_that_a_restore_has_lost(pool, site_directory, tmp_path):
    variant = VARIANTS["an action rotation"]
    (site_directory / "site.toml").write_text(
        f'data = "{variant.write_logs(tmp_path / "a.hdf5")}"\n[logs]\n{variant.options}'
    )
    pool.config = replace(pool.config, rounds=replace(pool.config.rounds, quorum=2))
    pool.publish_revisions(2)
    pool.config = replace(pool.config, rounds=replace(pool.config.rounds, quorum=3))
    pool.open_round()
    del pool.blobs[pool.revisions[1].weights.digest], pool.blobs[pool.revisions[2].config.digest]
    scores = json.loads(await run_command("site", "evaluate", "-d", site_directory, "--json"))
    assert [score["revision"] for score in scores] == [0, 2]
    await run_command("model", "export", tmp_path / "model", "--credentials", site_directory)
    assert WorldModel.load(tmp_path / "model").metadata["revision"] == "2"


async def test_interrupt_stops_the_tuning_before_it_writes(site_directory, tmp_path):
    variant, path = VARIANTS["an action rotation"], tmp_path / "tuned"
    (site_directory / "site.toml").write_text(
        f'data = "{variant.write_logs(tmp_path / "a.hdf5")}"\n[logs]\n{variant.options}'
    )
    arguments = "-c", INTERRUPTED_COMMAND, "site", "finetune", path, "-d", site_directory
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stderr=asyncio.subprocess.PIPE)
    _, output = await process.communicate()
    assert b"Aborted" in output and not path.exists()


async def test_export_gets_a_rotation_that_is_fitted_for_its_revision(pool, site_directory, tmp_path):
    variant, path = VARIANTS["an action rotation"], site_directory / "model"
    logs_path = variant.write_logs(tmp_path / "logs.hdf5")
    (site_directory / "site.toml").write_text(
        f'data = "{logs_path}"\nexport_path = "model"\n[logs]\n{variant.options}\n'
        "[disclosure]\nmin_transition_count = 0"
    )
    pool.publish_revisions(1)  # The site misses this round, and so fits no rotation before the export.
    agent = start_agent(site_directory)
    await wait_until(lambda: agent.done() or (path.exists() and "actions" in WorldModel.load(path).metadata))
    agent.cancel()
    await asyncio.wait([agent])
    assert measure_logged_ratio(path, variant) < 0.7


async def test_rotation_applies_only_while_it_is_intact_and_its_options_are_unchanged(
    pool, site_directory, tmp_path, trained_model
):
    variant, path, settings_path = VARIANTS["an action rotation"], tmp_path / "model", site_directory / "site.toml"
    settings_path.write_text(
        f'data = "{variant.write_logs(tmp_path / "logs.hdf5")}"\n[disclosure]\nmin_transition_count = 0\n'
        f"[logs]\n{variant.options}\n"
    )
    await run_audited_round(pool, site_directory)
    arguments = site_directory, load_settings(site_directory), trained_model[2].stem
    for option in ("check_ranges = false", "action_scale = { x = -1, y = -1 }"):
        settings_path.write_text(f"{settings_path.read_text()}{option}\n")
        await run_command("site", "apply", "-d", site_directory)
        await run_command("model", "export", path, "--credentials", site_directory)
        assert measure_logged_ratio(path, variant) < 0.7, option
    rotation_path = site_directory / FILE_NAMES[StoredRotation]
    envelope = json.loads(rotation_path.read_text())
    (stored := envelope["content"])["rows"][0][0] += 10_000
    for content in (envelope, stored):  # The second is the form of release 0.4.0.
        rotation_path.write_text(json.dumps(content, separators=(",", ":")))
        assert load_action_map(*arguments) is None
    del stored["checksum"]
    rotation_path.write_text(json.dumps(stored | {"version": 1}))  # As release 0.3.0 writes it.
    assert load_action_map(*arguments) is not None


@pytest.mark.parametrize("change", ["unreadable", "absent", "replaced"])
async def test_rotation_outlasts_its_held_out_episodes_but_not_its_logs(
    pool, site_directory, tmp_path, trained_model, change
):
    variant, export_path = VARIANTS["an action rotation"], site_directory / "model"

    def write_recording(name, indices):
        with h5py.File(tmp_path / "logs" / name, "w") as file:
            for key, values in zip(POOL_KEYS, variant.build_values(), strict=True):
                for index in indices:
                    file[f"data/demo_{index}/{key}"] = values[index]

    (tmp_path / "logs").mkdir()
    (site_directory / "site.toml").write_text(
        f'data = "{tmp_path / "logs"}"\nexport_path = "model"\n[disclosure]\nmin_transition_count = 0\n'
        f"[logs]\n{variant.options}\n"
    )
    for index in range(120):
        write_recording(f"{index}.hdf5", [index])
    await run_audited_round(pool, site_directory)
    assert measure_logged_ratio(export_path, variant) < 0.7
    with closing(SiteLogs(site_directory, load_settings(site_directory))) as logs:
        source = logs.select_stem(trained_model[2].stem)
        paths = [
            Path(episode.path) for episode in source.logs.episodes[source.batch.is_held_out | (change == "replaced")]
        ]
    for path in paths:
        path.unlink()
        if change == "unreadable":
            path.write_bytes(b"truncated")
    if change == "replaced":
        write_recording("0.hdf5", range(7))
    await run_audited_round(pool, site_directory)
    await run_command("model", "export", tmp_path / "model", "--credentials", site_directory)
    for path in (export_path, tmp_path / "model"):
        if change == "replaced":
            assert "actions" not in WorldModel.load(path).metadata
        else:
            assert measure_logged_ratio(path, variant) < 0.7


def write_named_recording(path, action_names, fps=10):
    columns = dict(zip(("x", "y", "turn"), np.moveaxis(RAW.actions, -1, 0), strict=True), unused=RAW.actions[..., 0])
    actions = np.stack([columns[name] for name in action_names], -1).astype(float)
    episodes = [
        {"front_image": RAW.frames[index, :-1], "action": actions[index], "joints": STATES[index, :-1]}
        for index in range(2)
    ]
    write_lerobot_episodes(path, episodes, {"action": action_names, "joints": ["p", "q"]}, fps=fps)


def export_tensors(directory, trained_model, data, **options):
    """Match the logs and export the model, as a daemon does after its start."""
    model, weights, assets = trained_model
    settings = SiteSettings(data, fixed_frame=True, logs=LogOptions(state="joints", check_ranges=False, **options))
    with closing(SiteLogs(directory, settings, is_daemon=True)) as logs:
        logs.select_stem(assets.stem)
        config, layout = create_open_config(model, Recipe()), logs.resolve_layout(assets.stem)
        export = build_site_export(directory, settings, config, assets, weights, layout, InputTransform(), {})
    return {name: tensor.tobytes() for name, tensor in safetensors.numpy.load(export.content).items()}


@pytest.mark.parametrize("new_names", [["turn", "y", "x"], ["turn", "unused", "y", "x"]])
def test_export_keeps_its_columns_after_new_recordings_a_move_and_other_options(tmp_path, trained_model, new_names):
    write_named_recording((data := tmp_path / "logs") / "c", ["x", "y", "turn"])
    expected = export_tensors(tmp_path, trained_model, data)
    for name in ("a", "b"):
        write_named_recording(data / name, new_names)
    assert export_tensors(tmp_path, trained_model, data) == expected
    data = data.rename(tmp_path / "moved")
    assert export_tensors(tmp_path, trained_model, data) == expected
    assert export_tensors(tmp_path, trained_model, data, episodes=("*",)) == expected


async def test_command_keeps_the_columns_of_a_site_that_has_never_run(site_directory, tmp_path):
    async def export_model():
        await run_command("model", "export", tmp_path / "model", "--credentials", site_directory)
        model = WorldModel.load(tmp_path / "model")
        return [column["name"] for column in json.loads(model.metadata["inputs"])["actions"]], model.frame_stride

    write_named_recording((data := tmp_path / "logs") / "c", ["x", "y", "turn"])
    (site_directory / "site.toml").write_text(f'data = "{data}"\n[logs]\nstate = "joints"\ncheck_ranges = false')
    assert await export_model() == (["x", "y", "turn"], 1)
    for name in ("a", "b"):
        write_named_recording(data / name, ["y", "x", "turn"])
    assert await export_model() == (["x", "y", "turn"], 1)
    shutil.rmtree(data)
    write_named_recording(data, ["y", "x", "turn"], fps=20)  # A command stores only the order.
    assert await export_model() == (["x", "y", "turn"], 2)
    with pytest.raises(CoframeError, match="is a directory"):  # The site still counts as new.
        await asyncio.wait_for(start_agent(site_directory, export_path=tmp_path), 60)


def test_pool_without_action_names_keeps_the_positions_after_new_recordings(tmp_path, pool_assets):
    def read_actions():
        with closing(SiteLogs(tmp_path, SiteSettings(data), is_daemon=True)) as site_logs:
            logs = site_logs.select_stem(pool_assets.stem).logs
            layout = site_logs.resolve_layout(pool_assets.stem)
            return layout, logs.read_vectors(logs.episodes[0], range(4)).actions.tolist()

    write_named_recording((data := tmp_path / "logs") / "c", ["x", "y", "turn"])
    expected = read_actions()
    for name in ("a", "b"):
        write_named_recording(data / name, ["y", "x", "turn"])
    assert read_actions() == expected


def test_export_follows_exchanged_column_names(tmp_path, trained_model):
    write_named_recording(data := tmp_path / "logs", ["x", "y", "turn"])
    before = export_tensors(tmp_path, trained_model, data)
    after = export_tensors(tmp_path, trained_model, data, rename={"x": "y", "y": "x"})
    for name in (MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME):
        (tmp_path / name).unlink()
    assert before != after == export_tensors(tmp_path, trained_model, data, rename={"x": "y", "y": "x"})


@pytest.mark.parametrize("name", [MANIFEST_FILE_NAME, ANCHOR_FILE_NAME])
def test_damaged_file_that_defines_the_exports_is_named_until_it_is_deleted(tmp_path, trained_model, name):
    write_named_recording(data := tmp_path / "logs", ["x", "y", "turn"])
    expected, path = export_tensors(tmp_path, trained_model, data), tmp_path / name
    content = path.read_bytes()
    if name == MANIFEST_FILE_NAME:
        (tmp_path / MANIFEST_COPY_FILE_NAME).unlink()
    for index in (*range(0, 280, 20), *range(0, len(content), len(content) // 10)):
        path.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        with pytest.raises(IntegrityError, match=name):
            export_tensors(tmp_path, trained_model, data)
    path.unlink()
    assert export_tensors(tmp_path, trained_model, data) == expected


@pytest.mark.parametrize("has_checksum", [False, True])
def test_anchor_of_an_earlier_release_keeps_the_frame(tmp_path, trained_model, has_checksum):
    model, weights, assets = trained_model
    embeddings = embed_probes(model, assets.probes, split_layers(model, initialize_weights(model, 2)))
    tensors = {"version": np.array([1], np.int32), "probes": assets.probes, "embeddings": embeddings}
    parts = (f"int16 {list(array.shape)}".encode() + array.tobytes() for array in (assets.probes, embeddings))
    metadata = {"checksum": derive_bytes("frame anchor", *parts).hex()} if has_checksum else None
    path, content = tmp_path / site_frame.LEGACY_ANCHOR_FILE_NAME, safetensors.numpy.save(tensors, metadata)
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]) if has_checksum else content[:-1])
    with pytest.raises(IntegrityError, match=path.name):
        site_frame.align_to_site_frame(tmp_path, model, assets, weights)
    path.write_bytes(content)
    expected = solve_procrustes(embed_probes(model, assets.probes, split_layers(model, weights)), embeddings).rotation
    for _ in range(2):
        assert np.array_equal(site_frame.align_to_site_frame(tmp_path, model, assets, weights).rotation, expected)
        assert not path.exists()


async def test_restart_applies_changed_units_to_the_tuned_export_without_a_round(pool, site_directory, tmp_path):
    def write_settings(name, variant):
        (site_directory / "site.toml").write_text(
            f'data = "{variant.write_logs(tmp_path / name)}"\ntuned_export_path = "tuned"\n'
            f"[logs]\n{variant.options}\n[disclosure]\nmin_transition_count = 0\n"
        )

    write_settings("before.hdf5", LogVariant(SAME_NAMES, np.eye(3), np.eye(2)))
    await run_audited_round(pool, site_directory)
    expected = 0.02 * WorldModel.load(site_directory / "tuned").tensors["stem.action.scale"]
    write_settings("after.hdf5", LogVariant(SAME_NAMES + '\naction_scale = { "*" = 0.02 }', 50 * np.eye(3), np.eye(2)))
    await run_command("site", "apply", "-d", site_directory)
    content, agent = (site_directory / "tuned").read_bytes(), start_agent(site_directory)
    try:
        await wait_until(lambda: agent.done() or (site_directory / "tuned").read_bytes() != content)
    finally:
        agent.cancel()
        await asyncio.wait([agent])
    assert WorldModel.load(site_directory / "tuned").tensors["stem.action.scale"] == pytest.approx(expected)


def test_export_accepts_nan_only_in_an_unused_column(tmp_path, trained_model):
    write_named_recording(data := tmp_path / "logs", ["x", "unused", "y", "turn"])
    config, (_, weights, assets) = create_open_config(trained_model[0], Recipe()), trained_model
    settings = SiteSettings(data, logs=LogOptions(state="joints", check_ranges=False))
    with closing(SiteLogs(tmp_path, settings, is_daemon=True)) as logs:
        layout = logs.resolve_layout(assets.stem)
    export = build_site_export(tmp_path, settings, config, assets, weights, layout, InputTransform(), {})
    (tmp_path / "model").write_bytes(export.content)
    model = WorldModel.load(tmp_path / "model")
    latents = model.encode_frames(RAW.frames[0, 0], STATES[0, 0])
    for value in (np.nan, np.inf):
        assert np.array_equal(model.predict_step(latents, [1, value, 0, 1]), model.predict_step(latents, [1, 7, 0, 1]))
        with pytest.raises(ShapeError, match="NaN or infinity"):
            model.predict_step(latents, [value, 7, 0, 1])


def test_concurrent_first_exports_use_one_anchor(tmp_path, trained_model, monkeypatch):
    """The first export pauses before its write until the second requests the lock or has finished."""
    model, weights, assets = trained_model
    is_paused, may_continue = threading.Event(), threading.Event()

    def embed_after_pause(*arguments):
        if not is_paused.is_set():
            is_paused.set()
            may_continue.wait()
        return embed_probes(*arguments)

    def acquire_lock(*arguments, flock=fcntl.flock):
        if is_paused.is_set():
            may_continue.set()
        flock(*arguments)

    def compute_rotation(export_weights):
        return site_frame.align_to_site_frame(tmp_path, model, assets, export_weights).rotation

    monkeypatch.setattr(site_frame, "embed_probes", embed_after_pause)
    monkeypatch.setattr(fcntl, "flock", acquire_lock)
    with ThreadPoolExecutor(2) as executor:
        first = executor.submit(compute_rotation, weights)
        first.add_done_callback(lambda _: is_paused.set())
        is_paused.wait()
        second = executor.submit(compute_rotation, other_weights := initialize_weights(model, 2))
        second.add_done_callback(lambda _: may_continue.set())
    assert np.array_equal(first.result(), compute_rotation(weights))
    assert np.array_equal(second.result(), compute_rotation(other_weights))


@pytest.mark.parametrize("setting", ["export_path", "tuned_export_path"])
async def test_restart_applies_changed_units_after_a_skipped_revert(pool, site_directory, tmp_path, setting):
    def write_settings(name, variant):
        (site_directory / "site.toml").write_text(
            f'data = "{variant.write_logs(tmp_path / name)}"\n{setting} = "model"\n'
            f"[logs]\n{variant.options}\n[disclosure]\nmin_transition_count = 0\n"
        )

    write_settings("before.hdf5", LogVariant(SAME_NAMES, np.eye(3), np.eye(2)))
    pool.publish_revisions(1)
    await run_audited_round(pool, site_directory)
    number, agent = pool.open_round(base_revision=0).round_number, start_agent(site_directory, **{setting: None})
    await wait_until(lambda: pool.is_audited(number) or agent.done())
    pool.end_round(is_published=False)
    await agent
    expected = 0.02 * WorldModel.load(path := site_directory / "model").tensors["stem.action.scale"]
    write_settings("after.hdf5", LogVariant(SAME_NAMES + '\naction_scale = { "*" = 0.02 }', 50 * np.eye(3), np.eye(2)))
    await run_command("site", "apply", "-d", site_directory)
    content, agent = path.read_bytes(), start_agent(site_directory)
    try:
        await wait_until(lambda: agent.done() or path.read_bytes() != content)
    finally:
        agent.cancel()
        await asyncio.wait([agent])
    assert WorldModel.load(path).tensors["stem.action.scale"] == pytest.approx(expected)
