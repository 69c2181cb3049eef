"""Endpoints that reconcile a restored pool with its sites."""

import asyncio

from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, SITE_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.state.reconciliation import Reconciliation
from coframe.protocol.checkpoints import MAX_CHECKPOINT_SIZE, EncryptedCheckpoint
from coframe.protocol.members import Member
from coframe.protocol.restore import HeadReport, RestoreProgress, RestoreStatus
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import Signed

MAX_BODY_SIZE = 4 << 20  # A page of revisions, or a roster.
MAX_LARGE_UPLOAD_COUNT = 2

_large_uploads = asyncio.Semaphore(MAX_LARGE_UPLOAD_COUNT)  # Every site offers the same weights at once.


def _create_reconciliation(call: Call) -> Reconciliation:
    return Reconciliation(call.context.runtime, call.context.ledger, call.context.records)


async def get_status(call: Call, member: Member) -> RestoreStatus | None:
    return await _create_reconciliation(call).get_status(member.name)


async def append_revisions(call: Call, _: Member) -> None:
    await _create_reconciliation(call).append_revisions(await call.read_message(list[Signed[Revision]], MAX_BODY_SIZE))


async def put_weights(call: Call, _: Member) -> None:
    reconciliation = _create_reconciliation(call)
    async with _large_uploads:
        if (revision := await reconciliation.find_missing_weights(call.get_count("number"))) is not None:
            await reconciliation.store_weights(revision, await call.read_body(revision.weights.size))


async def record_checkpoint(call: Call, _: Member) -> None:
    reconciliation = _create_reconciliation(call)
    await reconciliation.require_open_state()
    async with _large_uploads:
        encrypted = await call.read_message(EncryptedCheckpoint, MAX_CHECKPOINT_SIZE)
        await reconciliation.record_checkpoint(encrypted, call.context.membership)


async def record_report(call: Call, member: Member) -> None:
    await _create_reconciliation(call).record_report(member.name, await call.read_message(HeadReport, MAX_BODY_SIZE))


async def get_progress(call: Call, _: Member) -> RestoreProgress | None:
    return await _create_reconciliation(call).get_progress()


async def adopt_roster(call: Call, _: Member) -> None:
    progress = await _create_reconciliation(call).get_progress()
    if progress is not None and progress.roster is not None:
        await call.context.membership.adopt_roster(progress.roster, progress.roster_round)


async def finish_restore(call: Call, _: Member) -> None:
    await _create_reconciliation(call).finish_restore()


ROUTES = [
    Route("GET", "/v1/restore", ANY_ROLE, get_status),
    Route("POST", "/v1/restore/revisions", SITE_ROLE, append_revisions),
    Route("PUT", "/v1/restore/weights/{number}", SITE_ROLE, put_weights),
    Route("POST", "/v1/restore/checkpoint", ANY_ROLE, record_checkpoint),
    Route("POST", "/v1/restore/report", SITE_ROLE, record_report),
    Route("GET", "/v1/admin/restore", STATUS_READER_ROLES, get_progress),
    Route("POST", "/v1/admin/restore/roster", ADMINISTRATOR_ROLE, adopt_roster),
    Route("POST", "/v1/admin/restore/finish", ADMINISTRATOR_ROLE, finish_restore),
]
