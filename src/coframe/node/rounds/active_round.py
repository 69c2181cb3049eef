"""Holds one node's working state for the current round, and replaces it when the next round opens."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from weakref import WeakSet

import structlog
from aiohttp import web
from msgspec.structs import replace

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.concurrency.core_groups import restrict_thread, split_cores
from coframe.concurrency.resources import count_available_cores
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, SLOW_NODE_EXPIRY_S, TICK_S
from coframe.formats.budget import compute_round_budget
from coframe.formats.loading import ContextLoader
from coframe.node.control import ControlClient
from coframe.node.detection.heartbeats import NodeProgress
from coframe.node.http_buffers import build_reply
from coframe.node.keys.history_checker import require_endorsed_record
from coframe.node.rounds.accumulator import Accumulator, SumThreads
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.clock import RoundClock
from coframe.node.rounds.cross_check import Attestations, CrossCheck
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.fills import FillSum
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.share_keeper import ShareKeeper
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.rounds.sum_prefetch import SettledSumRequest, SumPrefetcher
from coframe.node.rounds.sum_transfer import ChecksumRequest, ExportRequest, OfferRequest, SumTransfer
from coframe.node.rounds.timer import RoundTimer
from coframe.node.runtime import NodeRuntime
from coframe.node.settings import count_node_cores
from coframe.node.state.archives import ArchiveMarkers
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.commitments import verify_commitment
from coframe.protocol.encoding import OLDEST_TRAINABLE_VERSION, decode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord

logger = structlog.get_logger()


@dataclass(frozen=True)
class ActiveRound:
    record: RoundRecord
    config: PoolConfig
    clock: RoundClock
    timer: RoundTimer
    table: SlotTable
    accumulator: Accumulator
    checkers: CheckerSelection
    cross_check: CrossCheck
    fills: FillSum
    sum_transfer: SumTransfer
    sum_prefetcher: SumPrefetcher


def create_confirmed_context(create_context: Callable[[], RoundContext]) -> RoundContext:
    """Both evaluations of a delta share the context's references, so other cores compute those again too."""
    first_cpus, second_cpus = split_cores()
    with restrict_thread(first_cpus):
        context = create_context()
    with restrict_thread(second_cpus):
        context.confirm_references()
    return context


class RoundFollower:
    def __init__(
        self,
        runtime: NodeRuntime,
        control: ControlClient,
        ledger: Ledger,
        view: RoundView,
        records: Records,
        peers: Peers,
        notify: Callable[[], None],
    ) -> None:
        self._blobs = runtime.blobs
        self._keys = runtime.keys
        self._archive_markers = ArchiveMarkers(runtime.metadata, ledger.log, runtime.blobs, runtime.identity.pool_id)
        self._control = control
        self._ledger = ledger
        self._view = view
        self._records = records
        self._peers = peers
        self._notify = notify
        core_count = count_node_cores(runtime.settings, count_available_cores())
        self._threads = SumThreads(runtime.settings.evaluator_thread_count, core_count)
        self.memory = self._threads.memory
        self._loader = ContextLoader(runtime.blobs.get, self._create_context)
        self._initial_round_number = view.state.round_number
        self._spare_sum: PartialSum | None = None
        self._changes = Notifier()
        self.checkers = CheckerSelection(runtime.keys, runtime.metadata, view, peers)
        self.active: ActiveRound | None = None
        self.failed_round_number = 0  # The newest round whose inputs this node has failed to load.
        self.ended_contexts: WeakSet[RoundContext] = WeakSet()

    def _is_cross_checked(self) -> bool:
        return self.checkers.is_cross_checked

    async def _create_context(self, create: Callable[[], RoundContext]) -> RoundContext:
        return await asyncio.to_thread(
            create if self._is_cross_checked() else partial(create_confirmed_context, create)
        )

    async def handle_attestations(self, request: web.Request) -> web.Response:
        attestations = decode_message(await request.read(), Attestations)
        (await self.wait_for_round(attestations.round_number)).cross_check.receive_attestations(attestations)
        return build_reply(True)

    async def handle_sum_checksum(self, request: web.Request) -> web.Response:
        message = decode_message(await request.read(), ChecksumRequest)
        return build_reply(
            await (await self.wait_for_round(message.round_number)).sum_transfer.compute_checksum(message)
        )

    async def handle_settled_sum(self, request: web.Request) -> web.StreamResponse:
        message = decode_message(await request.read(), SettledSumRequest)
        active = await self.wait_for_round(message.round_number)
        return await active.sum_prefetcher.send_export(request, message.known_digest)

    async def handle_sum_offer(self, request: web.Request) -> web.Response:
        message = decode_message(await request.read(), OfferRequest)
        await (await self.wait_for_round(message.round_number)).sum_transfer.wait_for_offer(message)
        return build_reply(True)

    async def handle_sum_export(self, request: web.Request) -> web.StreamResponse:
        message = decode_message(await request.read(), ExportRequest)
        active = await self.wait_for_round(message.round_number)
        return await active.sum_transfer.send_export(request, message)

    async def wait_for_round(self, round_number: int) -> ActiveRound:
        def is_active_or_ended() -> bool:
            is_active = self.active is not None and self.active.record.round_number == round_number
            return is_active or self._view.state.ended_round_number >= round_number

        await self._changes.wait_until(is_active_or_ended, SLOW_NODE_EXPIRY_S)
        if self.active is None or self.active.record.round_number != round_number:
            raise UnavailableError(f"round {round_number} is not active on this node")
        return self.active

    async def run(self) -> None:
        while True:
            await self._view.changes.wait_until(self._has_round_to_serve)
            await self._follow_round(self._view.state)

    def _has_round_to_serve(self) -> bool:
        """The controller aborts a round that an earlier release opened, so none of its deltas is evaluated."""
        state = self._view.state
        return state.phase != "ended" and state.require_record().version >= OLDEST_TRAINABLE_VERSION

    async def _follow_round(self, state: RoundState) -> None:
        try:
            await run_until_first(
                self._serve_round(state),
                self._view.changes.wait_until(lambda: self._view.state.ended_round_number >= state.round_number),
            )
        finally:
            if self.active is not None:
                self._spare_sum = self.active.accumulator.release_sum()
                self.ended_contexts.add(self.active.accumulator.context)
            self.active = None
            self._changes.notify()

    async def _serve_round(self, state: RoundState) -> bool:
        def log_failure(error: Exception, _: int) -> None:
            with suppress(IntegrityError):  # An abort would put a forged record into a report.
                require_endorsed_record(self._keys.trust_root, state)
                self.failed_round_number = state.round_number
            logger.warning("round_preparation_failed", round=state.round_number, error=str(error))

        if self.active is None:
            prepare_round, policy = partial(self._prepare_round, state), RetryPolicy(HEARTBEAT_INTERVAL_S)
            self.active = await retry_operation(prepare_round, policy, (CoframeError, OSError), log_failure)
        self._changes.notify()
        self._notify()
        active = self.active

        def is_near_deadline() -> bool:
            return active.clock.get_time() + FAILOVER_S >= active.record.deadline_ms / 1000

        evaluator = Evaluator(
            self._blobs,
            self._peers,
            self.checkers,
            active.table,
            active.accumulator,
            active.cross_check,
            is_near_deadline,
            lambda: 1000 * active.clock.get_time() >= active.timer.budget.audit_cutoff_ms,
        )
        keeper = ShareKeeper(self._peers.node_index, self.checkers, active.table, active.accumulator)
        await run_until_first(
            active.table.run(),
            active.clock.run(),
            active.clock.save_checkpoints(self._ledger),
            evaluator.run(),
            active.cross_check.run(),
            keeper.run(),
            active.sum_transfer.poll_checksums(lambda: active.cross_check.is_near_close),
            active.sum_prefetcher.run(lambda: active.cross_check.is_near_close),
            active.fills.prefetch_references(active.table, active.accumulator.get_measurements),
            active.fills.add_expected_terms(
                active.table,
                is_near_deadline,
            ),
            self._report_progress(active, evaluator),
        )
        return False

    async def _report_progress(self, active: ActiveRound, evaluator: Evaluator) -> None:
        while True:
            self._peers.progress = NodeProgress(
                active.record.round_number,
                int(1000 * active.clock.get_time()),
                evaluator.list_failed_participants(),
                int(1000 * active.timer.stall_s),
                int(1000 * active.timer.get_upload_credit(active.clock.get_time())),
                self.checkers.get_held_nodes(active.record.round_number),
            )
            await asyncio.sleep(TICK_S)

    async def _prepare_round(self, state: RoundState) -> ActiveRound:
        record, round_number = state.require_record(), state.round_number
        require_endorsed_record(self._keys.trust_root, state)
        roster = await self._records.get_roster(record.roster)
        context = await self._loader.load_context(await self._records.get_private_record(state), state.secret or "")
        spare_sum, self._spare_sum = self._spare_sum, None
        partial_sum = await asyncio.to_thread(context.create_partial_sum, spare_sum)
        checkpoint_s = await self._ledger.get_round_time(round_number) / 1000
        timer = RoundTimer(replace(context.config.rounds, quorum=record.quorum), compute_round_budget(context.config))
        seen_s = time.monotonic() - self._view.round_seen_at
        # A longer preparation may have been an outage.
        clock = RoundClock(round_number, max(checkpoint_s, min(seen_s, FAILURE_TIMEOUT_S)), timer, self._peers)
        if round_number == self._initial_round_number or checkpoint_s > seen_s:
            clock.record_late_start()

        def record_slot(slot: Slot) -> None:
            timer.record_slot(slot, clock.get_time())
            self.checkers.record_verdict_count(round_number, table.decided_count)
            if slot.is_pending:
                clock.record_stored_submission()

        verify = partial(verify_commitment, record, roster)
        table = SlotTable(self._ledger, round_number, len(roster.public_keys), self._notify, verify)
        table.listeners.append(record_slot)
        cross_check = CrossCheck(self._keys, self._control, self._peers, self.checkers, table)
        accumulator = Accumulator(context, partial_sum, self._blobs, self._threads, self._is_cross_checked)
        node_index, describe_wrong_archive = self._peers.node_index, self._archive_markers.describe_wrong_archive
        fills = FillSum(context, self._blobs, roster, node_index, self.checkers, self.memory, describe_wrong_archive)
        transfer = SumTransfer(self._keys, self._control, self._peers, self.checkers, table, accumulator)
        prefetcher = SumPrefetcher(node_index, self._control, self.checkers, table, accumulator)
        return ActiveRound(
            record,
            context.config,
            clock,
            timer,
            table,
            accumulator,
            self.checkers,
            cross_check,
            fills,
            transfer,
            prefetcher,
        )
