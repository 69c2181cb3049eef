"""Keeps a site's final refusals for the next report, so that the administrator can see why the site is missing."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from coframe.node.state.ledger import Ledger
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.rounds import Refusal, RefusedAttempt

MAX_WRITE_COUNT = 4  # By one API worker, for one site in one round.
MAX_MESSAGE_LENGTH = 300


class RefusalLog:
    def __init__(self, ledger: Ledger, view: RoundView) -> None:
        self._ledger = ledger
        self._view = view
        self._round_number = 0
        self._recorded: dict[str, set[tuple[int, Reason]]] = {}  # During round ``_round_number``, by participant.

    @asynccontextmanager
    async def record_refusal(self, participant: str, round_number: int) -> AsyncIterator[None]:
        try:
            yield
        except RefusalError as error:
            if not error.reason.is_retryable and error.reason is not Reason.CONFLICTING_COMMITMENT:
                with suppress(UnavailableError):
                    await self._write_attempt(participant, round_number, error)
            raise

    async def _write_attempt(self, participant: str, round_number: int, error: RefusalError) -> None:
        state = self._view.state
        if self._round_number != state.round_number:
            self._round_number, self._recorded = state.round_number, {}
        recorded = self._recorded.setdefault(participant, set())
        is_new = (round_number, error.reason) not in recorded and len(recorded) < MAX_WRITE_COUNT
        if is_new and 1 <= round_number <= state.round_number:
            recorded.add((round_number, error.reason))
            refusal = Refusal(error.reason, error.message[:MAX_MESSAGE_LENGTH])
            while not await self._ledger.record_attempt(state, RefusedAttempt(participant, refusal, round_number)):
                state = await self._ledger.get_state()
