"""``coframe pool revert``, ``pause`` and ``resume``, which take effect when the next round opens, and ``abort``."""

import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path

import click
from msgspec.structs import replace

from coframe.admin.reconciliation import fetch_recovery_status
from coframe.cli.client import RETRY_TIMEOUT_S, check_revision_number, run_with_client, run_with_log
from coframe.cli.pool.started_commands import StartedAbort, StartedRevert
from coframe.client.transport import PoolClient
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.node.recovery.status import describe_recovery
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.rounds import RoundResult
from coframe.protocol.signatures import Signed
from coframe.protocol.status import STATUS_PATH, PoolStatus

UPDATE_ATTEMPT_COUNT = 3
POLL_INTERVAL_S = 0.2

SettingsChange = Callable[[PoolClient, PoolSettings], Awaitable[PoolSettings]]


async def _is_revert_requested(client: PoolClient, credentials: Path, started: StartedRevert) -> bool:
    """Return whether the revert of ``started`` is pending. Raises ``CoframeError`` if a round has completed it."""
    settings = await client.get_settings()
    is_changed, is_pending = hash_message(settings) != started.settings_hash, settings.revert_to == started.revision
    for signed in await client.list_revisions(started.head_revision + 1):
        # The header of a revert to the head equals that of an ordinary round, so only the settings indicate it.
        may_be_revert = signed.message.base_revision < signed.message.number - 1 or not is_pending
        if is_changed and may_be_revert and signed.message.base_revision == started.revision:
            StartedRevert.delete_record(credentials)
            raise CoframeError(
                f"an interrupted command has already reverted round {signed.message.round_number} to revision "
                f"{started.revision}, so nothing was changed; run the command again for a further revert"
            )
    return is_changed and is_pending


def revert_pool(revision: int | None, credentials: Path, is_cancelled: bool) -> None:
    if (revision is None) != is_cancelled:
        raise CoframeError("give either a revision or --cancel")

    async def set_revert(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        if (status := await fetch_recovery_status(client)).state == "recovering":
            # Its head may be outdated, and a repetition would take a recovered revision for this revert.
            raise UnavailableError(describe_recovery(status) or "")
        check_revision_number(revision, head_revision := (await client.get_head()).message.number)
        if revision is not None:
            StartedRevert(revision, head_revision, hash_message(settings)).save_record(credentials)
        return replace(settings, revert_to=revision)

    started = StartedRevert.load_record(credentials)
    if (
        started is not None
        and started.revision == revision
        and run_with_log(credentials, lambda client: _is_revert_requested(client, credentials, started))
    ):
        StartedRevert.delete_record(credentials)
        click.echo(f"An interrupted command has already requested the revert to revision {revision}. It is pending.")
        return
    try:
        update_settings(credentials, set_revert, is_revert=revision is not None)
    except RefusalError as error:
        if not error.reason.is_retryable:  # The outcome is known, so the next run is no repetition.
            StartedRevert.delete_record(credentials)
        raise
    StartedRevert.delete_record(credentials)
    base = "the newest revision" if revision is None else f"revision {revision}"
    click.echo(f"The next round starts from the weights of {base}. A round that is open now ends as usual.")


def pause_pool(credentials: Path) -> None:
    async def set_last_round(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        record = (await client.get_round()).record
        return replace(settings, last_round=record.message.round_number if record else 0)

    update_settings(credentials, set_last_round, is_pause=True)
    click.echo("Paused. `coframe pool resume` opens rounds again.")


def resume_pool(credentials: Path) -> None:
    async def clear_last_round(_: PoolClient, settings: PoolSettings) -> PoolSettings:
        return replace(settings, last_round=None)

    update_settings(credentials, clear_last_round)
    click.echo("Resumed.")


async def _find_running_round(client: PoolClient) -> int | None:
    """Return the number of the round in progress. A recovering pool's disks may have another one."""

    async def require_serving() -> None:
        if (status := await fetch_recovery_status(client)).state == "recovering":
            raise UnavailableError(describe_recovery(status) or "")

    await retry_operation(require_serving, RetryPolicy(POLL_INTERVAL_S), UnavailableError, timeout_s=RETRY_TIMEOUT_S)
    try:
        status = await client.get_round()
    except UnavailableError:  # Too few regions may be left to sign the record.
        if (live := (await client.request("GET", STATUS_PATH, PoolStatus)).round) is None:
            raise
        return None if live.phase == "ended" else live.number
    return None if status.record is None or status.phase == "ended" else status.record.message.round_number


def abort_round(credentials: Path) -> None:
    async def request_abort(client: PoolClient) -> tuple[int, str | None, int]:
        """Return the round's number, the reason why it was skipped, and the head's number."""
        round_number, started = await _find_running_round(client), StartedAbort.load_record(credentials)
        if round_number is None:
            StartedAbort.delete_record(credentials)
            raise CoframeError("no round is in progress")
        if started is not None and started.round_number < round_number:
            StartedAbort.delete_record(credentials)
            raise CoframeError(
                f"round {started.round_number}, which an interrupted command was to abort, has ended, so nothing was "
                f"changed; run the command again to abort round {round_number}"
            )
        StartedAbort(round_number).save_record(credentials)
        target = f"/v1/admin/rounds/{round_number}/abort"
        try:
            result = (await client.request("POST", target, Signed[RoundResult])).message
        except UnavailableError:  # The round may have ended, although too few regions are left to sign its result.
            status = await client.request("GET", STATUS_PATH, PoolStatus)
            if (ended := status.last_ended_round) is None or ended.round != round_number:
                raise
            return round_number, ended.skip_reason, status.head_revision
        return round_number, result.skip.reason if result.skip else None, result.head_revision

    round_number, skip_reason, head_revision = run_with_client(credentials, request_abort)
    StartedAbort.delete_record(credentials)
    if skip_reason != Reason.ROUND_ABORTED:
        raise CoframeError(f"round {round_number} ended by itself first; the head is revision {head_revision}")
    click.echo(f"Aborted round {round_number}. The head is still revision {head_revision}.")


async def swap_settings(
    client: PoolClient, change: SettingsChange, is_revert: bool = False, is_pause: bool = False
) -> None:
    """Store the result of ``change``, which runs again if the settings changed or a recovery lost its uploads.

    An unconditional write could undo another administrator's change, or repeat a revert that a round has completed.
    A node recognizes a retry by its request ID, so a refusal means that no copy of the request has committed.
    """
    for remaining_count in reversed(range(UPDATE_ATTEMPT_COUNT)):
        previous = await client.get_settings()
        target = f"/v1/admin/settings?previous={hash_message(previous)}{'&revert=1' if is_revert else ''}"
        target += f"{'&pause=1' if is_pause else ''}&request={secrets.token_hex(16)}"
        try:
            await client.request("PUT", target, PoolSettings, await change(client, previous))
            return
        except RefusalError as error:
            if error.reason not in (Reason.CONFLICT, Reason.NOT_FOUND) or remaining_count == 0:
                raise


def update_settings(credentials: Path, change: SettingsChange, is_revert: bool = False, is_pause: bool = False) -> None:
    run_with_log(credentials, lambda client: swap_settings(client, change, is_revert, is_pause))
