"""The administrator's side of a reconciliation."""

from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member, Role, Roster
from coframe.protocol.restore import RestoreProgress
from coframe.site.transport import PoolClient

MAX_LISTED_NAME_COUNT = 20
_PROGRESS_TYPE: Any = RestoreProgress | None


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    listed = ", ".join(map(repr, names[:MAX_LISTED_NAME_COUNT]))
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed


async def _adopt_roster(client: PoolClient, roster: Roster) -> list[str]:
    """Enroll the keys on ``roster``, and return the active sites that are not on it."""
    members = {member.name: member for member in await client.list_members()}
    changes = [
        replace(members.get(name, Member(name)), public_key=public_key)
        for name, public_key in roster.public_keys.items()
        if name not in members or members[name].public_key != public_key
    ]
    if changes:
        await client.put_members(changes)
    return [
        name
        for name, member in members.items()
        if member.role == Role.SITE and member.public_key and not member.is_revoked and name not in roster.public_keys
    ]


async def attempt_reconciliation(client: PoolClient, keep_members: bool = False) -> RestoreProgress:
    """Finish the restore if no site is pending, and return the progress that decided it."""
    progress: RestoreProgress | None = await client.request("GET", "/v1/admin/restore", _PROGRESS_TYPE)
    if progress is None:
        raise CoframeError("the pool is not read-only: it was not restored, or it is already reconciled")
    absent_sites = [] if keep_members or progress.roster is None else await _adopt_roster(client, progress.roster)
    if progress.pending_sites:
        return progress
    if absent_sites:
        raise CoframeError(
            f"sites {format_names(absent_sites)} were not on the roster of round {progress.round_number}, so they "
            "were revoked or suspended; revoke them again, or pass --keep-members"
        )
    await client.request("POST", "/v1/admin/restore/finish", object)
    return progress
