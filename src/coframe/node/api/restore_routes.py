"""Endpoints that reconcile a restored pool with its sites."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, nullcontext

from msgspec.structs import replace

from coframe.concurrency.tasks import TaskCache
from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, SITE_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.interim_replies import wait_with_interim_replies
from coframe.node.state.reconciliation import Reconciliation
from coframe.protocol.api import MAX_WAIT_MS, PoolSettings
from coframe.protocol.checkpoints import MAX_CHECKPOINT_SIZE, EncryptedCheckpoint
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.members import Member, Role
from coframe.protocol.restore import HeadReport, RestoreProgress, RestoreStatus
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import Signed

MAX_BODY_SIZE = 4 << 20  # A page of revisions, or a roster.
MIN_UPLOAD_BYTES_PER_S = 100_000
UPLOAD_GRACE_PERIOD_S = 30.0

# Every site offers the same weights at once. By ``is_revoked``: no revocation can stop a revoked site's uploads.
# One large upload may be as slow as any request body. The other has a timeout, so the first cannot block all sites.
_untimed_permits = {False: asyncio.Semaphore(1), True: asyncio.Semaphore(1)}
_timed_permits = {False: asyncio.Semaphore(1), True: asyncio.Semaphore(1)}
_uploading_keys: set[str] = set()
_completions: TaskCache[str, None] = TaskCache(1)  # By ``restore_id``. A completion outlives its request.


def _create_reconciliation(call: Call) -> Reconciliation:
    return Reconciliation(call.context.runtime, call.context.ledger, call.context.records)


async def get_status(call: Call, member: Member) -> RestoreStatus | None:
    return await _create_reconciliation(call).get_status(member.name)


@asynccontextmanager
async def _admit_upload(call: Call, member: Member) -> AsyncIterator[None]:
    """Bound the memory of the bodies, such that no site's slow upload holds up the others for long."""
    if call.public_key in _uploading_keys:
        raise RefusalError(Reason.RATE_LIMITED, f"{member.name!r} has another upload for the restore in progress")
    size = call.request.content_length or 0
    permit, timeout_s = None, None
    if size > MAX_BODY_SIZE and member.role is not Role.ADMINISTRATOR:
        permit = _untimed_permits[member.is_revoked]
        if permit.locked():
            permit, timeout_s = _timed_permits[member.is_revoked], UPLOAD_GRACE_PERIOD_S + size / MIN_UPLOAD_BYTES_PER_S
    _uploading_keys.add(call.public_key)
    try:
        async with permit or nullcontext(), asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise UnavailableError(f"the upload of {size} bytes timed out") from None
    finally:
        _uploading_keys.remove(call.public_key)


async def append_revisions(call: Call, member: Member) -> None:
    reconciliation = _create_reconciliation(call)
    await reconciliation.require_open_state()
    async with _admit_upload(call, member):
        await reconciliation.append_revisions(await call.read_message(list[Signed[Revision]], MAX_BODY_SIZE))


async def put_weights(call: Call, member: Member) -> None:
    reconciliation, number = _create_reconciliation(call), call.get_count("number")
    if await reconciliation.find_missing_weights(number) is None:
        return

    async def receive_weights() -> None:
        async with _admit_upload(call, member):
            if (revision := await reconciliation.find_missing_weights(number)) is not None:
                await reconciliation.store_weights(revision, await call.read_body(revision.weights.size))

    # A site sees no progress while its send buffer drains into a slow link, or while it waits for a permit.
    await wait_with_interim_replies(call.request, receive_weights())


async def record_checkpoint(call: Call, member: Member) -> None:
    reconciliation = _create_reconciliation(call)
    await reconciliation.require_open_state()

    async def receive_checkpoint() -> None:
        async with _admit_upload(call, member):
            encrypted = await call.read_message(EncryptedCheckpoint, MAX_CHECKPOINT_SIZE)
            await reconciliation.record_checkpoint(encrypted, call.context.membership)

    await wait_with_interim_replies(call.request, receive_checkpoint())


async def record_report(call: Call, member: Member) -> None:
    reconciliation = _create_reconciliation(call)
    await reconciliation.require_open_state()
    async with _admit_upload(call, member):
        await reconciliation.record_report(member.name, await call.read_message(HeadReport, MAX_BODY_SIZE))


async def get_progress(call: Call, _: Member) -> RestoreProgress | None:
    return await _create_reconciliation(call).get_progress()


async def adopt_roster(call: Call, _: Member) -> None:
    progress = await _create_reconciliation(call).get_progress()
    if progress is not None and progress.roster is not None:
        await call.context.membership.adopt_roster(progress.roster, progress.roster_round)


async def finish_restore(call: Call, _: Member) -> bool:
    """Return False if the pool is still read-only after ``wait_ms``. The work continues."""
    reconciliation = _create_reconciliation(call)
    if (state := await reconciliation.get_state()) is None:
        return True
    wait_ms = min(call.get_count("wait_ms", 0), MAX_WAIT_MS)
    try:
        async with asyncio.timeout(wait_ms / 1000 or None):
            await _completions.get_result(state.restore_id, reconciliation.finish_restore)
    except TimeoutError:
        return False
    return True


# What other endpoints check during a restore. The reconciliation would undo any change that they refuse.


async def require_reconciled_pool(call: Call, action: str) -> None:
    if (reason := await call.context.ledger.get_read_only_reason()) is not None:
        raise RefusalError(Reason.CONFLICT, f"cannot {action} while the pool is read-only: {reason}")


async def check_member_changes(call: Call, members: Sequence[Member]) -> None:
    if await call.context.ledger.get_read_only_reason() is not None:
        revoked_names = {member.name for member in await call.context.ledger.list_members() if member.is_revoked}
        if any(member.name in revoked_names and not member.is_revoked for member in members):
            await require_reconciled_pool(call, "lift a revocation")


async def dismiss_members(call: Call, names: Sequence[str]) -> None:
    await _create_reconciliation(call).dismiss_members(names)


async def check_settings_change(call: Call, settings: PoolSettings) -> None:
    """Allow only a pause, and the repetition of an upgrade that the restore has lost."""
    reconciliation, context = _create_reconciliation(call), call.context
    if (state := await reconciliation.get_state()) is None:
        return
    current = await context.ledger.get_settings()
    if call.request.query.get("previous") not in (None, hash_message(current)):
        return  # The ledger writes nothing.
    settings = replace(settings, generation=current.generation)
    # Without ``pause``, the unchanged settings of a paused pool could be a request to cancel a revert.
    if settings.last_round is not None and (settings.last_round != current.last_round or "pause" in call.request.query):
        if replace(settings, last_round=current.last_round) == current:
            return
    elif replace(settings, config=current.config) == current:
        versions = [(await context.records.get_config(item.config)).version for item in (current, settings)]
        if versions[0] < versions[1] <= (await reconciliation.find_lost_version(state) or 0):
            return
    await require_reconciled_pool(call, "change the settings, other than by a pause or a lost upgrade,")


def _build_report_route(
    method: str, path: str, roles: frozenset[Role], handler: Callable[[Call, Member], Awaitable[object]]
) -> Route:
    """During a restore it also admits a revoked site, which may hold the newest revision."""

    async def handle_report(call: Call, member: Member) -> object:
        if member.is_revoked and await get_status(call, member) is None:
            message = f"key {call.public_key} of {member.name!r} was revoked or replaced"
            raise RefusalError(Reason.UNAUTHENTICATED, message)
        return await handler(call, member)

    return Route(method, path, roles, handle_report, admits_revoked=True)


ROUTES = [
    _build_report_route("GET", "/v1/restore", ANY_ROLE, get_status),
    _build_report_route("POST", "/v1/restore/revisions", SITE_ROLE, append_revisions),
    _build_report_route("PUT", "/v1/restore/weights/{number}", SITE_ROLE, put_weights),
    _build_report_route("POST", "/v1/restore/checkpoint", ANY_ROLE, record_checkpoint),
    _build_report_route("POST", "/v1/restore/report", SITE_ROLE, record_report),
    Route("GET", "/v1/admin/restore", STATUS_READER_ROLES, get_progress),
    Route("POST", "/v1/admin/restore/roster", ADMINISTRATOR_ROLE, adopt_roster),
    Route("POST", "/v1/admin/restore/finish", ADMINISTRATOR_ROLE, finish_restore),
]
