"""Keeps this node's etcd member running. Every start goes through the guard."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from typing import NoReturn

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.retries import RetryPolicy
from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.ticks import wait_for_tick
from coframe.node.etcd.agreement import check_agreement, fetch_evidence, fetch_offered_records
from coframe.node.etcd.append_queue import drop_duplicate_appends
from coframe.node.etcd.catch_up import limit_catch_up_stall
from coframe.node.etcd.cluster_lock import TAKEOVER_TIMEOUT_S, ClusterLock
from coframe.node.etcd.defragmentation import defragment_periodically
from coframe.node.etcd.exclusion import VoterExcluder, fetch_voter_view
from coframe.node.etcd.founding import (
    Founding,
    attribute_failure_to_disk,
    complete_founding,
    raise_on_lost_founder,
    wait_for_withdrawals,
)
from coframe.node.etcd.guard import (
    Action,
    MemberStatus,
    Statuses,
    VoterView,
    are_connected,
    choose_action,
    choose_epoch,
    find_reason_to_stop,
    has_later_log,
    has_link,
    has_old_voter_disk,
    has_override,
    is_omitted_from_founding,
    list_founding_members,
    list_omitted_survivors,
    select_best_log,
    select_founders,
)
from coframe.node.etcd.leader_changes import LeaderChanger
from coframe.node.etcd.log_padding import pad_log
from coframe.node.etcd.log_store import EpochFile, LogContent, LogStore, StoredLog, fetch_epoch
from coframe.node.etcd.membership import plan_rejoin
from coframe.node.etcd.process import EtcdProcess, EtcdVersionError, build_member_options, run_etcd
from coframe.node.etcd.quorum import (
    IDLE_POLL_INTERVAL_S,
    POLL_INTERVAL_S,
    PROBE_TIMEOUT_S,
    fetch_revision,
    get_read_timeout_s,
    probe_status,
    shows_leadership,
    wait_for_quorum,
)
from coframe.node.etcd.read_monitor import ReadMonitor
from coframe.node.etcd.rejoin import MemberChanges, fetch_cluster_id, fetch_voter_urls
from coframe.node.etcd.scrubbing import Scrubber
from coframe.node.etcd.steps import FoundingStep, RejoinStep
from coframe.node.etcd.supervisor_calls import EvidenceReply, EvidenceRequest, RecordsReply, request_verification
from coframe.node.etcd.supervisor_state import DUPLICATE_NODE_MESSAGE, SupervisorState
from coframe.node.etcd.versions import check_cluster_version
from coframe.node.etcd.write_ahead_log import EMPTY_POSITION, read_log, write_empty_log
from coframe.node.ownership import claim_recreated_volume
from coframe.node.recovery.start import build_recovery_records
from coframe.node.state.node_set import build_node_set_records, decode_node_set, fetch_node_set
from coframe.node.state.record_checks import check_records
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.metadata import MAX_STALL_S
from coframe.storage.metadata.checksums import ChecksumStore
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway

FAST_POLL_DURATION_S = 10.0
MAX_RETRY_DELAY_S = 2 * TAKEOVER_TIMEOUT_S  # A node whose rejoins keep failing must let the lock expire.
RESTART_POLICY = RetryPolicy(0.25, MAX_RETRY_DELAY_S, growth_factor=1.5)
REREAD_POLICY = RetryPolicy(1.0, 15.0)  # Between two reads of a log that counts as lost.
LINK_PROBE_TIMEOUT_S = 3.0  # The link to a node that has just started looks cut until its next probe.
PROMOTION_TIMEOUT_S = 60.0
MAX_SHORT_FOUNDING_COUNT = 2  # The first finds a slow minority, and the second does without it.
# A new member serves once it has applied its own announcement. If that entry arrives inside a snapshot, etcd repeats
# it only after 6 s, or after a restart.
ANNOUNCEMENT_TIMEOUT_S = 1.0
# After this long without a quorum, an operator may have started the other nodes with --trust-disk. An old disk could
# hide that cluster, so a survivor founds none with it. See journal/bugs/superseded-survivor-loses-deltas.md.
OLD_DISK_CLAIM_TIMEOUT_MS = 60_000

log = structlog.get_logger()


async def read_checked_content(logs: LogStore, stored_log: StoredLog) -> LogContent:
    try:
        content = await logs.read_content(stored_log)
        await asyncio.to_thread(check_records, content.records)
    except IntegrityError as error:
        raise IntegrityError(f"{stored_log.path} is damaged: {error}") from error
    return content


def build_successor_records(state: SupervisorState, records: dict[str, bytes]) -> dict[str, bytes]:
    """Return the records of the next epoch. Their node set, and this node's, is then the newer of the two."""
    reach_crash_point(FoundingStep.AFTER_RECORDS_EXTRACTED)
    state.adopt_node_set(decode_node_set(records))
    return records | build_node_set_records(state.node_set)


class EtcdMember:
    """With ``trust_disk``, the first start need not wait for unreachable nodes: the operator's override."""

    def __init__(
        self, state: SupervisorState, gateway: EtcdGateway, on_caught_up: Callable[[], None], trust_disk: bool = False
    ) -> None:
        self._state = state
        self._directory = state.directory
        self._settings = state.settings
        self._gateway = gateway
        self.leader_changer = LeaderChanger(state, gateway)
        self._on_caught_up = on_caught_up
        self._trust_disk = trust_disk
        self._logs = LogStore(state.directory, state.settings)
        self._best_log: StoredLog | None = None
        self._damaged_log: StoredLog | None = None  # The most recent of all nodes, but of no use.
        self._is_damage_local = False  # That log failed its own checks, and not the comparison with other nodes' logs.
        self._agreed_records: tuple[tuple[int, int, int], dict[str, bytes]] | None = None  # With their log's rank.
        self._scrubber: Scrubber | None = None
        self._epoch = 0
        self._applied_voters: tuple[VoterView, int] | None = None  # Of the running member, with its Raft index.
        self._quorum_at = 0.0
        self._quorum_probe_ms = 0  # The Unix time at which the last successful probe started.
        self._quorum_loss = asyncio.Event()
        self._observed_voters: tuple[VoterView, int] | None = None  # Of a member that stopped for a recovery.
        self._is_superseded = False  # Since the member last had a quorum, a node has shown a later epoch's log.
        self._surviving_log: tuple[tuple[int, int, int], VoterView] | None = None  # Its rank, and its voters.
        self._has_failed = False
        self._founding_count = 0  # Since the member last had a quorum.
        self._failure_count = 0
        self._next_rejoin_at = 0.0

    async def run(self) -> None:
        await self._start_waiting()
        while True:
            try:
                await self._run_once()
            except EtcdVersionError:
                raise
            except (CoframeError, OSError) as error:
                is_data_error = isinstance(error, IntegrityError)
                (log.error if is_data_error else log.warning)("etcd_stopped", error=str(error) or repr(error))
                self._has_failed = not isinstance(error, UnavailableError | TimeoutError)
            finally:
                self._state.member, self._scrubber = MemberStatus("joining", ""), None
                self._state.reads = ReadMonitor()
            await self._start_waiting()
            self._failure_count += 1
            await asyncio.sleep(RESTART_POLICY.compute_delay(self._failure_count))

    async def verify_database(self) -> bool:
        """Return whether every record of the running member matches its checksum. If not, the member stops."""
        if self._scrubber is None:
            raise UnavailableError("this node has no running etcd member")
        return await self._scrubber.verify_checksums()

    async def build_evidence(self, request: EvidenceRequest) -> EvidenceReply:
        summary, best_log = None, self._best_log
        is_requested = best_log is not None and best_log.rank == (request.log_epoch, *request.log_position)
        if best_log is not None and is_requested and self._state.member.state == "waiting":
            try:
                summary = (await read_checked_content(self._logs, best_log)).summary
            except (CoframeError, OSError) as error:
                log.error("etcd_log_unreadable", error=str(error) or repr(error))
        return EvidenceReply(summary)

    def get_offered_records(self, request: EvidenceRequest) -> RecordsReply:
        rank, records = self._agreed_records or (None, None)
        is_offered = self._state.member.offers_records and rank == (request.log_epoch, *request.log_position)
        return RecordsReply(records if is_offered else None)

    async def _find_surviving_voters(self, best_log: StoredLog | None) -> VoterView | UnsetType:
        """A failed founding keeps the log. Until a founding has completed on this node, none has served a write."""
        observed, self._observed_voters = self._observed_voters, None
        if best_log is None or self._has_failed:  # A founding may do without a failing node.
            self._surviving_log = None
            return UNSET
        if observed is not None and best_log.path == self._directory.etcd_state_directory:
            with suppress(IntegrityError, OSError):
                if not (await asyncio.to_thread(read_log, best_log.path)).may_change_members(observed[1]):
                    self._surviving_log = best_log.rank, observed[0]
        if self._surviving_log is not None and self._surviving_log[0] != best_log.rank:
            self._surviving_log = None  # A claim that a founder has seen absent never returns.
        return self._surviving_log[1] if self._surviving_log else UNSET

    async def _start_waiting(self) -> None:
        self._directory.etcd_socket_path.unlink(missing_ok=True)
        self._logs.release_preallocated_space()
        best_log = self._best_log = await self._logs.find_best_log()
        log_epoch = best_log.epoch if best_log else 0
        if self._agreed_records is not None and (best_log is None or best_log.rank != self._agreed_records[0]):
            self._agreed_records = None
        self._state.member = MemberStatus(
            "waiting",
            secrets.token_hex(8),
            log_position=best_log.position if best_log and best_log != self._damaged_log else None,
            log_epoch=log_epoch,
            last_epoch=max(log_epoch, self._logs.read_last_epoch()),
            trusts_disk=self._trust_disk,
            has_failed=self._has_failed,
            offers_records=(self._has_failed and self._agreed_records is not None) or UNSET,
            voters=await self._find_surviving_voters(best_log),
        )

    def _start_log(self, content: EpochFile) -> None:
        self._epoch = content.epoch
        claim_recreated_volume(self._directory, self._settings.node_index, self._directory.etcd_directory)
        # Not in a thread, which would go on renaming logs after a cancellation.
        self._logs.start_log(self._best_log, content)

    def _start_etcd(self, peer_urls: list[str], token: str | None = None) -> AbstractAsyncContextManager[EtcdProcess]:
        # etcd cannot bind the socket that a crash has left.
        self._directory.etcd_member_socket_path.unlink(missing_ok=True)
        timers = self._settings.etcd.scale_to_round_trip(self._state.round_trip_s)
        log.info("etcd_starting", election_timeout_ms=timers.election_timeout_ms, round_trip_s=self._state.round_trip_s)
        options = build_member_options(self._directory, replace(self._settings, etcd=timers), peer_urls, token)
        return run_etcd(self._settings.etcd.executable, options, self._directory.path)

    def _find_reason_to_withdraw(self, statuses: Statuses) -> str | None:
        if self._surviving_log is None:
            return None
        if is_omitted_from_founding(self._settings.node_index, statuses) or has_later_log(self._epoch, statuses):
            return "the other nodes found a cluster without this one"
        is_expired = abs(get_unix_time_ms() - self._quorum_probe_ms) >= OLD_DISK_CLAIM_TIMEOUT_MS
        if is_expired and self._applied_voters is not None:
            view, applied_index = self._applied_voters
            if has_old_voter_disk(self._state.node_set, view, applied_index, statuses):
                return "a voter has an old disk, and may have founded a later cluster while this node had no quorum"
        return None

    async def _wait_for_action(self) -> tuple[Action, Statuses]:
        started_at, previous_reason = time.monotonic(), None
        while True:
            if self._best_log is None and self._directory.initial_records_path.exists():
                await self._start_waiting()  # The administrator has founded the pool.
            statuses = await self._state.poll_nodes()
            if (withdrawal_reason := self._find_reason_to_withdraw(statuses)) is not None:
                self._surviving_log, self._state.member = None, replace(self._state.member, voters=UNSET)
                log.info("etcd_claim_withdrawn", reason=withdrawal_reason)
                continue
            action, reason = choose_action(self._settings.node_index, self._state.node_set, statuses)
            problem = self._state.describe_identity_problem() if action is Action.WAIT else None
            if self._state.has_duplicate:
                action, problem = Action.WAIT, DUPLICATE_NODE_MESSAGE
            if action is Action.REJOIN and time.monotonic() < self._next_rejoin_at:
                action, reason = Action.WAIT, "the last rejoin failed, so other nodes may take the cluster lock first"
            if previous_reason != (previous_reason := problem or reason):
                (log.error if problem else log.info)("etcd_guard", action=action, reason=problem or reason)
            has_alternative = self._state.has_duplicate or any(status and status.has_quorum for status in statuses)
            self._state.quorum_wait_reason = reason if action is Action.WAIT and not has_alternative else None
            if action is not Action.WAIT:
                return action, statuses
            is_recent = time.monotonic() - started_at < FAST_POLL_DURATION_S
            await asyncio.sleep(POLL_INTERVAL_S if is_recent else IDLE_POLL_INTERVAL_S)

    async def _is_lost_log_readable(self) -> bool:
        try:
            best_log = await self._logs.find_best_log()
            if best_log is not None and best_log == self._damaged_log and self._is_damage_local:
                await read_checked_content(self._logs, best_log)
                self._damaged_log = None
        except (CoframeError, OSError):
            return False
        return best_log not in (None, self._damaged_log)

    async def _raise_on_readable_log(self) -> NoReturn:
        """A read error counts as damage, but may be transient. The wait then starts again, with the log's position."""
        failure_count = 1
        while True:
            await asyncio.sleep(REREAD_POLICY.compute_delay(failure_count))
            if self._state.member.log_position is None and await self._is_lost_log_readable():
                raise UnavailableError("the etcd log that counted as lost is readable again")
            failure_count += 1

    async def _start_member(self, stack: AsyncExitStack) -> EtcdProcess:
        action, statuses = await run_until_first(self._raise_on_readable_log(), self._wait_for_action())
        await self._state.measure_round_trips(statuses)
        if action is Action.REJOIN:
            return await self._rejoin_cluster(stack, statuses)
        if action is Action.FOUND:
            return await self._found_cluster(stack, await self._prepare_founding(statuses))
        founder = next(item for item in statuses if item and self._state.member.run_id in item.founder_run_ids)
        return await self._found_cluster(stack, Founding(founder.last_epoch or 0, founder.founder_run_ids))

    async def _run_once(self) -> None:
        async with AsyncExitStack() as stack:
            process = await self._start_member(stack)
            self._logs.delete_database()
            self._logs.delete_initial_records()
            self._directory.etcd_socket_path.symlink_to(self._directory.etcd_member_socket_path.name)
            self._state.member = MemberStatus("running", self._state.member.run_id, last_epoch=self._epoch or UNSET)
            self._trust_disk, self._agreed_records = False, None
            self._scrubber = Scrubber(self._state, self._gateway, self._logs.retain_log)
            excluder = VoterExcluder(self._state, self._gateway)
            try:
                await process.run_while_alive(
                    self._monitor_member(),
                    defragment_periodically(self._gateway, self._settings.node_index),
                    self._scrubber.run(),
                    self._stop_for_recovery(),
                    self.leader_changer.run(),
                    drop_duplicate_appends(self._state, self._gateway),
                    excluder.run(),
                )
            except asyncio.CancelledError:
                await excluder.prepare_stop()
                raise

    async def _read_agreed_records(self, best_log: StoredLog, statuses: Statuses) -> dict[str, bytes]:
        evidence = asyncio.create_task(fetch_evidence(self._state, statuses, best_log))
        content = self._agreed_records = None
        try:
            content = await read_checked_content(self._logs, best_log)
            replies = await evidence
            check_agreement(content.summary, [reply.summary for reply in replies.values() if reply.summary])
        except IntegrityError:
            # After one failure, an equally recent log is preferred. Without one, this disk counts as lost.
            if self._has_failed and best_log.path != self._directory.database_path:
                self._damaged_log, self._is_damage_local = best_log, content is None
                with suppress(OSError):
                    self._logs.retain_log(best_log.path)
            raise
        finally:
            evidence.cancel()
        if len(replies) < (majority := self._state.node_set.smaller_count // 2 + 1):
            raise UnavailableError(f"only nodes {sorted(replies)} compared their logs, expected {majority} nodes")
        if best_log.position != EMPTY_POSITION:  # The log is etcd's.
            self._agreed_records = best_log.rank, content.records
        records = build_successor_records(self._state, content.records)
        is_growth = self._state.has_served and best_log.path == self._directory.database_path
        return records if is_growth else records | build_recovery_records(records)

    async def _prepare_founding(self, statuses: Statuses) -> Founding:
        if self._best_log is None:
            raise UnavailableError("this node has no log from which to found a cluster")
        best_index = select_best_log(self._state.node_set, statuses)
        if best_index != self._settings.node_index and (source := statuses[best_index]) is not None:
            records = build_successor_records(self._state, await fetch_offered_records(self._state, best_index, source))
            records |= build_recovery_records(records)
        else:
            records = await self._read_agreed_records(self._best_log, statuses)

        def identify_runs(items: Statuses) -> list[tuple[str, str, int] | None]:
            return [(item.run_id, item.state, item.generation) if item else None for item in items]

        # Equal replies before and after an instant prove that no member ran at that instant.
        runs, deadline = identify_runs(statuses), time.monotonic() + LINK_PROBE_TIMEOUT_S
        while True:
            if identify_runs(statuses := await self._state.poll_nodes()) != runs:
                raise UnavailableError("a node changed its state while this one prepared a new cluster")
            indices = [index for index, status in enumerate(statuses) if status]
            if are_connected(statuses, indices) or time.monotonic() > deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        epoch = choose_epoch(statuses, get_unix_time_ms())
        run_ids = select_founders(self._settings.node_index, self._state.node_set, statuses)
        return Founding(epoch, run_ids, records, list_omitted_survivors(run_ids, statuses))

    async def _found_cluster(self, stack: AsyncExitStack, founding: Founding) -> EtcdProcess:
        state = self._state
        if len(founding.run_ids) != len(state.node_set.nodes):
            raise CoframeError(f"the founder lists {len(founding.run_ids)} nodes, expected {len(state.node_set.nodes)}")
        members = list_founding_members(state.node_set, founding.run_ids)
        state.member = MemberStatus(
            "joining", state.member.run_id, founder_run_ids=founding.run_ids, last_epoch=founding.epoch
        )
        peer_urls = [state.node_set.nodes[index].etcd_peer_url for index in members]
        self._founding_count += 1
        # If all disks are slow, one founder's timeout ends the founding, and the others record no local failure.
        is_needed = self._has_failed or self._founding_count > MAX_SHORT_FOUNDING_COUNT

        async def complete_after_withdrawals() -> None:
            await wait_for_withdrawals(founding, state.poll_nodes)  # No founder completes without this one's records.
            await complete_founding(self._gateway, self._logs, founding, self._settings.node_index, is_needed)

        started_at = time.monotonic()
        self._start_log(EpochFile(founding.epoch, is_complete=False))
        with attribute_failure_to_disk(time.monotonic() - started_at):
            process = await stack.enter_async_context(self._start_etcd(peer_urls, "".join(founding.run_ids)))
            reach_crash_point(FoundingStep.AFTER_FOUNDER_STARTED)
            await process.run_while_alive(
                complete_after_withdrawals(), raise_on_lost_founder(founding, state.poll_nodes)
            )
        log.info("etcd_cluster_founded", epoch=founding.epoch)
        return process

    async def _verify_source(self, peer_index: int, gateway: EtcdGateway) -> None:
        """The new member may get a copy of that node's database, and this node's log may have the last intact one."""

        async def raise_on_lost_quorum() -> NoReturn:
            while True:
                await asyncio.sleep(IDLE_POLL_INTERVAL_S)
                await fetch_revision(gateway)

        verification = request_verification(self._state.node_set.nodes[peer_index], self._state.ssl_context)
        if not await run_until_first(verification, raise_on_lost_quorum()):
            raise UnavailableError(f"the database of node {peer_index} is damaged")

    @asynccontextmanager
    async def _hold_rejoin_lock(self, lock: ClusterLock) -> AsyncIterator[None]:
        """After an error, the next rejoin is deferred for as long as the lock was held, up to ``MAX_RETRY_DELAY_S``."""
        # A member change that has timed out can still commit, so after an error the others wait for the expiry.
        async with lock.hold(releases_after_error=False):
            acquired_at = time.monotonic()
            try:
                yield
            except Exception:
                self._next_rejoin_at = time.monotonic() + min(time.monotonic() - acquired_at, MAX_RETRY_DELAY_S)
                raise

    async def _rejoin_cluster(self, stack: AsyncExitStack, statuses: Statuses) -> EtcdProcess:
        state, node_set, own_url = self._state, self._state.node_set, self._settings.address.etcd_peer_url
        state.member = MemberStatus("joining", state.member.run_id)
        *_, peer_index = max(
            (has_link(statuses, self._settings.node_index, index), item.is_leader, index)
            for index, item in enumerate(statuses)
            if item and item.has_quorum
        )
        gateway = EtcdGateway.connect_tls(node_set.nodes[peer_index].supervisor_url, state.ssl_context)
        changes, store = MemberChanges(gateway, self._settings.node_index), ChecksumStore(EtcdStore(gateway))
        plan_changes = partial(plan_rejoin, self._settings.node_index, node_set)
        async with AsyncExitStack() as resources:
            await resources.enter_async_context(aclosing(gateway))
            await check_cluster_version(state, statuses)
            await self._verify_source(peer_index, gateway)
            if not state.adopt_node_set(await fetch_node_set(store)):
                plan_changes(await fetch_voter_urls(gateway), statuses)  # A node that cannot join takes no lock.
                await pad_log(gateway)
            await resources.enter_async_context(self._hold_rejoin_lock(changes.lock))
            if state.adopt_node_set(await fetch_node_set(store)) or state.node_set != node_set:
                raise UnavailableError(f"generation {node_set.generation} of the node set is no longer current")
            epoch = await fetch_epoch(store)
            reach_crash_point(RejoinStep.AFTER_LOCK_ACQUIRED)
            if not node_set.is_stable:  # Nodes may have joined while this one waited for the lock.
                statuses = await state.fetch_statuses(node_set.nodes)
            await changes.apply_changes(partial(plan_changes, statuses=statuses))
            reach_crash_point(RejoinStep.AFTER_MEMBER_REMOVED)
            self._start_log(EpochFile(epoch))
            reach_crash_point(RejoinStep.AFTER_LOG_REPLACED)
            learner = await changes.add_member(own_url, is_learner=True)
            reach_crash_point(RejoinStep.AFTER_LEARNER_ADDED)
            cluster_id = await fetch_cluster_id(gateway)
            write_empty_log(self._directory.etcd_state_directory, int(learner.member_id), cluster_id)
            process = await stack.enter_async_context(self._start_etcd([]))
            reach_crash_point(RejoinStep.AFTER_LEARNER_STARTED)
            async with limit_catch_up_stall(self._directory.etcd_state_directory, PROMOTION_TIMEOUT_S):
                await process.run_while_alive(changes.promote_learner(learner))
                reach_crash_point(RejoinStep.AFTER_LEARNER_PROMOTED)
                try:
                    async with asyncio.timeout(get_read_timeout_s(state.round_trip_s, ANNOUNCEMENT_TIMEOUT_S)):
                        await process.run_while_alive(wait_for_quorum(self._gateway))
                except TimeoutError:
                    await stack.aclose()
                    process = await stack.enter_async_context(self._start_etcd([]))
                    await process.run_while_alive(wait_for_quorum(self._gateway))
            reach_crash_point(RejoinStep.AFTER_MEMBER_CAUGHT_UP)
        return process

    async def _monitor_member(self) -> None:
        state = self._state
        # A read waits for the fsyncs before it, so the timeout follows the setting for slow disks.
        timeout_s = max(PROBE_TIMEOUT_S, 2 * self._settings.etcd.election_timeout_ms / 1000)
        self._applied_voters, self._quorum_at, self._is_superseded = None, time.monotonic(), False
        while True:
            state.reads.record_probe_start()
            probe_ms = get_unix_time_ms()
            status = await probe_status(self._gateway, get_read_timeout_s(state.round_trip_s, timeout_s))
            has_quorum, is_leader = status is not None, status is not None and shows_leadership(status)
            if (has_quorum, is_leader) != (state.member.has_quorum, state.member.is_leader):
                log.info("etcd_status", has_quorum=has_quorum, is_leader=is_leader)
            state.member = replace(state.member, has_quorum=has_quorum, is_leader=is_leader)
            with suppress(UnavailableError):
                if status is not None:
                    await state.record_leader(self._gateway, status)
                    state.reads.record_success(state.round_trip_s, state.has_late_link_to_leader)
                observed = await fetch_voter_view(self._gateway, self._epoch, status, self._applied_voters)
                self._applied_voters = observed
                state.member, state.applied_index = replace(state.member, voters=observed[0]), observed[1]
            if has_quorum:
                self._quorum_at, self._quorum_probe_ms, self._is_superseded = time.monotonic(), probe_ms, False
                self._quorum_loss.clear()
                self._on_caught_up()
                self._failure_count, self._has_failed, self._founding_count = 0, False, 0
                if self._settings.node_index >= state.node_set.serving_count:
                    await state.poll_nodes()  # The pool may have abandoned this cluster, and returned to SQLite.
            else:
                self._quorum_loss.set()
            await wait_for_tick(IDLE_POLL_INTERVAL_S if has_quorum else POLL_INTERVAL_S)

    async def _stop_for_recovery(self) -> NoReturn:
        """Separate from ``_monitor_member``, whose next probe a slow node's status must not delay."""
        state = self._state
        self._quorum_loss.clear()
        while True:
            await self._quorum_loss.wait()
            statuses = await state.poll_nodes()
            if not self._is_superseded and has_later_log(self._epoch, statuses):
                self._is_superseded = True
                log.info("etcd_claim_withdrawn", reason=f"another node has a log of an epoch after {self._epoch}")
            is_overdue = time.monotonic() - self._quorum_at > MAX_STALL_S
            if reason := find_reason_to_stop(self._epoch, state.node_set, statuses, is_overdue):
                # The operator restarts only the waiting nodes. This disk is current: its member has run until now.
                self._trust_disk = has_override(state.node_set, statuses)
                self._observed_voters = None if self._is_superseded else self._applied_voters
                raise UnavailableError(reason)
            await wait_for_tick(POLL_INTERVAL_S)
