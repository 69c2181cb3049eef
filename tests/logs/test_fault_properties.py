"""Random combinations of faults. Every transition that a site can train on is true, and every intact episode is read.

`read_frame_ids` asserts the first property. Each writer returns the ids that must be read. The writers omit what no
file shows: overwritten video bytes, as many surplus as lost frames, old values in HDF5 storage, unwritten rows between
written ones, a latency of all frames without stamps on the recorder's clock, and a clock offset below 250 ms.
"""

import h5py
import numpy as np
import pytest

from tests.logs.bag_writers import build_joint_state
from tests.logs.indexed_writers import (
    BAG_WRITERS,
    CAMERA,
    FPS,
    FRAGMENTED,
    build_header,
    draw_frames,
    encode_stream,
    list_image_messages,
    list_stamped_images,
    list_video_messages,
    read_frame_ids,
    write_concatenated_video,
    write_unsorted_bag,
    write_v2_episode,
    write_v3_file,
)
from tests.logs.reading import list_offered_assumptions
from tests.logs.test_damaged_logs import CODECS
from tests.logs.test_hdf5_links import write_merged_file

SEEDS = (*range(13), 24, 95, 308, 1232, 1291, 880204, 990021)


def choose_video_options(generator):
    return {"rate": int(generator.choice([FPS, FPS, 25, 31, 60])), "options": generator.choice([{}, FRAGMENTED])}


def write_lerobot_v2(root, generator):
    intact_ids = set()
    for index in range(4):
        frame_ids = range(200 * index, 200 * index + generator.integers(20, 90))
        offset = generator.choice([0, 1, generator.uniform(0, 1e4)])
        times = (np.arange(len(frame_ids)) * generator.choice([1, generator.uniform(0.95, 1.05)]) + offset) / FPS
        fault, options = generator.choice(["none", "none", "short", "surplus", "lost"]), choose_video_options(generator)
        if fault == "short":
            options["video_ids"] = frame_ids[generator.integers(1, 9) :]
        elif fault == "surplus":
            if generator.random() < 0.7:  # Any other clock contradicts the video.
                times, options["rate"] = None, FPS
            video_ids = [*frame_ids]
            position = generator.choice([0, generator.integers(len(video_ids)), len(video_ids)])
            options["video_ids"] = video_ids[:position] + [999] * generator.integers(1, 15) + video_ids[position:]
        elif fault == "lost":
            options |= {"video_ids": [*frame_ids, 0], "lost_indices": [generator.integers(2, 15)]}
        else:
            intact_ids.update(frame_ids)
        write_v2_episode(root, index, frame_ids, times, **options)
    return intact_ids


def write_lerobot_v3(root, generator):
    intact_ids = set()
    for file_index in range(3):
        indices = range(3 * file_index, 3 * file_index + 3)
        episodes = {index: range(100 * index, 100 * index + generator.integers(20, 50)) for index in indices}
        fault, shift_s = generator.choice(["none", "none", "null", "shift", "footer"]), generator.uniform(0.04, 0.6)
        start_s = len(episodes[indices[0]]) / FPS + generator.choice([-1, 1]) * shift_s
        shifted = {"from_timestamp": start_s, "to_timestamp": start_s + len(episodes[indices[1]]) / FPS}
        changes = {indices[1]: {"null": {"file_index": None}, "shift": shifted}.get(fault, {})}
        offset_s = generator.choice([0, 1 / FPS])
        write_v3_file(root, file_index, episodes, changes, 0, offset_s, **choose_video_options(generator))
        if fault == "footer":
            (root / f"meta/episodes/0/{file_index}.parquet").write_bytes(b"PAR1")
        elif fault == "none":
            intact_ids.update(*episodes.values())
    return intact_ids


def write_concatenated_clips(root, generator):
    """One clip has missing or surplus frames at any position, which the ranges ignore."""
    gop_size, changed_index = int(generator.choice([7, 10, 250])), generator.integers(4)
    episodes = {index: range(100 * index, 100 * index + generator.integers(30, 70)) for index in range(4)}
    clips, change = [list(frame_ids) for frame_ids in episodes.values()], int(generator.integers(-9, 10))
    position = generator.integers(len(clips[changed_index]) - 8)
    clips[changed_index][position : position - min(change, 0)] = [999] * change
    write_v3_file(root, 0, episodes)
    write_concatenated_video(root / f"videos/{CAMERA}/0.mp4", clips, gop_size=gop_size)
    write_v3_file(root, 1, {4: range(400, 420)})
    return set(range(400, 420)).union(*(() if change else clips))


def write_interrupted_hdf5(root, generator):
    """A recorder writes only a range of the rows of one array."""
    intact_ids = set()
    for index in range(5):
        frame_ids = np.arange(100 * index + 1, 100 * index + 41)
        arrays = {"observations/images/top": draw_frames(frame_ids), "action": frame_ids[:, None].astype(float)}
        damaged_key = generator.choice([*arrays, "none"])
        start, stop = generator.choice([0, generator.integers(15)]), generator.choice([40, generator.integers(20, 40)])
        chunk_size = int(generator.choice([0, 0, 64, 7]))
        with h5py.File(root / f"episode_{index}.hdf5", "w") as file:
            for key, values in arrays.items():
                chunks = (min(chunk_size, 40), *values.shape[1:]) if chunk_size else None
                fill_value = generator.choice([0, -1, np.nan]) if key == "action" else 0
                dataset = file.create_dataset(key, values.shape, values.dtype, chunks=chunks, fillvalue=fill_value)
                rows = slice(start, stop) if key == damaged_key else slice(None)
                dataset[rows] = values[rows]
        if damaged_key == "none" or chunk_size != 7:  # An unallocated chunk contradicts the shape.
            intact_ids.update(frame_ids if damaged_key == "none" else frame_ids[start : stop - 1])
    return intact_ids - {100 * index + 40 for index in range(5)}


def write_delayed_bags(root, generator):
    """The recorder polls or stalls, and frames are lost. The stamps are exact, on another clock, or absent."""
    intact_ids = set()
    for index, container in enumerate(BAG_WRITERS):
        capture_ms, burst_size = 40.0 * np.arange(200), generator.choice([1, 1, 2, 3, 5, 12])
        log_ms = capture_ms + 40 * (burst_size - 1 - np.arange(200) % burst_size)
        if burst_size == 1:
            for start in generator.integers(10, 140, 2):
                log_ms[start:] = np.maximum(log_ms[start:], capture_ms[start] + generator.uniform(100, 900))
        spacing_ms = generator.choice([0.1, 1] if burst_size > 1 else [0.1, 1, 20])
        log_ms = np.maximum.accumulate(log_ms - spacing_ms * np.arange(200)) + spacing_ms * np.arange(200)
        offset_ms, commands = generator.choice([None, 0, 0, -5e6, 700]), generator.choice(["timely", "late", "stamped"])
        # A loss next to an unstamped burst equals a longer wait.
        kept = np.flatnonzero(generator.random(200) >= (0 if offset_ms is None else generator.choice([0, 0.03])))
        frame_ids = 300 * index + np.arange(200)
        stamps_ms = [None] * len(kept) if offset_ms is None else (capture_ms[kept] + offset_ms).tolist()
        messages = list_stamped_images(frame_ids[kept], log_ms[kept].tolist(), stamps_ms)
        for frame_id, time_ms, logged_ms in zip(frame_ids, capture_ms.tolist(), log_ms.tolist(), strict=True):
            fields = {"header": build_header(time_ms)} if commands == "stamped" else {}
            logged_ms = time_ms if commands == "timely" else logged_ms
            messages.append(build_joint_state(logged_ms, {"a": frame_id}, "/commands", **fields))
        write_unsorted_bag(root / container, sorted(messages, key=lambda message: message[0]), container)
        if offset_ms == 0 and commands != "late":
            intact_ids.update(frame_ids[kept[:-1][np.diff(kept) == 1]])
    return intact_ids


def write_hdf5(root, generator):
    write_merged_file(root, generator.choice(["group", "dataset", "virtual"], 5))
    is_absent = generator.random(5) < 0.3
    for index in np.flatnonzero(is_absent):
        (root / f"part_{index}").unlink()
    return {100 * index + row for index in np.flatnonzero(~is_absent) for row in range(10)} - {0}  # Its action is 0.


def write_image_bags(root, generator, has_padding=False):
    intact_ids, ambiguous_ids = set(), set()
    for index, container in enumerate(BAG_WRITERS):
        frame_ids = np.arange(200 * index, 200 * index + 90)
        times_ms = 100 * np.arange(90) + 60_000 * (np.arange(90) // 30) + generator.uniform(-10, 10, 90)
        order = np.arange(90)
        for start in (0, 30, 60):
            position = start + generator.integers(10, 20)
            if generator.random() < 0.4:
                times_ms[position:] -= generator.uniform(130, 2500)
            else:
                order[position : position + 3] = generator.permutation(order[position : position + 3])
                intact_ids.update(np.delete(frame_ids, range(position - 2, position + 5))[start : start + 23])
        messages = list_image_messages(frame_ids[order], times_ms[order].tolist())
        if has_padding:
            padding = (0, generator.choice([0, 4, 32])), (0, generator.choice([0, 32])), (0, 0)
            for pixels, (*_, fields) in zip(draw_frames(frame_ids[order]), messages[1::2], strict=True):
                fields |= {"data": (padded := np.pad(pixels, padding)).tobytes(), "step": padded[0].nbytes}
        write_unsorted_bag(root / container, messages, container)
        if has_padding and (offered := list_offered_layouts(root / container)):  # The size fits several layouts.
            assert (layout := f"image_layout_{padded[0].nbytes}x{len(padded)}") in offered
            assert read_frame_ids(root / container, assume=(layout,)) >= intact_ids & set(frame_ids)
            ambiguous_ids.update(frame_ids)
    return intact_ids - ambiguous_ids


def list_offered_layouts(path):
    return [name for name in list_offered_assumptions(path) if name.startswith("image_layout")]


def write_padded_bags(root, generator):
    """The padding consumes random numbers, so a seed gives other faults than in `write_image_bags`."""
    return write_image_bags(root, generator, has_padding=True)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "write_logs",
    [
        write_lerobot_v2,
        write_lerobot_v3,
        write_concatenated_clips,
        write_hdf5,
        write_interrupted_hdf5,
        write_image_bags,
        write_padded_bags,
        write_delayed_bags,
    ],
)
def test_only_true_transitions_are_read(tmp_path, write_logs, seed):
    intact_ids = write_logs(tmp_path, np.random.default_rng(seed))
    assert read_frame_ids(tmp_path) >= intact_ids


def test_drifting_rows_do_not_hide_a_lost_frame(tmp_path):
    write_v2_episode(tmp_path, 0, range(27), 1.0488 * np.arange(27) / FPS, range(28), lost_indices=[11])
    write_v2_episode(tmp_path, 1, range(100, 120))
    assert read_frame_ids(tmp_path) == set(range(100, 120))


def test_lower_rate_elsewhere_in_the_episode_does_not_hide_a_lost_frame(tmp_path):
    frame_ids, times_ms = np.delete(np.arange(80), 10), np.cumsum(np.repeat([40, 60], [20, 60]))
    write_unsorted_bag(tmp_path, list_image_messages(frame_ids, times_ms[frame_ids].tolist()))
    assert read_frame_ids(tmp_path, assume=("bursts_as_recorded",)) == set(frame_ids)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("codec", CODECS)
def test_only_true_frames_of_a_video_topic_are_read(tmp_path, codec, seed):
    generator, (packets, frames) = np.random.default_rng(seed), encode_stream(codec, 120)
    change_index = generator.integers(10, 110)
    periods_ms = np.repeat(generator.choice([30, 40, 60, 90], 2), [change_index, 120 - change_index])
    is_lost = generator.random(120) < generator.choice([0, 0.01, 0.05])
    deliveries = [(index, generator.uniform(0, 3)) for index in np.flatnonzero(~is_lost)]
    copy_share = generator.choice([0, 0.05, 1])
    deliveries += [
        (index, delay_ms + generator.choice([0, 0.1, generator.uniform(0, 200)]))
        for index, delay_ms in deliveries
        if generator.random() < copy_share
    ]
    messages = list_video_messages(codec, packets, np.cumsum(periods_ms).tolist(), deliveries)
    write_unsorted_bag(tmp_path, messages, generator.choice(list(BAG_WRITERS)))
    is_intact = ~is_lost & (periods_ms == periods_ms.min())
    is_intact[max(0, change_index - 9) : change_index + 9] &= periods_ms[0] == periods_ms[-1]
    read_ids = read_frame_ids(tmp_path, frames, has_rate_change=periods_ms[0] != periods_ms[-1])
    assert read_ids >= set(np.flatnonzero(is_intact.reshape(-1, 20).all(axis=1).repeat(20)))
