"""Partly invalid metadata, and how the commands report and accept an assumption."""

import json
import tomllib

import h5py
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, disk_cache, lerobot, open_logs
from coframe.datasets.disk_cache import DiskCache
from coframe.protocol.config_files import convert_config
from tests.logs import writers
from tests.logs.bag_writers import list_images, write_mcap
from tests.logs.indexed_writers import list_rows, read_frame_ids, write_info, write_table, write_v2_episode
from tests.logs.reading import inspect_logs, list_offered_assumptions, read_episodes, run_data_command

FRAMES = writers.create_frames(0, 3)


def write_named_columns(root, names, values=(1.0, 2.0, 3.0, 4.0)):
    writers.write_lerobot_episodes(root, [{"top": FRAMES, "action": np.tile(values, (3, 1))}], {"action": names})


def test_printed_line_accepts_the_assumption_and_keeps_the_others(tmp_path):
    write_v2_episode(tmp_path, 0, range(20), video_ids=range(22))
    write_v2_episode(tmp_path, 1, range(100, 120))
    report, result = inspect_logs(tmp_path, "--assume", "late_messages")
    [left_out] = report["left_out"]
    [choice] = left_out["choices"]
    assert (result.exit_code, report["episode_count"], left_out["frame_count"]) == (0, 1, 20)
    assert "episode 0 has 20 rows" in left_out["messages"][0]
    assert choice["setting"] in run_data_command("inspect", tmp_path, "--assume", "late_messages").stdout
    options = convert_config(tomllib.loads(choice["setting"]), LogOptions, "site.toml")
    assert options.assume == ("late_messages", "surplus_frames_at_end")
    assert open_logs(tmp_path, options).episode_count == 2
    assert inspect_logs(tmp_path, *choice["option"].split())[0]["left_out"] == []


def test_unknown_assumption_is_refused():
    with pytest.raises(ValueError, match=r"assume has 'surplus', expected surplus_frames_at_end"):
        LogOptions(assume=("surplus",))


def test_cached_index_keeps_no_reading_of_another_assumption_or_reader(tmp_path, monkeypatch):
    def count_episodes(*assume):
        return open_logs(tmp_path / "logs", LogOptions(assume=assume), index_cache=cache).episode_count

    def guess_alignment(aligner, position, align_episode=lerobot.VideoAligner.align_episode):
        return align_episode(aligner, position)._replace(assumption=None)

    write_v2_episode(tmp_path / "logs", 0, range(20), video_ids=range(22))
    write_v2_episode(tmp_path / "logs", 1, range(100, 120))
    cache = DiskCache(tmp_path / "site/cache/index.sqlite", 10**7)
    with monkeypatch.context() as patches:
        patches.setattr(disk_cache, "READER_VERSION", 10)  # That of release 0.4.0.
        patches.setattr(lerobot.VideoAligner, "align_episode", guess_alignment)
        assert count_episodes() == 2
    assert [count_episodes(), count_episodes("surplus_frames_at_end"), count_episodes()] == [1, 2, 1]


def test_repeated_column_name_keeps_the_other_names(tmp_path):
    write_named_columns(tmp_path / "first", {"motors": ["x", "y", "gripper", "gripper"]})
    write_named_columns(tmp_path / "second", {"motors": ["y", "x", "gripper", "gripper"]}, (2.0, 1.0, 3.0, 4.0))
    assert list_offered_assumptions(tmp_path) == ["repeated_names_in_order", "unnamed_columns"]
    expected = {"x": [1] * 3, "y": [2] * 3, "gripper.0": [3] * 3, "gripper.1": [4] * 3}
    assert [actions for _, actions in read_episodes(tmp_path, assume=("repeated_names_in_order",))] == [expected] * 2


@pytest.mark.parametrize("names", [["x", "y", "z"], ["x", "y", "z", "a", "b"], {"x": 0, "y": 0, "z": 2, "w": 3}])
def test_names_that_do_not_fit_the_columns_are_not_treated_as_absent(tmp_path, names):
    write_named_columns(tmp_path, names)
    assert list_offered_assumptions(tmp_path) == ["unnamed_columns"] and not read_frame_ids(tmp_path)
    assert open_logs(tmp_path, LogOptions(assume=("unnamed_columns",))).actions.names[0] == "action.0"
    assert open_logs(tmp_path, LogOptions(action_names="a,b,c,d")).actions.names == tuple("abcd")


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["actions"], ("action.0", "action.1", "action.2", "action.3")),
        ([0, 1, 2, 3], ("action.0", "action.1", "action.2", "action.3")),
        (["x", None, "z", ""], ("x", "action.1", "z", "action.3")),
        (["x", "y", 7, 8], ("x", "y", "7", "8")),
    ],
)
def test_axis_name_or_absent_name_needs_no_assumption(tmp_path, names, expected):
    write_named_columns(tmp_path, names)
    assert open_logs(tmp_path).actions.names == expected


@pytest.mark.parametrize(("label", "cause"), [("x,y,grip,grip", "2 values for grip"), ("x,y,z", "each of 3 names")])
def test_invalid_labels_of_a_multi_array_are_not_treated_as_absent(tmp_path, label, cause):
    fields = {"layout": {"dim": [{"label": label, "size": 4}]}, "data": [1.0, 2.0, 3.0, 4.0]}
    write_mcap(tmp_path, [(0, "/commands", "std_msgs/msg/Float64MultiArray", fields), *list_images(FRAMES)])
    with pytest.raises(LogError, match=cause):
        open_logs(tmp_path)


def test_invalid_action_feature_does_not_leave_another_as_the_default(tmp_path):
    write_named_columns(tmp_path, None)
    info = json.loads((path := tmp_path / "meta/info.json").read_text())
    info["features"] |= {"action.gripper": info["features"].pop("action"), "action.arm": {"shape": [6]}}
    path.write_text(json.dumps(info))
    with pytest.raises(LogError, match=r"the feature action\.arm is invalid"):
        open_logs(tmp_path)


def test_camera_with_an_unknown_dtype_does_not_leave_another_as_the_default(tmp_path):
    write_v2_episode(tmp_path, 0, range(20))
    write_info(tmp_path, "v2.1", chunks_size=1000.0, features={"observation.images.front": {"dtype": "Video"}})
    with pytest.raises(LogError, match=r"observation\.images\.front is invalid: dtype is 'Video'"):
        open_logs(tmp_path)
    assert read_frame_ids(tmp_path, camera="top") == set(range(20))


def test_frame_index_gives_the_times_of_rows_without_timestamps(tmp_path):
    frame_ids = [*range(10), *range(15, 25)]
    write_v2_episode(tmp_path, 0, frame_ids)
    rows = [row | {"frame_index": int(row["action"][0])} for row in list_rows(0, frame_ids)]
    write_table(tmp_path / "data/0/0.parquet", [{key: row[key] for key in row.keys() - {"timestamp"}} for row in rows])
    write_info(tmp_path, "v2.1")
    assert read_frame_ids(tmp_path) == set(frame_ids)


@pytest.mark.parametrize(("attributes", "cause"), [({"macros_image_convention": "gl"}, "'gl'"), ({"fps": 0}, "is 0")])
def test_invalid_hdf5_attribute_is_not_treated_as_absent(tmp_path, attributes, cause):
    writers.write_robomimic(tmp_path)
    with h5py.File(tmp_path / "demo.hdf5", "a") as file:
        file["data"].attrs.update(attributes)
    with pytest.raises(LogError, match=cause):
        open_logs(tmp_path)


@pytest.mark.parametrize(
    ("key", "zero_rows", "frame_count"),
    [
        ("action", slice(19, 20), 20),
        ("base_action", slice(20), 20),
        ("base_action", slice(8, 20), 8),
        ("qpos", slice(3), 17),
    ],
)
def test_each_hdf5_key_is_checked_for_unwritten_rows(tmp_path, key, zero_rows, frame_count):
    with h5py.File(tmp_path / "episode_0.hdf5", "w") as file:
        file["observations/images/top"] = writers.create_frames(0, 20)
        for name in ("action", "base_action", "qpos"):
            file[name] = np.arange(1.0, 21)
        file[key][zero_rows] = 0
    logs = open_logs(tmp_path, LogOptions(state="qpos"))
    assert (logs.episodes.frame_counts.tolist(), logs.dropped_frame_count) == ([frame_count], 20 - frame_count)
    vectors = logs.read_vectors(logs.episodes[0], range(frame_count - 1))
    np.testing.assert_array_equal(vectors.actions[:, 0], vectors.states[:, 0])
