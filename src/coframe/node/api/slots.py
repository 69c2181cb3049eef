"""The transitions of a site's slot: pinned, saved and answered. It stores no blob and orders no request.

Every step is idempotent, works on any node and is decided by a conditional write, never by this process's view.
"""

import asyncio
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from coframe.concurrency.tasks import start_task
from coframe.formats.budget import compute_round_budget
from coframe.node.api.challenge_source import ChallengeSource
from coframe.node.api.commitment_checks import check_commitment
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.answer_signatures import AnswerSignature
from coframe.protocol.api import Challenge
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import compute_seed
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Commitment, RoundRecord
from coframe.protocol.signatures import Signed
from coframe.storage.blobs.ingest import MIRROR_DELAY_S
from coframe.storage.clock import format_time, get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

PIN_DELAY_S = MIRROR_DELAY_S  # A slower upload can resume on another node, which needs its slot.


@dataclass
class _DeferredPin:
    """A commitment that has been admitted without a write."""

    slot: Slot
    timer: asyncio.TimerHandle
    task: asyncio.Task[object] | None = None  # The write of the pin by itself.


class UploadProgress(NamedTuple):
    round_age_s: float  # When the request began.
    started_at: float  # The same, on the event loop's clock.
    received_size: int  # Including the request's offset.


def is_round_open(state: RoundState, round_number: int) -> bool:
    return state.phase == "open" and state.round_number == round_number


def _is_round_active(state: RoundState, round_number: int) -> bool:
    return state.phase != "ended" and state.round_number == round_number


class SlotTransitions:
    """Each method returns a slot together with a state in which the slot's round has opened."""

    def __init__(
        self, ledger: Ledger, view: RoundView, records: Records, node_index: int, challenges: ChallengeSource
    ) -> None:
        self._challenges = challenges
        self._ledger = ledger
        self._view = view
        self._records = records
        self._node_index = node_index
        self._cached_slots: dict[str, Slot] = {}  # As this process last wrote them. They save the next request a read.
        self._pinned_rounds: dict[str, int] = {}  # The newest round in which each site is known to have a slot.
        self._deferred_pins: dict[str, _DeferredPin] = {}  # Until the site's payload is saved.

    async def defer_pin(self, signed: Signed[Commitment]) -> bool:
        """Admit a commitment without a write if it appears to be the site's first, and return whether it does.

        ``mark_saved`` then pins and saves in one transaction, unless ``PIN_DELAY_S`` passes before. So in one round, a
        site can make each process store one payload that no slot names.
        """
        round_number, participant, state = signed.message.round_number, signed.message.participant, self._view.state
        if not is_round_open(state, round_number):
            return False
        await check_commitment(self._records, state, signed)
        if await self._ledger.get_local_slot(round_number, participant) is not None:
            return False
        if (pin := self._deferred_pins.get(participant)) and pin.slot.commitment.message.round_number == round_number:
            return False
        slot = self._cached_slots[participant] = Slot(signed)
        timer = asyncio.get_running_loop().call_later(PIN_DELAY_S, self.start_deferred_pin, slot)
        self._deferred_pins[participant] = _DeferredPin(slot, timer)
        return True

    def cancel_pin_timer(self, slot: Slot) -> None:
        """The whole payload has arrived, so a pin by itself would only delay the save."""
        if (pin := self._find_deferred_pin(slot)) is not None:
            pin.timer.cancel()

    def start_deferred_pin(self, slot: Slot) -> None:
        if (pin := self._find_deferred_pin(slot)) is not None and pin.task is None:
            pin.task = start_task(self.pin_commitment(slot.commitment))

    def _find_deferred_pin(self, slot: Slot) -> _DeferredPin | None:
        pin = self._deferred_pins.get(slot.participant)
        return pin if pin is not None and pin.slot == slot else None

    async def pin_commitment(
        self, signed: Signed[Commitment], may_be_stale: bool = False
    ) -> tuple[RoundState, Slot, bool]:
        """Also return whether this call created the slot. With ``may_be_stale``, a saved one may lack later answers."""
        commitment = signed.message
        round_number, participant = commitment.round_number, commitment.participant
        state = await self._get_state(round_number)
        if _is_round_active(state, round_number):
            await check_commitment(self._records, state, signed)
            local = await self._ledger.get_local_slot(round_number, participant) if may_be_stale else None
            if local is not None and local.is_saved and local.commitment.message == commitment:
                return state, local, False
            # Even a write that fails its comparison is an entry in the replicated log.
            may_be_new = state.phase == "open" and self._pinned_rounds.get(participant) != round_number
            if may_be_new and await self._ledger.swap_slot(None, pinned := Slot(signed), state):
                reach_crash_point(CrashPoint.AFTER_COMMITMENT_PINNED)
                self._cached_slots[participant], self._pinned_rounds[participant] = pinned, round_number
                return state, pinned, True
        state, slot = await self._find_slot(round_number, participant)
        if slot is not None and is_round_open(state, round_number):
            self._pinned_rounds[participant] = round_number
        if slot is not None and slot.commitment.message != commitment:
            raise RefusalError(
                Reason.CONFLICTING_COMMITMENT,
                f"commitment {hash_message(commitment)} differs from {hash_message(slot.commitment.message)}, "
                f"which {participant!r} pinned in round {round_number}; the limit is one a round",
            )
        if slot is None or not (slot.is_saved or is_round_open(state, round_number)):
            raise await self._build_late_error(state, round_number, participant)
        return state, slot, False

    async def get_slot_for_payload(self, round_number: int, participant: str) -> tuple[RoundState, Slot]:
        """The slot is saved, or its round is open."""
        state, slot = await self._get_cached_slot(round_number, participant, progress=0)
        if not (slot.is_saved or is_round_open(state, round_number)):
            raise await self._build_late_error(state, round_number, participant)
        return state, slot

    async def mark_saved(self, state: RoundState, slot: Slot, progress: UploadProgress) -> tuple[RoundState, Slot]:
        """The receipt must not precede this transaction, nor the transaction the payload's durable copies."""
        saved, is_written = replace(slot, node_index=self._node_index), False
        self._challenges.prefetch_proofs(state.require_record(), slot.commitment.message, ())
        if (pin := self._find_deferred_pin(slot)) is not None:
            pin.timer.cancel()
            if (pin_task := pin.task) is None:  # Another request of the site can start it during this write.
                is_written = await self._ledger.swap_slot(None, saved, state)
            else:
                await asyncio.wait([pin_task])
            if not is_written and (pin_task is None or pin_task.exception() is not None):
                await self.pin_commitment(slot.commitment)  # It raises a final refusal again.
        if is_written or await self._ledger.swap_slot(slot, saved, state):
            reach_crash_point(CrashPoint.AFTER_SLOT_SAVED)
            self._cached_slots[slot.participant] = saved
            self._deferred_pins.pop(slot.participant, None)
            return state, saved
        return await self.require_saved_slot(state, slot, progress)

    async def require_saved_slot(
        self, open_state: RoundState, slot: Slot, progress: UploadProgress, ended_at: float | None = None
    ) -> tuple[RoundState, Slot]:
        """The round of ``open_state`` has closed during an upload, unless another stream has saved the payload."""
        end_s = progress.round_age_s + (ended_at or asyncio.get_running_loop().time()) - progress.started_at
        state, current = await self._find_slot(open_state.round_number, slot.participant)
        if current is not None and current.is_saved:
            return state, current
        if state.round_number == open_state.round_number and state.abort is not UNSET:
            raise await self._build_late_error(state, state.round_number, slot.participant)
        deadline = await self._describe_deadline(open_state.require_record())
        raise RefusalError(
            Reason.LATE,
            f"round {open_state.round_number} closed during the upload, with {progress.received_size} of "
            f"{slot.commitment.message.payload_size} bytes received: the request ran from {progress.round_age_s:.1f} s "
            f"to {end_s:.1f} s after the round opened, and {deadline}",
        )

    async def refuse_interrupted_upload(
        self, open_state: RoundState, slot: Slot, progress: UploadProgress, ended_at: float
    ) -> None:
        """Raise ``LATE``, unless the payload was saved after ``ended_at`` or a later request is refused already."""
        attempt = await self._ledger.get_earlier_attempt(self._view.state, slot.participant)
        if attempt is None or attempt.round_number < open_state.round_number:
            await self.require_saved_slot(open_state, slot, progress, ended_at)

    async def get_slot_for_answer(
        self, round_number: int, participant: str, exchange_index: int
    ) -> tuple[RoundState, Slot]:
        """The slot's challenge ``exchange_index`` has been released."""
        state, slot = await self._get_cached_slot(round_number, participant, progress=1 + exchange_index)
        if exchange_index >= EXCHANGE_COUNT or not slot.is_saved or exchange_index > len(slot.answers):
            message = (
                f"challenge {exchange_index} has not been released: the payload is "
                f"{'saved' if slot.is_saved else 'not saved'} and {len(slot.answers)} of {EXCHANGE_COUNT} "
                "challenges are answered"
            )
            raise RefusalError(Reason.CONFLICT, message)
        return state, slot

    async def append_answer(
        self, state: RoundState, slot: Slot, answer: BlobRef, signature: AnswerSignature, content: bytes | None = None
    ) -> tuple[RoundState, Slot]:
        """Record ``answer``, unless its challenge has got another answer or the slot a verdict.

        Its blob must be durable, unless the transaction carries its ``content``.
        """
        exchange_index = len(slot.answers)
        while slot.is_pending and len(slot.answers) == exchange_index:
            answered = replace(slot, answers=(*slot.answers, answer))
            if state.require_record().anchor_hash:
                answered = replace(answered, answer_signatures=(*(slot.answer_signatures or ()), signature))
            self._challenges.prefetch_proofs(state.require_record(), slot.commitment.message, answered.answers)
            if await self._ledger.swap_slot(slot, answered, inline_answer=content):
                reach_crash_point(CrashPoint.AFTER_ANSWER_RECORDED)
                if len(answered.answers) < EXCHANGE_COUNT:
                    self._cached_slots[slot.participant] = answered
                return state, answered
            state, slot = await self.require_slot(answer.round_number, slot.participant)
        return state, slot

    async def build_challenge(self, state: RoundState, slot: Slot) -> Challenge | None:
        """The seed depends on the recorded answers, so no answer can be chosen after it."""
        if not slot.is_pending or len(slot.answers) == EXCHANGE_COUNT or state.secret is None:
            return None
        commitment, answers = slot.commitment.message, slot.answers
        config = await self._records.get_config((record := state.require_record()).config)
        proofs = await self._challenges.get_proofs(record, state.secret, commitment, answers)
        seed = compute_seed(bytes.fromhex(proofs[-1]))
        return Challenge(len(answers), seed.hex(), compute_round_budget(config).challenge_timeout_ms, proofs)

    async def require_slot(self, round_number: int, participant: str) -> tuple[RoundState, Slot]:
        state, slot = await self._find_slot(round_number, participant)
        if slot is not None:
            return state, slot
        if is_round_open(state, round_number):
            raise RefusalError(Reason.NOT_FOUND, f"{participant!r} has pinned no commitment in round {round_number}")
        raise await self._build_late_error(state, round_number, participant)

    async def _get_cached_slot(self, round_number: int, participant: str, progress: int) -> tuple[RoundState, Slot]:
        """Like ``require_slot``, but the slot may be stale if it has ``progress``. A conditional write must follow."""
        slot, state = self._cached_slots.pop(participant, None), self._view.state
        # The round waits for the audits that follow its close. Only a payload's refusal as late needs a current slot.
        if is_round_open(state, round_number) or (progress and _is_round_active(state, round_number)):
            if slot is None or (slot.commitment.message.round_number, slot.progress) != (round_number, progress):
                slot = await self._ledger.get_local_slot(round_number, participant)
            if slot is not None and slot.progress == progress:
                return state, slot
        return await self.require_slot(round_number, participant)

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

    async def _build_late_error(self, state: RoundState, round_number: int, participant: str) -> RefusalError:
        arrival, newest = format_time(get_unix_time_ms() / 1000), self._view.state
        if newest.round_number == round_number:
            arrival += f", {self._view.round_age_s:.1f} s after round {round_number} opened"
        else:
            arrival += f", when round {newest.round_number} had already opened"
        record = state.require_record()
        if round_number <= state.ended_round_number:
            report = (await self._records.get_ended_round(state, round_number)).report
            if (skip := report.skip) is not None and skip.reason in (Reason.ROUND_LOST, Reason.ROUND_ABORTED):
                message = f"round {round_number} lists no delta of this site, because {skip.message}"
                return RefusalError(Reason.LATE, message)
            record = report.record
        # A retry must not replace the first refusal, which may describe the upload.
        first = await self._ledger.get_earlier_attempt(newest, participant)
        if first is not None and (first.round_number, first.refusal.reason) == (round_number, Reason.LATE):
            return RefusalError(Reason.LATE, first.refusal.message)
        return RefusalError(
            Reason.LATE,
            f"round {round_number} closed before the delta was saved: a request arrived at {arrival}, and "
            f"{await self._describe_deadline(record)}",
        )

    async def _describe_deadline(self, record: RoundRecord) -> str:
        extension_ms = compute_round_budget(await self._records.get_config(record.config)).extension_ms
        extension = (
            f", or up to {(record.deadline_ms + extension_ms) / 1000:g} s below the quorum" if extension_ms else ""
        )
        return f"the deadline was {record.deadline_ms / 1000:g} s{extension}"
