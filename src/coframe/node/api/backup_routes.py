"""The endpoint that gives a backup the members and the settings."""

from msgspec import UNSET

from coframe.node.api.calls import STATUS_READER_ROLES, Call, Route
from coframe.node.state.retention import EXPIRED_ROUND_KEY, RETENTION_PREFIX, get_longest_retention
from coframe.protocol.backups import BACKUP_STATE_PATH, BackupState
from coframe.protocol.members import Member
from coframe.protocol.signatures import Signed


async def get_backup_state(call: Call, _: Member) -> Signed[BackupState]:
    ledger, runtime = call.context.ledger, call.context.runtime
    opened_round = (await ledger.get_state()).round_number
    retention = get_longest_retention(await runtime.metadata.get_prefix(RETENTION_PREFIX), runtime.settings.node_count)
    expired_round = int(await runtime.metadata.get(EXPIRED_ROUND_KEY) or 0) or UNSET
    state = BackupState(
        tuple(await ledger.list_members()), await ledger.get_settings(), opened_round, expired_round, retention
    )
    return runtime.keys.signer.sign_message(state)


ROUTES = [Route("GET", BACKUP_STATE_PATH, STATUS_READER_ROLES, get_backup_state)]
