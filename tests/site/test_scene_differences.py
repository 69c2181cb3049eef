"""The differences between a site's scenes leave its training examples, and the robot's motion stays."""

from contextlib import closing
from dataclasses import replace
from functools import cache

import numpy as np
import pytest
from msgspec import structs

from coframe.model.data import Episodes, EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_raw_episodes
from coframe.site.contributor import TrainingJob
from coframe.site.declaration import load_settings
from coframe.site.log_contributor import LogContributor
from coframe.site.scene_differences import MIN_SAMPLE_COUNT, find_scenes, project_frames, remove_scene_differences
from tests.site.conftest import MODEL

STEM, EPISODE_COUNT = create_stem(MODEL), 1024
EXAMPLE_COUNT = 8 * EPISODE_COUNT


@cache
def create_source(*episode_counts):
    """Return logs with ``episode_counts[i]`` episodes of scene i."""
    parts = [generate_episodes(STEM, seed, count) for seed, count in enumerate(episode_counts)]
    frames, actions = zip(*((part.frame_features, part.action_features) for part in parts), strict=True)
    return EpisodeSource(Episodes(np.vstack(frames), np.vstack(actions)))


def sample_transitions(*episode_counts):
    return create_source(*episode_counts).sample_transitions(8 * sum(episode_counts), b"")


def get_true_scenes(transitions, episode_counts):
    return np.repeat(np.arange(len(episode_counts)), episode_counts)[transitions.transition_ids // 8]


def measure_scene_distances(transitions, episode_counts):
    """Return the distance of each later scene's mean frame from that of the first."""
    scenes = get_true_scenes(transitions, episode_counts)
    means = np.array([transitions.current[scenes == scene].mean(axis=0) for scene in range(len(episode_counts))])
    return np.linalg.norm(means[1:] - means[0], axis=1)


def measure_changed_share(transitions):
    return np.mean((remove_scene_differences(STEM, transitions).current != transitions.current).any(axis=1))


def check_differences_are_removed(before, after, episode_counts):
    assert all(measure_scene_distances(after, episode_counts) < 0.15 * measure_scene_distances(before, episode_counts))


def test_site_trains_without_the_difference_of_its_two_scenes(pool, pool_assets, site_directory):
    config = structs.replace(
        pool.config, recipe=structs.replace(pool.config.recipe, local_steps=EXAMPLE_COUNT // BATCH_SIZE)
    )
    job = TrainingJob(pool.open_round(), config, pool_assets, initialize_weights(MODEL, 1), b"", b"", site_directory)
    with closing(LogContributor(site_directory, load_settings(site_directory))) as contributor:
        contributor.source = create_source(992, 32)
        examples = contributor.sample_transitions(job)
    check_differences_are_removed(sample_transitions(992, 32), examples, (992, 32))


@pytest.mark.parametrize(
    "episode_counts",
    [(512, 512), (992, 32), (1023, 1), (800, 200, 20, 3, 1), (64,) * 16],
    ids=["equal", "one episode in 32", "one episode", "uneven", "sixteen"],
)
def test_scenes_of_any_share_are_removed(episode_counts):
    before = sample_transitions(*episode_counts)
    check_differences_are_removed(before, remove_scene_differences(STEM, before), episode_counts)


def test_cut_within_an_episode_does_not_join_two_scenes():
    before = sample_transitions(992, 32)
    rows = [np.flatnonzero(get_true_scenes(before, (992, 32)) == scene)[0] for scene in (0, 1)]
    before.next[rows[0]] = before.current[rows[1]]
    scenes = find_scenes(*project_frames(STEM, before))
    assert scenes[1, rows[0]] == scenes[0, rows[1]] != scenes[0, rows[0]]
    check_differences_are_removed(before, remove_scene_differences(STEM, before), (992, 32))


@pytest.mark.parametrize("episode_counts", [(EPISODE_COUNT,), (768, 256)])
def test_exposure_that_varies_by_episode_no_longer_scales_the_background(episode_counts):
    episodes = create_source(*episode_counts).episodes
    exposures = np.random.default_rng(0).uniform(0.5, 1, EPISODE_COUNT)
    frames = np.int16(np.rint(exposures[:, None, None] * episodes.frame_features))
    before = EpisodeSource(replace(episodes, frame_features=frames)).sample_transitions(EXAMPLE_COUNT, b"")
    after, scenes = remove_scene_differences(STEM, before), get_true_scenes(before, episode_counts)
    for scene in range(len(episode_counts)):
        values = exposures[before.transition_ids[scenes == scene] // 8]
        slopes = [(values - values.mean()) @ item.current[scenes == scene] for item in (before, after)]
        assert np.linalg.norm(slopes[1]) < 0.3 * np.linalg.norm(slopes[0])


def test_episodes_keep_their_content_if_each_has_its_own_scene():
    before = sample_transitions(*(2,) * 512)
    after = remove_scene_differences(STEM, before)
    assert after.current.var(axis=0).sum() > 0.9 * before.current.var(axis=0).sum()


def test_removal_keeps_the_changes_and_the_state():
    stem = replace(STEM, frame_projection=np.where(np.arange(MODEL.feature_width) < 192, STEM.frame_projection, 0))
    before = sample_transitions(512, 512)
    after = remove_scene_differences(stem, before)
    assert not np.array_equal(after.current, before.current)
    assert np.array_equal(after.current[:, 192:], before.current[:, 192:])
    assert np.mean(after.next - after.current == before.next - before.current) > 0.99  # The others are clipped.


@pytest.mark.parametrize("motion_share", [1, 0.1, 0])
def test_one_scene_is_nearly_unchanged_however_slowly_its_robot_moves(motion_share):
    transitions = sample_transitions(EPISODE_COUNT)
    changes = np.int16(np.rint(motion_share * (transitions.next - transitions.current)))
    assert measure_changed_share(replace(transitions, next=transitions.current + changes)) < 0.002


def test_one_scene_is_nearly_unchanged_if_its_robot_is_mostly_idle():
    transitions = sample_transitions(2 * EPISODE_COUNT)
    is_idle = transitions.transition_ids % 3 > 0
    transitions.next[is_idle] = transitions.current[is_idle]
    assert measure_changed_share(transitions) < 0.002


def test_constant_features_are_unchanged():
    transitions = sample_transitions(EPISODE_COUNT)
    transitions = replace(transitions, current=0 * transitions.current, next=0 * transitions.next)
    assert measure_changed_share(transitions) == 0


def test_sample_with_few_distinct_transitions_is_unchanged():
    transitions = sample_transitions(512, 512)
    transitions = replace(transitions, transition_ids=transitions.transition_ids % (MIN_SAMPLE_COUNT - 1))
    assert remove_scene_differences(STEM, transitions) is transitions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="learning-attempts: only a gray exposure is removed")
def test_white_balance_that_varies_by_episode_no_longer_tints_the_background():
    episodes = generate_raw_episodes(0, EPISODE_COUNT)
    balances = np.random.default_rng(0).uniform(-0.35, 0.35, EPISODE_COUNT)
    gains = np.float32(0.65 + balances[:, None] * (1, 0, -1))[:, None, None, None]
    frames = STEM.compute_frame_features(np.uint8(np.rint(gains * episodes.frames)))
    source = EpisodeSource(Episodes(frames, STEM.compute_action_features(episodes.actions)))
    before = source.sample_transitions(EXAMPLE_COUNT, b"")
    values = balances[before.transition_ids // 8]
    slopes = [(values - values.mean()) @ item.current for item in (before, remove_scene_differences(STEM, before))]
    assert np.linalg.norm(slopes[1]) < 0.3 * np.linalg.norm(slopes[0])
