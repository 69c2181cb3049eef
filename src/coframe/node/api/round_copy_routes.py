"""Endpoints through which sites get the copies of ended rounds, and return those and their own deltas."""

import asyncio
from contextlib import suppress

from coframe.model.layout import get_parameter_count
from coframe.node.api.blob_access import authorize_secret
from coframe.node.api.calls import ANY_STATE, SITE_ROLE, Call, Route
from coframe.node.api.interim_replies import wait_with_interim_replies
from coframe.node.api.log_routes import require_witness
from coframe.node.api.proof_routes import get_state_after_round
from coframe.node.api.recovery_routes import admit_upload, record_full_storage, wait_for_installation
from coframe.node.recovery.inputs import STORAGE_FULL_KEY, split_records, store_inputs
from coframe.node.recovery.mode import AwaitingWitnesses
from coframe.node.recovery.round_copies import decode_event_records, open_copy, seal_round, store_copy
from coframe.node.state.reference_reader import ReferenceReader
from coframe.node.state.retention import EXPIRED_ROUND_KEY
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.round_copies import (
    MAX_SEALED_ROUND_SIZE,
    RECOVERY_ROUNDS_PATH,
    SealedRound,
    decode_copy,
    format_copy_target,
    format_lost_blobs_target,
)
from coframe.protocol.rounds import Submission
from coframe.protocol.signatures import verify_message
from coframe.storage.blobs.presence import has_blob

MAX_UPDATE_BYTES_PER_WEIGHT = 8  # Above the worst case of every codec.


async def get_copy(call: Call, _: Member) -> SealedRound | None:
    """Return None for a lost round that has published a revision, since no copy can rebuild its weights."""
    context, round_number, state = call.context, call.get_count("round_number"), await get_state_after_round(call)
    await authorize_secret(context, round_number)  # A round whose end is not final may end again, with another report.

    async def build_copy() -> SealedRound | None:
        ended = await context.records.get_ended_round(state, round_number)
        if ended.result.skip is not None and ended.result.skip.reason is Reason.ROUND_LOST:
            head = await context.ledger.get_revision(ended.result.head_revision)
            if head.round_number == round_number:
                return None
        signed = await context.signatures.get_signed(ended.result)
        return await seal_round(context.runtime, context.ledger, context.records, signed, ended.report)

    if round_number < state.ended_round_number:
        await context.records.older_round_work.wait_for_turn()
    key = round_number, context.runtime.keys.data_key.version, context.ledger.log.state.mode.epoch.era
    return await context.sealed_rounds.get_result(key, build_copy)


async def get_missing_round(call: Call, member: Member) -> int | None:
    """Return the number of the first ended round that the recovery in progress lacks."""
    await require_witness(call, member)
    await call.context.ledger.log.refresh()
    mode = (await wait_for_installation(call)).mode
    return (mode.plan.missing_round or None) if isinstance(mode, AwaitingWitnesses) else None


async def upload_copy(call: Call, member: Member) -> None:
    runtime, ledger, round_number = call.context.runtime, call.context.ledger, call.get_count("round_number")

    async def receive_copy() -> None:
        async with admit_upload(call, member):
            if await get_missing_round(call, member) != round_number:
                return
            config = await call.context.records.get_config((await ledger.get_settings()).config)
            size_limit = MAX_SEALED_ROUND_SIZE + MAX_UPDATE_BYTES_PER_WEIGHT * get_parameter_count(config.model)
            sealed, update = await asyncio.to_thread(decode_copy, await call.read_body(size_limit))
            try:
                copy = await asyncio.to_thread(open_copy, runtime.keys, sealed, ledger.log.state.tail)
                if (actual := copy.result.message.round_number) != round_number:
                    raise IntegrityError(f"the copy is of round {actual}, expected round {round_number}")
                async with record_full_storage(call):
                    records = await store_copy(runtime.blobs, ledger, copy, update)
            except IntegrityError as error:
                raise RefusalError(Reason.MALFORMED_REQUEST, str(error)) from error
            for batch in split_records(decode_event_records(copy)):
                await runtime.metadata.transact({}, batch)
            await store_inputs(ledger.log, records | {STORAGE_FULL_KEY: b""})

    if await get_missing_round(call, member) == round_number:
        await wait_with_interim_replies(call.request, receive_copy())


async def _is_former_sender(call: Call, submission: Submission) -> bool:
    """A replaced key must not learn in which rounds its successor has taken part."""
    with suppress(RefusalError):
        return bool(verify_message(submission.commitment, call.public_key))
    holder = await call.context.ledger.get_member(submission.participant)
    return holder is not None and holder.public_key == call.public_key


async def _select_lost_blobs(call: Call, member: Member, digest: str | None = None) -> list[BlobRef] | None:
    context, round_number, state = call.context, call.get_count("round_number"), await call.context.view.refresh()
    if not 1 <= round_number <= state.ended_round_number:
        return None
    ended = await context.records.get_ended_round(state, round_number)
    if (submission := ended.submissions.get(member.name)) is None:
        return None
    if member.is_revoked and not await _is_former_sender(call, submission):
        return None
    blobs, expired_round = context.runtime.blobs, int(await context.runtime.metadata.get(EXPIRED_ROUND_KEY) or 0)
    candidates = [blob for blob in submission.list_blobs() if digest in (None, blob.digest)]
    if round_number <= expired_round:
        reader = ReferenceReader(context.ledger, blobs)
        window = await reader.read_undeleted_window(expired_round, state.ended_round_number)
        standing = (await context.records.get_standings(state)).get(member.name)
        # A late audit needs the payload, until the round's next check deletes it again.
        audited_blob = submission.payload if standing and standing.timeout_round == round_number else None
        if not (candidates := [blob for blob in candidates if window.is_needed(blob) or blob == audited_blob]):
            return None

    async def is_blob_present(blob: BlobRef) -> bool:
        with suppress(RefusalError):  # If that is unknown, a further copy does no harm.
            return await blobs.has_enough_pieces(blob) or await has_blob(blobs, blob)
        return False

    return [blob for blob in candidates if not await is_blob_present(blob)]


async def list_lost_blobs(call: Call, member: Member) -> list[BlobRef] | None:
    """Return the caller's payload and answers that the nodes lack, or None if the pool needs none of that round."""
    return await _select_lost_blobs(call, member)


async def upload_lost_blob(call: Call, member: Member) -> None:
    async def receive_blob(blob: BlobRef) -> None:
        async with admit_upload(call, member):
            try:
                # The reserve is for the publication of the open round.
                await call.context.runtime.blobs.put(blob, await call.read_body(blob.size), may_use_reserve=False)
            except IntegrityError as error:
                raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, str(error)) from error

    for blob in (await _select_lost_blobs(call, member, call.request.match_info["digest"]) or [])[:1]:
        await wait_with_interim_replies(call.request, receive_blob(blob))


ROUTES = [
    Route("GET", format_copy_target("{round_number}"), SITE_ROLE, get_copy),
    Route("GET", RECOVERY_ROUNDS_PATH, SITE_ROLE, get_missing_round, ANY_STATE, admits_revoked=True),
    Route("PUT", RECOVERY_ROUNDS_PATH + "/{round_number}", SITE_ROLE, upload_copy, ANY_STATE, admits_revoked=True),
    Route("GET", format_lost_blobs_target("{round_number}"), SITE_ROLE, list_lost_blobs, admits_revoked=True),
    Route(
        "PUT",
        format_lost_blobs_target("{round_number}") + "/{digest}",
        SITE_ROLE,
        upload_lost_blob,
        admits_revoked=True,
    ),
]
