"""Raw encodings and video in ROS recordings."""

import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.model.stem import resize_frames
from tests.logs import writers
from tests.logs.bag_writers import COMPRESSED_IMAGE, IMAGE, build_raw_image, build_twist, encode_video, write_mcap
from tests.logs.reading import read_episodes

# One color in RGB, and in limited-range BT.601.
SAMPLES = {"r": 200, "g": 100, "b": 30, "a": 255, "y": 121, "u": 82, "v": 177}
FRAMES = writers.create_frames(0, 70)
VIDEO_OPTIONS = LogOptions(assume=("no_hidden_video_losses",))  # The messages have no stamps.
H264_OPTIONS = {"tune": "zerolatency", "crf": "4", "g": "30", "sc_threshold": "0"}


def tile_samples(rows, height, row_size):
    cell = np.array([[SAMPLES[letter] for letter in row] for row in rows], np.uint8)
    return np.tile(cell, (height // len(rows), row_size // len(rows[0])))


RAW_ROWS = {
    "rgb8": tile_samples(["rgb"], 8, 36),
    "bgra8": tile_samples(["bgra"], 8, 48),
    "8UC3": tile_samples(["bgr"], 8, 36),
    "bgr16": tile_samples(["abagar"], 8, 72),
    "yuv422": tile_samples(["uyvy"], 8, 24),
    "uyvy": tile_samples(["uyvy"], 8, 24),
    "yuv422_yuy2": tile_samples(["yuyv"], 8, 24),
    "nv12": np.vstack([tile_samples(["y"], 8, 12), tile_samples(["uv"], 4, 12)]),
    "nv21": np.vstack([tile_samples(["y"], 8, 12), tile_samples(["vu"], 4, 12)]),
    "bayer_rggb16": tile_samples(["arag", "agab"], 8, 24),
} | {f"bayer_{cell}8": tile_samples([cell[:2], cell[2:]], 8, 12) for cell in ("rggb", "bggr", "gbrg", "grbg")}


def write_camera(directory, type_name, images):
    messages = [(100 * index, "/camera", type_name, image) for index, image in enumerate(images)]
    write_mcap(directory, [*messages, build_twist(0, 1)])


def write_video(directory, packets, video_format="h264"):
    write_camera(directory, COMPRESSED_IMAGE, [{"format": video_format, "data": packet} for packet in packets])


@pytest.mark.parametrize("encoding", RAW_ROWS)
def test_raw_encoding_with_padded_rows_gives_the_color(tmp_path, encoding):
    image = build_raw_image(np.pad(RAW_ROWS[encoding], ((0, 0), (0, 4))), encoding, height=8, width=12)
    write_camera(tmp_path, IMAGE, [image] * 2)
    [(frames, _)] = read_episodes(tmp_path, (8, 12))
    np.testing.assert_allclose(frames.astype(int), np.broadcast_to([200, 100, 30], frames.shape), atol=3)


def test_compressed_bayer_mosaic_gives_the_color(tmp_path):
    image = {"format": "bayer_gbrg8; png compressed ", "data": writers.encode_image(RAW_ROWS["bayer_gbrg8"], "PNG")}
    write_camera(tmp_path, COMPRESSED_IMAGE, [image] * 2)
    assert read_episodes(tmp_path, (1, 1))[0][0].ravel().tolist() == [200, 100, 30] * 2


@pytest.mark.parametrize("stored_order", ["rgb", "bgr"])
def test_compressed_rgb_needs_the_option_that_settles_its_channel_order(tmp_path, stored_order):
    data = writers.encode_image(tile_samples([stored_order], 8, 24).reshape(8, 8, 3), "JPEG")
    write_camera(tmp_path, COMPRESSED_IMAGE, [{"format": "rgb8; jpeg compressed rgb8", "data": data}] * 2)
    with pytest.raises(LogError, match="set `swap_red_blue`"):
        open_logs(tmp_path)
    logs = open_logs(tmp_path, LogOptions(swap_red_blue=stored_order == "bgr"))
    np.testing.assert_allclose(logs.read_frames(logs.episodes[0], 0, 1, (1, 1))[0].ravel(), [200, 100, 30], atol=3)


@pytest.mark.parametrize(("encoding", "expected"), [("8UC3", [30, 100, 200]), ("rgb8", [200, 100, 30])])
def test_swap_changes_only_images_without_a_declared_order(tmp_path, encoding, expected):
    write_camera(tmp_path, IMAGE, [build_raw_image(RAW_ROWS[encoding], encoding, height=8, width=12)] * 2)
    logs = open_logs(tmp_path, LogOptions(swap_red_blue=True))
    assert logs.read_frames(logs.episodes[0], 0, 1, (1, 1))[0].ravel().tolist() == expected


@pytest.mark.parametrize("lost_index", [16, 30, 35])
@pytest.mark.parametrize(
    "options", [{}, {"profile": "baseline"}, {"x264-params": f"cqm4i={','.join(map(str, range(6, 22)))}:slices=2"}]
)
def test_lost_h264_message_without_stamps_or_a_pause_yields_no_corrupt_frame(tmp_path, options, lost_index):
    packets = encode_video(FRAMES, **H264_OPTIONS | options)
    write_video(tmp_path, packets[:lost_index] + packets[lost_index + 1 :])
    logs, keyframe_index = open_logs(tmp_path, VIDEO_OPTIONS), 30 * (lost_index // 30 + 1)
    for episode, expected in zip(logs.episodes, (FRAMES[:lost_index], FRAMES[keyframe_index:]), strict=True):
        frames, _ = logs.read_frames(episode, 0, episode.frame_count, (1, 2))
        np.testing.assert_allclose(frames.astype(int), resize_frames(expected, 1, 2), atol=8)


def test_depth_image_is_refused(tmp_path):
    write_camera(tmp_path, IMAGE, [build_raw_image(np.ones((4, 4), np.uint16), "16UC1")] * 2)
    with pytest.raises(LogError, match="the encoding is '16UC1'"):
        read_episodes(tmp_path)


@pytest.mark.parametrize(
    ("video_format", "encoder_name", "options"),
    [
        ("h264", "libx264", H264_OPTIONS),
        ("h265", "libx265", {"x265-params": "keyint=30:bframes=0:scenecut=0:qp=4:pools=none:log-level=none"}),
        ("vp9", "libvpx-vp9", {"g": "30", "keyint_min": "30", "lossless": "1", "lag-in-frames": "0"}),
    ],
)
def test_video_is_read_from_its_first_keyframe_at_any_start(tmp_path, video_format, encoder_name, options):
    write_video(tmp_path, encode_video(FRAMES, encoder_name, **options)[7:], video_format)
    logs = open_logs(tmp_path, VIDEO_OPTIONS)
    assert logs.findings.dropped_frames == {"/camera has had no keyframe in the episode": 23}
    for start, stop in ((0, 40), (1, 2), (28, 33), (39, 40)):
        frames, _ = logs.read_frames(logs.episodes[0], start, stop, (1, 2))
        np.testing.assert_allclose(frames.astype(int), resize_frames(FRAMES[30 + start : 30 + stop], 1, 2), atol=8)


def test_h264_with_parameter_sets_only_in_the_first_message(tmp_path):
    def remove_parameter_sets(packet):
        return b"".join(b"\0\0\1" + unit for unit in packet.split(b"\0\0\1")[1:] if unit[0] & 0x1F not in (7, 8))

    first_packet, *packets = encode_video(FRAMES, **H264_OPTIONS)
    write_video(tmp_path, [first_packet, *map(remove_parameter_sets, packets)])
    logs = open_logs(tmp_path, VIDEO_OPTIONS)
    frames, _ = logs.read_frames(logs.episodes[0], 65, 70, (1, 2))
    np.testing.assert_allclose(frames.astype(int), resize_frames(FRAMES[65:], 1, 2), atol=8)


def test_video_with_b_frames_is_refused(tmp_path):
    write_video(tmp_path, encode_video(FRAMES, bf="2", b_strategy="0", sc_threshold="0"))
    with pytest.raises(LogError, match="has B-frames"):
        open_logs(tmp_path, VIDEO_OPTIONS)
