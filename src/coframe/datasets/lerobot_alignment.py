"""Assign a video frame to each row of a LeRobot episode, or show that the files contradict each other.

The rows' clock and the video's can differ in origin and in rate, so equal counts decide before times do.
"""

from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.lerobot_keyframes import ClipBoundaries, read_keyframe_indices
from coframe.datasets.lerobot_reader import VideoLocation, lacks_presentation_times, open_video
from coframe.datasets.reader import LogError, Values

_TIME_TOLERANCE = 0.49  # In frame periods, as are the next three.
_EXACT_TOLERANCE = 0.25  # A drift cannot pass from one frame to the next without exceeding this.
_GAP_PERIODS = 1.5
_ROUNDING_TOLERANCE = 0.02  # Measured times differ from the video's by more than this.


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
    row_times = claim.read_row_times()
    origin = times[0] if len(times) else claim.video.start_s
    shares_origin = has_equal_count or abs(row_times[0] - origin) <= _EXACT_TOLERANCE * period_s
    targets = origin + row_times - (row_times[0] if shares_origin else 0)
    if len(times) < claim.frame_count:
        distances = np.abs(targets - times[_find_nearest(times, targets)]) if len(times) else targets
        raise LogError(
            f"episode {claim.episode_index} has {claim.frame_count} rows and {len(times)} frames in {index.path}: "
            f"the video has no frame at {targets[distances.argmax()]:.3f} s"
        )
    frames = _find_nearest(times, targets)
    error, steps = np.abs(targets - times[frames]).max() / period_s, np.diff(frames)
    reaches_end = times[-1] - targets[-1] < (1 - _EXACT_TOLERANCE) / fps or frames[-1] == len(times) - 1
    if (steps == 1).all():
        # Rows can start at one period although the first frame is theirs, and a video's offset can be a codec's delay.
        has_known_start = frames[0] == 0 or reaches_end or (frames[0] > 1 and index.ticks[0] == 0)
        # A drift can carry the rows across a lost frame, so each gap of the video must be a gap of the rows too.
        intervals = np.diff(times[frames]) / period_s
        gap_errors = np.abs(intervals - np.diff(targets) / period_s)[intervals > _GAP_PERIODS]
        is_aligned = gap_errors.max(initial=error) <= _TIME_TOLERANCE and has_known_start
    else:  # The video has a higher rate, or rows were deleted.
        tolerance = _TIME_TOLERANCE / (fps * period_s) if _GAP_PERIODS * period_s * fps <= 1 else _EXACT_TOLERANCE
        # Rows that were selected from the video's frames have exactly their times, and can end before the video.
        has_known_start = frames[0] == 0 or ((targets[0] - times[0]) * fps > _GAP_PERIODS and index.ticks[0] == 0)
        has_short_surplus = times[-1] - targets[-1] < (targets[-1] - targets[0]) / 2
        is_selection = error <= _ROUNDING_TOLERANCE and has_known_start and has_short_surplus
        is_aligned = (steps > 0).all() and (reaches_end or is_selection) and error <= tolerance
    if not is_aligned:
        raise LogError(
            f"{index.path}: episode {claim.episode_index} has {len(times)} frames from {times[0]:.3f} to "
            f"{times[-1]:.3f} s and {claim.frame_count} rows from {row_times[0]:.3f} to {row_times[-1]:.3f} s, "
            "expected one frame for each row, or a frame at each row's time"
        )
    return frames


def _find_nearest(times: Values, targets: Values) -> NDArray[np.intp]:
    return np.searchsorted((times[1:] + times[:-1]) / 2, targets)


class VideoAligner:
    """Aligns the episodes that name one video file."""

    def __init__(self, index: VideoIndex, claims: Sequence[VideoClaim], fps: float) -> None:
        self._index, self._fps, self._times = index, fps, index.times_s
        self.claims = sorted(claims, key=lambda claim: claim.video.start_s)
        self.notes: list[str] = []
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
        self._is_tiled = self._is_full and self._has_proportional_ranges()
        video_stop_s = self._times[-1] - self._times[0] + index.period_s
        if not self._is_full and video_stop_s - self._stops[-1] > _TIME_TOLERANCE * index.period_s:
            self.notes.append(
                f"{index.path} lasts {video_stop_s:.3f} s, but its last episode ends at {self._stops[-1]:.3f} s; "
                "the surplus is taken to be at the video's end, unless its keyframes show otherwise"
            )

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
        has_other_rate = abs(period_s * self._fps - 1) * max(stop, claim.frame_count) > _TIME_TOLERANCE
        if (
            not has_known_origin
            or (self._is_full and range(start, stop) != counted_range)
            or (start < stop and start_error > (_EXACT_TOLERANCE if has_other_rate else _TIME_TOLERANCE))
        ):
            raise LogError(
                f"{self._index.path}: from_timestamp {claim.video.start_s:.3f} s and length {claim.frame_count} of "
                f"episode {claim.episode_index} do not fit the video's {len(times)} frames from {times[0]:.3f} to "
                f"{times[-1]:.3f} s"
            )
        if not self._is_full and (len(self.claims) > 1 or claim.video.start_s > 0):
            self._check_position(position, has_other_rate)
        return range(start, stop)

    @cached_property
    def _clips(self) -> ClipBoundaries:
        index, times = self._index, self._times
        bounds_s = np.array([self._starts, self._min_stops]) + self._offset_s
        overshoots = np.rint((bounds_s - times[-1]) / index.period_s - 1).clip(min=0).astype(np.intp)
        starts, stops = np.searchsorted(times, bounds_s - index.period_s / 2) + overshoots
        return ClipBoundaries(read_keyframe_indices(index.path, index.ticks), len(times), starts, stops)

    def _check_position(self, position: int, has_other_rate: bool) -> None:
        """If the video does not end with its last range, frames can be missing or inserted before an episode."""
        claim, period_s = self.claims[position], self._index.period_s
        video_stop_s = self._times[-1] + period_s - self._offset_s
        row_stop_s = self._starts[-1] + self._counts[-1] / self._fps
        surplus_s = video_stop_s - (row_stop_s if np.isnan(self._stops[-1]) else self._stops[-1])
        if has_other_rate:
            # The ranges can be times of the video, or frame indices divided by fps if the header's rate is wrong.
            has_equal_end = abs(surplus_s) <= period_s or abs(video_stop_s - row_stop_s) <= 1 / self._fps
            # Clips of equal length match some boundaries in both cases, so no clip may contradict the ranges.
            is_valid = has_equal_end or (
                surplus_s > 0 and self._clips.fits_ranges and position < self._clips.confirmed_count
            )
            if abs(period_s * self._fps - 1) > _EXACT_TOLERANCE:
                is_valid &= not self._clips.has_interior_restart(np.rint(self._starts * self._fps).astype(np.intp))
        elif abs(surplus_s) <= _TIME_TOLERANCE * period_s:
            return
        elif surplus_s < 0:
            is_valid = position < self._clips.confirmed_count
        else:  # Surplus frames at the end are common.
            is_valid = position < self._clips.undisplaced_count
        if not is_valid:
            raise LogError(
                f"{self._index.path} has {len(self._times)} frames in {video_stop_s:.3f} s for ranges that end at "
                f"{video_stop_s - surplus_s:.3f} s, and its keyframes do not confirm from_timestamp "
                f"{claim.video.start_s:.3f} s and length {claim.frame_count} of episode {claim.episode_index}"
            )

    def align_episode(self, position: int) -> VideoLocation:
        """Return the location of `claims[position]` with each row's frame. Raises LogError if that is not certain."""
        claim, index = self.claims[position], self._index
        self._check_overlap(position)
        frames = self._find_frame_range(position)
        matches = _match_rows(index, self._times[frames.start : frames.stop], claim, self._fps)
        if len(frames) > claim.frame_count:
            self.notes.append(
                f"{index.path} has {len(frames)} frames for the {claim.frame_count} rows of episode "
                f"{claim.episode_index}; the frames at the rows' times are read"
            )
        ticks = index.ticks[frames.start + matches]
        steps = np.unique(np.diff(ticks)).tolist()
        frame_ticks = range(ticks[0], ticks[-1] + 1, *steps) if len(steps) <= 1 else tuple(ticks.tolist())
        return claim.video._replace(frame_ticks=frame_ticks, tick_s=index.tick_s)
