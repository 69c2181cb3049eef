"""Gathers what explains a round. ``pool explain`` and the dashboard differ only in their ``RecordSource``."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple, Protocol, TypeVar

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Message
from coframe.protocol.error_reports import ErrorReport
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.gate_config import Q16_ONE, GateConfig
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import list_changes
from coframe.protocol.rounds import RefusedAttempt, Revision, RoundReport
from coframe.protocol.signatures import Signed
from coframe.replay.contributions import Contribution, assign_attempts

MAX_LATE_ROUND_COUNT = 3  # The following reports that are searched for a round's late requests.

T = TypeVar("T", bound=Message)


class MessageReader(Protocol):
    def __call__(self, blob: BlobRef, message_type: type[T], /) -> Awaitable[T]: ...


class RecordSource(NamedTuple):
    read_message: MessageReader
    read_revision: Callable[[int], Awaitable[Revision]]
    read_report: Callable[[int], Awaitable[RoundReport | None]]  # None if the round has not ended.
    list_pending_attempts: Callable[[], Awaitable[Sequence[RefusedAttempt]]]  # Those that no report lists yet.
    list_error_reports: Callable[[], Awaitable[Sequence[Signed[ErrorReport]]]]


class RoundFacts(NamedTuple):
    report: RoundReport
    previous: RoundReport | None = None  # The report of the base revision.
    config_changes: Sequence[str] = ()  # Since the base revision.
    roster: Collection[str] = ()
    attempts: Sequence[Contribution] = ()  # Refused before a receipt.
    base_roster: Collection[str] | None = None  # Of the base revision's round, or of round 1. None if it is lost.
    error_reports: Sequence[ErrorReport] = ()  # The present ones, which cover only recent revisions.
    regression_limit: float | None = None
    base_version: int | None = None  # The format version of the base revision.
    gates: GateConfig | None = None


class _Base(NamedTuple):
    config: PoolConfig | None  # None if it is lost.
    report: RoundReport | None
    roster: Collection[str] | None


async def _read_roster(source: RecordSource, report: RoundReport | None) -> Collection[str] | None:
    if report is None or (report.skip is not None and report.skip.reason is Reason.ROUND_LOST):
        return None
    return (await source.read_message(report.record.roster, Roster)).public_keys


async def _read_base(source: RecordSource, report: RoundReport) -> _Base:
    base = await source.read_revision(report.record.base_revision)

    async def read_config() -> PoolConfig | None:
        try:
            return await source.read_message(base.config, PoolConfig)
        except RefusalError as error:
            if error.reason != Reason.NOT_FOUND:  # A restore may have lost it.
                raise
            return None

    async def read_report() -> tuple[RoundReport | None, Collection[str] | None]:
        found = report if report.record.round_number == 1 else await source.read_report(max(1, base.round_number))
        return found if base.number else None, await _read_roster(source, found)

    config, (base_report, roster) = await asyncio.gather(read_config(), read_report())
    return _Base(config, base_report, roster)


async def _list_attempts(source: RecordSource, report: RoundReport) -> list[Contribution]:
    number, attempts = report.record.round_number, list(report.refused_attempts or ())
    for listing_round in range(number + 1, number + 1 + MAX_LATE_ROUND_COUNT):
        if (following := await source.read_report(listing_round)) is None:
            attempts += await source.list_pending_attempts()
            break
        attempts += following.refused_attempts or ()
    return [item for round_number, item in assign_attempts(attempts) if round_number == number]


async def fetch_round_facts(source: RecordSource, report: RoundReport) -> RoundFacts:
    """The reads are concurrent, since each can take several round trips between regions."""
    base, config, roster, attempts, error_reports = await asyncio.gather(
        _read_base(source, report),
        source.read_message(report.record.config, PoolConfig),
        source.read_message(report.record.roster, Roster),
        _list_attempts(source, report),
        source.list_error_reports(),
    )
    base_config = base.config or config
    return RoundFacts(
        report,
        base.report,
        list_changes(base_config, config),
        roster.public_keys,
        attempts,
        base.roster,
        [signed.message for signed in error_reports],
        config.gates.regression_limit / Q16_ONE,
        base_config.version,  # The header of a genesis always has version 1.
        config.gates,
    )
