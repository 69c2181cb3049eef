"""Release 0.5.0 read clocks as columns, so they are part of the hash that decides a sampled episode's side."""

import json
import os
import shutil

import numpy as np

from coframe.datasets import LogOptions, open_logs, read_public_data, tabular
from coframe.site.manifest import read_manifest
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import CACHE_DIRECTORY_NAME
from coframe.site.site_logs import SiteLogs
from tests.logs import two_arms, writers
from tests.logs.test_large_logs import ARMS_OPTIONS, RECORDING_TIME_S, lower_limits
from tests.logs.test_site_logs import CONFIG


def test_upgrade_holds_out_no_training_episode_whose_action_has_an_unused_clock(tmp_path, monkeypatch):
    def read_sides():
        logs = SiteLogs(tmp_path, SiteSettings(tmp_path / "logs", logs=LogOptions(camera="top"), thread_count=1), True)
        source = logs.select_stem(stem, CONFIG)
        logs.close()
        names = np.array([episode.name for episode in source.logs.episodes])
        assert not source.logs.listing.is_complete
        return set(names[~source.batch.is_held_out]), set(names[source.batch.is_held_out])

    public_path = two_arms.write_logs(tmp_path / "public", range(4))
    stem = read_public_data(open_logs(public_path, ARMS_OPTIONS), CONFIG.model)[1]
    episodes = [two_arms.create_episode(seed, 30) for seed in range(100)]
    episodes = [{"top": item["top"], "action": np.c_[item["action"], np.arange(30)]} for item in episodes]
    writers.write_lerobot_episodes(tmp_path / "logs", episodes, {"action": [*two_arms.JOINTS, "sequence"]}, 30)
    info_path = tmp_path / "logs/meta/info.json"
    info_path.write_text(json.dumps(json.loads(info_path.read_text()) | {"total_episodes": 100}))
    os.utime(info_path, (RECORDING_TIME_S,) * 2)
    lower_limits(monkeypatch, 90)
    with monkeypatch.context() as patch:
        patch.setattr(tabular, "find_clock_labels", lambda *_: [])
        training_names, held_out_names = read_sides()
    assert "sequence" in read_manifest(tmp_path).layout.actions.logged_names and held_out_names
    shutil.rmtree(tmp_path / CACHE_DIRECTORY_NAME)
    assert read_sides() == (training_names, held_out_names)
