"""The difference between a site's scenes leaves its training examples, and the robot's motion stays."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from coframe.model.data import Episodes, EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes
from coframe.site.contributor import TrainingJob
from coframe.site.declaration import load_settings
from coframe.site.log_contributor import LogContributor
from coframe.site.scene_differences import SAMPLE_COUNT, remove_scene_differences
from tests.site.conftest import MODEL

STEM, EPISODE_COUNT = create_stem(MODEL), SAMPLE_COUNT // 8


def create_source(scene_count):
    return EpisodeSource(generate_mixed_episodes(STEM, range(scene_count), EPISODE_COUNT // scene_count))


def sample_transitions(scene_count, count=SAMPLE_COUNT):
    return create_source(scene_count).sample_transitions(count, b"")


def measure_scene_distance(transitions, period=2):
    """Return the distance between the mean frames of two scenes, of which one has each ``period``-th episode."""
    is_first = transitions.transition_ids // 8 % period == 0
    return np.linalg.norm(transitions.current[is_first].mean(axis=0) - transitions.current[~is_first].mean(axis=0))


def test_site_trains_without_the_difference_of_its_two_scenes(pool, pool_assets, site_directory):
    config = structs.replace(
        pool.config, recipe=structs.replace(pool.config.recipe, local_steps=SAMPLE_COUNT // BATCH_SIZE)
    )
    job = TrainingJob(pool.open_round(), config, pool_assets, initialize_weights(MODEL, 1), b"", b"", site_directory)
    with closing(LogContributor(site_directory, load_settings(site_directory))) as contributor:
        contributor.source = create_source(2)
        examples = contributor.sample_transitions(job)
    assert measure_scene_distance(examples) < 0.15 * measure_scene_distance(sample_transitions(2))


@pytest.mark.parametrize(
    "period", [2, pytest.param(32, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is rare"))]
)
def test_second_scene_in_one_episode_of_a_period_is_removed(period):
    episodes = generate_mixed_episodes(STEM, range(2), EPISODE_COUNT)
    indices = 2 * np.arange(EPISODE_COUNT) + (np.arange(EPISODE_COUNT) % period == 0)
    source = EpisodeSource(Episodes(episodes.frame_features[indices], episodes.action_features[indices]))
    before = source.sample_transitions(SAMPLE_COUNT, b"")
    after = remove_scene_differences(STEM, before)
    assert measure_scene_distance(after, period) < 0.15 * measure_scene_distance(before, period)


def test_projection_keeps_the_changes_and_the_state():
    stem = replace(STEM, frame_projection=np.where(np.arange(MODEL.feature_width) < 192, STEM.frame_projection, 0))
    before = sample_transitions(2)
    after = remove_scene_differences(stem, before)
    assert not np.array_equal(after.current, before.current)
    assert np.array_equal(after.current[:, 192:], before.current[:, 192:])
    expected, actual = (np.float32(item.next - item.current) for item in (before, after))
    assert np.square(actual - expected).sum() < 0.02 * np.square(expected).sum()


@pytest.mark.parametrize("motion_share", [1, 0.1, 0])
def test_one_scene_is_unchanged_however_slowly_its_robot_moves(motion_share):
    transitions = sample_transitions(1)
    changes = np.int16(np.rint(motion_share * (transitions.next - transitions.current)))
    transitions = replace(transitions, next=transitions.current + changes)
    assert remove_scene_differences(STEM, transitions) is transitions


def test_sample_with_few_distinct_transitions_is_unchanged():
    transitions = sample_transitions(2)
    transitions = replace(transitions, transition_ids=transitions.transition_ids // 2)
    assert remove_scene_differences(STEM, transitions) is transitions
