"""Decoded configurations, assets and rosters, which all clients in one event loop can share."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.releases import describe_mismatch
from coframe.protocol.rounds import RoundRecord
from coframe.site.transport import PoolClient

MAX_ENTRY_COUNT = 6

T = TypeVar("T")


@dataclass
class _Entry:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    value: Any = None


class PoolCache:
    def __init__(self) -> None:
        self._entries: OrderedDict[str, _Entry] = OrderedDict()

    async def get_config(self, pool: PoolClient, blob: BlobRef) -> PoolConfig:
        """Unlike a reply, a configuration may have no unknown field: it could change what the site discloses."""

        def decode_config(data: bytearray) -> PoolConfig:
            try:
                return decode_message(data, PoolConfig)
            except RefusalError as error:
                raise RefusalError(
                    error.reason,
                    f"the site declines a configuration that it does not fully understand ({error.message})"
                    + describe_mismatch(pool.connection.node_release),
                ) from error

        return await self._get_value(pool, blob, decode_config)

    async def get_current_config(self, pool: PoolClient) -> tuple[PoolConfig, RoundRecord | None]:
        """Return the configuration of the newest round and its record, or the genesis's before the first round."""
        signed = (await pool.get_round()).record
        record = None if signed is None else signed.message
        blob = (await pool.get_head()).message.config if record is None else record.config
        return await self.get_config(pool, blob), record

    async def get_assets(self, pool: PoolClient, blob: BlobRef) -> PoolAssets:
        return await self._get_value(pool, blob, decode_assets)

    async def get_roster(self, pool: PoolClient, blob: BlobRef) -> Roster:
        return await self._get_value(pool, blob, lambda data: decode_message(data, Roster))

    async def _get_value(self, pool: PoolClient, blob: BlobRef, decode: Callable[[bytearray], T]) -> T:
        entry = self._entries.setdefault(blob.digest, _Entry())
        self._entries.move_to_end(blob.digest)
        if len(self._entries) > MAX_ENTRY_COUNT:
            self._entries.popitem(last=False)
        async with entry.lock:
            if entry.value is None:
                entry.value = decode(await pool.download_blob(blob))
        value: T = entry.value
        return value
