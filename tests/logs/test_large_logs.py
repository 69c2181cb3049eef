"""Logs that exceed one batch. The limits are lowered, so that a few hundred episodes are large."""

import json
import os
import re
import shutil
import threading
import time
from collections import Counter
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import h5py
import msgspec
import numpy as np
import pytest
from structlog.testing import capture_logs

from coframe.datasets import (
    LogError,
    LogOptions,
    MismatchError,
    catalog,
    discovery,
    episode_keys,
    hdf5,
    listing,
    open_logs,
    progress,
    read_public_data,
)
from coframe.datasets.catalog import Catalog
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.held_out import BatchScope, HeldOutSplit
from coframe.datasets.listing import draw_listing
from coframe.datasets.options import SamplingWeights
from coframe.datasets.reader import EpisodeSubset
from coframe.site import site_inputs, site_logs
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from coframe.site.site_logs import SiteLogs
from tests.logs import bag_writers, two_arms
from tests.logs.indexed_writers import (
    FRAME_SIZE,
    decode_frame_ids,
    list_image_messages,
    write_v2_episode,
    write_v3_file,
)
from tests.logs.test_changed_logs import write_legacy_sides
from tests.logs.test_site_logs import CONFIG, STEM, collect_frames, open_source, read_sides
from tests.logs.writers import write_random_logs

pytestmark = pytest.mark.slow

BATCH_EPISODE_COUNT, FRAME_COUNT, RECORDING_TIME_S = 40, 20, 1_700_000_000
ARMS_OPTIONS, ARMS_TRANSITION_COUNT = LogOptions(camera="top", frame_size=(4, 4), frame_stride=1), 119


def lower_limits(monkeypatch, batch_episode_count=BATCH_EPISODE_COUNT):
    monkeypatch.setattr(listing, "BATCH_EPISODE_COUNT", batch_episode_count)
    for name in ("MIN_SAMPLED_FRAME_COUNT", "MIN_EVALUATION_EPISODE_COUNT", "MIN_TRAINING_EPISODE_COUNT"):
        monkeypatch.setattr(site_inputs, name, 0)
    monkeypatch.setattr(site_logs, "secrets", SimpleNamespace(token_bytes=np.random.default_rng(0).bytes))
    for name in ("PAGE_ENTRY_COUNT", "_MAX_PAGE_ENTRY_COUNT", "_MIN_PAGE_EPISODE_COUNT"):
        monkeypatch.setattr(catalog, name, 50)


def write_files(directory, seeds):
    for seed in seeds:
        write_random_logs(directory / f"{seed // 25}/{seed}.hdf5", 1, FRAME_COUNT, seed)
        os.utime(directory / f"{seed // 25}/{seed}.hdf5", (RECORDING_TIME_S,) * 2)  # The times seed the first batch.


@pytest.fixture(scope="module")
def original_directory(tmp_path_factory):
    write_files(directory := tmp_path_factory.mktemp("logs"), range(160))
    return directory


@pytest.fixture
def logs_directory(original_directory, tmp_path):
    """160 files of one episode."""
    return Path(shutil.copytree(original_directory, tmp_path / "logs"))


@pytest.fixture
def indexed_paths(monkeypatch):
    def record_call(paths, *arguments, index_recording=hdf5.index_recording, **options):
        indexed.extend(paths)
        return index_recording(paths, *arguments, **options)

    indexed = []
    monkeypatch.setattr(hdf5, "index_recording", record_call)
    return indexed


def draw_recordings(path, seed, options=None, **arguments):
    sources = path if isinstance(path, list) else [path]
    return draw_listing(Catalog(sources), options or LogOptions(), np.random.default_rng(seed), 1, **arguments)


def collect_training_frames(source, round_count):
    frames = set()
    for index in range(round_count):
        transitions = source.sample_transitions(500, bytes([index]))
        frames |= {frame.tobytes() for frame in (*transitions.current, *transitions.next)}
        source.wait_for_refill()
    return frames


def test_start_indexes_one_batch_and_a_restart_nothing(tmp_path, logs_directory, monkeypatch, indexed_paths):
    lower_limits(monkeypatch)
    with open_source(tmp_path) as source:
        assert 20 < len(indexed_paths) < 60
        assert source.transition_count == pytest.approx(0.9 * 160 * (FRAME_COUNT - 1), rel=0.6)
        names = [episode.path for episode in source.logs.episodes]
    indexed_paths.clear()
    with open_source(tmp_path) as source:
        assert ([episode.path for episode in source.logs.episodes], indexed_paths) == (names, [])


def test_restart_takes_the_clips_of_earlier_batches_unless_their_files_are_gone(
    tmp_path, logs_directory, monkeypatch, read_counts
):
    write_files(tmp_path / "kept", range(100))
    kept_frames = set.union(*read_sides(tmp_path / "kept", data_name="."))
    lower_limits(monkeypatch)
    with open_source(tmp_path) as source:
        assert source.fill_cache(1500, b"") >= 1500  # Twice what one batch has.
    read_counts.clear()
    with open_source(tmp_path) as source:
        assert source.fill_cache(1500, b"other") >= 1500 and not read_counts
    for name in "456":
        shutil.rmtree(logs_directory / name)
    with open_source(tmp_path) as source:
        transitions = source.sample_transitions(source.fill_cache(600, b""), b"")
        assert {frame.tobytes() for frame in transitions.current} <= kept_frames


def test_rounds_cover_the_logs_but_no_held_out_episode_and_store_few_sides(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch, 80)
    with open_source(tmp_path) as source:
        file_size = (tmp_path / HELD_OUT_FILE_NAME).stat().st_size
        training = collect_training_frames(source, 7)
        transitions = source.sample_buffered(10**6, b"")
        training |= {frame.tobytes() for frame in transitions.current}
    assert (tmp_path / HELD_OUT_FILE_NAME).stat().st_size == file_size < 5000
    monkeypatch.undo()
    all_training, held_out = read_sides(tmp_path)  # The same logs as one batch.
    assert training <= all_training and len(training) > 0.9 * len(all_training)
    assert 5 * FRAME_COUNT < len(held_out) < 30 * FRAME_COUNT


def test_episodes_keep_the_sides_that_they_got_while_the_logs_were_small(tmp_path, logs_directory, monkeypatch):
    training, held_out = read_sides(tmp_path)
    (logs_directory / "0").rename(logs_directory / "renamed")
    lower_limits(monkeypatch, 80)
    with open_source(tmp_path) as source:
        assert collect_training_frames(source, 5) <= training
        assert source.held_out_episode_count == 0 or collect_frames(source.sample_held_out(10**6, 5, b"")) <= held_out


def test_episodes_that_release_0_3_held_out_stay_held_out_in_every_batch(tmp_path, monkeypatch):
    write_random_logs(tmp_path / "logs/a.hdf5", 120, FRAME_COUNT)
    write_legacy_sides(tmp_path, names := {f"demo_{index}" for index in range(0, 120, 3)})
    lower_limits(monkeypatch, 30)
    with open_source(tmp_path) as source:
        training = collect_training_frames(source, 5)
        for batch in (source.batch, source._latest_batch):
            assert batch.is_held_out.tolist() == [episode.name in names for episode in batch.logs.episodes]
            assert 0 < batch.logs.episode_count < 60
    assert 40 * FRAME_COUNT < len(training) <= 80 * FRAME_COUNT


@pytest.fixture(scope="module")
def arms_stem(tmp_path_factory):
    path = two_arms.write_logs(tmp_path_factory.mktemp("public"), range(16))
    return read_public_data(open_logs(path, ARMS_OPTIONS), CONFIG.model)[1]


def draw_directories(monkeypatch, evaluation_name, training_names):
    """Make each batch one directory. The last of `training_names` repeats."""

    def draw_directory(*arguments, **options):
        drawn = draw_listing(*arguments[:3], **options)
        name = evaluation_name if options["finds_held_out"] else next(names, training_names[-1])
        recordings = [found for found in drawn.recordings if found.paths[0].name == name]
        return replace(drawn, recordings=recordings, has_all_listed=False)

    names = iter(training_names)
    lower_limits(monkeypatch)
    monkeypatch.setattr(site_inputs, "draw_listing", draw_directory)


def write_arms_logs(directory, factors):
    for index, factor in enumerate(factors):
        two_arms.write_logs(directory / f"logs/{index}", range(100 + 2 * index, 102 + 2 * index), factor=factor)


def count_usable_transitions(directory, stem, options=ARMS_OPTIONS):
    with open_source(directory, stem, logs=options) as source:
        return source.fill_cache(10**6, b"")


def test_mismatch_ends_the_use_of_new_batches_also_after_a_restart(tmp_path, monkeypatch, arms_stem):
    write_arms_logs(tmp_path, [1, 1 / 1000, 1])
    draw_directories(monkeypatch, "0", "12")
    for seed in (b"first start", b"restart"):
        with open_source(tmp_path, arms_stem, logs=ARMS_OPTIONS) as source:
            assert source.fill_cache(10**6, seed) == source.transition_count
            assert re.match("no further episodes are used.*times the pool's", source.refill_problem, re.DOTALL)


def test_larger_unit_in_a_later_batch_ends_all_training_until_the_unit_is_declared(tmp_path, monkeypatch, arms_stem):
    write_arms_logs(tmp_path, [1, 180 / np.pi, 1])
    draw_directories(monkeypatch, "0", "12")
    for _ in ("first start", "restart without the cache"):
        with pytest.raises(MismatchError, match=r"the unit is ambiguous.*--action-scale '\*=1'"):
            count_usable_transitions(tmp_path, arms_stem)
        shutil.rmtree(tmp_path / site_inputs.CACHE_DIRECTORY_NAME)
    declared = msgspec.structs.replace(ARMS_OPTIONS, action_scale={"*": 1})
    assert count_usable_transitions(tmp_path, arms_stem, declared) == 4 * ARMS_TRANSITION_COUNT
    shutil.rmtree(tmp_path / "logs/1")
    assert count_usable_transitions(tmp_path, arms_stem) == 4 * ARMS_TRANSITION_COUNT


def test_larger_unit_leaves_only_the_episodes_that_were_used_while_the_logs_were_small(
    tmp_path, monkeypatch, arms_stem
):
    write_arms_logs(tmp_path, [1])
    assert count_usable_transitions(tmp_path, arms_stem) == 2 * ARMS_TRANSITION_COUNT
    for name, seed, factor in (("1", 110, 1), ("2", 112, 180 / np.pi)):
        two_arms.write_logs(tmp_path / "logs" / name, (seed, seed + 1), factor=factor)
    draw_directories(monkeypatch, "0", "121")
    with pytest.raises(MismatchError, match="the unit is ambiguous"):
        count_usable_transitions(tmp_path, arms_stem)
    assert count_usable_transitions(tmp_path, arms_stem) == 2 * ARMS_TRANSITION_COUNT


def test_sample_leaves_out_plausible_large_values_until_the_unit_is_declared(tmp_path, monkeypatch, arms_stem):
    for index, factor in enumerate([1, 6]):  # The second is a tenth of the pool's motion, in degrees.
        two_arms.write_logs(tmp_path / f"logs/{index}/set", (100 + index,), factor=factor)
    draw_directories(monkeypatch, "set", ["set"])
    with open_source(tmp_path, arms_stem, logs=ARMS_OPTIONS) as source:
        assert source.fill_cache(10**6, b"") == ARMS_TRANSITION_COUNT
        assert re.search(r"left out, now 1.*logs/1/set.*'\*=1'", "".join(source.summarize_left_out()))
    declared = msgspec.structs.replace(ARMS_OPTIONS, action_scale={"*": 1})
    assert count_usable_transitions(tmp_path, arms_stem, declared) == 2 * ARMS_TRANSITION_COUNT


def test_every_batch_has_the_step_of_the_evaluation_batch(tmp_path, monkeypatch, arms_stem):
    for index, frame_step in enumerate([1, 3]):
        two_arms.write_logs(tmp_path / f"logs/{index}", (100 + index,), frame_step=frame_step)
    draw_directories(monkeypatch, "0", "1")
    stem = replace(arms_stem, inputs=None)  # A step is then one frame at the logs' rate, which 10 fps do not fit.
    assert count_usable_transitions(tmp_path, stem) == ARMS_TRANSITION_COUNT


def test_restart_takes_no_clip_of_a_data_set_whose_column_names_were_corrected(tmp_path, monkeypatch, arms_stem):
    def collect_actions():
        with open_source(tmp_path, arms_stem, logs=ARMS_OPTIONS) as source:
            return {row.tobytes() for row in source.sample_buffered(source.fill_cache(10**6, b""), b"").actions}

    write_arms_logs(tmp_path, [1, 1])
    draw_directories(monkeypatch, "0", "1")
    earlier_actions, info_path = collect_actions(), tmp_path / "logs/1/meta/info.json"
    info = json.loads(info_path.read_text())
    info["features"]["action"]["names"] = [two_arms.JOINTS[index] for index in (2, 1, 0, 3, 4, 5)]
    info_path.write_text(json.dumps(info))
    actions = collect_actions()
    shutil.rmtree(tmp_path / site_inputs.CACHE_DIRECTORY_NAME)
    assert actions == collect_actions() != earlier_actions


def test_held_out_pattern_that_names_no_sampled_episode_is_reported(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=LogOptions(held_out=("1/30.hdf5", "absent"))) as source:
        assert "`held_out` has absent," in "".join(source.summarize_left_out())


def test_named_episodes_are_in_the_evaluation_batch_and_never_trained_on(tmp_path, logs_directory, monkeypatch):
    options = LogOptions(held_out=("1/30.hdf5", "5/130.hdf5"))
    shutil.copytree(logs_directory, tmp_path / "small/logs")
    training, held_out = read_sides(tmp_path / "small", logs=options)
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=options) as source:
        assert collect_frames(source.sample_held_out(10**6, 5, b"")) == held_out
        assert collect_training_frames(source, 4) <= training


def test_copies_of_a_named_episode_are_trained_on_in_no_batch(tmp_path, logs_directory, monkeypatch):
    for index in range(6):
        shutil.copy2(logs_directory / "1/30.hdf5", logs_directory / f"{index}/copy.hdf5")
    lower_limits(monkeypatch)
    with open_source(tmp_path, logs=LogOptions(held_out=("1/30.hdf5",))) as source:
        held_out = collect_frames(source.sample_held_out(10**6, 5, b""))
        assert len(held_out) == FRAME_COUNT
        assert held_out.isdisjoint(collect_training_frames(source, 4))


def test_batch_grows_until_it_has_the_selected_episodes(tmp_path, logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    monkeypatch.setattr(site_inputs, "MIN_SAMPLED_FRAME_COUNT", 1000)
    write_random_logs(logs_directory / "two.hdf5", 2, seed=1000)
    with open_source(tmp_path, logs=LogOptions(episodes=("demo_1",))) as source:
        assert (source.logs.episode_count, source.logs.listing.is_complete) == (1, True)


def test_interrupted_listing_resumes_after_its_last_page(tmp_path, logs_directory, monkeypatch):
    def record_call(name, *arguments, list_file=discovery._list_file):
        listed_names.append(name)
        return list_file(name, *arguments)

    lower_limits(monkeypatch)
    listed_names, cache = [], DiskCache(tmp_path / "cache/index.sqlite", 10**7)
    expected_names = [name for _, page in Catalog([logs_directory]).list_pages() for name in page.decode_names()]
    assert not Catalog([logs_directory], cache, timeout_s=0).is_complete
    monkeypatch.setattr(discovery, "_list_file", record_call)
    (resumed := Catalog([logs_directory], cache)).list_again()
    assert listed_names == expected_names[50:] and len(expected_names) == 160
    for item in (resumed, Catalog([logs_directory], cache)):
        assert [name for _, page in item.list_pages() for name in page.decode_names()] == expected_names
    assert listed_names == expected_names[50:]


def test_interrupted_split_reads_no_episode_again(tmp_path, logs_directory, monkeypatch):
    def record_call(episode, *arguments, compute_key=episode_keys._compute_content_key, **options):
        if len(read_paths) == max_read_count:
            raise KeyboardInterrupt
        read_paths.append(episode.path)
        return compute_key(episode, *arguments, **options)

    read_paths, max_read_count = [], 100
    monkeypatch.setattr(episode_keys, "_compute_content_key", record_call)
    with pytest.raises(KeyboardInterrupt):
        open_source(tmp_path)
    max_read_count = None
    with open_source(tmp_path) as source:
        assert (len(read_paths), len(set(read_paths)), source.held_out_episode_count) == (160, 160, 16)


def test_rounds_go_on_during_a_rescan_which_then_adds_the_new_recordings(tmp_path, logs_directory, monkeypatch):
    def list_after_release(self, list_again=Catalog.list_again):
        release.wait()
        list_again(self)

    lower_limits(monkeypatch)
    release, policy = threading.Event(), DisclosurePolicy(min_transition_count=600)
    monkeypatch.setattr(Catalog, "list_again", list_after_release)
    with closing(SiteLogs(tmp_path, SiteSettings(logs_directory, rescan_interval_h=0, disclosure=policy))) as logs:
        logs.prepare_sample(STEM, CONFIG)
        (source := logs.select_stem(STEM)).wait_for_refill()
        logs.rescan_if_due()
        assert logs.select_stem(STEM) is source and source.cached_count >= 600
        write_files(logs_directory / "new", range(160, 320))
        release.set()
        while logs.select_stem(STEM) is source:
            time.sleep(0.01)
            logs.prepare_sample(STEM, CONFIG)
        assert logs.select_stem(STEM).cached_count >= 600
        assert any("/new/" in episode.path for episode in logs.select_stem(STEM).logs.episodes)


def test_long_steps_log_their_progress(logs_directory, monkeypatch):
    lower_limits(monkeypatch)
    monkeypatch.setattr(progress, "LOG_INTERVAL_S", 0)
    with capture_logs() as events:
        open_logs(logs_directory)
    counts = {event["event"]: event["completed"] for event in events}
    assert (counts["listing the logs"], counts["indexing recordings"]) == (150, 160)


def test_each_episode_of_any_container_is_drawn_equally_often(tmp_path, monkeypatch):
    lower_limits(monkeypatch, 20)
    for index in range(10):
        write_random_logs(tmp_path / f"{index}.hdf5", 1, 2)
    write_random_logs(tmp_path / "many.hdf5", 100, 2)
    (tmp_path / "set/meta").mkdir(parents=True)
    (tmp_path / "set/meta/info.json").write_text(json.dumps({"total_episodes": 50}))
    cache, episode_counts, totals = (
        DiskCache(tmp_path / ".cache/index", 10**7),
        {"many.hdf5": 100, "set": 50},
        Counter(),
    )
    for seed in range(300):
        for found in draw_recordings(tmp_path, seed, cache=cache).recordings:
            subset = found.subset or EpisodeSubset(1, frozenset([0]))
            indices = filter(subset.has_episode, range(episode_counts.get(found.paths[0].name, 1)))
            totals.update({(found.paths[0].name, index): 1 / found.probability / 300 for index in indices})
    assert len(totals) == 160
    for name in ("many.hdf5", "set", "0.hdf5"):
        assert np.mean([total for key, total in totals.items() if key[0] == name]) == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("version", ["v2", "v3"])
def test_sampled_episodes_of_a_data_set_are_read_as_in_the_whole_set(tmp_path, monkeypatch, version):
    episodes = {index: range(10 * index, 10 * index + 6) for index in range(12)}
    for index, frame_ids in episodes.items() if version == "v2" else ():
        write_v2_episode(tmp_path, index, frame_ids, video_ids=frame_ids[: 5 + (index != 1)])
    for index in range(3 * (version == "v3")):  # Episode 1 overlaps episode 0, which need not be in the sample.
        part = {key: value for key, value in episodes.items() if key // 4 == index}
        write_v3_file(tmp_path, index, part, {1: {"from_timestamp": 0.1, "to_timestamp": 0.3}})
    info = json.loads((tmp_path / "meta/info.json").read_text())
    (tmp_path / "meta/info.json").write_text(json.dumps(info | {"total_episodes": 12}))
    expected_names, names = {episode.name for episode in open_logs(tmp_path).episodes}, set()
    lower_limits(monkeypatch, 4)
    for seed in range(20):
        try:
            logs = open_logs(draw_recordings(tmp_path, seed))
        except LogError:
            continue
        assert logs.episode_count < 10 and not logs.findings.missing
        for episode in logs.episodes:
            frames, actions = logs.read_frames(episode, 0, 6, FRAME_SIZE)
            assert decode_frame_ids(frames).tolist() == actions[:, 0].tolist() == list(episodes[int(episode.name)])
            names.add(episode.name)
    assert names == expected_names and "1" not in names


def test_split_bag_is_drawn_whole_or_not_at_all(tmp_path, monkeypatch):
    for index, name in enumerate("abc"):
        (tmp_path / name).mkdir()
        messages = list_image_messages(range(24), [10**6 * index + 100 * frame for frame in range(24)])
        bag_writers.write_split_bag(tmp_path / name, messages, messages_per_file=4)
    expected_paths = {found.paths for found in open_logs(tmp_path).listing.recordings}
    assert list(map(len, expected_paths)) == [12] * 3
    lower_limits(monkeypatch, 12)
    assert {found.paths for seed in range(12) for found in draw_recordings(tmp_path, seed).recordings} == expected_paths


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("kind", ["source", "age"])
def test_weights_decide_the_share_of_the_buffer(tmp_path, logs_directory, monkeypatch, kind, is_large):
    sources = tuple(logs_directory / str(index) for index in range(6))
    for path in (path for source in sources[1:] for path in source.iterdir()):
        os.utime(path, (RECORDING_TIME_S - 10 * 86_400,) * 2)
    (tmp_path / "first").mkdir()
    preferred_frames = set.union(*read_sides(tmp_path / "first", data_name=sources[0]))
    weights = SamplingWeights({str(sources[0]): 1024}) if kind == "source" else SamplingWeights(half_life_days=1)
    if is_large:
        lower_limits(monkeypatch, 60)
    shares = []
    for index, sampling in enumerate([SamplingWeights(), weights]):
        settings = SiteSettings(sources, sampling=sampling, disclosure=DisclosurePolicy(min_transition_count=0))
        (tmp_path / str(index)).mkdir()
        with closing(SiteLogs(tmp_path / str(index), settings)) as logs:
            source = logs.select_stem(STEM, CONFIG)
            frames = source.sample_transitions(source.fill_cache(380, b""), b"").current
            shares.append(np.mean([frame.tobytes() in preferred_frames for frame in frames]))
    assert shares[0] < 0.7 < shares[1]  # A sixth of the episodes, which have 99.5% of the weight.


def test_run_of_a_script_that_was_trained_on_is_not_held_out_by_a_batch_with_fewer_runs(tmp_path):
    write_random_logs(path := tmp_path / "a.hdf5", 240, FRAME_COUNT)
    with h5py.File(path, "a") as file:
        for index in range(240):  # 60 scripts of four runs.
            file[f"data/demo_{index}/actions"][:] = file[f"data/demo_{index - index % 4}/actions"][:]
    episodes, is_eligible = open_logs(path).episodes, np.ones(240, bool)

    def count_held_out(name, rows, scope):
        arguments = episodes[rows], episodes.frame_counts[rows], is_eligible[rows], b"", scope
        return HeldOutSplit(tmp_path / name).assign_episodes(*arguments).is_held_out.sum()

    assert count_held_out("new site", slice(0, None, 4), BatchScope.EVALUATION) > 0
    assert count_held_out("site", slice(None), BatchScope.TRAINING) == 0
    assert count_held_out("site", slice(0, None, 4), BatchScope.EVALUATION) == 0
