"""Gathers what explains a round. ``pool explain`` and the dashboard differ only in their ``RecordSource``."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple, Protocol, TypeVar

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Message
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import list_changes
from coframe.protocol.rounds import RefusedAttempt, Revision, RoundReport
from coframe.replay.contributions import Contribution, assign_attempts

T = TypeVar("T", bound=Message)


class MessageReader(Protocol):
    def __call__(self, blob: BlobRef, message_type: type[T], /) -> Awaitable[T]: ...


class RecordSource(NamedTuple):
    read_message: MessageReader
    read_revision: Callable[[int], Awaitable[Revision]]
    read_report: Callable[[int], Awaitable[RoundReport | None]]  # None if the round has not ended.
    list_pending_attempts: Callable[[], Awaitable[Sequence[RefusedAttempt]]]  # Those that no report lists yet.


class RoundFacts(NamedTuple):
    report: RoundReport
    previous: RoundReport | None = None  # The report of the base revision.
    config_changes: Sequence[str] = ()  # Since the base revision.
    roster: Collection[str] = ()
    attempts: Sequence[Contribution] = ()  # Refused before a receipt.


async def fetch_round_facts(source: RecordSource, report: RoundReport) -> RoundFacts:
    record, number = report.record, report.record.round_number
    base = await source.read_revision(record.base_revision)
    configs = [await source.read_message(blob, PoolConfig) for blob in (base.config, record.config)]
    following = await source.read_report(number + 1)
    later_attempts = following.refused_attempts or () if following else await source.list_pending_attempts()
    attempts = assign_attempts(report.refused_attempts or (), number) + assign_attempts(later_attempts, number + 1)
    return RoundFacts(
        report,
        await source.read_report(base.round_number) if base.number else None,
        list_changes(*configs),
        (await source.read_message(record.roster, Roster)).public_keys,
        [item for round_number, item in attempts if round_number == number],
    )
