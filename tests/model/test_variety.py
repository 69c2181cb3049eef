from contextlib import nullcontext
from dataclasses import replace

import numpy as np
import pytest

from coframe.model.data import EpisodeSource
from coframe.model.stem import StateMap
from coframe.model.variety import InsufficientVarietyError, check_camera_variety, check_variety, measure_variety
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.warehouse import Warehouse, create_stem, generate_episodes, generate_mixed_episodes

STEM = create_stem(MODEL_PRESETS["small"])
PUBLIC = generate_mixed_episodes(STEM, range(4), 16)
VARIED = EpisodeSource(generate_episodes(STEM, 9, 8)).sample_transitions(2000, b"seed")


def repeat_frames(frame_count, share):
    frames, count = VARIED.current.copy(), round(share * len(VARIED))
    frames[:count] = np.random.default_rng(0).choice(PUBLIC.frame_features[:frame_count, 0], count)
    return replace(VARIED, current=frames)


@pytest.mark.parametrize("idle_share", [0, 0.7])
def test_small_or_often_idle_site_passes(idle_share):
    transitions = repeat_frames(1, idle_share)
    assert measure_variety(transitions, PUBLIC).frame_count > 60
    check_variety(transitions, PUBLIC)


@pytest.mark.parametrize(("frame_count", "share"), [(1, 1), (1, 0.9), (2, 0.98), (8, 1)])
def test_few_frames_are_refused_despite_rare_others(frame_count, share):
    with pytest.raises(InsufficientVarietyError, match=f"distinct frames is {frame_count}, expected at least 16"):
        check_variety(repeat_frames(frame_count, share), PUBLIC)


def test_sensor_noise_is_no_variety():
    warehouse, generator = Warehouse(1), np.random.default_rng(0)
    state = warehouse.sample_states(1, generator)
    features = STEM.compute_frame_features(np.vstack([warehouse.render_frames(state, generator) for _ in range(2000)]))
    assert len(np.unique(features, axis=0)) == 2000
    with pytest.raises(InsufficientVarietyError, match="distinct frames is 1,"):
        check_variety(replace(VARIED, current=features), PUBLIC)


def test_constant_action_is_refused():
    with pytest.raises(InsufficientVarietyError, match="distinct actions is 1, expected at least 2"):
        check_variety(replace(VARIED, actions=VARIED.actions[:1].repeat(2000, axis=0)), PUBLIC)


@pytest.mark.parametrize(("frozen_columns", "expected"), [(slice(0, -32), "frames"), (slice(-32, None), "states")])
def test_image_and_state_each_need_variety(frozen_columns, expected):
    frame_projection, state_projection = STEM.frame_projection.copy(), np.zeros((2, STEM.feature_width), np.int16)
    frame_projection[..., -32:], state_projection[:, -32:] = 0, 1
    state_map = StateMap(np.zeros(2, np.float32), np.ones(2, np.float32), state_projection)
    stem, features = replace(STEM, frame_projection=frame_projection, state=state_map), VARIED.current.copy()
    check_variety(VARIED, PUBLIC, stem)
    features[:, frozen_columns] = features[0, frozen_columns]
    with pytest.raises(InsufficientVarietyError, match=f"distinct {expected} is 1,"):
        check_variety(replace(VARIED, current=features), PUBLIC, stem)


@pytest.mark.parametrize("frame_count", [9, 15, 16])
@pytest.mark.parametrize("uses_thumbnails", [False, True])
def test_rare_frames_beside_an_idle_frame_count_once(frame_count, uses_thumbnails):
    generator, indices = np.random.default_rng(0), np.zeros(2000, int)
    indices[:500] = np.sort(1 + np.arange(500) % (frame_count - 1))
    with pytest.raises(InsufficientVarietyError, match=f" is {frame_count},") if frame_count < 16 else nullcontext():
        if uses_thumbnails:
            check_camera_variety(generator.integers(-99, 99, (16, 1, 256), np.int8)[indices], ["top"], generator)
        else:
            features = generator.integers(-2000, 2000, (16, STEM.feature_width), np.int16)
            check_variety(replace(VARIED, current=features[indices]), PUBLIC)
