"""Finds a member whose database is damaged, or differs from the majority's.

etcd's own periodic check raises an alarm that stops the cluster. Here the member only rejoins, as after a restart.

Each member evaluates a transaction's comparisons on its own database. So a damaged one can miss writes, and then has
valid checksums on outdated values. Its revision, etcd's count of successful writes, shows that at once.

A member that rejoins copies the leader's database with any damage in it. So a member that is newer than this one has
no vote against it until one complete pass has found their records equal.
"""

import asyncio
from base64 import b64decode
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from enum import Enum, auto
from typing import Any, NoReturn

import structlog

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import run_until_first, start_task
from coframe.concurrency.ticks import wait_for_tick
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, PROBE_REQUEST, fetch_revision, get_read_timeout_s
from coframe.node.etcd.rejoin import list_members
from coframe.node.etcd.supervisor_api import get_status_timeout_s
from coframe.node.etcd.supervisor_calls import request_verification
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata.checksums import DamagedRecordError, verify_store
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, EtcdGateway, Reply

SCRUB_INTERVAL_S = 300.0
SCRUB_RETRY_INTERVAL_S = 5.0
REVISION_CHECK_INTERVAL_S = 1.0
REVISION_MISMATCH_COUNT = 3  # Consecutive ones. A paused member of some etcd releases answers one read from the past.
PAGE_INTERVAL_S = 0.5
PAGE_RECORD_COUNT = 200

log = structlog.get_logger()


class Comparison(Enum):
    EQUAL = auto()  # On a majority of the nodes.
    INCOMPLETE = auto()  # Too few have replied.
    UNDECIDED = auto()  # Some differ, and no trusted majority shows which are right.


class Scrubber:
    """``retain_log`` must durably exempt this member's log from deletion."""

    def __init__(self, state: SupervisorState, gateway: EtcdGateway, retain_log: Callable[[], None]) -> None:
        self._state = state
        self._gateway = gateway
        self._retain_log = retain_log
        self._trusted_ids: set[str] = set()
        self._verification: asyncio.Task[bool] | None = None
        self._damage: asyncio.Queue[str] = asyncio.Queue()

    @property
    def _majority(self) -> int:
        return len(self._state.node_set.nodes) // 2 + 1

    async def run(self) -> None:
        """Raises ``IntegrityError`` once this member's database is damaged, and ``UnavailableError`` if it may be."""
        await self.trust_current_members()
        await run_until_first(self._wait_for_damage(), self._repeat_revision_checks(), self._repeat_passes())

    async def trust_current_members(self) -> None:
        if not self._trusted_ids:
            policy = RetryPolicy(IDLE_POLL_INTERVAL_S)
            members = await retry_operation(lambda: list_members(self._gateway), policy, UnavailableError)
            self._trusted_ids = {member.member_id for member in members}

    def _raise_damage(self, cause: str) -> NoReturn:
        with suppress(OSError):  # A failing disk must not keep the member running.
            self._retain_log()
        raise IntegrityError(f"this etcd member's database differs from the majority's; check the disk: {cause}")

    async def _wait_for_damage(self) -> None:
        self._raise_damage(await self._damage.get())

    async def verify_checksums(self) -> bool:
        """Return whether every record matches its checksum. If not, ``run`` raises."""

        async def verify_database() -> bool:
            try:
                await verify_store(EtcdStore(self._gateway))
            except DamagedRecordError as error:
                self._damage.put_nowait(error.message)
                return False
            return True

        if self._verification is None or self._verification.done():
            self._verification = start_task(verify_database())
        return await asyncio.shield(self._verification)

    @asynccontextmanager
    async def _connect_peers(self) -> AsyncIterator[list[EtcdGateway]]:
        state = self._state
        async with AsyncExitStack() as stack:
            yield [
                await stack.enter_async_context(
                    aclosing(EtcdGateway.connect_tls(node.supervisor_url, state.ssl_context))
                )
                for index, node in enumerate(state.node_set.nodes)
                if index != state.settings.node_index
            ]

    @staticmethod
    async def _read_peers(
        peers: Sequence[EtcdGateway], request: dict[str, Any], own_reply: Reply, timeout_s: float
    ) -> dict[str, Reply]:
        """Return the reply of each reachable member of this cluster, by member ID."""

        async def read_peer(gateway: EtcdGateway) -> Reply | None:
            with suppress(UnavailableError, TimeoutError, ValueError):  # The last for a malformed host.
                async with asyncio.timeout(timeout_s):
                    return await gateway.call_once("kv/range", request)
            return None

        return {
            reply["header"]["member_id"]: reply
            for reply in await asyncio.gather(*map(read_peer, peers))
            if reply is not None and reply["header"]["cluster_id"] == own_reply["header"]["cluster_id"]
        }

    async def _repeat_revision_checks(self) -> None:
        while True:
            nodes, equal_index = self._state.node_set.nodes, None
            async with self._connect_peers() as peers:
                while nodes == self._state.node_set.nodes:
                    # A member that has applied no entry since it equaled a majority cannot have diverged.
                    if (applied_index := self._state.applied_index) != equal_index:
                        with suppress(UnavailableError):
                            equal_index = applied_index if await self.compare_revisions(peers) else None
                    await wait_for_tick(REVISION_CHECK_INTERVAL_S)

    async def compare_revisions(self, peers: Sequence[EtcdGateway]) -> bool:
        """Return whether a majority is equal. All reads are linearizable, so its revisions lie between two own ones."""
        timeout_s = get_read_timeout_s(self._state.round_trip_s, get_status_timeout_s(self._state.round_trip_s))
        for attempt in range(1, REVISION_MISMATCH_COUNT + 1):
            first = await self._gateway.call_once("kv/range", PROBE_REQUEST)
            replies = await self._read_peers(peers, PROBE_REQUEST, first, timeout_s)
            lowest, highest = int(first["header"]["revision"]), await fetch_revision(self._gateway)
            revisions = {member_id: int(reply["header"]["revision"]) for member_id, reply in replies.items()}
            equal_count = 1 + sum(lowest <= revision <= highest for revision in revisions.values())
            ahead_count = sum(revision > highest for revision in revisions.values())
            behind_count = sum(revisions[member_id] < lowest for member_id in self._trusted_ids & revisions.keys())
            if equal_count >= self._majority or not (ahead_count or behind_count >= self._majority):
                break
            if attempt == REVISION_MISMATCH_COUNT:
                self._raise_damage(
                    f"it has revision {highest}, and the other members have {sorted(revisions.values())}"
                )
        return equal_count >= self._majority

    async def _repeat_passes(self) -> None:
        with suppress(UnavailableError):
            await self.verify_checksums()
        outcome = Comparison.EQUAL
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_S if outcome is Comparison.EQUAL else SCRUB_RETRY_INTERVAL_S)
            previous, outcome = outcome, Comparison.INCOMPLETE
            with suppress(UnavailableError):
                if previous is not Comparison.INCOMPLETE:
                    await self.verify_checksums()
                outcome = await self.compare_records()
            if outcome is Comparison.UNDECIDED:
                if previous is Comparison.UNDECIDED:
                    raise UnavailableError("the etcd members' records differ, and no majority shows which are intact")
                state = self._state
                await asyncio.gather(*(request_verification(node, state.ssl_context) for node in state.node_set.nodes))

    async def compare_records(self) -> Comparison:
        request: dict[str, Any] = {"key": b"\0", "range_end": b"\0", "limit": PAGE_RECORD_COUNT}
        equal_id_sets = []
        async with self._connect_peers() as peers:
            while True:
                own = await self._gateway.call_once("kv/range", request)
                past_request = request | {"revision": own["header"]["revision"]}
                replies = await self._read_peers(peers, past_request, own, OPERATION_TIMEOUT_S)
                pages = {member_id: reply.get("kvs") for member_id, reply in replies.items()}
                equal_id_sets.append({member_id for member_id, page in pages.items() if page == own.get("kvs")})
                if (outcome := self._check_page(request["key"], own.get("kvs"), pages)) is not Comparison.EQUAL:
                    return outcome
                if not own.get("more"):
                    break
                request["key"] = b64decode(own["kvs"][-1]["key"]) + b"\0"
                await asyncio.sleep(PAGE_INTERVAL_S)
        self._trusted_ids |= set.intersection(*equal_id_sets)
        return Comparison.EQUAL

    def _check_page(self, key: bytes, own_page: object, pages: dict[str, Any]) -> Comparison:
        if 1 + list(pages.values()).count(own_page) >= self._majority:
            return Comparison.EQUAL
        if all(page == own_page for page in pages.values()):
            return Comparison.INCOMPLETE
        votes = [page for member_id, page in pages.items() if member_id in self._trusted_ids]
        if max(map(votes.count, votes), default=0) >= self._majority:
            self._raise_damage(f"its page from key {key!r} has other records")
        with suppress(OSError):
            self._retain_log()
        log.error("etcd_records_differ", first_key=repr(key), advice="check every node's disk before any restart")
        return Comparison.UNDECIDED
