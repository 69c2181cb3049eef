"""The part of a backup that no revision or result signs. ``docs/formats/backup.md`` specifies it."""

from msgspec import UNSET, UnsetType

from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import Count, HashedMessage
from coframe.protocol.members import Member

BACKUP_STATE_PATH = "/v1/admin/backup-state"


class BackupState(HashedMessage, frozen=True):
    hash_domain = "BackupState"

    members: tuple[Member, ...]
    settings: PoolSettings
    opened_round: Count  # The newest round that had opened before ``members`` and ``settings`` were read.
    expired_round: Count | UnsetType = UNSET  # The newest round whose submissions a retention has deleted, if any.
    retention_round_count: Count | UnsetType = UNSET  # The longest among the nodes; 0 keeps all rounds.
