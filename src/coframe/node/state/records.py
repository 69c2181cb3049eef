"""Cached reads of immutable records: configurations, rosters, results, revisions and reports."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from coframe.concurrency.duty_cycle import DutyCycle
from coframe.concurrency.tasks import TaskCache
from coframe.formats import get_round_format
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Message, decode_message, encode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Roster, Standing
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.report_extracts import build_open_report
from coframe.protocol.rounds import Revision, RoundRecord, RoundReport, RoundResult, Submission
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.scheduling import await_all

OLDER_ROUND_TIME_FRACTION = 0.2  # Any site can ask for old rounds, and each miss decodes a whole report.

MessageT = TypeVar("MessageT", bound=Message)


@dataclass(frozen=True)
class EndedRound:
    result: RoundResult
    report: RoundReport
    submissions: dict[str, Submission]

    @cached_property
    def submitted_blobs(self) -> frozenset[BlobRef]:
        return frozenset(self.report.list_submitted_blobs())

    @cached_property
    def open_report(self) -> RoundReport:
        return build_open_report(self.report)


class Records:
    def __init__(self, ledger: Ledger, blobs: BlobStore) -> None:
        self._ledger = ledger
        self._blobs = blobs
        # For the current round and each cached one, so that an eviction needs a miss of ``_ended_rounds``.
        self._configs: TaskCache[BlobRef, PoolConfig] = TaskCache(4)
        self._rosters: TaskCache[BlobRef, Roster] = TaskCache(4)
        self._newest_round: TaskCache[int, EndedRound] = TaskCache(1)
        self._ended_rounds: TaskCache[int, EndedRound] = TaskCache(2)  # Each holds about 2.5 kB a site.
        self.older_round_work = DutyCycle(OLDER_ROUND_TIME_FRACTION)

    async def read_message(self, blob: BlobRef, message_type: type[MessageT]) -> MessageT:
        return decode_message(await self._blobs.get(blob), message_type)

    async def store_message(self, message: Message, round_number: int = 0) -> BlobRef:
        return await self.store_bytes(encode_message(message), round_number)

    async def store_bytes(self, data: bytes, round_number: int = 0) -> BlobRef:
        blob = describe_blob(BlobKind.RECORD, round_number, data)
        await self._blobs.put(blob, data)
        return blob

    async def store_inline_answers(self, answers: Iterable[BlobRef]) -> None:
        """Make the blobs of recorded ``answers`` durable. It must precede a slot's last answer, and its verdict."""

        async def store_answer(answer: BlobRef) -> None:
            if (content := await self._ledger.get_inline_answer(answer)) is not None:
                await self._blobs.put(answer, content)

        await await_all(map(store_answer, answers))

    async def store_answers_that_fit(self, slot: Slot) -> Slot:
        """Return ``slot`` with only the answers whose blobs are durable, because a round must end on full disks."""
        for index, answer in enumerate(() if slot.is_answered else slot.answers):
            try:
                await self.store_inline_answers([answer])
            except RefusalError as error:
                if error.reason is not Reason.STORAGE_FULL:
                    raise
                signatures = slot.answer_signatures and slot.answer_signatures[:index]
                return replace(slot, answers=slot.answers[:index], answer_signatures=signatures)
        return slot

    async def get_config(self, blob: BlobRef) -> PoolConfig:
        return await self._configs.get_result(blob, lambda: self.read_message(blob, PoolConfig))

    async def get_roster(self, blob: BlobRef) -> Roster:
        return await self._rosters.get_result(blob, lambda: self.read_message(blob, Roster))

    async def get_revision(self, state: RoundState, number: int) -> Revision:
        return state.head if number == state.head.number else await self._ledger.get_revision(number)

    async def get_ended_round(self, state: RoundState, round_number: int) -> EndedRound:
        """``round_number`` must be from 1 to ``state.ended_round_number``."""

        async def read_ended_round() -> EndedRound:
            result = state.result
            if result is None or result.round_number != round_number:
                result = await self._ledger.get_result(round_number)
            data = await self._blobs.get(result.report)
            with self.older_round_work.measure_work():
                report = decode_message(data, RoundReport)
                submissions = {item.commitment.message.participant: item for item in report.submissions}
            return EndedRound(result, report, submissions)

        if round_number == state.ended_round_number:
            return await self._newest_round.get_result(round_number, read_ended_round)
        await self.older_round_work.wait_for_turn()
        return await self._ended_rounds.get_result(round_number, read_ended_round)

    async def get_latest_report(self, state: RoundState) -> RoundReport | None:
        state.check_inputs()
        if state.result is None:
            return None
        return (await self.get_ended_round(state, state.result.round_number)).report

    async def get_private_record(self, state: RoundState) -> RoundRecord:
        """Return the record of the round that has not ended, with its penalties, shares and affiliations."""
        report = await self.get_latest_report(state)
        record, history = state.require_record(), report.get_next_history() if report else GateHistory()
        roster, rules = await self.get_roster(record.roster), get_round_format(record.version).combining
        shares = rules.select_roster_shares(history.shares, roster) if record.shares_hash else UNSET
        return replace(record.with_penalties(history.penalties, shares), affiliations=roster.affiliations)

    async def get_standings(self, state: RoundState) -> dict[str, Standing]:
        report = await self.get_latest_report(state)
        return report.standings if report else {}
