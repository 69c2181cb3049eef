"""The index of a LeRobotDataset v2 (files for each episode) or v3 (many episodes in each file)."""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Annotated, Any

import msgspec
import pyarrow.parquet as parquet

from coframe.site.logs.lerobot_reader import LeRobotReader, Location, VideoLocation, read_footer, read_rows
from coframe.site.logs.naming import VectorKind, choose_action_keys, choose_cameras, choose_state_keys
from coframe.site.logs.options import LogOptions
from coframe.site.logs.reader import (
    Columns,
    EpisodeProblem,
    LogEpisode,
    LogError,
    Recording,
    Values,
    attribute_errors,
    describe_lfs_pointer,
)
from coframe.site.logs.tabular import ColumnMasks, select_columns

_INDEX_KEYS = ("timestamp", "frame_index", "episode_index", "index", "task_index")


def _flatten_names(names: Any) -> list[Any]:
    """Data sets write names as a list, a nested list, {"motors": [...]}, a list for each part, or {name: index}."""
    if isinstance(names, list):
        return [name for item in names for name in _flatten_names(item)]
    if not isinstance(names, dict):
        return [names]
    if all(isinstance(index, int) for index in names.values()):
        return sorted(names, key=names.__getitem__)
    flattened = _flatten_names(list(names.values()))
    if len(set(flattened)) == len(flattened):
        return flattened
    return [f"{part}.{name}" for part, items in names.items() for name in _flatten_names(items)]


class _Feature(msgspec.Struct):
    dtype: str
    shape: list[int] = []
    names: Any = None
    info: dict[str, Any] | None = None
    video_info: dict[str, Any] | None = None  # The name of `info` in early data sets.

    @property
    def is_camera(self) -> bool:
        info = (self.video_info or {}) | (self.info or {})
        return self.dtype in ("video", "image") and not (info.get("is_depth_map") or info.get("video.is_depth_map"))

    def list_labels(self) -> Sequence[str | int]:
        """Return the names if there is a distinct one for each column, and otherwise the indices."""
        names, width = _flatten_names(self.names), math.prod(self.shape)
        is_named = len(names) == len(set(names)) == width and all(isinstance(name, str) for name in names)
        return names if is_named else range(width)


class _Info(msgspec.Struct):
    codebase_version: str
    fps: Annotated[float, msgspec.Meta(gt=0)]
    data_path: str
    features: dict[str, _Feature]
    video_path: str | None = None
    chunks_size: int = 1000


def _list_v2_locations(root: Path, info: _Info, video_keys: Sequence[str | None]) -> Iterator[Location]:
    path, video_template = root / "meta" / "episodes.jsonl", info.video_path or ""
    with attribute_errors(path), path.open(encoding="utf-8-sig") as lines:
        for row in (msgspec.json.decode(line) for line in lines if line.strip()):
            index = row["episode_index"]
            fields = {"episode_index": index, "episode_chunk": index // info.chunks_size}
            videos = tuple(
                VideoLocation(video_template.format(video_key=key, **fields), 0.0) if key else None
                for key in video_keys
            )
            yield Location(index, int(row["length"]), info.data_path.format(**fields), videos)


def _list_v3_locations(root: Path, info: _Info, video_keys: Sequence[str | None]) -> Iterator[Location]:
    def format_path(template: str, row: dict[str, Any], prefix: str, video_key: str = "") -> str:
        indices = {name: row[f"{prefix}/{name}"] for name in ("chunk_index", "file_index")}
        return template.format(video_key=video_key, **indices)

    def locate_video(row: dict[str, Any], key: str) -> VideoLocation:
        path = format_path(info.video_path or "", row, f"videos/{key}", key)
        return VideoLocation(path, row[f"videos/{key}/from_timestamp"])

    columns = ["episode_index", "length", "data/chunk_index", "data/file_index"]
    for key in filter(None, video_keys):
        columns += [f"videos/{key}/{name}" for name in ("chunk_index", "file_index", "from_timestamp")]
    paths, data_files = sorted(root.glob("meta/episodes/*/*.parquet")), _DataFiles(root)
    if not paths:
        raise LogError(f"{root} has no file meta/episodes/*/*.parquet, expected at least 1")
    for path in paths:
        with attribute_errors(path), parquet.ParquetFile(path) as file:
            for batch in file.iter_batches(1024, columns=columns, use_threads=False):
                for row in batch.to_pylist():
                    data_path = data_files.find_file(row["episode_index"], format_path(info.data_path, row, "data"))
                    videos = tuple(locate_video(row, key) if key else None for key in video_keys)
                    yield Location(row["episode_index"], row["length"], data_path, videos)


def _list_data_paths(root: Path) -> Iterator[str]:
    return (str(path.relative_to(root)) for path in root.glob("data/*/[!.]*.parquet"))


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
            parquet.ParquetFile(path, metadata=read_footer(path).metadata, pre_buffer=False) as file,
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


def _add_episodes(recording: Recording, locations: Iterator[Location], frame_period_s: float) -> None:
    root = recording.path
    is_file = lru_cache(16)(lambda path: (root / path).is_file())  # In v3, consecutive episodes share their files.
    describe_pointer = lru_cache(16)(lambda path: describe_lfs_pointer(root / path))
    unlisted_paths = set(_list_data_paths(root))
    for location in locations:
        unlisted_paths.discard(location.data_path)
        name, paths = str(location.episode_index), [location.data_path]
        paths += [video.path for video in location.videos if video]
        if absent_paths := [path for path in paths if not is_file(path)]:
            recording.missing.append(EpisodeProblem(name, f"{root / absent_paths[0]} does not exist"))
        elif cause := next(filter(None, map(describe_pointer, paths)), None):
            recording.unreadable.append(EpisodeProblem(name, cause))
        else:
            recording.episodes.append(LogEpisode(name, str(root), location.frame_count, frame_period_s, location))
    recording.notes += [f"{root / path} is not read: the metadata lists no episode in it" for path in unlisted_paths]


def _has_video(root: Path, locations: Iterator[Location]) -> bool:
    with suppress(LogError):  # The metadata of a v3 data set can lack the camera's columns.
        paths = (root / video.path for location in locations for video in location.videos if video)
        return any(path.is_file() and not describe_lfs_pointer(path) for path in paths)
    return False


def index_recording(paths: Sequence[Path], options: LogOptions, allow_any_camera: bool) -> Recording:
    [root] = paths
    info_path = root / "meta" / "info.json"
    with attribute_errors(info_path):
        info = msgspec.json.decode(info_path.read_text("utf-8-sig"), type=_Info)
    list_locations = {"v2": _list_v2_locations, "v3": _list_v3_locations}.get(info.codebase_version.split(".")[0])
    if list_locations is None:
        raise LogError(f"{info_path}: codebase_version is {info.codebase_version!r}, expected v2.0, v2.1 or v3.0")
    features = {key: feature for key, feature in info.features.items() if key not in _INDEX_KEYS}
    available_cameras = [key for key, feature in features.items() if feature.is_camera]
    keys = [key for key, feature in features.items() if feature.dtype.startswith(("float", "int", "uint", "bool"))]
    candidates = available_cameras
    if options.camera is None and len(candidates) > 1:  # A partial download often has only one camera's files.
        candidates = [
            key
            for key in candidates
            if features[key].dtype == "image" or _has_video(root, list_locations(root, info, [key]))
        ] or candidates
    cameras = choose_cameras(root, options, candidates, allow_any_camera)
    action_keys, state_keys = choose_action_keys(root, options, keys), choose_state_keys(root, options, keys)
    recording = Recording(root, f"lerobot_{info.codebase_version}", available_cameras, cameras)
    recording.notes += [
        f"the camera {key} of {root} has no video" for key in available_cameras if key not in candidates
    ]
    video_keys = [camera if features[camera].dtype == "video" else None for camera in cameras]
    _add_episodes(recording, list_locations(root, info, video_keys), 1 / info.fps)

    def iterate_episode_values(key: str) -> Iterator[Values]:
        for episode in recording.episodes:
            with suppress(LogError):  # Reading the episode's frames reports it.
                yield read_rows(root, episode.location, [key]).columns[key]

    def select_vector(kind: VectorKind, keys: Sequence[str]) -> tuple[Columns, ColumnMasks]:
        labels = {key: features[key].list_labels() for key in keys}
        return select_columns(recording, kind, options, labels, iterate_episode_values)

    recording.actions, action_masks = select_vector("action", action_keys)
    recording.states, state_masks = select_vector("state", state_keys)
    recording.reader = LeRobotReader(root, info.fps, cameras, action_masks, state_masks)
    return recording
