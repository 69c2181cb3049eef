"""Which stored column is read as each of the pool's, in data sets with other names, spellings or widths."""

import shutil
from contextlib import closing
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, MismatchError, match_logs, open_logs, read_public_data
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import open_site_logs
from coframe.site.site_logs import SiteLogs
from coframe.site.state import SiteStore
from tests.logs.test_mixed_logs import match_site_logs, write_bag
from tests.logs.test_rescanned_logs import build_export_stem
from tests.logs.writers import write_lerobot_episodes


def write_data_set(path, names=("pan", "tilt"), episode_count=1, camera="top", factors=(1, 1), state_names=None):
    """Return the actions of the first episode. `factors` has the magnitude of each column."""
    generator, episodes = np.random.default_rng(0), []
    for _ in range(episode_count):
        frames = generator.integers(0, 256, (60, 4, 4, 3), np.uint8)
        values = generator.uniform(-1, 1, (60, len(factors))) * factors
        episodes.append({f"observation.images.{camera}": frames, "action": values, "observation.state": values})
    write_lerobot_episodes(path, episodes, {"action": names, "observation.state": state_names})
    return episodes[0]["action"]


def fit_stem(path, **options):
    write_data_set(path, **options)
    return read_public_data(open_logs(path, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


def test_rename_applies_to_each_spelling_of_a_column(tmp_path):
    for index, names in enumerate([("pan", "tilt"), ("pan.pos", "tilt.pos"), ("Pan", "Tilt")]):
        stored_actions = write_data_set(tmp_path / str(index), names)
    logs = open_logs(tmp_path, LogOptions(rename={"pan": "tilt", "tilt": "pan"}))
    assert (logs.episode_count, logs.actions.names) == (3, ("tilt", "pan"))
    for episode in logs.episodes:
        np.testing.assert_array_equal(logs.read_vectors(episode, range(60)).actions, stored_actions)


@pytest.mark.parametrize(
    ("names", "rename"),
    [
        (("joint_0", "joint_1"), {"joint1": "joint_0", "joint2": "joint_1"}),
        (("pan", "tilt"), {"Pan": "tilt", "Tilt": "pan"}),
        (("Pan", "Tilt"), {"pan": "tilt", "tilt": "pan", "Pan": "Pan", "Tilt": "Tilt"}),
    ],
)
def test_rename_keeps_columns_that_have_a_new_name(tmp_path, names, rename):
    write_data_set(tmp_path, names)
    assert open_logs(tmp_path, LogOptions(rename=rename)).actions.names == names


def test_exact_rename_of_an_action_keeps_a_state_with_another_spelling(tmp_path):
    write_data_set(tmp_path, state_names=("pan.pos", "tilt.pos"))
    logs = open_logs(tmp_path, LogOptions(state="observation.state", rename={"pan": "yaw"}))
    assert (logs.actions.names, logs.states.names) == (("yaw", "tilt"), ("pan.pos", "tilt.pos"))


def test_rename_with_conflicting_spellings_is_refused(tmp_path):
    write_data_set(tmp_path)
    with pytest.raises(LogError, match="add an entry for pan"):
        open_logs(tmp_path, LogOptions(rename={"Pan": "yaw", "pan.pos": "roll"}))


def test_wider_unnamed_action_is_refused_until_it_is_named(tmp_path):
    stem = fit_stem(tmp_path / "public", names=None)
    stored_actions = write_data_set(path := tmp_path / "logs", None, factors=(1, 1, 1))
    with pytest.raises(MismatchError, match=r"more unnamed columns.*Set `action_names`"):
        match_site_logs(path, stem)
    logs = match_site_logs(path, stem, action_names="lift,action.0,action.1").logs
    np.testing.assert_array_equal(logs.read_vectors(logs.episodes[0], range(60)).actions, stored_actions[:, 1:])


def test_unnamed_column_that_is_nan_in_the_public_logs_is_not_a_surplus(tmp_path):
    stem = fit_stem(tmp_path / "public", names=None, factors=(1, np.nan, 1))
    write_data_set(path := tmp_path / "logs", None, factors=(1, 1, 1))
    assert match_site_logs(path, stem).logs.actions.names == ("action.0", "action.2")


def test_unit_check_is_repeated_after_the_column_names_are_corrected(tmp_path):
    stem = fit_stem(tmp_path / "public", names=("pan", "tilt", "roll"), factors=(1, 100, 1))
    write_data_set(path := tmp_path / "logs", ("tilt", "pan", "roll"), factors=(1, 100, 1))
    with pytest.raises(MismatchError):
        match_logs(open_site_logs(tmp_path, SiteSettings(path)), stem)
    info_path = path / "meta/info.json"
    info_path.write_text(info_path.read_text().replace('"tilt", "pan"', '"pan","tilt"'))
    assert match_logs(open_site_logs(tmp_path, SiteSettings(path)), stem).logs.episode_count == 1


@pytest.mark.parametrize(
    "other_options",
    [
        {"names": ("lift", "grip"), "camera": "cam_high"},
        {"names": ("lift", "grip"), "camera": "cam_high", "episode_count": 9},
        {"names": ("lift", "grip"), "camera": "wrist", "episode_count": 9},
    ],
    ids=["columns", "columns of most episodes", "columns and camera of most episodes"],
)
def test_new_data_sets_with_other_inputs_do_not_replace_the_matching_one(tmp_path, other_options):
    stem = fit_stem(tmp_path / "public")
    write_data_set(tmp_path / "logs/picking", episode_count=5, camera="cam_high")
    for name in ("calibration", "checks"):
        write_data_set(tmp_path / "logs" / name, **other_options)
        logs, _, adjustments = match_site_logs(tmp_path / "logs", stem)
        assert (logs.episode_count, logs.selected_cameras) == (5, ("observation.images.cam_high",))
        assert "calibration" in logs.unreadable[0] and "cam_high is read as" in adjustments[0]


@pytest.mark.parametrize("episode_count", [1, 9])
def test_two_cameras_without_the_name_of_the_pool_are_refused_until_one_is_set(tmp_path, episode_count):
    stem = fit_stem(tmp_path / "public")
    write_data_set(tmp_path / "logs/picking", episode_count=5, camera="cam_high")
    write_data_set(tmp_path / "logs/checks", episode_count=episode_count, camera="wrist")
    with pytest.raises(MismatchError, match="Set `camera` to one of them"):
        match_site_logs(tmp_path / "logs", stem)
    logs = match_site_logs(tmp_path / "logs", stem, camera="cam_high").logs
    assert logs.episode_count == 5 and "checks has no camera named 'cam_high'" in logs.unreadable[0]


def test_scale_of_most_recordings_is_valid_beside_a_larger_data_set_with_other_columns(tmp_path):
    for name in ("b", "c"):
        write_data_set(tmp_path / name)
    write_data_set(tmp_path / "a", ("lift", "grip"), episode_count=3)
    assert open_logs(tmp_path, LogOptions(action_scale={"pan": 2})).actions.names == ("pan", "tilt")


@pytest.mark.parametrize("ambiguous_count", [1, 8])
def test_ambiguous_data_set_is_refused_only_if_it_is_large(tmp_path, ambiguous_count):
    actions = write_data_set(tmp_path / "picking", episode_count=8)
    frames = np.random.default_rng(0).integers(0, 256, (60, 4, 4, 3), np.uint8)
    episode = {"observation.images.top": frames, "action.left": actions, "action.right": actions}
    write_lerobot_episodes(tmp_path / "calibration", [episode] * ambiguous_count)
    if ambiguous_count == 1:
        assert open_logs(tmp_path).episode_count == 8
    else:
        with pytest.raises(LogError, match="2 candidates for `action`"):
            open_logs(tmp_path)


def test_larger_data_set_with_another_camera_does_not_replace_the_camera_of_a_site(tmp_path):
    stem = fit_stem(tmp_path / "public")
    write_data_set(tmp_path / "logs/picking", camera="cam_high")
    expected_cameras = build_export_stem(tmp_path, stem)[0].inputs.cameras
    write_data_set(tmp_path / "logs/sorting", episode_count=2, camera="wrist")
    assert build_export_stem(tmp_path, stem)[0].inputs.cameras == expected_cameras
    assert build_export_stem(tmp_path, stem, camera="wrist")[0].inputs.cameras == ("observation.images.wrist",)


def test_kept_camera_does_not_permute_the_action_of_a_pool_without_a_specification(tmp_path):
    stem = replace(fit_stem(tmp_path / "public"), inputs=None)
    write_data_set(tmp_path / "logs/picking")
    assert build_export_stem(tmp_path, stem)[1] == ("pan", "tilt")
    write_data_set(tmp_path / "logs/calibration", ("tilt", "pan"))
    write_data_set(tmp_path / "logs/sorting", episode_count=3, camera="wrist")
    assert build_export_stem(tmp_path, stem)[1] == ("pan", "tilt")


def test_rename_does_not_shift_columns_that_have_the_new_names_in_another_spelling(tmp_path):
    write_data_set(tmp_path, names := ("joint_0.pos", "joint_1.pos", "joint_2.pos"), factors=(1, 1, 1))
    rename = {"joint3": "joint_2", "joint2": "joint_1", "joint1": "joint_0"}
    assert open_logs(tmp_path, LogOptions(rename=rename)).actions.names == names


@pytest.mark.parametrize("name", ["calibration", "test"])
def test_one_bag_with_another_action_topic_does_not_replace_the_topic_of_most_bags(tmp_path, name):
    for other_name in ("picking", "sorting"):
        write_bag(tmp_path, other_name)
    write_bag(tmp_path, name, topics=("/leader/commands",))
    logs = open_logs(tmp_path)
    assert (logs.episode_count, logs.actions.keys) == (2, ("/arm/commands",))


@pytest.mark.parametrize("state", [None, "observation.state"])
def test_recordings_with_the_camera_of_the_pool_do_not_replace_that_of_a_site(tmp_path, state):
    def select_camera(**options):
        return build_export_stem(tmp_path, stem, **options)[0].inputs.cameras[0].removeprefix("observation.images.")

    write_data_set(tmp_path / "public")
    public_logs = open_logs(tmp_path / "public", LogOptions(frame_stride=1, state=state))
    stem = read_public_data(public_logs, MODEL_PRESETS["small"])[1]
    for name, episode_count, camera in (
        ("picking", 2, "cam_high"),
        ("calibration", 1, "top"),
        ("sorting", 1, "top"),
        ("stacking", 3, "top"),
    ):
        write_data_set(tmp_path / "logs" / name, episode_count=episode_count, camera=camera)
        assert select_camera() == "cam_high"
    assert select_camera(camera="top") == "top"
    write_data_set(tmp_path / "logs" / "packing", episode_count=6, camera="cam_high")
    assert select_camera() == "top"


def select_action_keys(directory, stem, **options):
    with closing(SiteLogs(directory, SiteSettings(directory / "logs", logs=LogOptions(**options)), True)) as logs:
        return logs.select_stem(stem).logs.actions.keys


def write_first_bag(directory):
    """Return a stem with the inputs of the bag."""
    write_bag(directory, "picking")
    return read_public_data(open_logs(directory, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


@pytest.mark.parametrize("joints", [("lift", "tilt"), ("lift", "tilt", "gripper")])
@pytest.mark.parametrize("has_inputs", [True, False])
def test_site_keeps_its_action_topic_while_recordings_have_it(tmp_path, has_inputs, joints):
    stem = write_first_bag(tmp_path / "logs")
    stem = stem if has_inputs else replace(stem, inputs=None)
    assert select_action_keys(tmp_path, stem) == ("/arm/commands",)
    for name in ("calibration", "test"):
        write_bag(tmp_path / "logs", name, topics=("/leader/commands",), joints=joints)
        assert select_action_keys(tmp_path, stem) == ("/arm/commands",)


def test_site_changes_its_action_topic_only_by_the_option(tmp_path):
    stem = write_first_bag(tmp_path / "logs" / "old")
    assert select_action_keys(tmp_path, stem) == ("/arm/commands",)
    write_bag(tmp_path / "logs", "test", topics=("/leader/commands",))
    shutil.rmtree(tmp_path / "logs" / "old")
    with pytest.raises(LogError, match='set action = "/leader/commands" under'):
        select_action_keys(tmp_path, stem)
    assert select_action_keys(tmp_path, stem, action="/leader/commands") == ("/leader/commands",)


def test_two_action_topics_with_the_columns_of_the_pool_are_refused_until_one_is_set(tmp_path):
    stem = write_first_bag(tmp_path / "logs")
    for name in ("sorting", "stacking"):
        write_bag(tmp_path / "logs", name, topics=("/leader/commands",))
    with pytest.raises(MismatchError, match="Set `action` to one of them"):
        select_action_keys(tmp_path, stem)
    assert select_action_keys(tmp_path, stem, action="/arm/commands") == ("/arm/commands",)


@pytest.mark.parametrize("first_topic", ["/arm/commands", "/joint_states"])
def test_bag_with_a_further_topic_and_camera_is_read_with_those_of_the_site(tmp_path, first_topic):
    stem = write_first_bag(tmp_path / "public")
    write_bag(tmp_path / "logs", "old", ("/front/image_raw",), topics=(first_topic,))
    select_logs(tmp_path, stem, 0)
    write_bag(tmp_path / "logs", "new", ("/front/image_raw", "/back/image_raw"), topics=(first_topic, "/a/commands"))
    logs = select_logs(tmp_path, stem, 0)
    assert (logs.episode_count, logs.actions.keys) == (2, (first_topic,))
    assert all(logs.read_frames(episode, 0, 1, (4, 4))[0].all() for episode in logs.episodes)


def test_bags_beside_another_format_are_used_only_while_they_have_one_action_topic(tmp_path):
    def count_episodes():
        return select_logs(tmp_path, stem, 0).episode_count

    stem = fit_stem(tmp_path / "public", names=(names := ("lift", "tilt")))
    stem = replace(stem, inputs=msgspec.structs.replace(stem.inputs, step_duration_s=0.1))  # The bags have 10 fps.
    write_data_set(tmp_path / "logs/picking", names, episode_count=3)
    assert count_episodes() == 3
    for name in ("arm", "leader"):
        write_bag(tmp_path / "logs", name, ("/top/image_raw",), topics=(f"/{name}/commands",))
    write_bag(tmp_path / "logs", "measured", ("/top/image_raw",), topics=("/joint_states",))
    assert count_episodes() == 3
    (tmp_path / "logs/leader").rename(tmp_path / "absent")
    assert count_episodes() == 4
    (tmp_path / "absent").rename(tmp_path / "logs/leader")
    shutil.rmtree(tmp_path / "logs/arm")
    assert count_episodes() == 3


def test_pool_without_a_specification_never_gets_other_columns_from_a_site(tmp_path):
    stem = replace(fit_stem(tmp_path / "public"), inputs=None)
    write_data_set(tmp_path / "logs/picking")
    select_logs(tmp_path, stem, 0)
    write_data_set(tmp_path / "logs/sorting", ("lift", "grip"), episode_count=3)
    assert select_logs(tmp_path, stem, 0).actions.names == ("pan", "tilt")
    shutil.rmtree(tmp_path / "logs/picking")
    with pytest.raises(MismatchError, match="expected the site's pan, tilt"):
        select_logs(tmp_path, stem, 0)


def test_site_keeps_its_action_topic_after_its_recordings_are_renamed(tmp_path):
    stem = write_first_bag(tmp_path / "logs" / "old")
    expected = select_action_keys(tmp_path, stem)
    for name in ("calibration", "test"):
        write_bag(tmp_path / "logs", name, topics=("/leader/commands",))
    (tmp_path / "logs" / "old").rename(tmp_path / "logs" / "archive")
    assert select_action_keys(tmp_path, stem) == expected


def select_logs(directory, stem, min_transition_count):
    settings = SiteSettings(directory / "logs", disclosure=DisclosurePolicy(min_transition_count=min_transition_count))
    with closing(SiteLogs(directory, settings, True)) as logs:
        return logs.select_stem(stem).logs


@pytest.mark.parametrize("min_transition_count", [50, 100, 1000])
def test_site_keeps_its_camera_if_only_the_other_has_enough_transitions(tmp_path, min_transition_count):
    stem = fit_stem(tmp_path / "public")
    write_data_set(tmp_path / "logs" / "test", camera="webcam")
    select_logs(tmp_path, stem, min_transition_count)
    write_data_set(tmp_path / "logs" / "picking", episode_count=3)
    for _ in range(2):
        logs = select_logs(tmp_path, stem, min_transition_count)
        assert logs.selected_cameras == ("observation.images.webcam",) and "picking has no camera" in logs.unreadable[0]


def test_site_keeps_its_action_topic_if_only_the_other_has_enough_transitions(tmp_path):
    stem = write_first_bag(tmp_path / "logs")
    min_transition_count = select_logs(tmp_path, stem, 0).transition_count + 1
    for name in ("sorting", "stacking"):
        write_bag(tmp_path / "logs", name, topics=("/leader/commands",))
    for _ in range(2):
        assert select_logs(tmp_path, stem, min_transition_count).actions.keys == ("/arm/commands",)


def test_site_that_has_used_two_cameras_equally_keeps_that_of_the_pool(tmp_path):
    stem = fit_stem(tmp_path / "public")
    for camera in ("cam_high", "top"):
        write_data_set(tmp_path / "logs" / camera, episode_count=2, camera=camera)
        build_export_stem(tmp_path, stem, camera=camera)
    write_data_set(tmp_path / "logs" / "stacking", episode_count=3, camera="cam_high")
    assert build_export_stem(tmp_path, stem)[0].inputs.cameras == ("observation.images.top",)


async def test_site_uses_its_camera_again_when_an_absent_data_set_returns(tmp_path):
    stem, logs_directory = fit_stem(tmp_path / "public"), tmp_path / "logs"
    write_data_set(logs_directory / "picking", camera="cam_high")
    write_data_set(logs_directory / "sorting", episode_count=2, camera="cam_high")
    expected = select_logs(tmp_path, stem, 100).selected_cameras
    with closing(SiteStore(tmp_path)) as store:
        await store.update_state(last_committed_round=1)
    write_data_set(logs_directory / "stacking", episode_count=4, camera="wrist")
    (logs_directory / "sorting").rename(tmp_path / "absent")
    select_logs(tmp_path, stem, 100)
    (tmp_path / "absent").rename(logs_directory / "sorting")
    assert select_logs(tmp_path, stem, 100).selected_cameras == expected


async def test_site_uses_its_camera_again_after_all_of_its_data_sets_were_absent(tmp_path):
    stem, logs_directory = fit_stem(tmp_path / "public"), tmp_path / "logs"
    write_data_set(logs_directory / "picking", episode_count=3, camera="cam_high")
    expected = select_logs(tmp_path, stem, 100).selected_cameras
    with closing(SiteStore(tmp_path)) as store:
        await store.update_state(last_committed_round=1)
    write_data_set(logs_directory / "stacking", episode_count=4, camera="wrist")
    (logs_directory / "picking").rename(tmp_path / "absent")
    with pytest.raises(LogError, match="stacking has no camera named"):
        select_logs(tmp_path, stem, 100)
    (tmp_path / "absent").rename(logs_directory / "picking")
    assert select_logs(tmp_path, stem, 100).selected_cameras == expected
