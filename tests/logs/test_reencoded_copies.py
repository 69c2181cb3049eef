"""Held-out episodes among copies that have another name and other pixels, but equal actions."""

import os
import time
from contextlib import closing

import h5py
import numpy as np
import pytest
import safetensors.numpy

from coframe.datasets import LogError, LogOptions, MismatchError, episode_keys, open_logs
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from coframe.site.state import HistoryEntry, SiteStore
from tests.logs.test_changed_logs import list_held_out_names, write_legacy_sides
from tests.logs.test_site_logs import open_source


def write_episodes(directory, seeds, encoding=0, has_discrete_actions=False, script_seed=None, first_row=0):
    """Each `encoding` changes the low bits of the pixels. With `script_seed`, all episodes have equal actions."""
    (directory / "logs").mkdir(exist_ok=True)
    for seed in seeds:
        frames = np.random.default_rng([0, seed]).integers(0, 256, (70, 4, 4, 3), np.uint8)
        actions = np.random.default_rng([1, seed if script_seed is None else script_seed]).uniform(-1, 1, (70, 3))
        with h5py.File(directory / f"logs/{seed}_{encoding}.hdf5", "w") as file:
            file["observations/images/top"] = frames[first_row:] ^ encoding
            file["action"] = (np.sign(actions) if has_discrete_actions else actions)[first_row:]


def list_held_out_seeds(directory):
    """Return the seed of each held-out episode, once for each of its encodings."""
    return sorted(int(name.partition("_")[0]) for name in list_held_out_names(directory))


@pytest.mark.parametrize("is_original_deleted", [False, True])
@pytest.mark.parametrize(
    ("has_discrete_actions", "first_row"), [(False, 0), (True, 0), (False, 5)], ids=["continuous", "discrete", "cut"]
)
def test_copy_of_a_training_episode_is_not_held_out(tmp_path, is_original_deleted, has_discrete_actions, first_row):
    write_episodes(tmp_path, range(7), has_discrete_actions=has_discrete_actions)
    assert list_held_out_seeds(tmp_path) == []
    if is_original_deleted:
        for path in (tmp_path / "logs").iterdir():
            path.unlink()
    for encoding in (1, 2):
        write_episodes(tmp_path, range(7), encoding, has_discrete_actions, first_row=first_row)
    assert list_held_out_seeds(tmp_path) == []
    write_episodes(tmp_path, [7, 8], has_discrete_actions=has_discrete_actions)
    assert list_held_out_seeds(tmp_path) == [7, 8]


@pytest.mark.parametrize("encoding_count", [2, 3])
def test_copies_that_arrive_together_get_one_side(tmp_path, encoding_count):
    for encoding in range(encoding_count):
        write_episodes(tmp_path, range(20), encoding)
    assert np.unique(list_held_out_seeds(tmp_path), return_counts=True)[1].tolist() == [encoding_count] * 2


def test_copies_at_the_first_start_after_an_upgrade_get_the_side_of_their_original(tmp_path):
    write_episodes(tmp_path, range(20))
    write_legacy_sides(tmp_path, {"3_0"})
    write_episodes(tmp_path, range(20), 1)
    assert list_held_out_names(tmp_path) == {"3_0", "3_1"}


def test_runs_of_one_script_are_held_out_only_by_name(tmp_path):
    write_episodes(tmp_path, range(2), script_seed=0)
    assert list_held_out_seeds(tmp_path) == []
    write_episodes(tmp_path, range(2, 30), script_seed=0)
    assert list_held_out_seeds(tmp_path) == []
    assert list_held_out_names(tmp_path, logs=LogOptions(held_out=("3_0", "2[01]_*"))) == {"3_0", "20_0", "21_0"}


@pytest.mark.parametrize("pattern", ["test", "test/", "test/*.hdf5", "{directory}/logs/test"])
def test_named_directory_and_its_copies_are_the_only_held_out_episodes(tmp_path, pattern):
    write_episodes(tmp_path, [3, 4])
    (tmp_path / "logs").rename(tmp_path / "test")
    write_episodes(tmp_path, range(4, 30), 1)
    (tmp_path / "test").rename(tmp_path / "logs/test")
    options = LogOptions(held_out=(pattern.format(directory=tmp_path),))
    for _ in range(2):
        assert list_held_out_names(tmp_path, logs=options) == {"3_0", "4_0", "4_1"}


def test_held_out_name_without_an_episode_is_refused_at_first_and_named_later(tmp_path):
    write_episodes(tmp_path, range(4))
    with pytest.raises(MismatchError, match="`held_out` has 9_0"):
        list_held_out_names(tmp_path, logs=LogOptions(held_out=("3_0", "9_0")))
    options = LogOptions(held_out=("2_0", "3_0"))
    assert list_held_out_names(tmp_path, logs=options) == {"2_0", "3_0"}
    (tmp_path / "logs/3_0.hdf5").unlink()
    with open_source(tmp_path, logs=options) as source:
        assert "`held_out` has 3_0" in source.logs.findings.summarize_left_out()[0]


def test_copy_of_a_scripted_training_episode_is_not_held_out(tmp_path):
    write_episodes(tmp_path, range(7), script_seed=0)
    list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(7), 1, script_seed=0)
    assert list_held_out_seeds(tmp_path) == []


def test_copy_of_a_scripted_held_out_episode_is_not_trained_on(tmp_path):
    write_episodes(tmp_path, range(10))
    seed = list_held_out_seeds(tmp_path)[0]
    write_episodes(tmp_path, range(10, 15), script_seed=seed)  # Further runs of that episode's script.
    write_episodes(tmp_path, [seed, 10], 1, script_seed=seed)
    assert list_training_names(tmp_path).isdisjoint({f"{seed}_0", f"{seed}_1", "10_0", "10_1"})


def test_no_copy_among_runs_of_one_script_gets_the_other_side(tmp_path):
    write_episodes(tmp_path, range(10), script_seed=0)
    seeds = list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(10), 1, script_seed=0)
    assert list_held_out_seeds(tmp_path) == sorted(2 * seeds)


@pytest.mark.parametrize("episode_count", [7, 10], ids=["only training", "both sides"])
@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_copies_with_rounded_actions_get_the_side_of_their_original(tmp_path, episode_count, dtype):
    write_episodes(tmp_path, range(episode_count))
    seeds = list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(episode_count), 1)
    for path in tmp_path.glob("logs/*_1.hdf5"):
        with h5py.File(path, "a") as file:
            file["action"] = file.pop("action")[:].astype(dtype)
    assert list_held_out_seeds(tmp_path) == sorted(2 * seeds)


def test_copy_of_a_held_out_episode_with_discrete_actions_is_held_out(tmp_path):
    write_episodes(tmp_path, range(10), has_discrete_actions=True)
    seeds = list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(10), 1, has_discrete_actions=True)
    assert len(seeds) == 2 and list_held_out_seeds(tmp_path) == sorted(2 * seeds)


def write_legacy_site(directory, seeds=range(10), **options):
    """Store the ids and the content keys as release 0.3.0 does, for episodes of which 3_0 is held out."""
    write_episodes(directory, seeds, **options)
    episodes = open_logs(directory / "logs").episodes
    keys = np.stack([episodes.ids, episode_keys.compute_content_keys(episodes, 1)[0]["start"]], 1)
    is_held_out = np.array([episode.name == "3_0" for episode in episodes])
    sides = {"training": keys[~is_held_out].ravel(), "held_out": keys[is_held_out].ravel()}
    (directory / HELD_OUT_FILE_NAME).write_bytes(safetensors.numpy.save(sides))
    for path in (*directory.glob("logs/*"), directory / HELD_OUT_FILE_NAME):
        os.utime(path, (int(time.time()) - 60,) * 2)


def renumber_episodes(directory):
    """Rename each original to old_N, and give its re-encoded copy the name of episode N - 1."""
    for seed in range(10):
        (directory / f"logs/{seed}_0.hdf5").rename(directory / f"logs/old_{seed}.hdf5")
    write_episodes(directory, range(1, 10), 1)
    for seed in range(1, 10):
        (directory / f"logs/{seed}_1.hdf5").rename(directory / f"logs/{seed - 1}_0.hdf5")


def list_training_names(directory):
    with open_source(directory) as source:
        return {episode.name for episode in source.logs.episodes[source.batch.is_assigned & ~source.batch.is_held_out]}


def test_copy_of_a_held_out_episode_under_a_training_name_is_not_trained_on_after_an_upgrade(tmp_path):
    write_legacy_site(tmp_path)
    renumber_episodes(tmp_path)
    expected_names = {path.stem for path in (tmp_path / "logs").iterdir()} - {"old_3", "2_0", "3_0"}
    for _ in range(2):
        assert list_training_names(tmp_path) == expected_names and list_held_out_names(tmp_path) == {"old_3"}


@pytest.mark.parametrize("reencoded_name", ["3_0", "4_0"])
def test_reencoded_run_with_the_actions_of_the_other_side_does_not_change_sides(tmp_path, reencoded_name):
    write_legacy_site(tmp_path, seeds=(3, 4), script_seed=0)
    write_episodes(tmp_path, [5])
    with h5py.File(tmp_path / f"logs/{reencoded_name}.hdf5", "a") as file:
        file["observations/images/top"][:] ^= 1
    for _ in range(2):
        assert "4_0" not in list_held_out_names(tmp_path) and "3_0" not in list_training_names(tmp_path)
    with open_source(tmp_path) as source:
        assert f"one is {reencoded_name} of" in source.adjustments[-1]


def test_copy_of_a_training_episode_under_a_held_out_name_is_not_held_out_after_an_upgrade(tmp_path):
    write_legacy_site(tmp_path)
    renumber_episodes(tmp_path)
    assert "3_0" not in list_held_out_names(tmp_path)


def test_reencoded_runs_of_a_script_keep_the_sides_of_their_names_after_an_upgrade(tmp_path):
    write_legacy_site(tmp_path, script_seed=0)
    for path in set((tmp_path / "logs").iterdir()) - {tmp_path / "logs/3_0.hdf5"}:
        with h5py.File(path, "a") as file:
            file["observations/images/top"][:] ^= 1
    assert list_held_out_names(tmp_path) == {"3_0"}


def test_renumbered_copy_of_a_deleted_held_out_episode_is_not_trained_on_after_an_upgrade(tmp_path):
    write_legacy_site(tmp_path)
    renumber_episodes(tmp_path)
    for path in tmp_path.glob("logs/old_*"):
        path.unlink()
    for _ in range(2):
        with pytest.raises(LogError, match=r"has no episode to train on.*--assume episodes_keep_their_names"):
            open_source(tmp_path)
    write_episodes(tmp_path, [20])
    assert list_training_names(tmp_path) == {"20_0"} and not list_held_out_names(tmp_path)


def test_renumbered_copy_is_not_trained_on_after_the_site_directory_was_copied(tmp_path):
    write_legacy_site(tmp_path)
    ended_at_ms = int(1000 * (tmp_path / HELD_OUT_FILE_NAME).stat().st_mtime) + 1
    with closing(SiteStore(tmp_path)) as store:
        store.append_history(HistoryEntry(1, ended_at_ms, None, None, None, None))
    renumber_episodes(tmp_path)
    for path in tmp_path.glob("logs/old_*"):
        path.unlink()
    os.utime(tmp_path / HELD_OUT_FILE_NAME, (time.time() + 60,) * 2)
    with pytest.raises(LogError, match="--assume episodes_keep_their_names"):
        open_source(tmp_path)


def test_reencoded_episodes_get_the_sides_of_their_names_once_the_operator_confirms_them(tmp_path):
    write_legacy_site(tmp_path)
    for path in tmp_path.glob("logs/*"):
        with h5py.File(path, "a") as file:
            file["observations/images/top"][:] ^= 1
    with pytest.raises(LogError, match="episodes_keep_their_names"):
        open_source(tmp_path)
    assert list_held_out_names(tmp_path, logs=LogOptions(assume=("episodes_keep_their_names",))) == {"3_0"}
    assert list_held_out_names(tmp_path) == {"3_0"} and len(list_training_names(tmp_path)) == 9


def test_unchanged_files_that_are_read_differently_keep_the_sides_of_their_names(tmp_path):
    write_episodes(tmp_path, range(10))
    write_legacy_sides(tmp_path, {"3_0"})
    assert list_held_out_names(tmp_path) == {"3_0"} and len(list_training_names(tmp_path)) == 9
