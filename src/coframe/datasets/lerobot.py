"""The index of a LeRobotDataset v2 (files for each episode) or v3 (many episodes in each file)."""

import codecs
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, lru_cache, partial
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
import pyarrow

from coframe.datasets.assumptions import Ambiguity, choose_assumption
from coframe.datasets.disk_cache import describe_metadata
from coframe.datasets.images import is_depth_pixel_format
from coframe.datasets.lerobot_alignment import Alignment, VideoAligner, VideoClaim, index_video
from coframe.datasets.lerobot_reader import LeRobotReader, Location, VideoLocation, open_parquet, read_footer, read_rows
from coframe.datasets.lerobot_times import time_episodes
from coframe.datasets.naming import (
    VectorKind,
    choose_action_keys,
    choose_cameras,
    choose_state_keys,
    is_depth_name,
    split_words,
)
from coframe.datasets.options import LogOptions, split_names
from coframe.datasets.reader import (
    Columns,
    EpisodeProblem,
    EpisodeSubset,
    LogEpisode,
    LogError,
    Recording,
    Values,
    attribute_errors,
    describe_lfs_pointer,
)
from coframe.datasets.row_times import TIME_ASSUMPTIONS
from coframe.datasets.store import find_files
from coframe.datasets.tabular import ColumnMasks, select_columns

_INDEX_KEYS = ("timestamp", "frame_index", "episode_index", "index", "task_index")
_DTYPE = re.compile(r"video|image|string|bool\w*|(float|u?int)\d*")
_EPISODE_INDEX = re.compile(rb'{"episode_index": ?(\d{1,18}),')
_MAX_REPORTED_UNLISTED_COUNT = 100_000


def _flatten_names(names: Any) -> list[Any]:
    """Data sets write names as a list, a nested list, {"motors": [...]}, a list for each part, or {name: index}."""
    if isinstance(names, list):
        return [name for item in names for name in _flatten_names(item)]
    if not isinstance(names, dict):
        return [names]
    if all(isinstance(index, int) for index in names.values()):
        # With a repeated index, the surplus entry makes the names invalid.
        return sorted(names, key=names.__getitem__) + [None] * (len(set(names.values())) < len(names))
    flattened = _flatten_names(list(names.values()))
    if len(names) == 1 or len(set(map(str, flattened))) == len(flattened):
        return flattened
    return [f"{part}.{name}" for part, items in names.items() for name in _flatten_names(items)]


class _Feature(msgspec.Struct):
    dtype: str
    shape: list[int] | None = None
    names: Any = None
    info: dict[str, Any] | None = None
    video_info: dict[str, Any] | None = None  # The name of `info` in early data sets.

    @property
    def is_camera(self) -> bool:
        info = (self.video_info or {}) | (self.info or {})
        is_depth_map = info.get("is_depth_map") or info.get("video.is_depth_map")
        return self.dtype in ("video", "image") and not (
            is_depth_map or is_depth_pixel_format(info.get("video.pix_fmt"))
        )


def _list_labels(
    recording: Recording, key: str, feature: _Feature, given_count: int, accepted: Sequence[str]
) -> Sequence[str | int]:
    """Return each column's name, or its index if it has none. `given_count` is the length of the names' option."""
    names, width = _flatten_names(feature.names), math.prod(feature.shape or ())
    # One name for each dimension, such as ["actions"] for the shape [7], names the axes.
    if len(names) != width and (len(names) <= len(feature.shape or ()) or not any(names)):
        return range(width)
    labels = [index if name in (None, "", index) else str(name) for index, name in enumerate(names)]
    counts = Counter(labels)
    if len(labels) == len(counts) == width:
        return labels
    alternatives = ("repeated_names_in_order", "unnamed_columns") if len(labels) == width else ("unnamed_columns",)
    assumption = choose_assumption(accepted, *alternatives)
    if assumption == "repeated_names_in_order":
        return [
            label if counts[label] == 1 else f"{label}.{labels[:index].count(label)}"
            for index, label in enumerate(labels)
        ]
    if assumption is None and given_count != width:
        message = f"{recording.path}: {key} has the names {feature.names}, expected {width} distinct ones"
        frame_count = sum(episode.frame_count for episode in recording.episodes)
        recording.ambiguous.append(Ambiguity("", message, frame_count, alternatives))
        recording.episodes.clear()
    return range(width)


class _Info(msgspec.Struct):
    codebase_version: str
    fps: Annotated[float, msgspec.Meta(gt=0)]
    data_path: str
    features: dict[str, Any]  # An invalid entry must not cost the others.
    video_path: str | None = None
    chunks_size: int = 1000
    total_episodes: Any = None
    total_frames: Any = None


_Entry = Location | EpisodeProblem


def _parse_count(row: dict[str, Any], key: str) -> int:
    """pandas stores a column of integers as floats once it has had a null."""
    if not isinstance(value := row.get(key), int | float) or not 0 <= value < math.inf or value != int(value):
        raise ValueError(f"{key} is {value!r}, expected a non-negative integer")
    return int(value)


def _parse_time(row: dict[str, Any], key: str) -> float:
    if not isinstance(value := row.get(key), int | float) or not math.isfinite(value):
        raise ValueError(f"{key} is {value!r}, expected a time in seconds")
    return value


def _parse_entry(source: str, row: bytes | dict[str, Any], locate: Callable[[int, dict[str, Any]], Location]) -> _Entry:
    name = ""
    try:
        fields = msgspec.json.decode(row, type=dict[str, Any]) if isinstance(row, bytes) else row
        name = str(index := _parse_count(fields, "episode_index"))
        return locate(index, fields)
    except (ValueError, LookupError, ArithmeticError, msgspec.DecodeError) as error:
        return EpisodeProblem(name, f"{source}: {f'episode {name}: ' if name else ''}{type(error).__name__}: {error}")


def _list_v2_locations(
    root: Path, info: _Info, video_keys: Sequence[str | None], subset: EpisodeSubset | None
) -> Iterator[_Entry]:
    """Omit the lines that plainly describe episodes outside `subset`, unless episodes can share a video."""

    def locate_episode(index: int, row: dict[str, Any]) -> Location:
        fields = {"episode_index": index, "episode_chunk": index // info.chunks_size}
        videos = tuple(
            VideoLocation(video_template.format(video_key=key, **fields), 0.0) if key else None for key in video_keys
        )
        return Location(index, _parse_count(row, "length"), info.data_path.format(**fields), videos)

    path, video_template = root / "meta" / "episodes.jsonl", info.video_path or ""
    if cause := describe_lfs_pointer(path):
        raise LogError(cause)
    subset = subset if "{episode_index" in (info.video_path or "{episode_index") else None
    with attribute_errors(path), path.open("rb") as lines:
        for number, line in enumerate(lines, 1):
            if subset and (match := _EPISODE_INDEX.match(line)) and not subset.has_episode(int(match[1])):
                continue
            if line := line.removeprefix(codecs.BOM_UTF8).strip():
                yield _parse_entry(f"{path}, line {number}", line, locate_episode)


def _list_v3_locations(
    root: Path, info: _Info, video_keys: Sequence[str | None], subset: EpisodeSubset | None
) -> Iterator[_Entry]:
    """With `subset`, list its episodes and all others in their videos, which the alignment needs."""

    def format_path(template: str, row: dict[str, Any], prefix: str, video_key: str = "") -> str:
        indices = {name: _parse_count(row, f"{prefix}/{name}") for name in ("chunk_index", "file_index")}
        return template.format(video_key=video_key, **indices)

    def locate_video(row: dict[str, Any], key: str) -> VideoLocation:
        path, stop_key = format_path(info.video_path or "", row, f"videos/{key}", key), f"videos/{key}/to_timestamp"
        stop_s = None if row.get(stop_key) is None else _parse_time(row, stop_key)
        return VideoLocation(path, _parse_time(row, f"videos/{key}/from_timestamp"), stop_s)

    def locate_episode(index: int, row: dict[str, Any]) -> Location:
        data_path = data_files.find_file(index, format_path(info.data_path, row, "data"))
        videos = tuple(locate_video(row, key) if key else None for key in video_keys)
        return Location(index, _parse_count(row, "length"), data_path, videos)

    columns = ["episode_index", "length", "data/chunk_index", "data/file_index"]
    for key in filter(None, video_keys):
        columns += [f"videos/{key}/{name}" for name in ("chunk_index", "file_index", "from_timestamp", "to_timestamp")]
    paths, data_files = find_files(root, "meta/episodes/[!.]*/[!.]*.parquet"), _DataFiles(root)
    if not paths:
        raise LogError(f"{root} has no file meta/episodes/*/*.parquet, expected at least 1")

    def iterate_batches() -> Iterator[tuple[Path, Any]]:
        for path in paths:
            try:
                with attribute_errors(path), open_parquet(path) as file:
                    yield from ((path, batch) for batch in file.iter_batches(1024, columns=columns, use_threads=False))
            except LogError as error:
                yield path, error

    def list_groups(batch: pyarrow.RecordBatch) -> Values:
        """Return [camera, row]: a number that identifies the video, or the episode in the last row. NaN if invalid."""

        def convert_column(name: str) -> Values:
            with suppress(KeyError, ValueError, TypeError):
                return np.asarray(batch[name].to_numpy(zero_copy_only=False), np.float64)
            return np.full(len(batch), np.nan)

        prefixes = [f"videos/{key}" for key in video_keys if key]
        videos = [
            convert_column(f"{key}/chunk_index") * 2**26 + convert_column(f"{key}/file_index") for key in prefixes
        ]
        return np.array([*videos, convert_column("episode_index")])

    selected = []
    for _, batch in iterate_batches() if subset else ():
        if subset and not isinstance(batch, LogError):
            groups = list_groups(batch)
            selected.append(groups[:, np.isin(groups[-1] % subset.period, list(subset.remainders))])
    selected_groups = np.hstack(selected) if selected else None
    for path, batch in iterate_batches():
        if isinstance(batch, LogError):
            yield EpisodeProblem("", str(batch))
            continue
        if selected_groups is not None:
            batch = batch.filter(np.any([*map(np.isin, list_groups(batch), selected_groups)], axis=0))
        yield from (_parse_entry(str(path), row, locate_episode) for row in batch.to_pylist())


def _list_data_paths(root: Path) -> Iterator[str]:
    return (str(path.relative_to(root)) for path in find_files(root, "data/*/[!.]*.parquet"))


class _DataFiles:
    """Finds the v3 data file that holds an episode. In converted data sets, data/file_index can name another file."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._get_episodes = lru_cache(2)(self._read_episodes)

    def _read_episodes(self, data_path: str) -> set[int]:
        path = self._root / data_path
        with (
            suppress(LogError),
            attribute_errors(path),
            open_parquet(path, metadata=read_footer(path).metadata) as file,
        ):
            batches = file.iter_batches(columns=["episode_index"], use_threads=False)
            return {index for batch in batches for index in batch["episode_index"].unique().to_pylist()}
        return set()  # The episodes that name this file report it as missing or unreadable.

    @cached_property
    def _paths_by_episode(self) -> dict[int, str]:
        return {index: path for path in sorted(_list_data_paths(self._root)) for index in self._read_episodes(path)}

    def find_file(self, episode_index: int, declared_path: str) -> str:
        if episode_index in self._get_episodes(declared_path):
            return declared_path
        return self._paths_by_episode.get(episode_index, declared_path)


def _collect_locations(
    recording: Recording, info: _Info, entries: Iterator[_Entry], is_complete: bool
) -> list[Location]:
    """Return each episode that the metadata describes in one way, and compare the totals with info.json."""
    root, locations, problems = recording.path, dict[int, Location](), dict[EpisodeProblem, None]()
    for entry in entries:
        if isinstance(entry, EpisodeProblem):
            problems[entry] = None
        elif (first := locations.setdefault(entry.episode_index, entry)) != entry:
            name = str(entry.episode_index)
            problems[EpisodeProblem(name, f"{root}: the metadata has differing entries for episode {name}")] = None
        elif first is not entry:
            recording.notes.append(f"the metadata of {root} repeats episode {entry.episode_index}, which is read once")
    recording.unreadable += problems
    listed = locations.keys() | {int(name) for name, _ in problems if name}
    if is_complete and isinstance(total := info.total_episodes, int) and total > len(listed):
        unlisted = (str(index) for index in range(total) if index not in listed)
        recording.missing += [
            EpisodeProblem(name, f"{root}: total_episodes is {total}, but the metadata does not list episode {name}")
            for name in islice(unlisted, min(total - len(listed), _MAX_REPORTED_UNLISTED_COUNT))
        ]
    elif is_complete and not problems:
        frame_count = sum(location.frame_count for location in locations.values())
        for key, count in (("total_episodes", len(listed)), ("total_frames", frame_count)):
            if getattr(info, key) not in (None, count):
                recording.notes.append(f"{root}: {key} is {getattr(info, key)!r}, but the metadata lists {count}")
    return list(locations.values())


def _align_videos(
    recording: Recording, locations: Sequence[Location], camera_index: int, feature: _Feature, fps: float
) -> dict[int, Alignment | LogError]:
    """Return, by episode index, the frames of one camera's videos or why they are not certain."""

    def read_row_times(location: Location) -> Values:
        return read_rows(root, location, []).get_times(fps)

    root, claims_by_path = recording.path, defaultdict[str, list[VideoClaim]](list)
    for location in locations:
        if (video := location.videos[camera_index]) and location.frame_count:
            claim = VideoClaim(location.episode_index, location.frame_count, video, partial(read_row_times, location))
            claims_by_path[video.path].append(claim)
    results: dict[int, Alignment | LogError] = {}
    claims_by_size = defaultdict[tuple[int, int], list[VideoClaim]](list)  # Of videos with surplus frames.
    for path, claims in claims_by_path.items():
        try:
            with attribute_errors(root / path):
                index, file_size = index_video(root / path, fps), (root / path).stat().st_size
        except LogError as error:
            results |= {claim.episode_index: error for claim in claims}
            continue
        aligner = VideoAligner(index, claims, fps)
        for position, claim in enumerate(aligner.claims):
            try:
                results[claim.episode_index] = aligner.align_episode(position)
            except LogError as error:
                results[claim.episode_index] = error
        if len(claims) == 1 and len(index.ticks) > claims[0].frame_count:
            claims_by_size[file_size, len(index.ticks)] += claims
        if feature.shape and not set(index.frame_size) <= set(feature.shape):
            recording.notes.append(
                f"{root}: the shape of {recording.cameras[camera_index]} is {feature.shape}, but a video has frames "
                f"of {index.frame_size[0]} x {index.frame_size[1]}"
            )
    for (_, frame_count), claims in claims_by_size.items():
        has_equal_starts = len({claim.video.start_s for claim in claims}) < len(claims)
        if has_equal_starts and sum(claim.frame_count for claim in claims) <= frame_count:
            for claim in claims:
                results[claim.episode_index] = LogError(
                    f"{root / claim.video.path} is one of {len(claims)} copies of a video of {frame_count} frames, "
                    f"expected the {claim.frame_count} frames of episode {claim.episode_index}"
                )
    return results


def _add_episodes(
    recording: Recording, locations: list[Location], cameras: Sequence[_Feature], fps: float, accepted: Sequence[str]
) -> None:
    root, excluded_names = recording.path, {name for name, _ in recording.unreadable}
    is_file = lru_cache(16)(lambda path: (root / path).is_file())  # In v3, consecutive episodes share their files.
    describe_pointer = lru_cache(16)(lambda path: describe_lfs_pointer(root / path))
    alignments = [_align_videos(recording, locations, index, camera, fps) for index, camera in enumerate(cameras)]
    for location in locations:
        name, paths = str(location.episode_index), location.list_paths()
        if name in excluded_names:
            continue
        results = [alignment.get(location.episode_index) for alignment in alignments]
        errors = (str(result) for result in results if isinstance(result, LogError))
        videos = [result for result in results if not isinstance(result, LogError)]
        if absent_paths := [path for path in paths if not is_file(path)]:
            recording.missing.append(EpisodeProblem(name, f"{root / absent_paths[0]} does not exist"))
        elif cause := next(filter(None, map(describe_pointer, paths)), None) or next(errors, None):
            recording.unreadable.append(EpisodeProblem(name, cause))
        elif unresolved := {
            item.assumption: item.evidence
            for item in videos
            if item and item.assumption and item.assumption not in accepted
        }:
            recording.ambiguous += [
                Ambiguity(name, evidence, location.frame_count, (assumption,))
                for assumption, evidence in unresolved.items()
            ]
        else:
            aligned = location._replace(videos=tuple(item.video if item else None for item in videos))
            recording.episodes.append(LogEpisode(name, str(root), location.frame_count, 1 / fps, aligned))


def _note_unlisted_files(recording: Recording, locations: Sequence[Location]) -> None:
    root, listed_paths = recording.path, {path for location in locations for path in location.list_paths()}
    has_video = any(video and location.frame_count for location in locations for video in location.videos)
    videos = (path.relative_to(root) for path in (find_files(root, "videos/**/[!.]*.mp4") if has_video else ()))
    paths = [*(str(path) for path in videos if set(path.parts) & set(recording.cameras)), *_list_data_paths(root)]
    recording.notes += [
        f"{root / path} is not read: the metadata lists no episode in it" for path in paths if path not in listed_paths
    ]


def _keep_subset(recording: Recording, locations: Sequence[Location], subset: EpisodeSubset) -> None:
    """Remove the episodes that were listed only for the alignment of the others."""
    recording.linked_paths = {recording.path / path for path in {p for item in locations for p in item.list_paths()}}
    lists: list[list[Any]] = [recording.episodes, recording.missing, recording.unreadable, recording.ambiguous]
    for items in lists:
        items[:] = [item for item in items if not item.name or subset.has_episode(int(item.name))]


def _has_video(root: Path, entries: Iterator[_Entry]) -> bool:
    with suppress(LogError):
        locations = (entry for entry in entries if isinstance(entry, Location))
        paths = (root / video.path for location in locations for video in location.videos if video)
        return any(path.is_file() and not describe_lfs_pointer(path) for path in paths)
    return False


def _parse_features(info_path: Path, info: _Info, options: LogOptions) -> tuple[dict[str, _Feature], list[str]]:
    """Return the valid features, and a note for each other one. A default key must be valid, or another would be."""
    features, notes, has_default_action = {}, [], not info.features.keys().isdisjoint(("action", "actions"))
    for key in (key for key in info.features if key not in _INDEX_KEYS):
        fields, words = info.features[key], set(split_words(key))
        is_camera = (bool(words & {"image", "images"}) and not is_depth_name(key)) or (
            isinstance(fields, dict) and fields.get("dtype") in ("video", "image")
        )
        is_action = key in ("action", "actions", "base_action") or ("action" in words and not has_default_action)
        try:
            feature = msgspec.convert(fields, _Feature, strict=False)
            if (is_camera or is_action) and not _DTYPE.fullmatch(feature.dtype):
                raise msgspec.ValidationError(f"dtype is {feature.dtype!r}, expected one such as video or float32")
            features[key] = feature
        except msgspec.ValidationError as error:
            if (is_action and options.action is None) or (is_camera and options.camera is None):
                raise LogError(f"{info_path}: the feature {key} is invalid: {error}") from error
            notes.append(f"{info_path}: the feature {key} is invalid, and is left out: {error}")
    return features, notes


def index_recording(
    paths: Sequence[Path], options: LogOptions, allow_any_camera: bool, subset: EpisodeSubset | None = None
) -> Recording:
    [root] = paths
    info_path = root / "meta" / "info.json"
    with attribute_errors(info_path):
        metadata_version = describe_metadata(root)
        info = msgspec.json.decode(info_path.read_text("utf-8-sig"), type=_Info, strict=False)
    list_locations = {"v2": _list_v2_locations, "v3": _list_v3_locations}.get(info.codebase_version.split(".")[0])
    if list_locations is None:
        raise LogError(f"{info_path}: codebase_version is {info.codebase_version!r}, expected v2.0, v2.1 or v3.0")
    features, notes = _parse_features(info_path, info, options)
    available_cameras = [key for key, feature in features.items() if feature.is_camera]
    keys = [key for key, feature in features.items() if feature.dtype.startswith(("float", "int", "uint", "bool"))]
    candidates = available_cameras
    if options.camera is None and len(candidates) > 1:  # A partial download often has only one camera's files.
        candidates = [
            key
            for key in candidates
            if features[key].dtype == "image" or _has_video(root, list_locations(root, info, [key], subset))
        ] or candidates
    cameras = choose_cameras(root, options, candidates, allow_any_camera, has_stored_order=True)
    action_keys, state_keys = choose_action_keys(root, options, keys), choose_state_keys(root, options, keys)
    recording = Recording(root, f"lerobot_{info.codebase_version}", available_cameras, cameras, notes=notes)
    recording.notes += [
        f"the camera {key} of {root} has no video" for key in available_cameras if key not in candidates
    ]
    video_keys = [camera if features[camera].dtype == "video" else None for camera in cameras]
    listed = subset
    if subset and options.assume:  # Only its neighbors show that an episode's video is a copy of a shared one.
        neighbors = {(index + step) % subset.period for index in subset.remainders for step in (-1, 0, 1)}
        listed = EpisodeSubset(subset.period, frozenset(neighbors))
    locations = _collect_locations(recording, info, list_locations(root, info, video_keys, listed), subset is None)
    _add_episodes(recording, locations, [features[camera] for camera in cameras], info.fps, options.assume)
    if subset is None:
        _note_unlisted_files(recording, locations)
    else:
        _keep_subset(recording, locations, subset)
    time_assumption = choose_assumption(options.assume, *TIME_ASSUMPTIONS)
    time_column = time_episodes(recording, keys, info.fps, time_assumption)

    def iterate_episode_values(key: str) -> Iterator[Values]:
        for episode in recording.episodes:
            with suppress(LogError):  # Reading the episode's frames reports it.
                yield read_rows(root, episode.location, [key]).columns[key]

    def select_vector(kind: VectorKind, keys: Sequence[str]) -> tuple[Columns, ColumnMasks]:
        given_count = len(split_names(getattr(options, f"{kind}_names")))
        labels = {key: _list_labels(recording, key, features[key], given_count, options.assume) for key in keys}
        return select_columns(recording, kind, options, labels, iterate_episode_values)

    recording.actions, action_masks = select_vector("action", action_keys)
    recording.states, state_masks = select_vector("state", state_keys)
    recording.reader = LeRobotReader(
        metadata_version, root, info.fps, cameras, action_masks, state_masks, time_assumption, time_column
    )
    return recording
