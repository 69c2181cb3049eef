"""Which recordings and episodes the index includes when they are incomplete or name their inputs differently."""

import re

import h5py
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from tests.logs.bag_writers import build_joint_state, list_images, write_mcap
from tests.logs.writers import write_random_logs

FRAMES = np.ones((20, 4, 4, 3), np.uint8)


def write_aloha(path, camera="top", chunks=None, written_count=20):
    with h5py.File(path, "w") as file:
        file["action"] = np.ones((20, 2))
        dataset = file.create_dataset(f"observations/images/{camera}", FRAMES.shape, np.uint8, chunks=chunks)
        if written_count:
            dataset[:written_count] = FRAMES[:written_count]


def write_bag(directory, names=("pan", "tilt"), other_messages=()):
    commands = [
        build_joint_state(100 * index, dict(zip(names, (1.0, 2.0), strict=True)), "/arm/commands")
        for index in range(20)
    ]
    write_mcap(directory, [*list_images(FRAMES, "/top/image_raw"), *commands, *other_messages])


@pytest.mark.parametrize(
    ("chunks", "written_count"),
    [((1, 4, 4, 3), 19), ((3, 4, 4, 3), 0), ((3, 4, 4, 3), 19), (None, 0), (None, 1), (None, 19)],
)
def test_episode_with_unwritten_frames_is_named(tmp_path, chunks, written_count):
    write_aloha(tmp_path / "episode_0.hdf5", chunks=chunks)
    write_aloha(tmp_path / "episode_1.hdf5", chunks=chunks, written_count=written_count)
    logs = open_logs(tmp_path)
    assert logs.episodes.frame_counts[0] == 20 and logs.episodes.frame_counts[1:].sum() < max(written_count, 1)
    assert re.search("episode episode_1: .* never written", logs.findings.summarize()[0])


def test_black_frame_before_the_end_is_read(tmp_path):
    write_aloha(path := tmp_path / "episode_0.hdf5")
    with h5py.File(path, "a") as file:
        file["observations/images/top"][:5] = file["observations/images/top"][-1, :3] = 0
    assert open_logs(path).transition_count == 14
    logs = open_logs(path, LogOptions(assume=("black_frames_are_recorded",)))
    assert logs.transition_count == 19 and len(logs.read_frames(logs.episodes[0], 2, 20, (4, 4))[0]) == 18


@pytest.mark.parametrize("chunks", [None, (8, 4, 4, 3)])
def test_unwritten_frames_between_written_frames_are_unreadable(tmp_path, chunks):
    write_aloha(path := tmp_path / "episode_0.hdf5", chunks=chunks, written_count=10)
    with h5py.File(path, "a") as file:
        file["observations/images/top"][13:] = FRAMES[13:]
    logs = open_logs(path)
    for start in (0, 10, 12):
        with pytest.raises(LogError, match=f"frame {max(start, 10)} .* may never have been written"):
            logs.read_frames(logs.episodes[0], start, 20, (4, 4))
    assert logs.read_frames(logs.episodes[0], 13, 20, (4, 4))[0].all()


@pytest.mark.parametrize("dtype", [np.uint8, np.bool_])
def test_unsigned_action_is_not_replaced_by_another_key(tmp_path, dtype):
    write_aloha(path := tmp_path / "episode_0.hdf5")
    with h5py.File(path, "a") as file:
        file.move("action", "joint_action")
        file["action_mask"] = np.ones(20, dtype)
    assert open_logs(path).actions.keys == ("joint_action",)
    assert open_logs(path, LogOptions(action="joint_action,action_mask")).action_width == 3
    with h5py.File(path, "a") as file:
        file.move("action_mask", "action")
    assert open_logs(path).actions.keys == ("action",)


def test_frame_rate_of_the_root_group_applies_to_demos(tmp_path):
    write_random_logs(path := tmp_path / "demos.hdf5", 1)
    with h5py.File(path, "a") as file:
        file.attrs["fps"] = 10
    assert open_logs(path, LogOptions(fps=50)).frame_period_s == 0.1


@pytest.mark.parametrize(("sizes", "expected_names"), [((1, 2), ("action.0", "action.1")), ((1, 1), ("cols", "rows"))])
def test_axis_labels_of_a_multi_array_are_not_column_names(tmp_path, sizes, expected_names):
    dimensions = [{"label": label, "size": size} for label, size in zip(("rows", "cols"), sizes, strict=True)]
    command = 0, "/command", "std_msgs/msg/Float64MultiArray", {"layout": {"dim": dimensions}, "data": [1.0, 2.0]}
    assert open_logs(write_mcap(tmp_path, [*list_images(FRAMES), command])).actions.names == expected_names


def test_empty_first_demo_does_not_hide_the_others(tmp_path):
    write_random_logs(path := tmp_path / "demos.hdf5", 3)
    with h5py.File(path, "a") as file:
        del file["data/demo_0"]
        file["data/demo_0/obs/top_image"] = file["data/demo_0/actions"] = np.array([])
    assert [episode.name for episode in open_logs(path).episodes] == ["demo_1", "demo_2"]


@pytest.mark.parametrize("camera", ["/top/image_raw", "top", "observation.images.top"])
def test_camera_key_selects_the_same_camera_in_another_format(tmp_path, camera):
    write_bag(tmp_path / "a")
    write_aloha(tmp_path / "b.hdf5")
    write_aloha(tmp_path / "c.hdf5", "wrist")
    logs = open_logs(tmp_path, LogOptions(camera=camera, action_names=("pan", "tilt")))
    assert logs.episode_count == 2 and "c.hdf5 has no camera" in logs.unreadable[0]


def test_other_camera_in_another_format_is_unreadable(tmp_path):
    for name in ("a", "b"):
        write_bag(tmp_path / name)
    write_aloha(tmp_path / "c.hdf5")
    write_aloha(tmp_path / "d.hdf5", "wrist")
    logs = open_logs(tmp_path, LogOptions(action_names=("pan", "tilt")))
    assert logs.episode_count == 3 and "d.hdf5 has camera wrist" in logs.unreadable[0]


def test_column_spelling_does_not_exclude_a_recording(tmp_path):
    write_bag(tmp_path / "a")
    write_bag(tmp_path / "b", ("tilt.pos", "pan.pos"))
    logs = open_logs(tmp_path)
    assert [logs.read_vectors(episode, range(1)).actions.tolist() for episode in logs.episodes] == [[[1, 2]], [[2, 1]]]


def test_unused_image_topic_without_episodes_is_not_the_default_camera(tmp_path):
    write_bag(tmp_path, other_messages=list_images(FRAMES[:1], "/detections/image"))
    assert open_logs(tmp_path, allow_any_camera=True).selected_cameras == ("/top/image_raw",)


def test_generic_camera_key_matches_a_named_camera_only_by_the_option(tmp_path):
    for name in ("a", "b"):
        write_mcap(tmp_path / name, [*list_images(FRAMES), build_joint_state(0, {"pan": 1, "tilt": 2}, "/command")])
    write_aloha(tmp_path / "c.hdf5")
    options = LogOptions(action_names=("pan", "tilt"))
    logs = open_logs(tmp_path, options)
    assert logs.episode_count == 2 and "--camera-rename 'top=/camera/image_raw'" in logs.unreadable[0]
    renamed = LogOptions(action_names=("pan", "tilt"), camera_rename={"top": "/camera/image_raw"})
    assert open_logs(tmp_path, renamed).episode_count == 3
    write_aloha(tmp_path / "d.hdf5", "wrist")
    assert len(open_logs(tmp_path, options).unreadable) == 2


def test_one_column_is_not_read_for_two_spellings(tmp_path):
    write_bag(tmp_path / "a", ("pan", "pan.pos"))
    write_bag(tmp_path / "b", ("pan", "tilt"))
    assert open_logs(tmp_path).episode_count == 1


@pytest.mark.parametrize("camera", [None, "top"])
def test_camera_rename_joins_unrelated_camera_names(tmp_path, camera):
    for name in ("a", "b"):
        write_bag(tmp_path / name)
    write_aloha(tmp_path / "c.hdf5", "cam_high")
    options = {"camera": camera, "action_names": ("pan", "tilt")}
    [message] = open_logs(tmp_path, LogOptions(**options)).unreadable
    assert "c.hdf5" in message and "--camera-rename 'cam_high=" in message
    for camera_rename in ({"cam_high": "top"}, {"cam_high": "/top/image_raw"}):
        logs = open_logs(tmp_path, LogOptions(**options, camera_rename=camera_rename))
        assert (logs.episode_count, logs.unreadable) == (3, [])


def test_camera_rename_rejects_equal_names_in_one_recording(tmp_path):
    write_bag(tmp_path, other_messages=list_images(FRAMES, "/wrist/image_raw"))
    with pytest.raises(LogError, match="expected distinct names"):
        open_logs(tmp_path, LogOptions(camera="top", camera_rename={"/wrist/image_raw": "/top/image_raw"}))


@pytest.mark.parametrize("attributes", [{"env_args": "task=lift"}, {"env_args": "[]"}, {"fps": [30, 60]}])
def test_invalid_frame_rate_of_the_root_group_is_ignored(tmp_path, attributes):
    write_random_logs(path := tmp_path / "demos.hdf5", 1)
    with h5py.File(path, "a") as file:
        file.attrs.update(attributes)
    assert open_logs(path, LogOptions(fps=50)).frame_period_s == 0.02


def test_base_action_without_storage_is_not_a_default_action(tmp_path):
    write_aloha(path := tmp_path / "episode_0.hdf5")
    with h5py.File(path, "a") as file:
        file.create_dataset("base_action", (20, 2), float)
    logs = open_logs(path)
    assert logs.actions.keys == ("action",) and "base_action" in str(logs.findings.notes)
    with pytest.raises(LogError, match="never written"):
        open_logs(path, LogOptions(action="action,base_action"))
