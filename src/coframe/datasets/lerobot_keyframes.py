"""Compares the episode ranges of a shared LeRobot video with its keyframes.

LeRobot encodes each episode separately and concatenates the clips. A keyframe that ends a GOP early therefore marks
the first frame of an episode, independently of the metadata.
"""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.lerobot_reader import open_video

FrameIndices = NDArray[np.intp]


def read_keyframe_indices(path: Path, ticks: NDArray[np.int64]) -> FrameIndices:
    """Return the index of each keyframe in `ticks`, the ascending presentation times of the video at `path`."""
    with open_video(path) as container:
        packets = (item for item in container.demux(video=0) if item.is_keyframe and not item.is_discard)
        keyframe_ticks = np.array([item.dts if item.pts is None else item.pts for item in packets], np.int64)
    return np.flatnonzero(np.isin(ticks, keyframe_ticks))


class ClipBoundaries:
    """The keyframes at which the encoder was restarted. `starts` and `stops` are the episodes' ranges, ascending."""

    def __init__(self, keyframes: FrameIndices, frame_count: int, starts: FrameIndices, stops: FrameIndices) -> None:
        self._keyframes, self._frame_count, self._starts, self._stops = keyframes, frame_count, starts, stops
        gop_sizes = np.diff(keyframes)
        is_regular = gop_sizes == gop_sizes.max(initial=0)
        if np.isin(keyframes, [starts, stops]).all() or is_regular.sum() == 1 < len(gop_sizes):
            is_regular[:] = False  # The clips are shorter than the encoder's GOP size.
        self._restarts = keyframes[1:][~is_regular]
        owners = np.searchsorted(starts, self._restarts, side="right") - 1
        is_interior = (owners >= 0) & (starts[owners] < self._restarts) & (self._restarts < stops[owners])
        self._interior_restarts, self._interior_owners = self._restarts[is_interior], owners[is_interior]
        # With as many as there are episodes, the encoder inserted keyframes itself, and a match can be a coincidence.
        self._has_few_restarts = len(self._interior_restarts) < len(starts)
        self.fits_ranges = not is_interior.any()
        self.confirmed_count = self._count_confirmed_episodes()
        self.undisplaced_count = self.confirmed_count + 1 if self._is_displaced_by_surplus() else len(starts)

    def has_interior_restart(self, frame_indices: FrameIndices) -> bool:
        """Whether a clip starts at one of `frame_indices` although an episode's range continues there."""
        return bool(np.isin(frame_indices, self._interior_restarts).any())

    def _count_confirmed_episodes(self) -> int:
        """Return the number of episodes up to the last range boundary that is also a clip boundary."""
        boundaries = np.append(self._restarts, self._frame_count) if self._has_few_restarts else [self._frame_count]
        return int((self._stops <= np.intersect1d([self._starts, self._stops], boundaries).max(initial=0)).sum())

    def _is_displaced_by_surplus(self) -> bool:
        """Whether a clip after the first unconfirmed episode starts late, by up to the video's surplus frames."""
        surplus_count, owners = self._frame_count - self._stops[-1], self._interior_owners
        max_delays = np.minimum(surplus_count, (self._stops - self._starts) // 2)[owners]
        is_late = (owners > self.confirmed_count) & (self._interior_restarts - self._starts[owners] <= max_delays)
        # A clip can start without a restart, but only at a keyframe. A confirmed boundary shows that there are clips.
        starts = self._starts[self.confirmed_count + 1 :]
        shifted_starts = starts[np.logical_or.accumulate(~np.isin(starts, self._keyframes))] + surplus_count
        has_shift = self.confirmed_count and len(shifted_starts) and np.isin(shifted_starts, self._keyframes).all()
        return self._has_few_restarts and bool(is_late.any() or has_shift)
