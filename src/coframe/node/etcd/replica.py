"""A node's replica of the metadata: SQLite while it is the pool's only node, and otherwise an etcd member."""

import asyncio
from contextlib import aclosing
from functools import partial
from typing import Literal

import msgspec
import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import TICK_S
from coframe.node.etcd.exclusion import handle_probe
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.log_store import LogStore
from coframe.node.etcd.member import EtcdMember, build_successor_records, read_checked_content
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S, POLL_INTERVAL_S
from coframe.node.etcd.record_repair import repair_database, scrub_database
from coframe.node.etcd.relay import build_relay_route
from coframe.node.etcd.resizing import Resizer
from coframe.node.etcd.supervisor_api import OwnCalls, serve_supervisor_api
from coframe.node.etcd.supervisor_calls import (
    EVIDENCE_METHOD,
    PROBE_METHOD,
    RECORDS_METHOD,
    TRANSFER_METHOD,
    VERIFY_METHOD,
    EvidenceReply,
    EvidenceRequest,
    RecordsReply,
    TransferRequest,
    VerifyReply,
)
from coframe.node.etcd.supervisor_state import DUPLICATE_NODE_MESSAGE, SupervisorState
from coframe.node.ownership import claim_recreated_volume
from coframe.node.recovery.start import begin_recovery
from coframe.node.runtime import open_metadata
from coframe.node.settings import is_listed
from coframe.node.state.node_set import NODE_SET_KEY, START_ID_KEY, decode_node_set, fetch_node_set, swap_node_set
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.gateway import EtcdGateway
from coframe.storage.metadata.sqlite import SqliteStore

GROWTH_TIMEOUT_S = 15.0
MISSING_DATABASE_POLL_INTERVAL_S = 5.0
RESTORE_REMEDY = "Run `coframe pool restore` with a backup"

Backend = Literal["sqlite", "etcd"]

log = structlog.get_logger()


class MetadataReplica:
    def __init__(self, state: SupervisorState, trust_disk: bool) -> None:
        self._state = state
        self._directory = state.directory
        self._trust_disk = trust_disk
        self._ready_backend: Backend | None = None
        self._member: EtcdMember | None = None

    def _get_backend(self) -> Backend | None:
        """Return None if the pool has not yet added this node, or has removed it."""
        nodes = self._state.node_set.nodes
        if not is_listed(self._state.settings, nodes):
            return None
        return "sqlite" if len(nodes) == 1 else "etcd"

    async def wait_until_ready(self) -> None:
        """Return once the workers of the current node set may use the store."""
        await self._state.changes.wait_until(lambda: self._ready_backend and self._ready_backend == self._get_backend())

    async def run(self) -> None:
        async with aclosing(EtcdGateway.connect_socket(self._directory.etcd_member_socket_path)) as gateway:
            await run_until_first(
                self._serve_supervisors(gateway),
                self._run_backends(gateway),
                self._state.announce_node_set(),
                self._state.monitor_node_generations(),
                self._state.monitor_links(),
            )

    def _require_member(self) -> EtcdMember:
        if self._member is None:
            raise UnavailableError("this node runs no etcd member")
        return self._member

    async def _handle_verify(self, _body: bytes) -> VerifyReply:
        return VerifyReply(await self._require_member().verify_database())

    async def _handle_evidence(self, body: bytes) -> EvidenceReply:
        return await self._require_member().build_evidence(msgspec.json.decode(body, type=EvidenceRequest))

    async def _handle_records(self, body: bytes) -> RecordsReply:
        return self._require_member().get_offered_records(msgspec.json.decode(body, type=EvidenceRequest))

    async def _handle_transfer(self, body: bytes) -> None:
        await self._require_member().leader_changer.handle_transfer(msgspec.json.decode(body, type=TransferRequest))

    async def _serve_supervisors(self, gateway: EtcdGateway) -> None:
        state = self._state
        own_calls: OwnCalls = {
            VERIFY_METHOD: self._handle_verify,
            EVIDENCE_METHOD: self._handle_evidence,
            RECORDS_METHOD: self._handle_records,
            TRANSFER_METHOD: self._handle_transfer,
            PROBE_METHOD: partial(handle_probe, state),
        }

        def has_peers() -> bool:
            return max(len(state.node_set.nodes), len(state.node_set.target)) > 1

        while True:
            try:
                async with serve_supervisor_api(
                    self._directory,
                    state.settings,
                    gateway,
                    state.build_status,
                    state.adopt_announced_node_set,
                    own_calls,
                    build_relay_route(state.session, lambda: state.node_set),
                ):
                    await asyncio.Event().wait()
            except OSError:
                if has_peers():
                    raise
            await state.changes.wait_until(has_peers)

    async def _run_backends(self, gateway: EtcdGateway) -> None:
        async def wait_for_other_backend(backend: Backend | None) -> None:
            await self._state.changes.wait_until(lambda: self._get_backend() != backend)

        while True:
            backend, self._ready_backend = self._get_backend(), None
            self._state.member = MemberStatus("joining", "")
            if backend == "etcd":
                work = self._run_etcd(gateway)
            else:
                work = self._run_sqlite() if backend == "sqlite" else self._follow_other_nodes()
            await run_until_first(work, wait_for_other_backend(backend))
            self._trust_disk, self._member = False, None

    async def _follow_other_nodes(self) -> None:
        state, previous_advice = self._state, None
        while True:
            if is_listed(state.settings, state.node_set.target):
                advice = "the pool is about to add this node"
            else:
                advice = "no node has the address in node.toml; if the pool has removed it, stop it and erase its keys"
            if previous_advice != (previous_advice := state.describe_identity_problem() or advice):
                log.warning("node_not_in_pool", advice=previous_advice)
            await state.fetch_statuses(state.node_set.target)
            await state.poll_nodes()
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)

    async def _prepare_database(self) -> bool:
        """Return whether the node has a database that can be current."""
        state, logs = self._state, LogStore(self._directory, self._state.settings)
        try:
            await repair_database(self._directory)
            if (best_log := await logs.find_best_log()) is None:
                return False
            records = (await read_checked_content(logs, best_log)).records
        except IntegrityError as error:
            raise IntegrityError(f"{error}. {RESTORE_REMEDY}") from error
        if best_log.path != self._directory.database_path:
            records = build_successor_records(state, records)
            if state.node_set.generation == 0 and best_log.path != self._directory.initial_records_path:
                raise CoframeError(f"node.toml lists one node, but {best_log.path} is the log of a pool of several")
            if self._get_backend() != "sqlite":
                return False
            claim_recreated_volume(self._directory, state.settings.node_index, self._directory.data_directory)
            await logs.write_database(records, best_log.epoch + 1)
        await logs.add_missing_checksums()
        logs.delete_etcd_logs()
        logs.delete_initial_records()
        async with open_metadata(self._directory) as store:
            if (stored := await fetch_node_set(store)) is None:
                return state.node_set.generation == 0
            # Only the node's own file has the generation that abandons a growth.
            if stored.generation < state.node_set.generation:
                await swap_node_set(store, stored, state.node_set)
        return True

    async def _run_sqlite(self) -> None:
        state, problem = self._state, f"{self._directory.database_path} is missing or was never used"
        await state.poll_nodes()
        if state.has_duplicate:  # The workers of both would share the API port, and fork the chain.
            raise CoframeError(DUPLICATE_NODE_MESSAGE)
        while True:
            # The administrator's copy of the node set has the request to grow, but not the steps that followed.
            await state.fetch_statuses(state.node_set.target[1:])
            if self._get_backend() != "sqlite":
                return
            if await self._prepare_database():
                break
            if self._directory.founding_nonce_path.exists():
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            if self._get_backend() == "sqlite" and len(state.node_set.target) == 1:
                # An empty database would reissue revision numbers.
                raise CoframeError(f"{problem}; run `coframe pool restore` with a backup")
            log.warning("waiting_for_other_nodes", cause=problem)
            await asyncio.sleep(MISSING_DATABASE_POLL_INTERVAL_S)
        is_recovering = await self._try_recovery(is_needed := not state.has_served)
        state.member = MemberStatus("running", "", has_quorum=True, is_leader=True)
        await run_until_first(self._serve_store(None), *([] if is_recovering else [self._retry_recovery(is_needed)]))

    async def _try_recovery(self, is_needed: bool) -> bool:
        async with open_metadata(self._directory) as store:
            try:
                if is_needed:
                    await begin_recovery(store)
                await store.transact({}, {START_ID_KEY: self._state.start_id.encode()})
            except UnavailableError:
                return False
        return True

    async def _retry_recovery(self, is_needed: bool) -> None:
        """On a full disk the node serves reads and frees space. The workers write nothing until this one succeeds."""
        while not await self._try_recovery(is_needed):
            await asyncio.sleep(TICK_S)
        await asyncio.Event().wait()

    async def _run_etcd(self, gateway: EtcdGateway) -> None:
        caught_up = asyncio.Event()

        async def serve_when_caught_up() -> None:
            await caught_up.wait()
            await self._serve_store(gateway)

        member = self._member = EtcdMember(self._state, gateway, caught_up.set, self._trust_disk)
        await run_until_first(member.run(), serve_when_caught_up(), self._abandon_stalled_growth())

    async def _abandon_stalled_growth(self) -> None:
        """Return a single node to SQLite if it cannot found a cluster, during which it serves nothing.

        The database is deleted before any worker reaches etcd, so while it exists it is current.
        """
        state = self._state
        await asyncio.sleep(GROWTH_TIMEOUT_S)
        while state.node_set.serving_count == 1 < state.node_set.voter_count and self._directory.database_path.exists():
            statuses, node_set = await state.poll_nodes(), state.node_set
            if state.member.state == "waiting" and self._directory.database_path.exists():
                # The next attempt waits for an absent node. If all are present, it would only fail in the same way.
                target = node_set.target if None in statuses else node_set.serving_nodes
                log.error("growth_abandoned", will_retry=None in statuses, cause="see the etcd_stopped events")
                generation = node_set.generation + 1
                state.adopt_node_set(NodeSet(generation, node_set.serving_nodes, 1, target, generation))
            await asyncio.sleep(POLL_INTERVAL_S)
        await asyncio.Event().wait()

    async def _serve_store(self, gateway: EtcdGateway | None) -> None:
        async with open_metadata(self._directory) as store:
            self._state.has_served = True
            await run_until_first(
                self._follow_node_set(store),
                Resizer(self._state, store, gateway).run(),
                *([self._monitor_database(store.backend)] if isinstance(store.backend, SqliteStore) else []),
            )

    async def _monitor_database(self, store: SqliteStore) -> None:
        try:
            await store.monitor_database(partial(scrub_database, self._directory, store))
        except IntegrityError as error:
            raise IntegrityError(
                f"{self._directory.database_path} is damaged: {error}. Check the disk, and start the node again. "
                f"{RESTORE_REMEDY} if it does not start"
            ) from error

    async def _follow_node_set(self, store: MetadataStore) -> None:
        backend = self._get_backend()
        async with aclosing(store.watch(NODE_SET_KEY)) as events:
            async for _, records in events:
                self._state.adopt_node_set(decode_node_set(records))
                self._ready_backend = backend
                self._state.changes.notify()
