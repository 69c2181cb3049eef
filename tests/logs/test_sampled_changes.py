"""Sampled logs that are renamed, linked, deleted or only partly present. The limits are lowered."""

import json
import shutil
from collections import Counter
from contextlib import closing, contextmanager, suppress
from dataclasses import replace as replace_fields

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from coframe.datasets import LogOptions, LogSource, MismatchError, listing, open_logs
from coframe.datasets.catalog import Catalog
from coframe.datasets.reader import EpisodeSubset, StoreUnavailableError
from coframe.site import site_inputs
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.log_usage import load_log_usage
from coframe.site.settings import SiteSettings
from coframe.site.site_logs import SiteLogs
from coframe.storage.record_file import read_record, write_record
from tests.logs import bag_writers, two_arms
from tests.logs.indexed_writers import list_image_messages
from tests.logs.test_large_logs import (
    ARMS_OPTIONS,
    ARMS_TRANSITION_COUNT,
    FRAME_COUNT,
    arms_stem,  # noqa: F401 (A fixture.)
    collect_training_frames,
    count_usable_transitions,
    draw_directories,
    draw_recordings,
    logs_directory,  # noqa: F401 (A fixture.)
    lower_limits,
    original_directory,  # noqa: F401 (A fixture.)
    write_files,
)
from tests.logs.test_site_logs import CONFIG, STEM, collect_frames, open_source, read_sides
from tests.logs.writers import write_lerobot_episodes, write_random_logs

# ruff: noqa: F811 (Parameters name the imported fixtures.)

pytestmark = pytest.mark.slow


def read_frames(path):
    with closing(LogSource(open_logs(path), STEM)) as source:
        return collect_frames(source.sample_episodes(10**6, 1, b""))


def collect_buffered_frames(source):
    return {frame.tobytes() for frame in source.sample_buffered(10**6, b"").current}


@contextmanager
def open_daemon_logs(directory, data, stem=STEM, **settings):
    """A rescan is always due."""
    policy = DisclosurePolicy(min_transition_count=0)
    settings = SiteSettings(data, disclosure=policy, thread_count=1, rescan_interval_h=0, **settings)
    with closing(SiteLogs(directory, settings, is_daemon=True)) as logs:
        logs.prepare_sample(stem, CONFIG)
        logs.select_stem(stem).wait_for_refill()
        yield logs


def complete_rescan(logs, stem=STEM):
    """Return the source after a rescan that has started during this call."""
    for _ in range(2):
        if logs._rescan is not None:
            logs._rescan.thread.join()
        logs.prepare_sample(stem, CONFIG)
        logs.rescan_if_due()
    if logs._rescan is not None:
        logs._rescan.thread.join()
    logs.prepare_sample(stem, CONFIG)
    return logs.select_stem(stem)


def write_data_set(root, episode_count, listed_count=None):
    two_arms.write_logs(root, range(100, 100 + episode_count))
    if listed_count:
        with (root / "meta/episodes.jsonl").open("a") as file:
            rows = ({"episode_index": index, "length": 120} for index in range(episode_count, listed_count))
            file.writelines(f"\n{json.dumps(row)}" for row in rows)
    info = json.loads((root / "meta/info.json").read_text())
    (root / "meta/info.json").write_text(json.dumps(info | {"total_episodes": listed_count or episode_count}))


@pytest.mark.parametrize("is_sampled", [False, True])
@pytest.mark.parametrize("change", ["rename", "link"])
def test_named_episodes_stay_held_out_under_another_path(tmp_path, logs_directory, monkeypatch, change, is_sampled):
    write_files(logs_directory / "test", range(1000, 1008))
    options, named_frames = LogOptions(held_out=("test",)), read_frames(logs_directory / "test")
    if is_sampled:
        lower_limits(monkeypatch)
    with open_source(tmp_path, logs=options) as source:
        assert source.held_out_episode_count == 8
    if change == "rename":
        (logs_directory / "test").rename(logs_directory / "renamed")
    else:
        (logs_directory / "latest").symlink_to("test")
    shutil.rmtree(tmp_path / site_inputs.CACHE_DIRECTORY_NAME)
    with open_source(tmp_path, logs=options) as source:
        assert named_frames.isdisjoint(collect_training_frames(source, 6))
        assert source.held_out_episode_count == 8 or (change, is_sampled) == ("rename", True)


def test_renamed_episodes_are_held_out_for_as_long_as_their_pattern_is_set(tmp_path):
    for index, name in enumerate("abc"):
        write_random_logs(tmp_path / f"logs/{name}/demos.hdf5", 1, FRAME_COUNT, index)
    first_frames, second_frames = (read_frames(tmp_path / "logs" / name) for name in "ab")
    assert read_sides(tmp_path, logs=LogOptions(held_out=("a",)))[1] == first_frames
    (tmp_path / "logs/a").rename(tmp_path / "logs/z")
    assert read_sides(tmp_path, logs=LogOptions(held_out=("a", "b")))[1] == first_frames | second_frames
    assert read_sides(tmp_path, logs=LogOptions(held_out=("b",)))[1] == second_frames


def test_pattern_names_a_directory_that_is_listed_under_a_link(tmp_path, logs_directory, monkeypatch):
    write_files(logs_directory / "test", range(1000, 1008))
    (logs_directory / "latest").symlink_to("test")
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=LogOptions(held_out=("test",))) as source:
        assert source.held_out_episode_count == 8


@pytest.mark.parametrize("pattern", ["validation", "validation/*.hdf5"])
def test_pattern_names_a_link_that_is_listed_after_its_target(tmp_path, logs_directory, monkeypatch, pattern):
    write_files(logs_directory / "test", range(1000, 1008))
    (logs_directory / "validation").symlink_to("test")
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=LogOptions(held_out=(pattern,))) as source:
        assert source.held_out_episode_count == 8


@pytest.mark.parametrize("pattern", ["validation", "validation/*.hdf5"])
def test_pattern_names_a_second_link_to_a_directory_outside_the_source(tmp_path, logs_directory, monkeypatch, pattern):
    write_files(tmp_path / "volume", range(1000, 1008))
    for name in ("latest", "validation"):
        (logs_directory / name).symlink_to(tmp_path / "volume")
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=LogOptions(held_out=(pattern,))) as source:
        assert source.held_out_episode_count == 8


def test_pattern_names_the_target_of_a_link_in_its_directory(tmp_path):
    for index, name in enumerate(("day1", "day2", "validation/day3")):
        write_random_logs(tmp_path / f"logs/{name}/demos.hdf5", 1, FRAME_COUNT, index)
    (tmp_path / "logs/validation/day1").symlink_to("../day1")
    training_frames, _ = read_sides(tmp_path, logs=LogOptions(held_out=("validation",)))
    assert training_frames == read_frames(tmp_path / "logs/day2")


@pytest.mark.parametrize("listing_state", ["one batch", "complete", "partial"])
@pytest.mark.parametrize(
    ("pattern", "links"),
    [
        ("validation", {"validation/day1": "../0day", "validation/parent": ".."}),
        ("valid*", {"validation": "0day"}),
        ("v*/day?/*/*.hdf5", {"validation/day1": "../0day"}),
        ("validation", {"../volume/day1": "../logs/0day", "0latest": "../volume", "validation": "../volume"}),
        ("validation", {"validation/week": "../week", "week/day1": "../0day", "week/back": "../validation"}),
    ],
    ids=["inside", "wildcard", "wildcards and inside", "second link", "cycle"],
)
def test_pattern_names_every_path_of_a_directory(tmp_path, logs_directory, monkeypatch, pattern, links, listing_state):
    write_files(logs_directory / "0day", range(1000, 1008))
    named_frames = read_frames(logs_directory / "0day")
    for name, target in links.items():
        (logs_directory / name).parent.mkdir(exist_ok=True)
        (logs_directory / name).symlink_to(target)
    if listing_state != "one batch":
        lower_limits(monkeypatch)
    if listing_state == "partial":
        monkeypatch.setattr(site_inputs, "LISTING_TIMEOUT_S", 0)
    with open_source(tmp_path, logs=LogOptions(held_out=(pattern,))) as source:
        assert source.logs.listing.is_listed == (listing_state != "partial")
        assert source.held_out_episode_count == 8
        assert named_frames.isdisjoint(collect_training_frames(source, 2))


def test_new_link_in_a_held_out_directory_removes_its_target_from_the_buffer(tmp_path, logs_directory, monkeypatch):
    write_files(logs_directory / "validation", range(1000, 1008))
    linked_frames = read_frames(logs_directory / "1")
    lower_limits(monkeypatch)
    with open_daemon_logs(tmp_path, logs_directory, logs=LogOptions(held_out=("validation",))) as logs:
        logs.select_stem(STEM).fill_cache(1500, b"")
        assert linked_frames & collect_buffered_frames(logs.select_stem(STEM))
        (logs_directory / "validation/day1").symlink_to("../1")
        assert linked_frames.isdisjoint(collect_buffered_frames(complete_rescan(logs)))


def test_glob_pattern_does_not_match_a_directory_above_the_source(tmp_path, logs_directory, monkeypatch):
    write_files(logs_directory / "logs_2027", range(1000, 1008))
    options, named_frames = LogOptions(held_out=("logs*",)), read_frames(logs_directory / "logs_2027")
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=options) as source:
        assert source.held_out_episode_count == 8
    (logs_directory / "logs_2027").rename(logs_directory / "renamed")
    shutil.rmtree(tmp_path / site_inputs.CACHE_DIRECTORY_NAME)
    with open_source(tmp_path, logs=options) as source:
        assert named_frames.isdisjoint(collect_training_frames(source, 6))


def test_rename_of_more_named_episodes_than_were_read_stops_the_training(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    named_frames = read_frames(logs_directory / "1")
    with open_daemon_logs(tmp_path, logs_directory, logs=LogOptions(held_out=("1",))) as logs:
        (logs_directory / "1").rename(logs_directory / "test")
        with pytest.raises(MismatchError, match=r"`held_out` has 1, which names no episode .* any more"):
            complete_rescan(logs)
    with pytest.raises(MismatchError, match="any more"):
        open_source(tmp_path, logs=LogOptions(held_out=("1",)))
    with open_source(tmp_path, logs=LogOptions(held_out=("test",))) as source:
        assert named_frames.isdisjoint(collect_training_frames(source, 4))


@pytest.mark.parametrize("patterns", [(28, 29), ("set/28", "set/29"), ("2[89]",)])
def test_named_episodes_of_a_data_set_are_in_every_evaluation_batch(tmp_path, patterns):
    (tmp_path / "set/meta").mkdir(parents=True)
    (tmp_path / "set/meta/info.json").write_text(json.dumps({"total_episodes": 60_000}))
    for seed in range(5):
        [found] = draw_recordings(tmp_path, seed, LogOptions(held_out=patterns), finds_held_out=True).recordings
        assert {28, 29} <= found.subset.remainders and len(found.subset.remainders) < 1200


@pytest.mark.parametrize("prefix", ["", "a.hdf5/"])
def test_named_episodes_of_an_hdf5_file_are_in_the_evaluation_batch(tmp_path, monkeypatch, prefix):
    write_random_logs(tmp_path / "logs/a.hdf5", 200, FRAME_COUNT)
    lower_limits(monkeypatch, 20)
    with open_source(tmp_path, logs=LogOptions(held_out=(f"{prefix}demo_28", f"{prefix}demo_129"))) as source:
        names = {episode.name for episode in source.logs.episodes[source.batch.is_held_out]}
        assert names == {"demo_28", "demo_129"} and source.logs.episode_count < 60


def test_evaluation_batch_of_split_bags_grows_by_recordings_and_not_by_files(tmp_path, monkeypatch):
    for index in range(6):
        (directory := tmp_path / f"logs/shift_{index}").mkdir(parents=True)
        messages = list_image_messages(range(24), [10**6 * index + 100 * frame for frame in range(24)])
        bag_writers.write_split_bag(directory, messages, messages_per_file=4)
    monkeypatch.setattr(listing, "BATCH_EPISODE_COUNT", 12)  # The files of one bag.
    monkeypatch.setattr(site_inputs, "MIN_SAMPLED_FRAME_COUNT", 0)
    logs = site_inputs.open_site_logs(tmp_path, SiteSettings(tmp_path / "logs"))
    assert (logs.episode_count, logs.listing.is_complete) == (6, True)


def test_site_that_restarts_after_each_refill_draws_new_batches(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    batches = set()
    for _ in range(3):
        with open_source(tmp_path) as source:
            collect_training_frames(source, 1)
            batches.add(source._latest_batch.logs.episodes.ids.tobytes())
    assert len(batches) == 3


def test_rescan_that_interrupts_a_refill_repeats_it(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    with open_daemon_logs(tmp_path, logs_directory) as logs:
        (source := logs.select_stem(STEM)).fill_cache(100, b"")
        write_files(logs_directory / "new", [1000])
        logs.rescan_if_due()
        logs._rescan.thread.join()
        with source.suspend_refill():
            source.sample_transitions(100, b"")
            count = logs._rescan.source.cached_count
            logs.prepare_sample(STEM, CONFIG)
        logs.select_stem(STEM).wait_for_refill()
        assert logs.select_stem(STEM) is not source and logs.select_stem(STEM).cached_count >= count + 100


@pytest.mark.parametrize("drawn_count", [15, 31, 199])
def test_subset_has_all_drawn_episodes_with_equal_probabilities(drawn_count):
    generator = np.random.default_rng(0)
    subsets = [listing._draw_subset(200, drawn_count, generator).remainders for _ in range(4000)]
    assert set(map(len, subsets)) == {drawn_count}
    counts = Counter(index for subset in subsets for index in subset)
    assert [counts[index] for index in range(200)] == pytest.approx([20 * drawn_count] * 200, rel=0.25)


def test_deleted_local_recordings_leave_the_buffer_while_the_store_is_unavailable(tmp_path, monkeypatch):
    def fail_listing(_):
        raise StoreUnavailableError("connection refused")

    write_files(tmp_path / "logs", range(20, 30))
    deleted_frames = read_frames(tmp_path / "logs/0")
    with open_daemon_logs(tmp_path, tmp_path / "logs") as logs:
        assert deleted_frames & collect_buffered_frames(logs.select_stem(STEM))
        shutil.rmtree(tmp_path / "logs/0")
        monkeypatch.setattr(Catalog, "list_again", fail_listing)
        assert deleted_frames.isdisjoint(collect_buffered_frames(complete_rescan(logs)))
    assert load_log_usage(tmp_path).refill_problem == "the rescan waits for the store: connection refused"


def test_rescan_removes_the_deleted_episodes_of_a_sampled_data_set(tmp_path, monkeypatch, arms_stem):
    write_data_set(tmp_path / "logs", 24)
    lower_limits(monkeypatch, 12)
    with open_daemon_logs(tmp_path, tmp_path / "logs", arms_stem, logs=ARMS_OPTIONS) as logs:
        source = logs.select_stem(arms_stem)
        assert complete_rescan(logs, arms_stem) is source
        deleted_ids = {key[0] for key in source._buffer.clips}
        episodes = open_logs(tmp_path / "logs", ARMS_OPTIONS).episodes
        for episode in episodes[np.isin(episodes.ids, np.array([*deleted_ids], np.uint64))]:
            episode.source.reader.list_files(episode.location)[0].unlink()
        source = complete_rescan(logs, arms_stem)
        assert source.cached_count and deleted_ids.isdisjoint(key[0] for key in source._buffer.clips)


def test_stored_listing_is_replaced_if_its_recordings_were_moved(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    settings = SiteSettings(logs_directory)
    for name in ("daemon", "command"):
        site_inputs.open_site_logs(tmp_path, settings)
        logs_directory.rename(tmp_path / name)
        logs_directory.mkdir()
        (tmp_path / name).rename(logs_directory / name)
        if name == "command":
            assert site_inputs.open_site_logs(tmp_path, settings).episode_count > 20
            continue
        with open_source(tmp_path) as source:
            assert source.fill_cache(500, b"") >= 500


def test_partial_download_of_a_large_data_set_has_all_present_episodes(tmp_path):
    write_data_set(tmp_path / "logs", 3, listed_count=20_000)
    assert site_inputs.open_site_logs(tmp_path, SiteSettings(tmp_path / "logs", logs=ARMS_OPTIONS)).episode_count == 3


def test_command_with_other_logs_does_not_change_the_sides_of_the_site(tmp_path, logs_directory, monkeypatch):
    write_files(tmp_path / "own", range(1000, 1010))
    (tmp_path / "site.toml").write_text(f'data = "{tmp_path / "own"}"\n')
    read_sides(tmp_path, data_name="own")
    stored_sides = (tmp_path / site_inputs.HELD_OUT_FILE_NAME).read_bytes()
    lower_limits(monkeypatch)
    with open_source(tmp_path):
        assert (tmp_path / site_inputs.HELD_OUT_FILE_NAME).read_bytes() == stored_sides


def write_demos(path, factors):
    """Write one robomimic episode for each of `factors`, which multiplies its actions."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with h5py.File(path, "w") as file:
        file.require_group("data").attrs["fps"] = 30
        for index, factor in enumerate(factors):
            episode = two_arms.create_episode([len(str(path.parent.name)), index])
            file[f"data/demo_{index}/obs/top"] = episode["top"]
            file[f"data/demo_{index}/actions"] = episode["action"] * factor


@pytest.mark.parametrize("kind", ["data set", "file", "file in a record of 0.5.0"])
def test_unit_is_ambiguous_until_the_episode_is_removed_from_its_recording(tmp_path, monkeypatch, arms_stem, kind):
    def write_recording(factors):
        if kind == "data set":
            shutil.rmtree(tmp_path / "logs/11", ignore_errors=True)
            two_arms.write_logs(tmp_path / "logs/11/set", range(200, 200 + len(factors)), factor=max(factors))
        else:
            write_demos(tmp_path / "logs/11/later.hdf5", factors)

    first_name, later_name = ("first", "set") if kind == "data set" else ("first.hdf5", "later.hdf5")
    if kind == "data set":
        two_arms.write_logs(tmp_path / "logs/0/first", [100])
    else:
        write_demos(tmp_path / "logs/0/first.hdf5", [1])
    options = replace(ARMS_OPTIONS, action_names=None if kind == "data set" else tuple(two_arms.JOINTS))
    write_recording([1, 180 / np.pi])
    draw_directories(monkeypatch, first_name, [later_name, first_name])
    with pytest.raises(MismatchError, match="the unit is ambiguous"):
        count_usable_transitions(tmp_path, arms_stem, options)
    if kind.endswith("0.5.0"):
        record = read_record(path := tmp_path / site_inputs.UNIT_AMBIGUITY_FILE_NAME, dict)
        write_record(path, {key: record[key] for key in ("options_hash", "episode_path", "message")})
    write_recording([1, 180 / np.pi, 1])
    for _ in ("changed", "checked"):
        shutil.rmtree(tmp_path / site_inputs.CACHE_DIRECTORY_NAME)
        with pytest.raises(MismatchError, match="the unit is ambiguous"):
            count_usable_transitions(tmp_path, arms_stem, options)
    write_recording([1, 1])
    assert count_usable_transitions(tmp_path, arms_stem, options) >= ARMS_TRANSITION_COUNT


def test_slow_episode_in_degrees_is_not_trained_on_before_a_batch_has_a_fast_one(tmp_path, monkeypatch, arms_stem):
    for name, seed, factor in (("0/set", 100, 1), ("1/set", 101, 0.03 * 180 / np.pi), ("1/fast", 102, 180 / np.pi)):
        two_arms.write_logs(tmp_path / "logs" / name, [seed], factor=factor)
    draw_directories(monkeypatch, "set", ["set"])
    with suppress(MismatchError):
        assert count_usable_transitions(tmp_path, arms_stem) <= ARMS_TRANSITION_COUNT


@pytest.mark.parametrize("is_mixed", [False, True])
@pytest.mark.parametrize("layout", ["files", "one file", "data set"])
def test_episodes_adjacent_to_an_outlier_decide_its_unit(tmp_path, monkeypatch, arms_stem, layout, is_mixed):
    def draw_first_episodes(*arguments, **options):
        drawn = listing.draw_listing(*arguments[:3])
        subset = EpisodeSubset(len(factors), frozenset([0, 1]))
        recordings = drawn.recordings[:2] if layout == "files" else [drawn.recordings[0]._replace(subset=subset)]
        return replace_fields(drawn, recordings=recordings, has_all_listed=False)

    factors = [1, 1.7, 1.7, 1.7, 1.7, 180 / np.pi if is_mixed else 1]
    if layout == "data set":
        episodes = [two_arms.create_episode(seed) for seed in range(len(factors))]
        episodes = [item | {"action": item["action"] * factor} for item, factor in zip(episodes, factors, strict=True)]
        write_lerobot_episodes(tmp_path / "logs", episodes, {"action": two_arms.JOINTS}, 30)
        info = json.loads((info_path := tmp_path / "logs/meta/info.json").read_text())
        info_path.write_text(json.dumps(info | {"total_episodes": len(factors)}))
    else:
        for index, items in enumerate([factors] if layout == "one file" else [[factor] for factor in factors]):
            write_demos(tmp_path / f"logs/{'a' * (index + 1)}/demos.hdf5", items)
    lower_limits(monkeypatch)
    monkeypatch.setattr(site_inputs, "draw_listing", draw_first_episodes)
    options = replace(ARMS_OPTIONS, action_names=None if layout == "data set" else tuple(two_arms.JOINTS))
    if is_mixed:
        with pytest.raises(MismatchError, match="the unit is ambiguous"):
            count_usable_transitions(tmp_path, arms_stem, options)
        options = replace(options, action_scale={"*": 1})
    with open_source(tmp_path, arms_stem, logs=options) as source:
        assert source.logs.episode_count == 2


def test_slow_motion_in_degrees_is_left_out_although_no_episode_is_fast(tmp_path, monkeypatch, arms_stem):
    """The actions of both episodes are ordinary in radians, but the second one's frames move 57 times less."""
    episode = two_arms.create_episode(101)
    slow_frames = np.rint(episode["top"][0] + (episode["top"] - episode["top"][0].astype(float)) * np.pi / 180)
    two_arms.write_logs(tmp_path / "logs/0/set", [100])
    slow_episode = episode | {"top": slow_frames.astype(np.uint8)}
    write_lerobot_episodes(tmp_path / "logs/1/set", [slow_episode], {"action": two_arms.JOINTS}, 30)
    draw_directories(monkeypatch, "set", ["set"])
    for _ in ("first start", "restart"):
        with open_source(tmp_path, arms_stem, logs=ARMS_OPTIONS) as source:
            assert source.fill_cache(10**6, b"") == ARMS_TRANSITION_COUNT
            assert "as slow motion in another unit does" in "".join(source.summarize_left_out())
    declared = replace(ARMS_OPTIONS, action_scale={"*": 1})
    assert count_usable_transitions(tmp_path, arms_stem, declared) == 2 * ARMS_TRANSITION_COUNT


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="slow-episodes-in-another-unit: its values are within the pool's ranges, and its frames change as much",
)
def test_slow_episode_in_degrees_within_the_ranges_of_the_pool_is_not_trained_on(tmp_path, monkeypatch, arms_stem):
    for name, seed, factor in (("0/set", 100, 1), ("1/set", 101, 1), ("1/fast", 102, 180 / np.pi)):
        two_arms.write_logs(tmp_path / "logs" / name, [seed], factor=factor)
    draw_directories(monkeypatch, "set", ["set"])
    with suppress(MismatchError):
        assert count_usable_transitions(tmp_path, arms_stem) <= ARMS_TRANSITION_COUNT


def test_copy_of_a_held_out_episode_with_other_actions_and_pixels_is_not_trained_on(tmp_path):
    write_files(tmp_path / "logs", range(3))
    shutil.copy(tmp_path / "logs/0/0.hdf5", tmp_path / "logs/copy.hdf5")
    with h5py.File(tmp_path / "logs/copy.hdf5", "a") as file:
        images, actions = file["data/demo_0/obs/top_image"], file["data/demo_0/actions"]
        images[:], actions[:] = images[:] ^ 1, actions[:].round(2)
    training, _ = read_sides(tmp_path, logs=LogOptions(held_out=("0/0.hdf5",)))
    assert training.isdisjoint(read_frames(tmp_path / "logs/copy.hdf5"))


def write_changed_copy(original_path, path, first_row=0, has_other_frames=False):
    with h5py.File(original_path) as original, h5py.File(path, "w") as file:
        images, actions = (original[f"data/demo_0/{key}"][first_row:] for key in ("obs/top_image", "actions"))
        file["data/demo_0/obs/top_image"] = ~images if has_other_frames else images ^ 1
        file["data/demo_0/actions"] = actions.round(2)


def test_changed_copy_is_in_no_training_batch_but_another_run_of_its_actions_is(tmp_path, logs_directory, monkeypatch):
    write_changed_copy(logs_directory / "1/30.hdf5", logs_directory / "copy.hdf5")
    write_changed_copy(logs_directory / "1/30.hdf5", logs_directory / "run.hdf5", has_other_frames=True)
    copied_frames, run_frames = (read_frames(logs_directory / name) for name in ("copy.hdf5", "run.hdf5"))
    lower_limits(monkeypatch, 80)
    with open_source(tmp_path, logs=LogOptions(held_out=("1/30.hdf5",))) as source:
        source.fill_cache(10**6, b"")
        frames = collect_buffered_frames(source)
    assert run_frames & frames and copied_frames.isdisjoint(frames)


@pytest.mark.parametrize(("min_episode_count", "expected_counts"), [(0, (8, 2)), (8.5, (10, 0))])
def test_near_copies_do_not_take_a_site_below_its_minimum(tmp_path, min_episode_count, expected_counts):
    write_files(tmp_path / "logs", range(6))
    for path in sorted(tmp_path.glob("logs/0/*")):
        write_changed_copy(path, path.with_stem(f"copy_{path.stem}"))
    for _ in range(2):
        with open_source(tmp_path, min_transition_count=int(min_episode_count * (FRAME_COUNT - 1))) as source:
            training_count = source.fill_cache(10**6, b"") / (FRAME_COUNT - 1)
            assert (training_count, source.held_out_episode_count) == expected_counts


def test_changed_copy_of_a_part_of_a_held_out_episode_is_not_trained_on(tmp_path):
    write_files(tmp_path / "logs", range(3))
    write_changed_copy(tmp_path / "logs/0/0.hdf5", tmp_path / "logs/copy.hdf5", first_row=2)
    training, _ = read_sides(tmp_path, logs=LogOptions(held_out=("0/0.hdf5",)))
    assert training.isdisjoint(read_frames(tmp_path / "logs/copy.hdf5"))


def write_timed_episode(path, frames, actions, fps=30):
    path.parent.mkdir(exist_ok=True)
    with h5py.File(path, "w") as file:
        file["observations/images/top"], file["action"], file.attrs["fps"] = frames, actions, fps


def list_training_names(directory, parts, fps=30):
    """Hold out an episode of 300 frames, and add a changed copy of each of `parts`. Indices from 300 are new rows."""
    generator = np.random.default_rng(0)
    frames, actions = generator.integers(0, 256, (500, 4, 4, 3), np.uint8), generator.uniform(-1, 1, (500, 3))
    write_timed_episode(directory / "logs/original.hdf5", frames[:300], actions[:300])
    write_timed_episode(directory / "logs/other.hdf5", frames[400:], actions[400:])
    for index, rows in enumerate(parts):
        write_timed_episode(directory / f"logs/copy_{index}.hdf5", frames[rows] ^ 1, actions[rows].round(2), fps)
    with open_source(directory, logs=LogOptions(held_out=("original",), frame_stride=2)) as source:
        return [episode.name for episode in source.batch.training.reader.logs.episodes]


@pytest.mark.parametrize(
    ("parts", "fps"),
    [
        ([np.r_[7:90]], 30),
        ([np.r_[:100], np.r_[100:200], np.r_[200:300]], 30),
        ([np.r_[90:380]], 30),
        ([np.r_[1:300:2]], 15),
    ],
    ids=["cut", "split", "cut and extended", "every second frame"],
)
def test_changed_copy_at_any_offset_is_not_trained_on(tmp_path, parts, fps):
    assert list_training_names(tmp_path, parts, fps) == ["other"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="changed-copy-of-held-out-episode: only its middle rows are searched"
)
def test_changed_copy_whose_middle_is_new_is_not_trained_on(tmp_path):
    assert list_training_names(tmp_path, [np.r_[250:400]]) == ["other"]


def test_original_is_not_scored_again_once_the_logs_no_longer_need_its_near_copy(tmp_path):
    write_files(tmp_path / "logs", range(6))
    for path in sorted(tmp_path.glob("logs/0/*")):
        write_changed_copy(path, path.with_stem(f"copy_{path.stem}"))
    min_count = int(8.5 * (FRAME_COUNT - 1))
    trained, held_out = read_sides(tmp_path, min_transition_count=min_count)
    write_files(tmp_path / "logs", range(6, 12))
    later_trained, later_held_out = read_sides(tmp_path, min_transition_count=min_count)
    assert not held_out and not later_held_out and trained < later_trained


def test_new_near_copies_of_training_episodes_are_not_scored(tmp_path):
    write_files(tmp_path / "logs", range(6))
    trained, _ = read_sides(tmp_path)
    for path in sorted(tmp_path.glob("logs/0/*")):
        write_changed_copy(path, path.with_stem(f"copy_{path.stem}"))
    for _ in range(2):
        later_trained, held_out = read_sides(tmp_path)
        assert not held_out and trained < later_trained


def test_refill_that_fails_locally_is_reported(tmp_path, logs_directory, monkeypatch):
    def fail_indexing(_):
        raise OSError("No space left on device")

    lower_limits(monkeypatch)
    with open_source(tmp_path) as source:
        source.fill_cache(100, b"")
        monkeypatch.setattr(source, "_index_batch", fail_indexing)
        source.sample_transitions(100, b"")
        source.wait_for_refill()
        assert source.refill_problem == "the next sample is not prepared: No space left on device"
