"""robomimic and LIBERO HDF5 (many episodes in a file) and ALOHA HDF5 (one episode in a file)."""

import json
import math
from collections import ChainMap, Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import h5py
import numpy as np
from numpy.typing import NDArray

from coframe.datasets.assumptions import Ambiguity, choose_assumption
from coframe.datasets.disk_cache import describe_files, mark_read_uncacheable
from coframe.datasets.hdf5_links import (
    describe_absent_filter,
    iterate_source_files,
    lacks_storage,
    list_linked_files,
    open_file,
)
from coframe.datasets.hdf5_times import convert_times, iterate_time_keys, time_episode
from coframe.datasets.images import convert_to_rgb, decode_image
from coframe.datasets.naming import (
    VectorKind,
    build_sort_key,
    choose_action_keys,
    choose_cameras,
    choose_state_keys,
    format_names,
)
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import (
    ChoiceError,
    Columns,
    EpisodeProblem,
    EpisodeSubset,
    FrameHandler,
    LogEpisode,
    LogError,
    Recording,
    TrimmingReader,
    Values,
    Vectors,
    attribute_errors,
)
from coframe.datasets.row_times import TimeColumn
from coframe.datasets.tabular import ColumnMasks, join_columns, select_columns

_ACTION_KEYS = ("action", "actions", "base_action")
_CHANNEL_COUNTS = (1, 3, 4)
_FRAMES_PER_READ = 8
_LIBERO_CAMERAS = frozenset(("agentview_rgb", "eye_in_hand_rgb"))
_LIBERO_CONVENTIONS = {  # Whether a row's action precedes its frame, and whether the images are upside down.
    "libero_original": (True, True),
    "libero_original_upright": (True, False),
    "libero_replayed": (False, True),
    "libero_replayed_upright": (False, False),
}
_METADATA_CACHE_BYTES = 256 << 10
_MIN_JUMP_RATIO = 4  # Of a column's least distance from the fill value, to its largest step, both in the other rows.
_MIN_JUMP_COLUMN_COUNT = 3  # The two velocities of a wheeled base can stay that far from zero.


def _read_rows(dataset: h5py.Dataset, frames: range, offset: int = 0) -> Values:
    """Return row `offset` + i for each frame i. The last frame, which no action follows, repeats the last row."""
    indices = (np.array(frames) + offset).clip(max=len(dataset) - 1)
    rows = np.asarray(dataset[indices[0] : indices[-1] + 1], np.float64)
    return np.asarray(rows.reshape(len(rows), -1)[indices - indices[0]])


class _Location(NamedTuple):
    group_name: str  # In the opened file. `Group.name` is the name in the file that an external link leads to.
    linked_paths: tuple[Path, ...]
    first_row: int
    time_column: TimeColumn | None


@dataclass(frozen=True)
class _Reader(TrimmingReader):
    path: Path
    camera_keys: list[str]
    action_masks: ColumnMasks
    state_masks: ColumnMasks
    frame_period_s: float | None
    action_offset: int  # 1 if row i holds the observation that follows action i.
    is_bottom_up: tuple[bool, ...]  # For each camera.
    swaps_red_blue: bool  # Of encoded images.
    assumptions: tuple[str, ...]

    def read_vectors(self, location: _Location, frames: range) -> Vectors:
        with attribute_errors(self.path), open_file(self.path) as file:
            group, start = file[location.group_name], location.first_row
            offset = start + self.action_offset
            times = np.array(frames) * (self.frame_period_s or 1.0)
            if column := location.time_column:
                times = convert_times(_read_rows(group[column.key], frames, start)) * column.unit_s
            return Vectors(
                times,
                join_columns(self.action_masks, len(frames), lambda key: _read_rows(group[key], frames, offset)),
                join_columns(self.state_masks, len(frames), lambda key: _read_rows(group[key], frames, start)),
            )

    def read_images(
        self, location: _Location, camera_index: int, ranges: Sequence[range], on_frame: FrameHandler
    ) -> None:
        with attribute_errors(self.path), open_file(self.path) as file:
            images = file[location.group_name][self.camera_keys[camera_index]]
            fill_value = None if "black_frames_are_recorded" in self.assumptions else images.fillvalue
            for frames in ranges:
                rows = range(location.first_row, len(images))[frames.start : frames.stop]
                for first in rows[::_FRAMES_PER_READ]:
                    for index, image in enumerate(images[first : min(first + _FRAMES_PER_READ, rows.stop)], first):
                        if images.ndim == 4:
                            if fill_value is not None and _has_only_value(image, fill_value):
                                raise LogError(
                                    f"{self.path}: frame {index} of {images.name} may never have been written: every "
                                    f"value is the fill value {fill_value}; add black_frames_are_recorded to `assume` "
                                    "to read such frames"
                                )
                            is_channel_last = image.shape[-1] in _CHANNEL_COUNTS
                            frame = convert_to_rgb(image if is_channel_last else image.transpose(1, 2, 0))
                        else:  # ALOHA passes RGB arrays to OpenCV, which encodes them as if they were BGR.
                            frame = decode_image(bytes(image))[..., :: -1 if self.swaps_red_blue else 1]
                        on_frame(frame[::-1] if self.is_bottom_up[camera_index] else frame)

    def list_files(self, location: _Location) -> list[Path]:
        return [self.path, *location.linked_paths]

    def describe_version(self, location: _Location) -> object:
        return describe_files(self.list_files(location)), *filter(None, [location.first_row])

    def get_untrimmed_start(self, location: _Location) -> tuple["_Reader", _Location, int]:
        reader = replace(self, assumptions=(*self.assumptions, "black_frames_are_recorded"))
        return reader, location._replace(first_row=0), location.first_row

    def list_keys(self) -> list[str]:
        return [*self.camera_keys, *self.action_masks, *self.state_masks]

    def count_frames(self, group: h5py.Group) -> int:
        """Raises LogError if the arrays of the episode in `group` are inconsistent."""
        if absent := [key for key in self.list_keys() if group.get(key) is None]:
            raise LogError(f"{self.path}: {group.name} has no {absent[0]}")
        images, masks = group[self.camera_keys[0]], self.action_masks | self.state_masks
        for key in (*self.camera_keys[1:], *masks):
            dataset = group[key]
            row_shape = (len(masks[key]),) if key in masks else dataset.shape[1:]
            # Some recorders also store the frame that follows the last action.
            max_shortfall = 1 - self.action_offset if key in self.action_masks and key not in self.state_masks else 0
            has_expected_length = 0 <= len(images) - len(dataset) <= max_shortfall
            if not has_expected_length or math.prod(dataset.shape[1:]) != math.prod(row_shape):
                raise LogError(
                    f"{self.path}: {dataset.name} has shape {dataset.shape}, "
                    f"expected {(len(images), *row_shape)} to match {images.name}"
                )
        return len(images)

    def find_written_frames(self, name: str, group: h5py.Group) -> tuple[range, list[Ambiguity]]:
        """Leave out the first and last rows that equal the fill value, which HDF5 also returns for unwritten ones.

        The episode also ends before inner rows that appear to be unwritten.
        """
        frames, ambiguities = range(self.count_frames(group)), []
        for key in self.list_keys():
            dataset, is_camera = group[key], key in self.camera_keys
            assumption = "black_frames_are_recorded" if is_camera else "zero_rows_are_recorded"
            if assumption in self.assumptions or (is_camera and dataset.ndim != 4):
                continue
            rows, offset = _find_written_rows(dataset), self.action_offset * (key in self.action_masks)
            subject = f"{len(dataset) - len(rows)} first or last rows"
            if not is_camera and (gap := _find_unwritten_gap(dataset, rows)):
                rows, subject = range(rows.start, gap.start), f"rows {gap.start} to {gap.stop - 1}"
            # Storage is allocated by the first write, and a stationary robot writes only zeros to its base's key.
            if len(rows) == len(dataset) or (not rows and key == "base_action" and len(self.action_masks) > 1):
                continue
            # A writer that stopped can have written only a part of its last frame.
            stop = frames.stop if rows.stop == len(dataset) else rows.stop - offset - is_camera
            if key not in self.state_masks and not is_camera and stop == frames.stop - 1 > 0:
                stop = frames.stop  # No transition has the last frame's action.
            kept = range(max(frames.start, rows.start - offset), min(frames.stop, stop))
            if len(kept) < len(frames):
                message = (
                    f"{self.path}: episode {name}: {subject} of {dataset.name} "
                    f"hold only the fill value {dataset.fillvalue}, as rows do that were never written"
                )
                ambiguities.append(Ambiguity(name, message, len(frames) - len(kept), (assumption,)))
                frames = kept
        return frames, ambiguities


def _has_only_value(row: NDArray[Any], value: Any) -> bool:
    is_equal = np.isnan if np.isnan(value) else partial(np.equal, value)
    return bool(is_equal(row.flat[0]) and is_equal(row).all())


def _find_written_rows(dataset: h5py.Dataset) -> range:
    """Return the rows from the first to the last that has another value than the fill value."""
    # The sources of a virtual dataset have their own fill value, which is 0 by default.
    fill_values, rows = {dataset.fillvalue, *([0] if dataset.is_virtual else [])}, range(len(dataset))

    def is_written(index: int) -> bool:
        selections = ((index, 0), index) if dataset.ndim == 4 else (index,)  # One line settles most frames.
        parts = (np.asarray(dataset[selection]) for selection in selections)
        return any(not any(_has_only_value(part, value) for value in fill_values) for part in parts)

    start = next(filter(is_written, rows), len(rows)) if dataset.size else 0
    return range(start, next(filter(is_written, rows[:start:-1]), start) + 1)[: len(rows) - start]


def _find_unwritten_gap(dataset: h5py.Dataset, rows: range) -> range | None:
    """Return the first run of `rows` with only the fill value, if smooth columns stay far from it in all other rows.

    A robot that stops also logs zeros, even abruptly. But its velocities are near zero at any start or reversal.
    """
    if not rows or not dataset.size:
        return None
    values = _read_rows(dataset, rows)
    is_filled = (values == dataset.fillvalue).all(axis=1)
    if not is_filled.any():
        return None
    steps = np.abs(np.diff(values, axis=0))
    max_steps = steps[~(is_filled[1:] | is_filled[:-1])].max(axis=0, initial=0)
    min_distances = np.abs(values[~is_filled] - dataset.fillvalue).min(axis=0, initial=np.inf)
    if ((min_distances > _MIN_JUMP_RATIO * max_steps) & (max_steps > 0)).sum() < _MIN_JUMP_COLUMN_COUNT:
        return None
    before, last = np.flatnonzero(np.diff(is_filled))[:2].tolist()
    return rows[before + 1 : last + 1]


def _is_camera(item: object, allow_encoded: bool) -> bool:
    if not isinstance(item, h5py.Dataset):
        return False
    if item.ndim == 4:
        return item.dtype == np.uint8 and (item.shape[3] in _CHANNEL_COUNTS or item.shape[1] in _CHANNEL_COUNTS)
    return allow_encoded and (item.dtype == np.uint8 if item.ndim == 2 else item.ndim == 1 and item.dtype.kind in "SO")


def _choose_cameras(
    path: Path, options: LogOptions, images: h5py.Group, cameras: Sequence[str], allow_any_camera: bool
) -> tuple[str, ...]:
    """If the choice fails, also name the datasets that may hold frames in another representation."""
    try:
        return choose_cameras(path, options, cameras, allow_any_camera)
    except ChoiceError:
        raise
    except LogError as error:
        others = [
            f"{key} has dtype {item.dtype} and shape {item.shape}"
            for key, item in images.items()
            if key not in cameras and isinstance(item, h5py.Dataset) and (item.ndim > 2 or item.dtype.kind in "uSO")
        ]
        if not others:
            raise
        expected = "expected uint8 [frame, row, column, channel] with 1, 3 or 4 channels; convert the frames to that"
        raise LogError(f"{error}; {format_names(others)}, {expected}") from None


def _list_numeric_keys(group: h5py.Group, ancestors: tuple[h5py.Group, ...] = ()) -> list[str]:
    """Unlike `visititems`, this follows soft and external links."""
    keys = []
    for key in sorted(group):
        item = group.get(key)
        if isinstance(item, h5py.Dataset) and item.ndim in (1, 2) and item.dtype.kind in "fiub":
            keys.append(key)
        elif isinstance(item, h5py.Group) and key != "next_obs" and item not in (*ancestors, group):
            keys += [f"{key}/{name}" for name in _list_numeric_keys(item, (*ancestors, group))]
    return keys


def _find_groups(path: Path, file: h5py.File) -> tuple[str, str, Mapping[str, h5py.Group]]:
    """Return the format, the key of the cameras within an episode, and each episode's group."""
    if "observations/images" in file:
        return "aloha", "observations/images", {path.stem: file}
    if isinstance(file.get("data"), h5py.Group):
        return "robomimic", "obs", file["data"]
    raise LogError(
        f"{path} has the groups {list(file)}, expected data/demo_N (robomimic) or observations/images (ALOHA)"
    )


def _choose_example(groups: Mapping[str, h5py.Group], names: Sequence[str], image_key: str) -> str | None:
    """Return the name of the first episode with observations. An empty one or a dangling link would hide keys."""
    fallback, empty_name = None, None
    for name in names:
        if isinstance(group := groups.get(name), h5py.Group) and isinstance(images := group.get(image_key), h5py.Group):
            if all(isinstance(item, h5py.Dataset) and not item.size for item in map(images.get, images)):
                empty_name = empty_name or name
                continue
            has_all_keys = all(parent.get(key) is not None for parent in (group, images) for key in parent)
            if has_all_keys and getattr(group.get("actions"), "size", None) != 0:
                return name
            fallback = fallback or name
    return fallback or empty_name


def _read_frame_rate(attributes: Mapping[str, Any]) -> float | None:
    environment = json.loads(attributes.get("env_args") or "{}").get("env_kwargs") or {}
    rates = attributes.get("fps"), attributes.get("frame_rate"), environment.get("control_freq")
    rate = next((np.asarray(rate).item() for rate in rates if rate is not None), None)
    if rate is not None and not 0 < float(rate) < math.inf:
        raise ValueError(f"the frame rate is {rate}, expected a positive number")
    return None if rate is None else float(rate)


class _Conventions(NamedTuple):
    frame_rate: float | None
    is_libero: bool
    is_bottom_up: bool | None  # None if the file does not state it.


def _read_conventions(*owners: h5py.Group | None) -> _Conventions:
    """Each attribute comes from the first of `owners` that has it. The frame rate can also be in their root groups."""
    groups = [owner for owner in owners if owner is not None]
    attributes: Mapping[str, Any] = ChainMap(*(group.attrs for group in groups))
    if (frame_rate := _read_frame_rate(attributes)) is None:
        with suppress(AttributeError, TypeError, ValueError):  # No format defines the attributes of a root group.
            frame_rate = _read_frame_rate(ChainMap(*(group.file.attrs for group in groups)))
    convention = attributes.get("macros_image_convention")
    name = (convention.decode() if isinstance(convention, bytes) else str(convention)).strip().lower()
    if convention is not None and name not in ("opengl", "opencv"):
        raise ValueError(f"macros_image_convention is {convention!r}, expected opengl or opencv")
    return _Conventions(frame_rate, "bddl_file_name" in attributes, None if convention is None else name == "opengl")


def _list_libero_readings(stated: _Conventions) -> tuple[str, ...]:
    """Return the assumptions that agree with the attributes of a file that has LIBERO's cameras."""
    return tuple(
        assumption
        for assumption, (is_original, is_bottom_up) in _LIBERO_CONVENTIONS.items()
        if is_original >= stated.is_libero and stated.is_bottom_up in (None, is_bottom_up)
    )


def _read_camera_conventions(owner: h5py.Group, group: h5py.Group, camera_key: str) -> _Conventions:
    """Images behind a link or a virtual dataset have the attributes of their own file, unless `owner` has them."""
    conventions = {
        _read_conventions(owner, group.file.get("data"), file.get("data"))
        for file in iterate_source_files(group[camera_key])
    }
    if len(conventions) != 1:
        raise LogError(
            f"{owner.file.filename}: the sources of {group.name}/{camera_key} have {conventions}, expected one"
        )
    return conventions.pop()


def _limit_metadata_cache(file: h5py.File) -> None:
    """Indexing visits each group once. The default cache would keep about 12 kB for each."""
    config = file.id.get_mdc_config()
    config.set_initial_size = True
    config.initial_size = config.min_size = config.max_size = _METADATA_CACHE_BYTES
    file.id.set_mdc_config(config)


def count_episodes(path: Path) -> int:
    with attribute_errors(path), open_file(path) as file:
        return max(1, len(_find_groups(path, file)[2]))


def list_episode_names(path: Path) -> list[str]:
    """Return the names in the order to which an `EpisodeSubset` refers."""
    with attribute_errors(path), open_file(path) as file:
        return sorted(_find_groups(path, file)[2], key=build_sort_key)


def index_recording(
    paths: Sequence[Path], options: LogOptions, allow_any_camera: bool, subset: EpisodeSubset | None = None
) -> Recording:
    [path] = paths
    with attribute_errors(path), open_file(path) as file:
        _limit_metadata_cache(file)
        format_name, image_key, groups = _find_groups(path, file)
        names = sorted(groups, key=build_sort_key)
        if (first_name := _choose_example(groups, names, image_key)) is None:
            raise LogError(f"{path} has no group data/demo_N/obs, expected camera observations")
        first = groups[first_name]
        # The attributes of an episode that an external link leads to are in its own file.
        owner = file if format_name == "aloha" else file["data"]
        cameras = [key for key, item in first[image_key].items() if _is_camera(item, format_name == "aloha")]
        recording = Recording(
            path, format_name, cameras, _choose_cameras(path, options, first[image_key], cameras, allow_any_camera)
        )
        camera_keys = [f"{image_key}/{camera}" for camera in recording.cameras]

        def read_conventions(group: h5py.Group) -> list[_Conventions]:
            if format_name == "aloha":
                return [_read_conventions(owner, file.get("data"))] * len(camera_keys)
            return [_read_camera_conventions(owner, group, key) for key in camera_keys]

        conventions = [_read_conventions(owner, first.file.get("data"))] * len(camera_keys)
        for group in map(groups.get, names):
            with suppress(LogError), attribute_errors(path):  # Its episode reports the cause.
                conventions = read_conventions(group)
                break
        is_libero, orientations = conventions[0].is_libero, tuple(bool(item.is_bottom_up) for item in conventions)
        readings = _list_libero_readings(conventions[0]) if _LIBERO_CAMERAS.intersection(cameras) else ()
        if len(readings) > 1 and (reading := choose_assumption(options.assume, *readings)):
            is_libero, is_bottom_up = _LIBERO_CONVENTIONS[reading]
            orientations = tuple(
                is_bottom_up if item.is_bottom_up is None else item.is_bottom_up for item in conventions
            )
            readings = ()
        if is_libero and format_name != "aloha":
            recording.format = "libero"

        def iterate_episode_values(key: str) -> Iterator[Values]:
            datasets = (group.get(key, ()) for group in map(groups.get, names) if isinstance(group, h5py.Group))
            return (_read_rows(dataset, range(len(dataset))) for dataset in datasets if len(dataset))

        def select_vector(kind: VectorKind, keys: Sequence[str]) -> tuple[Columns, ColumnMasks]:
            for problem in filter(None, (describe_absent_filter(first[key]) for key in keys)):
                raise LogError(f"{path}: {problem}")
            labels = {key: range(math.prod(first[key].shape[1:])) for key in keys}
            return select_columns(recording, kind, options, labels, iterate_episode_values)

        encoded_keys = {f"{image_key}/{camera}" for camera in cameras}
        numeric_keys = [key for key in _list_numeric_keys(first) if key not in encoded_keys]
        # A mask such as action_is_pad is not a candidate for the default action.
        action_keys = [
            key for key in numeric_keys if options.action or key in _ACTION_KEYS or first[key].dtype.kind in "fi"
        ]
        is_default_base = options.action is None and format_name == "aloha" and "base_action" in action_keys
        if is_default_base and lacks_storage(first["base_action"]):  # A stationary robot's recorder only creates it.
            action_keys.remove("base_action")
            recording.notes.append("base_action was never written in some files, and is not part of their action")
        recording.actions, action_masks = select_vector("action", choose_action_keys(path, options, action_keys))
        recording.states, state_masks = select_vector("state", choose_state_keys(path, options, numeric_keys))
        frame_rate = conventions[0].frame_rate or options.fps
        recording.reader = reader = _Reader(
            path,
            camera_keys,
            action_masks,
            state_masks,
            frame_period_s=frame_rate and 1 / frame_rate,
            action_offset=int(recording.format == "libero"),
            is_bottom_up=orientations,
            swaps_red_blue=options.swap_red_blue is not False,
            assumptions=options.assume,
        )
        is_encoded = any(first[key].ndim < 4 for key in reader.camera_keys)
        recording.uses_swap_red_blue = is_encoded
        parents = frozenset(str(parent) for key in numeric_keys + camera_keys for parent in PurePosixPath(key).parents)

        def check_files(name: str, keys: Iterable[str]) -> set[Path]:
            linked_paths, problem = list_linked_files(file, keys)
            recording.linked_paths |= linked_paths
            if problem:
                if linked_paths:  # HDF5 does not report why it cannot open a linked file.
                    mark_read_uncacheable()
                raise LogError(f"{path}: episode {name}: {problem}")
            return linked_paths

        for name in (name for index, name in enumerate(names) if subset is None or subset.has_episode(index)):
            group_name = "/" if format_name == "aloha" else f"/data/{name}"
            try:
                with attribute_errors(f"{path}: {group_name}"):
                    linked_paths = check_files(name, [f"{group_name}/{key}" for key in reader.list_keys()])
                    frames, ambiguities = reader.find_written_frames(name, group := file[group_name])
                    if recording.linked_paths and (other := read_conventions(group)) != conventions:
                        raise LogError(f"{path}: the file of episode {name} has {other}, expected {conventions}")
                    time_keys = list(iterate_time_keys(group, parents))
                    timing = time_episode(
                        group, time_keys, camera_keys[0], frames, reader.frame_period_s, options.assume
                    )
                    if timing.column:
                        linked_paths |= check_files(name, [f"{group_name}/{timing.column.key}"])
                recording.ambiguous += ambiguities
                location = _Location(group_name, tuple(sorted(linked_paths)), frames.start, timing.column)
                if len(readings) > 1:
                    message = f"{path}: episode {name} has LIBERO's cameras, but not all of LIBERO's attributes"
                    recording.ambiguous.append(Ambiguity(name, message, len(frames), readings))
                elif timing.problem:
                    message = f"{path}: episode {name}: {timing.problem}"
                    recording.ambiguous.append(Ambiguity(name, message, len(frames), timing.alternatives))
                elif frames or not ambiguities:
                    recording.dropped_frames += Counter(
                        {"they are ambiguous": sum(item.frame_count for item in ambiguities)}
                    )
                    recording.episodes.append(LogEpisode(name, str(path), len(frames), timing.period_s, location))
            except LogError as error:
                recording.unreadable.append(EpisodeProblem(name, str(error)))
    return recording
