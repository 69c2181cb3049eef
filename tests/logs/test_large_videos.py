"""Video topics that are too large to be read whole at indexing."""

import numpy as np
import pytest

from coframe.datasets import LogOptions, open_logs
from coframe.datasets.ros import bag, container, signals, video_scan
from coframe.datasets.ros.h264 import START_CODE
from coframe.datasets.ros.mcap_container import McapContainer
from tests.logs import bag_writers
from tests.logs.indexed_writers import VISIBLE_LOSSES, encode_stream, list_video_messages, read_frame_ids
from tests.logs.test_damaged_logs import CODECS

pytestmark = pytest.mark.slow

FRAME_COUNT = 600


def lower_limits(monkeypatch):
    monkeypatch.setattr(bag, "MAX_FULLY_READ_SIZE", 0)
    monkeypatch.setattr(signals, "_SURVEY_BYTES", 1)
    monkeypatch.setattr(video_scan, "_CONTEXT_MESSAGE_COUNT", 64)


def write_video_bag(directory, codec, deliveries):
    packets, frames = encode_stream(codec, FRAME_COUNT)
    times_ms = (40 * np.arange(1, FRAME_COUNT + 1)).tolist()  # A stamp of 0 is unset.
    messages = list_video_messages(codec, packets, times_ms, deliveries)
    bag_writers.write_mcap(directory, messages, chunk_size=2000)
    return frames


def test_indexing_reads_a_small_part_of_a_regular_topic(tmp_path, monkeypatch):
    def record_call(container, start, stop, channel_ids, read_block=McapContainer.read_block):
        read_ranges.add((start, stop))
        return read_block(container, start, stop, channel_ids)

    frames, read_ranges = write_video_bag(tmp_path, "h264", [(index, 0) for index in range(FRAME_COUNT)]), set()
    lower_limits(monkeypatch)
    monkeypatch.setattr(McapContainer, "read_block", record_call)
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [FRAME_COUNT]
    indexed_count = len(read_ranges)
    assert read_frame_ids(tmp_path, frames) == set(range(FRAME_COUNT))
    assert indexed_count < 0.2 * len(read_ranges)


@pytest.mark.parametrize("variant", ["stalls", "cut short", "no chunks"])
def test_indexing_reads_a_small_part_of_an_irregular_bag(tmp_path, monkeypatch, variant):
    def record_call(container, start, stop, read_bytes=McapContainer._read_bytes):
        is_read[start:stop] = True
        return read_bytes(container, start, stop)

    packets, frames = encode_stream("h264", FRAME_COUNT)
    filler = START_CODE + b"\x0c" + np.random.default_rng(0).integers(1, 256, 2000, np.uint8).tobytes()
    deliveries = [(index, 30 * (variant == "stalls" and index % 100 == 50)) for index in range(FRAME_COUNT)]
    times_ms = (40 * np.arange(1, FRAME_COUNT + 1)).tolist()
    messages = list_video_messages("h264", [packet + filler for packet in packets], times_ms, deliveries)
    monkeypatch.setattr(container, "UNCHUNKED_BLOCK_SIZE", 8000)
    path = bag_writers.write_mcap(tmp_path, messages, chunk_size=8000, use_chunking=variant != "no chunks")
    if variant == "cut short":
        path.write_bytes(path.read_bytes()[:-100_000])
    is_read = np.zeros(path.stat().st_size, bool)
    with monkeypatch.context() as patch:
        patch.setattr(McapContainer, "_index_chunk", lambda *_: None, raising=False)
        [expected_count] = open_logs(tmp_path).episodes.frame_counts
    lower_limits(monkeypatch)
    monkeypatch.setattr(McapContainer, "_read_bytes", record_call)
    [frame_count] = open_logs(tmp_path).episodes.frame_counts
    assert is_read.mean() < 0.3 and frame_count == expected_count > FRAME_COUNT / 2
    assert read_frame_ids(tmp_path, frames) == set(range(frame_count))


@pytest.mark.parametrize("codec", CODECS)
def test_losses_and_duplicates_at_irregular_times_give_the_episodes_of_a_whole_scan(tmp_path, monkeypatch, codec):
    deliveries = [(index, 0) for index in range(FRAME_COUNT) if index not in (207, 208, 530)] + [(365, 1)]
    frames = write_video_bag(tmp_path, codec, deliveries)
    expected_counts, expected_ids = open_logs(tmp_path).episodes.frame_counts.tolist(), read_frame_ids(tmp_path, frames)
    lower_limits(monkeypatch)
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == expected_counts and len(expected_counts) == 3
    assert read_frame_ids(tmp_path, frames) == expected_ids


@pytest.mark.parametrize("codec", ["h264", "vp9", "libdav1d"])
def test_loss_that_the_log_times_hide_costs_its_clips_and_yields_no_corrupt_frame(tmp_path, monkeypatch, codec):
    times_ms = [40 * (index - (index > 305)) for index in range(FRAME_COUNT)]
    deliveries = [(index, 0) for index in range(FRAME_COUNT) if index != 305]
    packets, frames = encode_stream(codec, FRAME_COUNT)
    messages = list_video_messages(codec, packets, times_ms, deliveries, has_stamps=False)
    messages.remove(bag_writers.build_twist(times_ms[305], 305))
    bag_writers.write_mcap(tmp_path, messages, chunk_size=2000)
    lower_limits(monkeypatch)
    assert open_logs(tmp_path, LogOptions(assume=VISIBLE_LOSSES)).episode_count == 1  # The index does not show it.
    frame_ids = read_frame_ids(tmp_path, frames, assume=VISIBLE_LOSSES)
    assert frame_ids.isdisjoint(range(305, 320)) and frame_ids >= {*range(256), *range(385, FRAME_COUNT)}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("codec", CODECS)
def test_only_true_frames_are_read_among_stalls_losses_and_duplicates(tmp_path, monkeypatch, codec, seed):
    """`read_frame_ids` asserts it. A duplicate just after a loss leaves the log times unshifted."""
    generator = np.random.default_rng(seed)
    stalled, lost = generator.choice(FRAME_COUNT, 6), generator.choice(range(150, FRAME_COUNT - 10), 2)
    deliveries = [(index, generator.uniform(0, 3) + 30 * (index in stalled)) for index in range(FRAME_COUNT)]
    deliveries = [item for item in deliveries if item[0] not in lost] + [(lost[0] + generator.integers(1, 6), 35)]
    frames = write_video_bag(tmp_path, codec, deliveries)
    lower_limits(monkeypatch)
    frame_ids = read_frame_ids(tmp_path, frames)
    assert frame_ids.isdisjoint(lost) and len(frame_ids) > FRAME_COUNT / 2
