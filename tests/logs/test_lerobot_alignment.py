"""LeRobot data sets whose rows, videos and metadata disagree."""

import subprocess
import sys

import av
import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest

from coframe.datasets import LogOptions, open_logs
from tests.logs.indexed_writers import (
    CAMERA,
    FPS,
    FRAGMENTED,
    FRAME_SIZE,
    decode_frame_ids,
    draw_frames,
    read_frame_ids,
    write_concatenated_video,
    write_info,
    write_v2_episode,
    write_v3_file,
    write_video,
)
from tests.logs.reading import inspect_logs, list_offered_assumptions

IDS, INTACT_IDS = range(150), range(1000, 1020)
TIMES = np.arange(150) / FPS
SURPLUS, MISSING, BY_TIME = "surplus_frames_at_end", "missing_frames_at_end", "frames_at_row_times"
FIRST_FILE, SECOND_FILE = {0: range(30), 1: range(100, 130)}, {2: range(200, 230), 3: range(300, 330)}


def join_ids(episodes, indices):
    return {frame_id for index in indices for frame_id in episodes[index]}


@pytest.mark.parametrize(
    "options",
    [
        {"times": TIMES + 1 / FPS},
        {"times": TIMES + 1.7e9},
        {"times": TIMES * 30 / 30.3},
        {"options": FRAGMENTED},
        {"rate": 31},
        {"rate": 60},
        {"times": TIMES + 1 / FPS, "rate": 29, "options": FRAGMENTED},
    ],
)
def test_each_row_gets_its_frame_despite_another_clock(tmp_path, options):
    write_v2_episode(tmp_path, 0, IDS, **options)
    assert read_frame_ids(tmp_path) == set(IDS)
    assert not open_logs(tmp_path).findings.summarize()


@pytest.mark.parametrize(
    ("options", "assumption"),
    [
        ({"video_ids": range(170), "options": FRAGMENTED}, SURPLUS),
        ({"video_ids": [index // 2 if index % 2 == 0 else 999 for index in range(300)], "rate": 60}, BY_TIME),
        ({"video_ids": [999] * 10 + list(IDS), "times": TIMES + 10 / FPS}, BY_TIME),
    ],
)
def test_video_with_more_frames_than_rows_needs_its_assumption(tmp_path, options, assumption):
    write_v2_episode(tmp_path, 0, IDS, **options)
    assert list_offered_assumptions(tmp_path) == [assumption]
    assert read_frame_ids(tmp_path, assume=tuple({SURPLUS, MISSING, BY_TIME} - {assumption})) == set()
    assert read_frame_ids(tmp_path, assume=(assumption,)) == set(IDS)


@pytest.mark.parametrize(
    "options",
    [
        {"video_ids": range(1, 150)},
        {"video_ids": range(170), "times": TIMES * 30 / 30.3},
        {"video_ids": range(170), "rate": 31},
        {"video_ids": range(170), "times": TIMES + 1 / FPS},
        {"video_ids": range(151), "lost_indices": [100]},
    ],
)
def test_episode_without_a_certain_alignment_is_left_out_whole(tmp_path, options):
    write_v2_episode(tmp_path, 0, IDS, **options)
    write_v2_episode(tmp_path, 1, INTACT_IDS)
    assert read_frame_ids(tmp_path, assume=(SURPLUS, MISSING)) == set(INTACT_IDS)
    [problem] = open_logs(tmp_path).findings.summarize()
    assert "episode 0" in problem


def test_copies_of_a_shared_video_are_left_out(tmp_path):
    for index, frame_ids in enumerate([range(75), range(75, 150)]):
        write_v2_episode(tmp_path, index, frame_ids, video_ids=IDS)
    write_v2_episode(tmp_path, 2, INTACT_IDS)
    assert read_frame_ids(tmp_path, assume=(SURPLUS,)) == set(INTACT_IDS)


@pytest.mark.parametrize(
    "options",
    [{"rate": 60}, {"options": FRAGMENTED}, {"time_offset_s": 1 / FPS}, {"surplus_count": 9, "options": FRAGMENTED}],
)
def test_episodes_of_a_shared_video_get_their_frames_despite_another_clock(tmp_path, options):
    write_v3_file(tmp_path, 0, FIRST_FILE, **options)
    assume = (SURPLUS,) if "surplus_count" in options else ()
    assert read_frame_ids(tmp_path, assume=assume) == join_ids(FIRST_FILE, [0, 1])


def test_episodes_that_claim_the_same_frames_are_left_out(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(30)}, {0: {"file_index": 1}})
    write_v3_file(tmp_path, 1, SECOND_FILE)
    assert read_frame_ids(tmp_path) == set(SECOND_FILE[3])
    report, _ = inspect_logs(tmp_path, "--check", "none")
    assert len(report["unreadable"]) == 2 and "0.mp4 is not read" in report["notes"][0]


def test_declared_episodes_without_metadata_are_missing(tmp_path):
    write_v3_file(tmp_path, 0, FIRST_FILE)
    write_info(tmp_path, "v3.0", total_episodes=5)
    assert open_logs(tmp_path).missing_episode_count == 3


@pytest.mark.parametrize(("length", "episode_count"), [(20, 2), (19, 1)])
def test_repeated_metadata_line_adds_no_episode(tmp_path, length, episode_count):
    for index in range(2):
        write_v2_episode(tmp_path, index, INTACT_IDS)
    with (tmp_path / "meta/episodes.jsonl").open("a") as file:
        file.write(f'{{"episode_index": 1, "length": {length}}}\n')
    assert open_logs(tmp_path).episode_count == episode_count


@pytest.mark.parametrize(
    ("fault", "indices"),
    [("footer", [0, 1]), ("file_index", [0, 1, 2]), ("from_timestamp", [0, 1, 2]), ("harmless", [0, 1, 2, 3])],
)
def test_invalid_metadata_costs_only_its_episodes(tmp_path, fault, indices):
    write_v3_file(tmp_path, 0, FIRST_FILE, {0: {"file_index": 0.0}})
    write_v3_file(tmp_path, 1, SECOND_FILE, {3: {fault: None}} if fault in ("file_index", "from_timestamp") else {})
    write_info(tmp_path, "v3.0", features={"task": {"dtype": "string", "shape": None}, "note": None})
    (tmp_path / "meta/episodes/0/._0.parquet").write_bytes(bytes(99))
    if fault == "footer":
        (tmp_path / "meta/episodes/0/1.parquet").write_bytes(b"PAR1")
    # Without the last range, nothing confirms the length of the second video.
    assert read_frame_ids(tmp_path, assume=(SURPLUS,)) == join_ids(FIRST_FILE | SECOND_FILE, indices)
    assert len(open_logs(tmp_path).unreadable) == (fault != "harmless")


def test_truncated_metadata_line_is_named(tmp_path):
    write_v2_episode(tmp_path, 0, INTACT_IDS)
    with (tmp_path / "meta/episodes.jsonl").open("a") as file:
        file.write('{"episode_index": 1, "len')
    assert read_frame_ids(tmp_path) == set(INTACT_IDS)
    assert "episodes.jsonl, line 2" in open_logs(tmp_path).unreadable[0]


@pytest.mark.skipif(not hasattr(av.VideoStream, "set_display_rotation"), reason="this PyAV writes no display matrix")
@pytest.mark.parametrize(("degrees", "hflip"), [(90, False), (180, False), (270, False), (0, True), (90, True)])
def test_display_matrix_is_applied(tmp_path, degrees, hflip):
    write_v2_episode(tmp_path, 0, range(2))
    frames = draw_frames([5, 6])
    frames[:, :16] = 128
    stored = np.rot90(frames[:, :, ::-1] if hflip else frames, -degrees // 90, axes=(1, 2))
    write_video(tmp_path / f"videos/{CAMERA}/0.mp4", stored, degrees=degrees, hflip=hflip)
    logs = open_logs(tmp_path)
    assert np.abs(logs.read_frames(logs.episodes[0], 0, 2, frames.shape[1:3])[0] - frames.astype(int)).mean() < 3


def test_reading_an_episode_does_not_load_its_whole_row_group(tmp_path):
    values = np.arange(4_000_000, dtype=np.float64)
    table = pa.table(
        {"episode_index": np.arange(500_000) // 500, "action": pa.FixedSizeListArray.from_arrays(values, 8)}
    )
    parquet.write_table(table, tmp_path / "a.parquet")
    script = (
        "import pathlib, pyarrow; from coframe.datasets.lerobot_reader import Location, read_rows;"
        "rows = read_rows(pathlib.Path(), Location(16, 500, 'a.parquet', ()), ['action']);"
        "print(int(rows.columns['action'][0, 0]), pyarrow.default_memory_pool().max_memory())"
    )
    first_value, peak_size = map(int, subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path).split())
    assert first_value == 16 * 500 * 8 and peak_size < values.nbytes / 2


@pytest.mark.parametrize(("frame_ids", "fps"), [(range(0, 120, 6), 5), ([*range(40), *range(60, 100)], FPS)])
def test_rows_that_select_frames_can_end_before_the_video(tmp_path, frame_ids, fps):
    write_v2_episode(tmp_path, 0, frame_ids, np.array(frame_ids) / FPS, range(120))
    write_info(tmp_path, "v2.1", fps=fps)
    logs = open_logs(tmp_path, LogOptions(assume=(BY_TIME,)))
    frames, _ = logs.read_frames(logs.episodes[0], 0, len(frame_ids), FRAME_SIZE)
    assert decode_frame_ids(frames).tolist() == list(frame_ids)


def write_avi_file(path, encoder_name, options, skipped_packet_count=0):
    with av.open(str(path), "w", format="avi") as container:
        stream = container.add_stream(encoder_name, FPS, options)
        stream.codec_context.height, stream.codec_context.width = FRAME_SIZE
        frames = (*(av.VideoFrame.from_ndarray(pixels, "rgb24") for pixels in draw_frames(IDS)), None)
        container.mux([packet for frame in frames for packet in stream.encode(frame)][skipped_packet_count:])


X264_PARAMETERS = "bframes=3:b-adapt=0:scenecut=0:keyint=10:threads=1"


@pytest.mark.parametrize(
    ("encoder_name", "options"),
    [
        ("mpeg4", {"bf": "2", "b": "5M"}),
        ("libx264", {"x264-params": X264_PARAMETERS}),
        ("libx264", {"x264-params": f"{X264_PARAMETERS}:open-gop=1"}),
    ],
)
def test_avi_file_with_b_frames_is_aligned(tmp_path, encoder_name, options):
    write_v2_episode(tmp_path, 0, IDS)
    write_avi_file(tmp_path / f"videos/{CAMERA}/0.mp4", encoder_name, options)
    assert read_frame_ids(tmp_path) == set(IDS)


def test_avi_file_with_undecodable_leading_frames_is_left_out(tmp_path):
    write_v2_episode(tmp_path, 0, IDS[3:])
    write_v2_episode(tmp_path, 1, INTACT_IDS)
    write_avi_file(tmp_path / f"videos/{CAMERA}/0.mp4", "libx264", {"x264-params": X264_PARAMETERS}, 3)
    assert read_frame_ids(tmp_path) == set(INTACT_IDS)
    assert "decodes to 140 frames, expected 147" in open_logs(tmp_path).unreadable[0]


@pytest.mark.parametrize(("deleted_index", "assumptions"), [(0, []), (1, []), (3, [SURPLUS])])
def test_episode_that_is_deleted_from_the_metadata_matters_only_at_the_end_of_a_video(
    tmp_path, deleted_index, assumptions
):
    write_v3_file(tmp_path, 0, EPISODES)
    table = parquet.read_table(path := tmp_path / "meta/episodes/0/0.parquet")
    parquet.write_table(table.take(indices := [index for index in EPISODES if index != deleted_index]), path)
    assert list_offered_assumptions(tmp_path) == assumptions
    assert read_frame_ids(tmp_path, assume=tuple(assumptions)) == join_ids(EPISODES, indices)


@pytest.mark.parametrize("clip_count", [4, 9])
def test_subsampled_shared_video_is_read_after_its_last_episode_was_deleted(tmp_path, clip_count):
    ranges = {index: {"from_timestamp": index, "to_timestamp": index + 1} for index in range(3)}
    write_v3_file(tmp_path, 0, {index: range(60 * index, 60 * index + 60, 2) for index in range(3)}, ranges)
    clips = np.arange(60 * clip_count).reshape(-1, 60)
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", clips, rate=60, gop_size=25)
    logs = open_logs(tmp_path, LogOptions(assume=(BY_TIME,)))
    frames = np.concatenate([logs.read_frames(episode, 0, 30, FRAME_SIZE)[0] for episode in logs.episodes])
    assert decode_frame_ids(frames).tolist() == list(range(0, 180, 2))


EPISODES = {index: range(100 * index, 100 * index + 33 + 2 * index) for index in range(4)}


@pytest.mark.parametrize(("gop_size", "deleted_counts"), [(10, [144]), (10, [36, 36, 36, 50]), (1, [200])])
def test_shared_video_with_a_doubled_rate_and_deleted_episodes_is_left_out(tmp_path, gop_size, deleted_counts):
    write_v3_file(tmp_path, 0, EPISODES)
    clips = [*EPISODES.values(), *([999] * count for count in deleted_counts)]
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", clips, 2 * FPS, gop_size)
    assert read_frame_ids(tmp_path, assume=(SURPLUS, MISSING)) == set()
    assert list_offered_assumptions(tmp_path) == [BY_TIME]


@pytest.mark.parametrize("gop_size", [2, 10, 250])
@pytest.mark.parametrize(
    ("count_changes", "assumption", "expected_indices"),
    [
        ([0, -1, 0, 0], MISSING, None),
        ([0, 0, 0, -9], MISSING, [0, 1, 2]),
        ([0, 0, 0, -39], MISSING, [0, 1, 2]),
        ([0, 3, 0, 0], SURPLUS, None),
        ([0, 0, 1, 0], SURPLUS, None),
        ([2, 2, 2, 2], SURPLUS, None),
        ([0, 0, 0, 5], SURPLUS, [0, 1, 2, 3]),
    ],
)
def test_episodes_that_a_shared_video_displaces_are_left_out(
    tmp_path, gop_size, count_changes, assumption, expected_indices
):
    """`count_changes` are the frames that each episode's clip has more than its rows and its range."""
    write_v3_file(tmp_path, 0, EPISODES)
    clips = [range(ids.start, ids.stop + change) for ids, change in zip(EPISODES.values(), count_changes, strict=True)]
    write_concatenated_video(tmp_path / f"videos/{CAMERA}/0.mp4", clips, gop_size=gop_size)
    assert read_frame_ids(tmp_path) == set() and list_offered_assumptions(tmp_path) == [assumption]
    if expected_indices:  # The assumption is true.
        assert read_frame_ids(tmp_path, assume=(assumption,)) == join_ids(EPISODES, expected_indices)


def test_short_shared_video_without_clip_boundaries_is_left_out(tmp_path):
    write_v3_file(tmp_path, 0, {0: range(30), 1: range(30, 60), 2: range(60, 90)})
    write_video(tmp_path / f"videos/{CAMERA}/0.mp4", draw_frames(np.delete(np.arange(90), 10)))
    write_v3_file(tmp_path, 1, {3: INTACT_IDS})
    assert read_frame_ids(tmp_path) == set(INTACT_IDS)
