"""``coframe pool events``."""

from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path

import click
from msgspec.structs import astuple, replace

from coframe.admin.events import fetch_event_records
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json, print_table, write_csv
from coframe.cli.pool.roster import normalize_name
from coframe.protocol.config_files import suggest_nearest
from coframe.protocol.errors import CoframeError
from coframe.protocol.events import Event, EventKind
from coframe.storage.clock import format_time

MAX_MERGED_GAP_MS = 600_000  # Between two reads in one row of the table.


def _format_rounds(round_numbers: Iterable[int]) -> str:
    numbers = sorted(set(round_numbers))
    runs = [[number for _, number in run] for _, run in groupby(enumerate(numbers), lambda item: item[1] - item[0])]
    ranges = ", ".join(str(run[0]) if len(run) == 1 else f"{run[0]} to {run[-1]}" for run in runs)
    return f"round{'s' * (len(numbers) > 1)} {ranges}"


def merge_reads(events: Iterable[Event]) -> Iterator[Event]:
    """Replace the reads of one backup, export or replay by one event. No merged read passes an administrative event."""
    groups: list[list[Event]] = []
    open_groups: dict[str | None, list[Event]] = {}
    for event in events:
        group = open_groups.get(event.actor)
        if event.kind is not EventKind.DELTAS_READ:
            open_groups.clear()
            groups.append([event])
        elif group is not None and event.time_ms - group[-1].time_ms <= MAX_MERGED_GAP_MS:
            group.append(event)
        else:
            open_groups[event.actor] = [event]
            groups.append(open_groups[event.actor])
    for first, *others in groups:
        numbers = (event.round_number or 0 for event in (first, *others))
        yield replace(first, description=f"read deltas of {_format_rounds(numbers)}") if others else first


def list_events(
    credentials: Path,
    since: datetime | None,
    member: str | None,
    kinds: Sequence[str],
    csv_path: Path | None,
    as_json: bool,
) -> None:
    for kind in set(kinds).difference(EventKind):
        raise CoframeError(f"unknown --kind {kind!r}, {suggest_nearest(kind, map(str, EventKind))}")
    since_ms = 0 if since is None else 1000 * since.replace(tzinfo=since.tzinfo or UTC).timestamp()
    name = None if member is None else normalize_name(member).casefold()
    events = [
        event
        for record in run_with_client(credentials, fetch_event_records).values()
        for event in record
        if event.time_ms >= since_ms and (not kinds or event.kind in kinds)
        if name is None or any(item and item.casefold() == name for item in (event.actor, event.member, event.approver))
    ]
    if csv_path is not None:
        rows = ((format_time(event.time_ms / 1000), *astuple(event)) for event in events)
        write_csv(csv_path, ("time", *Event.__struct_fields__), rows)
    if as_json:
        print_json(events)
    elif not events:
        click.echo("No events.")
    else:
        print_table(["Time", "By", "Event"], map(_format_row, merge_reads(events)))


def _format_row(event: Event) -> tuple[str, str | None, str]:
    actor = event.actor if event.approver is None else f"{event.actor}, approved by {event.approver}"
    return format_time(event.time_ms / 1000), actor, event.description
