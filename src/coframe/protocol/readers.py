"""Who can read the deltas, and since when. Every member may know it. See journal/accountability.md."""

from typing import Literal

from coframe.protocol.api import DeltaReader
from coframe.protocol.encoding import Count, Message
from coframe.protocol.events import has_new_credentials
from coframe.protocol.members import Member, MemberName, Role
from coframe.protocol.rounds import RoundReport

READER_HISTORY_PATH = "/v1/readers/history"

ReaderAction = Literal["added", "reissued", "removed"]


class ReaderChange(Message, frozen=True):
    """An administrator's change of a reader. A reissue can pass the name to another party."""

    name: MemberName
    role: Role  # After a removal, the former one: a site must not learn that the member is now a site.
    action: ReaderAction
    round_number: Count  # The newest round that had opened.
    time_ms: Count
    actor: str | None


class ReaderHistory(Message, frozen=True):
    readers: tuple[DeltaReader, ...]
    changes: tuple[ReaderChange, ...]  # Oldest first.
    read_times_ms: dict[MemberName, Count]  # When each present or former reader was last seen reading deltas.

    def _list_grants(self, name: str) -> list[ReaderChange]:
        """After a discontinuity, a later one can have a lower round number."""
        return [change for change in self.changes if change.name == name and change.action != "removed"]

    def get_grant_time(self, name: str) -> int:
        """Return when the present reader ``name`` got its access. 0 stands for the pool's founding or its upgrade."""
        return max((grant.time_ms for grant in self._list_grants(name)), default=0)

    def get_first_round(self, name: str) -> int:
        """Return the first round that opened with the present reader ``name``.

        Of an earlier round it reads no delta if a site sent its own under a list of accepted readers.
        """
        return 1 + max((grant.round_number for grant in self._list_grants(name)), default=0)


def has_listed_delta(report: RoundReport) -> bool:
    return any(item.commitment.message.has_reader_list for item in report.submissions)


def find_reader_action(previous: Member | None, member: Member) -> tuple[ReaderAction, Role] | None:
    """Return what an administrator's write of ``member`` does to the readers, if anything."""
    if previous is None or not previous.is_reader:
        return ("added", member.role) if member.is_reader else None
    if not member.is_reader:
        return "removed", previous.role
    return ("reissued", member.role) if has_new_credentials(previous, member) else None
