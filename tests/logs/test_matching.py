"""A site's logs against the input specification of a pool."""

from contextlib import closing, nullcontext
from dataclasses import replace

import h5py
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, LogSource, MismatchError, match_logs, open_logs, read_public_data
from coframe.datasets.clips import ClipReader
from coframe.datasets.steps import Step
from coframe.model.stem import Stem, resize_frames
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem
from tests.logs import writers
from tests.logs.bag_writers import build_joint_state, build_twist, list_images, write_mcap
from tests.logs.two_arms import JOINTS, SWAPPED_ORDER, create_episode, write_logs

VECTOR_KEYS = ("action", "observation.state")
SMALL = MODEL_PRESETS["small"]
POOL_OPTIONS = LogOptions(camera="top,wrist", state="observation.state", frame_size=(12, 20), frame_stride=6)


@pytest.fixture(scope="module")
def public_path(tmp_path_factory):
    return write_logs(tmp_path_factory.mktemp("public"), range(4))


@pytest.fixture(scope="module")
def stem(public_path):
    return Stem.from_tensors(read_public_data(open_logs(public_path, POOL_OPTIONS), SMALL)[1].to_tensors())


def open_site_logs(path, **options):
    return open_logs(path, LogOptions(**options), allow_any_camera=True)


def sample_transitions(path, stem, **options):
    """Return the distinct training examples of a site."""
    with closing(LogSource(open_site_logs(path, **options), stem)) as source:
        transitions = source.sample_transitions(1000, b"")
    return set(map(bytes, np.hstack([transitions.current, transitions.actions, transitions.next])))


@pytest.fixture(scope="module")
def expected_transitions(tmp_path_factory, stem):
    transitions = sample_transitions(write_logs(tmp_path_factory.mktemp("site")), stem)
    assert len(transitions) == 2 * (120 - 6)
    return transitions


def test_pool_publishes_its_inputs(stem):
    assert (stem.inputs.cameras, stem.frame_size, stem.inputs.step_duration_s) == (("top", "wrist"), (12, 20), 0.2)
    assert [column.name for column in stem.inputs.actions] == [column.name for column in stem.inputs.states] == JOINTS
    states = np.concatenate([create_episode(seed)["observation.state"] for seed in range(4)])
    assert [column.maximum for column in stem.inputs.states] == states.max(axis=0).tolist()


@pytest.mark.parametrize("key", ["top", "wrist", "observation.state"])
def test_features_depend_on_each_input(stem, key):
    def compute_features(episode):
        return stem.compute_frame_features([episode["top"], episode["wrist"]], episode["observation.state"])

    features = compute_features(episode := create_episode(10))
    assert features.std() == pytest.approx(256, rel=0.3)
    assert (features - compute_features(episode | {key: create_episode(11)[key]})).std() > 50


def test_swapped_arms_are_reordered_by_name(tmp_path, stem, expected_transitions):
    names = [f"{JOINTS[index].title().replace('_', '')}.pos" for index in SWAPPED_ORDER]
    assert sample_transitions(write_logs(tmp_path, order=SWAPPED_ORDER, names=names), stem) == expected_transitions


def test_cameras_are_reordered_by_name(tmp_path, stem, expected_transitions):
    assert sample_transitions(write_logs(tmp_path), stem, camera="wrist,top") == expected_transitions


def test_a_third_of_the_frame_rate_gives_the_same_steps(tmp_path, stem, expected_transitions):
    transitions = sample_transitions(write_logs(tmp_path, frame_step=3), stem)
    assert len(transitions) == 2 * (40 - 2) and transitions < expected_transitions


SWAPPED_NAMES = [JOINTS[index] for index in SWAPPED_ORDER]
OTHER_NAMES = [f"joint_{index}" for index in range(6)]


@pytest.mark.parametrize(
    ("changes", "message", "remedy"),
    [
        ({"factor": 180 / np.pi}, r"--action-scale '\*=0.01745329'", {"action_scale": {"*": np.pi / 180}}),
        ({"factor": 100}, r"'\*=0.01' converts centimeters", {"action_scale": {"*": 0.01}}),
        ({"factor": np.pi / 180}, "radians to degrees", {"action_scale": {"*": 180 / np.pi}}),
        ({"factor": [1, 1, 1, 1, 1, 1000]}, "'right_wrist=0.001'", {"action_scale": {"right_wrist": 0.001}}),
        ({"order": SWAPPED_ORDER, "names": None}, "Set `action_names`", {"action_names": tuple(SWAPPED_NAMES)}),
        ({"names": OTHER_NAMES}, "set `rename`", {"rename": dict(zip(OTHER_NAMES, JOINTS, strict=True))}),
    ],
)
def test_mismatch_names_the_setting_that_fixes_it(tmp_path, stem, expected_transitions, changes, message, remedy):
    with pytest.raises(MismatchError, match=message):
        match_logs(open_site_logs(write_logs(tmp_path, **changes)), stem)
    assert sample_transitions(tmp_path, stem, **remedy) == expected_transitions


@pytest.mark.parametrize(
    ("factor", "scale"), [([100] * 3 + [57.3] * 3, {}), (76, {}), (652, {}), (1, {"*": 57.3}), (17.5, {"*": 57.3})]
)
def test_no_scale_is_advised_that_leaves_a_column_wrong(tmp_path, stem, factor, scale):
    with pytest.raises(MismatchError, match="times the pool's") as error:
        match_logs(open_site_logs(write_logs(tmp_path, factor=factor), action_scale=scale), stem)
    assert "--action-scale" not in str(error.value) and "no scale converts both" not in str(error.value)


@pytest.mark.parametrize(
    ("changes", "options", "message"),
    [
        ({"order": SWAPPED_ORDER}, {}, r"\(left_shoulder, left_elbow, left_wrist\) and .* appear to be swapped"),
        ({"order": range(5), "names": JOINTS[:5]}, {}, "has width 5 and the pool's has width 6, .* lacks right_wrist"),
        ({"frame_step": 4}, {}, "is 1.5 frames at the logs' 7.5 fps.* set `frame_stride` to 2"),
        ({}, {"frame_stride": 2}, "`frame_stride` is 2, but the pool's step of 0.2 s is 6 frames"),
        ({}, {"camera": "top"}, r"the camera count is 1, but the pool's is 2 \(top, wrist\)"),
    ],
)
def test_mismatch_without_a_unique_correction_is_refused(tmp_path, stem, changes, options, message):
    with pytest.raises(MismatchError, match=message):
        match_logs(open_site_logs(write_logs(tmp_path, **changes), **options), stem)


@pytest.mark.parametrize(("gain", "is_refused"), [(1, True), (0.1, False)])
def test_flipped_sign_of_a_centered_command_is_refused_unless_it_is_relative(tmp_path, gain, is_refused):
    def write_episodes(name, signs):
        states = np.sin(np.arange(120)[:, None] / (5 + np.arange(6)))
        episode = create_episode(0) | {"observation.state": states, "action": gain * signs * np.roll(states, -1, 0)}
        return writers.write_lerobot_episodes(tmp_path / name, [episode], dict.fromkeys(VECTOR_KEYS, JOINTS), 30)

    stem = read_public_data(open_logs(write_episodes("public", np.ones(6)), POOL_OPTIONS), SMALL)[1]
    path = write_episodes("site", np.array([1, -1, 1, 1, 1, 1]))
    with pytest.raises(MismatchError, match="--action-scale 'left_elbow=-1'") if is_refused else nullcontext():
        match_logs(open_site_logs(path), stem)
    match_logs(open_site_logs(path, action_scale={"left_elbow": -1}), stem)


def test_operator_can_accept_other_ranges(tmp_path, stem):
    matched = match_logs(open_site_logs(write_logs(tmp_path, factor=100), check_ranges=False), stem)
    assert "`check_ranges` is false, but the action values" in matched.adjustments[0]


def test_logs_without_a_frame_rate_need_one(tmp_path):
    writers.write_aloha(tmp_path)
    _, stem, _ = read_public_data(open_logs(tmp_path, LogOptions(fps=50, frame_stride=4)), SMALL)
    with pytest.raises(MismatchError, match=r"no frame rate\. Set `fps`"):
        match_logs(open_logs(tmp_path), stem)
    assert "a step is 2 frames" in match_logs(open_logs(tmp_path, LogOptions(fps=25)), stem).adjustments[0]


def test_steps_keep_their_duration_where_frames_were_lost(tmp_path):
    images = list_images(frames := writers.create_frames(0, 12))
    write_mcap(tmp_path, images[:4] + images[5:] + [build_twist(100 * index, index) for index in range(12)])
    reader = ClipReader(open_logs(tmp_path), (1, 2), Step(1, 0.3), 1)
    clip, expected_starts = reader.read_clip(0), np.array([0, 2, 3, 5, 6, 7, 8])
    np.testing.assert_allclose(clip.actions[clip.windows[:, 0], 0], expected_starts + 1)
    np.testing.assert_array_equal(clip.frames[0, clip.windows[:, 1]], resize_frames(frames[expected_starts + 3], 1, 2))
    assert reader.dropped_window_count == 1


def test_pool_without_a_specification_keeps_the_stored_columns(tmp_path):
    stem, images = create_stem(SMALL), list_images(writers.create_frames(0, 2))
    path = write_mcap(tmp_path, [*images, build_joint_state(0, {"wrist": 3, "elbow": 1, "shoulder": 2})])
    assert match_logs(open_logs(path), stem).logs.actions.names == ("wrist", "elbow", "shoulder")
    writers.write_aloha(tmp_path, (2,))
    with h5py.File(path := tmp_path / "episode_0.hdf5", "a") as file:
        file["base_action"] = np.ones((2, 2))
    matched = match_logs(open_logs(path), stem)
    assert matched.logs.action_width == 3 and "no columns for base_action" in matched.adjustments[0]


def test_one_of_several_cameras_is_never_chosen_arbitrarily(tmp_path):
    writers.write_robomimic(tmp_path, cameras=("front", "wrist"))
    _, stem, _ = read_public_data(open_logs(tmp_path, LogOptions(camera="wrist")), SMALL)
    assert match_logs(open_site_logs(tmp_path), stem).logs.options.camera == "wrist"
    with pytest.raises(LogError, match="2 candidates for `camera`"):
        match_logs(open_site_logs(tmp_path), replace(stem, inputs=None))


def test_public_logs_that_cannot_make_a_pool_are_refused(tmp_path, public_path):
    with pytest.raises(LogError, match="have 32,768 pixels, expected at most 16,384"):
        read_public_data(open_logs(public_path, LogOptions(camera="top,wrist", frame_size=(128, 128))), SMALL)
    with pytest.raises(LogError, match="is constant in the public logs"):
        read_public_data(open_site_logs(write_logs(tmp_path, factor=0)), SMALL)


def test_site_reads_a_clock_that_the_pool_has_as_a_column(tmp_path):
    episodes = [{key: create_episode(seed)[key] for key in ("top", "action")} for seed in range(4)]
    writers.write_lerobot_episodes(tmp_path, episodes, {"action": ["sequence", *JOINTS[1:]]})
    options = LogOptions(frame_size=(12, 20), frame_stride=6, assume=("clocks_are_inputs",))
    pool_stem = read_public_data(open_logs(tmp_path, options), SMALL)[1]
    assert "sequence" not in open_site_logs(tmp_path).actions.names
    assert sample_transitions(tmp_path, pool_stem) == sample_transitions(tmp_path, pool_stem, assume=options.assume)
