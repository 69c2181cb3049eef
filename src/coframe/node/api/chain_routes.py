"""Endpoints that read the chain and its blobs. A header is served only once it is final."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web

from coframe.node.api.blob_access import authorize_read
from coframe.node.api.calls import ANY_ROLE, ANY_STATE, SITE_ROLE, Call, Route
from coframe.node.api.interim_replies import get_queue_timeout, wait_with_interim_replies
from coframe.node.http_buffers import send_buffer
from coframe.node.rounds.update_prefetch import read_head_update
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import MAX_PAGE_SIZE, NextRound
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.organizations import count_organizations
from coframe.protocol.rounds import Revision, RoundResult
from coframe.protocol.signatures import Signed
from coframe.protocol.standings import select_roster_sites
from coframe.storage.blobs.directory import BLOCK_SIZE

# A slower download of a payload or an answer is closed, and can resume with a Range header.
MIN_DOWNLOAD_BYTES_PER_S = 1_000_000


def _get_page(call: Call) -> tuple[int, int]:
    limit = call.get_count("limit", MAX_PAGE_SIZE)
    if not 1 <= limit <= MAX_PAGE_SIZE:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"parameter limit is {limit}, expected 1 to {MAX_PAGE_SIZE}")
    return call.get_count("start", 0), limit


async def get_head(call: Call, _: Member) -> Signed[Revision]:
    await call.context.ledger.log.require_known_head()
    head = await call.context.ledger.find_final_head(await call.context.view.refresh())
    return await call.context.signatures.get_signed(head)


async def get_next_round(call: Call, caller: Member) -> NextRound:
    context = call.context
    state, settings = await context.view.refresh(), await context.ledger.get_settings()
    config, report = await context.records.get_config(settings.config), await context.records.get_latest_report(state)
    standings = report.standings if report else {}
    # This process's copy of the members may lag behind the join of the caller.
    members = {member.name: member for member in (*context.membership.list_members(), caller)}
    sites = select_roster_sites(members.values(), standings, state.round_number + 1)
    base_revision = settings.revert_to
    if base_revision is None and report is not None and report.get_next_history().reverts_to_best:
        base_revision = report.best_revision
    return NextRound(settings.config, config.rounds.compute_quorum(count_organizations(sites)), base_revision)


async def list_revisions(call: Call, _: Member) -> list[Signed[Revision]]:
    start, limit = _get_page(call)
    await call.context.ledger.log.require_known_head()
    revisions = await call.context.ledger.list_revisions(start, limit)
    final_number = await call.context.ledger.log.limit_to_final(revisions[-1].number if revisions else 0)
    revisions = [revision for revision in revisions if revision.number <= final_number]
    return await call.context.signatures.list_signed(revisions)


async def list_results(call: Call, _: Member) -> list[Signed[RoundResult]]:
    start, limit = _get_page(call)
    await call.context.ledger.log.require_known_head()
    results = await call.context.ledger.list_results(max(start, 1), limit)
    final_number = await call.context.ledger.log.limit_to_final(results[-1].head_revision if results else 0)
    results = [result for result in results if result.head_revision <= final_number]
    return await call.context.signatures.list_signed(results)


def _parse_blob(call: Call, **fields: str) -> BlobRef:
    try:
        return msgspec.convert(dict(call.request.match_info, **fields), BlobRef, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"invalid blob path: {error}") from error


async def _get_head_update(call: Call, update: BlobRef) -> memoryview:
    """Every site downloads it at the same moment, so all share one buffer."""
    read_update = partial(read_head_update, call.context.runtime.blobs, call.context.control, update)
    return await call.context.head_update.get_result(update, read_update)


async def get_reversed_update(call: Call, member: Member) -> web.StreamResponse:
    blob, view = _parse_blob(call, kind=BlobKind.REVISION), call.context.view
    if blob != view.state.head.update and blob != (await view.refresh()).head.update:
        raise RefusalError(Reason.NOT_FOUND, f"blob {blob.digest} is not the update of the newest revision")
    await authorize_read(call.context, member, blob)
    return await call.context.update_sender.send_reversed(call.request, await _get_head_update(call, blob))


async def get_blob(call: Call, member: Member) -> web.StreamResponse:
    blob, view, blobs = _parse_blob(call), call.context.view, call.context.runtime.blobs
    await authorize_read(call.context, member, blob)
    if blob == view.state.head.update:
        start, end, headers = _get_range(call, blob.size)
        update = await _get_head_update(call, blob)
        return await call.context.update_sender.send_range(call.request, update[start:end], headers)
    if blob.kind != BlobKind.SUBMISSION and await blobs.prepare_download(blob, _is_in_use(view.state, blob)):
        return await _send_blocks(call, blob)
    async with AsyncExitStack() as stack:
        # The client waits for as long as interim replies arrive, so the read, which can hang, sends none.
        permit = call.context.downloads.acquire_permit(member, blob.size)
        try:
            async with asyncio.timeout(get_queue_timeout(call.request)):
                await wait_with_interim_replies(call.request, stack.enter_async_context(permit))
        except TimeoutError:
            return web.Response(status=HTTPStatus.ACCEPTED, headers={"Cache-Control": "no-store"})
        content = await blobs.read_blob(blob)
        await authorize_read(call.context, member, blob)  # The key may have been revoked during the wait.
        return await _send_range(call, content, MIN_DOWNLOAD_BYTES_PER_S)


def _is_in_use(state: RoundState, blob: BlobRef) -> bool:
    """Return whether all sites may need ``blob``. A copy of an older one would take the room of the next rounds."""
    is_base = state.record is not None and blob in (state.record.base_weights, state.record.best_weights)
    return is_base or not 0 < blob.round_number < state.head.round_number


def _get_range(call: Call, size: int) -> tuple[int, int, dict[str, str] | None]:
    """Return the requested offsets, and the headers of a partial reply."""
    try:
        start, end, _step = call.request.http_range.indices(size)
    except ValueError as error:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"invalid Range header: {error}") from error
    if start >= end and size:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"the Range header starts at byte {start} of {size}")
    return start, end, None if (start, end) == (0, size) else {"Content-Range": f"bytes {start}-{end - 1}/{size}"}


async def _send_blocks(call: Call, blob: BlobRef) -> web.StreamResponse:
    """Each block is checked before it is sent, since a disk can return other bytes than at the file's last check."""
    start, end, headers = _get_range(call, blob.size)
    response = web.StreamResponse(status=206 if headers else 200, headers=headers)
    response.content_length = end - start
    await response.prepare(call.request)
    try:
        for offset in range(start - start % BLOCK_SIZE, end, BLOCK_SIZE):
            block = await call.context.runtime.blobs.read_block(blob, offset // BLOCK_SIZE)
            await response.write(block[max(0, start - offset) : end - offset])
    except (RefusalError, ConnectionError):  # The status has been sent. The client resumes with a Range header.
        if call.request.transport is not None:
            call.request.transport.abort()
    return response


async def _send_range(call: Call, data: memoryview, min_bytes_per_s: int) -> web.StreamResponse:
    start, end, headers = _get_range(call, len(data))
    return await send_buffer(call.request, data[start:end], headers, 206 if headers else 200, min_bytes_per_s)


ROUTES = [
    Route("GET", "/v1/head", ANY_ROLE, get_head),
    Route("GET", "/v1/next-round", ANY_ROLE, get_next_round),
    Route("GET", "/v1/revisions", ANY_ROLE, list_revisions),
    Route("GET", "/v1/results", ANY_ROLE, list_results),
    Route("GET", "/v1/blobs/{kind}/{round_number}/{digest}/{size}", ANY_ROLE, get_blob, ANY_STATE),
    Route("GET", "/v1/reversed-updates/{round_number}/{digest}/{size}", SITE_ROLE, get_reversed_update),
]
