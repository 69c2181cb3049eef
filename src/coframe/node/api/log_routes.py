"""The endpoint through which witnesses fetch the pool log, acknowledge its entries and answer a recovery."""

import secrets
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import structlog
from aiohttp import web
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.node.api.calls import ANY_ROLE, ANY_STATE, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.http_buffers import build_reply, send_buffer
from coframe.node.keys.history_checker import build_log_head
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import AwaitingWitnesses, Restarted, Resuming
from coframe.node.recovery.pool_log import LostEntryError, PoolLog
from coframe.node.recovery.replies import WitnessReply, format_invitation_id
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.pool_log import (
    LOG_SYNC_PATH,
    Epoch,
    EpochClaim,
    LogEntry,
    LogSegment,
    LogUpdate,
    WitnessReport,
    get_acknowledged_index,
    has_promised,
)
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustRoot
from coframe.storage.clock import get_unix_time_ms

MAX_REPORT_SIZE = 256 << 10
MIN_UPDATE_BYTES_PER_S = 10_000
MAX_REPLACED_KEY_EPOCH_COUNT = 100  # Recoveries that began after the log's newest entry, and never resumed.

logger = structlog.get_logger()


def find_superseding_message(report: WitnessReport, state: LogState) -> Signed[Any] | None:
    """Return the unverified promise or head by which another run of the nodes would have superseded ``state``."""
    if report.promise is not None and report.promise.message.epoch > state.mode.epoch:
        return report.promise
    if report.head is not None and (head := report.head.message).epoch >= state.mode.epoch:
        has_other_entry = head.position == (state.tail.epoch, state.tail.index) and not _is_current(report, state)
        return report.head if has_other_entry or state.tail.is_behind(head.position) else None
    return None


def may_lack_log(state: LogState) -> bool:
    """Return whether a site may hold a later log that replaced keys signed. No site has witnessed era 0."""
    return not state.is_serving or state.mode.epoch.era == 0


def _is_current(report: WitnessReport, state: LogState) -> bool:
    return report.head is not None and report.head.message.entry_hash == state.tail.entry_hash


def _is_ahead(report: WitnessReport, state: LogState) -> bool:
    return report.head is not None and state.tail.is_behind(report.head.message.position)


def verify_superseding_message(trust_root: TrustRoot, report: WitnessReport, state: LogState) -> Any:
    """Return the verified promise or head that supersedes ``state``, or None.

    A site of 0.5.0 keeps its epoch's first claim, whose key the pool may have replaced since. Its head then stands for
    the claim. If the claim is later than the head, that key can advance a recovery, but only by a bounded distance.
    """
    if (signed := find_superseding_message(report, state)) is None:
        return None
    try:
        return trust_root.verify_witness_message(signed, may_lack_log(state))
    except RefusalError:
        if signed is not report.promise or not may_lack_log(state):
            raise
        if (head := find_superseding_message(replace(report, promise=None), state)) is not None:
            return trust_root.verify_witness_message(head, is_recovering=True)
        if _is_ahead(report, state) and report.head is not None:  # The reply requests its log.
            trust_root.verify_witness_message(report.head, is_recovering=True)
            return None
        claimed, known = signed.message.epoch, state.tail.epoch or state.mode.epoch
        if state.is_serving or claimed.era != known.era or claimed.number > known.number + MAX_REPLACED_KEY_EPOCH_COUNT:
            raise
        return trust_root.verify_stored_message(signed)


def find_rival_appointment(trust_root: TrustRoot, report: WitnessReport, state: LogState) -> Epoch | None:
    """Return the epoch in which a run of an earlier era may have appointed sites, if this recovery does not exceed it.

    That epoch needs no promises, so only the run's own one shows its number. A replaced key may have signed that, and
    so the distance is bounded. See journal/bugs/unstored-appointment-outranks-final-log.md.
    """
    if state.is_serving or report.promise is None or (claim := report.promise.message).pool != trust_root.pool_id:
        return None
    epoch, number = state.mode.epoch, claim.epoch.number + 1
    max_number = (state.tail.epoch or epoch).number + MAX_REPLACED_KEY_EPOCH_COUNT
    if claim.epoch.era < epoch.era and epoch.number <= number <= max_number:
        with suppress(RefusalError):
            trust_root.verify_stored_message(report.promise)
            return replace(epoch, number=number)
    return None


async def _check_report(context: ApiContext, report: WitnessReport) -> LogState:
    """Return the log's state, after starting a recovery if ``report`` proves that the pool has been superseded."""
    log, trust_root = context.ledger.log, context.runtime.keys.trust_root
    while (rival := find_rival_appointment(trust_root, report, state := log.state)) is not None:
        if await log.swap_state(state, state.apply_event(Restarted(secrets.token_hex(32), rival))) is None:
            await log.refresh()
    if find_superseding_message(report, log.state) is None:
        return log.state
    while (verified := verify_superseding_message(trust_root, report, state := await log.refresh())) is not None:
        pool_id, epoch = verified.pool, verified.epoch
        if pool_id != trust_root.pool_id:
            raise RefusalError(Reason.FORBIDDEN, f"the report is of pool {pool_id}, expected {trust_root.pool_id}")
        if await log.swap_state(state, state.apply_event(Restarted(secrets.token_hex(32), epoch))):
            logger.warning("epoch_superseded", era=epoch.era, number=epoch.number, was_serving=state.is_serving)
    return state


async def require_witness(call: Call, member: Member) -> None:
    """A revoked or replaced key takes part while its enrollment counts, since it may have to store its successor."""
    log = call.context.ledger.log
    if member.is_revoked and log.state.is_serving:
        changes = await log.read_witnesses(log.state)
        witness_id = await call.context.membership.find_witness_id(member, log.state.mode.epoch.nonce)
        if not any(witness_id in change.witnesses.list_ids() for change in changes):
            message = f"key {call.public_key} of {member.name!r} was revoked or replaced"
            raise RefusalError(Reason.UNAUTHENTICATED, message)


async def _record_stored_enrollment(log: PoolLog, name: str, report: WitnessReport, state: LogState) -> None:
    """``report`` is an administrator's. Its command ends only after this write, so a restart cannot undo it."""
    while name not in (state.unstored_administrators or ()):
        index = state.tail.index if _is_current(report, state) else get_acknowledged_index(report, state.mode.epoch)
        if (updated := state.mark_stored(index)) == state or await log.swap_state(state, updated):
            return
        state = await log.refresh()


async def _record_reply(call: Call, member: Member, report: WitnessReport, state: LogState) -> None:
    epoch, polled_at_ms = state.mode.epoch, get_unix_time_ms() if call.get_count("wait_ms", 0) else 0
    if state.is_serving:
        if state.get_needs() not in (None, report.supplied):
            return
        reply = WitnessReply(epoch.nonce, get_acknowledged_index(report, epoch), polled_at_ms)
    elif has_promised(report, epoch) and not _is_ahead(report, state):
        # Only the plan's needs are stored, since the site chooses the size of ``supplied``.
        needs = state.get_needs()
        reply = WitnessReply(epoch.nonce, 0, polled_at_ms, call.public_key, needs if report.supplied == needs else None)
    else:
        return
    if report.promise is not None and report.promise.message.epoch == epoch:
        witness_id = await call.context.membership.find_witness_id(member, epoch.nonce if state.is_serving else None)
        if witness_id is not None:
            await call.context.replies.record_reply(witness_id, reply, state.final_index)


def _may_hold_later_log(call: Call, state: LogState) -> bool:
    if "log_index" not in call.request.query:  # The member has lost its log, or runs a release before 0.6.0.
        return True
    epoch = Epoch(
        call.get_count("log_era", 0), call.get_count("log_number", 0), call.request.query.get("log_nonce", "")
    )
    return (index := call.get_count("log_index")) > 0 and state.tail.is_behind((epoch, index))


async def record_join_attempt(call: Call, invitation_hash: str) -> None:
    """Count the request as an invited member's promise. A repeated one may be of a witness that these disks predate."""
    context = call.context
    state, name = context.ledger.log.state, context.membership.get_invited_name(invitation_hash)
    if not state.is_serving and name is not None and not _may_hold_later_log(call, state):
        reply = WitnessReply(state.mode.epoch.nonce, promising_key=invitation_hash)
        await context.replies.record_reply(format_invitation_id(name), reply, state.final_index)


def _has_update(report: WitnessReport, state: LogState) -> bool:
    if report.promise is None or report.promise.message.epoch != state.mode.epoch:
        return True
    if state.get_needs() not in (None, report.supplied):
        return True
    return not _is_current(report, state) if state.is_serving else _is_log_requested(report, state)


def _is_log_requested(report: WitnessReport, state: LogState) -> bool:
    return not state.is_serving and not isinstance(state.mode, Resuming) and _is_ahead(report, state)


def select_entries(entries: Sequence[LogEntry], report: WitnessReport) -> Sequence[LogEntry]:
    """Return the entries after the head of ``report``, or all of them if that is not in the log."""
    head = None if report.head is None else report.head.message
    if head is not None and 0 <= (offset := head.index + 1 - entries[0].index) < len(entries):
        return entries[offset:] if entries[offset].previous_hash == head.entry_hash else entries
    return entries


async def _encode_update(context: ApiContext, report: WitnessReport, state: LogState) -> bytes:
    """All sites ask for the same entry at once, so they share one reply."""
    mode, tail, signer, pool_id = state.mode, state.tail, context.runtime.keys.signer, context.runtime.identity.pool_id
    entries: Sequence[LogEntry] = ()
    if state.is_serving and not _is_current(report, state):
        try:
            entries = select_entries(await context.ledger.log.read_entries(tail), report)
        except LostEntryError:
            await context.ledger.log.append_snapshot(state)  # The witness's next request gets it.
            raise
    is_log_requested = _is_log_requested(report, state)

    async def encode_update() -> bytes:
        claim = signer.sign_message(EpochClaim(pool_id, mode.epoch))
        if not state.is_serving:
            return encode_message(LogUpdate(claim, None, True, is_log_requested, state.get_needs()))
        head = await context.signatures.get_signed(build_log_head(pool_id, state))
        return encode_message(LogUpdate(claim, LogSegment(head, tuple(entries)), needs=state.get_needs()))

    return await context.log_updates.get_result((state.sequence, len(entries), is_log_requested, signer), encode_update)


def _request_chain(call: Call, report: WitnessReport) -> LogUpdate | None:
    """A witness that has promised the nodes' epoch has their chain already."""
    state = call.context.ledger.log.state
    if report.promise is not None and report.promise.message.epoch == state.mode.epoch:
        return None
    return call.context.member_chains.build_chain_request(state, call.public_key)


async def synchronize_unenrolled_log(call: Call) -> LogUpdate:
    """A site that joined after the backup may be the only holder of the chain that verifies its log."""
    may_have_forked = call.context.member_chains.may_have_forked(call.context.ledger.log.state)
    if may_have_forked and (request := _request_chain(call, await call.read_message(WitnessReport, MAX_REPORT_SIZE))):
        return request
    raise RefusalError(Reason.UNAUTHENTICATED, f"key {call.public_key} is not enrolled, or was revoked or replaced")


async def synchronize_log(call: Call, member: Member) -> web.StreamResponse:
    context, log = call.context, call.context.ledger.log
    await require_witness(call, member)
    report = await call.read_message(WitnessReport, MAX_REPORT_SIZE)
    if call.get_count("wait_ms", 0) == 0:
        await log.refresh()
    if (request := _request_chain(call, report)) is not None:
        return build_reply(request)
    state = await _check_report(context, report)
    if member.is_active_administrator and not report.is_abstaining:
        await _record_stored_enrollment(log, member.name, report, state)

    def is_reply_obsolete() -> bool:
        return (log.state.mode.epoch, log.state.is_serving) != (state.mode.epoch, state.is_serving)

    # A stalled write must not hide a resumed pool from the site, which may have to upload its delta again.
    await run_until_first(_record_reply(call, member, report, state), log.changes.wait_until(is_reply_obsolete))

    def should_return() -> bool:
        # A promise that did not count, or needs that were not yet the plan's, must be reported again.
        has_other_plan = (
            not state.is_serving and log.state.mode != state.mode and isinstance(log.state.mode, AwaitingWitnesses)
        )
        return _has_update(report, log.state) or has_other_plan or not context.view.has_contact

    await log.changes.wait_until(should_return, call.get_wait_time_s())
    context.view.require_contact()
    body = await _encode_update(context, report, log.state)
    return await send_buffer(call.request, body, {"Content-Type": "application/json"}, 200, MIN_UPDATE_BYTES_PER_S)


async def follow_log(context: ApiContext) -> None:
    """Keep the worker's copy of the log state current, and end the witnesses' polls if the node is cut off."""

    async def forward_lost_contact() -> None:
        while True:
            await context.view.changes.wait_until(lambda: not context.view.has_contact)
            context.ledger.log.changes.notify()
            await context.view.changes.wait_for_change(HEARTBEAT_INTERVAL_S)

    await run_until_first(context.ledger.log.run(), forward_lost_contact(), context.suspensions.run())


ROUTES = [
    Route(
        "POST",
        LOG_SYNC_PATH,
        ANY_ROLE,
        synchronize_log,
        ANY_STATE,
        admits_revoked=True,
        unenrolled_handler=synchronize_unenrolled_log,
    )
]
