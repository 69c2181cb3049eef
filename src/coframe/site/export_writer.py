"""Keeps ``export_path`` at the selected revision, with the site's present input transform."""

import asyncio
import glob
from pathlib import Path
from typing import NamedTuple

from coframe.aggregation.assets import PoolAssets
from coframe.model.formats import Int32Array
from coframe.protocol.pool_config import PoolConfig
from coframe.site.camera_adapter import CameraAdapter
from coframe.site.export_files import write_export
from coframe.site.input_layout import InputLayout
from coframe.site.input_transform import InputTransform, is_centered, load_frame_offset
from coframe.site.settings import SiteSettings
from coframe.site.site_export import build_site_export
from coframe.site.site_frame import ANCHOR_FILE_NAME
from coframe.site.site_model import load_action_map, load_input_transform


class ExportedRevision(NamedTuple):
    config: PoolConfig
    assets: PoolAssets
    weights: Int32Array  # They must not change afterwards.
    layout: InputLayout
    metadata: dict[str, str]
    camera: CameraAdapter | None  # The adapter with which the daemon reads its logs.


def remove_partial_exports(settings: SiteSettings) -> None:
    """Delete the temporary files of exports that a killed daemon was writing."""
    for path in filter(None, (settings.export_path, settings.tuned_export_path)):
        target = path.resolve()
        for temporary_path in target.parent.glob(f".{glob.escape(target.name)}.{'[0-9a-f]' * 16}.tmp"):
            temporary_path.unlink(missing_ok=True)


class ExportWriter:
    def __init__(self, directory: Path, settings: SiteSettings) -> None:
        self._directory, self._settings = directory, settings
        self._lock = asyncio.Lock()  # One write at a time, so that the file never goes back to an earlier revision.
        self._written_inputs: object = None
        self.revision: ExportedRevision | None = None

    def lacks_offset(self, config: PoolConfig, assets: PoolAssets) -> bool:
        transform = load_input_transform(self._directory, self._settings, config, assets.stem)
        return is_centered(config) and transform.frame_offset is None

    async def update_export(self) -> None:
        """Write ``revision``, unless the file has it with the same transform, layout and anchor."""
        async with self._lock:
            if self.revision is not None and self._settings.export_path is not None:
                await asyncio.to_thread(self._write_export, self.revision, self._settings.export_path)

    def _write_export(self, revision: ExportedRevision, path: Path) -> None:
        directory, settings, (config, assets, weights, layout, metadata, camera) = (
            self._directory,
            self._settings,
            revision,
        )
        transform = load_input_transform(directory, settings, config, assets.stem)
        if (
            transform.frame_offset is None
            and (offset := load_frame_offset(directory, settings, config, camera)) is not None
        ):
            # A new adapter has no offset until the next training or scoring.
            transform = InputTransform(offset, load_action_map(directory, settings, assets.stem, camera), camera)
        arrays = [None if part is None else part.tobytes() for part in (transform.frame_offset, transform.action_map)]
        inputs = metadata, layout, arrays, transform.camera
        if (inputs, self._read_anchor()) != self._written_inputs or not path.exists():
            export = build_site_export(directory, settings, config, assets, weights, layout, transform, metadata)
            # A controller may reload the file whenever it changes, so a restart does not replace an equal one.
            write_export(path, export.content, 0o666, keeps_equal_file=self._written_inputs is None)
            self._written_inputs = inputs, self._read_anchor()  # The export may have created the anchor.

    def _read_anchor(self) -> bytes | None:
        path = self._directory / ANCHOR_FILE_NAME
        return path.read_bytes() if self._settings.fixed_frame and path.exists() else None
