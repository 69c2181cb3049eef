"""`camera_rename` without `camera`: for the default camera of `data inspect`, and for the pool's camera at a site."""

from dataclasses import replace

import h5py
import msgspec
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, match_logs, open_logs, read_public_data
from coframe.protocol.model_config import MODEL_PRESETS
from tests.logs import test_mixed_logs, writers
from tests.logs.bag_writers import build_joint_state, list_images, write_mcap

KEY_PATTERNS = {"bag": "/{}/image_raw", "aloha": "{}", "lerobot": "observation.images.{}"}
ACTIONS = np.random.default_rng(0).uniform(-1, 1, (20, 2))


@pytest.fixture(scope="module")
def stem(tmp_path_factory):
    test_mixed_logs.write_bag(path := tmp_path_factory.mktemp("public"), "a", ["/top/image_raw"])
    return read_public_data(open_logs(path, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


def write_recording(path, format_name, **pixel_values):
    """Each camera's frames have one pixel value."""
    pattern = KEY_PATTERNS[format_name]
    images = {pattern.format(name): np.full((20, 4, 4, 3), value, np.uint8) for name, value in pixel_values.items()}
    if format_name == "bag":
        messages = [message for topic, frames in images.items() for message in list_images(frames, topic)]
        for index, (lift, tilt) in enumerate(ACTIONS):
            messages.append(build_joint_state(100 * index, {"lift": lift, "tilt": tilt}, "/arm/commands"))
        write_mcap(path, messages)
    elif format_name == "aloha":
        with h5py.File(path.with_suffix(".hdf5"), "w") as file:
            file.update({f"observations/images/{key}": frames for key, frames in images.items()}, action=ACTIONS)
    else:
        writers.write_lerobot_episodes(path, [images | {"action": ACTIONS}], fps=10)


def read_pixel_values(path, camera_rename, stem=None):
    options = LogOptions(camera_rename=camera_rename, action_names=("lift", "tilt"), fps=10, check_ranges=False)
    logs = open_logs(path, options, allow_any_camera=True)
    logs = logs if stem is None else match_logs(logs, stem).logs
    return [logs.read_frames(episode, 0, 1, (4, 4))[0].max() for episode in logs.episodes]


@pytest.mark.parametrize("renamed_count", [1, 2])
@pytest.mark.parametrize("format_name", KEY_PATTERNS)
def test_short_keys_join_recordings_of_one_format(tmp_path, stem, format_name, renamed_count):
    for index in range(3):
        write_recording(tmp_path / "abc"[index], format_name, **{"cam_high" if index < renamed_count else "top": 1})
    write_recording(tmp_path / "d", format_name, wrist=2)
    for pool_stem in (None, stem):
        assert read_pixel_values(tmp_path, {"cam_high": "top"}, pool_stem) == [1, 1, 1]


@pytest.mark.parametrize("format_name", KEY_PATTERNS)
def test_pool_camera_is_selected_after_a_swap_of_two_names(tmp_path, stem, format_name):
    write_recording(tmp_path / "a", format_name, top=1, wrist=2)
    assert read_pixel_values(tmp_path, {"top": "wrist", "wrist": "top"}, stem) == [2]


@pytest.mark.parametrize("format_name", ["bag", "aloha"])
def test_default_camera_is_the_first_by_its_new_name(tmp_path, format_name):
    write_recording(tmp_path / "a", format_name, top=1, wrist=2)
    write_recording(tmp_path / "b", format_name, arm=2, high=1)
    assert read_pixel_values(tmp_path, {"arm": "wrist", "high": "top"}) == [1, 1]


def test_default_camera_of_lerobot_is_the_first_in_its_metadata(tmp_path):
    write_recording(tmp_path / "a", "lerobot", wrist=2, top=1)
    write_recording(tmp_path / "b", "lerobot", arm=2, high=1)
    assert read_pixel_values(tmp_path, {"arm": "wrist", "high": "top"}) == [2, 2]


@pytest.mark.parametrize("format_name", KEY_PATTERNS)
def test_depth_map_is_recognized_by_its_new_name(tmp_path, stem, format_name):
    write_recording(tmp_path / "a", format_name, aux=2, front=1)
    stem = replace(stem, inputs=msgspec.structs.replace(stem.inputs, cameras=("/camera/image_raw",)))
    for pool_stem in (None, stem):
        assert read_pixel_values(tmp_path, {"aux": "depth"}, pool_stem) == [1]


@pytest.mark.parametrize("format_name", KEY_PATTERNS)
def test_new_name_of_another_camera_in_the_recording_is_rejected(tmp_path, format_name):
    write_recording(tmp_path / "a", format_name, high=1, top=2)
    with pytest.raises(LogError, match="expected distinct names"):
        read_pixel_values(tmp_path, {"high": "top"})


@pytest.mark.parametrize("new_key", ["left", "top"])
@pytest.mark.parametrize("format_name", KEY_PATTERNS)
def test_one_of_two_streams_of_a_camera_is_renamed(tmp_path, format_name, new_key):
    write_recording(tmp_path / "a", format_name, left_raw=1, left_rect=2)
    old_key = "/left_rect/image_raw" if format_name == "bag" else "left_rect"
    logs = open_logs(tmp_path, LogOptions(camera=new_key, camera_rename={old_key: new_key}))
    assert logs.read_frames(logs.episodes[0], 0, 1, (4, 4))[0].max() == 2
