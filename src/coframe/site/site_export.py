"""The one function behind ``export_path``, ``tuned_export_path``, ``site finetune`` and a site's ``model export``."""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from coframe.aggregation.assets import PoolAssets
from coframe.alignment.frames import fold_rotation
from coframe.formats.growth import fit_assets
from coframe.model.export import export_model
from coframe.model.formats import Int32Array
from coframe.protocol.pool_config import PoolConfig
from coframe.site.camera_adapter import apply_camera_adapter
from coframe.site.input_layout import InputLayout, adapt_stem
from coframe.site.input_transform import InputTransform, is_centered
from coframe.site.settings import SiteSettings
from coframe.site.site_frame import align_to_site_frame


class Export(NamedTuple):
    content: bytes
    metadata: dict[str, str]


def describe_revision(pool: str, revision: int, revision_hash: str) -> dict[str, str]:
    return {"pool": pool, "revision": str(revision), "revision_hash": revision_hash}


def build_site_export(
    directory: Path,
    settings: SiteSettings,
    config: PoolConfig,
    assets: PoolAssets,
    weights: Int32Array,
    layout: InputLayout | None,
    transform: InputTransform,
    metadata: Mapping[str, str],
) -> Export:
    """Return ``weights`` for the site's logged values, with ``transform``, and in its fixed frame if it has one.

    ``layout`` is None for a site without logs, whose export takes the pool's inputs.
    """
    model, metadata = config.model, {**metadata, "frame": "pool"}
    if transform.frame_offset is not None:
        metadata["frames"] = "centered"
    if transform.camera is not None:
        metadata["camera"] = "adapted"
    if transform.action_map is not None:
        metadata["actions"] = "rotated"
    if settings.fixed_frame:
        alignment = align_to_site_frame(directory, model, fit_assets(config, assets), weights)
        weights, metadata["frame"] = fold_rotation(model, weights, alignment.rotation), "site"
    stem = apply_camera_adapter(assets.stem, transform.camera)
    stem = stem if layout is None else adapt_stem(stem, layout, settings.logs)
    mean_frame = assets.mean_frame if is_centered(config) else None
    content = export_model(model, stem, weights, metadata, transform.action_map, mean_frame, transform.frame_offset)
    return Export(content, metadata)
