import time
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, LogSource, open_logs, read_public_data
from coframe.datasets.source import MINIMUM_TRANSITION_COUNT
from coframe.model.stem import Stem
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import create_stem
from tests.logs import writers
from tests.logs.writers import write_random_logs

SMALL = MODEL_PRESETS["small"]
# The first action features are the episode and twice the frame index.
STEM = replace(
    create_stem(SMALL), action_scale=np.array([1, 2, 1], np.float32), action_projection=np.eye(3, 16, dtype=np.int16)
)


@pytest.mark.parametrize("stride", [1, 4])
def test_transitions_stay_within_episodes_and_cover_them_evenly(tmp_path, stride):
    lengths = (60, 1, 9, 4)
    writers.write_robomimic(tmp_path, lengths)
    expected_count = sum(max(0, length - stride) for length in lengths)
    source = LogSource(open_logs(tmp_path), replace(STEM, frame_stride=stride))
    transitions = source.sample_transitions(3 * expected_count, b"seed")
    assert np.unique(transitions.transition_ids, return_counts=True)[1].tolist() == [3] * expected_count
    features = [STEM.compute_frame_features(writers.create_frames(*item)) for item in enumerate(lengths)]
    for row, (episode, doubled_mean_index) in enumerate(transitions.actions[:, :2]):
        index = (doubled_mean_index - (stride - 1)) // 2
        np.testing.assert_array_equal(transitions.current[row], features[episode][index])
        np.testing.assert_array_equal(transitions.next[row], features[episode][index + stride])


@pytest.mark.parametrize("episode_count", [24, 120])
def test_decoding_and_memory_do_not_grow_with_the_logs(tmp_path, read_counts, episode_count):
    write_random_logs(tmp_path / "logs.hdf5", episode_count, 257)
    with closing(LogSource(open_logs(tmp_path), STEM, cache_bytes=1 << 20)) as source:
        seen_ids = set()
        for round_index in range(3):
            seen_ids.update(source.sample_transitions(MINIMUM_TRANSITION_COUNT, bytes([round_index])).transition_ids)
            source.wait_for_refill()
            assert sum(read_counts) <= (round_index + 2) * MINIMUM_TRANSITION_COUNT
            assert source.cached_bytes <= 1 << 20
    assert len(seen_ids) > 1.5 * MINIMUM_TRANSITION_COUNT


def test_eviction_never_leaves_fewer_transitions_than_were_required(tmp_path):
    write_random_logs(tmp_path / "logs.hdf5", 300, 21)
    with closing(LogSource(open_logs(tmp_path), STEM, cache_bytes=1, thread_count=3)) as source:
        assert 2000 <= source.fill_cache(2000, b"") < 2020
        for round_index in range(3):
            assert len(set(source.sample_transitions(2000, bytes([round_index])).transition_ids)) == 2000
            source.wait_for_refill()


def test_copies_of_a_recording_count_once(tmp_path):
    for name in "abc":
        write_random_logs(tmp_path / f"{name}.hdf5", 2, 101)
    with closing(LogSource(open_logs(tmp_path), STEM)) as source:
        assert (source.transition_count, source.fill_cache(600, b"")) == (600, 200)


def test_refill_waits_while_it_is_suspended(tmp_path):
    writers.write_robomimic(tmp_path, (65,) * 4)
    with closing(LogSource(open_logs(tmp_path), STEM)) as source:
        with source.suspend_refill():
            source.sample_transitions(64, b"first")
            clip_size = source.cached_bytes
            time.sleep(0.3)
            assert source.cached_bytes == clip_size
        source.wait_for_refill()
        assert source.cached_bytes == 2 * clip_size
        with source.suspend_refill():
            source.sample_transitions(64, b"second")
            assert len(set(source.sample_transitions(256, b"third").transition_ids)) == 256


def test_file_that_breaks_after_indexing_is_skipped(tmp_path):
    writers.write_aloha(tmp_path)
    logs = open_logs(tmp_path)
    (tmp_path / "episode_0.hdf5").write_bytes(b"corrupt")
    with closing(LogSource(logs, STEM)) as source:
        assert set(source.sample_transitions(64, b"").actions[:, 0]) == {1, 2}
    for path in tmp_path.iterdir():
        path.unlink()
    with pytest.raises(LogError, match=r"can be read: .*episode_\d\.hdf5"):
        LogSource(logs, STEM).sample_transitions(64, b"")


def test_windows_are_consecutive_steps(tmp_path):
    writers.write_aloha(tmp_path, (60, 10, 11))
    windows = LogSource(open_logs(tmp_path, LogOptions(frame_stride=2)), STEM).sample_episodes(100, 5, b"")
    assert windows.frame_features.shape == (51, 6, 256)
    assert (np.diff(windows.action_features[:, :, :2], axis=1) == [0, 4]).all()


def test_logs_that_do_not_fit_the_pool_are_refused(tmp_path):
    writers.write_aloha(tmp_path, (5,))
    with pytest.raises(LogError, match="has 5 frames, expected at least 9"):
        LogSource(open_logs(tmp_path), replace(STEM, frame_stride=8))
    with pytest.raises(LogError, match="has width 14, but the pool expects width 3"):
        LogSource(open_logs(tmp_path, LogOptions(action="qpos", assume=("zero_rows_are_recorded",))), STEM)


def test_public_data_has_a_stem_that_fits_it(tmp_path):
    writers.write_robomimic(tmp_path)
    model, stem, episodes = read_public_data(open_logs(tmp_path, LogOptions(frame_stride=2)), SMALL)
    assert (model, episodes.action_features.shape) == (SMALL, (60 + 10, 5, 16))
    assert episodes.frame_features.std() == pytest.approx(256, rel=0.2)
    # One of the three actions is constant.
    assert 100 < episodes.action_features.std() < 256
    assert Stem.from_tensors(stem.to_tensors()).frame_stride == 2
