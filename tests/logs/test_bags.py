"""Containers, names and timing of ROS recordings."""

import os
import shutil
import tempfile
from math import nan
from unittest.mock import Mock

import numpy as np
import pytest
import zstandard

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.model.stem import resize_frames
from tests.logs import bag_writers, writers
from tests.logs.bag_writers import CONTAINERS, build_joint_state, build_twist, list_images, write_mcap
from tests.logs.reading import inspect_logs, read_episodes

FRAMES = writers.create_frames(0, 60)
IMAGES = list_images(FRAMES)
JOINTS = ("elbow", "shoulder", "wrist")
MOTION = np.random.default_rng(0).normal(size=(len(FRAMES), len(JOINTS)))
NAMED_MOTION = dict(zip(JOINTS, MOTION.T.tolist(), strict=True))
TWISTS = [build_twist(100 * index, index) for index in range(len(FRAMES))]


@pytest.mark.parametrize("container", CONTAINERS)
def test_motion_has_the_same_named_actions_in_each_container_and_joint_order(tmp_path, container):
    generator = np.random.default_rng(1)
    commands = [
        build_joint_state(100 * index, {JOINTS[joint]: pose[joint] for joint in generator.permutation(len(JOINTS))})
        for index, pose in enumerate(MOTION)
    ]
    CONTAINERS[container](tmp_path, IMAGES + commands + TWISTS)
    assume = ("late_messages",) if container == "mcap-out-of-order" else ()
    [(frames, actions)] = read_episodes(tmp_path, action="joint_states", assume=assume)
    assert list(actions.items()) == list(NAMED_MOTION.items())
    np.testing.assert_array_equal(frames, resize_frames(FRAMES, 1, 2))
    logs = open_logs(tmp_path, LogOptions(assume=assume))
    assert logs.actions.names == tuple(f"{part}.{axis}" for part in ("linear", "angular") for axis in "xyz")
    assert logs.read_frames(logs.episodes[0], 41, 42, (1, 1))[1].tolist() == [[41, 0, 0, 0, 0, 0.25]]
    assert (logs.dropped_frame_count, logs.findings.summarize()) == (0, [])


def test_motion_has_the_same_named_actions_in_tables_and_in_other_message_types(tmp_path):
    episode = {"camera": FRAMES, "action": MOTION[:, ::-1]}
    writers.write_lerobot_episodes(tmp_path / "lerobot", [episode], {"action": JOINTS[::-1]}, fps=10)
    layout = {"dim": [{"label": ",".join(JOINTS[::-1]), "size": 3, "stride": 3}]}
    builders = {
        "trajectory_msgs/msg/JointTrajectory": lambda pose: {
            "joint_names": JOINTS[::-1],
            "points": [{"positions": pose}],
        },
        "std_msgs/msg/Float64MultiArray": lambda pose: {"layout": layout, "data": pose},
    }
    for type_name, build_fields in builders.items():
        poses = enumerate(MOTION[:, ::-1].tolist())
        write_mcap(
            tmp_path / type_name, IMAGES + [(100 * i, "/command", type_name, build_fields(pose)) for i, pose in poses]
        )
    unnamed = [(100 * i, "/command", type_name, {"data": pose}) for i, pose in enumerate(MOTION.tolist())]
    write_mcap(tmp_path / "unnamed", IMAGES + unnamed)
    assert [actions for _, actions in read_episodes(tmp_path, action_names=JOINTS)] == [NAMED_MOTION] * 4
    assert "(action.0, action.1, action.2) of width 3, expected" in open_logs(tmp_path).unreadable[0]


def test_action_is_the_time_weighted_mean_of_the_commands_in_force(tmp_path):
    commands = [build_twist(time_ms, speed) for time_ms, speed in ((110, 1), (375, 5), (5000, 0.1))]
    write_mcap(tmp_path, IMAGES + commands)
    [(frames, actions)] = read_episodes(tmp_path)
    assert actions["linear.x"] == [1, 2] + [5] * 46 + [0.1] * 10
    np.testing.assert_array_equal(frames, resize_frames(FRAMES[2:], 1, 2))
    assert inspect_logs(tmp_path)[0]["dropped_frames"] == {"/cmd_vel has no value yet": 2}


def test_random_clips_match_a_millisecond_simulation_of_several_publishers(tmp_path):
    generator, commands, timeline = np.random.default_rng(2), [], np.zeros((6000, len(JOINTS)))
    for column, message_count in enumerate((400, 20, 2)):
        for time_ms in (0, *np.sort(generator.choice(np.arange(1, 5900), message_count, replace=False)).tolist()):
            timeline[time_ms:, column] = generator.normal()
            commands.append(build_joint_state(time_ms, {JOINTS[column]: timeline[time_ms, column]}))
    bag_writers.write_split_bag(tmp_path, IMAGES + commands, messages_per_file=100)
    logs = open_logs(tmp_path, LogOptions(state="joint_states"))
    [episode] = logs.episodes
    for start in range(0, 60, 7):
        vectors = logs.read_vectors(episode, frames := range(start, min(60, start + 9)))
        np.testing.assert_allclose(vectors.actions, timeline.reshape(60, 100, -1).mean(axis=1)[frames])
        np.testing.assert_array_equal(vectors.states, timeline[::100][frames])


def test_frames_are_dropped_while_a_periodic_command_is_silent(tmp_path):
    write_mcap(tmp_path, IMAGES + TWISTS[:10] + TWISTS[40:])
    assert [actions["linear.x"] for _, actions in read_episodes(tmp_path)] == [[*range(10), *[9] * 5], [*range(40, 60)]]
    assert inspect_logs(tmp_path)[0]["dropped_frame_count"] == 25
    assert inspect_logs(tmp_path, "--command-timeout-ms", "5000")[0]["dropped_frame_count"] == 0


@pytest.mark.parametrize("survey_message_count", [4096, 4])
def test_frames_are_dropped_while_one_of_two_publishers_is_silent(tmp_path, monkeypatch, survey_message_count):
    monkeypatch.setattr("coframe.datasets.ros.signals._MAX_SURVEY_MESSAGE_COUNT", survey_message_count)
    arm = [build_joint_state(100 * index, {"elbow": index}) for index in range(60)]
    base = [build_joint_state(100 * index, {"wheel": index}) for index in (*range(10), *range(40, 60))]
    gripper = [build_joint_state(0, {"gripper": 1})]
    bag_writers.write_split_bag(tmp_path, IMAGES + arm + base + gripper, messages_per_file=20)
    assert [actions["wheel"] for _, actions in read_episodes(tmp_path)] == [[*range(10), *[9] * 5], [*range(40, 60)]]
    assert inspect_logs(tmp_path)[0]["dropped_frames"] == {
        "wheel of /joint_states has been silent for longer than `command_timeout_ms`": 25
    }


def test_fields_that_are_always_nan_are_not_part_of_the_action(tmp_path):
    write_mcap(tmp_path, [*IMAGES[:2], build_joint_state(0, {"b": 2, "a": 1}, velocity=[3.0, nan], effort=[nan, nan])])
    assert read_episodes(tmp_path)[0][1] == {"a": [1, 1], "b": [2, 2], "b.velocity": [3, 3]}
    assert list(read_episodes(tmp_path, action_field="position")[0][1]) == ["a", "b"]
    with pytest.raises(LogError, match=r"'speed' selects no number .* position\.b"):
        open_logs(tmp_path, LogOptions(action_field="speed"))


def test_action_spans_topics(tmp_path):
    arms = [build_joint_state(0, {"elbow": value}, f"/{side}/command") for side, value in (("left", 1), ("right", 2))]
    write_mcap(tmp_path, [*IMAGES[:2], *arms, build_twist(0, 3)])
    with pytest.raises(LogError, match="choose one or more of: /cmd_vel, /left/command, /right/command"):
        open_logs(tmp_path)
    [(_, actions)] = read_episodes(tmp_path, action="left/command,right/command,cmd_vel", action_field="linear.x")
    assert actions == {"left/command.elbow": [1, 1], "right/command.elbow": [2, 2], "linear.x": [3, 3]}


def test_trajectory_of_several_points_is_refused(tmp_path):
    fields = {"joint_names": ["elbow"], "points": [{"positions": [1.0]}, {"positions": [2.0]}]}
    write_mcap(tmp_path, [*IMAGES[:2], (0, "/arm", "trajectory_msgs/msg/JointTrajectory", fields)])
    with pytest.raises(LogError, match=r"2 values for elbow \(points\.0\.positions\.0, points\.1"):
        open_logs(tmp_path)
    assert read_episodes(tmp_path, action_field="points.1")[0][1] == {"elbow": [2, 2]}


@pytest.mark.parametrize(
    ("topic", "type_name"),
    [
        ("/camera/camera_info", "sensor_msgs/msg/CameraInfo"),
        ("/teleop/imu", "sensor_msgs/msg/Imu"),
        ("/odom/velocity", "geometry_msgs/msg/Twist"),
        ("/gps/vel", "geometry_msgs/msg/TwistStamped"),
        ("/dock/_action/send_goal/_service_event", "robot/action/Dock_SendGoal_Event"),
        ("/drive/temperature", "std_msgs/msg/Float64"),
    ],
)
def test_measurement_is_not_the_default_action(tmp_path, topic, type_name):
    write_mcap(tmp_path, [*IMAGES[:2], (0, topic, type_name, {"data": 1.0})], encoding="json")
    with pytest.raises(LogError, match="has no action topic"):
        open_logs(tmp_path)


@pytest.mark.parametrize("arguments", [(), ("--action", "/cmd_vel")])
def test_bag_of_a_parked_robot_is_counted_as_dropped_frames(tmp_path, arguments):
    idle_messages = [*IMAGES, build_joint_state(0, {"wheel": 0})]
    for index, messages in enumerate((idle_messages + TWISTS, idle_messages, idle_messages)):
        write_mcap(tmp_path, messages, f"shift_{index}")
    report, result = inspect_logs(tmp_path, *arguments)
    assert (result.exit_code, report["action"], report["episode_count"]) == (0, "/cmd_vel", 1)
    assert report["dropped_frame_count"] == 120 and "shift_1.mcap" in report["notes"][0]


@pytest.mark.parametrize("container", ["mcap", "mcap-unchunked", "sqlite-humble", "rosbag2-mcap-file"])
@pytest.mark.parametrize("zero_byte_count", [0, 50_000])
def test_bag_that_is_cut_short_is_read_up_to_the_cut(tmp_path, container, zero_byte_count):
    frames = np.random.default_rng(3).integers(1, 256, (60, 128, 160, 3), np.uint8)
    CONTAINERS[container](tmp_path, TWISTS + list_images(frames))
    [path] = tmp_path.rglob("run*.*")
    os.truncate(path, path.stat().st_size * 3 // 5)
    os.truncate(path, path.stat().st_size + zero_byte_count)
    [(actual_frames, actions)] = read_episodes(tmp_path)
    assert 15 <= len(actual_frames) <= 37 and actions["linear.x"] == list(range(len(actual_frames)))
    np.testing.assert_array_equal(actual_frames, resize_frames(frames[: len(actual_frames)], 1, 2))
    assert f"{path} is cut short" in inspect_logs(tmp_path)[0]["notes"][0]


def test_damaged_and_absent_files_are_named(tmp_path):
    CONTAINERS["rosbag2-sqlite3-none"](tmp_path, IMAGES + TWISTS)
    (absent_path := next(tmp_path.rglob("*.db3"))).unlink()
    write_mcap(tmp_path, IMAGES + TWISTS, "intact")
    os.truncate(bag_writers.write_rosbag1(tmp_path, IMAGES + TWISTS), 100_000)
    for name in ("text.db3", "text.mcap", "text.mcap.zst"):
        (tmp_path / f"{len(name)}{name}").write_text("not a bag" * 100)
    report, result = inspect_logs(tmp_path)
    assert (result.exit_code, report["episode_count"], len(report["unreadable"])) == (1, 1, 4)
    assert report["missing"] == [f"{absent_path} does not exist"] and "rosbag reindex" in report["unreadable"][-1]


def test_second_camera_contributes_its_nearest_frame(tmp_path):
    wrist_frames = writers.create_frames(1, 60)
    wrist_images = list_images(wrist_frames, "/wrist/image_raw", start_ms=4)
    write_mcap(tmp_path, IMAGES + wrist_images[:20] + wrist_images[23:] + TWISTS + IMAGES[:1])
    cameras = "camera/image_raw,wrist/image_raw"
    [_, (frames, _)] = read_episodes(tmp_path, camera=cameras)
    np.testing.assert_array_equal(frames, resize_frames(np.hstack([FRAMES, wrist_frames])[23:], 2, 2))
    assert inspect_logs(tmp_path, "--camera", cameras)[0]["dropped_frames"] == {
        "an earlier frame has the same log time": 1,
        "/wrist/image_raw has no frame at the same time": 3,
    }


def test_numbered_episodes_are_not_a_split_bag(tmp_path):
    write_mcap(tmp_path, IMAGES[:30] + TWISTS[:30], "episode_0")
    write_mcap(tmp_path, IMAGES[30:] + TWISTS[30:], "episode_1")
    assert [episode.name for episode in open_logs(tmp_path).episodes] == ["episode_0", "episode_1"]


def test_corrupt_chunk_costs_only_its_own_frames(tmp_path):
    path = write_mcap(tmp_path, IMAGES + TWISTS, compression=bag_writers.CompressionType.NONE)
    path.write_bytes(path.read_bytes().replace(FRAMES[30].tobytes(), FRAMES[31].tobytes()))
    logs = open_logs(tmp_path)
    assert logs.read_frames(logs.episodes[0], 40, 60, (1, 1))[1][:, 0].tolist() == list(range(40, 60))
    with pytest.raises(LogError, match=r"run_0\.mcap: CRCValidationError"):
        logs.read_frames(logs.episodes[0], 28, 32, (1, 1))


@pytest.mark.parametrize("interval_ms", [50, 140, 200])
def test_short_recording_does_not_set_the_frame_rate(tmp_path, interval_ms):
    write_mcap(tmp_path, IMAGES + TWISTS, "long")
    images = list_images(FRAMES[30:40], period_ms=interval_ms)
    for name in ("check", "trial"):
        twists = [build_twist(interval_ms * index, ord(name[0]) - index) for index in range(10)]
        write_mcap(tmp_path, images + twists, name)
    logs = open_logs(tmp_path, LogOptions())
    assert (logs.episode_count, logs.frame_period_s) == (3, pytest.approx(0.1))


@pytest.mark.parametrize("has_links", [True, False])
def test_bag_has_no_temporary_name_while_it_is_decompressed(tmp_path, monkeypatch, has_links):
    (logs_directory := tmp_path / "logs").mkdir()
    (temporary_directory := tmp_path / "temporary").mkdir()
    write_mcap(tmp_path, IMAGES + TWISTS)
    (logs_directory / "run.mcap.zstd").write_bytes(zstandard.compress((tmp_path / "run_0.mcap").read_bytes()))
    copy_file, listings = shutil.copyfileobj, []

    def copy_and_list_files(source, target):
        copy_file(source, target)
        if isinstance(source, zstandard.ZstdDecompressionReader):
            listings.append(list(temporary_directory.iterdir()))

    monkeypatch.setattr(tempfile, "tempdir", str(temporary_directory))
    monkeypatch.setattr(shutil, "copyfileobj", copy_and_list_files)
    if not has_links:
        monkeypatch.setattr(os, "link", Mock(side_effect=PermissionError))
    assert open_logs(logs_directory, LogOptions()).episodes.frame_counts.tolist() == [len(FRAMES)]
    assert listings and not any(listings) and not list(temporary_directory.iterdir())
