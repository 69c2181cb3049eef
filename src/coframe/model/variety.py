"""How many different frames and actions a round's training examples hold.

A delta and its audit disclose sums over batches. A sum hides its terms only if they differ.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import Episodes, Transitions
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem, center_pixels, resize_frames
from coframe.protocol.errors import CoframeError

MIN_DISTINCT_FRAME_COUNT = 16  # journal/frame-recovery.md has the measurements behind these values.
MIN_DISTINCT_ACTION_COUNT = 2
MIN_DISTINCT_STATE_COUNT = 2
# Two frames count as equal below this fraction of the squared change in a public step, which covers sensor noise.
_FRAME_DISTANCE_FRACTION = 1 / 16
# Only this share of the examples must be varied, so a robot may be idle in the rest. A batch of 64 then lacks a varied
# example with a probability below 1e-6.
_VARIED_SHARE = 0.2
_SAMPLE_SIZE = 1024
_THUMBNAIL_SIDE = 16
# Two thumbnails are equal if no cell differs by more gray levels. In a sum over the cells, the noise of a static
# background would outweigh a robot that covers few of them.
_THUMBNAIL_TOLERANCE = 4


class InsufficientVarietyError(CoframeError):
    """The training examples are so uniform that sums over them would disclose a frame or an action."""


class Variety(NamedTuple):
    """Effective counts: n equally frequent values count as n. Each is at most _SAMPLE_SIZE."""

    frame_count: float
    action_count: float


def _compute_effective_count(is_equal: NDArray[np.bool_]) -> float:
    """Return the largest n such that _VARIED_SHARE of the examples each equal at most 1/n of the examples.

    The number of distinct examples bounds n. Otherwise a rare value would count up to 1 / _VARIED_SHARE times.
    """
    distinct_count, is_counted = 0, np.zeros(len(is_equal), bool)
    for index, row in enumerate(is_equal):
        if not is_counted[index]:
            distinct_count += 1
            is_counted |= row
    return min(distinct_count, 1 / float(np.quantile(is_equal.mean(axis=1), _VARIED_SHARE, method="higher")))


def _count_distinct_rows(rows: Int16Array, squared_radius: float) -> float:
    sample = rows[:: -(-len(rows) // _SAMPLE_SIZE)].astype(np.float64)  # Sums of int16 products are exact.
    norms = np.square(sample).sum(axis=1)
    return _compute_effective_count(norms[:, None] + norms - 2 * sample @ sample.T <= squared_radius)


def measure_variety(transitions: Transitions, public_episodes: Episodes) -> Variety:
    """`public_episodes` set the distance below which two frames are equal. Actions are compared exactly."""
    features = public_episodes.frame_features[:: -(-public_episodes.episode_count // _SAMPLE_SIZE)]
    squared_change = float(np.square(np.diff(features, axis=1), dtype=np.float32).sum(axis=2).mean())
    return Variety(
        _count_distinct_rows(transitions.current, _FRAME_DISTANCE_FRACTION * squared_change),
        _count_distinct_rows(transitions.actions, 0),
    )


def check_variety(
    transitions: Transitions, public_episodes: Episodes, stem: Stem | None = None, is_static: bool = False
) -> None:
    """Raise `InsufficientVarietyError` if a site must not submit a delta that it trained on `transitions`.

    If `stem` has a state, its features are counted apart from the image's, so that neither stands in for the other.
    With `is_static`, the operator accepts that the frames are disclosed.
    """
    state_counts = []
    if stem is not None and stem.state is not None:
        is_state = stem.state.projection.any(axis=0)
        state_counts = [("states", _count_distinct_rows(transitions.current[:, is_state], 0), MIN_DISTINCT_STATE_COUNT)]
        is_image = stem.image_mask
        transitions = replace(transitions, current=transitions.current[:, is_image])
        public_episodes = replace(public_episodes, frame_features=public_episodes.frame_features[..., is_image])
    variety = measure_variety(transitions, public_episodes)
    for name, count, minimum in (
        ("frames", variety.frame_count, 0 if is_static else MIN_DISTINCT_FRAME_COUNT),
        ("actions", variety.action_count, MIN_DISTINCT_ACTION_COUNT),
        *state_counts,
    ):
        if count < minimum:
            raise InsufficientVarietyError(
                f"the logs have too little variety: their effective number of distinct {name} is {int(count)}, "
                f"expected at least {minimum}; a delta and its audit would disclose these {name}"
                + ("; to accept that, name each camera in static_camera under [logs]" if name == "frames" else "")
            )


def compute_thumbnails(frames: NDArray[np.uint8]) -> NDArray[np.int8]:
    """Map [camera, frame, height, width, 3] to centered gray levels [frame, camera, cell]."""
    pixels = center_pixels(resize_frames(frames, _THUMBNAIL_SIDE, _THUMBNAIL_SIDE))
    levels = np.rint(pixels.reshape(*frames.shape[:2], -1, 3).mean(axis=-1)).clip(-127, 127)
    return np.ascontiguousarray(levels.swapaxes(0, 1), np.int8)


def check_camera_variety(
    thumbnails: NDArray[np.int8], camera_names: Sequence[str], generator: np.random.Generator
) -> None:
    """Raise `InsufficientVarietyError` if one camera of `thumbnails` [example, camera, cell] has too few frames.

    The stem mixes the cameras, so in the features a moving camera hides a frozen one.
    """
    sample = generator.choice(thumbnails, min(len(thumbnails), _SAMPLE_SIZE), replace=False)
    for name, all_rows in zip(camera_names, sample.swapaxes(0, 1).astype(np.int16), strict=True):
        # A uniform frame is a placeholder for an absent camera. It discloses no scene, and hides no other frame.
        rows = all_rows[np.abs(all_rows).max(axis=1) > _THUMBNAIL_TOLERANCE]
        if len(rows) < _VARIED_SHARE * len(all_rows):
            continue
        is_equal = np.array([np.abs(rows - row).max(axis=1) <= _THUMBNAIL_TOLERANCE for row in rows])
        if (count := _compute_effective_count(is_equal)) < MIN_DISTINCT_FRAME_COUNT:
            raise InsufficientVarietyError(
                f"the logs have too little variety: the effective number of distinct frames of camera {name!r} is "
                f"{int(count)}, expected at least {MIN_DISTINCT_FRAME_COUNT}; a delta and its audit would disclose "
                f'these frames; if the camera is static and they may be disclosed, set static_camera = "{name}" under '
                "[logs] and run `coframe site apply`"
            )
