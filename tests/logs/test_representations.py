"""Clocks among the columns, ROS's primitive types, depth maps, and representations that no reader supports."""

import struct

import av
import h5py
import numpy as np
import pyarrow
import pyarrow.parquet as parquet
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.reader import ChoiceError
from coframe.datasets.ros.container import Channel
from coframe.datasets.ros.decoding import decode_message
from tests.logs import writers
from tests.logs.bag_writers import COMPRESSED_IMAGE, IMAGE, build_raw_image, build_twist, list_images, write_mcap
from tests.logs.reading import read_episodes

FRAMES = writers.create_frames(0, 20)
SPEEDS = np.sin(np.arange(20))
CDR_HEADER = b"\0\1\0\0"
DEPTH = np.full((4, 4), 1000, np.uint16)
DEPTH_MESSAGES = {
    "raw": (IMAGE, build_raw_image(DEPTH.astype(np.float32), "32FC1")),
    "jpeg": (COMPRESSED_IMAGE, {"format": "16UC1; jpeg compressed", "data": writers.encode_image(FRAMES[0], "JPEG")}),
    "png": (COMPRESSED_IMAGE, {"format": "png", "data": writers.encode_image(DEPTH, "PNG")}),
}


def write_commands(path, name, compute_value):
    fields = [{"speed": SPEEDS[index], name: compute_value(index)} for index in range(20)]
    commands = [(100 * index, "/cmd", "Command", item) for index, item in enumerate(fields)]
    write_mcap(path, commands + list_images(FRAMES), encoding="json")


@pytest.mark.parametrize(
    ("name", "compute_value"),
    [
        ("control_time", lambda index: {"sec": 5 + index // 10, "nanosec": index % 10 * 10**8}),
        ("timestamp_sample", lambda index: 0),
        ("time_boot_ms", lambda index: 100 * index),
        ("sent", lambda index: 1.7e9 + index // 10),
        ("tov", lambda index: 10**5 * index),
        ("rolling_counter", lambda index: index % 8),
        ("sequence", lambda index: index),
        ("t", lambda index: index / 10),
        ("t_ms", lambda index: 100 * index),
    ],
)
def test_clock_of_a_message_is_no_action_or_state(tmp_path, name, compute_value):
    write_commands(tmp_path, name, compute_value)
    logs = open_logs(tmp_path, LogOptions(state="/cmd"))
    assert logs.actions.names == logs.states.names == ("speed",) and name in next(iter(logs.findings.notes))
    assert logs.read_vectors(logs.episodes[0], range(20)).actions[:, 0].tolist() == SPEEDS.tolist()
    assert open_logs(tmp_path, LogOptions(assume=("clocks_are_inputs",))).action_width > 1


@pytest.mark.parametrize(
    ("name", "compute_value"),
    [
        ("ramp_time", lambda index: 0.5 + index // 10),
        ("encoder_count", lambda index: 37 * index),
        ("joint_t", lambda index: (index / 20) ** 2),
        ("O_T_EE_12", lambda index: 0.3 + index / 500),
        ("t_x", lambda index: 0.3 + index / 500),
        ("x", lambda index: 150 + index / 10),
        ("counter_torque", lambda index: index / 3),
        ("rad_per_sec", lambda index: index / 10),
    ],
)
def test_quantity_with_a_similar_name_stays(tmp_path, name, compute_value):
    write_commands(tmp_path, name, compute_value)
    assert set(open_logs(tmp_path).actions.names) == {"speed", name}


@pytest.mark.parametrize(("names", "start_s"), [(["time", "speed"], 0), (None, 1.7e9)])
def test_clock_in_a_row_is_no_action_or_state(tmp_path, names, start_s):
    rows = np.stack([start_s + np.arange(20) / 10, SPEEDS], axis=1)
    episode = {"top": FRAMES, "action": rows, "pose": rows}
    writers.write_lerobot_episodes(tmp_path, [episode], {"action": names, "pose": names})
    logs = open_logs(tmp_path, LogOptions(state="pose"))
    _, actions, states = logs.read_vectors(logs.episodes[0], range(20))
    assert actions.tolist() == states.tolist() == rows[:, 1:].tolist()


def test_short_first_episode_hides_no_clock(tmp_path):
    rows = np.stack([np.arange(20) / 10, SPEEDS], axis=1)
    episodes = [{"top": FRAMES[:count], "action": rows[:count]} for count in (4, 20)]
    writers.write_lerobot_episodes(tmp_path, episodes, {"action": ["time", "speed"]})
    assert open_logs(tmp_path).actions.names == ("speed",)


@pytest.mark.parametrize("names", ["sent,speed", "speed"])
@pytest.mark.parametrize("is_bag", [False, True])
def test_names_of_unnamed_columns_can_include_a_clock(tmp_path, is_bag, names):
    rows = np.stack([1.7e9 + np.arange(20) / 10, SPEEDS], axis=1)
    if is_bag:
        commands = [(100 * index, "/cmd", "Command", {"data": row}) for index, row in enumerate(rows.tolist())]
        write_mcap(tmp_path, commands + list_images(FRAMES), encoding="json")
    else:
        writers.write_lerobot_episodes(tmp_path, [{"top": FRAMES, "action": rows}])
    logs = open_logs(tmp_path, LogOptions(action_names=names))
    assert logs.actions.names == ("speed",)
    assert logs.read_vectors(logs.episodes[0], range(20)).actions[:, 0].tolist() == SPEEDS.tolist()


@pytest.mark.parametrize(
    ("channel", "prefix", "expected"),
    [
        (Channel("", "a/msg/B", "cdr", "ros2msg", b"byte[] data"), CDR_HEADER, 130),
        (
            Channel(
                "", "a/msg/B", "cdr", "ros2idl", b"module a { module msg { struct B { sequence<octet> data; }; }; };"
            ),
            CDR_HEADER,
            130,
        ),
        (Channel("", "std_msgs/msg/ByteMultiArray", "cdr"), CDR_HEADER + bytes(8), 130),
        (Channel("", "a/B", "ros1", "ros1msg", b"byte[] data"), b"", -126),
    ],
)
def test_byte_is_signed_only_in_ros_1(channel, prefix, expected):
    assert decode_message(channel, prefix + struct.pack("<IB", 1, 130)).data.tolist() == [expected]


@pytest.mark.parametrize(
    "definition",
    [
        b"# Setpoint\r\nC inner\r\n" + b"=" * 80 + b"\r\nMSG: a/C\r\nbyte opening\r\n",
        b"\xef\xbb\xbfstring NONE=\nC inner # \xb0\n" + b"=" * 80 + b"\nMSG: a/C\nbyte opening 0x1",
    ],
)
def test_definition_as_editors_save_it_is_read(definition):
    assert (
        decode_message(Channel("", "a/msg/B", "cdr", "ros2msg", definition), CDR_HEADER + b"\x82").inner.opening == 130
    )


def test_wide_string_is_named():
    with pytest.raises(ValueError, match="a/msg/B has a wstring field"):
        decode_message(Channel("", "a/msg/B", "cdr", "ros2msg", b"wstring name"), CDR_HEADER + bytes(4))


def write_cameras(path, color_topics, depth_topic=None, depth_format="raw"):
    messages = [build_twist(0, 1), *(item for topic in color_topics for item in list_images(FRAMES, topic))]
    depth_maps = [(100 * index, depth_topic, *DEPTH_MESSAGES[depth_format]) for index in range(20) if depth_topic]
    write_mcap(path, messages + depth_maps)


@pytest.mark.parametrize("depth_format", DEPTH_MESSAGES)
@pytest.mark.parametrize("depth_topic", ["/depth_camera/depth/image_raw", "/a/range"])
def test_depth_map_is_recognized_by_its_encoding(tmp_path, depth_topic, depth_format):
    write_cameras(tmp_path, ["/depth_camera/image_raw"], depth_topic, depth_format)
    assert open_logs(tmp_path).selected_cameras == ("/depth_camera/image_raw",)
    with pytest.raises(LogError, match="depth map"):
        read_episodes(tmp_path, camera=depth_topic)


@pytest.mark.parametrize("topic", ["/depth_camera/color/image_raw", "/depth_cam/image_raw", "/depth/rgb/image_raw"])
def test_color_stream_of_a_depth_camera_is_a_candidate(tmp_path, topic):
    write_cameras(tmp_path, [topic, "/rear/image_raw"])
    with pytest.raises(ChoiceError):
        open_logs(tmp_path)


def test_8_bit_depth_map_is_no_default_camera(tmp_path):
    writers.write_robomimic(tmp_path, cameras=("agentview_depth",))
    with pytest.raises(LogError, match="named as depth maps"):
        open_logs(tmp_path, allow_any_camera=True)
    assert read_episodes(tmp_path, camera="agentview_depth")


def test_lerobot_video_of_depths_is_refused(tmp_path):
    writers.write_lerobot_v2(tmp_path, (2,))
    with av.open(next(tmp_path.rglob("*.mp4")), "w", "matroska") as container:
        stream = container.add_stream("ffv1", 10, width=4, height=4, pix_fmt="gray16le")
        for frame in (*(av.VideoFrame.from_ndarray(DEPTH, "gray16le") for _ in range(2)), None):
            container.mux(stream.encode(frame))
    with pytest.raises(LogError, match="gray16le, as that of a depth map"):
        open_logs(tmp_path)


@pytest.mark.parametrize("frames", [FRAMES.astype(np.float32), FRAMES[..., 0]])
def test_unsupported_hdf5_frames_are_named(tmp_path, frames):
    with h5py.File(tmp_path / "a.hdf5", "w") as file:
        file["data/demo_0/obs/front"], file["data/demo_0/actions"] = frames, SPEEDS
    with pytest.raises(LogError, match=f"front has dtype {frames.dtype} and shape .* expected uint8"):
        open_logs(tmp_path)


@pytest.mark.parametrize("key", ["action", "observations/images/cam_high"])
def test_absent_hdf5_filter_is_named(tmp_path, key):
    writers.write_aloha(tmp_path, (2,))
    with h5py.File(tmp_path / "episode_0.hdf5", "a") as file:
        values = file.pop(key)[:]
        options = {"chunks": values.shape, "compression": 32015, "allow_unknown_filter": True}
        file.create_dataset(key, values.shape, values.dtype, **options).id.write_direct_chunk((0,) * values.ndim, b"x")
    with pytest.raises(LogError, match=r"needs the HDF5 filter 32015 .* HDF5_PLUGIN_PATH"):
        open_logs(tmp_path)


@pytest.mark.parametrize(
    ("key", "cell", "message"),
    [
        (writers.CAMERA, {"bytes": None, "path": "a.png"}, "embed the images"),
        (writers.CAMERA, b"\x89PNG", "embed the images"),
        ("episode_index", [0], "expected episode_index with one integer"),
    ],
)
def test_unsupported_parquet_column_is_named(tmp_path, key, cell, message):
    writers.write_lerobot_v2(tmp_path, (2,), has_images=True)
    table = parquet.read_table(path := next(tmp_path.rglob("*.parquet"))).drop_columns(key)
    parquet.write_table(table.append_column(key, pyarrow.array([cell] * 2)), path)
    with pytest.raises(LogError, match=message):
        read_episodes(tmp_path)
