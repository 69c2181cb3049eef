"""The endpoints from which sites and administrators get the members and settings that they keep for a restore."""

from contextlib import suppress

from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.api.calls import ANY_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.state.ledger import RoundState
from coframe.node.state.retention import EXPIRED_ROUND_KEY, RETENTION_PREFIX, get_longest_retention
from coframe.protocol.api import PoolSettings
from coframe.protocol.backups import BACKUP_STATE_PATH, BackupState
from coframe.protocol.checkpoints import CHECKPOINT_REVISION_COUNT, Checkpoint, EncryptedCheckpoint, encrypt_checkpoint
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.signatures import Signed


async def _read_earlier_configs(context: ApiContext, state: RoundState, settings: PoolSettings) -> list[PoolConfig]:
    configs = []
    for blob in dict.fromkeys(item.config for item in (state.head, state.record) if item is not None):
        if blob != settings.config:
            with suppress(RefusalError):  # An earlier restore may have lost it.
                configs.append(await context.records.read_message(blob, PoolConfig))
    return configs


async def _build_checkpoint(context: ApiContext) -> Checkpoint:
    while True:  # A round that opened or ended between the reads would misdate the settings.
        state, settings = await context.ledger.get_state(), await context.ledger.get_settings()
        is_revert_started = await context.ledger.is_revert_started(state, settings)
        if (await context.ledger.get_state()).position == state.position:
            break
    members, report = await context.ledger.list_members(), await context.records.get_latest_report(state)
    revoked_names = {member.name for member in members if member.is_revoked}
    # After ``members``: a generation from before a reinstatement would make a later revocation look lifted.
    generations = await context.ledger.get_reinstatement_generations() if revoked_names else {}
    revision_count = min(state.head.number, CHECKPOINT_REVISION_COUNT)
    revisions = await context.ledger.list_revisions(state.head.number + 1 - revision_count, revision_count)
    return Checkpoint(
        opened_round=state.round_number,
        ended_round=state.ended_round_number,
        members=tuple(members),
        standings=report.standings if report else {},
        history=replace(report.get_next_history(), shares=UNSET) if report else GateHistory(),
        best_revision=report.best_revision if report else 0,
        config=await context.records.get_config(settings.config),
        settings_generation=settings.generation or 0,
        last_round=settings.last_round,
        revert_to=settings.revert_to,
        head_revision=state.head.number,
        is_revert_started=is_revert_started,
        earlier_configs=tuple(await _read_earlier_configs(context, state, settings)),
        revisions=tuple(revisions),
        reinstatement_generations={name: generations[name] for name in revoked_names & generations.keys()},
        restore_ids=tuple(sorted(await context.ledger.get_restore_ids())) or UNSET,
    )


async def get_checkpoint(call: Call, member: Member) -> EncryptedCheckpoint | None:
    """Return None if the caller has the current one, or if it may have a better one than this restored pool."""
    context = call.context
    # In this order: a site's proof makes the pool read-only before the start check ends.
    may_be_outdated = bool(call.request.query.get("known")) and await context.ledger.is_awaiting_sites()
    if await context.ledger.get_read_only_reason() is not None:
        return None
    if may_be_outdated:
        if member.role == Role.SITE:  # The daemon's next poll gets it. A command has no later poll, so it retries.
            return None
        raise UnavailableError("the nodes have restarted, and give no checkpoint until the start check has ended")

    async def read_checkpoint() -> EncryptedCheckpoint:
        return encrypt_checkpoint(context.runtime.keys.data_key, await _build_checkpoint(context))

    if member.role == Role.SITE:
        state, settings = await context.view.refresh(), await context.ledger.get_settings()
        # The process's copy of the members may lag, so it only decides when to read the store again.
        key = f"{state.position} {settings.generation} {context.membership.change_count}"
        checkpoint = await context.checkpoints.get_result(key, read_checkpoint)
    else:
        checkpoint = await read_checkpoint()
    return None if checkpoint.tag == call.request.query.get("known") else checkpoint


async def get_backup_state(call: Call, _: Member) -> Signed[BackupState]:
    ledger = call.context.ledger
    if "writable" in call.request.query and (reason := await ledger.get_read_only_reason()) is not None:
        raise RefusalError(Reason.CONFLICT, f"the pool is read-only: {reason}")
    opened_round = (await ledger.get_state()).round_number
    runtime = call.context.runtime
    retention = get_longest_retention(await runtime.metadata.get_prefix(RETENTION_PREFIX), runtime.settings.node_count)
    expired_round = int(await runtime.metadata.get(EXPIRED_ROUND_KEY) or 0) or UNSET
    state = BackupState(
        tuple(await ledger.list_members()), await ledger.get_settings(), opened_round, expired_round, retention
    )
    return call.context.runtime.keys.signer.sign_message(state)


ROUTES = [
    Route("GET", "/v1/checkpoint", ANY_ROLE, get_checkpoint),
    Route("GET", BACKUP_STATE_PATH, STATUS_READER_ROLES, get_backup_state),
]
