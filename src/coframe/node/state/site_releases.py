"""The release that each site last reported. It is advice for the administrator, and no round depends on it."""

import time
from typing import Literal

from coframe.concurrency.tasks import start_task
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.storage.metadata import MetadataStore

RELEASE_PREFIX = "releases/"
RECHECK_INTERVAL_S = 120.0  # Another worker may have stored another release in the meantime.


class SiteRelease(Message, frozen=True):
    release: str
    format_version: Count  # The newest that the site reads.
    version: Literal[1] = 1


async def read_site_releases(metadata: MetadataStore) -> dict[str, SiteRelease]:
    values = await metadata.get_prefix(RELEASE_PREFIX)
    return {key.removeprefix(RELEASE_PREFIX): decode_message(value, SiteRelease) for key, value in values.items()}


class ReleaseRecorder:
    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._checks: dict[str, tuple[SiteRelease, float]] = {}

    def record_release(self, name: str, reported: SiteRelease) -> None:
        """Store ``reported`` in the background. A site's later request repeats a write that failed."""
        previous, checked_at = self._checks.get(name, (None, 0.0))
        if reported != previous or time.monotonic() - checked_at > RECHECK_INTERVAL_S:
            self._checks[name] = reported, time.monotonic()
            start_task(self._store_release(RELEASE_PREFIX + name, encode_message(reported)))

    async def _store_release(self, key: str, value: bytes) -> None:
        if (stored := await self._metadata.get(key)) != value:
            await self._metadata.transact({key: stored}, {key: value})
