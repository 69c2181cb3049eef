"""``coframe pool rotate-key`` and ``coframe site rotate-key``."""

from pathlib import Path

import click

from coframe.admin.founding import ensure_pool_founded
from coframe.admin.member_barrier import wait_for_member_copies
from coframe.cli.client import report_unconfirmed_nodes, run_with_options
from coframe.cli.network import load_network_settings
from coframe.cli.output import print_json
from coframe.client.credentials import load_credentials
from coframe.client.requests import ClientOptions
from coframe.client.transport import PoolClient
from coframe.protocol.members import Member, Role
from coframe.site.enrollment import rotate_key


def rotate_member_key(directory: Path, as_json: bool) -> None:
    async def rotate_founded_key(options: ClientOptions) -> Member:
        await ensure_pool_founded(directory, options)
        member = await rotate_key(directory, options)
        if member.role is Role.ADMINISTRATOR:  # A barrier costs every worker a read of all members.
            async with PoolClient(load_credentials(directory), options) as client:
                await wait_for_member_copies(client, report_unconfirmed_nodes)
        return member

    identity = load_credentials(directory).identity
    member = run_with_options(load_network_settings(directory), identity, rotate_founded_key)
    if as_json:
        print_json(member)
    else:
        click.echo(f"The key of {member.name} is now {member.public_key}.")
