"""The flow of a site's submission: each body waits for its permit, is stored, and then advances the site's slot."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import lru_cache, partial
from weakref import WeakSet

import msgspec

from coframe.concurrency.tasks import start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, TICK_S
from coframe.formats import get_round_format
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.api.challenge_source import ChallengeSource
from coframe.node.api.interrupted_uploads import InterruptedUploads
from coframe.node.api.refusal_log import RefusalLog
from coframe.node.api.request_waits import count_node_wait, count_site_wait
from coframe.node.api.slots import SlotTransitions, UploadProgress, is_round_open
from coframe.node.api.transfer_monitor import is_node_failure
from coframe.node.control import ControlClient
from coframe.node.rate_limits import RequestPacer
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.answer_signatures import AnswerSignature
from coframe.protocol.api import Challenge, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.challenges import get_trailer_size
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Commitment, Receipt, Verdict
from coframe.protocol.signatures import Signed, Signer
from coframe.storage.blobs.ingest import SENDER_GRACE_S, BodyReader
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.blobs.scheduling import await_all
from coframe.storage.blobs.upload_scheduler import Permit, Priority, UploadScheduler
from coframe.storage.crash_points import CrashPoint, reach_crash_point

UPLOAD_LIMIT_FACTOR = 8  # One API worker takes this many times a payload's or an answer's size from one site.
# For one challenge, on one API worker. Each can leave pieces on the disks if the node fails. An honest site has one.
MAX_DISTINCT_ANSWER_COUNT = 4
# A node that is cut off cannot record a body, so it sends the site elsewhere without waiting.
MAX_CONTACT_AGE_S = 2 * FAILURE_TIMEOUT_S
MAX_INLINE_ANSWER_SIZE = 32 << 10
MAX_PERMIT_COUNT = 2 * (2 + EXCHANGE_COUNT)  # Twice what a round needs. A site's further permits come last.


class _ClosedRoundError(InterruptedTransferError):
    """The round closed during an upload."""


@dataclass
class _SiteState:
    """What one API worker remembers of one site during one round."""

    received_bytes: Counter[int | None] = field(default_factory=Counter)  # By exchange index. None is the payload.
    answers: defaultdict[int, set[BlobRef]] = field(default_factory=lambda: defaultdict(set))  # By exchange index.
    stored_answers: set[BlobRef] = field(default_factory=set)  # Their blobs are durable.
    permit_count: int = 0
    permits: WeakSet[Permit] = field(default_factory=WeakSet)
    reservation: Permit | None = None  # Made by a commitment, for the payload that follows it.
    answer_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    answer_request_count: int = 0

    def expire_reservation(self, permit: Permit) -> None:
        if self.reservation is permit and not permit.waiters:
            self.reservation = None
            permit.release()

    @contextmanager
    def refund_after_failure(self, exchange_index: int | None) -> Iterator["_ByteCount"]:
        """A request that the node fails counts toward none of the site's limits."""
        count = _ByteCount(self.received_bytes, exchange_index)
        try:
            yield count
        except (RefusalError, OSError) as error:
            if is_node_failure(error):
                self.received_bytes[exchange_index] -= count.request_bytes
                self.permit_count = max(0, self.permit_count - 1)
            raise


@dataclass
class _ByteCount:
    """One request's part of ``_SiteState.received_bytes``."""

    totals: Counter[int | None]
    exchange_index: int | None
    request_bytes: int = 0

    def add_bytes(self, participant: str, byte_count: int, size: int) -> None:
        self.request_bytes += byte_count
        self.totals[self.exchange_index] += byte_count
        if (total := self.totals[self.exchange_index]) > (limit := UPLOAD_LIMIT_FACTOR * size):
            raise RefusalError(Reason.UPLOAD_LIMIT, f"{participant!r} sent {total} bytes; the limit is {limit}")


class _SitePermit(Permit):
    """A site causes the wait itself if its permit is an excess one, or if it holds or awaits another."""

    def __init__(self, scheduler: UploadScheduler, priority: Priority, body_size: int, site: _SiteState) -> None:
        super().__init__(scheduler, priority, body_size)
        self._site_permits = site.permits
        site.permits.add(self)

    async def acquire(self) -> None:
        has_other = any(permit is not self and (permit.is_held or permit.waiters) for permit in self._site_permits)
        with count_site_wait() if has_other or self.priority is Priority.EXCESS_REQUEST else nullcontext():
            await super().acquire()


async def _read_body(body: RequestBody, buffer: memoryview, timeout_s: float) -> int:
    with count_site_wait():
        return await body.read_into(buffer, timeout_s)


async def _outlive_connection(
    work: Coroutine[object, None, tuple[RoundState, Slot]], body: RequestBody, body_size: int
) -> tuple[RoundState, Slot]:
    """A disconnect cancels the handler. ``work`` still stores the bytes that have arrived, and records a whole body."""
    task = start_task(work)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        body.is_disconnected = True
        if body_size and not body.received_size:
            task.cancel()
        await asyncio.wait([task])  # The request counts toward the site's limits until then.
        raise


@lru_cache(maxsize=1024)  # Each reply of an audit repeats the receipt.
def _sign_receipt(signer: Signer, receipt: Receipt) -> Signed[Receipt]:
    return signer.sign_message(receipt)


def _format_answer_upload_id(slot: Slot) -> str:
    """It omits the answer's hash, so that a node keeps at most one partial answer for each challenge."""
    return f"{hash_message(slot.commitment.message)}/{len(slot.answers)}"


class Admission:
    def __init__(
        self,
        runtime: NodeRuntime,
        ledger: Ledger,
        view: RoundView,
        records: Records,
        control: ControlClient | None = None,
    ) -> None:
        self.challenges = ChallengeSource(runtime, control)
        self.scheduler = UploadScheduler()
        self.pacer = RequestPacer()
        self.refusals = RefusalLog(ledger, view)
        self._slots = SlotTransitions(ledger, view, records, runtime.settings.node_index, self.challenges)
        self.interrupted_uploads = InterruptedUploads(view, self._slots, self.refusals)
        self._runtime = runtime
        self._view = view
        self._records = records
        self._sites_round = 0
        self._sites: dict[str, _SiteState] = {}
        self._upload_request_counts: Counter[str] = Counter()

    def count_payloads(self) -> int:
        """Return how many sites wait for a permit or send a payload. A slow sender counts too."""
        return len(self._upload_request_counts)

    async def pin_commitment(self, signed: Signed[Commitment], is_pipelined: bool = False) -> SubmissionStatus:
        """Return once the site may send its payload. With ``is_pipelined``, the slot may not exist yet."""
        with count_node_wait():
            async with self._refuse_when_stalled():
                if is_pipelined and await self._slots.defer_pin(signed):
                    state, slot, is_new = self._view.state, Slot(signed), True
                else:
                    state, slot, is_new = await self._slots.pin_commitment(signed, is_pipelined)
            # The query of the other nodes for the offset could outlast a reservation, so it comes first.
            new_status = SubmissionStatus(hash_message(signed.message), 0, None, None, None)
            status = new_status if is_new else await self._build_status(state, slot)
            if not slot.is_saved:
                with self._track_upload(slot.participant):
                    await self._reserve_permit(signed.message, is_new)
            return status

    async def save_payload(
        self, participant: str, round_number: int, offset: int, size: int | None, body: RequestBody
    ) -> SubmissionStatus:
        """Store the payload from ``offset``. ``size`` is the request's length, if it declares one."""
        with count_node_wait():
            state, slot = await self._slots.get_slot_for_payload(round_number, participant)
        if not slot.is_saved:
            commitment, payload = slot.commitment.message, slot.commitment.message.payload
            if offset + (size or 0) > payload.size:
                message = f"offset {offset} plus {size or 0} bytes exceeds the committed payload size {payload.size}"
                raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
            permit = self._take_reservation(commitment)
            get_progress = partial(UploadProgress, self._view.round_age_s, asyncio.get_running_loop().time())

            async def store_and_record(state: RoundState, slot: Slot) -> tuple[RoundState, Slot]:
                with self._track_upload(participant):
                    await self._runtime.blobs.receive_upload(
                        hash_message(commitment), payload, offset, partial(_read_body, body), permit
                    )
                reach_crash_point(CrashPoint.AFTER_PAYLOAD_STORED)
                # The permit is held until the receipt, so a node whose metadata store stalls takes few payloads.
                return await self._slots.mark_saved(state, slot, get_progress(payload.size))

            def check_read(byte_count: int) -> None:
                self._check_upload(commitment, count, byte_count)
                if offset + body.received_size == payload.size:
                    self._slots.cancel_pin_timer(slot)

            try:
                with count_node_wait(), self._get_site(participant).refund_after_failure(None) as count:
                    body.after_read = check_read
                    state, slot = await _outlive_connection(store_and_record(state, slot), body, payload.size - offset)
            except _ClosedRoundError:
                with count_node_wait():
                    progress = get_progress(offset + body.received_size)
                    state, slot = await self._slots.require_saved_slot(state, slot, progress)
            except (InterruptedTransferError, ConnectionError, asyncio.CancelledError):
                self.interrupted_uploads.add_upload(state, slot, get_progress(offset + body.received_size))
                raise
            finally:
                permit.release()
                self._slots.start_deferred_pin(slot)  # After a failure, so that any node can resume the upload.
        return await self._build_status(state, slot)

    async def record_answer(
        self,
        participant: str,
        round_number: int,
        exchange_index: int,
        digest: str,
        signature: AnswerSignature,
        require_size: Callable[[int], int],
        body: RequestBody,
        offset: int = 0,
    ) -> SubmissionStatus:
        """Record the answer whose hash is ``digest``. ``require_size`` takes a limit, and returns the body's size.

        The body is the answer from ``offset`` on.
        """
        site = self._get_site(participant)
        site.answer_request_count += 1
        check_request = partial(self._check_answer, participant, site.answer_request_count)
        # One answer at a time bounds the unrecorded blobs that a site can cause. Only the site holds this lock.
        async with site.answer_lock:
            check_request()
            with count_node_wait():
                state, slot = await self._slots.get_slot_for_answer(round_number, participant, exchange_index)
                if slot.is_pending and exchange_index == len(slot.answers):
                    config = await self._records.get_config(state.require_record().config)
                    size_limit = get_round_format(config.version).get_answer_size_limits(config)[exchange_index]
                    size_limit += get_trailer_size(state.require_record()) * (exchange_index == EXCHANGE_COUNT - 1)
                    size = offset + require_size(size_limit - offset)
                    answer = BlobRef(BlobKind.SUBMISSION, round_number, digest, size)
                    with site.refund_after_failure(exchange_index) as count:

                        def check_read(byte_count: int) -> None:
                            check_request()
                            if self._view.state.ended_round_number >= round_number:  # The retry gets the verdict.
                                message = f"round {round_number} has ended, and its unfinished uploads are deleted"
                                raise RefusalError(Reason.OFFSET_MISMATCH, message)
                            count.add_bytes(participant, byte_count, size_limit)

                        body.after_read = check_read
                        state, slot = await self._receive_answer(state, slot, answer, signature, body, offset)
        if exchange_index < len(slot.answers) and slot.answers[exchange_index].digest != digest:
            recorded = slot.answers[exchange_index].digest
            message = f"answer {exchange_index} has hash {digest}, but {recorded} is already recorded"
            raise RefusalError(Reason.CONFLICTING_ANSWER, message)
        return await self._build_status(state, slot)

    async def get_status(
        self, participant: str, round_number: int, includes_answer_offset: bool = False
    ) -> SubmissionStatus:
        with count_node_wait():
            state, slot = await self._slots.require_slot(round_number, participant)
            status = await self._build_status(state, slot)
            if not includes_answer_offset or status.challenge is None:
                return status
            offset = await self._runtime.blobs.get_upload_offset(_format_answer_upload_id(slot))
            return msgspec.structs.replace(status, answer_offset=offset)

    def build_saved_status(
        self, commitment: Commitment, verdict: Verdict | None, challenge: Challenge | None = None
    ) -> SubmissionStatus:
        commitment_hash = hash_message(commitment)
        receipt = Receipt(commitment.round_number, commitment.participant, commitment_hash)
        signed_receipt = _sign_receipt(self._runtime.keys.signer, receipt)
        return SubmissionStatus(
            commitment_hash, commitment.payload_size, signed_receipt, challenge, verdict and verdict.without_sketch()
        )

    async def _build_status(self, state: RoundState, slot: Slot) -> SubmissionStatus:
        commitment = slot.commitment.message
        if not slot.is_saved:
            upload_id = hash_message(commitment)
            return SubmissionStatus(upload_id, await self._runtime.blobs.get_upload_offset(upload_id), None, None, None)
        return self.build_saved_status(commitment, slot.verdict, await self._slots.build_challenge(state, slot))

    def _get_site(self, participant: str) -> _SiteState:
        if self._sites_round != self._view.state.round_number:
            self._sites_round, self._sites = self._view.state.round_number, {}
        if participant not in self._sites:
            self._sites[participant] = _SiteState()
        return self._sites[participant]

    @asynccontextmanager
    async def _refuse_when_stalled(self) -> AsyncIterator[None]:
        """Raise ``NODE_BUSY`` as soon as this node's metadata store stalls, so that the site uses another node.

        While a majority stalls, that node would refuse too, so the site keeps its position in this node's queue.
        """

        def is_stalled() -> bool:
            if not self._view.is_stalled or self._runtime.settings.node_count == 1:
                return False
            return not (self._has_distant_regions() and self._runtime.blobs.peers.health.view.is_majority_stalled)

        async def expire_when_stalled() -> None:
            while not is_stalled():
                await asyncio.sleep(TICK_S)
            timeout.reschedule(asyncio.get_running_loop().time())

        if not is_stalled():
            try:
                async with asyncio.timeout(None) as timeout:
                    monitor = start_task(expire_when_stalled())
                    try:
                        yield
                    finally:
                        monitor.cancel()
                return
            except TimeoutError:
                if not timeout.expired():
                    raise
        message = f"this node's metadata store has not answered for {self._view.contact_age_s:.1f} s"
        raise RefusalError(Reason.NODE_BUSY, message)

    @contextmanager
    def _track_upload(self, participant: str) -> Iterator[None]:
        self._upload_request_counts[participant] += 1
        try:
            yield
        finally:
            self._upload_request_counts[participant] -= 1
            if not self._upload_request_counts[participant]:
                del self._upload_request_counts[participant]

    def _create_permit(self, participant: str, priority: Priority, body_size: int) -> Permit:
        site = self._get_site(participant)
        site.permit_count += 1
        is_excess = site.permit_count > MAX_PERMIT_COUNT
        return _SitePermit(self.scheduler, Priority.EXCESS_REQUEST if is_excess else priority, body_size, site)

    async def _reserve_permit(self, commitment: Commitment, is_new: bool) -> None:
        """Repeated commitments share one reservation. It expires unless the payload follows."""
        priority = Priority.NEW_PAYLOAD if is_new else Priority.STARTED_PAYLOAD
        site = self._get_site(commitment.participant)
        permit = site.reservation or self._create_permit(commitment.participant, priority, commitment.payload_size)
        permit.can_move, site.reservation = not permit.is_held, permit
        try:
            await permit.acquire()
        except RefusalError:
            site.permit_count = max(0, site.permit_count - 1)  # The node has shed the permit.
            raise
        finally:
            asyncio.get_running_loop().call_later(SENDER_GRACE_S, site.expire_reservation, permit)

    def _take_reservation(self, commitment: Commitment) -> Permit:
        site = self._get_site(commitment.participant)
        if (permit := site.reservation) is not None and permit.is_held:
            site.reservation = None
            return permit
        return self._create_permit(commitment.participant, Priority.STARTED_PAYLOAD, commitment.payload_size)

    def _check_upload(self, commitment: Commitment, count: _ByteCount, byte_count: int) -> None:
        self._view.require_contact(MAX_CONTACT_AGE_S)
        if not is_round_open(self._view.state, commitment.round_number):
            raise _ClosedRoundError(f"round {commitment.round_number} closed during the upload")
        count.add_bytes(commitment.participant, byte_count, commitment.payload_size)

    def _check_answer(self, participant: str, request_number: int) -> None:
        self._view.require_contact(MAX_CONTACT_AGE_S)
        # A site that gave up on a stalled connection must not wait for the node to give up too.
        if request_number != self._get_site(participant).answer_request_count:
            raise InterruptedTransferError(f"a newer answer of {participant!r} has replaced this one")

    async def _receive_answer(
        self, state: RoundState, slot: Slot, answer: BlobRef, signature: AnswerSignature, body: RequestBody, offset: int
    ) -> tuple[RoundState, Slot]:
        site = self._get_site(slot.participant)
        answers = site.answers[len(slot.answers)]
        if answer not in answers and len(answers) >= MAX_DISTINCT_ANSWER_COUNT:
            message = f"{slot.participant!r} sent {len(answers)} different answers to one challenge, which is the limit"
            raise RefusalError(Reason.UPLOAD_LIMIT, message)
        answers.add(answer)

        is_last, read_body = len(slot.answers) == EXCHANGE_COUNT - 1, partial(_read_body, body)

        async def store_then_record() -> tuple[RoundState, Slot]:
            store_answer = self._store_answer(slot, answer, read_body, offset)
            if is_last and (earlier := set(slot.answers) - site.stored_answers):  # Another process has received them.
                await await_all([store_answer, self._records.store_inline_answers(earlier)])
            else:
                await store_answer
            reach_crash_point(CrashPoint.AFTER_ANSWER_STORED)
            return await self._slots.append_answer(state, slot, answer, signature)

        async def record_while_storing() -> tuple[RoundState, Slot]:
            content, writes = bytearray(), list[asyncio.Task[tuple[RoundState, Slot]]]()

            async def read_and_record(buffer: memoryview, timeout_s: float) -> int:
                byte_count = await read_body(buffer, timeout_s)
                content.extend(buffer[:byte_count])
                if byte_count and len(content) == answer.size and hash_bytes(content) == answer.digest:
                    writes.append(start_task(self._slots.append_answer(state, slot, answer, signature, bytes(content))))
                return byte_count

            await self._store_answer(slot, answer, read_and_record, offset)
            return await writes[0]

        # Between regions, the transaction takes up to two round trips, and need not wait for the blob's one.
        is_inline = not is_last and offset == 0 < answer.size <= MAX_INLINE_ANSWER_SIZE and self._has_distant_regions()
        work = record_while_storing() if is_inline else store_then_record()
        return await _outlive_connection(work, body, answer.size - offset)

    def _has_distant_regions(self) -> bool:
        return has_distant_regions(self._runtime.blobs.peers.health.view)

    async def _store_answer(self, slot: Slot, answer: BlobRef, read_body: BodyReader, offset: int) -> None:
        priority = Priority.LATER_ANSWER if slot.answers else Priority.FIRST_ANSWER
        permit = self._create_permit(slot.participant, priority, answer.size)
        try:
            await self._runtime.blobs.receive_upload(
                _format_answer_upload_id(slot), answer, offset, read_body, permit, may_use_reserve=True
            )
            self._get_site(slot.participant).stored_answers.add(answer)
        except RefusalError as error:
            if error.reason is Reason.PAYLOAD_HASH_MISMATCH:
                message = f"the body is not the one that the Authorization header signs: {error.message}"
                raise RefusalError(Reason.UNAUTHENTICATED, message) from error
            raise
        finally:
            permit.release()
