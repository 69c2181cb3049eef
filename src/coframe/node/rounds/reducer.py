"""One node's part in the striped reduction of the partial sums.

The i-th node of a plan collects stripe i of every partial sum and turns it into stripe i of the update. Every node
then collects the whole update, applies it and stores the revision. No node moves more bytes than any other.
Each node also encodes the preceding node's stripe, and sends the digest with its own, so two nodes compute each stripe.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import NamedTuple, NoReturn, TypeVar

import numpy as np
import structlog
from aiohttp import ClientResponse, web
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

from coframe.aggregation.input_checksum import ChangedInputError
from coframe.aggregation.partial_sum import Stripe
from coframe.concurrency.core_groups import repeat_on_other_cores
from coframe.concurrency.tasks import TaskCache, run_until_first, start_task
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S
from coframe.formats import get_round_format
from coframe.node.control import ControlClient, Handler
from coframe.node.http_buffers import build_reply, receive_buffer, send_buffer
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.rounds.ending import Combination
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.stage_times import StageTimes
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Count, Message, decode_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError, UnavailableError
from coframe.protocol.rounds import Submission
from coframe.storage.blobs import BlobStore
from coframe.storage.crash_points import CrashPoint, reach_crash_point

CONTRIBUTORS_PATH = "/contributors"
ADJUST_PATH = "/adjust"
SUM_STRIPE_PATH = "/sum-stripe"
UPDATE_STRIPE_PATH = "/update-stripe"
REVISION_PATH = "/revision"
CHECKSUM_HEADER = "Coframe-Checksum"
DIGEST_HEADER = "Coframe-Stripe-Digest"
PRECEDING_DIGEST_HEADER = "Coframe-Preceding-Stripe-Digest"  # Likewise.
REBUILT_WEIGHTS_PER_S = 400e6  # By one node that fetches deltas and adds them to its sum.

T = TypeVar("T")
logger = structlog.get_logger()


class Plan(Message, frozen=True):
    """Which node sums which accepted deltas."""

    attempt_id: str
    round_number: Count
    node_indices: list[int]
    participants: list[list[str]]  # For each of node_indices.
    omitted_sites: tuple[str, ...] = ()  # The round omits their reference deltas.

    @property
    def scope(self) -> set[str]:
        return {participant for share in self.participants for participant in share}


class UpdateStripe(NamedTuple):
    """Every node applies the same stripe, so no majority would outvote a damaged one."""

    data: Bytes
    sum_checksum: int  # Of the sums that ``data`` encodes.
    digest: str  # The XXH3 of ``data`` when it was encoded.
    preceding_digest: str | None = None  # The same node's result for the preceding stripe of the plan, cyclically.


def join_update_stripes(node_indices: Sequence[int], stripes: Sequence[UpdateStripe]) -> bytes:
    """Each digest is checked on the joined bytes, which are those that the node applies and stores."""
    update, offset = b"".join(stripe.data for stripe in stripes), 0
    for node_index, stripe in zip(node_indices, stripes, strict=True):
        digest = xxh3_64_hexdigest(memoryview(update)[offset : offset + len(stripe.data)])
        if digest != stripe.digest:
            raise IntegrityError(f"the update stripe of node {node_index} has XXH3 {digest}, expected {stripe.digest}")
        offset += len(stripe.data)
    return update


def compare_stripe_digests(node_indices: Sequence[int], stripes: Sequence[UpdateStripe]) -> None:
    """Either node can be the faulty one. The director's later attempts leave out each minority in turn."""
    for index, stripe in enumerate(stripes):
        if stripe.preceding_digest not in (None, digest := stripes[index - 1].digest):
            raise IntegrityError(
                f"nodes {node_indices[index - 1]} and {node_indices[index]} encoded one stripe differently: XXH3 "
                f"{digest} and {stripe.preceding_digest}; test the processors and memory of both machines"
            )


def estimate_rebuild_time(active: ActiveRound, node_count: int) -> float:
    """Return the seconds that leaving out one node would cost. Waiting that long first at most doubles the loss."""
    delta_count = active.table.accepted_count / max(1, node_count * (node_count - 1))
    return delta_count * active.accumulator.partial_sum.parameter_count / REBUILT_WEIGHTS_PER_S


class Reducer:
    def __init__(self, peers: Peers, blobs: BlobStore, control: ControlClient, follower: RoundFollower) -> None:
        self._peers = peers
        self._node_index = peers.node_index
        self._blobs = blobs
        self._control = control
        self._follower = follower
        self._accepted: TaskCache[str, Sequence[Submission]] = TaskCache(1)
        # These outlive the round, so that a slower node can finish after the revision is published.
        self._update_stripes: TaskCache[str, UpdateStripe] = TaskCache(1)
        self._combinations: TaskCache[str, Combination] = TaskCache(1)
        self._input_errors: asyncio.Queue[IntegrityError] = asyncio.Queue()
        self.slow_stripe_progress_at = -math.inf  # The last chunk of a stripe that has taken over ``FAILOVER_S``.
        self._advancing: tuple[Plan | None, float] = None, -math.inf  # The same for ``HEARTBEAT_INTERVAL_S``.

    def get_advancing_plan(self) -> Plan | None:
        """Return the plan whose stripes this node is still receiving, if there is one."""
        plan, received_at = self._advancing
        return plan if time.monotonic() - received_at < FAILURE_TIMEOUT_S else None

    async def raise_input_error(self) -> NoReturn:
        """End the core worker once the round's inputs are damaged in its memory. Its restart loads them again."""
        raise await self._input_errors.get()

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
        stripe = await self._get_update_stripe(await _read_plan(request), self._node_index)
        headers = {CHECKSUM_HEADER: str(stripe.sum_checksum), DIGEST_HEADER: stripe.digest}
        if stripe.preceding_digest is not None:
            headers[PRECEDING_DIGEST_HEADER] = stripe.preceding_digest
        return await send_buffer(request, stripe.data, headers)

    async def _handle_revision(self, request: web.Request) -> web.StreamResponse:
        plan = await _read_plan(request)
        return build_reply(await self._combinations.get_result(plan.attempt_id, partial(self._combine_round, plan)))

    async def _get_sealed_round(self, plan: Plan) -> tuple[ActiveRound, Sequence[Submission]]:
        """The publisher has read the sealed round, so its plan names exactly the accepted deltas."""
        active = await self._follower.wait_for_round(plan.round_number)
        accepted = await self._accepted.get_result(
            plan.attempt_id, lambda: active.table.read_submissions(sorted(plan.scope))
        )
        return active, accepted

    async def _collect_stripes(
        self, active: ActiveRound, plan: Plan, get_stripe: Callable[[Plan, int], Awaitable[T]]
    ) -> list[T]:
        """Return a stripe from each node of ``plan``. Raises once one is lost, or a majority finds that it lags."""

        async def collect_stripe(index: int) -> T:
            return await run_until_first(get_stripe(plan, index), self._peers.wait_for_loss(index))

        # Each node starts with a different source, and its own stripe is last, so all links are busy at once.
        sources = sorted(plan.node_indices, key=lambda index: (index <= self._node_index, index))
        tasks = {index: start_task(collect_stripe(index)) for index in sources}
        detector = start_task(self._peers.detect_lag(tasks, estimate_rebuild_time(active, len(tasks))))
        try:
            return await asyncio.gather(*(tasks[index] for index in plan.node_indices))
        finally:
            for task in (detector, *tasks.values()):
                task.cancel()

    async def _read_share(self, active: ActiveRound, plan: Plan) -> Sequence[Submission]:
        return await active.table.read_submissions(plan.participants[plan.node_indices.index(self._node_index)])

    async def _export_sum_stripe(self, plan: Plan, destination_index: int) -> Bytes:
        active = await self._follower.wait_for_round(plan.round_number)
        share = await self._read_share(active, plan)
        with self._resign_after_failure():
            return await active.accumulator.export_stripe(share, _get_stripe(active, plan, destination_index))

    @contextmanager
    def _resign_after_failure(self) -> Iterator[None]:
        """A plan needs each of its nodes, so one that lacks memory or threads names itself, and the next has none."""
        try:
            yield
        except CoframeError:
            raise
        except Exception as error:
            logger.exception("reduction_failed")
            self._peers.record_lag(self._node_index)
            raise UnavailableError(f"node {self._node_index} cannot compute its stripe: {error!r}") from error

    @contextmanager
    def _report_changed_input(self) -> Iterator[None]:
        try:
            yield
        except ChangedInputError as error:
            self._input_errors.put_nowait(error)
            raise

    async def _get_sum_stripe(self, plan: Plan, source_index: int, owner_index: int) -> Bytes:
        if source_index == self._node_index:
            return await self._export_sum_stripe(plan, owner_index)
        async with self._control.open_reply(source_index, f"{SUM_STRIPE_PATH}/{owner_index}", plan) as response:
            return await self._receive_stripe(plan, response)

    async def _get_update_stripe(self, plan: Plan, source_index: int) -> UpdateStripe:
        if source_index == self._node_index:
            return await self._update_stripes.get_result(plan.attempt_id, partial(self._combine_stripe, plan))
        async with self._control.open_reply(source_index, UPDATE_STRIPE_PATH, plan) as response:
            data, headers = await self._receive_stripe(plan, response), response.headers
        digest = headers.get(DIGEST_HEADER) or xxh3_64_hexdigest(data)
        return UpdateStripe(data, int(headers[CHECKSUM_HEADER]), digest, headers.get(PRECEDING_DIGEST_HEADER))

    async def _receive_stripe(self, plan: Plan, response: ClientResponse) -> Bytes:
        started_at = time.monotonic()

        def record_chunk() -> None:
            if (now := time.monotonic()) - started_at > HEARTBEAT_INTERVAL_S:
                self._advancing = plan, now
            if now - started_at > FAILOVER_S:
                self.slow_stripe_progress_at = now

        return await receive_buffer(response, record_chunk)

    async def _combine_stripe(self, plan: Plan) -> UpdateStripe:
        active, accepted = await self._get_sealed_round(plan)
        preceding_index, times = plan.node_indices[plan.node_indices.index(self._node_index) - 1], StageTimes()
        owner_indices = list(dict.fromkeys((self._node_index, preceding_index)))

        async def get_sum_stripes(plan: Plan, source_index: int) -> dict[int, Bytes]:
            tasks = [start_task(self._get_sum_stripe(plan, source_index, index)) for index in owner_indices]
            try:
                return dict(zip(owner_indices, await asyncio.gather(*tasks), strict=True))
            finally:
                for task in tasks:
                    task.cancel()

        sum_fills = active.accumulator.fill_reader.sum_fills(accepted, plan.omitted_sites, len(plan.node_indices) == 1)
        fill_task = start_task(times.measure_stage("fills_s", sum_fills))
        try:
            replies = await times.measure_stage("exchange_s", self._collect_stripes(active, plan, get_sum_stripes))
            with self._resign_after_failure():
                fills = await fill_task
        finally:
            fill_task.cancel()
        exports = {index: [reply[index] for reply in replies] for index in owner_indices}
        capped = active.accumulator.context.list_capped_deltas(accepted)
        payloads = await asyncio.gather(*(self._blobs.get(item.commitment.message.payload) for item in capped))

        def encode_stripe(owner_index: int) -> UpdateStripe:
            stripe = _get_stripe(active, plan, owner_index)
            data, checksum = active.accumulator.context.combine_stripe(
                stripe, exports[owner_index], accepted, payloads, fills
            )
            return UpdateStripe(data, checksum, xxh3_64_hexdigest(data))

        def encode_stripes() -> UpdateStripe:
            """The node repeats its own stripe, because the plan may have no other node, or one of an older release."""
            first, second = repeat_on_other_cores(partial(encode_stripe, self._node_index))
            if preceding_index != self._node_index:
                first = first._replace(preceding_digest=encode_stripe(preceding_index).digest)
            try:
                active.accumulator.context.verify_inputs()
            except IntegrityError as error:
                raise ChangedInputError(f"an input of the update has changed in memory: {error}") from error
            if (first.digest, first.sum_checksum) != (second.digest, second.sum_checksum):
                raise IntegrityError(
                    f"two encodings of the stripe of node {self._node_index} differ: XXH3 {first.digest} and "
                    f"{second.digest}, sum checksums {first.sum_checksum} and {second.sum_checksum}"
                )
            return first

        with self._resign_after_failure(), self._report_changed_input():
            result = await times.measure_stage("encoding_s", asyncio.to_thread(encode_stripes))
        sum_bytes = sum(len(export) for reply in replies for export in reply.values())
        logger.info("stripe_combined", round=plan.round_number, sum_bytes=sum_bytes, **times.summarize())
        reach_crash_point(CrashPoint.AFTER_STRIPE_COMBINED)
        return result

    async def _combine_round(self, plan: Plan) -> Combination:
        active, accepted = await self._get_sealed_round(plan)
        context, times = active.accumulator.context, StageTimes()
        stripes = await times.measure_stage("exchange_s", self._collect_stripes(active, plan, self._get_update_stripe))
        update, checksums = join_update_stripes(plan.node_indices, stripes), [item.sum_checksum for item in stripes]
        output = np.frombuffer(allocate_buffer(context.base_weights.nbytes), np.int32)
        try:
            applied = await times.measure_stage(
                "apply_s", asyncio.to_thread(context.apply_revision, update, checksums, accepted, output)
            )
        except IntegrityError:
            # Some node's sum has a torn or repeated addition. Every node gets here, and rebuilds its sum.
            await active.accumulator.clear_sum()
            raise
        compare_stripe_digests(plan.node_indices, stripes)
        # The blobs are stored while the weights are validated. Any that the report does not name are collected.
        with self._report_changed_input():
            finished, blobs = await asyncio.gather(
                times.measure_stage("validation_s", asyncio.to_thread(context.validate_revision, applied, accepted)),
                times.measure_stage("storage_s", self._store_revision(plan, update, output)),
            )
            final_update, (weights, metrics, skip, is_new_best) = await asyncio.to_thread(
                context.halve_update, update, finished, accepted
            )
        if final_update is not update:
            blobs = await self._store_revision(plan, final_update, weights)
        reach_crash_point(CrashPoint.AFTER_REVISION_STORED)
        logger.info("revision_stored", round=plan.round_number, **times.summarize())
        rules = get_round_format(active.record.version).records
        revision = None if skip else rules.build_revision(active.record, accepted, *blobs)
        return Combination(revision, skip, metrics, is_new_best)

    async def _store_revision(self, plan: Plan, update: Bytes, weights: NDArray[np.int32]) -> Sequence[BlobRef]:
        store_blob = partial(self._blobs.put_local, BlobKind.REVISION, plan.round_number)

        async def store_blobs() -> Sequence[BlobRef]:
            return await asyncio.gather(store_blob(update), store_blob(weights.data.cast("B")))

        try:
            return await store_blobs()
        except RefusalError:
            if plan.round_number > self._peers.unstored_round_number:
                self._peers.unstored_round_number = plan.round_number
                start_task(self._retry_refused_write(plan.round_number, store_blobs))
            raise

    async def _retry_refused_write(self, round_number: int, store_blobs: Callable[[], Awaitable[object]]) -> None:
        """Withdraw this node's vote against itself once it has the revision. The attempts may wait for a hung node."""
        while True:
            await asyncio.sleep(FAILURE_TIMEOUT_S)
            if (active := self._follower.active) is None or active.record.round_number != round_number:
                return
            with suppress(RefusalError):
                await store_blobs()
                if self._peers.unstored_round_number == round_number:
                    self._peers.unstored_round_number = 0
                return


def _get_stripe(active: ActiveRound, plan: Plan, node_index: int) -> Stripe:
    return active.accumulator.context.split_stripes(len(plan.node_indices))[plan.node_indices.index(node_index)]


async def _read_plan(request: web.Request) -> Plan:
    return decode_message(await request.read(), Plan)
