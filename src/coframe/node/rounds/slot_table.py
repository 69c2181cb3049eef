"""One node's copy of the slots of one round."""

import asyncio
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Sequence

from coframe.concurrency.tasks import Notifier
from coframe.node.state.ledger import Ledger, Slot, list_submissions
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import Submission

MAX_SINGLE_READ_COUNT = 64  # For more slots, one read of all is faster.


class SlotTable:
    def __init__(
        self,
        ledger: Ledger,
        round_number: int,
        roster_size: int,
        on_advance: Callable[[Slot], None],
        notify_idle: Callable[[], None],
    ) -> None:
        """``notify_idle`` is called whenever a change leaves no saved delta without a verdict."""
        self._ledger = ledger
        self._round_number = round_number
        self._roster_size = roster_size
        self._on_advance = on_advance
        self._notify_idle = notify_idle
        self._is_sealed = False
        self.slots: dict[str, Slot] = {}
        self.pending: set[str] = set()  # Saved, with no verdict.
        # By the node that received the payload: when each delta with no verdict was fully answered, oldest first.
        self.queues: defaultdict[int, OrderedDict[str, float]] = defaultdict(OrderedDict)
        # By the same node: the deltas that are still being answered, oldest first, until the evaluator takes them.
        self.unanswered: defaultdict[int, OrderedDict[str, None]] = defaultdict(OrderedDict)
        self.advanced_at: dict[int, float] = {}  # When a delta of each queue last got its verdict.
        self.decided_count = 0
        self.accepted_count = 0
        self.changes = Notifier()

    @property
    def is_complete(self) -> bool:
        """Whether every site on the roster has a verdict, so that no slot can change."""
        return 0 < self._roster_size == self.decided_count

    @property
    def is_fully_saved(self) -> bool:
        return self._roster_size == self.decided_count + len(self.pending)

    async def run(self) -> None:
        async for _, slots in self._ledger.watch_slots(self._round_number):
            self.adopt_slots(slots)

    def adopt_slots(self, slots: Iterable[Slot]) -> None:
        now = time.monotonic()
        for slot in slots:
            participant = slot.participant
            if participant in self.slots and self.slots[participant].progress >= slot.progress:
                continue
            self.slots[participant] = slot
            self._on_advance(slot)
            if slot.node_index is None:
                continue
            if slot.verdict is None and len(slot.answers) < EXCHANGE_COUNT:
                if participant not in self.pending:
                    self.unanswered[slot.node_index][participant] = None
                    self.changes.notify()
            else:
                self.unanswered[slot.node_index].pop(participant, None)
            if slot.verdict is not None:
                self.decided_count += 1
                self.accepted_count += slot.is_accepted
                self.pending.discard(participant)
                self.queues[slot.node_index].pop(participant, None)
                self.advanced_at[slot.node_index] = now
            else:
                self.pending.add(participant)
                if len(slot.answers) == EXCHANGE_COUNT:
                    self.queues[slot.node_index][participant] = now
                    self.changes.notify()
        if not self.pending:
            self._notify_idle()

    async def read_submissions(self, participants: Sequence[str]) -> tuple[Submission, ...]:
        """Return the submissions of ``participants``, whose verdicts have been recorded."""
        await self._read_undecided_slots(participants)
        submissions = list_submissions(self.slots[name] for name in participants if name in self.slots)
        if len(submissions) != len(participants):
            raise UnavailableError(f"{len(submissions)} of {len(participants)} expected verdicts exist")
        return submissions

    async def read_sealed_submissions(self) -> tuple[Submission, ...]:
        """Return the round's final submissions. The caller must know that the round has closed."""
        if not self._is_sealed and not self.is_complete:
            await self._read_undecided_slots(await self._ledger.list_participants(self._round_number))
            # Read the state last: the slots are complete only if the round had not ended.
            if (await self._ledger.get_state()).ended_round_number >= self._round_number:
                raise UnavailableError(f"round {self._round_number} has already ended")
            if self.pending:
                raise UnavailableError(f"round {self._round_number} has {len(self.pending)} deltas with no verdict")
        self._is_sealed = True
        return list_submissions(self.slots.values())

    async def _read_undecided_slots(self, participants: Sequence[str]) -> None:
        """The watch may lag, but a slot that has a verdict is final."""
        names = [name for name in participants if name not in self.slots or self.slots[name].verdict is None]
        if len(names) > MAX_SINGLE_READ_COUNT:
            self.adopt_slots(await self._ledger.list_slots(self._round_number))
        elif names:
            slots = await asyncio.gather(*(self._ledger.get_slot(self._round_number, name) for name in names))
            self.adopt_slots(filter(None, slots))
