"""``coframe pool token``."""

import re
from pathlib import Path

import click

from coframe.cli.client import run_with_client
from coframe.cli.output import print_json, reserve_standard_output
from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.protocol.read_tokens import TOKEN_PREFIX, create_read_token
from coframe.storage.files import PRIVATE_FILE_MODE
from coframe.storage.output_files import write_output_file

TOKEN_SIGNATURE = re.compile(re.escape(TOKEN_PREFIX.encode()) + rb"\S*\s*\Z")


def create_token(
    credentials: Path, hours: float, output_path: Path | None, ca_path: Path | None, as_json: bool
) -> None:
    async def issue_token(client: PoolClient) -> None:
        member = await client.get_member()
        await client.update_trust_root()
        identity = client.credentials.current_identity
        if member.role == Role.SITE:
            raise CoframeError(f"{member.name!r} is a site; a token needs the role administrator, auditor or viewer")
        if ca_path is not None:
            if identity.ca_certificate is None:
                raise CoframeError("--ca-certificate was given, but the pool runs without TLS")
            certificate = identity.ca_certificate.encode()  # A bundle that also has other certificates is not replaced.
            write_output_file(ca_path, certificate, re.compile(re.escape(certificate) + rb"\s*\Z"))
        # The nodes compare the expiry with their own clocks, which may differ from this machine's.
        expires_at_s = int(await client.request("GET", "/v1/time", int) / 1000 + hours * 3600)
        token = create_read_token(client.credentials.key, identity.pool_id, expires_at_s)
        if output_path is not None:
            write_output_file(output_path, token.encode(), TOKEN_SIGNATURE, PRIVATE_FILE_MODE)
            reserve_standard_output(output_path)
        if as_json:
            print_json({"token": token if output_path is None else None, "expires_at_s": expires_at_s})
        elif output_path is None:
            click.echo(token)
        click.echo(f"Open {identity.node_urls[0]}/dashboard with any user name and the token as password.", err=True)

    run_with_client(credentials, issue_token)
