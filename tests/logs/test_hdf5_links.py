"""HDF5 files that refer to other files, or that another process writes."""

import subprocess
import sys

import h5py
import numpy as np
import pytest

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.disk_cache import DiskCache
from tests.logs import writers
from tests.logs.indexed_writers import draw_frames, read_frame_ids

ZERO_ACTION = ("zero_rows_are_recorded",)  # The action of frame 0.


def write_part(path, frame_ids):
    with h5py.File(path, "w") as file:
        file["data/demo_0/obs/top"], file["data/demo_0/actions"] = draw_frames(frame_ids), np.array(frame_ids, float)


def write_merged_file(directory, link_kinds):
    """Episode i has the 10 ids from 100 i, and is in the file part_i."""
    with h5py.File(path := directory / "merged.hdf5", "w") as file:
        for index, link_kind in enumerate(link_kinds):
            write_part(directory / (name := f"part_{index}"), range(100 * index, 100 * index + 10))
            if link_kind == "group":
                file[f"data/demo_{index}"] = h5py.ExternalLink(name, "data/demo_0")
                continue
            for key, shape, dtype in (("obs/top", draw_frames(range(10)).shape, np.uint8), ("actions", (10,), float)):
                if link_kind == "dataset":
                    file[f"data/demo_{index}/{key}"] = h5py.ExternalLink(name, f"data/demo_0/{key}")
                else:
                    layout = h5py.VirtualLayout(shape, dtype)
                    layout[:] = h5py.VirtualSource(name, f"data/demo_0/{key}", shape)
                    file.create_virtual_dataset(f"data/demo_{index}/{key}", layout)
    return path


@pytest.mark.parametrize("link_kind", ["group", "dataset", "virtual"])
def test_linked_episodes_are_read_from_their_own_files(tmp_path, link_kind):
    def open_cached_logs():
        return open_logs(path, index_cache=DiskCache(tmp_path / "site/cache/index.sqlite", 10**6))

    path = write_merged_file(tmp_path, [link_kind] * 3)
    assert read_frame_ids(path, assume=ZERO_ACTION) == {*range(10), *range(100, 110), *range(200, 210)}
    episode = open_cached_logs().episodes[1]
    version = episode.source.reader.describe_version(episode.location)
    (tmp_path / "part_1").rename(tmp_path / "moved")
    assert episode.source.reader.describe_version(episode.location) != version
    assert read_frame_ids(path, assume=ZERO_ACTION) == {*range(10), *range(200, 210)}
    [problem] = open_cached_logs().unreadable
    assert "episode demo_1" in problem and "part_1" in problem
    (tmp_path / "moved").rename(tmp_path / "part_1")
    assert open_cached_logs().episode_count == 3


def test_recorder_can_append_while_frames_are_read(tmp_path):
    write_part(path := tmp_path / "demos.hdf5", range(2))
    episode, statuses = open_logs(path).episodes[0], []
    command = [sys.executable, "-c", "import h5py, sys; h5py.File(sys.argv[1], 'a').close()", path]
    episode.source.reader.read_images(
        episode.location, 0, [range(1)], lambda _: statuses.append(subprocess.call(command))
    )
    assert statuses == [0]


def test_swap_red_blue_selects_the_order_of_aloha_jpeg(tmp_path):
    writers.write_aloha(tmp_path, (2,), is_compressed=True)
    all_logs = [open_logs(tmp_path, LogOptions(swap_red_blue=setting)) for setting in (None, True, False)]
    default, swapped, standard = (logs.read_frames(logs.episodes[0], 0, 1, (1, 2))[0] for logs in all_logs)
    np.testing.assert_array_equal([swapped, standard[..., ::-1]], [default, default])
    assert not all_logs[2].findings.notes
    writers.write_aloha(tmp_path, (2,))
    assert "`swap_red_blue` has no effect" in next(iter(open_logs(tmp_path, all_logs[1].options).findings.notes))


def test_linked_episodes_have_the_attributes_of_their_own_files(tmp_path):
    path = write_merged_file(tmp_path, ["group"] * 3)
    for name in ("part_0", "part_1"):
        with h5py.File(tmp_path / name, "a") as file:
            file["data"].attrs.update(macros_image_convention="opengl", fps=20)
            file["data/demo_0/obs/top"][:, 0] = 0
    logs = open_logs(path)
    assert [episode.frame_period_s for episode in logs.episodes] == [0.05, 0.05]
    assert not logs.read_frames(logs.episodes[1], 0, 1, (64, 96))[0][0, -1].any()
    [problem] = logs.unreadable
    assert "the file of episode demo_2 has" in problem


@pytest.mark.parametrize(("row_count", "expected_ids"), [(7, set()), (None, set(range(10)))])
def test_virtual_dataset_needs_a_source_for_each_row(tmp_path, row_count, expected_ids):
    write_part(tmp_path / "part", range(10))
    shape, rows = (10, 64, 96, 3), slice(0, row_count or h5py.h5s.UNLIMITED)
    layout = h5py.VirtualLayout(shape, np.uint8, (None, *shape[1:]))
    layout[rows] = h5py.VirtualSource("part", "data/demo_0/obs/top", shape, maxshape=layout.maxshape)[rows]
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file.create_virtual_dataset("data/demo_0/obs/top", layout)
        file["data/demo_0/actions"] = np.arange(10.0)
    assert read_frame_ids(tmp_path, assume=ZERO_ACTION) == expected_ids


def write_source_file(path, frames):
    with h5py.File(path, "w") as file:
        file["data/demo_0/obs/cam"] = frames
        file["data"].attrs["macros_image_convention"] = "opengl"


def write_virtual_images(file, key, shape, selections):
    layout, source = h5py.VirtualLayout(shape, np.uint8), h5py.VirtualSource("0.part", "data/demo_0/obs/cam", shape)
    for selection in selections:
        layout[selection] = source[selection]
    file.create_virtual_dataset(key, layout)


@pytest.mark.parametrize("linked_key", ["obs", "obs/cam", None])
def test_linked_images_have_the_row_order_of_their_own_file(tmp_path, linked_key):
    frames = np.random.default_rng(0).integers(0, 256, (6, 8, 8, 3), np.uint8)
    write_source_file(tmp_path / "0.part", frames[:, ::-1])
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file["data/demo_0/actions"] = np.ones((6, 1))
        if linked_key:
            file[f"data/demo_0/{linked_key}"] = h5py.ExternalLink("0.part", f"data/demo_0/{linked_key}")
        else:
            write_virtual_images(file, "data/demo_0/obs/cam", frames.shape, [np.s_[0::2], np.s_[1::2]])
    logs = open_logs(tmp_path)
    np.testing.assert_array_equal(logs.read_frames(logs.episodes[0], 0, 6, (8, 8))[0], frames)


@pytest.mark.parametrize(("row_count", "selections"), [(4, [np.s_[:6]]), (6, [np.s_[0::2], np.s_[5:]])])
def test_virtual_dataset_with_a_short_source_or_skipped_rows_is_left_out(tmp_path, row_count, selections):
    write_source_file(tmp_path / "0.part", np.ones((row_count, 8, 8, 3), np.uint8))
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file["data/demo_0/actions"] = np.ones((6, 1))
        write_virtual_images(file, "data/demo_0/obs/cam", (6, 8, 8, 3), selections)
    with pytest.raises(LogError, match="the virtual dataset"):
        open_logs(tmp_path)


FRAMES = np.random.default_rng(0).integers(0, 256, (6, 8, 8, 3), np.uint8)


@pytest.mark.parametrize("is_virtual", [False, True])
def test_linked_libero_images_have_the_action_offset_and_frame_rate_of_their_own_file(tmp_path, is_virtual):
    write_source_file(tmp_path / "0.part", FRAMES[:, ::-1])
    with h5py.File(tmp_path / "0.part", "a") as file:
        file["data"].attrs.update(bddl_file_name="task.bddl", fps=20)
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file["data/demo_0/actions"] = np.arange(6.0)
        if is_virtual:
            write_virtual_images(file, "data/demo_0/obs/cam", FRAMES.shape, [np.s_[:]])
        else:
            file["data/demo_0/obs"] = h5py.ExternalLink("0.part", "data/demo_0/obs")
    logs = open_logs(tmp_path, LogOptions(fps=10))
    assert logs.episodes[0].frame_period_s == 0.05
    assert logs.read_vectors(logs.episodes[0], range(5)).actions[:, 0].tolist() == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("cameras", ["linked,local", "local,linked"])
def test_each_camera_has_the_row_order_of_its_own_file(tmp_path, cameras):
    write_source_file(tmp_path / "0.part", FRAMES[:, ::-1])
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file["data/demo_0/actions"], file["data/demo_0/obs/local"] = np.ones(6), FRAMES
        file["data/demo_0/obs/linked"] = h5py.ExternalLink("0.part", "data/demo_0/obs/cam")
    logs = open_logs(tmp_path, LogOptions(camera=cameras))
    np.testing.assert_array_equal(logs.read_images(logs.episodes[0], range(6), (8, 8)), [FRAMES, FRAMES])


@pytest.mark.parametrize("fault", ["absent_inner_source", "two_row_orders"])
def test_episode_with_contradictory_virtual_sources_is_left_out(tmp_path, fault):
    layout = h5py.VirtualLayout(FRAMES.shape, np.uint8)
    with h5py.File(tmp_path / "1.part", "w") as file:
        if fault == "absent_inner_source":
            write_virtual_images(file, "cam", FRAMES.shape, [np.s_[:]])
        else:
            file["cam"] = FRAMES
    layout[:3] = h5py.VirtualSource("1.part", "cam", FRAMES.shape)[:3]
    if fault == "absent_inner_source":
        layout[3:] = h5py.VirtualSource("1.part", "cam", FRAMES.shape)[3:]
    else:
        write_source_file(tmp_path / "0.part", FRAMES[:, ::-1])
        layout[3:] = h5py.VirtualSource("0.part", "data/demo_0/obs/cam", FRAMES.shape)[3:]
    with h5py.File(tmp_path / "merged.hdf5", "w") as file:
        file.create_virtual_dataset("data/demo_0/obs/cam", layout)
        file["data/demo_0/actions"] = file["data/demo_1/actions"] = np.ones(6)
        file["data/demo_1/obs/cam"] = FRAMES
    logs = open_logs(tmp_path)
    assert [episode.name for episode in logs.episodes] == ["demo_1"] and len(logs.unreadable) == 1


def test_dataset_beside_the_episodes_costs_no_episode(tmp_path):
    write_part(path := tmp_path / "demos.hdf5", range(10))
    with h5py.File(path, "a") as file:
        file["data/bounds"] = np.zeros(3)
    assert read_frame_ids(path, assume=ZERO_ACTION) == set(range(10))
