"""Lets the sites show their newest signed messages before a pool whose nodes have all restarted opens or ends a round.

A start from snapshots looks like any other to the nodes. See journal/bug-forks-from-old-disks.md.
"""

import asyncio
import secrets
import time
from collections.abc import Mapping
from contextlib import suppress

import structlog

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.node.state.ledger import REVISION_PREFIX, START_CHECK_KEY, Ledger, format_numbered_key
from coframe.node.state.site_releases import RELEASE_PREFIX, read_site_releases
from coframe.protocol.errors import RefusalError
from coframe.storage.metadata import MetadataStore

START_CHECK_PREFIX = "start_check/"
CONFIRMATION_PREFIX = START_CHECK_PREFIX + "sites/"  # A site's name to the ID of the check that it has answered.
START_CHECK_TIMEOUT_S = 10.0  # A running site repeats a failed request within 2 s.
RETRY_DELAY_S = 0.5
# A key under either shows that a site has followed the pool. Nodes before release 0.3.0 recorded no site's release.
SITE_ACTIVITY_PREFIXES = (RELEASE_PREFIX, format_numbered_key(REVISION_PREFIX, 1))

log = structlog.get_logger()


def build_start_check_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return what a store with ``records`` needs to begin a check. A pool that no site has followed needs none."""
    has_sites = any(key.startswith(SITE_ACTIVITY_PREFIXES) for key in records)
    return {START_CHECK_KEY: secrets.token_hex(16).encode()} if has_sites else {}


async def begin_start_check(store: MetadataStore) -> None:
    for prefix in SITE_ACTIVITY_PREFIXES:
        if puts := build_start_check_records(await store.get_prefix(prefix)):
            await store.transact({}, puts)
            return


async def record_confirmation(store: MetadataStore, check_id: str, site: str) -> None:
    """The caller has compared the messages of ``site`` with the metadata."""
    value = check_id.encode(errors="replace")
    await store.transact({START_CHECK_KEY: value}, {CONFIRMATION_PREFIX + site: value})


class StartCheck:
    """One API worker's view of the check. The first worker whose wait is over ends it."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._records: dict[str, bytes | None] = {}
        self._notified: dict[str, str] = {}  # A site's name to the last check for which its poll returned early.
        self._changes = Notifier()

    @property
    def check_id(self) -> str | None:
        return value.decode() if (value := self._records.get(START_CHECK_KEY)) else None

    def has_confirmed(self, site: str) -> bool:
        return self._records.get(CONFIRMATION_PREFIX + site) == self._records.get(START_CHECK_KEY)

    def claim_notification(self, site: str) -> bool:
        """Return True once for each check that ``site`` has not answered: its poll must then return at once."""
        if (check_id := self.check_id) in (None, self._notified.get(site)) or self.has_confirmed(site):
            return False
        self._notified[site] = check_id or ""
        return True

    async def wait_for_new_check(self, timeout_s: float) -> None:
        known_id = self.check_id
        await self._changes.wait_until(lambda: self.check_id not in (None, known_id), timeout_s)

    async def load_records(self) -> None:
        """Call this before the first request, which may be a long poll."""
        with suppress(RefusalError):
            self._records = dict(await self._store.get_prefix(START_CHECK_PREFIX))

    async def run(self) -> None:
        await run_until_first(self._follow_records(), self._end_checks())

    async def _follow_records(self) -> None:
        async for is_snapshot, values in self._store.watch(START_CHECK_PREFIX):
            if is_snapshot:
                self._records = {}
            self._records.update(values)
            self._changes.notify()

    async def _end_checks(self) -> None:
        deadlines: dict[str, float] = {}
        while True:
            await self._changes.wait_until(lambda: self.check_id)
            if (check_id := self.check_id) is not None:
                deadlines = {check_id: deadlines.get(check_id, time.monotonic() + START_CHECK_TIMEOUT_S)}
                with suppress(RefusalError):
                    await self._end_check(check_id, deadlines[check_id])
            await asyncio.sleep(RETRY_DELAY_S)

    async def _list_awaited_sites(self) -> list[str]:
        """A site of a release before 0.4.0 never answers, but it may have been upgraded since a snapshot."""
        releases = await read_site_releases(self._store)
        return [
            member.name
            for member in await Ledger(self._store).list_members()
            if member.is_active_site and (member.name in releases or not releases)
        ]

    async def _end_check(self, check_id: str, deadline: float) -> None:
        sites = await self._list_awaited_sites()
        await self._changes.wait_until(
            lambda: self.check_id != check_id or all(map(self.has_confirmed, sites)), deadline - time.monotonic()
        )
        absent_count = sum(not self.has_confirmed(site) for site in sites)
        if await self._store.transact({START_CHECK_KEY: check_id.encode()}, {}, [START_CHECK_PREFIX]):
            log.info("start_check_ended", site_count=len(sites), absent_count=absent_count)
