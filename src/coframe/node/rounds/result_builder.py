"""One node's result of a sealed round: the update, the weights, their check, the review and the report.

The node takes stripes from the other nodes of its region, and nothing from another region. It signs only this result.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import AsyncExitStack
from functools import partial
from typing import TypeVar

import numpy as np
import structlog
from aiohttp import web
from msgspec import UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.concurrency.tasks import TaskCache, has_failed, start_task
from coframe.formats import get_round_format
from coframe.node.http_buffers import build_reply
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.ending import Combination, RoundEnding, SignedEnding, build_ending, build_report
from coframe.node.rounds.offenses import mark_unconfirmed_refusals
from coframe.node.rounds.reducer import CACHED_PLAN_COUNT, FULL_ATTEMPT_COUNT, Plan, Reducer, compute_twice
from coframe.node.rounds.seal import SealedRound, SealReader
from coframe.node.rounds.stage_times import StageTimes
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, Slot
from coframe.node.state.records import Records
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Count, Message, encode_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.gate_config import RoundReview
from coframe.protocol.members import Standing
from coframe.protocol.organizations import find_quorum_shortfall
from coframe.protocol.rounds import Refusal, RefusedAttempt, RoundRecord
from coframe.protocol.snapshots import will_be_snapshot
from coframe.storage.blobs import BlobStore
from coframe.storage.crash_points import CrashPoint, reach_crash_point

RESULT_PATH = "/result"
REPEAT_PATH = "/repeat-result"
RESULT_BYTES_PER_WEIGHT = 10  # The new weights, those of a halved update, and a packed network.

T = TypeVar("T")
logger = structlog.get_logger()


class ResultReply(Message, frozen=True):
    ending: SignedEnding
    is_stored: bool  # Whether the node has the report, the update and any snapshot. A full disk voids no result.
    node_indices: tuple[Count, ...]  # Of the plan that gave the result.
    attempt_number: Count  # Likewise.
    has_whole_sums: bool = False  # The result is from the partners' prefetched sums, and not from shared stripes.


class _RoundBlobs:
    """Stores blobs on this node, and notes whether any write was refused."""

    def __init__(self, blobs: BlobStore, record: RoundRecord) -> None:
        self._blobs, self._round_number = blobs, record.round_number
        self._is_snapshot = will_be_snapshot(
            record.parent_revision + 1, record.round_number, record.base_revision, record.base_weights
        )
        self.is_stored = True

    async def store_blob(self, kind: BlobKind, data: Bytes, is_derived: bool = False) -> BlobRef:
        try:
            return await self._blobs.put_local(kind, self._round_number, data, is_derived)
        except RefusalError as error:
            logger.warning("result_not_stored", round=self._round_number, error=str(error))
            self.is_stored = False
            return await asyncio.to_thread(describe_blob, kind, self._round_number, data)

    async def store_revision(self, update: Bytes, weights: NDArray[np.int32]) -> Sequence[BlobRef]:
        store_blob = partial(self.store_blob, BlobKind.REVISION)
        return await asyncio.gather(store_blob(update), store_blob(weights.data.cast("B"), not self._is_snapshot))


def _add_unsaved_slots(attempts: Sequence[RefusedAttempt], slots: Sequence[Slot]) -> list[RefusedAttempt]:
    """A site whose upload was incomplete at the close may send no further request, which a node could refuse."""
    listed, result = {(item.participant, item.round_number) for item in attempts}, list(attempts)
    for commitment in (slot.commitment.message for slot in slots):
        if (commitment.participant, number := commitment.round_number) not in listed:
            message = f"round {number} closed before the committed payload of {commitment.payload_size} bytes was saved"
            result.append(RefusedAttempt(commitment.participant, Refusal(Reason.LATE, message), number))
    return sorted(result, key=lambda item: (item.participant, item.round_number))


class ResultBuilder:
    def __init__(
        self,
        runtime: NodeRuntime,
        ledger: Ledger,
        records: Records,
        checkers: CheckerSelection,
        seals: SealReader,
        reducer: Reducer,
        offer_update: Callable[[int, Bytes], None],
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._records = records
        self._checkers = checkers
        self._seals = seals
        self._reducer = reducer
        self._offer_update = offer_update
        self._endings: TaskCache[Plan, tuple[RoundEnding, bool]] = TaskCache(CACHED_PLAN_COUNT)
        # This node's newest attempt, by the plan without its nodes and attempt number.
        self._attempts: dict[Plan, tuple[Plan, asyncio.Task[tuple[RoundEnding, bool]]]] = {}

    async def run(self) -> None:
        """Start at each seal, so that the publisher's request, which crosses a region, finds the work under way."""
        round_number, node_index = 0, self._runtime.settings.node_index
        while True:
            round_number = await self._seals.wait_for_next_seal(round_number)
            node_indices = self._checkers.regions.get(self._checkers.get_region(node_index), ())
            if node_index in node_indices:
                self._join_attempt(Plan(round_number, node_indices, self._runtime.keys.data_key.version))

    async def handle_result(self, request: web.Request) -> web.StreamResponse:
        if self._checkers.region_count == 1:
            return await self.handle_repeat(request)
        plan, task = self._join_attempt(await self._reducer.read_plan(request))
        return self._build_reply(plan, *await asyncio.shield(task))

    async def handle_repeat(self, request: web.Request) -> web.StreamResponse:
        """Compute exactly the requested plan, whichever results this node has."""
        plan = await self._reducer.read_plan(request)
        return self._build_reply(plan, *await self._get_ending(plan))

    def _build_reply(self, plan: Plan, ending: RoundEnding, is_stored: bool) -> web.Response:
        signed = ending.sign(self._runtime.keys.signer)
        has_whole_sums = plan == self._reducer.whole_sum_plan
        return build_reply(ResultReply(signed, is_stored, plan.node_indices, plan.attempt_number, has_whole_sums))

    def _join_attempt(self, requested: Plan) -> tuple[Plan, asyncio.Task[tuple[RoundEnding, bool]]]:
        """Start an attempt only if none is running or has succeeded.

        Other nodes in a plan make this one rebuild its sum, and the requester's view or link may be at fault. So
        its nodes count only after failures here.
        """
        key, node_index = replace(requested, node_indices=(), attempt_number=0), self._runtime.settings.node_index
        if (previous := self._attempts.get(key)) is not None and not has_failed(previous[1]):
            return previous
        plan = requested if previous else replace(requested, attempt_number=0)
        own_nodes = self._checkers.ranked_regions.get(self._checkers.get_region(node_index), ())
        if node_index in own_nodes and plan.attempt_number < FULL_ATTEMPT_COUNT:
            plan = replace(plan, node_indices=own_nodes)
        self._attempts = {
            item: value for item, value in self._attempts.items() if item.round_number >= key.round_number
        }
        self._attempts[key] = plan, start_task(self._get_ending(plan))
        return self._attempts[key]

    async def _get_ending(self, plan: Plan) -> tuple[RoundEnding, bool]:
        return await self._endings.get_result(plan, partial(self._compute_ending, plan))

    async def _compute_in_thread(self, subject: str, function: Callable[[], T]) -> T:
        is_repeated = self._checkers.region_count == 1
        return await asyncio.to_thread(partial(compute_twice, subject, function) if is_repeated else function)

    async def _list_attempts(self, sealed: SealedRound) -> list[RefusedAttempt]:
        await self._seals.wait_for_close(sealed.state)
        attempts = await self._ledger.list_attempts(sealed.state.round_number)
        return _add_unsaved_slots(attempts, [slot for slot in sealed.active.table.slots.values() if not slot.is_saved])

    async def _list_late_audits(self, sealed: SealedRound, standings: Mapping[str, Standing]) -> tuple[str, ...]:
        await self._seals.wait_for_close(sealed.state)
        return await self._ledger.list_late_audits(sealed.state.round_number, standings, sealed.submissions)

    async def _compute_ending(self, plan: Plan) -> tuple[RoundEnding, bool]:
        """Also return whether this node has stored every blob that the ending names."""
        sealed, times = await self._seals.read_sealed_round(plan.round_number), StageTimes()
        reach_crash_point(CrashPoint.AFTER_ROUND_SEALED)
        active, state, submissions, accepted = sealed
        roster, slots = await self._records.get_roster(active.record.roster), active.table.slots
        if active.record.anchor_hash:
            submissions = await mark_unconfirmed_refusals(self._runtime, self._ledger, roster, slots, submissions)
        context, gates = active.accumulator.context, active.config.gates
        store = _RoundBlobs(self._runtime.blobs, active.record)
        rules = get_round_format(active.record.version).combining
        verdicts = {submission.participant: submission.verdict for submission in submissions}
        attempts_task = start_task(self._list_attempts(sealed))
        review_deltas = partial(rules.review_deltas, gates, context.record.get_history(), verdicts)
        review_task = start_task(self._compute_in_thread(f"the review of round {plan.round_number}", review_deltas))
        standings = await self._records.get_standings(state)
        late_audits_task = start_task(self._list_late_audits(sealed, standings))
        if (shortfall := find_quorum_shortfall(verdicts.values(), active.record.quorum)) is not None:
            combination = Combination(None, shortfall)
        else:
            combination = await self._combine_round(sealed, plan, store, times)
        deltas_review = await times.measure_stage("review_s", review_task)
        attempts = await times.measure_stage("attempts_s", attempts_task)
        late_audits = await late_audits_task
        salt = self._runtime.keys.get_data_key(plan.key_version).derive_bytes(
            "report salt", encode_message(state.secret)
        )

        def review_result() -> RoundReview | UnsetType:
            review = rules.review_result(gates, deltas_review, verdicts, combination.metrics)
            update = combination.revision.update if combination.revision else None
            omitted_sites = active.fills.list_omitted_sites(plan.lost_sites)
            return context.review_shares(review, accepted, update, combination.metrics, omitted_sites, roster)

        def encode_report() -> tuple[bytes, RoundEnding]:
            arguments = standings, submissions, attempts, combination, review_result(), salt.hex(), late_audits
            return build_ending(build_report(state, context.record, *arguments), state.head)

        async def store_report() -> RoundEnding:
            report, ending = await self._compute_in_thread(f"the report of round {plan.round_number}", encode_report)
            await store.store_blob(BlobKind.RECORD, report)
            return ending

        ending = await times.measure_stage("report_s", store_report())
        logger.info("result_stored", round=plan.round_number, nodes=plan.node_indices, **times.summarize())
        return ending, store.is_stored

    async def _combine_round(
        self, sealed: SealedRound, plan: Plan, store: _RoundBlobs, times: StageTimes
    ) -> Combination:
        active, accepted = sealed.active, sealed.accepted
        context = active.accumulator.context
        update, checksums = await times.measure_stage("reduction_s", self._reducer.compute_update(sealed, plan))
        self._offer_update(plan.round_number, update)
        await active.fills.clear_sum()  # The new weights take its memory. A later plan adds the fills again.
        async with AsyncExitStack() as reservation:
            await reservation.enter_async_context(active.accumulator.reserve_memory(RESULT_BYTES_PER_WEIGHT))
            output = np.frombuffer(allocate_buffer(context.base_weights.nbytes), np.int32)
            try:
                applied = await times.measure_stage(
                    "apply_s", asyncio.to_thread(context.apply_revision, update, checksums, accepted, output)
                )
            except IntegrityError:
                # Some node's sum has a torn or repeated addition. Every node of the plan gets here, and rebuilds it.
                await reservation.aclose()  # The holder of the sum's lock may be waiting for memory.
                await active.accumulator.clear_sum()
                raise
            # The blobs are stored while the weights are validated. Any that the report does not name are collected.
            with self._reducer.handle_local_failure():
                validation = asyncio.to_thread(context.validate_revision, applied, accepted)
                finished, blobs = await asyncio.gather(
                    times.measure_stage("validation_s", validation),
                    times.measure_stage("storage_s", store.store_revision(update, output)),
                )
                final_update, (weights, metrics, skip, is_new_best) = await asyncio.to_thread(
                    context.halve_update, update, finished, accepted
                )
            if final_update is not update:
                blobs = await store.store_revision(final_update, weights)
        logger.info("revision_stored", round=plan.round_number)
        reach_crash_point(CrashPoint.AFTER_REVISION_STORED)
        rules = get_round_format(active.record.version).records
        revision = None if skip else rules.build_revision(active.record, accepted, *blobs)
        return Combination(revision, skip, metrics, is_new_best)
