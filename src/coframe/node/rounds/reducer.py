"""The striped reduction of the partial sums of one region's nodes. No sum leaves its region.

The i-th node of a plan collects stripe i of every partial sum and turns it into stripe i of the update. Every node
then collects the whole update. A plan of one node uses no network.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple, NoReturn, TypeVar

import structlog
from aiohttp import ClientResponse, web
from xxhash import xxh3_64_hexdigest

from coframe.aggregation.input_checksum import ChangedInputError
from coframe.aggregation.partial_sum import Stripe
from coframe.concurrency.core_groups import repeat_on_other_cores
from coframe.concurrency.tasks import TaskCache, run_until_first, start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient, Handler
from coframe.node.http_buffers import receive_buffer, send_buffer
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.seal import SealedRound, SealReader
from coframe.node.rounds.stage_times import StageTimes
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Bytes, Count, Message, decode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.storage.crash_points import CrashPoint, InjectedFault, is_fault_injected, reach_crash_point

SUM_STRIPE_PATH = "/sum-stripe"
UPDATE_STRIPE_PATH = "/update-stripe"
CHECKSUM_HEADER = "Coframe-Checksum"
DIGEST_HEADER = "Coframe-Stripe-Digest"
REBUILT_WEIGHTS_PER_S = 400e6  # By one node that fetches deltas and adds them to its sum.
CACHED_PLAN_COUNT = 2

T = TypeVar("T")
logger = structlog.get_logger()


class Plan(Message, frozen=True):
    """Which nodes of one region compute a round's result together. Requests with equal plans share one computation."""

    round_number: Count
    node_indices: tuple[Count, ...]
    key_version: Count  # Of the data key from which the report's salt derives.
    lost_sites: tuple[str, ...] = ()  # No node can read their reference deltas.
    attempt_number: Count = 0  # A failed attempt may have left a wrong stripe in a cache.


class UpdateStripe(NamedTuple):
    data: Bytes
    sum_checksum: int  # Of the sums that ``data`` encodes.
    digest: str  # The XXH3 of ``data`` when it was encoded.


def join_update_stripes(node_indices: Sequence[int], stripes: Sequence[UpdateStripe]) -> bytes:
    """Each digest is checked on the joined bytes, which are those that the node applies and stores."""
    update, offset = b"".join(stripe.data for stripe in stripes), 0
    for node_index, stripe in zip(node_indices, stripes, strict=True):
        digest = xxh3_64_hexdigest(memoryview(update)[offset : offset + len(stripe.data)])
        if digest != stripe.digest:
            raise IntegrityError(f"the update stripe of node {node_index} has XXH3 {digest}, expected {stripe.digest}")
        offset += len(stripe.data)
    return update


def estimate_rebuild_time(active: ActiveRound, node_count: int) -> float:
    """Return the seconds in which ``node_count`` nodes with empty sums add the round's deltas."""
    delta_count = active.table.accepted_count / max(1, node_count)
    return delta_count * active.accumulator.partial_sum.parameter_count / REBUILT_WEIGHTS_PER_S


def compute_twice(subject: str, function: Callable[[], T]) -> T:
    """Replace the second region's check in a pool of one region. It misses an error that all cores repeat."""
    first, second = repeat_on_other_cores(function)
    if first != second:
        raise IntegrityError(f"two computations of {subject} differ; test this machine's memory")
    return first


def list_omitted_sites(sealed: SealedRound, plan: Plan) -> list[str]:
    """Return the sites whose reference deltas the round omits."""
    return sorted({*sealed.removed_sites, *plan.lost_sites})


class Reducer:
    def __init__(
        self, runtime: NodeRuntime, peers: Peers, checkers: CheckerSelection, control: ControlClient, seals: SealReader
    ) -> None:
        self._checkers = checkers
        self._runtime = runtime
        self._peers = peers
        self._node_index = peers.node_index
        self._control = control
        self._seals = seals
        # These outlive the round, so that a slower node can finish after the revision is published.
        self._update_stripes: TaskCache[Plan, UpdateStripe] = TaskCache(CACHED_PLAN_COUNT)
        self._input_errors: asyncio.Queue[IntegrityError] = asyncio.Queue()
        self._received_at = -math.inf  # The last chunk of any stripe.

    def get_routes(self) -> dict[str, Handler]:
        return {
            SUM_STRIPE_PATH + "/{node_index}": self._handle_sum_stripe,
            UPDATE_STRIPE_PATH: self._handle_update_stripe,
        }

    async def read_plan(self, request: web.Request) -> Plan:
        """Refuse a plan with another region's node, whose wrong stripe this node would sign for its own region."""
        plan, region = decode_message(await request.read(), Plan), self._checkers.get_region(self._node_index)
        expected = {index for index in plan.node_indices if self._checkers.get_region(index) == region}
        if plan.node_indices != tuple(sorted(expected | {self._node_index})):
            raise UnavailableError(
                f"the plan has nodes {plan.node_indices}, expected nodes of region {region!r} with {self._node_index}"
            )
        return plan

    async def raise_input_error(self) -> NoReturn:
        """End the core worker once the round's inputs are damaged in its memory. Its restart loads them again."""
        raise await self._input_errors.get()

    @contextmanager
    def handle_local_failure(self) -> Iterator[None]:
        """A plan needs each of its nodes, so one that lacks memory or threads names itself, and the next has none."""
        try:
            yield
        except ChangedInputError as error:
            self._input_errors.put_nowait(error)
            raise
        except CoframeError:
            raise
        except Exception as error:
            logger.exception("reduction_failed")
            self._peers.record_lag(self._node_index)
            raise UnavailableError(f"node {self._node_index} cannot compute the round's result: {error!r}") from error

    async def compute_update(self, active: ActiveRound, plan: Plan) -> tuple[bytes, list[int]]:
        """Return the update, and the checksum of the sums of each stripe."""
        stripes = await self._collect_stripes(active, plan, self._get_update_stripe)
        return join_update_stripes(plan.node_indices, stripes), [stripe.sum_checksum for stripe in stripes]

    async def _handle_sum_stripe(self, request: web.Request) -> web.StreamResponse:
        data = await self._export_sum_stripe(await self.read_plan(request), int(request.match_info["node_index"]))
        return await send_buffer(request, data)

    async def _handle_update_stripe(self, request: web.Request) -> web.StreamResponse:
        stripe = await self._get_update_stripe(await self.read_plan(request), self._node_index)
        headers = {CHECKSUM_HEADER: str(stripe.sum_checksum), DIGEST_HEADER: stripe.digest}
        return await send_buffer(request, stripe.data, headers)

    async def _collect_stripes(
        self, active: ActiveRound, plan: Plan, get_stripe: Callable[[Plan, int], Awaitable[T]]
    ) -> list[T]:
        """Return a stripe from each node of ``plan``. Raises once another node is lost, lags or sends nothing."""
        if len(plan.node_indices) == 1:
            return [await get_stripe(plan, self._node_index)]

        async def collect_stripe(index: int) -> T:
            return await run_until_first(get_stripe(plan, index), self._peers.wait_for_loss(index))

        async def collect_stripes() -> list[T]:
            return await asyncio.gather(*(tasks[index] for index in plan.node_indices))

        # Each node starts with a different source, and its own stripe is last, so all links are busy at once.
        sources = sorted(plan.node_indices, key=lambda index: (index <= self._node_index, index))
        tasks = {index: start_task(collect_stripe(index)) for index in sources}
        rebuild_s = estimate_rebuild_time(active, len(tasks))
        detector = start_task(self._peers.detect_lag(tasks, rebuild_s / (len(tasks) - 1)))
        timeout_s = (1 + plan.attempt_number) * (active.timer.budget.publication_ms / 1000 + rebuild_s)
        try:
            return await run_until_first(collect_stripes(), self._raise_after_silence(plan, timeout_s))
        finally:
            for task in (detector, *tasks.values()):
                task.cancel()

    async def _raise_after_silence(self, plan: Plan, timeout_s: float) -> NoReturn:
        """A slow transfer continues, since a second attempt would share its links."""
        started_at = time.monotonic()
        while time.monotonic() < max(started_at, self._received_at) + timeout_s:
            await asyncio.sleep(FAILURE_TIMEOUT_S)
        raise UnavailableError(f"nodes {plan.node_indices} have sent no part of a stripe for {timeout_s:.1f} s")

    async def _export_sum_stripe(self, plan: Plan, destination_index: int) -> Bytes:
        active, _, _, accepted, _ = await self._seals.read_sealed_round(plan.round_number)
        share = [
            submission
            for submission in accepted
            if select_evaluator(active.table.slots[submission.participant], plan.node_indices) == self._node_index
        ]
        with self.handle_local_failure():
            return await active.accumulator.export_stripe(share, _get_stripe(active, plan, destination_index))

    async def _get_sum_stripe(self, plan: Plan, source_index: int) -> Bytes:
        if source_index == self._node_index:
            return await self._export_sum_stripe(plan, self._node_index)
        async with self._control.open_reply(source_index, f"{SUM_STRIPE_PATH}/{self._node_index}", plan) as response:
            return await self._receive_stripe(response)

    async def _get_update_stripe(self, plan: Plan, source_index: int) -> UpdateStripe:
        if source_index == self._node_index:
            return await self._update_stripes.get_result(plan, partial(self._combine_stripe, plan))
        async with self._control.open_reply(source_index, UPDATE_STRIPE_PATH, plan) as response:
            data, headers = await self._receive_stripe(response), response.headers
        return UpdateStripe(data, int(headers[CHECKSUM_HEADER]), headers[DIGEST_HEADER])

    async def _receive_stripe(self, response: ClientResponse) -> Bytes:
        def record_chunk() -> None:
            self._received_at = time.monotonic()

        return await receive_buffer(response, record_chunk)

    async def _combine_stripe(self, plan: Plan) -> UpdateStripe:
        sealed, times = await self._seals.read_sealed_round(plan.round_number), StageTimes()
        active, accepted = sealed.active, sealed.accepted
        context, fill_reader = active.accumulator.context, active.accumulator.fill_reader
        is_repeated = self._checkers.region_count == 1
        if plan.lost_sites and not set(plan.lost_sites) <= set(await fill_reader.find_lost_sites(accepted)):
            raise UnavailableError(f"node {self._node_index} can read a reference delta that the plan omits")
        sum_fills = fill_reader.sum_fills(accepted, list_omitted_sites(sealed, plan), is_repeated)
        fill_task = start_task(times.measure_stage("fills_s", sum_fills))
        try:
            exports = await times.measure_stage("exchange_s", self._collect_stripes(active, plan, self._get_sum_stripe))
            with self.handle_local_failure():
                fills = await fill_task
        finally:
            fill_task.cancel()
        if is_fault_injected(InjectedFault.WRONG_SUM):
            fills = fills or context.create_partial_sum()
            fills.inject_error()
        capped = context.list_capped_deltas(accepted)
        payloads = await asyncio.gather(*(self._runtime.blobs.get(item.payload) for item in capped))

        def encode_stripe() -> UpdateStripe:
            stripe = _get_stripe(active, plan, self._node_index)
            data, checksum = context.combine_stripe(stripe, exports, accepted, payloads, fills)
            return UpdateStripe(data, checksum, xxh3_64_hexdigest(data))

        def encode_stripe_twice() -> UpdateStripe:
            stripe = compute_twice(f"the stripe of node {self._node_index}", encode_stripe)
            try:
                context.verify_inputs()
            except IntegrityError as error:
                raise ChangedInputError(f"an input of the update has changed in memory: {error}") from error
            return stripe

        with self.handle_local_failure():
            encoding = asyncio.to_thread(encode_stripe_twice if is_repeated else encode_stripe)
            result = await times.measure_stage("encoding_s", encoding)
        logger.info("stripe_combined", round=plan.round_number, sum_bytes=sum(map(len, exports)), **times.summarize())
        reach_crash_point(CrashPoint.AFTER_STRIPE_COMBINED)
        return result


def _get_stripe(active: ActiveRound, plan: Plan, node_index: int) -> Stripe:
    return active.accumulator.context.split_stripes(len(plan.node_indices))[plan.node_indices.index(node_index)]
