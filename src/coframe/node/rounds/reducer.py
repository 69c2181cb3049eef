"""The striped reduction of the partial sums of one region's nodes. No sum leaves its region.

The i-th node of a plan collects stripe i of every partial sum and turns it into stripe i of the update. Every node
then collects the whole update. A plan of one node uses no network. In a pool of one region, which no second region
checks, each node also encodes the preceding node's stripe, and sends that digest with its own stripe.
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
from coframe.aggregation.partial_sum import CHECKSUM_MODULUS, PartialSum, Stripe
from coframe.concurrency.core_groups import repeat_on_other_cores
from coframe.concurrency.tasks import TaskCache, map_concurrently, run_until_first, start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import receive_buffer, send_buffer
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.fills import Fills
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.seal import SealedRound, SealReader
from coframe.node.rounds.stage_times import StageTimes
from coframe.node.rpc import Handler
from coframe.node.runtime import NodeRuntime
from coframe.protocol.encoding import Bytes, Count, Message, decode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.wrong_results import WrongResult
from coframe.storage.crash_points import CrashPoint, InjectedFault, is_fault_injected, reach_crash_point

SUM_STRIPE_PATH = "/sum-stripe"
UPDATE_STRIPE_PATH = "/update-stripe"
CHECKSUM_HEADER = "Coframe-Checksum"
DIGEST_HEADER = "Coframe-Stripe-Digest"
PRECEDING_DIGEST_HEADER = "Coframe-Preceding-Stripe-Digest"
REBUILT_WEIGHTS_PER_S = 400e6  # By one node that fetches deltas and adds them to its sum.
EXCHANGED_WEIGHTS_PER_S = 50e6  # By one node that exports, encodes and sends its stripes, on busy cores.
CACHED_PLAN_COUNT = 2
# A failed attempt makes every node rebuild a wrong sum, and a node that is out of resources name itself.
FULL_ATTEMPT_COUNT = 3

T = TypeVar("T")
logger = structlog.get_logger()


class Plan(Message, frozen=True):
    """Which nodes of one region compute a round's result together. Requests with equal plans share one computation."""

    round_number: Count
    node_indices: tuple[Count, ...]
    key_version: Count  # Of the data key from which the report's salt derives.
    lost_sites: tuple[str, ...] = ()  # A blob of their fills is proven absent, or exceeds the residual limit.
    attempt_number: Count = 0  # A failed attempt may have left a wrong stripe in a cache.


class UpdateStripe(NamedTuple):
    data: Bytes
    sum_checksum: int  # Of the sums that ``data`` encodes, less that of the node's part of the fills.
    digest: str  # The XXH3 of ``data`` when it was encoded.
    preceding_digest: str = ""  # Of the same node's encoding of the plan's preceding stripe, cyclically, if it has one.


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
    """Check a computation in a pool of one region. It misses an error that all cores repeat."""
    first, second = repeat_on_other_cores(function)
    if first != second:
        raise IntegrityError(f"two computations of {subject} differ; test this machine's memory")
    return first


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
        self._update_stripes: TaskCache[Plan, UpdateStripe] = TaskCache(CACHED_PLAN_COUNT, cancels_abandoned=True)
        self._running_plans: list[Plan] = []  # Those whose update this node is collecting for its own result.
        self.whole_sum_plan: Plan | None = None  # The newest that has used prefetched sums.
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

    async def compute_update(self, sealed: SealedRound, plan: Plan) -> tuple[bytes, list[int]]:
        """Return the update, and the checksum of the sums of each stripe."""
        active = sealed.active
        self._running_plans.append(plan)
        try:
            with active.accumulator.claim_sum():
                if exports := await active.sum_prefetcher.take_exports(plan.node_indices, sealed.accepted):
                    self.whole_sum_plan = plan
                    return await self._combine_whole_sums(sealed, plan, exports)
                stripes = await self._collect_stripes(active, plan, self._get_update_stripe)
        finally:
            self._running_plans.remove(plan)
        self._compare_encodings(plan, stripes)
        return join_update_stripes(plan.node_indices, stripes), [stripe.sum_checksum for stripe in stripes]

    async def _combine_whole_sums(
        self, sealed: SealedRound, plan: Plan, exports: Sequence[Bytes]
    ) -> tuple[bytes, list[int]]:
        """``exports`` are the sums of the plan's other nodes. The round has no fills."""
        await self._verify_lost_sites(sealed, plan)
        context, accepted, times = sealed.active.accumulator.context, sealed.accepted, StageTimes()
        (stripe,), error_sum = context.split_stripes(1), _create_error_sum(sealed.active)
        capped = context.list_capped_deltas(accepted)
        payloads = await asyncio.gather(*(self._runtime.blobs.get(item.payload) for item in capped))

        def encode_update(own_sum: PartialSum, _: Fills) -> tuple[Bytes, int]:
            return context.combine_stripe(stripe, [own_sum, *exports], accepted, payloads, error_sum)

        update, checksum = await times.measure_stage("encoding_s", self._read_sums(sealed, plan, encode_update))
        logger.info("stripe_combined", round=plan.round_number, sum_bytes=0, **times.summarize())
        reach_crash_point(CrashPoint.AFTER_STRIPE_COMBINED)
        return bytes(update), [checksum]

    async def _verify_lost_sites(self, sealed: SealedRound, plan: Plan) -> None:
        fills = sealed.active.fills
        if plan.lost_sites and not set(plan.lost_sites) <= set(await fills.find_lost_sites(sealed.accepted)):
            raise UnavailableError(f"node {self._node_index} has no proof that an omitted reference delta is lost")

    def _compare_encodings(self, plan: Plan, stripes: Sequence[UpdateStripe]) -> None:
        """Raise if two nodes encoded a stripe differently. Report a node that alone differs from two others."""
        pairs = {
            frozenset((plan.node_indices[index - 1], plan.node_indices[index]))
            for index, stripe in enumerate(stripes)
            if stripe.preceding_digest not in ("", stripes[index - 1].digest)
        }
        if len(pairs) == 2 and (common := frozenset.intersection(*pairs)):
            message = f"its stripes of the update differ from those of nodes {sorted(frozenset.union(*pairs) - common)}"
            self._checkers.report_wrong_result(WrongResult(min(common), plan.round_number, "revision", message))
        if pairs:
            raise IntegrityError(
                f"each of the node pairs {sorted(map(sorted, pairs))} encoded a stripe differently; "
                "test the processors and memory of these machines"
            )

    async def _handle_sum_stripe(self, request: web.Request) -> web.StreamResponse:
        plan = await self.read_plan(request)
        sealed = await self._seals.read_sealed_round(plan.round_number)
        stripe = _get_stripe(sealed.active, plan, int(request.match_info["node_index"]))
        data = await self._read_sums(sealed, plan, lambda own_sum, fills: own_sum.export_stripe(stripe, *fills.sums))
        return await send_buffer(request, data)

    async def _handle_update_stripe(self, request: web.Request) -> web.StreamResponse:
        stripe = await self._get_update_stripe(await self.read_plan(request), self._node_index)
        headers = {CHECKSUM_HEADER: str(stripe.sum_checksum), DIGEST_HEADER: stripe.digest}
        return await send_buffer(request, stripe.data, headers | {PRECEDING_DIGEST_HEADER: stripe.preceding_digest})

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
        exchange_s = active.accumulator.partial_sum.parameter_count / EXCHANGED_WEIGHTS_PER_S
        detector = start_task(self._peers.detect_lag(tasks, exchange_s + rebuild_s / (len(tasks) - 1)))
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

    async def _read_sums(self, sealed: SealedRound, plan: Plan, read: Callable[[PartialSum, Fills], T]) -> T:
        """Run ``read`` in a thread, on the sums of this node's deltas and fills under ``plan``."""
        active, _, _, accepted = sealed
        running = {item.node_indices for item in self._running_plans if item.round_number == plan.round_number}
        # In a pool of one region, the director alone selects the plans, and this node may get its request later.
        if running and plan.node_indices not in running and self._checkers.region_count > 1:
            raise UnavailableError(f"the plan has nodes {plan.node_indices}, but the sum is in use by {min(running)}")
        share = [
            submission
            for submission in accepted
            if select_evaluator(active.table.slots[submission.participant], plan.node_indices) == self._node_index
        ]
        with self.handle_local_failure():
            # Both sums may need blobs from other nodes, so they are completed at the same time.
            completion = start_task(active.accumulator.complete_sum(share))
            try:
                async with active.fills.hold_fills(accepted, plan.lost_sites, plan.node_indices) as fills:
                    await completion
                    return await active.accumulator.read_sum(share, lambda own_sum: read(own_sum, fills))
            finally:
                completion.cancel()

    async def _get_sum_stripes(
        self, sealed: SealedRound, owner_indices: Sequence[int], plan: Plan, source_index: int
    ) -> dict[int, Bytes]:
        """Return the stripe of each of ``owner_indices``. This node only completes its sums, to read them in place."""
        if source_index == self._node_index:
            return await self._read_sums(sealed, plan, lambda *_: {})

        async def fetch_stripe(owner_index: int) -> Bytes:
            async with self._control.open_reply(source_index, f"{SUM_STRIPE_PATH}/{owner_index}", plan) as response:
                return await self._receive_stripe(response)

        return dict(zip(owner_indices, await map_concurrently(fetch_stripe, owner_indices, 2), strict=True))

    async def _get_update_stripe(self, plan: Plan, source_index: int) -> UpdateStripe:
        if source_index == self._node_index:
            return await self._update_stripes.get_result(plan, partial(self._combine_stripe, plan))
        async with self._control.open_reply(source_index, UPDATE_STRIPE_PATH, plan) as response:
            data, headers = await self._receive_stripe(response), response.headers
        return UpdateStripe(
            data, int(headers[CHECKSUM_HEADER]), headers[DIGEST_HEADER], headers[PRECEDING_DIGEST_HEADER]
        )

    async def _receive_stripe(self, response: ClientResponse) -> Bytes:
        def record_chunk() -> None:
            self._received_at = time.monotonic()

        return await receive_buffer(response, record_chunk)

    async def _combine_stripe(self, plan: Plan) -> UpdateStripe:
        sealed, times = await self._seals.read_sealed_round(plan.round_number), StageTimes()
        active, accepted = sealed.active, sealed.accepted
        context, is_one_region = active.accumulator.context, self._checkers.region_count == 1
        await self._verify_lost_sites(sealed, plan)
        preceding_index = plan.node_indices[plan.node_indices.index(self._node_index) - 1]
        owner_indices = sorted({self._node_index, preceding_index}) if is_one_region else [self._node_index]
        error_sum = _create_error_sum(active)
        reads = [start_task(self._runtime.blobs.get(item.payload)) for item in context.list_capped_deltas(accepted)]
        exchange = self._collect_stripes(active, plan, partial(self._get_sum_stripes, sealed, owner_indices))
        exports = [reply for reply in await times.measure_stage("exchange_s", exchange) if reply]
        payloads = [await read for read in reads]

        def encode_stripe(own_sum: PartialSum, fills: Fills, owner_index: int = self._node_index) -> UpdateStripe:
            stripe = _get_stripe(active, plan, owner_index)
            sums = [own_sum, *fills.sums, *(reply[owner_index] for reply in exports)]
            data, checksum = context.combine_stripe(stripe, sums, accepted, payloads, error_sum)
            return UpdateStripe(data, (checksum - fills.checksum) % CHECKSUM_MODULUS, xxh3_64_hexdigest(data))

        def encode_and_check(own_sum: PartialSum, fills: Fills) -> UpdateStripe:
            encode = partial(encode_stripe, own_sum, fills)
            if preceding_index == self._node_index:
                result = compute_twice(f"the stripe of node {self._node_index}", encode)
            else:
                result = encode()._replace(preceding_digest=encode(preceding_index).digest)
            try:
                context.verify_inputs()
            except IntegrityError as error:
                raise ChangedInputError(f"an input of the update has changed in memory: {error}") from error
            return result

        encoding = self._read_sums(sealed, plan, encode_and_check if is_one_region else encode_stripe)
        result = await times.measure_stage("encoding_s", encoding)
        sum_bytes = sum(len(export) for reply in exports for export in reply.values())
        logger.info("stripe_combined", round=plan.round_number, sum_bytes=sum_bytes, **times.summarize())
        reach_crash_point(CrashPoint.AFTER_STRIPE_COMBINED)
        return result


def _create_error_sum(active: ActiveRound) -> PartialSum | None:
    if not is_fault_injected(InjectedFault.WRONG_SUM):
        return None
    error_sum = active.accumulator.context.create_partial_sum()
    error_sum.inject_error()
    return error_sum


def _get_stripe(active: ActiveRound, plan: Plan, node_index: int) -> Stripe:
    return active.accumulator.context.split_stripes(len(plan.node_indices))[plan.node_indices.index(node_index)]
