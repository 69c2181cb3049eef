"""``coframe pool revoke`` and ``reinstate``."""

from collections.abc import Sequence
from pathlib import Path

import click

from coframe.cli.client import change_members, run_with_checkpoint
from coframe.cli.pool.roster import normalize_name
from coframe.protocol.config_files import suggest_nearest
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.site.transport import PoolClient


def revoke_members(names: Sequence[str], credentials: Path) -> None:

    async def put_revocations(client: PoolClient) -> None:
        members = await client.list_members()
        revoked = _resolve_names(members, names)
        if client.credentials.name in revoked:
            raise CoframeError(f"{client.credentials.name!r} is the caller; another administrator must revoke it")
        config = await client.download_message((await client.get_settings()).config, PoolConfig)
        await change_members(client, "POST", "/v1/admin/revocations", revoked)
        click.echo(f"Revoked: {', '.join(revoked)}")
        site_count = len({member.name for member in members if member.is_active_site}.difference(revoked))
        if site_count < config.rounds.quorum:
            message = f"warning: {site_count} sites remain and the quorum is {config.rounds.quorum}; no round can open"
            click.echo(message, err=True)

    run_with_checkpoint(credentials, put_revocations)


def reinstate_members(names: Sequence[str], credentials: Path) -> None:

    async def put_reinstatements(client: PoolClient) -> None:
        reinstated = _resolve_names(await client.list_members(), names)
        await change_members(client, "POST", "/v1/admin/reinstatements", reinstated)
        click.echo(f"Reinstated from the next round: {', '.join(reinstated)}")

    run_with_checkpoint(credentials, put_reinstatements)


def _resolve_names(members: Sequence[Member], names: Sequence[str]) -> list[str]:
    """Return the enrolled spelling of each distinct name."""
    enrolled = {member.name for member in members}
    resolved = {name if name in enrolled else normalize_name(name): name for name in names}
    for name, typed_name in resolved.items():
        if name not in enrolled:
            raise CoframeError(f"no member is named {typed_name!r}, {suggest_nearest(typed_name, sorted(enrolled))}")
    return list(resolved)
