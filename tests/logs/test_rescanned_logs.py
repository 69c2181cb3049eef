"""A new, growing or temporarily unreadable recording does not cost a site its other logs or its exports' layout."""

import errno
import os
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from coframe.audit.disclosure import DisclosureError
from coframe.datasets import LogOptions, MismatchError, hdf5, lerobot, open_logs, read_public_data
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.input_layout import adapt_stem
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import open_site_logs
from coframe.site.site_logs import SiteLogs
from tests.logs import writers
from tests.logs.bag_writers import build_joint_state, build_twist, list_images, write_mcap
from tests.logs.test_mixed_logs import POOL_CAMERA, match_site_logs, write_bag
from tests.logs.test_site_logs import STEM, open_source


@pytest.fixture(scope="module")
def stem(tmp_path_factory):
    write_bag(path := tmp_path_factory.mktemp("public"), "a")
    return read_public_data(open_logs(path, LogOptions(frame_stride=1)), MODEL_PRESETS["small"])[1]


def write_joint_bag(path, joints):
    generator = np.random.default_rng(1)
    messages = list_images(generator.integers(1, 256, (60, 4, 4, 3), np.uint8), POOL_CAMERA)
    for index, values in enumerate(generator.uniform(-1, 1, (60, len(joints)))):
        messages.append(build_joint_state(100 * index, dict(zip(joints, values, strict=True)), "/arm/commands"))
    write_mcap(path, messages)


def build_export_stem(directory, stem, **options):
    settings = SiteSettings(directory / "logs", logs=LogOptions(**options))
    with closing(SiteLogs(directory, settings, is_daemon=True)) as logs:
        source = logs.select_stem(stem)
        return adapt_stem(stem, logs.resolve_layout(stem), settings.logs), source.logs.actions.names


@pytest.mark.parametrize("action_scale", [{}, {"lift": 2.0}])
@pytest.mark.parametrize("has_inputs", [True, False])
def test_recording_with_another_spelling_does_not_permute_the_export(tmp_path, stem, has_inputs, action_scale):
    stem = stem if has_inputs else replace(stem, inputs=None)
    write_joint_bag(tmp_path / "logs/b", ("lift", "tilt"))
    expected, _ = build_export_stem(tmp_path, stem, action_scale=action_scale)
    write_joint_bag(tmp_path / "logs/a", ("Tilt", "lift_pos"))
    actual, trained_names = build_export_stem(tmp_path, stem, action_scale=action_scale)
    assert [name[:4].lower() for name in trained_names] == ["lift", "tilt"]
    assert actual.inputs == expected.inputs
    np.testing.assert_array_equal(actual.action_projection, expected.action_projection)
    np.testing.assert_array_equal(actual.action_scale, expected.action_scale)


def test_export_applies_the_scale_of_a_new_spelling_at_the_stored_index(tmp_path, stem):
    write_joint_bag(tmp_path / "logs/a", ("lift", "tilt"))
    expected, _ = build_export_stem(tmp_path, stem, action_scale={"lift": 2.0})
    (tmp_path / "logs/a").rename(tmp_path / "archived")
    write_joint_bag(tmp_path / "logs/a", ("Tilt", "lift_pos"))
    actual, _ = build_export_stem(tmp_path, stem, action_scale={"lift_pos": 2.0})
    np.testing.assert_array_equal(actual.action_projection, expected.action_projection)
    np.testing.assert_array_equal(actual.action_scale, expected.action_scale)


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
@pytest.mark.parametrize(
    ("write_logs", "owner", "function_name"),
    [(writers.write_lerobot_v2, lerobot, "index_video"), (writers.write_robomimic, hdf5._Reader, "count_frames")],
)
def test_read_error_is_not_cached(tmp_path, monkeypatch, write_logs, owner, function_name, error_number):
    def fail_once(*_):
        monkeypatch.undo()
        raise OSError(error_number, os.strerror(error_number))

    (settings := SiteSettings(tmp_path / "logs")).data.mkdir()
    write_logs(settings.data)
    monkeypatch.setattr(owner, function_name, fail_once)
    [problem] = open_site_logs(tmp_path, settings).unreadable
    assert os.strerror(error_number) in problem
    logs = open_site_logs(tmp_path, settings)
    assert (logs.unreadable, logs.episode_count) == ([], len(writers.LENGTHS))


def test_logs_below_the_minimum_are_indexed_again_for_the_next_round(tmp_path):
    writers.write_random_logs(tmp_path / "logs/a.hdf5", 1)
    writers.write_random_logs(path := tmp_path / "logs/b.hdf5", 6, 300, seed=1)
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2])
    settings = SiteSettings(path.parent, disclosure=DisclosurePolicy(min_transition_count=1000))
    with closing(SiteLogs(tmp_path, settings)) as logs:
        logs.reference = logs.select_stem(STEM).sample_episodes(10, 1, b"")
        with pytest.raises(DisclosureError, match=r"b\.hdf5.*the logs are too small"):
            logs.sample_transitions(64, b"")
        path.write_bytes(content)
        assert logs.select_stem(STEM).transition_count == 29 + 6 * 299


@pytest.mark.parametrize("action_scale", [{}, {"lift": 2.0}])
@pytest.mark.parametrize("joints", [("lift", "tilt"), ("lift", "tilt", "gripper")])
def test_bag_with_a_command_that_the_pool_lacks_does_not_cost_the_others(tmp_path, stem, joints, action_scale):
    write_bag(tmp_path, "a", topics=["/joint_states"], joints=joints)
    write_mcap(tmp_path / "c", [*list_images(writers.create_frames(0, 20), POOL_CAMERA), build_twist(0, 1)])
    write_bag(tmp_path, "b", topics=["/joint_states"], joints=joints)
    logs = match_site_logs(tmp_path, stem, action_scale=action_scale).logs
    assert (logs.episode_count, logs.actions.keys) == (2, ("/joint_states",))
    assert "c/run_0.mcap has" in logs.unreadable[0]


def test_few_bags_with_joint_states_do_not_replace_commands_with_other_names(tmp_path, stem):
    write_bag(tmp_path, "a", topics=["/joint_states"])
    for name in ("b", "c"):
        write_bag(tmp_path, name, joints=("first", "second"))
    with pytest.raises(MismatchError, match="set `rename`"):
        match_site_logs(tmp_path, stem)


@pytest.mark.parametrize(("pattern", "expected_names"), [("run_0", ["run_0:0", "run_0:1"]), ("run_0:1", ["run_0:1"])])
def test_name_of_a_bag_selects_its_episodes_after_a_pause(tmp_path, pattern, expected_names):
    frames = writers.create_frames(0, 20)
    messages = [*list_images(frames), *list_images(frames, start_ms=5000), build_twist(0, 1)]
    for name in ("run_0", "other_0"):
        write_mcap(tmp_path, messages, name)
    logs = open_logs(tmp_path, LogOptions(episodes=(pattern,)))
    assert [episode.name for episode in logs.episodes] == expected_names


def test_one_episode_in_a_larger_unit_is_left_out_and_named_once_the_unit_is_declared(tmp_path, stem):
    for index in range(21):
        write_bag(tmp_path, str(index), scale=1000 if index == 20 else 1)
    with pytest.raises(MismatchError, match=r"--action-scale '\*=1'"):
        match_site_logs(tmp_path, stem)
    logs, _, adjustments = match_site_logs(tmp_path, stem, action_scale={"*": 1})
    assert logs.episode_count == 20 and "20/run_0.mcap: the action values" in adjustments[-1]


def test_new_episodes_of_an_ambiguous_unit_cost_a_site_none_that_it_has_used(tmp_path, stem):
    def match_episodes(**options):
        with open_source(tmp_path, stem, logs=LogOptions(**options)) as source:
            return source.logs.episode_count, "".join(source.logs.findings.summarize_left_out())

    write_bag(tmp_path / "logs", "radians")
    assert match_episodes() == (1, "")
    for index, scale in enumerate((57, 57, 57, 0.5)):
        write_bag(tmp_path / "logs", f"degrees{index}", scale=scale)
    for _ in range(2):
        count, left_out = match_episodes()
        assert count == 1 and 'action_scale = { "*" = 1 }' in left_out
    assert match_episodes(action_scale={"*": 1})[0] == 2


@pytest.mark.parametrize(
    "scales",
    [
        (57, 8, 6),
        (57, 57, 1),
        (57, 1),
        (57, *[8] * 9),
        (57, 57, 0.5, 0.5, 0.5),
        (57, *[0.5] * 8),
        (57, *[0] * 9),
        (57, 0.5, *[0.01] * 8),
        (57, *[0.5] * 9),
        (57, *[0.5] * 19),
    ],
)
def test_larger_unit_is_refused_unless_the_unit_is_declared(tmp_path, stem, scales):
    for index, scale in enumerate(scales):
        write_bag(tmp_path, str(index), scale=scale)
    with pytest.raises(MismatchError, match=r"0\.01745329 for degrees to radians"):
        match_site_logs(tmp_path, stem)


@pytest.mark.parametrize(
    ("scales", "factor", "expected_count"),
    [
        ((*[57] * 10, 0.5, 0.5, 57_000), 1 / 57, 10),
        ((*[1] * 8, 1e-4, 1e-4, 1000), 1, 8),
        ((1, 1e-4, 1e-4), -1, 1),
        ((57, 0.01, 0.01), 1 / 57, 1),
    ],
    ids=["outlier with a scale", "outlier", "flipped sign", "drift that is small without the scale"],
)
def test_idle_episodes_do_not_cause_a_refusal(tmp_path, stem, scales, factor, expected_count):
    for index, scale in enumerate(scales):
        write_bag(tmp_path, str(index), scale=scale)
    assert match_site_logs(tmp_path, stem, action_scale={"*": factor}).logs.episode_count == expected_count


def test_video_directory_without_search_permission_costs_only_its_data_set(tmp_path, monkeypatch):
    def deny_videos(path, is_file=Path.is_file):
        if path.is_relative_to(tmp_path / "b/videos"):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
        return is_file(path)

    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        writers.write_lerobot_v2(tmp_path / name)
    monkeypatch.setattr(Path, "is_file", deny_videos)
    logs = open_logs(tmp_path)
    assert logs.episode_count == len(writers.LENGTHS) and "Permission denied" in logs.unreadable[0]
