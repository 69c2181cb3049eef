"""The checks of a decoded clip that find two readings, which no index can show."""

from contextlib import suppress
from functools import cache
from importlib import metadata

from xxhash import xxh3_64_digest

from coframe.datasets.clips import Clip, ClipFeatures, ClipOrigin
from coframe.datasets.disk_cache import derive_key
from coframe.datasets.episode_table import IndexedEpisode
from coframe.datasets.episode_units import has_declared_unit
from coframe.datasets.logs import Logs
from coframe.datasets.reader import BagReader, MetadataReader
from coframe.datasets.stem_fitting import ACTION_FEATURE_RMS, FRAME_FEATURE_RMS
from coframe.model.formats import BIAS_INPUT
from coframe.model.stem import Stem

_EDIT_ASSUMPTION = "changed_frames_are_edits"
# Of a clip's variation to the public logs'. journal/bugs/slow-episodes-in-another-unit.md has the measurements.
_MIN_ACTION_VARIATION = 0.25
_MIN_MOTION_RATIO = 1 / 30  # Of the frames' variation to the actions'. Degrees in place of radians divide it by 57.


def measure_variations(features: ClipFeatures, stem: Stem) -> tuple[float, float]:
    """Return the standard deviations of the image and the action features, relative to those of the public logs."""
    frame_deviation, action_deviation = (
        float(values.var(axis=0).mean()) ** 0.5 / BIAS_INPUT
        for values in (features.frame_features[:, stem.image_mask], features.action_features)
    )
    return frame_deviation / FRAME_FEATURE_RMS, action_deviation / ACTION_FEATURE_RMS


def describe_slow_motion(logs: Logs, features: ClipFeatures, stem: Stem) -> str | None:
    """In sampled logs, no other episode may show that actions which hardly move the frames are in a larger unit."""
    options = logs.options
    if logs.listing.is_complete or stem.inputs is None or not options.check_ranges or options.static_camera:
        return None
    frame_variation, action_variation = measure_variations(features, stem)
    is_slow = action_variation > _MIN_ACTION_VARIATION and frame_variation < _MIN_MOTION_RATIO * action_variation
    if not is_slow or has_declared_unit(logs, "action"):
        return None
    return (
        f"change {frame_variation / action_variation:.1%} as much as the pool's would under these actions, as slow "
        "motion in another unit does. If all episodes have the pool's unit, set "
        'action_scale = { "*" = 1 } under [logs]'
    )


@cache
def _get_decoder_version(package: str) -> str | None:
    with suppress(metadata.PackageNotFoundError):
        return metadata.version(package)
    return None


def describe_changed_frames(logs: Logs, episode: IndexedEpisode, clip: Clip, origin: ClipOrigin) -> str | None:
    """Compare `clip` with its first read. Encoding other frames changes a file's size, and overwriting it does not.

    An HDF5 file is not compared, because it also keeps its size when a program edits its frames.
    """
    index_cache, options = logs.index_cache, logs.options
    is_encoded = isinstance(episode.source.reader, BagReader | MetadataReader)
    if index_cache is None or not is_encoded or _EDIT_ASSUMPTION in options.assume:
        return None
    try:
        sizes = [path.stat().st_size for path in origin.files]
    except OSError:
        return None
    key = derive_key("clip hash", origin.path, clip.first_transition_id, clip.frames.shape, logs.selected_cameras)
    decoding = options, *map(_get_decoder_version, ("av", "pillow"))
    version = derive_key(decoding, sizes, origin.metadata_version, xxh3_64_digest(clip.actions.tobytes()))
    frames_hash = xxh3_64_digest(clip.frames.tobytes())
    if index_cache.load_or_compute(key, version, lambda: frames_hash) == frames_hash:
        return None
    return (
        "differ from an earlier read, although the actions and the files' sizes are equal, so the recording seems "
        f"damaged. Restore it, or add {_EDIT_ASSUMPTION} to `assume` under [logs]"
    )
