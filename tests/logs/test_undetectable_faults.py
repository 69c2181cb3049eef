"""Faults whose files equal those of a harmless recording. Neither may be misread, and what is left out is named.

`read_frame_ids` asserts that each transition is true. The expected failures also equal an ordinary recording.
"""

from contextlib import closing, suppress

import av
import h5py
import numpy as np
import pytest

from coframe.datasets import (
    LogError,
    LogOptions,
    LogSource,
    lerobot_reader,
    open_logs,
)
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.ros.camera import LayoutError, convert_raw_image
from tests.logs import writers
from tests.logs.bag_writers import encode_video
from tests.logs.indexed_writers import (
    CAMERA,
    FPS,
    count_corrupt_vp9_frames,
    draw_frames,
    generate_frequent_losses,
    list_image_messages,
    read_frame_ids,
    write_concatenated_video,
    write_unsorted_bag,
    write_v2_episode,
    write_v3_file,
    write_video,
)
from tests.logs.reading import list_offered_assumptions
from tests.logs.test_bag_images import H264_OPTIONS
from tests.logs.test_bag_images import write_video as write_video_topic
from tests.logs.test_damaged_logs import CODECS, X265_PARAMETERS, create_moving_frames
from tests.logs.test_site_logs import STEM, collect_frames


def write_moving_video(path, encoder_name, options, rate=30):
    with av.open(str(path), "w") as container:
        stream = container.add_stream(encoder_name, rate, options)
        stream.codec_context.width = stream.codec_context.height = 64
        for frame in (*(av.VideoFrame.from_ndarray(pixels, "rgb24") for pixels in create_moving_frames(20)), None):
            container.mux(stream.encode(frame))


def overwrite_keyframe_bytes(path):
    """Overwrite 16 bytes at each of 40 positions in turn, and yield after each."""
    with av.open(str(path)) as container:
        keyframe = next(container.demux(video=0))
    content = path.read_bytes()
    for position in keyframe.pos + np.linspace(0.4 * keyframe.size, 0.8 * keyframe.size, 40).astype(int):
        yield path.write_bytes(content[:position] + b"\x55" * 16 + content[position + 16 :])


def count_silent_changes(path, encoder_name, options):
    """Return how often overwritten bytes are read as other pixels without an error."""

    def read_frames():
        lerobot_reader._decode_video(path, [np.arange(20) / 30], 0.49 / 30, (frames := []).append)
        return np.array(frames)

    write_moving_video(path, encoder_name, options)
    expected_frames, change_count = read_frames(), 0
    for _ in overwrite_keyframe_bytes(path):
        with suppress(LogError):
            change_count += not np.array_equal(read_frames(), expected_frames)
    return change_count


def test_picture_hashes_of_hevc_are_checked(tmp_path):
    assert count_silent_changes(tmp_path / "a.mp4", "libx265", {"x265-params": f"hash=1:{X265_PARAMETERS}"}) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="damage-without-checksum: a video without picture hashes has no checksum"
)
def test_overwritten_bytes_of_a_video_without_hashes_are_found(tmp_path):
    assert count_silent_changes(tmp_path / "a.mp4", *CODECS["hevc"]) == 0


def test_video_bytes_that_are_overwritten_after_the_first_read_are_found(tmp_path):
    def read_frames(*assumptions):
        logs = open_logs(tmp_path / "logs", LogOptions(assume=assumptions), index_cache=cache)
        with closing(LogSource(logs, STEM)) as source, suppress(LogError):
            return collect_frames(source.sample_episodes(10**6, 1, b""))
        return set()

    cache = DiskCache(tmp_path / "index.sqlite", 1 << 24)
    writers.write_lerobot_v2(tmp_path / "logs", [20])
    [path] = tmp_path.glob("logs/videos/**/*.mp4")
    write_moving_video(path, *CODECS["hevc"], rate=writers.FPS)
    expected_frames, change_count = read_frames(), 0
    for _ in overwrite_keyframe_bytes(path):
        assert read_frames() in (expected_frames, set())
        change_count += read_frames("changed_frames_are_edits") not in (expected_frames, set())
    assert expected_frames and change_count > 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="damage-without-checksum: a stop has the same zeros")
def test_unwritten_hdf5_action_rows_between_written_ones_are_found(tmp_path):
    velocities = np.sin(np.arange(1, 31)[:, None] / [5, 7, 9])
    write_interrupted_actions(tmp_path, velocities, [slice(10), slice(20, 30)])
    assert list_offered_assumptions(tmp_path) == ["zero_rows_are_recorded"]


def write_interrupted_actions(directory, values, written_rows):
    with h5py.File(directory / "episode_0.hdf5", "w") as file:  # Reused storage would have old values.
        file["observations/images/cam_high"] = writers.create_frames(0, len(values))
        actions = file.create_dataset("action", values.shape, values.dtype)
        for rows in written_rows:
            actions[rows] = values[rows]


def test_episode_ends_before_unwritten_hdf5_rows_between_joint_positions(tmp_path):
    positions = [0.8, -0.6, 0.4] + 0.2 * np.sin(np.arange(30)[:, None] / [5, 7, 9])
    write_interrupted_actions(tmp_path, positions, [slice(10), slice(20, 30)])
    assert list_offered_assumptions(tmp_path) == ["zero_rows_are_recorded"]
    for assumptions, frame_count in (((), 10), (("zero_rows_are_recorded",), 30)):
        assert open_logs(tmp_path, LogOptions(assume=assumptions)).episodes.frame_counts.tolist() == [frame_count]


@pytest.mark.parametrize(
    "speeds",
    [
        [1] * 10 + [0] * 10 + [1] * 10,
        [*np.linspace(0.9, 1, 10), *[0] * 10, *np.linspace(0.1, 1, 10)],
        [*np.linspace(0.1, 1, 10), *[0] * 10, *np.linspace(1, 0.9, 10)],
        [*np.linspace(0.9, 1, 5), *[0] * 5, *np.linspace(1, -1, 20)],
    ],
    ids=["keyboard", "emergency stop", "enable switch after a start from rest", "enable switch before a reversal"],
)
def test_stop_between_velocity_commands_is_read(tmp_path, speeds):
    write_interrupted_actions(tmp_path, np.outer(speeds, [1.0, -0.5, 0.2]), [slice(30)])
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [30]


def check_left_out(path, assumption):
    assert read_frame_ids(path) == set() and list_offered_assumptions(path) == [assumption]


@pytest.mark.parametrize("is_error_resilient", [False, True])
@pytest.mark.parametrize(
    ("times_ms", "deliveries", "has_stamps"),
    [
        (range(0, 800, 40), [(index, -40 * (index > 5)) for index in range(20) if index != 5], False),
        (range(0, 4800, 40), [(index, 0) for index in range(0, 120, 2)], True),
        (*generate_frequent_losses(53, 0.25), True),
    ],
    ids=["no_stamps_or_pause", "regular_losses", "frequent_losses_with_jitter"],
)
def test_vp9_losses_that_the_times_hide_are_found(tmp_path, times_ms, deliveries, has_stamps, is_error_resilient):
    # If every GOP has a loss, no episode remains.
    assert count_corrupt_vp9_frames(tmp_path, times_ms, deliveries, is_error_resilient, has_stamps) == 0
    assert not is_error_resilient or "no_hidden_video_losses" in list_offered_assumptions(tmp_path)


def test_surplus_frames_at_the_start_of_one_video_are_found(tmp_path):
    write_v2_episode(tmp_path, 0, range(10, 40), video_ids=range(40))
    check_left_out(tmp_path, "surplus_frames_at_end")


@pytest.mark.parametrize(
    ("attributes", "expected"),
    [
        ({}, ["libero_original", "libero_original_upright", "libero_replayed", "libero_replayed_upright"]),
        ({"bddl_file_name": "a.bddl"}, ["libero_original", "libero_original_upright"]),
        ({"macros_image_convention": "opengl"}, ["libero_original", "libero_replayed"]),
    ],
)
def test_libero_copy_without_attributes_needs_its_conventions(tmp_path, attributes, expected):
    frames = create_moving_frames(3)
    with h5py.File(tmp_path / "task.hdf5", "w") as file:
        file["data/demo_0/obs/agentview_rgb"], file["data/demo_0/actions"] = frames, [[5.0], [1], [2]]
        file["data"].attrs.update(attributes)
    with pytest.raises(LogError, match="no usable episode"):
        open_logs(tmp_path)
    assert list_offered_assumptions(tmp_path) == expected
    for assumption in expected:
        logs = open_logs(tmp_path, LogOptions(assume=(assumption,)))
        actual_frames, actions = logs.read_frames(logs.episodes[0], 0, 2, (64, 64))
        np.testing.assert_array_equal(actual_frames, frames[:2, :: 1 if "upright" in assumption else -1])
        assert actions.tolist() == ([[1], [2]] if "original" in assumption else [[5], [1]])


def test_surplus_frames_inside_a_shared_video_without_clip_boundaries_are_found(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(30), 1: range(30, 60), 2: range(60, 90)})
    write_video(tmp_path / f"videos/{CAMERA}/0.mp4", draw_frames(np.insert(np.arange(90), 30, [999] * 3)))
    check_left_out(tmp_path, "surplus_frames_at_end")


def test_video_with_a_doubled_rate_and_a_surplus_frame_for_each_row_is_not_subsampled(tmp_path):
    write_v2_episode(tmp_path, 0, range(30), video_ids=range(60), rate=2 * FPS)
    check_left_out(tmp_path, "frames_at_row_times")


def test_rows_without_the_first_one_are_read_from_a_video_with_a_surplus_end(tmp_path):
    write_v2_episode(tmp_path, 0, range(1, 30), np.arange(1, 30) / FPS, range(40))
    check_left_out(tmp_path, "frames_at_row_times")
    assert read_frame_ids(tmp_path, assume=("frames_at_row_times",)) == set(range(1, 30))


def test_subsampled_shared_video_without_clip_boundaries_is_read_after_a_deletion(tmp_path):
    ranges = {index: {"from_timestamp": index, "to_timestamp": index + 1} for index in range(3)}
    write_v3_file(tmp_path, 0, {index: range(60 * index, 60 * index + 60, 2) for index in range(3)}, ranges)
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", [range(240)], rate=60)
    check_left_out(tmp_path, "frames_at_row_times")
    assert open_logs(tmp_path, LogOptions(assume=("frames_at_row_times",))).episode_count == 3


def test_episodes_before_the_missing_end_of_a_shared_video_without_clip_boundaries_are_read(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(30), 1: range(30, 60), 2: range(60, 90)})
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", [range(89)])
    check_left_out(tmp_path, "missing_frames_at_end")
    assert read_frame_ids(tmp_path, assume=("missing_frames_at_end",)) == set(range(60))


def read_unsorted_frame_ids(directory, frame_ids, times_ms):
    write_unsorted_bag(directory, list_image_messages(frame_ids, times_ms))
    assert "late_messages" in list_offered_assumptions(directory)
    return read_frame_ids(directory)


def test_short_clock_step_next_to_lost_frames_is_found(tmp_path):
    frame_ids = np.delete(np.arange(60), [30, 33])
    read_ids = read_unsorted_frame_ids(tmp_path, frame_ids, (40 * frame_ids - 82 * (frame_ids >= 32)).tolist())
    assert read_ids >= {*range(28), *range(36, 60)}


def test_late_message_during_a_brief_rise_of_the_frame_rate_is_read(tmp_path):
    times_ms, frame_ids = np.cumsum(np.repeat([80, 40, 80], [30, 4, 30])), np.r_[:31, 32, 31, 33:64]
    assert read_unsorted_frame_ids(tmp_path, frame_ids, times_ms[frame_ids].tolist()) >= {*range(26), *range(38, 64)}
    logs = open_logs(tmp_path, LogOptions(assume=("late_messages", "bursts_as_recorded")))
    assert logs.episodes.frame_counts.tolist() == [64]


def test_clock_step_that_ends_one_period_before_an_earlier_stretch_is_found(tmp_path):
    assert read_unsorted_frame_ids(tmp_path, range(40), [*range(800, 1600, 40), *range(0, 800, 40)]) == set()


@pytest.mark.parametrize(("key", "written_rows"), [("action", slice(10)), ("observations/images/top", slice(10, 20))])
def test_unwritten_rows_in_allocated_hdf5_storage_are_found(tmp_path, key, written_rows):
    arrays = {"action": np.ones((20, 2)), "observations/images/top": draw_frames(range(20))}
    for name in ("interrupted", "complete"):
        with h5py.File(tmp_path / f"{name}.hdf5", "w") as file:
            for dataset_key, values in arrays.items():
                dataset = file.create_dataset(dataset_key, values.shape, values.dtype)
                if name == "complete":
                    dataset[:] = 0
                rows = written_rows if dataset_key == key else slice(20)
                dataset[rows] = values[rows]
    if len({path.read_bytes() for path in tmp_path.iterdir()}) > 1:
        pytest.fail("the interrupted file differs from the complete one, so a reader can distinguish them")
    logs = open_logs(tmp_path)
    for episode in logs.episodes:
        frames, actions = logs.read_frames(episode, 0, episode.frame_count, (64, 96))
        assert len(frames) == 10 and frames.all() and actions.all()
    [left_out] = logs.findings.left_out
    assert logs.episode_count == len(left_out.messages) == 2 and "episode interrupted" in left_out.messages[1]
    assert open_logs(tmp_path, LogOptions(assume=(left_out.choices[0].assumption,))).transition_count == 38


def test_episode_before_a_shortened_clip_of_equal_length_is_read(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(55), 1: range(100, 158), 2: range(200, 237), 3: range(300, 331)})
    clips = range(55), range(100, 155), range(200, 237), range(300, 331)
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", clips, gop_size=250)
    check_left_out(tmp_path, "missing_frames_at_end")


def test_shortened_first_episode_with_the_keyframes_of_two_equal_clips_is_not_misread(tmp_path):
    """The keyframes equal those of the previous test. The encoder started no GOP at the second episode."""
    write_v3_file(tmp_path, 0, {0: range(55), 1: range(100, 158), 2: range(200, 237), 3: range(300, 331)})
    scenes = [*range(52), *range(100, 158)], range(200, 237), range(300, 331)
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", scenes, gop_size=55)
    assert read_frame_ids(tmp_path) == set()


def test_shortened_episode_whose_range_ends_at_the_only_regular_keyframe_is_not_misread(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(55), 1: range(100, 137), 2: range(200, 240)})
    scenes = [*range(52), *range(100, 137)], range(200, 240)
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", scenes, gop_size=55)
    check_left_out(tmp_path, "missing_frames_at_end")


def test_lost_frame_at_a_change_to_a_lower_rate_is_found(tmp_path):
    frame_ids, times_ms = np.delete(np.arange(80), 18), np.cumsum(np.repeat([40, 60], [20, 60]))
    write_unsorted_bag(tmp_path, list_image_messages(frame_ids, times_ms[frame_ids].tolist()))
    assert read_frame_ids(tmp_path) >= set(range(22, 80))
    # Without stamps, the faster start also equals a queue that drains.
    assert read_frame_ids(tmp_path, assume=("bursts_as_recorded",)) >= {*range(16), *range(22, 80)}
    assert "no_loss_at_rate_change" in list_offered_assumptions(tmp_path)


def test_loss_of_16_h264_messages_without_stamps_or_a_pause_is_found(tmp_path):
    frames = writers.create_frames(0, 30)
    packets = encode_video(frames, **H264_OPTIONS)
    write_video_topic(tmp_path, packets[:5] + packets[21:])
    check_left_out(tmp_path, "no_hidden_video_losses")


def test_padded_nv12_image_with_uniform_bars_has_its_colors():
    def convert_planes(planes, *assumptions):
        fields = {"data": b"".join(map(bytes, planes)), "height": 720, "width": 8, "encoding": "nv12"}
        return convert_raw_image(fields, assumptions)

    luma, chroma = np.split(np.random.default_rng(0).integers(16, 236, (1080, 8), np.uint8), [720])
    luma[:64], luma[-64:], chroma[:32], chroma[-32:] = 16, 16, 128, 128
    padded_chroma = np.pad(chroma, ((0, 24), (0, 0)), constant_values=128)
    with pytest.raises(LayoutError, match="image_layout_8x720, image_layout_8x736"):
        convert_planes([luma, padded_chroma])
    np.testing.assert_array_equal(
        convert_planes([luma, padded_chroma], "image_layout_8x720"), convert_planes([luma, chroma])
    )
