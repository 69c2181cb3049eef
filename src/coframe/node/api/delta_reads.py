"""Records who reads other sites' deltas, and keeps a reader from those that were sent before a site accepted it."""

from functools import partial

from msgspec.structs import replace

from coframe.concurrency.tasks import TaskCache
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.membership import Membership
from coframe.node.state.reader_records import READ_TIME_PREFIX, list_read_times, list_reader_changes
from coframe.node.state.records import Records
from coframe.protocol.api import DeltaReader
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.events import Event, EventKind
from coframe.protocol.members import Member, Role
from coframe.protocol.readers import ReaderHistory, has_listed_delta
from coframe.protocol.rounds import RoundReport
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

READ_PERIOD_MS = 3_600_000  # A worker records one read for each member, round and such period.
CACHED_READ_COUNT = 4096


class DeltaReads:
    def __init__(self, metadata: MetadataStore, ledger: Ledger, records: Records, membership: Membership) -> None:
        self._metadata = metadata
        self._ledger = ledger
        self._records = records
        self._membership = membership
        self._histories: TaskCache[tuple[bytes | None, int], ReaderHistory] = TaskCache(1)
        self._checks: TaskCache[tuple[int, int], bool] = TaskCache(64)
        self._reads: TaskCache[tuple[str, str | None, int, int], None] = TaskCache(CACHED_READ_COUNT)

    async def _fetch_changes(self, is_local: bool = False) -> ReaderHistory:
        """The result has every administrator's change so far, and no read times."""

        async def read_history() -> ReaderHistory:
            members = [member for member in await self._ledger.list_members() if member.is_reader]
            readers = tuple(DeltaReader(member.name, member.role, member.public_key) for member in members)
            return ReaderHistory(readers, await list_reader_changes(self._metadata), {})

        # A reader's rotation of its own key changes only the second value.
        versions = await self._ledger.get_membership_version(is_local), self._membership.reader_write_count
        return await self._histories.get_result(versions, read_history)

    async def fetch_history(self) -> ReaderHistory:
        history = await self._fetch_changes()
        return replace(history, read_times_ms=await list_read_times(self._metadata))

    async def require_accepted_reader(self, state: RoundState, reader: Member, round_number: int) -> None:
        """Raise ``RefusalError`` if the round's update contains a delta that was sent under a list without ``reader``.

        It covers all deltas of that round, since the update less the others would give that one.
        The caller has just read ``reader`` by a linearizable read, so this node's replica has every earlier change.
        """
        first_round = (await self._fetch_changes(is_local=True)).get_first_round(reader.name)
        find_delta = partial(self._has_earlier_listed_delta, state, round_number, first_round)
        if first_round > 1 and await self._checks.get_result((round_number, first_round), find_delta):
            raise RefusalError(
                Reason.FORBIDDEN,
                f"{reader.name!r} is a reader from round {first_round} on, and round {round_number} uses an earlier "
                "delta of a site that lists the readers that it accepts; start at a later round with --first-round",
            )

    async def fetch_first_report_round(self, member: Member) -> int:
        """Return the round before which a site's list of readers hides reports. An administrator backs all up."""
        return (await self._fetch_changes()).get_first_round(member.name) if member.role is Role.AUDITOR else 1

    async def require_readable_report(self, reader: Member, report: RoundReport) -> None:
        first_round, round_number = await self.fetch_first_report_round(reader), report.record.round_number
        if round_number < first_round and has_listed_delta(report):
            raise RefusalError(
                Reason.FORBIDDEN,
                f"{reader.name!r} is a reader from round {first_round} on, and the report of round {round_number} has "
                "the verdict of a site that lists the readers that it accepts; a replay also reads the previous "
                f"report, so give it a --first-round of at least {first_round + 1}",
            )

    async def _has_earlier_listed_delta(self, state: RoundState, round_number: int, first_round: int) -> bool:
        report = (await self._records.get_ended_round(state, round_number)).report
        blobs = (*(item.payload for item in report.submissions), *report.list_fill_blobs())
        payloads = {blob for blob in blobs if blob.kind is BlobKind.SUBMISSION and blob.round_number < first_round}
        for number in sorted({blob.round_number for blob in payloads}):
            submissions = (await self._records.get_ended_round(state, number)).report.submissions
            if any(item.commitment.message.has_reader_list and item.payload in payloads for item in submissions):
                return True
        return False

    async def record_read(self, member: Member, round_number: int) -> None:
        """Return once an event of this period says durably that ``member`` read deltas of the round."""

        async def write_event() -> None:
            event = Event(EventKind.DELTAS_READ, f"read deltas of round {round_number}", round_number=round_number)
            # Every member sees the read times, so they name no site.
            puts = {READ_TIME_PREFIX + member.name: b"%d" % time_ms} if member.is_reader else {}
            await self._ledger.log.record_events([event], puts)

        time_ms = get_unix_time_ms()
        await self._reads.get_result(
            (member.name, member.public_key, round_number, time_ms // READ_PERIOD_MS), write_event
        )
