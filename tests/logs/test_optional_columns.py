"""Bags in which a joint that the pool does not use starts late or falls silent."""

import numpy as np
import pytest

from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.protocol.model_config import MODEL_PRESETS
from tests.logs.bag_writers import build_joint_state, list_images, write_mcap
from tests.logs.test_mixed_logs import POOL_CAMERA, match_site_logs, write_bag
from tests.logs.test_site_logs import open_source


@pytest.fixture(scope="module")
def stem(tmp_path_factory):
    write_bag(path := tmp_path_factory.mktemp("public"), "a")
    return read_public_data(open_logs(path, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


def write_bag_file(directory, bag_index=0, file_index=0, gripper_rows=(), tilt_rows=range(60)):
    """Each joint has its own publisher. Return the values of lift and tilt."""
    generator, start_ms = np.random.default_rng([bag_index, file_index]), 10**6 * bag_index + 6000 * file_index
    messages = list_images(generator.integers(0, 256, (60, 4, 4, 3), np.uint8), POOL_CAMERA, start_ms=start_ms)
    values = generator.uniform(-1, 1, (60, 3))
    for column, (joint, rows) in enumerate({"lift": range(60), "tilt": tilt_rows, "gripper": gripper_rows}.items()):
        messages += [build_joint_state(start_ms + 100 * row, {joint: values[row, column]}) for row in rows]
    write_mcap(directory / f"logs/bag{bag_index}", messages, f"run_{file_index}")
    return values[:, :2]


def list_frame_times(episodes):
    return [time for episode in episodes for time in episode.location[0].tolist()]


@pytest.mark.parametrize("gripper_rows", [range(40, 60), range(20), range(20, 35)])
def test_unused_joint_drops_no_frame_and_changes_no_complete_episode(tmp_path, stem, gripper_rows):
    expected_actions = write_bag_file(tmp_path, gripper_rows=gripper_rows)
    logs = match_site_logs(tmp_path, stem).logs
    episodes = sorted(logs.episodes, key=lambda episode: episode.location[0, 0])
    actions = [logs.read_vectors(episode, range(episode.frame_count)).actions for episode in episodes]
    np.testing.assert_array_equal(np.concatenate(actions), expected_actions)
    complete = open_logs(tmp_path).episodes
    assert logs.episodes.ids[0] == complete.ids[0] and list_frame_times(logs.episodes[:1]) == list_frame_times(complete)


@pytest.mark.parametrize(("tilt_rows", "expected_count"), [(range(20, 60), 40), (range(20), 25)])
def test_joint_of_the_pool_is_required_beside_an_unused_joint(tmp_path, stem, tilt_rows, expected_count):
    write_bag_file(tmp_path, gripper_rows=range(15, 30), tilt_rows=tilt_rows)
    assert match_site_logs(tmp_path, stem).logs.episodes.frame_counts.sum() == expected_count


def test_earlier_frames_keep_their_sides_when_an_unused_joint_appears(tmp_path, stem):
    sides = []
    for file_index, gripper_rows in enumerate([(), range(30, 60), range(20)]):
        for bag_index in range(8):
            write_bag_file(tmp_path, bag_index, file_index, gripper_rows)
        with open_source(tmp_path, stem) as source:
            masks = source.batch.is_held_out, source.batch.is_assigned & ~source.batch.is_held_out
            sides.append([set(list_frame_times(source.logs.episodes[mask])) for mask in masks])
    assert all(set() < first < second < third for first, second, third in zip(*sides, strict=True))
