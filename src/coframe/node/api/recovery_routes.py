"""Endpoints through which members give a recovering pool what it lacks, and the root key's discontinuity."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractAsyncContextManager, asynccontextmanager

from msgspec.structs import replace

from coframe.concurrency.timing import FAILOVER_S
from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, ANY_STATE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.interim_replies import wait_with_interim_replies
from coframe.node.api.log_routes import may_lack_log, require_witness
from coframe.node.api.log_uploads import decode_entries, split_segment
from coframe.node.recovery.chain_plan import extend_unlogged_head, is_unlogged_sibling
from coframe.node.recovery.event_records import build_event_record
from coframe.node.recovery.inputs import (
    HEADER_PREFIX,
    STORAGE_FULL_KEY,
    WEIGHTS_PREFIX,
    adopt_segment,
    store_inputs,
)
from coframe.node.recovery.log_state import RECOVERY_PREFIX, LogState
from coframe.node.recovery.mode import AdoptingLog, AwaitingWitnesses, DiscontinuitySigned, RecoveryPlan
from coframe.node.recovery.pool_log import RecoveringError
from coframe.node.recovery.silence import require_silence
from coframe.node.recovery.status import read_recovery_status
from coframe.node.recovery.unlogged_heads import build_sender_record
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.blobs import BlobRef, describe_blob
from coframe.protocol.encoding import encode_message, hash_bytes, hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.events import Event, EventKind
from coframe.protocol.members import Member
from coframe.protocol.pool_log import (
    DISCONTINUITIES_PATH,
    LOG_UPLOAD_PATH,
    MAX_SEGMENT_SIZE,
    RECOVERY_REVISIONS_PATH,
    RECOVERY_WEIGHTS_PATH,
    Discontinuity,
    LogSegment,
    RecoveryNeeds,
    check_segment,
    choose_next_epoch,
)
from coframe.protocol.recovery import DISCONTINUITY_PATH, NO_OTHER_DISKS_PARAMETER, RECOVERY_STATUS_PATH, RecoveryStatus
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import Signed
from coframe.storage.clock import get_unix_time_ms

MAX_HEADER_PAGE_SIZE = 4 << 20
MAX_HEADER_UPLOAD_COUNT = 100  # Of one key in one recovery. A request that stores nothing new does not count.
HEADER_UPLOAD_PREFIX = RECOVERY_PREFIX + "header_uploads/"  # By public key and upload.


def admit_upload(call: Call, member: Member | None) -> AbstractAsyncContextManager[None]:
    is_member = member is not None and not member.is_revoked
    return call.context.recovery_uploads.admit_upload(call.public_key, call.request.content_length or 0, is_member)


@asynccontextmanager
async def record_full_storage(call: Call) -> AsyncIterator[None]:
    try:
        yield
    except RefusalError as error:
        if error.reason is Reason.STORAGE_FULL:  # Otherwise the status would name the caller as missing.
            nonce = call.context.ledger.log.state.mode.epoch.nonce
            await call.context.runtime.metadata.transact({}, {STORAGE_FULL_KEY: nonce.encode()})
        raise


async def wait_for_installation(call: Call) -> LogState:
    """Return the log's state once its members and its plan are those of the adopted log."""
    log = call.context.ledger.log
    if not await log.changes.wait_until(lambda: not isinstance(log.state.mode, AdoptingLog), FAILOVER_S):
        raise RecoveringError
    return log.state


async def upload_log(call: Call, member: Member | None = None) -> None:
    """Any key may call this, since a rollback can lose a site's enrollment. The pool's signature is what counts."""
    context, log = call.context, call.context.ledger.log
    state = log.state
    # A log that sites have witnessed is superseded only in a later epoch, which an enrolled witness reports too.
    if state.is_serving and state.mode.epoch.era > 0:
        return

    async def receive_log() -> None:
        async with admit_upload(call, member):
            if log.state.tail != state.tail and not state.is_serving:
                return  # The caller reports again, and learns whether its log is still the later one.
            signed, encoded_entries = split_segment(await call.read_body(MAX_SEGMENT_SIZE))
            if not log.state.tail.is_behind(signed.message.position):
                return
            head = context.runtime.keys.trust_root.verify_witness_message(signed, may_lack_log(log.state))
            segment = LogSegment(signed, await asyncio.to_thread(decode_entries, encoded_entries, head))
            try:
                await asyncio.to_thread(check_segment, segment, context.runtime.identity.pool_id)
            except IntegrityError as error:
                raise RefusalError(Reason.MALFORMED_REQUEST, str(error)) from error
            if not any(entry.is_snapshot for entry in segment.entries):
                raise RefusalError(Reason.MALFORMED_REQUEST, "the uploaded log has no snapshot entry")
            await adopt_segment(context.runtime.metadata, log, segment)

    await wait_with_interim_replies(call.request, receive_log())
    await wait_for_installation(call)  # The caller's next request may need a key that only this log has.


async def _get_needs(call: Call) -> RecoveryNeeds:
    return (await wait_for_installation(call)).get_needs() or RecoveryNeeds(None, ())


async def _build_upload_record(call: Call, record_keys: Iterable[str]) -> dict[str, bytes]:
    """A revoked node key can sign any number of headers, and each stored upload makes the recovery plan again."""
    prefix = f"{HEADER_UPLOAD_PREFIX}{call.public_key}/"
    if len(await call.context.runtime.metadata.list_keys(prefix)) >= MAX_HEADER_UPLOAD_COUNT:
        message = f"key {call.public_key} has sent {MAX_HEADER_UPLOAD_COUNT} pages of headers, the limit of a recovery"
        raise RefusalError(Reason.UPLOAD_LIMIT, message)
    return {prefix + hash_bytes("".join(record_keys).encode()): b"1"}


async def upload_headers(call: Call, member: Member) -> None:
    await require_witness(call, member)
    context = call.context

    async def receive_headers() -> None:
        async with admit_upload(call, member):
            if (first_revision := (await _get_needs(call)).first_revision) is None:
                return
            headers = await call.read_message(list[Signed[Revision]], MAX_HEADER_PAGE_SIZE)
            if len(headers) > MAX_PAGE_SIZE:
                message = f"the request has {len(headers)} headers; the limit is {MAX_PAGE_SIZE}"
                raise RefusalError(Reason.REQUEST_TOO_LARGE, message)
            state = context.ledger.log.state
            head = await context.ledger.get_revision(state.final_revision) if state.is_serving else None
            known_keys, records = set(await context.runtime.metadata.list_keys(HEADER_PREFIX)), {}
            for signed in headers:
                key = HEADER_PREFIX + hash_message(signed.message)
                if signed.message.number >= first_revision and signed.message != head and key not in known_keys:
                    # A key that was revoked since may have signed it. The hash chain decides whether it is used.
                    records[key] = encode_message(context.runtime.keys.trust_root.verify_stored_message(signed))
                    await asyncio.sleep(0)  # A header may have 32 signatures.
            is_outdated = head is not None and (
                extend_unlogged_head(head, (item.message for item in headers)) != head
                or any(is_unlogged_sibling(item.message, head) for item in headers)
            )
            sender = build_sender_record(member.name, (item.message for item in headers if item.message != head))
            if sender and not await context.runtime.metadata.get(next(iter(sender))):
                records |= sender
            if records:
                records |= await _build_upload_record(call, records)
                await store_inputs(context.ledger.log, records, head.number if head and is_outdated else None)

    await wait_with_interim_replies(call.request, receive_headers())


async def upload_weights(call: Call, member: Member) -> None:
    await require_witness(call, member)

    async def find_missing_weights() -> BlobRef | None:
        digest = call.request.match_info["digest"]
        return next((blob for blob in (await _get_needs(call)).weights if blob.digest == digest), None)

    async def receive_weights() -> None:
        async with admit_upload(call, member):
            if (blob := await find_missing_weights()) is None:
                return
            data = await call.read_body(blob.size)
            if (actual := await asyncio.to_thread(describe_blob, blob.kind, blob.round_number, data)) != blob:
                message = f"the weights have hash {actual.digest}, expected {blob.digest}"
                raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, message)
            async with record_full_storage(call):
                await call.context.runtime.blobs.put(blob, data)
            records = {WEIGHTS_PREFIX + blob.digest: encode_message(blob), STORAGE_FULL_KEY: b""}
            await store_inputs(call.context.ledger.log, records)

    if await find_missing_weights() is not None:
        # A site sees no progress while its send buffer drains into a slow link, or while it waits for a permit.
        await wait_with_interim_replies(call.request, receive_weights())


async def get_status(call: Call, _: Member) -> RecoveryStatus:
    context = call.context
    state = await context.ledger.log.refresh()
    return await read_recovery_status(context.runtime.metadata, context.ledger, context.records, state)


async def list_discontinuities(call: Call, _: Member) -> tuple[Signed[Discontinuity], ...]:
    return (await call.context.ledger.log.refresh()).tail.discontinuities


async def _plan_discontinuity(call: Call) -> tuple[LogState, RecoveryPlan]:
    ledger = call.context.ledger
    await ledger.log.refresh()
    state = await wait_for_installation(call)
    if isinstance(state.mode, AwaitingWitnesses):
        return state, state.mode.plan
    if not state.is_serving:
        raise RecoveringError
    round_state, revert_to = await ledger.get_state(), (await ledger.get_settings()).revert_to
    head, ended_round = round_state.head, round_state.ended_round_number
    weights_revision = head.number if revert_to is None else revert_to
    return state, RecoveryPlan(
        head.number, ended_round, head.number, hash_message(head), weights_revision, round_state.round_number
    )


def _build_discontinuity(call: Call, state: LogState, plan: RecoveryPlan, nonce: str, time_ms: int) -> Discontinuity:
    return Discontinuity(
        pool=call.context.runtime.identity.pool_id,
        epoch=choose_next_epoch(state.mode.epoch, nonce, is_discontinuity=True),
        index=state.tail.index,
        entry_hash=state.tail.entry_hash,
        revision=plan.head_revision,
        revision_hash=plan.head_hash,
        round_number=plan.round_number,
        time_ms=time_ms,
    )


async def get_discontinuity(call: Call, _: Member) -> Discontinuity:
    """Return what the root key must sign. The signer replaces the epoch's nonce."""
    state, plan = await _plan_discontinuity(call)
    return _build_discontinuity(call, state, plan, state.mode.epoch.nonce, get_unix_time_ms())


async def put_discontinuity(call: Call, _: Member) -> None:
    signed, log = await call.read_message(Signed[Discontinuity]), call.context.ledger.log
    discontinuity = call.context.runtime.keys.trust_root.verify_root_request(signed)
    while True:
        state, plan = await _plan_discontinuity(call)
        if discontinuity in (item.message for item in state.tail.discontinuities):
            return  # An earlier copy of the request has committed.
        if not call.get_count(NO_OTHER_DISKS_PARAMETER, 0):
            require_silence(state)
        expected = _build_discontinuity(call, state, plan, discontinuity.epoch.nonce, discontinuity.time_ms)
        if discontinuity != expected:
            message = (
                f"the discontinuity keeps log entry {discontinuity.index} and revision {discontinuity.revision}, but "
                f"the pool has changed since, and now has entry {expected.index} and revision {expected.revision}"
            )
            raise RefusalError(Reason.CONFLICT, message)
        description = f"abandoned what only absent sites stored after revision {discontinuity.revision}"
        record = build_event_record(state.tail.index, [Event(EventKind.DISCONTINUITY_SIGNED, description)])
        if await log.swap_state(
            state, state.apply_event(DiscontinuitySigned(signed, replace(plan, needs=None))), record
        ):
            return


ROUTES = [
    Route("POST", LOG_UPLOAD_PATH, ANY_ROLE, upload_log, ANY_STATE, admits_revoked=True, unenrolled_handler=upload_log),
    Route("POST", RECOVERY_REVISIONS_PATH, ANY_ROLE, upload_headers, ANY_STATE, admits_revoked=True),
    Route("PUT", RECOVERY_WEIGHTS_PATH + "/{digest}", ANY_ROLE, upload_weights, ANY_STATE, admits_revoked=True),
    Route("GET", RECOVERY_STATUS_PATH, STATUS_READER_ROLES, get_status, ANY_STATE),
    Route("GET", DISCONTINUITIES_PATH, ANY_ROLE, list_discontinuities, ANY_STATE),
    Route("GET", DISCONTINUITY_PATH, ADMINISTRATOR_ROLE, get_discontinuity, ANY_STATE),
    Route("POST", DISCONTINUITY_PATH, ADMINISTRATOR_ROLE, put_discontinuity, ANY_STATE),
]
