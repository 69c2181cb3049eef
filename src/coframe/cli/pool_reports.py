"""``coframe pool status``, ``members``, ``token`` and ``export``. An auditor may run them too."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple
from rich.filesize import decimal

from coframe.cli.common import (
    CredentialsOption,
    JsonOption,
    format_counts,
    format_number,
    print_json,
    print_table,
    show_progress,
    write_csv,
)
from coframe.cli.pool_client import run_with_client
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.protocol.read_tokens import create_read_token

if TYPE_CHECKING:
    from coframe.site.transport import PoolClient

MAX_TOKEN_HOURS = 10 * 366 * 24


def show_status(credentials: CredentialsOption, as_json: JsonOption = False) -> None:
    """Show the head, the live round, the sites and the health of each node."""
    from coframe.protocol.status import STATUS_PATH, PoolStatus

    status = run_with_client(credentials, lambda client: client.request("GET", STATUS_PATH, PoolStatus))
    if as_json:
        print_json(status)
        return
    typer.echo(f"Pool:     {status.pool}\nRevision: {status.head_revision}, {status.head_hash}")
    typer.echo(f"Sites:    {format_counts(dict(status.site_counts.items())) or 'none'}")
    if (live := status.round) is not None and live.phase != "ended":
        typer.echo(
            f"Round {live.number} is {live.phase}, {live.age_s:.0f} s old, with a deadline of {live.deadline_s:.0f} s: "
            f"{live.accepted_count} of {live.roster_size} sites accepted (quorum {live.quorum}), "
            f"{live.uploading_count} uploading, {live.auditing_count} in audit, {sum(live.refusals.values())} refused."
        )
    if (ended := status.last_ended_round) is not None:
        outcome = f"was skipped ({ended.skip_message})" if ended.skip_reason else f"published revision {ended.revision}"
        error = f"; 1-step error {format_number(ended.one_step_after)}" if ended.revision else ""
        refusals = format_counts(ended.refusals) or "none refused"
        typer.echo(f"Round {ended.round} {outcome}: {ended.accepted_count} accepted, {refusals}{error}.")
    rows = []
    for node in status.nodes:
        row: list[object] = [node.index, node.url, node.state]
        if (health := node.health) is not None:
            row += [decimal(health.disk_free_bytes), "; ".join(health.storage_problems) or "healthy"]
        rows.append(row)
    print_table([">Node", "URL", "State", ">Free disk", "Storage"], rows)
    for notice in status.notices:
        typer.echo(notice)


def list_members(
    credentials: CredentialsOption,
    csv_path: Annotated[Path | None, typer.Option("--csv", help="Also write the list to this CSV file.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List the members, and whether each is active, invited, suspended or revoked."""
    from coframe.protocol.status import MEMBER_STATUS_PATH, MemberStatus

    members = run_with_client(credentials, lambda client: client.request("GET", MEMBER_STATUS_PATH, list[MemberStatus]))
    if csv_path is not None:
        write_csv(csv_path, MemberStatus.__struct_fields__, map(astuple, members))
    if as_json:
        print_json(members)
        return
    rows = [(item.name, item.role, item.description, item.public_key and item.public_key[:16]) for item in members]
    print_table(["Name", "Role", "State", "Key"], rows)


def create_token(
    credentials: CredentialsOption,
    hours: Annotated[float, typer.Option(min=0, max=MAX_TOKEN_HOURS, help="How long the token is valid.")] = 24,
    output: Annotated[Path | None, typer.Option(help="Write the token to this owner-only file.")] = None,
    ca_path: Annotated[
        Path | None, typer.Option("--ca-certificate", help="Write the certificate that a browser must trust.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a read-only token for the dashboard and the metrics. It is void once its member's key is."""
    from coframe.storage.files import write_file_atomically

    async def create(client: "PoolClient") -> None:
        identity, member = client.credentials.identity, await client.get_member()
        if member.role == Role.SITE:
            raise CoframeError(f"{member.name!r} is a site; a token needs the role administrator or auditor")
        if ca_path is not None:
            if identity.ca_certificate is None:
                raise CoframeError("--ca-certificate was given, but the pool runs without TLS")
            ca_path.write_text(identity.ca_certificate)
        expires_at_s = int(time.time() + hours * 3600)
        token = create_read_token(client.credentials.key, identity.public_key, expires_at_s)
        if output is not None:
            write_file_atomically(output, token.encode(), 0o600)
        if as_json:
            print_json({"token": token if output is None else None, "expires_at_s": expires_at_s})
        elif output is None:
            typer.echo(token)
        typer.echo(f"Open {identity.node_urls[0]}/dashboard with any user name and the token as password.", err=True)

    run_with_client(credentials, create)


def export_history(
    credentials: CredentialsOption,
    directory: Annotated[Path, typer.Argument(help="A new directory, or that of an interrupted export.")],
    first_round: Annotated[int, typer.Option(min=1)] = 1,
    last_round: Annotated[int | None, typer.Option(min=1, show_default="the newest")] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a bundle that an outside auditor can recheck with `coframe replay`. It holds every delta."""
    from coframe.node.bundle import export_bundle

    with show_progress("Exporting rounds") as on_progress:
        history = run_with_client(
            credentials, lambda client: export_bundle(client, directory, (), on_progress, first_round, last_round)
        )
    head_hash = hash_message(history.revisions[-1].message)
    if as_json:
        print_json({"round_count": len(history.results), "pool": history.pool, "head_hash": head_hash})
        return
    typer.echo(
        f"Exported {len(history.results)} rounds. The auditor runs:\n"
        f"  coframe replay {directory} --pool-key {history.pool} --head-hash {head_hash}"
    )
