"""Bags whose messages have stamps. The camera runs at 25 fps, and the command at the capture of frame i is i."""

import numpy as np
import pytest

from coframe.datasets import LogOptions, open_logs
from coframe.datasets.ros import clock
from coframe.datasets.ros.bag import Topic
from tests.logs.bag_writers import build_joint_state, build_twist, write_mcap
from tests.logs.indexed_writers import (
    BAG_WRITERS,
    build_header,
    list_stamped_images,
    read_frame_ids,
    write_unsorted_bag,
)
from tests.logs.reading import list_offered_assumptions

IDS = np.arange(240)
CAPTURE_MS = 40.0 * IDS
COMMANDS = [build_twist(time_ms, index) for index, time_ms in enumerate(CAPTURE_MS.tolist())]
OTHER_CLOCK_MS = -86_400_000


def delay_in_bursts(burst_size, spacing_ms=0.5):
    return CAPTURE_MS + (burst_size - 1 - IDS % burst_size) * 40 + IDS % burst_size * spacing_ms


def write_bag(directory, log_ms, stamps_ms, commands=COMMANDS, frame_ids=IDS, container="mcap"):
    messages = commands + list_stamped_images(frame_ids, list(log_ms), list(stamps_ms))
    write_unsorted_bag(directory, sorted(messages, key=lambda message: message[0]), container)


@pytest.mark.parametrize("container", BAG_WRITERS)
@pytest.mark.parametrize(("burst_size", "offset_ms"), [(3, 0), (5, OTHER_CLOCK_MS), (20, 5000), (48, 0)])
def test_frames_that_are_logged_in_bursts_are_read_at_their_stamps(tmp_path, container, burst_size, offset_ms):
    write_bag(tmp_path, delay_in_bursts(burst_size), CAPTURE_MS + offset_ms, container=container)
    assert read_frame_ids(tmp_path) == set(IDS)
    assert 1 / open_logs(tmp_path).frame_period_s == pytest.approx(25) and not open_logs(tmp_path).findings.summarize()


def test_latency_of_each_camera_is_corrected(tmp_path):
    wrist = list_stamped_images(IDS, (CAPTURE_MS + 10).tolist(), CAPTURE_MS.tolist(), "/wrist/image_raw")
    write_bag(tmp_path, CAPTURE_MS + 130, CAPTURE_MS, COMMANDS + wrist)
    assert read_frame_ids(tmp_path, camera="/camera/image_raw") == set(IDS)
    logs = open_logs(tmp_path, LogOptions(camera="/camera/image_raw,/wrist/image_raw"))
    np.testing.assert_array_equal(*logs.read_images(logs.episodes[0], range(len(IDS)), (1, 12)))


@pytest.mark.parametrize(
    ("latency_ms", "offset_ms", "assumption"), [(600, 0, "stamps_on_log_clock"), (0, -600, "stamps_on_other_clock")]
)
def test_long_delay_is_a_latency_or_an_offset_by_assumption(tmp_path, latency_ms, offset_ms, assumption):
    write_bag(tmp_path, CAPTURE_MS + latency_ms, CAPTURE_MS + offset_ms)
    assert read_frame_ids(tmp_path) == set() and list_offered_assumptions(tmp_path) == list(clock.CLOCK_ASSUMPTIONS)
    assert read_frame_ids(tmp_path, assume=(assumption,)) == set(IDS)


@pytest.mark.parametrize("speed", [0.5, 0.97, 2])
def test_stamps_of_a_simulator_give_only_the_lost_frames(tmp_path, speed):
    stamps_ms = OTHER_CLOCK_MS + speed * 40 * (IDS + (IDS >= 100))
    write_bag(tmp_path, CAPTURE_MS, stamps_ms)
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [100, 140] and read_frame_ids(tmp_path) == set(IDS)


@pytest.mark.parametrize("invalid_ids", [IDS[7::9], IDS[:150]])
def test_stamps_that_are_partly_unset_are_not_ignored(tmp_path, invalid_ids):
    write_bag(tmp_path, delay_in_bursts(3), np.where(np.isin(IDS, invalid_ids), None, CAPTURE_MS))
    assert read_frame_ids(tmp_path) == set(IDS) - set(invalid_ids)
    assert open_logs(tmp_path).dropped_frame_count == len(invalid_ids)


def test_stamps_in_whole_seconds_are_no_capture_times(tmp_path):
    write_bag(tmp_path, CAPTURE_MS, CAPTURE_MS // 1000 * 1000)
    assert read_frame_ids(tmp_path) == set(IDS)


@pytest.mark.parametrize("has_stamps", [True, False])
def test_commands_that_the_recorder_delays_need_their_own_stamps(tmp_path, has_stamps):
    log_ms = np.where((IDS >= 100) & (IDS < 110), 4400 + (IDS - 110) / 10, CAPTURE_MS)
    commands = [
        build_joint_state(
            time_ms, {"a": index}, "/commands", **({"header": build_header(40 * index)} if has_stamps else {})
        )
        for index, time_ms in enumerate(log_ms.tolist())
    ]
    write_bag(tmp_path, log_ms, CAPTURE_MS, commands)
    assert ("evenly_spaced_bursts" in list_offered_assumptions(tmp_path)) != has_stamps
    assert read_frame_ids(tmp_path) >= set(IDS) - set(() if has_stamps else range(98, 111))
    assert read_frame_ids(tmp_path, assume=("evenly_spaced_bursts",)) == set(IDS)


@pytest.mark.parametrize(
    ("camera_latency_ms", "command_latency_ms", "command_age_ms"),
    [(120, 120, 0), (120, 40, 0), (0, 0, 120), (None, 120, 0)],
)
def test_command_is_moved_by_no_more_than_the_cameras_latency(
    tmp_path, camera_latency_ms, command_latency_ms, command_age_ms
):
    """A command with an age has the stamp of an earlier frame. A camera without stamps is as late as the commands."""
    commands = [
        build_joint_state(40 * index + command_latency_ms, {"a": index}, "/commands", header=header)
        for index in IDS.tolist()
        for header in [build_header(40 * index - command_age_ms)]
    ]
    stamps_ms = [None] * len(IDS) if camera_latency_ms is None else CAPTURE_MS
    write_bag(tmp_path, CAPTURE_MS + (120 if camera_latency_ms is None else camera_latency_ms), stamps_ms, commands)
    assert read_frame_ids(tmp_path) == set(IDS)


def test_frames_with_one_log_time_and_no_stamps_are_a_burst(tmp_path):
    write_bag(tmp_path, delay_in_bursts(3, 0), [None] * len(IDS))
    assert read_frame_ids(tmp_path) == set() and "evenly_spaced_bursts" in list_offered_assumptions(tmp_path)


def test_large_topic_is_read_only_where_its_delay_changes(tmp_path, monkeypatch):
    def record_read(topic, block, *arguments, read_block=Topic.read_block):
        read_names.append(topic.name)
        return read_block(topic, block, *arguments)

    frame_ids, read_names = np.arange(1500), []
    # After a stall, the queue drains so slowly that each interval looks regular.
    log_ms = 40.0 * frame_ids + np.where(frame_ids >= 700, (200 - 5 * (frame_ids - 700)).clip(min=0), 0)
    commands = [build_twist(40 * index, index) for index in frame_ids.tolist()]
    write_mcap(tmp_path, commands + list_stamped_images(frame_ids, log_ms.tolist(), (40.0 * frame_ids).tolist()))
    monkeypatch.setattr("coframe.datasets.ros.bag.MAX_FULLY_READ_SIZE", 0)
    with monkeypatch.context() as patches:
        patches.setattr(Topic, "read_block", record_read)
        open_logs(tmp_path)
    assert read_names.count("/camera/image_raw") < 75
    assert read_frame_ids(tmp_path) == set(frame_ids)
