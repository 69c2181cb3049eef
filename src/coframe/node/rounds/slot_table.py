"""One node's copy of the slots of one round."""

import asyncio
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence

import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import FAILOVER_S
from coframe.node.state.ledger import Ledger, Slot, list_submissions
from coframe.protocol.attestations import VerdictDigest
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.rounds import Commitment, Submission, Verdict
from coframe.protocol.signatures import Signed
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

MAX_SINGLE_READ_COUNT = 64  # For more slots, one read of all is faster.

logger = structlog.get_logger()


class SlotTable:
    def __init__(
        self,
        ledger: Ledger,
        round_number: int,
        roster_size: int,
        notify_idle: Callable[[], None],
        verify_commitment: Callable[[Signed[Commitment]], None],
    ) -> None:
        """``notify_idle`` is called whenever a change leaves no saved delta without a verdict."""
        self._ledger = ledger
        self._roster_size = roster_size
        self._notify_idle = notify_idle
        self._verify_commitment = verify_commitment
        self._has_all_slots = False
        self.round_number = round_number
        self.listeners: list[Callable[[Slot], None]] = []  # Called in order for each write that is seen.
        self.verdict_listeners: list[Callable[[Slot], None]] = []  # Called once for each verified verdict.
        self.slots: dict[str, Slot] = {}
        self.pending: set[str] = set()  # Saved, with no verdict.
        # By the node that received the payload: when each delta with no verdict was fully answered, oldest first.
        self.queues: defaultdict[int, OrderedDict[str, float]] = defaultdict(OrderedDict)
        self.unverified: set[str] = set()  # One host may have written their verdicts, so the node must not use them.
        self.advanced_at: dict[int, float] = {}  # When a delta of each queue last got its verdict.
        self.decided_count = 0
        self.accepted_count = 0
        self.changes = Notifier()
        self._verifications = Notifier()

    @property
    def is_complete(self) -> bool:
        """Whether every site on the roster has a verdict, so that no slot can change."""
        return 0 < self._roster_size == self.decided_count

    @property
    def is_fully_committed(self) -> bool:
        return self._roster_size == len(self.slots)

    @property
    def is_fully_saved(self) -> bool:
        return self._roster_size == self.decided_count + len(self.pending)

    async def run(self) -> None:
        async for _, slots in self._ledger.watch_slots(self.round_number):
            self.adopt_slots(slots)

    def adopt_slots(self, slots: Iterable[Slot]) -> None:
        now = time.monotonic()
        for slot in slots:
            participant = slot.participant
            known = self.slots.get(participant)
            if known and (known.verdict or (slot.verdict is None and known.progress >= slot.progress)):
                continue
            if (defect := self._find_defect(slot)) is not None:
                logger.error("slot_ignored", round=self.round_number, participant=participant, cause=defect)
                continue
            self.slots[participant] = slot
            if slot.node_index is not None and slot.verdict is not None:
                self.decided_count += 1
                self.accepted_count += slot.is_accepted
                self.pending.discard(participant)
                self.unverified.add(participant)
                self.queues[slot.node_index].pop(participant, None)
                self.advanced_at[slot.node_index] = now
            elif slot.node_index is not None:
                self.pending.add(participant)
                if slot.is_answered:
                    self.queues[slot.node_index][participant] = now
            for observe_slot in self.listeners:
                observe_slot(slot)
        self.changes.notify()
        if not self.pending:
            self._notify_idle()

    def _find_defect(self, slot: Slot) -> str | None:
        """One node has written the slot, so no other region may rely on that node's checks."""
        if slot.verdict is not None and not slot.is_saved:
            return "the slot has a verdict, but its payload is not saved"
        if (known := self.slots.get(slot.participant)) is not None and known.is_saved:
            count = min(len(known.answers), len(slot.answers))  # A verdict omits answers that full disks refused.
            if (known.commitment.message, known.answers[:count]) != (slot.commitment.message, slot.answers[:count]):
                return "the slot replaces a commitment or an answer whose challenge may have been released"
        if known is None or known.commitment != slot.commitment:
            try:
                self._verify_commitment(slot.commitment)
            except RefusalError as error:
                return error.message
        return None

    def mark_verified(self, participant: str) -> None:
        if participant in self.unverified:
            self.unverified.remove(participant)
            self._verifications.notify()
            for observe_verdict in self.verdict_listeners:
                observe_verdict(self.slots[participant])

    async def record_verdict(
        self,
        slot: Slot,
        verdict: Verdict,
        attestation: Signed[VerdictDigest] | UnsetType = UNSET,
        durable: Slot | None = None,
    ) -> None:
        """Write ``verdict`` unless the slot has changed. A slot with a verdict never changes again.

        ``durable`` is ``slot`` without the answers that have no blob.
        """
        decided = replace(durable or slot, verdict=verdict, decided_at_ms=get_unix_time_ms(), attestation=attestation)
        if await self._ledger.swap_slot(slot, decided):
            reach_crash_point(CrashPoint.AFTER_VERDICT_RECORDED)
            self.adopt_slots([decided])
            if (refusal := verdict.refusal) is not None:
                logger.info(
                    "delta_refused",
                    round=self.round_number,
                    participant=slot.participant,
                    reason=refusal.reason.value,
                    message=refusal.message,
                )
        elif current := await self._ledger.get_slot(self.round_number, slot.participant):
            self.adopt_slots([current])

    async def read_closed_slots(self) -> None:
        """Learn of every saved delta. The caller must know that the round has closed, so that none can follow."""
        if self._has_all_slots or self.is_complete:
            return
        saved_sites = {name for name, slot in self.slots.items() if slot.is_saved}
        # Between regions, the linearizable reads below take up to 3 s.
        if (slots := await self._ledger.list_closed_slots(self.round_number, saved_sites)) is not None:
            self.adopt_slots(slots)
        else:
            await self._read_undecided_slots(await self._ledger.list_participants(self.round_number))
            # Read the state last: the slots are complete only if the round had not ended.
            if (await self._ledger.get_state()).ended_round_number >= self.round_number:
                raise UnavailableError(f"round {self.round_number} has already ended")
        self._has_all_slots = True

    async def read_sealed_submissions(self) -> tuple[Submission, ...]:
        """Return the round's final submissions. The caller must know that the round has closed."""
        await self.read_closed_slots()
        await self._read_undecided_slots(sorted(self.pending))
        if self.pending:
            raise UnavailableError(f"round {self.round_number} has {len(self.pending)} deltas with no verdict")
        await self._wait_for_verification(self.slots)
        return list_submissions(self.slots.values())

    async def _wait_for_verification(self, participants: Collection[str]) -> None:
        if not await self._verifications.wait_until(lambda: self.unverified.isdisjoint(participants), FAILOVER_S):
            raise UnavailableError(
                f"{len(self.unverified)} verdicts of round {self.round_number} lack valid signatures of two regions, "
                "and this node has not computed the same ones"
            )

    async def _read_undecided_slots(self, participants: Sequence[str]) -> None:
        """The watch may lag, but a slot that has a verdict is final."""
        names = [name for name in participants if name not in self.slots or self.slots[name].verdict is None]
        if len(names) > MAX_SINGLE_READ_COUNT:
            self.adopt_slots(await self._ledger.list_slots(self.round_number))
        elif names:
            slots = await asyncio.gather(*(self._ledger.get_slot(self.round_number, name) for name in names))
            self.adopt_slots(filter(None, slots))
