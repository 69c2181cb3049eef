"""A site's submission: pinning its commitment, saving its payload and recording its audit answers.

Every step is idempotent, works on any node and is decided by a conditional write, never by this process's view.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial

from msgspec.structs import replace

from coframe.aggregation.payload import get_payload_size
from coframe.audit.sizes import get_answer_size_limit
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.transfers import InterruptedTransferError
from coframe.protocol.api import Challenge, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Commitment, Receipt, Verdict, derive_challenge_seed
from coframe.protocol.signatures import Signed, verify_message
from coframe.storage.blobs import BodyReader
from coframe.storage.crash_points import CrashPoint, reach_crash_point

UPLOAD_LIMIT_FACTOR = 8  # One API worker takes this many times the payload's size from one site in one round.
ANSWER_LOCK_TIMEOUT_S = 5.0


class Admission:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, view: RoundView, records: Records) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._view = view
        self._records = records
        self._uploaded_round = 0
        self._uploaded_bytes: Counter[str] = Counter()
        self._answer_locks: dict[str, asyncio.Lock] = {}

    async def pin_commitment(self, signed: Signed[Commitment]) -> SubmissionStatus:
        commitment = signed.message
        round_number, participant = commitment.round_number, commitment.participant
        state = await self._get_state(round_number)
        if state.round_number == round_number and state.phase != "ended":
            await self._validate_commitment(state, signed)
            if state.phase == "open" and await self._ledger.swap_slot(None, Slot(signed), state):
                reach_crash_point(CrashPoint.AFTER_COMMITMENT_PINNED)
                return await self._build_status(state, Slot(signed))
        state, slot = await self._find_slot(round_number, participant)
        if slot is not None and slot.commitment.message != commitment:
            raise RefusalError(
                Reason.CONFLICTING_COMMITMENT,
                f"commitment {hash_message(commitment)} differs from {hash_message(slot.commitment.message)}, "
                f"which {participant!r} pinned in round {round_number}; the limit is one a round",
            )
        if slot is None or not (slot.is_saved or _is_open(state, round_number)):
            raise _build_late_error(state, round_number)
        return await self._build_status(state, slot)

    async def save_payload(
        self, participant: str, round_number: int, offset: int, size: int | None, read_body: BodyReader
    ) -> SubmissionStatus:
        """Store the payload from ``offset``. ``size`` is the request's length, if it declares one."""
        state, slot = await self._require_slot(round_number, participant)
        if not slot.is_saved and _is_open(state, round_number):
            payload = slot.commitment.message.payload
            if offset + (size or 0) > payload.size:
                message = f"offset {offset} plus {size or 0} bytes exceeds the committed payload size {payload.size}"
                raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
            upload_id = hash_message(slot.commitment.message)
            read_payload = partial(self._read_payload, slot.commitment.message, read_body)
            await self._runtime.blobs.receive_upload(upload_id, payload, offset, read_payload)
            reach_crash_point(CrashPoint.AFTER_PAYLOAD_STORED)
            # The receipt must not precede this transaction, nor the transaction the durable copies.
            saved = replace(slot, node_index=self._runtime.settings.node_index)
            if await self._ledger.swap_slot(slot, saved, state):
                reach_crash_point(CrashPoint.AFTER_SLOT_SAVED)
                return await self._build_status(state, saved)
            state, slot = await self._require_slot(round_number, participant)
        if not slot.is_saved:
            raise _build_late_error(state, round_number)
        return await self._build_status(state, slot)

    async def record_answer(
        self,
        participant: str,
        round_number: int,
        exchange_index: int,
        digest: str,
        require_size: Callable[[int], int],
        read_body: BodyReader,
    ) -> SubmissionStatus:
        """Record the answer whose hash is ``digest``. ``require_size`` takes a limit, and returns the size."""
        async with self._lock_answers(participant):
            state, slot = await self._require_slot(round_number, participant)
            if exchange_index >= EXCHANGE_COUNT or not slot.is_saved or exchange_index > len(slot.answers):
                message = (
                    f"challenge {exchange_index} has not been released: the payload is "
                    f"{'saved' if slot.is_saved else 'not saved'} and {len(slot.answers)} of {EXCHANGE_COUNT} "
                    "challenges are answered"
                )
                raise RefusalError(Reason.CONFLICT, message)
            if slot.is_pending and exchange_index == len(slot.answers):
                config = await self._records.get_config(state.require_record().config)
                size = require_size(get_answer_size_limit(config.model, config.recipe, config.audit, exchange_index))
                answer = BlobRef(BlobKind.SUBMISSION, round_number, digest, size)
                await self._store_answer(answer, read_body)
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
                    slot = answered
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
        return SubmissionStatus(commitment_hash, commitment.payload_size, signed_receipt, challenge, verdict)

    async def _build_status(self, state: RoundState, slot: Slot) -> SubmissionStatus:
        commitment = slot.commitment.message
        if not slot.is_saved:
            upload_id = hash_message(commitment)
            return SubmissionStatus(upload_id, await self._runtime.blobs.get_upload_offset(upload_id), None, None, None)
        challenge = None
        if slot.is_pending and len(slot.answers) < EXCHANGE_COUNT and state.secret is not None:
            config = await self._records.get_config(state.require_record().config)
            seed = derive_challenge_seed(state.secret, commitment, slot.answers)
            challenge = Challenge(len(slot.answers), seed.hex(), config.rounds.challenge_timeout_ms)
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
        raise _build_late_error(state, round_number)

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
        expected_size = get_payload_size((await self._records.get_config(record.config)).model)
        if commitment.payload_size != expected_size:
            reason = Reason.REQUEST_TOO_LARGE if commitment.payload_size > expected_size else Reason.MALFORMED_REQUEST
            raise RefusalError(reason, f"payload_size is {commitment.payload_size}, expected {expected_size}")

    async def _read_payload(
        self, commitment: Commitment, read_body: BodyReader, buffer: memoryview, timeout_s: float
    ) -> int:
        byte_count = await read_body(buffer, timeout_s)
        if not _is_open(self._view.state, commitment.round_number):
            # Another stream may have saved the same payload, which the caller's retry will find.
            raise InterruptedTransferError(f"round {commitment.round_number} closed during the upload")
        if self._uploaded_round < commitment.round_number:
            self._uploaded_round, self._uploaded_bytes = commitment.round_number, Counter()
        participant, limit = commitment.participant, UPLOAD_LIMIT_FACTOR * commitment.payload_size
        self._uploaded_bytes[participant] += byte_count
        if (total := self._uploaded_bytes[participant]) > limit:
            raise RefusalError(Reason.UPLOAD_LIMIT, f"{participant!r} sent {total} bytes; the limit is {limit}")
        return byte_count

    @asynccontextmanager
    async def _lock_answers(self, participant: str) -> AsyncIterator[None]:
        """One answer at a time bounds the orphaned blobs that a site can cause."""
        lock = self._answer_locks.setdefault(participant, asyncio.Lock())
        try:
            # The wait extends the challenge's timeout, although the site itself decides how long it lasts.
            async with asyncio.timeout(ANSWER_LOCK_TIMEOUT_S):
                await lock.acquire()
        except TimeoutError:
            message = f"another answer of {participant!r} is still in progress after {ANSWER_LOCK_TIMEOUT_S:g} s"
            raise RefusalError(Reason.NODE_BUSY, message) from None
        try:
            yield
        finally:
            lock.release()

    async def _store_answer(self, answer: BlobRef, read_body: BodyReader) -> None:
        try:
            await self._runtime.blobs.receive_answer(answer, read_body)
        except RefusalError as error:
            if error.reason is Reason.PAYLOAD_HASH_MISMATCH:
                message = f"the body is not the one that the Authorization header signs: {error.message}"
                raise RefusalError(Reason.UNAUTHENTICATED, message) from error
            raise


def _is_open(state: RoundState, round_number: int) -> bool:
    return state.phase == "open" and state.round_number == round_number


def _build_late_error(state: RoundState, round_number: int) -> RefusalError:
    message = f"round {round_number} closed before the delta was saved; round {state.round_number} is {state.phase}"
    return RefusalError(Reason.LATE, message)
