"""The public episodes of a new pool, divided among pre-training, validation and simulated sites."""

from typing import NamedTuple

import numpy as np

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset, shift_frames
from coframe.aggregation.validation import HORIZON
from coframe.model.data import Episodes, interleave_episodes
from coframe.model.stem import Stem
from coframe.protocol.model_config import ModelConfig
from coframe.simulation.calibration import CalibrationError
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes

# A site that trains on a small validation set scores well enough to hide harm; see journal/combining-rule.md.
MAX_VALIDATION_EPISODE_COUNT = 8192
VALIDATION_SITE_COUNT = 512
MAX_WITHHELD_EPISODE_COUNT = 4096
WITHHELD_SITE_COUNT = 256
MIN_PUBLIC_EPISODE_COUNT = 32
MIN_SITE_EPISODE_COUNT = 32
MAX_SITE_EPISODE_COUNT = 2048

# Far above the site seeds of any workload, and disjoint from each other.
_WITHHELD_SEED, _PRETRAINING_SEED, _VALIDATION_SEED, _CALIBRATION_SEED, _HELD_OUT_SEED = (
    index << 60 for index in range(3, 8)
)
_HELD_OUT_SEEDS = range(_HELD_OUT_SEED, _HELD_OUT_SEED + 32)


class PublicData(NamedTuple):
    """``episodes`` are in recording order, so that distant indices come from different recordings."""

    stem: Stem
    episodes: Episodes


class PublicSplit(NamedTuple):
    stem: Stem
    pretraining: Episodes
    validation: Episodes
    sites: list[Episodes]
    withheld: Episodes  # The pool publishes none of these, and its genesis is not trained on them.


def _list_site_sizes(smallest: int, largest: int, site_count: int) -> list[int]:
    return [round(size) for size in np.geomspace(smallest, largest, site_count)]


def generate_held_out_episodes(stem: Stem) -> Episodes:
    """Return episodes of warehouses that neither a pool's creation nor any simulated site sees."""
    return generate_mixed_episodes(stem, _HELD_OUT_SEEDS, 64)


def generate_centered_held_out_episodes(assets: PoolAssets) -> Episodes:
    """Return the same episodes as a site scores them: each warehouse has the offset of 128 other episodes."""
    parts = []
    for seed in _HELD_OUT_SEEDS:
        offset = compute_frame_offset(assets, generate_episodes(assets.stem, seed, 128, 1).frame_features)
        episodes = generate_episodes(assets.stem, seed, 64)
        parts.append(Episodes(shift_frames(episodes.frame_features, offset), episodes.action_features))
    return interleave_episodes(parts)


def generate_withheld_episodes(stem: Stem) -> Episodes:
    return generate_mixed_episodes(stem, range(_WITHHELD_SEED, _WITHHELD_SEED + WITHHELD_SITE_COUNT), 4)


def thin_episodes(episodes: Episodes, max_count: int) -> Episodes:
    """Return at most ``max_count`` evenly spaced episodes."""
    count = episodes.episode_count
    return episodes.select(np.linspace(0, count - 1, min(count, max_count), dtype=np.int64))


def generate_calibration_sites(stem: Stem, site_count: int) -> list[Episodes]:
    sizes = _list_site_sizes(MIN_SITE_EPISODE_COUNT, MAX_SITE_EPISODE_COUNT, site_count)
    return [generate_episodes(stem, _CALIBRATION_SEED + index, size) for index, size in enumerate(sizes)]


def split_sites(episodes: Episodes, site_count: int) -> list[Episodes]:
    """Return overlapping ranges of ``episodes`` of uneven size."""
    count = episodes.episode_count
    sizes = _list_site_sizes(min(MIN_SITE_EPISODE_COUNT, max(1, count // 4)), count, site_count)
    offsets = [(count - size) * (index % 4) // 3 for index, size in enumerate(sizes)]
    return [episodes.select(slice(offset, offset + size)) for offset, size in zip(offsets, sizes, strict=True)]


def create_calibration_sites(model: ModelConfig, stem: Stem, episodes: Episodes, site_count: int) -> list[Episodes]:
    """Return the sites of an existing pool: warehouses if it has their stem, and otherwise ranges of ``episodes``."""
    expected = create_stem(model).frame_projection
    is_synthetic = np.array_equal(stem.frame_projection, expected)
    return generate_calibration_sites(stem, site_count) if is_synthetic else split_sites(episodes, site_count)


def generate_public_split(model: ModelConfig, site_count: int) -> PublicSplit:
    stem = create_stem(model)
    validation_seeds = range(_VALIDATION_SEED, _VALIDATION_SEED + VALIDATION_SITE_COUNT)
    return PublicSplit(
        stem,
        generate_mixed_episodes(stem, range(_PRETRAINING_SEED, _PRETRAINING_SEED + 16), 128),
        generate_mixed_episodes(stem, validation_seeds, MAX_VALIDATION_EPISODE_COUNT // VALIDATION_SITE_COUNT),
        generate_calibration_sites(stem, site_count),
        generate_withheld_episodes(stem),
    )


def split_public_data(public: PublicData, site_count: int) -> PublicSplit:
    """Pre-train on the first quarter, validate on the last, and withhold the rest, which simulated sites share.

    A genesis scores better than any honest revision on the rest of a recording that it has seen. With few recordings,
    the second quarter alone would therefore revert honest results; see journal/small-pools.md.
    """
    episodes = public.episodes
    count, transition_count = episodes.action_features.shape[:2]
    if count < MIN_PUBLIC_EPISODE_COUNT or transition_count < HORIZON:
        raise CalibrationError(
            f"too few public episodes: the public data has {count} windows of {transition_count} transitions, "
            f"expected at least {MIN_PUBLIC_EPISODE_COUNT} of {HORIZON}"
        )
    start, end = count // 4, count - count // 4
    validation_indices = np.linspace(end, count - 1, min(count - end, MAX_VALIDATION_EPISODE_COUNT), dtype=np.int64)
    return PublicSplit(
        public.stem,
        episodes.select(slice(start)),
        episodes.select(validation_indices),
        split_sites(episodes.select(slice(start, end)), site_count),
        thin_episodes(episodes.select(slice(start, end)), MAX_WITHHELD_EPISODE_COUNT),
    )
