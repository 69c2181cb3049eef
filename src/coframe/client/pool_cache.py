"""Decoded configurations, assets and rosters, which all clients in one event loop can share."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.client.transport import PoolClient
from coframe.formats.growth import derive_revision_config
from coframe.protocol.api import NextRound
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.releases import describe_mismatch
from coframe.protocol.rounds import Revision, RoundRecord

MAX_ENTRY_COUNT = 6

T = TypeVar("T")


class RoundTerms(NamedTuple):
    """What a site's disclosure limits are compared with."""

    config: PoolConfig
    quorum: int


@dataclass
class _Entry:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    value: Any = None


async def _fetch_next_round(pool: PoolClient) -> NextRound:
    return await pool.request("GET", "/v1/next-round", NextRound)


async def fetch_next_base(pool: PoolClient) -> Revision:
    """Return the revision that the next round starts from."""
    if (following := await _fetch_next_round(pool)).base_revision is not None:
        for signed in await pool.list_revisions(following.base_revision, 1):
            return signed.message
    return (await pool.get_head()).message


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
        """Return the configuration of the newest round and its record, or the genesis's before the first round.

        If a restore has lost that configuration, return the next round's.
        """
        signed = (await pool.get_round()).record
        record = None if signed is None else signed.message
        blob = (await pool.get_head()).message.config if record is None else record.config
        try:
            return await self.get_config(pool, blob), record
        except RefusalError as error:
            if error.reason not in (Reason.NOT_FOUND, Reason.FORBIDDEN):
                raise
        return await self.get_config(pool, (await _fetch_next_round(pool)).config), record

    async def get_revision_config(self, pool: PoolClient, revision: Revision) -> PoolConfig:
        """Return a configuration with the model and the assets of ``revision``, whose own a restore may have lost."""
        try:
            return await self.get_config(pool, revision.config)
        except RefusalError as error:
            if error.reason not in (Reason.NOT_FOUND, Reason.FORBIDDEN):
                raise
            config = (await self.get_next_terms(pool)).config
            if (derived := derive_revision_config(revision, config)) is None:
                raise
            return derived

    async def get_next_terms(self, pool: PoolClient) -> RoundTerms:
        following = await _fetch_next_round(pool)
        return RoundTerms(await self.get_config(pool, following.config), following.quorum)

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
