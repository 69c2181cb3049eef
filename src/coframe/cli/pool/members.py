"""``coframe pool revoke`` and ``reinstate``."""

from collections.abc import Sequence
from pathlib import Path

import click

from coframe.admin.region_checks import repeat_missing_revocations
from coframe.cli.client import change_members, run_with_log
from coframe.cli.pool.roster import normalize_name
from coframe.cli.pool.started_commands import StartedReinstatement
from coframe.client.transport import PoolClient
from coframe.protocol.config_files import suggest_nearest
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member
from coframe.protocol.organizations import count_organizations
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.status import MEMBER_STATUS_PATH, MemberStatus


async def _send_revocations(client: PoolClient, names: list[str]) -> None:
    for batch in await client.split_members(names):
        await change_members(client, "POST", "/v1/admin/revocations", batch)


def revoke_members(names: Sequence[str], credentials: Path, is_forced: bool) -> None:

    async def put_revocations(client: PoolClient) -> list[str]:
        members = await client.list_members()
        revoked = _resolve_names(members, names)
        if client.credentials.name in revoked:
            raise CoframeError(f"{client.credentials.name!r} is the caller; another administrator must revoke it")
        settings, administrators = (
            await client.get_settings(),
            {item.name for item in members if item.is_active_administrator},
        )
        if (
            settings.requires_approval
            and not is_forced
            and len(administrators.difference(revoked)) < 2 <= len(administrators)
        ):
            raise CoframeError(
                "one administrator would remain, and nobody could ever approve another. Enroll a replacement first, or "
                "pass --force"
            )
        config = await client.download_message(settings.config, PoolConfig)
        await _send_revocations(client, revoked)
        if node_indices := await repeat_missing_revocations(client, set(revoked), _send_revocations):
            click.echo(
                f"warning: nodes {node_indices} lacked the revocation that a node had acknowledged, so it was sent to "
                "them again. That node's host may have dropped it.",
                err=True,
            )
        revoked_names, quorum = set(revoked), config.rounds.quorum
        count = count_organizations(item for item in members if item.is_active_site and item.name not in revoked_names)
        if count < quorum:
            click.echo(f"warning: {count} organizations remain and the quorum is {quorum}; no round can open", err=True)
        return revoked

    revoked = run_with_log(credentials, put_revocations, awaits_sites=True, withdraws_keys=bool)
    click.echo(f"Revoked: {', '.join(revoked)}")


async def _check_later_suspensions(client: PoolClient, credentials: Path, members: Sequence[Member]) -> None:
    """Raise ``CoframeError`` if an interrupted command has reinstated one of ``members``, and it is suspended again."""
    if (started := StartedReinstatement.load_record(credentials)) is None:
        return
    names = {item.name for item in members if item.reinstated_round >= started.ended_round}.intersection(started.names)
    statuses = await client.request("GET", MEMBER_STATUS_PATH, list[MemberStatus]) if names else []
    if suspended_names := [item.name for item in statuses if item.name in names and item.state == "suspended"]:
        StartedReinstatement.delete_record(credentials)
        raise CoframeError(
            f"an interrupted command has already reinstated {', '.join(suspended_names)}, but a round after round "
            f"{started.ended_round} caused another suspension, so nothing was changed; run the command again to lift it"
        )


def reinstate_members(names: Sequence[str], credentials: Path) -> None:

    async def put_reinstatements(client: PoolClient) -> None:
        reinstated = _resolve_names(members := await client.list_members(), names)
        await _check_later_suspensions(client, credentials, [item for item in members if item.name in reinstated])
        status = await client.get_round()
        ended_round = status.record.message.round_number - (status.phase != "ended") if status.record else 0
        StartedReinstatement(tuple(reinstated), ended_round).save_record(credentials)
        for batch in await client.split_members(reinstated):
            await change_members(client, "POST", "/v1/admin/reinstatements", batch)
        click.echo(f"Reinstated from the next round: {', '.join(reinstated)}")

    run_with_log(credentials, put_reinstatements)
    StartedReinstatement.delete_record(credentials)


def _resolve_names(members: Sequence[Member], names: Sequence[str]) -> list[str]:
    """Return the enrolled spelling of each distinct name."""
    enrolled = {member.name for member in members}
    resolved = {name if name in enrolled else normalize_name(name): name for name in names}
    for name, typed_name in resolved.items():
        if name not in enrolled:
            raise CoframeError(f"no member is named {typed_name!r}, {suggest_nearest(typed_name, sorted(enrolled))}")
    return list(resolved)
