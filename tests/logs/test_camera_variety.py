"""Each of several cameras needs distinct frames."""

from contextlib import closing, nullcontext

import numpy as np
import pytest

from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.model.variety import InsufficientVarietyError, check_camera_variety, compute_thumbnails
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.settings import SiteSettings
from coframe.site.site_logs import SiteLogs
from tests.logs.two_arms import JOINTS, create_episode, write_logs
from tests.logs.writers import write_lerobot_episodes

FRAME = create_episode(0)["wrist"][50]
NOISE = np.random.default_rng(0).integers(0, 2, (120, *FRAME.shape), np.uint8)


@pytest.mark.parametrize(
    ("edit_frames", "is_declined"),
    [
        pytest.param(lambda frames: frames, False, id="moving"),
        pytest.param(lambda frames: np.concatenate([[FRAME] * 80, frames[80:]]), False, id="often_idle"),
        pytest.param(np.zeros_like, False, id="placeholder"),
        pytest.param(lambda frames: np.concatenate([0 * frames[:60], frames[60:]]), False, id="placeholder_and_moving"),
        pytest.param(lambda frames: np.stack([FRAME] * len(frames)), True, id="frozen"),
        pytest.param(lambda _: np.stack([0 * FRAME] * 60 + [FRAME] * 60), True, id="placeholder_and_frozen"),
        pytest.param(lambda _: FRAME + NOISE, True, id="frozen_with_noise"),
    ],
)
def test_moving_camera_does_not_hide_a_frozen_one(tmp_path, edit_frames, is_declined):
    options = LogOptions(camera="top,wrist", frame_size=(6, 10))
    _, stem, public = read_public_data(open_logs(write_logs(tmp_path / "public"), options), MODEL_PRESETS["small"])
    episodes = [episode | {"wrist": edit_frames(episode["wrist"])} for episode in map(create_episode, range(20, 24))]
    path = write_lerobot_episodes(tmp_path / "logs", episodes, {"action": JOINTS, "observation.state": JOINTS}, 30)
    settings = SiteSettings(path, logs=options, disclosure=DisclosurePolicy(min_transition_count=0))
    with closing(SiteLogs(tmp_path, settings)) as logs:
        logs.reference = public
        logs.select_stem(stem)
        with pytest.raises(InsufficientVarietyError, match="wrist' is 1,") if is_declined else nullcontext():
            logs.sample_transitions(1024, b"seed")


def test_small_moving_object_before_a_static_background_is_varied():
    """The object is one pixel of the default stem's 16 x 16, with a contrast of 12 levels, at one of 40 positions."""
    generator = np.random.default_rng(0)
    frames = np.tile(generator.integers(0, 200, (16, 16, 3), np.uint8), (400, 1, 1, 1))
    frames[np.arange(400), generator.integers(4, 9, 400), generator.integers(4, 12, 400)] += 12
    check_camera_variety(compute_thumbnails(frames[None]), ["room"], generator)


@pytest.mark.parametrize("cameras", ["top,wrist", "wrist"])
def test_camera_with_almost_no_motion_is_used_once_it_is_declared_static(tmp_path, cameras):
    """The object is one pixel, with a contrast of 3 levels. Its thumbnails equal those of a frozen camera."""

    def sample_transitions(static_camera):
        options = LogOptions(camera=cameras, static_camera=static_camera)
        settings = SiteSettings(path, logs=options, disclosure=DisclosurePolicy(min_transition_count=0))
        with closing(SiteLogs(tmp_path, settings)) as logs:
            logs.reference = public
            logs.select_stem(stem)
            return logs.sample_transitions(256, b"seed")

    public_logs = open_logs(write_logs(tmp_path / "public"), LogOptions(camera=cameras, frame_size=(6, 10)))
    _, stem, public = read_public_data(public_logs, MODEL_PRESETS["small"])
    frames = np.stack([FRAME] * 120)
    frames[np.arange(120), 2, np.arange(120) % frames.shape[2]] ^= 3
    episodes = [create_episode(seed) | {"wrist": frames} for seed in range(20, 24)]
    path = write_lerobot_episodes(tmp_path / "logs", episodes, {"action": JOINTS, "observation.state": JOINTS}, 30)
    with pytest.raises(InsufficientVarietyError, match="static_camera"):
        sample_transitions(None)
    with pytest.raises(CoframeError, match="`static_camera` has top" if cameras == "wrist" else "camera 'wrist' is"):
        sample_transitions("top")
    assert len(sample_transitions("wrist").current) == 256
