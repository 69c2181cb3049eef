"""The part of a backup that no revision or result signs. ``docs/formats/backup.md`` specifies it."""

from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import Count, Message
from coframe.protocol.members import Member

BACKUP_STATE_PATH = "/v1/admin/backup-state"


class BackupState(Message, frozen=True):
    members: tuple[Member, ...]
    settings: PoolSettings
    opened_round: Count  # The newest round that had opened before ``members`` and ``settings`` were read.
