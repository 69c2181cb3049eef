"""Logs in which most transitions are equal."""

from contextlib import closing

import h5py
import numpy as np

from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem
from coframe.site.logs import LogOptions, LogSource, open_logs
from coframe.site.logs.disk_cache import DiskCache


def test_repeated_fills_reach_the_distinct_transitions_among_cached_duplicates(tmp_path, monkeypatch):
    monkeypatch.setattr("coframe.site.logs.source.MINIMUM_TRANSITION_COUNT", 1)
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
