"""Keeps this node's etcd member running. Every start goes through the guard."""

import asyncio
import secrets
import shutil
import time
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, aclosing, suppress

import aiohttp
import structlog
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.cluster_lock import TAKEOVER_TIMEOUT_S, ClusterLock
from coframe.node.etcd.guard import Action, Decision, MemberState, MemberStatus, choose_action
from coframe.node.etcd.process import EtcdExitError, EtcdProcess, build_arguments, run_etcd
from coframe.node.etcd.rejoin import Rejoin
from coframe.node.etcd.supervisor_api import fetch_statuses, open_status_session, serve_supervisor_api
from coframe.node.etcd.write_ahead_log import LogPosition, read_log_position
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, fsync_directory, write_file_atomically
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

POLL_INTERVAL_S = 0.05
IDLE_POLL_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 1.0
MIN_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 2 * TAKEOVER_TIMEOUT_S  # A node whose rejoins keep failing must let the lock expire.
CREATION_TIMEOUT_S = 20.0
PROMOTION_TIMEOUT_S = 60.0
# A new member serves once it has applied its own announcement. If that entry arrives inside a snapshot, etcd repeats
# it only after 6 s, or after a restart.
ANNOUNCEMENT_TIMEOUT_S = 1.0
DEFRAGMENTATION_CHECK_INTERVAL_S = 60.0
DEFRAGMENTATION_TIMEOUT_S = 60.0
MIN_FREE_BYTES_TO_DEFRAGMENT = 32 << 20

log = structlog.get_logger()


class EtcdMember:
    """With ``trust_disk``, the first start uses the local log even though it may be old: the operator's override."""

    def __init__(self, directory: NodeDirectory, settings: NodeSettings, trust_disk: bool = False) -> None:
        self.caught_up = asyncio.Event()
        self._directory = directory
        self._settings = settings
        self._trust_disk = trust_disk
        self._ssl_context = directory.create_node_client_context()
        self._gateway = EtcdGateway.connect_socket(directory.etcd_socket_path)
        self._status = MemberStatus("joining", "")
        self._retry_delay_s = MIN_RETRY_DELAY_S

    async def run(self) -> None:
        async with aclosing(self._gateway), open_status_session(self._directory) as session:
            await self._reset_status()
            async with serve_supervisor_api(self._directory, self._settings, self._gateway, lambda: self._status):
                while True:
                    try:
                        await self._run_once(session)
                    except (CoframeError, OSError) as error:
                        log.warning("etcd_stopped", error=str(error) or repr(error))
                        if isinstance(error, EtcdExitError) and error.was_removed:
                            await asyncio.to_thread(self._discard_log)
                    await self._reset_status()
                    await asyncio.sleep(self._retry_delay_s)
                    self._retry_delay_s = min(1.5 * self._retry_delay_s, MAX_RETRY_DELAY_S)

    async def _reset_status(self) -> None:
        self._status = replace(self._status, has_quorum=False, is_leader=False, founder_run_ids=())
        log_position = await asyncio.to_thread(self._read_log_position)
        self._status = MemberStatus("waiting", secrets.token_hex(8), self._directory.is_first_start, log_position)

    def _read_log_position(self) -> LogPosition | None:
        if not self._directory.etcd_voter_path.exists():
            return None
        try:
            return read_log_position(self._directory.etcd_state_directory)
        except IntegrityError as error:
            log.error("etcd_log_damaged", error=str(error))
            return None

    def _discard_log(self) -> None:
        create_directory(self._directory.etcd_directory, PRIVATE_DIRECTORY_MODE)
        self._directory.etcd_voter_path.unlink(missing_ok=True)
        fsync_directory(self._directory.etcd_directory)
        with suppress(FileNotFoundError):
            shutil.rmtree(self._directory.etcd_state_directory)
        create_directory(self._directory.etcd_state_directory, PRIVATE_DIRECTORY_MODE)

    def _record_voter(self) -> None:
        write_file_atomically(self._directory.etcd_voter_path, b"")

    def _start_etcd(self, is_new_cluster: bool = False) -> AbstractAsyncContextManager[EtcdProcess]:
        self._directory.etcd_socket_path.unlink(missing_ok=True)  # etcd cannot bind the socket that a crash has left.
        arguments = build_arguments(self._directory, self._settings, is_new_cluster)
        return run_etcd(self._settings.etcd.executable, arguments, self._directory.path)

    async def _wait_for_action(self, session: aiohttp.ClientSession) -> tuple[Action, list[MemberStatus | None]]:
        started_at, previous = time.monotonic(), None
        while True:
            statuses = await fetch_statuses(session, self._settings)
            statuses[self._settings.node_index] = self._status
            decision = choose_action(self._settings.node_index, statuses)
            if decision.action is Action.WAIT and self._trust_disk and self._status.log_position is not None:
                decision = Decision(Action.RESUME, "the operator has declared that this disk is current")
            if decision != previous:
                log.info("etcd_guard", action=decision.action, reason=decision.reason)
            if decision.action is not Action.WAIT:
                self._trust_disk = False
                return decision.action, statuses
            previous = decision
            await asyncio.sleep(POLL_INTERVAL_S if time.monotonic() - started_at < 10 else IDLE_POLL_INTERVAL_S)

    async def _run_once(self, session: aiohttp.ClientSession) -> None:
        action, statuses = await self._wait_for_action(session)
        state: MemberState = "joining" if action is Action.REJOIN else "running"
        self._status = replace(self._status, state=state, log_position=None)
        async with AsyncExitStack() as stack:
            if action is Action.REJOIN:
                process = await self._rejoin_cluster(stack, statuses)
            elif action is Action.CREATE:
                process = await self._create_cluster(stack, statuses)
            else:
                process = await stack.enter_async_context(self._start_etcd())
            await run_until_first(process.raise_on_exit(), self._monitor_member(), self._defragment_periodically())

    async def _create_cluster(self, stack: AsyncExitStack, statuses: Sequence[MemberStatus | None]) -> EtcdProcess:
        reachable = [status for status in statuses if status is not None]
        agreed_run_ids = max((status.founder_run_ids for status in reachable), key=len)
        run_ids = agreed_run_ids or tuple(status.run_id for status in reachable)
        self._status = replace(self._status, founder_run_ids=run_ids)
        await asyncio.to_thread(self._discard_log)
        await asyncio.to_thread(self._record_voter)
        process = await stack.enter_async_context(self._start_etcd(is_new_cluster=True))
        async with asyncio.timeout(CREATION_TIMEOUT_S):
            await run_until_first(process.raise_on_exit(), self._wait_for_quorum())
        return process

    async def _rejoin_cluster(self, stack: AsyncExitStack, statuses: Sequence[MemberStatus | None]) -> EtcdProcess:
        quorum_members = [
            (status.is_leader, index) for index, status in enumerate(statuses) if status and status.has_quorum
        ]
        quorum_member_url = self._settings.get_supervisor_url(max(quorum_members)[1])
        async with aclosing(EtcdGateway.connect_tls(quorum_member_url, self._ssl_context)) as gateway:
            lock = ClusterLock(EtcdStore(gateway), self._settings.node_index)
            rejoin = Rejoin(gateway, self._settings, lock)
            await lock.acquire()
            await rejoin.remove_old_member()
            await asyncio.to_thread(self._discard_log)
            member_id = await rejoin.add_learner()
            process = await stack.enter_async_context(self._start_etcd())
            async with asyncio.timeout(PROMOTION_TIMEOUT_S):
                promotion = rejoin.promote_learner(member_id)
                await run_until_first(process.raise_on_exit(), lock.renew_periodically(), promotion)
                # Whoever stores this write also stores that the promotion is committed, and applies it on a restart.
                await lock.renew()
                try:
                    readiness = asyncio.wait_for(self._wait_for_quorum(), ANNOUNCEMENT_TIMEOUT_S)
                    await run_until_first(process.raise_on_exit(), lock.renew_periodically(), readiness)
                except TimeoutError:
                    await stack.aclose()
                    process = await stack.enter_async_context(self._start_etcd())
                    await run_until_first(process.raise_on_exit(), lock.renew_periodically(), self._wait_for_quorum())
            await asyncio.to_thread(self._record_voter)
            self._status = replace(self._status, state="running")
            with suppress(UnavailableError):  # The lock then expires.
                await lock.release()
        return process

    async def _probe_member(self) -> tuple[bool, bool]:
        """Return whether a linearizable read succeeds, which etcd refuses on a learner, and whether it leads."""
        try:
            await self._gateway.call_once("kv/range", {"key": b"probe"}, PROBE_TIMEOUT_S)
            reply = await self._gateway.call_once("maintenance/status", {}, PROBE_TIMEOUT_S)
        except UnavailableError:
            return False, False
        return True, reply.get("leader") == reply["header"]["member_id"]

    async def _wait_for_quorum(self) -> None:
        while not (await self._probe_member())[0]:
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _monitor_member(self) -> None:
        while True:
            has_quorum, is_leader = await self._probe_member()
            if (has_quorum, is_leader) != (self._status.has_quorum, self._status.is_leader):
                log.info("etcd_status", has_quorum=has_quorum, is_leader=is_leader)
            self._status = replace(self._status, has_quorum=has_quorum, is_leader=is_leader)
            if has_quorum:
                self.caught_up.set()
                self._retry_delay_s = MIN_RETRY_DELAY_S
            await asyncio.sleep(IDLE_POLL_INTERVAL_S if has_quorum else POLL_INTERVAL_S)

    async def _defragment_periodically(self) -> None:
        while True:
            await asyncio.sleep(DEFRAGMENTATION_CHECK_INTERVAL_S)
            try:
                await defragment_if_sparse(self._gateway, self._settings.node_index)
            except UnavailableError as error:
                log.warning("etcd_defragmentation_failed", error=str(error))


async def defragment_if_sparse(gateway: EtcdGateway, node_index: int) -> bool:
    """Shrink the database file if it is mostly free pages. The member stalls meanwhile, so nodes take turns."""
    status = await gateway.call_once("maintenance/status", {})
    used_bytes = int(status["dbSizeInUse"])
    free_bytes = int(status["dbSize"]) - used_bytes
    if free_bytes < max(MIN_FREE_BYTES_TO_DEFRAGMENT, used_bytes):
        return False
    lock = ClusterLock(EtcdStore(gateway), node_index)
    await lock.acquire()
    await gateway.call_once("maintenance/defragment", {}, DEFRAGMENTATION_TIMEOUT_S)
    await lock.release()
    log.info("etcd_defragmented", used_bytes=used_bytes, freed_bytes=free_bytes)
    return True
