"""Bags whose messages get their log times in bursts, as from a recorder that polls or stalls."""

import numpy as np
import pytest

from coframe.datasets import LogOptions, open_logs
from coframe.datasets.clips import ClipReader
from coframe.datasets.steps import Step
from tests.logs.bag_writers import build_twist, list_images, write_mcap
from tests.logs.indexed_writers import FRAME_SIZE, decode_frame_ids, draw_frames, list_image_messages, read_frame_ids
from tests.logs.reading import list_offered_assumptions

FRAME_COUNT = 140
EVEN_SPACING = LogOptions(assume=("evenly_spaced_bursts",))


def write_bursts(directory, burst_indices, burst_period_ms, has_regular_commands=False):
    """The camera runs at 35 fps. Frame i is logged in burst `burst_indices[i]`, and the command at its capture is i."""
    frame_ids = np.arange(FRAME_COUNT)
    times_ms = burst_period_ms * (burst_indices + 1) + frame_ids - np.searchsorted(burst_indices, burst_indices)
    command_times_ms = frame_ids * 1000 / 35 if has_regular_commands else times_ms
    messages = [build_twist(time_ms, index) for index, time_ms in enumerate(command_times_ms.tolist())]
    for frame, time_ms in zip(draw_frames(frame_ids), times_ms.tolist(), strict=True):
        messages += list_images([frame], start_ms=time_ms)
    write_mcap(directory, messages)


def check_left_out(directory):
    assert read_frame_ids(directory) == set() and "evenly_spaced_bursts" in list_offered_assumptions(directory)


def read_steps(directory, frame_stride, options=None, action_offset=0.0):
    """Return each step's length in frames, and its action's distance from the true one plus ``action_offset``."""
    reader = ClipReader(open_logs(directory, options), FRAME_SIZE, Step(frame_stride), 1)
    frame_counts, action_errors = [], []
    for _, clip in reader.map_clips(reader.read_clip, range(reader.clip_count)):
        starts, ends = decode_frame_ids(clip.frames[0])[clip.windows.T]
        frame_counts.extend(ends - starts)
        action_errors.extend(np.abs(clip.actions[clip.windows[:, 0], 0] - (starts + ends - 1) / 2 - action_offset))
    return frame_counts, action_errors


@pytest.mark.parametrize("frame_stride", [3, 4, 7])
def test_step_does_not_end_at_another_frame_of_a_burst(tmp_path, frame_stride):
    write_bursts(tmp_path, np.arange(FRAME_COUNT) * 2 // 7, 100)
    check_left_out(tmp_path)
    assert set(read_steps(tmp_path, frame_stride, EVEN_SPACING)[0]) == {frame_stride}


@pytest.mark.parametrize("burst_size", [2, 3])
def test_steps_of_whole_bursts_are_read(tmp_path, burst_size):
    write_bursts(tmp_path, np.arange(FRAME_COUNT) // burst_size, burst_size * 1000 / 35)
    check_left_out(tmp_path)
    assert read_steps(tmp_path, burst_size, EVEN_SPACING)[0].count(burst_size) >= 0.9 * FRAME_COUNT


@pytest.mark.parametrize("has_regular_commands", [False, True])
def test_true_steps_are_read_between_bursts(tmp_path, has_regular_commands):
    write_bursts(tmp_path, np.arange(FRAME_COUNT) * 2 // 7, 100, has_regular_commands)
    check_left_out(tmp_path)
    # No log time shows the least wait of a frame, which is half a period.
    frame_counts, action_errors = read_steps(tmp_path, 3, EVEN_SPACING, action_offset=0.5 * has_regular_commands)
    assert set(frame_counts) == {3} and max(action_errors) < 0.5


def test_steps_of_whole_bursts_have_the_actions_between_the_captures(tmp_path):
    write_bursts(tmp_path, np.arange(FRAME_COUNT) // 3, 3000 / 35)
    check_left_out(tmp_path)
    assert max(read_steps(tmp_path, 3, EVEN_SPACING)[1]) < 0.5


def test_bursts_of_five_frames_have_the_frame_rate_of_the_camera(tmp_path):
    write_bursts(tmp_path, np.arange(FRAME_COUNT) // 5, 5000 / 35)
    check_left_out(tmp_path)
    assert 1 / open_logs(tmp_path, EVEN_SPACING).frame_period_s == pytest.approx(35, rel=0.1)


def test_step_between_bursts_does_not_span_a_lost_frame(tmp_path):
    frame_ids = np.delete(np.arange(FRAME_COUNT), 31)
    burst_indices = frame_ids // 3
    times_ms = 100 * burst_indices + np.arange(len(frame_ids)) - np.searchsorted(burst_indices, burst_indices)
    write_mcap(tmp_path, list_image_messages(frame_ids, times_ms.tolist()))
    check_left_out(tmp_path)


def write_stalled_bag(directory, stall_frame_count, queue_depth):
    """A 30 fps camera. Before every 70th frame, the recorder stalls, and then logs its queue at intervals of 1 ms."""
    frame_ids = np.arange(FRAME_COUNT)
    queued_counts = -(frame_ids + 40) % 70  # The frames up to the end of the next stall.
    is_queued = queued_counts < stall_frame_count
    times_ms = (frame_ids + is_queued * queued_counts) * 1000 / 30 - is_queued * queued_counts + 100
    is_kept = ~is_queued | (queued_counts < queue_depth)
    write_mcap(directory, list_image_messages(frame_ids[is_kept], times_ms[is_kept].tolist()))


@pytest.mark.parametrize(("stall_frame_count", "queue_depth"), [(10, 10), (20, 10), (32, 32)])
def test_recorder_stalls_do_not_change_the_frame_rate(tmp_path, stall_frame_count, queue_depth):
    write_stalled_bag(tmp_path, stall_frame_count, queue_depth)
    episodes = open_logs(tmp_path).episodes
    assert 1 / episodes.frame_periods_s[episodes.frame_counts > 35] == pytest.approx(30, abs=0.1)
    for options, min_count in ((None, FRAME_COUNT - 2 * stall_frame_count - 25), (EVEN_SPACING, 60)):
        frame_counts = read_steps(tmp_path, 3, options)[0]
        assert len(frame_counts) > min_count and set(frame_counts) == {3}


def test_queue_that_drains_for_over_a_second_does_not_change_the_frame_rate(tmp_path):
    """A 30 fps camera. After each stall of 0.8 s, the recorder needs 1.2 s to catch up, at 20 ms for each frame."""
    times_ms = np.cumsum([*[1000 / 30] * 200, 800 + 1000 / 30, *[20] * 60] * 2)
    write_mcap(tmp_path, list_image_messages(range(len(times_ms)), times_ms.tolist()))
    assert 1 / open_logs(tmp_path).frame_period_s == pytest.approx(30, abs=0.1)


def write_rate_change(directory, frame_rates):
    """Frame i is logged 1 / `frame_rates[i]` s after its predecessor. Return the log times in milliseconds."""
    times_ms = np.cumsum(1000 / np.asarray(frame_rates))
    write_mcap(directory, list_image_messages(range(len(times_ms)), times_ms.tolist()))
    return times_ms


def test_bag_whose_camera_halves_its_rate_fits_the_step_of_its_first_rate(tmp_path):
    write_rate_change(tmp_path, [30] * 300 + [15] * 300)
    assert not Step(3, 0.1).find_unfit_periods(open_logs(tmp_path).episodes.frame_periods_s).any()


def test_steps_before_a_lower_frame_rate_are_not_shortened(tmp_path):
    times_ms = write_rate_change(tmp_path, [30] * 420 + [10] * 180)
    reader = ClipReader(open_logs(tmp_path), FRAME_SIZE, Step(3, 0.1), 1)
    durations_ms = []
    for _, clip in reader.map_clips(reader.read_clip, range(reader.clip_count)):
        start_times_ms, end_times_ms = times_ms[decode_frame_ids(clip.frames[0])[clip.windows.T]]
        durations_ms.extend(end_times_ms - start_times_ms)
    assert len(durations_ms) > 500 and min(durations_ms) >= 90
