"""Bags with clock steps, duplicate or lost video messages, and unusual layouts."""

import io
import struct
from unittest.mock import Mock

import av
import numpy as np
import pytest
from PIL import Image

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.images import decode_image
from coframe.datasets.ros.av1 import OrderHints, _SequenceHeader, has_sequence_header
from coframe.datasets.ros.camera import LayoutError, _convert_video_frame, convert_raw_image
from coframe.datasets.ros.irregular_times import find_falls
from tests.logs import bag_writers
from tests.logs.bag_writers import IMAGE
from tests.logs.indexed_writers import (
    BAG_WRITERS,
    VISIBLE_LOSSES,
    count_corrupt_vp9_frames,
    encode_stream,
    generate_frequent_losses,
    list_image_messages,
    list_stamped_images,
    list_video_messages,
    read_frame_ids,
    write_unsorted_bag,
)
from tests.logs.reading import list_offered_assumptions, read_episodes
from tests.logs.test_damaged_logs import CODECS, create_moving_frames

FRAME_COUNT = 120
TIMES_MS = (40 * np.arange(FRAME_COUNT)).tolist()
ALL_IDS = set(range(FRAME_COUNT))
VIDEO_OPTIONS = LogOptions(assume=VISIBLE_LOSSES)
ON_TIME = [(index, 0) for index in range(FRAME_COUNT)]


def convert_padded_image(fields, layout):
    """Convert without an assumption if that is possible. Otherwise, `layout` must be among those offered."""
    try:
        return convert_raw_image(fields)
    except LayoutError as error:
        assert layout in error.alternatives
        return convert_raw_image(fields, [layout])


def read_video_ids(directory, codec, deliveries, times_ms=TIMES_MS, has_stamps=True):
    packets, frames = encode_stream(codec, FRAME_COUNT)
    bag_writers.write_mcap(directory, list_video_messages(codec, packets, times_ms, deliveries, has_stamps))
    return read_frame_ids(directory, frames, assume=() if has_stamps else VISIBLE_LOSSES)


@pytest.mark.parametrize("container", BAG_WRITERS)
@pytest.mark.parametrize("step_ms", [137, 200, 550, 1000, 2000])
def test_frames_around_a_backward_clock_step_are_left_out_and_named(tmp_path, container, step_ms):
    times_ms = [100 * index - step_ms * (index >= 20) + 60_000 * (index >= 40) for index in range(50)]
    write_unsorted_bag(tmp_path, list_image_messages(range(50), times_ms), container)
    mixed_ids = range(19 - step_ms // 100, 21 + step_ms // 100)
    assert read_frame_ids(tmp_path) >= set(range(50)) - {mixed_ids[0] - 1, *mixed_ids, mixed_ids[-1] + 1, 0, 39}
    assert list_offered_assumptions(tmp_path)[-1] == "late_messages"


def test_clock_step_of_the_commands_alone_is_found(tmp_path):
    messages = list_image_messages(range(40), range(0, 4000, 100))
    messages[40::2] = [(time_ms - 730, *rest) for time_ms, *rest in messages[40::2]]
    write_unsorted_bag(tmp_path, messages)
    # The commands stay behind after the step, which no later message shows.
    assert open_logs(tmp_path).episodes.frame_counts[0] <= 13 and list_offered_assumptions(tmp_path) == [
        "late_messages"
    ]


@pytest.mark.parametrize(
    "order",
    [
        [*range(9), 10, 9, *range(11, 40)],
        [*range(20, 40), *range(20)],
        [*range(5), *range(6, 30), 5, *range(30, 40)],
        [*range(30), *range(25, 40)],
    ],
)
@pytest.mark.parametrize("has_stamps", [False, True])
def test_messages_that_are_only_written_late_or_twice_are_read(tmp_path, order, has_stamps):
    messages = list_image_messages(order, [100 * index for index in order])
    for index, (*_, fields) in zip(order, messages[1::2], strict=True):
        fields["header"] = {"stamp": {"sec": (1 + index) * has_stamps, "nanosec": 0}}
    write_unsorted_bag(tmp_path, messages)
    is_repeated = len(order) > 40
    assert list_offered_assumptions(tmp_path) == ([] if is_repeated else ["late_messages"])
    assert read_frame_ids(tmp_path, assume=() if is_repeated else ("late_messages",)) == set(range(40))


@pytest.mark.parametrize(("offset_ms", "assumptions"), [(-3_600_000, []), (0, ["late_messages"])])
def test_only_stamps_of_another_clock_show_that_a_frame_was_written_late(tmp_path, offset_ms, assumptions):
    order = np.r_[:9, 10, 9, 11:40]
    images = list_stamped_images(order, (100 * order).tolist(), (100 * order + offset_ms).tolist())
    write_unsorted_bag(tmp_path, [*(bag_writers.build_twist(100 * index, index) for index in range(40)), *images])
    assert list_offered_assumptions(tmp_path) == assumptions
    assert read_frame_ids(tmp_path, assume=tuple(assumptions)) == set(range(40))


@pytest.mark.parametrize("codec", CODECS)
@pytest.mark.parametrize("has_stamps", [True, False])
@pytest.mark.parametrize(("indices", "delay_ms"), [([25], 0.1), ([25], 90), (ALL_IDS, 0), (ALL_IDS, 0.1)])
def test_duplicate_video_messages_are_skipped(tmp_path, codec, has_stamps, indices, delay_ms):
    deliveries = [(index, 0) for index in ALL_IDS] + [(index, delay_ms) for index in indices]
    assert read_video_ids(tmp_path, codec, deliveries, has_stamps=has_stamps) == ALL_IDS


@pytest.mark.parametrize("codec", CODECS)
@pytest.mark.parametrize("periods_ms", [(80, 40), (40, 80)])
def test_loss_is_found_at_either_frame_rate(tmp_path, codec, periods_ms):
    times_ms = np.cumsum(np.repeat(periods_ms, [70, 50])).tolist()
    read_ids = read_video_ids(tmp_path, codec, [(index, 0) for index in ALL_IDS - {5, 105}], times_ms)
    assert read_ids >= {*range(20, 60), *range(80, 100)}


@pytest.mark.parametrize("codec", CODECS)
def test_loss_of_every_second_message_is_not_taken_for_a_lower_rate(tmp_path, codec):
    deliveries = [(index, 0) for index in ALL_IDS - set(range(61, FRAME_COUNT, 2))]
    assert read_video_ids(tmp_path, codec, deliveries) - {60} == set(range(60))


@pytest.mark.parametrize(("codec", "is_error_resilient"), [("vp9", True), ("vp9", False), ("libdav1d", False)])
def test_loss_without_stamps_or_a_pause_yields_no_corrupt_frame(tmp_path, codec, is_error_resilient):
    deliveries = [(index, -40 * (index > 45)) for index in ALL_IDS - {45}]
    packets, frames = encode_stream(codec, FRAME_COUNT, is_error_resilient)
    bag_writers.write_mcap(tmp_path, list_video_messages(codec, packets, TIMES_MS, deliveries, False))
    assert "no_hidden_video_losses" in list_offered_assumptions(tmp_path)
    if is_error_resilient:
        return  # The assumption is false.
    logs = open_logs(tmp_path, VIDEO_OPTIONS)
    episodes = [logs.read_frames(episode, 0, episode.frame_count, frames.shape[1:3])[0] for episode in logs.episodes]
    np.testing.assert_array_equal(np.concatenate(episodes), frames[np.r_[: 41 if codec == "vp9" else 45, 60:120]])


@pytest.mark.parametrize("parameters", ["pred-struct=1:lp=1", "lp=1"])
def test_av1_order_hints_show_a_gap_only_after_a_loss(parameters):
    packets = bag_writers.encode_video(
        create_moving_frames(140), "libsvtav1", **{"svtav1-params": parameters, "preset": "12"}
    )
    assert not any(map(OrderHints().detect_gap, packets))
    for index in range(1, 139):
        *_, has_gap = map(OrderHints().detect_gap, [*packets[:index], packets[index + 1]])
        assert has_gap != has_sequence_header(packets[index + 1])


@pytest.mark.parametrize(
    ("encoding", "cell", "color"),
    [("bayer_rggb8", [[200, 60], [60, 40]], [200, 60, 40]), ("mono8", [[120]], [120] * 3)],
)
def test_single_channel_video_is_read_from_its_luma_plane(tmp_path, encoding, cell, color):
    planes = np.pad(np.tile(np.array(cell, np.uint8), (32, 32))[:32, :32], ((0, 16), (0, 0)))
    frame = av.VideoFrame.from_ndarray(planes, "yuv420p")
    assert (_convert_video_frame(frame, f"h264;yuv420p;{encoding};{encoding}") == color).all()
    assert (_convert_video_frame(frame, f"h264;yuv420p;bgr8;{encoding}") == frame.to_ndarray(format="rgb24")).all()


@pytest.mark.parametrize(
    ("height", "width", "padded_height", "padded_width"),
    [
        (600, 800, 608, 800),
        (1080, 1920, 1088, 1920),
        (600, 600, 600, 608),
        (308, 410, 320, 416),
        (480, 640, 484, 640),
        (96, 120, 128, 128),
    ],
)
def test_padded_image_is_not_sheared(height, width, padded_height, padded_width):
    pixels = np.tile(np.random.default_rng(0).integers(0, 256, (width, 3), np.uint8), (height, 1, 1))
    data = np.pad(pixels, ((0, padded_height - height), (0, padded_width - width), (0, 0))).tobytes()
    layout = f"image_layout_{3 * padded_width}x{padded_height}"
    np.testing.assert_array_equal(convert_padded_image(bag_writers.build_raw_image(pixels, data=data), layout), pixels)
    with pytest.raises(ValueError, match=f"expected height {height} times step"):
        convert_raw_image(bag_writers.build_raw_image(pixels, data=pixels[1:].tobytes()))


def test_ambiguous_padding_is_described_by_the_message_fields(tmp_path):
    images = bag_writers.list_images(np.zeros((2, 600, 800, 3), np.uint8))
    images = [(*image[:3], image[3] | {"data": bytes(608 * 2400)}) for image in images]
    bag_writers.write_mcap(tmp_path, [bag_writers.build_joint_state(0, {"elbow": 1}), *images])
    with pytest.raises(LogError, match=r"`height` and `step`.*image_layout_2400x608"):
        open_logs(tmp_path)


def test_short_array_matters_only_if_it_is_selected(tmp_path):
    state = bag_writers.build_joint_state(0, {"elbow": 1, "gripper": 2}, velocity=[3.0])
    bag_writers.write_mcap(tmp_path, [state, *bag_writers.list_images(create_moving_frames(2))])
    assert read_episodes(tmp_path, action_field="position")[0][1] == {"elbow": [1, 1], "gripper": [2, 2]}
    with pytest.raises(LogError, match=r"velocity has 1 values.*`action_field`"):
        open_logs(tmp_path)


@pytest.mark.parametrize("is_error_resilient", [False, True])
def test_vp9_decimation_that_keeps_the_gop_size_yields_no_corrupt_frame(tmp_path, is_error_resilient):
    packets, frames = encode_stream("vp9", 260, is_error_resilient)
    deliveries = [(index, 0) for index in range(260) if index < 60 or index % 3 == 0]
    bag_writers.write_mcap(tmp_path, list_video_messages("vp9", packets, range(0, 260 * 40, 40), deliveries))
    if is_error_resilient:
        assert "no_hidden_video_losses" in list_offered_assumptions(tmp_path) and not read_frame_ids(tmp_path)
        return
    logs = open_logs(tmp_path)
    episodes = [logs.read_frames(episode, 0, episode.frame_count, frames.shape[1:3])[0] for episode in logs.episodes]
    assert set(map(bytes, frames[:60])) <= set(map(bytes, np.concatenate(episodes))) <= set(map(bytes, frames))


def test_jitter_below_half_a_period_is_not_a_loss(tmp_path):
    times_ms = (TIMES_MS + np.random.default_rng(0).choice([0, 9, 19], FRAME_COUNT)).tolist()
    write_unsorted_bag(tmp_path, list_video_messages("hevc", encode_stream("hevc", 120)[0], times_ms, ON_TIME))
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [FRAME_COUNT]


@pytest.mark.parametrize("step_ms", [750, 2030])
def test_clock_step_at_a_lower_frame_rate_is_found(tmp_path, step_ms):
    times_ms = np.cumsum(np.repeat([33, 100], [250, 50])) - step_ms * (np.arange(300) >= 280)
    write_unsorted_bag(tmp_path, list_image_messages(range(300), times_ms.tolist()))
    assert read_frame_ids(tmp_path).isdisjoint(range(275, 285)) and "late_messages" in list_offered_assumptions(
        tmp_path
    )


@pytest.mark.parametrize(
    ("times_ms", "swapped_indices"),
    [
        (np.cumsum(np.repeat([33, 260, 0.2, 33], [100, 1, 7, 192])), [103]),
        (33 * (np.arange(300) + np.random.default_rng(0).uniform(-0.45, 0.45, 300)), range(10, 290, 20)),
        (np.cumsum(np.repeat([66, 33], [200, 100])), [250]),
    ],
    ids=["burst", "jitter", "higher_rate"],
)
def test_late_message_at_an_irregular_rate_is_not_a_clock_step(tmp_path, times_ms, swapped_indices):
    order = np.arange(300)
    for index in swapped_indices:
        order[[index, index + 1]] = index + 1, index
    write_unsorted_bag(tmp_path, list_image_messages(order, times_ms[order].tolist()))
    assume = "late_messages", "bursts_as_recorded", "no_loss_at_rate_change"
    assert open_logs(tmp_path, LogOptions(assume=assume)).episodes.frame_counts.tolist() == [300]


IRREGULAR_TIMES = {  # In frame periods.
    "jitter": np.arange(120) + np.random.default_rng(3).uniform(-0.45, 0.45, 120),
    "pairs": np.arange(120) // 2 * 2 + np.arange(120) % 2 * 0.02,
    "bursts": np.array([index if index % 30 > 5 else index // 30 * 30 + 5 + index % 30 / 100 for index in range(120)]),
}


@pytest.mark.parametrize("pattern", IRREGULAR_TIMES)
@pytest.mark.parametrize("step_periods", [1.3, 1.7, 2.6])
def test_short_clock_step_among_irregular_frames_is_found(pattern, step_periods):
    topic = Mock(iterate_messages=lambda *_, **__: [Mock()])
    for start in range(45, 75):
        times = (33e6 * (IRREGULAR_TIMES[pattern] - step_periods * (np.arange(120) >= start))).astype(np.int64)
        assert any(find_falls(topic, times, 0)) == (np.diff(times) < 0).any(), start


@pytest.mark.parametrize("is_error_resilient", [False, True])
def test_frequent_vp9_losses_between_rate_changes_yield_no_corrupt_frame(tmp_path, is_error_resilient):
    losses = generate_frequent_losses(91, 0.1)
    assert count_corrupt_vp9_frames(tmp_path / "default", *losses, is_error_resilient) == 0
    if is_error_resilient:
        assert "no_hidden_video_losses" in list_offered_assumptions(tmp_path / "default")
    else:  # With this argument, a refusal of the whole bag is an error.
        assert count_corrupt_vp9_frames(tmp_path / "assumed", *losses, False, assume=VISIBLE_LOSSES) == 0


def test_av1_keyframe_that_an_overlay_frame_shows_is_no_gap():
    def build_frame(frame_type, is_shown, order_hint):
        flag_count = 2 if frame_type == 0 and is_shown else 3 + (not is_shown)
        bits = f"0{frame_type:02b}{is_shown:b}{'0' * flag_count}{order_hint:07b}".ljust(16, "0")
        return b"\x32\x02" + int(bits, 2).to_bytes(2)

    def detect_gaps(packets):
        hints = OrderHints()
        hints._sequence = _SequenceHeader(0, 0, 0, 7)
        return list(map(hints.detect_gap, packets))

    start = [build_frame(0, True, 0), build_frame(1, True, 1), build_frame(1, True, 2)]
    overlay = build_frame(0, False, 0) + build_frame(1, True, 0)
    assert detect_gaps([*start, overlay, build_frame(1, True, 1), build_frame(1, True, 3)]) == [False] * 5 + [True]


@pytest.mark.parametrize(("luma_height", "chroma_height"), [(1080, 540), (1088, 544), (1088, 540), (1080, 544)])
def test_nv12_planes_can_be_padded_separately(luma_height, chroma_height):
    rows = np.random.default_rng(0).integers(0, 256, (1620, 16), np.uint8)
    luma = np.pad(rows[:1080], ((0, luma_height - 1080), (0, 0)))
    padded = np.vstack([luma, np.pad(rows[1080:], ((0, chroma_height - 540), (0, 0)))])
    actual, expected = (
        convert_raw_image(bag_writers.build_raw_image(item, "nv12", height=1080)) for item in (padded, rows)
    )
    np.testing.assert_array_equal(actual, expected)


def test_exif_orientation_is_applied_despite_an_invalid_tag():
    tags = struct.pack("<HHHI4sHHI4sI", 2, 274, 3, 1, b"\6", 282, 2, 3, b"72", 0)  # XResolution is a string.
    pixels, file = create_moving_frames(1)[0], io.BytesIO()
    Image.fromarray(np.rot90(pixels)).save(file, "PNG", exif=b"Exif\0\0II*\0\x08\0\0\0" + tags)
    np.testing.assert_array_equal(decode_image(file.getvalue()), pixels)


@pytest.mark.parametrize("container", BAG_WRITERS)
def test_short_clock_step_is_found_by_stamps_of_another_clock(tmp_path, container):
    """The log times alone equal those of a message that is written late."""
    frame_ids = np.delete(np.arange(60), [30, 33])
    messages = list_image_messages(frame_ids, (40 * frame_ids - 82 * (frame_ids >= 32)).tolist())
    for frame_id, (*_, fields) in zip(frame_ids.tolist(), messages[1::2], strict=True):
        fields["header"] = {"stamp": {"sec": 1, "nanosec": 10**7 * frame_id}}
    write_unsorted_bag(tmp_path, messages, container)
    options = {"assume": ("late_messages",)}
    assert "steps back" in open_logs(tmp_path, LogOptions(**options)).unreadable[0]
    assert read_frame_ids(tmp_path, **options) >= {*range(28), *range(36, 60)}


def test_short_clock_step_is_found_by_the_sequence_numbers_of_ros_1():
    frame_ids = np.delete(np.arange(60), [30, 33])
    times = 10**6 * (40 * frame_ids - 82 * (frame_ids >= 32))
    messages = {
        time: Mock(decode=lambda seq=seq: {"header": {"seq": int(seq)}})
        for time, seq in zip(times, frame_ids, strict=True)
    }
    [fall] = find_falls(Mock(iterate_messages=lambda time, *_, **__: [messages[time]]), times, 0)
    assert fall.is_clock_step


@pytest.mark.parametrize(("height", "row_counts"), [(720, (720, 384)), (720, (736, 368)), (1080, (1088, 640))])
@pytest.mark.parametrize("padding", ["constant", "edge", "wrap"])
def test_nv12_layouts_of_equal_size_need_an_assumption(tmp_path, height, row_counts, padding):
    planes = np.split(np.random.default_rng(0).integers(16, 236, (height * 3 // 2, 8), np.uint8), [height])
    pairs = zip(planes, row_counts, strict=True)
    padded = np.vstack([np.pad(plane, ((0, count - len(plane)), (0, 0)), padding) for plane, count in pairs])
    image, layout = bag_writers.build_raw_image(padded, "nv12", height=height), f"image_layout_8x{row_counts[0]}"
    bag_writers.write_mcap(
        tmp_path, [bag_writers.build_twist(0, 1), *((time, "/camera", IMAGE, image) for time in (0, 100))]
    )
    assumptions = list_offered_assumptions(tmp_path)
    assert (
        layout in assumptions and list_offered_assumptions(tmp_path, "--assume", ",".join(assumptions)) == assumptions
    )
    [(frames, _)] = read_episodes(tmp_path, (height, 8), assume=(layout,))
    np.testing.assert_array_equal(frames[0], convert_raw_image(image | {"data": np.vstack(planes).tobytes()}))
