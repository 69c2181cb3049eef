"""Formats with one row for each frame, whose stored times can contradict their nominal frame rate."""

import h5py
import numpy as np
import pyarrow
import pyarrow.parquet as parquet
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.clips import ClipReader
from coframe.datasets.steps import Step
from tests.logs import writers
from tests.logs.reading import list_offered_assumptions

ROWS = np.arange(30)
BOTH = ["frames_at_stored_times", "frames_at_nominal_rate"]


def write_hdf5(root, datasets, fps=50, is_aloha=True):
    (writers.write_aloha if is_aloha else writers.write_robomimic)(root, (30,))
    with h5py.File(next(root.iterdir()), "a") as file:
        file.attrs.update({"fps": fps} if fps else {})
        (file if is_aloha else file["data/demo_0"]).update(datasets)


def write_lerobot(root, rates):
    writers.write_lerobot_v2(root, (30,) * len(rates), has_images=True)
    for path, rate in zip(sorted(root.glob("data/*/*")), rates, strict=True):
        table = parquet.read_table(path).drop_columns("timestamp")
        parquet.write_table(table.append_column("timestamp", pyarrow.array(ROWS / rate)), path)


def read_rates(path, **options):
    """Return the first episode's indexed rate, and that of its times."""
    logs = open_logs(path, LogOptions(**options))
    times_s = logs.read_vectors(logs.episodes[0], range(30)).times_s
    return pytest.approx([1 / logs.episodes[0].frame_period_s, 29 / np.ptp(times_s)], rel=1e-3)


@pytest.mark.parametrize(
    "datasets",
    [
        {"timestamp": 1.7e9 + ROWS / 37},
        {"observations/timestamps": 17 * 10**17 + ROWS * 10**9 // 37},
        {"time_ms": ROWS[:, None] * 1000 / 37},
        {"stamp": np.stack(divmod(ROWS * 10**9 // 37 + 10**9 // 2, 10**9), axis=1)},
        {"timestamps/cam_high": ROWS * 1e6 / 37, "timestamps/arm": ROWS / 50, "inference_time": ROWS % 3},
    ],
)
@pytest.mark.parametrize("fps", [None, 36, 50])
def test_hdf5_times_are_used_unless_the_nominal_rate_contradicts_them(tmp_path, datasets, fps):
    write_hdf5(tmp_path, datasets, fps)
    assert list_offered_assumptions(tmp_path) == BOTH * (fps == 50)
    assert read_rates(tmp_path, assume=tuple(BOTH[: fps == 50])) == [37, 37]


@pytest.mark.parametrize("format_name", ["aloha", "robomimic", "lerobot", "lerobot_feature"])
def test_either_reading_of_a_conflict_can_be_chosen(tmp_path, format_name):
    if format_name == "lerobot":
        write_lerobot(tmp_path, [7.4])
    elif format_name == "lerobot_feature":
        episode = {"top": writers.create_frames(0, 30), "action": writers.create_actions(0, 30)}
        writers.write_lerobot_episodes(tmp_path, [episode | {"observation.timestamp_ms": ROWS[:, None] / 7.4e-3}])
    else:
        write_hdf5(tmp_path, {"obs/timestamp": ROWS / 7.4}, 20, format_name == "aloha")
    assert list_offered_assumptions(tmp_path) == BOTH
    assert [read_rates(tmp_path, assume=(assumption,)) for assumption in BOTH] == [[7.4, 7.4], [20, 20]]


def test_lerobot_episode_with_another_rate_is_refused_although_the_index_did_not_time_it(tmp_path):
    write_lerobot(tmp_path, [20, 7.4, 20, 20])
    logs = open_logs(tmp_path)
    with pytest.raises(LogError, match=r"give 7\.4 fps, but the nominal rate is 20 fps; add frames_at"):
        logs.read_vectors(logs.episodes[1], range(2))


def test_no_step_spans_a_pause_in_an_hdf5_file(tmp_path):
    write_hdf5(tmp_path, {"timestamp": ROWS / 50 + 3 * (ROWS >= 10)})
    clip = ClipReader(open_logs(tmp_path), (1, 2), Step(1, 0.02), 1).read_clip(0)
    assert clip.windows[:, 0].tolist() == [row for row in range(29) if row != 9]


@pytest.mark.parametrize(
    "datasets",
    [
        {"timestamp": np.float32(1.7e9 + ROWS / 50)},
        {"timestamp": ROWS // 2 / 25},
        {"timestamps/arm": 1.7e9 + ROWS // 2 / 18},
        {"timestamps/arm": 1.7e9 + ROWS // 2 / 27 + 0.09 * (ROWS >= 10)},
        {"timestamp": ROWS[:20] / 50},
        {"timestamp": [b"2026-01-05"] * 30},
        {"sim_time": ROWS / 50, "wall_time": ROWS / 20},
    ],
)
def test_unusable_hdf5_times_need_the_nominal_rate(tmp_path, datasets):
    write_hdf5(tmp_path, datasets)
    assert list_offered_assumptions(tmp_path) == BOTH[1:]
    assert read_rates(tmp_path, assume=tuple(BOTH[1:])) == [50, 50]


@pytest.mark.parametrize(
    "datasets", [{"timestamp": 0.0 * ROWS}, {"t": ROWS}, {"T": np.ones((30, 16))}, {"inference_time": ROWS % 3}]
)
def test_placeholders_frame_numbers_and_durations_leave_the_nominal_rate(tmp_path, datasets):
    write_hdf5(tmp_path, datasets, np.array([50]))
    assert read_rates(tmp_path) == [50, 50]


@pytest.mark.parametrize(
    "datasets", [{"t": ROWS / 29}, {"T": 20 + ROWS / 100}, {"time": 2 * ROWS}, {"timestamp": 10**12 + 333_333 * ROWS}]
)
def test_values_of_an_uncertain_unit_give_no_frame_rate(tmp_path, datasets):
    write_hdf5(tmp_path, datasets, None)
    assert open_logs(tmp_path).frame_period_s is None


@pytest.mark.parametrize("stamps", [1.7e9 + ROWS // 2 / 25, 17 * 10**17 + ROWS // 5 * 10**8])
def test_repeated_stamps_of_a_slower_sensor_confirm_the_nominal_rate(tmp_path, stamps):
    write_hdf5(tmp_path, {"timestamps/arm": stamps})
    assert read_rates(tmp_path) == [50, 50]


def test_quantity_with_the_letter_t_contradicts_no_nominal_rate(tmp_path):
    write_hdf5(tmp_path, {"observations/t265_x": 1 + ROWS / 250})
    assert read_rates(tmp_path) == [50, 50]


def write_timed_episodes(root, *episode_times_s):
    episode = {"top": writers.create_frames(0, 30), "action": writers.create_actions(0, 30)}
    episodes = [episode | {"observation.timestamp": times_s[:, None]} for times_s in episode_times_s]
    writers.write_lerobot_episodes(root, episodes)


@pytest.mark.parametrize("first_times_s", [1.7e9 + (ROWS - (ROWS == 11)) / 7.4, 0.0 * ROWS])
def test_first_lerobot_episode_hides_no_measured_times(tmp_path, first_times_s):
    write_timed_episodes(tmp_path, first_times_s, 1.7e9 + ROWS / 7.4)
    assert list_offered_assumptions(tmp_path) == BOTH


@pytest.mark.parametrize(
    ("times_s", "lost_count"), [(1.7e9 + (ROWS - (ROWS == 11)) / 20, 2), (0.0 * ROWS, 0), (np.nan * ROWS, 0)]
)
def test_repeated_time_costs_only_its_steps_and_a_placeholder_none(tmp_path, times_s, lost_count):
    write_timed_episodes(tmp_path, 1.7e9 + ROWS / 20, times_s)
    assert len(ClipReader(open_logs(tmp_path), (1, 2), Step(1, 0.05), 1).read_clip(1).windows) == 29 - lost_count


@pytest.mark.parametrize("start_s", [0, 1.7e9])
def test_rounded_lerobot_times_are_ambiguous(tmp_path, start_s):
    write_timed_episodes(tmp_path, start_s + ROWS / 20 // 0.09 * 0.09)  # Ticks of 90 ms.
    assert list_offered_assumptions(tmp_path) == BOTH
    logs = open_logs(tmp_path, LogOptions(assume=("frames_at_stored_times",)))
    assert 0 < logs.frame_period_s < 0.1


def test_nominal_rate_overrides_rounded_lerobot_times(tmp_path):
    write_timed_episodes(tmp_path, ROWS / 20 // 0.09 * 0.09)
    logs = open_logs(tmp_path, LogOptions(assume=("frames_at_nominal_rate",)))
    assert len(ClipReader(logs, (1, 2), Step(1, 0.05), 1).read_clip(0).windows) == 29


def test_decreasing_lerobot_times_name_the_remedy(tmp_path):
    write_timed_episodes(tmp_path, ROWS / 20, ROWS % 20 / 20)
    logs = open_logs(tmp_path)
    with pytest.raises(LogError, match="add frames_at_nominal_rate"):
        logs.read_vectors(logs.episodes[1], range(30))
