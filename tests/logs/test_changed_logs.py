"""Held-out episodes and caches while a site's recordings are renumbered, edited, replaced or read by a new release."""

import errno
import os
import shutil
from contextlib import closing
from itertools import pairwise

import h5py
import numpy as np
import pytest
import safetensors.numpy

from coframe.datasets import LogError, LogOptions, disk_cache, episode_keys, open_logs
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from coframe.site.site_logs import SiteLogs
from tests.logs.bag_writers import build_twist, list_images, write_mcap
from tests.logs.indexed_writers import list_image_messages
from tests.logs.test_site_logs import CONFIG, STEM, collect_frames, open_source, read_sides
from tests.logs.writers import write_random_logs


def write_episode_files(directory, seeds):
    paths = [directory / f"{index}.hdf5" for index in range(len(seeds))]
    for path, seed in zip(paths, seeds, strict=True):
        write_random_logs(path, 1, seed=seed)
    return paths


def list_held_out_names(directory, **settings):
    with open_source(directory, **settings) as source:
        return {episode.name for episode in source.logs.episodes[source.batch.is_held_out]}


def write_legacy_sides(directory, held_out_names):
    """Store each episode's id as release 0.3.0 does. Its other keys match nothing once it is read differently."""
    ids = (episodes := open_logs(directory / "logs").episodes).ids
    is_held_out = np.array([episode.name in held_out_names for episode in episodes])
    sides = {"training": ids[~is_held_out], "held_out": ids[is_held_out]}
    (directory / HELD_OUT_FILE_NAME).write_bytes(safetensors.numpy.save(sides))


def test_renumbered_files_do_not_cross_sides_before_the_rescan(tmp_path):
    paths = write_episode_files(tmp_path / "logs", range(20))
    training, held_out = read_sides(tmp_path)
    with open_source(tmp_path) as source:
        for previous, path in pairwise(paths):
            path.rename(previous)
        assert collect_frames(source.sample_episodes(10**6, 1, b"")) <= training - held_out
        assert source.has_changed_episodes


def test_appended_file_is_still_read_before_the_rescan(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 20)
    training, _ = read_sides(tmp_path)
    with open_source(tmp_path) as source:
        with h5py.File(path, "a") as file:
            file.copy("data/demo_0", "data/demo_20")
        assert collect_frames(source.sample_episodes(10**6, 1, b"")) == training


def test_edited_episode_is_read_only_after_the_rescan_that_it_causes(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 1)
    with closing(SiteLogs(tmp_path, SiteSettings(path))) as logs:
        source = logs.select_stem(STEM, CONFIG)
        with h5py.File(path, "a") as file:
            file["data/demo_0/actions"][:] = 0.5
        with pytest.raises(LogError, match="has changed since the logs were indexed"):
            source.sample_episodes(10, 1, b"")
        logs.rescan_if_due()
        assert logs.select_stem(STEM).sample_episodes(10, 1, b"").episode_count == 10


def test_episodes_with_equal_starts_are_not_copies(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 30, frame_count=100)
    with h5py.File(path, "a") as file:
        for episode in file["data"].values():
            episode["actions"][:70], episode["obs/top_image"][:70] = 0, 0
    assert len(list_held_out_names(tmp_path)) == 3


def test_new_recordings_under_used_names_get_their_own_share(tmp_path):
    write_episode_files(tmp_path / "logs", range(50))
    read_sides(tmp_path)
    write_episode_files(tmp_path / "other", range(100, 112))
    assert len(read_sides(tmp_path, data_name="other")[1]) >= 2 * 30


def test_episodes_keep_their_side_when_they_grow_or_the_action_option_changes(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 20)
    expected_names = list_held_out_names(tmp_path)
    with h5py.File(path, "a") as file:
        for episode in file["data"].values():
            for key in ("actions", "obs/top_image"):
                episode[key] = np.concatenate([(values := episode.pop(key)[:]), values[::-1]])
            episode["other"] = -episode["actions"][:]
    assert list_held_out_names(tmp_path) == expected_names
    path.touch()
    assert list_held_out_names(tmp_path, logs=LogOptions(action="other")) == expected_names


def test_episodes_that_an_earlier_release_misread_stay_held_out(tmp_path):
    write_random_logs(tmp_path / "logs/a.hdf5", 20)
    write_legacy_sides(tmp_path, {"demo_3", "demo_4"})
    assert list_held_out_names(tmp_path) == {"demo_3", "demo_4"}


def test_renamed_episode_is_recognized_by_the_key_of_an_earlier_release(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 20)
    with h5py.File(path) as file:
        episodes = [file[f"data/demo_{index}"] for index in range(20)]
        parts = [(episode["actions"][:16].tobytes(), episode["obs/top_image"][0].tobytes()) for episode in episodes]
    keys = np.array([episode_keys._derive_key("episode content", *part) for part in parts], np.uint64)
    (tmp_path / HELD_OUT_FILE_NAME).write_bytes(safetensors.numpy.save({"held_out": keys[:2], "training": keys[2:]}))
    assert list_held_out_names(tmp_path) == {"demo_0", "demo_1"}


def test_all_parts_of_a_held_out_bag_that_is_now_split_stay_held_out(tmp_path):
    def write_bag(name, first_id, pause_ms=0):
        times_ms = [100 * index + pause_ms * (index >= 10) for index in range(20)]
        write_mcap(tmp_path / "logs", list_image_messages(range(first_id, first_id + 20), times_ms), name)

    write_bag("first", 0)
    write_bag("second", 100)
    write_legacy_sides(tmp_path, {"second"})
    write_bag("second", 100, 5000)
    names = LogOptions(action_field=("linear.x", "linear.y", "linear.z"))
    assert list_held_out_names(tmp_path, logs=names) == {"second:0", "second:1"}


def test_caches_of_another_reader_version_are_not_used(tmp_path, monkeypatch, read_counts):
    write_random_logs(tmp_path / "logs/a.hdf5", 1)
    for version, read_count in ((1, 1), (1, 1), (disk_cache.READER_VERSION, 2)):
        monkeypatch.setattr(disk_cache, "READER_VERSION", version)
        with open_source(tmp_path) as source:
            source.fill_cache(100, b"")
        assert len(read_counts) == read_count


def test_logs_with_only_held_out_episodes_raise_a_log_error(tmp_path):
    write_random_logs(tmp_path / "logs/a.hdf5", 1)
    write_legacy_sides(tmp_path, {"demo_0"})
    with pytest.raises(LogError, match="no episode to train on"):
        open_source(tmp_path)


def test_renumbered_episodes_with_other_pixels_and_an_idle_end_keep_their_sides(tmp_path):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 20, frame_count=90)
    with h5py.File(path, "a") as file:
        for episode in file["data"].values():
            episode["actions"][70:] = 0
    expected_names = {f"demo_{int(name.removeprefix('demo_')) + 1}" for name in list_held_out_names(tmp_path)}
    with h5py.File(path, "a") as file:
        for index in reversed(range(20)):
            file[f"data/demo_{index}/obs/top_image"][:] ^= 1
            file.move(f"data/demo_{index}", f"data/demo_{index + 1}")
    assert list_held_out_names(tmp_path) == expected_names


def write_paused_bags(directory):
    """Each bag has three parts of 10 frames, 500 ms apart."""
    for bag_index in range(10):
        times_ms = [10**6 * bag_index + 100 * index + 400 * (index // 10) for index in range(30)]
        messages = list_image_messages(range(30 * bag_index, 30 * bag_index + 30), times_ms)
        write_mcap(directory / "logs", messages, f"run{bag_index}")
    return ("linear.x", "linear.y", "linear.z")


def test_parts_of_a_held_out_bag_stay_held_out_without_its_first_part(tmp_path):
    fields = write_paused_bags(tmp_path)
    write_legacy_sides(tmp_path, {"run3"})
    options = LogOptions(action_field=fields, maximum_gap_ms=300, episodes=("*:1", "*:2"))
    assert list_held_out_names(tmp_path, logs=options) == {"run3:1", "run3:2"}


def test_parts_of_a_bag_keep_its_side_when_an_option_splits_it(tmp_path):
    fields = write_paused_bags(tmp_path)
    names = list_held_out_names(tmp_path, logs=LogOptions(action_field=fields))
    actual_names = list_held_out_names(tmp_path, logs=LogOptions(action_field=fields, maximum_gap_ms=300))
    assert len(names) == 2 and actual_names == {f"{name}:{index}" for name in names for index in range(3)}


with_each_idle_value = pytest.mark.parametrize("idle_value", [0, 1])  # The reader leaves out first rows of 0.


@with_each_idle_value
def test_renamed_episode_with_an_idle_start_that_returns_after_the_upgrade_stays_held_out(tmp_path, idle_value):
    write_random_logs(path := tmp_path / "later.hdf5", 1, seed=1)
    with h5py.File(path, "a") as file:
        (episode := file["data/demo_0"])["actions"][:16] = idle_value
        parts = episode["actions"][:16].tobytes(), episode["obs/top_image"][0].tobytes()
    keys = np.array([episode_keys._derive_key("episode content", *parts)], np.uint64)
    (tmp_path / HELD_OUT_FILE_NAME).write_bytes(safetensors.numpy.save({"held_out": keys, "training": keys[:0]}))
    write_random_logs(tmp_path / "logs/a.hdf5", 1)
    list_held_out_names(tmp_path)
    path.rename(tmp_path / "logs/later.hdf5")
    assert list_held_out_names(tmp_path) == {"demo_0"}


def write_idle_episodes(path, episode_count, seed, idle_value=1):
    """All episodes have one start. Return its key in release 0.3.0."""
    write_random_logs(path, episode_count, seed=seed)
    with h5py.File(path, "a") as file:
        for episode in file["data"].values():
            episode["actions"][:16], episode["obs/top_image"][0] = idle_value, idle_value
        parts = episode["actions"][:16].tobytes(), episode["obs/top_image"][0].tobytes()
    return episode_keys._derive_key("episode content", *parts)


def open_legacy_site_with_an_idle_episode(directory, idle_value=1):
    keys = np.array([write_idle_episodes(directory / "logs/a.hdf5", 1, 1, idle_value)], np.uint64)
    (directory / HELD_OUT_FILE_NAME).write_bytes(safetensors.numpy.save({"held_out": keys, "training": keys[:0]}))
    write_random_logs(directory / "logs/b.hdf5", 1)
    assert len(list_held_out_names(directory)) == 1


@with_each_idle_value
def test_idle_start_key_of_an_earlier_release_decides_only_at_its_first_match(tmp_path, idle_value):
    open_legacy_site_with_an_idle_episode(tmp_path, idle_value)
    write_idle_episodes(tmp_path / "logs/c.hdf5", 5, 2, idle_value)
    assert len(list_held_out_names(tmp_path)) == 1


def test_returning_episode_with_the_start_of_another_held_out_episode_is_not_trained_on(tmp_path):
    write_idle_episodes(path := tmp_path / "absent.hdf5", 1, 2)
    open_legacy_site_with_an_idle_episode(tmp_path)
    path.rename(tmp_path / "logs/renamed.hdf5")
    returned_frames = read_sides(tmp_path / "logs", data_name="renamed.hdf5")[0]
    for _ in range(2):
        assert returned_frames.isdisjoint(read_sides(tmp_path)[0])
    with open_source(tmp_path) as source:
        assert returned_frames and source.held_out_episode_count == 1 and len(source.list_training_keys()) == 1
        assert "--assume equal_starts_are_new" in "".join(source.summarize_left_out())
    shutil.copytree(tmp_path / "logs", tmp_path / "other/logs")
    shutil.copy(tmp_path / HELD_OUT_FILE_NAME, tmp_path / "other")
    with open_source(tmp_path / "other", logs=LogOptions(held_out=("renamed.hdf5",))) as source:
        assert source.held_out_episode_count == 2
    assert returned_frames <= read_sides(tmp_path, logs=LogOptions(assume=("equal_starts_are_new",)))[0]


def write_growing_episodes(directory, prefix, frame_count, idle_frame_count=0, idle_value=1):
    """Replace the logs with the first `frame_count` frames of 20 episodes, in files named `prefix`_N."""
    shutil.rmtree(directory / "logs", ignore_errors=True)
    (directory / "logs").mkdir()
    for seed in range(20):
        generator = np.random.default_rng(seed)
        frames, actions = generator.integers(0, 256, (300, 4, 4, 3), np.uint8), generator.uniform(-1, 1, (300, 3))
        actions[:idle_frame_count] = idle_value
        with h5py.File(directory / f"logs/{prefix}_{seed}.hdf5", "w") as file:
            file["observations/images/top"], file["action"] = frames[:frame_count], actions[:frame_count]


@pytest.mark.parametrize(("frame_count", "idle_frame_count"), [(40, 0), (200, 30)])
@with_each_idle_value
def test_episodes_keep_their_side_when_they_grow_and_are_renamed(tmp_path, frame_count, idle_frame_count, idle_value):
    write_growing_episodes(tmp_path, "partial", frame_count, idle_frame_count, idle_value)
    expected_names = {name.replace("partial", "final") for name in list_held_out_names(tmp_path)}
    write_growing_episodes(tmp_path, "final", 300, idle_frame_count, idle_value)
    assert len(expected_names) == 2 and list_held_out_names(tmp_path) == expected_names


@pytest.mark.parametrize(
    ("frame_counts", "idle_frame_count"), [((10, 300), 0), ((20, 40, 300), 0), ((12, 100, 200, 300), 30)]
)
def test_short_episodes_keep_their_side_through_each_growth_and_rename(tmp_path, frame_counts, idle_frame_count):
    held_out_seeds = []
    for frame_count in frame_counts:
        write_growing_episodes(tmp_path, f"length{frame_count}", frame_count, idle_frame_count)
        held_out_seeds.append({name.partition("_")[2] for name in list_held_out_names(tmp_path)})
    assert len(held_out_seeds[0]) == 2 and held_out_seeds == held_out_seeds[:1] * len(frame_counts)


@pytest.mark.parametrize("episodes_per_scan", [1, 20])
def test_episodes_that_start_with_an_aborted_idle_episode_get_their_own_share(tmp_path, episodes_per_scan):
    write_random_logs(path := tmp_path / "logs/aborted.hdf5", 1, frame_count=10)
    for index in range(20 // episodes_per_scan + 1):
        if index:
            write_random_logs(path := tmp_path / f"logs/{index}.hdf5", episodes_per_scan, seed=index)
        with h5py.File(path, "a") as file:
            for episode in file["data"].values():
                episode["actions"][:10], episode["obs/top_image"][:10] = 1, 1
        with open_source(tmp_path) as source:
            held_out_count = source.held_out_episode_count
    assert held_out_count == 2


def test_held_out_file_of_a_split_bag_is_not_trained_on_after_a_missing_file_arrives(tmp_path):
    def write_file(bag_index, file_index):
        frame_ids = range(start := 300 * bag_index + 70 * file_index, start + 70)
        messages = list_image_messages(frame_ids, [100 * frame_id for frame_id in frame_ids])
        write_mcap(tmp_path / f"logs/bag{bag_index}", messages, f"run_{file_index}")

    options = LogOptions(action_field=("linear.x", "linear.y", "linear.z"))
    for bag_index in range(5):
        write_file(bag_index, 0)
    read_sides(tmp_path, logs=options)
    for bag_index in range(5):
        write_file(bag_index, 2)
    _, held_out_frames = read_sides(tmp_path, logs=options)
    for bag_index in range(5):
        write_file(bag_index, 1)
    assert not held_out_frames & read_sides(tmp_path, logs=options)[0]


BAG_OPTIONS = LogOptions(action_field=("linear.x", "linear.y", "linear.z"))


def write_bag_files(directory, bag_count, file_indices):
    """Leave each bag with the files `file_indices`, of 20 frames each. All bags have equal log times and commands."""
    for bag_index in range(bag_count):
        for file_index in range(4):
            path = directory / f"logs/bag{bag_index}/run_{file_index}.mcap"
            if file_index not in file_indices:
                path.unlink(missing_ok=True)
            elif not path.exists():
                frames = np.random.default_rng([bag_index, file_index]).integers(0, 256, (20, 4, 4, 3), np.uint8)
                commands = [build_twist(2000 * file_index + 100 * index + 10, 1) for index in range(20)]
                write_mcap(path.parent, [*list_images(frames, start_ms=2000 * file_index), *commands], path.stem)


@pytest.mark.parametrize(
    "scans",
    [
        [(0, 2), (0, 1, 2), (0, 1, 2), (0, 1, 2, 3), (0, 2, 3)],
        [(1,), (0, 1, 2)],
        [(0, 1, 2), (0, 2), (0, 1, 2)],
        [(0, 1), (1, 2), (2, 3)],
    ],
    ids=["middle file arrives", "outer files arrive", "middle file is absent", "oldest file is deleted"],
)
def test_frames_of_a_split_bag_keep_their_side_as_its_files_change(tmp_path, scans):
    all_training, all_held_out = set(), set()
    for file_indices in scans:
        write_bag_files(tmp_path, 10, file_indices)
        training, held_out = read_sides(tmp_path, logs=BAG_OPTIONS)
        all_training, all_held_out = all_training | training, all_held_out | held_out
        assert held_out and not all_training & all_held_out
        assert len(training | held_out) == open_logs(tmp_path / "logs").episodes.frame_counts.sum()


def test_parts_of_a_bag_keep_their_sides_when_an_option_joins_them(tmp_path):
    fields = write_paused_bags(tmp_path)
    expected_sides = read_sides(tmp_path, logs=LogOptions(action_field=fields, maximum_gap_ms=300))
    assert expected_sides[1] and read_sides(tmp_path, logs=BAG_OPTIONS) == expected_sides


@pytest.mark.parametrize("command_rows", [(0, 1, 2, 10), (8, 9, 10, 16)], ids=["anchor is kept", "anchor is dropped"])
def test_frames_keep_their_side_when_new_files_turn_the_action_topic_into_a_stream(tmp_path, command_rows):
    def write_files(file_index, is_stream):
        for bag_index in range(8):
            generator, start_ms = (
                np.random.default_rng([bag_index, file_index]),
                10**6 * bag_index + 12_000 * file_index,
            )
            messages = list_images(generator.integers(0, 256, (120, 4, 4, 3), np.uint8), start_ms=start_ms)
            rows = [row for row in range(120) if is_stream or row == 0 or row % 20 in command_rows]
            messages += [build_twist(start_ms + 100 * row, generator.uniform()) for row in rows]
            write_mcap(tmp_path / f"logs/bag{bag_index}", messages, f"run_{file_index}")

    write_files(0, is_stream=False)
    old_training, old_held_out = read_sides(tmp_path, logs=BAG_OPTIONS)
    assert open_logs(tmp_path / "logs").episode_count == 8
    write_files(1, is_stream=True)
    training, held_out = read_sides(tmp_path, logs=BAG_OPTIONS)
    assert open_logs(tmp_path / "logs").episode_count > 8 * 4
    assert held_out & old_held_out and not training & old_held_out and not held_out & old_training


def test_parts_without_a_confirming_frame_keep_their_side_when_they_are_selected_later(tmp_path):
    fields = write_paused_bags(tmp_path)
    names = list_held_out_names(tmp_path, logs=BAG_OPTIONS)
    for index in range(3):
        options = LogOptions(action_field=fields, maximum_gap_ms=300, episodes=(f"*:{index}",))
        assert list_held_out_names(tmp_path, logs=options) == {f"{name}:{index}" for name in names}


@pytest.mark.parametrize("is_file_renamed", [True, False])
def test_absent_episode_causes_a_rescan(tmp_path, is_file_renamed):
    write_random_logs(path := tmp_path / "logs/a.hdf5", 1)
    with closing(SiteLogs(tmp_path, SiteSettings(path.parent))) as logs:
        source = logs.select_stem(STEM, CONFIG)
        if is_file_renamed:
            path.rename(path.with_stem("b"))
        else:
            with h5py.File(path, "a") as file:
                file.move("data/demo_0", "data/demo_100")
        with pytest.raises(LogError):
            source.sample_episodes(10, 1, b"")
        logs.rescan_if_due()
        assert logs.select_stem(STEM).sample_episodes(10, 1, b"").episode_count == 10


def test_lock_of_a_writer_causes_no_rescan(tmp_path, monkeypatch):
    def raise_lock_error(*_, **__):
        raise BlockingIOError(errno.EAGAIN, "unable to lock file")

    write_random_logs(path := tmp_path / "logs/a.hdf5", 1)
    with open_source(tmp_path) as source:
        os.utime(path, (1, 1))
        monkeypatch.setattr(h5py, "File", raise_lock_error)
        with pytest.raises(LogError, match="unable to lock file"):
            source.sample_episodes(10, 1, b"")
        assert not source.has_changed_episodes
