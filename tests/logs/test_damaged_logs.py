"""Lost messages, absent files and the variations of real recorders."""

import json
import struct

import av
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.lerobot_reader import _decode_video
from coframe.datasets.ros.container import Channel
from coframe.datasets.ros.decoding import decode_message
from tests.logs import writers
from tests.logs.bag_writers import COMPRESSED_IMAGE, build_twist, encode_video, write_mcap
from tests.logs.reading import inspect_logs

CDR_HEADER = b"\0\1\0\0"
LFS_POINTER = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'0' * 64}\nsize 12345\n"
X265_PARAMETERS = "scenecut=0:pools=none:log-level=none"
CODECS = {
    "h264": ("libx264", {"tune": "zerolatency", "g": "20", "sc_threshold": "0"}),
    "hevc": ("libx265", {"x265-params": f"keyint=20:bframes=0:{X265_PARAMETERS}"}),
    "vp9": ("libvpx-vp9", {"g": "20", "keyint_min": "20", "lag-in-frames": "0", "deadline": "realtime"}),
    "libdav1d": ("libsvtav1", {"g": "20", "svtav1-params": "pred-struct=1:lp=1"}),
}


def create_moving_frames(frame_count):
    texture = np.random.default_rng(0).integers(0, 256, (8, 64, 3), np.uint8).repeat(8, 0).repeat(8, 1)
    return np.stack([np.roll(texture, 3 * index, 1)[:, :64] for index in range(frame_count)])


def write_lossy_video(directory, codec, lost_indices, log_times_ms=None):
    """Return the frames of the complete stream. With `log_times_ms`, the messages have evenly spaced stamps."""
    encoder_name, options = CODECS[codec]
    packets = encode_video(create_moving_frames(60), encoder_name, **options)
    messages = [] if log_times_ms is None else [build_twist(-200, 0)]
    for index, packet in enumerate(packets):
        time_ms, fields = 100 * index, {"format": "av1" if codec == "libdav1d" else codec, "data": packet}
        if log_times_ms is not None:
            fields["header"] = {"stamp": {"sec": 1 + index // 10, "nanosec": index % 10 * 10**8}}
            time_ms = log_times_ms[index]
        messages.append(build_twist(100 * index, index))
        if index not in lost_indices:
            messages.append((time_ms, "/camera", COMPRESSED_IMAGE, fields))
    write_mcap(directory, messages)
    decoder = av.CodecContext.create(codec, "r")
    frames = (frame for packet in [*map(av.Packet, packets), None] for frame in decoder.decode(packet))
    return [frame.to_ndarray(format="rgb24") for frame in frames]


def read_intact_indices(logs, expected_frames):
    indices = []
    for episode in logs.episodes:
        frames, actions = logs.read_frames(episode, 0, episode.frame_count, (64, 64))
        for frame, action in zip(frames, actions, strict=True):
            indices.append(int(action[0]))
            np.testing.assert_array_equal(frame, expected_frames[indices[-1]])
    return indices


@pytest.mark.parametrize("codec", CODECS)
@pytest.mark.parametrize(
    ("lost_indices", "absent_indices"),
    [({25}, range(25, 40)), ({20}, range(20, 40)), ({19}, [19]), ({5, 9, 50}, [*range(5, 20), *range(50, 60)])],
)
def test_lost_video_message_drops_the_frames_up_to_the_next_keyframe(tmp_path, codec, lost_indices, absent_indices):
    expected_frames = write_lossy_video(tmp_path, codec, lost_indices)
    logs = open_logs(tmp_path, LogOptions(assume=("no_hidden_video_losses",)))
    assert read_intact_indices(logs, expected_frames) == sorted(set(range(60)) - set(absent_indices))
    report, result = inspect_logs(tmp_path, "--check", "all", "--assume", "no_hidden_video_losses")
    assert (result.exit_code, report["dropped_frame_count"]) == (0, len(absent_indices) - len(lost_indices))


def test_stamps_distinguish_a_late_video_message_from_a_lost_one(tmp_path):
    log_times_ms = 100 * np.arange(60)
    log_times_ms[[7, 45]] += 80
    expected_frames = write_lossy_video(tmp_path, "h264", {25}, log_times_ms.tolist())
    logs = open_logs(tmp_path)
    assert read_intact_indices(logs, expected_frames) == [*range(25), *range(40, 60)]
    assert logs.findings.dropped_frames == {"/camera lost a message, and has had no keyframe since": 14}


def test_loss_that_the_log_times_hide_yields_no_corrupt_frame(tmp_path):
    log_times_ms = [100 * index - (100 if index > 25 else 50 if index == 25 else 0) for index in range(60)]
    expected_frames = write_lossy_video(tmp_path, "h264", {25}, log_times_ms)
    logs = open_logs(tmp_path)
    frames = [logs.read_frames(episode, 0, episode.frame_count, (64, 64))[0] for episode in logs.episodes]
    np.testing.assert_array_equal(np.concatenate(frames), expected_frames[:25] + expected_frames[40:])


@pytest.mark.parametrize("header", [CDR_HEADER, bytes(4)])
def test_cdr_message_may_have_trailing_bytes_but_not_too_few(header):
    channel = Channel("/cmd", "a/msg/Command", "cdr", "ros2msg", b"float64 speed")
    data = header + struct.pack("<d" if header == CDR_HEADER else ">d", 1.5)
    assert decode_message(channel, data + b"\x55" * 8).speed == 1.5
    with pytest.raises(Exception, match="buffer"):
        decode_message(channel, data[:-1])


def test_idl_definition_may_include_others():
    separator = "=" * 80
    definition = (
        f'{separator}\nIDL: a/msg/Command\n// generated\n#include "a/msg/Vector.idl"\n\n'
        "module a { module msg { struct Command { a::msg::Vector linear; }; }; };\n"
        f"{separator}\nIDL: a/msg/Vector\n#ifndef VECTOR\n#define VECTOR\n"
        "module a { module msg { struct Vector { double x; }; }; };\n#endif\n"
    )
    channel = Channel("/cmd", "a/msg/Command", "cdr", "ros2idl", definition.encode())
    assert decode_message(channel, CDR_HEADER + struct.pack("<d", 1.5)).linear.x == 1.5


@pytest.mark.parametrize("keyframe_interval", [2, 10])
def test_every_frame_of_hevc_video_with_open_gops_is_found(tmp_path, keyframe_interval):
    with av.open(str(path := tmp_path / "video.mp4"), "w") as container:
        stream = container.add_stream("libx265", 30, {"x265-params": f"keyint={keyframe_interval}:{X265_PARAMETERS}"})
        stream.width = stream.height = 64
        for pixels in create_moving_frames(30):
            container.mux(stream.encode(av.VideoFrame.from_ndarray(pixels, "rgb24")))
        container.mux(stream.encode())
    with av.open(str(path)) as container:
        expected_frames = [frame.to_ndarray(format="rgb24") for frame in container.decode(video=0)]
    frames = []
    _decode_video(path, np.arange(30)[:, None] / 30, 0.49 / 30, frames.append)
    np.testing.assert_array_equal(frames, expected_frames)


def write_video_file(path):
    with av.open(str(path), "w") as container:
        stream = container.add_stream("libx264", 30, CODECS["h264"][1] | {"threads": "1"})
        stream.codec_context.width = stream.codec_context.height = 64
        for frame in (*(av.VideoFrame.from_ndarray(pixels, "rgb24") for pixels in create_moving_frames(10)), None):
            container.mux(stream.encode(frame))


def test_frames_after_a_concealed_error_in_a_video_file_are_refused(tmp_path):
    write_video_file(path := tmp_path / "video.mp4")
    with av.open(str(path)) as container:
        keyframe = next(container.demux(video=0))
    with path.open("r+b") as file:
        file.seek(keyframe.pos + keyframe.size * 3 // 4)
        file.write(b"\x01" * (keyframe.size // 4))
    with pytest.raises(LogError, match=r"the video is damaged at 0\.000 s"):
        _decode_video(path, np.array([[0.1]]), 0.49 / 30, lambda _: None)


def test_playlist_under_the_name_of_a_video_opens_no_other_file(tmp_path):
    write_video_file(tmp_path / "other.mp4")
    (path := tmp_path / "video.mp4").write_text("ffconcat version 1.0\nfile other.mp4\nduration 1\n")
    with pytest.raises(LogError, match="Invalid argument"):
        _decode_video(path, np.zeros((1, 1)), 0.49 / 30, lambda _: None)


@pytest.mark.parametrize("write_logs", [writers.write_lerobot_v2, writers.write_lerobot_v3])
def test_default_camera_is_one_that_has_files(tmp_path, write_logs):
    write_logs(tmp_path)
    info = json.loads((tmp_path / "meta/info.json").read_text())
    info["features"] = {"observation.images.side": {"dtype": "video"}} | info["features"]
    (tmp_path / "meta/info.json").write_text(json.dumps(info))
    report, _ = inspect_logs(tmp_path)
    assert (report["camera"], report["episode_count"]) == (writers.CAMERA, 3)
    assert "observation.images.side" in report["notes"][0]
    assert open_logs(tmp_path).selected_cameras == (writers.CAMERA,)
    with pytest.raises(LogError, match="side"):
        open_logs(tmp_path, LogOptions(camera="side"))


@pytest.mark.parametrize("name", ["a.hdf5", "a.mcap", "a.db3", "a.bag", "a.mcap.zstd"])
def test_git_lfs_pointer_is_named(tmp_path, name):
    (tmp_path / name).write_text(LFS_POINTER)
    with pytest.raises(LogError, match=f"{name} is a Git LFS pointer.*git lfs pull"):
        open_logs(tmp_path)


@pytest.mark.parametrize("write_logs", [writers.write_lerobot_v2, writers.write_lerobot_v3])
@pytest.mark.parametrize("pattern", ["*.mp4", "*.parquet", "info.json"])
def test_git_lfs_pointer_in_a_lerobot_data_set_is_named_while_indexing(tmp_path, write_logs, pattern):
    write_logs(tmp_path)
    for path in tmp_path.rglob(pattern):
        path.write_text(LFS_POINTER)
    with pytest.raises(LogError, match="is a Git LFS pointer"):
        open_logs(tmp_path)
