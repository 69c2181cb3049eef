"""``coframe pool revoke`` and ``reinstate``."""

from collections.abc import Sequence
from pathlib import Path

import click
from msgspec.structs import replace

from coframe.cli.client import run_with_client
from coframe.cli.pool.roster import normalize_name
from coframe.protocol.config_files import suggest_nearest
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_config import PoolConfig
from coframe.site.transport import PoolClient


def revoke_members(names: Sequence[str], credentials: Path) -> None:

    async def put_revocations(client: PoolClient) -> None:
        members = await client.list_members()
        revoked = {member.name: replace(member, is_revoked=True) for member in _find_members(members, names)}
        if client.credentials.name in revoked:
            raise CoframeError(f"{client.credentials.name!r} is the caller; another administrator must revoke it")
        config = await client.download_message((await client.get_settings()).config, PoolConfig)
        await client.put_members(list(revoked.values()))
        click.echo(f"Revoked: {', '.join(revoked)}")
        site_count = sum(_is_joined_site(member) and member.name not in revoked for member in members)
        if site_count < config.rounds.quorum:
            message = f"warning: {site_count} sites remain and the quorum is {config.rounds.quorum}; no round can open"
            click.echo(message, err=True)

    run_with_client(credentials, put_revocations)


def reinstate_members(names: Sequence[str], credentials: Path) -> None:

    async def put_reinstatements(client: PoolClient) -> None:
        members = _find_members(await client.list_members(), names)
        status = await client.get_round()
        ended_round = status.record.message.round_number - (status.phase != "ended") if status.record else 0
        await client.put_members(
            [replace(member, is_revoked=False, reinstated_round=ended_round) for member in members]
        )
        click.echo(f"Reinstated from the next round: {', '.join(member.name for member in members)}")

    run_with_client(credentials, put_reinstatements)


def _find_members(members: Sequence[Member], names: Sequence[str]) -> list[Member]:
    by_name = {member.name: member for member in members}
    found: dict[str, Member] = {}
    for name in names:
        member = by_name.get(name) or by_name.get(normalize_name(name))
        if member is None:
            raise CoframeError(f"no member is named {name!r}, {suggest_nearest(name, by_name)}")
        found[member.name] = member
    return list(found.values())


def _is_joined_site(member: Member) -> bool:
    return member.role == Role.SITE and member.public_key is not None and not member.is_revoked
