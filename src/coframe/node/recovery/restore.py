"""The log records with which a restored pool starts. From there on a restore is a start from old disks."""

import secrets
from collections.abc import Iterable

from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.recovery.inputs import BACKUP_RETENTION_KEY, build_entry_records
from coframe.node.recovery.log_state import LOG_STATE_KEY, LogState, LogTail
from coframe.node.recovery.mode import AdoptingLog
from coframe.node.state.ledger import Ledger
from coframe.node.state.node_set import HELD_NODE_REQUEST_KEY
from coframe.protocol.encoding import encode_message
from coframe.protocol.pool_log import Epoch, LogSegment, choose_next_epoch
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

# Releases before 0.5.0 kept an unfinished recovery under these.
EARLIER_READ_ONLY_KEY = "read_only"
EARLIER_RETENTION_KEY = "restore/retention"
EARLIER_PREFIXES = (EARLIER_READ_ONLY_KEY, "restore/", "start_check/")


def build_restore_records(
    log: LogSegment | None,
    head_revision: int,
    restoring_key: str | None = None,
    other_administrators: Iterable[str] = (),
) -> dict[str, bytes]:
    """A backup of a release before 0.5.0 has no ``log``.

    A restore compares the backup's log with that of the administrator with ``restoring_key``, which is as good as
    that one's answer. Nothing shows that an administrator has stored the enrollments in entries that are not final,
    among which may be those of ``other_administrators``.
    """
    if log is None:
        epoch, tail, final_index, records = Epoch(0, 0, secrets.token_hex(32)), LogTail(), 0, dict[str, bytes]()
    else:
        head, (tail, records) = log.head.message, build_entry_records(log)
        epoch, final_index = choose_next_epoch(head.epoch, secrets.token_hex(32)), head.final_index
    records[HELD_NODE_REQUEST_KEY] = b""  # The restore has chosen the nodes.
    state = LogState(0, AdoptingLog(epoch), tail, final_index, head_revision)
    if tail.index > final_index:
        names = tuple(sorted(other_administrators))
        state = replace(state, unstored_index=tail.index, unstored_administrators=names or UNSET)
    if restoring_key is not None:
        state = replace(state, contact_ms=get_unix_time_ms(), restoring_key=restoring_key)
    return records | {LOG_STATE_KEY: encode_message(state)}


async def continue_earlier_recovery(metadata: MetadataStore) -> None:
    """A pool that a release before 0.5.0 left read-only continues as a restored one, and not as a current one."""
    if await metadata.get(EARLIER_READ_ONLY_KEY) is not None:
        puts = build_restore_records(None, (await Ledger(metadata).get_state()).head.number)
        if (retention := await metadata.get(EARLIER_RETENTION_KEY)) is not None:
            puts[BACKUP_RETENTION_KEY] = retention
        await metadata.transact({LOG_STATE_KEY: None}, puts, EARLIER_PREFIXES)
