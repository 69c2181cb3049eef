"""``coframe pool status`` and ``members``."""

import asyncio
import time
from pathlib import Path

import click
from msgspec.structs import astuple
from rich.filesize import decimal

from coframe.cli.client import run_with_client
from coframe.cli.output import format_counts, format_number, print_json, print_table, write_csv
from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason
from coframe.protocol.regions import describe_regions, describe_round_trips
from coframe.protocol.status import ENROLLED_STATES, MEMBER_STATUS_PATH, STATUS_PATH, MemberStatus, PoolStatus
from coframe.replay.names import format_names
from coframe.storage.clock import format_time

RECOVERY_END_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.2


async def fetch_status(client: PoolClient) -> PoolStatus:
    """The command's own witness can end a recovery. The nodes then need a moment until they serve."""
    deadline = time.monotonic() + RECOVERY_END_TIMEOUT_S
    while (status := await client.request("GET", STATUS_PATH, PoolStatus)).recovery.is_ending:
        if time.monotonic() >= deadline:
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    return status


def show_status(credentials: Path, as_json: bool) -> None:
    status = run_with_client(credentials, fetch_status, is_read_only=True)
    if as_json:
        print_json(status)
        return
    click.echo(f"Pool:     {status.pool}\nRevision: {status.head_revision}, {status.head_hash}")
    click.echo(f"Sites:    {format_counts(dict(status.site_counts.items())) or 'none'}")
    if (live := status.round) is not None and live.phase != "ended":
        click.echo(
            f"Round {live.number} is {live.description}, and opened at {format_time(live.opened_at_s)}: "
            f"{live.accepted_count} of {live.roster_size} sites accepted ({live.quorum_description}), "
            f"{live.uploading_count} uploading, {live.auditing_count} in audit, {sum(live.refusals.values())} refused."
        )
        if live.absent_sites:
            click.echo(f"Missing: {format_names(live.absent_sites)}.")
        if live.closes_at_s and live.closes_by_s:
            expected = f"at {format_time(live.closes_at_s)} unless the nodes delay a site"
            click.echo(f"It closes by {format_time(live.closes_by_s)}, and {expected}.")
    if live is not None and live.next_opening_at_s:
        click.echo(f"The next round opens at {format_time(live.next_opening_at_s)}.")
    if (ended := status.last_ended_round) is not None and ended.skip_reason == Reason.ROUND_LOST:
        outcome = "has no known revision" if ended.revision is None else f"published revision {ended.revision}"
        click.echo(f"Round {ended.round} {outcome}. Its report is lost: {ended.skip_message}.")
    elif ended is not None:
        outcome = f"was skipped ({ended.skip_message})" if ended.skip_reason else f"published revision {ended.revision}"
        if ended.revision is not None and ended.revision == status.withheld_revision:
            outcome = f"computed revision {ended.revision}, which is withheld"
        error = f"; 1-step error {format_number(ended.one_step_after)}" if ended.revision else ""
        refusals = format_counts(ended.refusals) or "none refused"
        click.echo(f"Round {ended.round} {outcome}: {ended.accepted_count} accepted, {refusals}{error}.")
    enrolled_count = sum(count for state, count in status.site_counts.items() if state in ENROLLED_STATES)
    if status.head_revision and (unreported_count := enrolled_count - status.site_errors.reporting_count) > 0:
        click.echo(f"The model's error is unknown at {unreported_count} of {enrolled_count} sites: no recent report.")
    rows = []
    for node in status.nodes:
        row: list[object] = [node.index, node.region, node.url, node.description, node.release]
        if (health := node.health) is not None:
            row += [decimal(health.disk_free_bytes), "; ".join(health.storage_problems) or "no local problem"]
        rows.append(row)
    print_table([">Node", "Region", "URL", "State", "Release", ">Free disk", "Storage"], rows)
    for sentence in describe_round_trips(status.regions):
        click.echo(sentence)
    if len(status.nodes) > 1:
        click.echo(describe_regions(status.regions))
    for notice in (status.durability.description, *status.notices):
        click.echo(notice)


def list_members(credentials: Path, csv_path: Path | None, as_json: bool) -> None:
    members = run_with_client(
        credentials, lambda client: client.request("GET", MEMBER_STATUS_PATH, list[MemberStatus]), is_read_only=True
    )
    if csv_path is not None:
        write_csv(csv_path, MemberStatus.__struct_fields__, map(astuple, members))
    if as_json:
        print_json(members)
        return
    rows = [
        (
            item.name,
            item.role,
            item.description,
            item.release,
            item.public_key and item.public_key[:16],
            None if item.organization == item.name else item.organization,
        )
        for item in members
    ]
    print_table(["Name", "Role", "State", "Release", "Key", "Organization"], rows)
