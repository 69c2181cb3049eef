"""The private step between the stem and the model: a site's training, scores and exports all take it.

It centers the frames and rotates the actions. Neither the offset nor the map leaves the site, except in its exports.
"""

import threading
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset, shift_frames, shift_transitions
from coframe.formats import get_round_format
from coframe.model.data import Episodes, Transitions
from coframe.model.formats import Int16Array
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.pool_config import PoolConfig
from coframe.site.action_rotation import ActionMap, map_episodes, map_transitions
from coframe.site.evaluation_files import StoredFrameOffset, load_record, save_record
from coframe.site.settings import SiteSettings

OFFSET_SAMPLE_COUNT = 4096
# A stored offset stays while its squared error is below this share of the frames' variance. Each change rewrites the
# export and restarts the votes, and the mean of another sample of the same logs differs by less.
MAX_OFFSET_ERROR_SHARE = 1 / 64

_update_lock = threading.Lock()  # Training and scoring both update the stored offset.


@dataclass(frozen=True)
class InputTransform:
    frame_offset: Int16Array | None = None  # None before format version 5, whose models were trained without one.
    action_map: ActionMap | None = None

    def transform_episodes(self, episodes: Episodes) -> Episodes:
        if self.frame_offset is not None:
            episodes = replace(episodes, frame_features=shift_frames(episodes.frame_features, self.frame_offset))
        return map_episodes(episodes, self.action_map)

    def transform_transitions(self, transitions: Transitions) -> Transitions:
        if self.frame_offset is not None:
            transitions = shift_transitions(transitions, self.frame_offset)
        return map_transitions(transitions, self.action_map)


def is_centered(config: PoolConfig) -> bool:
    return get_round_format(config.version).combining.centers_frames


def _hash_inputs(settings: SiteSettings, config: PoolConfig) -> str:
    """Cover what decides the features of a frame. New recordings replace the offset through its error."""
    options = settings.logs
    cameras = options.camera, list(options.camera_rename.items()), options.swap_red_blue
    return hash_bytes(msgspec.json.encode((config.assets.digest, cameras)))


def load_frame_offset(directory: Path, settings: SiteSettings, config: PoolConfig) -> Int16Array | None:
    """Return the offset that the site scores and exports with, or None if it has none for ``config``."""
    stored = load_record(directory, StoredFrameOffset) if is_centered(config) else None
    if stored is None or stored.inputs_hash != _hash_inputs(settings, config):
        return None
    return np.array(stored.values, np.int16)


def select_frame_offset(
    directory: Path, settings: SiteSettings, config: PoolConfig, assets: PoolAssets, frames: Int16Array
) -> Int16Array | None:
    """Return the stored offset if it fits ``frames`` [frame, feature], and otherwise their own."""
    if not is_centered(config):
        return None
    stored, fitted = load_frame_offset(directory, settings, config), compute_frame_offset(assets, frames)
    if stored is None:
        return fitted
    variance = frames.var(axis=0, dtype=np.float32).sum()
    error = np.square(stored - fitted, dtype=np.float32).sum()
    return stored if error <= MAX_OFFSET_ERROR_SHARE * variance else fitted


def update_frame_offset(
    directory: Path, settings: SiteSettings, config: PoolConfig, assets: PoolAssets, frames: Int16Array
) -> None:
    with _update_lock:
        offset = select_frame_offset(directory, settings, config, assets, frames)
        if offset is not None:
            record = StoredFrameOffset(_hash_inputs(settings, config), tuple(offset.tolist()))
            if record != load_record(directory, StoredFrameOffset):
                save_record(directory, record)
