"""``coframe pool adopt``."""

from pathlib import Path

import click
from msgspec.structs import replace

from coframe.admin.key_changes import open_root_session
from coframe.admin.root_key import get_root_key_path
from coframe.cli.client import run_with_client, run_with_log
from coframe.cli.output import print_table
from coframe.client.transport import PoolClient
from coframe.protocol.administration import ChangeProof
from coframe.protocol.api import PoolSettings
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import KeySetChange
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import list_changes


async def _fetch_state(client: PoolClient) -> tuple[list[Member], PoolSettings, list[str]]:
    """Also describe how the configuration differs from that of the head, which two regions have signed."""
    if (await client.update_trust_root()).region_threshold == 1:
        raise CoframeError("the pool has one region, whose nodes need no signature of its members and settings")
    settings, head = await client.get_settings(), (await client.get_head()).message
    configs = [await client.download_message(blob, PoolConfig) for blob in (head.config, settings.config)]
    return await client.list_members(), settings, list_changes(*configs)


def adopt_state(credentials: Path, is_confirmed: bool, root_key_path: Path | None = None) -> None:
    members, settings, config_changes = run_with_client(credentials, _fetch_state)
    rows = [(item.name, item.role, item.organization or None, item.public_key, item.is_revoked) for item in members]
    print_table(["Name", "Role", "Organization", "Key", "Revoked"], rows)
    click.echo(f"Changed since the newest revision: {'; '.join(config_changes) or 'no setting'}.")
    revert = (
        "No revert is pending" if settings.revert_to is None else f"Revision {settings.revert_to} is to be restored"
    )
    click.echo(f"{revert}. Approvals are {'' if settings.requires_approval else 'not '}required.")
    if not is_confirmed:
        click.confirm("Sign these members and settings with the root key?", abort=True)

    def check_state(proof: ChangeProof) -> None:
        anchor = proof.anchor
        actual = replace(settings, last_round=anchor.last_round, revert_to=anchor.revert_to)
        is_equal = (anchor.config, anchor.requires_approval) == (settings.config, bool(settings.requires_approval))
        if not is_equal or actual != settings or list(proof.members) != sorted(members, key=lambda item: item.name):
            raise CoframeError("the members or the settings have changed meanwhile; run the command again")

    async def sign_state(client: PoolClient) -> None:
        async with open_root_session(client, root_key_path or get_root_key_path(credentials)) as session:
            await session.adopt_state(KeySetChange(), check_state)

    run_with_log(credentials, sign_state)
    click.echo("Adopted. Rounds open with these members and settings.")
