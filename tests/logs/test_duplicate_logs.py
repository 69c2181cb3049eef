"""Logs in which most transitions are equal."""

from contextlib import closing

import h5py
import numpy as np
import pytest

from coframe.datasets import LogOptions, LogSource, open_logs
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.held_out import HeldOutSplit
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem


def test_repeated_fills_reach_the_distinct_transitions_among_cached_duplicates(tmp_path, monkeypatch):
    monkeypatch.setattr("coframe.datasets.source.MINIMUM_TRANSITION_COUNT", 1)
    generator, path = np.random.default_rng(0), tmp_path / "logs.hdf5"
    with h5py.File(path, "w") as file:
        for index in range(200):
            if index < 10:  # The other episodes are copies of the tenth.
                frames, actions = generator.integers(0, 256, (9, 4, 4, 3), np.uint8), generator.uniform(-1, 1, (9, 3))
            file[f"data/demo_{index}/obs/top_image"], file[f"data/demo_{index}/actions"] = frames, actions
    logs, cache = open_logs(path, LogOptions()), DiskCache(tmp_path / "features.sqlite", 1 << 30)
    with closing(LogSource(logs, create_stem(MODEL_PRESETS["small"]), feature_cache=cache)) as source:
        # One call reads at most 640 of the 1,600 transitions.
        counts = [source.fill_cache(80, bytes([index])) for index in range(3)]
    assert counts[0] < counts[-1] == 80


def write_episodes(directory, indices, distinct_count):
    """Each episode has 8 transitions. Those from `distinct_count` on are copies of the first."""
    for index in indices:
        generator = np.random.default_rng(index if index < distinct_count else 0)
        with h5py.File(directory / f"episode_{index}.hdf5", "w") as file:
            file["observations/images/top"] = generator.integers(0, 256, (9, 4, 4, 3), np.uint8)
            file["action"] = generator.uniform(-1, 1, (9, 3))


def create_source(directory, **options):
    return closing(LogSource(open_logs(directory, LogOptions()), create_stem(MODEL_PRESETS["small"]), **options))


def test_restarted_source_fills_its_buffer_from_cached_duplicates(tmp_path, monkeypatch):
    monkeypatch.setattr("coframe.datasets.source.MINIMUM_TRANSITION_COUNT", 1)
    write_episodes(tmp_path, range(200), 10)
    cache, counts = DiskCache(tmp_path / "features.sqlite", 1 << 30), []
    for index in range(4):
        with create_source(tmp_path, feature_cache=cache) as source:
            counts.append(source.fill_cache(80, bytes([index])))
    assert counts[0] < counts[-2] == counts[-1] == 80


@pytest.mark.parametrize("has_earlier_copies", [False, True])
def test_copies_do_not_count_toward_the_minimum_of_the_training_side(tmp_path, has_earlier_copies):
    split = HeldOutSplit(tmp_path / "held-out.safetensors", 64)
    write_episodes(tmp_path, range(10, 60), 10)
    if has_earlier_copies:
        with create_source(tmp_path, split=split) as source:
            assert source.held_out_episode_count == 0
    write_episodes(tmp_path, range(10), 10)
    with create_source(tmp_path, split=split) as source:
        assert (source.held_out_episode_count, source.fill_cache(80, b"")) == (1, 72)
