"""A site's submission: pinning its commitment, saving its payload and recording its audit answers.

Every step is idempotent, works on any node and is decided by a conditional write, never by this process's view.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.node.api.bodies import InterruptedTransferError, RequestBody
from coframe.node.api.permits import PermitQueue
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.timing import FAILURE_TIMEOUT_S
from coframe.protocol.api import Challenge, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.round_budget import compute_round_budget
from coframe.protocol.rounds import Commitment, Receipt, Refusal, RefusedAttempt, Verdict, derive_challenge_seed
from coframe.protocol.signatures import Signed, verify_message
from coframe.storage.clock import format_time, get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

UPLOAD_LIMIT_FACTOR = 8  # One API worker takes this many times the payload's size from one site in one round.
# A node that is cut off cannot record a body, so it sends the site elsewhere without waiting.
MAX_CONTACT_AGE_S = 2 * FAILURE_TIMEOUT_S
MAX_ATTEMPT_WRITE_COUNT = 4  # By one API worker, for one site in one round.
MAX_PRIORITY_COUNT = 1 + EXCHANGE_COUNT  # A moved commitment, the payload, and each answer after the first.
MAX_ATTEMPT_MESSAGE_LENGTH = 300


@dataclass
class _SiteState:
    """What one API worker remembers of one site during one round."""

    slot: Slot | None = None  # As this worker last wrote it. It saves the next request a read.
    uploaded_bytes: int = 0
    answer_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    answer_request_count: int = 0
    recorded_attempts: set[tuple[int, Reason]] = field(default_factory=set)
    priority_count: int = 0

    def take_priority(self) -> bool:
        """Return whether the site may go to the front of a queue. Without a limit, a few sites could starve it."""
        self.priority_count += 1
        return self.priority_count <= MAX_PRIORITY_COUNT


class Admission:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, view: RoundView, records: Records) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._view = view
        self._records = records
        self.upload_permits = PermitQueue()
        self._answer_permits = PermitQueue(self.upload_permits)  # No audit waits behind a burst of uploads.
        self._sites_round = 0
        self._sites: dict[str, _SiteState] = {}

    @asynccontextmanager
    async def record_refusal(self, participant: str, round_number: int) -> AsyncIterator[None]:
        """Keep a final refusal for the next report, so that the administrator can see why a site is missing."""
        try:
            yield
        except RefusalError as error:
            state, recorded = self._view.state, self._get_site(participant).recorded_attempts
            is_final = not error.reason.is_retryable and error.reason is not Reason.CONFLICTING_COMMITMENT
            is_new = (round_number, error.reason) not in recorded and len(recorded) < MAX_ATTEMPT_WRITE_COUNT
            if is_final and is_new and 1 <= round_number <= state.round_number:
                recorded.add((round_number, error.reason))
                refusal = Refusal(error.reason, error.message[:MAX_ATTEMPT_MESSAGE_LENGTH])
                attempt = RefusedAttempt(participant, refusal, round_number)
                with suppress(UnavailableError):
                    while not await self._ledger.record_attempt(state, attempt):
                        state = await self._ledger.get_state()
            raise

    async def pin_commitment(self, signed: Signed[Commitment]) -> SubmissionStatus:
        commitment = signed.message
        round_number, participant = commitment.round_number, commitment.participant
        if self._view.is_stalled and self._runtime.settings.node_count > 1:
            message = f"this node's metadata store has not answered for {self._view.contact_age_s:.1f} s"
            raise RefusalError(Reason.NODE_BUSY, message)
        state = await self._get_state(round_number)
        if state.round_number == round_number and state.phase != "ended":
            await self._validate_commitment(state, signed)
            if state.phase == "open" and await self._ledger.swap_slot(None, Slot(signed), state):
                reach_crash_point(CrashPoint.AFTER_COMMITMENT_PINNED)
                self._get_site(participant).slot = Slot(signed)
                await self.upload_permits.reserve_permit(participant, commitment.payload_size)
                return SubmissionStatus(hash_message(commitment), 0, None, None, None)
        state, slot = await self._find_slot(round_number, participant)
        if slot is not None and slot.commitment.message != commitment:
            raise RefusalError(
                Reason.CONFLICTING_COMMITMENT,
                f"commitment {hash_message(commitment)} differs from {hash_message(slot.commitment.message)}, "
                f"which {participant!r} pinned in round {round_number}; the limit is one a round",
            )
        if slot is None or not (slot.is_saved or _is_open(state, round_number)):
            raise await self._build_late_error(state, round_number)
        if not slot.is_saved:  # The site has already waited, here or on another node.
            is_first = self._get_site(participant).take_priority()
            await self.upload_permits.reserve_permit(participant, commitment.payload_size, is_first)
        return await self._build_status(state, slot)

    async def save_payload(
        self, participant: str, round_number: int, offset: int, size: int | None, body: RequestBody
    ) -> SubmissionStatus:
        """Store the payload from ``offset``. ``size`` is the request's length, if it declares one."""
        state, slot = await self._recall_slot(round_number, participant, progress=0)
        if not slot.is_saved and _is_open(state, round_number):
            payload = slot.commitment.message.payload
            if offset + (size or 0) > payload.size:
                message = f"offset {offset} plus {size or 0} bytes exceeds the committed payload size {payload.size}"
                raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
            upload_id = hash_message(slot.commitment.message)
            body.after_read = partial(self._check_upload, slot.commitment.message, body)
            saved = replace(slot, node_index=self._runtime.settings.node_index)
            await self.upload_permits.acquire_permit(
                participant, payload.size, self._get_site(participant).take_priority()
            )
            try:
                await self._runtime.blobs.receive_upload(upload_id, payload, offset, body.read_into)
                reach_crash_point(CrashPoint.AFTER_PAYLOAD_STORED)
                # The receipt must not precede this transaction, nor the transaction the durable copies.
                is_saved = await self._ledger.swap_slot(slot, saved, state)
            finally:
                self.upload_permits.release_permit(participant)
            if is_saved:
                reach_crash_point(CrashPoint.AFTER_SLOT_SAVED)
                self._get_site(participant).slot = saved
                return await self._build_status(state, saved)
            state, slot = await self._require_slot(round_number, participant)
        if not slot.is_saved:
            raise await self._build_late_error(state, round_number)
        return await self._build_status(state, slot)

    async def record_answer(
        self,
        participant: str,
        round_number: int,
        exchange_index: int,
        digest: str,
        require_size: Callable[[int], int],
        body: RequestBody,
    ) -> SubmissionStatus:
        """Record the answer whose hash is ``digest``. ``require_size`` takes a limit, and returns the size."""
        site = self._get_site(participant)
        site.answer_request_count += 1
        body.after_read = partial(self._check_answer, participant, site.answer_request_count, body)
        # One answer at a time bounds the orphaned blobs that a site can cause.
        async with site.answer_lock:
            body.after_read(0)
            state, slot = await self._recall_slot(round_number, participant, progress=1 + exchange_index)
            if exchange_index >= EXCHANGE_COUNT or not slot.is_saved or exchange_index > len(slot.answers):
                message = (
                    f"challenge {exchange_index} has not been released: the payload is "
                    f"{'saved' if slot.is_saved else 'not saved'} and {len(slot.answers)} of {EXCHANGE_COUNT} "
                    "challenges are answered"
                )
                raise RefusalError(Reason.CONFLICT, message)
            if slot.is_pending and exchange_index == len(slot.answers):
                config = await self._records.get_config(state.require_record().config)
                size = require_size(get_round_format(config.version).get_answer_size_limits(config)[exchange_index])
                answer = BlobRef(BlobKind.SUBMISSION, round_number, digest, size)
                await self._store_answer(slot, answer, body)
                reach_crash_point(CrashPoint.AFTER_ANSWER_STORED)
                # The next seed depends on this answer, so it is released only after the answer is recorded.
                answered = replace(slot, answers=(*slot.answers, answer))
                while not await self._ledger.swap_slot(slot, answered):
                    state, slot = await self._require_slot(round_number, participant)
                    if not slot.is_pending or exchange_index < len(slot.answers):
                        break
                    answered = replace(slot, answers=(*slot.answers, answer))
                else:
                    reach_crash_point(CrashPoint.AFTER_ANSWER_RECORDED)
                    site.slot = slot = answered
        if exchange_index < len(slot.answers) and slot.answers[exchange_index].digest != digest:
            recorded = slot.answers[exchange_index].digest
            message = f"answer {exchange_index} has hash {digest}, but {recorded} is already recorded"
            raise RefusalError(Reason.CONFLICTING_ANSWER, message)
        return await self._build_status(state, slot)

    async def get_status(self, participant: str, round_number: int) -> SubmissionStatus:
        return await self._build_status(*await self._require_slot(round_number, participant))

    def build_saved_status(
        self, commitment: Commitment, verdict: Verdict | None, challenge: Challenge | None = None
    ) -> SubmissionStatus:
        commitment_hash = hash_message(commitment)
        receipt = Receipt(commitment.round_number, commitment.participant, commitment_hash)
        signed_receipt = self._runtime.signing_key.sign_message(receipt)
        return SubmissionStatus(
            commitment_hash, commitment.payload_size, signed_receipt, challenge, verdict and verdict.without_sketch()
        )

    async def _build_status(self, state: RoundState, slot: Slot) -> SubmissionStatus:
        commitment = slot.commitment.message
        if not slot.is_saved:
            upload_id = hash_message(commitment)
            return SubmissionStatus(upload_id, await self._runtime.blobs.get_upload_offset(upload_id), None, None, None)
        challenge = None
        if slot.is_pending and len(slot.answers) < EXCHANGE_COUNT and state.secret is not None:
            config = await self._records.get_config(state.require_record().config)
            seed = derive_challenge_seed(state.secret, commitment, slot.answers)
            challenge = Challenge(
                len(slot.answers), seed.hex(), compute_round_budget(config.rounds).challenge_timeout_ms
            )
        return self.build_saved_status(commitment, slot.verdict, challenge)

    async def _get_state(self, round_number: int) -> RoundState:
        """Return a state in which round ``round_number`` has opened."""
        state = self._view.state
        if state.round_number < round_number:
            state = await self._view.refresh()
        if not 1 <= round_number <= state.round_number:
            message = f"round {round_number} does not exist; the newest round is {state.round_number}"
            raise RefusalError(Reason.WRONG_ROUND, message)
        return state

    async def _find_slot(self, round_number: int, participant: str) -> tuple[RoundState, Slot | None]:
        """Return the current slot, or for an ended round what its report says of the participant."""
        state = await self._get_state(round_number)
        if state.ended_round_number < round_number:
            slot = await self._ledger.get_slot(round_number, participant)
            # The transaction that ends a round deletes its slots, so a missing slot may have moved to the report.
            if slot is not None or (state := await self._view.refresh()).ended_round_number < round_number:
                return state, slot
        submission = (await self._records.get_ended_round(state, round_number)).submissions.get(participant)
        if submission is None:
            return state, None
        return state, Slot(submission.commitment, 0, submission.answers, submission.verdict)

    async def _require_slot(self, round_number: int, participant: str) -> tuple[RoundState, Slot]:
        state, slot = await self._find_slot(round_number, participant)
        if slot is not None:
            return state, slot
        if _is_open(state, round_number):
            raise RefusalError(Reason.NOT_FOUND, f"{participant!r} has pinned no commitment in round {round_number}")
        raise await self._build_late_error(state, round_number)

    async def _recall_slot(self, round_number: int, participant: str, progress: int) -> tuple[RoundState, Slot]:
        """Like ``_require_slot``, but the slot may be stale if it has ``progress``. A conditional write must follow."""
        site, state = self._get_site(participant), self._view.state
        slot, site.slot = site.slot, None
        is_usable = slot is not None and (slot.commitment.message.round_number, slot.progress) == (
            round_number,
            progress,
        )
        if slot is not None and is_usable and progress <= EXCHANGE_COUNT and _is_open(state, round_number):
            return state, slot
        return await self._require_slot(round_number, participant)

    async def _build_late_error(self, state: RoundState, round_number: int) -> RefusalError:
        arrival = f"{format_time(get_unix_time_ms() / 1000)}, {self._view.round_age_s:.1f} s"
        newest_round, record = self._view.state.round_number, state.require_record()
        if record.round_number != round_number:
            record = (await self._records.get_ended_round(state, round_number)).report.record
        return RefusalError(
            Reason.LATE,
            f"round {round_number} closed before the delta was saved: this request arrived at {arrival} after round "
            f"{newest_round} opened, and the deadline was {record.deadline_ms / 1000:g} s after round {round_number} "
            "opened",
        )

    def _get_site(self, participant: str) -> _SiteState:
        if self._sites_round != self._view.state.round_number:
            self._sites_round, self._sites = self._view.state.round_number, {}
        if participant not in self._sites:
            self._sites[participant] = _SiteState()
        return self._sites[participant]

    async def _validate_commitment(self, state: RoundState, signed: Signed[Commitment]) -> None:
        commitment, record = signed.message, state.require_record()
        participant, round_number = commitment.participant, record.round_number
        public_key = (await self._records.get_roster(record.roster)).public_keys.get(participant)
        if public_key is None:
            standing = (await self._records.get_standings(state)).get(participant)
            if standing is not None and standing.suspended_until_round >= round_number:
                raise RefusalError(
                    Reason.SUSPENDED,
                    f"{participant!r} is suspended through round {standing.suspended_until_round} for a failed or "
                    f"abandoned audit in round {standing.last_offense_round}; this is round {round_number}",
                )
            message = f"{participant!r} was not enrolled when round {round_number} opened; it can join the next round"
            raise RefusalError(Reason.NOT_ON_ROSTER, message)
        verify_message(signed, public_key)
        if commitment.parent_revision != record.parent_revision:
            raise RefusalError(
                Reason.STALE_PARENT,
                f"commitment names parent revision {commitment.parent_revision}, "
                f"but round {round_number} expects {record.parent_revision}",
            )
        if commitment.round_record_hash != (record_hash := hash_message(record)):
            raise RefusalError(
                Reason.WRONG_ROUND,
                f"commitment names round record {commitment.round_record_hash}, "
                f"but round {round_number} has {record_hash}",
            )
        config = await self._records.get_config(record.config)
        round_format = get_round_format(config.version)
        if commitment.payload_size > (limit := round_format.get_payload_size(config)):
            message = f"payload_size is {commitment.payload_size}, expected {limit} at most"
            raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
        round_format.combining.check_payload_size(config.model, config.recipe, commitment.payload_size)

    def _check_upload(self, commitment: Commitment, body: RequestBody, byte_count: int) -> None:
        participant, limit = commitment.participant, UPLOAD_LIMIT_FACTOR * commitment.payload_size
        self._view.require_contact(MAX_CONTACT_AGE_S)
        if not _is_open(self._view.state, commitment.round_number):
            # Another stream may have saved the same payload, which the caller's retry will find.
            raise InterruptedTransferError(f"round {commitment.round_number} closed during the upload")
        site = self._get_site(participant)
        site.uploaded_bytes += byte_count
        if site.uploaded_bytes > limit:
            message = f"{participant!r} sent {site.uploaded_bytes} bytes; the limit is {limit}"
            raise RefusalError(Reason.UPLOAD_LIMIT, message)
        self.upload_permits.check_sender(participant, body.received_size, body.get_wait_time(time.monotonic()))

    def _check_answer(self, participant: str, request_number: int, body: RequestBody, _byte_count: int) -> None:
        self._view.require_contact(MAX_CONTACT_AGE_S)
        # A site that gave up on a stalled connection must not wait for the node to give up too.
        if request_number != self._get_site(participant).answer_request_count:
            raise InterruptedTransferError(f"a newer answer of {participant!r} has replaced this one")
        self._answer_permits.check_sender(participant, body.received_size, body.get_wait_time(time.monotonic()))

    async def _store_answer(self, slot: Slot, answer: BlobRef, body: RequestBody) -> None:
        # Audits that have begun go first, so that their evaluation overlaps the rest of a burst.
        is_first = bool(slot.answers) and self._get_site(slot.participant).take_priority()
        await self._answer_permits.acquire_permit(slot.participant, answer.size, is_first)
        try:
            await self._runtime.blobs.receive_answer(answer, body.read_into)
        except RefusalError as error:
            if error.reason is Reason.PAYLOAD_HASH_MISMATCH:
                message = f"the body is not the one that the Authorization header signs: {error.message}"
                raise RefusalError(Reason.UNAUTHENTICATED, message) from error
            raise
        finally:
            self._answer_permits.release_permit(slot.participant)


def _is_open(state: RoundState, round_number: int) -> bool:
    return state.phase == "open" and state.round_number == round_number
