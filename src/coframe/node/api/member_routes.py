"""Endpoints for a member's own record, and for the administrator."""

import asyncio
from functools import partial

from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.assets import check_assets_or_episodes, decode_assets, decode_withheld_episodes
from coframe.aggregation.config import check_withheld_episodes
from coframe.audit.coverage import check_audit_coverage
from coframe.formats import get_round_format
from coframe.formats.growth import grow_config
from coframe.formats.upgrade import check_upgrade
from coframe.model.widening import WideningError
from coframe.node.api.approval_routes import guard_member_writes, review_settings_change
from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, ANY_STATE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.change_routes import read_change
from coframe.node.api.interim_replies import wait_with_interim_replies
from coframe.node.api.log_routes import record_join_attempt
from coframe.node.api.request_ids import apply_request_once, derive_request_id
from coframe.node.recovery.event_records import build_event_record
from coframe.node.recovery.inputs import HeldChange, hold_change
from coframe.node.state.change_records import get_current_request
from coframe.node.state.membership import require_members
from coframe.node.state.reader_records import build_reader_records
from coframe.protocol.administration import (
    JOIN_PATH,
    MEMBER_KEY_PATH,
    MEMBERS_PATH,
    ORGANIZATIONS_PATH,
    REINSTATEMENTS_PATH,
    REVOCATIONS_PATH,
    SETTINGS_PATH,
)
from coframe.protocol.api import JoinRequest, KeyRotation, PoolSettings
from coframe.protocol.approvals import SettingsChange
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.events import Event, describe_member_change, describe_settings_change
from coframe.protocol.members import Member, MemberName
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.signatures import Signed, verify_message
from coframe.storage.clock import get_unix_time_ms

MAX_MEMBER_LIST_SIZE = 16 << 20  # About 50,000 members.
MAX_ASSETS_SIZE = 1 << 30
WEIGHTS_TIMEOUT_S = 100.0  # A client abandons a request after 120 s of interim replies.
MAX_UNENROLLED_BODY_SIZE = 2 << 10


async def join_pool(call: Call) -> Member:
    async with read_change(call, JoinRequest, MAX_UNENROLLED_BODY_SIZE) as request:
        invitation_hash = request.verify_invitation(call.public_key)
        await record_join_attempt(call, invitation_hash)
        await call.context.ledger.log.require_serving()  # The invitation may be in a log that is yet to arrive.
        return await call.context.membership.redeem_invitation(invitation_hash, call.public_key)


async def get_time(_call: Call, _: Member) -> int:
    return get_unix_time_ms()


async def get_member(_: Call, member: Member) -> Member:
    return member


async def rotate_key(call: Call, member: Member) -> Member:
    async with read_change(call, Signed[KeyRotation], MAX_UNENROLLED_BODY_SIZE) as signed:
        rotation = verify_message(signed, signed.message.public_key)
        if (rotation.pool, rotation.name) != (call.context.runtime.identity.pool_id, member.name):
            message = f"the rotation names {rotation.name!r} in pool {rotation.pool}, expected {member.name!r} here"
            raise RefusalError(Reason.FORBIDDEN, message)
        return await call.context.membership.rotate_key(member, rotation.public_key)


async def list_members(call: Call, _: Member) -> list[Member]:
    return await call.context.ledger.list_members()


async def put_members(call: Call, caller: Member) -> list[Member]:
    async with (
        read_change(call, list[Member], MAX_MEMBER_LIST_SIZE) as members,
        guard_member_writes(call, caller) as check_changes,
    ):
        previous_hash = call.request.query.get("previous")
        await apply_request_once(
            call, partial(call.context.membership.put_members, members, previous_hash, check_changes)
        )
    return members


def _build_held_records(call: Call, events: list[Event], records: dict[str, bytes]) -> dict[str, str]:
    event_record = build_event_record(call.context.ledger.log.state.tail.index, events)
    return {key: value.decode() for key, value in (records | event_record).items()}


async def revoke_members(call: Call, caller: Member) -> None:
    async with read_change(call, list[MemberName], MAX_MEMBER_LIST_SIZE) as names:
        await apply_request_once(call, partial(_revoke_names, call, caller, names))


async def _revoke_names(call: Call, caller: Member, names: list[str]) -> None:
    if not (await call.context.ledger.log.refresh()).is_serving:
        members = require_members({member.name: member for member in await call.context.ledger.list_members()}, names)
        changes = [(member, replace(member, is_revoked=True)) for member in members]
        events = [event for change in changes for event in describe_member_change(*change)]
        records = _build_held_records(call, events, build_reader_records(changes, call.context.view.state.round_number))
        # Only a write of the members can ensure that another administrator remains.
        if caller.name not in names and await hold_change(
            call.context.ledger.log,
            HeldChange(call.public_key, tuple(names), records=records, request=get_current_request() or UNSET),
        ):
            return

    # The caller is last: a request that a revoked key has signed authorizes no further transaction.
    if caller.name in names and await call.context.ledger.get_request_hash() is not None:
        await call.context.membership.revoke_members([name for name in names if name != caller.name])
    await call.context.membership.revoke_members(names)


async def reinstate_members(call: Call, caller: Member) -> None:
    async with (
        read_change(call, list[MemberName], MAX_MEMBER_LIST_SIZE) as names,
        guard_member_writes(call, caller) as check_changes,
    ):
        await apply_request_once(call, partial(call.context.membership.reinstate_members, names, check_changes))


async def assign_organizations(call: Call, caller: Member) -> None:
    async with (
        read_change(call, dict[MemberName, MemberName], MAX_MEMBER_LIST_SIZE) as organizations,
        guard_member_writes(call, caller) as check_changes,
    ):
        move_members = partial(call.context.membership.assign_organizations, organizations, check_changes)
        await apply_request_once(call, move_members)


async def get_settings(call: Call, _: Member) -> PoolSettings:
    return await call.context.ledger.get_settings()


async def _require_weights(call: Call, weights: BlobRef) -> None:
    """A read from the archive can take minutes. It continues if the request is cancelled."""
    try:
        async with asyncio.timeout(WEIGHTS_TIMEOUT_S):
            await wait_with_interim_replies(call.request, call.context.runtime.blobs.get_local_path(weights))
    except TimeoutError:
        message = f"the node is still reading the weights of round {weights.round_number}; repeat the command later"
        raise RefusalError(Reason.UNAVAILABLE, message) from None


async def _hold_pause(call: Call, settings: PoolSettings) -> bool:
    """Return True if the pool is recovering, and has taken ``settings`` as a pause."""
    if settings.last_round is None or (await call.context.ledger.log.refresh()).is_serving:
        return False
    current = await call.context.ledger.get_settings()
    # Without ``pause``, the settings of a paused pool could be a request to cancel a revert or to open a round.
    is_pause = "pause" in call.request.query or current.last_round is None
    if not is_pause or replace(settings, last_round=current.last_round, generation=current.generation) != current:
        return False
    records = _build_held_records(call, describe_settings_change(current, settings), {})
    change = HeldChange(
        call.public_key, last_round=settings.last_round, records=records, request=get_current_request() or UNSET
    )
    return await hold_change(call.context.ledger.log, change)


async def put_settings(call: Call, caller: Member) -> PoolSettings:
    async with read_change(call, PoolSettings) as settings:
        return await _store_settings(call, caller, settings)


async def _store_settings(call: Call, caller: Member, settings: PoolSettings) -> PoolSettings:
    if await call.context.ledger.is_request_completed(request_id := derive_request_id(call)):
        return settings  # The checks below could refuse it by now.
    if await _hold_pause(call, settings):
        return settings
    await call.context.ledger.log.require_serving()
    if settings.revert_to is not None:
        await call.context.ledger.log.require_known_head()
    head = await call.context.ledger.find_final_head(await call.context.view.refresh())
    if settings.revert_to is not None:
        if settings.revert_to > head.number:
            raise RefusalError(Reason.NOT_FOUND, f"revert_to is {settings.revert_to}, but the head is {head.number}")
        # Retention may have deleted the weights, and a round that starts from them could never end.
        await _require_weights(call, (await call.context.ledger.get_revision(settings.revert_to)).weights)
    elif (await call.context.ledger.get_settings()).revert_to is not None:
        await _require_weights(call, head.weights)  # A restore may have lost them.
    if (settings.config.kind, settings.config.round_number) != (BlobKind.RECORD, 0):
        raise RefusalError(Reason.MALFORMED_REQUEST, "config must be a reference that PUT /v1/admin/config returned")
    await _validate_config(call, config := await call.context.records.get_config(settings.config))
    query = call.request.query

    async def review_change(current: PoolSettings) -> list[Event]:
        return await review_settings_change(call, caller, SettingsChange(current, settings, config), "revert" in query)

    await call.context.ledger.put_settings(
        settings,
        query.get("previous"),
        "revert" in query,
        request_id,
        config,
        review_change,
        call.context.records.get_config,
    )
    return settings


async def put_config(call: Call, _: Member) -> BlobRef:
    config = await call.read_message(PoolConfig)
    await _validate_config(call, config)
    return await call.context.records.store_message(config)


async def put_assets(call: Call, _: Member) -> BlobRef:
    """Store the assets of an upgrade, or withheld episodes. Neither is used until a configuration names it."""
    data = await call.read_body(MAX_ASSETS_SIZE)
    try:
        await asyncio.to_thread(check_assets_or_episodes, data)
    except IntegrityError as error:
        raise RefusalError(Reason.MALFORMED_REQUEST, str(error)) from error
    blob = await asyncio.to_thread(describe_blob, BlobKind.RECORD, 0, data)
    await call.context.runtime.blobs.put(blob, data)
    return blob


async def _validate_config(call: Call, config: PoolConfig) -> None:
    """The assets change only in an upgrade, and the model also in a growth. Neither can be undone."""
    current = await call.context.records.get_config((await call.context.ledger.get_settings()).config)
    try:
        get_round_format(config.version).check_config(config)
        if (config.audit, config.recipe) != (current.audit, current.recipe):  # Each audit has its own policy type.
            await asyncio.to_thread(check_audit_coverage, config)
        if config.withheld:  # Every round would fail to load a missing or unfit blob.
            episodes = decode_withheld_episodes(await call.context.runtime.blobs.get(config.withheld))
            check_withheld_episodes(config.model, episodes)
        if config.version > current.version:
            assets = await asyncio.to_thread(decode_assets, await call.context.runtime.blobs.get(config.assets))
            check_upgrade(current, config, assets)
        elif config.model != current.model and len(config.earlier_models or ()) > len(current.earlier_models or ()):
            current = grow_config(current, config.model)
    except (ConfigError, IntegrityError, WideningError) as error:
        raise RefusalError(Reason.MALFORMED_REQUEST, str(error)) from error
    for name in ("version", "model", "assets") * (config.version <= current.version) + ("earlier_models",):
        if getattr(config, name) != getattr(current, name):
            message = f"{name} is {getattr(config, name)}, but it is fixed at {getattr(current, name)}"
            raise RefusalError(Reason.CONFLICT, message)


UNENROLLED_KEY_HANDLERS = {JOIN_PATH: join_pool}
ROUTES = [
    Route("GET", "/v1/time", ANY_ROLE, get_time, ANY_STATE),
    Route("GET", "/v1/member", ANY_ROLE, get_member, ANY_STATE),
    Route("POST", MEMBER_KEY_PATH, ANY_ROLE, rotate_key),
    Route("GET", MEMBERS_PATH, STATUS_READER_ROLES, list_members, ANY_STATE),
    Route("PUT", MEMBERS_PATH, ADMINISTRATOR_ROLE, put_members),
    Route("POST", REVOCATIONS_PATH, ADMINISTRATOR_ROLE, revoke_members, ANY_STATE),
    Route("POST", REINSTATEMENTS_PATH, ADMINISTRATOR_ROLE, reinstate_members),
    Route("POST", ORGANIZATIONS_PATH, ADMINISTRATOR_ROLE, assign_organizations),
    Route("GET", SETTINGS_PATH, STATUS_READER_ROLES, get_settings, ANY_STATE),
    Route("PUT", SETTINGS_PATH, ADMINISTRATOR_ROLE, put_settings, ANY_STATE),
    Route("PUT", "/v1/admin/config", ADMINISTRATOR_ROLE, put_config),
    Route("PUT", "/v1/admin/assets", ADMINISTRATOR_ROLE, put_assets),
]
