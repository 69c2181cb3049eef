"""The endpoint from which sites and administrators get the checkpoint that they keep for a restore."""

from coframe.node.api.calls import ANY_ROLE, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.checkpoints import Checkpoint, EncryptedCheckpoint, compute_tag, encrypt_checkpoint
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Role


async def _build_checkpoint(
    context: ApiContext, state: RoundState, settings: PoolSettings, members: list[Member]
) -> Checkpoint:
    report = await context.records.get_latest_report(state)
    return Checkpoint(
        opened_round=state.round_number,
        ended_round=state.ended_round_number,
        members=tuple(members),
        standings=report.standings if report else {},
        history=report.get_next_history() if report else GateHistory(),
        best_revision=report.best_revision if report else 0,
        config=await context.records.get_config(settings.config),
        settings_generation=settings.generation or 0,
        last_round=settings.last_round,
        revert_to=settings.revert_to,
    )


async def get_checkpoint(call: Call, member: Member) -> EncryptedCheckpoint | None:
    """Return None if the caller has the current one, or if it may have a better one than this restored pool."""
    context, pool_key = call.context, call.context.runtime.signing_key
    if await context.ledger.get_read_only_reason() is not None:
        return None
    state, settings = await context.view.refresh(), await context.ledger.get_settings()

    async def read_checkpoint() -> EncryptedCheckpoint:
        members = await context.ledger.list_members()
        return encrypt_checkpoint(pool_key, await _build_checkpoint(context, state, settings, members))

    if member.role == Role.SITE:
        # The process's copy of the members may lag, so it only decides when to read the store again.
        local = await _build_checkpoint(context, state, settings, context.membership.list_members())
        checkpoint = await context.checkpoints.get_result(compute_tag(pool_key, local), read_checkpoint)
    else:
        checkpoint = await read_checkpoint()
    return None if checkpoint.tag == call.request.query.get("known") else checkpoint


ROUTES = [Route("GET", "/v1/checkpoint", ANY_ROLE, get_checkpoint)]
