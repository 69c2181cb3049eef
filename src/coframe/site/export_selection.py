"""Chooses the revision of a daemon's exports, as ``export_revision`` in ``site.toml`` says."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import structlog

from coframe.aggregation.assets import PoolAssets
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.model.formats import Int32Array
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision
from coframe.site.settings import SiteSettings
from coframe.site.site_model import SiteModel
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

# The revision's number as a little-endian uint64, and its weights. The pool's retention may delete those.
SELECTED_WEIGHTS_FILE_NAME = ".coframe-exported-weights.bin"
_NUMBER_SIZE = 8

logger = structlog.get_logger()


class LoadedRevision(NamedTuple):
    header: Revision
    config: PoolConfig
    assets: PoolAssets
    weights: Int32Array  # They must not change afterwards.


async def load_revision(pool: PoolClient, cache: PoolCache, header: Revision, weights: Int32Array) -> LoadedRevision:
    config = await cache.get_revision_config(pool, header)
    return LoadedRevision(header, config, await cache.get_assets(pool, config.assets), weights)


async def _fetch_header(pool: PoolClient, number: int) -> Revision:
    if not (revisions := await pool.list_revisions(number, 1)):
        raise CoframeError(f"the pool does not serve revision {number} now")
    return revisions[0].message


class ExportSelector:
    def __init__(
        self, directory: Path, settings: SiteSettings, create_model: Callable[[LoadedRevision], SiteModel]
    ) -> None:
        self._path, self._choice = directory / SELECTED_WEIGHTS_FILE_NAME, settings.export_revision
        self._create_model = create_model

    async def select_revision(self, pool: PoolClient, cache: PoolCache, head: LoadedRevision) -> LoadedRevision:
        """Raises ``CoframeError`` if the exports must stay as they are."""
        if self._choice == "newest":
            self._path.unlink(missing_ok=True)
            return head
        stored = await self._load_stored(pool, cache, head.header)
        if self._choice == "improving":
            selected = await asyncio.to_thread(self._select_better, stored, head)
        elif stored is not None and stored.header.number == self._choice:
            selected = stored
        elif self._choice > head.header.number:
            raise CoframeError(f"export_revision is {self._choice}, but the newest revision is {head.header.number}")
        else:
            return await self._download_revision(pool, cache, await _fetch_header(pool, self._choice))
        if selected is not stored:
            await self._store_revision(selected)
        return selected

    async def _store_revision(self, revision: LoadedRevision) -> None:
        content = revision.header.number.to_bytes(_NUMBER_SIZE, "little") + revision.weights.data.cast("B")
        await asyncio.to_thread(write_file_atomically, self._path, content, PRIVATE_FILE_MODE)

    async def _download_revision(self, pool: PoolClient, cache: PoolCache, header: Revision) -> LoadedRevision:
        weights = np.frombuffer(await pool.download_blob(header.weights), np.int32)
        await self._store_revision(revision := await load_revision(pool, cache, header, weights))
        return revision

    async def _load_stored(self, pool: PoolClient, cache: PoolCache, head: Revision) -> LoadedRevision | None:
        """Return None if the file is absent or of no use. For "improving", other weights are downloaded again."""
        with suppress(FileNotFoundError):
            content = memoryview(await asyncio.to_thread(self._path.read_bytes))
            number, weights = int.from_bytes(content[:_NUMBER_SIZE], "little"), content[_NUMBER_SIZE:]
            if number <= head.number:
                header = await _fetch_header(pool, number)
                if header.weights.digest == await asyncio.to_thread(hash_bytes, weights):
                    return await load_revision(pool, cache, header, np.frombuffer(weights, np.int32))
                if self._choice == "improving":  # Otherwise any head would replace the best revision.
                    try:
                        return await self._download_revision(pool, cache, header)
                    except RefusalError as error:
                        raise CoframeError(
                            f"{self._path} does not match revision {number}, and the pool does not serve its weights "
                            f"({error}); delete that file to export the newest revision"
                        ) from error
            logger.warning("the exported revision's weights are damaged or abandoned", path=str(self._path))
        return None

    def _select_better(self, exported: LoadedRevision | None, head: LoadedRevision) -> LoadedRevision:
        """Both are scored now, because new recordings change the held-out sample. Raises ``LogError`` without one."""
        if exported is None or exported.config.assets != head.config.assets:  # An upgrade changes the features.
            return head
        if exported.header == head.header:
            return exported
        exported_ratio, ratio = (self._create_model(item).measure_held_out_ratio() for item in (exported, head))
        if ratio <= exported_ratio:
            return head
        logger.info(
            "the newest revision is not exported",
            revision=head.header.number,
            ratio=round(ratio, 4),
            exported_revision=exported.header.number,
            exported_ratio=round(exported_ratio, 4),
        )
        return exported
