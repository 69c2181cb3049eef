"""A site's caches on disk, and its held-out episodes."""

import os
import shutil
from contextlib import closing
from dataclasses import replace
from itertools import pairwise
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, discovery, episode_keys, hdf5, lerobot
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.ros import bag
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.genesis import create_open_config
from coframe.simulation.warehouse import create_stem
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.model_limits import compute_round_size
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import CACHE_DIRECTORY_NAME, open_site_logs
from coframe.site.site_logs import SiteLogs
from tests.logs import bag_writers, writers
from tests.logs.writers import write_random_logs

STEM, CONFIG = create_stem(MODEL_PRESETS["small"]), create_open_config(MODEL_PRESETS["small"], Recipe(local_steps=8))
BAG_MESSAGES = [*bag_writers.list_images(writers.create_frames(0, 20)), bag_writers.build_twist(0, 1)]


def open_source(directory, stem=STEM, min_transition_count=0, data_name="logs", **settings):
    policy = DisclosurePolicy(min_transition_count=min_transition_count)
    logs = SiteLogs(directory, SiteSettings(directory / data_name, disclosure=policy, thread_count=1, **settings))
    return closing(logs.select_stem(stem, CONFIG))


def collect_frames(episodes):
    return {frame.tobytes() for frame in episodes.frame_features.reshape(-1, STEM.feature_width)}


def read_sides(directory, **options):
    """Return the training frames and the held-out frames."""
    with open_source(directory, **options) as source:
        transitions = source.sample_transitions(source.fill_cache(10**6, b""), b"")
        training = {frame.tobytes() for frame in (*transitions.current, *transitions.next)}
        assert collect_frames(source.sample_episodes(10**6, 1, b"")) == training
        has_held_out = source.held_out_episode_count > 0
        return training, collect_frames(source.sample_held_out(10**6, 5, b"")) if has_held_out else set()


def write_split_bag(directory):
    bag_writers.write_split_bag(directory, BAG_MESSAGES)


def write_bag_with_metadata(directory):
    bag_writers.write_rosbag2(directory, BAG_MESSAGES, "MCAP")


@pytest.mark.parametrize(
    ("write_logs", "module", "function_name"),
    [
        (writers.write_aloha, hdf5, "index_recording"),
        (writers.write_lerobot_v2, lerobot, "index_recording"),
        (write_split_bag, bag, "_index_file"),
        (write_bag_with_metadata, discovery, "_read_bag_file_names"),
    ],
)
def test_restart_indexes_only_changed_recordings(tmp_path, monkeypatch, write_logs, module, function_name):
    def record_call(paths, *arguments, function=getattr(module, function_name)):  # noqa: B008
        indexed_paths.append(str(paths))
        return function(paths, *arguments)

    indexed_paths, settings = [], SiteSettings(tmp_path / "logs")
    for name in ("first", "second"):
        (settings.data / name).mkdir(parents=True)
        write_logs(settings.data / name)
    expected_counts = open_site_logs(tmp_path, settings).episodes.frame_counts.tolist()
    monkeypatch.setattr(module, function_name, record_call)
    logs = open_site_logs(tmp_path, settings)
    assert (logs.episodes.frame_counts.tolist(), indexed_paths) == (expected_counts, [])
    assert len(logs.read_frames(logs.episodes[0], 0, 5, (1, 1))[0]) == 5
    for path in (settings.data / "second").rglob("*"):
        os.utime(path, (1, 1))
    open_site_logs(tmp_path, settings)
    assert indexed_paths and all("second" in path for path in indexed_paths)


def test_restart_decodes_nothing_even_with_new_recordings(tmp_path, read_counts):
    write_random_logs(tmp_path / "logs/b.hdf5", 7, 1025)
    with open_source(tmp_path) as source:
        assert source.fill_cache(1024, b"first") == sum(read_counts) == 1024
    write_random_logs(tmp_path / "logs/a.hdf5", 7, 1025, seed=1)
    with open_source(tmp_path) as source:
        assert source.fill_cache(1024, b"second") == sum(read_counts) == 1024


@pytest.mark.parametrize("change", ["file", "stem", "options"])
def test_features_are_computed_again_after_a_change(tmp_path, change):
    def sample_features(**options):
        with open_source(tmp_path, **options) as source:
            episodes = source.sample_episodes(100, 1, b"")
            return episodes.frame_features.tobytes(), episodes.action_features.tobytes()

    write_random_logs(path := tmp_path / "logs/a.hdf5", 2)
    before, options = sample_features(), {}
    if change == "file":  # The same size and modification time, as after `cp -p`.
        status = path.stat()
        write_random_logs(path, 2, seed=1)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    elif change == "stem":
        options["stem"] = replace(STEM, frame_bias=STEM.frame_bias + 1000)
    else:
        options["logs"] = LogOptions(action_scale={"*": -1})
    after = sample_features(**options)
    shutil.rmtree(tmp_path / CACHE_DIRECTORY_NAME)
    assert before != after == sample_features(**options)


def test_caches_stay_within_the_disk_space_that_a_round_leaves(tmp_path):
    write_random_logs(tmp_path / "logs/a.hdf5", 7, 1025)
    for free_size in (1_500_000, 400_000):
        with open_source(tmp_path, max_disk_gb=(2 * compute_round_size(CONFIG) + free_size) / 1e9) as source:
            assert source.fill_cache(7168, b"") == 7168
        paths = list((tmp_path / CACHE_DIRECTORY_NAME).iterdir())
        assert 0.8 * free_size < sum(path.stat().st_size for path in paths) <= free_size
        assert all(path.stat().st_mode & 0o077 == 0 for path in paths)


def test_restart_with_the_large_preset_and_the_default_disk_limit_decodes_nothing(tmp_path, monkeypatch, read_counts):
    round_size = compute_round_size(create_open_config(MODEL_PRESETS["large"], Recipe()))
    monkeypatch.setattr("coframe.site.site_logs.compute_round_size", lambda _: round_size)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=10**10))
    write_random_logs(tmp_path / "logs/a.hdf5", 2)
    for expects_reads in (True, False):
        read_counts.clear()
        with open_source(tmp_path) as source:
            assert (source.fill_cache(58, b""), bool(read_counts)) == (58, expects_reads)


@pytest.mark.parametrize("position", [0, 0.3, 0.6, 0.9])
def test_corrupt_cache_gives_the_right_values_and_recovers(tmp_path, position):
    def count_misses():
        cache, misses = DiskCache(path, 10**6), []
        for key, value in values.items():
            assert cache.load_or_compute(key, b"", lambda value=value: misses.append(value) or value) == value
        return len(misses)

    path, values = tmp_path / "cache.sqlite", {bytes([key]): np.random.default_rng(key).bytes(9000) for key in range(9)}
    assert (count_misses(), count_misses()) == (9, 0)
    with path.open("r+b") as file:
        file.seek(int(position * path.stat().st_size))
        file.write(b"\x55" * 5000)
    assert count_misses() > 0
    count_misses()
    assert count_misses() == 0


def test_episodes_keep_their_side_across_restarts_new_recordings_and_a_move(tmp_path):
    write_random_logs(tmp_path / "logs/0.hdf5", 7)
    training, held_out = read_sides(tmp_path)
    assert (len(training), held_out) == (7 * 30, set())
    for seed, (new_count, held_out_count) in enumerate([(1, 1), (12, 2), (30, 5)], 1):
        write_random_logs(tmp_path / f"logs/{seed}.hdf5", new_count, seed=seed)
        previous, (training, held_out) = (training, held_out), read_sides(tmp_path)
        assert training >= previous[0] and held_out >= previous[1] and training.isdisjoint(held_out)
        assert len(held_out) == 30 * held_out_count
    (tmp_path / "logs").rename(tmp_path / "moved")
    assert read_sides(tmp_path, data_name="moved") == (training, held_out)


def test_episodes_keep_their_side_when_renamed_copied_or_renumbered(tmp_path):
    paths = [tmp_path / f"logs/{index}.hdf5" for index in range(21)]
    for seed, path in enumerate(paths[1:]):
        write_random_logs(path, 1, seed=seed)
    sides = read_sides(tmp_path)
    assert len(sides[1]) == 2 * 30
    for previous, path in pairwise(paths):  # As when a tool deletes an episode.
        path.rename(previous)
    assert read_sides(tmp_path) == sides
    shutil.copytree(tmp_path / "logs", tmp_path / "copy")
    (tmp_path / "copy").rename(tmp_path / "logs/copy")
    assert read_sides(tmp_path) == sides
    for path in paths[:-1]:
        path.unlink()
    assert read_sides(tmp_path) == sides


def test_copy_that_is_unreadable_while_it_is_indexed_is_not_trained_on(tmp_path, monkeypatch):
    def fail_in_the_copy(episode, episode_id, compute_key=episode_keys._compute_content_key, **options):
        with monkeypatch.context() as patches:
            patches.setattr(type(episode.source.reader), "read_images", raise_log_error)
            return compute_key(episode, episode_id, **options)

    def raise_log_error(*_):
        raise LogError("the video is truncated")

    write_random_logs(tmp_path / "logs/a.hdf5", 20)
    sides = read_sides(tmp_path)
    shutil.copy(tmp_path / "logs/a.hdf5", tmp_path / "logs/copy.hdf5")
    with monkeypatch.context() as patches:
        patches.setattr(episode_keys, "_compute_content_key", fail_in_the_copy)
        assert read_sides(tmp_path) == sides
    assert read_sides(tmp_path) == sides


@pytest.mark.parametrize("change", ["encoded again", "cut at its start"])
def test_renamed_and_edited_episode_stays_held_out(tmp_path, change):
    write_random_logs(tmp_path / "logs/a.hdf5", 20)
    read_sides(tmp_path)
    with h5py.File(tmp_path / "logs/a.hdf5") as source, h5py.File(tmp_path / "logs/b.hdf5", "w") as target:
        for name, episode in source["data"].items():
            rows = slice(3 * (change == "cut at its start"), None)
            target[f"data/{name}/actions"] = episode["actions"][rows]
            target[f"data/{name}/obs/top_image"] = episode["obs/top_image"][rows] ^ (change == "encoded again")
    with open_source(tmp_path) as log_source:
        names = [episode.name for episode in log_source.logs.episodes[log_source.batch.is_held_out]]
    assert (len(names), len(set(names))) == (4, 2)


def test_new_copies_of_one_recording_get_one_side(tmp_path):
    for name in ("a", "b"):
        write_random_logs(tmp_path / f"logs/{name}.hdf5", 20)
    training, held_out = read_sides(tmp_path)
    assert (len(training), len(held_out)) == (18 * 30, 2 * 30)


def test_episodes_held_out_below_the_minimum_are_released_to_reach_it(tmp_path):
    write_random_logs(tmp_path / "logs/a.hdf5", 20)
    sides = read_sides(tmp_path, min_transition_count=600)
    assert len(sides[1]) == 2 * 30 and read_sides(tmp_path, min_transition_count=600) == sides
    write_random_logs(tmp_path / "logs/b.hdf5", 1, seed=1)
    training, held_out = read_sides(tmp_path, min_transition_count=600)
    assert (len(training), len(held_out)) == (21 * 30, 0)
    write_random_logs(tmp_path / "logs/c.hdf5", 10, seed=2)
    held_out = read_sides(tmp_path, min_transition_count=600)[1]
    assert len(held_out) == 3 * 30 and held_out.isdisjoint(training)
    assert read_sides(tmp_path, min_transition_count=10_000)[1] == held_out


@pytest.mark.parametrize("minimum", [2000, 10_000])
def test_reencoded_copy_of_a_provisionally_held_out_episode_gets_its_side(tmp_path, minimum):
    write_random_logs(tmp_path / "logs/a.hdf5", 20, frame_count=70)
    assert len(read_sides(tmp_path, min_transition_count=minimum)[1]) == 2 * 70
    with h5py.File(shutil.copy(tmp_path / "logs/a.hdf5", tmp_path / "logs/b.hdf5"), "a") as file:
        for demo in file["data"].values():
            for images in demo["obs"].values():
                images[:] = images[:] ^ 1
    with open_source(tmp_path, min_transition_count=minimum) as source:
        names = [episode.name for episode in source.logs.episodes[source.batch.is_held_out]]
    assert len(names) == 4 and names[:2] == names[2:]


@pytest.mark.parametrize(("minimum", "held_out_count"), [(470, 2), (500, 1), (580, 0), (600, 2)])
def test_held_out_episodes_do_not_count_and_never_cost_the_minimum(tmp_path, minimum, held_out_count):
    write_random_logs(tmp_path / "logs/a.hdf5", 20)
    with open_source(tmp_path, min_transition_count=minimum) as source:
        assert source.held_out_episode_count == held_out_count
        assert source.fill_cache(1000, b"") == source.transition_count == 29 * (20 - held_out_count)
        if held_out_count == 0:
            with pytest.raises(LogError, match="has no held-out episode"):
                source.sample_held_out(10, 1, b"")
