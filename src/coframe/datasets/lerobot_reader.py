"""Reads the rows and the video frames of a LeRobot episode."""

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, islice
from pathlib import Path
from typing import Any, NamedTuple

import av
import numpy as np
import pyarrow
import pyarrow.parquet as parquet
from av.video.reformatter import VideoReformatter

from coframe.datasets.disk_cache import describe_files
from coframe.datasets.images import configure_decoder, decode_image
from coframe.datasets.reader import Frame, FrameHandler, LogError, MetadataReader, Values, Vectors, attribute_errors
from coframe.datasets.row_times import NOMINAL_RATE, TIME_ASSUMPTIONS, TimeColumn, describe_rate_conflict
from coframe.datasets.tabular import ColumnMasks, join_columns

_REPEATED_TIME_STEP_S = 1e-6  # Above the resolution of a Unix time in float64.
_MAX_REPEAT_INTERVAL_S = 10 * _REPEATED_TIME_STEP_S  # With the rounding of a Unix time.
_MAX_REPEAT_SHARE = 0.1
_CACHED_FOOTER_COUNT = 4
_CACHED_EPISODE_COUNT = 8  # One for each decoder thread. The held-out split reads an episode's rows several times.
_IMAGES_PER_BATCH = 16
_ROWS_PER_BATCH = 8192
_READ_BUFFER_SIZE = 1 << 20
_NO_PROTOCOLS = {"protocol_whitelist": "none"}  # FFmpeg would follow a playlist under any file name.
_INITIAL_SEEK_DISTANCE_S = 0.1


class VideoLocation(NamedTuple):
    path: str
    start_s: float
    stop_s: float | None = None
    frame_ticks: Sequence[int] = ()  # The presentation time of each row's frame, once the episode is aligned.
    tick_s: float = 0.0


class Location(NamedTuple):
    """Paths are relative to the data set."""

    episode_index: int
    frame_count: int
    data_path: str
    videos: tuple[VideoLocation | None, ...]  # For each camera; None if the parquet file holds its images.

    def list_paths(self) -> list[str]:
        return [self.data_path, *(video.path for video in self.videos if video)]


class Footer(NamedTuple):
    metadata: parquet.FileMetaData
    episode_ranges: Values  # Each row group's lowest and highest episode, or +-infinity without statistics.

    def find_row_groups(self, episode_index: int) -> list[int]:
        lowest, highest = self.episode_ranges.T
        return [int(index) for index in np.flatnonzero((lowest <= episode_index) & (episode_index <= highest))]


@contextmanager
def open_parquet(path: Path, **options: Any) -> Iterator[parquet.ParquetFile]:
    with path.open("rb") as file, parquet.ParquetFile(file, pre_buffer=False, **options) as parquet_file:
        yield parquet_file


def _get_file_version(path: Path) -> tuple[int, int, int]:
    status = path.stat()
    return status.st_mtime_ns, status.st_ctime_ns, status.st_size


@lru_cache(_CACHED_FOOTER_COUNT)
def _parse_footer(path: Path, _version: object) -> Footer:
    with open_parquet(path) as file:
        metadata = file.metadata
    if "episode_index" not in (names := [column.path for column in metadata.schema]):
        raise LogError(
            f"{path} has the columns {', '.join(names)}, expected episode_index with one integer in each row"
        )
    column_index = names.index("episode_index")
    episode_ranges = np.tile([-np.inf, np.inf], (metadata.num_row_groups, 1))
    for index in range(metadata.num_row_groups):
        statistics = metadata.row_group(index).column(column_index).statistics
        if statistics is not None and statistics.has_min_max:
            episode_ranges[index] = statistics.min, statistics.max
    return Footer(metadata, episode_ranges)


def read_footer(path: Path) -> Footer:
    with attribute_errors(path):
        return _parse_footer(path, _get_file_version(path))


def _convert_column(table: pyarrow.Table, key: str) -> Values:
    """Return a column of numbers or nested lists as [row, value]. A null number becomes NaN."""
    array = table[key].combine_chunks()
    array = array.storage if isinstance(array, pyarrow.ExtensionArray) else array
    while pyarrow.types.is_nested(array.type):
        if len(lengths := array.value_lengths().unique()) > 1:
            raise ValueError(f"the rows of {key} have the lengths {lengths.to_pylist()}, expected one length")
        array = array.flatten()
    return np.asarray(array.to_numpy(zero_copy_only=False), np.float64).reshape(len(table), -1)


class EpisodeRows(NamedTuple):
    row_indices: list[int]  # Each frame's row within the episode's row groups.
    frame_indices: Values
    columns: dict[str, Values]  # [frame, value]

    def get_times(self, fps: float) -> Values:
        return self.columns["timestamp"][:, 0] if "timestamp" in self.columns else self.frame_indices / fps

    def get_stored_times(self, fps: float, column: TimeColumn | None) -> Values:
        """Ignore `column` if it holds a placeholder. A repeated time, as of a stale frame, becomes slightly later."""
        times = self.columns[column.key][:, 0] * column.unit_s if column else np.zeros(1)
        if not (np.abs(intervals := np.diff(times)) > 0).any():
            return self.get_times(fps)
        return np.asarray(times + np.append(0, np.cumsum(intervals == 0)) * _REPEATED_TIME_STEP_S)

    def describe_rate_conflict(self, fps: float, column: TimeColumn | None) -> str | None:
        """Deleted rows leave gaps in both the times and the frame indices, which are no conflict."""
        times, key = self.get_stored_times(fps, column), f"the column {column.key if column else 'timestamp'}"
        # A clock with long ticks and a slow camera that is polled at `fps` store the same times.
        if (
            column
            and len(times) > 2
            and (share := np.mean(np.abs(np.diff(times)) < _MAX_REPEAT_INTERVAL_S)) > _MAX_REPEAT_SHARE
        ):
            return f"{share:.0%} of the timestamps in {key} repeat the previous one, at a nominal rate of {fps:.4g} fps"
        gapless_times = np.append(0, np.cumsum(np.diff(times) / np.diff(self.frame_indices)))
        return describe_rate_conflict(key, gapless_times, 1 / fps) and describe_rate_conflict(key, times, 1 / fps)


def read_rows(root: Path, location: Location, keys: Sequence[str]) -> EpisodeRows:
    """Read the columns `keys`, and the timestamps if they exist. Without frame_index, frames are in row order."""
    path = root / location.data_path
    with attribute_errors(path):
        return _parse_rows(path, location._replace(videos=()), tuple(keys), _get_file_version(path))


@lru_cache(_CACHED_EPISODE_COUNT)
def _parse_rows(path: Path, location: Location, keys: Sequence[str], _version: object) -> EpisodeRows:
    footer = read_footer(path)
    with open_parquet(path, metadata=footer.metadata, buffer_size=_READ_BUFFER_SIZE) as file:
        # pyarrow ignores the names of absent columns.
        names = list({"episode_index", "frame_index", "timestamp", *keys})
        row_groups, batches, row_indices, first_row = footer.find_row_groups(location.episode_index), [], [], 0
        for batch in file.iter_batches(_ROWS_PER_BATCH, row_groups, names, False) if row_groups else ():
            selected = np.flatnonzero(batch["episode_index"].to_numpy(zero_copy_only=False) == location.episode_index)
            batches.append(batch.take(selected))  # A row group can hold all episodes of the file.
            row_indices += (first_row + selected).tolist()
            first_row += len(batch)
        rows = np.arange(len(row_indices))
        if len(rows) != location.frame_count:
            raise LogError(
                f"{path}: episode {location.episode_index} has {len(rows)} rows, "
                f"expected {location.frame_count} as in the metadata"
            )
        table = pyarrow.Table.from_batches(batches)
        frame_indices = rows.astype(np.float64)
        if "frame_index" in table.column_names:
            stored_indices = _convert_column(table, "frame_index")[rows, 0]
            if len(np.unique(stored_indices)) > 1:  # A constant is a converter's placeholder.
                rows = np.argsort(stored_indices)
                frame_indices = stored_indices[rows]
        if (distinct_count := 1 + int((np.diff(frame_indices) > 0).sum())) < len(rows):
            raise LogError(
                f"{path}: episode {location.episode_index} has {distinct_count} distinct values of frame_index, "
                f"expected {len(rows)}"
            )
        keys = [*keys, "timestamp"] if "timestamp" in table.column_names else keys
        columns = {key: _convert_column(table, key)[rows] for key in keys}
        return EpisodeRows([row_indices[row] for row in rows], frame_indices, columns)


def lacks_presentation_times(container: av.container.InputContainer) -> bool:
    """AVI stores decoding times only, from which FFmpeg cannot derive the order of H.264 or HEVC B-frames."""
    decoder = container.streams.video[0].codec_context
    return container.format.name == "avi" and decoder.name in ("h264", "hevc") and decoder.has_b_frames


def _decode_from_start(container: av.container.InputContainer) -> Iterator[av.VideoFrame]:
    """Give the nth frame the time of the nth packet. The decoder returns frames in presentation order."""
    container.seek(0, stream=container.streams.video[0])
    ticks: deque[int | None] = deque()
    for packet in container.demux(video=0):
        if packet.size:
            ticks.append(packet.dts if packet.pts is None else packet.pts)
        for frame in container.streams.video[0].decode(packet):
            frame.pts = ticks.popleft()
            yield frame


def _seek_frames(container: av.container.InputContainer, time_s: float) -> Iterator[av.VideoFrame]:
    """Return the frames from a keyframe at or before `time_s`, if there is one.

    A seek goes by decoding order. In an open GOP, as x265 writes by default, it can therefore reach a keyframe that is
    shown after the requested frame, and the decoder discards the frames that precede that keyframe.
    """
    if lacks_presentation_times(container):
        return _decode_from_start(container)
    stream, distance_s = container.streams.video[0], 0.0
    while True:
        container.seek(max(0, int((time_s - distance_s) / (stream.time_base or 1))), stream=stream)
        frames = container.decode(stream)
        first_frames = list(islice(frames, 1))
        if distance_s >= time_s or (first_frames and (first_frames[0].time or 0) <= time_s):
            return chain(first_frames, frames)
        distance_s = max(_INITIAL_SEEK_DISTANCE_S, 2 * distance_s)


@contextmanager
def open_video(path: Path) -> Iterator[av.container.InputContainer]:
    with (
        attribute_errors(path),
        path.open("rb") as file,
        av.open(file, "r", container_options=_NO_PROTOCOLS) as container,
    ):
        yield container


def _convert_frame(frame: av.VideoFrame, reformatter: VideoReformatter) -> Frame:
    """Return the pixels as a player shows them: rotated and mirrored by the display matrix."""
    pixels = np.asarray(reformatter.reformat(frame, format="rgb24").to_ndarray(), np.uint8)
    if (side_data := frame.side_data.get("DISPLAYMATRIX")) is None:
        return pixels
    (x_to_x, x_to_y), (y_to_x, y_to_y) = np.frombuffer(bytes(side_data), np.int32).reshape(3, 3)[:2, :2].tolist()
    if abs(x_to_y) > abs(x_to_x):
        pixels, x_to_x, y_to_y = pixels.transpose(1, 0, 2), y_to_x, x_to_y
    return pixels[:: -1 if y_to_y < 0 else 1, :: -1 if x_to_x < 0 else 1]


def _decode_video(path: Path, time_ranges: Sequence[Values], tolerance_s: float, on_frame: FrameHandler) -> None:
    """Pass on the frame at each of the ascending times. The container names the codec; info.json can be wrong."""
    with open_video(path) as container:
        configure_decoder(container.streams.video[0].codec_context)
        reformatter = VideoReformatter()  # A frame's own one would initialize swscale again, under the GIL.
        for times in time_ranges:
            index = 0
            for frame in _seek_frames(container, times[0] + tolerance_s):
                if frame.is_corrupt:  # The decoder has concealed an error, which later frames inherit without the flag.
                    raise LogError(f"{path}: the video is damaged at {frame.time:.3f} s")
                while index < len(times) and abs(frame.time - times[index]) <= tolerance_s:
                    on_frame(_convert_frame(frame, reformatter))
                    index += 1
                if index == len(times) or frame.time > times[index]:
                    break
            if index < len(times):
                raise LogError(f"{path}: the video has no frame at {times[index]:.3f} s")


def _iterate_images(path: Path, episode_index: int, key: str, rows: Sequence[int]) -> Iterator[bytes]:
    """Yield the encoded images at `rows` of the episode's row groups, which can be too large to load at once."""
    footer, remaining_rows, selected_rows = read_footer(path), list(reversed(rows)), set(rows)
    images, first_row = {}, 0
    with open_parquet(path, metadata=footer.metadata) as file:
        for batch in file.iter_batches(_IMAGES_PER_BATCH, footer.find_row_groups(episode_index), [key], False):
            for row in selected_rows.intersection(range(first_row, first_row + len(batch))):
                cell = batch[key][row - first_row].as_py()
                if not isinstance(cell, dict) or not cell.get("bytes"):
                    raise LogError(
                        f"{path}: a row of {key} is {cell!r:.80}, expected a struct with the image's `bytes`; "
                        "embed the images, as LeRobot does when it saves an episode"
                    )
                images[row] = cell["bytes"]
            first_row += len(batch)
            while remaining_rows and remaining_rows[-1] in images:
                yield images.pop(remaining_rows.pop())
            if not remaining_rows:
                return


@dataclass(frozen=True)
class LeRobotReader(MetadataReader):
    root: Path
    fps: float
    cameras: tuple[str, ...]
    action_masks: ColumnMasks
    state_masks: ColumnMasks
    time_assumption: str | None
    time_column: TimeColumn | None  # None for `timestamp`.

    def read_vectors(self, location: Location, frames: range) -> Vectors:
        time_keys = [self.time_column.key] if self.time_column else []
        rows = read_rows(self.root, location, [*self.action_masks, *self.state_masks, *time_keys])
        with attribute_errors(self.root / location.data_path):
            actions, states = (
                join_columns(masks, len(frames), lambda key: rows.columns[key][frames.start : frames.stop])
                for masks in (self.action_masks, self.state_masks)
            )
        if self.time_assumption is None and (conflict := rows.describe_rate_conflict(self.fps, self.time_column)):
            raise LogError(
                f"{self.root}: episode {location.episode_index}: {conflict}; "
                f"add {' or '.join(TIME_ASSUMPTIONS)} to `assume`"
            )
        is_nominal = self.time_assumption == NOMINAL_RATE
        times = rows.frame_indices / self.fps if is_nominal else rows.get_stored_times(self.fps, self.time_column)
        if self.time_column and not (np.diff(times[frames.start : frames.stop]) > 0).all():
            raise LogError(
                f"{self.root}: episode {location.episode_index}: the column {self.time_column.key} decreases or is NaN "
                f"from frame {frames[0]} to {frames[-1]}, expected ascending times; add {NOMINAL_RATE} to `assume`"
            )
        return Vectors(times[frames.start : frames.stop], actions, states)

    def list_files(self, location: Location) -> list[Path]:
        return [self.root / path for path in location.list_paths()]

    def describe_version(self, location: Location) -> object:
        return describe_files(self.list_files(location)), location, self.fps

    def read_images(
        self, location: Location, camera_index: int, ranges: Sequence[range], on_frame: FrameHandler
    ) -> None:
        if (video := location.videos[camera_index]) is not None:
            times = np.array(video.frame_ticks) * video.tick_s
            time_ranges = [times[frames.start : frames.stop] for frames in ranges]
            _decode_video(self.root / video.path, time_ranges, video.tick_s / 2, on_frame)
            return
        path, rows = self.root / location.data_path, read_rows(self.root, location, [])
        row_indices = [rows.row_indices[index] for frames in ranges for index in frames]
        with attribute_errors(path):
            for data in _iterate_images(path, location.episode_index, self.cameras[camera_index], row_indices):
                on_frame(decode_image(data))
