"""A node's own view of a sealed round. No node takes the list of the round's deltas from another."""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec import UNSET

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import TICK_S
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.state.ledger import RoundState
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import Submission, select_accepted


class SealedRound(NamedTuple):
    active: ActiveRound
    state: RoundState  # It may still be open, if every site has a verdict.
    submissions: Sequence[Submission]
    accepted: Sequence[Submission]


class SealReader:
    def __init__(self, view: RoundView, follower: RoundFollower, wakeups: Notifier) -> None:
        self._view = view
        self._follower = follower
        self._wakeups = wakeups

    def _is_closed(self, active: ActiveRound) -> bool:
        """A round in which every site has a verdict cannot change, so it counts before its close has committed."""
        state = self._view.state
        is_current = state.record == active.record and state.phase != "ended" and state.abort is UNSET
        return is_current and (state.phase == "closed" or active.table.is_complete)

    async def wait_for_next_seal(self, previous_round_number: int) -> int:
        """Return the number of a later round, once this node knows of no delta that lacks a verdict."""
        while True:
            active = self._follower.active
            if active is not None and active.record.round_number > previous_round_number and self._is_closed(active):
                with suppress(UnavailableError):  # These reads overlap with the last audits.
                    await active.table.read_closed_slots()
                if not active.table.pending:
                    return active.record.round_number
            await self._wakeups.wait_for_change(None)

    async def read_sealed_round(self, round_number: int) -> SealedRound:
        """Wait for the seal. Raises ``UnavailableError`` once the round has ended."""
        while True:
            active = await self._follower.wait_for_round(round_number)
            if self._is_closed(active):
                with suppress(UnavailableError):
                    state, submissions = self._view.state, await active.table.read_sealed_submissions()
                    return SealedRound(active, state, submissions, select_accepted(submissions))
            await self._wakeups.wait_for_change(TICK_S)

    async def wait_for_close(self, state: RoundState) -> None:
        await self._view.changes.wait_until(lambda: self._view.state.position >= (state.round_number, 1, False))
