import json
from functools import partial
from pathlib import Path

import h5py
import numpy as np
import pyarrow.parquet as parquet
import pytest
from click.testing import CliRunner

from coframe.cli.syntax.root import ROOT_GROUP
from coframe.model.stem import resize_frames
from coframe.site.logs import LogError, LogOptions, open_logs
from coframe.site.logs.reader import decode_image
from tests.logs import writers

SAMPLE_PATH = Path(__file__).parents[3] / "shared/data/lerobot_g1"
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


def inspect_logs(path, *arguments):
    result = CliRunner().invoke(ROOT_GROUP, ["data", "inspect", str(path), "--json", *arguments])
    return json.loads(result.stdout), result


@pytest.mark.parametrize("name", WRITERS)
def test_each_frame_is_paired_with_its_action(tmp_path, name):
    WRITERS[name](tmp_path)
    report, result = inspect_logs(tmp_path, "--check", "all")
    assert result.exit_code == 0
    assert (report["format"], report["episode_count"], report["transition_count"]) == (name.split("-")[0], 3, 96)
    assert (report["action_width"], len(report["cameras"]), report["missing_episode_count"]) == (3, 1, 0)
    logs = open_logs(tmp_path)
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
    [("lerobot_v2.1", "*01.mp4"), ("lerobot_v2.1", "*01.parquet"), ("aloha", "*1.hdf5"), ("mcap-raw", "*.mcap")],
)
def test_truncated_file_is_named(tmp_path, name, pattern):
    WRITERS[name](tmp_path)
    path = next(tmp_path.rglob(pattern))
    if name == "mcap-raw":
        (tmp_path / "intact.mcap").write_bytes(path.read_bytes())
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    report, result = inspect_logs(tmp_path)
    assert isinstance(result.exception, LogError)
    assert [message.split(": ")[0] for message in report["unreadable"]] == [str(path)]
    assert report["episode_count"] == (3 if name == "mcap-raw" else 2)


def test_video_shorter_than_its_episode_is_named(tmp_path):
    writers.write_lerobot_v2(tmp_path)
    next(tmp_path.rglob("*00.mp4")).write_bytes(next(tmp_path.rglob("*01.mp4")).read_bytes())
    assert inspect_logs(tmp_path)[0]["unreadable"][0].endswith("000000.mp4: the video has no frame at 3.450 s")


def test_inconsistent_episodes_are_left_out(tmp_path):
    writers.write_aloha(tmp_path, (9, 9, 9, 9, 9))
    for episode, actions in enumerate([np.zeros((9, 4)), np.zeros((5, 3)), np.full((9, 3), np.nan)]):
        with h5py.File(tmp_path / f"episode_{episode}.hdf5", "a") as file:
            del file["action"]
            file["action"] = actions
    report, _ = inspect_logs(tmp_path)
    assert (report["episode_count"], report["action_width"]) == (2, 3)
    for message, cause in zip(report["unreadable"], ("of width 4, expected", "shape (5, 3)", "NaN"), strict=True):
        assert cause in message


def test_several_cameras_are_named(tmp_path):
    writers.write_robomimic(tmp_path, cameras=("front", "wrist"))
    assert inspect_logs(tmp_path)[0]["cameras"] == ["front", "wrist"]
    with pytest.raises(LogError, match="2 candidates for `camera`; choose one of: front, wrist"):
        open_logs(tmp_path)
    with pytest.raises(LogError, match="no camera named 'side'; choose one of: front, wrist"):
        open_logs(tmp_path, LogOptions(camera="side"))
    assert open_logs(tmp_path, LogOptions(camera="wrist")).camera == "wrist"


def test_mcap_topics_and_fields_are_named(tmp_path):
    writers.write_ros2_mcap(tmp_path, topics=("/command", "/joint_states"))
    with pytest.raises(LogError, match="choose one of: /command, /joint_states"):
        open_logs(tmp_path)
    with pytest.raises(LogError, match="no part 'speed'; choose one of: header, name, position"):
        open_logs(tmp_path, LogOptions(action="command", action_field="speed"))
    logs = open_logs(tmp_path, LogOptions(action="command", action_field="position.1", maximum_gap_ms=100_000))
    assert (logs.action_width, logs.episode_count) == (1, 1)


def test_mcap_without_an_index_is_refused(tmp_path):
    writers.write_json_mcap(tmp_path, use_chunking=False)
    with pytest.raises(LogError, match=r"log\.mcap has no message index"):
        open_logs(tmp_path)


def test_episode_selection(tmp_path):
    writers.write_lerobot_v2(tmp_path)
    assert inspect_logs(tmp_path, "--episodes", "0, 2*")[0]["transition_count"] == 69 + 19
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
    def list_children(path, list_permitted_children=Path.iterdir):
        if path.name in ("dock", "lost+found"):
            raise PermissionError(13, "Permission denied", str(path))
        return list_permitted_children(path)

    writers.write_aloha(tmp_path)
    for name in ("dock", "lost+found"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(Path, "iterdir", list_children)  # File modes do not bind root.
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
    episode = logs.episodes[2]
    _, expected_actions = logs.read_frames(episode, 3, 12, (1, 2))
    parquet.write_table(
        parquet.ParquetFile(episode.path).read(), episode.path, row_group_size=7, write_statistics=False
    )
    np.testing.assert_array_equal(logs.read_frames(episode, 3, 12, (1, 2))[1], expected_actions)
