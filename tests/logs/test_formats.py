import json
import os
import pickle
from functools import partial
from pathlib import Path

import h5py
import numpy as np
import pyarrow.parquet as parquet
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.images import decode_image
from coframe.model.stem import resize_frames
from tests.logs import writers
from tests.logs.reading import inspect_logs, read_episodes, run_data_command

SAMPLE_PATH = Path(os.environ.get("COFRAME_SAMPLE_LOGS", Path(__file__).parents[3] / "shared/data/lerobot_g1"))
WRITERS = {
    "lerobot_v2.1": writers.write_lerobot_v2,
    "lerobot_v2.1-images": partial(writers.write_lerobot_v2, has_images=True),
    "lerobot_v3.0": writers.write_lerobot_v3,
    "robomimic": writers.write_robomimic,
    "aloha": writers.write_aloha,
    "aloha-jpeg": partial(writers.write_aloha, is_compressed=True),
    "mcap-raw": writers.write_ros2_mcap,
    "mcap-jpeg": partial(writers.write_ros2_mcap, is_compressed=True),
    "mcap-json": writers.write_json_mcap,
}


@pytest.mark.parametrize("name", WRITERS)
def test_each_frame_is_paired_with_its_action(tmp_path, name):
    WRITERS[name](tmp_path)
    report, result = inspect_logs(tmp_path, "--check", "all")
    assert result.exit_code == 0
    assert (report["format"], report["episode_count"], report["transition_count"]) == (name.split("-")[0], 3, 96)
    assert (report["action_width"], len(report["cameras"]), report["missing_episode_count"]) == (3, 1, 0)
    logs = pickle.loads(pickle.dumps(open_logs(tmp_path)))
    for index, (episode, length) in enumerate(zip(logs.episodes, writers.LENGTHS, strict=True)):
        expected_frames = resize_frames(writers.create_frames(index, length), 1, 2).astype(int)
        for start, stop in ((0, length), (5, 8), (length - 4, length)):
            frames, actions = logs.read_frames(episode, start, stop, (1, 2))
            np.testing.assert_allclose(frames, expected_frames[start:stop], atol=8)
            np.testing.assert_array_equal(actions, writers.create_actions(index, length)[start:stop])


@pytest.mark.skipif(not SAMPLE_PATH.exists(), reason="the real sample is absent")
def test_real_sample():
    report, result = inspect_logs(SAMPLE_PATH)
    counts = [report[key] for key in ("episode_count", "transition_count", "action_width", "missing_episode_count")]
    assert (result.exit_code, counts, report["cameras"]) == (0, [6, 1577, 26, 94], ["observation.images.cam_high"])


def test_missing_episodes_are_reported(tmp_path):
    writers.write_lerobot_v3(tmp_path)
    next(tmp_path.rglob("file-000.mp4")).unlink()
    report, result = inspect_logs(tmp_path)
    assert (result.exit_code, report["episode_count"], report["missing_episode_count"]) == (0, 1, 2)
    assert "file-000.mp4 does not exist" in report["missing"][0]


@pytest.mark.parametrize(
    ("name", "pattern"),
    [("lerobot_v2.1", "*01.mp4"), ("lerobot_v2.1", "*01.parquet"), ("aloha", "*1.hdf5")],
)
def test_truncated_file_is_named(tmp_path, name, pattern):
    WRITERS[name](tmp_path)
    path = next(tmp_path.rglob(pattern))
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    report, result = inspect_logs(tmp_path)
    assert isinstance(result.exception, LogError)
    assert [message.split(": ")[0] for message in report["unreadable"]] == [str(path)]
    assert report["episode_count"] == 2


def test_video_shorter_than_its_episode_is_named(tmp_path):
    writers.write_lerobot_v2(tmp_path)
    next(tmp_path.rglob("*00.mp4")).write_bytes(next(tmp_path.rglob("*01.mp4")).read_bytes())
    assert inspect_logs(tmp_path)[0]["unreadable"][0].startswith("episode 0 has 70 rows and 9 frames in")


def test_inconsistent_episodes_are_left_out(tmp_path):
    writers.write_aloha(tmp_path, (9, 9, 9, 9, 9))
    for episode, actions in enumerate([np.ones((9, 4)), np.zeros((5, 3)), np.full((9, 3), np.nan)]):
        with h5py.File(tmp_path / f"episode_{episode}.hdf5", "a") as file:
            del file["action"]
            file["action"] = actions
    report, _ = inspect_logs(tmp_path)
    assert (report["episode_count"], report["action_width"]) == (2, 3)
    for message, cause in zip(report["unreadable"], ("shape (5, 3)", "NaN", "of width 4, expected"), strict=True):
        assert cause in message


def test_several_cameras_are_named(tmp_path):
    writers.write_robomimic(tmp_path, cameras=("front", "wrist"))
    assert inspect_logs(tmp_path)[0]["cameras"] == ["front", "wrist"]
    with pytest.raises(LogError, match="2 candidates for `camera`; choose one or more of: front, wrist"):
        open_logs(tmp_path)
    with pytest.raises(LogError, match="no camera named 'side'; choose one of: front, wrist"):
        open_logs(tmp_path, LogOptions(camera="side"))
    assert open_logs(tmp_path, LogOptions(camera="wrist")).selected_cameras == ("wrist",)
    assert inspect_logs(tmp_path, "--camera", "wrist", "--camera", "front")[0]["camera"] == "wrist,front"


def test_episode_selection(tmp_path):
    writers.write_lerobot_v2(tmp_path)
    assert inspect_logs(tmp_path, "--episodes", "0, 2*")[0]["transition_count"] == 69 + 19
    assert inspect_logs(tmp_path, "--episodes", "0", "--episodes", "1")[0]["transition_count"] == 69 + 8
    assert open_logs(tmp_path, LogOptions(episodes=(1,))).transition_count == 8
    with pytest.raises(LogError, match="no episode 7; its first episodes are: 0, 1, 2"):
        open_logs(tmp_path, LogOptions(episodes=(1, 7)))


def test_path_without_logs_is_refused(tmp_path):
    (tmp_path / "cycle").symlink_to(tmp_path)
    with pytest.raises(LogError, match="has no logs, expected a LeRobot data set"):
        open_logs(tmp_path)
    with pytest.raises(LogError, match="does not exist"):
        open_logs(tmp_path / "absent")


def test_directory_without_permission_is_named(tmp_path, monkeypatch):
    def list_children(path, list_permitted_children=os.listdir):
        if Path(path).name in ("dock", "lost+found"):
            raise PermissionError(13, "Permission denied", str(path))
        return list_permitted_children(path)

    writers.write_aloha(tmp_path)
    for name in ("dock", "lost+found"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(os, "listdir", list_children)  # File modes do not bind root.
    assert open_logs(tmp_path).unreadable == [f"{tmp_path / 'dock'}: Permission denied"]
    with pytest.raises(LogError, match="dock: Permission denied"):
        open_logs(tmp_path / "dock")


def test_depth_maps_are_not_camera_frames(tmp_path):
    writers.write_lerobot_v2(tmp_path)
    info = json.loads((tmp_path / "meta/info.json").read_text())
    info["features"]["observation.images.depth"] = {"dtype": "video", "info": {"is_depth_map": True}}
    (tmp_path / "meta/info.json").write_text(json.dumps(info))
    assert open_logs(tmp_path).cameras == [writers.CAMERA]
    with pytest.raises(ValueError, match="one 16-bit channel"):
        decode_image(writers.encode_image(np.full((4, 4), 1000, np.uint16), "PNG"))


def test_parquet_file_without_statistics_replaces_a_cached_one(tmp_path):
    writers.write_lerobot_v3(tmp_path)
    logs = open_logs(tmp_path)
    episode, path = logs.episodes[2], tmp_path / "data/chunk-000/file-000.parquet"
    _, expected_actions = logs.read_frames(episode, 3, 12, (1, 2))
    parquet.write_table(parquet.ParquetFile(path).read(), path, row_group_size=7, write_statistics=False)
    np.testing.assert_array_equal(logs.read_frames(episode, 3, 12, (1, 2))[1], expected_actions)


def test_every_frame_of_a_video_with_b_frames_is_a_valid_start(tmp_path):
    writers.write_lerobot_v3(tmp_path, (30, 20, 2))
    logs = open_logs(tmp_path)
    for index, episode in enumerate(logs.episodes):
        frames = [logs.read_frames(episode, start, start + 1, (1, 2))[0][0] for start in range(episode.frame_count)]
        expected = resize_frames(writers.create_frames(index, episode.frame_count), 1, 2)
        np.testing.assert_allclose(np.array(frames, int), expected, atol=8)


def test_libero_is_upright_and_each_action_follows_its_frame(tmp_path):
    actions = np.array([[5.0], [10.0], [0.0], [30.0]])
    frames = np.zeros((4, 2, 2, 3), np.uint8)
    frames[..., 1], frames[:, 0, :, 0] = np.cumsum(actions)[:, None, None], 255
    with h5py.File(tmp_path / "task.hdf5", "w") as file:
        file["data/demo_0/obs/agentview_rgb"], file["data/demo_0/actions"] = frames[:, ::-1], actions
        environment = json.dumps({"env_kwargs": {"control_freq": 20}})
        file["data"].attrs.update(macros_image_convention="opengl", bddl_file_name="task.bddl", env_args=environment)
    [(actual_frames, actual_actions)] = read_episodes(tmp_path, (2, 2))
    np.testing.assert_array_equal(actual_frames, frames)
    assert actual_actions["action.0"][:-1] == [10, 0, 30]
    assert open_logs(tmp_path).frame_period_s == 0.05


def test_mobile_aloha_action_includes_the_base(tmp_path):
    writers.write_aloha(tmp_path, (2,))
    with h5py.File(tmp_path / "episode_0.hdf5", "a") as file:
        file["base_action"] = np.tile([0.5, 0.1], (2, 1))
    [(_, actions)] = read_episodes(tmp_path)
    assert list(actions) == ["action.0", "action.1", "action.2", "base_action.0", "base_action.1"]
    assert (actions["base_action.0"], actions["base_action.1"]) == ([0.5, 0.5], [0.1, 0.1])


@pytest.mark.parametrize("names", [["a", "b"], [["a", "b"]], {"motors": ["a", "b"]}, {"motors": {"b": 1, "a": 0}}])
def test_lerobot_action_spans_keys_and_omits_nan_columns(tmp_path, names):
    columns = {"action.arm": np.array([[1.0, 2], [3, 4]]), "action.base": np.array([[np.nan, 5], [np.nan, 6]])}
    episode = {"front": writers.create_frames(0, 2), **columns}
    writers.write_lerobot_episodes(tmp_path, [episode], {"action.arm": names}, has_frame_index=False)
    assert read_episodes(tmp_path, action="arm,base")[0][1] == {"a": [1, 3], "b": [2, 4], "action.base.1": [5, 6]}
    report, _ = inspect_logs(tmp_path, "--action", "arm", "--action", "base")
    assert report["notes"] == ["the columns 0 of action.base are always NaN, and are left out"]


def test_lerobot_episode_is_found_despite_a_stale_file_index(tmp_path):
    writers.write_lerobot_v3(tmp_path)
    path = tmp_path / "data/chunk-000/file-000.parquet"
    table = parquet.ParquetFile(path).read()
    parquet.write_table(table[:70], path)
    parquet.write_table(table[70:], path.with_name("file-001.parquet"))
    assert [actions["action.0"] for _, actions in read_episodes(tmp_path)] == [[0] * 70, [1] * 9, [2] * 20]


def test_data_sets_of_one_tree_are_read_by_name(tmp_path):
    for name, fps, action in (("first", 10, {"lift": 1.0, "tilt": 2.0}), ("second", 50, {"tilt": 2.0, "lift": 1.0})):
        episode = {"front": writers.create_frames(0, 2), "action": np.tile(list(action.values()), (2, 1))}
        writers.write_lerobot_episodes(tmp_path / name, [episode], {"action": list(action)}, fps)
    (tmp_path / "shift.tfrecord").touch()
    assert [actions for _, actions in read_episodes(tmp_path)] == [{"lift": [1, 1], "tilt": [2, 2]}] * 2
    report, _ = inspect_logs(tmp_path)
    assert "(tilt, lift)" in report["notes"][0] and "fps (10, 50)" in report["notes"][1]
    assert report["ignored_files"] == {".tfrecord is not a log format": 1}


def test_repeated_single_option_is_refused(tmp_path):
    result = run_data_command("inspect", tmp_path, "--fps", "10", "--fps", "30")
    assert result.exit_code == 2 and "given 2 times" in result.stderr


def test_worker_processes_give_the_serial_result(tmp_path, monkeypatch):
    writers.write_aloha(tmp_path, range(2, 26))
    writers.write_ros2_mcap(tmp_path)
    (tmp_path / "bag_0.mcap").rename(tmp_path / "shift.mcap")
    (tmp_path / "episode_20.hdf5").write_bytes(b"corrupt")
    monkeypatch.setattr("coframe.datasets.workers._SERIAL_DURATION_S", 0)
    reports = []
    for core_count in (1, 2):
        monkeypatch.setattr("coframe.cli.data.count_available_cores", partial(int, core_count))
        reports.append(
            inspect_logs(tmp_path, "--action-names", "a,b,c", "--camera-rename", "cam_high=/camera/image")[0]
        )
    assert reports[0] == reports[1]
    assert (reports[0]["episode_count"], len(reports[0]["unreadable"])) == (23 + 3, 1)


def test_preview_shows_the_first_frames_and_their_named_actions(tmp_path):
    writers.write_robomimic(tmp_path, (30, 3, *[2] * 20), cameras=("front", "wrist"))
    options = ("--camera", "front,wrist", "--action-names", "lift,tilt,=1+1", "--frame-size", "1x2")
    output_directory = tmp_path / "preview"
    assert run_data_command("preview", tmp_path, "--output-directory", output_directory, *options).exit_code == 0
    lines = (output_directory / "actions.csv").read_text().splitlines()
    assert (lines[0], lines[23]) == ("episode,frame,lift,tilt,'=1+1", "demo_1,2,1.0,2.0,1.0")
    assert len(lines) == 1 + 20 + 3 + 18 * 2
    image = decode_image((output_directory / "frames.png").read_bytes())
    assert image.shape == (20 * 2, 20 * 2, 3)
    np.testing.assert_array_equal(image[2, :6], resize_frames(writers.create_frames(1, 3), 1, 2).reshape(6, 3))
