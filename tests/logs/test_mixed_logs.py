"""Trees whose recordings differ in their cameras, actions or units."""

from contextlib import closing
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, LogSource, MismatchError, match_logs, open_logs, read_public_data
from coframe.datasets.episode_units import check_units
from coframe.protocol.model_config import MODEL_PRESETS
from tests.logs.bag_writers import build_joint_state, list_images, write_humble_sqlite, write_mcap
from tests.logs.test_recording_selection import write_aloha

POOL_CAMERA = "/camera/color/image_raw"


def write_bag(
    directory,
    name,
    cameras=(POOL_CAMERA,),
    write_file=write_mcap,
    scale=1,
    topics=("/arm/commands",),
    joints=("lift", "tilt"),
):
    """The first of `cameras` shows noise, and the others are black."""
    generator = np.random.default_rng(0)
    frames = generator.integers(1, 256, (60, 4, 4, 3), np.uint8)
    messages = [item for index, camera in enumerate(cameras) for item in list_images(frames * (index == 0), camera)]
    for index, (lift, tilt) in enumerate(scale * generator.uniform(-1, 1, (60, 2))):
        positions = {joint: {"lift": lift, "tilt": tilt}.get(joint, 0.5) for joint in joints}
        messages += [build_joint_state(100 * index, positions, topic) for topic in topics]
    write_file(directory / name, messages)


@pytest.fixture(scope="module")
def stem(tmp_path_factory):
    write_bag(path := tmp_path_factory.mktemp("public"), "a")
    return read_public_data(open_logs(path, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


def match_site_logs(path, stem, **options):
    return match_logs(open_logs(path, LogOptions(**options), allow_any_camera=True), stem)


@pytest.mark.parametrize("write_file", [write_mcap, write_humble_sqlite])
def test_each_recording_is_read_with_the_camera_of_the_pool(tmp_path, stem, write_file):
    for name in ("a", "b"):
        write_bag(tmp_path, name)
    write_bag(tmp_path, "c", (POOL_CAMERA, "/back/image_raw"), write_file)
    logs = match_site_logs(tmp_path, stem).logs
    assert [logs.read_frames(episode, 0, 1, (4, 4))[0].all() for episode in logs.episodes] == [True] * 3


def test_camera_is_not_matched_by_a_generic_last_part(tmp_path, stem):
    write_bag(tmp_path / "same", "a", (camera := "/camera/color/image_rect_color", "/rear/image_raw"))
    logs, _, adjustments = match_site_logs(tmp_path / "same", stem)
    assert logs.selected_cameras == (camera,) and f"camera {camera} is read as the pool's" in adjustments[0]
    write_bag(tmp_path / "other", "a", ("/front/image_rect", "/rear/image_raw"))
    with pytest.raises(LogError, match="2 candidates for `camera`"):
        match_site_logs(tmp_path / "other", stem)


def test_camera_of_the_pool_is_found_under_the_keys_of_two_formats(tmp_path, stem):
    stem = replace(stem, inputs=msgspec.structs.replace(stem.inputs, cameras=("observation.images.top",)))
    write_bag(tmp_path, "a", ("/back/image_raw", "/top/image_raw"))
    write_aloha(tmp_path / "b.hdf5")
    logs = match_site_logs(tmp_path, stem, action_names=("lift", "tilt"), fps=10, check_ranges=False).logs
    assert logs.episode_count == 2 and logs.selected_cameras == ("/top/image_raw",)


def test_camera_of_the_pool_is_found_despite_a_generic_word(tmp_path, stem):
    stem = replace(stem, inputs=msgspec.structs.replace(stem.inputs, cameras=("top",)))
    write_bag(tmp_path, "a", ("/back_image", "/top_image"))
    assert match_site_logs(tmp_path, stem).logs.selected_cameras == ("/top_image",)


def test_renamed_camera_is_read_as_the_camera_of_the_pool(tmp_path, stem):
    write_bag(tmp_path, "a", (POOL_CAMERA, "/wrist/image_raw"))
    write_aloha(tmp_path / "b.hdf5", "cam_high")
    options = {"action_names": ("lift", "tilt"), "fps": 10, "check_ranges": False}
    assert "--camera-rename" in match_site_logs(tmp_path, stem, **options).logs.unreadable[0]
    assert match_site_logs(tmp_path, stem, **options, camera_rename={"cam_high": POOL_CAMERA}).logs.episode_count == 2


def test_joint_states_in_another_container_are_not_read_as_commands(tmp_path):
    write_bag(tmp_path, "a")
    write_bag(tmp_path, "b", write_file=write_humble_sqlite, topics=["/joint_states"])
    logs = open_logs(tmp_path)
    assert (logs.episode_count, logs.dropped_frame_count) == (1, 60)


def test_one_ambiguous_recording_does_not_cost_the_others(tmp_path):
    for name in ("a", "b"):
        write_bag(tmp_path, name)
    write_bag(tmp_path, "c", topics=["/arm/commands", "/base/commands"])
    logs = open_logs(tmp_path)
    assert logs.episode_count == 2 and "2 candidates for `action`" in logs.unreadable[0]


def test_episodes_in_another_unit_are_named(tmp_path, stem):
    for name, scale in (("a", 1), ("b", 1), ("c", np.pi / 180), ("d", 0), ("e", 1)):
        write_bag(tmp_path, name, scale=scale)
    logs, _, adjustments = match_site_logs(tmp_path, stem)
    assert logs.episode_count == 4 and "c/run_0.mcap: the action values" in adjustments[-1]
    assert match_site_logs(tmp_path, stem, check_ranges=False).logs.episode_count == 5


def test_scale_that_fits_only_a_few_episodes_is_refused(tmp_path, stem):
    for name, scale in (("a", 1), ("b", 1), ("c", 180 / np.pi)):
        write_bag(tmp_path, name, scale=scale)
    with pytest.raises(MismatchError, match="1 of 3 episodes have another unit"):
        match_site_logs(tmp_path, stem)
    with pytest.raises(MismatchError, match="2 of 3 episodes have another unit"):
        match_site_logs(tmp_path, stem, action_scale={"*": np.pi / 180})


def test_majority_of_idle_episodes_does_not_cost_the_others(tmp_path, stem):
    for name, scale in (("a", 1), ("b", 0.002), ("c", 0.002)):
        write_bag(tmp_path, name, scale=scale)
    logs, _, adjustments = match_site_logs(tmp_path, stem)
    assert logs.episode_count == 1 and "c/run_0.mcap: the action values" in adjustments[-1]


def test_other_unit_is_found_despite_a_pause_in_the_middle(tmp_path, stem):
    values = np.random.default_rng(0).uniform(-1000, 1000, (192, 2))
    values[55:135] = 0
    messages = [
        build_joint_state(100 * index, {"lift": lift, "tilt": tilt}, "/arm/commands")
        for index, (lift, tilt) in enumerate(values)
    ]
    write_mcap(tmp_path, messages + list_images(np.zeros((192, 4, 4, 3), np.uint8), POOL_CAMERA))
    assert check_units(open_logs(tmp_path), stem.inputs).mismatches.keys() == {0}


def test_column_that_the_pool_does_not_use_excludes_no_recording(tmp_path, stem):
    for name in ("a", "b"):
        write_bag(tmp_path, name, joints=("gripper", "tilt", "lift"))
    write_bag(tmp_path, "c")
    write_bag(tmp_path, "d", joints=("gripper", "lift"))
    logs = match_site_logs(tmp_path, stem).logs
    assert (logs.episode_count, len(logs.unreadable)) == (3, 1) and str(tmp_path / "d") in logs.unreadable[0]
    first, _, last = (logs.read_vectors(episode, range(10)).actions for episode in logs.episodes)
    np.testing.assert_array_equal(first, last)


def test_unreadable_file_of_a_selected_episode_excludes_no_other(tmp_path):
    for name in ("a", "b", "c"):
        write_bag(tmp_path, name)
        next((tmp_path / name).rglob("*.mcap")).rename(tmp_path / f"{name}.mcap")
    damaged, intact, _ = open_logs(tmp_path).episodes
    with pytest.raises(LogError, match="has no episode mistyped"):
        open_logs(tmp_path, LogOptions(episodes=("mistyped", intact.name)))
    Path(damaged.path).write_bytes(b"damaged")
    logs = open_logs(tmp_path, LogOptions(episodes=(damaged.name, intact.name)))
    assert [episode.name for episode in logs.episodes] == [intact.name]
    assert damaged.path in logs.unreadable[0] and f"no readable episode {damaged.name}" in logs.findings.missing[-1]
    with pytest.raises(LogError, match="a file that may hold it is unreadable"):
        open_logs(tmp_path, LogOptions(episodes=(damaged.name,)))


@pytest.mark.parametrize(("interval_ms", "frame_stride"), [(67, None), (140, None), (25, 1)])
def test_long_recording_at_a_refused_frame_rate_does_not_stop_a_site(tmp_path, stem, interval_ms, frame_stride):
    generator = np.random.default_rng(1)
    frames = generator.integers(1, 256, (130, 4, 4, 3), np.uint8)
    commands = [
        build_joint_state(interval_ms * index, {"lift": lift, "tilt": tilt}, "/arm/commands")
        for index, (lift, tilt) in enumerate(generator.uniform(-1, 1, (130, 2)))
    ]
    write_mcap(tmp_path / "long", list_images(frames, POOL_CAMERA, period_ms=interval_ms) + commands)
    with pytest.raises(LogError, match="frames at the logs'"):
        match_site_logs(tmp_path, stem, frame_stride=frame_stride)
    for name in ("a", "b"):
        write_bag(tmp_path, name)
    logs, step, _ = match_site_logs(tmp_path, stem, frame_stride=frame_stride)
    assert (logs.episode_count, step.duration_s) == (3 if frame_stride else 2, pytest.approx(0.1))
    with closing(LogSource(open_logs(tmp_path, LogOptions(frame_stride=frame_stride)), stem)) as source:
        assert source.frame_stride == 1
