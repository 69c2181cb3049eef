"""One node's part in the striped reduction of the partial sums.

The i-th node of a plan collects stripe i of every partial sum and turns it into stripe i of the update. Every node
then collects the whole update, applies it and stores the revision. No node moves more bytes than any other.
"""

import asyncio
import time
from collections.abc import Sequence
from functools import partial

import numpy as np
import structlog
from aiohttp import web
from numpy.typing import NDArray

from coframe.aggregation.partial_sum import Stripe
from coframe.concurrency.tasks import TaskCache
from coframe.node.control import ControlClient, Handler
from coframe.node.http_buffers import build_reply, receive_buffer, send_buffer
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import Bytes, Count, Message, decode_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.gate_config import RoundMetrics
from coframe.protocol.rounds import Refusal, Revision, Submission
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.buffers import allocate_buffer
from coframe.storage.crash_points import CrashPoint, reach_crash_point

CONTRIBUTORS_PATH = "/contributors"
ADJUST_PATH = "/adjust"
SUM_STRIPE_PATH = "/sum-stripe"
UPDATE_STRIPE_PATH = "/update-stripe"
REVISION_PATH = "/revision"
CHECKSUM_HEADER = "Coframe-Checksum"

logger = structlog.get_logger()


class Plan(Message, frozen=True):
    """Which node sums which accepted deltas."""

    attempt_id: str
    round_number: Count
    node_indices: list[int]
    participants: list[list[str]]  # For each of node_indices.

    @property
    def scope(self) -> set[str]:
        return {participant for share in self.participants for participant in share}


class Combination(Message, frozen=True):
    """What the revision function returned. A node sends it only after it has stored the revision durably."""

    revision: Revision | None
    skip: Refusal | None
    metrics: RoundMetrics | None
    is_new_best: bool


def select_accepted(submissions: Sequence[Submission]) -> list[Submission]:
    return [submission for submission in submissions if submission.verdict.refusal is None]


class Reducer:
    def __init__(self, node_index: int, blobs: BlobStore, control: ControlClient, follower: RoundFollower) -> None:
        self._node_index = node_index
        self._blobs = blobs
        self._control = control
        self._follower = follower
        # These outlive the round, so that a slower node can finish after the revision is published.
        self._update_stripes: TaskCache[str, tuple[Bytes, int]] = TaskCache(1)
        self._combinations: TaskCache[str, Combination] = TaskCache(1)

    def get_routes(self) -> dict[str, Handler]:
        return {
            CONTRIBUTORS_PATH: self._handle_contributors,
            ADJUST_PATH: self._handle_adjust,
            SUM_STRIPE_PATH + "/{node_index}": self._handle_sum_stripe,
            UPDATE_STRIPE_PATH: self._handle_update_stripe,
            REVISION_PATH: self._handle_revision,
        }

    async def _handle_contributors(self, request: web.Request) -> web.StreamResponse:
        active = await self._follower.wait_for_round((await _read_plan(request)).round_number)
        return build_reply(await active.accumulator.list_contributors())

    async def _handle_adjust(self, request: web.Request) -> web.StreamResponse:
        plan = await _read_plan(request)
        active = await self._follower.wait_for_round(plan.round_number)
        await active.accumulator.adjust_sum(await self._read_share(active, plan), plan.scope)
        return build_reply(True)

    async def _handle_sum_stripe(self, request: web.Request) -> web.StreamResponse:
        data = await self._export_sum_stripe(await _read_plan(request), int(request.match_info["node_index"]))
        return await send_buffer(request, data)

    async def _handle_update_stripe(self, request: web.Request) -> web.StreamResponse:
        data, checksum = await self._get_update_stripe(await _read_plan(request), self._node_index)
        return await send_buffer(request, data, {CHECKSUM_HEADER: str(checksum)})

    async def _handle_revision(self, request: web.Request) -> web.StreamResponse:
        plan = await _read_plan(request)
        return build_reply(await self._combinations.get_result(plan.attempt_id, partial(self._combine_round, plan)))

    async def _get_sealed_round(self, plan: Plan) -> tuple[ActiveRound, list[Submission]]:
        active = await self._follower.wait_for_round(plan.round_number)
        return active, select_accepted(await active.table.read_sealed_submissions())

    async def _read_share(self, active: ActiveRound, plan: Plan) -> Sequence[Submission]:
        return await active.table.read_submissions(plan.participants[plan.node_indices.index(self._node_index)])

    async def _export_sum_stripe(self, plan: Plan, destination_index: int) -> Bytes:
        active, _ = await self._get_sealed_round(plan)
        share = await self._read_share(active, plan)
        return await active.accumulator.export_stripe(share, plan.scope, _get_stripe(active, plan, destination_index))

    async def _get_sum_stripe(self, plan: Plan, source_index: int) -> Bytes:
        if source_index == self._node_index:
            return await self._export_sum_stripe(plan, self._node_index)
        async with self._control.open_reply(source_index, f"{SUM_STRIPE_PATH}/{self._node_index}", plan) as response:
            return await receive_buffer(response)

    async def _get_update_stripe(self, plan: Plan, source_index: int) -> tuple[Bytes, int]:
        if source_index == self._node_index:
            return await self._update_stripes.get_result(plan.attempt_id, partial(self._combine_stripe, plan))
        async with self._control.open_reply(source_index, UPDATE_STRIPE_PATH, plan) as response:
            return await receive_buffer(response), int(response.headers[CHECKSUM_HEADER])

    async def _combine_stripe(self, plan: Plan) -> tuple[Bytes, int]:
        active, accepted = await self._get_sealed_round(plan)
        # Each node starts with a different source, and its own export is last, so all links are busy at once.
        sources = sorted(plan.node_indices, key=lambda index: (index <= self._node_index, index))
        exports = await asyncio.gather(*(self._get_sum_stripe(plan, index) for index in sources))
        stripe = _get_stripe(active, plan, self._node_index)
        result = await asyncio.to_thread(active.accumulator.context.combine_stripe, stripe, exports, accepted)
        reach_crash_point(CrashPoint.AFTER_STRIPE_COMBINED)
        return result

    async def _combine_round(self, plan: Plan) -> Combination:
        active, accepted = await self._get_sealed_round(plan)
        context, started_at = active.accumulator.context, time.monotonic()
        stripes = await asyncio.gather(*(self._get_update_stripe(plan, index) for index in plan.node_indices))
        update, checksums = b"".join(data for data, _ in stripes), [checksum for _, checksum in stripes]
        exchanged_at = time.monotonic()
        output = np.frombuffer(allocate_buffer(context.base_weights.nbytes), np.int32)
        try:
            applied = await asyncio.to_thread(context.apply_revision, update, checksums, accepted, output)
        except IntegrityError:
            # Some node's sum has a torn or repeated addition. Every node gets here, and rebuilds its sum.
            await active.accumulator.clear_sum()
            raise
        # The blobs are stored while the weights are validated. Any that the report does not name are collected.
        finished, blobs = await asyncio.gather(
            asyncio.to_thread(context.validate_revision, applied, accepted), self._store_revision(plan, update, output)
        )
        final_update, (weights, metrics, skip, is_new_best) = await asyncio.to_thread(
            context.shorten_revision, update, finished, accepted
        )
        if final_update is not update:
            blobs = await self._store_revision(plan, final_update, weights)
        reach_crash_point(CrashPoint.AFTER_REVISION_STORED)
        logger.info(
            "revision_stored",
            round=plan.round_number,
            exchange_s=round(exchanged_at - started_at, 3),
            duration_s=round(time.monotonic() - started_at, 3),
        )
        revision = None if skip else context.build_revision(accepted, *blobs)
        return Combination(revision, skip, metrics, is_new_best)

    async def _store_revision(self, plan: Plan, update: Bytes, weights: NDArray[np.int32]) -> Sequence[BlobRef]:
        store_blob = partial(self._blobs.put_local, BlobKind.REVISION, plan.round_number)
        return await asyncio.gather(store_blob(update), store_blob(weights.data.cast("B")))


def _get_stripe(active: ActiveRound, plan: Plan, node_index: int) -> Stripe:
    return active.accumulator.context.split_stripes(len(plan.node_indices))[plan.node_indices.index(node_index)]


async def _read_plan(request: web.Request) -> Plan:
    return decode_message(await request.read(), Plan)
