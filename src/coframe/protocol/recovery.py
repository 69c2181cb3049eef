"""What a pool tells its administrator about its witnesses and its recovery."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

RECOVERY_STATUS_PATH = "/v1/status/recovery"
DISCONTINUITY_PATH = "/v1/admin/discontinuity"
NO_OTHER_DISKS_PARAMETER = "no_other_disks"  # With 1, a discontinuity does not wait for the witnesses' silence.


class RecoveryStatus(Struct, frozen=True):
    state: Literal["serving", "awaiting_acknowledgments", "recovering"] = "serving"
    missing_site_count: int = 0  # At least this many of ``pending_sites`` must connect.
    pending_sites: tuple[str, ...] = ()
    pending_groups: tuple[tuple[str, ...], ...] = ()  # Each has the two or more pending sites of one organization.
    needs_administrator: bool = False
    retired_sites: tuple[str, ...] = ()  # Those of ``pending_sites`` whose awaited key was revoked or replaced.
    awaits_all_members: bool = False  # No sites are known as the witnesses, so any member may hold a later log.
    has_pending_administrator: bool = False  # Then ``pending_sites`` can also name administrators.
    is_contact_expired: bool = False  # The disks are old enough to predate a discontinuity, so administrators count.
    unconfirmed_senders: tuple[str, ...] = ()  # Only these sites hold revision ``head_revision``, from before 0.5.0.
    has_fork: bool = False  # A site holds another revision ``head_revision``, which a release before 0.5.0 signed.
    # The remaining fields describe the recovery in progress, or else the newest one.
    backup_revision: int = 0  # The head of the disks or the backup from which the nodes started.
    backup_round: int = 0  # The last round that had ended there.
    head_revision: int = 0
    weights_revision: int = 0  # The revision whose weights the next round starts from.
    round_number: int = 0  # The newest round that is known to have opened.
    lost_round_count: int = 0  # The newest rounds, whose reports only the lost disks had.
    is_storage_full: bool = False  # The nodes could not store weights or records that the recovery needs.
    lacks_revisions: bool = False  # The log names revisions after ``head_revision``, which no member has supplied.

    @property
    def is_ending(self) -> bool:
        """Whether the pool does not serve yet, but waits for no member and no operator."""
        is_blocked = self.is_storage_full or self.has_fork or self.is_contact_expired or self.needs_administrator
        return self.state != "serving" and not self.missing_site_count and not is_blocked

    def remove_names(self) -> "RecoveryStatus":
        """Return the status for a viewer, without the lists that name a site."""
        lists = [name for name in self.__struct_fields__ if isinstance(getattr(self, name), tuple)]
        return replace(self, **dict.fromkeys(lists, ()))
