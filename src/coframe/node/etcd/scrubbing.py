"""Finds a member whose database differs from the majority's. etcd stores no checksum with a value.

etcd's own periodic check raises an alarm that stops the cluster. Here the member only rejoins, as after a restart.

A member that rejoins copies the leader's database with any damage in it. So a member that is newer than this one has
no vote here until one complete pass has found their records equal.
"""

import asyncio
from base64 import b64decode
from collections.abc import Callable
from contextlib import aclosing, suppress
from typing import Any, NoReturn

import structlog

from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S
from coframe.node.etcd.rejoin import list_members
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway

SCRUB_INTERVAL_S = 300.0
PAGE_INTERVAL_S = 0.5
PAGE_RECORD_COUNT = 200

log = structlog.get_logger()


class Scrubber:
    """``retain_log`` must durably exempt this member's log from deletion."""

    def __init__(self, state: SupervisorState, gateway: EtcdGateway, retain_log: Callable[[], None]) -> None:
        self._state = state
        self._gateway = gateway
        self._retain_log = retain_log
        self._trusted_ids: set[str] = set()

    async def run(self) -> NoReturn:
        """Raises ``IntegrityError`` once this member's database is damaged."""
        await self.trust_current_members()
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_S)
            with suppress(UnavailableError):
                await self.compare_records()

    async def trust_current_members(self) -> None:
        while not self._trusted_ids:
            try:
                self._trusted_ids = {member.member_id for member in await list_members(self._gateway)}
            except UnavailableError:
                await asyncio.sleep(IDLE_POLL_INTERVAL_S)

    async def compare_records(self) -> None:
        request: dict[str, Any] = {"key": b"\0", "range_end": b"\0", "limit": PAGE_RECORD_COUNT}
        equal_id_sets = []
        while True:
            own = await self._gateway.call_once("kv/range", request)
            pages = await self._fetch_peer_pages(request, own["header"])
            equal_id_sets.append({member_id for member_id, page in pages.items() if page == own.get("kvs")})
            self._check_page(request["key"], own.get("kvs"), pages)
            if not own.get("more"):
                break
            request["key"] = b64decode(own["kvs"][-1]["key"]) + b"\0"
            await asyncio.sleep(PAGE_INTERVAL_S)
        self._trusted_ids |= set.intersection(*equal_id_sets)

    async def _fetch_peer_pages(self, request: dict[str, Any], own_header: dict[str, str]) -> dict[str, object]:
        """Return the page of each reachable member of this cluster, by member ID."""
        state, pages = self._state, {}
        for index, node in enumerate(state.node_set.nodes):
            if index != state.settings.node_index:
                with suppress(UnavailableError):
                    async with aclosing(EtcdGateway.connect_tls(node.supervisor_url, state.ssl_context)) as gateway:
                        reply = await gateway.call_once("kv/range", request | {"revision": own_header["revision"]})
                    if reply["header"]["cluster_id"] == own_header["cluster_id"]:
                        pages[reply["header"]["member_id"]] = reply.get("kvs")
        return pages

    def _check_page(self, key: bytes, own_page: object, pages: dict[str, object]) -> None:
        votes = [own_page, *(page for member_id, page in pages.items() if member_id in self._trusted_ids)]
        majority = len(self._state.node_set.nodes) // 2 + 1
        if votes.count(own_page) >= majority or all(page == own_page for page in pages.values()):
            return
        # Even a majority can be wrong: a lagging member also receives the leader's database, and keeps its ID.
        self._retain_log()
        if max(map(votes.count, votes)) >= majority:
            raise IntegrityError(
                f"this etcd member's page from key {key!r} differs from the majority's; check the disk"
            )
        log.error("etcd_records_differ", first_key=repr(key), advice="check every node's disk before any restart")
