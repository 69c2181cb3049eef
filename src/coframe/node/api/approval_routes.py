"""The approval of a change by a second administrator. ``protocol/approvals.py`` says which changes need one."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import NoReturn

from msgspec.structs import asdict, replace

from coframe.node.api.calls import ADMINISTRATOR_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.change_routes import read_change
from coframe.node.api.context import ApiContext
from coframe.node.api.request_ids import apply_request_once
from coframe.node.recovery.entry_content import attribute_entries
from coframe.node.recovery.event_records import attribute_approval
from coframe.node.state.change_records import attach_proposal, get_current_request
from coframe.node.state.ledger import CONFIG_PREFIX, SETTINGS_KEY
from coframe.node.state.membership import build_caller_condition
from coframe.protocol.administration import APPROVALS_PATH
from coframe.protocol.api import PoolSettings
from coframe.protocol.approvals import (
    PROPOSAL_LIFETIME_MS,
    PROPOSALS_PATH,
    MemberChange,
    Proposal,
    ProposalSummary,
    SettingsChange,
    describe_member_changes,
    list_settings_events,
    may_loosen_checks,
    needs_approval,
)
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.events import Event, EventKind
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata.write_conditions import WriteCondition, require_for_writes

PROPOSAL_PREFIX = "proposals/"  # By ID. They are not logged, so a return to older disks can lose one.
MAX_QUOTED_CHANGE_COUNT = 5


def _summarize_changes(descriptions: Sequence[str]) -> str:
    omitted_count = len(descriptions) - MAX_QUOTED_CHANGE_COUNT
    return "; ".join(descriptions[:MAX_QUOTED_CHANGE_COUNT]) + f"; and {omitted_count} more" * (omitted_count > 0)


async def _submit_proposal(context: ApiContext, proposal: Proposal) -> NoReturn:
    proposal_id, proposal = proposal.proposal_id, replace(proposal, request=get_current_request())
    event = Event(EventKind.APPROVAL_REQUESTED, f"proposed {proposal_id}: {_summarize_changes(proposal.descriptions)}")
    await context.ledger.log.record_events([event], {PROPOSAL_PREFIX + proposal_id: encode_message(proposal)})
    raise RefusalError(
        Reason.APPROVAL_REQUIRED,
        "the change affects the readers or the quorum, or loosens a check, so it takes effect once another "
        f"administrator has run `coframe pool approve {proposal_id}`",
    )


async def _has_ever_opened_deltas(context: ApiContext, settings: PoolSettings) -> bool:
    """A round's deltas stay open to every site after the pool has restricted those of later rounds."""
    stored = await context.runtime.metadata.get_prefix(CONFIG_PREFIX)
    configs = [await context.records.get_config(blob) for blob in (settings.config, context.runtime.genesis.config)]
    return any(item.has_open_deltas for item in (*configs, *(decode_message(v, PoolConfig) for v in stored.values())))


@asynccontextmanager
async def guard_member_writes(
    call: Call, caller: Member
) -> AsyncIterator[Callable[[Sequence[MemberChange]], Awaitable[None]]]:
    """Yield the check of a request's changes. Its writes fail if the settings would now give another result."""
    context, settings = call.context, await call.context.ledger.get_settings()

    async def check_changes(changes: Sequence[MemberChange]) -> None:
        if settings.requires_approval:
            has_open_deltas = await _has_ever_opened_deltas(context, settings)
            if any(needs_approval(*change, has_open_deltas) for change in changes):
                descriptions, time_ms = describe_member_changes(changes), get_unix_time_ms()
                proposal = Proposal(caller.name, call.public_key, time_ms, descriptions, tuple(changes))
                await _submit_proposal(context, proposal)

    def check_settings(value: bytes | None) -> None:
        current = decode_message(value or b"", PoolSettings)
        if current.requires_approval and (not settings.requires_approval or current.config != settings.config):
            raise RefusalError(Reason.UNAVAILABLE, "the settings changed during the request; repeat it")

    with require_for_writes(WriteCondition(SETTINGS_KEY, encode_message(settings), check_settings)):
        yield check_changes


async def review_settings_change(call: Call, caller: Member, change: SettingsChange, is_revert: bool) -> list[Event]:
    """Return the events of ``change``. Raises ``RefusalError`` if ``caller`` may not make it alone."""
    context, previous, requested = call.context, change.previous, change.requested
    previous_config = await context.records.get_config(previous.config)
    events = list_settings_events(change, previous_config, is_revert)
    if previous.requires_approval:
        if not requested.requires_approval or may_loosen_checks(previous_config, change.config):
            descriptions, time_ms = tuple(event.description for event in events), get_unix_time_ms()
            await _submit_proposal(context, Proposal(caller.name, call.public_key, time_ms, descriptions, (), change))
    elif (
        requested.requires_approval
        and sum(item.is_active_administrator for item in await context.ledger.list_members()) < 2
    ):
        message = "the pool has one administrator, who could approve nothing; enroll another, and let it join"
        raise RefusalError(Reason.FORBIDDEN, message)
    return events


async def _find_proposer(context: ApiContext, proposal: Proposal) -> Member | None:
    """Return None if the proposal is void or has expired."""
    member = await context.ledger.get_member(proposal.proposer)
    is_valid = member is not None and member.is_active_administrator and member.public_key == proposal.proposer_key
    return member if is_valid and get_unix_time_ms() < proposal.time_ms + PROPOSAL_LIFETIME_MS else None


async def list_proposals(call: Call, _: Member) -> list[ProposalSummary] | list[Proposal]:
    values = await call.context.runtime.metadata.get_prefix(PROPOSAL_PREFIX)
    proposals = sorted((decode_message(value, Proposal) for value in values.values()), key=lambda item: item.time_ms)
    pending = [item for item in proposals if await _find_proposer(call.context, item)]
    if "content" in call.request.query:
        return pending
    return [ProposalSummary(item.proposal_id, item.proposer, item.time_ms, item.descriptions) for item in pending]


async def _apply_settings(context: ApiContext, change: SettingsChange) -> None:
    """Apply the fields that the proposer changed. A pause or a revert since then stays."""
    current, before = await context.ledger.get_settings(), asdict(change.previous)
    fields = {key: value for key, value in asdict(change.requested).items() if value != before[key]}
    if (requested := replace(current, **fields | {"generation": current.generation})) == current:
        return  # An earlier copy of the request has committed.
    if "config" in fields and current.config != change.previous.config:
        raise RefusalError(Reason.CONFLICT, "the configuration has changed since the proposal; propose it again")
    previous_config = await context.records.get_config(current.config)
    config = change.config if "config" in fields else previous_config
    await context.records.store_message(config)
    for blob in set(config.list_blobs()) - set(previous_config.list_blobs()):
        await context.runtime.blobs.get(blob)  # Every round would fail to load one that has been collected since.

    async def describe_change(_: PoolSettings) -> list[Event]:
        return list_settings_events(SettingsChange(current, requested, config), previous_config)

    await context.ledger.put_settings(
        requested,
        hash_message(current),
        config=config,
        review_change=describe_change,
        read_config=context.records.get_config,
    )


async def _read_proposal(call: Call, proposal_id: str) -> tuple[str, bytes, Proposal, Member]:
    key = PROPOSAL_PREFIX + proposal_id[:64]
    if (value := await call.context.runtime.metadata.get(key)) is not None:
        proposal = decode_message(value, Proposal)
        if (proposer := await _find_proposer(call.context, proposal)) is not None:
            return key, value, proposal, proposer
    message = f"no proposal {proposal_id[:64]!a} is pending; `coframe pool approve` lists those that are"
    raise RefusalError(Reason.NOT_FOUND, message)


async def _apply_proposal(call: Call, caller: Member, proposal_id: str) -> None:
    key, value, proposal, proposer = await _read_proposal(call, proposal_id)
    if proposer.name == caller.name:
        raise RefusalError(
            Reason.FORBIDDEN, f"{caller.name!r} made this proposal, so another administrator must approve it"
        )

    content_hash = call.request.query.get("content")
    if content_hash != proposal.content_hash and (content_hash or await call.context.ledger.get_request_hash()):
        message = f"the parameter content is {content_hash!a:.80}, expected the proposal's hash {proposal.content_hash}"
        raise RefusalError(Reason.MALFORMED_REQUEST, message)

    def check_pending(_: bytes | None) -> None:
        raise RefusalError(Reason.UNAVAILABLE, "the proposal changed during the request; repeat it")

    with (
        require_for_writes(WriteCondition(key, value, check_pending)),
        require_for_writes(build_caller_condition(proposer)),
        attribute_entries(proposer.name),
        attribute_approval(caller.name),
        attach_proposal(proposal),
    ):
        if proposal.settings is not None:
            await _apply_settings(call.context, proposal.settings)
        await call.context.membership.apply_changes(proposal.members)
    await call.context.runtime.metadata.transact({key: value}, {}, delete_keys=[key])


async def _discard_proposal(call: Call, proposal_id: str) -> None:
    key, _, proposal, _ = await _read_proposal(call, proposal_id)
    event = Event(EventKind.APPROVAL_REJECTED, f"rejected {proposal.proposal_id} of {proposal.proposer!r}")
    await call.context.ledger.log.record_events([event], delete_keys=[key])


async def approve_proposal(call: Call, caller: Member) -> None:
    async with read_change(call, str) as proposal_id:
        await apply_request_once(call, partial(_apply_proposal, call, caller, proposal_id))


async def reject_proposal(call: Call, _: Member) -> None:
    await apply_request_once(call, partial(_discard_proposal, call, await call.read_message(str)))


ROUTES = [
    Route("GET", PROPOSALS_PATH, STATUS_READER_ROLES, list_proposals),
    Route("POST", APPROVALS_PATH, ADMINISTRATOR_ROLE, approve_proposal),
    Route("POST", "/v1/admin/rejections", ADMINISTRATOR_ROLE, reject_proposal),
]
