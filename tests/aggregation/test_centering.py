"""The frame offset, and the check of a result on withheld episodes of another scene."""

from dataclasses import replace

import numpy as np
import pytest

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.centering import center_episodes, compute_frame_offset, shift_frames
from coframe.model.data import compute_mean_frame
from coframe.model.formats import STEM_LIMIT
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.simulation.federation import Federation
from coframe.simulation.warehouse import generate_episodes
from tests.known_issues.pools import STEM, create_definition, create_site


@pytest.fixture(scope="module")
def assets():
    return decode_assets(create_definition(FORMAT_VERSION).assets_bytes)


def test_centered_episodes_have_the_public_mean_and_the_same_changes(assets):
    episodes = generate_episodes(STEM, 1, 64)
    episodes = replace(episodes, frame_features=episodes.frame_features // 2)  # No feature is clipped.
    centered = center_episodes(assets, episodes).frame_features
    assert np.array_equal(compute_mean_frame(centered), assets.mean_frame)
    assert np.array_equal(np.diff(centered, axis=1), np.diff(episodes.frame_features, axis=1))


def test_features_of_the_state_have_no_offset(assets):
    projection = np.where(np.arange(STEM.feature_width) < 40, STEM.frame_projection, 0)
    frames = np.tile(assets.mean_frame + 100, (3, 1))
    offset = compute_frame_offset(replace(assets, stem=replace(STEM, frame_projection=projection)), frames)
    assert offset.tolist() == [-100] * 40 + [0] * (STEM.feature_width - 40)


def test_largest_offset_keeps_the_features_in_the_audited_range():
    frames = np.array([STEM_LIMIT, -STEM_LIMIT], np.int16)
    assert np.array_equal(shift_frames(frames, 2 * frames), frames)


def test_background_of_the_withheld_episodes_does_not_change_the_check():
    def measure_ratios(background):
        federation = Federation(create_definition(FORMAT_VERSION), 1, 1)
        frames = federation.withheld.frame_features // 2 + background
        federation.withheld = replace(federation.withheld, frame_features=frames)
        return federation.run_round([create_site(1)]).metrics.ratios

    assert measure_ratios(np.random.default_rng(0).integers(-900, 900, STEM.feature_width, np.int16)) == measure_ratios(
        0
    )
