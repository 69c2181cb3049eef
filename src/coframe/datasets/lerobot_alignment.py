"""Assign a video frame to each row of a LeRobot episode, and name the assumption that the assignment needs.

The rows' clock and the video's can differ in origin and in rate, so only equal counts need no assumption.
"""

from collections.abc import Callable, Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.images import is_depth_pixel_format
from coframe.datasets.lerobot_reader import VideoLocation, lacks_presentation_times, open_video
from coframe.datasets.reader import LogError, Values

_TIME_TOLERANCE = 0.49  # In frame periods, as are the next two.
_EXACT_TOLERANCE = 0.25  # A drift cannot pass from one frame to the next without exceeding this.
_GAP_PERIODS = 1.5


class VideoIndex(NamedTuple):
    path: Path
    ticks: NDArray[np.int64]  # The ascending presentation time of each frame.
    tick_s: float
    period_s: float
    frame_size: tuple[int, int]

    @property
    def times_s(self) -> Values:
        return np.asarray(self.ticks * self.tick_s, np.float64)


class VideoClaim(NamedTuple):
    """The part of a video that the metadata assigns to an episode."""

    episode_index: int
    frame_count: int
    video: VideoLocation
    read_row_times: Callable[[], Values]


class Alignment(NamedTuple):
    video: VideoLocation  # With each row's frame.
    assumption: str | None = None
    evidence: str = ""  # Why the assumption is needed.


def _read_regular_ticks(stream: Any) -> NDArray[np.int64] | None:
    """Return the times from the container's header if that shows a constant rate, which saves reading the file."""
    entries = getattr(stream, "index_entries", ())
    if not 1 < len(entries) == stream.frames or stream.start_time is None or any(item.is_discard for item in entries):
        return None
    steps = np.unique(np.diff([entry.timestamp for entry in entries]))
    if len(steps) > 1 or stream.duration != steps[0] * len(entries):
        return None
    return np.asarray(stream.start_time + steps[0] * np.arange(len(entries)), np.int64)


def index_video(path: Path, fps: float) -> VideoIndex:
    with open_video(path) as container:
        stream = container.streams.video[0]
        if is_depth_pixel_format(pixel_format := stream.codec_context.pix_fmt):
            raise LogError(
                f"{path}: the pixel format is {pixel_format}, as that of a depth map, expected color or 8 bits"
            )
        # The header of an AVI file has decoding times only, and its `start_time` ignores the delay of B-frames.
        if (ticks := _read_regular_ticks(stream) if "mp4" in container.format.name else None) is None:
            packets = (packet for packet in container.demux(stream) if packet.size and not packet.is_discard)
            ticks = np.sort(np.array([item.dts if item.pts is None else item.pts for item in packets], np.int64))
        if not len(ticks) or not np.diff(ticks).all():
            raise LogError(f"{path}: the video has {len(ticks)} frames at {len(np.unique(ticks))} distinct times")
        if lacks_presentation_times(container):  # Frames are then identified by counting them.
            with open_video(path) as reopened:
                decoded_count = sum(1 for _ in reopened.decode(video=0))
            if decoded_count != len(ticks):
                raise LogError(f"{path}: the video decodes to {decoded_count} frames, expected {len(ticks)}")
        tick_s = float(stream.time_base or 1)
        period_s = float(np.median(np.diff(ticks))) * tick_s if len(ticks) > 1 else 1 / fps
        return VideoIndex(path, ticks, tick_s, period_s, (stream.codec_context.height, stream.codec_context.width))


def _match_rows(index: VideoIndex, times: Values, claim: VideoClaim, fps: float) -> NDArray[np.intp]:
    """Return the index within `times`, the episode's part of the video, of each row's frame."""
    period_s, has_equal_count = index.period_s, len(times) == claim.frame_count
    if has_equal_count and not (np.diff(times) > _GAP_PERIODS * period_s).any():
        return np.arange(len(times))
    counts = f"episode {claim.episode_index} has {claim.frame_count} rows and {len(times)} frames in {index.path}"
    if len(times) < claim.frame_count:
        raise LogError(f"{counts}, expected a frame for each row")
    row_times = claim.read_row_times()
    shares_origin = has_equal_count or abs(row_times[0] - times[0]) <= _EXACT_TOLERANCE * period_s
    targets = times[0] + row_times - (row_times[0] if shares_origin else 0)
    frames = np.searchsorted((times[1:] + times[:-1]) / 2, targets)
    errors, steps = (targets - times[frames]) / period_s, np.diff(frames)
    if (steps == 1).all():  # A drift can carry the rows across a lost frame, so each gap must be one of the rows too.
        gap_errors = np.diff(errors)[np.diff(times[frames]) > _GAP_PERIODS * period_s]
        errors, tolerance = np.append(errors, gap_errors), _TIME_TOLERANCE
    else:  # The video has a higher rate, or rows were deleted.
        tolerance = _TIME_TOLERANCE / (fps * period_s) if _GAP_PERIODS * period_s * fps <= 1 else _EXACT_TOLERANCE
    if not ((steps > 0).all() and np.abs(errors).max() <= tolerance):
        raise LogError(f"{counts}: the video has no frame at {targets[np.abs(errors[: len(frames)]).argmax()]:.3f} s")
    return np.asarray(frames)


class VideoAligner:
    """Aligns the episodes that name one video file."""

    def __init__(self, index: VideoIndex, claims: Sequence[VideoClaim], fps: float) -> None:
        self._index, self._fps, self._times = index, fps, index.times_s
        self.claims = sorted(claims, key=lambda claim: claim.video.start_s)
        self._starts = np.array([claim.video.start_s for claim in self.claims])
        self._counts = np.array([claim.frame_count for claim in self.claims])
        self._first_frames = [0, *accumulate(self._counts.tolist())]
        self._period_s = min(index.period_s, 1 / fps)
        self._stops = np.array([np.nan if claim.video.stop_s is None else claim.video.stop_s for claim in self.claims])
        self._min_stops = np.where(np.isnan(self._stops), self._starts + self._counts * self._period_s, self._stops)
        # A range counts from the video's first frame, unless the first range starts at that frame's own time.
        is_relative = self._starts[0] <= self._times[0] + _TIME_TOLERANCE * index.period_s
        self._offset_s = self._times[0] - self._starts[0] if is_relative else 0.0
        self._is_full = self._first_frames[-1] == len(self._times)
        self._has_other_rate = abs(index.period_s * fps - 1) * len(self._times) > _TIME_TOLERANCE
        self._is_tiled = self._is_full and self._has_proportional_ranges()

    def _has_proportional_ranges(self) -> bool:
        spans = np.diff(np.append(self._starts, self._stops[-1]))
        is_known = ~np.isnan(spans)
        period_s = spans[is_known].sum() / max(1, self._counts[is_known].sum())
        return bool((np.abs(spans - self._counts * period_s)[is_known] <= (1 - _EXACT_TOLERANCE) * period_s).all())

    def _check_overlap(self, position: int) -> None:
        overlaps = np.minimum(self._min_stops, self._min_stops[position])
        overlaps -= np.maximum(self._starts, self._starts[position])
        overlaps[position] = 0
        if overlaps.max() > _TIME_TOLERANCE * self._period_s:
            raise LogError(
                f"{self._index.path}: the metadata assigns {overlaps.max():.3f} s of the video to both episode "
                f"{self.claims[position].episode_index} and episode {self.claims[overlaps.argmax()].episode_index}"
            )

    def _find_frame_range(self, position: int) -> range:
        claim, times, period_s = self.claims[position], self._times, self._index.period_s
        counted_range = range(*self._first_frames[position : position + 2])
        if self._is_tiled:
            return counted_range
        offset = self._offset_s
        has_known_origin = abs(times[0]) <= _TIME_TOLERANCE * period_s or (
            min(abs(self._starts[0]), abs(self._starts[0] - times[0])) <= _TIME_TOLERANCE * period_s
        )
        stop_s = np.append(self._starts, np.inf)[position + 1] if claim.video.stop_s is None else claim.video.stop_s
        start, stop = np.searchsorted(times, np.array([claim.video.start_s, stop_s]) + offset - period_s / 2).tolist()
        if (
            stop - start == claim.frame_count - 1
            and stop_s + period_s / 2 < np.append(self._starts, np.inf)[position + 1]
        ):
            stop = min(stop + 1, len(times))  # to_timestamp is the time of the last frame.
        start_error = abs(times[min(start, len(times) - 1)] - claim.video.start_s - offset) / period_s
        if (
            not has_known_origin
            or (self._is_full and range(start, stop) != counted_range)
            or (start < stop and start_error > (_EXACT_TOLERANCE if self._has_other_rate else _TIME_TOLERANCE))
        ):
            raise LogError(
                f"{self._index.path}: from_timestamp {claim.video.start_s:.3f} s and length {claim.frame_count} of "
                f"episode {claim.episode_index} do not fit the video's {len(times)} frames from {times[0]:.3f} to "
                f"{times[-1]:.3f} s"
            )
        return range(start, stop)

    def _measure_surplus(self) -> float:
        """Return by how many periods the video outlasts the last range. Unless 0, any episode can be displaced."""
        video_stop_s = self._times[-1] + self._index.period_s - self._offset_s
        last_stop_s = np.fmax(self._stops[-1], self._starts[-1] + self._counts[-1] * self._index.period_s)
        surplus = float(video_stop_s - last_stop_s) / self._index.period_s
        return 0 if abs(surplus) <= _TIME_TOLERANCE else surplus

    def align_episode(self, position: int) -> Alignment:
        """Align `claims[position]`. Raises LogError if no assumption reconciles its rows with the video."""
        claim, index = self.claims[position], self._index
        self._check_overlap(position)
        frames = self._find_frame_range(position)
        matches = _match_rows(index, self._times[frames.start : frames.stop], claim, self._fps)
        ticks = index.ticks[frames.start + matches]
        steps = np.unique(np.diff(ticks)).tolist()
        frame_ticks = range(ticks[0], ticks[-1] + 1, *steps) if len(steps) <= 1 else tuple(ticks.tolist())
        video, surplus = claim.video._replace(frame_ticks=frame_ticks, tick_s=index.tick_s), self._measure_surplus()
        if len(frames) == claim.frame_count and (self._is_full or not (surplus or self._has_other_rate)):
            return Alignment(video)
        assumption = "missing_frames_at_end" if surplus < 0 else "surplus_frames_at_end"
        if matches[-1] >= len(matches) or (self._has_other_rate and frames.start):
            assumption = "frames_at_row_times"
        evidence = (
            f"episode {claim.episode_index} has {claim.frame_count} rows in {index.path}, "
            f"which has {len(self._times)} frames for {self._first_frames[-1]} rows"
        )
        return Alignment(video, assumption, evidence)
