"""Centering replaces the mean of a site's image features by that of the public episodes.

A static background is the same in all frames of a site. An encoder that is trained on it learns to ignore it, so the
published weights would show it to every member. journal/centering.md has the measured values.
"""

from dataclasses import replace

import numpy as np

from coframe.aggregation.assets import PoolAssets
from coframe.model.data import Episodes, Transitions, compute_mean_frame
from coframe.model.formats import STEM_LIMIT, Int16Array


def compute_frame_offset(assets: PoolAssets, frames: Int16Array) -> Int16Array:
    """Return the [feature] offset that gives ``frames`` [..., feature] the public mean. It is exact in integers.

    The state's features keep an offset of 0, because an action can be an absolute target for the state.
    """
    offset = assets.mean_frame - compute_mean_frame(frames)
    return np.where(assets.stem.image_mask, offset, 0).astype(np.int16)


def shift_frames(frames: Int16Array, offset: Int16Array) -> Int16Array:
    """Add ``offset``, which is at most 2 * STEM_LIMIT in magnitude, and clip as the stem does."""
    shifted = frames + offset
    return shifted.clip(-STEM_LIMIT, STEM_LIMIT, out=shifted)


def center_episodes(assets: PoolAssets, episodes: Episodes) -> Episodes:
    frames = episodes.frame_features
    return replace(episodes, frame_features=shift_frames(frames, compute_frame_offset(assets, frames)))


def shift_transitions(transitions: Transitions, offset: Int16Array) -> Transitions:
    current, following = shift_frames(transitions.current, offset), shift_frames(transitions.next, offset)
    return replace(transitions, current=current, next=following)
