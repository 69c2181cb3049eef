"""The private steps between the logs and the model: a site's training, scores and exports all take them.

It adapts the cameras, centers the frames and rotates the actions. None of that leaves the site, except in its exports.
"""

import threading
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset, shift_frames, shift_transitions
from coframe.datasets import LogOptions
from coframe.formats import get_round_format
from coframe.model.data import Episodes, Transitions
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.pool_config import PoolConfig
from coframe.site.action_rotation import ActionMap, map_episodes, map_transitions
from coframe.site.camera_adapter import CameraAdapter
from coframe.site.evaluation_files import StoredCameraAdapter, StoredFrameOffset, load_record, save_record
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
    # It is a part of the site's stem, so features already have it. The other two fields belong to those features.
    camera: CameraAdapter | None = None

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


def hash_fit_inputs(settings: SiteSettings, *inputs: object) -> str:
    """Bind a stored fit to ``inputs`` and to the declared logs. Release 0.5.0 stored the hashes of generation 0."""
    generations = [settings.input_generation] if settings.input_generation else []
    return hash_bytes(msgspec.json.encode((*inputs, *generations)))


def _hash_inputs(settings: SiteSettings, config: PoolConfig, camera: CameraAdapter | None) -> str:
    """Cover what decides the features of a frame. New recordings replace the offset through its error."""
    options = settings.logs
    cameras = options.camera, list(options.camera_rename.items()), options.swap_red_blue
    return hash_fit_inputs(settings, config.assets.digest, cameras, camera)


def list_motion_options(options: LogOptions) -> list[object]:
    """Return the options that change how an action moves the image."""
    selection = options.camera, options.action, options.action_field, options.action_names
    return [selection, sorted(options.rename.items()) + list(options.camera_rename.items()), options.action_scale]


def _hash_camera_inputs(settings: SiteSettings, stem: Stem) -> str:
    options = *list_motion_options(settings.logs), settings.logs.swap_red_blue
    return hash_fit_inputs(settings, hash_bytes(stem.frame_projection.tobytes()), options)


def can_adapt_camera(settings: SiteSettings, stem: Stem) -> bool:
    """Before a pretrained encoder, each of the fit's evaluations would have to run that encoder."""
    return settings.camera_adapter and stem.encoder is None


def load_camera_record(directory: Path, settings: SiteSettings, stem: Stem) -> StoredCameraAdapter | None:
    stored = load_record(directory, StoredCameraAdapter) if can_adapt_camera(settings, stem) else None
    return stored if stored and stored.inputs_hash == _hash_camera_inputs(settings, stem) else None


def load_camera_adapter(directory: Path, settings: SiteSettings, stem: Stem) -> CameraAdapter | None:
    return stored.adapter if (stored := load_camera_record(directory, settings, stem)) else None


def save_camera_adapter(
    directory: Path, settings: SiteSettings, stem: Stem, revision: int, adapter: CameraAdapter | None
) -> None:
    save_record(directory, StoredCameraAdapter(_hash_camera_inputs(settings, stem), revision, adapter))


def load_frame_offset(
    directory: Path, settings: SiteSettings, config: PoolConfig, camera: CameraAdapter | None = None
) -> Int16Array | None:
    """Return the offset that the site scores and exports with, or None if it has none for ``config``."""
    stored = load_record(directory, StoredFrameOffset) if is_centered(config) else None
    if stored is None or stored.inputs_hash != _hash_inputs(settings, config, camera):
        return None
    return np.array(stored.values, np.int16)


def select_frame_offset(
    directory: Path,
    settings: SiteSettings,
    config: PoolConfig,
    assets: PoolAssets,
    frames: Int16Array,
    camera: CameraAdapter | None = None,
) -> Int16Array | None:
    """Return the stored offset if it fits ``frames`` [frame, feature], and otherwise their own."""
    if not is_centered(config):
        return None
    stored, fitted = load_frame_offset(directory, settings, config, camera), compute_frame_offset(assets, frames)
    if stored is None:
        return fitted
    variance = frames.var(axis=0, dtype=np.float32).sum()
    error = np.square(stored - fitted, dtype=np.float32).sum()
    return stored if error <= MAX_OFFSET_ERROR_SHARE * variance else fitted


def update_frame_offset(
    directory: Path,
    settings: SiteSettings,
    config: PoolConfig,
    assets: PoolAssets,
    frames: Int16Array,
    camera: CameraAdapter | None = None,
) -> None:
    with _update_lock:
        offset = select_frame_offset(directory, settings, config, assets, frames, camera)
        if offset is not None:
            record = StoredFrameOffset(_hash_inputs(settings, config, camera), tuple(offset.tolist()))
            if record != load_record(directory, StoredFrameOffset):
                save_record(directory, record)
