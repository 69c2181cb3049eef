"""The administrator's side of a reconciliation."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Roster
from coframe.protocol.restore import RestoreProgress

MAX_LISTED_NAME_COUNT = 20
FINISH_WAIT_MS = 5000  # Ending thousands of lost rounds takes longer than a request may.
_PROGRESS_TYPE: Any = RestoreProgress | None


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    listed = ", ".join(map(repr, names[:MAX_LISTED_NAME_COUNT]))
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed


async def _adopt_roster(client: PoolClient, roster: Roster) -> list[str]:
    """Enroll the keys on ``roster``, and return the active sites that are not on it."""
    await client.request("POST", "/v1/admin/restore/roster", object)
    members = await client.list_members()
    return [member.name for member in members if member.is_active_site and member.name not in roster.public_keys]


async def fetch_progress(client: PoolClient) -> RestoreProgress | None:
    progress: RestoreProgress | None = await client.request("GET", "/v1/admin/restore", _PROGRESS_TYPE)
    return progress


async def attempt_reconciliation(
    client: PoolClient, keep_members: bool = False, before_finish: Callable[[RestoreProgress], None] | None = None
) -> RestoreProgress:
    """Finish the restore if no site is pending, and return the progress that decided it."""
    if (progress := await fetch_progress(client)) is None:
        raise CoframeError("the pool is not read-only: it was not restored, or it is already reconciled")
    absent_sites = [] if keep_members or progress.roster is None else await _adopt_roster(client, progress.roster)
    if progress.pending_sites:
        return progress
    if progress.is_roster_outdated and not keep_members:
        absence = f". Sites {format_names(absent_sites)} were not on the roster of round {progress.roster_round}"
        raise CoframeError(
            f"no site has supplied the members of round {progress.round_number} in a checkpoint, which needs release "
            "0.3.0 or later, so a revoked or suspended site could take part again; repeat each `pool revoke` and "
            f"`pool enroll` since round {progress.settings_round}, revoke each site that was suspended, then pass "
            f"--keep-members{absence if absent_sites else ''}"
        )
    if absent_sites:
        raise CoframeError(
            f"sites {format_names(absent_sites)} were not on the roster of round {progress.roster_round}, so they "
            "were revoked or suspended; revoke them again, or pass --keep-members"
        )
    if progress.other_administrators and not keep_members:
        raise CoframeError(
            f"administrators {format_names(progress.other_administrators)} may have revoked a site or replaced its key "
            f"after the last checkpoint, in round {progress.members_round}; ask them, repeat any `pool revoke` or "
            "`pool enroll --reissue` that `pool members` does not show, then pass --keep-members"
        )
    if before_finish is not None:
        before_finish(progress)
    while await client.request("POST", f"/v1/admin/restore/finish?wait_ms={FINISH_WAIT_MS}", object) is False:
        pass
    return await complete_progress(client, progress)


async def complete_progress(client: PoolClient, progress: RestoreProgress) -> RestoreProgress:
    """Return ``progress`` with the revision whose weights the reconciled pool starts from."""
    revert_to = (await client.get_settings()).revert_to
    return replace(progress, weights_revision=progress.head_revision if revert_to is None else revert_to)
