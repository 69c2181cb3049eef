"""Held-out episodes among copies that have another name and other pixels, but equal actions."""

import h5py
import numpy as np
import pytest

from tests.logs.test_changed_logs import list_held_out_names, write_legacy_sides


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


def test_runs_of_one_script_are_not_copies(tmp_path):
    write_episodes(tmp_path, range(2), script_seed=0)
    assert list_held_out_seeds(tmp_path) == []
    write_episodes(tmp_path, range(2, 30), script_seed=0)
    assert len(list_held_out_seeds(tmp_path)) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its hashes differ as those of another run do")
def test_copy_of_a_scripted_training_episode_is_not_held_out(tmp_path):
    write_episodes(tmp_path, range(7), script_seed=0)
    list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(7), 1, script_seed=0)
    assert list_held_out_seeds(tmp_path) == []


def test_copy_of_a_held_out_episode_with_discrete_actions_is_held_out(tmp_path):
    write_episodes(tmp_path, range(10), has_discrete_actions=True)
    seeds = list_held_out_seeds(tmp_path)
    write_episodes(tmp_path, range(10), 1, has_discrete_actions=True)
    assert len(seeds) == 2 and list_held_out_seeds(tmp_path) == sorted(2 * seeds)
