"""Messages that reconcile a restored pool with its sites. ``docs/formats/backup.md`` specifies them."""

from typing import Literal

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, Message
from coframe.protocol.members import MemberName, Roster
from coframe.protocol.rounds import Revision, RoundRecord
from coframe.protocol.signatures import Signed


class RestoreStatus(Message, frozen=True):
    """What the pool has recovered so far."""

    restore_id: Digest
    head_revision: Count
    weights_revision: Count  # The revision whose weights the next round would start from.
    has_reported: bool  # Whether the caller's report is recorded.


class HeadReport(Message, frozen=True):
    """The newest messages that the pool had signed for one site."""

    restore_id: Digest  # A report cannot be replayed in a later restore.
    head: Signed[Revision] | None
    record: Signed[RoundRecord] | None
    roster: Roster | None  # The roster that ``record`` names, which sites keep up to format version 2.
    version: Literal[1] = 1


class RestoreProgress(Message, frozen=True):
    """The administrator's view of a restore."""

    backup_revision: Count
    backup_round: Count  # The last round that had ended.
    head_revision: Count
    weights_revision: Count
    reported_revision: Count  # The newest revision that a site knows of. ``head_revision`` must reach it.
    round_number: Count  # The newest round that is known to have opened.
    pending_sites: tuple[MemberName, ...]
    roster: Roster | None  # The newest that a site has supplied, if it is newer than the backup and the checkpoint.
    roster_round: Count = 0
    is_roster_outdated: bool = False  # A revocation or a setting may be in neither the backup nor a checkpoint.
    checkpoint_round: Count = 0  # The newest round that had opened at the newest checkpoint.
    other_administrators: tuple[MemberName, ...] = ()  # They may have made revocations that no checkpoint has.
    lost_version: Count | None = None  # The format version of a ``pool upgrade`` that must be repeated.
    # Set after ``--trust-disk``: whether no member knows a later round or revision than the nodes' disks.
    are_disks_current: bool | UnsetType = UNSET

    @property
    def members_round(self) -> int:
        """The newest round whose members are known."""
        return max(self.settings_round, self.roster_round)

    @property
    def settings_round(self) -> int:
        """The newest round whose settings are known."""
        return max(self.backup_round, self.checkpoint_round)
